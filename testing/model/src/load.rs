//! What the leaders send: each slot's block, and the numbers of its sets.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Options, SET_BYTES};

const SMALLEST_BLOCK_BYTES: f64 = 1000.0;
/// With fewer seats, two of them would have a third of the bytes by chance.
const SEATS_FOR_TWO_BUSY: usize = 8;
/// A hostile seat sends this many times the mean block.
const HOSTILE_FACTOR: f64 = 10.0;

/// Sets are numbered across all blocks.
#[derive(Clone)]
pub struct Load {
    pub seats: usize,
    /// So many seats, the last ones, are hostile.
    pub hostile_seats: usize,
    /// By slot.
    pub bytes: Vec<u64>,
    /// By slot, and then the number of all sets.
    first_sets: Vec<usize>,
    /// By set.
    slots: Vec<u16>,
}

/// The blocks of one round of the round load, which has from 55% to all of `most` bytes.
fn round(seats: usize, most: f64, rng: &mut impl Rng) -> Vec<f64> {
    if seats == 1 {
        return vec![most];
    }
    // About one block in eight has the smallest size.
    let mut shares = Vec::from_iter((0..seats).map(|_| rng.random_range(-0.15..1.0_f64).max(0.0)));
    let busy = if seats < SEATS_FOR_TWO_BUSY { 0 } else { 2 };
    let (others, first) = (shares[busy..].iter().sum::<f64>(), rng.random_range(0.25..=0.75));
    shares[..busy].copy_from_slice(&[first, 1.0 - first].map(|it| it * others / 2.0)[..busy]);
    let scale = most * rng.random_range(0.55..=1.0) / shares.iter().sum::<f64>().max(f64::EPSILON);
    shares.iter().map(|share| (share * scale).max(SMALLEST_BLOCK_BYTES)).collect()
}

impl Load {
    pub fn new(options: &Options, hostile_seats: usize) -> Self {
        let (seats, rng) = (options.proposers.into(), &mut ChaCha8Rng::seed_from_u64(options.seed));
        let mut bytes = Vec::new();
        for _ in 0..options.blocks {
            let mut blocks = round(seats, options.block_bytes.0 as f64, rng);
            let mean = blocks.iter().sum::<f64>() / seats as f64;
            blocks[seats - hostile_seats..].fill(HOSTILE_FACTOR * mean);
            bytes.extend(blocks.into_iter().map(|it| it as u64));
        }
        let (mut first_sets, mut slots) = (vec![0], Vec::new());
        for (slot, bytes) in (0..).zip(&bytes) {
            slots.extend((0..bytes.div_ceil(SET_BYTES)).map(|_| slot as u16));
            first_sets.push(slots.len());
        }
        Self { seats, hostile_seats, bytes, first_sets, slots }
    }

    pub fn sets(&self) -> usize {
        self.slots.len()
    }

    pub fn sets_of(&self, slot: usize) -> Range<usize> {
        self.first_sets[slot]..self.first_sets[slot + 1]
    }

    /// The set's slot, and its number within that.
    pub fn place_of(&self, set: usize) -> (usize, usize) {
        let slot = usize::from(self.slots[set]);
        (slot, set - self.first_sets[slot])
    }

    pub fn is_hostile(&self, slot: usize) -> bool {
        slot % self.seats >= self.seats - self.hostile_seats
    }
}
