//! Moves the tip by an RPC's word. Unlike a host, an RPC may be wrong in either direction.
//!
//! So the node refuses a slot only if the RPC and the leaders' signatures both rule it out. While the
//! two disagree, the window covers both places. See journal/bugs/662.

use std::time::Duration;

use keelway_types::{Now, TipSource};

use super::WindowTracker;

/// An RPC is up to date while it lags by at most this much, or a quarter of the window's slots ahead.
const LEAST_TOLERANCE_SLOTS: u64 = 4;
/// How far ahead of an untested tip the chain is looked for. A leader can open all its slots that far, and
/// those of whole epochs would crowd out honest blocks (bug 780).
const MOST_LAG_SLOTS: u64 = 2048;

/// What an RPC's tips are held against.
#[derive(Clone, Debug, Default)]
pub(super) struct RpcDoubt {
    /// Whether RPCs move the tip. A host is believed.
    is_on: bool,
    /// Peers show how far a first tip lags, so it needs no trial.
    has_peers: bool,
    /// The newest slot that over a third of the leaders have reached, and when this run first had one.
    proven: Option<(u64, Duration)>,
    /// The highest slot that an RPC or the peers gave against the signatures, and when. Those may be of old blocks.
    overruled: Option<(u64, Duration)>,
    /// The tip as an RPC gave it, and when it first did. Signatures don't age this one.
    given: Option<(u64, Duration)>,
    /// Since when leaders have been signing well ahead of the tip.
    outrun_since: Option<Duration>,
}

impl WindowTracker {
    /// Says that RPCs move the tip, and also gave the one in the log.
    pub fn doubt_tips(&mut self, has_peers: bool) {
        (self.rpc.is_on, self.rpc.has_peers) = (true, has_peers);
    }

    /// Admits the slots up to one that an honest peer has, in case the RPC lags. It admits none past that,
    /// or an early signer could move two groups of members ahead by turns.
    pub fn note_peers_reached(&mut self, slot: u64, now: Now) {
        if self.rpc.is_on {
            self.overrule(slot.saturating_sub(self.ahead_of(slot)), now);
        }
    }

    /// Whether leaders have signed anything within `window-ahead` of `slot`, or after it.
    pub fn has_blocks_near(&self, slot: u64) -> bool {
        self.chain_tip.saturating_add(self.ahead_of(slot)) >= slot
    }

    /// Refuses an RPC's `slot` if its window would leave behind the slot that leaders are signing now,
    /// and gives that one. The refused slot is still admitted, so that its leaders can bear it out.
    pub fn refuse_far_tip(&mut self, slot: u64, now: Now) -> Option<u64> {
        let live = self.chain_tip;
        let is_far = self.has_chain_risen(self.ahead_of(live), now) && self.tail_of(slot) > live;
        is_far.then(|| self.overrule(slot, now)).map(|()| live)
    }

    /// Raises the tip to an RPC's `slot`, or lowers it if leaders are signing the slots around that one.
    /// If the RPC is behind, or may be, it gives the slot at which the chain is thought to be.
    pub fn offer_tip(&mut self, slot: u64, now: Now) -> Option<u64> {
        let (before, tolerance) = (self.window(now), self.tolerance_at(slot));
        let is_borne_out =
            slot.abs_diff(self.chain_tip) <= tolerance && self.has_chain_risen(tolerance, now);
        match self.host().tip {
            Some(tip) if is_borne_out && tip.saturating_sub(slot) > self.ahead_of(slot) => {
                self.overrule(tip, now);
                self.set_source(TipSource::Host { tip: slot });
            }
            Some(tip) if tip >= slot => {}
            old_tip => {
                self.set_source(TipSource::Host { tip: slot });
                // The chain may have run on while the RPC stood still or crawled. The new tip then counts
                // as old, so the window stretches until the RPC has made up for the time.
                let is_outrun = self.chain_tip.saturating_sub(slot) > tolerance;
                if let Some(old) = old_tip
                    && (is_outrun || before.is_host_silent && !is_borne_out)
                {
                    let paced = self.paced_timing().time_between(old, slot);
                    let made_up = paced.min(self.timing.time_between(old, slot));
                    let age = before.host_tip_age.saturating_sub(made_up);
                    self.note_host_tip(slot, now.monotonic);
                    self.tip_set = Some((now.monotonic, age));
                }
            }
        }
        if self.host().tip == Some(slot) && self.rpc.given.is_none_or(|(given, _)| given != slot) {
            self.rpc.given = Some((slot, now.monotonic));
        }
        // A few leaders may sign early, so their word alone calls no RPC behind.
        let after = self.window(now);
        let known = after.least_tip.max(self.rpc.proven.map_or(0, |(slot, _)| slot));
        let is_behind = after.is_host_silent || known.saturating_sub(slot) > tolerance;
        is_behind.then(|| known.max(after.least_tip.saturating_add(after.slots_since_host_tip)))
    }

    /// Takes the slot that over a third of the leaders have reached. If the tip has lagged from its
    /// start, it now counts as that much older, so the window stretches to the chain.
    pub(super) fn test_rpc_tip(&mut self, proven: Option<u64>, now: Now) {
        if let Some(slot) = proven {
            let (old, since) = self.rpc.proven.unwrap_or((slot, now.monotonic));
            self.rpc.proven = Some((slot.max(old), since));
        }
        let Some(tip) = self.host().tip.filter(|_| self.rpc.is_on) else { return };
        let plausible = self.possible_tips(now).1.saturating_add(self.tolerance_at(tip));
        let since = self.rpc.outrun_since.unwrap_or(now.monotonic);
        self.rpc.outrun_since = (self.chain_tip > plausible).then_some(since);
        // Early signers stay ahead only for their own turns.
        let has_lasted = now.monotonic.saturating_sub(since) > self.patience_at(tip) / 2;
        if self.chain_tip > plausible && (has_lasted || proven > Some(plausible)) {
            self.tip_set = Some((now.monotonic, self.timing.time_between(tip, self.chain_tip)));
        }
    }

    /// The highest tip that may shut old slots out or end them.
    ///
    /// A third of the leaders take a third of a window to sign, so a sound RPC is within half a window
    /// of the proven slot. But among all the slots that a trial admits, liars lead a third of some window.
    /// So a lone node also goes no further than the RPC's slot and the time since then allow.
    pub(super) fn believed_tip(&self, now: Now) -> u64 {
        let by_time =
            self.rpc.given.filter(|_| !self.rpc.has_peers).map_or(u64::MAX, |(slot, at)| {
                slot.saturating_add(self.slots_made(slot, now.monotonic.saturating_sub(at)))
            });
        match self.rpc.proven {
            _ if !self.rpc.is_on => u64::MAX,
            Some((slot, _)) => {
                slot.saturating_add(self.settings.slots_behind(&self.timing, slot) / 2).min(by_time)
            }
            None => 0,
        }
    }

    /// The highest slot at which the chain may be, if it would be at `most` by the tip alone.
    ///
    /// A first tip may lag by any time. On a lone node it is on trial until blocks have had a window's time to
    /// show that. A member would offer its peers whatever a leader signed early meanwhile (bug 780).
    pub(super) fn highest_possible(&self, most: u64, now: Now) -> u64 {
        let is_recent = |&(_, at): &(u64, Duration)| now.monotonic < at + self.patience_at(most);
        let is_on_trial = self.rpc.is_on
            && !self.rpc.has_peers
            && self.is_tip_known()
            && self.rpc.proven.is_none_or(|first| is_recent(&first));
        let lag = if is_on_trial { MOST_LAG_SLOTS } else { 0 };
        let overruled = self.rpc.overruled.filter(is_recent).map_or(0, |(slot, _)| slot);
        most.saturating_add(lag).max(overruled)
    }

    fn overrule(&mut self, slot: u64, now: Now) {
        let patience = self.patience_at(slot);
        // Another RPC's higher slot stays for as long as that RPC keeps giving it.
        if self.rpc.overruled.is_none_or(|(it, at)| it <= slot || at + patience / 2 < now.monotonic)
        {
            self.rpc.overruled = Some((slot, now.monotonic));
        }
    }

    /// Whether leaders have signed a newer slot within the time of so many `slots`.
    fn has_chain_risen(&self, slots: u64, now: Now) -> bool {
        let lately = self.timing.length_at(self.chain_tip).time_of(slots);
        self.chain_tip_rose.is_some_and(|at| now.monotonic.saturating_sub(at) <= lately)
    }

    fn tolerance_at(&self, slot: u64) -> u64 {
        (self.ahead_of(slot) / 4).max(LEAST_TOLERANCE_SLOTS)
    }

    fn patience_at(&self, slot: u64) -> Duration {
        self.settings.time_behind(&self.timing, slot)
    }
}
