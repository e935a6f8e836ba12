//! The proof checker. Fragments of honest blocks, in any mix and however spoiled, must prove nothing.
#![no_main]

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use keelway_fragment::{BlockEncoder, BlockPlan, EncodedSet, Shape};
use keelway_fuzz::{AnySet, CHAIN, LEADER, SCHEDULE, SLOTS};
use keelway_types::{ConflictKind, decode_fragments, verify_proof};

static HONEST: LazyLock<Vec<EncodedSet>> = LazyLock::new(|| {
    let mut sets: Vec<EncodedSet> = Vec::new();
    for slot in 0..SLOTS {
        let parent_id = sets.last().map_or([0; 32], |set| set.root);
        let parent_offset = slot.min(1).into();
        let plan = BlockPlan { chain_version: CHAIN, slot: slot.into(), parent_offset, parent_id };
        sets.extend(BlockEncoder::new(plan).finish(
            &*LEADER,
            Shape { k: slot + 1, m: 3 },
            &[1; 5_000],
        ));
    }
    sets
});

/// A set, a position, and perhaps a byte to change.
type Pick = (u8, u8, Option<(u16, u8)>);

#[derive(Arbitrary, Debug)]
struct Input {
    kind: u8,
    slot: u8,
    /// With any of these the proof may hold, and must only not panic.
    lies: Vec<AnySet>,
    picks: Vec<Pick>,
    blob: Vec<u8>,
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let lies: Vec<_> = input.lies.iter().take(3).map(|lie| lie.sign(&HONEST)).collect();
    let sets = if lies.is_empty() { &*HONEST } else { &lies };
    let pick = |&(set, position, spoil): &Pick| {
        let fragments = &sets[usize::from(set) % sets.len()].fragments;
        let mut fragment = fragments[usize::from(position) % fragments.len()].clone();
        spoil.inspect(|&(at, bits)| fragment[usize::from(at) % 1203] ^= bits);
        fragment
    };
    let mut proof: Vec<_> = input.picks.iter().take(12).map(pick).collect();
    proof.extend(decode_fragments(&input.blob).unwrap_or_default());
    let kind = ConflictKind::ALL[usize::from(input.kind) % ConflictKind::ALL.len()];
    let verdict = verify_proof(kind, (input.slot % SLOTS).into(), &proof, &SCHEDULE, CHAIN);
    assert!(verdict.is_err() || !lies.is_empty(), "an honest leader was convicted of {kind}");
});
