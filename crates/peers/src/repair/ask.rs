//! Turns partners' offers into requests, so that no two partners are asked for the same thing.

use std::time::Duration;

use rangemap::RangeSet;

use super::partner::{OpenRequest, Partner, Want};
use super::view::{SlotView, View};
use super::{Action, Repairer};
use crate::message::{Call, Holding, Request};

/// This many of the newest slots go first, for their latency. Then the oldest do, as they are the
/// first to leave the window.
const LIVE_SLOTS: usize = 2;
/// No partner is asked for more once all together have this many data indices open: 40 MB.
const MAX_OPEN_INDICES: u32 = 32_768;

/// A partner with this many indices of a slot open is getting through it quickly.
const STREAMING_INDICES: u32 = 2048;

/// Whether a partner may join in on a slot that another is streaming. Partners that take turns
/// within a slot each read all of it from disk, because their logs read ahead.
#[derive(Clone, Copy, PartialEq)]
enum Sharing {
    Avoided,
    Allowed,
}

impl Repairer {
    pub(super) fn ask(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) {
        let offered = self.partners.iter().flat_map(|partner| partner.offers.keys().copied());
        let mut slots: Vec<u64> = offered.collect();
        slots.sort_unstable();
        slots.dedup();
        let live = LIVE_SLOTS.min(slots.len());
        slots.rotate_right(live);
        for sharing in [Sharing::Avoided, Sharing::Allowed] {
            for slot in &slots {
                if self.partners.iter().all(|p| p.offers.is_empty() || p.room().is_none()) {
                    return;
                }
                if let Some(mine) = view.slots.get(slot) {
                    self.ask_for_slot(*slot, mine, sharing, now, out);
                }
            }
        }
    }

    fn ask_for_slot(
        &mut self,
        slot: u64,
        mine: &SlotView,
        sharing: Sharing,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        let Some(plan) = self.plans.get(&slot) else { return };
        if mine.resumptions.is_awaited || (!plan.is_stalled() && self.catch_up.is_none()) {
            return;
        }
        // After a failure whole sets are asked for, in case the positions held here were the cause.
        let partial_sets = if plan.has_failures() { &[][..] } else { &mine.partial_sets };

        for at in 0..self.partners.len() {
            if !self.partners[at].offers.contains_key(&slot) || self.partners[at].room().is_none() {
                continue;
            }
            if self.partners.iter().map(Partner::open_indices).sum::<u32>() >= MAX_OPEN_INDICES {
                return;
            }
            let streams = |(other, partner): (usize, &Partner)| {
                let open = partner.requests.iter().filter(|r| r.slot == slot && r.is_reserved(now));
                other != at && open.map(OpenRequest::indices).sum::<u32>() >= STREAMING_INDICES
            };
            if sharing == Sharing::Avoided && self.partners.iter().enumerate().any(streams) {
                continue;
            }
            let mut taken = Taken::held_in(mine);
            for (other, partner) in self.partners.iter().enumerate() {
                let binds = |open: &&OpenRequest| other == at || open.is_reserved(now);
                let open = partner.requests.iter().filter(|open| open.slot == slot).filter(binds);
                open.for_each(|open| taken.add(&open.want));
            }
            let partner = &mut self.partners[at];
            while let Some(room) = partner.room()
                && let Some((want, request)) =
                    taken.next_want(slot, mine, &partner.offers[&slot], room)
            {
                taken.add(&want);
                let request = match request {
                    Request::Sets { slot, indices, .. } => {
                        let held = partial_sets.iter().filter(|(set, _)| indices.contains(set));
                        Request::Sets { slot, held: held.copied().collect(), indices }
                    }
                    other => other,
                };
                self.last_id += 1;
                self.counters.requests += 1;
                let id = self.last_id;
                partner.start_waiting(now);
                partner.requests.push(OpenRequest {
                    id,
                    slot,
                    want,
                    resumptions: mine.resumptions.count,
                    sent_at: now,
                    answered_at: None,
                });
                out.push(Action::Call { peer: partner.identity, call: Call { id, request } });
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
            Want::Sets(indices) => self.indices.insert(indices.clone()),
            Want::Rival => self.rival = true,
            Want::Proofs(kinds) => self.proof_kinds |= kinds,
        }
    }

    fn next_want(
        &self,
        slot: u64,
        mine: &SlotView,
        offer: &Holding,
        room: u32,
    ) -> Option<(Want, Request)> {
        let sets = |indices| Request::Sets { slot, indices, held: Vec::new() };
        let kinds = offer.proof_kinds & !self.proof_kinds;
        if kinds != 0 {
            return Some((Want::Proofs(kinds), Request::Proofs { slot, kinds }));
        }
        if mine.has_rival_in(offer) {
            let last = offer.ranges.last().filter(|_| !self.rival)?;
            return Some((Want::Rival, sets(last.clone())));
        }
        let gap = offer.ranges.iter().find_map(|range| self.indices.gaps(range).next())?;
        let indices = gap.start..gap.end.min(gap.start + room);
        Some((Want::Sets(indices.clone()), sets(indices)))
    }
}
