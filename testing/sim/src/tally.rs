//! What a run went through, to show that the faults and the checks were reached.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Add;

/// Counts by name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally(BTreeMap<String, u64>);

impl Tally {
    pub(crate) fn note(&mut self, what: impl fmt::Display) {
        self.note_many(what, 1);
    }

    /// Adds to a count.
    pub fn note_many(&mut self, what: impl fmt::Display, count: usize) {
        *self.0.entry(what.to_string()).or_default() += count as u64;
    }

    /// How often this happened.
    pub fn count(&self, what: &str) -> u64 {
        self.0.get(what).copied().unwrap_or(0)
    }
}

impl Add for Tally {
    type Output = Self;

    fn add(mut self, other: Self) -> Self {
        other.0.into_iter().for_each(|(what, count)| *self.0.entry(what).or_default() += count);
        self
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(what, count)| writeln!(f, "{count:>12}  {what}"))
    }
}
