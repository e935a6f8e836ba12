//! What the node has missed, going by the parent links of its blocks.
//!
//! A slot that was never seen may have been skipped by its leader. It is *missed* only if a
//! delivered block descends from it, or a peer held it. No clock reading makes a slot missed.
//!
//! A missed block's own parent is unknown, and a liar's slot or a fork may lie above it. So its gap
//! takes in every unseen slot down to the next long run of seen ones. A block counts as missed unless
//! the node has the very version that its child names, since another may name another parent.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keelway_fragment::Root;
use rangemap::RangeSet;

use super::slot::{Ending, Slot};
use super::{Sequencer, Store, Turn};
use crate::window::slots_in;
use crate::{
    AbandonReason, Command, ConflictKind, Event, HostSlots, Now, Record, SlotSet, Window,
    WindowSettings,
};

/// No one leader can sign this many slots in a row, and a fork seldom reaches across them.
pub const ANCHOR_SLOTS: u64 = 32;
/// Past this many ancestors, the lowest is given up on without waiting for peers.
const MOST_ANCESTORS: usize = 4096;
const MOST_UNSOUND: usize = 1024;
const MOST_CLOSED_IDS: usize = 256;
/// The most ancestors, and the most open slots, that are overdue at one time.
const MOST_OVERDUE: usize = 256;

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

impl Missed {
    /// The checkpoints of version 0.2.0 end before it.
    pub(super) fn read_if_present(reader: &mut impl Read) -> io::Result<Self> {
        let mut first = [0];
        match reader.read(&mut first)? {
            0 => Ok(Self::default()),
            _ => Self::deserialize_reader(&mut first.chain(reader)),
        }
    }
}

/// A slot that the node is ready to give up on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Overdue {
    /// The slot.
    pub slot: u64,
    /// Where the gaps would start that come of it. `None` if it would only be abandoned.
    pub gaps_from: Option<u64>,
}

impl Sequencer {
    /// The slots that take no packets, and those that a gap has named.
    pub fn finished_slots(&self) -> [SlotSet; 2] {
        [self.closed.clone(), self.missed.gaps.clone()]
    }

    /// The lowest slot that the log accounts for.
    pub fn floor(&self) -> Option<u64> {
        self.missed.floor
    }

    /// The lowest slots that have left the window while missed or open, in order.
    pub fn overdue(&self, window: Window) -> Vec<Overdue> {
        let missed = self
            .due_ancestors(window)
            .filter(|slot| !self.slots.get(slot).is_some_and(is_open))
            .filter_map(|slot| {
                Some(Overdue { slot, gaps_from: Some(self.holes_under(slot).last()?.start) })
            });
        let behind = self.slots.range(..window.expire_below.max(window.ancestors_expire_below));
        let open = behind.filter(|(slot, _)| self.may_expire(**slot, window));
        let mut overdue: Vec<_> = missed
            .take(MOST_OVERDUE)
            .chain(open.map(|(&slot, _)| Overdue { slot, gaps_from: None }).take(MOST_OVERDUE))
            .collect();
        overdue.sort_unstable();
        overdue
    }

    /// Gives up on slots that were overdue, or that a peer held. One that has come since is left be.
    pub fn give_up(&mut self, slots: &[u64], window: Window, now: Now, store: &mut dyn Store) {
        let turn = &mut Turn { now, store };
        let is_missed = |&slot: &u64| {
            !self.is_accounted(slot)
                || (self.missed.ancestors.contains_key(&slot)
                    && !self.slots.get(&slot).is_some_and(is_open))
        };
        let due = slots.iter().copied().filter(|&slot| slot < window.gap_below);
        let missed = due.filter(is_missed).collect();
        for &slot in slots {
            let is_delivering = self.backlog.cost_of(slot) > 0;
            if self.may_expire(slot, window) && !is_delivering {
                self.close(slot, AbandonReason::Expired, turn);
            }
        }
        self.log_gaps(missed, turn);
    }

    /// The slots with an authentic fragment.
    pub(crate) fn seen_slots_newest_first(&self) -> impl Iterator<Item = u64> {
        let below = |slot| {
            let tracked = self.slots.range(..slot).next_back().map(|(&slot, _)| slot);
            tracked.max(self.closed.last_below(slot))
        };
        std::iter::successors(below(u64::MAX), move |&slot| below(slot))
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
        let is_settled = |slot: &u64| {
            !self.slots.get(slot).is_some_and(is_open) && self.holes_under(*slot).is_empty()
        };
        self.log_gaps(self.due_ancestors(window).filter(is_settled).collect(), turn);

        let excess = self.missed.ancestors.len().saturating_sub(MOST_ANCESTORS);
        let lowest: Vec<_> = self.missed.ancestors.keys().copied().take(excess).collect();
        self.give_up(&lowest, window, turn.now, turn.store);
        // The holes under an open slot are overdue only once it is abandoned.
        for _ in (0..2).filter(|_| !window.has_peers) {
            let due: Vec<_> = self.overdue(window).iter().map(|overdue| overdue.slot).collect();
            self.give_up(&due, window, turn.now, turn.store);
        }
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
                if let Some(id) = self.block_id(slot).filter(|_| !self.holes_under(slot).is_empty())
                {
                    insert_latest(&mut self.missed.closed_ids, slot, id, MOST_CLOSED_IDS);
                }
            }
            Record::GivenUp { start, end } => self.missed.gaps.insert_run(start..end),
            Record::Event { event, .. } if event.slot().is_some_and(|it| !self.is_closed(it)) => {
                self.note_links_of_event(event);
            }
            _ => {}
        }
    }

    fn note_links_of_event(&mut self, event: Event) {
        match event {
            Event::Block { slot, id, parent_slot, parent_id, .. } => {
                if self
                    .missed
                    .ancestors
                    .get(&slot)
                    .is_some_and(|ids| ids.iter().all(|it| *it == id))
                {
                    self.missed.ancestors.remove(&slot);
                }
                let starts_chain = parent_id == Root::default() && self.lowest_seen() == Some(slot);
                if parent_slot < slot && !starts_chain {
                    self.name_ancestor(parent_slot, Some(parent_id));
                }
            }
            Event::Abandoned { slot, .. } => {
                let parent = self.sole_parent(slot);
                insert_latest(&mut self.missed.unsound, slot, parent, MOST_UNSOUND);
            }
            _ => {}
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

    fn due_ancestors(&self, window: Window) -> impl Iterator<Item = u64> {
        let floor = self.missed.floor.unwrap_or(u64::MAX).min(window.gap_below);
        self.missed.ancestors.range(floor..window.gap_below).map(|(&slot, _)| slot)
    }

    fn may_expire(&self, slot: u64, window: Window) -> bool {
        let is_ancestor = self.missed.ancestors.contains_key(&slot);
        self.slots.get(&slot).is_some_and(is_open)
            && (slot < window.expire_below
                || (is_ancestor && slot < window.ancestors_expire_below.min(window.gap_below)))
    }

    fn is_accounted(&self, slot: u64) -> bool {
        self.slots.contains_key(&slot) || self.is_closed(slot)
    }

    fn lowest_seen(&self) -> Option<u64> {
        self.slots.keys().next().copied().into_iter().chain(self.closed.first()).min()
    }

    /// The stretches of unseen slots that may hold `slot` and its ancestors, highest first.
    fn holes_under(&self, slot: u64) -> Vec<Range<u64>> {
        let floor = self.missed.floor.unwrap_or(u64::MAX);
        let (mut holes, mut end, mut run) = (Vec::new(), slot + 1, 0);
        while end > floor && run < ANCHOR_SLOTS {
            let tracked = self.slots.range(..end).next_back().map(|(&slot, _)| slot);
            let below = tracked.max(self.closed.last_below(end));
            let below = below.max(self.missed.gaps.last_below(end));
            let start = below.map_or(0, |below| below + 1).max(floor);
            if start < end {
                holes.push(start..end);
                (end, run) = (start, 0);
            } else {
                (end, run) = (end - 1, run + 1);
            }
        }
        holes
    }

    /// Settles these ancestors, with a gap for each hole under them.
    fn log_gaps(&mut self, slots: Vec<u64>, turn: &mut Turn<'_>) {
        let holes: RangeSet<u64> = slots.iter().flat_map(|&slot| self.holes_under(slot)).collect();
        slots.iter().for_each(|slot| _ = self.missed.ancestors.remove(slot));
        // Slots that are left out because they were seen must still have been seen after a crash.
        let ends = slots.iter().copied().chain(holes.iter().map(|hole| hole.start));
        let passed = ends.flat_map(|end| self.slots.range(end.saturating_sub(ANCHOR_SLOTS)..end));
        let unlogged = passed.filter(|(_, state)| state.first_segment.is_none());
        for slot in unlogged.map(|(&slot, _)| slot).collect::<BTreeSet<_>>() {
            self.log_one_claim(slot, turn);
        }
        if let Some(lowest) = holes.first().filter(|hole| Some(hole.start) == self.missed.floor) {
            // The host's root may lower the floor later.
            let under_floor = lowest.start.checked_sub(1);
            under_floor.inspect(|&slot| _ = self.missed.ancestors.entry(slot).or_default());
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

fn is_open(state: &Slot) -> bool {
    state.ending == Ending::Open
}
