//! A call's turn to fetch. One that waits for peers lends it to the others, and gives up its memory if they need that.

use std::sync::{Arc, Weak};
use std::time::Duration;

use keelway_proto::Refusal;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::Instant;

use super::Fetches;
use crate::limits::client::Client;
use crate::limits::quota::Permit;

/// A quarter of the time for which a new call waits for a turn.
const LEND_AFTER: Duration = Duration::from_millis(500);

/// The turn of one fetch or history. The default is for followers and the host's own calls, which take none.
#[derive(Clone, Default)]
pub struct Turn(Option<Arc<Call>>);

pub(crate) struct Call {
    fetches: Arc<Fetches>,
    pub client: Client,
    /// `None` while it is lent.
    permit: Mutex<Option<OwnedSemaphorePermit>>,
    /// Since when it has searched without a result.
    searches_since: Mutex<Option<Instant>>,
    must_end: Notify,
    _share: Permit,
}

impl Call {
    pub fn is_searching(&self) -> bool {
        self.searches_since.lock().is_some()
    }

    /// Since when it searches, if that is long enough to lend its turn.
    pub fn waits_since(&self) -> Option<Instant> {
        self.searches_since.lock().filter(|since| since.elapsed() >= LEND_AFTER)
    }

    pub fn end(&self) {
        *self.searches_since.lock() = None;
        self.must_end.notify_one();
    }
}

impl Turn {
    pub(crate) fn new(
        fetches: Arc<Fetches>,
        client: Client,
        _share: Permit,
        permit: OwnedSemaphorePermit,
    ) -> (Self, Weak<Call>) {
        let (permit, searches_since, must_end) =
            (Mutex::new(Some(permit)), Mutex::default(), Notify::new());
        let call = Arc::new(Call { fetches, client, permit, searches_since, must_end, _share });
        (Self(Some(call.clone())), Arc::downgrade(&call))
    }

    /// Waits until the call has its turn, if it has lent that.
    pub async fn take_back(&self) {
        if let Some(call) = self.0.as_ref().filter(|_| self.is_lent()) {
            let permit = call.fetches.wait_for_turn(&call.client).await;
            *call.permit.lock() = Some(permit);
        }
    }

    pub(crate) fn is_lent(&self) -> bool {
        self.0.as_ref().is_some_and(|call| call.permit.lock().is_none())
    }

    /// Runs `search`, and lends the turn if that takes long. It fails if the call must make way.
    pub(crate) async fn lend_during<T>(
        &self,
        search: impl Future<Output = T>,
    ) -> Result<T, Refusal> {
        let Some(call) = &self.0 else { return Ok(search.await) };
        let lend = async {
            loop {
                tokio::time::sleep(LEND_AFTER).await;
                *call.permit.lock() = None;
            }
        };
        *call.searches_since.lock() = Some(Instant::now());
        let why = "this call was waiting for peers, and has given its memory to another";
        let found = tokio::select! {
            found = search => Ok(found),
            () = call.must_end.notified() => Err(Refusal::Busy(why.into())),
            never = lend => never,
        };
        *call.searches_since.lock() = None;
        found
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::pin::pin;

    use futures_util::future::{join_all, try_join_all};
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::limits::quota::Quota;

    const LONG: Duration = Duration::from_secs(20);
    const NEWCOMER: Client = Client::Process(5);

    async fn all_turns(fetches: &Arc<Fetches>) -> Vec<Turn> {
        let clients = [0, 1, 2, 3, 4].map(Client::Process);
        try_join_all(clients.iter().map(|it| fetches.take_turn(it))).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_wait_for_peers_shut_nobody_out() {
        let fetches = Fetches::new();
        let waits = all_turns(&fetches).await.into_iter().map(async |turn| {
            turn.take_back().await;
            turn.lend_during(pending::<()>()).await
        });
        tokio::select! {
            _ = join_all(waits) => unreachable!(),
            turn = fetches.take_turn(&NEWCOMER) => assert!(turn.is_ok()),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_has_lent_its_turn_waits_for_one_before_its_next_block() {
        let fetches = Fetches::new();
        let turns = all_turns(&fetches).await;
        turns[0].lend_during(sleep(LONG)).await.unwrap();
        let borrower = fetches.take_turn(&NEWCOMER).await.unwrap();
        let mut back = pin!(turns[0].take_back());
        assert!(timeout(LONG, &mut back).await.is_err());
        drop(borrower);
        assert!(timeout(LONG, back).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_wait_for_peers_give_up_their_memory_and_the_first_one_never_does() {
        let (fetches, memory) = (Fetches::new(), Quota::with_share("bytes", 12));
        let call = async |pid, after_ms, bytes, searches_for| {
            sleep(Duration::from_millis(after_ms)).await;
            let client = Client::Process(pid);
            let turn = fetches.take_turn(&client).await?;
            let _memory = fetches.take_for_turn(&memory, &client, bytes).await?;
            turn.lend_during(sleep(searches_for)).await
        };
        let quick = Duration::ZERO;
        let calls = [(1, 0, 4, LONG), (2, 1, 4, LONG), (3, 2, 4, LONG), (4, 3, 4, quick)];
        let ends = join_all(calls.map(|(pid, at, bytes, time)| call(pid, at, bytes, time))).await;
        assert_eq!(Vec::from_iter(ends.iter().map(Result::is_ok)), [true, true, false, true]);

        let (first, second) = tokio::join!(call(1, 0, 12, LONG), call(2, 1, 8, quick));
        assert!(first.is_ok() && second.is_err());

        // A process that is at its own share displaces only its own calls.
        let calls = [(1, 0, 5, LONG), (1, 1, 4, LONG), (2, 2, 1, LONG), (1, 3, 3, quick)];
        let ends = join_all(calls.map(|(pid, at, bytes, time)| call(pid, at, bytes, time))).await;
        assert_eq!(Vec::from_iter(ends.iter().map(Result::is_ok)), [true, false, true, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_beside_others_leaves_half_its_memory_free() {
        let (fetches, memory) = (Fetches::new(), Quota::with_share("bytes", 12));
        let _own = fetches.take_turn(&NEWCOMER).await.unwrap();
        assert!(fetches.take_for_turn(&memory, &NEWCOMER, 12).await.is_ok());
        let _other = fetches.take_turn(&Client::Process(1)).await.unwrap();
        assert!(fetches.take_for_turn(&memory, &NEWCOMER, 9).await.is_err());
        assert!(fetches.take_for_turn(&memory, &NEWCOMER, 8).await.is_ok());
    }
}
