//! Sets of slots, kept as runs.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;

/// How many runs [`SlotSet::fill_holes_below`] leaves.
const MOST_RUNS: usize = 4096;

/// An exact set of slots, not a high-water mark: one slot far ahead says nothing of those before it.
/// Clones are cheap.
///
/// It is a sorted list of each run's first and last slot, just as a checkpoint stores it. A search
/// of the log reads many checkpoints, and building a tree of each would take most of its time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SlotSet(Arc<Vec<(u64, u64)>>);

impl SlotSet {
    /// The slots of these runs. It is quick if they are in order.
    pub fn from_runs(runs: impl IntoIterator<Item = Range<u64>>) -> Self {
        let mut set = Self::default();
        runs.into_iter().for_each(|run| set.insert_run(run));
        set
    }

    /// The slots that are in either set.
    pub fn union(&self, other: &Self) -> Self {
        let mut set = Self::default();
        self.0.iter().merge(other.0.iter()).for_each(|&(first, last)| set.add(first, last));
        set
    }

    /// The slots that are in both sets. It is quickest if this one has fewer runs.
    pub fn intersection(&self, other: &Self) -> Self {
        let within = |&(first, last): &(u64, u64)| {
            let met = other.0[other.places(first, last)].iter();
            met.map(move |run| (run.0.max(first), run.1.min(last)))
        };
        Self(Arc::new(self.0.iter().flat_map(within).collect()))
    }

    /// The slots that are in this set alone.
    pub fn without(&self, other: &Self) -> Self {
        // Two checkpoints of one log begin with mostly the same runs.
        let shared = self.0.iter().zip(other.0.iter()).take_while(|(own, its)| own == its).last();
        let rest = self.within(shared.map_or(0, |(run, _)| run.1)..u64::MAX);
        let mut set = Self::from_runs(rest.flat_map(|run| other.holes(run)));
        if self.contains(u64::MAX) && !other.contains(u64::MAX) {
            set.insert(u64::MAX);
        }
        set
    }

    /// Adds one slot.
    pub fn insert(&mut self, slot: u64) {
        self.add(slot, slot);
    }

    /// Adds consecutive slots.
    pub fn insert_run(&mut self, slots: Range<u64>) {
        if !slots.is_empty() {
            self.add(slots.start, slots.end - 1);
        }
    }

    /// Adds runs in any order, in one pass. Added singly, each would move all the runs above it.
    pub fn insert_runs(&mut self, runs: impl IntoIterator<Item = Range<u64>>) {
        let added = Self::from_runs(runs.into_iter().sorted_by_key(|run| run.start));
        if !added.is_empty() {
            *self = self.union(&added);
        }
    }

    /// Adds the slots from a first to a last.
    pub fn insert_slots(&mut self, slots: RangeInclusive<u64>) {
        if !slots.is_empty() {
            self.add(*slots.start(), *slots.end());
        }
    }

    fn add(&mut self, first: u64, last: u64) {
        let met = self.places(first.saturating_sub(1), last.saturating_add(1));
        let joined = (self.0[met.clone()].iter())
            .fold((first, last), |joined, run| (joined.0.min(run.0), joined.1.max(run.1)));
        Arc::make_mut(&mut self.0).splice(met, [joined]);
    }

    /// Takes out consecutive slots.
    pub fn remove_run(&mut self, slots: Range<u64>) {
        if !slots.is_empty() {
            self.remove_slots(slots.start..=slots.end - 1);
        }
    }

    /// Takes out the slots from a first to a last.
    pub fn remove_slots(&mut self, slots: RangeInclusive<u64>) {
        let (start, end) = slots.into_inner();
        let met = self.places(start, end);
        if start <= end && !met.is_empty() {
            let (first, last) = (self.0[met.start].0, self.0[met.end - 1].1);
            let below = (first < start).then(|| (first, start - 1));
            let above = (last > end).then(|| (end + 1, last));
            Arc::make_mut(&mut self.0).splice(met, below.into_iter().chain(above));
        }
    }

    /// Where the runs are that have a slot from `first` to `last`.
    fn places(&self, first: u64, last: u64) -> Range<usize> {
        self.0.partition_point(|run| run.1 < first)..self.0.partition_point(|run| run.0 <= last)
    }

    fn places_of(&self, slots: &Range<u64>) -> Range<usize> {
        if slots.is_empty() { 0..0 } else { self.places(slots.start, slots.end - 1) }
    }

    /// Bounds the set's size by filling in its narrowest holes under `slot`, and returns whether it
    /// filled any. The newest holes stay, and so does the wide one that a jump of the clock leaves.
    pub fn fill_holes_below(&mut self, slot: u64) -> bool {
        let Some(excess) = self.0.len().checked_sub(MOST_RUNS) else { return false };
        let end = slot.min(self.exact_from());
        let holes = self.holes(self.first().unwrap_or(0)..end).filter(|hole| hole.end < slot);
        let narrowest = holes.k_smallest_by_key(excess, |hole| hole.end - hole.start);
        let fills_any = narrowest.len() > 0;
        self.insert_runs(narrowest);
        fills_any
    }

    /// [`Self::fill_holes_below`] has filled no hole from this slot on.
    pub fn exact_from(&self) -> u64 {
        self.start_of_newest_runs(MOST_RUNS / 2)
    }

    /// Fills in the narrowest holes until `most` runs are left.
    pub fn fill_narrowest_holes(&mut self, most: usize) {
        let holes = self.holes(self.first().unwrap_or(0)..self.last().unwrap_or(0));
        let excess = self.0.len().saturating_sub(most);
        let narrowest = holes.k_smallest_by_key(excess, |hole| hole.end - hole.start);
        self.insert_runs(narrowest);
    }

    /// Where the highest `count` runs start, or 0 if the set has no more than that.
    pub fn start_of_newest_runs(&self, count: usize) -> u64 {
        if self.0.len() > count { self.0[self.0.len() - count].0 } else { 0 }
    }

    /// Whether the slot is in the set.
    pub fn contains(&self, slot: u64) -> bool {
        !self.places(slot, slot).is_empty()
    }

    /// Whether it has no slot.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The lowest slot.
    pub fn first(&self) -> Option<u64> {
        self.0.first().map(|run| run.0)
    }

    /// The highest slot.
    pub fn last(&self) -> Option<u64> {
        self.0.last().map(|run| run.1)
    }

    /// The highest slot below `slot`.
    pub fn last_below(&self, slot: u64) -> Option<u64> {
        self.within(0..slot).next_back().map(|run| run.end - 1)
    }

    /// The stretches of `slots` that are not in the set, lowest first.
    pub fn holes(&self, slots: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let mut start = slots.start;
        let runs = self.within(slots.clone()).chain(std::iter::once(slots.end..slots.end));
        let holes = runs.map(move |run| std::mem::replace(&mut start, run.end)..run.start);
        holes.filter(|hole| !hole.is_empty())
    }

    /// The stretches of `slots` that are in the set, lowest first.
    pub fn within(&self, slots: Range<u64>) -> impl DoubleEndedIterator<Item = Range<u64>> {
        (self.0[self.places_of(&slots)].iter())
            .map(move |&(first, last)| first.max(slots.start)..last.min(slots.end - 1) + 1)
    }

    /// The runs of consecutive slots, lowest first.
    pub fn runs(&self) -> impl DoubleEndedIterator<Item = RangeInclusive<u64>> + ExactSizeIterator {
        self.0.iter().map(|&(first, last)| first..=last)
    }
}

impl FromIterator<u64> for SlotSet {
    fn from_iter<I: IntoIterator<Item = u64>>(slots: I) -> Self {
        let mut set = Self::default();
        slots.into_iter().for_each(|slot| set.insert(slot));
        set
    }
}

impl BorshSerialize for SlotSet {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.as_slice().serialize(writer)
    }
}

impl BorshDeserialize for SlotSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let runs = Vec::<(u64, u64)>::deserialize_reader(reader)?;
        let is_in_order = runs.iter().all(|(first, last)| first <= last)
            && runs.is_sorted_by(|below, above| below.1 < above.0);
        let error = || io::Error::new(io::ErrorKind::InvalidData, "runs of slots are out of order");
        is_in_order.then(|| Self(Arc::new(runs))).ok_or_else(error)
    }
}
