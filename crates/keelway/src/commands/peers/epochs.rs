//! Where a chain's epochs begin. Neither Solana's stakes nor a peer list says so.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::num::NonZero;
use std::str::FromStr;

use keelway_fragment::Schedule;

/// Epochs of one length.
#[derive(Clone, Copy)]
pub struct Epochs {
    pub slots: u64,
    /// The first slot of any one of them.
    first_slot: u64,
}

impl Epochs {
    const FROM_GENESIS: Self = Self { slots: Schedule::SLOTS_PER_EPOCH, first_slot: 0 };
    /// A chain that warms up begins with an epoch of 32 slots, and doubles that up to 262,144.
    const AFTER_WARM_UP: Self = Self { first_slot: 524_256, ..Self::FROM_GENESIS };

    /// Solana's usual epochs, if the import at `slot` or an earlier one is at the start of one.
    /// Three `imports` at equal shorter steps show that this is by chance, on a chain with short epochs.
    pub fn shown_by(imports: &BTreeSet<u64>, slot: u64) -> Option<Self> {
        let all = Vec::from_iter(imports.iter().copied());
        let are_short = |it: &[u64]| {
            it[1] - it[0] == it[2] - it[1] && it[1] - it[0] < Schedule::SLOTS_PER_EPOCH
        };
        if all.windows(3).any(are_short) {
            return None;
        }
        let known = BTreeSet::from_iter(all.into_iter().chain([slot]));
        let count = |epochs: Self| known.iter().filter(|it| epochs.begin_at(**it)).count();
        let epochs = match count(Self::FROM_GENESIS).cmp(&count(Self::AFTER_WARM_UP)) {
            Ordering::Greater => Self::FROM_GENESIS,
            Ordering::Less => Self::AFTER_WARM_UP,
            Ordering::Equal => return None,
        };
        known.range(..=slot).any(|it| epochs.begin_at(*it)).then_some(epochs)
    }

    fn begin_at(self, slot: u64) -> bool {
        slot >= self.first_slot.max(1) && self.place_of(slot) == 0
    }

    /// The first slot of the epoch after that of `slot`.
    pub fn end_of(self, slot: u64) -> u64 {
        slot.saturating_add(self.slots - self.place_of(slot))
    }

    fn place_of(self, slot: u64) -> u64 {
        (i128::from(slot) - i128::from(self.first_slot)).rem_euclid(self.slots.into()) as u64
    }
}

impl FromStr for Epochs {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let epochs = text.split_once('@').and_then(|(slots, first_slot)| {
            let slots = slots.parse::<NonZero<u64>>().ok()?.get();
            Some(Self { slots, first_slot: first_slot.parse().ok()? })
        });
        epochs.ok_or("give an epoch's length and its first slot, as in 432000@864000")
    }
}
