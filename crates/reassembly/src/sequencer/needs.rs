//! What the window lacks, for repair to ask for.

use std::ops::Range;
use std::time::Duration;

use keelway_fragment::{Coding, Positions};

use super::Sequencer;
use super::slot::{Body, Ending, Slot};
use crate::{ConflictKind, Window};

/// How a slot stands here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotStatus {
    /// No authentic fragment has come.
    Unseen {
        /// A later block names it as its parent, so its leader probably did not skip it.
        is_parent: bool,
    },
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
    /// The positions held when it last went quiet. None, if it was dropped.
    pub held: Positions,
    /// Its shape, if known.
    pub coding: Option<Coding>,
    /// The monotonic time of the last news of it. Zero, if it was dropped.
    pub last_progress: Duration,
}

/// What stands between an open slot and its block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotNeeds {
    /// The slot.
    pub slot: u64,
    /// The first index not yet delivered.
    pub next_index: u32,
    /// Sets begun and not recovered, in index order.
    pub incomplete: Vec<IncompleteSet>,
    /// Data indices between known sets that none of them is known to cover.
    pub missing: Vec<Range<u32>>,
    /// If no end marker has been seen: the first index past all known sets.
    pub tail_from: Option<u32>,
    /// The monotonic time of the last news of any of its sets.
    pub last_progress: Duration,
}

impl Sequencer {
    /// How a slot stands.
    pub fn status(&self, slot: u64) -> SlotStatus {
        match self.slots.get(&slot).map(|state| state.ending) {
            Some(Ending::Open) => SlotStatus::Open,
            Some(Ending::Complete) => SlotStatus::Complete,
            Some(Ending::Abandoned) => SlotStatus::Abandoned,
            None if self.closed.contains(slot) => SlotStatus::Closed,
            None => SlotStatus::Unseen { is_parent: self.missing_parents.contains(&slot) },
        }
    }

    /// The kinds of conflict reported for a slot that is not closed.
    pub fn conflicts(&self, slot: u64) -> &[ConflictKind] {
        self.slots.get(&slot).map_or(&[], |state| &state.conflicts)
    }

    /// What each open slot in the window lacks. It costs a step for each undelivered set.
    pub fn needs(&self, window: Window) -> Vec<SlotNeeds> {
        (self.slots.range(window.first..).take_while(|(slot, _)| **slot <= window.last))
            .filter(|(_, state)| state.ending == Ending::Open)
            .map(|(&slot, state)| needs_of(slot, state))
            .collect()
    }
}

fn needs_of(slot: u64, state: &Slot) -> SlotNeeds {
    let (mut incomplete, mut missing) = (Vec::new(), Vec::new());
    let mut covered_to = state.next_index;
    for (&index, set) in state.sets.range(state.next_index..) {
        if index > covered_to {
            missing.push(covered_to..index);
        }
        covered_to = set.claim.end();
        let (held, last_progress) = match &set.body {
            Body::Partial(partial) => (partial.held, partial.last_progress),
            Body::Gone(_) => Default::default(),
            Body::Whole { .. } => continue,
        };
        incomplete.push(IncompleteSet { index, held, coding: set.claim.coding, last_progress });
    }
    SlotNeeds {
        slot,
        next_index: state.next_index,
        incomplete,
        missing,
        tail_from: state.end_set.is_none().then_some(covered_to),
        last_progress: state.last_progress,
    }
}
