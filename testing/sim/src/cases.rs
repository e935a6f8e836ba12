//! Runs that once failed, written out so that they don't depend on what a seed draws.

use std::ops::Range;
use std::time::Duration;

use keelway_testnet::traffic::{Chain, Lie, PeerLie, Seed};

use crate::epochs::Epochs;
use crate::faults::Fault;
use crate::outage::{Outage, OutageKind};
use crate::scenario::FIRST_SLOT;
use crate::scenario::WindowSlots;
use crate::{CHAIN_VERSION, Conduct, Scenario, world};

/// A storm of `stormy` slots without any fault, and then the calm. Only slot `split` has a lie.
fn scenario(seed: u64, nodes: usize, stormy: u64, split: u64) -> Scenario {
    let slots = FIRST_SLOT..FIRST_SLOT + stormy + 6;
    let mut chain = Chain::honest(Seed(seed), CHAIN_VERSION, slots.clone(), 40_000);
    (chain.lies, chain.lie_every) = (vec![Lie::Split], split + 1 - FIRST_SLOT);
    if nodes > 1 {
        chain.leaders = slots.map(|slot| 1 + slot as usize % (nodes - 1)).collect();
    }
    let window = WindowSlots { behind: 24, ahead: 4 };
    Scenario { storm_ends: FIRST_SLOT + stormy, window, ..Scenario::calm(chain, nodes) }
}

fn silent_host(slots: Range<u64>, is_gentle: bool) -> Outage {
    Outage { kind: OutageKind::SilentHost, slots, nodes: 1, is_gentle }
}

/// The sync of a spare segment fails in the storm's last slot, and the two slots after it are skipped.
/// The node must not first notice in the calm, where a lone node would lose the slot that it is sent.
#[test]
fn a_sync_that_fails_in_the_background_costs_nothing_in_the_calm() {
    for seed in 0..40 {
        let stormy = 4 + seed % 10;
        let last = FIRST_SLOT + stormy - 1;
        let mut scenario = scenario(seed, 1, stormy, last + 3);
        scenario.chain.parents.extend([(last + 1, None), (last + 2, None), (last + 3, Some(last))]);
        (scenario.log_bytes, scenario.script) = (768 << 10, vec![(last..last, Fault::FailedSync)]);
        world::run(&scenario).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

/// A node restarts under a silent host, so its first poll ends before the chain's tip. Of the slots
/// beyond that poll its peers hold only one, which has a conflict. It is ready only with that proof.
#[test]
fn a_stale_tip_does_not_hide_the_proof_of_the_newest_slot() {
    for (seed, beyond) in (0..4).flat_map(|seed| (3..7).map(move |beyond| (seed, beyond))) {
        let (killed, split) = (FIRST_SLOT + 8, FIRST_SLOT + 8 + beyond);
        let mut scenario = scenario(seed, 6, 20, split);
        scenario.outage = Some(silent_host(killed + 1..split + 4, true));
        (scenario.host.sets_tip, scenario.script) = (true, vec![(killed..split + 1, Fault::Kill)]);
        world::run(&scenario).unwrap_or_else(|error| panic!("{seed}, {beyond}: {error:#}"));
    }
}

/// A node comes back across an epoch's end without the old schedule. The chain halts, so the slots that
/// it missed end while they are in the window, and a member offers blocks for them that it signed itself.
#[test]
fn a_node_without_the_old_schedule_logs_no_block_that_a_member_signed() {
    for seed in 0..12 {
        let (boundary, halt) = (FIRST_SLOT + 8, FIRST_SLOT + 11);
        let mut scenario = scenario(seed, 3, 72, FIRST_SLOT + 100);
        // No honest node has a block to offer for those slots.
        scenario.chain.parents.extend((boundary - 4..boundary).map(|slot| (slot, None)));
        scenario.chain.parents.insert(boundary, Some(boundary - 1));
        scenario.conduct.push(Conduct::Lies);
        scenario.peer_lies = vec![PeerLie::Resigns];
        scenario.epochs = Some(Epochs { boundary, stop: boundary - 4..boundary });
        scenario.script = vec![(boundary - 4..boundary, Fault::Stop)];
        let silent = silent_host(halt..halt + 60, false);
        scenario.outage = Some(Outage { kind: OutageKind::Halt, ..silent });
        scenario.host.sets_tip = true;
        world::run(&scenario).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

/// The host's last tip waits for a slow disk. After a restart under the silent host, the window must
/// still reach the chain, so the tip's age counts from when the host set it.
#[test]
fn a_tip_that_a_slow_disk_logged_late_has_its_true_age_after_a_restart() {
    for seed in 0..4 {
        let silent = FIRST_SLOT + 4;
        let mut scenario = scenario(seed, 1, 24, FIRST_SLOT + 100);
        scenario.outage = Some(silent_host(silent..silent + 40, false));
        scenario.script = vec![
            (silent - 1..silent + 16, Fault::SlowDisk),
            (silent + 17..silent + 17, Fault::Kill),
        ];
        scenario.host.sets_tip = true;
        world::run(&scenario).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

/// A node is down under a silent host, and stops again before it has caught up. In some runs it has
/// logged a fragment that a leader sent early, which puts its tip ahead of the chain.
#[test]
fn a_leader_who_signs_early_does_not_hide_the_windows_oldest_blocks() {
    for seed in 0..40 {
        let (killed, back) = (FIRST_SLOT + 4, FIRST_SLOT + 36);
        let mut scenario = scenario(seed, 3, 44, FIRST_SLOT + 100);
        scenario.outage = Some(silent_host(killed - 2..back + 6, true));
        scenario.script = vec![(killed..back, Fault::Kill), (back + 1..back + 1, Fault::Stop)];
        (scenario.host.sets_tip, scenario.one_way) = (true, Duration::from_millis(150));
        world::run(&scenario).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

/// A lone node with a long window gets too little of every set, and is restarted with some 200 slots open.
#[test]
fn a_restart_under_the_hosts_tip_ends_no_slot_of_a_full_window() {
    let mut scenario = scenario(0, 1, 302, FIRST_SLOT + 400);
    (scenario.window.behind, scenario.starved_sets) = (320, 1.0);
    (scenario.host.sets_tip, scenario.host.is_awaited) = (true, true);
    scenario.script = vec![(FIRST_SLOT + 300..FIRST_SLOT + 300, Fault::Stop)];
    world::run(&scenario).unwrap();
}

/// A node's disk hangs while a leader signs two versions, and the node dies before it has logged the one
/// that its early follower was given. The follower must then get whole blocks, and never a mix.
#[test]
fn an_early_version_that_a_crash_took_is_not_spliced() {
    let mut diverged = 0;
    for seed in 0..40 {
        let split = FIRST_SLOT + 3;
        let mut scenario = scenario(seed, 4, 6, split);
        scenario.is_all_early = true;
        scenario.script =
            vec![(split..split + 3, Fault::SlowDisk), (split + 1..split + 1, Fault::Kill)];
        let tally = world::run(&scenario).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        diverged += tally.count("follower's early version was not the one logged");
    }
    assert!(diverged >= 3, "only {diverged} runs got there");
}
