//! What the window lacks, for repair to ask for.

use keelway_fragment::{Positions, SetKey};

use super::Sequencer;
use super::row::Logged;
use super::slot::{Ending, Slot};
use crate::Window;

/// How a slot stands here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotStatus {
    /// No authentic fragment has come.
    Unseen,
    /// It may yet complete.
    Open,
    /// Its block was delivered.
    Complete,
    /// It was given up.
    Abandoned,
    /// It has ended, and takes no more packets.
    Closed,
}

/// A set of which something has come, but too little.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IncompleteSet {
    /// Its set index.
    pub index: u32,
    /// The positions held when it last went quiet.
    pub held: Positions,
}

/// What stands between an open slot and its block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotNeeds {
    /// The slot.
    pub slot: u64,
    /// The first index not yet delivered.
    pub next_index: u32,
    /// Sets that are being collected, in index order.
    pub incomplete: Vec<IncompleteSet>,
}

impl Sequencer {
    /// Whether a set was dropped or has failed, and is not being collected again.
    pub fn is_let_go(&self, key: SetKey) -> bool {
        self.slots.get(&key.slot).is_some_and(|slot| {
            slot.rows.get(key.index).is_some_and(|row| row.logged == Logged::Remnant)
                && !slot.collecting.contains_key(&key.index)
        })
    }

    /// The slots that are open or ended, lowest first.
    pub fn tracked_slots(&self) -> impl Iterator<Item = u64> {
        self.slots.keys().copied()
    }

    /// How a slot stands.
    pub fn status(&self, slot: u64) -> SlotStatus {
        match self.slots.get(&slot).map(|state| state.ending) {
            Some(Ending::Open) => SlotStatus::Open,
            Some(Ending::Complete) => SlotStatus::Complete,
            Some(Ending::Abandoned) => SlotStatus::Abandoned,
            None if self.is_closed(slot) => SlotStatus::Closed,
            None => SlotStatus::Unseen,
        }
    }

    /// What each open slot in the window lacks. It costs a step for each incomplete set.
    pub fn needs(&self, window: Window) -> Vec<SlotNeeds> {
        (self.slots.range(window.first..).take_while(|(slot, _)| **slot <= window.last))
            .filter(|(_, state)| state.ending == Ending::Open)
            .map(|(&slot, state)| needs_of(slot, state))
            .collect()
    }
}

fn needs_of(slot: u64, state: &Slot) -> SlotNeeds {
    let incomplete =
        state.collecting.iter().map(|(&index, set)| IncompleteSet { index, held: set.held });
    SlotNeeds { slot, next_index: state.next_index, incomplete: incomplete.collect() }
}
