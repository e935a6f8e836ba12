//! Another program on a node's disk, which takes room and frees it whether the node runs or not.

use std::time::Duration;

use anyhow::{Result, ensure};
use keelway_log::{Options, SimDisk};
use rand::Rng;

use crate::scenario::{Scenario, pick};

/// The log counts its newest and its spare segment as full, trims whole ones, and saves its peak late.
const SLACK_SEGMENTS: u64 = 4;

#[derive(Clone, Copy, Debug, Default)]
enum Habit {
    /// It takes its share at once, and no more.
    #[default]
    Fixed,
    /// It takes each byte that the node frees.
    Greedy,
    /// It keeps taking and freeing.
    Restless,
}

#[derive(Default)]
pub(crate) struct Crowding {
    habit: Habit,
    /// The log's largest size, and the lineage of that log.
    peak: (u64, u64),
}

/// The log's options, with a floor as small for a simulated log as the default is for a real one.
pub(crate) fn log_options(scenario: &Scenario) -> Options {
    Options { least_kept_bytes: scenario.log_bytes / 4, ..scenario.log_options() }
}

impl Crowding {
    /// The other program leaves only `free_bytes`.
    pub fn begin(&mut self, disk: &SimDisk, free_bytes: u64, scenario: &Scenario) {
        self.habit = pick(
            &mut scenario.seed.rng("crowding", free_bytes),
            &[Habit::Fixed, Habit::Greedy, Habit::Greedy, Habit::Restless],
        );
        disk.set_size(2 * scenario.log_bytes);
        disk.set_capacity(Some(disk.used_bytes() + free_bytes));
    }

    pub fn step(&self, disk: &SimDisk, scenario: &Scenario, now: Duration) {
        let rng = &mut scenario.seed.rng("free room", now.as_millis() as u64);
        let free_bytes = match self.habit {
            Habit::Fixed => return,
            Habit::Greedy => 0,
            Habit::Restless => pick(rng, &[0, 0, 1]) * rng.random_range(0..scenario.log_bytes / 2),
        };
        disk.set_capacity(Some(disk.used_bytes() + free_bytes));
    }

    /// However often the node restarts, the other program gets half of the log at most.
    /// Returns whether it has got any.
    pub fn check(&mut self, disk: &SimDisk, scenario: &Scenario, lineage: u64) -> Result<bool> {
        let (used, segment_bytes) = (disk.used_bytes(), scenario.log_options().segment_bytes);
        let peak = if self.peak.1 == lineage { self.peak.0.max(used) } else { used };
        self.peak = (peak.min(scenario.log_bytes), lineage);
        let slack = SLACK_SEGMENTS * segment_bytes;
        ensure!(used + slack >= self.peak.0 / 2, "the log has shrunk from {peak} to {used} bytes");
        Ok(used + slack < self.peak.0)
    }
}
