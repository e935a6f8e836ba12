//! Finds the blocks of a range that only a child far above it names, whatever forks lie between.
//!
//! Each source lists the far links of its own blocks. That is only its claim, so the child is fetched
//! and checked against its leader's signature before the parent counts as missing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures_util::future::try_join_all;
use keelway_sequencer::FarLink;

use super::holes::History;
use super::search::FIRST_FOLLOWED;
use super::{BlockName, Sources};
use crate::Limit;

/// What the sources have listed so far.
pub(super) struct FarLinks {
    /// The links that are yet to be checked, each with the sources that list it.
    links: BTreeMap<FarLink, BTreeSet<usize>>,
    /// The sources that may have more, each with the parent's slot to ask on from.
    unlisted: BTreeMap<usize, u64>,
}

impl FarLinks {
    /// Has this source asked too.
    pub fn ask(&mut self, number: usize, first_slot: u64) {
        self.unlisted.insert(number, first_slot);
    }

    /// Takes out the sources whose next page may start below the lowest link. So each is a page ahead at most.
    fn take_due(&mut self) -> Vec<(usize, u64)> {
        let lowest = self.links.keys().next().map_or(u64::MAX, |link| link.parent.0);
        self.unlisted.extract_if(.., |_, next| *next <= lowest).collect()
    }
}

/// Whether a child past the range names a parent from the range's start to `end`.
pub(super) fn is_of_use(link: &FarLink, range: &Range<u64>, end: u64) -> bool {
    (range.start..end).contains(&link.parent.0) && link.child.0 >= range.end
}

impl<S: Sources> History<S> {
    /// The next block below `end` that a checked child past the range names, and that nothing was told of.
    pub(super) async fn next_far_parent(
        &mut self,
        end: u64,
    ) -> Result<Option<BlockName>, S::Error> {
        let mut far = self.far_links.take().unwrap_or_else(|| {
            let listers = self.far_listers().into_iter().map(|number| (number, self.slots.start));
            FarLinks { links: BTreeMap::new(), unlisted: listers.collect() }
        });
        let parent = self.check_far_links(&mut far, end).await?;
        self.far_links = Some(far);
        Ok(parent)
    }

    async fn check_far_links(
        &mut self,
        far: &mut FarLinks,
        end: u64,
    ) -> Result<Option<BlockName>, S::Error> {
        loop {
            self.list_far_links(far, end).await?;
            let Some((link, holders)) = far.links.pop_first() else { return Ok(None) };
            if link.parent.0 < self.ancestry.floor() || self.is_told(link.parent) {
                continue;
            }
            let holders = Vec::from_iter(holders);
            match self.transfer(link.child, &holders, Limit::Listed).await? {
                (Some((_, parent)), ..) if parent == link.parent => {
                    if let Some(parent) = self.true_parent(link.child.0, parent).await?
                        && !self.is_told(parent)
                        && !self.starts_chain(link.child.0, parent).await?
                    {
                        return Ok(Some(parent));
                    }
                }
                // The block names another parent, so these holders lied. Drop their other links, since
                // checking each would cost a whole block.
                (Some(_), ..) => {
                    far.unlisted.retain(|number, _| !holders.contains(number));
                    let others = far.links.values_mut();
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
    }

    /// Asks each lister that is due until it answers or counts as unreachable.
    async fn list_far_links(&mut self, far: &mut FarLinks, end: u64) -> Result<(), S::Error> {
        while let mut due = far.take_due()
            && !due.is_empty()
        {
            let store = &self.store;
            due.retain(|&(number, _)| self.search.sources[number].is_reachable(store.now()));
            let asks = Vec::from_iter(due.into_iter().map(|(number, first_slot)| {
                let source = &self.search.sources[number];
                let (links, began) =
                    (store.far_links(source.peer, first_slot, source.patience()), store.now());
                async move { Ok((number, first_slot, links.await?, store.now() - began)) }
            }));
            for (number, first_slot, links, took) in try_join_all(asks).await? {
                let (source, now) = (&mut self.search.sources[number], store.now());
                match links {
                    Ok(links) => {
                        source.note_answer();
                        source.has_listed_links = true;
                        // A full page may end in the middle of its last slot.
                        let last = links.iter().map(|link| link.parent.0).max().unwrap_or(0);
                        let next = last.max(first_slot + 1);
                        if links.len() >= FarLink::MOST && next < end {
                            source.note_slow_answer(took, now);
                            self.search.doubts_contact |= !source.is_reachable(now);
                            far.unlisted.insert(number, next);
                        }
                        for link in links.into_iter().filter(|it| is_of_use(it, &self.slots, end)) {
                            far.links.entry(link).or_default().insert(number);
                        }
                    }
                    Err(miss) => {
                        source.note_miss(miss, took, store.is_overloaded(), now);
                        far.unlisted
                            .extend(source.is_reachable(now).then_some((number, first_slot)));
                        self.search.doubts_contact = true;
                    }
                }
            }
        }
        Ok(())
    }

    /// A silent peer is waited for only if the range has an empty slot. In a large cluster, others stand
    /// in for those that are no longer followed.
    pub(super) fn far_listers(&self) -> Vec<usize> {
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
