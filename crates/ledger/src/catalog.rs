//! Says which segments hold the records of a slot, or of a parent's children.
//!
//! The catalog is a tree of *spans*, each a run of segments with the slots that their records name. A
//! checkpoint stores the spans that cover the log so far. At every eighth segment the last eight are then
//! merged, at every 64th the last 64, and so on. The parts of a span thus stay in the checkpoint that follows it.
//!
//! A span may name too many slots, but never too few. So it keeps to its size and forgets nothing.
//! See journal/table-of-slots.md.

mod cache;
mod search;
#[cfg(test)]
mod tests;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_log::{LogReader, Position};
use keelway_sequencer::{FarLink, Link, SequencerSnapshot};
use keelway_types::{Event, Record, SlotSet};

pub use self::cache::SearchCache;
pub use self::search::{Found, Order, Search};
use crate::{Checkpoint, LedgerError, decode_record};

const SPANS_PER_MERGE: u64 = 8;
/// A span with more runs of slots has its narrowest holes filled in.
const MOST_RUNS: usize = 8;

/// What records can be looked up by. The order is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Key {
    /// The slot of any record but [`Record::Closed`], which lies a window's length after the others.
    Slot,
    /// The slot that a record closes, or whose late records it ends.
    Closing,
    /// The parent that a slot's first set names.
    Parent,
    /// The parent in a block's [`FarLink`].
    FarParent,
    /// The slot that a conflict abandons.
    Conflict,
}

impl Key {
    const ALL: [Self; 5] =
        [Self::Slot, Self::Closing, Self::Parent, Self::FarParent, Self::Conflict];

    /// The slot under which the record is found, if it has this key.
    pub fn of(self, record: &Record) -> Option<u64> {
        match (self, record) {
            (Self::Slot, Record::Closed { .. }) => None,
            (Self::Slot, _) | (Self::Closing, Record::Closed { .. } | Record::LateEnd { .. }) => {
                record.slot()
            }
            (Self::Parent, _) => Some(Link::of_first_set(record, Position::default())?.parent),
            (Self::FarParent, _) => Some(FarLink::of(record)?.parent.0),
            (Self::Conflict, Record::Event { event: Event::Conflict { slot, kind, .. }, .. }) => {
                kind.abandons().then_some(*slot)
            }
            (Self::Closing | Self::Conflict, _) => None,
        }
    }
}

/// The slots under each [`Key`].
type Keys = [SlotSet; Key::ALL.len()];

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Span {
    segments: Range<u64>,
    keys: Keys,
}

/// The spans that cover a log, oldest first. Clones are cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Catalog(Vec<Span>);

impl Catalog {
    /// The catalog at the start of `segment`, given its checkpoint.
    pub fn at(segment: u64, checkpoint: &Checkpoint) -> Self {
        let mut catalog = checkpoint.catalog.clone();
        if catalog.0.is_empty() && segment > 0 {
            let keys =
                keys_before_format_4(0, &SequencerSnapshot::default(), &checkpoint.sequencer);
            catalog.0.push(Span { segments: 0..segment, keys });
        }
        catalog.begin(segment);
        catalog
    }

    /// The catalog of all that is durable.
    pub fn read(reader: &LogReader) -> Result<Self, LedgerError> {
        let Some(newest) = reader.segments().next_back() else { return Ok(Self::default()) };
        let mut catalog = Self::at(newest, &Checkpoint::read(reader, newest)?);
        reader.visit_entries(newest, |entry| {
            decode_record(entry).map(|record| catalog.note(&record, entry.position))
        })?;
        Ok(catalog)
    }

    /// Takes in the log's next record. It ignores those of earlier segments.
    pub fn note(&mut self, record: &Record, position: Position) {
        self.reach(position.segment());
        let is_its_own = |span: &&mut Span| span.segments.start == position.segment();
        let Some(newest) = self.0.last_mut().filter(is_its_own) else { return };
        for (key, slots) in Key::ALL.into_iter().zip(&mut newest.keys) {
            if let Some(slot) = key.of(record).filter(|&slot| !slots.contains(slot)) {
                slots.insert(slot);
            }
        }
    }

    /// Forgets the segments before this one.
    pub fn forget_before(&mut self, segment: u64) {
        let newest = self.end();
        self.0.retain(|span| span.segments.end > segment || span.segments.end == newest);
    }

    /// What the checkpoint of `segment` stores.
    pub(crate) fn before(&mut self, segment: u64) -> Self {
        segment.checked_sub(1).inspect(|&last| self.reach(last));
        self.shorten_newest();
        self.clone()
    }

    fn end(&self) -> u64 {
        self.0.last().map_or(0, |span| span.segments.end)
    }

    fn reach(&mut self, segment: u64) {
        (self.end()..=segment).for_each(|next| self.begin(next));
    }

    /// Merges depend on the segment's number alone, so all who follow a log make the same ones.
    fn begin(&mut self, segment: u64) {
        let sizes = std::iter::successors(Some(1), |size: &u64| size.checked_mul(SPANS_PER_MERGE));
        let size = sizes.take_while(|&size| size <= segment && segment.is_multiple_of(size)).last();
        let merged_from = segment - size.unwrap_or(0);
        let parts = self.0.split_off(self.0.partition_point(|it| it.segments.start < merged_from));
        if let Some(first) = parts.first() {
            self.0.push(Span { segments: first.segments.start..segment, keys: union(&parts) });
        }
        self.shorten_newest();
        self.0.push(Span { segments: segment..segment + 1, keys: Keys::default() });
    }

    fn shorten_newest(&mut self) {
        let keys = self.0.last_mut().into_iter().flat_map(|span| &mut span.keys);
        keys.for_each(|slots| slots.fill_narrowest_holes(MOST_RUNS));
    }

    /// The spans among these segments, cut to fit.
    fn within(&self, segments: &Range<u64>) -> Vec<Span> {
        let cut = |span: &Span| Span {
            segments: span.segments.start.max(segments.start)..span.segments.end.min(segments.end),
            keys: span.keys.clone(),
        };
        self.0.iter().map(cut).filter(|span| !span.segments.is_empty()).collect()
    }
}

fn union(spans: &[Span]) -> Keys {
    std::array::from_fn(|key| {
        spans.iter().fold(SlotSet::default(), |all, span| all.union(&span.keys[key]))
    })
}

/// Checkpoints before format 4 have no catalog. But two of them show which slots the segments between them
/// may name, from `first` on.
fn keys_before_format_4(first: u64, before: &SequencerSnapshot, after: &SequencerSnapshot) -> Keys {
    let named = after.named_since(first, before);
    let lowest_parent = named.slots.first().map(|slot| slot.saturating_sub(u16::MAX.into()));
    let parents = lowest_parent.zip(named.slots.last()).map(|(lowest, end)| lowest..end);
    Key::ALL.map(|key| match key {
        Key::Slot | Key::Closing | Key::Conflict => named.slots.clone(),
        Key::Parent => SlotSet::from_runs(parents.clone()),
        Key::FarParent => named.far_parents.clone(),
    })
}
