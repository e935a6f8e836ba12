//! When a run may let a slot expire, worked out apart from the node's own window.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use keelway_reassembly::SLOT_DURATION;

/// The tips that one run has been shown, by its wall clock or its host.
pub(crate) struct Expiry {
    behind: u32,
    started: Duration,
    /// For each slot, the monotonic time at which it was last the tip.
    last_current: BTreeMap<u64, Duration>,
    now: Duration,
    tip: u64,
}

impl Expiry {
    pub fn new(behind: u32, now: Duration) -> Self {
        Self { behind, started: now, last_current: BTreeMap::new(), now, tip: 0 }
    }

    pub fn note_tip(&mut self, tip: u64, now: Duration) {
        (self.tip, self.now) = (tip, now);
        self.last_current.insert(tip, now);
    }

    /// A slot must be behind the window, and have been past for a window's length of monotonic time.
    pub fn check(&self, slot: u64) -> Result<()> {
        ensure!(slot + u64::from(self.behind) < self.tip, "slot {slot} expired in the window");
        let not_past = self.last_current.range(..=slot).map(|(_, &at)| at);
        let past_for = self.now - not_past.max().unwrap_or(self.started);
        ensure!(
            past_for >= SLOT_DURATION * self.behind,
            "slot {slot} expired after only {past_for:?}"
        );
        Ok(())
    }
}
