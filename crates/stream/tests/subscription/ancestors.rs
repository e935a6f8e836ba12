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
fn only_the_forgotten_blocks_outside_the_consumers_chain_come_again() {
    let mut chain = sparse_chain();
    let (mut node, mut consumer) = with_slots(&chain, &[1..=590]);
    // A long fork that the first log never had.
    add_child(&mut chain, 10, 11);
    (14..200).step_by(3).for_each(|slot| add_child(&mut chain, slot - 3, slot));
    chain.after_a_wipe(&mut node, 1..=599);
    step_through(&mut consumer, &node);
    assert_eq!(consumer.maybe_had, Vec::from_iter((11..200).step_by(3)));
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
    assert!(consumer.maybe_had.contains(&299) && !consumer.maybe_had.contains(&322));
}
