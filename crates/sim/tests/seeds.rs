//! A quick batch of seeds. `cargo run --release -p keelway-sim` runs larger ones.

use keelway_sim::Tally;
use rayon::prelude::*;

#[test]
fn every_promise_holds_and_the_faults_are_reached() {
    let runs = (0..200).into_par_iter().map(keelway_sim::run);
    let tally = runs.try_reduce(Tally::default, |a, b| Ok(a + b));
    let tally = tally.unwrap_or_else(|error| panic!("{error:#}"));
    for reached in [
        "block",
        "both versions of a split block completed",
        "abandoned: conflict",
        "abandoned: expired",
        "commit stalled by a full disk",
        "conflict: bad_set",
        "consumer met damage",
        "block kept through an outage: CutOff",
        "block kept through an outage: Halt",
        "block kept through an outage: Kill",
        "block kept through an outage: SilentHost",
        "consumer moved to another node",
        "consumer's gap",
        "gap",
        "consumer resumed on another log",
        "crash at a write or sync",
        "disk rolled back",
        "drop: pressure",
        "flood from an upcoming leader",
        "only the version with a false parent sent",
        "overload",
        "partition of 30 s",
        "peer list reloaded",
        "power lost at a restart",
        "stop after a failed sync",
        "version of a split block fetched",
        "whole cluster down at once",
    ] {
        assert!(tally.count(reached) > 0, "no run got to: {reached}");
    }
}

/// A node restarts under a silent host, and the newest block of its only live peer has a conflict.
#[test]
fn a_split_block_does_not_hide_from_a_node_that_its_tip_is_stale() {
    keelway_sim::run(568).unwrap();
}

/// The slot has left the window since it was offered: by a jump of the clock, and in its own time.
#[test]
fn a_peer_that_does_not_give_what_it_offered_does_not_count_for_catching_up() {
    for seed in [60_047, 72_679] {
        keelway_sim::run(seed).unwrap();
    }
}

/// The tip moves past the peer's newest block: by a silent host's chain, and by a jump of the clock.
#[test]
fn a_peer_that_is_asked_afresh_still_owes_what_it_first_offered() {
    for seed in [81_861, 94_804, 97_511] {
        keelway_sim::run(seed).unwrap();
    }
}

#[test]
fn a_tip_that_a_slow_disk_logged_late_has_its_true_age_after_a_restart() {
    keelway_sim::run(17_692).unwrap();
}

#[test]
fn a_seed_repeats_its_run() {
    for seed in 0..4 {
        assert_eq!(keelway_sim::run(seed).unwrap(), keelway_sim::run(seed).unwrap());
    }
}
