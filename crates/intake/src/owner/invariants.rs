//! What holds of the owner's accounts and indexes whenever no worker is in a step.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;

use keelway_fragment::SetKey;
use keelway_types::{MAX_SETS_PER_SLOT, SignatureTag, Tag};

use super::Owner;
use super::reports::{Queued, drops_in, forced_bytes};
use super::sets::Held;
use crate::shard::{Keep, SHARDS, Shard, Shortcut, State, shard_of};

impl Owner {
    /// For tests: whether the set's further fragments would be discarded.
    pub fn counts_as_finished(&self, key: SetKey) -> bool {
        self.shards.lock(shard_of(key)).row(key).is_some_and(|row| row.state == State::Finished)
    }

    /// For tests: works out every account and index anew, and panics if the owner's own differ.
    /// No worker may be in a step.
    pub fn check_invariants(&self) {
        assert!(self.claims.is_empty() && self.verdicts.is_empty());
        let mut shards: [_; SHARDS] = std::array::from_fn(|number| self.shards.lock(number));
        for (number, shard) in shards.iter_mut().enumerate() {
            assert!(shard.changes.is_empty(), "shard {number} was not gathered");
            assert!(shard.touched.is_empty() && shard.rivals_of_recovering.is_empty());
            assert_eq!(shard.summarize(), self.sets.summaries[number]);
            assert!(shard.incomplete.keys().all(|&key| shard_of(key) == number));
            assert!(shard.slots.keys().all(|slot| self.sets.slots.contains_key(slot)));
            assert!(shard.quiet_timers.iter().is_sorted_by_key(|(due, _)| due));
            let by_age = shard.by_age.iter().map(BTreeMap::len);
            assert_eq!(by_age.sum::<usize>(), shard.incomplete.len());
        }
        let shards = shards.each_ref().map(|shard| &**shard);
        self.check_rows(&shards);
        self.check_memory(&shards);
        self.check_nothing_is_stranded(&shards);
        self.check_reports();
        self.check_aside();
    }

    fn check_rows(&self, shards: &[&Shard]) {
        for (key, set) in shards.iter().flat_map(|shard| &shard.incomplete) {
            let row = shards[shard_of(*key)].row(*key);
            let row = row.unwrap_or_else(|| panic!("{key:?} has no row"));
            assert_eq!(set.partial.key(), *key);
            assert!(row.state == State::Unfinished, "{key:?} is collected though it is finished");
            assert_eq!(row.root, Tag::of(set.partial.root()), "{key:?}");
            assert_eq!(row.signature, SignatureTag::from(set.partial.signature()).tag(), "{key:?}");
        }
        for (number, slot) in &self.sets.slots {
            let parts = || shards.iter().filter_map(|shard| shard.slots.get(number));
            let rows = || parts().flat_map(|part| part.rows.from(0));
            let is_recovering = rows().any(|(_, row)| row.state == State::Recovering);
            let is_taken = self.sets.with_workers.contains_key(number);
            assert!(!is_taken && !is_recovering, "slot {number} waits for a worker");
            assert_eq!(rows().count(), slot.counts.rows.load(Relaxed).min(MAX_SETS_PER_SLOT + 1));
        }
    }

    fn check_memory(&self, shards: &[&Shard]) {
        let sets = &self.sets;
        let (mut by_keep, mut by_slot) = ([0; 3], BTreeMap::<u64, [usize; 3]>::new());
        for (key, set) in shards.iter().flat_map(|shard| &shard.incomplete) {
            assert_eq!(set.charged_bytes, set.bytes(), "{key:?}");
            assert_eq!(shards[shard_of(*key)].by_age[set.keep as usize].get(&set.age), Some(key));
            by_keep[set.keep as usize] += set.bytes();
            let [count, held, waiting] = by_slot.entry(key.slot).or_default();
            *count += 1;
            *held += set.bytes();
            *waiting += if set.keep == Keep::UntilRecovered { set.bytes() } else { 0 };
        }
        let mut holders = foldhash::HashMap::<_, Held>::default();
        for (number, slot) in &sets.slots {
            let own = [slot.held.sets, slot.held.bytes, slot.held.waiting_bytes];
            assert_eq!(own, by_slot.remove(number).unwrap_or_default(), "slot {number}");
            if slot.held.bytes > 0 {
                holders.entry(sets.payers.of(*number)).or_default().add(slot.held.as_change());
            }
        }
        assert_eq!((sets.bytes, &sets.holders, by_slot.len()), (by_keep, &holders, 0));
        assert!(sets.bytes() <= self.lagging_pool_bytes, "the sets are over the pool");
    }

    /// Each set that waits for something is in the queue that will bring it.
    fn check_nothing_is_stranded(&self, shards: &[&Shard]) {
        let timers = shards.iter().flat_map(|shard| shard.quiet_timers.iter());
        let timers = BTreeSet::from_iter(timers.map(|(_, key)| key));
        let turns = BTreeSet::from_iter(self.recoverable.iter().map(|(slot, _, at)| (slot, at.0)));
        let queued = self.reports.queue.iter().flat_map(|(_, _, batch)| batch);
        let places = BTreeSet::from_iter(queued.filter_map(|queued| match queued {
            Queued::Place { key, ticket } => Some((key, ticket)),
            Queued::Report(_) => None,
        }));
        for (key, set) in shards.iter().flat_map(|shard| &shard.incomplete) {
            assert!(!set.touched && set.shortcut != Shortcut::Running, "{key:?} is with a worker");
            assert!(!set.has_urgent_news(), "the sequencer will not hear of {key:?}");
            assert!(set.timer.is_none() || timers.contains(key), "{key:?} has lost its timer");
            assert_eq!(set.is_announced, places.contains(&(key, &set.ticket)), "{key:?}");
            if set.partial.is_recoverable() {
                assert!(turns.contains(&(key.slot, key.index)), "{key:?} will not be recovered");
                assert!(set.keep >= Keep::UntilRecovered, "{key:?} has k positions and may go");
            }
        }
    }

    fn check_reports(&self) {
        let reports = &self.reports;
        let (mut bytes, mut drops, mut forced_by) = (0, 0, BTreeMap::new());
        for (slot, cost, batch) in reports.queue.iter() {
            assert!(batch.iter().all(|queued| queued.slot() == slot));
            assert_eq!(cost, batch.iter().map(Queued::bytes).sum::<usize>());
            (bytes, drops) = (bytes + cost, drops + drops_in(batch));
            *forced_by.entry(slot).or_insert(0) += forced_bytes(batch);
        }
        forced_by.retain(|_, bytes| *bytes > 0);
        assert_eq!((reports.queue.cost(), reports.drops), (bytes, drops));
        assert_eq!((reports.forced, &reports.forced_by), (forced_by.values().sum(), &forced_by));
    }

    fn check_aside(&self) {
        let (mut chunks, mut packets) = (0, 0);
        for (slot, own) in self.aside.lanes.values().flat_map(|lane| &lane.slots) {
            assert!(!own.is_empty() && own.iter().all(|it| it.slot == *slot));
            assert!(self.aside.lane_of(*slot).is_some_and(|lane| lane.slots.contains_key(slot)));
            chunks += own.len();
            packets += own.iter().map(|chunk| chunk.len()).sum::<usize>();
        }
        assert_eq!((self.aside.chunks, self.aside.packets()), (chunks, packets));
    }
}
