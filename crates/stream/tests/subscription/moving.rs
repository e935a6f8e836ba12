//! Taking a cursor to a node whose log is older or younger, and back.

use keelway_stream::{IfTooOld, Kind, Refusal, Start, Subscription};

use crate::gaps::*;
use crate::rig::*;

/// A node that began after `old`, by its clock too.
fn younger_than(old: &TestNode) -> TestNode {
    TestNode::beside(old, ROOMY_BYTES)
}

#[test]
fn a_slot_that_the_other_log_has_trimmed_a_part_of_makes_no_cursor_too_old() {
    let mut cut_logs = 0;
    for (newest, start) in (40..46).flat_map(|it| [(it, Start::Live), (it, Start::Oldest)]) {
        let mut old = TestNode::new(6 * SEGMENT_BYTES);
        old.send_blocks(1..=newest);
        let before = keelway_ledger::Checkpoint::read(&old.log(), old.log().segments().start);
        cut_logs += usize::from(!before.unwrap().sequencer.open.is_empty());
        let mut young = younger_than(&old);
        let mut consumer = Consumer::starting(&young, start, newest);
        young.send_blocks([newest]);
        consumer.catch_up(&young);
        old.send(&block(newest + 1).sets[..1]);
        step_through(&mut consumer, &old);
        consumer.assert_has_blocks([newest]);
        assert!(consumer.open.keys().eq([&(newest + 1)]) && consumer.gaps.is_empty());
    }
    assert!(cut_logs > 0);
}

#[test]
fn a_fork_that_only_the_other_log_saw_and_has_trimmed_a_part_of_is_lost() {
    let mut old = TestNode::new(6 * SEGMENT_BYTES);
    let (mut young, mut consumer) = (younger_than(&old), Consumer::default());
    young.send_blocks((1..=30).filter(|&slot| slot != 2));
    consumer.catch_up(&young);
    old.send_blocks([1]);
    old.send(&block(2).sets[..1]);
    old.send_blocks(3..=8);
    old.send(&block(2).sets[1..]);
    let mut slots = 9..=30;
    while old.log().segments().start == 0 {
        old.send_blocks(slots.next());
    }
    step_through(&mut consumer, &old);
    assert_eq!(consumer.ended[&2], Err("lost".into()));
}

#[test]
fn a_trim_of_what_the_consumer_had_from_another_log_costs_nothing() {
    let mut old = TestNode::new(16 * SEGMENT_BYTES);
    let (mut young, mut consumer) = (younger_than(&old), Consumer::default());
    [&mut old, &mut young].into_iter().for_each(|node| node.send_blocks(1..=100));
    consumer.catch_up(&young);
    let mut subscription = Subscription::open(old.log(), &consumer.start).unwrap();
    let saved = Consumer::starting(&old, consumer.start.clone(), 100).start;
    let oldest = old.log().segments().start;
    old.send_blocks(101..=110);
    assert!(old.log().segments().start > oldest);
    let resumed = old.read(&saved).unwrap();
    assert_eq!(resumed.len(), 50);
    consumer.take_all(&mut subscription);
    consumer.assert_has_blocks(1..=110);

    old.send_blocks(111..=200);
    assert!(matches!(old.read(&saved), Err(Refusal::TooOld { .. })));
}

#[test]
fn an_older_log_gives_nothing_from_before_the_start_but_what_it_logs_later() {
    let chain = Chain::of(1..=40);
    for start in [Start::Live, Start::Oldest] {
        let (mut old, _) = with_slots(&chain, &[2..=28, 30..=30]);
        old.restart(|_| {});
        old.send(&block(5).sets);
        let mut young = younger_than(&old);
        let mut consumer = Consumer::starting(&young, start, 30);
        chain.send(&mut young, 30..=32);
        consumer.catch_up(&young);

        old.wait_for(&young);
        [31..=35, 29..=29].into_iter().for_each(|slots| chain.send(&mut old, slots));
        step_through(&mut consumer, &old);
        assert!(consumer.ended.keys().copied().eq(29..=35), "{:?}", consumer.ended.keys());
        assert_eq!((consumer.gaps, consumer.conflicts, consumer.restarts), (vec![], vec![], 0));
    }
}

#[test]
fn coming_back_to_a_node_repeats_none_of_its_events_and_hides_none() {
    let (mut first, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::default());
    let mut second = younger_than(&first);
    for round in 1..=3 {
        for node in [&mut first, &mut second] {
            node.restart(|_| {});
            node.send_blocks([round]);
            consumer.catch_up(node);
        }
        assert_eq!(consumer.restarts as u64, 2 * round);
        [&first, &second].into_iter().for_each(|node| consumer.read_on(node));
        assert_eq!(consumer.restarts as u64, 2 * round);
    }
    consumer.assert_has_blocks(1..=3);
}

#[test]
fn a_restart_that_may_be_a_repeat_says_so() {
    let mut nodes = vec![TestNode::new(ROOMY_BYTES)];
    let mut consumer = Consumer::default();
    let mut doubts_from = |node: &TestNode| {
        let events = node.read(&consumer.start).unwrap();
        events.iter().for_each(|event| consumer.take(event));
        Vec::from_iter(events.into_iter().filter_map(|event| match event.kind {
            Some(Kind::Restart(restart)) => Some(restart.maybe_had),
            _ => None,
        }))
    };
    for slot in 1..=6 {
        let node = nodes.last_mut().unwrap();
        node.send_blocks(1..=slot);
        doubts_from(node);
        node.restart(|_| {});
        assert_eq!(doubts_from(node).len(), 1);
        nodes.push(younger_than(&nodes[slot as usize - 1]));
    }
    assert_eq!(doubts_from(&nodes[0]), [true], "it was left five logs ago");
    nodes[0].restart(|_| {});
    assert_eq!(doubts_from(&nodes[0]), [false]);

    // Its clock is ahead, or the first of these really is later than all that the consumer has had.
    let mut other = younger_than(&nodes[6]);
    (0..2).for_each(|_| other.restart(|_| {}));
    assert!(doubts_from(&other)[0]);
}

#[test]
fn a_restart_says_that_it_may_be_a_repeat_after_a_short_stay_on_an_older_copy_of_its_log() {
    for goes_to_the_original in [false, true] {
        let mut node = TestNode::new(ROOMY_BYTES);
        let (other, mut consumer) = (younger_than(&node), Consumer::default());
        node.send_blocks(1..=2);
        node.restart(|_| {});
        let copy = node.disk.snapshot();
        node.restart(|_| {});
        consumer.read_on(&node);
        assert_eq!(consumer.restarts, 2);

        let mut restored = TestNode::beside(&other, ROOMY_BYTES);
        restored.restart(|disk| disk.rollback(&copy));
        let mut start = Consumer::starting(&restored, consumer.start, 2).start;
        if !goes_to_the_original {
            start = Consumer::starting(&other, start, 2).start;
        }
        let had = node.read(&Start::Oldest).unwrap();
        for event in if goes_to_the_original { &node } else { &restored }.read(&start).unwrap() {
            let is_repeat = had.iter().any(|it| (it.seq, it.unix_us) == (event.seq, event.unix_us));
            assert!(matches!(event.kind, Some(Kind::Restart(it)) if it.maybe_had || !is_repeat));
        }
    }
}

#[test]
fn a_conflict_that_may_be_a_repeat_says_so() {
    let mut first = TestNode::new(ROOMY_BYTES);
    let (mut second, mut consumer) = (younger_than(&first), Consumer::default());
    for node in [&mut first, &mut second] {
        for (slot, filling) in (1..=40).flat_map(|slot| [(slot, 0), (slot, 1)]) {
            node.send(&block_of(slot, &[(1, filling)]).sets);
        }
    }
    let mut doubts_from = |node: &TestNode| {
        let events = node.read(&consumer.start).unwrap();
        events.iter().for_each(|event| consumer.take(event));
        Vec::from_iter(events.into_iter().filter_map(|event| match event.kind {
            Some(Kind::Conflict(conflict)) => Some(conflict.maybe_had),
            _ => None,
        }))
    };
    assert_eq!(doubts_from(&first), [false; 40]);
    assert_eq!(doubts_from(&second), [true; 8]);
}

#[test]
fn an_earlier_runs_conflict_comes_though_it_is_older_than_all_that_the_cursor_remembers() {
    let equivocate = |node: &mut TestNode, slot| {
        (0..2).for_each(|filling| node.send(&block_of(slot, &[(1, filling)]).sets));
    };
    let mut first = TestNode::new(ROOMY_BYTES);
    let (mut second, mut consumer) = (younger_than(&first), Consumer::default());
    equivocate(&mut second, 1);
    second.restart(|_| {});
    first.wait_for(&second);
    first.send(&block_of(1, &[(1, 0)]).sets);
    (2..=40).for_each(|slot| equivocate(&mut first, slot));
    consumer.catch_up(&first);
    let events = second.read(&consumer.start).unwrap();
    let kinds = Vec::from_iter(events.into_iter().flat_map(|event| event.kind));
    assert!(
        matches!(&kinds[..], [Kind::Conflict(it)] if it.slot == 1 && it.maybe_had),
        "{kinds:?}"
    );
}

/// The cursor has forgotten the holes under slot 200. The consumer got the block of slot 402 from History.
fn after_a_fill_of_a_child_of(parent: u64, is_wiped: bool) -> Consumer {
    let chain = Chain::of((1..400).step_by(2).chain([400, 402, 403]));
    let (mut node, mut consumer) = with_slots(&chain, &[1..=400]);
    node.send(&chain.0[&402].sets[1..]);
    node.expire_below(403);
    consumer.catch_up(&node);
    if is_wiped {
        chain.after_a_wipe(&mut node, 400..=400);
    }
    let mut subscription =
        Subscription::open_with(node.log(), &consumer.start, IfTooOld::Gap).unwrap();
    subscription.note_filled(402, Some(parent));
    subscription.expire_below(403);
    consumer.take_all(&mut subscription);
    consumer
}

#[test]
fn an_unchanged_log_says_how_a_slot_ended_that_the_cursor_has_forgotten() {
    let (had, missed) =
        (after_a_fill_of_a_child_of(5, false), after_a_fill_of_a_child_of(4, false));
    assert_eq!((had.gaps, had.doubts), (vec![], vec![]));
    assert_eq!((missed.gaps, missed.doubts), (vec![4..=4], vec![]));
}

#[test]
fn on_another_log_the_gap_for_a_forgotten_slot_says_that_it_is_in_doubt() {
    for parent in [4, 5] {
        let consumer = after_a_fill_of_a_child_of(parent, true);
        assert_eq!(consumer.doubts, [parent..=parent]);
        assert!(!consumer.gaps.iter().any(|gap| gap.contains(&parent)));
    }
}

#[test]
fn a_cursor_of_version_0_2_0_gets_no_second_gap_before_a_late() {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
    let chain = Chain::of(1..=9);
    let (mut node, mut consumer) = with_slots(&chain, &[1..=4, 6..=9]);
    give_up_below(&mut node, 6);
    consumer.catch_up(&node);
    assert_eq!(consumer.gaps, [5..=5]);
    // It is after 8 blocks of 3 events and the gap, and lists only the blocks.
    let (place, ended) = ([7, 1, 26, 0, 0, 0, 0], [2, 1, 3, 2, 3]);
    let mut bytes = [&place[..], &[0], &ended, &[0]].concat();
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    consumer.start = Start::Cursor(format!("k1.{}", BASE64_URL_SAFE_NO_PAD.encode(bytes)));
    node.send_late(5, &chain.0[&5]);
    consumer.catch_up(&node);
    assert_eq!((consumer.gaps, consumer.late), (vec![5..=5], vec![5]));
}

/// Another node, and a consumer whose cursor lists blocks 1 to 9, and not the gap that it had for slot 5.
fn leaving_version_0_2_0(chain: &Chain) -> (TestNode, Consumer) {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
    let (node, mut consumer) = with_slots(chain, &[1..=4, 6..=9]);
    consumer.gaps.push(5..=5);
    let (place, ended) = ([7, 1, 26, 0, 0, 0, 0], [2, 1, 3, 2, 3]);
    let mut bytes = [&place[..], &[0], &ended, &[0]].concat();
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    consumer.start = Start::Cursor(format!("k1.{}", BASE64_URL_SAFE_NO_PAD.encode(bytes)));
    (younger_than(&node), consumer)
}

#[test]
fn a_cursor_of_version_0_2_0_gets_late_for_its_gap_on_another_log() {
    let chain = Chain::of(1..=9);
    let (mut other, mut consumer) = leaving_version_0_2_0(&chain);
    chain.send(&mut other, 1..=9);
    step_through(&mut consumer, &other);
    // A consumer that has had no event for slot 5 has the same cursor, and needs this gap.
    assert_eq!((consumer.doubts, consumer.late), (vec![5..=5], vec![5]));
}

#[test]
fn on_another_log_a_cursor_of_version_0_2_0_gets_its_gap_again_only_in_doubt() {
    let chain = Chain::of(1..=12);
    let (mut other, mut consumer) = leaving_version_0_2_0(&chain);
    [1..=4, 6..=9, 11..=12].into_iter().for_each(|slots| chain.send(&mut other, slots));
    consumer.read_on(&other);
    give_up_below(&mut other, 11);
    other.send_late(5, &chain.0[&5]);
    step_through(&mut consumer, &other);
    assert_eq!((consumer.gaps, consumer.doubts), (vec![5..=5, 10..=10], vec![5..=5]));
    assert_eq!(consumer.late, [5]);
}

#[test]
fn a_slot_whose_conflict_was_the_last_event_is_abandoned_on_a_log_that_has_one_version() {
    let (mut first, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::default());
    first.send([&block(1).sets[0], &block_of(1, &[(4, 1)]).sets[0]]);
    first.read(&Start::Oldest).unwrap()[..2].iter().for_each(|event| consumer.take(event));
    assert_eq!((consumer.conflicts.len(), consumer.ended.len()), (1, 0));
    let mut second = younger_than(&first);
    second.send_blocks(1..=2);
    step_through(&mut consumer, &second);
    assert_eq!(consumer.ended.remove(&1), Some(Err("conflict".into())));
    consumer.assert_has_blocks([2]);
    assert!(consumer.late.is_empty());
}

#[test]
fn a_slot_whose_conflict_was_the_last_event_is_not_lost_on_a_log_that_began_after_it() {
    let chain = Chain::of(1..40);
    let (mut node, mut consumer) = with_slots(&chain, &[1..=9]);
    node.send([&block(12).sets[0], &block_of(12, &[(4, 1)]).sets[0]]);
    node.read(&consumer.start).unwrap()[..2].iter().for_each(|event| consumer.take(event));
    assert!(consumer.conflicts.len() == 1 && !consumer.ended.contains_key(&12));
    chain.after_a_wipe(&mut node, 30..=35);
    step_through(&mut consumer, &node);
    assert_eq!(consumer.ended[&12], Err("conflict".into()));
    assert_eq!(consumer.gaps, [10..=11, 13..=29]);
}

#[test]
fn a_fast_clock_at_a_start_on_an_empty_log_hides_no_block_of_another() {
    let mut other = TestNode::new(ROOMY_BYTES);
    let fast = younger_than(&other);
    let mut consumer = Consumer::starting(&fast, Start::Live, 900);
    other.send_blocks([3, 1]);
    step_through(&mut consumer, &other);
    consumer.assert_has_blocks([1, 3]);
}

#[test]
fn a_live_cursor_of_version_0_5_0_from_before_a_restart_goes_on_in_the_same_log() {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
    let mut node = TestNode::new(ROOMY_BYTES);
    node.send(&block(1).sets[..1]);
    node.restart(|_| {});
    node.send_blocks([2]);
    let end = node.read(&Start::Oldest).unwrap().last().unwrap().seq as u8 + 1;
    // It names the first run, and is about to read slot 1 back. It lists slot 2 as ended.
    let (place, backlog, open) = ([7, 1, 1, 0, 0], [1, 0, end], [1, 1, 0]);
    let mut bytes = [&place[..], &backlog, &open, &[0; 21], &[0], &[1, 2, 0], &[0]].concat();
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    let start = Start::Cursor(format!("k1.{}", BASE64_URL_SAFE_NO_PAD.encode(bytes)));
    assert!(!says_log_changed(&node, &start));
    let events = node.read(&start).unwrap();
    assert!(matches!(&events[..], [event] if matches!(event.kind, Some(Kind::Range(_)))));
    node.send_blocks([3]);
    assert!(!says_log_changed(&node, &Start::Cursor(events[0].cursor.clone())));
}

/// Cuts a segment short while its node is down.
fn cut(node: &mut TestNode, segment: u64, len: u64) {
    use keelway_log::Disk;
    node.restart(|disk| {
        disk.open(&format!("{segment:010}.segment")).unwrap().truncate(len).unwrap()
    });
}

#[test]
fn damage_in_what_the_consumer_had_from_another_log_costs_nothing() {
    let chain = Chain::of(1..=45);
    for (segment, len) in (0..4).flat_map(|it| [(it, 0), (it, 20 << 10)]) {
        let (young, mut consumer) = with_slots(&chain, &[1..=40]);
        let mut old = TestNode::beside(&young, ROOMY_BYTES);
        chain.send(&mut old, 1..=45);
        old.expire_below(41);
        chain.send(&mut old, 1..=45);
        old.send(&block_of(900, &[(4, 0); 20]).sets[1..]);
        cut(&mut old, segment, len);
        step_through(&mut consumer, &old);
        assert!(consumer.ended.keys().copied().eq(1..=45) && consumer.gaps.is_empty());

        // One that lacks those blocks is refused.
        let (_, behind) = with_slots(&chain, &[1..=1]);
        assert!(matches!(old.read(&behind.start), Err(Refusal::DamagedLog(_))), "{segment}");
    }
}

#[test]
fn a_parent_whose_ending_is_in_damage_that_was_stepped_over_gets_a_gap() {
    let fork = child_of((1, [9; 32]), 5, &[(4, 0)]);
    let child = child_of((5, fork.sets[0].root), 60, &[(4, 0)]);
    let mut old = TestNode::new(ROOMY_BYTES);
    let (mut young, mut consumer) = (younger_than(&old), Consumer::default());
    young.send_blocks((1..=40).filter(|&slot| slot != 5));
    consumer.catch_up(&young);
    old.send_blocks(1..=4);
    old.send(&fork.sets);
    let segment = old.log().segments().end - 1;
    old.send_blocks(6..=40);
    old.expire_below(41);
    old.send_blocks(41..=50);
    cut(&mut old, segment, 4 << 10);
    consumer.read_on(&old);
    old.send(&child.sets);
    consumer.read_on(&old);
    assert!(consumer.ended.contains_key(&60) && consumer.gaps == [5..=5], "{:?}", consumer.gaps);
}

#[test]
fn a_cursor_behind_an_unreadable_oldest_checkpoint_is_not_called_too_old() {
    let mut node = TestNode::new(6 * SEGMENT_BYTES);
    node.send_blocks(1..=40);
    let start = Consumer::starting(&node, Start::Oldest, 40).start;
    let (events, oldest) = (node.read(&start).unwrap(), node.log().segments().start);
    node.disk.fail_reads_at(&format!("{oldest:010}.segment"), 0);
    assert!(matches!(node.read(&start), Err(Refusal::DamagedLog(_))));
    node.disk.fail_reads_at("", 0);
    assert!(node.read(&start).unwrap() == events);
}

#[test]
fn damage_that_hides_the_block_of_a_consumers_gap_is_not_stepped_over() {
    let chain = Chain::of(1..=45);
    let (mut young, mut consumer) = with_slots(&chain, &[1..=9, 11..=40]);
    young.tick(keelway_types::Window::around(300));
    consumer.catch_up(&young);
    assert_eq!(consumer.gaps, [10..=10]);
    let mut old = TestNode::beside(&young, ROOMY_BYTES);
    let mut segment = 0;
    for slot in 1..=45 {
        chain.send(&mut old, slot..=slot);
        segment = if slot == 10 { old.log().segments().end - 1 } else { segment };
    }
    old.expire_below(46);
    old.send(&block_of(900, &[(4, 0); 20]).sets[1..]);
    cut(&mut old, segment + 2, 4 << 10);
    let events = old.read(&consumer.start).unwrap();
    assert!(events.iter().any(|it| matches!(it.kind, Some(Kind::Late(_)))));
    cut(&mut old, segment, 4 << 10);
    assert!(matches!(old.read(&consumer.start), Err(Refusal::DamagedLog(_))));
    // Accepting a trim is not accepting damage.
    let mut plain = Subscription::open_with(old.log(), &consumer.start, IfTooOld::Gap).unwrap();
    let refusal = std::iter::from_fn(|| plain.poll().transpose()).find_map(Result::err);
    assert!(matches!(refusal, Some(Refusal::DamagedLog(_))));
    // A fill has that block from History, or goes on asking for it.
    let mut fill = Subscription::open_with(old.log(), &consumer.start, IfTooOld::Fill).unwrap();
    consumer.take_all(&mut fill);
    assert!(consumer.ended[&45].is_ok() && consumer.gaps == [10..=10]);
}

/// Bug 8013.
#[test]
fn a_torn_block_that_comes_back_is_announced_after_a_visit_to_a_log_without_it() {
    for sets_on_other_log in [0, 1] {
        let mut node = TestNode::with(keelway_log::Options::new(CHAIN, 512 << 20));
        node.sync_once();
        node.send(&block(2).sets);
        let set = keelway_stream::archive::Archive::new(node.log()).sets(2).unwrap()[3].position;
        node.restart(|disk| disk.rot_at("0000000000.segment", u64::from(set.offset()) + 500));
        let mut consumer = Consumer::default();
        consumer.read_on(&node);
        assert_eq!(consumer.ended[&2], Err("lost".into()));

        let mut other = TestNode::beside(&node, ROOMY_BYTES);
        other.send(&block(2).sets[..sets_on_other_log]);
        consumer.read_on(&other);
        node.send(&block(2).sets);
        consumer.read_on(&node);
        assert_eq!(consumer.late, [2]);
    }
}
