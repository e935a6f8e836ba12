//! The archive's memory: every slot that is not closed, and a cache of closed ones.

use std::collections::{BTreeMap, VecDeque};

use keelway_log::Position;
use keelway_reassembly::{Record, SlotSet};
use rangemap::RangeInclusiveSet;

use super::slot_index::{SlotIndex, SlotIndexes};

/// Lists the sets of a default window in which a third of the slots have 16,384 and the rest are full.
const MOST_UNCLOSED_BYTES: usize = 15 << 20;
/// About 200 full blocks.
const MOST_CACHED_BYTES: usize = 3 << 20;
const MOST_CACHED_SLOTS: usize = 512;

pub struct Slots {
    /// Where to read on from.
    pub next: Position,
    pub closed: SlotSet,
    unclosed: SlotIndexes,
    cached: BTreeMap<u64, SlotIndex>,
    /// The keys of `cached`, oldest first.
    cache_order: VecDeque<u64>,
    cached_bytes: usize,
}

impl Slots {
    pub fn new(next: Position, closed: SlotSet) -> Self {
        Self {
            next,
            closed,
            unclosed: SlotIndexes::new(MOST_UNCLOSED_BYTES),
            cached: BTreeMap::new(),
            cache_order: VecDeque::new(),
            cached_bytes: 0,
        }
    }

    pub fn get(&self, slot: u64) -> Option<&SlotIndex> {
        self.unclosed.by_slot().get(&slot).or_else(|| self.cached.get(&slot))
    }

    pub fn bytes(&self) -> usize {
        self.unclosed.bytes() + self.cached_bytes
    }

    /// The lowest `most` of the `wanted` slots that have begun.
    pub fn begun_among(&self, wanted: &RangeInclusiveSet<u64>, most: usize) -> Vec<u64> {
        let closed = self.closed.runs().flat_map(|run| {
            let (first, last) = (*run.start(), *run.end());
            wanted
                .overlapping(run)
                .flat_map(move |part| first.max(*part.start())..=last.min(*part.end()))
        });
        let unclosed = self.unclosed.by_slot().keys().copied().filter(|slot| wanted.contains(slot));
        let mut begun: Vec<u64> = closed.take(most).chain(unclosed.take(most)).collect();
        begun.sort_unstable();
        begun.dedup();
        begun.truncate(most);
        begun
    }

    pub fn note(&mut self, position: Position, record: &Record) {
        let Some(slot) = record.slot().filter(|&slot| !self.closed.contains(slot)) else { return };
        self.unclosed.note(slot, position, record);
        if matches!(record, Record::Closed { .. })
            && let Some(index) = self.unclosed.remove(slot)
        {
            self.closed.insert(slot);
            self.cache(slot, index);
        }
    }

    /// Keeps the index of a closed slot, at the cost of the oldest.
    pub fn cache(&mut self, slot: u64, index: SlotIndex) {
        self.cached_bytes += index.bytes();
        if let Some(replaced) = self.cached.insert(slot, index) {
            self.cached_bytes -= replaced.bytes();
            self.cache_order.retain(|cached| *cached != slot);
        }
        self.cache_order.push_back(slot);
        while (self.cached.len() > MOST_CACHED_SLOTS || self.cached_bytes > MOST_CACHED_BYTES)
            && let Some(oldest) = self.cache_order.pop_front()
        {
            self.cached_bytes -= self.cached.remove(&oldest).map_or(0, |index| index.bytes());
        }
    }
}

#[cfg(test)]
mod tests;
