//! The rules of one consumer's `Follow` stream, without I/O.

use std::collections::{BTreeMap, BTreeSet};

use keelway_client::Kind;

use super::rules::{
    OpenSlot, check_accusation, check_block, check_drop, check_range, has_cause, require,
};
use crate::traffic::{BlockPlan, Chain, Lie, SetSpec};

/// Follows one consumer through all of its calls. Like [`super::StreamRules`], it checks every byte, and
/// leaves roots and proofs to the caller.
#[derive(Debug, Default)]
pub struct FollowRules {
    begun: BTreeMap<u64, OpenSlot>,
    /// Each whole version, as its slot and the number of its last set.
    blocks: BTreeSet<(u64, usize)>,
    conflicts: BTreeSet<(u64, String)>,
}

impl FollowRules {
    /// Takes the next event, as [`super::StreamRules::check`] does.
    pub fn check(
        &mut self,
        chain: &Chain,
        kind: &Kind,
        plan: Option<&BlockPlan>,
    ) -> Result<Option<usize>, String> {
        let Some(slot) = kind.slot() else { return Ok(None) };
        plan.ok_or_else(|| "an event, though its leader signed nothing".to_owned())
            .and_then(|plan| self.check_slot(chain, kind, plan))
            .map_err(|what| format!("slot {slot}: {what}"))
    }

    fn check_slot(
        &mut self,
        chain: &Chain,
        kind: &Kind,
        plan: &BlockPlan,
    ) -> Result<Option<usize>, String> {
        let slot = plan.slot;
        match kind {
            Kind::Range(range) => {
                let is_repeat = chain.is_honest(slot) && self.has_block_in(slot);
                require(!is_repeat, "a range of a block that has come")?;
                return check_range(&mut self.begun, range, plan).map(Some);
            }
            Kind::Block(block) => {
                let begun = self.begun.remove(&slot).ok_or("a block without ranges")?;
                require(self.blocks.insert((slot, begun.last_set)), "a block comes twice")?;
                return check_block(block, &begun, plan).map(|()| Some(begun.last_set));
            }
            Kind::Abandoned(abandoned) => {
                self.begun.remove(&slot);
                let is_due = match abandoned.reason.as_str() {
                    "conflict" => !chain.is_honest(slot),
                    // No timer ends a follower's slot.
                    "expired" => false,
                    reason => has_cause(chain, plan, reason),
                };
                require(is_due, &format!("abandoned as {:?} without cause", abandoned.reason))?;
            }
            Kind::Conflict(conflict) => {
                let is_new = self.conflicts.insert((slot, conflict.kind.clone()));
                require(is_new, "a conflict comes twice")?;
                check_accusation(chain, plan, &conflict.kind)?;
            }
            Kind::Drop(drop) => check_drop(drop, plan)?,
            _ => return Err("an event that `Follow` does not have".into()),
        }
        Ok(None)
    }

    /// Whether it has a whole version of this slot.
    pub fn has_block_in(&self, slot: u64) -> bool {
        self.blocks.range((slot, 0)..(slot + 1, 0)).next().is_some()
    }

    /// The parents of its blocks that it has not got, each as its slot and the number of its last set.
    pub fn missing_parents(&self, chain: &Chain) -> impl Iterator<Item = (u64, usize)> {
        let children = self.blocks.iter().map(|&(slot, _)| slot);
        let parents = children.filter(|&slot| chain.lie(slot) != Some(Lie::ParentRoot));
        parents.filter_map(|slot| chain.parent(slot)).filter_map(|parent| {
            if chain.is_honest(parent) && self.has_block_in(parent) {
                return None;
            }
            let last_set = chain.plan(parent)?.sets.iter().position(SetSpec::ends_block)?;
            Some((parent, last_set)).filter(|version| !self.blocks.contains(version))
        })
    }
}
