//! Holds `docs/leader-vectors.json` to the encoder. Set `KEELWAY_WRITE_VECTORS` to write it anew.

use std::path::Path;

use keelway_fragment::{BlockEncoder, BlockPlan, EncodedSet, Keypair, Shape};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

const SEED: [u8; 32] = [7; 32];

/// Larger sets are given by their hashes alone.
const MOST_FRAGMENTS_IN_FULL: usize = 5;

fn set_of(set: &EncodedSet, shape: Shape) -> Value {
    let hashes = set.fragments.iter().map(|bytes| hex::encode(Sha256::digest(bytes)));
    let in_full = set.fragments.iter().filter(|_| shape.total() <= MOST_FRAGMENTS_IN_FULL);
    json!({
        "root": hex::encode(set.root),
        "signature": hex::encode(&set.fragments[0][..64]),
        "fragment_sha256": Vec::from_iter(hashes),
        "fragments": Vec::from_iter(in_full.map(hex::encode)),
    })
}

fn block_of(slot: u64, (k, m): (u8, u8), bytes: usize) -> Value {
    let (shape, block) = (Shape { k, m }, Vec::from_iter((0..bytes).map(|at| (at % 251) as u8)));
    let plan = BlockPlan { chain_version: 4242, slot, parent_offset: 2, parent_id: [9; 32] };
    let sets =
        Vec::from_iter(BlockEncoder::new(plan).finish(&Keypair::from_seed(SEED), shape, &block));
    json!({
        "slot": slot,
        "chain_version": plan.chain_version,
        "parent_offset": plan.parent_offset,
        "parent_id": hex::encode(plan.parent_id),
        "k": k,
        "m": m,
        "block_bytes": bytes,
        "id": sets.last().map(|set| hex::encode(set.root)),
        "sets": Vec::from_iter(sets.iter().map(|set| set_of(set, shape))),
    })
}

#[test]
fn the_published_vectors_are_what_the_encoder_makes() {
    let made = json!({
        "seed": hex::encode(SEED),
        "leader": Keypair::from_seed(SEED).public().to_string(),
        "blocks": [block_of(10, (1, 1), 5), block_of(11, (3, 2), 4000), block_of(12, (32, 32), 40_000)],
    });
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/leader-vectors.json");
    if std::env::var_os("KEELWAY_WRITE_VECTORS").is_some() {
        std::fs::write(&path, format!("{made:#}\n")).unwrap();
    }
    assert!(made == serde_json::from_slice::<Value>(&std::fs::read(path).unwrap()).unwrap());
}
