//! Runs a batch of seeds on all cores.

use std::process::ExitCode;

use clap::Parser;
use keelway_sim::{Scenario, Tally};
use rayon::prelude::*;

/// Seeds that are expected to fail, each with the number of its open bug and its failure. Any other failure counts.
const OPEN_BUGS: [(u64, u32, &str); 1] = [(2141, 13006, "a node is stuck catching up")];

/// Runs the production core and log through seeded faults, and checks every promise.
#[derive(Parser)]
struct Args {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// Run only the seeds with lying peers, missing epochs, or a version for each side of a partition
    #[arg(long)]
    trust: bool,
    /// Print what happens, with seconds since genesis. Use it with one seed
    #[arg(long)]
    trace: bool,
}

fn main() -> ExitCode {
    let Args { first, seeds, trust, trace } = Args::parse();
    keelway_sim::TRACES.store(trace, std::sync::atomic::Ordering::Relaxed);
    if seeds == 1 {
        println!("{:#?}", Scenario::new(first));
    }
    let is_wanted = |seed: &u64| !trust || Scenario::new(*seed).tests_trust();
    let seeds: Vec<_> = (first..first + seeds).filter(is_wanted).collect();
    let outcomes = seeds.par_iter().copied().map(|seed| match keelway_sim::run(seed) {
        Ok(tally) => (tally, 0, 0),
        Err(error) => {
            let why = error.root_cause().to_string();
            if let Some((_, bug, _)) = OPEN_BUGS.iter().find(|it| it.0 == seed && it.2 == why) {
                eprintln!("seed {seed} shows the open bug {bug}: {why}");
                return (Tally::default(), 1, 0);
            }
            eprintln!("seed {seed} failed: {error:#}");
            (Tally::default(), 0, 1)
        }
    });
    let (tally, expected, failed) =
        outcomes.reduce(Default::default, |a, b| (a.0 + b.0, a.1 + b.1, a.2 + b.2));
    let passed = seeds.len() - expected - failed;
    println!("{tally}{passed} passed, {expected} failed as expected, {failed} failed");
    ExitCode::from(u8::from(failed > 0))
}
