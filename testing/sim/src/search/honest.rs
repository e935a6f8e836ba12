//! The space of honest blocks: their size and shape, and the order in which they reach a node.

use std::time::Duration;

use keelway_fragment::{END_OF_BLOCK, Shape};
use keelway_testnet::traffic::{BlockPlan, Chain, FULL_SLOT, Shapes, Timeline, Weather};
use keelway_types::MAX_SETS_PER_SLOT;
use rand::Rng;
use strum::VariantArray;

use super::attack::mix;
use crate::scenario::pick;

/// A block of 32:32 sets takes one packet a second for each so many of its bytes.
const BYTES_PER_PACKET_PER_S: usize = 160;

/// The order in which a block's fragments come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub(super) enum Sending {
    BySet,
    /// A run of sets at a time, a position at a time.
    AsRelays,
    /// All of the block's data, and then all of its parity.
    ParityLast,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Honest {
    /// The size, unless that takes more packets than 32:32 sets would.
    bytes: usize,
    shapes: Shapes,
    /// The shape of every set, in place of those of `shapes`, which still says whether parity is sent.
    shape: Option<Shape>,
    pub sending: Sending,
    /// The longest delay, if every packet has one of its own.
    pub jitter_ms: Option<u64>,
}

impl Honest {
    /// The blocks of full load.
    pub const FULL: Self = Self {
        bytes: 40_000_000,
        shapes: Shapes::Even,
        shape: None,
        sending: Sending::BySet,
        jitter_ms: None,
    };

    /// Blocks as the testnet sends them.
    pub fn draw_usual(rng: &mut impl Rng) -> Self {
        let even = [4, 10, 40, 40].map(|megabytes| (megabytes, Shapes::Even));
        let (megabytes, shapes) =
            pick(rng, &[&even[..], &[(4, Shapes::Mixed), (10, Shapes::DataOnly)]].concat());
        Self { bytes: megabytes * 1_000_000, shapes, ..Self::FULL }
    }

    /// Any shape, in any order. Half of the shapes are the standard one, and a quarter are small or lopsided.
    pub fn draw(rng: &mut impl Rng) -> Self {
        let (k, m) = match rng.random_range(0..4) {
            0 => (rng.random_range(1..=67), rng.random_range(1..=67)),
            1 => pick(rng, &[(1, 1), (2, 2), (4, 4), (4, 4), (8, 8), (1, 67), (67, 1)]),
            _ => (32, 32),
        };
        let sends_parity = rng.random_ratio(7, 8);
        Self {
            bytes: pick(rng, &[1, 10, 40, 40]) * 1_000_000,
            shapes: if sends_parity { Shapes::Even } else { Shapes::DataOnly },
            shape: Some(Shape { k, m }),
            sending: pick(rng, Sending::VARIANTS),
            jitter_ms: None,
        }
    }

    pub fn take_some_of(&mut self, other: &Self, rng: &mut impl Rng) {
        mix!(self, other, rng, bytes shapes shape sending);
    }

    pub fn shape(&self) -> Shape {
        self.shape.unwrap_or(Shape::STANDARD)
    }

    /// The part of full load's packet rate that is kept for these blocks.
    pub fn packets_per_s(&self) -> usize {
        self.bytes / BYTES_PER_PACKET_PER_S
    }

    /// The block of `slot`, if that is an honest one.
    pub fn plan(&self, chain: &Chain, slot: u64) -> Option<BlockPlan> {
        let chain = Chain { block_bytes: self.bytes, shapes: self.shapes, ..chain.clone() };
        let mut plan = chain.plan(slot)?;
        let Some(shape) = self.shape else { return Some(plan) };
        let fragments = plan.sets.len() * Shape::STANDARD.total();
        let sets = (fragments / shape.total()).min(self.bytes / shape.capacity(false));
        let (parent_offset, rng) = (plan.sets[0].parent_offset, &mut chain.seed.rng("sets", slot));
        plan.sets.clear();
        for _ in 0..sets.min(MAX_SETS_PER_SLOT) {
            let set = plan.append(shape, parent_offset, rng);
            if self.shapes.is_data_only() {
                set.sent = 0..shape.k;
            }
        }
        plan.sets.last_mut()?.last_flags = END_OF_BLOCK;
        Some(plan)
    }

    /// Its packets, with full load's loss, duplicates and delays.
    pub fn timeline(&self, plan: &BlockPlan, rng: &mut impl Rng) -> Timeline {
        let with_jitter = |ms| Weather::FULL.with_jitter(Duration::from_millis(ms));
        let weather = self.jitter_ms.map_or(Weather::FULL, with_jitter);
        let mut timeline = weather.timeline(plan, FULL_SLOT, rng);
        match self.sending {
            Sending::BySet => {}
            Sending::AsRelays => timeline.gather_runs(plan, FULL_SLOT),
            Sending::ParityLast => timeline.put_parity_last(plan, FULL_SLOT),
        }
        timeline
    }
}
