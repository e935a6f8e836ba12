//! Whom a node polls, and when: partners come and go, and stalled slots bring polls forward.

use std::time::Duration;

use keelway_signature::PublicKey;
use rand::Rng;

use super::partner::{PATIENCE, Partner};
use super::{Action, Leaders, PARTNERS, PICK_PAUSE, Repairer, View};
use crate::message::{Call, MAX_POLL_SLOTS, Request};

/// While catching up, each failure adds a partner up to this many, to find the live peers sooner.
const MAX_PARTNERS: usize = 16;
/// About this many nodes poll the leader of a stalled slot at each nudge.
const LEADER_POLLERS: f64 = 8.0;

impl Repairer {
    /// Lets the longest-serving idle partner go, when its time is up or there are too many.
    pub(super) fn rotate(&mut self, period: Duration, now: Duration, out: &mut Vec<Action>) {
        if self.catch_up.is_some() || self.roster.others() <= PARTNERS {
            return;
        }
        let is_due = now >= self.rotated_at + period && self.partners.len() >= PARTNERS;
        let is_idle = |p: &Partner| p.requests.is_empty() && now >= p.since + PATIENCE;
        if (is_due || self.partners.len() > PARTNERS)
            && let Some(at) = self.partners.iter().position(is_idle)
        {
            self.rotated_at = now;
            out.push(Action::HangUp(self.partners.remove(at).identity));
        }
    }

    pub(super) fn pick_partners(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) {
        let extra = self.catch_up.as_ref().map_or(0, |catch_up| catch_up.given_up.len());
        while self.partners.len() < (PARTNERS + extra).min(MAX_PARTNERS) && now >= self.next_pick {
            let suits = |peer: &PublicKey| {
                self.partners.iter().all(|partner| partner.identity != *peer)
                    && self.catch_up.as_ref().is_none_or(|catch_up| !catch_up.has_tried(peer))
            };
            let Some(peer) = self.roster.pick(view.tip, now, &mut self.rng, suits) else {
                if self.catch_up.is_some() {
                    self.next_pick = now + PICK_PAUSE * 2;
                }
                return;
            };
            self.partners.push(Partner::new(peer, now));
            self.poll(self.partners.len() - 1, view, now, out);
        }
    }

    /// Polls the partner whose last poll is the oldest. Returns whether there was one.
    pub(super) fn poll_next(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) -> bool {
        let free = self.partners.iter().enumerate().filter(|(_, p)| p.open_poll.is_none());
        let next = free.min_by_key(|(_, partner)| partner.polled_at).map(|(at, _)| at);
        next.inspect(|&at| self.poll(at, view, now, out)).is_some()
    }

    fn poll(&mut self, at: usize, view: &View, now: Duration, out: &mut Vec<Action>) {
        let last = view.slots.keys().next_back().copied().unwrap_or(0);
        let first_slot = view.slots.keys().next().copied().unwrap_or(0);
        let first_slot = first_slot.max(last.saturating_sub(MAX_POLL_SLOTS as u64 - 1));
        let salt = self.rng.random();
        let fingerprint = |slot| view.slots.get(&slot).map_or(0, |s| s.holding.fingerprint(salt));
        let fingerprints = (first_slot..=last).map(fingerprint).collect();

        self.last_id += 1;
        self.counters.polls += 1;
        let partner = &mut self.partners[at];
        partner.start_waiting(now);
        (partner.open_poll, partner.polled_at) = (Some(self.last_id), Some(now));
        let request = Request::Holdings { first_slot, salt, fingerprints };
        out.push(Action::Call { peer: partner.identity, call: Call { id: self.last_id, request } });
    }

    /// Polls ahead of time for slots that are stalled with nothing on its way.
    pub(super) fn nudge(
        &mut self,
        view: &View,
        leaders: &impl Leaders,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        let mut is_due = false;
        let mut leaders_to_poll = Vec::new();
        let leader_chance = (LEADER_POLLERS / self.roster.list.peers().len() as f64).min(1.0);
        for (&slot, plan) in &mut self.plans {
            let mut open = self.partners.iter().flat_map(|partner| &partner.requests);
            if plan.next_nudge().is_some_and(|at| at <= now)
                && view.slots[&slot].is_seen()
                && !view.slots[&slot].ended
                && !open.any(|open| open.slot == slot && open.is_reserved(now))
            {
                is_due = true;
                // When too little got into the tree, only the leader's node has the block.
                if plan.spend_nudge(now) && self.rng.random_bool(leader_chance) {
                    leaders_to_poll.extend(leaders.leader(slot));
                }
            }
        }
        let polls_before = self.counters.polls;
        for leader in leaders_to_poll {
            if self.position(&leader).is_none()
                && self.partners.len() < PARTNERS * 2
                && self.roster.list.index_of(&leader).is_some()
                && self.roster.is_available(&leader, now)
            {
                self.partners.push(Partner::new(leader, now));
            }
            if let Some(at) = self.position(&leader)
                && self.partners[at].open_poll.is_none()
            {
                self.poll(at, view, now, out);
            }
        }
        if is_due && self.poll_next(view, now, out) {
            self.polled_at = now;
        }
        self.counters.stall_polls += self.counters.polls - polls_before;
    }
}
