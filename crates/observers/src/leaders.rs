//! A schedule in pieces that fit a message, whether it came from files, a host or an RPC.

use std::collections::HashMap;
use std::hash::Hasher;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_fragment::{PublicKey, Schedule};
use twox_hash::XxHash3_64;

/// The most pieces that an upstream offers.
pub const MOST_PIECES: usize = 128;
/// As many as an epoch may have.
const MOST_KEYS: usize = 1 << 14;

/// Scheduled slots without a gap, within one of Solana's epochs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    /// Its first slot.
    pub first_slot: u64,
    /// Its last.
    pub last_slot: u64,
    /// Of its leaders.
    pub digest: u64,
}

impl Piece {
    /// All the pieces of `schedule`, in order. It takes about 5 ms for each epoch.
    pub fn all_of(schedule: &Schedule) -> impl Iterator<Item = Self> {
        let mut next = schedule.first_slot();
        std::iter::from_fn(move || {
            let first = next?;
            let left_in_epoch = Schedule::SLOTS_PER_EPOCH - first % Schedule::SLOTS_PER_EPOCH;
            let last = first + (schedule.slots_left(first).min(left_in_epoch) - 1);
            next = last.checked_add(1).and_then(|from| schedule.since(from).first_slot());
            Self::of(schedule, first..=last)
        })
    }

    /// `None` unless all of `slots` are scheduled.
    pub fn of(schedule: &Schedule, slots: RangeInclusive<u64>) -> Option<Self> {
        let mut digest = XxHash3_64::new();
        for slot in slots.clone() {
            digest.write(&schedule.leader(slot)?.0);
        }
        Some(Self { first_slot: *slots.start(), last_slot: *slots.end(), digest: digest.finish() })
    }

    /// Its slots.
    pub fn slots(&self) -> RangeInclusive<u64> {
        self.first_slot..=self.last_slot
    }

    /// How many slots lie between it and `slot`.
    pub fn distance_to(&self, slot: u64) -> u64 {
        self.first_slot.saturating_sub(slot).max(slot.saturating_sub(self.last_slot))
    }

    pub(crate) fn is_valid(&self) -> bool {
        let others = self.last_slot.checked_sub(self.first_slot);
        others.is_some_and(|it| it < Schedule::SLOTS_PER_EPOCH) && self.last_slot < u64::MAX
    }
}

/// The leaders of one [`Piece`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leaders {
    keys: Vec<[u8; 32]>,
    /// Each leader's index in `keys`, and how many slots in a row it leads.
    turns: Vec<(u16, u8)>,
}

impl Leaders {
    /// `None` if a slot is not scheduled, or there are more leaders than an epoch may have.
    pub fn of(schedule: &Schedule, slots: RangeInclusive<u64>) -> Option<Self> {
        let (mut keys, mut indices, mut turns) =
            (Vec::new(), HashMap::new(), Vec::<(u16, u8)>::new());
        for slot in slots {
            let leader = schedule.leader(slot)?.0;
            match turns.last_mut() {
                Some((index, count)) if *count < u8::MAX && keys[usize::from(*index)] == leader => {
                    *count += 1
                }
                _ => {
                    let index = *indices.entry(leader).or_insert(keys.len());
                    keys.extend((index == keys.len()).then_some(leader));
                    turns.push(((index < MOST_KEYS).then_some(index as u16)?, 1));
                }
            }
        }
        Some(Self { keys, turns })
    }

    /// `None` unless these are the leaders of `piece`.
    pub fn check(self, piece: &Piece) -> Option<Schedule> {
        let slots: u64 = self.turns.iter().map(|it| u64::from(it.1)).sum();
        (piece.is_valid() && slots == piece.last_slot - piece.first_slot + 1).then_some(())?;
        let each_slot =
            |&(index, count): &(u16, u8)| std::iter::repeat_n(index.into(), count.into());
        let leaders = Vec::from_iter(self.turns.iter().flat_map(each_slot));
        let keys = self.keys.into_iter().map(PublicKey).collect();
        let schedule = Schedule::from_indices(piece.first_slot, keys, &leaders)?;
        (Piece::of(&schedule, piece.slots())? == *piece).then_some(schedule)
    }
}
