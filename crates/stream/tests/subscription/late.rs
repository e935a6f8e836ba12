//! Blocks of slots that have ended for a consumer, and slots that ended before it began.

use keelway_ledger::Checkpoint;
use keelway_log::SimDisk;
use keelway_stream::{IfTooOld, Kind, Start, Subscription};

use crate::gaps::*;
use crate::rig::*;

/// A log in which slot 3 has expired and slot 5 is a gap.
fn with_two_blockless_slots(chain: &Chain) -> TestNode {
    let (mut node, _) = with_slots(chain, &[1..=2, 4..=4, 6..=9]);
    node.send(&chain.0[&3].sets[..1]);
    node.expire_below(6);
    give_up_below(&mut node, 6);
    node
}

fn from_another_log(fill: impl FnOnce(&mut TestNode)) -> Consumer {
    let (mut other, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::default());
    // A test node's marks count its starts.
    (0..5).for_each(|_| other.restart(SimDisk::wipe));
    fill(&mut other);
    consumer.catch_up(&other);
    consumer
}

#[test]
fn a_logged_late_follows_each_consumers_own_ending_once() {
    let chain = Chain::of(1..=9);
    let mut node = with_two_blockless_slots(&chain);
    let copy = node.disk.snapshot();
    let mut same_log = Consumer::default();
    same_log.catch_up(&node);
    let mut has_both = from_another_log(|other| chain.send(other, 1..=9));
    let live = Subscription::open(node.log(), &Start::Live).unwrap().poll().unwrap().unwrap();
    let mut live = Consumer { start: Start::Cursor(live.cursor), ..Consumer::default() };
    for _ in 0..2 {
        [3, 5].into_iter().for_each(|slot| node.send_late(slot, &chain.0[&slot]));
        for consumer in [&mut same_log, &mut has_both, &mut live] {
            step_through(consumer, &node);
        }
        assert_eq!([&same_log.late[..], &has_both.late, &live.late], [&[3, 5][..], &[], &[3, 5]]);
        assert!(live.gaps == [3..=3, 5..=5] && same_log.maybe_had.is_empty());
        node.restart(|disk| disk.rollback(&copy));
    }
}

#[test]
fn a_block_that_the_first_log_lacked_at_a_live_start_comes_from_any_log_that_gets_it_later() {
    let chain = Chain::of(1..=9);
    for has_ended_there in [false, true] {
        let first = with_two_blockless_slots(&chain);
        let mut second = TestNode::beside(&first, ROOMY_BYTES);
        let mut live = Consumer::starting(&first, Start::Live, 9);
        // The first log had slot 2 before the consumer began.
        [1..=1, 4..=4, 6..=9].into_iter().for_each(|slots| chain.send(&mut second, slots));
        if has_ended_there {
            give_up_below(&mut second, 6);
        }
        for slot in [2, 3, 5] {
            match has_ended_there {
                true => second.send_late(slot, &chain.0[&slot]),
                false => chain.send(&mut second, slot..=slot),
            }
            step_through(&mut live, &second);
        }
        assert_eq!((live.gaps, live.late), (vec![3..=3, 5..=5], vec![3, 5]), "{has_ended_there}");
    }
}

#[test]
fn a_block_that_an_older_log_lacked_at_a_live_start_comes_when_that_log_gets_it() {
    let chain = Chain::of(1..=10);
    let mut old = with_two_blockless_slots(&chain);
    let mut young = TestNode::beside(&old, ROOMY_BYTES);
    let mut live = Consumer::starting(&young, Start::Live, 10);
    chain.send(&mut young, 10..=10);
    live.catch_up(&young);
    live.read_on(&old);
    old.wait_for(&young);
    [5, 3].into_iter().for_each(|slot| old.send_late(slot, &chain.0[&slot]));
    step_through(&mut live, &old);
    assert_eq!((live.gaps, live.late), (vec![5..=5, 3..=3], vec![5, 3]));
}

#[test]
fn a_late_block_from_before_a_live_start_comes_once_though_the_next_log_knows_more_of_that_time() {
    let chain = Chain::of(1..=9);
    for events_before_the_move in [2, 1] {
        let mut first = TestNode::new(ROOMY_BYTES);
        let mut second = TestNode::beside(&first, ROOMY_BYTES);
        for (node, last) in [(&mut first, 6), (&mut second, 7)] {
            node.send(&chain.0[&3].sets[..1]);
            [1..=2, 4..=last, 8..=9].into_iter().for_each(|slots| chain.send(node, slots));
            node.expire_below(4);
        }
        first.wait_for(&second);
        let mut live = Consumer::starting(&first, Start::Live, 9);
        first.send_late(3, &chain.0[&3]);
        first.read(&live.start).unwrap()[..events_before_the_move]
            .iter()
            .for_each(|it| live.take(it));
        second.wait_for(&TestNode::beside(&first, ROOMY_BYTES));
        second.send_late(3, &chain.0[&3]);
        step_through(&mut live, &second);
        assert_eq!((live.gaps, live.late), (vec![3..=3], vec![3]));
    }
}

#[test]
fn a_start_at_the_oldest_gets_a_late_block_whose_gap_was_trimmed() {
    let (chain, mut node) = (Chain::of(1..=9), TestNode::new(6 * SEGMENT_BYTES));
    [1..=4, 6..=9].into_iter().for_each(|slots| chain.send(&mut node, slots));
    give_up_below(&mut node, 6);
    node.send_blocks(10..=50);
    node.send_late(5, &chain.0[&5]);
    let mut consumer = Consumer::default();
    step_through(&mut consumer, &node);
    assert_eq!((consumer.gaps, consumer.late), (vec![5..=5], vec![5]));
}

#[test]
fn many_late_blocks_from_before_a_live_start_all_come_and_no_gap_names_an_older_block() {
    for is_newest_first in [false, true] {
        let mut slots = Vec::from_iter((2..=240).step_by(2));
        let (chain, mut node) = (Chain::of(1..=250), TestNode::new(ROOMY_BYTES));
        [1..=1, 241..=250].into_iter().for_each(|slots| chain.send(&mut node, slots));
        give_up_below(&mut node, 241);
        let mut live = Consumer::starting(&node, Start::Live, 250);
        if is_newest_first {
            slots.reverse();
        }
        slots.iter().for_each(|slot| node.send_late(*slot, &chain.0[slot]));
        live.catch_up(&node);
        assert_eq!(live.late, slots);
        assert!(
            live.gaps.iter().all(|gap| 1 < *gap.start() && *gap.end() < 241),
            "{:?}",
            live.gaps
        );
    }
}

#[test]
fn a_logged_late_whose_ending_was_trimmed_comes_after_an_ending_of_the_consumers_own() {
    let mut node = TestNode::new(6 * SEGMENT_BYTES);
    node.send(&block(100).sets[..1]);
    node.send_blocks(1..=80);
    node.send_late(100, &block(100));
    let mut consumer = from_another_log(|other| {
        other.send_blocks(1..=80);
        other.send(&block(100).sets[..1]);
    });
    step_through(&mut consumer, &node);
    assert_eq!((&consumer.ended[&100], &consumer.late[..]), (&Err("lost".into()), &[100][..]));
}

#[test]
fn another_logs_block_is_late_only_after_an_ending_that_was_not_the_leaders_fault() {
    let chain = Chain::of(1..=9);
    let (mut node, mut consumer) = with_slots(&chain, &[1..=2]);
    node.send([&chain.0[&3].sets[0], &chain.0[&5].sets[0], &block(5).sets[0]]);
    chain.send(&mut node, 6..=8);
    node.expire_below(6);
    give_up_below(&mut node, 6);
    consumer.catch_up(&node);
    assert_eq!(consumer.gaps, [4..=4]);
    for _ in 0..2 {
        chain.after_a_wipe(&mut node, 1..=9);
        step_through(&mut consumer, &node);
        assert_eq!((&consumer.late[..], &consumer.maybe_had[..]), (&[3, 4][..], &[][..]));
    }
}

#[test]
fn a_block_of_a_slot_that_the_cursor_forgot_is_late_with_maybe_had() {
    let (odd, all) = (Chain::of((1..400).step_by(2)), Chain::of(1..400));
    let (mut node, mut consumer) = with_slots(&odd, &[1..=399]);
    all.after_a_wipe(&mut node, 1..=4);
    odd.send(&mut node, 391..=399);
    step_through(&mut consumer, &node);
    assert_eq!((consumer.late, consumer.maybe_had), (vec![], vec![1, 2, 3, 4]));
}

#[test]
fn a_live_start_names_the_slots_between_an_old_block_and_the_new_ones() {
    let chain = Chain::of(1..=9);
    let (mut node, _) = with_slots(&chain, &[1..=1, 4..=6]);
    let greeting = Subscription::open(node.log(), &Start::Live).unwrap().poll().unwrap().unwrap();
    let mut consumer = Consumer { start: Start::Cursor(greeting.cursor), ..Consumer::default() };
    chain.send(&mut node, 7..=7);
    consumer.catch_up(&node);
    assert!(consumer.gaps.is_empty());
    chain.send(&mut node, 2..=3);
    step_through(&mut consumer, &node);
    assert_eq!(consumer.gaps, [4..=6]);
    assert!(consumer.ended.into_keys().eq([2, 3, 7]));
}

#[test]
fn a_slot_of_such_a_gap_that_expires_after_the_start_comes_late_from_any_log() {
    for moves in [false, true] {
        let mut first = TestNode::new(6 * SEGMENT_BYTES);
        let open = 100;
        let is_cut = |node: &TestNode, slot| {
            let oldest = Checkpoint::read(&node.log(), node.log().segments().start).unwrap();
            oldest.sequencer.open.contains(slot)
        };
        first.send(&block(open).sets[..1]);
        for slot in open + 1..200 {
            if !is_cut(&first, open) {
                first.send_blocks([slot]);
            }
        }
        assert!(is_cut(&first, open));
        let mut consumer = Consumer::default();
        consumer.read_on(&first);
        first.send_blocks([99]);
        consumer.read_on(&first);
        assert!(consumer.gaps.iter().any(|gap| gap.contains(&open)), "{:?}", consumer.gaps);
        if moves {
            first = TestNode::beside(&first, ROOMY_BYTES);
            first.send_blocks([open, open + 1]);
        } else {
            first.send_late(open, &block(open));
        }
        step_through(&mut consumer, &first);
        // Bug 4606 gives this one needlessly. No fix of it may lose the other.
        consumer.late.retain(|&slot| !(moves && slot == open + 1));
        assert_eq!(consumer.late, [open], "{moves}");
    }
}

#[test]
fn a_start_at_the_oldest_names_the_trimmed_slots_above_its_first_block() {
    let mut node = TestNode::new(6 * SEGMENT_BYTES);
    node.send_blocks((101..=140).chain(91..=92));
    let mut consumer = Consumer::default();
    step_through(&mut consumer, &node);
    let [gap] = &consumer.gaps[..] else { panic!("{:?}", consumer.gaps) };
    assert_eq!(*gap.start(), 101);
    consumer.assert_has_blocks((91..=92).chain(gap.end() + 1..=140));
}

/// The layout of version 0.3.0: all but the last four parts, which are 27 bytes here.
fn as_of_0_3_0(start: &Start) -> Start {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
    let Start::Cursor(text) = start else { panic!() };
    let mut bytes = BASE64_URL_SAFE_NO_PAD.decode(&text[3..]).unwrap();
    bytes.truncate(bytes.len() - 31);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    Start::Cursor(format!("k1.{}", BASE64_URL_SAFE_NO_PAD.encode(bytes)))
}

#[test]
fn a_cursor_of_version_0_3_0_goes_on_and_doubts_its_endings_only_on_another_log() {
    let chain = Chain::of(1..=9);
    for if_too_old in [IfTooOld::Refuse, IfTooOld::Gap] {
        let (mut node, mut consumer) = with_slots(&chain, &[1..=3]);
        consumer.start = as_of_0_3_0(&consumer.start);
        chain.send(&mut node, 4..=5);
        let subscription = Subscription::open_with(node.log(), &consumer.start, if_too_old);
        drain(&mut subscription.unwrap()).unwrap().iter().for_each(|event| consumer.take(event));
        assert_eq!((consumer.ended.len(), consumer.maybe_had.len()), (5, 0));
        node.restart(SimDisk::wipe);
        chain.send(&mut node, 1..=9);
        consumer.catch_up(&node);
        assert_eq!((consumer.ended.len(), consumer.maybe_had), (9, vec![1, 2, 3]));
    }
}

#[test]
fn an_expired_slot_in_the_window_is_completed_by_its_fragments_or_by_a_peers_block() {
    use keelway_stream::archive::{Archive, Ending};
    for from_peer in [false, true] {
        let chain = Chain::of(1..=3);
        let (mut node, mut consumer) = with_slots(&chain, &[1..=1, 3..=3]);
        node.send(&chain.0[&2].sets[..1]);
        node.tick(keelway_types::Window { gap_below: 3, ..keelway_types::Window::EVERYTHING });
        if from_peer {
            node.send_late(2, &chain.0[&2]);
        }
        node.send(&chain.0[&2].sets);
        consumer.catch_up(&node);
        assert_eq!((&consumer.ended[&2], consumer.late), (&Err("expired".into()), vec![2]));
        for closed_below in [0, 4] {
            node.expire_below(closed_below);
            let held = Archive::new(node.log()).held_in(2..3).unwrap();
            let id = chain.0[&2].sets[1].root;
            assert_eq!(held.slots[&2].ending, Some(Ending::Complete { id }));
        }
    }
}

#[test]
fn a_cursor_remembers_every_hole_of_a_window_of_short_slots() {
    let (odd, all) = (Chain::of((1..665).step_by(2)), Chain::of(1..5));
    let slot_length = keelway_types::SlotLength::SHORTEST;
    let (mut node, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::default());
    let mut catch_up = |node: &TestNode| {
        let now = keelway_stream::Present { slot_length, ..Default::default() };
        let opened = Subscription::open_at(node.log(), &consumer.start, IfTooOld::Refuse, now);
        let mut subscription = opened.unwrap();
        consumer.take_all(&mut subscription);
        consumer.start = Start::Cursor(subscription.cursor());
    };
    odd.send(&mut node, 1..=663);
    catch_up(&node);
    all.after_a_wipe(&mut node, 1..=4);
    catch_up(&node);
    assert!(
        consumer.maybe_had.is_empty() && consumer.ended[&2].is_ok(),
        "{:?}",
        consumer.maybe_had
    );
}

#[test]
fn no_late_comes_for_a_block_whose_first_sets_are_trimmed() {
    use keelway_stream::archive::Archive;
    let (mut node, slow) = (TestNode::new(1 << 20), block(3));
    node.send_blocks([1]);
    node.send(&slow.sets[..2]);
    node.send_blocks(4..12);
    // An older block makes the subscriber owed the slots after it.
    node.send_blocks([2]);
    node.send(&slow.sets[2..]);
    let is_whole = |node: &TestNode, slot| {
        let sets = Archive::new(node.log()).sets(slot).unwrap();
        sets.len() == block(slot).sets.len()
    };
    for slot in 12.. {
        node.send_blocks([slot]);
        if !is_whole(&node, 3) {
            break;
        }
    }
    let mut consumer = Consumer { start: Start::Oldest, ..Consumer::default() };
    consumer.catch_up(&node);
    assert!(consumer.ended[&2].is_ok() && consumer.gaps.iter().any(|gap| gap.contains(&3)));
    assert!(consumer.late.iter().all(|&slot| is_whole(&node, slot)), "{:?}", consumer.late);
}

#[test]
fn a_logged_late_keeps_its_number_though_its_slot_began_before_a_trim() {
    let mut node = TestNode::new(6 * SEGMENT_BYTES);
    let mut consumer = Consumer::default();
    node.send(&block(100).sets[..1]);
    for slot in 1..=80 {
        node.send_blocks([slot]);
        consumer.catch_up(&node);
        if node.log().segments().start > 0 {
            break;
        }
    }
    assert_eq!(consumer.ended[&100], Err("expired".into()));
    node.send_late(100, &block(100));
    node.send_blocks([101]);
    let events = node.read(&consumer.start).unwrap();
    assert!(matches!(events[0].kind, Some(Kind::Late(_))), "event {} came first", events[0].seq);
    assert!(events.windows(2).all(|pair| pair[0].seq + 1 == pair[1].seq));
}

/// Bug 3114.
#[test]
fn no_late_follows_the_gap_for_a_trim_that_cut_into_the_late_block() {
    use keelway_stream::archive::Archive;
    let (mut node, late) = (TestNode::new(12 * SEGMENT_BYTES), block_of(2, &[(4, 0); 60]));
    node.send_blocks([1]);
    node.send(&late.sets[..1]);
    node.expire_below(3);
    node.expire_below(3);
    node.append_late(2, &late, TestNode::commit);
    let lates = |node: &TestNode| {
        let opened = Subscription::open_with(node.log(), &Start::Slot(1), IfTooOld::Gap);
        let events = drain(&mut opened.unwrap()).unwrap();
        events.iter().filter(|it| matches!(it.kind, Some(Kind::Late(_)))).count()
    };
    let kept = |node: &TestNode| Archive::new(node.log()).sets(2).unwrap().len();
    for slot in 4.. {
        assert_eq!(lates(&node), 1);
        node.send_blocks([slot]);
        if kept(&node) < late.sets.len() {
            break;
        }
    }
    assert!(kept(&node) > 0);
    assert_eq!(lates(&node), 0);
}
