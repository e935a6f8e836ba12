//! The slots that ended for a consumer without a block. A block of one of them comes as `late`.
//!
//! For example, a consumer gets a `gap` for slots 5 to 9. If this log or another comes to hold slot
//! 7, the consumer gets `late` for it, once. Slot 4, whose block it had, gives nothing again.

use std::ops::RangeInclusive;

use keelway_ancestry::SlotSet;
use keelway_proto::runs::{self, Runs};

use super::{Cursor, MOST_RUNS};

/// Past this many, runs are joined. A block between them then counts as news if a log gets it after the start.
const MOST_LACKED_RUNS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Blockless {
    /// They ended in a `gap`, or were abandoned through no fault of their leader.
    pub slots: Runs,
    /// Until the consumer has left a log, a block that its log announces is one that the consumer lacks.
    pub has_left_a_log: bool,
    /// Slots in here that count as ended did so before the consumer began, so no event has named them.
    pub before_start: Runs,
    /// Those of them that ended without a block. Their blocks are news, if a log gets them after the start.
    pub lacked_at_start: SlotSet,
    /// A hole below this slot may have had a gap that the cursor's text did not list.
    pub unlisted_below: u64,
}

impl Cursor {
    /// Notes that the consumer was told how these slots ended, and whether a block may still come.
    pub(crate) fn note_told(&mut self, slots: RangeInclusive<u64>, may_come_late: bool) {
        if !may_come_late && self.is_unchanged_by_block_in(&slots) {
            return;
        }
        let most_runs = self.most_of(self.blockless.slots.iter().cloned().chain([slots.clone()]));
        let Blockless { slots: blockless, before_start, lacked_at_start, .. } =
            &mut *self.blockless;
        lacked_at_start.remove_slots(slots.clone());
        before_start.remove(slots.clone());
        while runs::pop_beyond(before_start, most_runs).is_some() {}
        if may_come_late {
            blockless.insert(slots)
        } else {
            blockless.remove(slots)
        }
        while let Some(lowest) = runs::pop_beyond(blockless, most_runs) {
            self.ancestry.distrust_below(lowest.end().saturating_add(1));
        }
    }

    /// Nearly every block leaves these lists alone, and their text can then be kept.
    fn is_unchanged_by_block_in(&self, slots: &RangeInclusive<u64>) -> bool {
        let Blockless { slots: blockless, before_start, lacked_at_start, .. } = &*self.blockless;
        let (most, first) = (self.scaled(MOST_RUNS), self.window_before(*slots.end()));
        let has_room = blockless.len() <= most
            || blockless.iter().nth(1).is_some_and(|run| *run.end() >= first);
        has_room
            && before_start.len() <= most
            && !blockless.overlaps(slots)
            && !before_start.overlaps(slots)
            && lacked_at_start.last().is_none_or(|last| last < *slots.start())
    }

    /// Whether a lower slot is known to have been led: it has ended, and not in a gap or an expiry.
    pub(crate) fn knows_block_below(&self, slot: u64) -> bool {
        let mut ended = self.ancestry.ended().within(0..slot);
        ended.any(|run| self.blockless.slots.gaps(&(run.start..=run.end - 1)).next().is_some())
    }

    /// Whether the consumer may have had a gap for this hole.
    pub(crate) fn may_have_had_gap(&self, slot: u64) -> bool {
        slot < self.blockless.unlisted_below
    }

    /// Whether the consumer has had nothing of this slot, unless that was a gap.
    pub(crate) fn is_unlisted_hole(&self, slot: u64) -> bool {
        self.may_have_had_gap(slot) && !self.is_over(slot) && !self.open.contains_key(&slot)
    }

    /// Says that the cursor has been told of every gap that its consumer has had.
    pub(crate) fn note_gaps_listed(&mut self) {
        self.blockless.unlisted_below = 0;
    }

    /// Notes that the slot's leader broke a rule, so that no log's block of it is announced.
    pub(crate) fn rule_out_late(&mut self, slot: u64) {
        self.blockless.slots.remove(slot..=slot);
    }

    /// Notes that the log had got as far as `slot` when the consumer began.
    pub(crate) fn start_after(&mut self, slot: Option<u64>) {
        self.blockless.before_start.extend(slot.map(|slot| 0..=slot));
    }

    /// Notes that these slots had ended without a block when the consumer began.
    pub(crate) fn note_lacked_at_start(&mut self, slots: &SlotSet) {
        let mut lacked = self.blockless.lacked_at_start.union(slots);
        lacked.fill_narrowest_holes(MOST_LACKED_RUNS);
        self.blockless.lacked_at_start = lacked;
    }

    /// Whether the consumer wants to hear of a whole block of `slot`, and if so whether it may have had it.
    pub(crate) fn wants_block(&self, slot: u64) -> Option<bool> {
        let Blockless { slots, has_left_a_log, before_start, .. } = &*self.blockless;
        let is_given = self.open.contains_key(&slot);
        if slot < self.from_slot || (before_start.contains(&slot) && !is_given) {
            None
        } else if slots.contains(&slot) || !self.is_closed(slot) {
            Some(false)
        } else {
            (slot < self.ancestry.forgotten_below()).then_some(*has_left_a_log)
        }
    }

    /// The next slots that the consumer must get a gap for before a block of `slot` that is logged after its
    /// start. They ended before it began.
    ///
    /// One is the slot itself, if the first log lacked its block, as a `late` of that log shows. The slots
    /// above it are named only if the consumer's start has moved below them.
    pub(crate) fn unnamed_for_block(
        &mut self,
        slot: u64,
        is_late: bool,
    ) -> Option<RangeInclusive<u64>> {
        let Blockless { has_left_a_log, before_start, lacked_at_start, .. } = &*self.blockless;
        let was_lacked = if *has_left_a_log { lacked_at_start.contains(slot) } else { is_late };
        let is_unnamed = before_start.contains(&slot) && !self.open.contains_key(&slot);
        if was_lacked && is_unnamed && slot >= self.from_slot {
            return Some(self.gap_for_lacked(slot));
        }
        self.wants_block(slot).filter(|_| self.owed_from.is_some_and(|first| first <= slot))?;
        self.unnamed_above(slot)
    }

    /// A gap for one slot splits a run of `before_start`. Once those are many, it takes the lacked slots above too.
    fn gap_for_lacked(&self, slot: u64) -> RangeInclusive<u64> {
        let Blockless { before_start, lacked_at_start, .. } = &*self.blockless;
        let is_crowded = before_start.len() > MOST_LACKED_RUNS;
        let run = before_start.get(&slot).filter(|_| is_crowded);
        let end = run.map_or(slot, |run| run.end().saturating_add(1));
        let end = self.owed_from.map_or(end, |first| first.min(end));
        let ends = [lacked_at_start, self.ancestry.ended()]
            .map(|slots| slots.holes(slot..end.max(slot)).next().map_or(end, |hole| hole.start));
        slot..=ends[0].min(ends[1]).saturating_sub(1).max(slot)
    }

    /// Whether all of these slots had ended before the consumer began, and are below its start.
    pub(super) fn is_past(&self, slots: &RangeInclusive<u64>) -> bool {
        self.owed_from.is_none_or(|first| *slots.end() < first)
            && self.blockless.before_start.gaps(slots).next().is_none()
            && self.ancestry.ended().holes(*slots.start()..slots.end().saturating_add(1)).count()
                == 0
    }

    /// The lowest run of slots above `slot` that ended before the consumer began.
    pub(super) fn unnamed_above(&mut self, slot: u64) -> Option<RangeInclusive<u64>> {
        let above = slot.checked_add(1)?..=u64::MAX;
        let last = self.blockless.before_start.overlapping(&above).next_back()?.end();
        let holes = self.holes_in(slot + 1..=*last);
        let open = self.open.keys().map(|&slot| slot..=slot);
        let unnamed = &mut self.blockless.before_start;
        holes.runs().chain(open).for_each(|run| unnamed.remove(run));
        unnamed.overlapping(&above).next().map(|run| (slot + 1).max(*run.start())..=*run.end())
    }
}
