//! Which owner a set belongs to.

use keelway_fragment::SetKey;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A keyed hash from set to owner, so that no one who lacks the seed can aim at an owner.
///
/// It uses only 32-bit wrapping arithmetic, which classic BPF can repeat in the kernel:
/// `x = slot * a + index * b; x ^= x >> 15; x *= c; owner = (x >> 16) % owners`.
#[derive(Clone, Copy, Debug)]
pub struct Router {
    multipliers: [u32; 3],
    owners: u32,
}

impl Router {
    /// Spreads sets over `owners`, at least one.
    pub fn new(seed: u64, owners: usize) -> Self {
        let multipliers = ChaCha8Rng::seed_from_u64(seed).random::<[u32; 3]>().map(|word| word | 1);
        Self { multipliers, owners: owners.max(1) as u32 }
    }

    /// The formula's `a`, `b` and `c`.
    pub fn multipliers(&self) -> [u32; 3] {
        self.multipliers
    }

    /// How many owners there are.
    pub fn owners(&self) -> usize {
        self.owners as usize
    }

    /// The one owner of every version of this set.
    pub fn owner_of(&self, key: SetKey) -> usize {
        let [a, b, c] = self.multipliers;
        let x = (key.slot as u32).wrapping_mul(a).wrapping_add(key.index.wrapping_mul(b));
        (((x ^ (x >> 15)).wrapping_mul(c) >> 16) % self.owners) as usize
    }
}
