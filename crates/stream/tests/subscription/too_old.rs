//! A consumer that would sooner have a gap than `too_old`.

use keelway_log::SimDisk;
use keelway_stream::{IfTooOld, Present, Start, Subscription};

use crate::gaps::{Chain, with_slots};
use crate::rig::*;

fn open(node: &TestNode, start: &Start) -> Subscription {
    Subscription::open_with(node.log(), start, IfTooOld::Gap).unwrap()
}

/// Has slots 1 and 2, and the first two sets of slot 3.
fn midway(node: &mut TestNode) -> Consumer {
    let mut consumer = Consumer::default();
    node.send_blocks(1..=2);
    node.send(&block(3).sets[..2]);
    consumer.catch_up(node);
    consumer
}

#[track_caller]
fn assert_one_gap_between_its_blocks(mut consumer: Consumer) {
    assert_eq!(consumer.ended.remove(&3), Some(Err("lost".into())));
    let [gap] = &consumer.gaps[..] else { panic!("{:?}", consumer.gaps) };
    assert!(*gap.start() == 4 && *gap.end() < 35, "{gap:?}");
    consumer.assert_has_blocks((1..=2).chain(gap.end() + 1..=40));
}

#[test]
fn an_old_cursor_gets_a_gap_for_what_was_trimmed_on_any_log() {
    for harm in [|_: &SimDisk| {}, SimDisk::wipe] {
        let mut node = TestNode::new(6 * SEGMENT_BYTES);
        let mut consumer = midway(&mut node);
        node.restart(harm);
        node.send_blocks(3..=40);
        assert!(node.read(&consumer.start).is_err());
        // It resumes after every event.
        while let Some(event) = drain(&mut open(&node, &consumer.start)).unwrap().first() {
            consumer.take(event);
        }
        assert_one_gap_between_its_blocks(consumer);
    }
}

#[test]
fn an_open_subscription_that_trimming_overtakes_gets_a_gap() {
    let mut node = TestNode::new(6 * SEGMENT_BYTES);
    let mut consumer = midway(&mut node);
    let mut subscription = open(&node, &consumer.start);
    node.send_blocks(3..=40);
    drain(&mut subscription).unwrap().iter().for_each(|event| consumer.take(event));
    assert_one_gap_between_its_blocks(consumer);
}

#[test]
fn a_trimmed_start_slot_gets_a_gap_from_that_slot() {
    let (mut node, mut consumer) = (TestNode::new(6 * SEGMENT_BYTES), Consumer::default());
    node.send_blocks(1..=40);
    drain(&mut open(&node, &Start::Slot(5))).unwrap().iter().for_each(|event| consumer.take(event));
    let [gap] = &consumer.gaps[..] else { panic!("{:?}", consumer.gaps) };
    assert_eq!(*gap.start(), 5);
    consumer.assert_has_blocks(gap.end() + 1..=40);
}

#[test]
fn blocks_in_the_head_start_of_a_full_log_come_late() {
    let (mut node, mut consumer) = (TestNode::new(16 * SEGMENT_BYTES), Consumer::default());
    node.send_blocks(1..=120);
    drain(&mut open(&node, &Start::Slot(5))).unwrap().iter().for_each(|event| consumer.take(event));
    let [gap] = &consumer.gaps[..] else { panic!("{:?}", consumer.gaps) };
    let oldest_whole = (5..).find(|&slot| node.read(&Start::Slot(slot)).is_ok()).unwrap();
    assert!(gap.contains(&oldest_whole), "{gap:?} leaves no head start after {oldest_whole}");
    for slot in oldest_whole..=*gap.end() {
        assert!(consumer.late.contains(&slot), "{slot} is not among {:?}", consumer.late);
    }
    consumer.assert_has_blocks(gap.end() + 1..=120);
}

#[test]
fn a_trimmed_slot_that_was_signed_early_puts_no_coming_slot_in_a_gap() {
    let (mut node, mut consumer) = (TestNode::new(6 * SEGMENT_BYTES), Consumer::default());
    node.send_blocks([1, 50].into_iter().chain(2..=40));
    drain(&mut open(&node, &Start::Slot(5))).unwrap().iter().for_each(|event| consumer.take(event));
    let [gap, early] = &consumer.gaps[..] else { panic!("{:?}", consumer.gaps) };
    assert_eq!((*gap.start(), early), (5, &(50..=50)));
    consumer.assert_has_blocks(gap.end() + 1..=40);
}

#[test]
fn a_stray_set_of_a_skipped_slot_makes_no_cursor_too_old_and_is_named_once_it_is_owed() {
    let chain = Chain::of((1..=150).filter(|&slot| slot != 5));
    let (_, mut consumer) = with_slots(&chain, &[1..=148]);
    let mut other = TestNode::new(6 * SEGMENT_BYTES);
    // A run of its own, so that the cursor's mark is not among this log's.
    other.restart(SimDisk::wipe);
    other.send(&block(5).sets[1..2]);
    chain.send(&mut other, 1..=150);
    assert!(other.read(&Start::Slot(6)).is_err(), "slot 5 must have been trimmed");
    consumer.catch_up(&other);
    assert_eq!((consumer.ended.len(), consumer.gaps.len()), (149, 0));

    other.send(&child_of((5, [7; 32]), 151, &[(1, 0)]).sets);
    consumer.catch_up(&other);
    assert_eq!(consumer.gaps, [5..=5]);
}

#[test]
fn a_trimmed_slot_that_is_still_under_way_is_lost_and_in_no_gap() {
    for is_subscribed in [false, true] {
        let mut node = TestNode::new(6 * SEGMENT_BYTES);
        let mut consumer = midway(&mut node);
        let now = Present { tip: Some(60), ..Present::default() };
        let open = |node: &TestNode| {
            Subscription::open_at(node.log(), &consumer.start, IfTooOld::Gap, now).unwrap()
        };
        let earlier = is_subscribed.then(|| open(&node));
        node.send(&block(60).sets[1..2]);
        node.send_blocks(3..=40);
        let mut subscription = earlier.unwrap_or_else(|| open(&node));
        consumer.take_all(&mut subscription);
        assert_eq!(consumer.ended.remove(&60), Some(Err("lost".into())), "{:?}", consumer.gaps);
        assert_one_gap_between_its_blocks(consumer);
    }
}

#[test]
fn a_subscription_outlasts_every_trim_below_the_segment_that_it_needs() {
    let (mut node, mut consumer) = (TestNode::new(32 * SEGMENT_BYTES), Consumer::default());
    let (mut slots, mut began_in) = (1.., Vec::new());
    while node.log().segments().end < 24 {
        began_in.push(node.log().end().segment());
        node.send_blocks(slots.next());
    }
    let mut subscription = Subscription::open(node.log(), &Start::Slot(1)).unwrap();
    for _ in 0..3 {
        subscription.poll().unwrap().unwrap().events.iter().for_each(|event| consumer.take(event));
    }
    while node.log().segments().start + 1 < began_in[consumer.ended.len()] {
        node.send_blocks(slots.next());
    }
    assert!(node.log().segments().start > 0);
    consumer.take_all(&mut subscription);
    consumer.assert_has_blocks(1..slots.start);
}
