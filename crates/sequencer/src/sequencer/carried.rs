//! Carries the slots' timers over a restart, or a node that restarts often would end no slot.
//!
//! Most slots end long before their timer matters. So a timer is first logged after a second, then ever
//! less often, and at a clean stop. A crash loses at most half of what the timer gained in that run.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use keelway_types::{Now, Record, Window};

use super::{Sequencer, Store, Turn};

const LEAST_STEP: Duration = Duration::from_secs(1);
const MOST_STEP_ONE_IN: u32 = 8;
/// Each run has this long with its peers before a slot ends, so that one can begin to deliver it.
const LEAST_TIME_LEFT: Duration = Duration::from_secs(2);
/// The lowest owed slots come first. The others get their turn once those have ended.
const MOST_CARRIED: usize = 256;

/// What the log has of one slot's timer.
#[derive(Clone, Copy, Default)]
pub(super) struct Carried {
    is_owed: bool,
    in_earlier_runs: Duration,
    logged: Duration,
}

impl Sequencer {
    pub(super) fn restore_timer(&mut self, slot: u64, is_owed: bool, ran_ms: u64) {
        match Duration::from_millis(ran_ms) {
            Duration::ZERO => self.carried.remove(&slot),
            ran => {
                self.carried.insert(slot, Carried { is_owed, in_earlier_runs: ran, logged: ran })
            }
        };
    }

    /// How long the slot's timer runs in this run.
    pub(super) fn patience_for(&self, slot: u64, window: Window) -> Duration {
        let earlier = self.carried.get(&slot).map_or(Duration::ZERO, |it| it.in_earlier_runs);
        window.patience.saturating_sub(earlier).max(LEAST_TIME_LEFT.min(window.patience))
    }

    /// Logs how far the timers have run, for a clean stop.
    pub fn stop_timers(&mut self, now: Now, store: &mut dyn Store) {
        if let Some(window) = self.window {
            self.carry_timers(window, true, &mut Turn { now, store });
        }
    }

    /// Forgets the timers that no longer run, and logs those that are due.
    pub(super) fn carry_timers(&mut self, window: Window, is_last: bool, turn: &mut Turn<'_>) {
        if window.patience.is_zero() {
            return;
        }
        let mut before = std::mem::take(&mut self.carried);
        let (mut carried, mut records) = (BTreeMap::new(), Vec::new());
        for (slot, is_owed, since) in self.running_timers(window).take(MOST_CARRIED) {
            let timer = before.remove(&slot).filter(|it| it.is_owed == is_owed);
            let mut timer = timer.unwrap_or(Carried { is_owed, ..Carried::default() });
            let ran = timer.in_earlier_runs + window.waited.saturating_sub(since);
            let step = match is_last {
                true => Duration::ZERO,
                false => (timer.logged - timer.in_earlier_runs)
                    .min(window.patience / MOST_STEP_ONE_IN)
                    .max(LEAST_STEP),
            };
            if timer.logged < window.patience && ran > timer.logged + step {
                timer.logged = ran;
                records.push(Record::Timer { slot, is_owed, ran_ms: ran.as_millis() as u64 });
            }
            carried.insert(slot, timer);
        }
        // A slot can be owed again, and a clock that comes back starts timers anew.
        let may_run_again = |slot, timer: &Carried| timer.is_owed || self.is_open(slot);
        let stopped =
            before.iter().filter(|(slot, it)| !it.logged.is_zero() && may_run_again(**slot, it));
        records.extend(stopped.map(|(&slot, it)| Record::Timer {
            slot,
            is_owed: it.is_owed,
            ran_ms: 0,
        }));
        self.carried = carried;
        records.into_iter().for_each(|record| _ = self.append(record, Bytes::new(), turn));
    }

    /// Each slot that waits for its ending, whether it is owed, and when its timer started.
    fn running_timers(&self, window: Window) -> impl Iterator<Item = (u64, bool, Duration)> {
        let current = window.current();
        let timed = self.ancestry.floor()..current;
        let owed = self.ancestry.owed().filter(move |(slot, _)| timed.contains(slot));
        let open = (self.open_slots().take_while(move |&slot| slot <= current))
            .filter(|&slot| self.ancestry.debt(slot).is_none());
        owed.filter_map(|(slot, debt)| Some((slot, true, debt.since?)))
            .chain(open.filter_map(|slot| Some((slot, false, *self.timers.get(&slot)?))))
    }
}
