//! What a repairer asks of its peers, step by step.

mod scripted;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keelway_peers::{Answer, Holding, Peer, PeerList, Request};
use keelway_repair::{Action, Leaders, Readiness, Repairer, SlotView, View};
use keelway_sequencer::Lacking;
use keelway_signature::PublicKey;
use keelway_types::SlotSet;

struct Unlisted;

impl Leaders for Unlisted {
    fn is_authentic(&self, _: u64, _: &[u8]) -> bool {
        true
    }

    fn leader(&self, _: u64) -> Option<PublicKey> {
        Some(PublicKey([9; 32]))
    }
}

/// Steps once, and answers each call: peers offer one set of each slot. Returns the slots asked for.
fn step(repairer: &mut Repairer, view: &View, now: Duration) -> Vec<u64> {
    let (mut actions, mut asked) = (Vec::new(), Vec::new());
    repairer.step(view, &Unlisted, now, &mut actions);
    for action in actions {
        let Action::Call { peer, call } = action else { continue };
        let answer = if let Request::Sets { slot, .. } = scripted::request(&call) {
            asked.push(slot);
            Answer::Fragments(vec!["a fragment".into()])
        } else {
            let held = Holding { ranges: std::iter::once(0..32).collect(), ..Holding::default() };
            Answer::Holdings(view.polled.clone().map(|slot| (slot, held.clone())).collect())
        };
        repairer.on_reply(
            peer,
            scripted::reply(&call, answer, &Unlisted),
            &Unlisted,
            now,
            &mut Vec::new(),
        );
    }
    asked
}

/// A node with so many peers, and its view of so many unseen slots.
fn start(peers: u8, slots: u64) -> (Repairer, View) {
    let peer = |n: u8| Peer::new(PublicKey([n; 32]), ([127, 0, 0, 1], 1 + u16::from(n)).into(), 1);
    let list = Arc::new(PeerList::new((0..=peers).map(peer).collect()).unwrap());
    let views = (0..slots).map(|slot| (slot, SlotView::default())).collect();
    let view = View { tip: 99, polled: 0..slots, slots: views, ..View::default() };
    (Repairer::new(PublicKey([0; 32]), list, 0, Duration::ZERO), view)
}

#[test]
fn a_slow_partners_sets_are_asked_for_again_only_when_nothing_else_is_left() {
    let (mut repairer, mut view) = start(2, 10);
    step(&mut repairer, &view, Duration::ZERO);
    assert_eq!(step(&mut repairer, &view, Duration::ZERO), Vec::from_iter(0..8));
    for slot in 4..8 {
        view.slots.get_mut(&slot).unwrap().ended = true;
    }
    assert_eq!(step(&mut repairer, &view, Duration::from_millis(1100)), [8]);
}

#[test]
fn a_slot_that_fills_its_share_of_the_logs_queue_holds_back_only_its_own_repair() {
    let (mut repairer, mut view) = start(1, 2);
    view.full_slots = vec![0];
    step(&mut repairer, &view, Duration::ZERO);
    assert_eq!(step(&mut repairer, &view, Duration::ZERO), [1]);

    view.full_slots = vec![1];
    assert_eq!(step(&mut repairer, &view, Duration::from_secs(5)), [0]);
    assert_eq!(repairer.counters().fruitless_partners, 0, "its answer only waits for room");
    view.full_slots.clear();
    step(&mut repairer, &view, Duration::from_secs(8));
    assert_eq!(repairer.counters().fruitless_partners, 1);
}

#[test]
fn a_slot_that_a_partner_has_failed_to_give_is_asked_of_it_last_and_for_ever() {
    let (mut repairer, mut view) = start(1, 2);
    view.full_slots = vec![1];
    step(&mut repairer, &view, Duration::ZERO);
    assert_eq!(step(&mut repairer, &view, Duration::ZERO), [0]);
    view.full_slots.clear();
    step(&mut repairer, &view, Duration::from_secs(2));
    let later =
        (40..60).map(|tenths| step(&mut repairer, &view, Duration::from_millis(100 * tenths)));
    assert_eq!(later.flatten().collect::<Vec<_>>(), [1, 0]);
}

/// Steps for a second. The peer offers one set of each of `held` in polls, and gives nothing.
fn withhold(repairer: &mut Repairer, view: &View, second: u64, held: &[u64]) {
    for now in (0..10).map(|tenths| Duration::from_millis(1000 * second + 100 * tenths)) {
        let mut actions = Vec::new();
        repairer.step(view, &Unlisted, now, &mut actions);
        for action in actions {
            let Action::Call { peer, call } = action else { continue };
            let set = Holding { ranges: std::iter::once(0..32).collect(), ..Holding::default() };
            let answer = match scripted::request(&call) {
                Request::Sets { .. } => Answer::Fragments(Vec::new()),
                Request::Blocks { .. } => {
                    Answer::Blocks { held: Vec::new(), listed_below: u64::MAX, reaches_from: 0 }
                }
                _ => Answer::Holdings(held.iter().map(|&slot| (slot, set.clone())).collect()),
            };
            repairer.on_reply(
                peer,
                scripted::reply(&call, answer, &Unlisted),
                &Unlisted,
                now,
                &mut Vec::new(),
            );
        }
    }
}

/// A node that is catching up was offered `held`, and its window left slot 0 before it could ask.
fn offered_before_a_jump(held: &[u64]) -> (Repairer, View) {
    let (mut repairer, view) = start(1, 1);
    let view = View { congested: true, fill_limit_bytes: u64::MAX, ..view };
    withhold(&mut repairer, &view, 0, held);
    let lacking = Lacking::new(0..55, SlotSet::default(), SlotSet::default());
    (repairer, View { polled: 45..55, lacking, ..view })
}

#[test]
fn a_peer_that_does_not_give_what_it_offered_does_not_count_for_catching_up() {
    let (mut repairer, view) = offered_before_a_jump(&[0]);
    withhold(&mut repairer, &View { congested: false, ..view }, 1, &[]);
    assert_eq!(repairer.counters().fruitless_partners, 1, "slot 0 passed for trimmed");
}

#[test]
fn a_peer_that_is_asked_afresh_still_owes_what_it_first_offered() {
    let (mut repairer, mut view) = offered_before_a_jump(&[0, 50]);
    (1..4).for_each(|second| withhold(&mut repairer, &view, second, &[]));
    assert_ne!(repairer.readiness(), &Readiness::Ready);
    view.slots.get_mut(&0).unwrap().ended = true;
    withhold(&mut repairer, &view, 4, &[]);
    assert_eq!(repairer.readiness(), &Readiness::Ready);
}

/// Bug 8013. Each answer takes 220 ms, and by then another slot has stalled.
#[test]
fn polls_for_stalled_slots_do_not_keep_a_far_partner_from_being_asked_about_the_whole_window() {
    let (mut repairer, mut view) = start(1, 100);
    let mut replies = std::collections::VecDeque::<(u64, _, _)>::new();
    let mut whole_polls = Vec::new();
    for millis in (0..9000).step_by(20) {
        let now = Duration::from_millis(millis);
        view.slots.get_mut(&(1 + millis / 100)).unwrap().holding.ranges = vec![32..64, 96..128];
        if let Some((_, peer, reply)) = replies.pop_front_if(|(due, ..)| *due <= millis) {
            repairer.on_reply(peer, reply, &Unlisted, now, &mut Vec::new());
        }
        let mut actions = Vec::new();
        repairer.step(&view, &Unlisted, now, &mut actions);
        for action in actions {
            let Action::Call { peer, call } = action else { continue };
            let answer = match scripted::request(&call) {
                Request::Holdings { first_slot, .. } => {
                    whole_polls.extend((first_slot == 0).then_some(millis));
                    Answer::Holdings(Vec::new())
                }
                _ => Answer::Blocks { held: Vec::new(), listed_below: u64::MAX, reaches_from: 0 },
            };
            replies.push_back((millis + 220, peer, scripted::reply(&call, answer, &Unlisted)));
        }
    }
    whole_polls.push(9000);
    assert!(whole_polls.windows(2).all(|pair| pair[1] - pair[0] < 3000), "{whole_polls:?}");
}

/// Bug 9862.
#[test]
fn a_node_is_not_ready_without_a_window_that_takes_two_answers() {
    const SLOTS: u64 = 42_497;
    let (mut repairer, mut view) = start(1, SLOTS);
    view.slot_length = keelway_types::SlotLength::SHORTEST.with_seats(32).unwrap();
    let whole =
        Holding { ranges: std::iter::once(0..32).collect(), id: Some([1; 32]), proof_kinds: 0 };
    let (mut offered, mut now) = (Vec::new(), Duration::ZERO);
    while *repairer.readiness() != Readiness::Ready {
        assert!(now < Duration::from_secs(10), "it never becomes ready");
        for slot in offered.drain(..) {
            view.slots.insert(
                slot,
                SlotView { holding: whole.clone(), ended: true, ..SlotView::default() },
            );
        }
        let mut actions = Vec::new();
        repairer.step(&view, &Unlisted, now, &mut actions);
        for action in actions {
            let Action::Call { peer, call } = action else { continue };
            let answer = match scripted::request(&call) {
                Request::Holdings { first_slot, fingerprints, .. } => {
                    let lacked = (first_slot..).zip(fingerprints).filter(|it| it.1 == 0);
                    offered =
                        lacked.map(|it| it.0).take(keelway_peers::MAX_OFFERED_SLOTS).collect();
                    Answer::Holdings(offered.iter().map(|&slot| (slot, whole.clone())).collect())
                }
                Request::Blocks { .. } => {
                    Answer::Blocks { held: vec![], listed_below: u64::MAX, reaches_from: 0 }
                }
                _ => Answer::Fragments(vec!["a fragment".into()]),
            };
            let reply = scripted::reply(&call, answer, &Unlisted);
            repairer.on_reply(peer, reply, &Unlisted, now, &mut Vec::new());
        }
        now += Duration::from_millis(250);
    }
    assert_eq!(view.slots.values().filter(|it| !it.ended).count(), 0);
}

/// Slots of seat 0 have one leader, and the others another.
struct TwoLeaders;

impl Leaders for TwoLeaders {
    fn is_authentic(&self, _: u64, _: &[u8]) -> bool {
        true
    }

    fn leader(&self, slot: u64) -> Option<PublicKey> {
        Some(PublicKey([8 + u8::from(slot.is_multiple_of(16)); 32]))
    }
}

/// A node of a chain with 16 seats, with so many peers, and its view of 2,000 unseen slots.
fn start_with_seats(peers: u8) -> (Repairer, View) {
    let (repairer, view) = start(peers, 2000);
    let slot_length = keelway_types::SlotLength::SHORTEST.with_seats(16).unwrap();
    (repairer, View { slot_length, ..view })
}

/// Steps once beside peers that hold nothing. Returns whom it polled, and for which slots.
fn polls_at(repairer: &mut Repairer, view: &View, millis: u64) -> Vec<(PublicKey, Range<u64>)> {
    let (now, mut actions, mut polls) = (Duration::from_millis(millis), Vec::new(), Vec::new());
    repairer.step(view, &TwoLeaders, now, &mut actions);
    for action in actions {
        let Action::Call { peer, call } = action else { continue };
        let answer = match scripted::request(&call) {
            Request::Holdings { first_slot, fingerprints, .. } => {
                polls.push((peer, first_slot..first_slot + fingerprints.len() as u64));
                Answer::Holdings(Vec::new())
            }
            _ => Answer::Blocks { held: Vec::new(), listed_below: u64::MAX, reaches_from: 0 },
        };
        let reply = scripted::reply(&call, answer, &TwoLeaders);
        repairer.on_reply(peer, reply, &TwoLeaders, now, &mut Vec::new());
    }
    polls
}

fn leave_holes(view: &mut View, slot: u64) {
    view.slots.get_mut(&slot).unwrap().holding.ranges = vec![32..64, 96..128];
}

/// Bug 10301.
#[test]
fn a_seat_that_never_finishes_its_blocks_causes_few_polls_and_delays_no_other_seat() {
    let (mut repairer, mut view) = start_with_seats(1);
    let mut polls = Vec::new();
    for millis in (0..5650).step_by(10) {
        let honest = (millis == 5600).then_some(1793);
        honest.into_iter().chain([millis / 50 * 16]).for_each(|it| leave_holes(&mut view, it));
        polls_at(&mut repairer, &view, millis);
        polls.push(repairer.counters().stall_polls);
    }
    // The polls thin out as more slots get stuck.
    assert!(polls[359] - polls[70] <= 40, "{} polls", polls[359] - polls[70]);
    assert!((1..=4).contains(&(polls[559] - polls[359])));
    assert!(polls[564] > polls[559]);
}

/// Bug 13003.
#[test]
fn a_leader_that_left_four_slots_unfinished_still_has_its_next_one_repaired_promptly() {
    let (mut repairer, mut view) = start_with_seats(1);
    (1..5).for_each(|slot| leave_holes(&mut view, slot));
    for millis in (0..3100).step_by(10) {
        polls_at(&mut repairer, &view, millis);
    }
    leave_holes(&mut view, 993);
    let mut polls = (3100..3170).step_by(10).flat_map(|at| polls_at(&mut repairer, &view, at));
    assert!(polls.any(|(_, slots)| slots.end == 994));
}

/// Bug 13002.
#[test]
fn partners_take_turns_at_the_short_polls_of_a_chain_with_seats() {
    let (mut repairer, mut view) = start_with_seats(4);
    view.slots.extend((2000..4000).map(|slot| (slot, SlotView::default())));
    (view.tip, view.polled) = (3990, 0..4000);
    let polls = (0..7000).step_by(10).flat_map(|at| polls_at(&mut repairer, &view, at));
    let short: Vec<_> = polls.filter(|(_, slots)| slots.start > 0).map(|it| it.0).collect();
    assert!(short.len() >= 4);
    assert!(short.windows(4).all(|turn| BTreeSet::from_iter(turn).len() == 4), "{short:?}");
}

/// Bugs 10304, 10307 and 12401. The answer moves every 5 s for some time, and never ends.
#[test]
fn a_poll_of_a_window_of_many_seats_gets_longer_while_its_answer_moves() {
    for (moves_for, seconds) in [(0, 2), (1, 9), (20, 24), (100, 44)] {
        let (mut repairer, mut view) = start(1, 21_249);
        view.slot_length = keelway_types::SlotLength::SHORTEST.with_seats(16).unwrap();
        let gives_up = (0..100).find(|&second| {
            let now = Duration::from_secs(second);
            if second % 5 == 1 && second <= moves_for {
                repairer.on_poll_moving(PublicKey([1; 32]), now);
            }
            repairer.step(&view, &Unlisted, now, &mut Vec::new());
            repairer.counters().silent_partners > 0
        });
        assert_eq!(gives_up, Some(seconds));
    }
}

/// Bug 10305. Three starters offer a block that they have led. Then one is ready, and has the whole window.
#[test]
fn a_starter_that_becomes_ready_does_not_count_by_its_first_answer() {
    let (mut repairer, mut view) = start(11, 10);
    view.lacking = Lacking::new(0..10, SlotSet::default(), SlotSet::default());
    let whole =
        Holding { ranges: std::iter::once(0..32).collect(), id: Some([1; 32]), proof_kinds: 0 };
    view.slots.insert(9, SlotView { holding: whole.clone(), ended: true, ..SlotView::default() });
    (view.polled, view.fill_limit_bytes) = (5..10, u64::MAX);
    let (mut starters, mut surveys) = (Vec::new(), Vec::new());
    for millis in (0..1500).step_by(50) {
        let (now, mut actions) = (Duration::from_millis(millis), Vec::new());
        repairer.step(&view, &Unlisted, now, &mut actions);
        assert!(*repairer.readiness() != Readiness::Ready, "it is ready without the window");
        let mut answer = |peer, call: &_, answer| {
            let reply = scripted::reply(call, answer, &Unlisted);
            repairer.on_reply(peer, reply, &Unlisted, now, &mut Vec::new());
        };
        for action in actions {
            let Action::Call { peer, call } = action else { continue };
            match scripted::request(&call) {
                Request::Holdings { .. } if starters.len() < 3 => {
                    starters.push(peer);
                    answer(peer, &call, Answer::Holdings(vec![(9, whole.clone())]));
                }
                Request::Blocks { .. } => surveys.push((peer, call)),
                _ => {}
            }
        }
        if let Some((peer, call)) = surveys.first().filter(|_| millis == 400) {
            let held = Vec::new();
            answer(*peer, call, Answer::Blocks { held, listed_below: u64::MAX, reaches_from: 0 });
        }
    }
}
