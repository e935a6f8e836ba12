//! The sets that a worker knows to be finished.
//!
//! Most packets belong to such a set: half of an honest slot's, and four in five at peak load. Each worker
//! remembers the owner's answer for itself, and then settles them by their headers alone, with no lock.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Acquire};

use keelway_fragment::Fragment;

/// The 32:32 sets of 0.3 s at peak load. A set that has lost its place only costs another look-up.
const PLACES: usize = 2048;

/// A set's slot, and its index with 20 bytes of its signature, as in a
/// [`SignatureTag`](keelway_types::SignatureTag). A place that is all zeros is free.
type Entry = [u64; 4];

pub(super) struct Finished {
    entries: Box<[Entry]>,
    /// How often the owner has forgotten a slot, and that count when `entries` was last emptied.
    forgettings: Arc<AtomicU64>,
    seen: u64,
}

impl Finished {
    pub fn new(forgettings: Arc<AtomicU64>) -> Self {
        Self { entries: vec![[0; _]; PLACES].into(), forgettings, seen: 0 }
    }

    /// Call it before each batch. What the owner has forgotten is no longer a duplicate.
    pub fn renew(&mut self) {
        let count = self.forgettings.load(Acquire);
        if std::mem::replace(&mut self.seen, count) != count {
            self.entries.fill([0; _]);
        }
    }

    pub fn insert(&mut self, fragment: Fragment<'_>) {
        self.entries[place_of(fragment)] = entry_of(fragment);
    }

    #[inline]
    pub fn contains(&self, fragment: Fragment<'_>) -> bool {
        self.entries[place_of(fragment)] == entry_of(fragment)
    }
}

#[inline]
fn place_of(fragment: Fragment<'_>) -> usize {
    let name = fragment.slot() << 16 ^ u64::from(fragment.key().index);
    (name.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - PLACES.ilog2())) as usize
}

#[inline]
fn entry_of(fragment: Fragment<'_>) -> Entry {
    let word = |at: usize| u64::from_le_bytes(fragment.signature().as_chunks().0[at]);
    [fragment.slot(), word(4), word(5), word(6) << 32 | u64::from(fragment.key().index + 1)]
}
