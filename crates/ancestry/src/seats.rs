//! Which seat a slot belongs to. A block's parent is usually the last block of its own seat.

use std::ops::Range;

/// How many changes in the number of seats are remembered.
const MOST_CHANGES: usize = 4;

/// How many seats a chain has had lately. A slot from before the remembered changes counts as having one seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seats {
    /// The newest change is first.
    from_slots: [u64; MOST_CHANGES],
    counts: [u8; MOST_CHANGES],
}

/// One seat, for as long as the number of seats stays the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Seat {
    /// The slot from which the chain has had `count` seats.
    since: u64,
    count: u64,
    number: u64,
}

impl Default for Seats {
    fn default() -> Self {
        Self::ONE
    }
}

impl Seats {
    /// A chain with one proposer.
    pub const ONE: Self = Self { from_slots: [0; MOST_CHANGES], counts: [1; MOST_CHANGES] };

    /// The same, with `count` seats from a slot on that is after all earlier changes.
    pub fn then(mut self, from_slot: u64, count: u8) -> Self {
        if count != self.counts[0] {
            self.from_slots.rotate_right(1);
            self.counts.rotate_right(1);
            (self.from_slots[0], self.counts[0]) = (from_slot, count.max(1));
        }
        self
    }

    /// The seat that has this slot.
    pub fn of(&self, slot: u64) -> Seat {
        let change = self.from_slots.into_iter().zip(self.counts).find(|it| it.0 <= slot);
        let (since, count) = change.map_or((0, 1), |(since, count)| (since, count.into()));
        Seat { since, count, number: slot % count }
    }

    /// How many seats the slot's round has.
    pub fn at(&self, slot: u64) -> u64 {
        self.of(slot).count
    }
}

impl Seat {
    /// Whether the seat's earlier blocks may be in these slots. Before the last change, they may be in any.
    pub fn may_have_one_of(self, slots: Range<u64>) -> bool {
        let to_own = (self.count + self.number - slots.start % self.count) % self.count;
        !slots.is_empty() && (slots.start < self.since || to_own < slots.end - slots.start)
    }
}
