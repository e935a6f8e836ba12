//! The chains of blocks that a consumer has had. One id fixes all of a block's ancestors, so it stands for any
//! number of slots whose holes the cursor has since filled in. [`crate::tracer`] keeps and reads them.

use keelway_ancestry::IdPrefix;
use serde::{Deserialize, Serialize};

use super::Cursor;

/// One for each seat, and some more, since a block that the log or the consumer lacks begins a new one.
pub(super) const fn most_chains(seats: u64) -> usize {
    2 * seats as usize + 1
}

/// The cursor knew that the consumer needs no block of this one's slot, nor of its ancestors' from `first_slot` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct HadChain {
    pub slot: u64,
    pub id: IdPrefix,
    pub first_slot: u64,
}

impl Cursor {
    /// Lowest first.
    pub(crate) fn chains(&self) -> &[HadChain] {
        &self.chains
    }

    pub(crate) fn set_chains(&mut self, mut chains: Vec<HadChain>) {
        chains.sort();
        chains.dedup();
        let most = most_chains(self.slot_length.seats());
        *self.chains = chains.split_off(chains.len().saturating_sub(most));
    }

    /// The runs of ended slots from `first` on that the consumer is owed, and in which no hole is filled.
    pub(crate) fn exact_runs_from(&self, first: u64) -> impl Iterator<Item = std::ops::Range<u64>> {
        let first = first.max(self.ancestry.floor()).max(self.ancestry.forgotten_below());
        self.ancestry.ended().within(first..u64::MAX)
    }

    /// Whether the cursor knows that no log's block of this slot is news to the consumer.
    pub(crate) fn is_done_with(&self, slot: u64) -> bool {
        self.is_over(slot)
            && slot >= self.ancestry.forgotten_below()
            && !self.blockless.slots.contains(&slot)
            && !self.blockless.before_start.contains(&slot)
            && !self.refused.iter().any(|slots| slots.contains(slot))
    }
}
