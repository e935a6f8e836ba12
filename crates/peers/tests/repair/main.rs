//! Repair and catching up, in virtual time. Run with `--nocapture` to see the times.

mod model;

use std::time::Duration;

use keelway_peers::repair::{POLLS_PER_SLOT, Readiness};
use keelway_reassembly::Resumptions;
use model::{Cluster, Role, SLOTS};

const SEEDS: std::ops::Range<u64> = 0..4;

fn ready_cluster(nodes: usize, sets_per_block: u32, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(nodes, sets_per_block, seed);
    cluster.run_until(1, Cluster::is_ready);
    cluster
}

fn all_have(slot: u64) -> impl Fn(&Cluster) -> bool {
    move |cluster| cluster.honest().all(|node| node.log.is_complete(slot))
}

fn make_a_third_hostile(cluster: &mut Cluster) {
    let roles = [Role::Dead, Role::Withholds, Role::Forges, Role::NeverSends, Role::Dawdles];
    for (node, role) in cluster.nodes.iter_mut().skip(2).step_by(3).zip(roles.iter().cycle()) {
        node.role = *role;
    }
}

#[test]
fn a_new_cluster_of_any_size_becomes_ready() {
    for nodes in [1, 2, 3, 4, 5, 100] {
        ready_cluster(nodes, 1, 0);
    }
}

#[test]
fn a_node_that_reaches_nobody_says_so_until_it_does() {
    for nodes in [2, 30] {
        let mut cluster = Cluster::new(nodes, 1, 0);
        cluster.give(0, 7, 0..1);
        cluster.nodes[1].side = 1;
        cluster.run(30);
        let why = cluster.nodes[1].repairer.readiness().to_string();
        assert!(why.contains("no peer can be reached") && why.contains("127.0.0.1"), "{why}");
        cluster.nodes[1].side = 0;
        cluster.run_until(10, |cluster| cluster.is_ready() && all_have(7)(cluster));
    }
}

#[test]
fn dead_peers_are_given_up_on_when_none_is_left() {
    let mut cluster = Cluster::new(20, 1, 0);
    cluster.nodes[2..].iter_mut().for_each(|node| node.role = Role::Dead);
    cluster.run_until(15, Cluster::is_ready);
}

#[test]
fn a_wiped_node_is_ready_only_once_it_has_every_block_and_proof() {
    for seed in SEEDS {
        let mut cluster = ready_cluster(30, 20, seed);
        for node in 0..30 {
            (0..100).for_each(|slot| cluster.give(node, slot, 0..20));
            cluster.nodes[node].log.proofs.insert(120, 1);
        }
        make_a_third_hostile(&mut cluster);
        cluster.wipe(1);
        let took = cluster.run_until(15, Cluster::is_ready);
        assert!((0..100).all(|slot| cluster.nodes[1].log.is_complete(slot)));
        assert!(cluster.nodes[1].log.proofs.contains_key(&120));
        println!("caught up among liars in {took:?}");
    }
}

#[test]
fn three_gigabytes_are_asked_for_in_time_and_once() {
    for one_way_ms in [10, 70] {
        let mut cluster = ready_cluster(5, 1300, 0);
        cluster.one_way = Duration::from_millis(one_way_ms);
        (0..5).for_each(|node| (0..75).for_each(|slot| cluster.give(node, slot, 0..1300)));
        cluster.wipe(1);
        let took = cluster.run_until(20, Cluster::is_ready);
        assert_eq!(cluster.nodes[1].repairer.counters().fragments, 75 * 1300);
        println!("3 GB at {one_way_ms} ms one way in {took:?}");
    }
}

#[test]
fn a_congested_node_asks_for_nothing_and_blames_nobody() {
    let mut cluster = ready_cluster(5, 100, 0);
    cluster.nodes[1].congested = true;
    cluster.give(0, 7, 0..100);
    cluster.run(10);
    let counters = cluster.nodes[1].repairer.counters();
    assert_eq!((counters.requests, counters.fruitless_partners), (0, 0));
    cluster.nodes[1].congested = false;
    cluster.run_until(2, all_have(7));
}

#[test]
fn what_a_parked_slot_turns_away_is_asked_for_again_and_nobody_is_blamed() {
    let mut cluster = ready_cluster(2, 4, 0);
    cluster.nodes[1].is_parked = true;
    cluster.give(0, 7, 0..4);
    for count in 1..10 {
        cluster.run_until(2, |cluster| cluster.nodes[1].resumptions.is_awaited);
        let requests = cluster.nodes[1].repairer.counters().requests;
        cluster.run(3);
        assert_eq!(cluster.nodes[1].repairer.counters().requests, requests, "asked while it waits");
        cluster.nodes[1].resumptions = Resumptions { count, is_awaited: false };
    }
    cluster.nodes[1].is_parked = false;
    cluster.run_until(2, all_have(7));
    assert_eq!(cluster.nodes[1].repairer.counters().fruitless_partners, 0);
}

#[test]
fn a_node_is_not_ready_until_a_parked_slot_has_delivered_its_block() {
    let mut cluster = ready_cluster(2, 4, 0);
    cluster.wipe(1);
    (0..2).for_each(|node| cluster.give(node, 7, 0..4));
    cluster.nodes[1].resumptions.is_awaited = true;
    cluster.run(5);
    assert!(!cluster.is_ready());
    cluster.nodes[1].resumptions = Resumptions { count: 1, is_awaited: false };
    cluster.run_until(2, Cluster::is_ready);
}

#[test]
fn a_block_that_nobody_can_finish_costs_a_few_polls_and_still_completes_later() {
    let mut cluster = ready_cluster(12, 4, 0);
    for node in 0..12 {
        cluster.give(node, 7, 0..1);
        cluster.give(node, 7, 2..4);
    }
    cluster.run(40);
    for node in cluster.honest() {
        let counters = node.repairer.counters();
        assert_eq!(counters.requests, 0, "149 skipped slots and one hole ask for nothing");
        assert!((1..=u64::from(POLLS_PER_SLOT)).contains(&counters.stall_polls), "{counters:?}");
    }
    cluster.give(5, 7, 1..2);
    cluster.run_until(15, all_have(7));
}

#[test]
fn a_set_that_only_the_leader_has_reaches_everyone_despite_liars() {
    for seed in SEEDS {
        let mut cluster = ready_cluster(150, 4, seed);
        make_a_third_hostile(&mut cluster);
        (0..150).for_each(|node| cluster.give(node, 7, 0..3));
        cluster.give(0, 7, 3..4);
        println!("from the leader alone in {:?}", cluster.run_until(20, all_have(7)));
    }
}

#[test]
fn both_sides_of_a_long_partition_get_each_others_blocks() {
    for seed in SEEDS {
        let mut cluster = ready_cluster(30, 2, seed);
        for node in 0..30 {
            let side = u8::from(node < 10);
            cluster.nodes[node].side = side;
            SLOTS
                .filter(|slot| slot % 2 == u64::from(side))
                .for_each(|slot| cluster.give(node, slot, 0..2));
        }
        cluster.run(30);
        cluster.nodes.iter_mut().for_each(|node| node.side = 0);
        let took =
            cluster.run_until(10, |cluster| SLOTS.into_iter().all(|slot| all_have(slot)(cluster)));
        println!("healed in {took:?}");
    }
}

#[test]
fn two_complete_versions_give_every_node_a_proof_which_it_relays_once() {
    for seed in SEEDS {
        let mut cluster = ready_cluster(40, 3, seed);
        for node in 0..40 {
            cluster.nodes[node].log.version = u8::from(node < 3);
            cluster.give(node, 7, 0..3);
        }
        cluster
            .run_until(5, |cluster| cluster.honest().all(|node| node.log.proofs.contains_key(&7)));
        cluster.run(5);
        for node in cluster.honest() {
            assert_eq!(node.repairer.counters().proofs_relayed, 1);
            assert_eq!(*node.repairer.readiness(), Readiness::Ready);
        }
    }
}
