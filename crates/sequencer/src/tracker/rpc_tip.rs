//! Moves the tip by an RPC's word. Unlike a host, an RPC may lag the chain, so its slot is only a lower bound.

use keelway_types::{Now, TipSource};

use super::WindowTracker;

/// An RPC is up to date while it lags by at most this much, or a quarter of the window's slots ahead.
const LEAST_TOLERANCE_SLOTS: u64 = 4;

impl WindowTracker {
    /// The slot that leaders are signing now, if a jump past the window to `tip` would leave it behind.
    pub fn live_slot_shut_out_by(&mut self, tip: u64, now: Now) -> Option<u64> {
        let live = self.chain_tip;
        let lately = self.timing.length_at(live).time_of(self.ahead_of(live));
        let is_live = now.monotonic.saturating_sub(self.chain_tip_rose?) <= lately;
        (is_live && tip > self.window(now).last && self.tail_of(tip) >= live).then_some(live)
    }

    /// Raises the tip to an RPC's `slot` if that can't shut out the chain's newest blocks.
    /// If the RPC is behind, or may be, it gives the slot at which the chain is thought to be.
    pub fn offer_tip(&mut self, slot: u64, now: Now) -> Option<u64> {
        let (before, old_tip) = (self.window(now), self.host().tip);
        let tolerance = (self.ahead_of(slot) / 4).max(LEAST_TOLERANCE_SLOTS);
        // The tip is left alone, so the window soon stretches as it does for a silent host.
        let known = self.chain_tip.max(old_tip.unwrap_or(0));
        if known.saturating_sub(slot) > tolerance {
            return Some(known);
        }

        // After a silence, the chain may have run on while the RPC stood still. The window stays stretched
        // until the RPC has made up for the time, or leaders are signing the slots around its own.
        let lately = self.timing.length_at(slot).time_of(tolerance);
        let is_borne_out = slot.abs_diff(self.chain_tip) <= tolerance
            && self.chain_tip_rose.is_some_and(|at| now.monotonic.saturating_sub(at) <= lately);
        if old_tip.is_none_or(|tip| tip < slot) {
            self.set_source(TipSource::Host { tip: slot });
            if before.is_host_silent && !is_borne_out {
                let made_up = self.paced_timing().time_between(before.least_tip, slot);
                self.tip_set = Some((now.monotonic, before.host_tip_age.saturating_sub(made_up)));
            }
        }
        let after = self.window(now);
        after.is_host_silent.then(|| after.least_tip.saturating_add(after.slots_since_host_tip))
    }
}
