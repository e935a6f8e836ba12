//! Which slots may not end yet, because what the node has received of them still waits at the owner.
//!
//! After a stall of the disk or the process, that is everything which came meanwhile, and the slots'
//! timers have run on. But a leader can also keep work waiting for as long as it likes. So without a
//! stall, waiting work spares a slot only for a moment. It then expires, and its block can come late.

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_types::SlotSet;

use crate::TICK_PERIOD;

/// The ledger has stalled if it has not taken all due reports for this long. An idle one looks at each tick.
const STALL: Duration = Duration::from_millis(600);
/// A full pool takes about 2 s to recover and log, at the pace of slots that no recent packet pays for.
const SPARED_AFTER_STALL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Waiting {
    /// The monotonic time at which the ledger last had no due report left.
    caught_up_at: Option<Duration>,
    /// Whether it has stalled since the last tick.
    has_stalled: bool,
    /// For each slot that had work waiting at the last tick, until when that spares it.
    spared_until: BTreeMap<u64, Duration>,
}

impl Waiting {
    /// Notes whether a step has taken all the reports that were due.
    pub fn note_step(&mut self, is_caught_up: bool, now: Duration) {
        self.has_stalled |= now > *self.caught_up_at.get_or_insert(now) + STALL;
        if is_caught_up {
            self.caught_up_at = Some(now);
        }
    }

    /// Of the slots that have work `waiting`, those that a tick must spare.
    pub fn spared(&mut self, waiting: Vec<u64>, now: Duration) -> SlotSet {
        self.note_step(false, now);
        let has_stalled = std::mem::take(&mut self.has_stalled);
        let until = |slot| match self.spared_until.get(&slot) {
            _ if has_stalled => now + SPARED_AFTER_STALL,
            Some(&until) => until,
            None => now + TICK_PERIOD,
        };
        self.spared_until = waiting.into_iter().map(|slot| (slot, until(slot))).collect();
        self.spared_until.iter().filter(|(_, until)| now < **until).map(|(&slot, _)| slot).collect()
    }
}
