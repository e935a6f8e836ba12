//! Who leads each slot. A schedule may have gaps, and never gives one slot two leaders.

mod file;
mod table;

use std::mem::take;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use foldhash::HashMap;

use self::table::Table;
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

/// Consecutive slots whose leaders are in one table.
#[derive(Clone)]
struct Span {
    first_slot: u64,
    last_slot: u64,
    table: Arc<Table>,
    /// The entry of `first_slot` in it.
    first_entry: usize,
}

impl Span {
    #[inline]
    fn entry(&self, slot: u64) -> usize {
        self.first_entry + (slot - self.first_slot) as usize
    }

    #[inline]
    fn leader(&self, slot: u64) -> &PublicKey {
        self.table.leader(self.entry(slot))
    }

    fn part(&self, first_slot: u64, last_slot: u64) -> Self {
        Self {
            first_slot,
            last_slot,
            table: self.table.clone(),
            first_entry: self.entry(first_slot),
        }
    }

    /// The slots to which the two give different leaders.
    fn clashes(&self, later: &Self) -> impl DoubleEndedIterator<Item = u64> {
        let first = self.first_slot.max(later.first_slot);
        let is_same =
            Arc::ptr_eq(&self.table, &later.table) && self.entry(first) == later.entry(first);
        let shared = (!is_same).then_some(first..=self.last_slot.min(later.last_slot));
        shared.into_iter().flatten().filter(|&slot| self.leader(slot) != later.leader(slot))
    }

    /// Fails if the two give a slot different leaders.
    fn check_against(&self, later: &Self) -> Result<(), ScheduleError> {
        self.clashes(later).next().map_or(Ok(()), |slot| {
            Err(ScheduleError::TwoLeaders {
                slot,
                leaders: [*self.leader(slot), *later.leader(slot)],
            })
        })
    }
}

/// The leader of each scheduled slot. Schedules that are made from others share their memory.
#[derive(Clone, Default)]
pub struct Schedule {
    /// In order, and disjoint.
    spans: Vec<Span>,
}

impl Schedule {
    /// The length of Solana's epochs, which is the usual length of one file.
    pub const SLOTS_PER_EPOCH: u64 = 432_000;

    /// A schedule of these slots, in any order. If a slot comes twice, its first leader counts.
    pub fn from_leaders(leaders: impl IntoIterator<Item = (u64, PublicKey)>) -> Self {
        let mut builder = Builder::default();
        builder.extend(leaders);
        builder.finish().0
    }

    /// Consecutive slots from `first_slot` on, each with its leader's index in `keys`.
    /// `None` if there is no slot, or if an index or a slot is out of range.
    pub fn from_indices(first_slot: u64, keys: Vec<PublicKey>, leaders: &[u32]) -> Option<Self> {
        let highest = leaders.iter().copied().max()?;
        let last_slot = first_slot.checked_add(leaders.len() as u64 - 1)?;
        let table = ((highest as usize) < keys.len()).then(|| Table::new(keys, leaders))?.into();
        Some(Self { spans: vec![Span { first_slot, last_slot, table, first_entry: 0 }] })
    }

    /// The leader of `slot`, if it is scheduled.
    #[inline]
    pub fn leader(&self, slot: u64) -> Option<&PublicKey> {
        let span = self.spans_from(slot).first()?;
        (span.first_slot <= slot).then(|| span.leader(slot))
    }

    /// The slots of both schedules. It fails if they disagree about one.
    pub fn merged(&self, other: &Self) -> Result<Self, ScheduleError> {
        self.join(other, Span::check_against)
    }

    /// The slots of both schedules. Where they disagree, `other` counts.
    pub fn corrected_by(&self, other: &Self) -> Self {
        let Ok(joined) = self.join(other, |_, _| Ok::<_, std::convert::Infallible>(()));
        joined
    }

    /// The slots that `other` lacks.
    pub fn without(&self, other: &Self) -> Self {
        let mut rest = self.corrected_by(other);
        rest.spans.retain(|span| other.leader(span.first_slot).is_none());
        rest
    }

    /// The highest slot that has another leader in `other`.
    pub fn last_change_in(&self, other: &Self) -> Option<u64> {
        let changes = self.spans.iter().flat_map(|own| {
            let from_here = other.spans_from(own.first_slot).iter();
            let met = from_here.take_while(|later| later.first_slot <= own.last_slot);
            met.filter_map(|later| own.clashes(later).next_back())
        });
        changes.max()
    }

    fn join<E>(
        &self,
        other: &Self,
        check: impl Fn(&Span, &Span) -> Result<(), E>,
    ) -> Result<Self, E> {
        // Where they overlap, `other` is kept, so a file that was read again replaces its old copy.
        let mut spans = other.spans.clone();
        for own in &self.spans {
            let mut rest = Some(own.first_slot);
            let from_here = other.spans_from(own.first_slot).iter();
            for later in from_here.take_while(|later| later.first_slot <= own.last_slot) {
                check(own, later)?;
                let before = rest.filter(|&first| first < later.first_slot);
                spans.extend(before.map(|first| own.part(first, later.first_slot - 1)));
                rest = later.last_slot.checked_add(1);
            }
            let rest = rest.filter(|&first| first <= own.last_slot);
            spans.extend(rest.map(|first| own.part(first, own.last_slot)));
        }
        spans.sort_by_key(|span| span.first_slot);
        Ok(Self { spans })
    }

    /// The slots from `first` on.
    pub fn since(&self, first: u64) -> Self {
        let rest = |span: &Span| span.part(span.first_slot.max(first), span.last_slot);
        Self { spans: self.spans_from(first).iter().map(rest).collect() }
    }

    /// Every scheduled slot with its leader, in order.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &PublicKey)> {
        self.spans.iter().flat_map(|span| {
            (span.first_slot..=span.last_slot).map(|slot| (slot, span.leader(slot)))
        })
    }

    /// The scheduled slots in order, as runs that may touch.
    pub fn runs(&self) -> impl Iterator<Item = std::ops::Range<u64>> {
        self.spans.iter().map(|span| span.first_slot..span.last_slot.saturating_add(1))
    }

    /// The number of scheduled slots.
    pub fn len(&self) -> usize {
        self.spans.iter().map(|span| (span.last_slot - span.first_slot) as usize + 1).sum()
    }

    /// Whether no slot is scheduled.
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        let tables = self.spans.iter().map(|span| (Arc::as_ptr(&span.table), span.table.bytes()));
        tables.collect::<HashMap<_, _>>().values().sum::<usize>() + size_of_val(&*self.spans)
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
        let mut left = 0;
        for span in self.spans_from(from) {
            if span.first_slot > from + left {
                break;
            }
            left = span.last_slot - from + 1;
        }
        left
    }

    /// The spans that have `slot` or later ones.
    #[inline]
    fn spans_from(&self, slot: u64) -> &[Span] {
        &self.spans[self.spans.partition_point(|span| span.last_slot < slot)..]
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

/// Slots and their leaders, in the order given.
#[derive(Default)]
struct Builder {
    slots: Vec<RangeInclusive<u64>>,
    /// For each of those slots, an index into `keys`.
    leaders: Vec<u32>,
    keys: Vec<PublicKey>,
    numbers: HashMap<PublicKey, u32>,
}

impl Builder {
    fn extend(&mut self, leaders: impl IntoIterator<Item = (u64, PublicKey)>) {
        for (slot, leader) in leaders {
            let number = self.number(leader);
            self.push(slot, number);
        }
    }

    fn number(&mut self, leader: PublicKey) -> u32 {
        *self.numbers.entry(leader).or_insert_with(|| {
            self.keys.push(leader);
            self.keys.len() as u32 - 1
        })
    }

    fn push(&mut self, slot: u64, leader: u32) {
        match self.slots.last_mut() {
            Some(last) if last.end().checked_add(1) == Some(slot) => *last = *last.start()..=slot,
            _ => self.slots.push(slot..=slot),
        }
        self.leaders.push(leader);
    }

    /// Puts the slots in order, keeping the first leader of each, and names the first slot that had two.
    fn finish(mut self) -> (Schedule, Option<ScheduleError>) {
        let mut clash = None;
        if !self.slots.is_sorted_by(|a, b| a.end() < b.start()) {
            let mut entries = Vec::with_capacity(self.leaders.len());
            entries
                .extend(take(&mut self.slots).into_iter().flatten().zip(take(&mut self.leaders)));
            entries.sort_by_key(|(slot, _)| *slot);
            entries.dedup_by(|later, kept| {
                if later.0 == kept.0 && later.1 != kept.1 {
                    let leaders = [kept.1, later.1].map(|number| self.keys[number as usize]);
                    clash.get_or_insert(ScheduleError::TwoLeaders { slot: kept.0, leaders });
                }
                later.0 == kept.0
            });
            entries.into_iter().for_each(|(slot, leader)| self.push(slot, leader));
        }
        let (table, mut entries) = (Arc::new(Table::new(self.keys, &self.leaders)), 0);
        let span = |slots: &RangeInclusive<u64>| {
            let (first_slot, last_slot, first_entry) = (*slots.start(), *slots.end(), entries);
            entries += (last_slot - first_slot) as usize + 1;
            Span { first_slot, last_slot, table: table.clone(), first_entry }
        };
        (Schedule { spans: self.slots.iter().map(span).collect() }, clash)
    }

    fn finish_strictly(self) -> Result<Schedule, ScheduleError> {
        let (schedule, clash) = self.finish();
        clash.map_or(Ok(schedule), Err)
    }
}
