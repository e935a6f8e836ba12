//! Holds one run's calls, and the replies to them, against the promises of repair and catching up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, ensure};
use keelway_fragment::{PublicKey, Schedule};
use keelway_peers::{Answer, Call, Reply, Request};
use keelway_sequencer::{Sequencer, SlotStatus};
use keelway_types::Window;

use crate::conduct::Conduct;
use crate::world::Moment;

/// The documented figure, stated again so that a change to the product's shows.
const WITNESSES: usize = 3;

/// A liar may name a block that no leader signed, over indices that the asker has. It owes nothing then.
pub(crate) fn without_false_ids(reply: &Reply, from: usize, at: &Moment<'_>) -> Reply {
    let mut reply = reply.clone();
    if let (Conduct::Lies, Answer::Holdings(held) | Answer::List { held, .. }) =
        (at.scenario.conduct[from], &mut reply.answer)
    {
        for (slot, held) in held {
            let sets = at.truth.blocks.get(slot).map_or(&[][..], |block| &block.sets);
            held.id.take_if(|id| sets.iter().all(|set| set.root != *id));
        }
    }
    reply
}

#[derive(Default)]
pub(crate) struct Wiretap {
    /// For each peer, the slot of each request that has brought nothing yet, by the call's id.
    unmet: BTreeMap<PublicKey, BTreeMap<u64, u64>>,
    /// The complete blocks that each peer offered at its first answer, and has not taken back.
    first_offers: BTreeMap<PublicKey, BTreeSet<u64>>,
    given_up: BTreeSet<PublicKey>,
    /// Those that have not answered since.
    hung_up: BTreeSet<PublicKey>,
    held_below: u64,
    /// Where the regular window starts, with the slots that one leader's word has taken off it.
    tail: u64,
    /// The slots of each peer's last poll that lie in the regular window or the true one. While the
    /// host is silent, a poll also reaches below both.
    polled: BTreeMap<PublicKey, Range<u64>>,
    /// Where the chain's true window started at the run's first step, whether or not the node can know.
    pub first_true_tail: Option<u64>,
    /// The past slots of the chain's true window, if the node can know them.
    pub true_window: Range<u64>,
    /// Those of them, as of its first poll, that each peer holds and has not been polled for.
    unasked: BTreeMap<PublicKey, BTreeSet<u64>>,
}

impl Wiretap {
    pub fn note_call(&mut self, peer: PublicKey, call: &Call) {
        if let Request::Holdings { first_slot, fingerprints, .. } = &call.request {
            let polled = *first_slot..first_slot + fingerprints.len() as u64;
            let unasked =
                self.unasked.entry(peer).or_insert_with(|| self.true_window.clone().collect());
            unasked.retain(|slot| !polled.contains(slot));
            let tail = self.true_window.clone().next().unwrap_or(u64::MAX).min(self.tail);
            self.polled.insert(peer, polled.start.max(tail)..polled.end);
        }
        if let Request::Sets { slot, .. }
        | Request::Images { slot, .. }
        | Request::Proofs { slot, .. } = call.request
        {
            self.unmet.entry(peer).or_default().insert(call.id, slot);
        }
    }

    pub fn note_reply(&mut self, peer: PublicKey, reply: &Reply, held: Option<&BTreeSet<u64>>) {
        let unmet = self.unmet.entry(peer).or_default();
        let is_for_request = unmet.contains_key(&reply.id);
        // A peer may have trimmed a slot that has left the window since it offered it.
        if let Some(slot) = unmet.get(&reply.id).filter(|&&slot| slot < self.held_below)
            && matches!(&reply.answer, Answer::Fragments(sent) | Answer::Chain(sent) if sent.is_empty())
        {
            self.first_offers.entry(peer).and_modify(|first| _ = first.remove(slot));
        }
        if matches!(&reply.answer, Answer::Fragments(sent) | Answer::Chain(sent) if !sent.is_empty())
            || matches!(&reply.answer, Answer::Proofs(sent) if !sent.is_empty())
        {
            unmet.remove(&reply.id);
        }
        let polled = self.polled.get(&peer).cloned().unwrap_or_default();
        let blocks = match &reply.answer {
            Answer::Holdings(held) | Answer::List { held, .. } => held
                .iter()
                .filter(|(slot, held)| polled.contains(slot) && held.id.is_some())
                .map(|(slot, _)| *slot)
                .collect(),
            Answer::CatchingUp if !is_for_request => BTreeSet::new(),
            _ => return,
        };
        // A peer that has restarted since its first answer counts as holding nothing, like one that had before.
        let held = held.filter(|_| reply.answer != Answer::CatchingUp);
        if let Some(unasked) = self.unasked.get_mut(&peer) {
            unasked.retain(|slot| held.is_some_and(|held| held.contains(slot)));
        }
        // A peer that is called again is asked about the window as it is by then.
        let was_asked_anew = self.hung_up.remove(&peer);
        (self.first_offers.entry(peer))
            .and_modify(|first| {
                first.retain(|slot| {
                    blocks.contains(slot) || !(polled.contains(slot) || was_asked_anew)
                })
            })
            .or_insert(blocks);
    }

    pub fn note_hang_up(&mut self, peer: PublicKey) {
        self.given_up.insert(peer);
        self.hung_up.insert(peer);
        self.unmet.remove(&peer);
    }

    /// Nothing is promised of a slot that has been out of the window, or unscheduled.
    pub fn keep_to(&mut self, window: Window, schedule: &Schedule) {
        self.held_below = window.held_below;
        self.tail = window.held_below.saturating_sub(window.tip_doubt);
        let slots = window.first..=window.last;
        self.first_offers.values_mut().for_each(|first| first.retain(|slot| slots.contains(slot)));
        let owed = self.first_offers.values_mut().chain(self.unasked.values_mut());
        owed.for_each(|owed| owed.retain(|&slot| schedule.leader(slot).is_some()));
    }

    /// A node that turns ready has the blocks of three peers, or of all that it has not given up on.
    /// A block's events may still be waiting for their turn once all of its sets are durable.
    pub fn check_caught_up(
        &self,
        others: usize,
        sequencer: &Sequencer,
        window: Window,
        is_logged: impl Fn(u64) -> bool,
    ) -> Result<()> {
        ensure!(!self.first_offers.is_empty(), "ready, though no peer has answered");
        // Behind a stale tip, a node may poll for a slot that has expired and left the true window.
        let lacking = sequencer.lacking(window);
        let is_bygone = |slot| Some(slot) < self.first_true_tail && lacking.has_ended(slot);
        let has_ended = |&slot: &u64| {
            !matches!(sequencer.status(slot), SlotStatus::Unseen | SlotStatus::Open)
                || is_logged(slot)
                || is_bygone(slot)
        };
        let matched = self
            .first_offers
            .iter()
            .filter(|(peer, first)| first.iter().chain(&self.unasked[peer]).all(has_ended));
        let matched: BTreeSet<_> = matched.map(|(&peer, _)| peer).collect();
        ensure!(
            matched.len() >= WITNESSES || matched.union(&self.given_up).count() == others,
            "ready with the blocks of only {} of {others} peers; it lacks {:?}",
            matched.len(),
            self.first_offers
                .values()
                .chain(self.unasked.values())
                .flatten()
                .filter(|slot| !has_ended(slot))
                .collect::<BTreeSet<_>>()
        );
        Ok(())
    }
}
