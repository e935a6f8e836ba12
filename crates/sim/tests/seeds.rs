//! A quick batch of seeds. `cargo run --release -p keelway-sim` runs larger ones.

use keelway_sim::Tally;
use rayon::prelude::*;

#[test]
fn every_promise_holds_and_the_faults_are_reached() {
    let runs = (0..200).into_par_iter().map(|seed| keelway_sim::run(seed).unwrap());
    let tally = runs.reduce(Tally::default, |a, b| a + b);
    for reached in [
        "block",
        "abandoned: conflict",
        "abandoned: expired",
        "commit stalled by a full disk",
        "conflict: bad_set",
        "consumer met damage",
        "consumer resumed on another log",
        "crash at a write or sync",
        "drop: pressure",
        "peer list reloaded",
        "stop after a failed sync",
    ] {
        assert!(tally.count(reached) > 0, "no run got to: {reached}");
    }
}

#[test]
fn a_seed_repeats_its_run() {
    for seed in 0..4 {
        assert_eq!(keelway_sim::run(seed).unwrap(), keelway_sim::run(seed).unwrap());
    }
}
