//! Each consumer's own gaps: for the slots that it is owed and that its log will never give.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use keelway_log::SimDisk;
use keelway_stream::{Start, Subscription};
use keelway_types::Window;

use crate::rig::*;

/// Blocks of two sets, each the child of the one before.
pub struct Chain(pub BTreeMap<u64, TestBlock>);

impl Chain {
    pub fn of(slots: impl IntoIterator<Item = u64>) -> Self {
        let mut parent = (0, [0; 32]);
        let link = |slot| {
            let block = child_of(parent, slot, &[(1, 0); 2]);
            parent = (slot, block.sets[1].root);
            (slot, block)
        };
        Self(slots.into_iter().map(link).collect())
    }

    pub fn send(&self, node: &mut TestNode, slots: RangeInclusive<u64>) {
        self.0.range(slots).for_each(|(_, block)| node.send(&block.sets));
    }

    /// A new log that has these slots, and has given up on all before them.
    pub fn after_a_wipe(&self, node: &mut TestNode, slots: RangeInclusive<u64>) {
        node.restart(SimDisk::wipe);
        self.send(node, slots.clone());
        give_up_below(node, *slots.start());
    }
}

pub fn give_up_below(node: &mut TestNode, first: u64) {
    node.tick(Window { first, gap_below: first, ..Window::EVERYTHING });
}

/// Resumes from its cursor after every event.
pub fn step_through(consumer: &mut Consumer, node: &TestNode) {
    while let Some(event) = node.read(&consumer.start).unwrap().first() {
        consumer.take(event);
    }
}

pub fn with_slots(chain: &Chain, slots: &[RangeInclusive<u64>]) -> (TestNode, Consumer) {
    let (mut node, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::default());
    slots.iter().for_each(|slots| chain.send(&mut node, slots.clone()));
    consumer.catch_up(&node);
    (node, consumer)
}

#[test]
fn a_wiped_log_names_what_it_skips_and_those_blocks_come_late() {
    let chain = Chain::of(1..40);
    let (mut node, mut consumer) = with_slots(&chain, &[1..=9]);
    node.send(&chain.0[&12].sets[..1]);
    consumer.catch_up(&node);
    chain.after_a_wipe(&mut node, 30..=35);
    step_through(&mut consumer, &node);
    assert_eq!(consumer.gaps, [10..=11, 13..=29]);
    assert_eq!(consumer.ended[&12], Err("lost".into()));

    // The same log after all, and then another that has every slot.
    chain.send(&mut node, 25..=26);
    step_through(&mut consumer, &node);
    chain.after_a_wipe(&mut node, 1..=39);
    step_through(&mut consumer, &node);
    assert!(consumer.ended.into_keys().eq((1..=9).chain([12]).chain(30..=39)));
    assert!(consumer.late.into_iter().eq((25..=26).chain(10..=24).chain(27..=29)));
}

#[test]
fn a_start_slot_older_than_the_log_gets_a_gap_first_and_no_other_start_gets_one() {
    let (chain, mut node) = (Chain::of(1..40), TestNode::new(ROOMY_BYTES));
    chain.after_a_wipe(&mut node, 30..=35);
    let gaps_from = |start| {
        let mut consumer = Consumer { start, ..Consumer::default() };
        node.read(&consumer.start).unwrap().iter().take(1).for_each(|first| consumer.take(first));
        let gaps = consumer.gaps.clone();
        consumer.catch_up(&node);
        assert_eq!(gaps, consumer.gaps);
        gaps
    };
    assert_eq!([Start::Slot(0), Start::Slot(29)].map(gaps_from), [[0..=29], [29..=29]]);
    assert_eq!([Start::Slot(30), Start::Oldest, Start::Live].map(gaps_from), [[], [], []]);
}

#[test]
fn an_open_subscription_gets_its_gap_when_the_log_gives_up_and_no_sooner() {
    let (chain, mut node) = (Chain::of(1..40), TestNode::new(ROOMY_BYTES));
    let mut consumer = Consumer::default();
    let mut subscription = Subscription::open(node.log(), &Start::Slot(20)).unwrap();
    let mut gaps = || {
        drain(&mut subscription).unwrap().iter().for_each(|event| consumer.take(event));
        consumer.gaps.clone()
    };
    chain.send(&mut node, 30..=35);
    assert_eq!(gaps(), []);
    chain.send(&mut node, 27..=29);
    give_up_below(&mut node, 27);
    assert_eq!(gaps(), [20..=26]);
}

#[test]
fn skipped_slots_are_no_gap_while_the_chain_is_whole() {
    let chain = Chain::of((1..40).filter(|slot| slot % 4 != 0));
    let (mut node, mut consumer) = with_slots(&chain, &[1..=30]);
    chain.after_a_wipe(&mut node, 27..=39);
    step_through(&mut consumer, &node);
    assert_eq!((consumer.gaps.len(), consumer.ended.len()), (0, chain.0.len()));
}

#[test]
fn a_slot_that_the_old_log_still_waited_for_is_named_however_many_holes_came_since() {
    let chain = Chain::of((1..600).step_by(2));
    let (mut node, mut consumer) = with_slots(&chain, &[1..=9, 21..=501]);
    chain.after_a_wipe(&mut node, 502..=511);
    step_through(&mut consumer, &node);
    assert_eq!(consumer.gaps, [10..=19]);
}

#[test]
fn a_hole_below_an_abandoned_slot_is_named() {
    let chain = Chain::of(1..20);
    let (mut node, mut consumer) = with_slots(&chain, &[1..=4, 8..=12]);
    node.send(&chain.0[&7].sets[1..]);
    node.tick(Window { expire_below: 8, ..Window::EVERYTHING });
    consumer.catch_up(&node);
    assert!(consumer.gaps.is_empty() && consumer.ended[&7].is_err());
    chain.after_a_wipe(&mut node, 11..=15);
    step_through(&mut consumer, &node);
    assert_eq!(consumer.gaps, [5..=6]);
}

#[test]
fn a_rolled_back_logs_gap_leaves_out_what_the_consumer_has() {
    let chain = Chain::of(1..40);
    let (mut node, mut consumer) = with_slots(&chain, &[1..=5]);
    let copy = node.disk.snapshot();
    [6..=10, 14..=15].into_iter().for_each(|slots| chain.send(&mut node, slots));
    node.send(&chain.0[&20].sets[..1]);
    consumer.catch_up(&node);

    node.restart(|disk| disk.rollback(&copy));
    chain.send(&mut node, 30..=31);
    give_up_below(&mut node, 30);
    let mut newcomer = Consumer::default();
    newcomer.catch_up(&node);
    step_through(&mut consumer, &node);
    assert_eq!(newcomer.gaps, [6..=29]);
    assert_eq!(consumer.gaps, [11..=13, 16..=19, 21..=29]);

    chain.after_a_wipe(&mut node, 1..=32);
    newcomer.catch_up(&node);
    assert!(newcomer.ended.into_keys().eq((1..=5).chain(30..=32)));
}

#[test]
fn a_parent_that_only_the_old_log_named_is_a_gap_once_it_leaves_the_window() {
    let chain = Chain::of(1..20);
    let (mut node, mut consumer) = with_slots(&chain, &[1..=4, 7..=7]);
    chain.after_a_wipe(&mut node, 3..=4);
    let mut subscription = Subscription::open(node.log(), &consumer.start).unwrap();
    subscription.expire_below(6);
    assert_eq!(drain(&mut subscription).unwrap(), []);
    subscription.expire_below(7);
    drain(&mut subscription).unwrap().iter().for_each(|event| consumer.take(event));
    assert_eq!(consumer.gaps, [5..=6]);
}

#[test]
fn a_parent_that_only_the_old_log_named_hides_no_hole_by_expiring_in_the_new_one() {
    let chain = Chain::of(1..20);
    let (mut node, mut consumer) = with_slots(&chain, &[1..=4, 8..=8]);
    chain.after_a_wipe(&mut node, 3..=4);
    node.send(&chain.0[&7].sets[1..]);
    node.tick(Window { expire_below: 8, ..Window::EVERYTHING });
    let mut subscription = Subscription::open(node.log(), &consumer.start).unwrap();
    drain(&mut subscription).unwrap().iter().for_each(|event| consumer.take(event));
    assert!(consumer.gaps.is_empty() && consumer.ended[&7].is_err());
    subscription.expire_below(8);
    drain(&mut subscription).unwrap().iter().for_each(|event| consumer.take(event));
    assert_eq!(consumer.gaps, [5..=6]);
}

#[test]
fn a_block_of_another_fork_hides_no_hole_below_an_abandoned_slot() {
    let chain = Chain::of((1..=9).chain([13, 14, 16, 17]));
    let (mut node, mut consumer) = with_slots(&chain, &[1..=13]);
    node.send(&child_of((12, [7; 32]), 15, &[(1, 0); 2]).sets[..1]);
    node.expire_below(16);
    consumer.catch_up(&node);
    chain.send(&mut node, 14..=14);
    consumer.catch_up(&node);
    chain.after_a_wipe(&mut node, 16..=17);
    step_through(&mut consumer, &node);
    assert_eq!(consumer.gaps, [10..=12]);
}

#[test]
fn a_version_with_a_false_parent_hides_no_hole_from_a_consumer_whose_log_is_wiped() {
    let (true_chain, seen) = (Chain::of([1, 2, 4, 5, 6]), Chain::of([1, 3, 4]));
    let (mut node, mut consumer) = with_slots(&seen, &[1..=4]);
    true_chain.send(&mut node, 5..=5);
    consumer.catch_up(&node);
    true_chain.after_a_wipe(&mut node, 6..=6);
    step_through(&mut consumer, &node);
    assert_eq!(consumer.gaps, [2..=2]);
}

#[test]
fn a_block_that_comes_under_the_floor_is_given_whole() {
    let chain = Chain::of(1..=9);
    let (mut node, mut consumer) = with_slots(&chain, &[9..=9]);
    give_up_below(&mut node, 9);
    chain.send(&mut node, 7..=7);
    step_through(&mut consumer, &node);
    assert!(consumer.gaps.is_empty());
    chain.send(&mut node, 8..=8);
    step_through(&mut consumer, &node);
    assert!((7..=9).all(|slot| consumer.ended[&slot] == Ok(chain.0[&slot].bytes.clone())));
}

/// Every other slot is skipped, so the cursor has to forget its oldest holes.
#[test]
fn a_parent_is_named_on_another_log_though_the_cursor_had_to_forget_holes() {
    let chain = Chain::of((1..=3).chain((4..400).step_by(2)).chain([399]));
    let (mut node, mut consumer) = with_slots(&chain, &[1..=1, 4..=399, 3..=3]);
    chain.after_a_wipe(&mut node, 399..=399);
    step_through(&mut consumer, &node);
    assert_eq!(consumer.gaps, [2..=2]);
}

#[test]
fn a_parent_in_a_hole_that_the_cursor_has_forgotten_is_named_on_another_log() {
    let chain = Chain::of((1..400).step_by(2).chain([400]));
    let (mut node, mut consumer) = with_slots(&chain, &[1..=400]);
    node.send(&child_of((4, [7; 32]), 401, &[(1, 0)]).sets);
    consumer.catch_up(&node);
    chain.after_a_wipe(&mut node, 400..=400);
    step_through(&mut consumer, &node);
    assert_eq!((consumer.gaps, consumer.doubts), (vec![], vec![4..=4]));
}

#[test]
fn no_missing_parent_is_forgotten_however_many_there_are() {
    let chain = Chain::of(1..=599);
    let odd = Vec::from_iter((1..=599).step_by(2).map(|slot| slot..=slot));
    let (mut node, consumer) = with_slots(&chain, &odd);
    chain.after_a_wipe(&mut node, 599..=599);
    let events = node.read(&consumer.start).unwrap();
    let gaps = events.into_iter().filter_map(|event| match event.kind {
        Some(keelway_stream::Kind::Gap(gap)) => Some(gap.first_slot..=gap.last_slot),
        _ => None,
    });
    let (missed, had): (Vec<_>, Vec<_>) = gaps.flatten().partition(|slot| slot % 2 == 0);
    assert_eq!(missed, Vec::from_iter((2..599).step_by(2)));
    assert!(had.iter().all(|&slot| slot < 599 - 2 * (128 + 95)), "it remembers these: {had:?}");
}

#[test]
fn the_parent_of_a_filled_block_is_named_though_the_log_never_saw_that_block() {
    let chain = Chain::of([1, 3, 4]);
    let (mut node, mut consumer) = with_slots(&chain, &[1..=1]);
    node.send(&chain.0[&3].sets[1..]);
    node.expire_below(4);
    consumer.catch_up(&node);
    for filled in [None, Some((3, Some(2)))] {
        assert_eq!(consumer.gaps, []);
        let mut subscription = Subscription::open(node.log(), &consumer.start).unwrap();
        filled.inspect(|&(slot, parent)| subscription.note_filled(slot, parent));
        subscription.note_filled(u64::MAX, Some(u64::MAX));
        subscription.expire_below(4);
        drain(&mut subscription).unwrap().iter().for_each(|event| consumer.take(event));
    }
    assert_eq!(consumer.gaps, [2..=2]);
}

/// It has blocks 1 to 4, 8 and 9, and its log was still waiting for block 7.
#[test]
fn a_cursor_of_version_0_4_0_is_still_owed_its_missing_parent() {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
    let place = [7, 99, 13, 0, 0, 0, 0];
    let (closed, ended, conflicts) = ([0], [2, 1, 3, 4, 1], [0]);
    let (owed, blockless) = ([1, 1, 1, 7, 0, 0, 0], [0; 4]);
    let mut bytes = [&place[..], &closed, &ended, &conflicts, &owed, &blockless].concat();
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    let start = Start::Cursor(format!("k1.{}", BASE64_URL_SAFE_NO_PAD.encode(bytes)));
    let (mut node, mut consumer) =
        (TestNode::new(ROOMY_BYTES), Consumer { start, ..Consumer::default() });
    Chain::of(1..=11).after_a_wipe(&mut node, 9..=11);
    step_through(&mut consumer, &node);
    assert_eq!(
        (consumer.gaps, Vec::from_iter(consumer.ended.into_keys())),
        (vec![5..=7], vec![10, 11])
    );
}

#[test]
fn a_parent_that_only_the_old_log_named_is_a_gap_after_a_window_though_a_root_holds_its_slot() {
    let chain = Chain::of(1..20);
    let (mut node, mut consumer) = with_slots(&chain, &[1..=4, 7..=7]);
    chain.after_a_wipe(&mut node, 3..=4);
    let mut subscription = Subscription::open(node.log(), &consumer.start).unwrap();
    // At 70 s, repair is fetching slot 6.
    for (owed_below, seconds) in [(8, 10), (8, 69), (6, 70), (8, 71), (8, 130), (8, 190)] {
        assert_eq!(consumer.gaps, []);
        let [waited, patience] = [seconds, 60].map(std::time::Duration::from_secs);
        subscription.run_parent_timer(
            Window { owed_below, waited, patience, ..Window::around(1_000) }.into(),
        );
        drain(&mut subscription).unwrap().iter().for_each(|event| consumer.take(event));
    }
    assert_eq!(consumer.gaps, [5..=6]);
}

#[test]
fn such_a_parent_is_a_gap_also_for_a_consumer_that_subscribes_again_and_again() {
    let chain = Chain::of(1..20);
    let (mut node, mut consumer) = with_slots(&chain, &[1..=4, 7..=7]);
    chain.after_a_wipe(&mut node, 3..=4);
    for step in 0..=6 {
        assert_eq!(consumer.gaps, []);
        let mut subscription = Subscription::open(node.log(), &consumer.start).unwrap();
        let [waited, patience] = [100 + 10 * step, 60].map(std::time::Duration::from_secs);
        let owed_below = 8 + 25 * step;
        subscription.run_parent_timer(
            Window { owed_below, waited, patience, ..Window::around(1_000) }.into(),
        );
        while let Some(batch) = subscription.poll().unwrap() {
            batch.events.iter().for_each(|event| consumer.take(event));
            consumer.start = Start::Cursor(batch.cursor);
        }
    }
    assert_eq!(consumer.gaps, [5..=6]);
}

#[test]
fn subscribing_again_does_not_put_that_gap_off_while_the_tip_stands_still() {
    let chain = Chain::of(1..20);
    let (mut node, mut consumer) = with_slots(&chain, &[1..=4, 7..=7]);
    chain.after_a_wipe(&mut node, 3..=4);
    for step in 0..=6 {
        assert_eq!(consumer.gaps, []);
        let mut subscription = Subscription::open(node.log(), &consumer.start).unwrap();
        let [waited, patience] = [100 + 10 * step, 60].map(std::time::Duration::from_secs);
        let owed_below = 8;
        subscription.run_parent_timer(
            Window { owed_below, waited, patience, ..Window::around(1_000) }.into(),
        );
        consumer.take_all(&mut subscription);
        consumer.start = Start::Cursor(subscription.cursor());
    }
    assert_eq!(consumer.gaps, [5..=6]);
}

#[test]
fn a_parent_that_is_named_by_zeros_in_mid_chain_is_owed_after_a_wipe() {
    let mut chain = Chain::of(1..40);
    chain.0.insert(11, child_of((10, [0; 32]), 11, &[(1, 0); 2]));
    let (mut node, mut consumer) = with_slots(&chain, &[1..=9, 11..=11]);
    chain.after_a_wipe(&mut node, 12..=15);
    step_through(&mut consumer, &node);
    assert_eq!(consumer.gaps, [10..=10]);
}
