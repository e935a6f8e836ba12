//! A move to another log, with a cursor that has forgotten its oldest holes.

use crate::gaps::*;
use crate::rig::*;

/// Every third slot, so that a cursor remembers only the last 96 blocks.
fn sparse_chain() -> Chain {
    Chain::of((1..600).step_by(3))
}

fn add_child(chain: &mut Chain, parent: u64, slot: u64) {
    let block = child_of((parent, chain.0[&parent].sets[1].root), slot, &[(1, 0); 2]);
    chain.0.insert(slot, block);
}

#[test]
fn a_fork_in_the_forgotten_holes_is_not_hidden() {
    let mut chain = sparse_chain();
    let (mut node, mut consumer) = with_slots(&chain, &[1..=590]);
    // A long fork that the first log never had.
    add_child(&mut chain, 10, 11);
    (14..200).step_by(3).for_each(|slot| add_child(&mut chain, slot - 3, slot));
    chain.after_a_wipe(&mut node, 1..=599);
    step_through(&mut consumer, &node);
    assert!((11..200).step_by(3).all(|slot| consumer.maybe_had.contains(&slot)));
    assert!(consumer.ended[&598].is_ok());
}

#[test]
fn an_ancestor_whose_gap_is_forgotten_too_comes_again() {
    let chain = Chain::of((1..1_000).step_by(3));
    let is_missed = |slot: &u64| (10..610).contains(slot) && slot.is_multiple_of(2);
    let had = Vec::from_iter(chain.0.keys().filter(|it| !is_missed(it)).map(|&it| it..=it));
    let (mut node, mut consumer) = with_slots(&chain, &had);
    give_up_below(&mut node, 1_000);
    consumer.catch_up(&node);
    // These mend the chain as far down as the cursor remembers its gaps.
    node.tick(keelway_types::Window::EVERYTHING);
    chain.0.range(34..).filter(|it| is_missed(it.0)).for_each(|(_, it)| node.send(&it.sets));
    consumer.catch_up(&node);
    assert_eq!(consumer.late.len(), 96);

    chain.after_a_wipe(&mut node, 1..=999);
    consumer.catch_up(&node);
    assert!([10, 16, 22, 28].iter().all(|slot| consumer.maybe_had.contains(slot)));
}

#[test]
fn another_version_of_a_remembered_block_does_not_hide_its_parent() {
    let mut chain = sparse_chain();
    let (mut node, mut consumer) = with_slots(&chain, &[1..=599]);
    add_child(&mut chain, 298, 299);
    add_child(&mut chain, 299, 322);
    chain.after_a_wipe(&mut node, 1..=599);
    consumer.catch_up(&node);
    assert!(consumer.maybe_had.contains(&299));
}

/// The chain runs through slots 10 and 13. The consumer has had all below them, and `rivals` come next.
fn before_a_lie(rivals: &[&[(u8, u8)]]) -> (Chain, TestNode, Consumer) {
    let chain = Chain::of((1..1_000).step_by(3));
    let (mut node, mut consumer) = with_slots(&chain, &[1..=7]);
    for shape in rivals {
        node.send(&child_of((7, chain.0[&7].sets[1].root), 13, shape).sets[..1]);
    }
    consumer.catch_up(&node);
    (chain, node, consumer)
}

/// The log goes on waiting for slot 10, while further lies make the cursor fill in the holes under the first.
fn assert_a_move_names_slot_10(
    chain: &Chain,
    mut node: TestNode,
    mut consumer: Consumer,
    lies: u64,
) {
    chain.send(&mut node, 16..=599);
    for slot in (0..lies).map(|lie| 599 - 3 * lie) {
        [2, 3].iter().for_each(|&k| node.send(&block_of(slot, &[(k, 0); 2]).sets[..1]));
    }
    chain.send(&mut node, 600..=999);
    consumer.catch_up(&node);
    assert!(!consumer.ended.contains_key(&10) && consumer.gaps.is_empty());

    chain.after_a_wipe(&mut node, 1..=999);
    consumer.catch_up(&node);
    assert!(consumer.maybe_had.contains(&10) || consumer.ended.contains_key(&10), "{lies} lies");
}

#[test]
fn a_conflict_that_only_the_earlier_log_has_does_not_hide_a_parent() {
    let (abandoned, whole): (&[&[_]], &[&[_]]) = (&[&[(2, 0); 2], &[(3, 0); 2]], &[&[(2, 0)]]);
    for (rivals, lies) in [(abandoned, 1), (abandoned, 40), (whole, 1), (whole, 40)] {
        let (chain, node, consumer) = before_a_lie(rivals);
        assert_a_move_names_slot_10(&chain, node, consumer, lies);
    }
}

#[test]
fn two_versions_that_no_one_log_has_seen_do_not_hide_a_parent() {
    let (chain, mut node, consumer) = before_a_lie(&[&[(2, 0)]]);
    chain.after_a_wipe(&mut node, 1..=7);
    chain.send(&mut node, 13..=13);
    assert_a_move_names_slot_10(&chain, node, consumer, 0);
}

#[test]
fn no_block_of_the_consumers_chain_comes_again_wherever_the_new_log_begins() {
    let chain = Chain::of((1..1_000).step_by(3));
    for first in [1, 301] {
        let (mut node, mut consumer) = with_slots(&chain, &[1..=900]);
        for last in [890, 999] {
            chain.after_a_wipe(&mut node, first..=last);
            consumer.catch_up(&node);
        }
        assert!(consumer.maybe_had.is_empty() && consumer.late.is_empty(), "from {first}");
        assert!(consumer.ended.keys().eq(chain.0.keys()), "from {first}");
    }
}

#[test]
fn a_missed_block_amid_the_consumers_chain_is_the_only_one_that_comes() {
    let chain = Chain::of((1..1_000).step_by(3));
    let (mut node, mut consumer) = with_slots(&chain, &[1..=399, 401..=900]);
    give_up_below(&mut node, 900);
    consumer.catch_up(&node);
    chain.after_a_wipe(&mut node, 1..=999);
    consumer.catch_up(&node);
    let told = consumer.late.iter().chain(&consumer.maybe_had);
    assert_eq!(std::collections::BTreeSet::from_iter(told), [&400].into());
}

#[test]
fn a_true_gap_is_remembered_past_the_next_missed_blocks() {
    // One slot in three is skipped, but for 40 slots around each missed block.
    let is_led = |slot: &u64| !slot.is_multiple_of(3) || (slot + 35) % 300 < 40;
    let chain = Chain::of((1..950).filter(is_led));
    let (mut node, mut consumer) = with_slots(&chain, &[1..=20]);
    for missed in [300, 600, 900] {
        chain.send(&mut node, missed - 279..=missed - 1);
        chain.send(&mut node, missed + 1..=missed + 20);
        give_up_below(&mut node, missed + 20);
        consumer.catch_up(&node);
    }
    chain.after_a_wipe(&mut node, 1..=949);
    consumer.catch_up(&node);
    let (count, lowest) = (consumer.gaps.len(), consumer.gaps.first());
    assert_eq!(consumer.late, [300, 600, 900], "after {count} gaps from {lowest:?} on");
    assert_eq!(count, 3);
}
