//! Which slots make way when more sets are tracked than memory allows.
//!
//! A window of full slots would take a gigabyte. No set is refused for that. Instead the slots at
//! the tip always stay, each of the others keeps an equal share of the rest, and those that have
//! more go, the longest idle first.

use super::slot::{Ending, Slot};
use super::{MAX_SETS_PER_SLOT, Sequencer, Turn};
use crate::{AbandonReason, Window};

/// Covers a window that is a tick old, a leader's clock that is a slot off, and late packets.
const NEAR_TIP: u64 = 2;
const SLOTS_NEAR_TIP: usize = 2 * NEAR_TIP as usize + 1;

/// A 40 MB block in 32:32 sets has 1,299.
const SETS_OF_FULL_LOAD: usize = 1300;

/// A slot itself takes about as much memory as this many sets.
const SLOT_WEIGHT: usize = 4;

/// Counting takes a step for each slot, so it waits for this many sets however full memory is.
const LEAST_HEADROOM: usize = 64;

/// The lowest [`tracked_sets`](crate::MemoryLimits::tracked_sets) that the slots at the tip can't
/// exceed, and under which no leader can displace a 40 MB block in 32:32 sets.
pub fn least_tracked_sets(window_slots: usize) -> usize {
    let near = window_slots.min(SLOTS_NEAR_TIP);
    near * MAX_SETS_PER_SLOT
        + (window_slots - near) * SETS_OF_FULL_LOAD
        + window_slots * SLOT_WEIGHT
}

pub(super) fn is_near_tip(slot: u64, window: Window) -> bool {
    slot.abs_diff(window.tip) <= NEAR_TIP && (window.first..=window.last).contains(&slot)
}

/// How a slot can make way, least loss first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Way {
    /// It has ended, and loses only the chance of one more conflict.
    Close,
    Park,
    /// The host's root holds so many open slots that even parked ones fill the room.
    Expire,
}

/// A slot that the owners are parking counts as parked.
fn weight(state: &Slot) -> usize {
    SLOT_WEIGHT + if state.parking.awaits_owners() { 0 } else { state.resting_sets() }
}

fn way_of(slot: u64, state: &Slot, window: Window) -> Option<Way> {
    match state.ending {
        _ if is_near_tip(slot, window) => None,
        Ending::Complete | Ending::Abandoned => Some(Way::Close),
        // The first set is never parked.
        Ending::Open if weight(state) > SLOT_WEIGHT + 1 => Some(Way::Park),
        Ending::Open => (window.first..window.held_below).contains(&slot).then_some(Way::Expire),
    }
}

impl Sequencer {
    /// Nothing may be unsettled.
    pub(super) fn make_room(&mut self, turn: &mut Turn<'_>) {
        let limit = self.limits.tracked_sets;
        let mut used: usize = self.slots.values().map(weight).sum();
        let order = if used > limit { self.order_of_making_way() } else { Vec::new() };
        for (slot, way) in order {
            let Some(state) = self.slots.get_mut(&slot).filter(|_| used > limit) else { break };
            used -= weight(state);
            if way == Way::Park {
                self.commands.extend(state.parking.ask_owners(slot));
                used += SLOT_WEIGHT;
            } else {
                self.close(slot, AbandonReason::Expired, turn);
            }
        }
        self.headroom = limit.saturating_sub(used).max(LEAST_HEADROOM);
    }

    fn order_of_making_way(&self) -> Vec<(u64, Way)> {
        let window = self.window;
        let slots = usize::try_from(window.last - window.held_below).unwrap_or(usize::MAX);
        let others = slots.saturating_add(1).saturating_sub(SLOTS_NEAR_TIP).max(1);
        let near = SLOTS_NEAR_TIP * (MAX_SETS_PER_SLOT + SLOT_WEIGHT);
        let share = self.limits.tracked_sets.saturating_sub(near) / others;
        let mut order: Vec<_> = (self.slots.iter())
            .filter_map(|(&slot, state)| {
                let way = way_of(slot, state, window)?;
                let is_within_share =
                    (window.held_below..=window.last).contains(&slot) && weight(state) <= share;
                Some((way == Way::Expire, is_within_share, way, state.last_progress, slot))
            })
            .collect();
        order.sort_unstable();
        order.into_iter().map(|(_, _, way, _, slot)| (slot, way)).collect()
    }
}
