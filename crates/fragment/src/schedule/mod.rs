//! Who leads each slot. A schedule may have gaps, and never gives one slot two leaders.

mod file;

use std::path::PathBuf;

use foldhash::HashMap;

use crate::PublicKey;

/// Why a schedule could not be read, written or merged.
#[derive(Debug, thiserror::Error)]
pub enum ScheduleError {
    /// The file can't be used.
    #[error("schedule {}: {cause}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        cause: String,
    },
    /// One slot was given two leaders.
    #[error("slot {slot} has two leaders, {} and {}", leaders[0], leaders[1])]
    TwoLeaders {
        /// The first such slot.
        slot: u64,
        /// The earlier entry and the later one.
        leaders: [PublicKey; 2],
    },
}

/// Consecutive slots.
#[derive(Clone, Copy)]
struct Span {
    first_slot: u64,
    last_slot: u64,
    /// The entry of `first_slot` in [`Schedule::turns`].
    first_turn: usize,
}

/// The leader of each scheduled slot, in 4 bytes a slot.
#[derive(Clone, Default)]
pub struct Schedule {
    /// In order, and disjoint.
    spans: Vec<Span>,
    /// For each slot, an index into `leaders`.
    turns: Vec<u32>,
    leaders: Vec<PublicKey>,
}

impl Schedule {
    /// A schedule of these slots, in any order. If a slot comes twice, its first leader counts.
    pub fn from_leaders(leaders: impl IntoIterator<Item = (u64, PublicKey)>) -> Self {
        let mut builder = Builder::default();
        builder.extend(leaders);
        builder.finish().0
    }

    /// The leader of `slot`, if it is scheduled.
    #[inline]
    pub fn leader(&self, slot: u64) -> Option<&PublicKey> {
        let span = self.spans.get(self.spans.partition_point(|span| span.last_slot < slot))?;
        let turn = span.first_turn + slot.checked_sub(span.first_slot)? as usize;
        Some(&self.leaders[self.turns[turn] as usize])
    }

    /// The slots of both schedules. It fails if they disagree about one.
    pub fn merged(&self, other: &Self) -> Result<Self, ScheduleError> {
        let slots = self.iter().chain(other.iter()).map(|(slot, leader)| (slot, *leader));
        let mut builder = Builder::default();
        builder.schedule.turns.reserve_exact(self.len() + other.len());
        builder.extend(slots);
        builder.finish_strictly()
    }

    /// Every scheduled slot with its leader, in order.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &PublicKey)> {
        self.slots().zip(self.turns.iter().map(|leader| &self.leaders[*leader as usize]))
    }

    /// The number of scheduled slots.
    pub fn len(&self) -> usize {
        self.turns.len()
    }

    /// Whether no slot is scheduled.
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// The lowest scheduled slot.
    pub fn first_slot(&self) -> Option<u64> {
        self.spans.first().map(|span| span.first_slot)
    }

    /// The highest scheduled slot.
    pub fn last_slot(&self) -> Option<u64> {
        self.spans.last().map(|span| span.last_slot)
    }

    /// How many slots are scheduled from `from` on, itself included, before the first gap.
    pub fn slots_left(&self, from: u64) -> u64 {
        let span = self.spans.get(self.spans.partition_point(|span| span.last_slot < from));
        span.filter(|span| span.first_slot <= from).map_or(0, |span| span.last_slot - from + 1)
    }

    fn slots(&self) -> impl Iterator<Item = u64> {
        self.spans.iter().flat_map(|span| span.first_slot..=span.last_slot)
    }

    fn push(&mut self, slot: u64, leader: u32) {
        match self.spans.last_mut() {
            Some(span) if span.last_slot.checked_add(1) == Some(slot) => span.last_slot = slot,
            _ => self.spans.push(Span {
                first_slot: slot,
                last_slot: slot,
                first_turn: self.turns.len(),
            }),
        }
        self.turns.push(leader);
    }
}

impl PartialEq for Schedule {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Schedule {}

impl std::fmt::Debug for Schedule {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "Schedule of {} slots, {:?} to {:?}",
            self.len(),
            self.first_slot(),
            self.last_slot()
        )
    }
}

/// A schedule whose spans are still in the order given.
#[derive(Default)]
struct Builder {
    schedule: Schedule,
    numbers: HashMap<PublicKey, u32>,
}

impl Builder {
    fn extend(&mut self, leaders: impl IntoIterator<Item = (u64, PublicKey)>) {
        for (slot, leader) in leaders {
            let number = self.number(leader);
            self.schedule.push(slot, number);
        }
    }

    fn number(&mut self, leader: PublicKey) -> u32 {
        let leaders = &mut self.schedule.leaders;
        *self.numbers.entry(leader).or_insert_with(|| {
            leaders.push(leader);
            leaders.len() as u32 - 1
        })
    }

    /// Puts the slots in order, keeping the first leader of each, and names the first slot that had two.
    fn finish(self) -> (Schedule, Option<ScheduleError>) {
        let (mut schedule, mut clash) = (self.schedule, None);
        if !schedule.spans.is_sorted_by(|a, b| a.last_slot < b.first_slot) {
            let mut entries: Vec<(u64, u32)> =
                schedule.slots().zip(schedule.turns.iter().copied()).collect();
            entries.sort_by_key(|(slot, _)| *slot);
            entries.dedup_by(|later, kept| {
                if later.0 == kept.0 && later.1 != kept.1 {
                    let leaders = [kept.1, later.1].map(|number| schedule.leaders[number as usize]);
                    clash.get_or_insert(ScheduleError::TwoLeaders { slot: kept.0, leaders });
                }
                later.0 == kept.0
            });
            schedule.spans.clear();
            schedule.turns.clear();
            entries.into_iter().for_each(|(slot, leader)| schedule.push(slot, leader));
        }
        schedule.spans.shrink_to_fit();
        schedule.turns.shrink_to_fit();
        (schedule, clash)
    }

    fn finish_strictly(self) -> Result<Schedule, ScheduleError> {
        let (schedule, clash) = self.finish();
        clash.map_or(Ok(schedule), Err)
    }
}
