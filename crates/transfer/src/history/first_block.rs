//! Tells a chain's first block from a later one that also names its parent by zeros.

use std::iter::once;

use futures_util::future::try_join_all;
use keelway_ancestry::NO_ID;

use super::holes::History;
use super::search::ask;
use super::{BlockName, Listing, Sources};

impl<S: Sources> History<S> {
    /// Whether the block of `slot` has no parent: it names one by zeros, and no source knows of an older block.
    ///
    /// A peer's word is enough here, and so is its silence. At worst, the slots under the first block
    /// are then a gap.
    pub(super) async fn starts_chain(
        &mut self,
        slot: u64,
        parent: BlockName,
    ) -> Result<bool, S::Error> {
        if parent.1 != NO_ID || self.has_block_below(slot) {
            return Ok(false);
        }
        let sources = &self.search.sources;
        let asked = self.far_listers().into_iter().filter(|&number| !sources[number].is_silent());
        let asks =
            asked.map(|number| ask(&self.store, number, &sources[number], once(0..slot).collect()));
        let has_had_none =
            |it: Listing| it.blocks.is_empty() && !(1..=slot).contains(&it.trimmed_below);
        let answers = try_join_all(Vec::from_iter(asks)).await?;
        Ok(answers.into_iter().all(|answer| answer.listing.is_ok_and(has_had_none)))
    }
}
