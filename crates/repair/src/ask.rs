//! Turns partners' offers into requests, so that no two partners are asked for the same thing.
//!
//! Live slots go first, and then those of the window that lack the least. Slots behind it go oldest
//! first, and get half of what is asked for while the window needs the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;

use super::budget::Admission;
use super::partner::{Need, OpenRequest, Partner, Want, span};
use super::view::{SlotView, View};
use super::{Action, Leaders, Repairer};
use keelway_peers::{Holding, Request};

/// A partner with this many indices of a slot open is getting through it quickly.
const STREAMING_INDICES: u32 = 2048;
/// Repaired fragments of older slots than this are not relayed, so whole sets will do.
pub(super) const FRESH_TIME: Duration = Duration::from_millis(3200);
/// A step weighs this many of a partner's slots against each other, beside those that are asked for.
const SLOTS_AHEAD: usize = 384;
/// Each stretch of an offer costs about as much work as this many indices.
const STRETCH_COST: usize = 64;
/// In a slot with more stretches than this, a request also spans sets that are held already.
const MANY_STRETCHES: usize = 64;

/// How far a partner may join in on what another is asked for. Each is tried only when the one
/// before has left room.
#[derive(Clone, Copy, PartialEq)]
enum Sharing {
    /// Not in a slot that another is streaming. Partners that take turns within a slot each read all
    /// of it from disk, because their logs read ahead.
    Avoided,
    Allowed,
    /// Even in the same sets, once the other's reservation has run out.
    Repeating,
}

impl Repairer {
    /// Catching up gives up on blocks that may be lies, so they must not hold up the others.
    fn may_be_a_lie<'a>(&'a self, leaders: &'a impl Leaders) -> impl FnMut(u64) -> bool + 'a {
        let mut by_leader = BTreeMap::new();
        move |slot| {
            self.catch_up.as_ref().is_some_and(|catch_up| {
                let verdict = by_leader.entry(leaders.leader(slot));
                *verdict.or_insert_with_key(|&leader| catch_up.may_be_a_lie(leader, &self.roster))
            })
        }
    }

    /// The offered slots whose turn it is, in order: each partner's newest fresh ones, and its oldest in the
    /// window and behind it. So a step takes no longer for a backlog of many seats.
    pub(super) fn next_slots(&self, view: &View, leaders: &impl Leaders) -> Vec<u64> {
        let (window_from, fresh_from) = (self.window_from(view), view.slot_before_tip(FRESH_TIME));
        let most = SLOTS_AHEAD + self.open_requests().count();
        let (mut slots, mut may_be_a_lie) = (Vec::new(), self.may_be_a_lie(leaders));
        for partner in &self.partners {
            let offered = |slots: Range<u64>| partner.offers.range(slots).map(|(&slot, _)| slot);
            for lane in [0..window_from, window_from..u64::MAX] {
                let mut left = most;
                slots.extend(offered(lane).take_while(|&slot| {
                    left -= usize::from(!may_be_a_lie(slot));
                    left > 0
                }));
            }
            slots.extend(offered(fresh_from..u64::MAX).rev().take(SLOTS_AHEAD));
        }
        slots.sort();
        slots.dedup();
        slots
    }

    pub(super) fn ask(
        &mut self,
        next_slots: &[u64],
        view: &View,
        leaders: &impl Leaders,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        let cost = |slot: u64| {
            let held = view.slot(slot).map_or(0, |mine| mine.holding.indices());
            let offers = self.partners.iter().filter_map(|partner| partner.offers.get(&slot));
            offers
                .map(|it| it.indices().saturating_sub(held) + STRETCH_COST * it.ranges.len())
                .min()
        };
        let window_from = self.window_from(view);
        let asked = self.open_requests().filter(|open| self.covers_slot(open, view, now));
        let asked = BTreeSet::from_iter(asked.map(|open| open.slot));
        let unasked = next_slots.iter().filter(|slot| !asked.contains(slot));
        let (mut window, past): (Vec<u64>, Vec<u64>) =
            unasked.partition(|&&slot| slot >= window_from || self.is_owed(slot));
        let mut may_be_a_lie = self.may_be_a_lie(leaders);
        window.sort_by_cached_key(move |&slot| (may_be_a_lie(slot), cost(slot)));

        let open = self.open_requests().map(|open| (open.slot < window_from, open.indices()));
        let past_lead: i64 =
            open.map(|(is_past, n)| i64::from(n) * if is_past { 1 } else { -1 }).sum();
        let lanes = if past_lead < 0 { [&past, &window] } else { [&window, &past] };
        let order = [Sharing::Avoided, Sharing::Allowed, Sharing::Repeating];
        for &slot in &window {
            if self.plans.get(&slot).is_some_and(|plan| plan.is_live(now)) {
                order
                    .into_iter()
                    .for_each(|sharing| self.ask_for_slot(slot, view, sharing, now, out));
            }
        }
        for sharing in order {
            for lane in lanes {
                for &slot in lane {
                    let is_full =
                        |p: &Partner| p.offers.is_empty() || p.room(Need::Images).is_none();
                    if self.partners.iter().all(is_full) {
                        break;
                    }
                    if slot >= window_from || self.may_fill(slot, window_from, view, now) {
                        self.ask_for_slot(slot, view, sharing, now, out);
                    }
                }
            }
        }
    }

    /// A connection that has lost its last packets waits 200 ms or more to send them again, and the end of a
    /// backlog waits with it. While the link is idle, it costs nothing to ask another partner too.
    pub(super) fn release_stragglers(&mut self, now: Duration) {
        if self.downlink.idle_at(self.farthest_round_trip()).is_some_and(|at| now >= at) {
            let open = self.partners.iter_mut().flat_map(|partner| &mut partner.requests);
            for open in open.filter(|open| open.is_whole && open.answered_at.is_none()) {
                open.reservation = open.reservation.min(now.saturating_sub(open.sent_at));
            }
        }
    }

    /// Whether the others have got the block while this node was away, so that its fragments need no relay.
    /// They would come at under half the rate of images.
    fn has_spread_without_node(&self, slot: u64, view: &View) -> bool {
        let is_whole = |it: &&Partner| it.offers.get(&slot).is_some_and(|offer| offer.id.is_some());
        self.catch_up.is_some()
            && slot < view.past_below()
            && self.partners.iter().filter(is_whole).count() > 1
    }

    /// Whether the request leaves nothing of an unseen slot to ask for, as is usual with small blocks.
    fn covers_slot(&self, open: &OpenRequest, view: &View, now: Duration) -> bool {
        let Want::Sets(stretches) = &open.want else { return false };
        let mut offers = self.partners.iter().filter_map(|partner| partner.offers.get(&open.slot));
        now < open.reserved_until()
            && offers.all(|offer| offer.ranges == *stretches && offer.proof_kinds == 0)
            && view.slot(open.slot).is_some_and(|mine| !mine.is_seen())
    }

    /// Whether the log has room for a slot behind the window. One that is begun is finished.
    fn may_fill(&mut self, slot: u64, window_from: u64, view: &View, now: Duration) -> bool {
        if self.open_requests().any(|open| open.slot == slot)
            || self.is_owed(slot)
            || view.slot(slot).is_some_and(SlotView::is_seen)
        {
            return true;
        }
        let offers = self.partners.iter().filter_map(|partner| partner.offers.get(&slot));
        let Some(least) = offers.map(Holding::indices).min() else { return false };
        // A proof takes next to nothing of the log.
        let open = self.open_requests().filter(|it| matches!(it.want, Want::Sets(_)));
        let open = open.filter(|it| it.slot < window_from).map(|it| it.indices() as usize).sum();
        let admission = self.budget.admit((slot, least), open, window_from, view, now);
        if admission == Admission::TooLarge {
            self.partners.iter_mut().for_each(|partner| _ = partner.offers.remove(&slot));
        }
        admission == Admission::Now
    }

    pub(super) fn open_requests(&self) -> impl Iterator<Item = &OpenRequest> {
        self.partners.iter().flat_map(|partner| &partner.requests)
    }

    fn ask_for_slot(
        &mut self,
        slot: u64,
        view: &View,
        sharing: Sharing,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        let (Some(plan), Some(mine)) = (self.plans.get(&slot), view.slot(slot)) else { return };
        let is_repair = self.catch_up.is_none() && view.polled.contains(&slot);
        let is_left_to_tree = !plan.is_stalled() || plan.may_be_waiting(view.socket_wait, now);
        if (is_repair && is_left_to_tree) || view.full_slots.contains(&slot) {
            return;
        }
        // After a failure whole sets are asked for, in case the positions held here were the cause.
        let partial_sets = if plan.has_failures() { &[][..] } else { &mine.partial_sets };
        let need = match plan.is_live(now) {
            true => Need::Live,
            false if slot < view.slot_before_tip(FRESH_TIME) => Need::Images,
            false if self.has_spread_without_node(slot, view) => Need::Images,
            false => Need::Fragments,
        };
        if need == Need::Images && now < self.downlink.opens_at() {
            return;
        }

        let mut nearest_first: Vec<usize> = (0..self.partners.len()).collect();
        nearest_first.sort_by_key(|&at| self.partners[at].round_trip);
        for at in nearest_first {
            let partner = &self.partners[at];
            if !partner.offers.contains_key(&slot)
                || partner.room(need).is_none()
                || now < partner.asked_from
            {
                continue;
            }
            // One that has since delivered in time was cut off, and is not slow.
            if need == Need::Images
                && self.late.is_slow_holder(&partner.identity)
                && (partner.believed_from.is_none() || self.late.was_slow(&partner.identity))
            {
                continue;
            }
            // What it has failed to give goes last, or a damaged record would cost all that follows.
            if sharing != Sharing::Repeating && plan.has_failure_of(&partner.identity) {
                continue;
            }
            let mut taken = Taken::held_in(mine);
            let mut is_streamed = false;
            for (other, partner) in self.partners.iter().enumerate() {
                let binds = |open: &&OpenRequest| {
                    other == at || sharing != Sharing::Repeating || now < open.reserved_until()
                };
                let open = partner.requests.iter().filter(|open| open.slot == slot).filter(binds);
                let indices: u32 =
                    open.inspect(|it| taken.add(&it.want)).map(|it| it.indices()).sum();
                is_streamed |= other != at && indices >= STREAMING_INDICES;
            }
            if is_streamed && sharing == Sharing::Avoided {
                continue;
            }
            let partner = &mut self.partners[at];
            while let Some(room) = partner.room(need)
                && (need != Need::Images || now >= self.downlink.opens_at())
                && let Some(want) = taken.next_want(mine, &partner.offers[&slot], room)
                && (matches!(want, Want::Sets(_))
                    || need != Need::Images
                    || partner.room(Need::Fragments).is_some())
            {
                taken.add(&want);
                let sets = |indices: Range<u32>| {
                    let held = partial_sets.iter().filter(|(set, _)| indices.contains(set));
                    Request::Sets { slot, held: held.copied().collect(), indices }
                };
                let is_whole = need == Need::Images && matches!(want, Want::Sets(_));
                let request = match &want {
                    Want::Sets(stretches) if is_whole => {
                        Request::Images { slot, indices: span(stretches) }
                    }
                    Want::Sets(stretches) => sets(span(stretches)),
                    Want::Rival => sets(span(&partner.offers[&slot].ranges)),
                    &Want::Proofs(kinds) => Request::Proofs { slot, kinds },
                };
                self.counters.requests += 1;
                let reservation = partner.reservation(is_repair, is_whole);
                let id = partner.call(request, now, out);
                let open = OpenRequest {
                    id,
                    slot,
                    want,
                    is_whole,
                    sent_at: now,
                    reservation,
                    answered_at: None,
                    is_junk: false,
                };
                if is_whole {
                    self.downlink.note_request(open.indices(), now);
                }
                partner.requests.push(open);
            }
        }
    }
}

/// What is held or already asked for in one slot.
struct Taken {
    indices: RangeSet<u32>,
    proof_kinds: u8,
    rival: bool,
}

impl Taken {
    fn held_in(mine: &SlotView) -> Self {
        let indices = mine.holding.ranges.iter().cloned().collect();
        Self { indices, proof_kinds: mine.holding.proof_kinds, rival: false }
    }

    fn add(&mut self, want: &Want) {
        match want {
            Want::Sets(stretches) => self.indices.insert(span(stretches)),
            Want::Rival => self.rival = true,
            Want::Proofs(kinds) => self.proof_kinds |= kinds,
        }
    }

    /// One request spans many small stretches, or a leader could make a request of each set.
    fn next_want(&self, mine: &SlotView, offer: &Holding, room: u32) -> Option<Want> {
        let kinds = offer.proof_kinds & !self.proof_kinds;
        if kinds != 0 {
            return Some(Want::Proofs(kinds));
        }
        if mine.has_rival_in(offer) {
            return (!self.rival && !offer.ranges.is_empty()).then_some(Want::Rival);
        }
        let mut lacking = offer.ranges.iter().flat_map(|range| self.indices.gaps(range));
        let first = lacking.next()?;
        let (start, limit) = (first.start, first.start + room);
        let joins = |next: &Range<u32>| {
            next.end <= limit
                && (mine.holding.ranges.len() > MANY_STRETCHES
                    || !self.indices.overlaps(&(start..next.start)))
        };
        let stretches =
            std::iter::once(start..first.end.min(limit)).chain(lacking.take_while(joins));
        Some(Want::Sets(stretches.collect()))
    }
}
