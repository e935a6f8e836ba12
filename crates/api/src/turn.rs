//! A call's turn to keep blocks on the disk. One that waits for peers lends it to the others.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use crate::client::Client;
use crate::fetches::Fetches;
use crate::quota::Permit;

/// A quarter of the time for which a new call waits for a turn.
const LEND_AFTER: Duration = Duration::from_millis(500);

/// The turn of one fetch or history. The default is for followers and the host's own calls, which take none.
#[derive(Clone, Default)]
pub struct Turn(Option<Arc<Call>>);

struct Call {
    fetches: Arc<Fetches>,
    client: Client,
    /// `None` while it is lent. A [`BlockRoom`] that needs it has a second reference.
    permit: Mutex<Option<Arc<OwnedSemaphorePermit>>>,
    _share: Permit,
}

/// What lets one block take disk space: its call's turn, or a part of the spare bytes that all calls share.
#[derive(Default)]
pub struct BlockRoom {
    turn: Turn,
    permit: Option<Arc<OwnedSemaphorePermit>>,
    spare: Option<OwnedSemaphorePermit>,
}

impl Turn {
    pub(crate) fn new(
        fetches: Arc<Fetches>,
        client: Client,
        share: Permit,
        permit: OwnedSemaphorePermit,
    ) -> Self {
        let permit = Mutex::new(Some(Arc::new(permit)));
        Self(Some(Arc::new(Call { fetches, client, permit, _share: share })))
    }

    /// Waits until the call has its turn, and so room for a block of any size.
    pub async fn room(&self) -> BlockRoom {
        let Some(call) = &self.0 else { return BlockRoom::default() };
        let mut permit = call.permit.lock().clone();
        if permit.is_none() {
            permit = Some(Arc::new(call.fetches.wait_for_turn(&call.client).await));
            call.permit.lock().clone_from(&permit);
        }
        BlockRoom { turn: self.clone(), permit, spare: None }
    }

    pub(crate) fn is_lent(&self) -> bool {
        self.0.as_ref().is_some_and(|call| call.permit.lock().is_none())
    }

    /// Runs `search`, and lends the turn if that takes long while no block needs it.
    pub(crate) async fn lend_during<T>(&self, search: impl Future<Output = T>) -> T {
        let lend = async {
            loop {
                tokio::time::sleep(LEND_AFTER).await;
                if let Some(call) = &self.0 {
                    call.permit.lock().take_if(|permit| Arc::strong_count(permit) == 1);
                }
            }
        };
        tokio::select! {
            found = search => found,
            never = lend => never,
        }
    }
}

impl BlockRoom {
    /// Pays for a block that has grown to `bytes`, with spare bytes if it can, so that the turn may be lent.
    /// Returns false if there is neither that nor a turn. Then wait for [`Turn::room`].
    pub fn try_fit(&mut self, bytes: u32) -> bool {
        let Some(call) = &self.turn.0 else { return true };
        let paid = self.spare.as_ref().map_or(0, |it| it.num_permits() as u32);
        if let Some(mut spare) = call.fetches.take_spare(bytes.saturating_sub(paid)) {
            self.spare.take().into_iter().for_each(|paid| spare.merge(paid));
            (self.spare, self.permit) = (Some(spare), None);
            return true;
        }
        let mut permit = call.permit.lock();
        *permit = permit.take().or_else(|| call.fetches.take_free_turn().map(Arc::new));
        self.permit.clone_from(&permit);
        permit.is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::pin::pin;

    use futures_util::future::{join_all, try_join_all};
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::fetches::SPARE_BYTES;
    use crate::quota::Quota;

    const LONG: Duration = Duration::from_secs(20);
    const NEWCOMER: Client = Client::Process(5);

    async fn all_turns(fetches: &Arc<Fetches>) -> Vec<Turn> {
        let clients = [0, 1, 2, 3, 4].map(Client::Process);
        try_join_all(clients.iter().map(|it| fetches.take_turn(it))).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_wait_for_peers_with_a_block_in_hand_shut_nobody_out() {
        let fetches = Fetches::new();
        let waits = all_turns(&fetches).await.into_iter().map(async |turn| {
            let mut child = turn.room().await;
            assert!(child.try_fit(70_000_000));
            turn.lend_during(pending::<()>()).await;
        });
        tokio::select! {
            _ = join_all(waits) => unreachable!(),
            turn = fetches.take_turn(&NEWCOMER) => assert!(turn.is_ok()),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_block_past_the_spare_bytes_keeps_its_turn_or_waits_for_one() {
        let fetches = Fetches::new();
        let turns = all_turns(&fetches).await;
        let (mut first, mut second) = (turns[0].room().await, turns[1].room().await);
        assert!(first.try_fit(9) && first.try_fit(SPARE_BYTES) && second.try_fit(1));
        join_all(turns[..2].iter().map(|turn| turn.lend_during(sleep(LONG)))).await;
        assert!(turns[0].is_lent() && !turns[1].is_lent());

        let borrower = fetches.take_turn(&NEWCOMER).await.unwrap();
        assert!(!first.try_fit(SPARE_BYTES + 1));
        let mut room = pin!(turns[0].room());
        assert!(timeout(LONG, &mut room).await.is_err());
        drop((borrower, first));
        assert!(timeout(LONG, room).await.is_ok());
        assert!(fetches.take_spare(SPARE_BYTES).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_on_a_lent_turn_leaves_twice_its_memory_free() {
        let (fetches, memory) = (Fetches::new(), Quota::with_share("bytes", 12));
        let turns = all_turns(&fetches).await;
        assert!(fetches.take_for_turn(&memory, &NEWCOMER, 12).await.is_ok());
        turns[0].lend_during(sleep(LONG)).await;
        let _borrower = fetches.take_turn(&NEWCOMER).await.unwrap();
        assert!(fetches.take_for_turn(&memory, &NEWCOMER, 5).await.is_err());
        assert!(fetches.take_for_turn(&memory, &NEWCOMER, 4).await.is_ok());
    }
}
