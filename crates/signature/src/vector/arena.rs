//! Memory for tables: one mapping, lent out in equal slots, lowest first.
//!
//! A page costs memory only once a table is written to it, and the mapping's size bounds the total.
//! A flood reads entries all over the mapping, so all but its start asks for huge pages.

#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::{io, slice};

use memmap2::{MmapOptions, MmapRaw};
use parking_lot::Mutex;

use super::table::Entry;

pub struct Arena {
    mapping: MmapRaw,
    slot_entries: usize,
    free_slots: Mutex<BTreeSet<usize>>,
}

/// The sole use of one slot, which goes back to the arena when this is dropped.
pub struct Slot {
    arena: Arc<Arena>,
    index: usize,
}

impl Arena {
    /// The first `small_slots` slots stay on ordinary pages.
    pub fn new(slot_bytes: usize, slots: usize, small_slots: usize) -> io::Result<Arc<Self>> {
        let mapping = MmapRaw::from(MmapOptions::new().len(slot_bytes * slots).map_anon()?);
        #[cfg(target_os = "linux")]
        {
            // Only speed depends on this advice, and a kernel without huge pages refuses it.
            let _ = mapping.advise(memmap2::Advice::HugePage);
            let _ = mapping.advise_range(
                memmap2::Advice::NoHugePage,
                0,
                slot_bytes * small_slots.min(slots),
            );
        }
        let free_slots = Mutex::new((0..slots).collect());
        Ok(Arc::new(Self { mapping, slot_entries: slot_bytes / size_of::<Entry>(), free_slots }))
    }

    pub fn take(self: &Arc<Self>) -> Option<Slot> {
        self.free_slots.lock().pop_first().map(|index| Slot { arena: self.clone(), index })
    }
}

impl Slot {
    fn start(&self) -> *mut Entry {
        self.arena
            .mapping
            .as_mut_ptr()
            .cast::<Entry>()
            .wrapping_add(self.index * self.arena.slot_entries)
    }
}

impl Deref for Slot {
    type Target = [Entry];

    fn deref(&self) -> &[Entry] {
        // SAFETY: the slot is aligned, lies inside the mapping that `arena` keeps alive, and has no
        // other owner. Any bytes are valid entries.
        unsafe { slice::from_raw_parts(self.start(), self.arena.slot_entries) }
    }
}

impl DerefMut for Slot {
    fn deref_mut(&mut self) -> &mut [Entry] {
        // SAFETY: as for `deref`, and the borrow of `self` is exclusive.
        unsafe { slice::from_raw_parts_mut(self.start(), self.arena.slot_entries) }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.arena.free_slots.lock().insert(self.index);
    }
}
