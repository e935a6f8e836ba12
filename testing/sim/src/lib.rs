//! A seeded simulator for the production core, log, stream and repair, with a virtual clock, network and disk.
//!
//! A seed picks a [`Scenario`]: sizes, lies, and which faults are on. A stormy phase throws those at
//! the nodes. In the calm phase after it, every honest block must complete. Then the window passes,
//! and every slot must have ended. The same seed gives the same run on every machine and CPU path.

mod caller;
#[cfg(test)]
mod cases;
mod cluster;
mod compare;
mod conduct;
mod consumer;
mod crowding;
mod drops;
mod entrance;
mod epochs;
mod expiry;
mod faults;
mod fetch;
mod filler;
mod follower;
mod forwarding;
mod history;
mod holders;
mod host;
mod member;
mod network;
mod node;
mod outage;
mod owed;
mod probe;
mod requests;
mod run;
mod scenario;
pub mod search;
mod senders;
mod starving;
mod tally;
mod trust;
mod truth;
mod verdict;
mod wiretap;
mod world;

use std::cell::RefCell;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use keelway_types::SlotTiming;

pub use cluster::Cluster;
pub use conduct::Conduct;
pub use scenario::{CHAIN_VERSION, FIRST_TEARING_SEED, Scenario};
pub use tally::Tally;

/// Runs one seed, and says what happened in it or which promise broke.
pub fn run(seed: u64) -> anyhow::Result<Tally> {
    let replay = format!("cargo run --release -p keelway-sim -- --first {seed} --seeds 1");
    naming_panics(replay.clone(), || world::run(&Scenario::new(seed)))
        .map_err(|error| error.context(format!("to replay: {replay}")))
}

/// Runs a seed with slots of the default length, whichever it would pick. A seed that once found a bug
/// finds it only with the slots that it had then.
pub fn run_with_default_slots(seed: u64) -> anyhow::Result<Tally> {
    world::run(&Scenario::with_timing(seed, SlotTiming::default()))
}

/// A release build aborts at a panic, so only a hook can still say how to replay it.
fn naming_panics<T>(replay: String, run: impl FnOnce() -> T) -> T {
    thread_local!(static REPLAY: RefCell<Option<String>> = const { RefCell::new(None) });
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            usual(panic);
            REPLAY.take().inspect(|replay| eprintln!("to replay this panic: {replay}"));
        }));
    });
    REPLAY.set(Some(replay));
    let outcome = run();
    REPLAY.set(None);
    outcome
}

/// Whether runs print each fault, start, record and consumer's event to standard error.
pub static TRACES: AtomicBool = AtomicBool::new(false);

fn trace(node: usize, now: Duration, what: std::fmt::Arguments<'_>) {
    if TRACES.load(Relaxed) {
        eprintln!("{:.3} node {node}: {what}", now.as_secs_f64());
    }
}
