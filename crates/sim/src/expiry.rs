//! When a run may let a slot expire, worked out apart from the node's own window.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use keelway_reassembly::{Now, SLOT_DURATION};

/// What one run's wall clock has shown.
pub(crate) struct Expiry {
    behind: u32,
    started: Duration,
    /// For each slot, the monotonic time at which the wall clock was last read in it.
    last_current: BTreeMap<u64, Duration>,
    now: Now,
}

fn slot_at(now: Now) -> u64 {
    (now.unix.as_millis() / SLOT_DURATION.as_millis()) as u64
}

impl Expiry {
    pub fn new(behind: u32, now: Now) -> Self {
        Self { behind, started: now.monotonic, last_current: BTreeMap::new(), now }
    }

    pub fn read_clock(&mut self, now: Now) {
        self.now = now;
        self.last_current.insert(slot_at(now), now.monotonic);
    }

    /// A slot must be behind the window, and have been past for a window's length of monotonic time.
    pub fn check(&self, slot: u64) -> Result<()> {
        ensure!(
            slot + u64::from(self.behind) < slot_at(self.now),
            "slot {slot} expired in the window"
        );
        let not_past = self.last_current.range(..=slot).map(|(_, &at)| at);
        let past_for = self.now.monotonic - not_past.max().unwrap_or(self.started);
        ensure!(
            past_for >= SLOT_DURATION * self.behind,
            "slot {slot} expired after only {past_for:?}"
        );
        Ok(())
    }
}
