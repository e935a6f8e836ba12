//! Whom a node polls, and when: partners come and go, and stalled slots bring polls forward.

use std::ops::Range;
use std::time::Duration;

use keelway_signature::PublicKey;
use rand::Rng;

use super::partner::{OpenPoll, PATIENCE, Partner, RESERVATION};
use super::roster::Roster;
use super::slot_plan::{NEW_PARTNERS, Nudge};
use super::{Action, Leaders, PARTNERS, PICK_PAUSE, Repairer, View};
use crate::message::{Call, Request};

/// A node calls up to this many to find the right peers sooner, or to get through a backlog: where
/// packets are lost, one TCP connection carries little.
const MAX_PARTNERS: usize = 16;
/// A backlog is more offered slots than this, for this long.
const BACKLOG_SLOTS: usize = 8;
const BACKLOG_TIME: Duration = Duration::from_secs(1);
/// After a start, a node tries up to this many partners at this pace, until one is near.
const PARTNERS_TRIED: u32 = 64;
const TRYING_PERIOD: Duration = Duration::from_millis(150);
const NEAR: Duration = Duration::from_millis(10);
/// About this many nodes poll the leader of a stalled slot at each nudge.
const LEADER_POLLERS: f64 = 8.0;

impl Repairer {
    pub(super) fn note_backlog(&mut self, now: Duration) {
        let has_many =
            self.partners.iter().any(|p| p.has_delivered && p.offers.len() > BACKLOG_SLOTS);
        self.backlog_since = has_many.then(|| self.backlog_since.unwrap_or(now));
    }

    fn has_backlog(&self, now: Duration) -> bool {
        self.backlog_since.is_some_and(|since| now >= since + BACKLOG_TIME)
    }

    /// Lets the longest-serving idle partner go, when its time is up or there are too many.
    /// The nearest stays, so a node soon has a partner that is near.
    pub(super) fn rotate(&mut self, period: Duration, now: Duration, out: &mut Vec<Action>) {
        if self.catch_up.is_some() || self.roster.others() <= PARTNERS {
            return;
        }
        let nearest = self.nearest(|_| true).map(|at| &self.partners[at]);
        let is_trying =
            self.rotations < PARTNERS_TRIED && nearest.is_some_and(|it| it.round_trip > NEAR);
        let nearest = nearest.map(|partner| partner.identity);
        let period = if is_trying { TRYING_PERIOD } else { period };
        let is_due = now >= self.rotated_at + period && self.partners.len() >= PARTNERS;
        let is_idle = |p: &Partner| {
            let is_spent = self.search.as_ref().is_some_and(|it| it.has_answer_of(&p.identity));
            let has_had_its_turn =
                now >= p.since + PATIENCE || (p.has_answered() && (is_trying || is_spent));
            let is_needed = p.survey.open_id.is_some()
                || !p.requests.is_empty()
                || (!p.offers.is_empty() && (self.has_backlog(now) || now < p.since + PATIENCE));
            has_had_its_turn && !is_needed && Some(p.identity) != nearest
        };
        if (is_due || self.partners.len() > PARTNERS)
            && let Some(at) = self.farthest_or_oldest(is_trying, is_idle)
        {
            (self.rotated_at, self.rotations) = (now, self.rotations.saturating_add(1));
            out.push(Action::HangUp(self.partners.remove(at).identity));
        }
    }

    pub(super) fn pick_partners(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) {
        let extra = self.catch_up.as_ref().map_or(0, |catch_up| catch_up.given_up.len());
        let usual = PARTNERS + extra;
        let search = self.search.as_ref().filter(|search| search.wants_peers);
        let has_backlog = self.has_backlog(now);
        let most =
            if search.is_some() || has_backlog { MAX_PARTNERS } else { usual.min(MAX_PARTNERS) };
        let first_new = self.partners.len();
        while self.partners.len() < most && now >= self.next_pick {
            let suits = |peer: &PublicKey| {
                self.partners.iter().all(|partner| partner.identity != *peer)
                    && self.catch_up.as_ref().is_none_or(|catch_up| !catch_up.has_tried(peer))
            };
            let mut pick = |also: &dyn Fn(&PublicKey) -> bool| {
                self.roster.pick(view.tip, now, &mut self.rng, |peer| suits(peer) && also(peer))
            };
            let is_extra = self.partners.len() >= usual;
            let peer = search
                .and_then(|it| {
                    pick(&|p| !it.has_tried(p)).or_else(|| pick(&|p| !it.has_answer_of(p)))
                })
                .or_else(|| if is_extra && !has_backlog { None } else { pick(&|_| true) });
            if is_extra || (peer.is_none() && self.catch_up.is_some()) {
                self.next_pick = now + PICK_PAUSE;
            }
            let Some(peer) = peer else { break };
            self.partners.push(Partner::new(peer, now));
        }
        for at in first_new..self.partners.len() {
            self.poll(at, &view.polled, view, now, out);
        }
    }

    /// Polls the partner whose last poll of the whole window is the oldest.
    pub(super) fn poll_next(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) {
        let free = self.partners.iter().enumerate().filter(|(_, p)| p.open_poll.is_none());
        if let Some((at, _)) = free.min_by_key(|(_, partner)| partner.polled_at) {
            self.polled_at = now;
            self.poll(at, &view.polled, view, now, out);
        }
    }

    fn farthest_or_oldest(
        &self,
        by_distance: bool,
        suits: impl Fn(&Partner) -> bool,
    ) -> Option<usize> {
        let mut suitable = self.partners.iter().enumerate().filter(|(_, partner)| suits(partner));
        let chosen = if by_distance {
            suitable.max_by_key(|(_, it)| it.round_trip)
        } else {
            suitable.next()
        };
        chosen.map(|(at, _)| at)
    }

    fn nearest(&self, suits: impl Fn(&Partner) -> bool) -> Option<usize> {
        let serving = self.partners.iter().enumerate().filter(|(_, p)| p.is_serving && suits(p));
        serving.min_by_key(|(_, partner)| partner.round_trip).map(|(at, _)| at)
    }

    /// Does nothing if the partner has a poll open.
    pub(super) fn poll(
        &mut self,
        at: usize,
        slots: &Range<u64>,
        view: &View,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        let partner = &mut self.partners[at];
        if partner.open_poll.is_some() {
            return;
        }
        let slots = if partner.has_answered() { slots.clone() } else { view.polled.clone() };
        let salt = self.rng.random();
        let fingerprint = |slot| view.slots.get(&slot).map_or(0, |s| s.holding.fingerprint(salt));
        let fingerprints = slots.clone().map(fingerprint).collect();
        let request = Request::Holdings { first_slot: slots.start, salt, fingerprints };

        self.last_id += 1;
        self.counters.polls += 1;
        partner.start_waiting(now);
        if slots == view.polled {
            partner.polled_at = Some(now);
        }
        partner.open_poll = Some(OpenPoll { id: self.last_id, slots, sent_at: now });
        out.push(Action::Call { peer: partner.identity, call: Call { id: self.last_id, request } });
    }

    /// Polls ahead of time for slots that are stalled, unless much of them is on its way.
    pub(super) fn nudge(
        &mut self,
        view: &View,
        leaders: &impl Leaders,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        let mut due = Vec::new();
        for (&slot, plan) in &mut self.plans {
            let mut open = self.partners.iter().flat_map(|partner| &partner.requests);
            if plan.next_nudge().is_some_and(|at| at <= now)
                && view.polled.contains(&slot)
                && view.slot(slot).is_some_and(|mine| mine.is_seen() && !mine.ended)
                && !open.any(|it| {
                    it.slot == slot && it.reservation == RESERVATION && now < it.reserved_until()
                })
            {
                due.push((slot, plan.spend_nudge(self.partners.len(), now)));
            }
        }
        let (Some(first), Some(last)) = (due.first(), due.last()) else { return };
        let (slots, polls_before) = (first.0..last.0 + 1, self.counters.polls);
        let has = |wanted| due.iter().any(|&(_, nudge)| nudge == wanted);
        let is_offered = |slot| self.partners.iter().any(|p| p.offers.contains_key(slot));
        if due.iter().any(|(slot, nudge)| *nudge == Nudge::More && !is_offered(slot)) {
            for _ in 0..NEW_PARTNERS.min((PARTNERS * 2).saturating_sub(self.partners.len())) {
                let is_new = |peer: &_| self.partners.iter().all(|p| p.identity != *peer);
                let peer = self.roster.pick(view.tip, now, &mut self.rng, is_new);
                self.partners.extend(peer.map(|peer| Partner::new(peer, now)));
            }
        }
        if has(Nudge::All) || has(Nudge::More) {
            (0..self.partners.len()).for_each(|at| self.poll(at, &slots, view, now, out));
        } else if has(Nudge::Nearest)
            && let Some(at) = self.nearest(|partner| partner.open_poll.is_none())
        {
            self.poll(at, &slots, view, now, out);
        }
        if has(Nudge::Next) {
            self.poll_next(view, now, out);
        }
        for &(slot, nudge) in &due {
            if nudge != Nudge::Nearest
                && let Some(leader) = leaders.leader(slot).filter(|it| self.is_to_ask(it))
                && let Some(at) = self.add_leader(leader, now)
            {
                self.poll(at, &slots, view, now, out);
            }
        }
        self.counters.stall_polls += self.counters.polls - polls_before;
    }

    /// When too little got into the tree, only the leader's node has the block. A few nodes ask it,
    /// and the rest get it from those.
    fn is_to_ask(&mut self, leader: &PublicKey) -> bool {
        let Roster { me, list, .. } = &self.roster;
        let chance = (LEADER_POLLERS / list.peers().len() as f64).min(1.0);
        leader != me && list.index_of(leader).is_some() && self.rng.random_bool(chance)
    }

    pub(super) fn add_leader(&mut self, leader: PublicKey, now: Duration) -> Option<usize> {
        if self.position(&leader).is_none()
            && self.partners.len() < MAX_PARTNERS
            && self.roster.is_available(&leader, now)
        {
            self.partners.push(Partner::new(leader, now));
        }
        self.position(&leader)
    }
}
