//! The senders. Each keeps to the plan's clock, and records how much it really sent and how late.

mod frames;
pub(crate) mod hostile;
mod lane;
pub(crate) mod leader;
mod submit;
mod udp;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rustix::thread::{CpuSet, sched_setaffinity};

use crate::clock::micros;
use crate::host::own_cores;
use crate::plan::Plan;
use crate::record::Record;
use crate::run::Run;

/// On loopback the sender also pays for the receiver's network stack, up to 6 µs a packet in all.
const PACKETS_PER_S_PER_THREAD: f64 = 90_000.0;
/// Frames skip the sender's own stack.
const FRAMES_PER_S_PER_THREAD: f64 = 150_000.0;
/// A packet that leaves later than this was no part of the planned load.
pub(crate) const LATE: Duration = Duration::from_millis(20);
/// A sender that is further behind was frozen, or can't keep up. It skips what it missed.
const LONGEST_LAG: Duration = Duration::from_secs(2);

/// How many threads it takes to send at this rate. They leave half of the cores to nodes that have none of
/// their own, and otherwise one to the signers and the checks.
fn threads_for(plan: &Plan, packets_per_s: f64) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let most = cores.div_ceil(2).max(if plan.pin.is_empty() { 0 } else { cores - 1 });
    let wanted = if plan.sends_frames() {
        let all_per_s =
            leader::packets_per_s(plan) + plan.noise.packets_per_s() * plan.honest as f64;
        let share = (most as f64 * packets_per_s / all_per_s).round().max(1.0);
        share.min(packets_per_s / FRAMES_PER_S_PER_THREAD)
    } else {
        packets_per_s / PACKETS_PER_S_PER_THREAD
    };
    most.min(wanted.ceil() as usize)
}

/// Readies the calling thread for sending on time. Two senders of frames would fill one core, and a busy
/// machine leaves them there for a tenth of a second, so each takes the next of the testnet's cores.
fn become_sender(plan: &Plan) {
    static SENDERS: AtomicUsize = AtomicUsize::new(0);
    // A signer on the same core would otherwise hold packets back for milliseconds.
    keelway_pool::ask_for_short_slices();
    if plan.sends_frames()
        && !plan.pin.is_empty()
        && let Ok(cores) = own_cores()
    {
        let mut own = CpuSet::new();
        own.set(cores[SENDERS.fetch_add(1, Ordering::Relaxed) % cores.len()]);
        sched_setaffinity(None, &own).expect("it had this core");
    }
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
