//! The archive's index in memory.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_fragment::{Root, Shape};
use keelway_log::Position;
use keelway_reassembly::{AbandonReason, Claim, ConflictKind, Event, LoggedSet, Record, SlotSet};

use crate::lookahead::IMAGE_OVERHEAD_BYTES;

/// Closed slots are kept up to both bounds: a default log's worth of full blocks is 560,000 sets,
/// and this many take 4 MiB.
const MOST_CLOSED_SETS: usize = 1 << 18;
const MOST_CLOSED_SLOTS: usize = 256;

/// How a slot ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ending {
    /// Its block was delivered.
    Complete {
        /// The root of its last set.
        id: Root,
    },
    /// It was given up.
    Abandoned(AbandonReason),
}

impl Ending {
    pub(super) fn of(event: &Event) -> Option<Self> {
        match *event {
            Event::Block { id, .. } => Some(Self::Complete { id }),
            Event::Abandoned { reason, .. } => Some(Self::Abandoned(reason)),
            _ => None,
        }
    }
}

/// Where a logged set is, and what it covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArchivedSet {
    /// For [`Archive::read_sets`](super::Archive::read_sets).
    pub position: Position,
    /// Whether it carries the end marker.
    pub ends_block: bool,
    start: u16,
    k: u8,
    root_prefix: [u8; 4],
}

impl ArchivedSet {
    fn new(position: Position, claim: &Claim) -> Self {
        Self {
            position,
            ends_block: claim.ends_block,
            start: claim.key.index as u16,
            k: claim.least_k,
            root_prefix: std::array::from_fn(|byte| claim.root[byte]),
        }
    }

    /// Its set index.
    pub fn start(self) -> u32 {
        self.start.into()
    }

    /// One past its last data index.
    pub fn end(self) -> u32 {
        self.start() + u32::from(self.k)
    }

    /// The least parity gives the shortest proofs, and so the most room for block bytes.
    pub(super) fn most_image_bytes(self) -> usize {
        Shape { k: self.k, m: 1 }.capacity(false) + IMAGE_OVERHEAD_BYTES
    }

    pub(super) fn may_have_root(self, root: &Root) -> bool {
        root.starts_with(&self.root_prefix)
    }
}

/// The data indices that sets in index order cover.
pub fn merged_ranges(sets: impl Iterator<Item = ArchivedSet>) -> Vec<Range<u32>> {
    let mut ranges: Vec<Range<u32>> = Vec::new();
    for set in sets {
        match ranges.last_mut() {
            Some(last) if set.start() <= last.end => last.end = last.end.max(set.end()),
            _ => ranges.push(set.start()..set.end()),
        }
    }
    ranges
}

/// One slot's records.
#[derive(Default)]
pub struct SlotIndex {
    /// In index order.
    sets: Vec<ArchivedSet>,
    proofs: Vec<(ConflictKind, Position)>,
    pub ending: Option<Ending>,
    /// Its records were read only as far as its block.
    pub lacks_late_conflicts: bool,
}

impl SlotIndex {
    /// Takes in one of the slot's records, and returns whether it is the last.
    pub fn note(&mut self, position: Position, record: &Record) -> bool {
        match record {
            Record::Set(LoggedSet { claim, .. }) => {
                let set = ArchivedSet::new(position, claim);
                self.sets.insert(self.sets.partition_point(|other| other.start <= set.start), set);
            }
            Record::Event { event: Event::Conflict { kind, .. }, .. }
                if self.proofs.iter().all(|(proven, _)| proven != kind) =>
            {
                self.proofs.push((*kind, position));
            }
            Record::Event { event, .. } => self.ending = self.ending.or(Ending::of(event)),
            _ => {}
        }
        matches!(record, Record::Closed { .. })
    }

    pub fn sets_from(&self, oldest: Position) -> impl Iterator<Item = ArchivedSet> {
        self.sets.iter().copied().filter(move |set| set.position >= oldest)
    }

    pub fn proofs_from(&self, oldest: Position) -> impl Iterator<Item = (ConflictKind, Position)> {
        self.proofs.iter().copied().filter(move |(_, position)| *position >= oldest)
    }
}

/// Every slot that is not closed, and the closed ones that were closed or looked up last.
#[derive(Default)]
pub struct Slots {
    indexes: BTreeMap<u64, SlotIndex>,
    closed: SlotSet,
    /// The closed slots in `indexes`, with their numbers of sets, oldest first.
    kept: VecDeque<(u64, usize)>,
}

impl Slots {
    pub fn new(closed: SlotSet) -> Self {
        Self { closed, ..Self::default() }
    }

    pub fn get(&self, slot: u64) -> Option<&SlotIndex> {
        self.indexes.get(&slot)
    }

    pub fn is_closed(&self, slot: u64) -> bool {
        self.closed.contains(slot)
    }

    pub fn note(&mut self, position: Position, record: &Record) {
        let Some(slot) = record.slot().filter(|&slot| !self.is_closed(slot)) else { return };
        if self.indexes.entry(slot).or_default().note(position, record)
            && let Some(index) = self.indexes.remove(&slot)
        {
            self.closed.insert(slot);
            self.keep_closed(slot, index);
        }
    }

    pub fn keep_closed(&mut self, slot: u64, mut index: SlotIndex) {
        index.sets.shrink_to_fit();
        self.kept.retain(|(kept, _)| *kept != slot);
        self.kept.push_back((slot, index.sets.len()));
        self.indexes.insert(slot, index);
        while (self.kept.len() > MOST_CLOSED_SLOTS
            || self.kept.iter().map(|(_, sets)| sets).sum::<usize>() > MOST_CLOSED_SETS)
            && let Some((oldest, _)) = self.kept.pop_front()
        {
            self.indexes.remove(&oldest);
        }
    }
}
