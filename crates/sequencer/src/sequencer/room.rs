//! Keeping the rows of all slots within their memory, and the open slots few.
//!
//! A node usually has room for a window of the largest slots. What a real window leaves free goes to
//! slots that are held outside it, and to sets that wait to be delivered.

use std::cmp::Reverse;
use std::time::Duration;

use keelway_fragment::MAX_DATA_INDICES;
use keelway_types::{
    AbandonReason, INDICES_PER_ROW, MOST_DROPPED_ROOTS_PER_SLOT, SLOT_ROWS, SetTable, Window,
};

use super::slot::{Ending, Slot};
use super::{Sequencer, Turn};

/// Ended slots that are only held leave this part of the rows free for the live ones to grow into.
const FREE_ONE_IN: usize = 8;

/// How many slots may be open beyond a window's length, if they last 400 ms. Each makes every cursor longer.
const SPARE_OPEN_SLOTS: u64 = 128;

fn own_rows(slot: &Slot) -> usize {
    let last_index = slot.rows.before(MAX_DATA_INDICES).map_or(0, |(index, _)| index as usize);
    SLOT_ROWS
        + slot.rows.len()
        + slot.remnants.min(MOST_DROPPED_ROOTS_PER_SLOT)
        + last_index / INDICES_PER_ROW
}

impl Sequencer {
    /// The memory that all slots take, in rows of [`ROW_BYTES`](keelway_types::ROW_BYTES).
    pub fn rows_in_use(&self) -> usize {
        self.slots.values().map(|slot| own_rows(slot) + slot.undelivered.len()).sum()
    }

    /// Closes slots while memory is short: held ones that have ended, oldest first, then open held
    /// ones, and last the window's own, each largest first.
    pub(super) fn make_room(&mut self, window: Window, turn: &mut Turn<'_>) {
        let limit = self.limits.rows;
        let mut used: usize = self.slots.values().map(own_rows).sum();
        let wanted = self.rows_in_use() - used + limit / FREE_ONE_IN;
        if used + wanted <= limit {
            return;
        }
        let mut order: Vec<_> = (self.slots.iter())
            .map(|(&slot, state)| {
                let is_regular = window.is_regular(slot);
                let is_needed = is_regular || state.ending == Ending::Open;
                (is_needed.then_some((is_regular, Reverse(own_rows(state)))), slot, own_rows(state))
            })
            .collect();
        order.sort_unstable();
        for (rank, slot, rows) in order {
            if used + if rank.is_none() { wanted } else { 0 } > limit {
                used -= rows;
                self.close_now(slot, AbandonReason::Expired, turn);
            }
        }
    }

    /// Lets open slots outside the regular window expire while there are too many. Those that nobody
    /// is delivering go first, and of those the ones that have waited longest. They go on collecting.
    pub(super) fn limit_open_slots(&mut self, turn: &mut Turn<'_>) {
        // A replay has no limit, and any number of slots to count.
        let Some(window) = self.window.filter(|it| *it != Window::EVERYTHING) else { return };
        let open = self.slots.iter().filter(|(_, state)| state.ending == Ending::Open);
        // A new slot past the last tick's window shows that the tip has moved, so the next tick judges it.
        let is_judged = |slot: &u64| *slot <= window.last || self.timers.contains_key(slot);
        let mut open: Vec<u64> = open.map(|(&slot, _)| slot).filter(is_judged).collect();
        // One place stays free, since a new slot's first range is logged before another slot ends.
        let spare = window.slot_length.scale(SPARE_OPEN_SLOTS);
        let most = (window.held_above - window.held_below).saturating_add(spare);
        self.open_slots = open.len().min(most as usize);
        if open.len() > self.open_slots {
            open.sort_by_cached_key(|slot| {
                let is_coming = self.is_coming(*slot) || self.backlog.cost_of(*slot) > 0;
                let since = self.timers.get(slot).copied().unwrap_or(Duration::MAX);
                Reverse((window.is_regular(*slot), is_coming, since))
            });
            for slot in open.split_off(self.open_slots) {
                self.abandon(slot, AbandonReason::Expired, turn);
            }
        }
    }

    /// While memory is short, the slots with the most undelivered sets will read them back from the
    /// log. That takes nearly half of a window's leaders.
    pub(super) fn forget_undelivered_if_short(&mut self) {
        let mut excess = self.rows_in_use().saturating_sub(self.limits.rows);
        while excess > 0
            && let Some(slot) = self.slots.values_mut().max_by_key(|slot| slot.undelivered.len())
            && !slot.undelivered.is_empty()
        {
            excess = excess.saturating_sub(slot.undelivered.len());
            slot.undelivered = SetTable::default();
        }
    }
}
