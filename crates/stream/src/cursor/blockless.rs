//! The slots that ended for a consumer without a block. A block of one of them comes as `late`.
//!
//! For example, a consumer gets a `gap` for slots 5 to 9. If this log or another comes to hold slot
//! 7, the consumer gets `late` for it, once. Slot 4, whose block it had, gives nothing again.

use std::ops::RangeInclusive;

use keelway_proto::runs::{self, Runs};

use super::Cursor;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Blockless {
    /// They ended in a `gap`, or were abandoned through no fault of their leader.
    pub slots: Runs,
    /// Until the consumer has left a log, a block that its log announces is one that the consumer lacks.
    pub has_left_a_log: bool,
    /// Slots in here that count as ended did so before the consumer began, so no event has named them.
    pub before_start: Runs,
}

impl Cursor {
    /// Notes that the consumer was told how these slots ended, and whether a block may still come.
    pub(crate) fn note_told(&mut self, slots: RangeInclusive<u64>, may_come_late: bool) {
        let Blockless { slots: blockless, before_start, .. } = &mut *self.blockless;
        before_start.remove(slots.clone());
        while runs::pop_excess(before_start).is_some() {}
        if may_come_late {
            blockless.insert(slots)
        } else {
            blockless.remove(slots)
        }
        while let Some(lowest) = runs::pop_excess(blockless) {
            self.ancestry.distrust_below(lowest.end().saturating_add(1));
        }
    }

    /// Notes that the slot's leader broke a rule, so that no log's block of it is announced.
    pub(crate) fn rule_out_late(&mut self, slot: u64) {
        self.blockless.slots.remove(slot..=slot);
    }

    /// Notes that the log had got as far as `slot` when the consumer began.
    pub(crate) fn start_after(&mut self, slot: Option<u64>) {
        self.blockless.before_start.extend(slot.map(|slot| 0..=slot));
    }

    /// Whether the consumer wants to hear of a whole block of `slot`, and if so whether it may have had it.
    pub(crate) fn wants_block(&self, slot: u64) -> Option<bool> {
        let Blockless { slots, has_left_a_log, before_start } = &*self.blockless;
        let is_given = self.open.contains_key(&slot);
        if slot < self.from_slot || (before_start.contains(&slot) && !is_given) {
            None
        } else if slots.contains(&slot) || !self.is_closed(slot) {
            Some(false)
        } else {
            (slot < self.ancestry.forgotten_below()).then_some(*has_left_a_log)
        }
    }

    /// The next slots above `slot` that ended before the consumer began. A block of `slot` moves
    /// its start below them, so it must be told that they will not come.
    pub(crate) fn unnamed_above(&mut self, slot: u64) -> Option<RangeInclusive<u64>> {
        let above = slot.checked_add(1)?..=u64::MAX;
        let last = self.blockless.before_start.overlapping(&above).next_back()?.end();
        let holes = self.holes_in(slot + 1..=*last);
        let open = self.open.keys().map(|&slot| slot..=slot);
        let unnamed = &mut self.blockless.before_start;
        holes.runs().chain(open).for_each(|run| unnamed.remove(run));
        unnamed.overlapping(&above).next().map(|run| (slot + 1).max(*run.start())..=*run.end())
    }
}
