//! Sets of slots, kept as runs.

use std::io;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use rangemap::RangeInclusiveSet;

/// With one slot in twenty skipped, this many runs reach back nine hours.
const MAX_RUNS: usize = 4096;

/// An exact set of slots, not a high-water mark: one slot far ahead says nothing of those before it.
///
/// Past 4,096 runs the lowest hole is filled in, so the set only ever errs towards holding a slot,
/// and only one that lies below thousands of others.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SlotSet(RangeInclusiveSet<u64>);

impl SlotSet {
    /// Adds one slot.
    pub fn insert(&mut self, slot: u64) {
        self.0.insert(slot..=slot);
        if self.0.len() > MAX_RUNS {
            let starts: Vec<u64> = self.runs().take(2).map(|run| *run.start()).collect();
            self.0.insert(starts[0]..=starts[1]);
        }
    }

    /// Whether the slot is in the set.
    pub fn contains(&self, slot: u64) -> bool {
        self.0.contains(&slot)
    }

    /// The highest slot.
    pub fn last(&self) -> Option<u64> {
        self.0.last().map(|run| *run.end())
    }

    /// The highest slot below `slot`.
    pub fn last_below(&self, slot: u64) -> Option<u64> {
        let run = self.0.iter().rev().find(|run| *run.start() < slot)?;
        Some((*run.end()).min(slot - 1))
    }

    /// The runs of consecutive slots, lowest first.
    pub fn runs(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.0.iter().cloned()
    }
}

impl FromIterator<u64> for SlotSet {
    fn from_iter<I: IntoIterator<Item = u64>>(slots: I) -> Self {
        Self(slots.into_iter().map(|slot| slot..=slot).collect())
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
        Ok(Self(runs.into_iter().map(|(first, last)| first..=last).collect()))
    }
}
