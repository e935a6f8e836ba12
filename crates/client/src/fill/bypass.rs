//! Looks for a fill's blocks beside a History call that has gone quiet.
//!
//! A liar can hold a call for minutes at one slot, and the call must wait, since a slow holder looks
//! the same. A look gives its blocks oldest first, so that slot would hold it too. It is therefore cut
//! short, and its slots are halved until the slow ones stand alone.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use keelway_backoff::Backoff;
use keelway_proto::MOST_RUNS_AGAIN;
use keelway_proto::runs::Runs;

use super::wanted::{Prospect, Search, Wanted, within};

/// A call that has given nothing for this long is slow.
const SLOW: Duration = Duration::from_secs(3);
/// The pause after a look that was cut short or failed. It doubles while none ends by itself, as on a
/// slow link or in a large cluster, where looks would only be in the call's way.
const PAUSE: Backoff = Backoff::from_millis(500, 16_000);

/// The looks beside one History call.
#[derive(Debug, Default)]
pub(super) struct Bypass {
    pub look: Option<Search>,
    /// When the look is cut short, or the next one begins. `None` if the clock has yet to start.
    pub due: Option<Duration>,
    /// The slots that this round has yet to look at. Each stretch gets a look of its own.
    stretches: VecDeque<RangeInclusive<u64>>,
    /// Looks in a row that did not end by themselves.
    failures: u32,
    /// The rounds that have begun.
    rounds: u32,
}

impl Bypass {
    /// Begins a look or cuts one short, if that is due.
    pub fn step(&mut self, wanted: &Wanted, now: Duration) {
        let patience = if self.look.is_some() { self.patience() } else { SLOW };
        if now < *self.due.get_or_insert(now + patience) {
            return;
        }
        let Some(look) = self.look.take() else { return self.begin(wanted, now) };
        let runs = within(&look.runs().collect(), look.next_slot..=u64::MAX);
        self.stretches.extend(halves(&runs).into_iter().flatten());
        self.pause(now);
    }

    /// 1, 2, 1, 4, 1, 2, 1, 8 times as long, by the round. So a block that is merely large comes too,
    /// and most rounds stay short.
    fn patience(&self) -> Duration {
        SLOW * (1 << self.rounds.trailing_zeros())
    }

    fn begin(&mut self, wanted: &Wanted, now: Duration) {
        self.stretches.retain(|stretch| wanted.overlaps(stretch));
        self.rounds += u32::from(self.stretches.is_empty());
        let stretch = self.stretches.pop_front().unwrap_or(0..=u64::MAX);
        let runs: Runs = wanted.among(&stretch);
        let rest = runs.iter().nth(MOST_RUNS_AGAIN).map(|run| *run.start()..=*stretch.end());
        self.stretches.extend(rest);
        let look =
            |first| Search::new(first, runs.iter().take(MOST_RUNS_AGAIN), Prospect::Missing, now);
        (self.look, self.due) = (runs.first().map(look), Some(now + self.patience()));
    }

    /// The call has answered, so it needs no help for now.
    pub fn note_call_moved(&mut self) {
        (self.look, self.due, self.rounds) = (None, None, 0);
        self.stretches.clear();
    }

    /// The look has answered for the slots up to this one.
    pub fn note_look_moved(&mut self, slot: u64) {
        self.look.iter_mut().for_each(|look| look.next_slot = slot.saturating_add(1));
        self.due = None;
    }

    pub fn note_look_ended(&mut self, has_failed: bool, now: Duration) {
        self.look = None;
        if has_failed {
            return self.pause(now);
        }
        self.failures = 0;
        self.due = Some(if self.stretches.is_empty() { now + SLOW } else { now });
    }

    fn pause(&mut self, now: Duration) {
        let pause = PAUSE.nth(self.failures);
        (self.due, self.failures) = (Some(now + pause), self.failures + 1);
    }
}

/// The upper half of these runs, or of the only one's slots, and then the lower. A single slot has none.
fn halves(runs: &[RangeInclusive<u64>]) -> Option<[RangeInclusive<u64>; 2]> {
    let (first, last) = (*runs.first()?.start(), *runs.last()?.end());
    let middle =
        if runs.len() > 1 { *runs[(runs.len() - 1) / 2].end() } else { first.midpoint(last) };
    (first < last).then(|| [middle + 1..=last, first..=middle])
}
