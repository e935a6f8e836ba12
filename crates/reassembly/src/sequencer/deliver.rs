//! Releasing logged sets in order.
//!
//! One late set can release a whole slot. Consumers read in log order, so a leader who withholds
//! first sets could put seconds of reading ahead of an honest block. A set therefore releases only
//! itself at once. What it held up joins a backlog, which slots share fairly and at a limited rate.

use std::time::Duration;

use bytes::Bytes;

use super::{Sequencer, Store, Turn};
use crate::{Event, Now, is_at_tip};

/// The events that a slot in the backlog may release in one turn.
const EVENTS_PER_TURN: usize = 16;
/// A whole 40 MB block fits in one commit.
const TURNS_PER_COMMIT: usize = 96;
/// A consumer reads faster than this, with the live slots beside it.
const BACKLOG_BYTES_PER_US: usize = 600;
/// An event costs a consumer as much as this many bytes more.
const EVENT_BYTES: usize = 2048;
/// How far releases may run ahead of that rate: 6 MB, and 24 MB at the tip.
const BURST: Duration = Duration::from_millis(10);
const BURST_AT_TIP: Duration = Duration::from_millis(40);
/// The backlog is looked at again when this much more may be released.
const LEAST_RELEASE: Duration = Duration::from_millis(1);

fn turn_due(paid_until: Option<Duration>, slot: u64, tip: u64) -> Duration {
    let burst = if is_at_tip(slot, tip) { BURST_AT_TIP } else { BURST };
    paid_until.unwrap_or_default().saturating_sub(burst)
}

impl Sequencer {
    /// Limits the backlog's rate from now on. A replay has no use for that.
    pub fn pace_backlog(&mut self) {
        self.backlog_paid_until.get_or_insert_default();
    }

    /// Settles, and releases a fair share of the backlog. Call it before each commit.
    pub fn prepare_commit(&mut self, now: Now, store: &mut dyn Store) {
        self.settle(now, store);
        for _ in 0..TURNS_PER_COMMIT {
            let (paid_until, tip) = (self.backlog_paid_until, self.backlog.tip());
            let is_due = |slot| turn_due(paid_until, slot, tip) <= now.monotonic;
            let Some((slot, ())) = self.backlog.pop_if(is_due) else { break };
            let may_go = |released, _| released < EVENTS_PER_TURN;
            let cost = self.deliver(slot, may_go, &mut Turn { now, store });
            if let Some(paid_until) = &mut self.backlog_paid_until {
                let time = Duration::from_micros((cost / BACKLOG_BYTES_PER_US) as u64);
                *paid_until = now.monotonic.max(*paid_until) + time;
            }
        }
    }

    /// Whether [`Sequencer::prepare_commit`] has work now or later, even if no report comes.
    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// The monotonic time from which it has.
    pub fn backlog_due(&self) -> Option<Duration> {
        let (paid_until, tip) = (self.backlog_paid_until, self.backlog.tip());
        let due = self.backlog.slots().map(|slot| turn_due(paid_until, slot, tip)).min()?;
        Some(if due.is_zero() { due } else { due + LEAST_RELEASE })
    }

    /// Releases ranges while `may_go`, given how many went and the next one's start, unless the slot
    /// is waiting for its turn. Returns their cost. Nothing of the slot may be unsettled.
    pub(super) fn deliver(
        &mut self,
        slot: u64,
        may_go: impl Fn(usize, u32) -> bool,
        turn: &mut Turn<'_>,
    ) -> usize {
        let mut cost = 0;
        if self.backlog.cost_of(slot) > 0 {
            return cost;
        }
        for released in 0.. {
            let next = self.slots.get(&slot).and_then(|state| state.next_event(turn.store));
            match next {
                Some(Event::Range { start, .. }) if !may_go(released, start) => {
                    self.backlog.push(slot, cost.max(1), ());
                    break;
                }
                Some(event @ Event::Range { bytes, .. }) => {
                    cost += bytes as usize + EVENT_BYTES;
                    self.emit(event, Bytes::new(), turn);
                }
                Some(block) => {
                    self.emit(block, Bytes::new(), turn);
                    self.counters.blocks += 1;
                    self.check_children(slot, turn);
                }
                None => break,
            }
        }
        cost
    }
}
