//! Latencies in a form that is small in a record and can hold "never".

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The latency of something that never happened.
pub const NEVER: u64 = u64::MAX;

/// Counts by microseconds. Each value is rounded up by at most 1 part in 32.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    /// Counts `times` samples of `us`.
    pub fn add(&mut self, us: u64, times: u64) {
        let low_bits = (u64::MAX >> 6).checked_shr(us.leading_zeros()).unwrap_or(0);
        *self.0.entry(us | low_bits).or_default() += times;
    }

    /// Adds all of another's samples.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&us, &times)| self.add(us, times));
    }

    /// How many samples there are.
    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// Whether there are no samples.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each value, with the share of samples that are no larger.
    pub fn shares(&self) -> impl Iterator<Item = (u64, f64)> {
        let (count, mut seen) = (self.count() as f64, 0);
        self.0.iter().map(move |(&us, times)| {
            seen += times;
            (us, seen as f64 / count)
        })
    }

    /// The least value that covers `share` of the samples, if there are any.
    pub fn quantile(&self, share: f64) -> Option<u64> {
        self.shares().find(|&(_, covered)| covered >= share).map(|(us, _)| us)
    }
}

impl<'a> std::iter::Sum<&'a Self> for Histogram {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        let mut all = Self::default();
        parts.for_each(|part| all.merge(part));
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_never_flatter() {
        let mut histogram = Histogram::default();
        (0..99_000).for_each(|us| histogram.add(us, 1));
        histogram.add(NEVER, 1000);
        assert!((49_999..51_600).contains(&histogram.quantile(0.5).unwrap()));
        assert!((98_999..102_100).contains(&histogram.quantile(0.99).unwrap()));
        assert_eq!(histogram.quantile(0.991), Some(NEVER));
        assert_eq!(Histogram::default().quantile(0.5), None);
    }
}
