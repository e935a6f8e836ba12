//! How long slots are, and so when each one starts.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

/// The length of one slot: whole milliseconds, from [`Self::SHORTEST`] to [`Self::LONGEST`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SlotLength(u16);

impl SlotLength {
    /// 100 ms.
    pub const SHORTEST: Self = Self(100);
    /// 400 ms.
    pub const DEFAULT: Self = Self(400);
    /// 2 s.
    pub const LONGEST: Self = Self(2000);

    /// Fails if no slot may be that long.
    pub fn from_ms(ms: u64) -> Result<Self, TimingError> {
        let nearest = Self::nearest(Duration::from_millis(ms));
        if nearest.ms() == ms { Ok(nearest) } else { Err(TimingError::Length(ms)) }
    }

    /// The length that is closest to `time`.
    pub fn nearest(time: Duration) -> Self {
        let time = time.clamp(Self::SHORTEST.duration(), Self::LONGEST.duration());
        Self(((time.as_micros() + 500) / 1000) as u16)
    }

    /// In milliseconds.
    pub const fn ms(self) -> u64 {
        self.0 as u64
    }

    /// As a time.
    pub const fn duration(self) -> Duration {
        Duration::from_millis(self.ms())
    }

    /// How long so many slots take.
    pub const fn time_of(self, slots: u64) -> Duration {
        Duration::from_millis(self.ms().saturating_mul(slots))
    }

    /// How many whole slots fit in `time`.
    pub const fn slots_in(self, time: Duration) -> u64 {
        (time.as_millis() / self.0 as u128) as u64
    }

    /// The fewest slots that last for `time`.
    pub const fn slots_covering(self, time: Duration) -> u64 {
        time.as_millis().div_ceil(self.0 as u128) as u64
    }

    /// Takes a size or a rate that suits full blocks in slots of the default length, and gives the one for
    /// this length. Longer slots need no less, since a block may still come all at once.
    pub fn scale(self, at_default: u64) -> u64 {
        (at_default.saturating_mul(Self::DEFAULT.ms()) / self.ms()).max(at_default)
    }
}

impl Default for SlotLength {
    fn default() -> Self {
        Self::DEFAULT
    }
}

/// The length that slots have from one slot on. Its text is `200@5000`, or just `200` from slot 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SlotChange {
    /// The first slot that has this length.
    pub from_slot: u64,
    /// The new length.
    pub length: SlotLength,
}

impl FromStr for SlotChange {
    type Err = TimingError;

    fn from_str(text: &str) -> Result<Self, TimingError> {
        let (ms, slot) = text.split_once('@').unwrap_or((text, "0"));
        let number = |part: &str| part.trim().parse().map_err(|_| TimingError::Syntax);
        Ok(Self { from_slot: number(slot)?, length: SlotLength::from_ms(number(ms)?)? })
    }
}

impl fmt::Display for SlotChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.from_slot {
            0 => write!(f, "{}", self.length.ms()),
            slot => write!(f, "{}@{slot}", self.length.ms()),
        }
    }
}

/// Why slot lengths were refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TimingError {
    /// The text is not that of a [`SlotChange`].
    #[error("must be milliseconds, such as 400, or a change from a slot on, such as 200@5000")]
    Syntax,
    /// Holds the milliseconds.
    #[error("must be from 100 to 2000 ms, not {0}")]
    Length(u64),
    /// Holds the slot.
    #[error("gives slot {0} two lengths; write a change as MS@SLOT, once for each slot")]
    TwoLengths(u64),
}

/// The length of every slot of a chain. By default, all have [`SlotLength::DEFAULT`].
///
/// Results that are too large for their type are its greatest value, since a host may name any slot.
#[derive(Clone, Debug, Eq)]
pub struct SlotTiming {
    /// In order, from slot 0. Neighbours differ in length.
    changes: Vec<SlotChange>,
    /// The changes that were given but keep the length.
    restated: Vec<SlotChange>,
}

impl PartialEq for SlotTiming {
    fn eq(&self, other: &Self) -> bool {
        self.changes == other.changes
    }
}

impl Default for SlotTiming {
    fn default() -> Self {
        SlotLength::DEFAULT.into()
    }
}

impl From<SlotLength> for SlotTiming {
    fn from(length: SlotLength) -> Self {
        Self { changes: vec![SlotChange { from_slot: 0, length }], restated: Vec::new() }
    }
}

impl SlotTiming {
    /// Takes changes in any order. Slots before the first have the default length.
    pub fn new(changes: impl IntoIterator<Item = SlotChange>) -> Result<Self, TimingError> {
        let mut by_slot = BTreeMap::new();
        for change in changes {
            if *by_slot.entry(change.from_slot).or_insert(change) != change {
                return Err(TimingError::TwoLengths(change.from_slot));
            }
        }
        by_slot.entry(0).or_default();
        let mut changes = Vec::from_iter(by_slot.into_values());
        let restated = changes.windows(2).filter(|pair| pair[0].length == pair[1].length);
        let restated = restated.map(|pair| pair[1]).collect();
        changes.dedup_by_key(|change| change.length);
        Ok(Self { changes, restated })
    }

    /// The changes that were given but keep the length. They still overrule a lesser source's at their slots.
    pub fn restated(&self) -> &[SlotChange] {
        &self.restated
    }

    /// The length of slot 0, and then each change in order.
    pub fn changes(&self) -> &[SlotChange] {
        &self.changes
    }

    /// How long `slot` is.
    pub fn length_at(&self, slot: u64) -> SlotLength {
        self.changes[self.place_of(slot)].length
    }

    /// The length of the shortest slots.
    pub fn shortest(&self) -> SlotLength {
        self.changes.iter().map(|change| change.length).min().unwrap_or_default()
    }

    /// The same, but with this length from the last change at or before `slot` up to the next change.
    pub fn with_length_at(&self, slot: u64, length: SlotLength) -> Self {
        let mut changes = self.changes.clone();
        changes[self.place_of(slot)].length = length;
        changes.dedup_by_key(|change| change.length);
        Self { changes, restated: Vec::new() }
    }

    /// How long after genesis `slot` starts.
    pub fn start_of(&self, slot: u64) -> Duration {
        self.time_between(0, slot)
    }

    /// The slot that is current this long after genesis.
    pub fn slot_at(&self, since_genesis: Duration) -> u64 {
        self.slot_after(0, since_genesis)
    }

    /// The time from the start of one slot to that of another. It is zero unless `to` is later.
    pub fn time_between(&self, from: u64, to: u64) -> Duration {
        let ms = self.start_ms(to).saturating_sub(self.start_ms(from));
        Duration::from_millis(ms.try_into().unwrap_or(u64::MAX))
    }

    /// The slot that is current `time` after `slot` starts.
    pub fn slot_after(&self, slot: u64, time: Duration) -> u64 {
        self.slot_at_ms(self.start_ms(slot) + time.as_millis())
    }

    /// The slot that was current `time` before `slot` starts, or else slot 0.
    pub fn slot_before(&self, slot: u64, time: Duration) -> u64 {
        self.slot_at_ms(self.start_ms(slot).saturating_sub(time.as_millis()))
    }

    /// The fewest slots from `first` on that last for `time`.
    pub fn slots_covering(&self, first: u64, time: Duration) -> u64 {
        let last_moment = time.checked_sub(Duration::from_millis(1));
        last_moment.map_or(0, |time| (self.slot_after(first, time) - first).saturating_add(1))
    }

    fn place_of(&self, slot: u64) -> usize {
        self.changes.partition_point(|change| change.from_slot <= slot) - 1
    }

    /// Each change, with the milliseconds from genesis to its first slot.
    fn starts_ms(&self) -> impl Iterator<Item = (SlotChange, u128)> {
        self.changes.iter().scan((self.changes[0], 0), |last, &change| {
            *last = (change, last.1 + ms_until(last.0, change.from_slot));
            Some(*last)
        })
    }

    fn start_ms(&self, slot: u64) -> u128 {
        let (change, start) = self.starts_ms().nth(self.place_of(slot)).unwrap_or_default();
        start + ms_until(change, slot)
    }

    fn slot_at_ms(&self, ms: u128) -> u64 {
        let begun = self.starts_ms().take_while(|&(_, start)| start <= ms);
        let (change, start) = begun.last().unwrap_or_default();
        let slots = (ms - start) / u128::from(change.length.ms());
        change.from_slot.saturating_add(slots.try_into().unwrap_or(u64::MAX))
    }
}

/// The milliseconds from a change to the start of `slot`, if no other change lies between.
fn ms_until(change: SlotChange, slot: u64) -> u128 {
    u128::from(slot - change.from_slot) * u128::from(change.length.ms())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn timing(text: &str) -> Result<SlotTiming, TimingError> {
        SlotTiming::new(text.split(' ').map(str::parse).collect::<Result<Vec<_>, _>>()?)
    }

    #[test]
    fn each_slot_starts_where_the_last_one_ends() {
        let (timing, ms) = (timing("2000@30 100@10 333@31").unwrap(), Duration::from_millis);
        let lengths = [[400; 10], [100; 10], [100; 10]].into_iter().flatten();
        let mut start = Duration::ZERO;
        for (slot, length) in (0..).zip(lengths.chain([2000]).chain([333; 10])) {
            assert_eq!((timing.start_of(slot), timing.length_at(slot).ms()), (start, length));
            assert_eq!([start, start + ms(length - 1)].map(|at| timing.slot_at(at)), [slot; 2]);
            assert_eq!([1, length].map(|time| timing.slot_before(slot + 1, ms(time))), [slot; 2]);
            let counts = [0, length, length + 1].map(|time| timing.slots_covering(slot, ms(time)));
            assert_eq!(counts, [0, 1, 2]);
            start += ms(length);
        }
    }

    #[test]
    fn the_last_slots_overflow_nothing() {
        let (timing, minute) = (timing("2000").unwrap(), Duration::from_secs(60));
        assert_eq!(timing.slot_before(u64::MAX, minute), u64::MAX - 30);
        assert_eq!(timing.slot_after(u64::MAX - 1, Duration::MAX), u64::MAX);
        assert_eq!(timing.time_between(u64::MAX - 30, u64::MAX), minute);
    }

    #[test]
    fn bad_lengths_are_refused() {
        assert_eq!(timing("99"), Err(TimingError::Length(99)));
        assert_eq!(timing("65936@5"), Err(TimingError::Length(65_936)));
        assert_eq!(timing("400 200"), Err(TimingError::TwoLengths(0)));
        for text in ["", "200@", "@5", "0.4", "200@-1", "200@5@6"] {
            assert_eq!(timing(text), Err(TimingError::Syntax), "{text}");
        }
        assert_eq!(timing("400 400@7 400"), Ok(SlotTiming::default()));
    }
}
