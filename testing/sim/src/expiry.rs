//! When a run may let a slot expire, worked out apart from the node's own window.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use keelway_types::{Now, SlotTiming};

use crate::Scenario;
use crate::scenario::WindowSlots;

/// The tips that one run has been shown, by its wall clock or its host.
#[derive(Clone)]
pub(crate) struct Expiry {
    window: WindowSlots,
    timing: SlotTiming,
    started: Duration,
    /// The newest block in the log at the start. One that outlasted a failed sync was never reported.
    newest_at_start: Option<u64>,
    /// The rising tips, each with the monotonic time at which it was first reached.
    first_current: BTreeMap<u64, Duration>,
    /// The host's last tip in this run, and when it set it.
    host: Option<(u64, Duration)>,
    /// Whether an earlier run's host may have set the tip.
    may_have_host: bool,
    /// The host's root, as the log has it.
    pub root: Option<u64>,
    now: Duration,
    tip: u64,
}

impl Expiry {
    pub fn new(scenario: &Scenario, newest_at_start: Option<u64>, now: Duration) -> Self {
        Self {
            window: scenario.window,
            timing: scenario.timing.clone(),
            started: now,
            newest_at_start,
            first_current: BTreeMap::new(),
            host: None,
            may_have_host: scenario.host.sets_tip,
            root: None,
            now,
            tip: 0,
        }
    }

    pub fn note_host(&mut self, tip: u64, now: Duration) {
        self.host = Some((tip, now));
    }

    /// A node whose host is silent may go by what leaders have signed, and they may be early.
    pub fn read_clock(&mut self, now: Now, true_tip: u64) {
        let by_clock = self.timing.slot_at(now.unix);
        let length = |slot| self.timing.length_at(slot).duration();
        self.tip = match self.host {
            Some((tip, set_at)) if now.monotonic <= set_at + length(tip) => tip,
            Some(_) => true_tip + u64::from(self.window.ahead),
            None if self.may_have_host => by_clock.max(true_tip + u64::from(self.window.ahead)),
            None => by_clock,
        };
        self.now = now.monotonic;
        let highest = self.first_current.last_key_value().map_or(0, |(&tip, _)| tip);
        let since = if self.first_current.is_empty() { self.started } else { now.monotonic };
        self.first_current.entry(highest.max(self.tip).max(true_tip)).or_insert(since);
    }

    /// A slot that may still get its block goes on collecting while the root holds it.
    pub fn check_closed(&self, slot: u64) -> Result<()> {
        let is_held = self.root.is_some_and(|root| slot > root);
        ensure!(!is_held, "slot {slot} was closed though the host's root holds it");
        Ok(())
    }

    /// The node must have run for a window's length since the slot could first be seen, in this run and
    /// the `earlier` ones. The slot must also be behind the window, or else be past and have a later block
    /// that is that old.
    pub fn check(
        &self,
        slot: u64,
        later_block_at: Option<Duration>,
        earlier: &[Self],
    ) -> Result<()> {
        let (behind, runs) = (self.window.behind, || earlier.iter().chain([self]));
        // Across a change, the window takes at least as long as it would with the shorter slots.
        let length = self.timing.shortest().time_of(behind.into());
        let restored_at = runs().find(|it| it.newest_at_start > Some(slot)).map(|it| it.started);
        let later_block_at = later_block_at.into_iter().chain(restored_at).min();
        let is_owed = later_block_at.is_some_and(|at| self.now >= at + length);
        let margin = if is_owed { 0 } else { behind.into() };
        ensure!(slot + margin < self.tip, "slot {slot} expired in the window");
        let open_for: Duration = runs().map(|run| run.time_admitted(slot)).sum();
        ensure!(open_for >= length, "slot {slot} expired after only {open_for:?}");
        Ok(())
    }

    fn time_admitted(&self, slot: u64) -> Duration {
        let admitted =
            self.first_current.range(slot.saturating_sub(self.window.ahead.into())..).next();
        self.now - admitted.map_or(self.now, |(_, &at)| at)
    }
}
