//! Finds the blocks of a range that only a child far above it names, whatever forks lie between.
//!
//! Each source lists the far links of its own blocks. That is only its word, so the child is fetched
//! and checked against its leader's signature before the parent counts as missing.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::try_join_all;
use keelway_reassembly::FarLink;

use super::holes::History;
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

    async fn list_far_links(&mut self, end: u64) -> Result<FarLinks, S::Error> {
        let (store, slots, now) = (&self.store, self.slots.clone(), self.store.now());
        let asked = self.search.sources_where(|source| {
            (source.is_followed || self.search.is_small())
                && source.is_reachable(now)
                && !source.is_silent
        });
        let asks = Vec::from_iter(asked.into_iter().map(|number| {
            let peer = self.search.sources[number].peer;
            async move {
                match store.far_links(peer, slots.start).await? {
                    None => Ok((number, store.far_links(peer, slots.start).await?)),
                    links => Ok((number, links)),
                }
            }
        }));
        let is_of_use = |link: &FarLink| {
            (slots.start..end).contains(&link.parent.0)
                && link.child.0 >= slots.end
                && link.parent.1 != [0; 32]
        };
        let mut all = FarLinks::new();
        for (number, links) in try_join_all(asks).await? {
            self.search.doubts_contact |= links.is_none();
            for link in links.into_iter().flatten().filter(is_of_use) {
                all.entry(link).or_default().insert(number);
            }
        }
        Ok(all)
    }
}
