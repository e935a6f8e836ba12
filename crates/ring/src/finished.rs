//! The sets that are finished, in a table that all workers and the kernel's program read with no lock.
//!
//! An entry is four words: the set's name, and 24 bytes of its signature. Each of the last three is XORed with
//! a *salt*, which comes from the name and from how often the set's slot has been forgotten. So:
//!
//! - A set that has another's place, or a second root of the same set, does not match.
//! - Forgetting a slot is one addition, after which none of its entries match.
//! - A reader may see words of two entries, in any order. Those of the other entry have the wrong salt.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use keelway_fragment::{MAX_DATA_INDICES, SetKey, Signature};

use crate::memory::{Allocate, Array};

/// Slots that are a multiple of this apart are forgotten together.
pub(crate) const SLOT_PLACES: usize = 1024;
/// A name is the slot, followed by so many bits of the set's index. Sets of later slots than that allows are never listed.
pub(crate) const INDEX_BITS: u32 = MAX_DATA_INDICES.ilog2();
/// The signature's words that an entry has. They are of its second half, which a signer can't choose.
pub(crate) const SIGNATURE_WORDS: [usize; 3] = [4, 5, 6];
/// 2^64 divided by the golden ratio, which spreads neighbouring names evenly.
pub(crate) const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;

type Exception = Box<dyn Fn(SetKey) -> bool + Send + Sync>;

/// Sets whose further packets are duplicates. A set may lose its place, which only costs a look-up elsewhere.
pub struct FinishedSets {
    pub(crate) places: Array,
    /// A hash shifted right by this is a place.
    pub(crate) shift: u32,
    /// How often each slot has been forgotten, and then all slots together.
    pub(crate) slot_forgettings: Array,
    forgettings: AtomicU64,
    exception: OnceLock<Exception>,
}

/// How many slots had been forgotten at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Forgettings(u64);

impl FinishedSets {
    /// The memory of one place.
    pub const PLACE_BYTES: usize = 32;

    /// A table that the kernel does not read, with at least so many places.
    pub fn new(places: usize) -> Self {
        Self::with(Array::private, places).expect("there is address space for the table")
    }

    pub(crate) fn with(allocate: Allocate, places: usize) -> io::Result<Self> {
        let places = places.next_power_of_two().max(2);
        Ok(Self {
            places: allocate(Self::PLACE_BYTES / 8, places)?,
            shift: u64::BITS - places.ilog2(),
            slot_forgettings: allocate(1, SLOT_PLACES)?,
            forgettings: AtomicU64::new(0),
            exception: OnceLock::new(),
        })
    }

    /// From now on, the sets for which `is_watched` holds are not listed, so the node sees all their packets.
    /// Only the first call counts.
    pub fn except(&self, is_watched: impl Fn(SetKey) -> bool + Send + Sync + 'static) {
        _ = self.exception.set(Box::new(is_watched));
    }

    /// Call it before finding out that a set is finished, and give the result to [`Self::insert`].
    pub fn forgettings(&self) -> Forgettings {
        Forgettings(self.forgettings.load(SeqCst))
    }

    /// Lists a set, unless a slot has been forgotten `since`. That may have been its own.
    pub fn insert(&self, key: SetKey, signature: &Signature, since: Forgettings) {
        // The entry has its salt before the check, so a later forgetting outdates it.
        if let Some((place, entry)) = self.entry(key, signature)
            && self.forgettings() == since
            && !self.exception.get().is_some_and(|is_watched| is_watched(key))
        {
            place.iter().zip(entry).for_each(|(held, word)| held.store(word, Relaxed));
        }
    }

    /// Whether the set is listed with this signature.
    #[inline]
    pub fn contains(&self, key: SetKey, signature: &Signature) -> bool {
        self.entry(key, signature).is_some_and(|(place, entry)| {
            place.iter().zip(entry).all(|(held, word)| held.load(Relaxed) == word)
        })
    }

    /// Starts to load the set's place into the cache.
    #[inline]
    pub fn prefetch(&self, key: SetKey) {
        name_of(key).inspect(|&name| keelway_kernels::prefetch_value(&self.place(name)[0]));
    }

    /// Takes all of a slot's sets off the list. Call it once they no longer count as finished anywhere else.
    pub fn forget(&self, slot: u64) {
        self.forgettings.fetch_add(1, SeqCst);
        self.forgettings_of(slot).fetch_add(1, SeqCst);
    }

    #[inline]
    fn forgettings_of(&self, slot: u64) -> &AtomicU64 {
        &self.slot_forgettings.entry(slot as usize % SLOT_PLACES)[0]
    }

    #[inline]
    fn place(&self, name: u64) -> &[AtomicU64] {
        self.places.entry((name.wrapping_mul(SPREAD) >> self.shift) as usize)
    }

    #[inline]
    fn entry(&self, key: SetKey, signature: &Signature) -> Option<(&[AtomicU64], [u64; 4])> {
        let name = name_of(key)?;
        let salt =
            name.wrapping_mul(SPREAD).wrapping_add(self.forgettings_of(key.slot).load(SeqCst));
        let [a, b, c] =
            SIGNATURE_WORDS.map(|at| u64::from_le_bytes(signature.as_chunks().0[at]) ^ salt);
        // The complement tells the first set of slot 0 from an empty place.
        Some((self.place(name), [!name, a, b, c]))
    }
}

#[inline]
fn name_of(key: SetKey) -> Option<u64> {
    (key.slot >> (u64::BITS - 1 - INDEX_BITS) == 0 && key.index < MAX_DATA_INDICES)
        .then(|| key.slot << INDEX_BITS | u64::from(key.index))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A leader can sign one tree for two sets, so the other set may have the very signature of a second root.
    #[test]
    fn no_mix_of_two_entries_lists_a_set_with_another_signature() {
        let (finished, signatures) = (FinishedSets::new(2), [[1; 64], [2; 64]]);
        let key = |index| SetKey { slot: 0, index };
        let (place, first) = finished.entry(key(0), &signatures[0]).unwrap();
        assert!(!finished.contains(key(0), &[0; 64]), "an empty place lists nothing");
        let rivals = (1..50).map(|index| finished.entry(key(index), &signatures[1]).unwrap());
        let (_, second) = rivals.into_iter().find(|it| std::ptr::eq(it.0, place)).unwrap();
        for mix in 0..16 {
            for (at, word) in place.iter().enumerate() {
                word.store([first, second][mix >> at & 1][at], Relaxed);
            }
            let is_listed = signatures.map(|it| finished.contains(key(0), &it));
            assert_eq!(is_listed, [mix == 0, false]);
        }
    }
}
