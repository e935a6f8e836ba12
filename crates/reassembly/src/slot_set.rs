//! Sets of slots, kept as runs.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use rangemap::RangeInclusiveSet;

/// How many runs [`SlotSet::fill_holes_below`] leaves. With one slot in twenty skipped, they reach back nine hours.
const MOST_RUNS: usize = 4096;

/// An exact set of slots, not a high-water mark: one slot far ahead says nothing of those before it.
/// Clones are cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SlotSet(Arc<RangeInclusiveSet<u64>>);

impl SlotSet {
    /// Adds one slot.
    pub fn insert(&mut self, slot: u64) {
        Arc::make_mut(&mut self.0).insert(slot..=slot);
    }

    /// Adds consecutive slots.
    pub fn insert_run(&mut self, slots: Range<u64>) {
        if !slots.is_empty() {
            Arc::make_mut(&mut self.0).insert(slots.start..=slots.end - 1);
        }
    }

    /// Takes out consecutive slots.
    pub fn remove_run(&mut self, slots: Range<u64>) {
        if self.within(slots.clone()).next().is_some() {
            Arc::make_mut(&mut self.0).remove(slots.start..=slots.end - 1);
        }
    }

    /// Bounds the set's size by filling in its narrowest holes under `slot`, and returns whether it
    /// filled any. The newest holes stay, and so does the wide one that a jump of the clock leaves.
    pub fn fill_holes_below(&mut self, slot: u64) -> bool {
        let Some(excess) = self.0.len().checked_sub(MOST_RUNS) else { return false };
        let end = slot.min(self.start_of_newest_runs(MOST_RUNS / 2));
        let holes = self.holes(self.first().unwrap_or(0)..end).filter(|hole| hole.end < slot);
        let narrowest = holes.k_smallest_by_key(excess, |hole| hole.end - hole.start);
        narrowest.map(|hole| self.insert_run(hole)).count() > 0
    }

    /// Where the highest `count` runs start, or 0 if the set has no more than that.
    pub fn start_of_newest_runs(&self, count: usize) -> u64 {
        let older = self.0.len().checked_sub(count).filter(|&older| older > 0);
        older.and_then(|older| self.0.iter().nth(older)).map_or(0, |run| *run.start())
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
    pub fn holes(&self, slots: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let mut start = slots.start;
        let runs = self.within(slots.clone()).chain(std::iter::once(slots.end..slots.end));
        let holes = runs.map(move |run| std::mem::replace(&mut start, run.end)..run.start);
        holes.filter(|hole| !hole.is_empty())
    }

    /// The stretches of `slots` that are in the set, lowest first.
    pub fn within(&self, slots: Range<u64>) -> impl Iterator<Item = Range<u64>> + use<'_> {
        let runs = (!slots.is_empty()).then(|| self.0.overlapping(slots.start..=slots.end - 1));
        (runs.into_iter().flatten())
            .map(move |run| slots.start.max(*run.start())..(slots.end - 1).min(*run.end()) + 1)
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
