//! Repair and catching up, in virtual time. Run with `--nocapture` to see the times.

use std::ops::Range;
use std::time::Duration;

use keelway_repair::POLLS_PER_SLOT;
use keelway_sim::{CHAIN_VERSION, Cluster, Conduct};
use keelway_testnet::traffic::{Chain, FULL_BLOCK_BYTES, Lie, Seed};

const SEEDS: Range<u64> = 0..4;
const SLOT: u64 = 1000;
/// The payload of a 32:32 set.
const SET_BYTES: usize = 30_816;
const WHOLE: Range<usize> = 0..usize::MAX;
const ONE_WAY: Duration = Duration::from_millis(20);

fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn chain(slots: u64, sets_per_block: usize, seed: u64) -> Chain {
    Chain::honest(Seed(seed), CHAIN_VERSION, SLOT..SLOT + slots, sets_per_block * SET_BYTES)
}

fn ready_cluster(nodes: usize, chain: Chain) -> Cluster {
    let mut cluster = Cluster::new(nodes, chain, ONE_WAY);
    cluster.run_until(secs(1), Cluster::is_ready);
    cluster
}

fn all_have(slot: u64) -> impl Fn(&Cluster) -> bool {
    move |cluster| cluster.honest().all(|node| cluster.has_block(node, slot))
}

fn make_a_third_hostile(cluster: &mut Cluster, nodes: usize) {
    use Conduct::{Boasts, Dawdles, Forges, Silent, Withholds};
    let vices = [Silent, Boasts, Forges, Withholds, Dawdles].into_iter().cycle();
    (2..nodes).step_by(3).zip(vices).for_each(|(node, vice)| cluster.set_conduct(node, vice));
}

#[test]
fn a_new_cluster_of_any_size_becomes_ready() {
    for nodes in [1, 2, 3, 4, 5, 100] {
        ready_cluster(nodes, chain(1, 1, 0));
    }
}

#[test]
fn a_node_that_reaches_nobody_says_so_until_it_does() {
    for nodes in [2, 30] {
        let mut cluster = Cluster::new(nodes, chain(1, 1, 0), ONE_WAY);
        cluster.give(1, SLOT, WHOLE);
        cluster.partition(1, secs(30));
        cluster.run(secs(30));
        let why = cluster.repairer(0).readiness().to_string();
        assert!(why.contains("no peer can be reached") && why.contains("127.0.0.1"), "{why}");
        cluster.run_until(secs(10), |cluster| cluster.is_ready() && all_have(SLOT)(cluster));
    }
}

#[test]
fn two_starters_stay_unready_until_the_silent_peers_answer() {
    let mut cluster = Cluster::new(20, chain(1, 1, 0), ONE_WAY);
    (2..20).for_each(|node| cluster.set_conduct(node, Conduct::Silent));
    cluster.run(secs(60));
    for node in 0..2 {
        let why = cluster.repairer(node).readiness().to_string();
        assert!(why.contains("90% of the cluster is silent"), "{why}");
    }
    (2..20).for_each(|node| cluster.set_conduct(node, Conduct::Honest));
    cluster.run_until(secs(15), Cluster::is_ready);
}

#[test]
fn a_boaster_holds_a_start_for_only_30_s_if_the_third_honest_peer_is_silent() {
    let mut cluster = ready_cluster(5, chain(1, 1, 0));
    cluster.set_conduct(3, Conduct::Boasts);
    cluster.set_conduct(4, Conduct::Silent);
    cluster.wipe(0);
    let took = cluster.run_until(secs(36), Cluster::is_ready);
    assert!(took >= secs(30), "{took:?}");
}

#[test]
fn a_wiped_node_is_ready_only_once_it_has_every_block_and_proof() {
    for seed in SEEDS {
        let chain = Chain { lies: vec![Lie::Equivocation], lie_every: 101, ..chain(101, 2, seed) };
        let mut cluster = ready_cluster(30, chain);
        for node in 0..30 {
            (SLOT..=SLOT + 100).for_each(|slot| cluster.give(node, slot, WHOLE));
        }
        cluster.run(secs(1));
        make_a_third_hostile(&mut cluster, 30);
        cluster.wipe(1);
        let took = cluster.run_until(secs(15), Cluster::is_ready);
        assert!(cluster.has_conflict(1, SLOT + 100));
        // The consumer reads in the next step.
        cluster.run(Duration::from_millis(1));
        assert!((SLOT..SLOT + 100).all(|slot| cluster.has_block(1, slot)));
        println!("caught up among liars in {took:?}");
    }
}

#[test]
fn slots_full_of_holes_neither_hide_a_block_nor_hold_up_catching_up() {
    let chain = Chain { lies: vec![Lie::Holes], lie_every: 2, ..chain(70, 2, 0) };
    let honest: Vec<_> = chain.slots.clone().filter(|&slot| chain.is_honest(slot)).collect();
    let mut cluster = ready_cluster(2, chain);
    (SLOT..SLOT + 70).for_each(|slot| cluster.give(0, slot, WHOLE));
    cluster.partition(1, secs(1));
    cluster.run(secs(1));
    cluster.wipe(1);
    cluster.run(ONE_WAY);
    let took = cluster.run_until(secs(2), Cluster::is_ready);
    cluster.run(Duration::from_millis(1));
    assert!(honest.iter().all(|&slot| cluster.has_block(1, slot)));
    println!("ready beside 35 hostile slots in {took:?}");
}

#[test]
fn a_lost_set_is_repaired_in_two_round_trips_and_50_ms_and_liars_add_under_400() {
    for (seed, has_liars) in SEEDS.flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut cluster = ready_cluster(7, chain(1, 4, seed));
        cluster.step = Duration::from_millis(1);
        cluster.run(secs(1));
        let liars = [(2, Conduct::Forges), (3, Conduct::Silent)].into_iter().filter(|_| has_liars);
        liars.for_each(|(node, vice)| cluster.set_conduct(node, vice));
        (0..7).filter(|&node| node != 1).for_each(|node| cluster.give(node, SLOT, WHOLE));
        [0..1, 2..4].into_iter().for_each(|sets| cluster.give(1, SLOT, sets));
        let extra = Duration::from_millis(if has_liars { 450 } else { 50 });
        println!("repaired in {:?}", cluster.run_until(4 * ONE_WAY + extra, all_have(SLOT)));
    }
}

/// At this rate, 30 s of full load come back within 20 s.
#[test]
fn full_blocks_are_asked_for_at_150_megabytes_a_second_and_once() {
    const BLOCKS: u64 = 6;
    let sets = FULL_BLOCK_BYTES / SET_BYTES;
    let fragments_of = |blocks: u64| blocks * 32 * sets as u64;
    for one_way in [10, 70].map(Duration::from_millis) {
        let mut cluster = Cluster::new(5, chain(BLOCKS, sets, 0), one_way);
        for node in 1..5 {
            (SLOT..SLOT + BLOCKS).for_each(|slot| cluster.give(node, slot, WHOLE));
        }
        cluster.partition(1, secs(2));
        cluster.run(secs(2));
        cluster.wipe(0);
        cluster.step = Duration::from_millis(5);
        // Requests start small and the last blocks come from fewer peers, so only the middle is timed.
        let fetched = |cluster: &Cluster| cluster.repairer(0).counters().fragments;
        cluster.run(one_way);
        cluster.run_until(secs(2), |cluster| fetched(cluster) >= fragments_of(2));
        let took =
            cluster.run_until(secs(20) * 2 / 75, |cluster| fetched(cluster) >= fragments_of(4));
        cluster.run_until(secs(2), Cluster::is_ready);
        assert_eq!(fetched(&cluster), fragments_of(BLOCKS));
        println!("80 MB at {one_way:?} one way in {took:?}");
    }
}

#[test]
fn a_congested_node_asks_for_nothing_and_blames_nobody() {
    let mut cluster = ready_cluster(5, chain(2, 100, 0));
    cluster.stall_disk(1, secs(10));
    cluster.give(1, SLOT + 1, WHOLE);
    cluster.run(secs(1));
    cluster.give(0, SLOT, WHOLE);
    cluster.run(secs(9));
    let counters = cluster.repairer(1).counters();
    assert_eq!((counters.requests, counters.fruitless_partners), (0, 0));
    cluster.run_until(secs(2), all_have(SLOT));
}

#[test]
fn a_block_that_nobody_can_finish_costs_a_few_polls_and_still_completes_later() {
    let mut cluster = ready_cluster(12, chain(150, 4, 0));
    for node in 0..12 {
        cluster.give(node, SLOT + 7, 0..1);
        cluster.give(node, SLOT + 7, 2..4);
    }
    cluster.run(secs(40));
    for node in 0..12 {
        let counters = cluster.repairer(node).counters();
        assert_eq!(counters.requests, 0, "149 unseen slots and one hole ask for nothing");
        assert!((1..=u64::from(POLLS_PER_SLOT)).contains(&counters.stall_polls), "{counters:?}");
    }
    cluster.give(5, SLOT + 7, 1..2);
    cluster.run_until(secs(15), all_have(SLOT + 7));
}

#[test]
fn a_peer_that_withholds_a_block_is_asked_seldom_and_for_ever() {
    let mut cluster = ready_cluster(2, chain(1, 1, 0));
    cluster.set_conduct(1, Conduct::Withholds);
    cluster.give(1, SLOT, WHOLE);
    cluster.run(secs(100));
    let requests = cluster.repairer(0).counters().requests;
    assert!(requests <= 12, "{requests}");
    cluster.set_conduct(1, Conduct::Honest);
    cluster.run_until(secs(18), all_have(SLOT));
}

#[test]
fn a_set_that_only_the_leader_has_reaches_everyone_despite_liars() {
    for seed in SEEDS {
        let mut cluster = ready_cluster(150, chain(1, 4, seed));
        make_a_third_hostile(&mut cluster, 150);
        (0..150).for_each(|node| cluster.give(node, SLOT, 0..3));
        cluster.give(0, SLOT, 3..4);
        println!("from the leader alone in {:?}", cluster.run_until(secs(20), all_have(SLOT)));
    }
}

#[test]
fn both_sides_of_a_long_partition_get_each_others_blocks() {
    for seed in SEEDS {
        let mut cluster = ready_cluster(30, chain(150, 2, seed));
        let slots = SLOT..SLOT + 150;
        cluster.partition(10, secs(30));
        for node in 0..30 {
            let own = slots.clone().filter(|slot| slot % 2 == u64::from(node < 10));
            own.for_each(|slot| cluster.give(node, slot, WHOLE));
        }
        cluster.run(secs(30));
        let took = cluster
            .run_until(secs(10), |cluster| slots.clone().all(|slot| all_have(slot)(cluster)));
        println!("healed in {took:?}");
    }
}

/// Round trips are long, so that a call takes many steps.
#[test]
fn a_partition_of_several_windows_costs_neither_side_a_block() {
    const NODES: usize = 40;
    for seed in SEEDS {
        let mut cluster = Cluster::new(NODES, chain(20, 2, seed), Duration::from_millis(75));
        cluster.step = Duration::from_millis(25);
        cluster.run_until(secs(2), Cluster::is_ready);
        // Node 0 leads, and is on the small side. The large side has half of one of its blocks.
        cluster.partition(8, secs(200));
        for node in 0..NODES {
            let side = u64::from(node >= 8);
            (0..10).for_each(|n| cluster.give(node, SLOT + 2 * n + side, WHOLE));
            cluster.give(node, SLOT, 0..1);
        }
        cluster.run(secs(200));
        let has_all = |cluster: &Cluster| {
            let has = |node, slot| cluster.has_block(node, slot) || cluster.has_late(node, slot);
            (SLOT..SLOT + 20).all(|slot| (0..NODES).all(|node| has(node, slot)))
        };
        println!("healed in {:?}", cluster.run_until(secs(20), has_all));
    }
}

#[test]
fn two_complete_versions_give_every_node_a_proof_which_it_relays_once() {
    for seed in SEEDS {
        let mut cluster = ready_cluster(40, Chain { lies: vec![Lie::Split], ..chain(3, 1, seed) });
        (0..40).for_each(|node| cluster.give(node, SLOT + 2, if node < 3 { 0..3 } else { 3..6 }));
        cluster
            .run_until(secs(5), |cluster| (0..40).all(|node| cluster.has_conflict(node, SLOT + 2)));
        cluster.run(secs(5));
        assert!((0..40).all(|node| cluster.repairer(node).counters().proofs_relayed == 1));
        assert!(cluster.is_ready());
    }
}
