//! A quick batch of seeds. `cargo run --release -p keelway-sim` runs larger ones.

use keelway_sim::Tally;
use rayon::prelude::*;

#[test]
fn every_promise_holds_and_the_faults_are_reached() {
    let runs = (0..200).into_par_iter().map(keelway_sim::run);
    let tally = runs.try_reduce(Tally::default, |a, b| Ok(a + b));
    let tally = tally.unwrap_or_else(|error| panic!("{error:#}"));
    for reached in [
        "answer of a lying peer",
        "block",
        "block fetched by id",
        "block from History",
        "block from a fill",
        "block kept through an outage: LoneHolder",
        "History refused while cut off",
        "late after a gap",
        "late after expiry",
        "late block fetched",
        "outage: SlowLink",
        "both versions of a split block completed",
        "abandoned: conflict",
        "abandoned: expired",
        "commit stalled by a full disk",
        "commits overlapped",
        "conflict: bad_set",
        "consumer met damage",
        "block kept through an outage: CutOff",
        "block kept through an outage: Halt",
        "block kept through an outage: Kill",
        "block kept through an outage: SilentHost",
        "consumer moved to another node",
        "consumer's gap",
        "epoch loaded",
        "follower got a fetched ancestor",
        "commits waited behind a stalled disk",
        "follower got a range before its sync",
        "follower got a second block of a slot",
        "follower told of a missing ancestor",
        "follower's slot abandoned: diverged",
        "follower's slot abandoned: lost",
        "forged id asked for",
        "gap",
        "old epoch let go",
        "start without the new epoch",
        "start without the old epoch",
        "consumer resumed on another log",
        "crash at a write or sync",
        "disk rolled back",
        "drop: pressure",
        "flood from an upcoming leader",
        "only the version with a false parent sent",
        "log trimmed for another program",
        "overload",
        "partition of 30 s",
        "peer list reloaded",
        "power lost at a restart",
        "set torn by a power cut",
        "stop after a failed sync",
        "torn set restored",
        "version of a split block fetched",
        "whole cluster down at once",
    ] {
        assert!(tally.count(reached) > 0, "no run got to: {reached}");
    }
}

#[test]
fn every_promise_holds_where_many_sets_are_torn() {
    let seeds = (0..60).into_par_iter().map(|it| keelway_sim::FIRST_TEARING_SEED + it);
    let tally = seeds.map(keelway_sim::run).try_reduce(Tally::default, |a, b| Ok(a + b));
    let tally = tally.unwrap_or_else(|error| panic!("{error:#}"));
    assert!(tally.count("set torn by a power cut") > 100);
    for reached in [
        "torn set restored",
        "torn set outlasted another start",
        "torn set beside rot",
        "torn set's slot had a conflict",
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

#[test]
fn commits_in_flight_do_not_outrun_the_trimming_of_the_smallest_log() {
    keelway_sim::run_with_default_slots(28_793).unwrap();
}

#[test]
fn a_liars_offer_does_not_hold_back_the_gap_under_a_new_log() {
    for seed in [10_131, 17_110] {
        keelway_sim::run_with_default_slots(seed).unwrap();
    }
}

#[test]
fn old_blocks_are_compared_after_a_start_with_a_wrong_clock_or_without_their_schedule() {
    for seed in [9_321, 1_899] {
        keelway_sim::run_with_default_slots(seed).unwrap();
    }
}

#[test]
fn two_honest_members_do_not_wait_in_turn_for_a_withholder() {
    keelway_sim::run_with_default_slots(13_773).unwrap();
}

#[test]
fn a_node_with_a_stale_tip_waits_for_blocks_that_only_a_survey_has_offered() {
    keelway_sim::run_with_default_slots(95_154).unwrap();
}

#[test]
fn an_overtaken_consumer_gets_no_gap_for_the_current_slot() {
    keelway_sim::run_with_default_slots(20_967).unwrap();
}

#[test]
fn a_trim_of_a_restart_event_alone_gives_no_gap() {
    keelway_sim::run_with_default_slots(54_120).unwrap();
}

#[test]
fn a_set_that_only_waits_for_recovery_outlasts_younger_ones() {
    for seed in [51_256, 57_008] {
        keelway_sim::run_with_default_slots(seed).unwrap();
    }
}

#[test]
fn readiness_does_not_wait_for_an_expired_slot_below_the_true_window() {
    keelway_sim::run_with_default_slots(25_092).unwrap();
}

#[test]
fn a_block_that_was_refused_for_memory_comes_once_the_host_submits_it_again() {
    keelway_sim::run_with_default_slots(14_108).unwrap();
}

#[test]
fn a_closed_commit_with_only_a_checkpoint_does_not_stall_the_ledger() {
    keelway_sim::run(5_683).unwrap();
}

#[test]
fn a_parked_slot_is_judged_as_soon_as_a_peers_block_has_mended_it() {
    keelway_sim::run(3_860).unwrap();
}

#[test]
fn a_liars_torn_version_gives_way_to_a_peers_within_the_window() {
    keelway_sim::run(4_340).unwrap();
}

#[test]
fn repairs_view_shows_a_torn_set_that_comes_back_to_an_abandoned_slot() {
    for seed in [1_000_700_043, 1_000_700_204] {
        keelway_sim::run(seed).unwrap();
    }
}

/// Bug 12110.
#[test]
fn a_restart_on_a_full_disk_does_not_forget_how_large_the_log_was() {
    keelway_sim::run(52_710_494).unwrap();
}
