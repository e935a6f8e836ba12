//! A leader and a receiver, each in a few lines.

use keelway_fragment::*;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const CHAIN: u16 = 4242;

pub fn rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

pub fn leader() -> Keypair {
    Keypair::from_seed([7; 32])
}

pub fn plan(k: u8, m: u8) -> SetPlan {
    SetPlan {
        chain_version: CHAIN,
        key: SetKey { slot: 100, index: 200 },
        coding: Coding { shape: Shape { k, m }, first_parity: 300 },
        parent_offset: 2,
        chained_root: [9; 32],
        last_flags: 0,
        resigned: false,
    }
}

pub fn random_bytes(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    rng(len as u64).fill_bytes(&mut bytes);
    bytes
}

pub fn full_payload(plan: &SetPlan) -> Vec<u8> {
    random_bytes(plan.coding.shape.capacity(plan.resigned))
}

pub fn honest(plan: &SetPlan) -> EncodedSet {
    encode_set(&leader(), plan, &full_payload(plan))
}

pub fn parse(packet: &[u8]) -> Fragment<'_> {
    Fragment::parse(packet, CHAIN).unwrap()
}

pub fn authentic(packet: &[u8]) -> Authentic<'_> {
    Authentic::check(parse(packet), &leader().public()).unwrap()
}

/// Offers these positions in order. The error is the first proof of a bad set.
pub fn gather(
    set: &EncodedSet,
    positions: impl IntoIterator<Item = u8>,
) -> Result<PartialSet, Vec<FragmentBuf>> {
    let fragments: Vec<_> =
        positions.into_iter().map(|at| parse(&set.fragments[usize::from(at)])).collect();
    let mut partial = PartialSet::new(authentic(fragments[0].bytes()));
    let (mut hashed, mut rooted) = (Vec::new(), Vec::new());
    hash_leaves(&fragments, &mut hashed);
    climb_related(&hashed, &mut rooted);
    for (fragment, copied) in hashed.iter().zip(Copied::each(rooted.iter())).skip(1) {
        let alone = partial.clone().offer(Copied::new(&fragment.climb()));
        let offer = partial.offer(copied);
        assert_eq!(alone, offer);
        match offer {
            Offer::Added => {}
            Offer::Inconsistent(proof) => return Err(proof),
            other => panic!("{other:?} for {fragment:?}"),
        }
    }
    Ok(partial)
}

pub fn convinces(proof: &[impl AsRef<[u8]>]) -> bool {
    shows_bad_set(&proof.iter().map(|packet| authentic(packet.as_ref())).collect::<Vec<_>>())
}

pub fn put(bytes: &mut [u8], at: usize, value: &[u8]) {
    bytes[at..at + value.len()].copy_from_slice(value);
}
