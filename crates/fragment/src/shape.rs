//! How many data and parity fragments a set has, and where its parity indices start.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::format::{Layout, MAX_PARITY_INDICES};

/// The most data fragments, and the most parity fragments, in a set.
pub const MAX_SHARDS: u8 = 67;
/// The most fragments in a set.
pub const MAX_POSITIONS: usize = 2 * MAX_SHARDS as usize;

/// The size of a set.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Shape {
    /// Data fragments. Any `k` fragments rebuild the rest.
    pub k: u8,
    /// Parity fragments.
    pub m: u8,
}

impl Shape {
    /// The shape that production leaders use.
    pub const STANDARD: Self = Self { k: 32, m: 32 };

    /// Whether `k` and `m` are both from 1 to [`MAX_SHARDS`].
    pub fn is_valid(self) -> bool {
        (1..=MAX_SHARDS).contains(&self.k) && (1..=MAX_SHARDS).contains(&self.m)
    }

    /// `k + m`.
    pub fn total(self) -> usize {
        usize::from(self.k) + usize::from(self.m)
    }

    /// The number of nodes in each fragment's proof.
    pub fn height(self) -> u8 {
        self.total().next_power_of_two().ilog2() as u8
    }

    /// The block bytes that one data fragment can carry.
    pub fn fragment_capacity(self, resigned: bool) -> usize {
        Layout::data(self.height(), resigned).payload_capacity()
    }

    /// The block bytes that the whole set can carry.
    pub fn capacity(self, resigned: bool) -> usize {
        usize::from(self.k) * self.fragment_capacity(resigned)
    }
}

/// What every parity fragment says about its set, and no data fragment does.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Coding {
    /// The size of the set.
    pub shape: Shape,
    /// The index in the slot of the set's first parity fragment.
    pub first_parity: u32,
}

impl Coding {
    /// One past the index of the set's last parity fragment.
    pub fn parity_end(self) -> u32 {
        self.first_parity.saturating_add(self.shape.m.into())
    }

    /// Whether a well-formed parity fragment can state this.
    pub fn is_valid(self) -> bool {
        self.shape.is_valid() && self.parity_end() <= MAX_PARITY_INDICES
    }
}

/// `k + m` for each `k` up to 32 in Agave's variable shapes.
const AGAVE_TOTALS: [u8; 33] = [
    0, 18, 20, 22, 23, 25, 27, 28, 30, 32, 33, 35, 36, 38, 39, 41, 42, 43, 45, 46, 48, 49, 51, 52,
    53, 55, 56, 58, 59, 60, 62, 63, 64,
];

/// Every shape with `k` data fragments and this proof height, once each, likeliest first.
pub fn candidate_shapes(k: u8, height: u8) -> impl Iterator<Item = Shape> + Clone {
    let agave = AGAVE_TOTALS.get(usize::from(k)).map(|total| total - k).filter(|m| *m != k);
    let rest = (1..=MAX_SHARDS).filter(move |m| *m != k && Some(*m) != agave);
    let shapes = [k].into_iter().chain(agave).chain(rest).map(move |m| Shape { k, m });
    shapes.filter(move |shape| shape.is_valid() && shape.height() == height)
}
