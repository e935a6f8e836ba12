//! Slots whose logged sets are not by the leader that the schedule names now.
//!
//! Such a slot is abandoned as `diverged`, even after its `block`, which voids all its earlier records.
//! It then goes on like an expired slot that has no set yet, so the true leader's block comes as `late`.

use bytes::Bytes;
use keelway_fragment::SetKey;

use super::row::Logged;
use super::slot::Slot;
use super::{Sequencer, Store, Turn};
use crate::{AbandonReason, Event, Now};

impl Sequencer {
    /// Disowns each tracked slot that another key began. Call it before [`Sequencer::restore_owners`].
    pub fn disown_unsigned(&mut self, now: Now, store: &mut dyn Store) {
        for slot in Vec::from_iter(self.slots.keys().copied()) {
            self.disown_if_unsigned(slot, &mut Turn { now, store });
        }
    }

    /// Returns whether it did. Every later set was held against the first, so that one decides.
    pub(super) fn disown_if_unsigned(&mut self, slot: u64, turn: &mut Turn<'_>) -> bool {
        let rows = self.slots.get(&slot).into_iter().flat_map(|state| state.rows.from(0));
        let first = rows
            .filter(|(_, row)| matches!(row.logged, Logged::Whole | Logged::Remnant))
            .map(|(_, row)| (row.position, row.logged == Logged::Whole))
            .min();
        let is_unsigned = first.is_some_and(|(at, is_whole)| !turn.store.is_signed(at, is_whole));
        if is_unsigned {
            self.counters.abandoned += 1;
            let event = Event::Abandoned { slot, reason: AbandonReason::Diverged };
            self.emit(event, Bytes::new(), turn);
        }
        is_unsigned
    }

    /// Forgets all of a disowned slot but where its records begin.
    pub(super) fn forget_sets(&mut self, slot: u64) {
        self.restored.remove(&slot);
        let Some(state) = self.slots.get_mut(&slot) else { return };
        let old = std::mem::replace(state, Slot::new(slot));
        state.first_segment = old.first_segment;
        for (index, row) in old.rows.from(0) {
            self.forget_root(row.root, SetKey { slot, index });
        }
    }
}
