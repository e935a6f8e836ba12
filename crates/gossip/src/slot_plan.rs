//! Says which shreds of one unfinished slot to ask for, and when.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use keelway_backoff::Backoff;
use keelway_fragment::Positions;
use keelway_repair::SlotView;
use keelway_signature::PublicKey;

use crate::wire::Want;

/// Solana's sets have this many data shreds. One of another size only takes more rounds.
const SET_SHREDS: u32 = 32;
/// Only a slot's first unfinished sets are asked for, so one signed shred far out costs few requests.
const MOST_SETS: usize = 16;
/// Turbine has left a set short if it has brought half of it, or a whole later one, and then nothing for this long.
const SHORT_SET_WAIT: Duration = Duration::from_millis(10);
/// Otherwise most of it may still be on longer paths.
const NEW_SET_WAIT: Duration = Duration::from_millis(100);
/// The leader may only be pausing.
const TAIL_WAIT: Duration = Duration::from_millis(40);
/// For the validator to read its disk, and for the answer to show in the view.
const ANSWER_SLACK: Duration = Duration::from_millis(25);
/// Skipped slots look like lost ones, and are asked about for as long as they are in the window.
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
const LONGEST_PAUSE_IF_OWED: Duration = Duration::from_millis(250);
/// After so many rounds with no gain, a round only tests whether anyone has the set.
const MISSES_BEFORE_TESTS: u32 = 4;
const SHREDS_OF_TEST: usize = 4;

/// How a slot stands in the chain.
#[derive(Clone, Copy)]
pub struct Standing {
    /// The chain has gone on, so Turbine will bring no more of it.
    pub is_past: bool,
    /// A block descends from it, so it was not skipped.
    pub is_owed: bool,
}

/// Sends the requests of a round to one validator.
pub trait Sender {
    /// Returns who got them and its round trip, or `None` if the limits allow none now. `failed` gave
    /// nothing in the last round.
    fn send(&mut self, wants: &[Want], failed: Option<PublicKey>) -> Option<(PublicKey, Duration)>;
}

/// The rounds of requests for one set, or for the slot's tail.
#[derive(Clone, Copy, Debug)]
struct Rounds {
    /// How much had come at the last look.
    progress: usize,
    /// When that last changed, or the last round was sent.
    since: Duration,
    /// Who got the last round and its round trip, unless something has come since.
    asked: Option<(PublicKey, Duration)>,
    /// Rounds sent, and those among them since the last gain.
    sent: usize,
    misses: u32,
}

impl Rounds {
    fn new(now: Duration) -> Self {
        Self { progress: 0, since: now, asked: None, sent: 0, misses: 0 }
    }

    /// When the next round is due. With no round open, that is after `wait` with no news.
    fn due(&mut self, progress: usize, wait: Duration, slot: Standing, now: Duration) -> Duration {
        if progress != self.progress {
            *self = Self { progress, sent: self.sent, ..Self::new(now) };
        }
        let Some((_, round_trip)) = self.asked else { return self.since + wait };
        let timeout = round_trip * 3 / 2 + ANSWER_SLACK;
        let longest = if slot.is_owed { LONGEST_PAUSE_IF_OWED } else { LONGEST_PAUSE };
        let pause = Backoff { first: timeout, longest }.nth(self.misses.saturating_sub(1) / 2);
        self.since + pause.max(timeout)
    }

    fn send(&mut self, wants: &[Want], sender: &mut impl Sender, now: Duration) {
        if let asked @ Some(_) = sender.send(wants, self.asked.map(|(key, _)| key)) {
            *self =
                Self { asked, since: now, sent: self.sent + 1, misses: self.misses + 1, ..*self };
        }
    }
}

#[derive(Debug)]
pub struct SlotPlan {
    /// By their first index.
    sets: BTreeMap<u32, Rounds>,
    tail: Rounds,
    /// When the limits last let it send what was due.
    pub turn_at: Duration,
}

impl SlotPlan {
    pub fn new(now: Duration) -> Self {
        Self { sets: BTreeMap::new(), tail: Rounds::new(now), turn_at: now }
    }

    /// Whether a set has had all its data, and is not whole. No further shred can help it.
    pub fn is_stuck(&self) -> bool {
        self.sets.values().any(|rounds| rounds.progress >= SET_SHREDS as usize)
    }

    /// Sends the rounds that are due. Returns when the next one is that has to wait.
    pub fn step(
        &mut self,
        mine: &SlotView,
        slot: Standing,
        sender: &mut impl Sender,
        now: Duration,
    ) -> Duration {
        self.turn_at = now;
        let whole_below = mine.holding.ranges.last().map_or(0, |range| range.end);
        let last_begun = mine.partial_sets.last().map(|(index, _)| index + SET_SHREDS);
        let end = last_begun.unwrap_or(0).max(whole_below);
        let (earlier, mut next) = (std::mem::take(&mut self.sets), Duration::MAX);
        for (indices, held) in unfinished_sets(mine, end).take(MOST_SETS) {
            let fresh = || Rounds::new(now);
            let mut rounds = earlier.get(&indices.start).copied().unwrap_or_else(fresh);
            let is_short = 2 * held.len() >= indices.len() || indices.start < whole_below;
            let wait = match slot.is_past {
                true if rounds.sent == 0 => Duration::ZERO,
                _ if is_short || rounds.sent > 0 => SHORT_SET_WAIT,
                _ => NEW_SET_WAIT,
            };
            match rounds.due(held.len(), wait, slot, now) {
                due if due > now => next = next.min(due),
                _ => rounds.send(&wants(&indices, held, &rounds), sender, now),
            }
            self.sets.insert(indices.start, rounds);
        }

        // If the last known set is whole and the block has not ended, more may lie beyond it.
        if end == whole_below && (self.sets.is_empty() || !slot.is_past) {
            let wait = if slot.is_past { Duration::ZERO } else { TAIL_WAIT };
            match self.tail.due(end as usize, wait, slot, now) {
                due if due > now => next = next.min(due),
                _ => self.tail.send(&[Want::Highest(end)], sender, now),
            }
        }
        next
    }
}

/// The data indices of each set below `end` that the log lacks, with the positions that have come of it.
fn unfinished_sets(mine: &SlotView, end: u32) -> impl Iterator<Item = (Range<u32>, Positions)> {
    let mut whole = mine.holding.ranges.iter().peekable();
    let mut partial = mine.partial_sets.iter().peekable();
    let mut start = 0;
    std::iter::from_fn(move || {
        while let Some(range) = whole.next_if(|range| range.start <= start) {
            start = start.max(range.end);
        }
        let mut held = Positions::default();
        while let Some(&(index, positions)) = partial.next_if(|(index, _)| *index <= start) {
            held = if index == start { positions } else { held };
        }
        let next = [whole.peek().map(|range| range.start), partial.peek().map(|set| set.0)];
        let indices = start..next.into_iter().flatten().fold(start + SET_SHREDS, u32::min);
        start = indices.end;
        (indices.start < end).then_some((indices, held))
    })
}

/// Validators give only data shreds. Any of them will do, so a round asks for as many as the set lacks and
/// two more, and for more in each further round.
fn wants(indices: &Range<u32>, held: Positions, rounds: &Rounds) -> Vec<Want> {
    let lacking = indices.len().saturating_sub(held.len()).max(1);
    let count = match rounds.misses {
        MISSES_BEFORE_TESTS.. => SHREDS_OF_TEST,
        _ => (lacking + 2) * (rounds.sent + 1),
    };
    let missing = indices.clone().filter(|index| !held.contains((index - indices.start) as u8));
    missing.take(count).map(Want::Shred).collect()
}
