//! Takes slot lengths, schedules and the tip from an upstream that the operator has named with its key.

use std::io;
use std::time::Duration;

use keelway_backoff::Backoff;
use keelway_pool::Queue;
use tokio::time::Instant;

use super::Host;
use super::call::{Call, wrong_answer};
use super::ranking::Ranking;
use crate::leaders::Piece;
use crate::message::{Ask, Told, Welcome};

/// The wait before a piece that could not be stored is fetched again.
/// The pieces are also listed again after the longest, since an upstream offers only those nearest to its tip.
const RETRY: Backoff = Backoff::from_secs(1, 60);

/// What one connection has taken.
pub(super) struct Trust<'a> {
    ranking: &'a Ranking,
    rank: usize,
    /// The upstream's revision at the last listing, and [`Ranking::disownings`].
    revision: Option<(u64, u64)>,
    /// It is new, or has offered new leaders since others were last asked about its delegation.
    needs_inquiry: bool,
    /// The piece that is nearest to the tip is last.
    to_fetch: Vec<Piece>,
    lists_at: Instant,
    retry: Duration,
    trouble: Option<String>,
}

impl<'a> Trust<'a> {
    pub fn new(rank: usize, ranking: &'a Ranking) -> Self {
        let (revision, to_fetch, trouble) = Default::default();
        Self {
            ranking,
            rank,
            needs_inquiry: true,
            revision,
            to_fetch,
            lists_at: Instant::now(),
            retry: RETRY.first,
            trouble,
        }
    }

    pub fn has_more_to_fetch(&self) -> bool {
        !self.to_fetch.is_empty()
    }

    /// The caller must then make one before the next [`Self::take`].
    pub fn needs_inquiry(&mut self) -> bool {
        std::mem::take(&mut self.needs_inquiry)
    }

    /// Fetches one piece at most, so that the place is renewed meanwhile. Returns why a piece is not stored.
    pub async fn take(
        &mut self,
        welcome: &Welcome,
        call: &mut Call,
        host: &impl Host,
    ) -> io::Result<Option<String>> {
        let timing = welcome.timing().ok_or_else(wrong_answer)?;
        self.ranking.take_timing(self.rank, timing, welcome.quality.is_cut_off(), host).await;
        // Such a node has its own tip too.
        if !host.takes_leaders() {
            return Ok(None);
        }
        let is_due = self.to_fetch.is_empty() && Instant::now() >= self.lists_at;
        let revision = (welcome.schedule_revision, self.ranking.disownings());
        if self.revision != Some(revision) || is_due {
            let is_new = self.revision.replace(revision).is_none();
            self.list(welcome.tip, call, host).await?;
            self.needs_inquiry = !is_new && call.delegation.is_some() && self.has_more_to_fetch();
        }
        self.ranking.note_offers(self.rank, self.has_more_to_fetch());
        let may_fetch = !self.needs_inquiry && !self.ranking.must_wait(self.rank);
        if let Some(piece) = self.to_fetch.pop_if(|_| may_fetch) {
            self.fetch(piece, call, host).await?;
            self.ranking.note_offers(self.rank, self.has_more_to_fetch());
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
        let Told::Pieces(pieces) = call.ask(&Ask::Pieces).await? else {
            return Err(wrong_answer());
        };
        (self.trouble, self.lists_at) = (None, Instant::now() + RETRY.longest);
        let lacking = self.ranking.confirm(self.rank, pieces, host).await;
        self.to_fetch = lacking.map_err(|why| self.note_trouble(why)).unwrap_or_default();
        self.to_fetch.sort_by_key(|piece| !piece.distance_to(tip.unwrap_or(u64::MAX)));
        Ok(())
    }

    async fn fetch(&mut self, piece: Piece, call: &mut Call, host: &impl Host) -> io::Result<()> {
        let Told::Leaders(leaders) = call.ask(&Ask::Leaders(piece.clone())).await? else {
            return Err(wrong_answer());
        };
        let (first_slot, slots) = (piece.first_slot, piece.slots());
        let stored = match keelway_pool::run(Queue::Upkeep, move || leaders?.check(&piece)).await {
            Some(leaders) => self.ranking.take_leaders(self.rank, slots, leaders, host).await,
            None => Err("it did not give the leaders that it had offered".into()),
        };
        if let Err(why) = stored {
            self.note_trouble(format!("for the schedule from slot {first_slot} on, {why}"));
        }
        Ok(())
    }

    fn note_trouble(&mut self, trouble: String) {
        if self.trouble.is_none() {
            self.trouble = Some(trouble);
            self.lists_at = Instant::now() + self.retry;
            self.retry = RETRY.after(self.retry);
        }
    }
}
