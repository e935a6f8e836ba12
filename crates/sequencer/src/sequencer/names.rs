//! A block's parent and Alpenglow id under Solana's rules. Both come from the records of its sets, so
//! neither a delivery nor a restart reads their bytes.

use std::collections::BTreeMap;

use keelway_fragment::Root;
use keelway_fragment::alpenglow::{Edges, MOST_SETS, Naming};
use keelway_types::{Event, LoggedSet};

use super::Sequencer;

/// Feeds a slot's [`Naming`] with sets that are logged in any order.
#[derive(Default)]
pub(super) struct Names {
    pub naming: Naming,
    /// The first index that `naming` has not had.
    next: u32,
    /// By index: the set's end, root, bytes and edges.
    waiting: BTreeMap<u32, (u32, Root, u32, Edges)>,
}

impl Names {
    pub fn note(&mut self, LoggedSet { claim, bytes, .. }: &LoggedSet, edges: Edges) {
        if claim.key.index >= self.next {
            self.waiting.insert(claim.key.index, (claim.end(), claim.root, *bytes, edges));
        }
        while let Some((end, root, bytes, edges)) = self.waiting.remove(&self.next) {
            self.naming.push(std::mem::replace(&mut self.next, end), &root, bytes, edges);
        }
        if self.waiting.len() > MOST_SETS {
            // A block with that many has no Alpenglow id anyway.
            self.waiting.pop_last();
        }
    }

    /// The naming of a block that ends here. There is none if some of its sets were logged under other rules.
    pub fn up_to(&self, end: u32) -> Option<&Naming> {
        (self.next == end).then_some(&self.naming)
    }
}

impl Sequencer {
    /// Gives a `block` or `late` the parent that its header or marker names, if it has one.
    pub(super) fn named(&self, mut event: Event, naming: Option<&Naming>) -> Event {
        if let Event::Block { parent_slot, parent_id, alpenglow, .. }
        | Event::Late { parent_slot, parent_id, alpenglow, .. } = &mut event
            && let Some((slot, ids)) = naming.and_then(Naming::finish)
        {
            let held = self.slots.get(&slot).and_then(|it| Some((it.block_id()?, it.alpenglow_id)));
            *parent_id = ids.parent_root(*parent_id, held);
            (*parent_slot, *alpenglow) = (slot, Some(ids));
        }
        event
    }
}
