//! Several proposers: how the seats of a round share its bytes, how late each is, and which are hostile.

use std::ops::Range;
use std::time::Duration;

use keelway_fragment::{END_OF_BLOCK, Shape};
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::{BlockPlan, Chain, Content, Lie, Link, SetSpec, Shapes};

const SMALLEST_BLOCK_BYTES: f64 = 1000.0;
/// With fewer seats, two of them would have a third of the bytes by chance.
const SEATS_FOR_TWO_BUSY: u64 = 8;
const SURGE_FACTOR: f64 = 20.0;
const SURGE_CHANCE: f64 = 0.02;
/// Each hostile seat keeps to one of these.
const HOSTILE_LIES: [Lie; 4] = [Lie::Oversized, Lie::SingleSets, Lie::Split, Lie::Unfinished];

/// The seats of a chain. Round r holds the slots from r × `count` on, one for each seat.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seats {
    /// From 1 to 32.
    pub count: u64,
    /// Rounds before this slot, which is a multiple of `count`, have one seat.
    #[serde(default)]
    pub from: u64,
    /// All seats pass to new keys after this many rounds.
    pub term_rounds: u64,
    /// The seats send their blocks late by steady delays, evenly spread up to this.
    pub longest_lag: Duration,
    /// Whether one block in fifty is twenty times its usual size.
    pub surges: bool,
    /// So many seats, the last ones, lie in every round.
    pub hostile: u64,
    /// They are honest before this slot.
    #[serde(default)]
    pub hostile_from: u64,
}

impl Default for Seats {
    fn default() -> Self {
        Self {
            count: 1,
            from: 0,
            term_rounds: 1,
            longest_lag: Duration::ZERO,
            surges: false,
            hostile: 0,
            hostile_from: 0,
        }
    }
}

impl Seats {
    /// The seats of the round that has `slot`.
    pub fn at(self, slot: u64) -> Self {
        if slot < self.from { Self::default() } else { self }
    }

    /// The slots of that round.
    pub fn round(self, slot: u64) -> Range<u64> {
        let count = self.at(slot).count;
        slot - slot % count..slot - slot % count + count
    }

    /// How long after its round begins `slot` is sent. The two busy seats are the first and the last to send.
    pub fn lag(self, slot: u64) -> Duration {
        let Self { count, longest_lag, .. } = self.at(slot);
        let rank = (count - slot % count) % count;
        longest_lag * rank as u32 / (count as u32 - 1).max(1)
    }

    /// A number that just the slots of one seat in one term have.
    pub fn tenure(self, slot: u64) -> u64 {
        let Self { count, from, term_rounds, .. } = self.at(slot);
        from + (slot - from) / count / term_rounds * count + slot % count
    }

    /// The lie of the slot's seat, if that is hostile.
    pub(crate) fn lie(self, slot: u64) -> Option<Lie> {
        let Self { count, hostile, hostile_from, .. } = self.at(slot);
        let from_last = count - 1 - slot % count;
        (from_last < hostile && slot >= hostile_from)
            .then(|| HOSTILE_LIES[from_last as usize % HOSTILE_LIES.len()])
    }
}

impl Chain {
    /// The size of the block in `slot`, if its round may have up to `most` bytes.
    pub(super) fn seat_bytes(&self, slot: u64, most: f64) -> f64 {
        let Seats { count, surges, .. } = self.seats.at(slot);
        if count == 1 {
            return most;
        }
        let (mut rng, seat) = (self.seed.rng("round", slot / count), (slot % count) as usize);
        let total = most * rng.random_range(0.55..=1.0);
        // About one block in eight has the smallest size.
        let mut weight = |_| rng.random_range(-0.15..1.0_f64).max(0.0);
        let weights = Vec::from_iter((0..count).map(&mut weight));
        let share_among = |all: &[f64]| weights[seat] / all.iter().sum::<f64>().max(f64::EPSILON);
        let first_busy = rng.random_range(0.25..=0.75);
        let share = match seat {
            _ if count < SEATS_FOR_TWO_BUSY => share_among(&weights),
            0 => first_busy / 3.0,
            1 => (1.0 - first_busy) / 3.0,
            _ => (share_among(&weights[2..]) * 2.0 / 3.0).min(0.25),
        };
        let surge = match surges {
            true if self.seed.rng("surge", slot).random_bool(SURGE_CHANCE) => SURGE_FACTOR,
            _ => 1.0,
        };
        // The surges come out of the other blocks, so that the mean stays.
        let mean_surge = if surges { 1.0 + (SURGE_FACTOR - 1.0) * SURGE_CHANCE } else { 1.0 };
        let spare = (total - SMALLEST_BLOCK_BYTES * count as f64).max(0.0);
        SMALLEST_BLOCK_BYTES + spare * share * surge / mean_surge
    }

    /// What a hostile seat signs in `slot`. Its share is the mean of all seats.
    pub(super) fn plan_hostile_seat(&self, lie: Lie, slot: u64, parent_offset: u16) -> BlockPlan {
        let share = self.block_bytes * 78 / 100 / self.seats.count as usize;
        let bytes = if lie == Lie::Oversized { share * 10 } else { share };
        // On a link that needs small sets, four seats of 32:32 would be a flood.
        let is_small = matches!(self.shapes, Shapes::Small | Shapes::Tiny);
        let shapes = if is_small { self.shapes } else { Shapes::Even };
        let mut plan = BlockPlan::honest(self.seed, slot, parent_offset, bytes, shapes);
        let mut rng = self.seed.rng("lie", slot);
        match lie {
            Lie::SingleSets => {
                let shape = Shape { k: 1, m: 1 };
                plan.sets.clear();
                for _ in 0..bytes / shape.capacity(false) {
                    plan.append(shape, parent_offset, &mut rng);
                }
                plan.append(shape, parent_offset, &mut rng).last_flags = END_OF_BLOCK;
            }
            Lie::Split => {
                let sets = plan.sets.len();
                for set in 0..sets {
                    let link = if set == 0 { Link::Parent } else { Link::Set(sets + set - 1) };
                    let content = Content(rng.random());
                    plan.sets.push(SetSpec { link, content, ..plan.sets[set].clone() });
                }
            }
            Lie::Unfinished => {
                for set in &mut plan.sets {
                    let k = set.coding.shape.k;
                    set.sent = k / 2..k / 2 + k - 1;
                }
            }
            _ => {}
        }
        BlockPlan { lie: Some(lie), ..plan }
    }
}
