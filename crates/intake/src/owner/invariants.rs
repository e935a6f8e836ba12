//! What holds of the owner's accounts and indexes whenever no worker is in a step.

use std::collections::{BTreeMap, BTreeSet};

use keelway_types::{SignatureTag, Tag};

use super::Owner;
use super::incomplete::Keep;
use super::reports::{Queued, drops_in, forced_bytes};
use super::sets::State;
use super::shortcut::Shortcut;

impl Owner {
    /// For tests: works out every account and index anew, and panics if the owner's own differ.
    /// No worker may be in a step.
    pub fn check_invariants(&self) {
        assert!(self.touched.is_empty() && self.claims.is_empty() && self.verdicts.is_empty());
        assert!(self.rivals_of_recovering.is_empty());
        self.check_rows();
        self.check_memory();
        self.check_nothing_is_stranded();
        self.check_reports();
        self.check_aside();
    }

    fn check_rows(&self) {
        for (key, set) in &self.sets.incomplete {
            let row = self.sets.slots.get(&key.slot).and_then(|slot| slot.rows.get(key.index));
            let row = row.unwrap_or_else(|| panic!("{key:?} has no row"));
            assert_eq!(set.partial.key(), *key);
            assert!(row.state == State::Unfinished, "{key:?} is collected though it is finished");
            assert_eq!(row.root, Tag::of(set.partial.root()), "{key:?}");
            assert_eq!(row.signature, SignatureTag::from(set.partial.signature()).tag(), "{key:?}");
        }
        for (number, slot) in &self.sets.slots {
            let is_recovering = slot.rows.from(0).any(|(_, row)| row.state == State::Recovering);
            assert!(slot.with_workers == 0 && !is_recovering, "slot {number} waits for a worker");
        }
    }

    fn check_memory(&self) {
        let sets = &self.sets;
        let (mut by_keep, mut by_slot) = ([0; 3], BTreeMap::<u64, [usize; 3]>::new());
        for (key, set) in &sets.incomplete {
            assert_eq!(set.charged_bytes, set.bytes(), "{key:?}");
            assert_eq!(sets.by_age[set.keep as usize].get(&set.age), Some(key));
            by_keep[set.keep as usize] += set.bytes();
            let [count, held, waiting] = by_slot.entry(key.slot).or_default();
            *count += 1;
            *held += set.bytes();
            *waiting += if set.keep == Keep::UntilRecovered { set.bytes() } else { 0 };
        }
        assert_eq!(sets.by_age.iter().map(BTreeMap::len).sum::<usize>(), sets.incomplete.len());
        assert_eq!((sets.bytes, sets.holders), (by_keep, by_slot.len()));
        for (number, slot) in &sets.slots {
            let own = [slot.incomplete_sets, slot.incomplete_bytes, slot.waiting_bytes];
            assert_eq!(own, by_slot.remove(number).unwrap_or_default(), "slot {number}");
        }
        assert!(sets.bytes() <= self.lagging_pool_bytes, "the sets are over the pool");
    }

    /// Each set that waits for something is in the queue that will bring it.
    fn check_nothing_is_stranded(&self) {
        assert!(self.quiet_timers.iter().is_sorted_by_key(|(due, _)| due));
        let timers = BTreeSet::from_iter(self.quiet_timers.iter().map(|(_, key)| key));
        let turns = BTreeSet::from_iter(self.recoverable.iter().map(|(slot, _, at)| (slot, *at)));
        let queued = self.reports.queue.iter().flat_map(|(_, _, batch)| batch);
        let places = BTreeSet::from_iter(queued.filter_map(|queued| match queued {
            Queued::Place { key, ticket } => Some((key, ticket)),
            Queued::Report(_) => None,
        }));
        for (key, set) in &self.sets.incomplete {
            assert!(!set.touched && set.shortcut != Shortcut::Running, "{key:?} is with a worker");
            assert!(!set.has_urgent_news(), "the sequencer will not hear of {key:?}");
            assert!(!set.timer_armed || timers.contains(key), "{key:?} has lost its timer");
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
        let (mut bunches, mut packets) = (0, 0);
        for (slot, lane) in &self.aside.lanes {
            assert!(!lane.bunches.is_empty() && lane.bunches.iter().all(|it| it.slot == *slot));
            bunches += lane.bunches.len();
            packets += lane.bunches.iter().map(|bunch| bunch.len()).sum::<usize>();
        }
        assert_eq!((self.aside.bunches, self.aside.packets()), (bunches, packets));
    }
}
