//! Which slots make way when more sets are tracked than memory allows.
//!
//! A window of full slots would take a gigabyte. No set is refused for that. Instead a few favoured
//! slots always stay, each of the others keeps an equal share of the rest, and those that have more
//! go, the longest idle first.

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
/// A full slot that is parked but for its first set. That is more than a 40 MB block's 1,299 sets.
const LEAST_SHARE: usize = SLOT_WEIGHT + 1 + MAX_SETS_PER_SLOT / PARKED_SETS_PER_WEIGHT;
const FULL_WEIGHT: usize = SLOT_WEIGHT + MAX_SETS_PER_SLOT;

/// Counting takes a step for each slot, so it waits for this many sets however full memory is.
const LEAST_HEADROOM: usize = 64;

/// The lowest [`tracked_sets`](crate::MemoryLimits::tracked_sets) that holds whatever the leaders
/// of a window sign.
pub fn least_tracked_sets(window_slots: usize) -> usize {
    let favoured = window_slots.min(FAVOURED_SLOTS);
    favoured * FULL_WEIGHT + (window_slots - favoured) * LEAST_SHARE
}

pub(super) fn is_near_tip(slot: u64, window: Window) -> bool {
    (window.tip.saturating_sub(NEAR_BEHIND)..=window.tip.saturating_add(NEAR_AHEAD)).contains(&slot)
}

/// How a slot can make way, in the order of use.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Way {
    /// It has ended, and loses only the chance of one more conflict.
    Close,
    Park,
    /// Only the host's root holds it, and even parked it takes much room.
    ExpireLarge,
    /// Slots that only the host's root holds have no share, so they can crowd those that do.
    CloseWithinShare,
    ParkWithinShare,
    Expire,
}

fn parked_weight(state: &Slot) -> usize {
    SLOT_WEIGHT + 1 + (state.parking.sets() + state.resting_sets()) / PARKED_SETS_PER_WEIGHT
}

/// A slot that the owners are parking counts as parked.
fn weight(state: &Slot) -> usize {
    match state.parking.awaits_owners() {
        true => parked_weight(state),
        false => SLOT_WEIGHT + state.resting_sets() + state.parking.sets() / PARKED_SETS_PER_WEIGHT,
    }
}

fn way_of(slot: u64, state: &Slot, window: Window, share: usize) -> Option<Way> {
    let is_within_share =
        (window.held_below..=window.last).contains(&slot) && weight(state) <= share;
    if state.ending != Ending::Open {
        Some(if is_within_share { Way::CloseWithinShare } else { Way::Close })
    } else if parked_weight(state) < weight(state) {
        Some(if is_within_share { Way::ParkWithinShare } else { Way::Park })
    } else if (window.first..window.held_below).contains(&slot) {
        Some(if state.parking.sets() > share { Way::ExpireLarge } else { Way::Expire })
    } else {
        None
    }
}

impl Sequencer {
    /// Nothing may be unsettled.
    pub(super) fn make_room(&mut self, turn: &mut Turn<'_>) {
        let limit = self.limits.tracked_sets;
        let mut used: usize = self.slots.values().map(weight).sum();
        let order = if used > limit { self.order_of_making_way() } else { Vec::new() };
        for (way, slot) in order {
            let Some(state) = self.slots.get_mut(&slot).filter(|_| used > limit) else { break };
            used -= weight(state);
            if matches!(way, Way::Park | Way::ParkWithinShare) {
                self.commands.extend(state.parking.ask_owners(slot));
                used += weight(state);
            } else {
                self.close(slot, AbandonReason::Expired, turn);
            }
        }
        self.headroom = limit.saturating_sub(used).max(LEAST_HEADROOM);
    }

    fn order_of_making_way(&self) -> Vec<(Way, u64)> {
        let window = self.window;
        let slots = usize::try_from(window.last - window.held_below).unwrap_or(usize::MAX);
        let others = slots.saturating_add(1).saturating_sub(FAVOURED_SLOTS).max(1);
        let share = self.limits.tracked_sets.saturating_sub(FAVOURED_SLOTS * FULL_WEIGHT) / others;
        let mut order: Vec<_> = (self.slots.iter())
            .filter(|(slot, _)| !is_near_tip(**slot, window) && self.last_resumed != Some(**slot))
            .filter_map(|(&slot, state)| {
                Some((way_of(slot, state, window, share)?, state.last_progress, slot))
            })
            .collect();
        order.sort_unstable();
        order.into_iter().map(|(way, _, slot)| (way, slot)).collect()
    }
}
