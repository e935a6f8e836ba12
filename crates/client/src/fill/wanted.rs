//! The slots whose blocks a fill still wants, and when it asks History for them.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keelway_backoff::Backoff;
use keelway_proto::runs::{self, Runs};
use keelway_proto::{HistoryRequest, MOST_RUNS_AGAIN, SlotRun};
use serde::{Deserialize, Serialize, Serializer};

use super::by_seat::{self, Outage};

/// The pause after a call that failed for a passing reason.
pub(super) const RETRY: Duration = Duration::from_millis(250);
/// The pause between two rounds over the missing slots. It grows by a sixteenth of the time that
/// they have been missing, so asking adds little to an outage, and costs little if they are gone.
const MISSING_PAUSE: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(60);
/// The pause between two calls for the unlikely slots. It doubles with each call that finds nothing.
const UNLIKELY_PAUSE: Backoff = Backoff::from_secs(4, 48);
/// It is also at least so many times as long as the last call, which in a large cluster keeps the node
/// calling peers for most of a minute. Up to [`LONGEST_UNLIKELY_PAUSE`].
const PAUSE_PER_CALL_TIME: u32 = 6;
const LONGEST_UNLIKELY_PAUSE: Duration = Duration::from_secs(256);

/// With this many unasked runs, one call looks at all before each gets its own.
const MANY_RUNS: usize = 4;
const LOOK_PAUSE: Duration = Duration::from_secs(2);

/// Each event carries the cursor, so that holds only the highest runs of each prospect.
const UNASKED_IN_CURSOR: usize = 512;
const MISSING_IN_CURSOR: usize = 128;
const UNLIKELY_IN_CURSOR: usize = 96;
/// A running fill keeps this many of each, which is as many as 65,536 slots can have.
const MOST_RUNS: usize = 1 << 15;
/// A call for the cursor's unlikely runs takes this many older ones along. A node asks a peer about all in one request.
const OLDER_RUNS_PER_CALL: usize = 144;
/// The ancestors of a missing block may lie in any hole among the 32 blocks below it.
const ANCESTOR_SLOTS: u64 = 64;

/// What History has said of a wanted slot. It decides only how soon the slot is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Prospect {
    Unasked,
    /// History or a child named it, and its block could not be had.
    Missing,
    /// History or a block's link passed over it. It was skipped, or holds a fork that no reachable peer has.
    Unlikely,
}

/// Slots that have ended in the node's stream, and whose blocks the consumer lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Wanted {
    #[serde(serialize_with = "highest::<UNASKED_IN_CURSOR, _>")]
    #[serde(deserialize_with = "runs::deserialize")]
    pub unasked: Runs,
    #[serde(serialize_with = "highest::<MISSING_IN_CURSOR, _>")]
    #[serde(deserialize_with = "runs::deserialize")]
    pub missing: Runs,
    #[serde(serialize_with = "highest::<UNLIKELY_IN_CURSOR, _>")]
    #[serde(deserialize_with = "runs::deserialize")]
    pub unlikely: Runs,
    /// As the node last said, or 0.
    #[serde(skip)]
    seats: u8,
    /// Kept until the runs change, since each event needs it.
    #[serde(skip)]
    older: OnceLock<[Vec<Outage>; 2]>,
}

fn highest<const MOST: usize, S: Serializer>(all: &Runs, serializer: S) -> Result<S::Ok, S::Error> {
    let highest = Vec::from_iter(all.iter().rev().take(MOST).cloned());
    runs::serialize_runs(highest.into_iter().rev(), serializer)
}

impl Wanted {
    pub fn set_seats(&mut self, seats: u8) {
        if std::mem::replace(&mut self.seats, seats) != seats {
            self.older.take();
        }
    }

    pub fn has_several_seats(&self) -> bool {
        self.seats > 1
    }

    /// The unasked and missing slots that the cursor keeps by seat, below those that it keeps as runs.
    pub fn older(&self) -> &[Vec<Outage>; 2] {
        self.older.get_or_init(|| {
            [(&self.unasked, UNASKED_IN_CURSOR), (&self.missing, MISSING_IN_CURSOR)]
                .map(|(runs, room)| by_seat::outages(runs.iter().rev().skip(room), self.seats))
        })
    }

    /// Takes back what [`Self::older`] gave. `None` if it can't have given that.
    pub fn restore_older(&mut self, older: [Vec<Outage>; 2]) -> Option<()> {
        for (outages, prospect) in older.iter().zip([Prospect::Unasked, Prospect::Missing]) {
            by_seat::slots_of(outages)?.into_iter().for_each(|run| self.insert(run, prospect));
            self.seats = outages.first().map_or(self.seats, Outage::seats);
        }
        Some(())
    }

    /// Whether these slots only make an outage of their seat a round longer.
    pub fn goes_on_in(&self, slots: &RangeInclusive<u64>) -> bool {
        let (first, stride) = (*slots.start(), u64::from(self.seats));
        let mut beside =
            [first.checked_sub(stride), first.checked_add(stride)].into_iter().flatten();
        self.has_several_seats()
            && self.unasked.len() < by_seat::MOST_SLOTS
            && beside.any(|slot| self.unasked.contains(&slot) || self.missing.contains(&slot))
    }

    /// Those of these slots that are wanted, and that the cursor has no room for.
    pub fn unsaved(&self, slots: &Runs) -> Vec<RangeInclusive<u64>> {
        let rooms = [UNASKED_IN_CURSOR, MISSING_IN_CURSOR, UNLIKELY_IN_CURSOR];
        let mut unsaved = Vec::new();
        for (runs, room) in self.all().into_iter().zip(rooms) {
            if let Some(last) = runs.iter().nth_back(room).map(|run| *run.end()) {
                unsaved.extend(within(slots, 0..=last).into_iter().flat_map(|it| within(runs, it)));
            }
        }
        unsaved
    }

    fn all(&self) -> [&Runs; 3] {
        [&self.unasked, &self.missing, &self.unlikely]
    }

    pub fn overlaps(&self, slots: &RangeInclusive<u64>) -> bool {
        self.all().iter().any(|runs| runs.overlaps(slots))
    }

    /// The wanted ones of these slots.
    pub fn among(&self, slots: &RangeInclusive<u64>) -> Runs {
        self.all().into_iter().flat_map(|runs| within(runs, slots.clone())).collect()
    }

    pub fn covers(&self, slots: &RangeInclusive<u64>) -> bool {
        self.among(slots).gaps(slots).next().is_none()
    }

    pub fn remove(&mut self, slots: RangeInclusive<u64>) {
        self.older.take();
        for runs in [&mut self.unasked, &mut self.missing, &mut self.unlikely] {
            runs.remove(slots.clone());
        }
    }

    pub fn insert(&mut self, slots: RangeInclusive<u64>, prospect: Prospect) {
        self.remove(slots.clone());
        match prospect {
            Prospect::Unasked => self.unasked.insert(slots),
            Prospect::Missing => self.missing.insert(slots),
            Prospect::Unlikely => self.unlikely.insert(slots),
        }
    }

    /// Notes that History had nothing to say of these slots. A missing one stays missing.
    pub fn pass_over(&mut self, slots: RangeInclusive<u64>) {
        for run in within(&self.unasked, slots) {
            self.insert(run, Prospect::Unlikely);
        }
    }

    /// Notes that History, asked again, has passed over these slots. So its gap had named them
    /// only because it could not tell, as when their holder was down. The `named` ones stay missing.
    pub fn doubt(&mut self, slots: RangeInclusive<u64>, named: &Runs) {
        for run in within(&self.missing, slots) {
            named.gaps(&run).for_each(|run| self.insert(run, Prospect::Unlikely));
        }
    }

    /// Notes that the wanted ones of these slots may well have blocks.
    pub fn note_missing(&mut self, slots: RangeInclusive<u64>) {
        for run in [&self.unasked, &self.unlikely].map(|it| within(it, slots.clone())).concat() {
            self.insert(run, Prospect::Missing);
        }
    }

    /// Notes that a block names this wanted slot, whose own block was not found. So what passed over
    /// the slots just below it may have been a fork, and History is to judge them again.
    pub fn note_missing_parent(&mut self, slot: u64) {
        self.note_missing(slot..=slot);
        let near = slot.saturating_sub(ANCESTOR_SLOTS)..=slot;
        for run in Vec::from_iter(self.unlikely.overlapping(&near).cloned()) {
            self.insert(run, Prospect::Missing);
        }
    }

    /// Notes that the wanted ones of these slots are to be asked for as if they never had been.
    pub fn ask_anew(&mut self, slots: RangeInclusive<u64>) {
        for run in [&self.missing, &self.unlikely].map(|it| within(it, slots.clone())).concat() {
            self.insert(run, Prospect::Unasked);
        }
    }

    /// A run that there is no room for. Each prospect has its own room, so that skipped
    /// slots push out no missing one.
    pub fn excess(&self) -> Option<RangeInclusive<u64>> {
        self.all().into_iter().find(|runs| runs.len() > MOST_RUNS)?.first().cloned()
    }
}

/// The parts of `runs` that lie in `slots`, which may be empty.
pub(super) fn within(runs: &Runs, slots: RangeInclusive<u64>) -> Vec<RangeInclusive<u64>> {
    let (&first, &last) = (slots.start(), slots.end());
    let clip = |run: &RangeInclusive<u64>| first.max(*run.start())..=last.min(*run.end());
    if slots.is_empty() { Vec::new() } else { runs.overlapping(&slots).map(clip).collect() }
}

/// One call of History.
#[derive(Clone, Debug)]
pub(super) struct Search {
    pub slots: RangeInclusive<u64>,
    pub prospect: Prospect,
    /// It has answered for the slots below this one.
    pub next_slot: u64,
    /// One that [only looks](Self::only_looks) names many runs, of which `slots` is one.
    pub request: Arc<HistoryRequest>,
    /// The node has logged the blocks of these slots since the call began, so its silence on them is stale.
    pub overtaken: Runs,
    began: Duration,
}

impl Search {
    pub fn new<'a>(
        slots: &RangeInclusive<u64>,
        again: impl IntoIterator<Item = &'a RangeInclusive<u64>>,
        prospect: Prospect,
        now: Duration,
    ) -> Self {
        let (first_slot, last_slot) = slots.clone().into_inner();
        let run =
            |run: &RangeInclusive<u64>| SlotRun { first_slot: *run.start(), last_slot: *run.end() };
        let again = again.into_iter().map(run).collect();
        let request = Arc::new(HistoryRequest {
            first_slot,
            last_slot,
            again,
            skip_last_round: true,
            ..HistoryRequest::default()
        });
        let (slots, overtaken) = (slots.clone(), Runs::new());
        Self { slots, prospect, next_slot: first_slot, request, overtaken, began: now }
    }

    /// Whether it only takes the blocks that are listed, so that its silence says nothing.
    pub fn only_looks(&self) -> bool {
        !self.request.again.is_empty()
    }

    /// All slots that it asks for.
    pub fn runs(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        let again = self.request.again.iter().map(|run| run.first_slot..=run.last_slot);
        std::iter::once(self.slots.clone()).chain(again)
    }

    pub fn is_of_use(&self, wanted: &Wanted) -> bool {
        self.runs().any(|run| wanted.overlaps(&run))
    }
}

/// Takes the wanted runs in turn, one call at a time. It is not in the cursor, so a resumed fill
/// asks for everything again.
#[derive(Debug, Default)]
pub(super) struct Turns {
    /// When each prospect may next be asked for. `None` means that the clock has yet to start.
    unasked_at: Duration,
    missing_at: Option<Duration>,
    unlikely_at: Option<Duration>,
    /// Where the present round over the missing slots goes on. It runs upward.
    next_missing: u64,
    missing_since: Duration,
    /// The unlikely runs that are older than the cursor's take turns, downward from here.
    older_below: Option<u64>,
    /// Calls for unlikely slots since asking again last brought a block.
    fruitless_calls: u32,
    last: Option<Prospect>,
    /// The unasked slots whose listed blocks have been taken.
    looked_at: Runs,
    /// When many unasked and missing runs may next be looked at together.
    look_at: Duration,
}

impl Turns {
    /// When `next` may have a call to make.
    pub fn deadline(&self, wanted: &Wanted, is_awaited: bool) -> Option<Duration> {
        let unasked_at = (!wanted.unasked.is_empty()).then_some(self.unasked_at);
        if is_awaited {
            return unasked_at;
        }
        [unasked_at, self.missing_at, self.unlikely_at].into_iter().flatten().min()
    }

    /// The call to make now. The slots in `awaited` go first. With `asks_again` off, it makes only
    /// calls for unasked slots.
    pub fn next(
        &mut self,
        wanted: &Wanted,
        awaited: &Runs,
        asks_again: bool,
        now: Duration,
    ) -> Option<Search> {
        if wanted.missing.is_empty() || !asks_again {
            (self.missing_at, self.next_missing) = (None, 0);
        } else if self.missing_at.is_none() {
            (self.missing_at, self.missing_since) = (Some(now + *MISSING_PAUSE.start()), now);
        }
        if wanted.unlikely.is_empty() || !asks_again {
            self.unlikely_at = None;
        } else if self.unlikely_at.is_none() {
            self.unlikely_at = Some(now + self.unlikely_pause());
        }

        let is_due = |at: Option<Duration>| at.is_some_and(|at| at <= now);
        let mut unasked = wanted.unasked.iter().filter(|_| self.unasked_at <= now);
        let first_awaited = wanted.unasked.iter().find(|run| awaited.overlaps(run));
        let unasked = unasked.next().map(|lowest| first_awaited.unwrap_or(lowest));
        let unasked = unasked.map(|slots| self.search_unasked(slots, wanted, now));
        let missing = wanted.missing.iter().find(|run| self.next_missing <= *run.start());
        let missing = missing.or(wanted.missing.first()).filter(|_| is_due(self.missing_at));
        let unlikely = wanted.unlikely.last().filter(|_| is_due(self.unlikely_at));
        let again = unlikely
            .map(|slots| Search::new(slots, self.unlikely_runs(wanted), Prospect::Unlikely, now));
        let again = again.or(missing.map(|slots| Search::new(slots, [], Prospect::Missing, now)));
        // A leader can keep unasked slots coming, so they take turns with the others.
        let search = match first_awaited.is_some() || self.last != Some(Prospect::Unasked) {
            true => unasked.or(again.filter(|_| first_awaited.is_none())),
            false => again.or(unasked),
        }?;
        Some(self.look_between(wanted, now).filter(|_| !search.only_looks()).unwrap_or(search))
    }

    /// The runs of the next call for unlikely slots, in order.
    fn unlikely_runs<'a>(&self, wanted: &'a Wanted) -> Vec<&'a RangeInclusive<u64>> {
        let mut from_top = wanted.unlikely.iter().rev();
        let mut runs = Vec::from_iter(from_top.by_ref().take(UNLIKELY_IN_CURSOR));
        let older = from_top.filter(|run| self.older_below.is_none_or(|it| *run.start() < it));
        runs.extend(older.take(OLDER_RUNS_PER_CALL));
        runs.reverse();
        runs
    }

    /// A holder may come back while the runs each have their call, so all are looked at now and then.
    fn look_between(&self, wanted: &Wanted, now: Duration) -> Option<Search> {
        let is_many = wanted.unasked.len() + wanted.missing.len() >= MANY_RUNS;
        (is_many && now >= self.look_at).then_some(())?;
        let runs = wanted.unasked.iter().chain(wanted.missing.iter().rev());
        let runs = Vec::from_iter(runs.take(MOST_RUNS_AGAIN));
        Some(Search::new(runs[0], runs.clone(), Prospect::Unasked, now))
    }

    /// To show that a slot was skipped, History reads up to 64 blocks past it. So of many runs, the listed
    /// blocks are taken first, or peers could trim them while the skipped slots below are asked for.
    fn search_unasked(
        &self,
        slots: &RangeInclusive<u64>,
        wanted: &Wanted,
        now: Duration,
    ) -> Search {
        let is_new = |run: &&RangeInclusive<u64>| self.looked_at.gaps(run).next().is_some();
        let is_many = wanted.unasked.len() >= MANY_RUNS;
        let again = wanted.unasked.iter().filter(|run| is_many && is_new(run));
        let again = Vec::from_iter(again.take(MOST_RUNS_AGAIN));
        Search::new(again.first().unwrap_or(&slots), again.clone(), Prospect::Unasked, now)
    }

    /// Notes that a call is over, whatever came of it.
    pub fn end(&mut self, search: &Search, has_failed: bool, wanted: &Wanted, now: Duration) {
        self.last = Some(search.prospect);
        // A node that is cut off looks in vain, and only the next call fails.
        if has_failed || wanted.unasked.is_empty() {
            self.looked_at.clear();
        }
        let rest = (PAUSE_PER_CALL_TIME * (now - search.began)).min(LONGEST_UNLIKELY_PAUSE);
        if search.only_looks() && search.prospect == Prospect::Unasked {
            self.look_at = now + rest.max(LOOK_PAUSE);
        }
        match search.prospect {
            Prospect::Unasked if search.only_looks() && !has_failed => {
                let looked_at = self.looked_at.iter().cloned().chain(search.runs());
                self.looked_at = looked_at.flat_map(|run| within(&wanted.unasked, run)).collect();
            }
            Prospect::Unasked => {
                if wanted.unasked.overlaps(&search.slots) {
                    self.unasked_at = now + RETRY;
                }
                // What has just gone missing is asked for soon, however old the rest is.
                if wanted.missing.overlaps(&search.slots) {
                    self.missing_since = now;
                    self.missing_at = self.missing_at.min(Some(now + *MISSING_PAUSE.start()));
                }
            }
            Prospect::Missing => {
                self.next_missing = search.slots.end().saturating_add(1);
                if wanted.missing.last().is_none_or(|run| run.start() <= search.slots.end()) {
                    let pause = *MISSING_PAUSE.start() + (now - self.missing_since) / 16;
                    self.missing_at = Some(now + pause.min(*MISSING_PAUSE.end()));
                    self.next_missing = 0;
                }
            }
            Prospect::Unlikely => {
                let has_lower = |slot| wanted.unlikely.first().is_some_and(|it| *it.start() < slot);
                let lowest = search.runs().map(|run| *run.start()).min();
                self.older_below = lowest.filter(|&slot| has_lower(slot));
                self.fruitless_calls = self.fruitless_calls.saturating_add(1);
                self.unlikely_at = Some(now + self.unlikely_pause().max(rest));
            }
        }
    }

    /// Notes that asking again has brought a block, so more may be within reach.
    pub fn note_find(&mut self, now: Duration) {
        (self.missing_since, self.fruitless_calls, self.unlikely_at) = (now, 0, None);
    }

    fn unlikely_pause(&self) -> Duration {
        UNLIKELY_PAUSE.nth(self.fruitless_calls)
    }
}
