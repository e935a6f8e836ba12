//! Chooses which late block to fetch. A slot that has ended takes no more packets, so its block is
//! fetched whole, from the partners that offer it.
//!
//! Large blocks come one at a time, and leaders take turns. A fetch that is slow holds up only its own
//! holders: after a second, other partners get a fetch beside it. Small blocks take a round trip each
//! and hardly any of the link, so they come side by side: one from each far holder at first, and
//! *extra* ones from each holder that has delivered quickly.
//!
//! A slot that has not ended is fetched whole too if its only holder was too slow for repair, which
//! waits 2 s for an answer. Its sets then go to the owner, so that it comes as ranges.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keelway_fragment::Root;
use keelway_signature::PublicKey;

use super::budget::Admission;
use super::partner::Partner;
use super::{Action, Fault, Leaders, PATIENCE, REQUEST_INDICES, Repairer, SlotView, View};
use keelway_peers::Holding;
use keelway_transfer::{Limit, MOST_BACKGROUND_BLOCKS, Plan, Scope};

/// How long the newest fetch runs before another may start.
const HEAD_START: Duration = Duration::from_secs(1);
/// The same for a small block whose holders are all farther than `NEAR`.
const SHORT_HEAD_START: Duration = Duration::from_millis(10);
const NEAR: Duration = Duration::from_millis(20);
/// The most extra fetches, and the most data indices of their blocks.
const MOST_EXTRA: usize = 32;
const SMALL_INDICES: usize = 128;
/// A holder earns so many extra fetches with each block that is logged within this time.
const EXTRA_EARNED: usize = 3;
const QUICK: Duration = Duration::from_secs(3);
/// A view can show a block just before its fetch reports who gave it, so the fetch gets this long to do so.
const TIME_TO_END: Duration = Duration::from_millis(100);

/// The next block is chosen among so many of each partner's lowest offers, so a step takes no longer for thousands.
const OFFERS_WEIGHED: usize = 256;

/// A holder that was too slow for repair is taken to be so for this long after a slow fetch.
const SLOW_FOR: Duration = Duration::from_secs(10);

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
    /// It takes none of the places for late blocks, and is given up unless it is small and quick.
    pub is_extra: bool,
}

impl LateBlock {
    /// The plan for its transfer.
    pub fn plan(&self) -> Plan {
        let limit = if self.is_extra { Limit::Small } else { Limit::Background };
        Plan { scope: Scope::Holders(self.holders.clone()), limit }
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
    /// The same for those whose slots want no block any more, each with when it is cancelled. They take no place.
    ending: Vec<((LateBlock, Duration), Duration)>,
    last_number: u64,
    /// That of the newest fetch.
    head_start: Duration,
    /// The number of each leader's latest fetch, while any block waits.
    turns: BTreeMap<PublicKey, u64>,
    /// Since the last step: the whole blocks that a partner was asked for and gave no answer in time.
    timed_out: Vec<(PublicKey, u64, Holding)>,
    /// Those of the running fetches' slots that have not ended.
    open_slots: BTreeSet<u64>,
    /// Until when each such holder's further blocks are fetched whole too.
    slow_until: BTreeMap<PublicKey, Duration>,
}

impl LateFetches {
    /// About how many data indices are being fetched, if each block is small.
    pub fn open_indices(&self) -> usize {
        self.running.len() * SMALL_INDICES
    }

    /// When a step may start another fetch beside the running ones.
    pub fn next_start(&self) -> Option<Duration> {
        self.placed().last().map(|(_, began)| *began + self.head_start)
    }

    /// The slots whose sets will go to the owner.
    pub fn open_slots(&self) -> impl Iterator<Item = u64> {
        self.open_slots.iter().copied()
    }

    /// Whether a block comes whole from this peer because it was too slow for repair. Requests for
    /// images would then only crowd its link, since their answers are sent even after a timeout.
    pub fn is_slow_holder(&self, peer: &PublicKey) -> bool {
        let mut open = self.placed().filter(|(block, _)| self.open_slots.contains(&block.slot));
        open.any(|(block, _)| block.holders.contains(peer))
    }

    /// Whether its last such block has just taken long.
    pub fn was_slow(&self, peer: &PublicKey) -> bool {
        self.slow_until.contains_key(peer)
    }

    /// The partner is being replaced for its silence, and may only be on a slow link.
    pub fn note_timeout(&mut self, partner: &Partner) {
        let asked = partner.requests.iter().filter(|open| open.answered_at.is_none());
        let mut offers = asked.filter_map(|open| partner.offers.get_key_value(&open.slot));
        let whole = offers.find(|(_, offer)| offer.id.is_some());
        self.timed_out.extend(whole.map(|(&slot, offer)| (partner.identity, slot, offer.clone())));
    }

    /// The fetches that are not extra.
    fn placed(&self) -> impl Iterator<Item = &(LateBlock, Duration)> {
        self.running.iter().filter(|(block, _)| !block.is_extra)
    }

    fn is_busy(&self, peer: &PublicKey) -> bool {
        self.placed().any(|(block, _)| block.holders.contains(peer))
    }

    /// One more than the most may start. The slowest transfer then makes way by itself.
    fn is_full(&self) -> bool {
        self.placed().count() > MOST_BACKGROUND_BLOCKS
    }

    fn start(&mut self, block: LateBlock, now: Duration, out: &mut Vec<Action>) {
        self.last_number = block.number;
        self.turns.insert(block.leader, block.number);
        self.running.push((block.clone(), now));
        out.push(Action::FetchLate(block));
    }

    /// The next block from `first_slot` on, and its data indices. Partners come last whose offers have
    /// failed most.
    fn choose(
        &self,
        first_slot: u64,
        partners: &[Partner],
        leaders: &impl Leaders,
        now: Duration,
    ) -> Option<(LateBlock, usize)> {
        let mut free: Vec<_> = partners.iter().filter(|it| !self.is_busy(&it.identity)).collect();
        free.sort_by_key(|partner| (partner.failed_offers, partner.round_trip));
        let has_head_start = |slot| {
            self.running.iter().any(|(it, began)| it.slot == slot && now < *began + HEAD_START)
        };
        let offers = free.iter().flat_map(|partner| {
            let open = partner
                .late_offers
                .range(first_slot..)
                .take(OFFERS_WEIGHED)
                .filter(|(slot, _)| !has_head_start(**slot));
            open.filter_map(|(&slot, offer)| {
                Some((partner.failed_offers, leaders.leader(slot)?, slot, offer))
            })
        });
        let (_, leader, slot, offer) = offers
            .min_by_key(|&(failures, leader, slot, _)| (failures, self.turns.get(&leader), slot))?;
        let holders =
            free.iter().filter(|it| it.late_offers.get(&slot).is_some_and(|it| it.id == offer.id));
        let (number, holders) = (self.last_number + 1, holders.map(|it| it.identity).collect());
        let block = LateBlock { number, slot, id: offer.id?, leader, holders, is_extra: false };
        Some((block, offer.indices()))
    }

    /// The next small block that nobody is asked for, from the partner that has the fewest extra.
    fn choose_extra(
        &self,
        first_slot: u64,
        partners: &[Partner],
        leaders: &impl Leaders,
    ) -> Option<(LateBlock, usize)> {
        let extra = self.running.iter().map(|(block, _)| block).filter(|block| block.is_extra);
        (extra.clone().count() < MOST_EXTRA).then_some(())?;
        let running = BTreeSet::from_iter(self.running.iter().map(|(block, _)| block.slot));
        let offers = partners.iter().filter_map(|partner| {
            let open = extra.clone().filter(|block| block.holders == [partner.identity]).count();
            (open < partner.extra_late).then_some(())?;
            let small = (partner.late_offers.range(first_slot..).take(OFFERS_WEIGHED))
                .filter(|(slot, offer)| offer.indices() <= SMALL_INDICES && !running.contains(slot))
                .filter_map(|(&slot, offer)| Some((leaders.leader(slot)?, slot, offer)));
            let next = small.min_by_key(|&(leader, slot, _)| (self.turns.get(&leader), slot))?;
            Some(((open, partner.round_trip), partner.identity, next))
        });
        let (_, holder, (leader, slot, offer)) = offers.min_by_key(|it| it.0)?;
        let (number, holders) = (self.last_number + 1, vec![holder]);
        let block = LateBlock { number, slot, id: offer.id?, leader, holders, is_extra: true };
        Some((block, offer.indices()))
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
        let is_wanted = |slot| view.lacking.has_ended(slot) || view.is_open(slot);
        let unwanted = self.late.running.extract_if(.., |(it, _)| !is_wanted(it.slot));
        self.late.ending.extend(unwanted.map(|fetch| (fetch, now + TIME_TO_END)));
        let overdue = self.late.ending.extract_if(.., |(_, until)| now >= *until);
        out.extend(overdue.map(|((block, _), _)| Action::CancelLate(block.number)));
        self.late.running.iter().for_each(|(it, _)| self.budget.note_fetching(it.slot, now));
        self.fetch_from_slow_holders(view, leaders, now, out);
        if view.congested {
            return;
        }
        // Older blocks must take neither the holders nor the link from those that readiness waits for.
        let first_slot = self.first_owed_late_block().unwrap_or(0);
        self.fill_place(first_slot, view, leaders, now, out);
        while !view.is_memory_short
            && let Some((block, indices)) =
                self.late.choose_extra(first_slot, &self.partners, leaders)
            && let open = self.late.open_indices()
            && self.admit_late(&block, (indices, open), view, now) == Admission::Now
        {
            self.late.start(block, now, out);
        }
    }

    fn first_owed_late_block(&self) -> Option<u64> {
        self.catch_up.as_ref()?;
        let first_of = |it: &Partner| it.late_offers.keys().copied().find(|&slot| it.owes(slot));
        self.partners.iter().filter_map(first_of).min()
    }

    /// Drops the offer if it is too large, so that a false size is in no other block's way.
    fn admit_late(
        &mut self,
        &LateBlock { slot, .. }: &LateBlock,
        (indices, open_indices): (usize, usize),
        view: &View,
        now: Duration,
    ) -> Admission {
        if self.is_owed(slot) {
            return Admission::Now;
        }
        let window_from = self.window_from(view);
        let admission = self.budget.admit((slot, indices), open_indices, window_from, view, now);
        for partner in self.partners.iter_mut().filter(|_| admission == Admission::TooLarge) {
            partner.late_offers.retain(|&of, offer| of != slot || offer.indices() < indices);
        }
        admission
    }

    fn fill_place(
        &mut self,
        first_slot: u64,
        view: &View,
        leaders: &impl Leaders,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        if self.late.is_full() || self.late.next_start().is_some_and(|at| now < at) {
            return;
        }
        let open = (self.late.running.len() - self.late.placed().count()) * SMALL_INDICES;
        let (mut block, indices) = loop {
            let Some((block, indices)) = self.late.choose(first_slot, &self.partners, leaders, now)
            else {
                return self.late.turns.retain(|_, _| !self.late.running.is_empty());
            };
            match self.admit_late(&block, (indices, open), view, now) {
                Admission::Now => break (block, indices),
                Admission::Later => return,
                Admission::TooLarge => {}
            }
        };
        let nearest = self.position(&block.holders[0]).map(|at| self.partners[at].round_trip);
        self.late.head_start = HEAD_START;
        if indices <= REQUEST_INDICES as usize && nearest > Some(NEAR) {
            block.holders.truncate(1);
            self.late.head_start = SHORT_HEAD_START;
        }
        self.late.start(block, now, out);
    }

    fn fetch_from_slow_holders(
        &mut self,
        view: &View,
        leaders: &impl Leaders,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        let busy = Vec::from_iter(self.late.placed().flat_map(|(it, _)| it.holders.clone()));
        self.late.slow_until.retain(|peer, until| now < *until || busy.contains(peer));
        let is_alone = |partners: &[Partner], peer, slot| {
            partners.iter().all(|it| it.identity == peer || !it.offers.contains_key(&slot))
        };
        let slow =
            self.partners.iter().filter(|it| self.late.slow_until.contains_key(&it.identity));
        let next = slow.filter_map(|holder| {
            let (&slot, offer) = holder.offers.iter().find(|&(&slot, offer)| {
                offer.id.is_some()
                    && view.is_open(slot)
                    && is_alone(&self.partners, holder.identity, slot)
            })?;
            Some((holder.identity, slot, offer.clone()))
        });
        let next = Vec::from_iter(next);
        let window_from = self.window_from(view);
        for (peer, slot, offer) in std::mem::take(&mut self.late.timed_out).into_iter().chain(next)
        {
            if view.is_open(slot)
                && !self.late.is_full()
                && !self.late.is_busy(&peer)
                && is_alone(&self.partners, peer, slot)
                && let Some((id, leader)) = offer.id.zip(leaders.leader(slot))
                && (self.is_owed(slot)
                    || view.slot(slot).is_some_and(SlotView::is_seen)
                    || self.budget.admit((slot, offer.indices()), 0, window_from, view, now)
                        == Admission::Now)
            {
                let (number, holders) = (self.late.last_number + 1, vec![peer]);
                self.late.start(
                    LateBlock { number, slot, id, leader, holders, is_extra: false },
                    now,
                    out,
                );
            }
        }
        let open = || self.late.running.iter().map(|(it, _)| it).filter(|it| view.is_open(it.slot));
        // While a block is fetched whole from a slow holder, ask that holder for no repair of it, which
        // would crowd its link. There are two exceptions. Catching up needs the requests to judge the
        // peer. And a holder that has since delivered in time was cut off and not slow, so the fetch may
        // be stuck.
        for block in open().filter(|_| self.catch_up.is_none()) {
            let holders =
                self.partners.iter_mut().filter(|it| block.holders.contains(&it.identity));
            let holders = holders.filter(|holder| holder.believed_from.is_none());
            holders.for_each(|holder| _ = holder.offers.remove(&block.slot));
        }
        self.late.open_slots = open().map(|block| block.slot).collect();
    }

    /// The slots whose blocks are being fetched whole.
    pub fn late_slots(&self) -> impl Iterator<Item = u64> {
        self.late.running.iter().map(|(block, _)| block.slot)
    }

    /// The fetch with this number has checked so many data indices so far.
    pub fn on_late_progress(&mut self, number: u64, indices: u32, now: Duration) {
        let running = self.late.running.iter().find(|(block, _)| block.number == number);
        if let Some((catch_up, (block, _))) = self.catch_up.as_mut().zip(running) {
            catch_up.note_progress(block, indices, &self.roster, now);
        }
    }

    /// The fetch of a [`LateBlock`] has ended. If it failed, a later survey offers the block again.
    pub fn on_late_done(&mut self, end: LateEnd, now: Duration, out: &mut Vec<Action>) {
        let running = self.late.running.extract_if(.., |(it, _)| it.number == end.number).next();
        let ending = self.late.ending.extract_if(.., |((it, _), _)| it.number == end.number).next();
        let ended = running.or(ending.filter(|_| end.is_logged).map(|(fetch, _)| fetch));
        let Some((LateBlock { slot, holders, is_extra, .. }, began)) = ended else { return };
        if end.is_logged {
            self.budget.note_block(slot);
        }
        let was_open = self.late.open_slots.contains(&slot);
        for holder in holders {
            self.late.slow_until.remove(&holder);
            let is_slow = was_open && end.is_logged && now >= began + 2 * PATIENCE;
            self.late.slow_until.extend(is_slow.then_some((holder, now + SLOW_FOR)));
            let Some(at) = self.position(&holder) else { continue };
            self.partners[at].late_offers.remove(&slot);
            self.partners[at].offers.retain(|&offered, _| offered != slot || !is_slow);
            let has_delivered = end.is_logged && end.givers.contains(&holder);
            let extra = &mut self.partners[at].extra_late;
            *extra = match has_delivered && now < began + QUICK {
                true => MOST_EXTRA.min(*extra + EXTRA_EARNED),
                false => *extra / 2,
            };
            // Catching up excuses no failure, but an extra fetch is also given up for being slow.
            let must_give = self.catch_up.is_some() && self.partners[at].owes(slot) && !is_extra;
            if has_delivered {
                self.partners[at].note_delivery(slot, now);
            } else if !end.is_logged && (must_give || !self.partners[at].excuse_failed_offer()) {
                self.replace(at, Fault::Fruitless, super::WITHHELD, now, out);
            }
        }
    }
}
