//! Keeping the rows of all slots within their memory, and the open slots few.
//!
//! A node usually has room for a window of the largest slots. What a real window leaves free goes to
//! slots that are held outside it, and to sets that wait to be delivered.

use std::cmp::Reverse;
use std::collections::{HashMap, btree_map};
use std::hash::Hash;
use std::ops::{Bound, Range};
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

/// With several seats, a count of the open slots lets one more open uncounted for each so many that it has visited.
const VISITS_PER_OPENING: usize = 64;

/// An honest block's last packet comes well within this time of its first, unless packets were lost.
const STALLED_AFTER: Duration = Duration::from_secs(1);

/// One place stays free, since a new slot's first range is logged before another slot ends.
fn most_open_slots(window: Window) -> usize {
    let in_window = window.slot_length.full_blocks_in(window.held_above - window.held_below);
    in_window.saturating_add(window.slot_length.scale(SPARE_OPEN_SLOTS)) as usize
}

/// With several seats, the slots whose honest blocks may be under way.
fn current_slots(window: Window) -> Range<u64> {
    let (round, seats) = (window.slot_length.duration(), window.slot_length.seats());
    let rounds_behind = 1 + STALLED_AFTER.div_duration_f32(round) as u64;
    let slots =
        window.tip.saturating_sub(rounds_behind * seats)..window.tip.saturating_add(3 * seats);
    if seats > 1 { slots } else { 0..0 }
}

/// Sorts slots by what each takes together with the earlier ones of its `group`. Equals keep their order.
fn sort_by_running_total<K: Hash + Eq>(slots: &mut Vec<(u64, usize)>, group: impl Fn(u64) -> K) {
    let mut totals = HashMap::<K, usize>::new();
    let with_totals = slots.iter().map(|&(slot, amount)| {
        let total = totals.entry(group(slot)).or_default();
        *total += amount;
        (*total, (slot, amount))
    });
    *slots = with_totals.sorted_by_key(|it| it.0).map(|it| it.1).collect();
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
    /// last the window's own. Among those, whoever is most [over its share](Self::by_share) loses its ended and older slots first.
    pub(super) fn make_room(&mut self, window: Window, turn: &mut Turn<'_>) {
        let (limit, mut used) = (self.limits.rows, self.slots.own_rows());
        let wanted = self.undelivered_sets() + limit / FREE_ONE_IN;
        let held = || self.slots.range(..window.held_below).chain(self.above(window.held_above));
        if used <= limit && (used + wanted <= limit || held().next().is_none()) {
            return;
        }
        let (spare, mut shared): (Vec<_>, Vec<_>) = (self.slots.iter())
            .map(|(&slot, state)| (slot, &**state))
            .partition(|&(slot, state)| !window.is_regular(slot) && state.ending != Ending::Open);
        shared.sort_by_key(|&(slot, state)| (!state.may_complete(), Reverse(slot)));
        let with_rows = |(slot, state): (u64, &Slot)| (slot, state.own_rows());
        let spare = Vec::from_iter(spare.into_iter().map(with_rows));
        let mut shared = self.by_share(window, shared.into_iter().map(with_rows));
        shared.sort_by_key(|&(slot, _)| !window.is_regular(slot));
        let in_turn = spare.into_iter().map(|it| (it, wanted));
        for ((slot, rows), wanted) in in_turn.chain(shared.into_iter().rev().map(|it| (it, 0))) {
            if used + wanted > limit {
                used -= rows;
                self.close_now(slot, AbandonReason::Expired, turn);
            }
        }
    }

    /// Orders slots that each take so much of something, so that those which are most over their share come last.
    /// Each payer's slots must be given with those that it needs most first.
    ///
    /// Seats share equally, since a seat can change keys in every round. Within a seat, the slots near the tip come
    /// first, since only their own leaders can add to those. Payers share the rest.
    fn by_share(
        &self,
        window: Window,
        slots: impl Iterator<Item = (u64, usize)>,
    ) -> Vec<(u64, usize)> {
        let (current, mut slots) = (current_slots(window), Vec::from_iter(slots));
        sort_by_running_total(&mut slots, |slot| self.payers.of(slot));
        slots.sort_by_key(|(slot, _)| !current.contains(slot));
        sort_by_running_total(&mut slots, |slot| window.seats.of(slot));
        slots
    }

    fn above(&self, slot: u64) -> btree_map::Range<'_, u64, Box<Slot>> {
        self.slots.range((Bound::Excluded(slot), Bound::Unbounded))
    }

    /// With several seats, thousands of slots may wait in the backlog, and counting the open ones visits them
    /// all. So between ticks, each new slot is taken to be open until that would be too many. A node that is at the limit
    /// may pass it by a few, or each new slot would cost a count.
    pub(super) fn note_new_slots(&mut self, count: usize, turn: &mut Turn<'_>) {
        match self.openings_until_count.checked_sub(count) {
            Some(left) => {
                (self.openings_until_count, self.open_slots) = (left, self.open_slots + count)
            }
            None => self.limit_open_slots(turn),
        }
    }

    /// Lets open slots expire while there are too many, those most [over their share](Self::by_share) first. Next go those
    /// outside the regular window, those that nobody is delivering, and those that have waited longest.
    /// They go on collecting.
    pub(super) fn limit_open_slots(&mut self, turn: &mut Turn<'_>) {
        self.openings_until_count = 0;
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
        let mut open = Vec::from_iter(self.open_slots());
        let (visits, most) = (open.len(), most_open_slots(window));
        open.retain(|it| is_judged(it) && !only_waits(it));
        self.counters.open_slot_visits += visits as u64;
        self.open_slots = open.len().min(most);
        if window.slot_length.seats() > 1 {
            self.openings_until_count =
                (most - self.open_slots).max((visits / VISITS_PER_OPENING).min(most / 8));
        }
        if open.len() > self.open_slots {
            open.sort_by_cached_key(|slot| {
                let since = self.timers.get(slot).copied().unwrap_or(Duration::MAX);
                Reverse((window.is_regular(*slot), self.is_under_way(*slot), since))
            });
            let by_share = self.by_share(window, open.into_iter().map(|slot| (slot, 1)));
            for (slot, _) in by_share.into_iter().skip(self.open_slots) {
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
