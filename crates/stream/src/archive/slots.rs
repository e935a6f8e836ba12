//! The archive's memory: every slot that is not closed, and a cache of closed ones.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;

use keelway_log::Position;
use keelway_sequencer::{LateBlocks, SequencerSnapshot};
use keelway_types::{Record, SlotSet};
use rangemap::RangeInclusiveSet;

use super::late::LateRecords;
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
    /// The oldest segment as of [`Self::note_oldest`], and the slots that were closed before it.
    pub oldest: u64,
    trimmed: SlotSet,
    pub late: LateBlocks,
    /// The last segment whose checkpoint was read for its shelves.
    pub shelves_known_in: u64,
    arriving: LateRecords<SlotIndex>,
    unclosed: SlotIndexes,
    cached: BTreeMap<u64, SlotIndex>,
    /// The keys of `cached`, oldest first.
    cache_order: VecDeque<u64>,
    cached_bytes: usize,
}

impl Slots {
    pub fn new(next: Position, snapshot: SequencerSnapshot) -> Self {
        Self {
            next,
            closed: snapshot.closed,
            oldest: 0,
            trimmed: SlotSet::default(),
            late: snapshot.late.unwrap_or_default(),
            shelves_known_in: 0,
            arriving: LateRecords::default(),
            unclosed: SlotIndexes::new(MOST_UNCLOSED_BYTES),
            cached: BTreeMap::new(),
            cache_order: VecDeque::new(),
            cached_bytes: 0,
        }
    }

    pub fn get(&self, slot: u64) -> Option<&SlotIndex> {
        self.unclosed.by_slot().get(&slot).or_else(|| self.cached.get(&slot))
    }

    /// Whether the slot is not closed, and has no record before `oldest`.
    pub fn is_unclosed_since(&self, slot: u64, oldest: Position) -> bool {
        self.unclosed.by_slot().get(&slot).is_some_and(|index| index.first >= oldest)
    }

    pub fn bytes(&self) -> usize {
        self.unclosed.bytes() + self.cached_bytes
    }

    /// The segment whose checkpoint may name shelves that would shorten the lists here.
    pub fn segment_with_shelves(&self) -> Option<u64> {
        let last_read = Position::from(u64::from(self.next).saturating_sub(1)).segment();
        (self.late.is_crowded() && last_read > self.shelves_known_in).then_some(last_read)
    }

    /// Forgets what a trim has made useless, given the slots that were closed before `segment`.
    pub fn note_oldest(&mut self, segment: u64, trimmed: SlotSet) {
        self.late.forget_before(u64::MAX, segment);
        self.closed.fill_holes_below(trimmed.last().unwrap_or(0));
        (self.oldest, self.trimmed) = (segment, trimmed);
    }

    /// The lowest `most` of the `wanted` slots that have begun. Trimmed ones count only if late.
    pub fn begun_among(&self, wanted: &RangeInclusiveSet<u64>, most: usize) -> Vec<u64> {
        let runs = || wanted.iter().map(|run| *run.start()..run.end().saturating_add(1));
        let kept = runs().flat_map(|run| self.trimmed.holes(run));
        let closed = kept.flat_map(|run| self.closed.within(run)).flatten();
        let late = (self.late.slots())
            .flat_map(|late| late.runs().flatten().filter(|slot| wanted.contains(slot)).take(most));
        let unclosed = self.unclosed.by_slot().keys().copied().filter(|slot| wanted.contains(slot));
        let mut begun: Vec<u64> =
            closed.take(most).chain(unclosed.take(most)).chain(late).collect();
        begun.sort_unstable();
        begun.dedup();
        begun.truncate(most);
        begun
    }

    pub fn note(&mut self, position: Position, record: &Record) {
        self.late.note(record, position);
        if let ControlFlow::Break(late) = self.arriving.note(position, record) {
            if let Some((slot, late)) = late {
                let earlier = self.take_cached(slot);
                // Without the slot's earlier records, only a whole block is worth keeping.
                if earlier.is_some() || late.is_complete() {
                    let mut index = late.following(earlier);
                    index.lacks_late_conflicts = true;
                    self.cache(slot, index);
                }
            }
            return;
        }
        let Some(slot) = record.slot() else { return };
        if self.closed.contains(slot) {
            if matches!(record, Record::NewLeader { .. }) {
                self.take_cached(slot);
            }
            let cached = self.cached.get_mut(&slot).into_iter();
            return cached.for_each(|index| index.add_proofs(self.late.conflicts_of(slot)));
        }
        self.unclosed.note(slot, position, record);
        if matches!(record, Record::Closed { .. })
            && let Some(index) = self.unclosed.remove(slot)
        {
            self.closed.insert(slot);
            self.cache(slot, index);
        }
    }

    /// Keeps the index of a closed slot, at the cost of the oldest.
    pub fn cache(&mut self, slot: u64, mut index: SlotIndex) {
        // A search of the disk can be overtaken by the slot's late block.
        if !index.is_late && self.late.segment_of(slot).is_some() {
            return;
        }
        index.add_proofs(self.late.conflicts_of(slot));
        self.take_cached(slot);
        self.cached_bytes += index.bytes();
        self.cached.insert(slot, index);
        self.cache_order.push_back(slot);
        while (self.cached.len() > MOST_CACHED_SLOTS || self.cached_bytes > MOST_CACHED_BYTES)
            && let Some(oldest) = self.cache_order.pop_front()
        {
            self.cached_bytes -= self.cached.remove(&oldest).map_or(0, |index| index.bytes());
        }
    }

    fn take_cached(&mut self, slot: u64) -> Option<SlotIndex> {
        let index = self.cached.remove(&slot)?;
        self.cached_bytes -= index.bytes();
        self.cache_order.retain(|cached| *cached != slot);
        Some(index)
    }
}

#[cfg(test)]
mod tests;
