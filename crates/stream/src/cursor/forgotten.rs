//! What a cursor still knows of the slots whose holes it has filled in. See [`crate::ancestors`].

use std::ops::Range;

use super::Cursor;

impl Cursor {
    /// Forgets how the slots below this one ended, and that the consumer has had their chain.
    pub(super) fn distrust_below(&mut self, slot: u64) {
        self.ancestry.distrust_below(slot);
        self.blockless.broken_below = self.blockless.broken_below.max(slot);
    }

    /// Notes that the consumer may lack this slot's block, though another block may name it.
    pub(super) fn note_break(&mut self, slot: u64) {
        self.distrust_below(slot.saturating_add(1).min(self.ancestry.forgotten_below()));
    }

    pub(crate) fn has_forgotten(&self, slot: u64) -> bool {
        slot < self.ancestry.forgotten_below()
    }

    /// Whether the consumer has had the slot's block, if the chain runs through it.
    pub(crate) fn may_have_had_block(&self, slot: u64) -> bool {
        let blockless = &self.blockless;
        self.is_closed(slot)
            && slot >= self.traced_from()
            && !self.ancestry.doubt().slots.contains(slot)
            && ![&blockless.slots, &blockless.before_start].iter().any(|it| it.contains(&slot))
    }

    /// The highest slot below `end` that is known to have ended.
    pub(crate) fn last_remembered_below(&self, end: u64) -> Option<u64> {
        self.closed.last_below(end).filter(|&slot| !self.has_forgotten(slot))
    }

    /// The slots whose chain is worth following. It is empty unless the consumer is reading a new log's past.
    pub(crate) fn slots_to_trace(&self) -> Range<u64> {
        let first = self.traced_from();
        let is_of_use = self.has_forgotten(first) && self.has_arrived_after(self.next_seq + 1);
        first..self.closed.last().filter(|_| is_of_use).map_or(0, |last| last.saturating_add(1))
    }

    fn traced_from(&self) -> u64 {
        self.ancestry.floor().max(self.blockless.broken_below)
    }
}
