//! Slots whose logged sets are not by the leader that the schedule names now.
//!
//! Such a slot is abandoned as `diverged`, even after its `block`, which voids all its earlier records.
//! It then goes on like an expired slot that has no set yet, so the true leader's block comes as `late`.
//!
//! That can't be undone, and the schedule may be what is wrong. So it waits until the leader that the
//! schedule names has signed something for the slot. Until then, the check at each read hides the sets.

use bytes::Bytes;
use keelway_fragment::SetKey;

use super::row::Logged;
use super::slot::Slot;
use super::{Sequencer, Store, Turn};
use crate::{AbandonReason, Event};

impl Sequencer {
    /// Notes each tracked slot that another key began. The owner is not told of its sets, and so takes the
    /// present leader's afresh. Call it before [`Sequencer::restore_owners`].
    pub fn doubt_unsigned(&mut self, store: &dyn Store) {
        let unsigned = self.slots.keys().copied().filter(|&slot| self.is_unsigned(slot, store));
        self.doubted = unsigned.collect();
        self.restored.retain(|slot, _| !self.doubted.contains(slot));
    }

    /// Runs when something that the slot's present leader signed has come, before it is filed.
    pub(super) fn disown_if_doubted(&mut self, slot: u64, turn: &mut Turn<'_>) {
        if self.doubted.remove(&slot) {
            self.disown_if_unsigned(slot, turn);
        }
    }

    /// Returns whether it did.
    pub(super) fn disown_if_unsigned(&mut self, slot: u64, turn: &mut Turn<'_>) -> bool {
        let is_unsigned = self.is_unsigned(slot, turn.store);
        if is_unsigned {
            self.counters.abandoned += 1;
            let event = Event::Abandoned { slot, reason: AbandonReason::Diverged };
            self.emit(event, Bytes::new(), turn);
        }
        is_unsigned
    }

    /// Every later set was held against the first, so that one decides.
    fn is_unsigned(&self, slot: u64, store: &dyn Store) -> bool {
        let rows = self.slots.get(&slot).into_iter().flat_map(|state| state.rows.from(0));
        let first = rows
            .filter(|(_, row)| matches!(row.logged, Logged::Whole | Logged::Remnant))
            .map(|(_, row)| (row.position, row.logged == Logged::Whole))
            .min();
        first.is_some_and(|(at, is_whole)| !store.is_signed(at, is_whole))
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
