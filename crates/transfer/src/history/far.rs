//! Finds the blocks of a range that only a child far above it names, whatever forks lie between.
//!
//! Each source lists the far links of its own blocks. That is only its word, so the child is fetched
//! and checked against its leader's signature before the parent counts as missing.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use keelway_reassembly::FarLink;

use super::holes::History;
use super::search::Wanted;
use super::{BlockName, Sources};

/// The links that are yet to be checked, each with the sources that list it.
pub(super) type FarLinks = BTreeMap<FarLink, BTreeSet<usize>>;

impl<S: Sources> History<S> {
    /// The next block of the range that a checked child past its end names, and that nothing was told of.
    pub(super) async fn next_far_parent(&mut self) -> Result<Option<BlockName>, S::Error> {
        if self.far_links.is_none() {
            self.far_links = Some(self.list_far_links().await);
        }
        while let Some((link, holders)) = self.far_links.as_mut().and_then(FarLinks::pop_first) {
            if link.parent.0 < self.ancestry.floor() || self.is_told(link.parent) {
                continue;
            }
            match self.fetch(link.child, &Wanted::held_by(holders.iter().copied())).await? {
                Some((_, parent)) if parent == link.parent => return Ok(Some(parent)),
                // The block names another parent, so these holders lied. Drop their other links, since
                // checking each would cost a whole block.
                Some(_) => {
                    let others = self.far_links.iter_mut().flat_map(FarLinks::values_mut);
                    others.for_each(|sources| sources.retain(|it| !holders.contains(it)));
                }
                None => {}
            }
        }
        Ok(None)
    }

    async fn list_far_links(&mut self) -> FarLinks {
        let (store, slots) = (&self.store, self.slots.clone());
        let asks = Vec::from_iter(self.followed().into_iter().map(|(number, peer)| {
            let links = store.far_links(peer, slots.start);
            async move { (number, links.await) }
        }));
        let is_of_use = |link: &FarLink| {
            slots.contains(&link.parent.0) && link.child.0 >= slots.end && link.parent.1 != [0; 32]
        };
        let mut all = FarLinks::new();
        for (number, links) in join_all(asks).await {
            for link in links.into_iter().filter(is_of_use) {
                all.entry(link).or_default().insert(number);
            }
        }
        all
    }
}
