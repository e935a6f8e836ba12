//! Sets of slots as cursors hold them: a bounded number of runs, about two bytes each.

use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Deserializer, Serializer};

/// More than the 84 runs that the default window can hold.
const MOST_RUNS: usize = 96;

/// A set of slots.
pub type Runs = RangeInclusiveSet<u64>;

/// Takes out the lowest run if there are too many.
pub fn pop_excess(runs: &mut Runs) -> Option<RangeInclusive<u64>> {
    pop_beyond(runs, MOST_RUNS)
}

/// Takes out the lowest run if there are more than `most`.
pub fn pop_beyond(runs: &mut Runs, most: usize) -> Option<RangeInclusive<u64>> {
    let lowest = runs.first().filter(|_| runs.len() > most)?.clone();
    runs.remove(lowest.clone());
    Some(lowest)
}

/// Writes each run as its distance from the one before, and its length.
pub fn serialize<S: Serializer>(runs: &Runs, serializer: S) -> Result<S::Ok, S::Error> {
    serialize_runs(runs.iter().cloned(), serializer)
}

/// As [`serialize`], for any runs that are in order.
pub fn serialize_runs<S: Serializer>(
    runs: impl Iterator<Item = RangeInclusive<u64>>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut previous_end = 0;
    serializer.collect_seq(runs.map(|run| {
        (run.start() - std::mem::replace(&mut previous_end, *run.end()), run.end() - run.start())
    }))
}

/// Reads what [`serialize`] wrote.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Runs, D::Error> {
    let mut end = 0u64;
    let runs =
        Vec::<(u64, u64)>::deserialize(deserializer)?.into_iter().map(|(distance, length)| {
            let start = end.saturating_add(distance);
            end = start.saturating_add(length);
            start..=end
        });
    Ok(runs.collect())
}
