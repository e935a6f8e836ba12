//! Moves the tip by what an RPC reports. Unlike a host, an RPC may be wrong in either direction.
//!
//! So the node refuses a slot only if the RPC and the leaders' signatures both rule it out. While the
//! two disagree, the window covers both places. See journal/what-bears-out-a-tip.md.

use std::ops::Range;
use std::time::Duration;

use keelway_fragment::Schedule;
use keelway_types::{Now, TipSource};

use super::WindowTracker;
use super::recent_signers::RecentSigners;
use crate::Sequencer;

/// An RPC is up to date while it lags by at most this much, or a quarter of the window's slots ahead.
const LEAST_TOLERANCE_ROUNDS: u64 = 4;
/// How far ahead of an untested tip a lone node looks for the chain. A leader can open all its slots that
/// far, and those of whole epochs would crowd out honest blocks (bug 780).
const LONE_TRIAL_SLOTS: u64 = 2048;
/// Agave calls itself healthy up to 128 slots behind. A chain's clock that shows far more may well be wrong itself.
const USUAL_LAG_SLOTS: u64 = 256;
/// The leaders of so many of the newest signed rounds can confirm an RPC's tip.
const RECENT_ROUNDS: u64 = 1024;
/// An RPC that lags gains on the chain only if it is faster by one part in this many. No pace is known better.
const GAIN_ONE_IN: u32 = 16;

/// The highest tips that the leaders bear out.
pub(super) struct Believed {
    /// Slots may end by this one. Their blocks can still come as `late`.
    pub to_end: u64,
    /// Packets may be refused by this one, which would also hide that it is wrong.
    pub to_shut_out: u64,
}

/// What an RPC's tips are held against.
#[derive(Clone, Debug, Default)]
pub(super) struct RpcDoubt {
    /// Whether RPCs move the tip. A host is believed.
    pub is_on: bool,
    /// By how many slots the first tip may lag. At 0, it needs no trial.
    trial_slots: u64,
    /// A lag beyond that which the chain's clock shows, and when it first did.
    far_lag: Option<(u64, Duration)>,
    /// More slots came there than a chain can make, so they are a liar's.
    is_far_lag_flooded: bool,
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
    /// A monotonic time, and how long before it a chain that has not halted made the tip's slot.
    /// Only an RPC that makes up for that time, or a block that comes on time, brings it down.
    lag: Option<(Duration, Duration)>,
    recent_signers: RecentSigners,
    /// Where the chain is by most of the leaders who are heard. It stops soon after the newest signed slot.
    confirmed: Option<u64>,
    /// The tip when two leaders' blocks had first come on time, and when that was.
    on_time_since: Option<(u64, Duration)>,
    /// The newest signed slot, and when it last rose in this run.
    newest: Option<(u64, Option<Duration>)>,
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
        self.suspect_lag(slot, self.most_slots_made(slot, now.unix.saturating_sub(made_unix)), now);
    }

    /// Takes any other sign that the chain has made so many slots since an RPC's `slot`. That may be false too.
    pub fn suspect_lag(&mut self, slot: u64, made_since: u64, now: Now) {
        let Some(tip) = self.host().tip.filter(|_| self.is_tip_untested(now)) else { return };
        if slot.abs_diff(tip) > self.tolerance_at(tip) || made_since <= self.ahead_of(tip) / 2 {
            return;
        }
        if made_since <= USUAL_LAG_SLOTS {
            self.rpc.trial_slots = self.rpc.trial_slots.max(made_since);
        } else {
            let (slots, since) = self.rpc.far_lag.unwrap_or((0, now.monotonic));
            self.rpc.far_lag = Some((slots.max(made_since), since));
        }
    }

    /// Whether blocks have not yet had a window's time to show how far the RPCs' first tip lags.
    pub fn is_tip_untested(&self, now: Now) -> bool {
        let mut firsts = [self.rpc.proven, self.rpc.on_time_since].into_iter().flatten();
        self.rpc.is_on && firsts.all(|first| self.is_recent(first, now))
    }

    /// Admits the slots up to one that an honest peer has, in case the RPC lags. It admits none past that,
    /// or an early signer could move two groups of members ahead by turns.
    pub fn note_peers_reached(&mut self, slot: u64, now: Now) {
        if self.rpc.is_on {
            self.overrule(slot.saturating_sub(self.ahead_of(slot)), now);
        }
    }

    /// The slot that leaders' signatures show the chain to have reached.
    pub fn chain_tip(&self) -> u64 {
        self.chain_tip
    }

    /// Whether leaders have signed a newer slot within the time of `window-ahead`.
    pub fn are_blocks_coming(&self, now: Now) -> bool {
        self.has_chain_risen(self.ahead_of(self.chain_tip), now)
    }

    /// Refuses an RPC's `slot` if its window would leave behind the slot that leaders are signing now,
    /// and gives that one. The refused slot is still admitted, so that its leaders can bear it out.
    pub fn refuse_far_tip(&mut self, slot: u64, now: Now) -> Option<u64> {
        let live = self.chain_tip;
        let is_far = self.has_chain_risen(self.ahead_of(live), now) && self.tail_of(slot) > live;
        // Where few leaders are heard, `live` is a whole turn behind the newest block.
        let is_far = is_far && !self.runs_on_from_newest_block(slot, now);
        is_far.then(|| self.overrule(slot, now)).map(|()| live)
    }

    /// Raises the tip to an RPC's `slot`, or lowers it if leaders are signing the slots around that one.
    /// If the RPC is behind, or may be, it gives the slot at which the chain is thought to be.
    pub fn offer_tip(&mut self, slot: u64, now: Now) -> Option<u64> {
        self.offer_tip_of_age(slot, Duration::ZERO, now)
    }

    /// The same for a slot that was asked for this long ago.
    pub fn offer_tip_of_age(&mut self, slot: u64, age: Duration, now: Now) -> Option<u64> {
        let (before, tolerance) = (self.window(now), self.tolerance_at(slot));
        let current = slot.saturating_add(self.slots_made(slot, age));
        let is_borne_out = self.is_at_newest_block(current, now)
            || current.abs_diff(self.chain_tip) <= tolerance
                && self.has_chain_risen(tolerance, now);
        match self.host().tip {
            Some(tip) if is_borne_out && tip.saturating_sub(slot) > self.ahead_of(slot) => {
                self.overrule(tip, now);
                self.move_tip(slot, age, age, now);
            }
            Some(tip) if tip >= slot => {}
            None => self.move_tip(slot, age, age, now),
            Some(old) => {
                let made_up = self.least_time_between(old, slot);
                let gain =
                    if self.is_lagging(now) { made_up - made_up / GAIN_ONE_IN } else { made_up };
                let lag = self.lag(now).unwrap_or(before.host_tip_age).saturating_sub(gain);
                // The chain may have run on while the RPC stood still or crawled. The new tip then counts
                // as old, so the window stretches until the RPC has made up for the time.
                let is_outrun = self.chain_tip.saturating_sub(slot) > tolerance;
                let is_old = is_outrun || before.is_host_silent && !is_borne_out;
                let left = is_old.then(|| before.host_tip_age.saturating_sub(made_up));
                self.move_tip(slot, age.max(left.unwrap_or(age)), age.max(lag), now);
            }
        }
        if self.host().tip == Some(slot) && self.rpc.given.is_none_or(|(given, _)| given != slot) {
            self.rpc.given = Some((slot, now.monotonic.saturating_sub(age)));
        }
        // A few leaders may sign early, so their slots alone call no RPC behind.
        let after = self.window(now);
        let known = after.least_tip.max(self.rpc.proven.map_or(0, |(slot, _)| slot));
        let is_behind = after.is_host_silent || known.saturating_sub(slot) > tolerance;
        is_behind.then(|| known.max(after.least_tip.saturating_add(after.slots_since_host_tip)))
    }

    fn move_tip(&mut self, slot: u64, age: Duration, lag: Duration, now: Now) {
        self.set_source(TipSource::Host { tip: slot });
        self.note_host_tip(slot, now.monotonic);
        (self.tip_set, self.rpc.lag) = (Some((now.monotonic, age)), Some((now.monotonic, lag)));
    }

    /// The least time that the chain can have taken from one slot to the other.
    fn least_time_between(&self, from: u64, to: u64) -> Duration {
        let paced = self.fastest_pace().map(|pace| pace.time_of(to.saturating_sub(from)));
        self.timing.time_between(from, to).min(paced.unwrap_or(Duration::MAX))
    }

    pub(super) fn lag(&self, now: Now) -> Option<Duration> {
        self.rpc.lag.map(|(at, lag)| lag + now.monotonic.saturating_sub(at))
    }

    /// Where a chain that has not halted is, if the slots ahead of the tip may soon not cover that.
    fn reached_unseen(&self, now: Now) -> Option<u64> {
        let (tip, lag) = self.host().tip.zip(self.lag(now))?;
        let is_far = self.slots_made(tip, lag.saturating_mul(2)) >= self.ahead_of(tip);
        is_far.then(|| tip.saturating_add(self.most_slots_made(tip, lag)))
    }

    fn is_lagging(&self, now: Now) -> bool {
        self.reached_unseen(now).is_some()
    }

    /// Whether the newest signed slot is near this one, and has just come.
    fn is_at_newest_block(&self, slot: u64, now: Now) -> bool {
        let tolerance = self.tolerance_at(slot);
        let Some((newest, Some(rose))) = self.rpc.newest else { return false };
        newest.abs_diff(slot) <= tolerance && self.is_within(tolerance, (slot, rose), now)
    }

    /// Whether the newest signed slot came within `window-ahead`, and the time since then explains this one.
    fn runs_on_from_newest_block(&self, slot: u64, now: Now) -> bool {
        let Some((newest, Some(rose))) = self.rpc.newest else { return false };
        let made = self.slots_made(newest, now.monotonic.saturating_sub(rose));
        let nearest = slot.clamp(newest, newest.saturating_add(made));
        nearest.abs_diff(slot) <= self.tolerance_at(slot)
            && self.is_within(
                self.ahead_of(slot).max(self.least_tolerance_at(slot)),
                (slot, rose),
                now,
            )
    }

    /// Holds the RPC's tip against the `seen` slots, which are newest first, and none of which was signed early.
    pub(super) fn note_recent_signers(
        &mut self,
        sequencer: &Sequencer,
        schedule: &Schedule,
        seen: impl Iterator<Item = u64>,
        now: Now,
    ) {
        let Some(tip) = self.host().tip.filter(|_| self.rpc.is_on) else { return };
        let newest = self.newest_signed;
        let rose = |(old, rose)| if newest > old { Some(now.monotonic) } else { rose };
        self.rpc.newest = Some((newest, self.rpc.newest.and_then(rose)));
        self.note_block_on_time(sequencer, schedule, now);
        self.note_far_flood(sequencer, tip, now);

        self.rpc.confirmed = None;
        if self.believed_by_a_third() >= tip {
            return;
        }
        let confirmed = RECENT_ROUNDS * self.seats_at(tip);
        let signed = seen.filter_map(|slot| Some((slot, *schedule.leader(slot)?)));
        let signed = Vec::from_iter(signed.take(confirmed as usize));
        let Some(&(passed, _)) = signed.iter().find(|it| it.0 <= tip) else { return };
        let around = passed.saturating_sub(confirmed)..=passed;
        let scheduled = around.filter_map(|slot| schedule.leader(slot).copied());
        let heard = |slot| sequencer.first_heard(slot);
        let length = self.timing.length_at(tip);
        // A fast pace that only the RPC shows would let it speak for the leaders.
        let pace = self.host_pace().map_or(length, |it| it.max(length));
        let borne_out = self.host_pace.fastest_borne_out().map(|it| length.with_round_of(it));
        let pace = borne_out.map_or(pace, |it| it.min(pace));
        let speed = length.duration().div_duration_f64(pace.duration());
        self.rpc.recent_signers.note_signed(signed.into_iter(), heard, speed, now.monotonic);
        let lasts = self.patience_at(tip) / 2;
        let run_on =
            |slot, time| self.timing.slot_after(slot, time).saturating_add(self.ahead_of(slot));
        let chain_at = self.rpc.recent_signers.chain_at(scheduled, run_on, lasts, now.monotonic);
        self.rpc.confirmed = Some(self.near(Some(passed)).min(chain_at.unwrap_or(u64::MAX)));
    }

    fn note_far_flood(&mut self, sequencer: &Sequencer, tip: u64, now: Now) {
        let Some((_, since)) = self.rpc.far_lag.filter(|_| self.is_on_trial(now)) else { return };
        let ahead = self.ahead_of(tip);
        let made = self.most_slots_made(tip, now.monotonic.saturating_sub(since));
        let seen = sequencer.seen_slots_newest_first().take(self.most_slots_searched());
        let far = seen.take_while(|&slot| slot > tip.saturating_add(ahead));
        let count = far.filter(|&slot| sequencer.first_heard(slot).is_some()).count();
        self.rpc.is_far_lag_flooded |= count as u64 > 2 * (made + ahead);
    }

    /// A block whose first fragment comes just when the RPC says that it should shows how little that lags.
    fn note_block_on_time(&mut self, sequencer: &Sequencer, schedule: &Schedule, now: Now) {
        let Some(((tip, _), due)) = self.rpc.given.zip(self.given_by_time(now)) else { return };
        let tolerance = self.tolerance_at(due);
        let near = due.saturating_sub(tolerance)..=due.saturating_add(tolerance);
        // Late blocks pass for timely ones beside a lagging RPC. The chain's own are then heard further on.
        let further = near.end().saturating_add(1)..=self.reached_unseen(now).unwrap_or(0);
        let mut seen = sequencer.seen_slots_newest_first().take(self.most_slots_searched());
        if seen.find(|slot| slot <= further.end()).is_some_and(|slot| further.contains(&slot)) {
            return;
        }
        let last = self.rpc.recent_signers.last_on_time();
        let heard = |slot| Some((slot, sequencer.first_heard(slot)?, *schedule.leader(slot)?));
        let is_new =
            |it: &(u64, _, _)| Some(it.1) > last && self.is_within(tolerance, (due, it.1), now);
        let Some((slot, at, leader)) = near.rev().filter_map(heard).find(is_new) else { return };
        self.rpc.recent_signers.note_on_time(slot, leader, at);
        let since_slot = now.monotonic.saturating_sub(at) + self.least_time_between(tip, slot);
        let lag = since_slot.saturating_sub(self.least_time_between(slot, tip));
        self.rpc.lag = Some((now.monotonic, lag));
        if slot.abs_diff(tip) <= tolerance {
            self.host_pace.bear_out(now.monotonic);
        }
        if self.rpc.recent_signers.on_time_by_two().is_some() && self.rpc.newest_early.is_none() {
            self.rpc.on_time_since.get_or_insert((tip, now.monotonic));
        }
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
        let is_fresh = |at| self.is_within(tolerance, (tip, at), now);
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
        // The same goes for what the log has from an earlier run's trial.
        let admitted = self.highest_possible(plausible, now).saturating_add(self.ahead_of(tip));
        let is_widened = self.is_on_trial(now)
            || self.reached_unseen(now) > Some(plausible)
            || proven > Some(admitted);
        let is_proven = proven > Some(plausible) && (lasted > few_turns || !is_widened);
        if self.chain_tip > plausible && (has_lasted || is_proven) {
            self.tip_set = Some((now.monotonic, self.timing.time_between(tip, self.chain_tip)));
        }
    }

    /// How far the leaders bear the tip out: over a third of all, or else most of those that are heard.
    ///
    /// Among all the slots that a widened window admits, liars lead a third of some window. So such a
    /// node also goes no further than the RPC's slot and the time since then allow.
    pub(super) fn believed_tip(&self, now: Now) -> Believed {
        if !self.rpc.is_on {
            return Believed { to_end: u64::MAX, to_shut_out: u64::MAX };
        }
        let is_widened = self.has_trial(now) || self.is_lagging(now);
        let by_time = self.given_by_time(now).filter(|_| is_widened).unwrap_or(u64::MAX);
        let believe = |slot| self.believed_by_a_third().max(slot).min(by_time);
        // The other leaders first get time to be heard.
        let has_lasted = |(slot, at)| now.monotonic >= at + self.patience_at(slot) / 2;
        let on_time = self.rpc.recent_signers.on_time_by_two();
        let on_time = on_time.filter(|_| self.rpc.on_time_since.is_some_and(has_lasted));
        let confirmed = self.rpc.confirmed.unwrap_or(0);
        Believed {
            to_end: believe(confirmed),
            to_shut_out: believe(confirmed.min(self.near(on_time))),
        }
    }

    fn believed_by_a_third(&self) -> u64 {
        self.near(self.rpc.proven.map(|(slot, _)| slot))
    }

    /// Leaders sign in turns, so a sound RPC is up to half a window past the slot that they have `reached`.
    fn near(&self, reached: Option<u64>) -> u64 {
        reached.map_or(0, |slot| slot.saturating_add(self.half_window_at(slot)))
    }

    /// The highest slot at which the chain may be, if it would be at `most` by the tip alone.
    pub(super) fn highest_possible(&self, most: u64, now: Now) -> u64 {
        let lag = if self.is_on_trial(now) { self.trial_slots(now) } else { 0 };
        // The "early" slots are the real chain if someone sends old blocks in step with a lagging RPC.
        let past_early = (self.rpc.newest_early.filter(|_| self.has_trial(now)))
            .map_or(0, |slot| slot.saturating_add(self.half_window_at(slot)))
            // An early signer must not push the window on by signing at its head.
            .min(most.saturating_add(self.trial_slots(now)));
        let unseen = self.reached_unseen(now).unwrap_or(0);
        most.saturating_add(lag).max(self.recently_overruled(now)).max(past_early).max(unseen)
    }

    /// A far lag opens very many slots to early signers (bug 3003). So it counts only once the leaders at
    /// the RPC's slot have had a few turns, and while none of them has come on time.
    fn trial_slots(&self, now: Now) -> u64 {
        let far = self.unrefuted_far_lag().filter(|_| !self.is_far_lag_undecided(now));
        far.map_or(0, |(slots, _)| slots).max(self.rpc.trial_slots)
    }

    /// Whether the chain's clock shows a far lag that neither counts yet nor is refuted.
    pub fn is_far_lag_undecided(&self, now: Now) -> bool {
        let tip = self.host().tip.unwrap_or(0);
        let is_new = |(_, since)| self.is_within(self.ahead_of(tip), (tip, since), now);
        self.unrefuted_far_lag().is_some_and(is_new)
    }

    /// Whether no block has come on time by an RPC that, by the chain's clock, lags far.
    pub fn may_lag_far(&self) -> bool {
        self.rpc.far_lag.is_some() && self.rpc.recent_signers.last_on_time().is_none()
    }

    /// See [`Window::last_in_doubt`](keelway_types::Window::last_in_doubt).
    pub(super) fn last_in_doubt(&self, most: u64, now: Now) -> u64 {
        let far = self.rpc.far_lag.filter(|_| self.is_far_lag_undecided(now));
        far.map_or(0, |(slots, _)| most.saturating_add(slots).saturating_add(self.ahead_of(most)))
    }

    fn unrefuted_far_lag(&self) -> Option<(u64, Duration)> {
        self.rpc.far_lag.filter(|_| self.may_lag_far() && !self.rpc.is_far_lag_flooded)
    }

    fn has_trial(&self, now: Now) -> bool {
        self.trial_slots(now) > 0
    }

    fn is_on_trial(&self, now: Now) -> bool {
        self.has_trial(now) && self.is_tip_known() && self.is_tip_untested(now)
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
        self.chain_tip_rose.is_some_and(|at| self.is_within(slots, (self.chain_tip, at), now))
    }

    /// Whether so many `slots` from `slot` on take longer than the time since `at`.
    fn is_within(&self, slots: u64, (slot, at): (u64, Duration), now: Now) -> bool {
        now.monotonic.saturating_sub(at) <= self.timing.length_at(slot).time_of(slots)
    }

    fn tolerance_at(&self, slot: u64) -> u64 {
        (self.ahead_of(slot) / 4).max(self.least_tolerance_at(slot))
    }

    fn least_tolerance_at(&self, slot: u64) -> u64 {
        LEAST_TOLERANCE_ROUNDS * self.seats_at(slot)
    }

    fn patience_at(&self, slot: u64) -> Duration {
        self.settings.time_behind(&self.timing, slot)
    }
}
