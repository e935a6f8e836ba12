//! The rules that a fetch applies between sets, and what it takes from a peer's answer.

use bytes::Bytes;
use keelway_fragment::{
    BlockEncoder, BlockPlan, END_OF_BLOCK, Keypair, PartialSet, SetPlan, Shape, SignedSet,
    Workspace,
};
use keelway_transfer::fetch::{BlockCheck, proven_sets};
use keelway_types::MAX_SETS_PER_SLOT;

const SHAPE: Shape = Shape { k: 1, m: 1 };

fn leader() -> Keypair {
    Keypair::from_seed([1; 32])
}

/// A block of slot 9, last set first. `lie` may change each set, by number, before it is signed.
fn block(sets: usize, lie: impl Fn(usize, &mut SetPlan)) -> Vec<SignedSet> {
    let plan = BlockPlan { chain_version: 7, slot: 9, parent_offset: 2, parent_id: [3; 32] };
    let (mut encoder, leader, mut workspace) =
        (BlockEncoder::new(plan), leader(), Workspace::default());
    let mut block = Vec::new();
    for number in 0..sets {
        let mut plan = encoder.plan(SHAPE, if number + 1 == sets { END_OF_BLOCK } else { 0 });
        lie(number, &mut plan);
        let set = encoder.encode(&leader, &plan, b"bytes");
        let parity =
            keelway_fragment::Fragment::parse(&set.fragments[1], plan.chain_version).unwrap();
        let parity = keelway_fragment::Authentic::check(parity, &leader.public()).unwrap();
        block.push(PartialSet::new(parity).recover(&mut workspace).unwrap());
    }
    block.reverse();
    block
}

fn passes(sets: &[SignedSet]) -> bool {
    let mut check = BlockCheck::new(7, 9, *sets[0].root());
    let is_whole = sets.iter().all(|set| check.add(set));
    assert_eq!(check.wanted_root(), None, "nobody need be asked any more");
    assert_eq!(check.parent(), is_whole.then_some((7, [3; 32])));
    is_whole
}

#[test]
fn one_set_that_breaks_any_rule_spoils_the_block() {
    assert!(passes(&block(4, |_, _| {})));
    let lies: [fn(&mut SetPlan); 7] = [
        |plan| plan.key.index += 1,
        |plan| plan.key.index -= 1,
        |plan| plan.coding.first_parity -= 1,
        |plan| plan.parent_offset += 1,
        |plan| plan.last_flags ^= END_OF_BLOCK,
        |plan| plan.key.slot += 1,
        |plan| plan.chain_version += 1,
    ];
    for (row, lie) in lies.into_iter().enumerate() {
        for liar in [2, 3] {
            let sets = block(4, |number, plan| {
                if number == liar {
                    lie(plan)
                }
            });
            assert!(!passes(&sets), "lie {row} in set {liar}");
        }
    }
}

#[test]
fn a_block_has_no_more_sets_than_a_slot_may() {
    assert!(passes(&block(MAX_SETS_PER_SLOT, |_, _| {})));
    assert!(!passes(&block(MAX_SETS_PER_SLOT + 1, |_, _| {})));
}

#[test]
fn no_changed_byte_of_an_answer_changes_a_proven_set() {
    let sets = block(2, |_, _| {});
    let (images, id) = (Vec::from_iter(sets.iter().map(|set| set.image())), *sets[0].root());
    let (leader, other) = (leader().public(), Keypair::from_seed([2; 32]).public());
    assert_eq!(proven_sets(images.clone(), id, leader).collect::<Vec<_>>(), sets);
    assert_eq!(proven_sets(images.clone(), id, other).count(), 0);
    assert_eq!(proven_sets(images[1..].to_vec(), id, leader).count(), 0);
    for at in 0..images[0].len() {
        for change in 1..=u8::MAX {
            let mut image = images[0].to_vec();
            image[at] ^= change;
            assert_eq!(sets[0].checksum().restore(image.clone().into()), None);
            let answer = vec![Bytes::from(image), images[1].clone()];
            assert_eq!(proven_sets(answer, id, leader).count(), 0, "byte {at}");
        }
    }
}
