//! The senders. Each keeps to the plan's clock, and records how much it really sent and how late.

pub(crate) mod hostile;
mod lane;
pub(crate) mod leader;
mod submit;
mod udp;

use std::time::Duration;

use crate::clock::micros;
use crate::record::Record;
use crate::run::Run;

/// What one thread can send on loopback with time to spare.
const PACKETS_PER_S_PER_THREAD: f64 = 260_000.0;
/// A sender that is further behind was frozen, or can't keep up. It skips what it missed.
const LONGEST_LAG: Duration = Duration::from_secs(2);

/// How far a sender is behind its plan.
#[derive(Default)]
struct Lag {
    last: Duration,
    worst: Duration,
}

impl Lag {
    fn note(&mut self, lag: Duration) {
        (self.last, self.worst) = (lag, self.worst.max(lag));
    }

    /// A sender that ends late took longer than the run, and its rate says so.
    fn record(&self, run: &Run, packets_per_node: f64) {
        run.record(Record::Offered {
            packets: packets_per_node,
            elapsed_us: micros(run.plan.end() + self.last),
            worst_lag_us: micros(self.worst),
        });
    }
}
