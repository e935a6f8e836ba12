//! Sets of slots as cursors hold them: a bounded number of runs, about two bytes each.

use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Deserializer, Serializer};

/// More than the 84 runs that the default window can hold.
const MOST_RUNS: usize = 96;

/// A set of slots.
pub type Runs = RangeInclusiveSet<u64>;

/// Fills the lowest holes until few enough are left, apart from those that meet `kept`. Returns the
/// end of the highest that it filled, or 0.
pub fn fill_lowest_holes(runs: &mut Runs, kept: &Runs) -> u64 {
    if runs.len() <= MOST_RUNS {
        return 0;
    }
    let between = |(lower, upper): (&RangeInclusive<u64>, &RangeInclusive<u64>)| {
        lower.end() + 1..=upper.start() - 1
    };
    let holes = runs.iter().zip(runs.iter().skip(1)).map(between);
    let mut holes: Vec<_> = holes.filter(|hole| !kept.overlaps(hole)).collect();
    holes.truncate((holes.len() + 1).saturating_sub(MOST_RUNS));
    let end = holes.last().map_or(0, |hole| hole.end() + 1);
    runs.extend(holes);
    end
}

/// Takes out the lowest run if there are too many.
pub fn pop_excess(runs: &mut Runs) -> Option<RangeInclusive<u64>> {
    let lowest = runs.first().filter(|_| runs.len() > MOST_RUNS)?.clone();
    runs.remove(lowest.clone());
    Some(lowest)
}

/// Writes each run as its distance from the one before, and its length.
pub fn serialize<S: Serializer>(runs: &Runs, serializer: S) -> Result<S::Ok, S::Error> {
    let mut previous_end = 0;
    serializer.collect_seq(runs.iter().map(|run| {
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
