//! History passes over a slot, or names it as a gap, only when it knows that to be right.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use keelway_sequencer::FarLink;
use keelway_transfer::history::{BlockName, History, Step};

use crate::rig::{Blocks, Cluster, Peer, chain, given, missing, name, part};

#[tokio::test]
async fn a_node_that_is_cut_off_at_any_moment_passes_over_no_block_of_its_peers() {
    let own = chain((4..200).step_by(4));
    let mut all = chain((1..200).filter(|slot| slot % 4 > 0));
    all.extend(own.clone());
    all.insert(name(4, 0), name(0, 0));
    for calls in 0..300 {
        let peers = [Peer::Leaves(all.clone(), calls), Peer::Leaves(own.clone(), calls)];
        let (steps, end) = Cluster::new(own.clone(), peers).try_history(1..101).await;
        let expected = given(&all, 1..101);
        assert_eq!(steps, expected[..steps.len()], "cut after {calls} calls");
        assert!(end.is_err() || steps == expected, "cut after {calls} calls");
    }
}

#[tokio::test]
async fn a_fork_block_that_one_peer_keeps_comes_in_a_cluster_of_any_size() {
    for (members, is_one_lost) in [(12, false), (12, true), (250, false), (250, true)] {
        let mut log = chain((1..10).chain(20..100));
        log.retain(|block, _| !(is_one_lost && block.0 == 23));
        let mut peers = vec![Peer::Holds(log.clone()); members];
        peers[members - 1] = Peer::Holds(chain([9, 12]));
        let steps = Cluster::new(log, peers).history(10..30).await;
        assert_eq!(steps[..2], [name(12, 0), name(20, 0)].map(Step::Block), "{members} members");
    }
}

#[tokio::test]
async fn a_fork_block_comes_though_its_only_holder_is_too_busy_for_a_quick_handshake() {
    for members in [3, 250] {
        let log = chain((1..10).chain(20..100));
        let mut peers = vec![Peer::Holds(log.clone()); members];
        peers[members - 1] = Peer::Busy(chain([9, 12]), 7, 0);
        let steps = Cluster::new(log, peers).history(10..21).await;
        assert_eq!(steps, [name(12, 0), name(20, 0)].map(Step::Block), "{members} members");
    }
}

#[tokio::test]
async fn a_peer_that_gets_busy_at_any_moment_still_names_its_far_parent() {
    let log = chain((1..10).chain(13..200));
    let child = Blocks::from([(name(190, 1), name(12, 0))]);
    for calls in 0..20 {
        let peers = [Peer::Holds(log.clone()), Peer::Busy(child.clone(), 5, calls)];
        let steps = Cluster::new(log.clone(), peers).history(10..13).await;
        assert_eq!(steps, [missing(10..13, Some(name(12, 0)))], "busy after {calls} calls");
    }
}

#[tokio::test]
async fn a_peer_that_is_busy_for_ever_costs_a_call_its_stated_time_and_a_fill_only_for_an_empty_slot()
 {
    let log = chain((1..100).filter(|slot| slot % 10 > 0));
    for (slots, seconds) in [(1..10, 2), (1..60, 22)] {
        let peers = [Peer::Busy(Blocks::new(), usize::MAX, 0), Peer::Holds(log.clone())];
        let cluster = Cluster::new(log.clone(), peers);
        assert_eq!(cluster.without_last_round(slots.clone()).await, given(&log, slots.clone()));
        assert_eq!(cluster.seconds.load(Relaxed), seconds);
        assert_eq!(cluster.history(slots.clone()).await, given(&log, slots));
        assert_eq!(cluster.seconds.load(Relaxed), seconds + 22);
    }
}

#[tokio::test]
async fn looking_again_asks_each_peer_once_for_many_runs_and_reads_no_other_block() {
    for members in [3, 100] {
        let log = chain((1..400).step_by(2));
        let mut peers = vec![Peer::Holds(log.clone()); members];
        let (empty, mut cluster) =
            ((2..200).step_by(2).collect(), Cluster::new(log, peers.clone()));
        assert_eq!(History::again(&cluster, &empty).next().await, Ok(None));
        assert_eq!(cluster.fetches.load(Relaxed), 0);
        assert!(cluster.calls.load(Relaxed) <= members + 4);

        peers[0] = Peer::Invents(1);
        peers[members - 1] = Peer::Holds(chain([4, 5, 150]));
        cluster.peers = peers;
        let mut again = History::again(&cluster, &empty);
        for step in [Some(name(4, 0)), Some(name(150, 0)), None] {
            assert_eq!(again.next().await, Ok(step.map(Step::Block)), "{members} members");
        }
    }
}

#[tokio::test]
async fn a_spare_whose_primary_is_cut_off_gives_its_blocks_and_passes_over_nothing() {
    let held = chain((1..100).filter(|slot| slot % 10 > 0));
    let mut cluster = Cluster::new(Blocks::new(), [Peer::Holds(held.clone())]);
    cluster.is_cut_off_from_members = true;
    assert_eq!(cluster.history(1..10).await, given(&held, 1..10));
    assert_eq!(cluster.try_history(1..30).await, (given(&held, 1..10), Err(())));
    assert_eq!(cluster.try_history(200..210).await, (vec![], Err(())));
}

#[tokio::test]
async fn a_second_version_that_any_peer_of_a_small_cluster_keeps_comes_too() {
    let mut peers = vec![Peer::Holds(chain(1..100)); 31];
    peers[30] = Peer::Holds(Blocks::from([(name(5, 1), name(4, 0))]));
    let steps = Cluster::new(chain(1..100), peers).history(5..6).await;
    assert_eq!(steps, [name(5, 0), name(5, 1)].map(Step::Block));
}

#[tokio::test]
async fn a_false_list_hides_no_block_of_a_peer_that_is_asked_only_about_empty_slots() {
    let log = chain((1..10).chain(20..100));
    let mut peers = vec![Peer::Holds(log.clone()); 100];
    peers[0] = Peer::Trims(Blocks::from([(name(15, 1), name(9, 0))]), u64::MAX);
    peers[99] = Peer::Holds(chain([9, 15]));
    let steps = Cluster::new(log, peers).history(10..20).await;
    assert!(steps.contains(&Step::Block(name(15, 0))), "{steps:?}");
}

#[tokio::test]
async fn a_large_cluster_is_searched_once_for_many_skipped_slots_and_at_a_pace() {
    let log = chain((1..2000).filter(|slot| slot % 20 > 0));
    let cluster = Cluster::new(log.clone(), vec![Peer::Holds(log.clone()); 208]);
    assert_eq!(cluster.without_last_round(1..20).await, given(&log, 1..20));
    assert_eq!(cluster.paced.load(Relaxed), 0, "no slot is passed over");
    assert_eq!(cluster.without_last_round(1..1900).await, given(&log, 1..1900));
    assert_eq!(cluster.paced.swap(0, Relaxed), 200);
    assert_eq!(cluster.history(1..1900).await, given(&log, 1..1900));
    assert_eq!(cluster.paced.swap(0, Relaxed), 200);
    assert_eq!(cluster.history(1..20).await, given(&log, 1..20));
    assert_eq!(cluster.paced.load(Relaxed), 200, "each peer may have another version");
}

#[tokio::test]
async fn a_version_or_a_child_that_one_peer_of_a_large_cluster_keeps_is_not_overlooked() {
    let log = chain((1..300).filter(|&slot| slot != 150));
    let lost = name(150, 0);
    let cases = [
        ((name(205, 1), name(199, 1)), missing(199..200, Some(name(199, 1)))),
        ((name(900, 0), lost), missing(150..151, Some(lost))),
    ];
    for ((block, parent), last) in cases {
        let mut peers = vec![Peer::Holds(log.clone()); 100];
        peers[77] = Peer::Holds(Blocks::from([(block, parent)]));
        let steps = Cluster::new(log.clone(), peers).history(1..200).await;
        assert_eq!(steps[..198], given(&log, 1..200));
        assert_eq!(steps.last(), Some(&last));
    }
}

#[tokio::test]
async fn a_version_that_one_peer_of_a_large_cluster_keeps_comes_in_order() {
    let log = chain((1..5000).filter(|&slot| slot != 150));
    let others = [1, 100, 2049, 4500].map(|slot| (name(slot, 1), name(slot - 1, 0)));
    let mut peers = vec![Peer::Holds(log.clone()); 100];
    peers[77] = Peer::Holds(others.into());
    let all = Blocks::from_iter(log.clone().into_iter().chain(others));
    for own in [log, Blocks::new()] {
        let cluster = Cluster::new(own, peers.clone());
        assert_eq!(cluster.history(1..4900).await, given(&all, 1..4900));
        let paced = cluster.paced.load(Relaxed);
        assert!(paced <= 3 * 100, "{paced} calls for three stretches");
    }
}

#[tokio::test]
async fn a_version_comes_in_order_though_the_peer_that_lists_it_first_does_not_give_it() {
    let (log, other) = (chain(1..300), Blocks::from([(name(100, 1), name(99, 0))]));
    let mut peers = vec![Peer::Holds(log.clone()); 100];
    (peers[3], peers[77]) = (Peer::Trims(other.clone(), 200), Peer::Holds(other.clone()));
    let all = Blocks::from_iter(log.clone().into_iter().chain(other));
    assert_eq!(Cluster::new(log, peers).history(1..200).await, given(&all, 1..200));
}

#[tokio::test]
async fn a_range_longer_than_the_call_remembers_has_its_second_versions_and_no_block_twice() {
    let log = chain((1..200_000).step_by(30));
    let mut peers = vec![Peer::Holds(log.clone()); 40];
    let others = [31, 150_001].map(|slot| (name(slot, 1), name(slot - 30, 0)));
    peers[35] = Peer::Holds(others.into());
    let steps = Cluster::new(log.clone(), peers).history(1..190_000).await;
    assert!(others.iter().all(|(block, _)| steps.contains(&Step::Block(*block))));
    assert_eq!(steps.len(), given(&log, 1..190_000).len() + 2);
}

#[tokio::test]
async fn peers_that_trim_what_they_have_listed_still_give_the_rest() {
    let blocks = chain(1..400);
    let mut cluster = Cluster::new(Blocks::new(), vec![Peer::Trims(blocks.clone(), 130); 2]);
    cluster.seconds_per_fetch = 1;
    let mut expected = vec![missing(1..130, Some(name(129, 0)))];
    expected.extend(given(&blocks, 130..300));
    assert_eq!(cluster.history(1..300).await, expected);
}

#[tokio::test]
async fn a_peer_that_was_down_earlier_in_a_long_call_is_asked_again() {
    let log = chain((1..200).filter(|slot| slot % 10 > 0));
    let peers = [Peer::Holds(log.clone()), Peer::Returns(chain([149, 150]), 30)];
    let mut cluster = Cluster::new(log, peers);
    cluster.seconds_per_fetch = 1;
    assert!(cluster.history(1..160).await.contains(&Step::Block(name(150, 0))));
}

#[tokio::test]
async fn blocks_are_begun_ahead_only_while_they_come_quickly() {
    for (seconds, most_ahead) in [(0, 16), (3, 1)] {
        let mut cluster = Cluster::new(Blocks::new(), [Peer::Holds(chain(1..100))]);
        cluster.seconds_per_fetch = seconds;
        cluster.history(1..30).await;
        assert_eq!(cluster.most_ahead.load(Relaxed).min(16), most_ahead);
    }
}

#[tokio::test]
async fn the_version_that_a_child_past_the_range_names_is_given_or_named() {
    for child in [6, 37] {
        let mut log = chain(1..100);
        log.insert(name(child, 0), name(5, 1));
        let other = Blocks::from([(name(5, 1), name(4, 0))]);
        let steps = Cluster::new(log.clone(), [Peer::Unlisted(other)]).history(5..6).await;
        assert_eq!(steps, [name(5, 0), name(5, 1)].map(Step::Block));
        let steps = Cluster::new(log, []).history(5..6).await;
        assert_eq!(steps, [Step::Block(name(5, 0)), missing(5..6, Some(name(5, 1)))]);
    }
}

/// The blocks that are given, and the slots that are named.
fn told(steps: Vec<Step<BlockName>>) -> (BTreeSet<BlockName>, BTreeSet<u64>) {
    let (mut blocks, mut gaps) = (BTreeSet::new(), BTreeSet::new());
    for step in steps {
        match step {
            Step::Block(block) => _ = blocks.insert(block),
            Step::Missing { slots, .. } => gaps.extend(slots),
        }
    }
    (blocks, gaps)
}

#[tokio::test]
async fn a_caller_that_pages_is_told_the_same_as_one_that_does_not() {
    for lost in [20..21, 50..53, 60..85, 70..110] {
        let mut log = chain((1..200).filter(|slot| slot % 13 > 0));
        log.retain(|block, _| !lost.contains(&block.0));
        log.insert(name(141, 0), name(140, 1));
        let mut cluster = Cluster::new(Blocks::new(), [Peer::Holds(log)]);
        cluster.leaders = 4;
        let whole = told(cluster.history(1..210).await);
        for page in [1, 7, 40] {
            let mut steps = Vec::new();
            for first in (1..210).step_by(page) {
                steps.extend(cluster.history(first..210.min(first + page as u64)).await);
            }
            assert_eq!(told(steps), whole, "{lost:?} is lost, {page} slots a page");
        }
    }
}

#[tokio::test]
async fn a_page_is_told_the_same_where_few_slots_under_a_lost_block_have_one() {
    let mut log = chain((1..10).chain(12..50).chain((60..220).step_by(16)).chain(220..230));
    log.remove(&name(220, 0));
    let mut cluster = Cluster::new(log, []);
    cluster.leaders = 200;
    let (_, gaps) = told(cluster.history(1..230).await);
    for slot in 1..230 {
        let (_, in_page) = told(cluster.history(slot..slot + 1).await);
        assert_eq!(in_page.contains(&slot), gaps.contains(&slot), "slot {slot}");
    }
}

#[tokio::test]
async fn a_peer_whose_sets_of_many_slots_do_not_fit_each_other_still_gives_its_block() {
    let fork = Blocks::from([(name(500, 0), name(1, 0))]);
    let log = chain([1, 600, 601]);
    let peers = [Peer::Spliced(fork, chain(2..400)), Peer::Holds(log.clone())];
    assert_eq!(Cluster::new(log, peers).history(2..600).await, [Step::Block(name(500, 0))]);
}

#[tokio::test]
async fn no_slot_from_the_tip_on_counts_as_skipped() {
    let mut cluster = Cluster::new(chain((1..10).chain([23, 24])), []);
    cluster.tip = Some(10);
    assert_eq!(cluster.history(9..20).await, [Step::Block(name(9, 0)), missing(10..20, None)]);
    assert_eq!(cluster.history(10..24).await, [missing(10..23, None), Step::Block(name(23, 0))]);
}

#[tokio::test]
async fn one_leaders_blocks_show_no_slot_as_skipped_unless_it_leads_most() {
    let forks = (111..2000).step_by(4).take(100).map(|slot| (name(slot, 0), name(99, 0)));
    let forks = Blocks::from_iter(forks);
    for log in [Blocks::new(), chain(3000..3100)] {
        let mut cluster = Cluster::new(log, [Peer::Holds(forks.clone())]);
        cluster.leaders = 4;
        assert_eq!(cluster.history(100..111).await, [missing(100..111, None)]);
        cluster.leaders = 1;
        assert_eq!(cluster.history(100..111).await, []);
    }
    let mut cluster = Cluster::new(chain([99, 111, 112]), []);
    cluster.leaders = 4;
    assert_eq!(cluster.history(100..111).await, [], "two leaders pass over it");
}

#[tokio::test]
async fn a_walk_back_past_what_the_call_remembers_repeats_no_block() {
    let mut log = chain([1000, 1001, 1002, 5000, 35_000, 69_999]);
    log.insert(name(70_000, 0), name(5000, 1));
    let other = Blocks::from([(name(5000, 1), name(1002, 0))]);
    let steps = Cluster::new(log.clone(), [Peer::Unlisted(other)]).history(1000..70_001).await;
    let mut expected = given(&log, 1000..70_000);
    expected.push(missing(1002..1003, Some(name(1002, 0))));
    expected.extend([name(5000, 1), name(70_000, 0)].map(Step::Block));
    assert_eq!(steps, expected);
}

#[tokio::test]
async fn a_damaged_block_without_a_child_is_a_gap_unless_a_peer_has_it() {
    let mut log = chain((1..100).filter(|&slot| slot != 6));
    log.insert(name(6, 0), name(5, 0));
    let mut cluster = Cluster::new(log.clone(), []);
    cluster.damaged = vec![name(6, 0)];
    assert_eq!(cluster.history(6..7).await, [missing(6..7, Some(name(6, 0)))]);
    for members in [3, 100] {
        cluster.peers = vec![Peer::Holds(Blocks::new()); members];
        cluster.peers[members - 1] = Peer::Holds(log.clone());
        assert_eq!(cluster.history(6..7).await, given(&log, 6..7));
    }
}

#[tokio::test]
async fn made_up_far_links_hold_a_call_up_only_until_their_lister_is_given_up() {
    let log = chain(1..100);
    let mut cluster = Cluster::new(part(&log, 1..10), [Peer::Trickles(Blocks::new())]);
    let link = |version| FarLink { parent: name(2, version), child: name(50, 0) };
    cluster.false_links = (1..250).map(link).collect();
    assert_eq!(cluster.history(1..5).await, given(&log, 1..5));
    assert_eq!(cluster.seconds.load(Relaxed), 25);
}

#[tokio::test]
async fn a_slow_lister_holds_a_fill_for_one_page_and_a_call_until_it_is_given_up() {
    let log = chain(1..1000);
    let cluster = Cluster::new(log.clone(), [Peer::Dawdles(log.clone())]);
    assert_eq!(cluster.without_last_round(1..900).await, given(&log, 1..900));
    assert_eq!(cluster.seconds.load(Relaxed), 4);
    assert_eq!(cluster.history(1..900).await, given(&log, 1..900));
    assert_eq!(cluster.seconds.load(Relaxed), 4 + 28);
}

#[tokio::test]
async fn a_trickled_version_does_not_cost_the_one_that_a_prompt_peer_holds() {
    let version = |number| Blocks::from([(name(5, number), name(4, 0))]);
    let peers = [Peer::Trickles(version(0)), Peer::Holds(version(1))];
    let steps = Cluster::new(chain([4, 6, 7]), peers).history(5..6).await;
    assert_eq!(steps, [missing(5..6, Some(name(5, 0))), Step::Block(name(5, 1))]);
}

#[tokio::test]
async fn a_slow_block_gets_no_gap_if_the_next_block_names_it() {
    let whole = chain((10..200).step_by(2));
    let mut log = whole.clone();
    log.retain(|(slot, _), _| !(20..=30).contains(slot));
    let cluster = Cluster::new(log, [Peer::Crawls(whole.clone())]);
    assert_eq!(cluster.history(12..40).await, given(&whole, 12..40));
    assert_eq!(cluster.history(12..31).await, given(&whole, 12..31), "its child is past the range");
}

#[tokio::test]
async fn slow_blocks_that_nothing_names_get_their_gaps_while_the_call_goes_on() {
    let slow = chain(10..100);
    let cluster = Cluster::new(chain(1..10), [Peer::Crawls(slow.clone())]);
    let mut history = keelway_transfer::history::History::new(&cluster, 10..100);
    assert_eq!(history.next().await, Ok(Some(missing(10..11, Some(name(10, 0))))));
    assert!(cluster.fetches.load(Relaxed) < 20);
    let gaps = slow.into_keys().map(|it| missing(it.0..it.0 + 1, Some(it)));
    assert_eq!(cluster.history(10..100).await, Vec::from_iter(gaps));
}

#[tokio::test]
async fn listers_that_stall_in_turn_get_the_long_wait_only_once() {
    let log = chain((1..10).chain(17..100));
    let bait = |slot| Peer::Baits(Blocks::from([(name(slot, 9), name(slot - 1, 0))]));
    let cluster = Cluster::new(log.clone(), (10..17).map(bait));
    assert_eq!(cluster.history(1..50).await, given(&log, 1..50));
    assert_eq!(cluster.seconds.load(Relaxed), 80 + 6 * 20);
}

#[tokio::test]
async fn zeros_mean_no_parent_only_in_the_oldest_block_that_any_source_has() {
    let mut whole = chain(5..100);
    whole.extend([5, 20].map(|slot| (name(slot, 0), (slot - 1, [0; 32]))));
    assert_eq!(Cluster::new(whole.clone(), []).history(1..30).await, given(&whole, 1..30));

    let cluster = Cluster::new(part(&whole, 20..100), [Peer::Holds(part(&whole, 5..19))]);
    for slots in [5..30, 19..30, 19..20] {
        let mut expected = given(&whole, slots.start..19);
        expected.push(missing(19..20, None));
        expected.extend(given(&whole, 20..slots.end));
        assert_eq!(cluster.history(slots).await, expected);
    }
}

#[tokio::test]
async fn a_far_parent_that_a_peers_block_names_by_zeros_is_a_gap() {
    let child = Blocks::from([(name(190, 1), (12, [0; 32]))]);
    let cluster = Cluster::new(chain((1..10).chain(13..200)), [Peer::Holds(child)]);
    assert_eq!(cluster.history(10..13).await, [missing(10..13, None)]);
}

/// Bug 9781.
#[tokio::test]
async fn a_spare_or_an_observer_passes_over_no_slot() {
    let log = chain([9, 11, 14, 15].into_iter().chain(20..100));
    let mut cluster = Cluster::new(log.clone(), [Peer::Holds(log)]);
    let block = |slot| Step::Block(name(slot, 0));
    assert_eq!(cluster.history(10..18).await, [11, 14, 15].map(block));
    cluster.is_downstream = true;
    let gap = |slots| missing(slots, None);
    let all = [gap(10..11), block(11), gap(12..14), block(14), block(15), gap(16..18)];
    assert_eq!(cluster.history(10..18).await, all);
}
