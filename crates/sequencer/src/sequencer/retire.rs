//! Letting go of slots.

use std::collections::BTreeSet;

use keelway_types::{AbandonReason, Now, Window, WindowState};

use super::slot::{Ending, Slot};
use super::{Sequencer, Store, Turn};

fn room_for_ended(window: Window) -> u64 {
    (window.held_above - window.held_below).saturating_add(1)
}

impl Sequencer {
    /// The window of the last tick.
    pub fn window(&self) -> Option<Window> {
        self.window
    }

    /// The ended slots below this one are too many to outlast a tick at this window.
    pub(super) fn makes_way_below(&self, window: WindowState) -> u64 {
        let WindowState::Known(window) = window else { return 0 };
        let mut ended = self.slots.iter().rev().filter(|(_, state)| !state.may_complete());
        let newest = ended.nth(room_for_ended(window) as usize);
        newest.map_or(0, |(&slot, _)| window.held_below.min(slot + 1))
    }

    /// Closes what has left the window. Call it at the start, and then about once a slot.
    pub fn tick(&mut self, window: WindowState, now: Now, store: &mut dyn Store) {
        let turn = &mut Turn { now, store };
        self.sweep_roots(turn);
        let window = match window {
            WindowState::Known(window) => window,
            WindowState::Unknown { host } => return self.review_without_tip(host, turn),
        };
        self.held_below = window.held_below;
        self.payers.slot_length = window.slot_length;
        self.backlog.set_payers(self.payers.clone());
        self.ancestry.set_seats(window.seats);
        self.review_missed(window, turn);
        let is_left = |&slot: &u64| {
            !self.is_coming(slot) && !self.at_work.contains(slot) && self.backlog.cost_of(slot) == 0
        };
        let left =
            self.slots.range(..window.expire_below).filter(|(_, it)| it.ending == Ending::Expired);
        for slot in Vec::from_iter(left.map(|(&slot, _)| slot).filter(is_left)) {
            self.close(slot, AbandonReason::Expired, turn);
        }
        // Ended slots outlast a jump of the clock too, but not at the cost of more than a window.
        let mut excess = (self.slots.len() as u64).saturating_sub(room_for_ended(window));
        let behind = self.slots.range(..window.expire_below.max(window.held_below));
        let is_due = |&slot: &u64| {
            let makes_way = excess > 0 && slot < window.held_below && !self.spared.contains(slot);
            let is_due = makes_way || slot < window.expire_below && self.is_overdue(slot, window);
            excess = excess.saturating_sub(is_due.into());
            is_due
        };
        let ended = behind.filter(|(_, state)| !state.may_complete()).map(|(&slot, _)| slot);
        for slot in Vec::from_iter(ended.filter(is_due)) {
            self.close(slot, AbandonReason::Expired, turn);
        }
        self.make_room(window, turn);
        self.window = Some(window);
        self.limit_open_slots(turn);
        self.limit_stalled_slots(window, turn);
    }

    /// Closes every slot with a record in this segment or an older one, so that it can be trimmed.
    ///
    /// Open slots go `margin` segments sooner. Otherwise a late fragment could release a range whose
    /// bytes are next to go, and throw even a prompt consumer out of the log.
    pub fn release_segment(&mut self, segment: u64, margin: u64, now: Now, store: &mut dyn Store) {
        self.release_late(segment);
        let oldest = self.slots.ages().take_while(|it| it.first_segment <= Some(segment));
        let oldest = oldest.filter_map(|it| it.first_segment.and(Some(it.slot)));
        let is_near = |state: &Slot| state.first_segment.is_some_and(|it| it <= segment + margin);
        let unfinished = self.slots.unfinished().filter(|it| is_near(it.1)).map(|it| it.0);
        for slot in BTreeSet::from_iter(oldest.chain(unfinished)) {
            self.close_now(slot, AbandonReason::Expired, &mut Turn { now, store });
        }
    }
}
