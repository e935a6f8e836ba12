//! Runs a batch of seeds on all cores.

use std::process::ExitCode;

use clap::Parser;
use keelway_sim::{Scenario, Tally};
use rayon::prelude::*;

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
        Ok(tally) => (tally, 0),
        Err(error) => {
            eprintln!("seed {seed} failed: {error:#}");
            (Tally::default(), 1)
        }
    });
    let (tally, failed) = outcomes.reduce(Default::default, |a, b| (a.0 + b.0, a.1 + b.1));
    println!("{tally}{} passed, {failed} failed", seeds.len() - failed);
    ExitCode::from(u8::from(failed > 0))
}
