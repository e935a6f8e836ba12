//! A set of positions within one erasure set.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::MAX_POSITIONS;

/// A bitmap of positions below [`MAX_POSITIONS`]. Larger ones are never members.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Positions([u64; 3]);

impl Positions {
    /// Adds `position`, and says whether it is new.
    pub fn insert(&mut self, position: u8) -> bool {
        let is_new = usize::from(position) < MAX_POSITIONS && !self.contains(position);
        if is_new {
            self.0[usize::from(position / 64)] |= 1 << (position % 64);
        }
        is_new
    }

    /// Whether `position` is a member.
    pub fn contains(&self, position: u8) -> bool {
        self.0.get(usize::from(position / 64)).is_some_and(|word| word >> (position % 64) & 1 == 1)
    }

    /// The number of members.
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Whether there is no member.
    pub fn is_empty(&self) -> bool {
        self.0 == [0; 3]
    }

    /// The members, lowest first.
    pub fn iter(&self) -> impl Iterator<Item = u8> + use<> {
        let (mut words, mut at) = (self.0, 0);
        std::iter::from_fn(move || {
            while *words.get(at)? == 0 {
                at += 1;
            }
            let bit = words[at].trailing_zeros() as u8;
            words[at] &= words[at] - 1;
            Some(at as u8 * 64 + bit)
        })
    }

    /// A member whose path in the tree meets that of `position` lowest.
    pub(crate) fn closest_relative(&self, position: u8) -> Option<u8> {
        let (home, bit) = (usize::from(position / 64), position % 64);
        let (at, word) = (0..4).find_map(|distance| {
            let at = home ^ distance;
            self.0.get(at).filter(|word| **word != 0).map(|word| (at as u8, *word))
        })?;
        // Within a word the closest relative is the next member on one side or the other.
        let above = bit + (word >> bit).trailing_zeros() as u8;
        let below = bit.wrapping_sub((word << (63 - bit)).leading_zeros() as u8);
        Some(at * 64 + if above ^ bit < below ^ bit { above } else { below })
    }
}

impl FromIterator<u8> for Positions {
    fn from_iter<I: IntoIterator<Item = u8>>(members: I) -> Self {
        let mut positions = Self::default();
        for position in members {
            positions.insert(position);
        }
        positions
    }
}

impl std::fmt::Debug for Positions {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}
