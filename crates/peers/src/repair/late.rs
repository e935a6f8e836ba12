//! Chooses which late block to fetch. A slot that has ended takes no more packets, so its block is
//! fetched whole, from the partners that offer it.
//!
//! Blocks come one at a time, and leaders take turns. A fetch that is slow holds up only its own
//! holders: after a second, other partners get a fetch beside it. Small blocks from far away take a
//! round trip each and hardly any of the link, so they come side by side, from one holder each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keelway_fragment::Root;
use keelway_signature::PublicKey;

use super::partner::Partner;
use super::{Action, Fault, Leaders, REQUEST_INDICES, Repairer, View};
use crate::transfer::{Limit, MOST_BACKGROUND_BLOCKS, Plan, Scope};

/// How long the newest fetch runs before another may start.
const HEAD_START: Duration = Duration::from_secs(1);
/// The same for a small block whose holders are all farther than `NEAR`.
const SHORT_HEAD_START: Duration = Duration::from_millis(10);
const NEAR: Duration = Duration::from_millis(20);

/// A block to fetch whole and to log.
#[derive(Clone, Debug)]
pub struct LateBlock {
    /// Names this fetch in [`Action::CancelLate`] and [`LateEnd`].
    pub number: u64,
    /// Its slot.
    pub slot: u64,
    /// Its id, as the holders give it.
    pub id: Root,
    /// The slot's scheduled leader.
    pub leader: PublicKey,
    /// The partners that offer it, nearest first.
    pub holders: Vec<PublicKey>,
}

impl LateBlock {
    /// The plan for its transfer.
    pub fn plan(&self) -> Plan {
        Plan { scope: Scope::Holders(self.holders.clone()), limit: Limit::Background }
    }
}

/// How the fetch of a [`LateBlock`] ended.
#[derive(Clone, Debug)]
pub struct LateEnd {
    /// The fetch's number.
    pub number: u64,
    /// The ledger took the whole block.
    pub is_logged: bool,
    /// The holders that gave checked sets.
    pub givers: BTreeSet<PublicKey>,
}

#[derive(Debug, Default)]
pub(super) struct LateFetches {
    /// Oldest first, each with when it began.
    running: Vec<(LateBlock, Duration)>,
    last_number: u64,
    /// That of the newest fetch.
    head_start: Duration,
    /// The number of each leader's latest fetch, while any block waits.
    turns: BTreeMap<PublicKey, u64>,
}

impl LateFetches {
    /// When a step may start another fetch beside the running ones.
    pub fn next_start(&self) -> Option<Duration> {
        self.running.last().map(|(_, began)| *began + self.head_start)
    }

    /// The next block and its data indices. Partners come last whose offers have failed most.
    fn choose(
        &self,
        partners: &[Partner],
        leaders: &impl Leaders,
        now: Duration,
    ) -> Option<(LateBlock, usize)> {
        let is_busy = |peer| self.running.iter().any(|(block, _)| block.holders.contains(peer));
        let mut free: Vec<_> = partners.iter().filter(|it| !is_busy(&it.identity)).collect();
        free.sort_by_key(|partner| (partner.failed_offers, partner.round_trip));
        let has_head_start = |slot| {
            self.running.iter().any(|(it, began)| it.slot == slot && now < *began + HEAD_START)
        };
        let offers = free.iter().flat_map(|partner| {
            let open = partner.late_offers.iter().filter(|(slot, _)| !has_head_start(**slot));
            open.filter_map(|(&slot, offer)| {
                Some((partner.failed_offers, leaders.leader(slot)?, slot, offer))
            })
        });
        let (_, leader, slot, offer) = offers
            .min_by_key(|&(failures, leader, slot, _)| (failures, self.turns.get(&leader), slot))?;
        let holders =
            free.iter().filter(|it| it.late_offers.get(&slot).is_some_and(|it| it.id == offer.id));
        let (number, holders) = (self.last_number + 1, holders.map(|it| it.identity).collect());
        Some((LateBlock { number, slot, id: offer.id?, leader, holders }, offer.indices()))
    }
}

impl Repairer {
    pub(super) fn fetch_late(
        &mut self,
        view: &View,
        leaders: &impl Leaders,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        let unwanted = self.late.running.extract_if(.., |(it, _)| !view.lacking.has_ended(it.slot));
        out.extend(unwanted.map(|(block, _)| Action::CancelLate(block.number)));
        self.late.running.iter().for_each(|(it, _)| self.budget.note_fetching(it.slot, now));
        for partner in &mut self.partners {
            partner.late_offers.retain(|&slot, _| leaders.leader(slot).is_some());
        }
        // One more than the most may start. The slowest transfer then makes way by itself.
        let is_full = self.late.running.len() > MOST_BACKGROUND_BLOCKS;
        if view.congested || is_full || self.late.next_start().is_some_and(|at| now < at) {
            return;
        }
        let Some((mut block, indices)) = self.late.choose(&self.partners, leaders, now) else {
            return self.late.turns.retain(|_, _| !self.late.running.is_empty());
        };
        if !self.budget.admits((block.slot, indices), 0, self.window_from(view), view, now) {
            return;
        }
        let nearest = self.position(&block.holders[0]).map(|at| self.partners[at].round_trip);
        self.late.head_start = HEAD_START;
        if indices <= REQUEST_INDICES as usize && nearest > Some(NEAR) {
            block.holders.truncate(1);
            self.late.head_start = SHORT_HEAD_START;
        }
        self.late.last_number = block.number;
        self.late.turns.insert(block.leader, block.number);
        self.late.running.push((block.clone(), now));
        out.push(Action::FetchLate(block));
    }

    /// The fetch of a [`LateBlock`] has ended. If it failed, a later survey offers the block again.
    pub fn on_late_done(&mut self, end: LateEnd, now: Duration, out: &mut Vec<Action>) {
        let Some(at) = self.late.running.iter().position(|(it, _)| it.number == end.number) else {
            return;
        };
        let (LateBlock { slot, holders, .. }, _) = self.late.running.remove(at);
        for holder in holders {
            let Some(at) = self.position(&holder) else { continue };
            self.partners[at].late_offers.remove(&slot);
            if end.is_logged && end.givers.contains(&holder) {
                self.partners[at].note_delivery(slot, now);
            } else if !end.is_logged && !self.partners[at].excuse_failed_offer() {
                self.replace(at, Fault::Fruitless, "it withheld what it offered", now, out);
            }
        }
    }
}
