//! Which slots make way when more sets are tracked than memory allows.
//!
//! A window of full slots would take a gigabyte. No set is refused for that. Each slot of the window
//! has a reserve, and further sets share the spare room. When that is full, a few favoured slots stay
//! and the others give theirs back, the longest idle first.

use std::cmp::Reverse;

use super::slot::{Ending, Slot};
use super::{MAX_SETS_PER_SLOT, Sequencer, Turn};
use crate::{AbandonReason, Window};

/// For late packets.
const NEAR_BEHIND: u64 = 1;
/// The window may be a tick old, and a leader's clock a slot ahead.
const NEAR_AHEAD: u64 = 2;
/// Those near the tip, and the one that resumed last.
const FAVOURED_SLOTS: usize = (NEAR_BEHIND + 1 + NEAR_AHEAD) as usize + 1;

/// A slot itself takes about as much memory as this many sets.
const SLOT_WEIGHT: usize = 4;
/// This many parked sets weigh as much as one in memory, since the archive still indexes them.
const PARKED_SETS_PER_WEIGHT: usize = 12;

/// A slot with no more sets is never parked. A 40 MB block has 1,299. It is also
/// what a full slot weighs when it is parked but for its first set.
pub const SETS_RESERVED_PER_SLOT: usize = 1 + MAX_SETS_PER_SLOT / PARKED_SETS_PER_WEIGHT;

/// The favoured slots stay whatever the limit, and can take this many spare sets.
pub const LEAST_SPARE_SETS: usize = FAVOURED_SLOTS * (MAX_SETS_PER_SLOT - SETS_RESERVED_PER_SLOT);

/// The other slots get at most this part of the spare sets, so the rest is seldom taken at all.
const OTHERS_ONE_IN: usize = 3;
/// Open slots that only the host's root holds may keep this part of the spare sets even when parked.
const HELD_ONE_IN: usize = 4;

/// Counting takes a step for each slot, so it waits for this many sets however full memory is.
const LEAST_HEADROOM: usize = 64;

pub(super) fn is_near_tip(slot: u64, window: Window) -> bool {
    (window.tip.saturating_sub(NEAR_BEHIND)..=window.tip.saturating_add(NEAR_AHEAD)).contains(&slot)
}

/// How a slot can make way, in the order of use.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Way {
    /// It has ended and is only held, so a later conflict in it is not owed.
    Close,
    Park,
}

/// Such a slot has no reserve, since there is no bound on how many there are.
fn is_held(slot: u64, window: Window) -> bool {
    (window.first..window.held_below).contains(&slot)
}

/// The first set stays in memory, and so does a block's last.
fn parked_weight(state: &Slot) -> usize {
    let staying = 1 + usize::from(state.ending == Ending::Complete);
    staying + (state.parking.sets() + state.resting_sets()) / PARKED_SETS_PER_WEIGHT
}

/// A slot that the owners are parking counts as parked.
fn weight(state: &Slot) -> usize {
    match state.parking.awaits_owners() {
        true => parked_weight(state),
        false => state.resting_sets() + state.parking.sets() / PARKED_SETS_PER_WEIGHT,
    }
}

fn spare_sets(slot: u64, state: &Slot, window: Window, reserve: usize) -> usize {
    match is_held(slot, window) {
        true => SLOT_WEIGHT + weight(state),
        false => weight(state).saturating_sub(reserve),
    }
}

fn way_of(slot: u64, state: &Slot, window: Window, reserve: usize) -> Option<Way> {
    if spare_sets(slot, state, window, reserve) == 0 {
        None
    } else if state.ending != Ending::Open && is_held(slot, window) {
        Some(Way::Close)
    } else {
        (parked_weight(state) < weight(state)).then_some(Way::Park)
    }
}

impl Sequencer {
    /// After a start or a jump of the clock, held slots use the reserves that the window leaves free.
    pub(super) fn set_window(&mut self, mut window: Window) {
        let reserves = window.last.saturating_sub(window.held_below).saturating_add(1);
        if window.expire_below < window.first && self.slots.len() as u64 <= reserves {
            window.held_below = window.first;
        }
        self.window = window;
    }

    /// Nothing may be unsettled.
    pub(super) fn make_room(&mut self, turn: &mut Turn<'_>) {
        let (all, reserve, window) =
            (self.limits.spare_sets, self.limits.reserved_sets, self.window);
        let (mut favoured, mut used) = (0, 0);
        for (&slot, state) in &self.slots {
            *if self.is_favoured(slot) { &mut favoured } else { &mut used } +=
                spare_sets(slot, state, window, reserve);
        }
        let limit = all.saturating_sub(favoured).min(all / OTHERS_ONE_IN);
        let order = if used > limit { self.order_of_making_way() } else { Vec::new() };
        for (way, slot) in order {
            let Some(state) = self.slots.get_mut(&slot).filter(|_| used > limit) else { break };
            used -= spare_sets(slot, state, window, reserve);
            if way == Way::Park {
                self.commands.extend(state.parking.ask_owners(slot));
                used += spare_sets(slot, state, window, reserve);
            } else {
                self.close(slot, AbandonReason::Expired, turn);
            }
        }
        self.headroom = limit.saturating_sub(used).max(LEAST_HEADROOM);
    }

    /// The largest go first. What slots in the window take never counts against them.
    pub(super) fn expire_excess_held_slots(&mut self, turn: &mut Turn<'_>) {
        let mut held: Vec<_> = (self
            .slots
            .range(self.window.first..)
            .take_while(|(slot, _)| is_held(**slot, self.window)))
        .filter(|(_, state)| state.ending == Ending::Open)
        .map(|(&slot, state)| (Reverse(SLOT_WEIGHT + parked_weight(state)), slot))
        .collect();
        let mut used: usize = held.iter().map(|(Reverse(weight), _)| weight).sum();
        held.sort_unstable();
        for (Reverse(weight), slot) in held {
            if used <= self.limits.spare_sets / HELD_ONE_IN {
                break;
            }
            used -= weight;
            self.close(slot, AbandonReason::Expired, turn);
        }
    }

    fn is_favoured(&self, slot: u64) -> bool {
        is_near_tip(slot, self.window) || self.last_resumed == Some(slot)
    }

    fn order_of_making_way(&self) -> Vec<(Way, u64)> {
        let mut order: Vec<_> = (self.slots.iter())
            .filter(|(slot, _)| !self.is_favoured(**slot))
            .filter_map(|(&slot, state)| {
                let way = way_of(slot, state, self.window, self.limits.reserved_sets)?;
                Some((way, state.last_progress, slot))
            })
            .collect();
        order.sort_unstable();
        order.into_iter().map(|(way, _, slot)| (way, slot)).collect()
    }
}
