//! The slots that are open or ended.
//!
//! A window can have 40,000 slots, of which a few dozen are at work. So the others *rest*, and what runs at each
//! tick, commit or segment visits only the *active* ones. What runs at each set visits only those that have just changed.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::ops::Deref;

use itertools::Itertools;
use keelway_types::SlotSet;

use super::slot::{Ending, Slot};

/// It reads like a map. Whatever may change a slot makes that slot active.
#[derive(Default)]
pub(super) struct Tracked {
    /// Boxed, since slots come in order, which leaves the tree's nodes half empty.
    slots: BTreeMap<u64, Box<Slot>>,
    numbers: SlotSet,
    /// Every open slot, and those that may have changed since [`Self::rest`].
    active: BTreeSet<u64>,
    resting: Resting,
    /// Those that have come to rest since [`Self::take_changed`].
    newly_resting: BTreeSet<u64>,
    /// The active ones that may have changed since [`Self::rest`].
    touched: BTreeSet<u64>,
    untouched: Untouched,
}

/// What is asked for at each set. Thousands of slots are active while they wait in the backlog.
#[derive(Default, PartialEq, Eq, Debug)]
struct Untouched {
    sets: usize,
    rows: usize,
    undelivered: usize,
    /// The parent that each one's first set names, and its own number.
    children: BTreeSet<(u64, u64)>,
}

#[derive(Default, PartialEq, Eq, Debug)]
struct Resting {
    crowded: BTreeSet<u64>,
    expired: BTreeSet<u64>,
    ages: BTreeSet<Age>,
}

/// Where a slot's records begin. Those without a record come first, and then the oldest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub(super) struct Age {
    pub first_segment: Option<u64>,
    pub slot: u64,
    pub has_block: bool,
}

impl Age {
    fn of(slot: u64, state: &Slot) -> Self {
        Self { first_segment: state.first_segment, slot, has_block: state.block_id().is_some() }
    }
}

impl Untouched {
    fn add(&mut self, number: u64, slot: &Slot) {
        (self.sets, self.rows) = (self.sets + slot.rows.len(), self.rows + slot.own_rows());
        self.undelivered += slot.undelivered.len();
        self.children.extend(first_sets_parent(slot).map(|parent| (parent, number)));
    }

    fn remove(&mut self, number: u64, slot: &Slot) {
        (self.sets, self.rows) = (self.sets - slot.rows.len(), self.rows - slot.own_rows());
        self.undelivered -= slot.undelivered.len();
        first_sets_parent(slot).inspect(|&parent| _ = self.children.remove(&(parent, number)));
    }
}

impl Resting {
    fn add(&mut self, number: u64, slot: &Slot) {
        self.crowded.extend(slot.is_crowded().then_some(number));
        self.expired.extend(slot.may_complete().then_some(number));
        self.ages.insert(Age::of(number, slot));
    }

    fn remove(&mut self, number: u64, slot: &Slot) {
        self.crowded.remove(&number);
        self.expired.remove(&number);
        self.ages.remove(&Age::of(number, slot));
    }
}

fn is_at_work(slot: &Slot) -> bool {
    slot.ending == Ending::Open || !slot.undelivered.is_empty() || slot.unswept_from.is_some()
}

fn first_sets_parent(slot: &Slot) -> Option<u64> {
    slot.claim(0)?.parent_slot()
}

impl Deref for Tracked {
    type Target = BTreeMap<u64, Box<Slot>>;

    fn deref(&self) -> &Self::Target {
        &self.slots
    }
}

impl<'a> IntoIterator for &'a Tracked {
    type Item = (&'a u64, &'a Box<Slot>);
    type IntoIter = btree_map::Iter<'a, u64, Box<Slot>>;

    fn into_iter(self) -> Self::IntoIter {
        self.slots.iter()
    }
}

impl Tracked {
    pub fn get(&self, number: &u64) -> Option<&Slot> {
        self.slots.get(number).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, number: &u64) -> Option<&mut Slot> {
        let slot = self.slots.get_mut(number)?;
        if self.touched.insert(*number) {
            self.untouched.remove(*number, slot);
            if self.active.insert(*number) {
                self.resting.remove(*number, slot);
            }
        }
        Some(slot)
    }

    pub fn get_or_add(&mut self, number: u64, new: impl FnOnce() -> Slot) -> &mut Slot {
        self.slots.entry(number).or_insert_with(|| {
            self.numbers.insert(number);
            self.active.insert(number);
            self.touched.insert(number);
            Box::new(new())
        });
        self.get_mut(&number).expect("it is there now")
    }

    pub fn remove(&mut self, number: &u64) -> Option<Slot> {
        self.get_mut(number)?;
        self.active.remove(number);
        self.touched.remove(number);
        self.newly_resting.remove(number);
        self.numbers.remove_slots(*number..=*number);
        self.slots.remove(number).map(|slot| *slot)
    }

    pub fn numbers(&self) -> &SlotSet {
        &self.numbers
    }

    /// Lowest first. A slot that has undelivered sets, or roots that wait for a sweep, is among them.
    pub fn active(&self) -> impl Iterator<Item = (u64, &Slot)> {
        self.active.iter().map(|number| (*number, &*self.slots[number]))
    }

    /// Those that [may complete](Slot::may_complete), lowest first.
    pub fn unfinished(&self) -> impl Iterator<Item = (u64, &Slot)> {
        let numbers = self.active.union(&self.resting.expired);
        numbers.map(|number| (*number, &*self.slots[number])).filter(|(_, it)| it.may_complete())
    }

    /// Of all slots, in their order.
    pub fn ages(&self) -> impl Iterator<Item = Age> {
        let active = self.active().map(|(number, slot)| Age::of(number, slot)).sorted_unstable();
        self.resting.ages.iter().copied().merge(active)
    }

    /// Lets the ended slots rest.
    pub fn rest(&mut self) {
        for number in std::mem::take(&mut self.touched) {
            let slot = &self.slots[&number];
            self.untouched.add(number, slot);
            if !is_at_work(slot) {
                self.active.remove(&number);
                self.resting.add(number, slot);
                self.newly_resting.insert(number);
            }
        }
    }

    /// The open slots, and all that may have changed since the last call.
    pub fn take_changed(&mut self) -> Vec<u64> {
        self.rest();
        std::mem::take(&mut self.newly_resting).union(&self.active).copied().collect()
    }

    pub fn sets(&self) -> usize {
        self.untouched.sets + self.touched().map(|slot| slot.rows.len()).sum::<usize>()
    }

    /// The sum of [`Slot::own_rows`].
    pub fn own_rows(&self) -> usize {
        self.untouched.rows + self.touched().map(Slot::own_rows).sum::<usize>()
    }

    pub fn undelivered_sets(&self) -> usize {
        self.untouched.undelivered + self.touched().map(|it| it.undelivered.len()).sum::<usize>()
    }

    fn touched(&self) -> impl Iterator<Item = &Slot> {
        self.touched.iter().map(|number| &*self.slots[number])
    }

    /// Those that are [crowded](Slot::is_crowded), in no order.
    pub fn crowded(&self) -> impl Iterator<Item = (u64, &Slot)> {
        let resting = self.resting.crowded.iter().map(|number| (*number, &*self.slots[number]));
        resting.chain(self.active().filter(|(_, slot)| slot.is_crowded()))
    }

    /// The slots whose first sets name this parent, lowest first.
    pub fn children_of(&self, parent: u64) -> Vec<u64> {
        let indexed = self.untouched.children.range((parent, 0)..=(parent, u64::MAX));
        let touched = self.touched.range(parent..).copied();
        let touched = touched.filter(|it| first_sets_parent(&self.slots[it]) == Some(parent));
        let mut children = Vec::from_iter(indexed.map(|&(_, child)| child).chain(touched));
        children.sort_unstable();
        children
    }

    /// For tests: works out the sums and indexes anew, and panics if they differ.
    pub fn check_invariants(&self) {
        let mut resting = Resting::default();
        for (&number, slot) in self.slots.iter().filter(|it| !self.active.contains(it.0)) {
            assert!(!is_at_work(slot), "slot {number} rests");
            resting.add(number, slot);
        }
        assert_eq!(self.resting, resting);
        let mut untouched = Untouched::default();
        let slots = self.slots.iter().filter(|it| !self.touched.contains(it.0));
        slots.for_each(|(&number, slot)| untouched.add(number, slot));
        assert_eq!(self.untouched, untouched);
        assert!(self.touched.is_subset(&self.active));
        assert_eq!(self.numbers, self.slots.keys().copied().collect());
    }
}
