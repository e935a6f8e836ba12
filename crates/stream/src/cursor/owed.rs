//! The slots that a consumer is owed, and that its log will never give.
//!
//! A log accounts for each slot from its floor on with a block, an `abandoned` or a `gap`. A consumer
//! can be owed older ones: it started from an older slot, or its cursor is from another log. Those
//! end in a `gap` of its own, and are closed for it. If the log gets one after all, it comes as `late`.

use std::ops::RangeInclusive;

use keelway_proto::runs::{self, Runs};
use keelway_reassembly::{SequencerSnapshot, holes_under};
use serde::{Deserialize, Serialize};

use super::Cursor;

/// A third of a default window's leaders could name 56. The log answers each with a block or a gap.
const MOST_MISSING_PARENTS: usize = 128;
/// A gap for trimmed slots leaves out this many runs of the newest unseen ones, so it has few pieces.
const MOST_SPARED_HOLES: usize = 64;
/// A log that has given no block and no gap for a missing parent in two hours takes it for skipped.
const LONGEST_WAIT_SLOTS: u64 = 18_000;

/// The part of a cursor that version 0.2.0 did not write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Owed {
    /// The consumer's start slot, or the lowest that it was given since.
    pub from_slot: Option<u64>,
    /// Slots that have not ended for it, and are or may be the parent of one that has.
    #[serde(with = "runs")]
    pub missing_parents: Runs,
    /// Those of them that an earlier log named. This one may never see their children.
    #[serde(with = "runs")]
    pub orphaned_parents: Runs,
    /// Slots that the log will not give. It is yet to be told of those that have not ended for it.
    #[serde(with = "runs")]
    unavailable: Runs,
}

/// What a consumer must be told of slots that it will not get.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Loss {
    /// It has a part of this one.
    OpenSlot(u64),
    /// It has nothing of these.
    Gap(RangeInclusive<u64>),
}

impl Cursor {
    /// From here on the consumer is owed this slot and all higher ones.
    pub(crate) fn owe_from(&mut self, slot: u64) {
        self.owed.from_slot = Some(self.owed.from_slot.map_or(slot, |from| from.min(slot)));
    }

    /// Gives up on the orphaned parents that the log no longer takes, and on the holes below them.
    /// Returns whether there is anything to tell.
    pub(crate) fn expire_orphaned_parents(&mut self, below: u64) -> bool {
        let Some(last) = below.checked_sub(1) else { return false };
        let Owed { from_slot, missing_parents, orphaned_parents, unavailable, .. } = &mut self.owed;
        if orphaned_parents.overlaps(&(0..=last)) {
            let still_missing = orphaned_parents.intersection(missing_parents);
            let expired = still_missing.filter(|run| *run.start() <= last);
            let highest = expired.map(|run| last.min(*run.end())).max();
            let slots = from_slot.zip(highest).map(|(first, highest)| first..=highest);
            unavailable.extend(slots.filter(|slots| !slots.is_empty()));
            orphaned_parents.remove(0..=last);
        }
        self.next_loss().is_some()
    }

    /// Notes the parent of a block that the consumer was given.
    pub(crate) fn note_parent(&mut self, slot: u64) {
        if !self.has_ended(slot) {
            self.owed.missing_parents.insert(slot..=slot);
        }
        self.forget_old_parents(slot);
    }

    fn forget_old_parents(&mut self, slot: u64) {
        let missing = &mut self.owed.missing_parents;
        while let Some(lowest) = missing.first().cloned()
            && (missing.len() > MOST_MISSING_PARENTS
                || slot.saturating_sub(*lowest.end()) > LONGEST_WAIT_SLOTS)
        {
            missing.remove(lowest);
        }
    }

    /// Notes that the parents of `slots` are unknown, so that the holes under them may not have been skipped.
    pub(crate) fn suspect_holes_under(&mut self, slots: RangeInclusive<u64>) {
        // A log that never saw a slot's child does not look for that slot's ancestors either.
        let is_orphaned = self.owed.orphaned_parents.overlaps(&slots);
        let slot = *slots.start();
        let floor = self.owed.from_slot.unwrap_or(slot).max(self.from_slot);
        let holes = self.holes_in(floor..=slot);
        let known_below = |end: u64| match holes.get(&end.checked_sub(1)?) {
            Some(hole) => hole.start().checked_sub(1),
            None => Some(end - 1),
        };
        for hole in holes_under(slot, floor, known_below) {
            let hole = hole.start..=hole.end - 1;
            self.owed.orphaned_parents.extend(is_orphaned.then(|| hole.clone()));
            self.owed.missing_parents.insert(hole);
        }
        self.forget_old_parents(slot);
    }

    /// Notes that the log will give no slot below `floor`. If the consumer's chain is whole across
    /// that line, its holes below it were skipped. If not, unseen blocks may descend from any of them.
    pub(crate) fn note_floor(&mut self, floor: u64) {
        let Some(first) = self.owed.from_slot.filter(|&first| first < floor) else { return };
        let below = first..=floor - 1;
        let missing = self.owed.missing_parents.overlapping(&below).next_back();
        let last = match self.has_ended(floor - 1) {
            true => missing.map(|run| (*run.end()).min(floor - 1)),
            false => Some(floor - 1),
        };
        self.owed.unavailable.extend(last.map(|last| first..=last));
    }

    /// Gives up what the consumer lacks of the slots that had begun before this point.
    pub(crate) fn skip_slots_before(&mut self, before: &SequencerSnapshot) {
        let begun = before.open.runs().chain(finished_runs(before));
        let open = self.open.keys().filter(|&&slot| before.has_begun(slot));
        let begun: Runs = begun.collect();
        let mut lacked = self.lacked_of(begun.iter().cloned());
        // A leader may have signed early, so unseen slots that are not final may be still to come.
        let recent = before.missed.final_below..=u64::MAX;
        let unseen: Vec<_> = begun.gaps(&recent).collect();
        unseen.into_iter().rev().take(MOST_SPARED_HOLES).for_each(|hole| lacked.remove(hole));
        let lost: Vec<_> = open.map(|&slot| slot..=slot).chain(lacked).collect();
        self.owed.unavailable.extend(lost);
        // Those from before the consumer's time are no loss, but can't be given from index 0 either.
        for slot in before.open.runs().flatten() {
            if !self.owed.unavailable.contains(&slot) && !self.has_ended(slot) {
                self.blockless.before_start.insert(slot..=slot);
            }
            self.closed.extend((!self.owed.unavailable.contains(&slot)).then_some(slot..=slot));
        }
    }

    /// Whether the consumer has yet to hear of a slot that ended before this point.
    pub(crate) fn lacks_slots_before(&self, before: &SequencerSnapshot) -> bool {
        !self.lacked_of(finished_runs(before)).is_empty()
    }

    /// For each of the consumer's holes, the stretch from the first of these slots in it to the last.
    fn lacked_of(&self, slots: impl Iterator<Item = RangeInclusive<u64>>) -> Runs {
        let slots: Runs = slots.collect();
        let first = self.owed.from_slot.or(self.closed.first().map(|run| *run.start()));
        let holes = self.holes_in(first.unwrap_or(0)..=u64::MAX);
        let stretch = |hole: &RangeInclusive<u64>| {
            let mut met = slots.overlapping(hole);
            let lowest = met.next()?;
            let highest = met.next_back().unwrap_or(lowest);
            Some(*lowest.start().max(hole.start())..=*highest.end().min(hole.end()))
        };
        holes.iter().filter_map(stretch).collect()
    }

    /// The next thing that the consumer must be told of the slots that the log will not give.
    pub(crate) fn next_loss(&mut self) -> Option<Loss> {
        loop {
            let slots = self.owed.unavailable.first()?.clone();
            match self.losses_in(slots.clone()).into_iter().next() {
                None => {
                    self.owed.missing_parents.remove(slots.clone());
                    self.owed.unavailable.remove(slots);
                }
                loss => return loss,
            }
        }
    }

    /// What a logged gap means for the consumer, lowest slots first.
    pub(crate) fn losses_in_gap(&mut self, slots: RangeInclusive<u64>) -> Vec<Loss> {
        // The log never ended these, so they are at most a hole that the cursor has filled.
        self.ended.remove(slots.clone());
        self.losses_in(slots)
    }

    /// Those of these slots that have not ended for the consumer, lowest first.
    pub(crate) fn losses_in(&self, slots: RangeInclusive<u64>) -> Vec<Loss> {
        let open = self.open.range(slots.clone()).map(|(&slot, _)| (slot, Loss::OpenSlot(slot)));
        let holes = self.holes_in(slots).into_iter().map(|hole| (*hole.start(), Loss::Gap(hole)));
        let mut losses: Vec<_> = open.chain(holes).collect();
        losses.sort_by_key(|(first, _)| *first);
        losses.into_iter().map(|(_, loss)| loss).collect()
    }

    /// The wanted ones of these slots that are neither open nor over.
    pub(super) fn holes_in(&self, slots: RangeInclusive<u64>) -> Runs {
        let slots = (*slots.start()).max(self.from_slot)..=*slots.end();
        let mut holes: Runs = (!slots.is_empty()).then_some(slots).into_iter().collect();
        let over = self.closed.iter().chain(self.ended.iter()).cloned();
        over.chain(self.open.keys().map(|&slot| slot..=slot)).for_each(|run| holes.remove(run));
        holes
    }

    fn has_ended(&self, slot: u64) -> bool {
        self.is_closed(slot) || self.ended.contains(&slot)
    }
}

/// The slots that had a verdict, or were in a gap, before this point.
pub(crate) fn finished_runs(
    before: &SequencerSnapshot,
) -> impl Iterator<Item = RangeInclusive<u64>> {
    before.closed.runs().chain(before.ended.runs()).chain(before.missed.gaps.runs())
}
