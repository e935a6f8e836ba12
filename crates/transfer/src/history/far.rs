//! Finds the blocks of a range that only a child far above it names, whatever forks lie between.
//!
//! Each source lists the far links of its own blocks. That is only its word, so the child is fetched
//! and checked against its leader's signature before the parent counts as missing.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::try_join_all;
use keelway_reassembly::FarLink;

use super::holes::History;
use super::search::FIRST_FOLLOWED;
use super::{BlockName, Sources};
use crate::Limit;

/// The links that are yet to be checked, each with the sources that list it.
pub(super) type FarLinks = BTreeMap<FarLink, BTreeSet<usize>>;

impl<S: Sources> History<S> {
    /// The next block below `end` that a checked child past the range names, and that nothing was told of.
    pub(super) async fn next_far_parent(
        &mut self,
        end: u64,
    ) -> Result<Option<BlockName>, S::Error> {
        if self.far_links.is_none() {
            self.far_links = Some(self.list_far_links(end).await?);
        }
        while let Some((link, holders)) = self.far_links.as_mut().and_then(FarLinks::pop_first) {
            if link.parent.0 < self.ancestry.floor() || self.is_told(link.parent) {
                continue;
            }
            let holders = Vec::from_iter(holders);
            match self.transfer(link.child, &holders, Limit::Listed).await? {
                (Some((_, parent)), ..) if parent == link.parent => return Ok(Some(parent)),
                // The block names another parent, so these holders lied. Drop their other links, since
                // checking each would cost a whole block.
                (Some(_), ..) => {
                    let others = self.far_links.iter_mut().flat_map(FarLinks::values_mut);
                    others.for_each(|sources| sources.retain(|it| !holders.contains(it)));
                }
                // Signed sets earn nothing here, or a liar could give one for each made-up link.
                (None, _, took) => {
                    let now = self.store.now();
                    for number in holders {
                        let source = &mut self.search.sources[number];
                        if source.is_reachable(now) {
                            source.note_slow_answer(took, now);
                        }
                    }
                }
            }
        }
        Ok(None)
    }

    /// Asks each lister until it answers or counts as unreachable.
    async fn list_far_links(&mut self, end: u64) -> Result<FarLinks, S::Error> {
        let slots = self.slots.clone();
        let is_of_use = |link: &FarLink| {
            (slots.start..end).contains(&link.parent.0)
                && link.child.0 >= slots.end
                && link.parent.1 != [0; 32]
        };
        let (mut all, mut unanswered) = (FarLinks::new(), self.far_listers());
        while !unanswered.is_empty() {
            let (store, first_slot) = (&self.store, slots.start);
            let asks = Vec::from_iter(unanswered.drain(..).map(|number| {
                let source = &self.search.sources[number];
                let (links, began) =
                    (store.far_links(source.peer, first_slot, source.patience()), store.now());
                async move { Ok((number, links.await?, store.now() - began)) }
            }));
            for (number, links, took) in try_join_all(asks).await? {
                let (source, now) = (&mut self.search.sources[number], store.now());
                match links {
                    Ok(links) => {
                        source.note_answer();
                        for link in links.into_iter().filter(is_of_use) {
                            all.entry(link).or_default().insert(number);
                        }
                    }
                    Err(miss) => {
                        source.note_miss(miss, took, store.is_overloaded(), now);
                        unanswered.extend(source.is_reachable(now).then_some(number));
                        self.search.doubts_contact = true;
                    }
                }
            }
        }
        Ok(all)
    }

    /// A silent peer is waited for only if the range has an empty slot. In a large cluster, others stand
    /// in for those that are no longer followed.
    fn far_listers(&self) -> Vec<usize> {
        let (search, now) = (&self.search, self.store.now());
        let has_hole = self.holes(self.slots.clone()).next().is_some();
        let mut listers =
            search.sources_where(|it| it.is_reachable(now) && (has_hole || !it.is_silent()));
        if !search.is_small() {
            listers.sort_by_key(|&number| !search.sources[number].is_followed);
            let followed = listers.partition_point(|&number| search.sources[number].is_followed);
            listers.truncate(followed.max(1 + FIRST_FOLLOWED));
        }
        listers
    }
}
