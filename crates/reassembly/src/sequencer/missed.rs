//! What the node has missed, going by the parent links of its blocks.
//!
//! A slot that was never seen may have been skipped by its leader. It is *owed* only if a logged
//! block descends from it, and the node lacks the very version that this block names.
//!
//! Each slot has one timer of a window's length, from when it is seen and again once it is owed. When
//! that has run out, an open slot expires and an owed one becomes a gap, with the
//! [holes under](holes_under) it. No peer is asked, because the block can still come late.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keelway_fragment::Root;
use rangemap::RangeSet;

use super::slot::{Ending, Slot};
use super::{Sequencer, Turn};
use crate::window::slots_in;
use crate::{
    ANCHOR_SLOTS, AbandonReason, Command, ConflictKind, Event, HostSlots, Record, SlotSet, Window,
    WindowSettings, holes_under,
};

/// Past this many ancestors, the lowest ends without waiting for its timer.
const MOST_ANCESTORS: usize = 4096;
const MOST_UNSOUND: usize = 1024;
const MOST_CLOSED_IDS: usize = 256;

/// Which slots the log accounts for, and what the host has set. It is part of each checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Missed {
    /// See [`Record::Floor`]. `None` in a new log, and in one of version 0.2.0.
    pub floor: Option<u64>,
    /// See [`Record::Floor`].
    pub final_below: u64,
    /// Slots that a gap has named. They take no packets.
    pub gaps: SlotSet,
    /// Slots that a delivered block descends from, each with the ids that are named for it and are not
    /// here. Two of those are enough, since no block has both.
    ancestors: BTreeMap<u64, BTreeSet<Root>>,
    /// The latest slots that were abandoned, each with its parent if that is known.
    /// A descendant's block may come only after they are closed.
    unsound: BTreeMap<u64, Option<u64>>,
    /// The ids of the latest closed blocks that have a hole under them, for the same reason.
    closed_ids: BTreeMap<u64, Root>,
    host: HostSlots,
    host_unix_us: u64,
}

impl Sequencer {
    /// The lowest slot that the log accounts for.
    pub fn floor(&self) -> Option<u64> {
        self.missed.floor
    }

    /// Keeps these slots from ending, in place of the last ones: a partner is delivering them.
    pub fn hold_open(&mut self, slots: SlotSet) {
        self.held_open = slots;
    }

    /// The slots with an authentic fragment.
    pub(crate) fn seen_slots_newest_first(&self) -> impl Iterator<Item = u64> {
        std::iter::successors(self.seen_below(u64::MAX), |&slot| self.seen_below(slot))
    }

    /// The host's tip and root as the log has them, and when they were logged.
    pub(crate) fn logged_host(&self) -> (HostSlots, Duration) {
        (self.missed.host, Duration::from_micros(self.missed.host_unix_us))
    }

    /// The part of a tick that comes before any slot is closed.
    pub(super) fn review_missed(&mut self, window: Window, turn: &mut Turn<'_>) {
        if let Some(slots) = window.host.filter(|&slots| slots != self.missed.host) {
            let unix_us = turn.now.unix.saturating_sub(window.host_tip_age).as_micros() as u64;
            self.append(Record::Host { slots, unix_us }, Bytes::new(), turn);
        }
        self.adopt_old_gaps(turn);
        self.move_floor(window, turn);

        let ancestors = self.missed.ancestors.keys().copied();
        let seen: Vec<_> = ancestors.filter(|slot| self.slots.contains_key(slot)).collect();
        seen.into_iter().for_each(|slot| self.name_ancestor(slot, None));

        let (floor, ancestors) = (self.missed.floor.unwrap_or(u64::MAX), &self.missed.ancestors);
        let timed = self.slots.keys().chain(ancestors.range(floor..).map(|(slot, _)| slot));
        let started = |&slot| (slot, self.timers.get(&slot).copied().unwrap_or(window.waited));
        self.timers = timed.map(started).collect();
        self.end_overdue(window, turn);
    }

    /// Whether a slot's timer has run out, and no partner is delivering it.
    pub(super) fn is_overdue(&self, slot: u64, window: Window) -> bool {
        self.timers.get(&slot).is_some_and(|&started| window.waited >= started + window.patience)
            && !self.held_open.contains(slot)
    }

    fn end_overdue(&mut self, window: Window, turn: &mut Turn<'_>) {
        let floor = self.missed.floor.unwrap_or(u64::MAX).min(window.gap_below);
        let excess = self.missed.ancestors.len().saturating_sub(MOST_ANCESTORS);
        let passed = self.missed.ancestors.range(floor..window.gap_below).enumerate();
        let due =
            passed.filter(|&(place, (&slot, _))| place < excess || self.is_overdue(slot, window));
        let mut owed: Vec<u64> = due.map(|(_, (&slot, _))| slot).collect();

        let behind = self.slots.range(..window.expire_below).map(|(&slot, _)| slot);
        let behind: Vec<u64> = behind.filter(|&slot| self.is_overdue(slot, window)).collect();
        for &slot in behind.iter().chain(&owed) {
            if self.is_open(slot) && self.backlog.cost_of(slot) == 0 {
                self.close(slot, AbandonReason::Expired, turn);
            }
        }
        owed.retain(|&slot| !self.is_open(slot));
        let held = if excess == 0 { self.held_open.clone() } else { SlotSet::default() };
        self.log_gaps(&owed, &held, turn);
    }

    /// Takes on what any record says of links, gaps and the host.
    pub(super) fn note_links(&mut self, record: &Record) {
        match *record {
            Record::Floor { slot, final_below } => {
                (self.missed.floor, self.missed.final_below) = (Some(slot), final_below);
            }
            Record::Host { slots, unix_us } => {
                (self.missed.host, self.missed.host_unix_us) = (slots, unix_us);
            }
            Record::Closed { slot } if self.slots.contains_key(&slot) => {
                let parent = self.sole_parent(slot);
                self.missed.unsound.entry(slot).and_modify(|known| *known = parent);
                self.block_id(slot).inspect(|&id| self.keep_id(slot, id));
            }
            Record::GivenUp { start, end } => self.missed.gaps.insert_run(start..end),
            Record::Event { event: Event::Late { slot, id, parent_slot, parent_id }, .. } => {
                self.missed.unsound.remove(&slot);
                self.keep_id(slot, id);
                self.note_block(slot, id, parent_slot, parent_id);
            }
            // A restart reads some records of closed slots again.
            Record::Event { event, .. } if event.slot().is_some_and(|it| self.is_closed(it)) => {}
            Record::Event {
                event: Event::Block { slot, id, parent_slot, parent_id, .. }, ..
            } => {
                self.note_block(slot, id, parent_slot, parent_id);
            }
            Record::Event { event: Event::Abandoned { slot, .. }, .. } => {
                let parent = self.sole_parent(slot);
                insert_latest(&mut self.missed.unsound, slot, parent, MOST_UNSOUND);
            }
            _ => {}
        }
    }

    fn keep_id(&mut self, slot: u64, id: Root) {
        if self.holes_under(slot).next().is_some() {
            insert_latest(&mut self.missed.closed_ids, slot, id, MOST_CLOSED_IDS);
        }
    }

    fn note_block(&mut self, slot: u64, id: Root, parent_slot: u64, parent_id: Root) {
        if self.missed.ancestors.get(&slot).is_some_and(|ids| ids.iter().all(|it| *it == id)) {
            self.missed.ancestors.remove(&slot);
        }
        let starts_chain = parent_id == Root::default() && self.lowest_seen() == Some(slot);
        if parent_slot < slot && !starts_chain {
            self.name_ancestor(parent_slot, Some(parent_id));
        }
    }

    /// Follows the links from `slot` down to a block, or as far as they are known.
    fn name_ancestor(&mut self, mut slot: u64, mut id: Option<Root>) {
        loop {
            let parent = match (self.slots.get(&slot), self.missed.unsound.get(&slot)) {
                (Some(state), _) if state.ending != Ending::Complete => self.sole_parent(slot),
                (_, Some(&parent)) => parent,
                _ if id.zip(self.block_id(slot)).is_some_and(|(named, here)| named != here) => None,
                _ if self.is_accounted(slot) => return,
                _ => None,
            };
            if !self.missed.ancestors.contains_key(&slot) {
                self.timers.remove(&slot);
            }
            let ids = self.missed.ancestors.entry(slot).or_default();
            ids.extend(id.take().filter(|_| ids.len() < 2));
            let Some(parent) = parent else { return };
            slot = parent;
        }
    }

    fn block_id(&self, slot: u64) -> Option<Root> {
        let tracked = self.slots.get(&slot).and_then(Slot::block_id);
        tracked.or_else(|| self.missed.closed_ids.get(&slot).copied())
    }

    /// The parent that a tracked slot names, unless it names two.
    fn sole_parent(&self, slot: u64) -> Option<u64> {
        let state =
            self.slots.get(&slot).filter(|it| !it.conflicts.contains(&ConflictKind::Parent));
        state?.parent_slot().filter(|&parent| parent < slot)
    }

    fn is_open(&self, slot: u64) -> bool {
        self.slots.get(&slot).is_some_and(|state| state.ending == Ending::Open)
    }

    fn is_accounted(&self, slot: u64) -> bool {
        self.slots.contains_key(&slot) || self.is_closed(slot)
    }

    fn lowest_seen(&self) -> Option<u64> {
        self.slots.keys().next().copied().into_iter().chain(self.closed.first()).min()
    }

    fn seen_below(&self, slot: u64) -> Option<u64> {
        let tracked = self.slots.range(..slot).next_back().map(|(&slot, _)| slot);
        tracked.max(self.closed.last_below(slot))
    }

    fn holes_under(&self, slot: u64) -> impl Iterator<Item = Range<u64>> {
        self.holes_down_to(slot, self.missed.floor.unwrap_or(u64::MAX))
    }

    fn holes_down_to(&self, slot: u64, floor: u64) -> impl Iterator<Item = Range<u64>> {
        holes_under(slot, floor, |end| self.seen_below(end).max(self.missed.gaps.last_below(end)))
    }

    /// Logs a gap for each hole under these ancestors, which are in order. An ancestor stays owed
    /// while a slot of its holes is `held`.
    fn log_gaps(&mut self, slots: &[u64], held: &SlotSet, turn: &mut Turn<'_>) {
        let (mut holes, mut settled) = (RangeSet::new(), Vec::new());
        let (mut walked_to, mut is_held) = (u64::MAX, false);
        for &slot in slots.iter().rev() {
            // The holes under a higher ancestor may reach past this one, and then include its own.
            if slot < walked_to {
                is_held = false;
                for hole in self.holes_under(slot) {
                    walked_to = hole.start;
                    is_held |= held.within(hole.clone()).next().is_some();
                    holes.extend(held.holes(hole));
                }
            }
            settled.extend((!is_held).then_some(slot));
        }
        // Their ancestors may lie under the floor too, and the host's root may lower that later.
        let under_floor =
            self.missed.floor.and_then(|floor| floor.checked_sub(1)).filter(|&under| {
                let mut holes =
                    slots.first().into_iter().flat_map(|&it| self.holes_down_to(it, under));
                holes.any(|hole| hole.start == under)
            });
        settled.iter().for_each(|slot| _ = self.missed.ancestors.remove(slot));
        // Slots that are left out because they were seen must still have been seen after a crash.
        let ends = slots.iter().copied().chain(holes.iter().map(|hole| hole.start));
        let passed = ends.flat_map(|end| self.slots.range(end.saturating_sub(ANCHOR_SLOTS)..end));
        let unlogged = passed.filter(|(_, state)| state.first_segment.is_none());
        for slot in unlogged.map(|(&slot, _)| slot).collect::<BTreeSet<_>>() {
            self.log_one_claim(slot, turn);
        }
        if let Some(under_floor) = under_floor {
            self.missed.ancestors.entry(under_floor).or_default();
        }
        for &Range { start, end } in holes.iter() {
            self.append(Record::GivenUp { start, end }, Bytes::new(), turn);
            self.emit(Event::Gap { start, end }, Bytes::new(), turn);
        }
        self.commands.extend((!holes.is_empty()).then(|| self.restore_closed()));
    }

    /// Tells the owners every slot that takes no packets.
    pub(super) fn restore_closed(&self) -> Command {
        let mut slots = self.closed.clone();
        self.missed.gaps.runs().for_each(|run| slots.insert_run(*run.start()..run.end() + 1));
        Command::RestoreClosed(slots)
    }

    /// The gaps of version 0.2.0 stay final, but only where the chain is known to have passed them:
    /// after a wrong clock, they can name slots that are still to come.
    fn adopt_old_gaps(&mut self, turn: &mut Turn<'_>) {
        let (None, Some(lowest)) = (self.missed.floor, self.lowest_seen()) else { return };
        let newest = self.seen_slots_newest_first().next().unwrap_or(0);
        let passed = newest.saturating_sub(WindowSettings::default().ahead.into());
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
        let tip = Some(window.tip).filter(|&tip| tip > 0);
        // The first tip of an empty log may be from before the clock or the host put it right.
        let has_jumped = self.empty_at.is_some_and(|(earlier, at)| {
            window.held_below > earlier + slots_in(now.saturating_sub(at))
        });
        let floor = self.missed.floor.filter(|_| !has_jumped);
        let began = tip.filter(|_| lowest.is_none() || has_jumped);
        self.empty_at = tip.filter(|_| lowest.is_none()).map(|tip| (tip, now));
        let root = window.host.and_then(|host| host.root).map(|root| root.saturating_add(1));
        let Some(slot) = [floor, began, lowest, root].into_iter().flatten().min() else { return };

        // The root's own block is not needed.
        let needed_from = window.first + u64::from(root == Some(window.first + 1));
        let passed = window.gap_below.min(needed_from).min(slot);
        let mut final_below = self.missed.final_below.min(slot);
        if final_below == 0 || passed == slot {
            final_below = passed;
        }
        if (Some(slot), final_below) != (self.missed.floor, self.missed.final_below) {
            self.append(Record::Floor { slot, final_below }, Bytes::new(), turn);
        }
    }
}

fn insert_latest<T>(map: &mut BTreeMap<u64, T>, slot: u64, value: T, most: usize) {
    map.insert(slot, value);
    if map.len() > most {
        map.pop_first();
    }
}
