//! Which lists make a node ready, and what it reports of its partners' newest blocks.

use keelway_repair::PeersBlocks;
use keelway_types::Seats;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

impl Node {
    fn holds(&self, mut slots: Range<u64>) -> bool {
        slots.all(|it| self.view.slots[&it].holding.ranges == block(32).ranges)
    }

    fn report(&self) -> &PeersBlocks {
        self.repairer.peers_blocks().unwrap()
    }

    /// How many partners name a block of this slot.
    fn naming(&self, slot: u64) -> usize {
        self.report().named.iter().filter(|(_, it)| it.iter().any(|it| it.0 == slot)).count()
    }
}

/// Bug 10305.
#[test]
fn starters_get_what_the_others_have_on_their_disks() {
    let mut node = Node::new(0, 4, 0, TIP - 10);
    while !node.is_ready() {
        assert!(node.now.as_secs() < 5);
        node.step(|peer, request| (peer < 3).then(|| list(TIP - 10..TIP, false, request)));
    }
    assert!(node.holds(TIP - 10..TIP));
}

/// Bug 10305.
#[test]
fn a_starter_that_turns_ready_owes_its_list_anew() {
    let mut node = Node::new(0, 7, 0, TIP - 10);
    node.run(10, |peer, request| (peer == 1).then(|| starter(request)));
    while !node.is_ready() {
        assert!(node.now.as_secs() < 20);
        node.step(|peer, request| (peer == 1).then(|| list(TIP - 10..TIP, true, request)));
    }
    assert!(node.holds(TIP - 10..TIP));
}

#[test]
fn starters_that_hide_their_logs_are_silent_even_if_they_offer_their_own_blocks() {
    for has_led in [false, true] {
        let mut node = Node::new(0, 4, 0, TIP - 10);
        node.run(100, |_, request| match request {
            Request::Holdings { .. } | Request::Sets { .. } if has_led => {
                serve(TIP - 1..TIP, 32, request)
            }
            _ => Some(Answer::CatchingUp),
        });
        assert!(node.repairer.readiness().to_string().contains("--cold-start"));
        node.view.may_start_cold = true;
        node.run(2, |_, _| Some(Answer::CatchingUp));
        assert!(node.is_ready());
    }
}

/// Bug 10320.
#[test]
fn stake_without_a_record_is_silent_until_the_node_has_once_been_ready() {
    for (members, unmet_stake, is_ready) in [(1, 400, false), (2, 300, false), (2, 100, true)] {
        let mut node = Node::among(0, Arc::new(list_of(&vec![100; members]).weighed_at(0)), 0, TIP);
        node.view.unmet_stake = unmet_stake;
        node.run(100, |_, request| Some(starter(request)));
        assert_eq!(node.is_ready(), is_ready, "{members} beside {unmet_stake}");
    }
}

/// Each member is of one of these kinds throughout.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Ready,
    Starter,
    HidesLog,
    Silent,
    Refuses,
}

/// The oracle is the rule as the manual states it, and the peers' disks.
#[test]
fn seeded_clusters_are_ready_just_when_the_rule_says_and_with_what_was_listed() {
    let mut outcomes = [0; 2];
    for seed in 0..400 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (members, has_list) = (rng.random_range(2..24), rng.random());
        let kinds = [Kind::Starter, Kind::Starter, Kind::Silent, Kind::HidesLog, Kind::Refuses];
        let kinds = &kinds[..rng.random_range(2..=5)];
        let ready_share = [0.0, 0.0, 0.1, 0.5][rng.random_range(0..4)];
        let peers = Vec::from_iter((0..members).map(|_| {
            let kind = kinds[rng.random_range(0..kinds.len())];
            let kind = if rng.random_bool(ready_share) { Kind::Ready } else { kind };
            // Ready members have the whole window, and starters a part.
            (
                kind,
                TIP - 10..if kind == Kind::Ready { TIP } else { rng.random_range(TIP - 10..TIP) },
            )
        }));
        let stakes = Vec::from_iter((0..members).map(|_| rng.random_range(1..100)));
        let all = if has_list { list_of(&stakes) } else { list_of(&stakes).weighed_at(0) };
        let mut node = Node::among(0, Arc::new(all), seed, TIP - 10);
        while !node.is_ready() && node.now.as_secs() < 90 {
            let mut refused = Vec::new();
            node.step(|peer, request| match peers[peer].clone() {
                (Kind::Ready, held) => Some(list(held, true, request)),
                (Kind::Starter, held) => Some(list(held, false, request)),
                (Kind::HidesLog, _) => Some(Answer::CatchingUp),
                (Kind::Silent, _) => None,
                (Kind::Refuses, _) => {
                    refused.push(peer);
                    None
                }
            });
            for peer in refused {
                node.repairer.on_failure(key(peer), "refused", node.now, &mut Vec::new());
            }
        }
        let lists = |peer: &usize| matches!(peers[*peer].0, Kind::Ready | Kind::Starter);
        let weight = |peer: usize| if has_list { 1 } else { stakes[peer] };
        let heard = weight(0) + (1..members).filter(lists).map(weight).sum::<u64>();
        let total = (0..members).map(weight).sum::<u64>();
        let has_share = if has_list { 3 * heard >= 2 * total } else { 8 * heard >= 5 * total };
        let has_ready_peer = peers[1..].iter().any(|it| it.0 == Kind::Ready);
        let is_due = has_ready_peer || has_share && (1..members).any(|it| lists(&it));
        assert_eq!(node.is_ready(), is_due, "seed {seed}: {}", node.repairer.readiness());
        // Without a peer list, members with under a third of the stake may go unasked.
        if is_due && has_list {
            let end = (1..members).filter(lists).map(|it| peers[it].1.end).max().unwrap();
            assert!(node.holds(TIP - 10..end), "seed {seed}");
        }
        outcomes[usize::from(is_due)] += 1;
    }
    assert!(outcomes.iter().all(|&it| it > 50), "{outcomes:?}");
}

/// Bug 12003.
#[test]
fn after_a_pause_only_new_lists_count() {
    let mut node = Node::new(0, 4, 0, TIP - 10).caught_up();
    node.run(3, |_, request| Some(list(0..0, true, request)));
    assert!(node.report().listed_at.is_some());
    node.now += Duration::from_secs(9);
    let resumed_at = node.now;
    // One partner answers, and the others get a second.
    node.step(|peer, request| (peer == 1).then(|| list(0..0, true, request)));
    assert!(node.report().heard_at < Some(resumed_at));
    while node.report().listed_at < Some(resumed_at) {
        assert!(node.now < resumed_at + Duration::from_secs(5));
        node.step(|peer, request| (peer == 1).then(|| list(0..0, true, request)));
    }
    assert!(node.report().listed_at >= Some(resumed_at + Duration::from_secs(1)));
    assert_eq!(node.report().named.len(), 1);
}

#[test]
fn one_dead_partner_does_not_pass_for_a_cut() {
    let mut node = Node::new(0, 4, 0, TIP - 10).caught_up();
    node.run(3, |_, request| Some(list(0..0, true, request)));
    let listed_at = node.report().listed_at;
    for _ in 0..300 {
        node.step(|peer, request| (peer == 1).then(|| list(0..0, true, request)));
        assert!(node.report().heard_at.unwrap() + Duration::from_secs(2) > node.now);
        assert_eq!(node.report().listed_at, listed_at);
    }
}

#[test]
fn partners_that_are_replaced_before_they_deliver_still_name_their_blocks() {
    let mut node = Node::new(0, 4, 0, TIP - 10).caught_up();
    let answer = |_, request: &Request| match request {
        Request::Sets { .. } => Some(Answer::Fragments(Vec::new())),
        _ => Some(list(TIP - 5..TIP - 4, true, request)),
    };
    node.run(5, answer);
    for _ in 0..50 {
        node.step(answer);
        assert!(node.naming(TIP - 5) >= 2, "{:?}", node.now);
    }
}

#[test]
fn blocks_that_were_signed_early_hide_no_seats_newest_block() {
    let mut node = Node::new(0, 2, 0, TIP).caught_up();
    node.view.seats = Seats::ONE.then(0, 4);
    let slots = [401, 402, TIP - 4, TIP + 4, TIP + 8, TIP + 12];
    let heads = Vec::from_iter(slots.map(|slot| (slot, [1; 32])));
    node.run(3, |_, request| match request {
        Request::Holdings { .. } => {
            Some(Answer::List { held: Vec::new(), heads: heads.clone(), is_ready: true })
        }
        _ => hold_nothing(request),
    });
    assert_eq!([401, 402, TIP - 4].map(|it| node.naming(it)), [1; 3]);
}

/// Bugs 12002 and 13404.
#[test]
fn a_chain_is_new_only_once_two_thirds_have_listed_no_block() {
    for (members, empty, is_new) in [(5, 2, false), (5, 4, true), (40, 26, false), (40, 27, true)] {
        for others in [None, Some(100..101), Some(TIP + 5..TIP + 6)] {
            let mut node = Node::new(0, members, 0, TIP - 10);
            node.view.seeks_first_block = true;
            node.run(40, |peer, request| {
                let held = if peer < empty { Some(0..0) } else { others.clone() };
                held.map(|held| list(held, true, request))
            });
            assert!(node.is_ready());
            assert_eq!(node.report().empty_below > 0, is_new, "{empty} of {members}");
        }
    }
}

/// Bug 12005.
#[test]
fn a_poll_covers_the_whole_window_after_a_change_to_fewer_seats() {
    let mut node = Node::new(0, 2, 0, 0);
    node.view.seats = Seats::ONE.then(0, 32).then(40_000, 1);
    (node.view.tip, node.view.polled) = (40_005, 4000..40_020);
    let mut first_polled = None;
    node.step(|_, request| {
        if let Request::Holdings { first_slot, .. } = request {
            first_polled = Some(*first_slot);
        }
        None
    });
    assert_eq!(first_polled, Some(4000));
}

/// Member 3 is on a slow link, and its list moves for ever.
#[test]
fn a_slow_list_holds_up_a_start_only_while_the_others_may_all_be_lies() {
    let seconds_until_ready = |listing: usize| {
        let mut node = Node::new(0, 4, 0, TIP - 10);
        while !node.is_ready() && node.now.as_secs() < 100 {
            node.step(|peer, request| {
                (peer <= listing).then(|| list(TIP - 10..TIP, true, request))
            });
            node.repairer.on_poll_moving(key(3), node.now);
        }
        node.now.as_secs()
    };
    let (two, one) = (seconds_until_ready(2), seconds_until_ready(1));
    assert!(two < 12 && (40..60).contains(&one), "{two} s and {one} s");
}
