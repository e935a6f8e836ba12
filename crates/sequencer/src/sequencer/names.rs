//! A block's parent and Alpenglow id under Solana's rules. Both come from the records of its sets, so
//! neither a delivery nor a restart reads their bytes. Only a set that was logged under Keelway's rules is read back.

use std::collections::BTreeMap;

use keelway_ancestry::{Block, Debt, Wanted};
use keelway_fragment::alpenglow::{Edges, MOST_SETS, Naming};
use keelway_fragment::{Root, WholeSet};
use keelway_types::{Event, LoggedSet, Rules};

use super::row::Logged;
use super::slot::Slot;
use super::{Sequencer, Store};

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
        self.push_waiting();
        if self.waiting.len() > MOST_SETS {
            // A block with that many has no Alpenglow id anyway.
            self.waiting.pop_last();
        }
    }

    fn push_waiting(&mut self) {
        while let Some((end, root, bytes, edges)) = self.waiting.remove(&self.next) {
            self.naming.push(std::mem::replace(&mut self.next, end), &root, bytes, edges);
        }
    }

    /// Goes on through the slot's logged sets whose records have no edges. Returns those of the first set, if it read that.
    fn read_back(&mut self, slot: &Slot, store: &dyn Store) -> Option<Edges> {
        let mut first = None;
        while !slot.before(self.next).is_some_and(|last| last.ends_block)
            && let Some(row) = slot.rows.get(self.next).filter(|row| row.logged == Logged::Whole)
            && let Some(set) = store.blob(row.position).and_then(|it| WholeSet::from_image(it).ok())
        {
            let edges = Edges::of(&set);
            first = first.or((self.next == 0).then_some(edges));
            self.waiting
                .insert(self.next, (set.end(), *set.root(), set.payload_len() as u32, edges));
            self.push_waiting();
        }
        first
    }

    /// The naming of a block that ends here, if it has had all the sets.
    pub fn up_to(&self, end: u32) -> Option<&Naming> {
        (self.next == end).then_some(&self.naming)
    }
}

impl Slot {
    /// The id and the Alpenglow id of its block, if that is complete.
    fn ids(&self, store: &dyn Store) -> Option<(Root, Option<Root>)> {
        let read_back = || {
            let mut names = self.has_unnamed_set.then(Names::default)?;
            names.read_back(self, store);
            Some(names.naming.finish()?.1.id)
        };
        Some((self.block_id()?, self.alpenglow_id.or_else(read_back)))
    }
}

impl Sequencer {
    pub(crate) fn rules(&self) -> Rules {
        self.rules
    }

    /// A slot that is under way while the rules change gets its parent and ids by Solana's, whichever came first.
    pub(super) fn name_logged_sets(&mut self, slot: u64, store: &dyn Store) {
        let is_due = |it: &Slot| {
            (self.rules == Rules::Solana || it.names.is_some())
                && it.has_unnamed_set
                && it.may_complete()
        };
        if self.slots.get(&slot).is_some_and(is_due)
            && let Some(state) = self.slots.get_mut(&slot)
        {
            let mut names = state.names.take().unwrap_or_default();
            state.lacks_header |= names.read_back(state, store).is_some_and(|it| !it.has_header());
            state.names = Some(names);
        }
    }

    /// Runs before the ancestry hears of a block. A child that came first may have named it by this id.
    pub(super) fn accept_alpenglow_id(&mut self, block: Block) {
        let named = |debt: &Debt| Some(debt.wanted) == block.id.map(Wanted::Version);
        if let Some(debt) = self.ancestry.debt(block.slot).filter(named) {
            self.ancestry.restore_debt(block.slot, Debt { wanted: Wanted::Any, ..debt });
        }
    }

    /// Gives a `block` or `late` the parent that its header or marker names, if it has one.
    pub(super) fn named(
        &self,
        mut event: Event,
        naming: Option<&Naming>,
        store: &dyn Store,
    ) -> Event {
        if let Event::Block { parent_slot, parent_id, alpenglow, .. }
        | Event::Late { parent_slot, parent_id, alpenglow, .. } = &mut event
            && let Some((slot, ids)) = naming.and_then(Naming::finish)
        {
            let held = self.slots.get(&slot).and_then(|it| it.ids(store));
            *parent_id = ids.parent_root(*parent_id, held);
            (*parent_slot, *alpenglow) = (slot, Some(ids));
        }
        event
    }
}
