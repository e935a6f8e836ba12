//! Moves the tip by an RPC's word. Unlike a host, an RPC may be wrong in either direction.
//!
//! So the node refuses a slot only if the RPC and the leaders' signatures both rule it out. While the
//! two disagree, the window covers both places. See journal/bugs/662.

use std::ops::Range;
use std::time::Duration;

use keelway_types::{Now, TipSource};

use super::WindowTracker;
use crate::Sequencer;

/// An RPC is up to date while it lags by at most this much, or a quarter of the window's slots ahead.
const LEAST_TOLERANCE_SLOTS: u64 = 4;
/// How far ahead of an untested tip a lone node looks for the chain. A leader can open all its slots that
/// far, and those of whole epochs would crowd out honest blocks (bug 780).
const LONE_TRIAL_SLOTS: u64 = 2048;

/// What an RPC's tips are held against.
#[derive(Clone, Debug, Default)]
pub(super) struct RpcDoubt {
    /// Whether RPCs move the tip. A host is believed.
    is_on: bool,
    /// By how many slots the first tip may lag. At 0, it needs no trial.
    trial_slots: u64,
    /// The newest slot that over a third of the leaders have reached, and when this run first had one.
    proven: Option<(u64, Duration)>,
    /// The highest slot that an RPC or the peers gave against the signatures, and when. Those may be of old blocks.
    overruled: Option<(u64, Duration)>,
    /// The tip as an RPC gave it, and when it first did. Signatures don't age this one.
    given: Option<(u64, Duration)>,
    /// Since when leaders have been signing well ahead of the tip.
    outrun_since: Option<Duration>,
    /// The newest slot that was signed far ahead of the RPC's, while blocks came on time by the RPC.
    newest_early: Option<u64>,
}

impl WindowTracker {
    /// Says that RPCs move the tip, and also gave the one in the log. A member's peers show how far that lags.
    pub fn doubt_tips(&mut self, has_peers: bool) {
        self.rpc.is_on = true;
        self.rpc.trial_slots = if has_peers { 0 } else { LONE_TRIAL_SLOTS };
    }

    /// Takes the time at which the chain made an RPC's `slot`, by the chain's own clock. If that was long ago,
    /// every member's RPC may lag (bug 782). Or a clock is wrong, so this only puts the tip on trial.
    pub fn date_tip(&mut self, slot: u64, made_unix: Duration, now: Now) {
        let Some(tip) = self.host().tip.filter(|_| self.is_tip_untested(now)) else { return };
        let made_since = self.most_slots_made(slot, now.unix.saturating_sub(made_unix));
        if slot.abs_diff(tip) <= self.tolerance_at(tip) && made_since > self.ahead_of(tip) / 2 {
            self.rpc.trial_slots = self.rpc.trial_slots.max(made_since);
        }
    }

    /// Whether blocks have not yet had a window's time to show how far the RPCs' first tip lags.
    pub fn is_tip_untested(&self, now: Now) -> bool {
        self.rpc.is_on && self.rpc.proven.is_none_or(|first| self.is_recent(first, now))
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

    /// The slots whose signatures say nothing of how far the chain is.
    ///
    /// Among all the slots that a trial admits, liars lead a third of some window. So while blocks come
    /// when the RPC says that they should, whatever is signed past its window was signed early (bug 781).
    pub(super) fn slots_signed_early(&mut self, sequencer: &Sequencer, now: Now) -> Range<u64> {
        let Some(by_time) = self.given_by_time(now) else { return 0..0 };
        let highest = by_time.max(self.recently_overruled(now));
        let first = highest.saturating_add(self.ahead_of(highest) + 1);
        if self.are_blocks_on_time(sequencer, now) {
            let newest = sequencer.seen_slots_newest_first().next();
            self.rpc.newest_early = newest.filter(|&slot| slot >= first);
        }
        let early = first..self.rpc.newest_early.map_or(0, |slot| slot.saturating_add(1));
        if let Some((proven, _)) = self.rpc.proven.as_mut().filter(|it| early.contains(&it.0)) {
            *proven = 0;
        }
        early
    }

    /// Whether the RPC's slot has just moved, and a slot near it has just had its first fragment.
    fn are_blocks_on_time(&self, sequencer: &Sequencer, now: Now) -> bool {
        let Some((tip, given_at)) = self.rpc.given else { return false };
        let tolerance = self.tolerance_at(tip);
        let lately = self.timing.length_at(tip).time_of(tolerance);
        let is_fresh = |at: Duration| now.monotonic.saturating_sub(at) <= lately;
        let near = tip.saturating_sub(tolerance)..=tip.saturating_add(tolerance);
        is_fresh(given_at) && near.filter_map(|slot| sequencer.first_heard(slot)).any(is_fresh)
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
        let lasted = now.monotonic.saturating_sub(since);
        let has_lasted = lasted > self.patience_at(tip) / 2;
        // During a trial, the leaders at the RPC's slot first get a few turns to bear it out.
        let few_turns = self.timing.length_at(tip).time_of(self.ahead_of(tip));
        let is_proven = proven > Some(plausible) && (lasted > few_turns || !self.is_on_trial(now));
        if self.chain_tip > plausible && (has_lasted || is_proven) {
            self.tip_set = Some((now.monotonic, self.timing.time_between(tip, self.chain_tip)));
        }
    }

    /// The highest tip that may shut old slots out or end them.
    ///
    /// A third of the leaders take a third of a window to sign, so a sound RPC is within half a window
    /// of the proven slot. But among all the slots that a trial admits, liars lead a third of some window.
    /// So a node with a trial also goes no further than the RPC's slot and the time since then allow.
    pub(super) fn believed_tip(&self, now: Now) -> u64 {
        let by_time = self.given_by_time(now).filter(|_| self.has_trial()).unwrap_or(u64::MAX);
        match self.rpc.proven {
            _ if !self.rpc.is_on => u64::MAX,
            Some((slot, _)) => slot.saturating_add(self.half_window_at(slot)).min(by_time),
            None => 0,
        }
    }

    /// The highest slot at which the chain may be, if it would be at `most` by the tip alone.
    pub(super) fn highest_possible(&self, most: u64, now: Now) -> u64 {
        let lag = if self.is_on_trial(now) { self.rpc.trial_slots } else { 0 };
        // The "early" slots are the real chain if someone sends old blocks in step with a lagging RPC.
        let past_early = (self.rpc.newest_early.filter(|_| self.has_trial()))
            .map_or(0, |slot| slot.saturating_add(self.half_window_at(slot)));
        most.saturating_add(lag).max(self.recently_overruled(now)).max(past_early)
    }

    fn has_trial(&self) -> bool {
        self.rpc.trial_slots > 0
    }

    fn is_on_trial(&self, now: Now) -> bool {
        self.has_trial() && self.is_tip_known() && self.is_tip_untested(now)
    }

    /// The RPC's slot, plus those that the chain can have made since the RPC first gave it.
    fn given_by_time(&self, now: Now) -> Option<u64> {
        let (slot, at) = self.rpc.given?;
        Some(slot.saturating_add(self.slots_made(slot, now.monotonic.saturating_sub(at))))
    }

    fn recently_overruled(&self, now: Now) -> u64 {
        self.rpc.overruled.filter(|&it| self.is_recent(it, now)).map_or(0, |(slot, _)| slot)
    }

    fn is_recent(&self, (slot, at): (u64, Duration), now: Now) -> bool {
        now.monotonic < at + self.patience_at(slot)
    }

    fn half_window_at(&self, slot: u64) -> u64 {
        self.settings.slots_behind(&self.timing, slot) / 2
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
