//! A list of leaders in little memory. A node that serves History holds one for each of many epochs.

use crate::PublicKey;

/// A leader's turn on Solana. Where every leader has whole turns, each turn is kept once.
const TURN_SLOTS: usize = 4;

/// The leaders of one file, in the order of its slots. An epoch of 2,500 leaders takes 240 kB.
pub(super) struct Table {
    keys: Box<[PublicKey]>,
    /// For each turn an index into `keys`, of `bits` bits.
    packed: Box<[u8]>,
    bits: usize,
    turn_slots: usize,
}

impl Table {
    /// `numbers` has an index into `keys` for each slot.
    pub fn new(keys: Vec<PublicKey>, numbers: &[u32]) -> Self {
        let has_turns = numbers.chunks(TURN_SLOTS).all(|turn| turn.iter().all(|it| *it == turn[0]));
        let turn_slots = if has_turns { TURN_SLOTS } else { 1 };
        let bits = keys.len().next_power_of_two().ilog2() as usize;
        // With room to read a whole word at the last number.
        let mut packed = vec![0; numbers.len().div_ceil(turn_slots) * bits / 8 + 8];
        for (turn, &number) in numbers.iter().step_by(turn_slots).enumerate() {
            let (byte, shift) = (turn * bits / 8, turn * bits % 8);
            let word = word_at(&packed, byte) | u64::from(number) << shift;
            packed[byte..byte + 8].copy_from_slice(&word.to_le_bytes());
        }
        Self { keys: keys.into(), packed: packed.into(), bits, turn_slots }
    }

    /// The leader of the slot that is `entry` places from the first.
    #[inline]
    pub fn leader(&self, entry: usize) -> &PublicKey {
        let bit = if self.turn_slots == 1 { entry } else { entry / TURN_SLOTS } * self.bits;
        let number = word_at(&self.packed, bit / 8) >> (bit % 8) & ((1 << self.bits) - 1);
        &self.keys[number as usize]
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.keys) + self.packed.len()
    }
}

fn word_at(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(*bytes[at..].first_chunk().expect("the bytes end with a spare word"))
}
