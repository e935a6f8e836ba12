//! What waits for the sequencer. Reports can't be dropped, so a slot that is out of room has its
//! sets wait for recovery, or its packets put aside.

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_fragment::SetKey;
use keelway_types::{FairQueue, Pace, Report};

use super::filing_pace::{FilingPace, REPORTS_PER_TURN};
use crate::shard::{ShardSet, Shards, shard_of};

/// What a packet pays for, in bytes of reports. One of a 32:32 set costs about half of it.
const PRICE: f32 = 2560.0;
/// No set whose packets have all just come costs this much for each.
const SAVED_UP_PRICE: f32 = 4.0 * PRICE;
/// Until drops and lies take this part of the limit, no packet is put aside for their sake.
const FORCED_ONE_IN: usize = 64;
/// Filing a set's news takes the ledger as long as logging this many bytes.
const FILING_BYTES: usize = 2048;
/// Reports that waited for a slow commit make up for this much of it, or the disk would set the pace.
const LONGEST_MADE_UP: Duration = Duration::from_millis(25);

/// An entry of the queue.
pub(crate) enum Queued {
    /// A place for a set's news, which is made when its turn comes, if the set still has this `ticket`.
    /// Every incomplete set may have one, so it must take next to no memory.
    Place {
        key: SetKey,
        ticket: u64,
    },
    Report(Box<Report>),
}

impl From<Report> for Queued {
    fn from(report: Report) -> Self {
        Self::Report(Box::new(report))
    }
}

impl Queued {
    pub fn slot(&self) -> u64 {
        self.key().slot
    }

    pub fn key(&self) -> SetKey {
        match self {
            Self::Place { key, .. } => *key,
            Self::Report(report) => report.key(),
        }
    }

    fn report(&self) -> Option<&Report> {
        if let Self::Report(report) = self { Some(report) } else { None }
    }

    fn place(&self) -> Option<SetKey> {
        if let Self::Place { key, .. } = self { Some(*key) } else { None }
    }

    pub fn bytes(&self) -> usize {
        self.report().map_or(size_of::<Self>(), Report::bytes)
    }
}

fn reports_in(batch: &[Queued]) -> impl Iterator<Item = &Report> {
    batch.iter().filter_map(Queued::report)
}

/// It takes time and no room, so a slot rides out a slow commit as far as the memory allows.
fn filing_cost<'a>(batch: impl Iterator<Item = &'a Report>) -> usize {
    FILING_BYTES
        * batch.filter(|it| !matches!(it, Report::Stalled { .. } | Report::SavedUp { .. })).count()
}

/// The bytes of those reports that can't be put off: drops, and what shows that a leader lies.
pub(super) fn forced_bytes(batch: &[Queued]) -> usize {
    let is_forced = |it: &&Report| {
        matches!(it, Report::Claim { .. } | Report::Failed { .. } | Report::Dropped { .. })
    };
    reports_in(batch).filter(is_forced).map(Report::bytes).sum()
}

pub(super) fn drops_in(batch: &[Queued]) -> usize {
    reports_in(batch).filter(|it| matches!(it, Report::Dropped { .. })).count()
}

#[derive(Default)]
pub(super) struct Reports {
    /// One slot's part of one batch at a time.
    pub queue: FairQueue<Vec<Queued>>,
    /// The part of the pool that is reserved.
    pub limit: usize,
    /// What recovered sets leave unused of that, so that they push out none of the host's incomplete sets.
    for_host: usize,
    /// See [`forced_bytes`].
    pub forced: usize,
    /// The same for each slot that has any.
    pub forced_by: BTreeMap<u64, usize>,
    /// How many of those are drops.
    pub drops: usize,
    /// The sets have nearly filled the pool, because their drops wait for the log.
    pub holds_up_drops: bool,
    /// For the slots that cost more than their packets pay for.
    pace: Pace,
    filing: FilingPace,
    /// When reports were last taken at those paces.
    paced_at: Option<Duration>,
    /// Since when reports have been left waiting.
    waiting_since: Option<Duration>,
}

impl Reports {
    pub fn push(&mut self, slot: u64, batch: Vec<Queued>) {
        self.filing.note_queued(&self.queue, slot, batch.len());
        if batch.len() <= REPORTS_PER_TURN || !self.is_spread_out(slot) {
            return self.push_turn(slot, batch);
        }
        let mut reports = batch.into_iter().peekable();
        while reports.peek().is_some() {
            let mut turn = Vec::from_iter(reports.by_ref().take(REPORTS_PER_TURN));
            // A rival is judged together with its set.
            let last = turn.last().map(Queued::key);
            turn.extend(std::iter::from_fn(|| reports.next_if(|it| Some(it.key()) == last)));
            self.push_turn(slot, turn);
        }
    }

    /// Lets past packets and costs fade, up to this monotonic time.
    pub fn advance(&mut self, now: Duration) {
        if let halvings @ 1.. = self.queue.advance(now) {
            self.filing.fade(halvings);
        }
    }

    fn push_turn(&mut self, slot: u64, mut batch: Vec<Queued>) {
        self.queue.charge(slot, filing_cost(reports_in(&batch)));
        let has_set = reports_in(&batch).any(|it| matches!(it, Report::Recovered { .. }));
        if has_set && self.queue.cost_per_arrival(slot) > SAVED_UP_PRICE {
            batch.insert(0, Report::SavedUp { slot }.into());
            self.filing.note_queued(&self.queue, slot, 1);
        }
        self.note_forced(slot, forced_bytes(&batch).cast_signed());
        self.drops += drops_in(&batch);
        self.queue.push(slot, batch.iter().map(Queued::bytes).sum(), batch);
    }

    /// Takes what the host's incomplete sets hold of the whole pool.
    pub fn leave_for_host(&mut self, hosts_bytes: usize, pool_bytes: usize) {
        let past_loan = hosts_bytes.saturating_sub(pool_bytes.saturating_sub(self.limit));
        self.for_host = hosts_bytes.min(self.limit / 2).max(past_loan.min(self.limit / 8 * 7));
    }

    /// Recovered sets leave a sixteenth of the limit to the claims of incomplete ones. Drops have a quarter
    /// of their own. Otherwise a liar's would keep the queue too full for an honest slot with small sets.
    pub fn has_room(&self, slot: u64, coming_bytes: usize) -> bool {
        let limit = self.limit.saturating_sub(self.for_host);
        let drops = if self.drops > 0 { self.forced.min(self.limit / 4) } else { 0 };
        self.queue.has_room_beside(drops, slot, coming_bytes, limit / 16 * 15, PRICE)
    }

    /// Whether the queue has room for the claims that further sets of this slot may cause. Those are next to
    /// none unless its leader lies or sets are being dropped, so only then does the slot need room.
    /// Drops of any slot count, since a new set pushes out the oldest one, whichever slot that is in.
    pub fn has_room_for_claims(&self, slot: u64) -> bool {
        self.forced < self.limit / FORCED_ONE_IN
            || (self.drops == 0 && !self.forced_by.contains_key(&slot))
            || self.queue.has_room(slot, 0, self.limit, PRICE)
    }

    /// Whether drops take a quarter of the limit, so that the costliest slots have no room for more sets.
    pub fn is_behind_with_drops(&self) -> bool {
        self.drops > 0 && self.forced >= self.limit / 4
    }

    /// Charges a slot for what its reports turned out to cost.
    pub fn charge(&mut self, slot: u64, bytes: usize) {
        self.queue.charge(slot, bytes);
        self.spend(bytes);
    }

    /// Charges a slot for a set of so many bytes that has to wait for room.
    pub fn charge_for_waiting(&mut self, slot: u64, bytes: usize) {
        self.queue.charge(slot, bytes + FILING_BYTES);
    }

    /// When the next batch may be taken, and its slot.
    pub fn next(&self) -> Option<(Duration, u64)> {
        let paced = self.pace.due(Pace::SPARE_BURST);
        let due = |slot| {
            let by_bytes = self.is_paced(slot).then_some(paced);
            let by_count = self.is_spread_out(slot).then(|| self.filing.due());
            Some(by_bytes.max(by_count).unwrap_or_default())
        };
        self.queue.next_due(self.paced_at.unwrap_or_default(), due)
    }

    /// Drops enter the queue whether or not there is room. Waiting must not let them fill it.
    fn may_wait(&self) -> bool {
        self.paced_at.is_some() && !self.holds_up_drops && self.queue.cost() < self.limit / 2
    }

    fn is_paced(&self, slot: u64) -> bool {
        self.may_wait() && self.queue.cost_per_packet(slot) > PRICE
    }

    fn is_spread_out(&self, slot: u64) -> bool {
        self.may_wait() && self.filing.applies_to(&self.queue, slot)
    }

    /// Takes batches until they reach `bytes`, and fills their places with the news of their sets.
    pub fn take(
        &mut self,
        bytes: usize,
        paced_at: Option<Duration>,
        shards: &Shards,
    ) -> Vec<Vec<Report>> {
        let (now, mut taken) = (paced_at.unwrap_or_default(), 0);
        self.paced_at = paced_at;
        self.filing.review(&self.queue, now);
        let next = || {
            let (_, slot) = self.next().filter(|&(due, _)| due <= now && taken < bytes)?;
            let is_paced = self.is_paced(slot);
            let spread_from = self.charged_from().filter(|_| self.is_spread_out(slot));
            let (queued_bytes, batch) = self.queue.pop_of(slot)?;
            self.filing.note_taken(batch.len(), spread_from, now);
            let charged = queued_bytes + filing_cost(reports_in(&batch));
            self.note_forced(slot, -forced_bytes(&batch).cast_signed());
            self.drops -= drops_in(&batch);
            let places = batch.iter().filter_map(Queued::place);
            for number in ShardSet::from_iter(places.clone().map(shard_of)).iter() {
                shards
                    .lock(number)
                    .prefetch_news(places.clone().filter(|&it| shard_of(it) == number));
            }
            let mut reports = Vec::with_capacity(batch.len());
            reports.extend(batch.into_iter().filter_map(|queued| match queued {
                Queued::Place { key, ticket } => shards.of(key).incomplete(key)?.news(ticket),
                Queued::Report(report) => Some(*report),
            }));
            let report_bytes = reports.iter().map(Report::bytes).sum::<usize>();
            taken += report_bytes.max(queued_bytes);
            let cost = report_bytes + filing_cost(reports.iter());
            self.queue.charge(slot, cost.saturating_sub(charged));
            self.queue.note_turn(slot, cost);
            self.spend(if is_paced { cost } else { 0 });
            Some(reports)
        };
        let batches = std::iter::from_fn(next).filter(|batch| !batch.is_empty()).collect();
        self.waiting_since = self.waiting_since.or(paced_at).filter(|_| self.queue.items() > 0);
        batches
    }

    fn note_forced(&mut self, slot: u64, change: isize) {
        if change != 0 {
            self.forced = self.forced.strict_add_signed(change);
            let own = self.forced_by.remove(&slot).unwrap_or(0).strict_add_signed(change);
            self.forced_by.extend((own > 0).then_some((slot, own)));
        }
    }

    fn spend(&mut self, bytes: usize) {
        self.charged_from().inspect(|&since| self.pace.charge(bytes, since));
    }

    fn charged_from(&self) -> Option<Duration> {
        let now = self.paced_at?;
        Some(self.waiting_since.unwrap_or(now).max(now.saturating_sub(LONGEST_MADE_UP)))
    }
}

#[cfg(test)]
mod tests {
    use keelway_fragment::Positions;
    use keelway_types::DropReason;

    use super::*;

    #[test]
    fn an_expensive_slot_that_pushes_out_another_slots_sets_runs_out_of_room_and_a_cheap_one_does_not()
     {
        let (mut reports, [old, expensive, cheap]) =
            (Reports { limit: 1 << 20, ..Reports::default() }, [1, 2, 3]);
        for index in 0..150 {
            let (key, held) = (SetKey { slot: old, index }, Positions::from_iter([0, 1]));
            reports.push(
                old,
                vec![Report::Dropped { key, held, reason: DropReason::Pressure }.into()],
            );
        }
        for (slot, packets) in [(expensive, 100), (cheap, 1_000)] {
            reports.queue.credit(slot, packets);
            reports.charge(slot, 500_000);
        }
        assert_eq!([expensive, cheap].map(|slot| reports.has_room_for_claims(slot)), [false, true]);
        reports.take(usize::MAX, None, &Shards::default());
        assert!(reports.has_room_for_claims(expensive));
    }
}
