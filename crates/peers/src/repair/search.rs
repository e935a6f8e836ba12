//! Decides when no peer holds a slot that is overdue, so that the node may give up on it.
//!
//! Giving up is final, and waiting costs only time. So only answers that were asked for after the
//! slot fell due count, and a node that may be on the small side of a partition waits long.

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_reassembly::Overdue;
use keelway_signature::PublicKey;

use super::{Action, Leaders, Repairer, View};

/// This many peers whose logs reach back that far must lack a missed slot, or an open one.
const WITNESSES_OF_MISSED: usize = 32;
const WITNESSES_OF_OPEN: usize = 3;
/// With too few of those, every peer is asked. Those that fail are tried again for this long.
const PATIENCE: Duration = Duration::from_secs(5);
/// A peer that is catching up may well have the slot in its log.
const PATIENCE_WITH_STARTS: Duration = Duration::from_secs(60);
/// A peer that offered a slot and then timed out may only be slow, or this node may be.
const PATIENCE_WITH_HOLDERS: Duration = Duration::from_secs(60);
/// If most peers fail, it is likely that this node is the one cut off.
const PATIENCE_IN_MINORITY: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub(super) struct Search {
    /// In order. Peers are judged by the first.
    slots: Vec<u64>,
    witnesses_needed: usize,
    pub started_at: Duration,
    retrying_since: Duration,
    /// Peers that lack the first slot, with the lowest slot that each may yet give.
    answered: BTreeMap<PublicKey, u64>,
    witnesses: usize,
    /// Peers that gave no answer, and whether they were catching up.
    failed: BTreeMap<PublicKey, bool>,
    /// Whether more peers should be called.
    pub wants_peers: bool,
}

impl Search {
    pub fn has_answer_of(&self, peer: &PublicKey) -> bool {
        self.answered.contains_key(peer)
    }

    pub fn has_tried(&self, peer: &PublicKey) -> bool {
        self.has_answer_of(peer) || self.failed.contains_key(peer)
    }

    pub fn note_failure(&mut self, peer: PublicKey, is_catching_up: bool) {
        if !self.has_answer_of(&peer) {
            self.failed.insert(peer, is_catching_up);
        }
    }

    /// A peer has delivered some of `slot`.
    pub fn note_progress(&mut self, slot: u64, now: Duration) {
        if slot <= self.slots[0] {
            self.try_failed_again(now);
        }
    }

    fn try_failed_again(&mut self, now: Duration) {
        self.failed.clear();
        self.retrying_since = now;
    }

    fn is_over(&self, others: usize, now: Duration) -> bool {
        let (answered, failed) = (self.answered.len(), self.failed.len());
        let patience = match failed {
            _ if failed > answered => PATIENCE_IN_MINORITY,
            _ if self.witnesses >= self.witnesses_needed => return true,
            0 => Duration::ZERO,
            _ if self.failed.values().any(|&is_catching_up| is_catching_up) => PATIENCE_WITH_STARTS,
            _ => PATIENCE,
        };
        answered + failed >= others
            && (answered > 0 || others == 0)
            && now >= self.retrying_since + patience
    }
}

impl Repairer {
    pub(super) fn search(
        &mut self,
        view: &View,
        leaders: &impl Leaders,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        self.known_held.retain(|&slot| view.slot(slot).is_some_and(|mine| !mine.is_seen()));
        let held = self.known_held.range(..view.past.gap_below);
        let held = held.map(|&slot| Overdue { slot, gaps_from: Some(slot) });
        let mut overdue: Vec<_> = view.past.overdue.iter().copied().chain(held).collect();
        overdue.sort_unstable();
        // What a proven partner offers will come, and its links will tell of what lies below.
        let proven = self.partners.iter().filter(|partner| partner.has_delivered);
        let coming_from =
            proven.filter_map(|partner| partner.lowest_slot()).min().unwrap_or(u64::MAX);

        let is_missed = |it: &&Overdue| it.gaps_from.is_some();
        if self.fill.is_spent && self.catch_up.is_none() {
            let missed = overdue.iter().filter(is_missed).map(|it| it.slot);
            self.give_up(missed.filter(|&slot| slot < coming_from).collect(), out);
        }
        self.hold_for_leaders(&mut overdue, view, leaders, now, out);
        self.timed_out
            .retain(|&slot, at| now < *at + PATIENCE_WITH_HOLDERS && view.slot(slot).is_some());
        overdue.retain(|it| {
            self.timed_out.range(it.gaps_from.unwrap_or(it.slot)..=it.slot).next().is_none()
        });
        self.search.take_if(|search| overdue.iter().all(|it| it.slot != search.slots[0]));
        if self.search.is_none() && overdue.first().is_some_and(|it| it.slot < coming_from) {
            self.roster.clear_bench();
            self.search = Some(Search {
                slots: overdue.iter().map(|it| it.slot).collect(),
                witnesses_needed: match overdue.iter().find(is_missed) {
                    Some(_) => WITNESSES_OF_MISSED,
                    None => WITNESSES_OF_OPEN,
                },
                started_at: now,
                retrying_since: now,
                answered: BTreeMap::new(),
                witnesses: 0,
                failed: BTreeMap::new(),
                wants_peers: false,
            });
        }
        let Some(search) = &mut self.search else { return };

        if view.congested {
            search.try_failed_again(now);
        }
        let (first, mut bound, mut awaited) = (search.slots[0], u64::MAX, 0);
        for partner in &self.partners {
            let (peer, clear_below) = (partner.identity, partner.clear_below());
            if partner.lacks(first, search.started_at) {
                // Failures from before the first answer may have been this node's own network.
                if search.answered.is_empty() {
                    search.try_failed_again(now);
                }
                search.failed.remove(&peer);
                let is_new = search.answered.insert(peer, clear_below).is_none();
                search.witnesses += usize::from(is_new && partner.survey.reaches_from <= first);
            } else if partner.has_answered() && !partner.is_serving {
                search.note_failure(peer, true);
            }
            // One that has failed can't hold the search up by offering the slot again and again.
            if !search.failed.contains_key(&peer) {
                bound = bound.min(partner.lowest_slot().unwrap_or(u64::MAX));
                awaited += usize::from(!search.has_answer_of(&peer));
            }
        }
        let is_over = search.is_over(self.roster.others(), now);
        let may_suffice = search.witnesses + awaited >= search.witnesses_needed
            && search.failed.len() <= search.answered.len() + awaited;
        search.wants_peers = bound > first && !is_over && !may_suffice;
        if is_over && bound > first {
            let bound = search.answered.values().copied().fold(bound, u64::min);
            let due = overdue.iter().map(|it| it.slot).take_while(|&slot| slot < bound);
            let slots = due.filter(|slot| search.slots.binary_search(slot).is_ok()).collect();
            self.search = None;
            self.give_up(slots, out);
        }
    }

    fn give_up(&mut self, slots: Vec<u64>, out: &mut Vec<Action>) {
        self.known_held.retain(|slot| slots.binary_search(slot).is_err());
        out.extend((!slots.is_empty()).then_some(Action::GiveUp(slots)));
    }
}
