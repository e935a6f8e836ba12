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
    /// Whether a block of `other` shows that this one does not start its seat's chain. Another seat may have begun earlier.
    pub(super) fn comes_after(self, other: u64) -> bool {
        let is_in_seat_of =
            |slot| self.seats.of(slot).may_have_one_of(other..other.saturating_add(1));
        other < self.slot
            && (is_in_seat_of(self.slot)
                || other <= self.parent_slot && is_in_seat_of(self.parent_slot))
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 11058.
    #[test]
    fn a_seat_may_begin_rounds_after_another() {
        let first = FirstBlock { slot: 13, parent_slot: 11, seats: Seats::ONE.then(0, 2) };
        assert_eq!(
            [8, 9, 10, 11, 12].map(|it| first.comes_after(it)),
            [false, true, false, true, false]
        );
    }
}
