//! Tells a chain's first block from a later one that also names its parent by zeros.

use std::iter::once;

use futures_util::future::try_join_all;
use keelway_ancestry::{NO_ID, Seats};

use super::holes::History;
use super::search::ask;
use super::{BlockName, Listing, Sources};

/// A block that names its parent by zeros. Each seat may begin with one.
#[derive(Clone, Copy, Debug)]
pub struct FirstBlock {
    /// Its slot.
    pub slot: u64,
    /// The slot that it names.
    pub parent_slot: u64,
    /// The chain's.
    pub seats: Seats,
}

impl FirstBlock {
    /// Whether a block of `other` shows that this one does not start a chain.
    pub(super) fn comes_after(self, other: u64) -> bool {
        let is_of_seat = self.seats.of(self.slot).may_have_one_of(other..other.saturating_add(1));
        other < self.slot && (other <= self.parent_slot || is_of_seat)
    }

    /// Whether a source's first page of the lower slots shows that it never had an earlier block.
    pub fn is_first_in(self, page: &Listing) -> bool {
        let has_only_others =
            page.next >= self.slot && !page.blocks.iter().any(|block| self.comes_after(block.0));
        (page.blocks.is_empty() || has_only_others)
            && !(1..=self.slot).contains(&page.trimmed_below)
    }
}

impl<S: Sources> History<S> {
    /// Whether the block of `slot` has no parent: it names one by zeros, and no source knows of an older block.
    ///
    /// A peer's claim is enough here, and so is its silence. At worst, the slots under the first block
    /// are then a gap.
    pub(super) async fn starts_chain(
        &mut self,
        slot: u64,
        parent: BlockName,
    ) -> Result<bool, S::Error> {
        let first = FirstBlock { slot, parent_slot: parent.0, seats: self.store.seats() };
        if parent.1 != NO_ID || self.has_block_before(first) {
            return Ok(false);
        }
        let sources = &self.search.sources;
        let asked = self.far_listers().into_iter().filter(|&number| !sources[number].is_silent());
        let asks =
            asked.map(|number| ask(&self.store, number, &sources[number], once(0..slot).collect()));
        let answers = try_join_all(Vec::from_iter(asks)).await?;
        Ok(answers.into_iter().all(|answer| answer.listing.is_ok_and(|it| first.is_first_in(&it))))
    }
}
