//! Takes slot lengths, schedules and the tip from an upstream that the operator has named with its key.

use std::io;
use std::time::Duration;

use keelway_pool::Queue;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::Host;
use super::call::{Call, wrong_answer};
use crate::leaders::Piece;
use crate::message::{Ask, Told, Welcome};

/// The wait before a piece that could not be stored is fetched again. It doubles each time.
const FIRST_RETRY: Duration = Duration::from_secs(1);
/// The pieces are also listed again this often, since an upstream offers only those nearest to its tip.
const LONGEST_RETRY: Duration = Duration::from_secs(60);

/// What one connection has taken.
pub(super) struct Trust<'a> {
    /// Shared by all connections, or one piece could replace a longer one that was stored meanwhile.
    store_turn: &'a Mutex<()>,
    /// It is the first upstream with a key. Where they disagree, that one is right.
    is_first: bool,
    revision: Option<u64>,
    /// The piece that is nearest to the tip is last.
    to_fetch: Vec<Piece>,
    lists_at: Instant,
    retry: Duration,
    trouble: Option<String>,
}

impl<'a> Trust<'a> {
    pub fn new(is_first: bool, store_turn: &'a Mutex<()>) -> Self {
        let (revision, to_fetch, trouble) = Default::default();
        Self {
            store_turn,
            is_first,
            revision,
            to_fetch,
            lists_at: Instant::now(),
            retry: FIRST_RETRY,
            trouble,
        }
    }

    pub fn has_more_to_fetch(&self) -> bool {
        !self.to_fetch.is_empty()
    }

    /// Fetches one piece at most, so that the place is renewed meanwhile. Returns why a piece is not stored.
    pub async fn take(
        &mut self,
        welcome: &Welcome,
        call: &mut Call,
        host: &impl Host,
    ) -> io::Result<Option<String>> {
        let (own, theirs) = (host.timing(), welcome.timing().ok_or_else(wrong_answer)?);
        if theirs != own && (self.is_first || theirs.changes().starts_with(own.changes())) {
            host.take_timing(theirs);
        }
        // Such a node has its own tip too.
        if !host.takes_leaders() {
            return Ok(None);
        }
        let is_due = self.to_fetch.is_empty() && Instant::now() >= self.lists_at;
        if self.revision.replace(welcome.schedule_revision) != self.revision || is_due {
            self.list(welcome.tip, call, host).await?;
        }
        if let Some(piece) = self.to_fetch.pop() {
            self.fetch(piece, call, host).await?;
        }
        // The leaders come first. A tip without them would give up blocks that the node can't check.
        // The first tip also waits for the old epochs, since the node answers History from then on.
        let may_take = |tip: &u64| match host.schedule().leader(*tip) {
            Some(_) => self.to_fetch.is_empty() || host.tip().is_some(),
            None => self.to_fetch.is_empty() && self.trouble.is_none(),
        };
        welcome.tip.filter(may_take).into_iter().for_each(|tip| host.take_tip(tip));
        Ok(self.trouble.clone())
    }

    async fn list(
        &mut self,
        tip: Option<u64>,
        call: &mut Call,
        host: &impl Host,
    ) -> io::Result<()> {
        let Told::Pieces(mut pieces) = call.ask(&Ask::Pieces).await? else {
            return Err(wrong_answer());
        };
        let own = host.schedule();
        let lacking = move || {
            pieces.retain(|piece| Piece::of(&own, piece.slots()).as_ref() != Some(piece));
            pieces.sort_by_key(|piece| !piece.distance_to(tip.unwrap_or(u64::MAX)));
            pieces
        };
        self.to_fetch = keelway_pool::run(Queue::Upkeep, lacking).await;
        (self.trouble, self.lists_at) = (None, Instant::now() + LONGEST_RETRY);
        Ok(())
    }

    async fn fetch(&mut self, piece: Piece, call: &mut Call, host: &impl Host) -> io::Result<()> {
        let Told::Leaders(leaders) = call.ask(&Ask::Leaders(piece.clone())).await? else {
            return Err(wrong_answer());
        };
        let first_slot = piece.first_slot;
        let stored = match keelway_pool::run(Queue::Upkeep, move || leaders?.check(&piece)).await {
            Some(leaders) => {
                let _turn = self.store_turn.lock().await;
                host.take_leaders(leaders, self.is_first).await
            }
            None => Err("it did not give the leaders that it had offered".into()),
        };
        if let Err(why) = stored
            && self.trouble.is_none()
        {
            self.trouble = Some(format!("for the schedule from slot {first_slot} on, {why}"));
            self.lists_at = Instant::now() + self.retry;
            self.retry = LONGEST_RETRY.min(2 * self.retry);
        }
        Ok(())
    }
}
