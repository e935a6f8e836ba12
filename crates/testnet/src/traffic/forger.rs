//! Packets that no leader signed. None of them is ever authentic.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use keelway_fragment::{DATA_BYTES, PARITY_BYTES, SetKey, offset};
use keelway_kernels::sha256::{Digest, Node, Prefix, cut, hash_many};
use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{Content, HONEST_SOURCES, Seed};

/// The proof height of a 32:32 set.
const HEIGHT: u8 = 6;
/// Where the chained root of such a set's data fragment starts.
const DATA_END: u16 = 1051;
const NODE_BYTES: usize = 20;
const PROOF_BYTES: usize = HEIGHT as usize * NODE_BYTES;
const ROOT_BYTES: usize = 32;
const HEADER_END: usize = 89;

/// The first halves of real signatures: canonical points of the prime-order group.
static NONCE_POINTS: LazyLock<Vec<[u8; 32]>> = LazyLock::new(|| {
    let signer = Seed(0).leader(u64::MAX);
    let signatures = (0..1024).map(|number| signer.sign(&Seed(0).derive("nonce", number)));
    signatures.map(|signature| std::array::from_fn(|index| signature[index])).collect()
});

/// Which set indices bogus keys have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetIndices {
    /// Any that no 32:32 set of a real block has. A slot's keys repeat after 63,457.
    Unused,
    /// Multiples of 32 below 32,768, which stricter receivers accept too. They repeat after 1,024.
    Aligned,
}

/// The Merkle node of each body. Hashing them together is what lets a sender keep up with whole trees.
fn merkle_nodes<'a>(prefix: &Prefix, bodies: impl Iterator<Item = &'a [u8]>) -> Vec<Node> {
    let bodies = Vec::from_iter(bodies);
    let mut digests = vec![Digest::default(); bodies.len()];
    hash_many(prefix, &bodies, &mut digests);
    digests.iter().map(cut).collect()
}

/// A seeded source of hostile packets.
pub struct Forger {
    pub(super) rng: ChaCha8Rng,
    chain_version: u16,
    keys_made: BTreeMap<u64, u32>,
    lane: u32,
    lanes: u32,
}

impl Forger {
    /// One of `lanes` forgers that never make each other's keys.
    pub fn new(seed: Seed, chain_version: u16, lane: u32, lanes: u32) -> Self {
        // Now, and not while a sender keeps to its rate.
        LazyLock::force(&NONCE_POINTS);
        Self {
            rng: seed.rng("forger", lane.into()),
            chain_version,
            keys_made: BTreeMap::new(),
            lane,
            lanes,
        }
    }

    /// A source: half of the time an honest peer's.
    pub fn source(&mut self) -> u16 {
        self.rng.random_range(0..2 * HONEST_SOURCES)
    }

    /// A key in one of `slots` that was not made before.
    pub fn fresh_key(&mut self, slots: RangeInclusive<u64>, indices: SetIndices) -> SetKey {
        if let Some(oldest) = self.keys_made.first_entry().filter(|slot| slot.key() < slots.start())
        {
            oldest.remove();
        }
        let slot = self.rng.random_range(slots);
        let made = self.keys_made.entry(slot).or_default();
        // A prime stride visits every index once, out of order.
        let step = u64::from(*made * self.lanes + self.lane) * 7919;
        *made += 1;
        let index = match indices {
            SetIndices::Aligned => step % 1024 * 32,
            SetIndices::Unused => step % 2047 * 32 + 1 + step / 7919 / 2047 % 31,
        };
        SetKey { slot, index: index as u32 }
    }

    /// A well-formed fragment of a 32:32 set, with a root and a signature of its own. It passes every
    /// step of the signature check but the last comparison.
    pub fn bogus(&mut self, key: SetKey, out: &mut Vec<u8>) {
        let position = self.rng.random_range(0..64);
        self.bogus_at(key, position, out);
    }

    /// The first `count` fragments, from 1 to 64, of one bogus 32:32 set. They have one signature, and
    /// their proofs lead to one root.
    pub fn siblings(&mut self, key: SetKey, count: u8, out: &mut Vec<Vec<u8>>) {
        assert!((1..=64).contains(&count), "a 32:32 set has no group of {count}");
        out.resize_with(count.into(), Vec::new);
        (0..).zip(&mut *out).for_each(|(position, bytes)| self.bogus_at(key, position, bytes));
        let (first, others) = out.split_first_mut().expect("not empty");
        for bytes in others {
            let shared = ROOT_BYTES + PROOF_BYTES;
            bytes[..64].copy_from_slice(&first[..64]);
            let at = bytes.len() - shared;
            bytes[at..].copy_from_slice(&first[first.len() - shared..]);
        }
        // Above the group's own subtree, any proof will do as long as all have the same.
        let signed = out.iter().map(|bytes| &bytes[64..bytes.len() - PROOF_BYTES]);
        let mut nodes = merkle_nodes(b"\x00SOLANA_MERKLE_SHREDS_LEAF", signed);
        nodes.resize_with(nodes.len().next_power_of_two(), || self.rng.random());
        for level in 0..nodes.len().ilog2() as usize {
            for (position, bytes) in out.iter_mut().enumerate() {
                let at = bytes.len() - PROOF_BYTES + level * NODE_BYTES;
                bytes[at..][..NODE_BYTES].copy_from_slice(&nodes[position >> level ^ 1]);
            }
            let pairs = nodes.chunks(2).map(<[_]>::as_flattened);
            nodes = merkle_nodes(b"\x01SOLANA_MERKLE_SHREDS_NODE", pairs);
        }
    }

    fn bogus_at(&mut self, key: SetKey, position: u8, out: &mut Vec<u8>) {
        let (is_data, position) = (position < 32, position % 32);
        self.noise(if is_data { DATA_BYTES } else { PARITY_BYTES }, out);
        self.sign_falsely(out);
        out[offset::VARIANT] = if is_data { 0x90 } else { 0x60 } + HEIGHT;
        out[offset::SLOT..][..8].copy_from_slice(&key.slot.to_le_bytes());
        out[offset::INDEX..][..4].copy_from_slice(&(key.index + u32::from(position)).to_le_bytes());
        out[offset::CHAIN_VERSION..][..2].copy_from_slice(&self.chain_version.to_le_bytes());
        out[offset::SET_INDEX..][..4].copy_from_slice(&key.index.to_le_bytes());
        if is_data {
            out[offset::PARENT_OFFSET..][..3].copy_from_slice(&[u8::from(key.slot > 0), 0, 0]);
            out[offset::SIZE..][..2].copy_from_slice(&DATA_END.to_le_bytes());
        } else {
            out[offset::K..][..6].copy_from_slice(&[32, 0, 32, 0, position, 0]);
        }
    }

    /// A copy of a real fragment, which is not re-signed, with one part changed.
    pub fn tamper(&mut self, real: &[u8], out: &mut Vec<u8>) {
        real.clone_into(out);
        let changed = match self.rng.random_range(0..5) {
            0 => return self.sign_falsely(out),
            // The low bit of the index, to take another fragment's place.
            1 => return out[offset::INDEX] ^= 1,
            // The top of the proof, which a lazy check of later fragments would skip.
            2 => real.len() - 20..real.len(),
            3 => offset::SET_INDEX + 4..HEADER_END,
            _ => HEADER_END..real.len(),
        };
        out[self.rng.random_range(changed)] ^= 1 << self.rng.random_range(0..8);
    }

    /// Random bytes, or a bogus fragment of `slot` that is cut short or has a broken header.
    pub fn garbage(&mut self, slot: u64, out: &mut Vec<u8>) {
        self.bogus(SetKey { slot, index: 0 }, out);
        match self.rng.random_range(0..4) {
            0 => out.truncate(self.rng.random_range(0..DATA_BYTES)),
            1 => out[self.rng.random_range(offset::VARIANT..HEADER_END)] = self.rng.random(),
            2 => out[self.rng.random_range(offset::VARIANT..HEADER_END)..HEADER_END].fill(0xff),
            _ => {
                let bytes = self.rng.random_range(0..=1472);
                self.noise(bytes, out);
            }
        }
    }

    fn noise(&mut self, bytes: usize, out: &mut Vec<u8>) {
        out.resize(bytes, 0);
        Content(self.rng.random()).fill(out);
    }

    pub(super) fn sign_falsely(&mut self, out: &mut [u8]) {
        out[..32].copy_from_slice(NONCE_POINTS.choose(&mut self.rng).expect("not empty"));
        self.rng.fill(&mut out[32..64]);
        // Below 2^252, so a canonical scalar.
        out[63] &= 0x0f;
    }
}
