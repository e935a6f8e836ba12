//! Where a consumer begins, and what its first cursor is worth on any log.

use keelway_log::SimDisk;
use keelway_stream::{IfTooOld, Start, Subscription};

use crate::gaps::*;
use crate::rig::*;

fn gap_slots(consumer: &Consumer) -> Vec<u64> {
    Vec::from_iter(consumer.gaps.iter().cloned().flatten())
}

#[test]
fn a_live_cursor_notices_a_rollback_into_the_backlog_of_its_open_slots() {
    for restarts in [false, true] {
        let mut node = TestNode::new(ROOMY_BYTES);
        node.send(&block(1).sets[..1]);
        let copy = node.disk.snapshot();
        if restarts {
            node.restart(|_| {});
        }
        node.send_blocks(2..=5);
        let mut consumer = Consumer::starting(&node, Start::Live, 5);
        assert!(!says_log_changed(&node, &consumer.start));

        node.restart(|disk| disk.rollback(&copy));
        node.send_blocks((6..=12).chain(1..=5));
        assert!(says_log_changed(&node, &consumer.start));
        step_through(&mut consumer, &node);
        assert!(consumer.ended.into_keys().eq([1].into_iter().chain(6..=12)));
    }
}

#[test]
fn a_block_that_was_signed_early_comes_to_a_live_consumer_and_is_in_no_gap() {
    let (chain, mut node) = (Chain::of(1..=20), TestNode::new(ROOMY_BYTES));
    [1..=3, 18..=18, 4..=5].into_iter().for_each(|slots| chain.send(&mut node, slots));
    let mut consumer = Consumer::starting(&node, Start::Live, 5);
    chain.send(&mut node, 6..=7);
    step_through(&mut consumer, &node);
    assert_eq!(
        (consumer.gaps, Vec::from_iter(consumer.ended.into_keys())),
        (vec![], vec![6, 7, 18])
    );
}

#[test]
fn neither_an_early_block_nor_an_empty_log_hides_a_hole_from_a_first_cursor() {
    let chain = Chain::of(1..=40);
    for (start, logged, first) in [
        (Start::Live, &[1..=5, 18..=18][..], 6),
        (Start::Live, &[18..=18], 5),
        (Start::Live, &[], 5),
        (Start::Oldest, &[], 5),
        (Start::Oldest, &[3..=5], 3),
    ] {
        let (mut node, _) = with_slots(&chain, logged);
        let mut consumer = Consumer::starting(&node, start.clone(), 5);
        chain.after_a_wipe(&mut node, 30..=35);
        step_through(&mut consumer, &node);
        assert_eq!(gap_slots(&consumer), Vec::from_iter(first..30), "{start:?} on {logged:?}");
    }
}

#[test]
fn a_first_tip_that_the_log_puts_right_is_no_start() {
    let (chain, mut node) = (Chain::of(1..=40), TestNode::new(ROOMY_BYTES));
    let mut consumer = Consumer::starting(&node, Start::Live, 5);
    chain.send(&mut node, 30..=31);
    give_up_below(&mut node, 30);
    step_through(&mut consumer, &node);
    chain.after_a_wipe(&mut node, 34..=35);
    step_through(&mut consumer, &node);
    assert_eq!(consumer.gaps, [32..=33]);
}

#[test]
fn trimmed_ancestors_are_named_when_an_older_block_lowers_the_start() {
    let (chain, mut node) = (Chain::of(1..=12), TestNode::new(6 * SEGMENT_BYTES));
    let mut consumer = Consumer::default();
    chain.send(&mut node, 10..=12);
    consumer.catch_up(&node);
    chain.send(&mut node, 2..=9);
    node.send_blocks(13..=50);
    let mut subscription =
        Subscription::open_with(node.log(), &consumer.start, IfTooOld::Gap).unwrap();
    consumer.take_all(&mut subscription);
    chain.send(&mut node, 1..=1);
    consumer.take_all(&mut subscription);
    assert!(consumer.ended.contains_key(&1));
    assert!((2..=9).all(|slot| gap_slots(&consumer).contains(&slot)), "{:?}", consumer.gaps);
}

#[test]
fn a_cursor_that_does_not_fit_its_log_loses_one_slot_and_goes_on() {
    // Both logs have the same mark, so the cursor passes for one of the second.
    let (mut node, mut twin) = (TestNode::new(ROOMY_BYTES), TestNode::new(ROOMY_BYTES));
    twin.send(&block(9).sets[..2]);
    node.send_blocks(1..=2);
    for if_too_old in [IfTooOld::Refuse, IfTooOld::Gap] {
        let mut consumer = Consumer::default();
        consumer.catch_up(&twin);
        let subscription = Subscription::open_with(node.log(), &consumer.start, if_too_old);
        consumer.take_all(&mut subscription.unwrap());
        assert_eq!(consumer.ended.remove(&1), Some(Err("lost".into())));
        consumer.assert_has_blocks([2]);
    }
}

#[test]
fn a_gap_over_many_open_slots_comes_in_batches_of_the_usual_size() {
    let (chain, mut node) = (Chain::of(1..=260), TestNode::new(ROOMY_BYTES));
    let mut consumer = Consumer::default();
    chain.send(&mut node, 1..=1);
    chain.0.range(2..=250).for_each(|(_, block)| node.send(&block.sets[..1]));
    consumer.catch_up(&node);
    node.restart(SimDisk::wipe);
    [1..=1, 251..=252].into_iter().for_each(|slots| chain.send(&mut node, slots));
    give_up_below(&mut node, 251);
    let mut subscription = Subscription::open(node.log(), &consumer.start).unwrap();
    while let Some(batch) = subscription.poll().unwrap() {
        assert!(prost::Message::encoded_len(&batch) < 128 << 10);
        batch.events.iter().for_each(|event| consumer.take(event));
    }
    assert_eq!((consumer.open.len(), consumer.ended.len()), (0, 252));
}

#[test]
fn a_start_at_the_oldest_survives_the_first_trim_too() {
    // In the shorter logs, one segment is over a sixteenth.
    for eighths in (96..104).chain([256]) {
        let (mut node, mut slot) = (TestNode::new(eighths * SEGMENT_BYTES / 8), 0);
        let mut consumer = Consumer::default();
        while node.log().segments().start == 0 {
            consumer = Consumer::starting(&node, Start::Oldest, slot.max(1));
            slot += 1;
            node.send_blocks([slot]);
        }
        consumer.catch_up(&node);
        assert!(consumer.ended.len() as u64 > slot - 10);
        consumer.assert_has_blocks(slot + 1 - consumer.ended.len() as u64..=slot);
    }
}

#[test]
fn a_start_at_the_oldest_gives_every_whole_slot_of_a_full_log() {
    let mut node = TestNode::new(32 * SEGMENT_BYTES);
    for slot in 1..=80 {
        node.send_blocks([slot]);
        let trimmed = keelway_ledger::Checkpoint::read(&node.log(), node.log().segments().start);
        let first = trimmed.unwrap().sequencer.highest_begun().map_or(1, |slot| slot + 1);
        let mut consumer = Consumer::starting(&node, Start::Oldest, slot);
        consumer.catch_up(&node);
        consumer.assert_has_blocks(first..=slot);
    }
    assert!(node.log().segments().start > 0);
}

#[test]
fn a_trim_of_the_head_start_is_named_in_a_gap_and_a_later_one_is_too_old() {
    let (mut node, mut slots) = (TestNode::new(32 * SEGMENT_BYTES), 101..);
    node.send_blocks(1..=100);
    let mut open = Subscription::open(node.log(), &Start::Oldest).unwrap();
    let (saved, oldest) = (Start::Cursor(open.cursor()), node.log().segments().start);
    let first = node.read(&saved).unwrap()[0].kind.as_ref().unwrap().slot().unwrap();
    while node.log().segments().start == oldest {
        node.send_blocks(slots.next());
    }
    let [mut live, mut resumed] = [(); 2].map(|()| Consumer::default());
    live.take_all(&mut open);
    resumed.start = saved.clone();
    step_through(&mut resumed, &node);
    for consumer in [live, resumed] {
        let [gap] = &consumer.gaps[..] else { panic!("{:?}", consumer.gaps) };
        let trimmed = keelway_ledger::Checkpoint::read(&node.log(), node.log().segments().start);
        assert_eq!(*gap, first..=trimmed.unwrap().sequencer.highest_begun().unwrap());
        consumer.assert_has_blocks(gap.end() + 1..slots.start);
    }
    node.send_blocks(slots.take(10));
    assert!(matches!(node.read(&saved), Err(keelway_stream::Refusal::TooOld { .. })));
}
