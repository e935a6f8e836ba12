//! A logged block's rules, ids and parent, whichever rules or release logged it.

use keelway_fragment::Root;
use keelway_fragment::alpenglow::{Alpenglow, Edges, Naming};
use keelway_ledger::LedgerError;
use keelway_types::Rules;

use super::{Archive, ArchivedSet, Holdings};

impl Archive {
    /// The rules by which to read a slot. What Solana's rules have let into the log stays readable under Keelway's.
    pub fn rules_of(&self, slot: u64) -> Rules {
        let is_solanas = || self.look_up(slot, |it| Some(it.is_by_solanas_rules()));
        match self.reader.rules() {
            Rules::Keelway if !is_solanas().unwrap_or(false) => Rules::Keelway,
            _ => Rules::Solana,
        }
    }

    /// Adds the parent and ids that the markers of a block give, if its records don't have them. It then reads the whole block.
    pub fn named(&self, slot: u64, mut held: Holdings) -> Result<Holdings, LedgerError> {
        if self.reader.rules() != Rules::Solana
            || held.block_id().is_none()
            || !self.look_up(slot, |it| Some(it.may_hide_markers()))?
        {
            return Ok(held);
        }
        let (mut sets, mut naming, mut end) = (self.sets(slot)?, Naming::default(), 0);
        ArchivedSet::keep_tiling(&mut sets, held.end);
        for set in self.read_sets(sets) {
            let set = set?;
            if set.key().index == end {
                naming.push(end, set.root(), set.payload_len() as u32, Edges::of(&set));
                end = set.end();
            }
        }
        if let Some((parent, ids)) = naming.finish().filter(|_| Some(end) == held.end) {
            held.parent_id = held.parent_id.map(|chained| self.parent_id(parent, ids, chained));
            (held.parent_slot, held.void_below) = (Some(parent), ids.void_below);
            held.alpenglow = Some(ids);
        }
        Ok(held)
    }

    /// [`Alpenglow::parent_root`], by what the log has in the `parent`'s slot.
    pub fn parent_id(&self, parent: u64, ids: Alpenglow, chained_root: Root) -> Root {
        let held = self.look_up(parent, |it| Some(self.usable(parent, it))).unwrap_or_default();
        ids.parent_root(
            chained_root,
            held.block_id().map(|id| (id, held.alpenglow.map(|it| it.id))),
        )
    }
}
