//! The senders. Each keeps to the plan's clock, and records how much it really sent and how late.

mod frames;
pub(crate) mod hostile;
mod lane;
pub(crate) mod leader;
mod submit;
mod udp;

use std::time::Duration;

use crate::clock::micros;
use crate::plan::Plan;
use crate::record::Record;
use crate::run::Run;

/// On loopback the sender also pays for the receiver's network stack, up to 6 µs a packet in all.
const PACKETS_PER_S_PER_THREAD: f64 = 90_000.0;
/// Frames skip the sender's own stack.
const FRAMES_PER_S_PER_THREAD: f64 = 200_000.0;
/// A packet that leaves later than this was no part of the planned load.
pub(crate) const LATE: Duration = Duration::from_millis(20);
/// A sender that is further behind was frozen, or can't keep up. It skips what it missed.
const LONGEST_LAG: Duration = Duration::from_secs(2);

/// How many threads it takes to send at this rate. They leave half of the cores to nodes that have none of
/// their own, and otherwise one to the signers and the checks.
fn threads_for(plan: &Plan, packets_per_s: f64) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let most = cores.div_ceil(2).max(if plan.pin.is_empty() { 0 } else { cores - 1 });
    let each = if plan.sends_frames() { FRAMES_PER_S_PER_THREAD } else { PACKETS_PER_S_PER_THREAD };
    most.min((packets_per_s / each).ceil() as usize)
}

/// How far a sender is behind its plan.
#[derive(Default)]
struct Lag {
    last: Duration,
    worst: Duration,
    late_packets: u64,
}

impl Lag {
    /// So many packets left, or were skipped, this long after their time.
    fn note(&mut self, lag: Duration, packets: u64) {
        self.late_packets += if lag > LATE { packets } else { 0 };
        (self.last, self.worst) = (lag, self.worst.max(lag));
    }

    /// A sender that ends late took longer than the run, and its rate says so.
    fn record(&self, run: &Run, packets_per_node: f64) {
        run.record(Record::Offered {
            packets: packets_per_node,
            elapsed_us: micros(run.plan.end() + self.last),
            worst_lag_us: micros(self.worst),
            late_packets: self.late_packets as f64 / run.plan.honest as f64,
        });
    }
}
