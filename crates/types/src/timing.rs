//! How long a chain's rounds are and how many seats they have, and so when each slot starts.
//!
//! With N seats, round r has the slots from r × N to r × N + N − 1, and they all start together.
//! A round that a change cuts in two counts as two rounds, each with a part of the slots.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use keelway_ancestry::Seats;

use crate::SlotLength;

/// The length that slots have from one slot on. Its text is `200@5000`, or just `200` from slot 0.
/// With 16 seats it is `200x16@5000`.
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
        let (length, slot) = text.split_once('@').unwrap_or((text, "0"));
        let (ms, seats) = length.split_once('x').unwrap_or((length, "1"));
        let number = |part: &str| part.trim().parse().map_err(|_| TimingError::Syntax);
        let length = SlotLength::from_ms(number(ms)?)?.with_seats(number(seats)?)?;
        Ok(Self { from_slot: number(slot)?, length })
    }
}

impl fmt::Display for SlotChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.length.ms())?;
        if self.length.seats() > 1 {
            write!(f, "x{}", self.length.seats())?;
        }
        if self.from_slot > 0 { write!(f, "@{}", self.from_slot) } else { Ok(()) }
    }
}

/// The number of seats from one slot on. Its text is `16@5000`, or just `16` from slot 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SeatChange {
    /// The first slot for which it holds.
    pub from_slot: u64,
    /// From 1 to [`SlotLength::MOST_SEATS`].
    pub seats: u64,
}

impl Default for SeatChange {
    fn default() -> Self {
        Self { from_slot: 0, seats: 1 }
    }
}

impl FromStr for SeatChange {
    type Err = TimingError;

    fn from_str(text: &str) -> Result<Self, TimingError> {
        let (seats, slot) = text.split_once('@').unwrap_or((text, "0"));
        let number = |part: &str| part.trim().parse().map_err(|_| TimingError::SeatSyntax);
        let seats = SlotLength::DEFAULT.with_seats(number(seats)?)?.seats();
        Ok(Self { from_slot: number(slot)?, seats })
    }
}

impl fmt::Display for SeatChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.from_slot {
            0 => write!(f, "{}", self.seats),
            slot => write!(f, "{}@{slot}", self.seats),
        }
    }
}

/// Why slot lengths or seats were refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TimingError {
    /// The text is not that of a [`SlotChange`].
    #[error("must be milliseconds, such as 400, or a change from a slot on, such as 200@5000")]
    Syntax,
    /// Holds the milliseconds.
    #[error("must be from 50 to 2000 ms, not {0}")]
    Length(u64),
    /// Holds the slot.
    #[error("gives slot {0} two lengths; write a change as MS@SLOT, once for each slot")]
    TwoLengths(u64),
    /// The text is not that of a [`SeatChange`].
    #[error("must be a number, such as 16, or a change from a slot on, such as 16@5000")]
    SeatSyntax,
    /// Holds the number.
    #[error("must be from 1 to 32, not {0}")]
    Seats(u64),
    /// Holds the slot.
    #[error("gives slot {0} two numbers; write a change as N@SLOT, once for each slot")]
    TwoSeatCounts(u64),
}

/// One of the two numbers in a [`SlotLength`]. Each can be changed without naming the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parameter {
    /// A round's length.
    SlotMs,
    /// The number of seats.
    Proposers,
}

impl Parameter {
    /// In the order of their values as indices.
    pub const ALL: [Self; 2] = [Self::SlotMs, Self::Proposers];

    /// As the API spells it.
    pub fn name(self) -> &'static str {
        ["slot_ms", "proposers"][self as usize]
    }

    /// Its value in `length`.
    pub fn of(self, length: SlotLength) -> u64 {
        [length.ms(), length.seats()][self as usize]
    }

    /// `length` with this value for it. Fails if no chain may have that value.
    pub fn set(self, length: SlotLength, value: u64) -> Result<SlotLength, TimingError> {
        match self {
            Self::SlotMs => Ok(length.with_round_of(SlotLength::from_ms(value)?)),
            Self::Proposers => length.with_seats(value),
        }
    }
}

/// The values of one [`Parameter`], each by the slot from which it holds.
pub type Steps = BTreeMap<u64, u64>;

/// The length of every slot of a chain. By default, all have [`SlotLength::DEFAULT`].
///
/// Results that are too large for their type are its greatest value, since a host may name any slot.
#[derive(Clone, Debug, Eq)]
pub struct SlotTiming {
    /// In order, from slot 0. Neighbours differ in length or seats.
    changes: Vec<SlotChange>,
    /// By [`Parameter`].
    stated: [Steps; 2],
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
        let stated = Parameter::ALL.map(|it| Steps::from([(0, it.of(length))]));
        Self { changes: vec![SlotChange { from_slot: 0, length }], stated }
    }
}

impl SlotTiming {
    /// Takes changes in any order. Slots before the first have the default length.
    pub fn new(changes: impl IntoIterator<Item = SlotChange>) -> Result<Self, TimingError> {
        let mut by_slot = BTreeMap::new();
        for SlotChange { from_slot, length } in changes {
            if *by_slot.entry(from_slot).or_insert(length) != length {
                return Err(TimingError::TwoLengths(from_slot));
            }
        }
        let all = |it: Parameter| by_slot.iter().map(move |(&slot, &length)| (slot, it.of(length)));
        // A change that keeps the seats says nothing of them.
        let mut seats = Vec::from_iter([(0, 1)].into_iter().chain(all(Parameter::Proposers)));
        seats.dedup_by_key(|&mut (_, seats)| seats);
        Self::from_steps([all(Parameter::SlotMs).collect(), seats.into_iter().collect()])
    }

    /// Takes the steps of each [`Parameter`]. Before its first step, each has its default.
    pub fn from_steps(mut stated: [Steps; 2]) -> Result<Self, TimingError> {
        let mut steps = Vec::new();
        for (parameter, own) in Parameter::ALL.into_iter().zip(&mut stated) {
            own.entry(0).or_insert(parameter.of(SlotLength::DEFAULT));
            steps.extend(own.iter().map(|(&slot, &value)| (slot, parameter, value)));
        }
        steps.sort_by_key(|&(slot, ..)| slot);
        let (mut changes, mut length) = (Vec::new(), SlotLength::DEFAULT);
        for at_slot in steps.chunk_by(|a, b| a.0 == b.0) {
            length = at_slot.iter().try_fold(length, |sum, &(_, it, value)| it.set(sum, value))?;
            changes.push(SlotChange { from_slot: at_slot[0].0, length });
        }
        changes.dedup_by_key(|change| change.length);
        Ok(Self { changes, stated })
    }

    /// The same rounds with these seats, which may come in any order.
    pub fn with_seats(
        self,
        changes: impl IntoIterator<Item = SeatChange>,
    ) -> Result<Self, TimingError> {
        let ([slot_ms, _], mut by_slot) = (self.stated, Steps::new());
        for SeatChange { from_slot, seats } in changes {
            if *by_slot.entry(from_slot).or_insert(seats) != seats {
                return Err(TimingError::TwoSeatCounts(from_slot));
            }
        }
        Self::from_steps([slot_ms, by_slot])
    }

    /// The steps that were given, from slot 0. One that keeps the value still overrules a lesser source's
    /// at its slot.
    pub fn stated(&self, parameter: Parameter) -> &Steps {
        &self.stated[parameter as usize]
    }

    /// The value at slot 0, and each step that changes it.
    pub fn steps(&self, parameter: Parameter) -> Steps {
        let mut steps = Vec::from_iter(self.stated(parameter).clone());
        steps.dedup_by_key(|&mut (_, value)| value);
        steps.into_iter().collect()
    }

    /// The length of slot 0, and then each change in order.
    pub fn changes(&self) -> &[SlotChange] {
        &self.changes
    }

    /// How long `slot` is.
    pub fn length_at(&self, slot: u64) -> SlotLength {
        self.changes[self.place_of(slot)].length
    }

    /// The seats of the slots up to `last`.
    pub fn seats_until(&self, last: u64) -> Seats {
        let begun = self.changes[..=self.place_of(last)].iter();
        begun.fold(Seats::ONE, |seats, it| seats.then(it.from_slot, it.length.seats() as u8))
    }

    /// The length that makes the most slots in a second.
    pub fn shortest(&self) -> SlotLength {
        self.changes.iter().map(|change| change.length).min().unwrap_or_default()
    }

    /// The length at which full load brings the most bytes in a second.
    pub fn busiest(&self) -> SlotLength {
        let lengths = self.changes.iter().map(|change| change.length);
        lengths.min_by_key(|length| length.full_block_time()).unwrap_or_default()
    }

    /// The same, but with rounds as long as `length`'s from the last change at or before `slot` up to the next.
    pub fn with_length_at(&self, slot: u64, length: SlotLength) -> Self {
        let mut changes = self.changes.clone();
        let own = &mut changes[self.place_of(slot)].length;
        *own = own.with_round_of(length);
        Self::new(changes).expect("it has each slot once")
    }

    /// How long after genesis `slot` starts.
    pub fn start_of(&self, slot: u64) -> Duration {
        self.time_between(0, slot)
    }

    /// The first slot of the round that is current this long after genesis.
    pub fn slot_at(&self, since_genesis: Duration) -> u64 {
        self.slot_after(0, since_genesis)
    }

    /// The time from the start of one slot to that of another. It is zero unless `to` is later.
    pub fn time_between(&self, from: u64, to: u64) -> Duration {
        let ms = self.start_ms(to).saturating_sub(self.start_ms(from));
        Duration::from_millis(ms.try_into().unwrap_or(u64::MAX))
    }

    /// The first slot, from `slot` on, that is current `time` after `slot` starts.
    pub fn slot_after(&self, slot: u64, time: Duration) -> u64 {
        self.slot_at_ms(self.start_ms(slot) + time.as_millis()).max(slot)
    }

    /// The first slot that was current `time` before `slot` starts, or else slot 0.
    pub fn slot_before(&self, slot: u64, time: Duration) -> u64 {
        self.slot_at_ms(self.start_ms(slot).saturating_sub(time.as_millis()))
    }

    /// The slots from `first` to the end of the fewest rounds that last for `time`.
    pub fn slots_covering(&self, first: u64, time: Duration) -> u64 {
        let last_moment = time.checked_sub(Duration::from_millis(1));
        let last = last_moment.map(|time| self.last_of_round(self.slot_after(first, time)));
        last.map_or(0, |last| (last - first).saturating_add(1))
    }

    /// The last slot that starts together with `slot`.
    pub fn last_of_round(&self, slot: u64) -> u64 {
        let (seats, next) = (self.length_at(slot).seats(), self.place_of(slot) + 1);
        let before_change = self.changes.get(next).map_or(u64::MAX, |it| it.from_slot - 1);
        slot.saturating_add(seats - 1 - slot % seats).min(before_change)
    }

    fn place_of(&self, slot: u64) -> usize {
        self.changes.partition_point(|change| change.from_slot <= slot) - 1
    }

    /// Each change, with the milliseconds from genesis to its first slot.
    fn starts_ms(&self) -> impl Iterator<Item = (SlotChange, u128)> {
        let mut last = (self.changes[0], 0);
        std::iter::once(last).chain(self.changes[1..].iter().map(move |&change| {
            let last_round = ms_until(last.0, change.from_slot - 1);
            last = (change, last.1 + last_round + u128::from(last.0.length.ms()));
            last
        }))
    }

    fn start_ms(&self, slot: u64) -> u128 {
        let (change, start) = self.starts_ms().nth(self.place_of(slot)).unwrap_or_default();
        start + ms_until(change, slot)
    }

    fn slot_at_ms(&self, ms: u128) -> u64 {
        let begun = self.starts_ms().take_while(|&(_, start)| start <= ms);
        let (SlotChange { from_slot, length }, start) = begun.last().unwrap_or_default();
        let round = u128::from(from_slot / length.seats()) + (ms - start) / u128::from(length.ms());
        from_slot.max((round * u128::from(length.seats())).try_into().unwrap_or(u64::MAX))
    }
}

/// The milliseconds from a change to the start of `slot`, if no other change lies between.
fn ms_until(SlotChange { from_slot, length }: SlotChange, slot: u64) -> u128 {
    u128::from(slot / length.seats() - from_slot / length.seats()) * u128::from(length.ms())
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
    fn the_slots_of_a_round_start_together_even_where_a_change_cuts_it() {
        let (timing, ms) = (timing("200 50x4@2 100x3@10 400@15").unwrap(), Duration::from_millis);
        let rounds = [0..1, 1..2, 2..4, 4..8, 8..10, 10..12, 12..15, 15..16];
        let mut start = Duration::ZERO;
        for (slots, length) in rounds.into_iter().zip([200, 200, 50, 50, 50, 100, 100, 400]) {
            let moments = [start, start + ms(length - 1)];
            assert_eq!(moments.map(|at| timing.slot_at(at)), [slots.start; 2]);
            for slot in slots.clone() {
                assert_eq!((timing.start_of(slot), timing.slot_after(slot, ms(1))), (start, slot));
                assert_eq!(timing.slot_after(slot, ms(length)), slots.end);
                assert_eq!(timing.slots_covering(slot, ms(length)), slots.end - slot);
            }
            start += ms(length);
        }
    }

    #[test]
    fn a_change_of_seats_keeps_the_round_and_a_change_of_the_round_keeps_the_seats() {
        let seats = ["16@32", "2@96"].map(|it| it.parse().unwrap());
        let both = timing("200 50@64").unwrap().with_seats(seats).unwrap();
        let text = Vec::from_iter(both.changes().iter().map(SlotChange::to_string)).join(" ");
        assert_eq!(text, "200 200x16@32 50x16@64 50x2@96");
        assert_eq!(timing(&text).unwrap(), both);
        assert_eq!(both.steps(Parameter::SlotMs), [(0, 200), (64, 50)].into());
        assert_eq!(
            ["0", "33"].map(str::parse::<SeatChange>),
            [0, 33].map(TimingError::Seats).map(Err)
        );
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
        assert_eq!(timing("49"), Err(TimingError::Length(49)));
        assert_eq!(timing("65936@5"), Err(TimingError::Length(65_936)));
        assert_eq!(timing("400 200"), Err(TimingError::TwoLengths(0)));
        for text in ["", "200@", "@5", "0.4", "200@-1", "200@5@6"] {
            assert_eq!(timing(text), Err(TimingError::Syntax), "{text}");
        }
        assert_eq!(timing("400 400@7 400"), Ok(SlotTiming::default()));
    }
}
