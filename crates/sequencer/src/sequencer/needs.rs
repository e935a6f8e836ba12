//! What the log lacks, for repair to ask for.

use std::ops::Range;

use itertools::Itertools;
use keelway_fragment::{Positions, SetKey};
use keelway_types::{SlotSet, Window};

use super::Sequencer;
use super::row::Logged;
use super::slot::{Ending, Slot};

/// How a slot stands here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotStatus {
    /// No authentic fragment has come.
    Unseen,
    /// It may yet complete, as a `block` or as `late`.
    Open,
    /// Its block was delivered.
    Complete,
    /// It was given up.
    Abandoned,
    /// It has ended, and nothing of it is in memory.
    Closed,
}

/// A set of which something has come, but too little.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IncompleteSet {
    /// Its set index.
    pub index: u32,
    /// The positions held when it last went quiet.
    pub held: Positions,
}

/// What stands between an open slot and its block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotNeeds {
    /// The slot.
    pub slot: u64,
    /// The first index not yet delivered.
    pub next_index: u32,
    /// Sets that are being collected, in index order.
    pub incomplete: Vec<IncompleteSet>,
}

/// The slots that a log lacks a block for, at one moment. Clones are cheap.
#[derive(Clone, Debug, Default)]
pub struct Lacking {
    /// From where the log begins, or the window or a slot that wants a late block if that is lower, to the newest slot admitted.
    pub slots: Range<u64>,
    closed: SlotSet,
    gaps: SlotSet,
    /// Slots that have a block or a conflict, and are not closed yet.
    decided: SlotSet,
    ended: SlotSet,
    /// Old holes, which count as ended too. They are too many to join with those for each look.
    recalled: SlotSet,
}

impl Lacking {
    /// Of `slots`, the `closed` ones take no packets, and the `ended` ones among those want a late block.
    pub fn new(slots: Range<u64>, closed: SlotSet, ended: SlotSet) -> Self {
        Self { slots, closed, ended, ..Self::default() }
    }

    /// Whether the slot has neither a block nor a conflict.
    pub fn contains(&self, slot: u64) -> bool {
        self.has_ended(slot) || (self.takes_packets(slot) && !self.decided.contains(slot))
    }

    /// The stretches of slots from `first` on that have neither a block nor a conflict, lowest first.
    /// Skipped slots are among them, since no node can tell them from missed ones.
    pub fn ranges(&self, first: u64) -> impl Iterator<Item = Range<u64>> {
        let slots = first.max(self.slots.start)..self.slots.end;
        let unended = (self.closed.holes(slots.clone()))
            .flat_map(|hole| self.gaps.holes(hole))
            .flat_map(|hole| self.decided.holes(hole));
        let is_lower = |a: &Range<u64>, b: &Range<u64>| a.start < b.start;
        let ended =
            self.ended.within(slots.clone()).merge_by(self.recalled.within(slots), is_lower);
        let all = unended.merge_by(ended, is_lower);
        all.coalesce(|a, b| match b.start <= a.end {
            true => Ok(a.start..a.end.max(b.end)),
            false => Err((a, b)),
        })
    }

    /// Whether repair should ask for the slot's fragments, and not for a whole late block.
    pub fn takes_packets(&self, slot: u64) -> bool {
        let is_over = [&self.closed, &self.gaps, &self.ended].iter().any(|it| it.contains(slot));
        self.slots.contains(&slot) && !is_over
    }

    /// Whether the slot has ended without a block, so that only a late one can help.
    pub fn has_ended(&self, slot: u64) -> bool {
        self.slots.contains(&slot) && (self.ended.contains(slot) || self.recalled.contains(slot))
    }

    /// The slots that have a block or a conflict, and are not closed yet.
    pub fn decided(&self) -> &SlotSet {
        &self.decided
    }

    /// Those of `slots` that [have ended](Self::has_ended).
    pub fn ended_among(&self, slots: &SlotSet) -> SlotSet {
        let slots = SlotSet::from_runs(slots.within(self.slots.clone()));
        slots.intersection(&self.ended).union(&slots.intersection(&self.recalled))
    }

    /// Every set that it is made of. A slot's standing changes only with its place in one of them.
    pub fn sets(&self) -> [SlotSet; 6] {
        let Self { slots, closed, gaps, decided, ended, recalled } = self.clone();
        [SlotSet::from_runs([slots]), closed, gaps, decided, ended, recalled]
    }

    /// The highest closed slot below `slot`.
    pub fn last_closed_below(&self, slot: u64) -> Option<u64> {
        self.closed.last_below(slot)
    }
}

impl Sequencer {
    /// What repair should look for.
    pub fn lacking(&self, window: Window) -> Lacking {
        let begins_at = self.begins_at.min(self.late.wanted.first().unwrap_or(u64::MAX));
        let began_at = [self.missed.floor, self.missed.first_tail].into_iter().flatten().min();
        let begins_at = began_at.map_or(u64::MAX, |slot| slot.max(begins_at));
        let torn = self.torn.intersection(self.slots.numbers());
        let torn = torn.runs().flatten().filter(|&slot| self.seeks_torn_sets(slot));
        let undecided = self.slots.unfinished().map(|(slot, _)| slot).merge(torn).collect();
        let mut ended = self.late.wanted.clone();
        // In the regular window, repair goes on with an expired slot as with an open one.
        let mut gaps = self.missed.gaps.clone();
        for (slot, state) in self.slots.unfinished() {
            if state.ending == Ending::Expired && window.is_regular(slot) && !state.is_worn() {
                [&mut ended, &mut gaps].into_iter().for_each(|it| it.remove_run(slot..slot + 1));
            }
        }
        self.doubted.iter().for_each(|&slot| ended.insert(slot));
        self.torn
            .runs()
            .flatten()
            .filter(|&slot| self.seeks_whole_block(slot))
            .for_each(|it| ended.insert(it));
        self.doubted_closed.runs().for_each(|run| ended.insert_slots(run));
        // A slot that is still logging its drops can't take a late block yet.
        self.closing.keys().for_each(|&slot| ended.remove_run(slot..slot + 1));
        Lacking {
            slots: begins_at.min(window.sought_from())..window.last.saturating_add(1),
            closed: self.closed.clone(),
            gaps,
            decided: self.slots.numbers().without(&undecided),
            ended,
            recalled: self.recalled.page.slots.clone(),
        }
    }

    /// Whether a set was dropped or has failed, and is not being collected again.
    pub fn is_let_go(&self, key: SetKey) -> bool {
        self.slots.get(&key.slot).is_some_and(|slot| {
            slot.rows.get(key.index).is_some_and(|row| row.logged == Logged::Remnant)
                && !slot.collecting.contains_key(&key.index)
        })
    }

    /// The slots that are open or ended, lowest first.
    pub fn tracked_slots(&self) -> impl Iterator<Item = u64> {
        self.slots.keys().copied()
    }

    /// The same as a set.
    pub fn tracked(&self) -> &SlotSet {
        self.slots.numbers()
    }

    /// Those of `slots` whose status is [`SlotStatus::Closed`].
    pub fn closed_among(&self, slots: &SlotSet) -> SlotSet {
        let untracked = slots.without(self.slots.numbers()).intersection(self.ancestry.ended());
        untracked.union(&self.closing.keys().copied().filter(|&it| slots.contains(it)).collect())
    }

    /// How a slot stands.
    pub fn status(&self, slot: u64) -> SlotStatus {
        match self.slots.get(&slot).map(|state| state.ending) {
            _ if self.closing.contains_key(&slot) => SlotStatus::Closed,
            Some(Ending::Open | Ending::Expired) => SlotStatus::Open,
            Some(Ending::Complete) => SlotStatus::Complete,
            Some(Ending::Abandoned) => SlotStatus::Abandoned,
            None if self.ancestry.ended().contains(slot) => SlotStatus::Closed,
            None => SlotStatus::Unseen,
        }
    }

    /// Whether the log would take a whole block of this slot now, as sets in the window or as a late block.
    pub fn takes_block(&self, slot: u64, window: Window) -> bool {
        let lacking = self.lacking(window);
        lacking.has_ended(slot)
            || lacking.contains(slot) && slot >= window.first
            || self.seeks_torn_sets(slot)
    }

    /// Whether the log accounts for this slot, and has no whole block of it.
    pub fn lacks_block(&self, slot: u64) -> bool {
        let is_accounted = self.missed.floor.is_some_and(|it| slot >= it.max(self.begins_at));
        self.is_block_torn(slot)
            || is_accounted
                && match self.status(slot) {
                    SlotStatus::Complete => false,
                    SlotStatus::Closed => {
                        self.late.wanted.contains(slot)
                            || self.ancestry.parents().contains_key(&slot)
                    }
                    // A chain's first block names a parent too, but nobody owes it.
                    SlotStatus::Unseen => self.ancestry.debt(slot).is_some(),
                    SlotStatus::Open | SlotStatus::Abandoned => true,
                }
    }

    /// The slots that a block descends from and that have not ended, lowest first.
    pub fn owed_slots(&self) -> impl Iterator<Item = u64> {
        let owed = self.ancestry.owed().map(|(slot, _)| slot);
        owed.filter(|&slot| slot >= self.ancestry.floor() && !self.ancestry.ended().contains(slot))
    }

    /// The monotonic time at which this run first heard of a slot that is still tracked.
    pub fn first_heard(&self, slot: u64) -> Option<std::time::Duration> {
        self.slots.get(&slot)?.first_heard
    }

    /// What each open slot in the window lacks. It costs a step for each incomplete set.
    pub fn needs(&self, window: Window) -> Vec<SlotNeeds> {
        (self.slots.unfinished().filter(|(slot, _)| (window.first..=window.last).contains(slot)))
            .map(|(slot, state)| needs_of(slot, state))
            .collect()
    }
}

fn needs_of(slot: u64, state: &Slot) -> SlotNeeds {
    let incomplete =
        state.collecting.iter().map(|(&index, set)| IncompleteSet { index, held: set.held });
    SlotNeeds { slot, next_index: state.next_index, incomplete: incomplete.collect() }
}
