//! Chooses which late block to fetch. A slot that has ended takes no more packets, so its block is
//! fetched whole, from the partners that offer it.
//!
//! Blocks come one at a time, and leaders take turns. A fetch that is slow holds up only its own
//! holders: after a second, other partners get a fetch beside it. Small blocks from far away take a
//! round trip each and hardly any of the link, so they come side by side, from one holder each.

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_fragment::Root;
use keelway_signature::PublicKey;

use super::partner::Partner;
use super::{Action, Fault, Leaders, REQUEST_INDICES, Repairer, View};

/// How long the newest fetch runs before another may start.
const HEAD_START: Duration = Duration::from_secs(1);
/// The same for a small block whose holders are all farther than `NEAR`.
const SHORT_HEAD_START: Duration = Duration::from_millis(10);
const NEAR: Duration = Duration::from_millis(20);
/// With this many fetches, the newest makes way after its turn. The others always run to their end.
const MOST_FETCHES: usize = 4;
const TURN: Duration = Duration::from_secs(3);

/// A block to fetch whole and to log.
#[derive(Clone, Debug)]
pub struct LateBlock {
    /// Names this fetch in [`Action::CancelLate`] and [`Repairer::on_late_done`].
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

#[derive(Debug, Default)]
pub(super) struct LateFetches {
    /// Oldest first, each with when it began.
    running: Vec<(LateBlock, Duration)>,
    last_number: u64,
    /// That of the newest fetch.
    head_start: Duration,
    /// The number of each leader's latest fetch, while any block waits.
    turns: BTreeMap<PublicKey, u64>,
    /// The peers whose latest fetch failed or had to make way, with its number.
    failures: BTreeMap<PublicKey, u64>,
}

impl LateFetches {
    /// When a step may start another fetch beside the running ones.
    pub fn next_start(&self) -> Option<Duration> {
        let wait = if self.running.len() < MOST_FETCHES { self.head_start } else { TURN };
        self.running.last().map(|(_, began)| *began + wait)
    }

    /// The next block and its data indices. Partners that have failed come last, in turn.
    fn choose(&self, partners: &[Partner], leaders: &impl Leaders) -> Option<(LateBlock, usize)> {
        let is_busy = |peer| self.running.iter().any(|(block, _)| block.holders.contains(peer));
        let mut free: Vec<_> = partners.iter().filter(|it| !is_busy(&it.identity)).collect();
        free.sort_by_key(|partner| partner.round_trip);
        let turn = |slot| leaders.leader(slot).and_then(|leader| self.turns.get(&leader));
        let offers = free.iter().flat_map(|it| it.late_offers.iter().map(move |offer| (it, offer)));
        let offers = offers.filter(|(_, (slot, _))| leaders.leader(**slot).is_some());
        let (_, (&slot, offer)) = offers.min_by_key(|(it, (slot, _))| {
            (self.failures.get(&it.identity), turn(**slot), **slot)
        })?;
        let holders =
            free.iter().filter(|it| it.late_offers.get(&slot).is_some_and(|it| it.id == offer.id));
        let holders = holders.map(|partner| partner.identity).collect();
        Some((
            LateBlock {
                number: self.last_number + 1,
                slot,
                id: offer.id?,
                leader: leaders.leader(slot)?,
                holders,
            },
            offer.indices(),
        ))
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
        if view.congested || self.late.next_start().is_some_and(|at| now < at) {
            return;
        }
        let Some((mut block, indices)) = self.late.choose(&self.partners, leaders) else {
            return self.late.turns.retain(|_, _| !self.late.running.is_empty());
        };
        if !self.budget.admits((block.slot, indices), 0, self.window_from(view), view, now) {
            return;
        }
        if let Some(number) = self.late.running.get(MOST_FETCHES - 1).map(|(it, _)| it.number) {
            out.push(Action::CancelLate(number));
            self.on_late_done(number, false, now, out);
        }
        let nearest = self.position(&block.holders[0]).map(|at| self.partners[at].round_trip);
        self.late.head_start = HEAD_START;
        if indices <= REQUEST_INDICES as usize
            && nearest > Some(NEAR)
            && self.late.failures.is_empty()
        {
            block.holders.truncate(1);
            self.late.head_start = SHORT_HEAD_START;
        }
        self.late.last_number = block.number;
        self.late.turns.insert(block.leader, block.number);
        self.late.running.push((block.clone(), now));
        out.push(Action::FetchLate(block));
    }

    /// The fetch of a [`LateBlock`] has ended. If it failed, a later survey offers the block again.
    pub fn on_late_done(
        &mut self,
        number: u64,
        is_logged: bool,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        let Some(at) = self.late.running.iter().position(|(it, _)| it.number == number) else {
            return;
        };
        let (LateBlock { slot, holders, .. }, _) = self.late.running.remove(at);
        for holder in holders {
            match is_logged {
                true => self.late.failures.remove(&holder),
                false => self.late.failures.insert(holder, number),
            };
            let Some(at) = self.position(&holder) else { continue };
            self.partners[at].late_offers.remove(&slot);
            if is_logged {
                self.partners[at].note_delivery(slot, now);
            } else if !self.partners[at].excuse_failed_offer() {
                self.replace(at, Fault::Fruitless, "it withheld what it offered", now, out);
            }
        }
    }
}
