//! Which markers count.

use keelway_fragment::alpenglow::{Alpenglow, Edges, Marker, Naming, Parent};
use keelway_fragment::{
    BlockEncoder, BlockPlan, END_OF_BATCH, Fragment, Keypair, Shape, SignedSet, Verifier, Workspace,
};

const SLOT: u64 = 20;

fn header(slot: u64) -> Vec<u8> {
    Marker::Header(Parent { slot, id: [1; 32] }).to_bytes()
}

fn update(slot: u64) -> Vec<u8> {
    Marker::UpdateParent(Parent { slot, id: [2; 32] }).to_bytes()
}

/// The parent's slot and the void bytes of a block of these sets, each with whether it ends a batch.
fn named(sets: &[(Vec<u8>, bool)]) -> Option<(u64, u32)> {
    let (leader, mut naming) = (Keypair::from_seed([1; 32]), Naming::default());
    let plan = BlockPlan { chain_version: 7, slot: SLOT, parent_offset: 1, parent_id: [9; 32] };
    let mut encoder = BlockEncoder::new(plan);
    for (bytes, ends_batch) in sets {
        let plan = encoder.plan(Shape::STANDARD, if *ends_batch { END_OF_BATCH } else { 0 });
        let encoded = encoder.encode(&leader, &plan, bytes);
        let fragments =
            Vec::from_iter(encoded.fragments.iter().map(|it| Fragment::parse(it, 7).unwrap()));
        let set = SignedSet::of_fragments(
            &fragments,
            &leader.public(),
            &mut Verifier::new(0),
            &mut Workspace::default(),
        )
        .unwrap();
        naming.push(plan.key.index, set.root(), bytes.len() as u32, Edges::of(&set));
    }
    naming.finish().map(|(slot, ids)| (slot, ids.void_bytes))
}

#[test]
fn only_the_first_update_that_begins_a_batch_after_a_header_moves_the_parent() {
    let (head, entries) = ((header(19), true), vec![5; 100]);
    assert_eq!(named(&[head.clone(), (update(17), true), (update(15), true)]), Some((17, 54)));
    // A transaction holds the marker's bytes.
    assert_eq!(named(&[head.clone(), (entries.clone(), false), (update(17), true)]), Some((19, 0)));
    assert_eq!(named(&[head.clone(), (update(17)[..53].into(), true)]), Some((19, 0)));
    assert_eq!(named(&[head, (update(SLOT), true), (header(17), true)]), Some((19, 0)));
    assert_eq!(named(&[(entries, true), (header(19), true), (update(17), true)]), None);
    assert_eq!(named(&[(header(SLOT), true)]), None);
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
