//! Which seat a slot belongs to. A block's parent is usually the last block of its own seat.

use std::ops::Range;

/// How many changes in the number of seats are remembered.
const MOST_CHANGES: usize = 16;

/// How many seats a chain has had lately. A slot below [`Self::known_from`] counts as having one seat,
/// so no link may be taken to show that such a slot was skipped.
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

    /// The first slot whose seat is remembered.
    pub fn known_from(&self) -> u64 {
        self.from_slots[MOST_CHANGES - 1]
    }

    /// How many seats the slot's round has.
    pub fn at(&self, slot: u64) -> u64 {
        self.of(slot).count
    }

    /// The slots of this slot's round.
    pub fn round_of(&self, slot: u64) -> Range<u64> {
        let Seat { since, count, number } = self.of(slot);
        (slot - number).max(since)
            ..(slot - number).saturating_add(count).min(self.change_after(slot))
    }

    /// Each seat that has any of these slots, once.
    pub fn among(self, slots: Range<u64>) -> impl Iterator<Item = Seat> {
        let starts =
            std::iter::successors(Some(slots.start), move |&it| Some(self.change_after(it)));
        starts.take_while(move |&start| start < slots.end).flat_map(move |start| {
            let end = start.saturating_add(self.at(start)).min(self.change_after(start));
            (start..end.min(slots.end)).map(move |slot| self.of(slot))
        })
    }

    fn change_after(&self, slot: u64) -> u64 {
        self.from_slots.into_iter().filter(|&from| from > slot).min().unwrap_or(u64::MAX)
    }
}

impl Seat {
    /// The slot from which the chain has had this number of seats.
    pub fn since(self) -> u64 {
        self.since
    }

    /// How far apart its slots are.
    pub fn stride(self) -> u64 {
        self.count
    }

    /// Its own ones of these slots, as if the number of seats did not change again.
    pub fn slots_in(self, slots: Range<u64>) -> impl DoubleEndedIterator<Item = u64> {
        let rounds_before = move |slot: u64| slot.saturating_sub(self.number).div_ceil(self.count);
        (rounds_before(slots.start.max(self.since))..rounds_before(slots.end))
            .map(move |round| round * self.count + self.number)
    }

    /// Whether the seat's earlier blocks may be in these slots. Before the last change, they may be in any.
    pub fn may_have_one_of(self, slots: Range<u64>) -> bool {
        let to_own = (self.count + self.number - slots.start % self.count) % self.count;
        !slots.is_empty() && (slots.start < self.since || to_own < slots.end - slots.start)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn seats_and_rounds_follow_each_change() {
        let seats = Seats::ONE.then(10, 4).then(21, 3);
        for (start, end) in (0..30).flat_map(|start| (start..30).map(move |end| (start, end))) {
            let all = BTreeSet::from_iter((start..end).map(|slot| seats.of(slot)));
            assert_eq!(Vec::from_iter(seats.among(start..end)).len(), all.len());
            assert_eq!(BTreeSet::from_iter(seats.among(start..end)), all);
        }
        assert_eq!(
            [9, 11, 14, 20, 23].map(|it| seats.round_of(it)),
            [9..10, 10..12, 12..16, 20..21, 21..24]
        );
        assert_eq!(Vec::from_iter(seats.of(13).slots_in(0..18)), [13, 17]);
        assert_eq!(seats.among(0..u64::MAX).count(), 8);
    }
}
