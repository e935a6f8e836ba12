//! History's choice of blocks and peers, against sources that only name their blocks.

mod damage;
mod halts;
mod rig;
mod seats;
mod verdicts;

use std::sync::atomic::Ordering::Relaxed;

use keelway_sequencer::FarLink;
use keelway_transfer::history::{History, Step};

use self::rig::{Blocks, Cluster, Peer, chain, given, missing, name, part};

#[tokio::test]
async fn skipped_slots_are_no_gap_at_either_end_or_between() {
    let blocks = chain((1..300).filter(|slot| slot % 10 > 2));
    let cluster = Cluster::new(part(&blocks, 200..300), [Peer::Holds(part(&blocks, 0..250))]);
    for slots in [10..282, 11..13, 5..6, 199..201] {
        assert_eq!(cluster.history(slots.clone()).await, given(&blocks, slots));
    }
}

#[tokio::test]
async fn the_few_peers_that_reach_back_are_found_among_many() {
    let blocks = chain(1..1000);
    let mut peers = vec![Peer::Holds(part(&blocks, 900..1000)); 200];
    peers[3..60].fill(Peer::Dead);
    peers[120] = Peer::Holds(part(&blocks, 300..700));
    peers[199] = Peer::Holds(part(&blocks, 1..310));
    let cluster = Cluster::new(part(&blocks, 950..1000), peers);
    assert_eq!(cluster.history(5..600).await, given(&blocks, 5..600));
    let calls = cluster.calls.swap(0, Relaxed);
    assert!(calls < 600 + 400, "a peer is not asked again for each block: {calls}");
    assert_eq!(cluster.without_last_round(5..600).await, given(&blocks, 5..600));
    assert!(cluster.calls.load(Relaxed) < 600 + 400, "nor for a fill");
}

#[tokio::test]
async fn what_nobody_has_is_named_where_it_belongs() {
    let blocks = chain(1..100);
    let cluster = Cluster::new(part(&blocks, 60..100), [Peer::Holds(part(&blocks, 20..40))]);
    let expected = [
        vec![missing(10..20, Some(name(19, 0)))],
        given(&blocks, 20..40),
        vec![missing(40..60, Some(name(59, 0)))],
        given(&blocks, 60..100),
        vec![missing(100..110, None)],
    ];
    assert_eq!(cluster.history(10..110).await, Vec::from_iter(expected.into_iter().flatten()));
    assert_eq!(cluster.history(45..50).await, [missing(45..50, None)]);
    assert_eq!(cluster.history(200..u64::MAX).await, [missing(200..u64::MAX, None)]);
}

#[tokio::test]
async fn every_version_comes_and_each_before_its_child() {
    let mut log = chain(1..6);
    log.insert(name(4, 0), name(3, 2));
    log.insert(name(5, 0), name(4, 7));
    let listed = Blocks::from([(name(2, 1), name(1, 0))]);
    let unlisted = Blocks::from([(name(3, 2), name(2, 2)), (name(2, 2), name(1, 0))]);
    let cluster = Cluster::new(log, [Peer::Holds(listed), Peer::Unlisted(unlisted)]);
    let found = [(1, 0), (2, 0), (2, 1), (3, 0), (2, 2), (3, 2), (4, 0)];
    let mut expected = Vec::from(found.map(|(slot, version)| Step::Block(name(slot, version))));
    expected.extend([missing(4..5, Some(name(4, 7))), Step::Block(name(5, 0))]);
    assert_eq!(cluster.history(1..6).await, expected);
}

#[tokio::test]
async fn a_peer_that_invents_blocks_causes_no_gap_and_is_soon_left_alone() {
    let blocks = chain((1..100_000).step_by(1000));
    let peers =
        [Peer::Invents(0), Peer::Invents(1), Peer::Invents(256), Peer::Holds(blocks.clone())];
    let cluster = Cluster::new(Blocks::new(), peers);
    assert_eq!(cluster.history(1..90_000).await, given(&blocks, 1..90_000));
    assert!(cluster.calls.load(Relaxed) < 1000);
}

#[tokio::test]
async fn a_fork_hides_no_missing_parent_at_the_end_of_the_range_or_near_it() {
    for fork_slots in [1, 4, 31] {
        let child = 13 + fork_slots;
        let mut log = chain((1..10).chain(13..child));
        log.extend(chain(child..100));
        log.insert(name(child, 0), name(12, 0));
        let cluster = Cluster::new(log.clone(), []);
        let gap = || missing(10..13, Some(name(12, 0)));
        assert_eq!(cluster.history(10..13).await, [gap()]);
        assert_eq!(cluster.history(10..12).await, [missing(10..12, None)]);
        assert_eq!(cluster.history(10..14).await, [Step::Block(name(13, 0)), gap()]);
    }
}

#[tokio::test]
async fn a_fork_of_any_length_hides_no_parent_that_the_log_names() {
    for fork_slots in [33, 500] {
        let child = 13 + fork_slots;
        let mut log = chain((1..10).chain(13..child));
        log.insert(name(child, 0), name(12, 0));
        let cluster = Cluster::new(log.clone(), []);
        for end in [13, 14, child] {
            let mut expected = given(&log, 5..end);
            // The id is known if the child is near enough to be read.
            expected.push(missing(10..13, (fork_slots == 33 || end == child).then(|| name(12, 0))));
            assert_eq!(cluster.history(5..end).await, expected);
        }
        // Its only holder is not among the peers that are asked first.
        let mut peers = vec![Peer::Holds(Blocks::new()); 20];
        peers[19] = Peer::Holds(chain([9, 12]));
        let found = Cluster::new(log, peers).history(10..13).await;
        assert_eq!(found, [Step::Block(name(12, 0))]);
    }
}

#[tokio::test]
async fn a_fork_of_any_length_hides_no_parent_that_only_a_peers_block_names() {
    for fork_slots in [33, 500] {
        let child = 13 + fork_slots;
        let mut held = chain((1..10).chain(13..child));
        held.insert(name(child, 0), name(12, 0));
        let mut peers = vec![Peer::Holds(held); 20];
        let found = Cluster::new(Blocks::new(), peers.clone()).history(10..13).await;
        assert_eq!(found, [missing(10..13, Some(name(12, 0)))]);
        peers[19] = Peer::Holds(chain([9, 12]));
        let found = Cluster::new(Blocks::new(), peers).history(10..13).await;
        assert_eq!(found, [Step::Block(name(12, 0))]);
    }
}

#[tokio::test]
async fn a_far_link_that_no_signed_block_bears_out_causes_no_gap() {
    let mut cluster = Cluster::new(Blocks::new(), [Peer::Holds(chain((1..10).chain(13..900)))]);
    let link = |child| FarLink { parent: name(12, 0), child };
    cluster.false_links =
        (100..800).flat_map(|slot| [name(slot, 0), name(slot - 1, 9)]).map(link).collect();
    assert_eq!(cluster.history(10..13).await, []);
    assert!(cluster.calls.load(Relaxed) < 100);
}

#[tokio::test]
async fn a_missing_parent_is_named_however_many_far_links_come_before_its_own() {
    let mut blocks = chain((1..3_000).chain(3_001..4_000));
    blocks.extend((1..2_500).map(|slot| (name(slot + 4_000, 0), name(slot, 0))));
    blocks.insert(name(7_000, 0), name(3_000, 0));
    let cluster = Cluster::new(Blocks::new(), [Peer::Holds(blocks)]);
    let steps = cluster.history(1..3_001).await;
    assert_eq!(steps.last(), Some(&missing(3_000..3_001, Some(name(3_000, 0)))));
}

#[tokio::test]
async fn a_fork_between_two_lost_blocks_hides_neither() {
    let mut log = chain((1..10).chain([11]));
    log.extend(chain(13..100));
    let cluster = Cluster::new(log, []);
    assert_eq!(cluster.history(10..11).await, [missing(10..11, None)]);
    let gaps = [missing(10..11, None), missing(12..13, Some(name(12, 0)))];
    assert_eq!(cluster.history(10..13).await[1..], gaps);
}

#[tokio::test]
async fn a_node_that_reaches_no_peer_gives_its_own_blocks_and_names_no_gap() {
    let log = chain((1..100).filter(|slot| slot % 10 > 0));
    let cluster = Cluster::new(part(&log, 20..100), [Peer::Dead, Peer::Mute]);
    assert_eq!(cluster.history(21..30).await, given(&log, 21..30));
    assert_eq!(cluster.try_history(21..51).await, (given(&log, 21..30), Err(())));
    for slots in [5..10, 5..30, 100..110] {
        assert_eq!(History::new(&cluster, slots).next().await, Err(()));
    }
}

#[tokio::test]
async fn a_silent_peer_costs_the_same_however_many_parents_are_false() {
    let mut log = chain((1..200).filter(|slot| slot % 10 > 0));
    (1..20).for_each(|tens| _ = log.insert(name(10 * tens + 1, 0), name(10 * tens, 0)));
    for (peer, seconds) in [(Peer::Mute, 4), (Peer::Stalls, 20)] {
        let cluster = Cluster::new(log.clone(), [peer, Peer::Holds(log.clone())]);
        assert_eq!(cluster.history(1..200).await.len(), log.len() + 19);
        assert_eq!(cluster.seconds.load(Relaxed), seconds);
    }
}

#[tokio::test]
async fn a_peer_of_a_small_cluster_that_was_slow_still_lists_its_other_version() {
    let log = chain(1..200);
    let mut held = log.clone();
    held.remove(&name(150, 0));
    held.insert(name(150, 1), name(149, 0));
    let both = Blocks::from_iter(log.clone().into_iter().chain(held.clone()));
    for slow in [Peer::Busy(held.clone(), 2, 0), Peer::Dawdles(held)] {
        let cluster = Cluster::new(log.clone(), [Peer::Holds(log.clone()), slow]);
        assert!(cluster.history(1..190).await == given(&both, 1..190));
    }
}
