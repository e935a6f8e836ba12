//! How long a round is, and how many slots it has.

use std::cmp::Ordering;
use std::time::Duration;

use crate::TimingError;

/// More seats divide a round's bytes. So with enough of them, full load is no more than one full block
/// in this many milliseconds.
const SHARED_BLOCK_MS: u64 = 200;

/// The length of a round, and its number of seats. Each seat has one slot in it, which lasts for the whole
/// round. With one seat, a round is just a slot.
///
/// The lesser of two makes more slots in a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotLength {
    round_ms: u16,
    seats: u8,
}

impl SlotLength {
    /// 50 ms, with one seat.
    pub const SHORTEST: Self = Self { round_ms: 50, seats: 1 };
    /// 400 ms, with one seat.
    pub const DEFAULT: Self = Self { round_ms: 400, seats: 1 };
    /// 2 s, with one seat.
    pub const LONGEST: Self = Self { round_ms: 2000, seats: 1 };
    /// No chain has more.
    pub const MOST_SEATS: u64 = 32;

    /// With one seat. Fails if no round may be that long.
    pub fn from_ms(ms: u64) -> Result<Self, TimingError> {
        let nearest = Self::nearest(Duration::from_millis(ms));
        if nearest.ms() == ms { Ok(nearest) } else { Err(TimingError::Length(ms)) }
    }

    /// The length that is closest to `time`, with one seat.
    pub fn nearest(time: Duration) -> Self {
        let time = time.clamp(Self::SHORTEST.duration(), Self::LONGEST.duration());
        Self { round_ms: ((time.as_micros() + 500) / 1000) as u16, seats: 1 }
    }

    /// The same round with so many seats. Fails if no chain may have that many.
    pub fn with_seats(self, seats: u64) -> Result<Self, TimingError> {
        let is_valid = (1..=Self::MOST_SEATS).contains(&seats);
        is_valid.then_some(Self { seats: seats as u8, ..self }).ok_or(TimingError::Seats(seats))
    }

    /// The same seats, in rounds as long as the other's.
    pub const fn with_round_of(self, other: Self) -> Self {
        Self { round_ms: other.round_ms, ..self }
    }

    /// A round's length in milliseconds.
    pub const fn ms(self) -> u64 {
        self.round_ms as u64
    }

    /// A round's length.
    pub const fn duration(self) -> Duration {
        Duration::from_millis(self.ms())
    }

    /// How many slots a round has.
    pub const fn seats(self) -> u64 {
        self.seats as u64
    }

    /// How long the chain takes to make so many slots, on average.
    pub const fn time_of(self, slots: u64) -> Duration {
        Duration::from_millis(self.ms().saturating_mul(slots) / self.seats())
    }

    /// The slots of the whole rounds that fit in `time`.
    pub const fn slots_in(self, time: Duration) -> u64 {
        ((time.as_millis() / self.round_ms as u128) as u64).saturating_mul(self.seats())
    }

    /// The slots of the fewest rounds that last for `time`.
    pub const fn slots_covering(self, time: Duration) -> u64 {
        (time.as_millis().div_ceil(self.round_ms as u128) as u64).saturating_mul(self.seats())
    }

    /// The time in which full load brings the bytes of one full block. With one seat, that is a slot.
    pub fn full_block_time(self) -> Duration {
        Duration::from_millis((self.ms() * self.seats()).min(SHARED_BLOCK_MS).max(self.ms()))
    }

    /// How many full blocks' worth of bytes full load brings in so many slots. With one seat, that is one each.
    pub fn full_blocks_in(self, slots: u64) -> u64 {
        self.time_of(slots).as_millis().div_ceil(self.full_block_time().as_millis()) as u64
    }

    /// Takes a size or a rate that suits full load at the default length, and gives the one for this
    /// length. Longer rounds need no less, since a block may still come all at once.
    pub fn scale(self, at_default: u64) -> u64 {
        let block_ms = self.full_block_time().as_millis() as u64;
        (at_default.saturating_mul(Self::DEFAULT.ms()) / block_ms).max(at_default)
    }

    /// Takes a count of slots of the default length, and gives one that lasts as long, and has no fewer rounds.
    pub fn scale_slots(self, at_default: u64) -> u64 {
        let rounds = (at_default.saturating_mul(Self::DEFAULT.ms()) / self.ms()).max(at_default);
        rounds.saturating_mul(self.seats())
    }
}

impl Default for SlotLength {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl Ord for SlotLength {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.ms() * other.seats(), self.ms()).cmp(&(other.ms() * self.seats(), other.ms()))
    }
}

impl PartialOrd for SlotLength {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
