//! Where the parity of a slot's sets begins, as far as their neighbours show it.
//!
//! A set that has only data can't be proved whole without that. The sequencer knows it too, but
//! it stalls with the disk, which is when an unproved set is dropped.

use keelway_fragment::{Coding, Shape};
use keelway_types::SetTable;

/// 8 kB for a slot. A full block of 32:m sets that come in any order has fewer holes.
const MOST_OPEN_ENDS: usize = 1024;

/// A set whose coding is known, with its index.
#[derive(Clone, Copy)]
pub(crate) struct Landmark {
    pub index: u32,
    pub coding: Coding,
}

impl Landmark {
    /// A slot's first set, if it has this shape and counts its parity from 0.
    pub fn first(shape: Shape) -> Self {
        Self { index: 0, coding: Coding { shape, first_parity: 0 } }
    }

    /// The first parity index of the set at `index`, if all sets between the two have this one's shape.
    pub fn extend_to(self, index: u32) -> Option<u32> {
        let Coding { shape: Shape { k, m }, first_parity } = self.coding;
        let distance = index.cast_signed() - self.index.cast_signed();
        let sets = (distance % i32::from(k) == 0).then_some(distance / i32::from(k))?;
        first_parity.checked_add_signed(sets * i32::from(m))
    }
}

/// For sets whose own coding is unknown: where the parity of the set before ends.
#[derive(Default)]
pub(super) struct OpenEnds(SetTable<u32>);

impl OpenEnds {
    pub fn get(&self, index: u32) -> Option<u32> {
        self.0.get(index).copied()
    }

    pub fn insert(&mut self, index: u32, first_parity: u32) {
        if self.0.len() < MOST_OPEN_ENDS && u16::try_from(index).is_ok() {
            self.0.insert(index, first_parity);
        }
    }

    pub fn remove(&mut self, index: u32) {
        self.0.remove(index);
    }
}
