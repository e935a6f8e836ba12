//! The ranges that the sequencer has released and the disk has yet to take, for early followers.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use keelway_fragment::{END_OF_BATCH, Fragment, SetKey};
use keelway_log::Position;
use keelway_types::{Event, Record};
use parking_lot::Mutex;

const KEPT_ENTRIES: usize = 1024;
/// They are needed for a fraction of a second.
const MOST_BATCH_STARTS: usize = 4096;

/// A ledger's sets and `range` events that are not durable yet. Clones share them.
///
/// Each leaves only after the log's readers can see it. So look here first, and then in the log.
#[derive(Clone, Default)]
pub struct Previews(Arc<Mutex<Undurable>>);

/// Sets and ranges are in the log's order.
#[derive(Default)]
struct Undurable {
    sets: VecDeque<(Position, Bytes)>,
    ranges: VecDeque<(Position, Event)>,
    /// The latest data indices that follow the end of a batch in an incomplete set. These are never logged.
    batch_starts: VecDeque<SetKey>,
}

impl Previews {
    /// The first `range` event at or after `from`, and where it will be in the log.
    pub fn next_range(&self, from: Position) -> Option<(Position, Event)> {
        let ranges = &self.0.lock().ranges;
        ranges.get(ranges.partition_point(|range| range.0 < from)).copied()
    }

    /// Whether any range of this slot that starts below the index `end` has yet to become durable.
    pub fn has_range_below(&self, slot: u64, end: u32) -> bool {
        let is_one = |event| matches!(event, Event::Range { slot: of, start, .. } if of == slot && start < end);
        self.0.lock().ranges.iter().any(|range| is_one(range.1))
    }

    /// The image of the set that will be at this position.
    pub fn set(&self, at: Position) -> Option<Bytes> {
        let sets = &self.0.lock().sets;
        Some(sets[sets.binary_search_by_key(&at, |set| set.0).ok()?].1.clone())
    }

    /// Whether an incomplete set has lately shown that a batch begins at this data index.
    pub fn begins_batch(&self, slot: u64, index: u32) -> bool {
        self.0.lock().batch_starts.contains(&SetKey { slot, index })
    }

    /// Takes an authentic fragment of an incomplete set.
    pub(crate) fn note_witness(&self, fragment: Fragment<'_>) {
        if fragment.is_data() && fragment.flags() & END_OF_BATCH != 0 {
            let (key, starts) = (fragment.key(), &mut self.0.lock().batch_starts);
            starts.drain(..starts.len().saturating_sub(MOST_BATCH_STARTS));
            starts
                .push_back(SetKey { index: key.index + u32::from(fragment.position()) + 1, ..key });
        }
    }

    pub(crate) fn add(&self, record: &Record, at: Position, blob: &Bytes) {
        match *record {
            Record::Set(_) => self.0.lock().sets.push_back((at, blob.clone())),
            Record::Event { event: event @ Event::Range { .. }, .. } => {
                self.0.lock().ranges.push_back((at, event));
            }
            _ => {}
        }
    }

    pub(crate) fn note_durable(&self, end: Position) {
        let Undurable { sets, ranges, .. } = &mut *self.0.lock();
        sets.drain(..sets.partition_point(|set| set.0 < end));
        ranges.drain(..ranges.partition_point(|range| range.0 < end));
        // A long stall leaves them large.
        if sets.is_empty() && ranges.is_empty() {
            sets.shrink_to(KEPT_ENTRIES);
            ranges.shrink_to(KEPT_ENTRIES);
        }
    }
}
