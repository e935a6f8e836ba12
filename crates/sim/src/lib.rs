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
mod member;
mod network;
mod node;
mod scenario;
mod senders;
mod tally;
mod truth;
mod wiretap;
mod world;

pub use scenario::Scenario;
pub use tally::Tally;

/// Runs one seed, and says what happened in it or which promise broke.
pub fn run(seed: u64) -> anyhow::Result<Tally> {
    let run = std::panic::catch_unwind(|| world::run(&Scenario::new(seed)));
    let outcome = run.unwrap_or_else(|_| Err(anyhow::anyhow!("a panic, shown above")));
    outcome.map_err(|error| {
        error.context(format!(
            "to replay: cargo run --release -p keelway-sim -- --first {seed} --seeds 1"
        ))
    })
}
