//! Keeps three lists of each checkpoint short, without forgetting anything that the log still holds.
//!
//! A list is cut only just after a checkpoint has stored all of it. What goes is then on a *shelf*: a
//! short note names that checkpoint, and the slots for which it is worth reading.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{FarLink, LateBlocks, Sequencer};

const MOST_FIRSTS: usize = 1024;
const MOST_CONFLICTS: usize = 4096;

/// A list that lying leaders can make as long as the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum List {
    /// [`LateBlocks::far_links`], by the parent's slot.
    FarLinks,
    /// [`LateBlocks::waiting_firsts`], by the parent's slot.
    Firsts,
    /// [`LateBlocks::conflicts`], by slot.
    Conflicts,
}

/// Where to find what was cut from a list at one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shelf {
    list: List,
    /// The segment whose checkpoint has it.
    pub segment: u64,
    slots: (u64, u64),
}

impl Shelf {
    /// From the lowest slot that was cut to the highest.
    pub fn slots(&self) -> RangeInclusive<u64> {
        self.slots.0..=self.slots.1
    }
}

impl Sequencer {
    /// Halves each list that is too long. Call it once the present snapshot has begun `segment`.
    pub fn shelve(&mut self, segment: u64) {
        let LateBlocks { far_links, links, conflicts, shelves, .. } = &mut self.late;
        let mut note = |list, slots: Vec<u64>| {
            let slots = slots.iter().min().copied().zip(slots.iter().max().copied());
            shelves.extend(slots.map(|slots| Shelf { list, segment, slots }));
        };
        if let Some(kept) = lowest_kept(far_links.iter().copied(), FarLink::MOST) {
            let cut = far_links.links.extract_if(..kept, |_| true);
            note(List::FarLinks, cut.map(|link| link.parent.0).collect());
        }
        // The oldest in the log go, since the slots of late blocks and conflicts may be of any age.
        if let Some(kept) = lowest_kept(links.firsts.values().map(|it| it.position), MOST_FIRSTS) {
            let cut = links.firsts.extract_if(.., |_, first| first.position < kept);
            note(List::Firsts, cut.map(|(_, first)| first.parent).collect());
        }
        if let Some(kept) = lowest_kept(conflicts.values().copied(), MOST_CONFLICTS) {
            let cut = conflicts.extract_if(.., |_, at| *at < kept);
            note(List::Conflicts, cut.map(|((slot, _), _)| slot).collect());
        }
    }
}

/// `None` unless there are over `most`.
fn lowest_kept<T: Ord + Copy>(items: impl ExactSizeIterator<Item = T>, most: usize) -> Option<T> {
    let cut = (items.len() > most).then(|| items.len() - most / 2)?;
    Some(*Vec::from_iter(items).select_nth_unstable(cut).1)
}

impl LateBlocks {
    /// A list's shelves, oldest first.
    pub fn shelves(&self, list: List) -> impl Iterator<Item = Shelf> {
        self.shelves.iter().copied().filter(move |shelf| shelf.list == list)
    }

    /// Whether a reader that follows the log has a list that the sequencer will have cut.
    pub fn is_crowded(&self) -> bool {
        self.far_links.len() > FarLink::MOST || self.conflicts.len() > MOST_CONFLICTS
    }

    /// The shelves that a `later` checkpoint has besides.
    pub fn new_shelves_of(&self, later: &Self) -> Vec<Shelf> {
        let known = self.shelves.iter().map(|shelf| shelf.segment).max();
        later.shelves.iter().copied().filter(|shelf| Some(shelf.segment) > known).collect()
    }

    /// For such a reader: takes on the shelves of one checkpoint, and lets go of what they hold.
    pub fn take_on(&mut self, shelves: &[Shelf], stored: &Self) {
        for shelf in shelves {
            let slots = shelf.slots();
            match shelf.list {
                List::FarLinks => (self.far_links.links)
                    .retain(|it| !slots.contains(&it.parent.0) || !stored.far_links.contains(it)),
                List::Conflicts => self.conflicts.retain(|key, at| {
                    !slots.contains(&key.0) || stored.conflicts.get(key) != Some(at)
                }),
                List::Firsts => {}
            }
            if !self.shelves.contains(shelf) {
                self.shelves.push(*shelf);
            }
        }
    }
}
