//! The wire format, written from its description: makes sets, and finds a fragment's root.

use std::sync::LazyLock;

use bytes::Bytes;
use ed25519_dalek::{Signer, SigningKey};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use reed_solomon_erasure::galois_8::ReedSolomon;
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::Xxh3;

use crate::record::SignedSet;

pub type Root = [u8; 32];

pub const CHAIN_VERSION: u16 = 7117;
const DATA_BYTES: usize = 1203;
const PARITY_BYTES: usize = 1228;
const DATA_HEADER: usize = 88;
const PARITY_HEADER: usize = 89;

/// All that a leader decides about a set, but its bytes and its chained root.
#[derive(Clone, Copy)]
pub struct Draft {
    pub slot: u64,
    pub start: u32,
    pub k: usize,
    pub m: usize,
    pub first_parity: u32,
    pub parent_offset: u16,
    pub resigned: bool,
    pub ends_block: bool,
    /// Some fragments are only partly filled.
    pub ragged: bool,
    /// One parity byte is wrong, under a valid signature.
    pub spoiled: bool,
}

/// A set with its parity, which does not depend on the chained root.
pub struct Coded {
    draft: Draft,
    fragments: Vec<Vec<u8>>,
    /// Each leaf's hash as far as the chained root, which leaves little to do in chain order.
    leaves: Vec<Sha256>,
    truth: SignedSet,
}

impl Draft {
    fn height(&self) -> usize {
        (self.k + self.m).next_power_of_two().trailing_zeros() as usize
    }

    fn blank(&self, position: usize) -> Vec<u8> {
        let (length, variant, index) = match position.checked_sub(self.k) {
            None => (DATA_BYTES, [0x90, 0xB0], self.start + position as u32),
            Some(j) => (PARITY_BYTES, [0x60, 0x70], self.first_parity + j as u32),
        };
        let mut bytes = vec![0; length];
        bytes[64] = variant[usize::from(self.resigned)] + self.height() as u8;
        bytes[65..73].copy_from_slice(&self.slot.to_le_bytes());
        bytes[73..77].copy_from_slice(&index.to_le_bytes());
        bytes[77..79].copy_from_slice(&CHAIN_VERSION.to_le_bytes());
        bytes[79..83].copy_from_slice(&self.start.to_le_bytes());
        match position.checked_sub(self.k) {
            None => put_u16(&mut bytes, 83, self.parent_offset.into()),
            Some(j) => {
                put_u16(&mut bytes, 83, self.k);
                put_u16(&mut bytes, 85, self.m);
                put_u16(&mut bytes, 87, j);
            }
        }
        bytes
    }

    /// Fills the set with random block bytes and computes its parity.
    pub fn code(self, seed: u64) -> Coded {
        static USUAL: LazyLock<ReedSolomon> = LazyLock::new(|| coder(32, 32));
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut fragments: Vec<_> = (0..self.k + self.m).map(|at| self.blank(at)).collect();
        let (data, parity) = fragments.split_at_mut(self.k);
        let (mut digest, mut bytes, mut batch_ends) = (Xxh3::new(), 0, Vec::new());
        for (position, fragment) in data.iter_mut().enumerate() {
            let room = proof_offset(fragment) - 32;
            let short = self.ragged && rng.random_bool(0.2);
            let size = if short { rng.random_range(DATA_HEADER..=room) } else { room };
            // Padding is signed and need not be zero, so it must not leak into the block.
            rng.fill_bytes(&mut fragment[DATA_HEADER..room]);
            digest.update(&fragment[DATA_HEADER..size]);
            bytes += size - DATA_HEADER;
            let last = self.ends_block && position + 1 == self.k;
            fragment[85] = rng.random_range(0..64) | if last { 0xC0 } else { 0 };
            if last || size > DATA_HEADER && rng.random_bool(0.03) {
                fragment[85] |= 0x40;
                batch_ends.push(bytes as u32);
            }
            put_u16(fragment, 86, size);
        }
        let shard_bytes = proof_offset(&data[0]) - 32 - 64;
        let inputs: Vec<_> = data.iter().map(|it| &it[64..][..shard_bytes]).collect();
        let mut outputs: Vec<_> =
            parity.iter_mut().map(|it| &mut it[PARITY_HEADER..][..shard_bytes]).collect();
        match (self.k, self.m) {
            (32, 32) => USUAL.encode_sep(&inputs, &mut outputs),
            (k, m) => coder(k, m).encode_sep(&inputs, &mut outputs),
        }
        .expect("shards have one size");
        outputs[0][500] ^= u8::from(self.spoiled);
        let truth = SignedSet {
            start: self.start,
            end: self.start + self.k as u32,
            parent_slot: self.slot - u64::from(self.parent_offset),
            ends_block: self.ends_block,
            digest: digest.digest128(),
            bytes,
            batch_ends,
            ..SignedSet::default()
        };
        let leaves = fragments.iter().map(|it| leaf(&it[..proof_offset(it) - 32])).collect();
        Coded { draft: self, fragments, leaves, truth }
    }
}

impl Coded {
    /// Chains, hashes and signs the set. Returns its fragments in order of position.
    pub fn seal(mut self, chained_root: Root, key: &SigningKey) -> (SignedSet, Vec<Bytes>) {
        let mut level = Vec::<Root>::new();
        for (fragment, leaf) in self.fragments.iter_mut().zip(self.leaves) {
            let proof = proof_offset(fragment);
            fragment[proof - 32..proof].copy_from_slice(&chained_root);
            level.push(leaf.chain_update(chained_root).finalize().into());
        }
        for depth in 0..self.draft.height() {
            for (position, fragment) in self.fragments.iter_mut().enumerate() {
                let sibling = &level[((position >> depth) ^ 1).min(level.len() - 1)];
                let at = proof_offset(fragment) + 20 * depth;
                fragment[at..at + 20].copy_from_slice(&sibling[..20]);
            }
            level = level.chunks(2).map(|pair| join(&pair[0], &pair[pair.len() - 1])).collect();
        }
        let signature = key.sign(&level[0]).to_bytes();
        for fragment in &mut self.fragments {
            fragment[..64].copy_from_slice(&signature);
        }
        let truth = SignedSet { root: level[0], chained_root, ..self.truth };
        (truth, self.fragments.into_iter().map(Bytes::from).collect())
    }
}

/// A well-formed fragment of a set that nobody signed. Its signature has the valid point of
/// `real` and a canonical scalar, so it fails only at the last step of the check.
pub fn bogus(slot: u64, real: &[u8], rng: &mut SmallRng) -> Bytes {
    let start = rng.random_range(0..2047) * 32;
    let mut bytes = Draft::usual(slot, start, 1).blank(rng.random_range(0..64));
    if is_data(&bytes) {
        put_u16(&mut bytes, 86, 1000);
    }
    bytes[..32].copy_from_slice(&real[..32]);
    rng.fill_bytes(&mut bytes[32..63]);
    rng.fill_bytes(&mut bytes[100..132]);
    bytes.into()
}

impl Draft {
    /// A full 32:32 set in the middle of a block.
    pub fn usual(slot: u64, start: u32, parent_offset: u16) -> Self {
        Self {
            slot,
            start,
            k: 32,
            m: 32,
            first_parity: start,
            parent_offset,
            resigned: false,
            ends_block: false,
            ragged: false,
            spoiled: false,
        }
    }
}

/// The root that a fragment's own proof leads to, if `key` signed it.
pub fn authentic_root(fragment: &[u8], key: &SigningKey) -> Option<Root> {
    if fragment.len() < DATA_BYTES || !is_data(fragment) && fragment.len() < PARITY_BYTES {
        return None;
    }
    let number = |at: usize, width: usize| {
        fragment[at..at + width].iter().rev().fold(0, |sum, &byte| sum << 8 | usize::from(byte))
    };
    let position = match is_data(fragment) {
        true => number(73, 4).checked_sub(number(79, 4))?,
        false => number(83, 2) + number(87, 2),
    };
    let proof = fragment[proof_offset(fragment)..].chunks(20).take(usize::from(fragment[64] & 15));
    let leaf: Root = leaf(&fragment[..proof_offset(fragment)]).finalize().into();
    let root = proof.enumerate().fold(leaf, |node, (depth, sibling)| {
        if position >> depth & 1 == 0 { join(&node, sibling) } else { join(sibling, &node) }
    });
    key.verify_strict(&root, &fragment[..64].try_into().ok()?).ok().map(|()| root)
}

fn coder(k: usize, m: usize) -> ReedSolomon {
    ReedSolomon::new(k, m).expect("shapes are within 67:67")
}

fn is_data(fragment: &[u8]) -> bool {
    fragment[64] >= 0x80
}

fn proof_offset(fragment: &[u8]) -> usize {
    let length = if is_data(fragment) { DATA_BYTES } else { PARITY_BYTES };
    let relay_signature = if matches!(fragment[64] >> 4, 0xB | 0x7) { 64 } else { 0 };
    length - relay_signature - 20 * usize::from(fragment[64] & 15)
}

fn leaf(fragment_start: &[u8]) -> Sha256 {
    Sha256::new_with_prefix(b"\x00SOLANA_MERKLE_SHREDS_LEAF").chain_update(&fragment_start[64..])
}

fn join(left: &[u8], right: &[u8]) -> Root {
    let hash = Sha256::new_with_prefix(b"\x01SOLANA_MERKLE_SHREDS_NODE");
    hash.chain_update(&left[..20]).chain_update(&right[..20]).finalize().into()
}

fn put_u16(bytes: &mut [u8], at: usize, value: usize) {
    bytes[at..at + 2].copy_from_slice(&(value as u16).to_le_bytes());
}
