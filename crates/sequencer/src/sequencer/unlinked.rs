//! The checks for `parent_root` of which only the log still has one side.

use std::collections::BTreeMap;

use keelway_fragment::FragmentBuf;
use keelway_types::{Event, Record, SlotSet};

use super::{List, Sequencer, Shelf};

/// More than a default window's liars can sign between two ticks.
const MOST_FRAGMENTS: usize = 64;

/// What [`Sequencer::take_unlinked`] leaves to its caller.
#[derive(Default)]
pub struct Unlinked {
    /// By slot, a data fragment of each first set that names a parent whose link is no longer kept.
    pub fragments: BTreeMap<u64, FragmentBuf>,
    /// The further such slots. Their first sets are to be read from the log.
    pub children: SlotSet,
    /// New blocks for which a first set on one of `shelves` may be waiting.
    pub parents: SlotSet,
    /// Shelves of [`List::Firsts`].
    pub shelves: Vec<Shelf>,
}

impl Unlinked {
    /// Whether there is nothing to check.
    pub fn is_empty(&self) -> bool {
        self.fragments.is_empty() && self.children.is_empty() && self.shelves.is_empty()
    }

    /// Takes on the checks of `other`.
    pub fn merge(&mut self, other: Self) {
        other.fragments.into_iter().for_each(|(slot, it)| self.add_child(slot, Some(it)));
        other.children.runs().for_each(|run| self.children.insert_slots(run));
        other.parents.runs().for_each(|run| self.parents.insert_slots(run));
        other.shelves.into_iter().for_each(|shelf| self.add_shelf(shelf));
    }

    pub(super) fn add_child(&mut self, slot: u64, data: Option<FragmentBuf>) {
        match self.fragments.len() < MOST_FRAGMENTS {
            true => self.fragments.extend(data.map(|it| (slot, it))),
            false => self.children.insert(slot),
        }
    }

    fn add_shelf(&mut self, shelf: Shelf) {
        if !self.shelves.contains(&shelf) {
            self.shelves.push(shelf);
        }
    }
}

impl Sequencer {
    /// The checks that have fallen due since the last call. Give what they find to [`Self::log_rival`].
    pub fn take_unlinked(&mut self) -> Unlinked {
        std::mem::take(&mut self.unlinked)
    }

    /// It runs for the records that a start reads too, since a stop may have cut their checks short.
    pub(super) fn note_parent(&mut self, record: &Record) {
        if let Record::Event {
            event: Event::Block { slot, .. } | Event::Late { slot, .. }, ..
        } = *record
        {
            for shelf in self.late.shelves(List::Firsts).filter(|it| it.slots().contains(&slot)) {
                self.unlinked.parents.insert(slot);
                self.unlinked.add_shelf(shelf);
            }
        }
    }
}
