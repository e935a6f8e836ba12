//! Which markers count.

use keelway_fragment::alpenglow::{Alpenglow, Edges, Marker, Naming, Parent};
use keelway_fragment::{
    BlockEncoder, BlockPlan, END_OF_BATCH, EncodedSet, Fragment, Shape, SignedSet, Stage, Verifier,
    Workspace, encode_set_with, offset,
};

use crate::support::{leader, put};

const SLOT: u64 = 20;

fn header(slot: u64) -> Vec<u8> {
    Marker::Header(Parent { slot, id: [1; 32] }).to_bytes()
}

fn update(slot: u64) -> Vec<u8> {
    Marker::UpdateParent(Parent { slot, id: [2; 32] }).to_bytes()
}

fn encoder() -> BlockEncoder {
    BlockEncoder::new(BlockPlan {
        chain_version: 7,
        slot: SLOT,
        parent_offset: 1,
        parent_id: [9; 32],
    })
}

fn edges(encoded: &EncodedSet) -> Edges {
    let fragments =
        Vec::from_iter(encoded.fragments.iter().map(|it| Fragment::parse(it, 7).unwrap()));
    let (verifier, workspace) = (&mut Verifier::new(0), &mut Workspace::default());
    Edges::of(
        &SignedSet::of_fragments(&fragments, &leader().public(), verifier, workspace).unwrap(),
    )
}

/// The parent's slot and the void bytes of a block of these sets, each with whether it ends a batch.
fn named(sets: &[(Vec<u8>, bool)]) -> Option<(u64, u32)> {
    let (mut encoder, mut naming) = (encoder(), Naming::default());
    for (bytes, ends_batch) in sets {
        let plan = encoder.plan(Shape::STANDARD, if *ends_batch { END_OF_BATCH } else { 0 });
        let set = encoder.encode(&leader(), &plan, bytes);
        naming.push(plan.key.index, &set.root, bytes.len() as u32, edges(&set));
    }
    naming.finish().map(|(slot, ids)| (slot, ids.void_bytes))
}

#[test]
fn only_the_first_update_that_begins_a_later_batch_moves_the_parent() {
    let (head, entries) = ((header(19), true), vec![5; 100]);
    assert_eq!(named(&[head.clone(), (update(17), true), (update(15), true)]), Some((17, 54)));
    // A transaction holds the marker's bytes.
    assert_eq!(named(&[head.clone(), (entries.clone(), false), (update(17), true)]), Some((19, 0)));
    assert_eq!(named(&[head.clone(), (update(17)[..53].into(), true)]), Some((19, 0)));
    assert_eq!(named(&[head, (update(SLOT), true), (header(17), true)]), Some((19, 0)));
    assert_eq!(named(&[(entries, true), (header(19), true)]), None);
    assert_eq!(named(&[(header(SLOT), true)]), None);
    assert_eq!(named(&[(update(17), true)]), None);
}

/// Bug 10440. Solana replays such a block from its marker on, whatever came before.
#[test]
fn an_update_names_the_parent_of_a_block_without_a_header() {
    assert_eq!(
        named(&[(vec![5; 100], true), (header(19), true), (update(17), true)]),
        Some((17, 154))
    );
    assert_eq!(named(&[(header(SLOT), true), (update(17), true)]), Some((17, 54)));
}

/// Bug 10440. Solana does not see it, and goes by a later one.
#[test]
fn a_marker_that_is_split_between_two_fragments_is_none() {
    let (plan, marker) = (encoder().plan(Shape::STANDARD, END_OF_BATCH), update(17));
    let mut bytes = marker[..20].to_vec();
    bytes.resize(Shape::STANDARD.fragment_capacity(false), 0);
    bytes.extend(&marker[20..]);
    let split = encode_set_with(&leader(), &plan, &bytes, |stage, position, fragment| {
        if matches!((stage, position), (Stage::BeforeCoding, 0)) {
            put(fragment, offset::SIZE, &(offset::PAYLOAD as u16 + 20).to_le_bytes());
        }
    });
    assert_eq!(edges(&split), edges(&encoder().encode(&leader(), &plan, &[5; 100])));
}

#[test]
fn a_chained_root_stands_for_the_parent_only_while_nothing_speaks_against_it() {
    let [named, chained, root, other] = [1, 2, 3, 4].map(|byte| [byte; 32]);
    let ids = Alpenglow { id: [0; 32], parent_id: named, void_below: 0, void_bytes: 0 };
    assert_eq!(ids.parent_root(chained, None), chained);
    assert_eq!(ids.parent_root(chained, Some((root, Some(named)))), root);
    assert_eq!(ids.parent_root(chained, Some((chained, Some(other)))), named);
    assert_eq!(Alpenglow { void_below: 64, ..ids }.parent_root(chained, None), named);
}
