//! The part of the table that is in memory: every slot that is not closed, and a cache of closed ones.

use std::collections::{BTreeMap, VecDeque};

use keelway_ledger::{Catalog, Checkpoint, Key};
use keelway_log::Position;
use keelway_sequencer::LateBlocks;
use keelway_types::{Record, SlotSet};

use super::row::{Row, Rows};

/// Lists the sets of a default window in which a third of the slots have 16,384 and the rest are full.
const MOST_UNCLOSED_BYTES: usize = 15 << 20;
/// About 200 full blocks.
const MOST_CACHED_BYTES: usize = 3 << 20;
const MOST_CACHED_SLOTS: usize = 512;

pub struct Slots {
    /// Where to read on from.
    pub next: Position,
    pub closed: SlotSet,
    pub catalog: Catalog,
    /// The oldest segment as of [`Self::note_oldest`].
    pub oldest: u64,
    /// The highest slot that was closed before it.
    pub last_trimmed: Option<u64>,
    /// The lowest slot that is known to have been closed since that segment began.
    pub lowest_closed: Option<u64>,
    /// Whether the log was searched for it.
    pub is_lowest_known: bool,
    pub late: LateBlocks,
    unclosed: Rows,
    cached: BTreeMap<u64, Row>,
    /// The keys of `cached`, oldest first.
    cache_order: VecDeque<u64>,
    cached_bytes: usize,
    /// No closed slot has had a record from here on.
    unchanged_from: Position,
}

impl Slots {
    /// Starts from the checkpoint of `segment`, and reads from `next`, which may lie before it.
    pub fn new(next: Position, segment: u64, checkpoint: Checkpoint) -> Self {
        Self {
            next,
            catalog: Catalog::at(segment, &checkpoint),
            closed: checkpoint.sequencer.closed,
            oldest: 0,
            last_trimmed: None,
            lowest_closed: None,
            is_lowest_known: false,
            late: checkpoint.sequencer.late.unwrap_or_default(),
            unclosed: Rows::new(MOST_UNCLOSED_BYTES),
            cached: BTreeMap::new(),
            cache_order: VecDeque::new(),
            cached_bytes: 0,
            unchanged_from: Position::start_of(segment),
        }
    }

    pub fn get(&self, slot: u64) -> Option<&Row> {
        self.unclosed.by_slot().get(&slot).or_else(|| self.cached.get(&slot))
    }

    /// Whether the slot is not closed, and has no record before `oldest`.
    pub fn is_unclosed_since(&self, slot: u64, oldest: Position) -> bool {
        self.unclosed.by_slot().get(&slot).is_some_and(|row| row.is_kept(oldest))
    }

    pub fn bytes(&self) -> usize {
        self.unclosed.bytes() + self.cached_bytes
    }

    /// The log holds nothing of a lower slot, once [`Self::is_lowest_known`].
    pub fn lowest(&self) -> Option<u64> {
        self.lowest_unclosed(0).into_iter().chain(self.lowest_closed).min()
    }

    pub fn open(&self) -> Vec<u64> {
        let is_open = |row: &Row| row.latest().is_some_and(|it| it.ending().is_none());
        self.unclosed
            .by_slot()
            .iter()
            .filter(|(_, row)| is_open(row))
            .map(|(&slot, _)| slot)
            .collect()
    }

    pub fn lowest_unclosed(&self, first: u64) -> Option<u64> {
        self.unclosed.by_slot().range(first..).next().map(|(&slot, _)| slot)
    }

    pub fn note_closed(&mut self, slot: Option<u64>) {
        self.lowest_closed = self.lowest_closed.into_iter().chain(slot).min();
    }

    /// Forgets what a trim has made useless, given the slots that were closed before `segment`.
    pub fn note_oldest(&mut self, segment: u64, trimmed: SlotSet) {
        self.late.forget_before(u64::MAX, segment);
        self.catalog.forget_before(segment);
        self.closed.fill_holes_below(trimmed.last().unwrap_or(0));
        (self.oldest, self.last_trimmed) = (segment, trimmed.last());
        (self.lowest_closed, self.is_lowest_known) = (None, false);
    }

    /// The lowest `most` of the `wanted` slots that may have begun.
    pub fn begun_among(&self, wanted: &SlotSet, most: usize) -> Vec<u64> {
        let closed = wanted.within(0..u64::MAX).flat_map(|run| self.closed.within(run)).flatten();
        let unclosed = self.unclosed.by_slot().range(wanted.first().unwrap_or(u64::MAX)..);
        let unclosed = unclosed.map(|(&slot, _)| slot).take_while(|&it| Some(it) <= wanted.last());
        let unclosed = unclosed.filter(|&slot| wanted.contains(slot));
        let mut begun: Vec<u64> = closed.take(most).chain(unclosed.take(most)).collect();
        begun.sort_unstable();
        begun.dedup();
        begun.truncate(most);
        begun
    }

    pub fn note(&mut self, position: Position, record: &Record) {
        self.catalog.note(record, position);
        self.late.note(record, position);
        let Some(slot) = record.slot() else { return };
        match record {
            _ if Key::Closing.of(record).is_some() => {
                self.closed.insert(slot);
                self.note_closed(Some(slot).filter(|_| position.segment() >= self.oldest));
                if let Some(row) = self.unclosed.remove(slot) {
                    self.cache(slot, row);
                }
            }
            _ if self.unclosed.by_slot().contains_key(&slot) => {
                return self.unclosed.note(slot, position, record);
            }
            _ if self.closed.contains(slot) => {}
            // The late block of a gap's slot may be cut short, and its slot then never closes.
            Record::LateSet { set, .. } if set.claim.key.index == 0 => {
                self.cache(slot, Row::default())
            }
            Record::LateSet { .. } => {}
            _ => return self.unclosed.note(slot, position, record),
        }
        self.unchanged_from = self.unchanged_from.max(position.after());
        if let Some(row) = self.cached.get_mut(&slot) {
            self.cached_bytes -= row.bytes();
            row.note(position, record);
            self.cached_bytes += row.bytes();
            self.limit_cache();
        }
    }

    /// Keeps a closed slot's row that was read from the disk up to `read_to`, unless a refresh has overtaken it.
    pub fn cache_if_current(&mut self, slot: u64, row: Row, read_to: Position) {
        if self.closed.contains(slot) && (self.unchanged_from..=self.next).contains(&read_to) {
            self.cache(slot, row);
        }
    }

    fn cache(&mut self, slot: u64, mut row: Row) {
        self.cached.get(&slot).inspect(|earlier| row.inherit(earlier));
        self.cached_bytes += row.bytes();
        if let Some(replaced) = self.cached.insert(slot, row) {
            self.cached_bytes -= replaced.bytes();
            self.cache_order.retain(|cached| *cached != slot);
        }
        self.cache_order.push_back(slot);
        self.limit_cache();
    }

    fn limit_cache(&mut self) {
        while (self.cached.len() > MOST_CACHED_SLOTS || self.cached_bytes > MOST_CACHED_BYTES)
            && let Some(oldest) = self.cache_order.pop_front()
        {
            self.cached_bytes -= self.cached.remove(&oldest).map_or(0, |row| row.bytes());
        }
    }
}

#[cfg(test)]
mod tests;
