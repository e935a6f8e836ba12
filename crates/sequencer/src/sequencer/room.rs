//! Keeping the rows of all slots within their memory, and the open slots few.
//!
//! A node usually has room for a window of the largest slots. What a real window leaves free goes to
//! slots that are held outside it, and to sets that wait to be delivered.

use std::cmp::Reverse;
use std::collections::{BTreeMap, btree_map};
use std::ops::Bound;
use std::time::Duration;

use itertools::Itertools;
use keelway_fragment::MAX_DATA_INDICES;
use keelway_types::{
    AbandonReason, INDICES_PER_ROW, MOST_DROPPED_ROOTS_PER_SLOT, SLOT_ROWS, SetTable, Window,
};

use super::slot::{Ending, Slot};
use super::{Sequencer, Turn};

/// Ended slots that are only held leave this part of the rows free for the live ones to grow into.
const FREE_ONE_IN: usize = 8;

/// How many slots may be open beyond a window's length, if they last 400 ms. Each makes every cursor longer,
/// so several seats may have no more open slots than one seat with the same load.
const SPARE_OPEN_SLOTS: u64 = 128;

/// An honest block's last packet comes well within this time of its first, unless packets were lost.
const STALLED_AFTER: Duration = Duration::from_secs(1);

/// One place stays free, since a new slot's first range is logged before another slot ends.
fn most_open_slots(window: Window) -> usize {
    let in_window = window.slot_length.full_blocks_in(window.held_above - window.held_below);
    in_window.saturating_add(window.slot_length.scale(SPARE_OPEN_SLOTS)) as usize
}

impl Slot {
    /// The memory that it takes without its undelivered sets, in rows.
    pub fn own_rows(&self) -> usize {
        let last_index = self.rows.before(MAX_DATA_INDICES).map_or(0, |(index, _)| index as usize);
        SLOT_ROWS
            + self.rows.len()
            + self.remnants.min(MOST_DROPPED_ROOTS_PER_SLOT)
            + last_index / INDICES_PER_ROW
    }
}

impl Sequencer {
    /// The memory that all slots take, in rows of [`ROW_BYTES`](keelway_types::ROW_BYTES).
    pub fn rows_in_use(&self) -> usize {
        self.slots.own_rows() + self.undelivered_sets()
    }

    /// Lowest first.
    pub(super) fn open_slots(&self) -> impl Iterator<Item = u64> {
        self.slots.active().filter(|(_, state)| state.ending == Ending::Open).map(|(slot, _)| slot)
    }

    /// Closes slots while memory is short: held ones that have ended, oldest first, then open held ones, and
    /// last the window's own. Among those, the payer that takes the most loses its ended and older slots first.
    pub(super) fn make_room(&mut self, window: Window, turn: &mut Turn<'_>) {
        let (limit, mut used) = (self.limits.rows, self.slots.own_rows());
        let wanted = self.undelivered_sets() + limit / FREE_ONE_IN;
        let held = || self.slots.range(..window.held_below).chain(self.above(window.held_above));
        if used <= limit && (used + wanted <= limit || held().next().is_none()) {
            return;
        }
        let mut slots = Vec::from_iter(self.slots.iter());
        slots.sort_by_key(|&(&slot, state)| (!state.may_complete(), Reverse(slot)));
        let mut taken = BTreeMap::new();
        let ranked = slots.into_iter().map(|(&slot, state)| {
            let (is_regular, rows) = (window.is_regular(slot), state.own_rows());
            let rank = (is_regular || state.ending == Ending::Open).then(|| {
                let with_earlier: &mut usize = taken.entry(self.payers.of(slot)).or_default();
                *with_earlier += rows;
                (is_regular, Reverse(*with_earlier))
            });
            (rank, slot, rows)
        });
        for (rank, slot, rows) in ranked.sorted_unstable() {
            if used + if rank.is_none() { wanted } else { 0 } > limit {
                used -= rows;
                self.close_now(slot, AbandonReason::Expired, turn);
            }
        }
    }

    fn above(&self, slot: u64) -> btree_map::Range<'_, u64, Box<Slot>> {
        self.slots.range((Bound::Excluded(slot), Bound::Unbounded))
    }

    /// With several seats, thousands of slots may wait in the backlog, and counting the open ones visits them
    /// all. So between ticks, each new slot is taken to be open until that would be too many.
    pub(super) fn note_new_slots(&mut self, count: usize, turn: &mut Turn<'_>) {
        let most_open = self.open_slots + count;
        let has_room =
            |window: Window| window.slot_length.seats() > 1 && most_open <= most_open_slots(window);
        if self.window.is_some_and(has_room) {
            self.open_slots = most_open;
        } else {
            self.limit_open_slots(turn);
        }
    }

    /// Lets open slots expire while there are too many, those of the payer with the most first. Next go those
    /// outside the regular window, those that nobody is delivering, and those that have waited longest.
    /// They go on collecting.
    pub(super) fn limit_open_slots(&mut self, turn: &mut Turn<'_>) {
        // A replay has no limit, and any number of slots to count.
        let Some(window) = self.window.filter(|it| *it != Window::EVERYTHING) else { return };
        // A new slot past the last tick's window shows that the tip has moved, so the next tick judges it.
        let is_judged = |slot: &u64| *slot <= window.last || self.timers.contains_key(slot);
        // With several seats, a pause can put more slots in the backlog than may be open. One that has
        // given no range yet is in no cursor.
        let only_waits = |slot: &u64| {
            window.slot_length.seats() > 1
                && self.slots[slot].next_index == 0
                && self.backlog.cost_of(*slot) > 0
        };
        let mut open =
            Vec::from_iter(self.open_slots().filter(|it| is_judged(it) && !only_waits(it)));
        self.open_slots = open.len().min(most_open_slots(window));
        if open.len() > self.open_slots {
            open.sort_by_cached_key(|slot| {
                let since = self.timers.get(slot).copied().unwrap_or(Duration::MAX);
                Reverse((window.is_regular(*slot), self.is_under_way(*slot), since))
            });
            let mut counts = BTreeMap::new();
            let ranked = open.into_iter().map(|slot| {
                let count: &mut usize = counts.entry(self.payers.of(slot)).or_default();
                *count += 1;
                (*count, slot)
            });
            for (_, slot) in ranked.sorted_by_key(|it| it.0).skip(self.open_slots) {
                self.abandon(slot, AbandonReason::Expired, turn);
            }
        }
    }

    /// Holds each seat's stalled slots to its part of the open ones, and lets the oldest expire. Otherwise a seat
    /// that finishes no block would fill every cursor, and so slow down the events of all the others.
    pub(super) fn limit_stalled_slots(&mut self, window: Window, turn: &mut Turn<'_>) {
        let most = most_open_slots(window) / window.slot_length.seats() as usize;
        if self.open_slots <= most || window.is_cut_off {
            return;
        }
        let heard = |slot| self.first_heard(slot).unwrap_or_default();
        let stalled = self.open_slots().map(|slot| (heard(slot), slot)).filter(|&(heard, slot)| {
            heard + STALLED_AFTER <= turn.now.monotonic && !self.is_under_way(slot)
        });
        let by_seat = stalled.sorted().rev().into_group_map_by(|it| window.seats.of(it.1));
        for (_, slot) in by_seat.into_values().flat_map(|it| it.into_iter().skip(most)).sorted() {
            self.abandon(slot, AbandonReason::Expired, turn);
            self.open_slots = self.open_slots.saturating_sub(1);
        }
    }

    fn is_under_way(&self, slot: u64) -> bool {
        self.is_coming(slot) || self.backlog.cost_of(slot) > 0
    }

    /// While memory is short, the slots with the most undelivered sets will read them back from the
    /// log. That takes nearly half of a window's leaders.
    pub(super) fn forget_undelivered_if_short(&mut self) {
        self.slots.rest();
        let mut excess = self.rows_in_use().saturating_sub(self.limits.rows);
        while excess > 0
            && let Some((number, _)) = self.slots.active().max_by_key(|it| it.1.undelivered.len())
            && let Some(slot) = self.slots.get_mut(&number).filter(|it| !it.undelivered.is_empty())
        {
            excess = excess.saturating_sub(slot.undelivered.len());
            slot.undelivered = SetTable::default();
        }
    }
}
