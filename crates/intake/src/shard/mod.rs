//! The sets themselves, in shards that each have a lock.
//!
//! A set's key picks its shard, so two versions of a set always meet, and none is recovered twice. A shard
//! knows nothing of the node's memory or time. It goes by the [`Gate`] that the owner gave a batch, and lists
//! what it has done in [`Changes`], which the owner gathers into its accounts and queues.

mod changes;
mod collect;
mod incomplete;
mod shortcut;
mod timers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use foldhash::HashMap;
use keelway_fragment::{Paged, PartialSet, SetKey, Shape};
use keelway_kernels::prefetch_value;
use keelway_types::{MAX_SETS_PER_SLOT, Report, SetTable, Tag};

pub(crate) use self::changes::{Changes, Evidence, Offered, Recoverable, SlotChange, Summary};
pub(crate) use self::collect::{Effect, Filing, Gate, Opening, Rebuilt, Standing};
pub(crate) use self::incomplete::{Age, INCOMPLETE_OVERHEAD_BYTES, Incomplete, Keep};
pub(crate) use self::shortcut::Shortcut;
use self::timers::QuietTimers;
use crate::lock::{Mutex, MutexGuard, lock};
use crate::owner::Landmark;

/// Each further shard costs a large batch a few more turns at a lock.
pub(crate) const SHARDS: usize = 8;

/// Each opening may end in a drop, which is logged. Past this, only repair opens a slot's sets.
pub(crate) const MOST_OPENINGS: usize = 2 * MAX_SETS_PER_SLOT;

/// The hash has no key, so a replay always does the same. A sender who aims at one shard could as well aim at one set.
pub(crate) fn shard_of(SetKey { slot, index }: SetKey) -> usize {
    let hash = (slot << 16 ^ u64::from(index)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (hash >> (u64::BITS - SHARDS.ilog2())) as usize
}

/// Some of the shards' numbers.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct ShardSet(u32);

impl ShardSet {
    pub const ALL: Self = Self((1 << SHARDS) - 1);

    pub fn insert(&mut self, number: usize) {
        self.0 |= 1 << number;
    }

    pub fn contains(self, number: usize) -> bool {
        self.0 >> number & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..SHARDS).filter(move |&number| self.contains(number))
    }
}

impl FromIterator<usize> for ShardSet {
    fn from_iter<I: IntoIterator<Item = usize>>(numbers: I) -> Self {
        Self(numbers.into_iter().fold(0, |bits, number| bits | 1 << number))
    }
}

#[derive(Default)]
pub(crate) struct Shards {
    shards: [Mutex<Shard>; SHARDS],
    /// Orders the sets that are opened at the same time.
    pub next_number: AtomicU64,
}

impl Shards {
    pub fn lock(&self, number: usize) -> MutexGuard<'_, Shard> {
        lock(&self.shards[number])
    }

    /// Whoever changes the shard must have the owner gather it.
    pub fn of(&self, key: SetKey) -> MutexGuard<'_, Shard> {
        lock(&self.shards[shard_of(key)])
    }
}

/// All that is kept of a set that is finished or dropped, until its slot is closed.
#[derive(Clone, Copy)]
pub(crate) struct Row {
    pub root: Tag,
    pub signature: Tag,
    pub state: State,
    /// One rival version is proof enough. Further ones are only counted.
    pub rival_reported: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum State {
    /// Incomplete, or dropped.
    Unfinished,
    /// A worker has its fragments.
    Recovering,
    /// Recovered or failed. Either way it is never worked on again.
    Finished,
}

/// A shard has only its part of the indices, so its pages span more of them.
pub(crate) type Rows = SetTable<Row, { SHARDS * 1024 }>;

const _: () = assert!(Rows::ROW_BYTES == 16);

/// What all shards share of a slot, so that its limits are exact.
#[derive(Default)]
pub(crate) struct SlotCounts {
    pub rows: AtomicUsize,
    /// How often a set was opened, those that had been dropped included.
    pub openings: AtomicUsize,
    /// It is complete, and a start has left most of its rows in the log.
    pub is_unloaded: AtomicBool,
}

/// A shard's part of a slot.
pub(crate) struct SlotPart {
    pub rows: Rows,
    counts: Arc<SlotCounts>,
    /// Its set that was recovered last. Leaders mostly repeat themselves.
    landmark: Landmark,
}

#[derive(Default)]
// Threads that wait for the lock keep taking its cache line, so no field may lie there.
#[repr(align(128))]
pub(crate) struct Shard {
    /// Only the owner adds a slot, since it alone knows which are closed.
    pub slots: HashMap<u64, SlotPart>,
    pub incomplete: HashMap<SetKey, Paged<Incomplete>>,
    /// For each [`Keep`]: its incomplete sets, oldest first.
    pub by_age: [BTreeMap<Age, SetKey>; 3],
    /// Sets that have gained a fragment, and need a timer or a place among the reports.
    pub touched: Vec<SetKey>,
    pub quiet_timers: QuietTimers,
    /// Reports that must follow the verdict on a set that a worker is recovering.
    pub rivals_of_recovering: Vec<(SetKey, Report)>,
    pub changes: Changes,
}

impl Shard {
    pub fn add_slot(&mut self, slot: u64, counts: &Arc<SlotCounts>) {
        let landmark = Landmark::first(Shape::STANDARD);
        let new = || SlotPart { rows: Rows::default(), counts: counts.clone(), landmark };
        self.slots.entry(slot).or_insert_with(new);
    }

    /// Lets go of a slot. Returns its rows, and adds its incomplete sets to `forgotten`.
    pub fn forget_slot(&mut self, slot: u64, forgotten: &mut Vec<Paged<Incomplete>>) -> Rows {
        let rows = self.slots.remove(&slot).map_or_else(Rows::default, |it| it.rows);
        let unfinished = rows.from(0).filter(|(_, row)| row.state == State::Unfinished);
        forgotten.extend(unfinished.filter_map(|(index, _)| self.remove(SetKey { slot, index })));
        rows
    }

    pub fn row(&self, key: SetKey) -> Option<Row> {
        self.slots.get(&key.slot)?.rows.get(key.index).copied()
    }

    pub fn row_mut(&mut self, key: SetKey) -> Option<&mut Row> {
        self.slots.get_mut(&key.slot)?.rows.get_mut(key.index)
    }

    /// Adds or replaces a row of a slot that was added. Returns false if that is past its limit of sets.
    pub fn put_row(&mut self, key: SetKey, row: Row) -> bool {
        let SlotPart { rows, counts, .. } =
            self.slots.get_mut(&key.slot).expect("the owner added it");
        let fits =
            rows.get(key.index).is_some() || counts.rows.fetch_add(1, Relaxed) <= MAX_SETS_PER_SLOT;
        if fits {
            rows.insert(key.index, row);
        }
        fits
    }

    pub fn partial(&self, key: SetKey) -> Option<&PartialSet> {
        self.incomplete.get(&key).map(|set| &set.partial)
    }

    pub fn incomplete(&mut self, key: SetKey) -> Option<&mut Incomplete> {
        self.incomplete.get_mut(&key).map(|set| &mut **set)
    }

    /// Starts to load these sets into the cache. A batch in random order meets a cold set with each
    /// packet, and would otherwise wait for them one after another, with the shard locked.
    pub fn prefetch(&self, keys: impl Iterator<Item = SetKey>) {
        keys.filter_map(|key| self.incomplete.get(&key)).for_each(|set| prefetch_value(&**set));
    }

    /// The same for all that [`Incomplete::news`] reads.
    pub fn prefetch_news(&self, keys: impl Iterator<Item = SetKey> + Clone) {
        self.prefetch(keys.clone());
        let sets = keys.filter_map(|key| self.incomplete.get(&key));
        let sets = sets.filter(|set| set.has_waiting_claim());
        sets.clone().for_each(|set| set.partial.prefetch_list());
        sets.for_each(|set| set.partial.prefetch_witnesses());
    }

    /// Keeps an incomplete set at least so firmly.
    pub fn keep(&mut self, key: SetKey, keep: Keep) {
        let Some(set) = self.incomplete(key).filter(|set| set.keep < keep) else { return };
        let (before, age, bytes) =
            (std::mem::replace(&mut set.keep, keep), set.age, set.charged_bytes);
        self.by_age[before as usize].remove(&age);
        self.by_age[keep as usize].insert(age, key);
        self.changes.charge(key.slot, before, bytes, 0);
        self.changes.charge(key.slot, keep, 0, bytes);
    }

    /// Brings the accounts up to date with what an incomplete set holds.
    pub fn recharge(&mut self, key: SetKey) {
        if let Some(set) = self.incomplete.get_mut(&key) {
            self.changes.recharge(set);
        }
    }

    /// Ends a set's collection for good, and hands over what it had.
    pub fn take(&mut self, key: SetKey, state: State) -> Option<Paged<Incomplete>> {
        let set = self.remove(key)?;
        self.row_mut(key).expect("an incomplete set has a row").state = state;
        Some(set)
    }

    /// Hands over what a set had. It can still be completed.
    pub fn remove(&mut self, key: SetKey) -> Option<Paged<Incomplete>> {
        let set = self.incomplete.remove(&key)?;
        self.by_age[set.keep as usize].remove(&set.age);
        self.changes.charge(key.slot, set.keep, set.charged_bytes, 0);
        self.changes.ended_submissions.extend(set.is_submitted.then_some(key));
        Some(set)
    }
}
