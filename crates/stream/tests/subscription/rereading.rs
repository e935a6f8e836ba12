//! Trimming that overtakes a consumer while it reads events from before its time.

use keelway_stream::{Refusal, Start, Subscription};

use crate::rig::*;

/// Sends blocks from `slot` on until `segment` is trimmed, and returns the next slot.
fn trim_away(node: &mut TestNode, segment: u64, mut slot: u64) -> u64 {
    while node.log().segments().start <= segment {
        node.send_blocks([slot]);
        slot += 1;
    }
    slot
}

/// Slot 1 is open, and lies in the oldest segment of a log that is nearly full.
fn with_an_old_open_slot() -> TestNode {
    let mut node = TestNode::new(16 * SEGMENT_BYTES);
    node.send(&block(1).sets[..1]);
    node.send_blocks(2..15);
    node.send(&block(1).sets[1..2]);
    assert_eq!(node.log().segments().start, 0);
    node
}

#[test]
fn a_live_consumer_outlasts_the_trimming_of_an_old_open_slot() {
    let (mut node, mut consumer) = (with_an_old_open_slot(), Consumer::default());
    let mut subscription = Subscription::open(node.log(), &Start::Live).unwrap();
    let end = trim_away(&mut node, 0, 15);
    consumer.take_all(&mut subscription);
    assert!(consumer.ended.remove(&1).unwrap().is_err());
    consumer.assert_has_blocks(15..end);
}

#[test]
fn a_live_consumer_resumes_after_the_trimming_of_an_old_open_slot() {
    let (mut node, mut consumer) = (with_an_old_open_slot(), Consumer::default());
    consumer.take(&node.read(&Start::Live).unwrap()[0]);
    let end = trim_away(&mut node, 0, 15);
    consumer.catch_up(&node);
    assert!(consumer.ended.remove(&1).unwrap().is_err());
    consumer.assert_has_blocks(15..end);
}

#[test]
fn a_live_consumer_is_refused_once_a_new_event_is_trimmed() {
    let mut node = with_an_old_open_slot();
    let mut subscription = Subscription::open(node.log(), &Start::Live).unwrap();
    let newest = node.log().segments().end;
    trim_away(&mut node, newest, 15);
    assert!(matches!(drain(&mut subscription), Err(Refusal::TooOld { .. })));
}

#[test]
fn a_slot_whose_end_is_trimmed_during_the_rereading_still_ends() {
    let mut node = TestNode::with(keelway_log::Options {
        segment_bytes: 2 << 20,
        ..keelway_log::Options::new(CHAIN, 9 << 20)
    });
    let (mut consumer, large) = (Consumer::default(), block_of(1, &[(64, 0); 12]));
    node.send(&large.sets[..1]);
    consumer.catch_up(&node);
    node.restart(keelway_log::SimDisk::wipe);
    node.send(&large.sets);
    while node.log().segments().end < 2 {
        node.restart(|_| {});
        node.send(&block_of(2, &[(64, 0); 40]).sets[1..]);
    }
    node.restart(|_| {});

    // The first batch is full before slot 1 ends.
    let mut subscription = Subscription::open(node.log(), &consumer.start).unwrap();
    subscription.poll().unwrap().unwrap().events.iter().for_each(|event| consumer.take(event));
    assert!(consumer.open[&1].0 > 64);
    trim_away(&mut node, 0, 3);
    subscription.expire_below(2);
    consumer.take_all(&mut subscription);
    assert_eq!(consumer.ended.get(&1), Some(&Err("lost".into())));
}
