//! Slots with a set whose record is logged, and whose bytes a crash has torn.
//!
//! No verdict changes. The node only goes on looking for such a slot: for its sets while it is tracked, and then
//! for its whole block. Whatever comes is offered to the store, and is logged only if it would have been anyway.

use keelway_fragment::{SetKey, WholeSet};
use keelway_types::SlotSet;

use super::{Sequencer, Turn};

impl Sequencer {
    /// Has the owner recover these sets again. Call it before [`Sequencer::restore_owners`].
    pub fn collect_again(&mut self, sets: impl Iterator<Item = SetKey>) {
        for SetKey { slot, index } in sets {
            if let Some(set) = self.restored.get_mut(&slot).and_then(|sets| sets.get_mut(index)) {
                set.finished = false;
            }
        }
    }

    /// Takes the slots with torn sets, in place of the last ones.
    pub fn note_torn(&mut self, slots: SlotSet) {
        self.torn = slots;
    }

    /// Whether the slot has a block, and the log lacks bytes of it.
    pub fn is_block_torn(&self, slot: u64) -> bool {
        self.torn.contains(slot)
            && match self.slots.get(&slot) {
                Some(state) => state.ending == super::Ending::Complete,
                None => self.closed.contains(slot),
            }
    }

    /// Takes a set of a whole block from a peer. Returns whether that block is of no other use.
    pub(super) fn restore_from_late_block(&mut self, set: &WholeSet, turn: &mut Turn<'_>) -> bool {
        let SetKey { slot, index } = set.key();
        if index == 0 {
            self.restoring = (self.is_block_torn(slot) && !self.wants_late(slot)).then_some(slot);
        }
        self.restore_if_torn(set, turn);
        self.restoring == Some(slot)
    }

    pub(super) fn restore_if_torn(&mut self, set: &WholeSet, turn: &mut Turn<'_>) {
        if self.torn.contains(set.key().slot) {
            self.torn = turn.store.restore(set);
        }
    }
}
