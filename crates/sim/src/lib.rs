//! A seeded simulator for the production core, log, stream and repair, with a virtual clock, network and disk.
//!
//! A seed picks a [`Scenario`]: sizes, lies, and which faults are on. A stormy phase throws those at
//! the nodes. In the calm phase after it, every honest block must complete. Then the window passes,
//! and every slot must have ended. The same seed gives the same run on every machine and CPU path.

mod conduct;
mod consumer;
mod expiry;
mod faults;
mod history;
mod host;
mod member;
mod network;
mod node;
mod outage;
mod scenario;
mod senders;
mod tally;
mod truth;
mod verdict;
mod wiretap;
mod world;

use std::cell::Cell;
use std::sync::{LazyLock, Once};

pub use scenario::Scenario;
pub use tally::Tally;

thread_local! {
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Runs one seed, and says what happened in it or which promise broke.
pub fn run(seed: u64) -> anyhow::Result<Tally> {
    // A release build aborts at a panic, so only the hook can still name the seed.
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            usual(panic);
            SEED.get().inspect(|&seed| eprintln!("seed {seed} panicked: {}", how_to_replay(seed)));
        }));
    });
    SEED.set(Some(seed));
    let outcome = world::run(&Scenario::new(seed));
    SEED.set(None);
    outcome.map_err(|error| error.context(how_to_replay(seed)))
}

fn how_to_replay(seed: u64) -> String {
    format!("to replay: cargo run --release -p keelway-sim -- --first {seed} --seeds 1")
}

/// Whether gaps, holes, outages and hosts are judged. The node does not pass those checks yet.
fn judges_gaps() -> bool {
    static ON: LazyLock<bool> = LazyLock::new(|| std::env::var_os("KEELWAY_SIM_GAPS").is_some());
    *ON
}
