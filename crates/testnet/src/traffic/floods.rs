//! How large floods are, when they are sent, and how much room honest blocks leave for them.
//!
//! A flood is sent ahead of its own slot, so that it competes with the honest blocks before it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{BlockPlan, Chain, Lie};

/// A node's default window reaches 6.4 s ahead. This leaves room for clocks that differ.
const MOST_TIME_AHEAD: Duration = Duration::from_millis(5600);
/// Authentic packets a second at full load, duplicates included.
const FULL_PACKETS_PER_S: f64 = 250_000.0;

/// What all floods of a chain have in common.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Floods {
    /// Multiplies their sets and their packet rates. At most 1.
    pub scale: f64,
    /// The floods of this many slots are sent at once, and share one packet rate.
    pub together: u64,
    /// Whether honest blocks shrink beside a flood with a rate, so that the total stays at full load.
    pub displace: bool,
}

impl Default for Floods {
    fn default() -> Self {
        Self { scale: 1.0, together: 1, displace: false }
    }
}

/// The size and speed of a flood that is sent at a fixed rate.
#[derive(Clone, Copy)]
pub(super) struct Pace {
    pub sets: usize,
    pub packets_per_set: usize,
    pub packets_per_s: f64,
}

impl Pace {
    fn time_for_one_set(self) -> Duration {
        Duration::from_secs_f64(self.packets_per_set as f64 / self.packets_per_s)
    }
}

impl Lie {
    /// The shortest period of lies in which all of this one can be sent.
    pub fn slots_needed(self, slot_time: Duration) -> u64 {
        let time = self.pace().map_or(slot_time, |pace| pace.time_for_one_set() * pace.sets as u32);
        time.div_duration_f64(slot_time).ceil() as u64
    }
}

impl Chain {
    /// A flood is cut short if it would otherwise run into the next one.
    fn pace(&self, lie: Lie) -> Option<Pace> {
        let (pace, scale) = (lie.pace()?, self.floods.scale);
        let most =
            (self.slot_time * self.lie_every as u32).div_duration_f64(pace.time_for_one_set());
        let sets = scaled(pace.sets.min(most as usize), scale);
        Some(Pace { sets, packets_per_s: pace.packets_per_s * scale, ..pace })
    }

    /// What the leader of `slot` signs to tell `lie`.
    pub(super) fn plan_lie(&self, lie: Lie, slot: u64, parent_offset: u16) -> BlockPlan {
        if self.seats.lie(slot).is_some() {
            return self.plan_hostile_seat(lie, slot, parent_offset);
        }
        let mut plan = lie.plan(self.seed, slot, parent_offset);
        if lie.is_flood() && lie != Lie::TooManySets {
            let unpaced = scaled(plan.sets.len(), self.floods.scale);
            plan.sets.truncate(self.pace(lie).map_or(unpaced, |pace| pace.sets));
            plan.sets.shrink_to_fit();
        }
        plan
    }

    /// When the flood of `slot` begins, from the start of the first slot, and how long it takes.
    pub fn flood_time(&self, slot: u64) -> Option<(Duration, Duration)> {
        let lie = self.lie(slot).filter(|lie| lie.is_flood())?;
        let (every, together) = (self.lie_every, self.floods.together);
        let first_turn = (slot - self.slots.start) / every / together * together;
        let turns = together.min((self.slots.end - self.slots.start) / every - first_turn);
        let last = (first_turn + turns) * every - 1;
        let begins = (first_turn * every).max(last.saturating_sub(self.slots_in(MOST_TIME_AHEAD)));
        let span = self.pace(lie).map_or(self.slot_time * (last + 1 - begins) as u32, |pace| {
            pace.time_for_one_set() * (pace.sets as u64 * turns) as u32
        });
        Some((self.slot_time * begins as u32, span))
    }

    /// The size of the honest block in `slot`.
    pub fn honest_bytes(&self, slot: u64) -> usize {
        let step = self.step_slots.map_or(slot, |slots| (slot - self.slots.start) / slots);
        let turn = (step as usize).checked_rem(self.size_shares.len());
        let bytes = (self.block_bytes as f64 * turn.map_or(1.0, |it| self.size_shares[it])).round();
        let bytes = self.seat_bytes(slot, bytes);
        if !self.floods.displace {
            return bytes as usize;
        }
        let start = self.slot_time * (slot - self.slots.start) as u32;
        let reach = 2 * self.lie_every * self.floods.together;
        let rate_now = |liar: u64| {
            let (begins, span) = self.flood_time(liar)?;
            let pace = self.pace(self.lie(liar)?)?;
            (begins < start + self.slot_time && start < begins + span).then_some(pace.packets_per_s)
        };
        let rate =
            (slot.saturating_sub(reach)..slot + reach).filter_map(rate_now).fold(0.0, f64::max);
        (bytes * (1.0 - rate / FULL_PACKETS_PER_S)) as usize
    }
}

/// Two sets are the fewest that can conflict.
fn scaled(sets: usize, scale: f64) -> usize {
    ((sets as f64 * scale) as usize).max(2)
}
