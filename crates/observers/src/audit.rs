//! Finds out which stripes really come, without I/O.
//!
//! A set is recovered from its first four stripes, and the node checks no packet of it after that. So for
//! a secret sample of sets, the audit compares what arrives with the fragments that were recovered. An
//! upstream that sends junk then counts as sending nothing.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use keelway_relay::Stripes;

/// Full load has 800 in a period.
const MOST_SAMPLES: usize = 8192;
/// A fragment may arrive up to two periods before its set is recovered, and one after.
const PERIODS_KEPT: usize = 4;

/// The sampled fragments of one stripe in one period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Those that the node came by in any way.
    pub authentic: u32,
    /// Those of them that came as datagrams in time.
    pub arrived: u32,
}

#[derive(Default)]
struct Period {
    arrived: HashSet<u64>,
    authentic: Vec<(u8, u64)>,
}

/// The hashes of the sampled fragments of the last second.
pub struct Audit {
    /// The newest is first.
    periods: VecDeque<Period>,
}

impl Default for Audit {
    fn default() -> Self {
        Self { periods: (0..PERIODS_KEPT).map(|_| Period::default()).collect() }
    }
}

impl Audit {
    /// One set in this many is sampled.
    pub const SETS_ONE_IN: u64 = 64;
    /// How often [`Self::end_period`] must be called.
    pub const PERIOD: Duration = Duration::from_millis(250);

    /// Notes an unchecked datagram.
    pub fn note_arrival(&mut self, hash: u64) {
        let arrived = &mut self.periods[0].arrived;
        arrived.extend((arrived.len() < MOST_SAMPLES).then_some(hash));
    }

    /// Notes an authentic or recovered fragment.
    pub fn note_authentic(&mut self, position: u8, hash: u64) {
        let authentic = &mut self.periods[0].authentic;
        authentic.extend((authentic.len() < MOST_SAMPLES).then_some((position, hash)));
    }

    /// Counts the period before the one that ends. After a flood it counts nothing, or a stranger could
    /// make every upstream look bad.
    pub fn end_period(&mut self) -> [Tally; Stripes::COUNT] {
        let mut tallies = [Tally::default(); Stripes::COUNT];
        if self.periods.iter().all(|it| it.arrived.len() < MOST_SAMPLES) {
            for (position, hash) in &self.periods[1].authentic {
                let tally = &mut tallies[Stripes::of(*position)];
                tally.authentic += 1;
                tally.arrived += u32::from(self.periods.iter().any(|it| it.arrived.contains(hash)));
            }
        }
        self.periods.pop_back();
        self.periods.push_front(Period::default());
        tallies
    }
}
