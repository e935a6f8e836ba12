//! How fast sets arrive, once that is past full load.
//!
//! The size of a step and the pace of backlogs are set for full load, so that no leader can put much ahead
//! of another. A faster chain would never catch up with its own sets at those limits, so they rise with it.

use std::time::Duration;

use keelway_intake::{Outcome, Shared};

const MEASURE_EVERY: Duration = Duration::from_millis(20);
/// Full load and a fifth. Below this, a leader can't raise the limits by sending only what its sets need.
const LEAST_PACKETS_PER_MS: u64 = 300;
/// The limits are this many times what arrives.
const SLACK: u64 = 2;

#[derive(Default)]
pub(crate) struct Load {
    /// The monotonic time of the last measurement, and the totals of packets and of costs then.
    last: (Duration, u64, u64),
    bytes_per_us: u64,
}

impl Load {
    /// The bytes a microsecond that the limits must allow, or 0 up to full load. `cost_bytes` is the
    /// sequencer's [total](keelway_sequencer::SequencerCounters::arrived_cost_bytes).
    pub fn measure(&mut self, shared: &Shared, cost_bytes: u64, now: Duration) -> u64 {
        let (then, packets_then, cost_then) = self.last;
        if now >= then + MEASURE_EVERY {
            let counters = shared.counters();
            let packets = counters[Outcome::Accepted] + counters[Outcome::Duplicate];
            let us = (now - then).as_micros() as u64;
            let is_past_full_load = (packets - packets_then) * 1000 / us > LEAST_PACKETS_PER_MS;
            let measured = u64::from(is_past_full_load) * SLACK * (cost_bytes - cost_then) / us;
            // It fades slowly, since a backlog outlasts the burst that made it.
            self.bytes_per_us =
                measured.max(self.bytes_per_us * MEASURE_EVERY.as_micros() as u64 * 7 / 8 / us);
            self.last = (now, packets, cost_bytes);
        }
        self.bytes_per_us
    }
}
