//! Sorting a batch's work by shard, so that a pass over it takes each lock once.

use crate::shard::SHARDS;

/// For each shard, the places of its items in some list.
#[derive(Default)]
pub(super) struct ByShard([Vec<usize>; SHARDS]);

impl ByShard {
    /// Takes each item's place and shard.
    pub fn sort(&mut self, items: impl Iterator<Item = (usize, usize)>) {
        self.0.iter_mut().for_each(Vec::clear);
        items.for_each(|(place, shard)| self.0[shard].push(place));
    }

    /// Each shard that has any items, with their places in order.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &[usize])> {
        self.0.iter().map(Vec::as_slice).enumerate().filter(|(_, places)| !places.is_empty())
    }
}
