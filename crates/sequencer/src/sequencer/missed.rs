//! Ends the slots that the node has missed, going by its [`Ancestry`].
//!
//! Each slot has one timer of a window's length, from when it is seen and again once it is owed. When
//! that has run out, an open slot expires and an owed one becomes a gap, with the holes under it. No
//! peer is asked, because an ending is only a message to consumers: the block can still come late.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use itertools::Itertools;
use keelway_ancestry::{Ancestry, Block, Debt, IdPrefix, Wanted};
use keelway_fragment::Root;
use keelway_types::{AbandonReason, ConflictKind, Event, HostSlots, Record, SlotSet, Window};

use super::slot::Ending;
use super::{Sequencer, Turn};

/// Past this many owed slots for each seat, the lowest ends without waiting for its timer.
const MOST_OWED: usize = 4096;

/// Which slots the log accounts for, and what the host has set. It is part of each checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Missed {
    /// See [`Record::Floor`]. `None` until the log has such a record.
    pub floor: Option<u64>,
    /// See [`Record::Floor`].
    pub final_below: u64,
    /// Slots that a gap has named.
    pub gaps: SlotSet,
    /// Empty but in a snapshot.
    ancestry: StoredAncestry,
    host: HostSlots,
    host_unix_us: u64,
    /// See [`Record::FirstWindow`]. A checkpoint stores it at its own end, where it can add fields.
    #[borsh(skip)]
    pub first_tail: Option<u64>,
}

/// What a checkpoint keeps of the [`Ancestry`]. A restart rebuilds the rest from the tracked slots'
/// records. Ids are padded to their full length.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct StoredAncestry {
    /// The ids that are named for each owed slot. No block has two.
    owed: BTreeMap<u64, BTreeSet<Root>>,
    /// The parents of abandoned slots, if known.
    parents: BTreeMap<u64, Option<u64>>,
    /// The ids of closed blocks.
    ids: BTreeMap<u64, Root>,
}

impl Missed {
    /// Moves the stored ancestry out of a snapshot, in which these slots are `closed`.
    pub(super) fn take_ancestry(&mut self, closed: &SlotSet) -> Ancestry {
        let StoredAncestry { owed, parents, ids } = std::mem::take(&mut self.ancestry);
        let mut ancestry = Ancestry::from_floor(self.floor.unwrap_or(u64::MAX));
        closed.runs().chain(self.gaps.runs()).for_each(|run| ancestry.note_ended(run));
        ids.iter().for_each(|(&slot, id)| ancestry.note_block(Block::new(slot, id), None));
        parents.into_iter().for_each(|(slot, parent)| ancestry.note_begun(slot, parent));
        for (slot, ids) in owed {
            let wanted = ids.iter().fold(Wanted::Any, |all, id| all.and(Block::new(slot, id).id));
            ancestry.restore_debt(slot, Debt { wanted, since: None });
        }
        ancestry
    }
}

impl Sequencer {
    /// The part of a snapshot that is about missed slots.
    pub(super) fn stored_missed(&self) -> Missed {
        let padded = |id: IdPrefix| std::array::from_fn(|byte| id.get(byte).copied().unwrap_or(0));
        let named_ids = |wanted| match wanted {
            Wanted::Any => BTreeSet::new(),
            Wanted::Version(id) => BTreeSet::from([padded(id)]),
            Wanted::Another => BTreeSet::from([[0; 32], [1; 32]]),
        };
        let chain = &self.ancestry;
        let parents = chain.parents().iter().filter(|(slot, _)| self.closed.contains(**slot));
        let closed = self.slots.numbers().holes(0..u64::MAX).flat_map(|it| chain.blocks_in(it));
        let ancestry = StoredAncestry {
            owed: chain.owed().map(|(slot, debt)| (slot, named_ids(debt.wanted))).collect(),
            parents: parents.map(|(&slot, &parent)| (slot, Some(parent))).collect(),
            ids: closed.filter_map(|block| Some((block.slot, padded(block.id?)))).collect(),
        };
        Missed { ancestry, ..self.missed.clone() }
    }

    /// The lowest slot that the log accounts for.
    pub fn floor(&self) -> Option<u64> {
        self.missed.floor
    }

    /// Keeps these slots from ending, in place of the last ones: a partner is delivering them.
    pub fn hold_open(&mut self, slots: SlotSet) {
        self.held_open = slots;
    }

    /// The same for the slots of which the owner has yet to report what it has received.
    pub fn spare(&mut self, slots: SlotSet) {
        self.spared = slots;
    }

    /// Lets these slots expire, but not close: the owner still works on what it has received of them, so
    /// their blocks can come late. That ends, since a slot behind the window takes no more packets.
    pub fn keep_collecting(&mut self, slots: SlotSet) {
        self.at_work = slots;
    }

    /// Whether more of the slot is on its way, from a partner or from the owner.
    pub(super) fn is_coming(&self, slot: u64) -> bool {
        self.held_open.contains(slot) || self.spared.contains(slot)
    }

    pub(crate) fn first_held_open(&self) -> Option<u64> {
        self.held_open.first()
    }

    /// The slots with an authentic fragment.
    pub fn seen_slots_newest_first(&self) -> impl Iterator<Item = u64> {
        let [tracked, closed] = [self.slots.numbers(), &self.closed]
            .map(|slots| slots.within(0..u64::MAX).flatten().rev());
        tracked.merge_by(closed, |a, b| a > b).dedup()
    }

    /// The host's tip and root as the log has them, and when they were logged.
    pub(crate) fn logged_host(&self) -> (HostSlots, Duration) {
        (self.missed.host, Duration::from_micros(self.missed.host_unix_us))
    }

    /// All that a tick does while the window is unknown: the log takes on the host's root.
    pub(super) fn review_without_tip(&mut self, host: Option<HostSlots>, turn: &mut Turn<'_>) {
        self.log_host(host, Duration::ZERO, turn);
        self.adopt_old_gaps(turn);
        let lowest = [self.missed.floor, self.lowest_seen(), first_unrooted(host)];
        if let Some(slot) = lowest.into_iter().flatten().min() {
            self.log_floor(slot, self.missed.final_below.min(slot), turn);
        }
    }

    fn log_host(&mut self, host: Option<HostSlots>, tip_age: Duration, turn: &mut Turn<'_>) {
        if let Some(slots) = host.filter(|&slots| slots != self.missed.host) {
            let unix_us = turn.now.unix.saturating_sub(tip_age).as_micros() as u64;
            self.append(Record::Host { slots, unix_us }, Bytes::new(), turn);
        }
    }

    /// The part of a tick that comes before any slot is closed.
    pub(super) fn review_missed(&mut self, window: Window, turn: &mut Turn<'_>) {
        self.log_host(window.host, window.host_tip_age, turn);
        self.adopt_old_gaps(turn);
        self.move_floor(window, turn);

        for slot in self.slots.take_changed() {
            self.note_begun(slot);
            self.timers.entry(slot).or_insert(window.waited);
        }
        let current = window.current();
        self.ancestry.start_timers(window.waited, current);
        // A fragment that comes early starts no timer before its slot's own time.
        let early = self.timers.range_mut((Bound::Excluded(current), Bound::Unbounded));
        early.for_each(|(_, started)| *started = window.waited);
        self.carry_timers(window, false, turn);
        self.end_overdue(window, turn);
    }

    /// Whether a slot's timer has run out, and no more of it is on its way.
    pub(super) fn is_overdue(&self, slot: u64, window: Window) -> bool {
        let started =
            self.ancestry.debt(slot).map_or(self.timers.get(&slot).copied(), |it| it.since);
        started.is_some_and(|started| window.waited >= started + self.patience_for(slot, window))
            && !self.is_coming(slot)
    }

    fn end_overdue(&mut self, window: Window, turn: &mut Turn<'_>) {
        let passed = self.missed.floor.unwrap_or(u64::MAX)..window.gap_below;
        let most = MOST_OWED * window.slot_length.seats() as usize;
        let excess = self.ancestry.owed().len().saturating_sub(most);
        let passed = self.ancestry.owed().map(|(slot, _)| slot).filter(|it| passed.contains(it));
        let due = passed
            .enumerate()
            .filter(|&(place, slot)| place < excess || self.is_overdue(slot, window));
        let mut owed: Vec<u64> = due.map(|(_, slot)| slot).collect();

        let behind = self.slots.range(..window.expire_below).map(|(&slot, _)| slot);
        // On a slow chain, a timer runs out before its slot leaves the window. A cut may lie between.
        let behind = behind.filter(|_| !window.is_cut_off);
        // Any slot under an overdue one may be its ancestor, and gains no time by a fragment that came late.
        let overdue = owed.iter().copied().rfind(|&slot| self.is_overdue(slot, window));
        let is_due =
            |slot| self.is_overdue(slot, window) || Some(slot) < overdue && !self.is_coming(slot);
        let behind: Vec<u64> = behind.filter(|&slot| is_due(slot)).collect();
        for &slot in behind.iter().chain(&owed) {
            match self.is_open(slot) && self.backlog.cost_of(slot) == 0 {
                true if slot < window.expire_below && !self.at_work.contains(slot) => {
                    self.close(slot, AbandonReason::Expired, turn)
                }
                // It is still in the window, or at the owner, so it goes on collecting.
                true => self.abandon(slot, AbandonReason::Expired, turn),
                false => {}
            }
        }
        owed.retain(|&slot| !self.is_open(slot));
        let mut held = if excess == 0 { self.held_open.clone() } else { SlotSet::default() };
        self.spared.runs().for_each(|run| held.insert_slots(run));
        self.settle_debts(&owed, &held, turn);
    }

    /// Takes on what any record says of links, gaps and the host.
    pub(super) fn note_links(&mut self, record: &Record) {
        match *record {
            Record::Floor { slot, final_below } => {
                (self.missed.floor, self.missed.final_below) = (Some(slot), final_below);
                self.ancestry.set_floor(slot);
            }
            Record::FirstWindow { tail } => self.missed.first_tail = Some(tail),
            Record::Host { slots, unix_us } => {
                (self.missed.host, self.missed.host_unix_us) = (slots, unix_us);
            }
            Record::Closed { slot } => {
                self.note_begun(slot);
                self.ancestry.note_ended(slot..=slot);
                self.ancestry.retire(slot, |it| it != slot && self.slots.numbers().contains(it));
            }
            Record::GivenUp { start, end } if start < end => {
                self.missed.gaps.insert_run(start..end);
                self.ancestry.note_ended(start..=end - 1);
            }
            Record::Event { seq, event, .. } => self.note_ending(event, seq < self.next_seq),
            _ => {}
        }
    }

    /// A restart reads some events again that the snapshot already `covers`.
    fn note_ending(&mut self, event: Event, covers: bool) {
        match event {
            _ if covers && event.slot().is_some_and(|slot| self.is_retired(slot)) => {}
            Event::Block { slot, id, parent_slot, parent_id, alpenglow, .. }
            | Event::Late { slot, id, parent_slot, parent_id, alpenglow } => {
                self.switch.note_block(slot, alpenglow.is_some());
                alpenglow.inspect(|ids| self.accept_alpenglow_id(Block::new(slot, &ids.id)));
                let starts_chain = parent_id == Root::default() && self.lowest_seen() == Some(slot);
                // The parent's id may have been forgotten since it was held against this link.
                let parent = match covers {
                    true => Block::in_slot(parent_slot),
                    false => Block::new(parent_slot, &parent_id),
                };
                self.ancestry.note_block(Block::new(slot, &id), (!starts_chain).then_some(parent));
                if !self.slots.contains_key(&slot) {
                    self.ancestry.retire(slot, |it| self.slots.contains_key(&it));
                }
            }
            Event::Abandoned { slot, .. } => {
                self.note_begun(slot);
                self.ancestry.note_ended(slot..=slot);
            }
            _ => {}
        }
    }

    /// Tells the ancestry which parent a tracked slot without a block names, unless it names two.
    fn note_begun(&mut self, slot: u64) {
        if let Some(state) = self.slots.get(&slot).filter(|it| it.ending != Ending::Complete) {
            let is_sole = !state.conflicts.contains(&ConflictKind::Parent);
            self.ancestry.note_begun(slot, state.parent_slot().filter(|_| is_sole));
        }
    }

    pub(super) fn is_open(&self, slot: u64) -> bool {
        self.slots.get(&slot).is_some_and(|state| state.ending == Ending::Open)
    }

    fn lowest_seen(&self) -> Option<u64> {
        self.slots.keys().next().copied().into_iter().chain(self.closed.first()).min()
    }

    /// A log without a `Floor` record has no `GivenUp` records for its gaps either. This makes those gaps
    /// final, but only where the chain is known to have passed them: after a wrong clock, they can name
    /// slots that are still to come.
    fn adopt_old_gaps(&mut self, turn: &mut Turn<'_>) {
        let (None, Some(lowest)) = (self.missed.floor, self.lowest_seen()) else { return };
        let newest = self.seen_slots_newest_first().next().unwrap_or(0);
        // The newest slot may have been signed early. That matters only if the gaps reach as far.
        let lead = Window::around(0).last;
        let passed =
            newest.saturating_sub(if self.gaps_reported_below < newest { 0 } else { lead });
        let mut seen = self.closed.clone();
        self.slots.keys().for_each(|&slot| seen.insert(slot));
        for Range { start, end } in seen.holes(lowest..passed.min(self.gaps_reported_below)) {
            self.append(Record::GivenUp { start, end }, Bytes::new(), turn);
        }
    }

    /// Consumers give up on what is below the floor, so it must fall before a slot there has a record.
    pub(super) fn lower_floor_to(&mut self, slot: u64, turn: &mut Turn<'_>) {
        if slot < self.missed.final_below {
            self.append(Record::Floor { slot, final_below: slot }, Bytes::new(), turn);
        }
    }

    /// The floor is the tip at which the log began, or a lower slot that it took or the host needs.
    fn move_floor(&mut self, window: Window, turn: &mut Turn<'_>) {
        let (lowest, now) = (self.lowest_seen(), turn.now.monotonic);
        let (tip, pace) = (window.new_log_floor, window.pace.min(window.slot_length));
        // The first tip of an empty log may be from before the clock or the host put it right.
        let has_jumped = self.empty_at.is_some_and(|(earlier, at)| {
            window.held_below > earlier.saturating_add(pace.slots_in(now.saturating_sub(at)))
        });
        let floor = self.missed.floor.filter(|_| !has_jumped);
        let began = tip.filter(|_| lowest.is_none() || has_jumped);
        // A tip that the host set before some downtime was right then, and the chain has run on since.
        let since_set = window.slots_since_host_tip;
        self.empty_at =
            tip.filter(|_| lowest.is_none()).map(|tip| (tip.saturating_add(since_set), now));
        let tail = window.held_below;
        if began.is_some() && (has_jumped || self.missed.first_tail.is_none_or(|it| tail < it)) {
            self.append(Record::FirstWindow { tail }, Bytes::new(), turn);
        }
        let root = first_unrooted(window.host);
        let Some(slot) = [floor, began, lowest, root].into_iter().flatten().min() else { return };

        // The root's own block is not needed.
        let needed_from = window.first + u64::from(root == Some(window.first + 1));
        // A liar's offer can hold the window's tail for ever, but not `lost_below`.
        let passed = window.gap_below.min(needed_from.max(window.lost_below)).min(slot);
        let mut final_below = self.missed.final_below.min(slot);
        if final_below == 0 || passed == slot {
            final_below = passed;
        }
        self.log_floor(slot, final_below, turn);
    }

    fn log_floor(&mut self, slot: u64, final_below: u64, turn: &mut Turn<'_>) {
        if (Some(slot), final_below) != (self.missed.floor, self.missed.final_below) {
            self.append(Record::Floor { slot, final_below }, Bytes::new(), turn);
        }
    }
}

fn first_unrooted(host: Option<HostSlots>) -> Option<u64> {
    Some(host?.root?.saturating_add(1))
}
