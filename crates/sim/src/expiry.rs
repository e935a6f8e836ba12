//! When a run may let a slot expire, worked out apart from the node's own window.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use keelway_reassembly::{Now, SLOT_DURATION, WindowSettings};

/// The tips that one run has been shown, by its wall clock or its host.
pub(crate) struct Expiry {
    window: WindowSettings,
    started: Duration,
    /// For each slot, the monotonic time at which it was last the tip.
    last_current: BTreeMap<u64, Duration>,
    /// The host's last tip in this run, and when it set it.
    host: Option<(u64, Duration)>,
    /// Whether an earlier run's host may have set the tip.
    may_have_host: bool,
    now: Duration,
    tip: u64,
}

impl Expiry {
    pub fn new(window: WindowSettings, may_have_host: bool, now: Duration) -> Self {
        Self {
            window,
            started: now,
            last_current: BTreeMap::new(),
            host: None,
            may_have_host,
            now,
            tip: 0,
        }
    }

    pub fn note_host(&mut self, tip: u64, now: Duration) {
        self.host = Some((tip, now));
    }

    /// A node whose host is silent may go by what leaders have signed, and they may be early.
    pub fn read_clock(&mut self, now: Now, true_tip: u64) {
        let by_clock = (now.unix.as_millis() / SLOT_DURATION.as_millis()) as u64;
        self.tip = match self.host {
            Some((tip, set_at)) if now.monotonic <= set_at + SLOT_DURATION => tip,
            Some(_) => true_tip + u64::from(self.window.ahead),
            None if self.may_have_host => by_clock.max(true_tip + u64::from(self.window.ahead)),
            None => by_clock,
        };
        self.now = now.monotonic;
        self.last_current.insert(self.tip, now.monotonic);
    }

    /// A slot must be behind the window, and have been past for a window's length of monotonic time.
    pub fn check(&self, slot: u64) -> Result<()> {
        let behind = self.window.behind;
        ensure!(slot + u64::from(behind) < self.tip, "slot {slot} expired in the window");
        let not_past = self.last_current.range(..=slot).map(|(_, &at)| at);
        let past_for = self.now - not_past.max().unwrap_or(self.started);
        ensure!(past_for >= SLOT_DURATION * behind, "slot {slot} expired after only {past_for:?}");
        Ok(())
    }
}
