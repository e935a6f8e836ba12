//! Sets of slots, kept as runs.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rangemap::RangeInclusiveSet;

/// With one slot in twenty skipped, this many runs reach back nine hours.
const MAX_RUNS: usize = 4096;

/// An exact set of slots, not a high-water mark: one slot far ahead says nothing of those before it.
/// Clones are cheap.
///
/// Past 4,096 runs, the narrowest hole among the lower half is filled in. So the set only ever errs
/// towards holding a slot that lies below thousands of others. The wide hole that an outage or a
/// jump of the clock leaves stays open.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SlotSet(Arc<RangeInclusiveSet<u64>>);

impl SlotSet {
    /// Adds one slot.
    pub fn insert(&mut self, slot: u64) {
        self.add(slot..=slot);
    }

    /// Adds consecutive slots.
    pub fn insert_run(&mut self, slots: Range<u64>) {
        if !slots.is_empty() {
            self.add(slots.start..=slots.end - 1);
        }
    }

    fn add(&mut self, slots: RangeInclusive<u64>) {
        let runs = Arc::make_mut(&mut self.0);
        runs.insert(slots);
        if runs.len() > MAX_RUNS {
            let neighbours = runs.iter().zip(runs.iter().skip(1)).take(MAX_RUNS / 2);
            let holes = neighbours.map(|(below, above)| (*below.end(), *above.start()));
            let narrowest = holes.min_by_key(|(below, above)| above - below);
            runs.extend(narrowest.map(|(below, above)| below..=above));
        }
    }

    /// Whether the slot is in the set.
    pub fn contains(&self, slot: u64) -> bool {
        self.0.contains(&slot)
    }

    /// The lowest slot.
    pub fn first(&self) -> Option<u64> {
        self.0.first().map(|run| *run.start())
    }

    /// The highest slot.
    pub fn last(&self) -> Option<u64> {
        self.0.last().map(|run| *run.end())
    }

    /// The highest slot below `slot`.
    pub fn last_below(&self, slot: u64) -> Option<u64> {
        let run = self.0.overlapping(0..=slot.checked_sub(1)?).next_back()?;
        Some((*run.end()).min(slot - 1))
    }

    /// The stretches of `slots` that are not in the set, lowest first.
    pub fn holes(&self, slots: Range<u64>) -> Vec<Range<u64>> {
        if slots.is_empty() {
            return Vec::new();
        }
        let slots = slots.start..=slots.end - 1;
        self.0.gaps(&slots).map(|hole| *hole.start()..hole.end() + 1).collect()
    }

    /// The runs of consecutive slots, lowest first.
    pub fn runs(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.0.iter().cloned()
    }
}

impl FromIterator<u64> for SlotSet {
    fn from_iter<I: IntoIterator<Item = u64>>(slots: I) -> Self {
        Self(Arc::new(slots.into_iter().map(|slot| slot..=slot).collect()))
    }
}

impl BorshSerialize for SlotSet {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.runs().map(RangeInclusive::into_inner).collect::<Vec<_>>().serialize(writer)
    }
}

impl BorshDeserialize for SlotSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let runs = Vec::<(u64, u64)>::deserialize_reader(reader)?;
        if runs.iter().any(|(first, last)| first > last) {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "a run of slots goes backwards",
            ));
        }
        Ok(Self(Arc::new(runs.into_iter().map(|(first, last)| first..=last).collect())))
    }
}
