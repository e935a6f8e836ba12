//! Looks up a follower's next old blocks together, so that their sets are read ahead as one run.
//!
//! Only the usual case is kept: a whole block without a conflict. Its ranges can then be given
//! from memory, with no turn on the pool. Any other slot is looked up when its turn comes.

use std::collections::BTreeMap;

use super::gate::Gate;
use super::version::block_of;
use crate::archive::{Archive, ArchivedSet, Holdings, MOST_SLOTS_PER_LOOK_UP, SetReader};

/// A look-up ends with the block that takes it past this. The lists then take about 100 KiB.
const SETS_PER_LOOK_UP: usize = 2048;

pub(super) struct WholeBlock {
    pub held: Holdings,
    pub sets: Vec<ArchivedSet>,
}

pub(super) struct Upcoming {
    pub reader: SetReader,
    /// `None` while the look-up is out, or if the slot is not the usual case.
    blocks: BTreeMap<u64, Option<WholeBlock>>,
}

/// One look-up, which any thread may [run](Self::run).
pub(super) struct LookUp {
    archive: Archive,
    reader: SetReader,
    /// Lowest first, and whether the consumer is likely to need the slot's sets.
    slots: Vec<(u64, bool)>,
    found: Vec<(u64, Option<WholeBlock>)>,
}

impl Upcoming {
    pub fn new(archive: &Archive) -> Self {
        Self { reader: SetReader::new(archive), blocks: BTreeMap::new() }
    }

    pub fn knows(&self, slot: u64) -> bool {
        self.blocks.contains_key(&slot)
    }

    /// Whether the slot needs no further look-up. If so, its sets are listed only if the consumer lacks the block.
    pub fn serves(&mut self, slot: u64, gate: &mut Gate) -> bool {
        let Some(Some(WholeBlock { held, sets })) = self.blocks.get_mut(&slot) else {
            return false;
        };
        let Some(block) = block_of(slot, held) else { return false };
        if !gate.lacks_block(&block) {
            sets.clear();
            return true;
        }
        !sets.is_empty() && gate.has().begun(slot).is_none()
    }

    /// Call it too when the log has news of the slot, since a look-up may be older than that.
    pub fn take(&mut self, slot: u64) -> Option<WholeBlock> {
        self.blocks.remove(&slot).flatten()
    }

    pub fn clear(&mut self) {
        self.blocks.clear();
    }

    /// For the first of these slots, up to one that is known. `needs_sets` is only a forecast.
    pub fn begin(
        &mut self,
        archive: &Archive,
        slots: impl Iterator<Item = u64>,
        needs_sets: impl Fn(u64) -> bool,
    ) -> LookUp {
        if self.blocks.len() >= MOST_SLOTS_PER_LOOK_UP {
            self.clear();
        }
        let slots = slots.take_while(|&slot| !self.knows(slot)).take(MOST_SLOTS_PER_LOOK_UP);
        let slots = Vec::from_iter(slots.map(|slot| (slot, needs_sets(slot))));
        self.blocks.extend(slots.iter().map(|&(slot, _)| (slot, None)));
        LookUp { archive: archive.clone(), reader: self.reader.clone(), slots, found: Vec::new() }
    }

    pub fn end(&mut self, LookUp { slots, found, .. }: LookUp) {
        slots[found.len()..].iter().for_each(|(slot, _)| _ = self.blocks.remove(slot));
        for (slot, block) in found {
            self.blocks.entry(slot).and_modify(|it| *it = block);
        }
    }
}

impl LookUp {
    /// Waits for the disk. A fault is left to the look-up of the single slot.
    pub fn run(&mut self) {
        let ranges =
            Vec::from_iter(self.slots.iter().map(|&(slot, _)| slot..slot.saturating_add(1)));
        let mut held = self.archive.held_among(&ranges).unwrap_or_default().slots;
        let mut to_read = Vec::new();
        for &(slot, needs_sets) in &self.slots {
            let is_usual = |it: &Holdings| it.block_id().is_some() && it.proof_kinds.is_empty();
            let block = held.remove(&slot).filter(is_usual).and_then(|held| {
                let sets = if needs_sets { self.archive.sets(slot).ok()? } else { Vec::new() };
                let held = if needs_sets { self.archive.named(slot, held).ok()? } else { held };
                to_read.extend_from_slice(&sets);
                Some(WholeBlock { held, sets })
            });
            self.found.push((slot, block));
            if to_read.len() >= SETS_PER_LOOK_UP {
                break;
            }
        }
        self.reader.will_read(&to_read);
    }
}
