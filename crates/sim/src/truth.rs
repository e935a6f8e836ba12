//! What the leaders really signed, to hold every event against.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use keelway_fragment::Schedule;
use keelway_reassembly::{ConflictKind, verify_proof};
use keelway_stream::proto::{Conflict, Range};
use keelway_testnet::traffic::{Chain, Lie, SetSpec, SignedBlock};

use crate::scenario::CHAIN_VERSION;

/// Slots beyond the run that have a leader, for forgers to name.
const SCHEDULE_MARGIN: u64 = 8;
/// Enough to fill the smallest memory limit.
const FLOOD_SETS: usize = 16;

fn small_flood(chain: &Chain, slot: u64) -> Option<SignedBlock> {
    let mut plan = chain.plan(slot)?;
    plan.sets.truncate(FLOOD_SETS);
    Some(plan.sign(&chain.leader(slot), chain.chain_version, [0; 32]))
}

pub(crate) struct Truth {
    pub chain: Chain,
    pub schedule: Arc<Schedule>,
    pub blocks: BTreeMap<u64, SignedBlock>,
}

impl Truth {
    pub fn new(chain: &Chain) -> Self {
        let mut signer = chain.signer();
        let blocks = chain.slots.clone().filter_map(|slot| {
            let block =
                if chain.is_flood(slot) { small_flood(chain, slot) } else { signer.sign(slot) };
            Some((slot, block?))
        });
        let scheduled = chain.slots.start - SCHEDULE_MARGIN..=chain.slots.end + SCHEDULE_MARGIN;
        Self {
            chain: chain.clone(),
            schedule: Arc::new(chain.schedule(scheduled)),
            blocks: blocks.collect(),
        }
    }

    pub fn was_signed(&self, slot: u64, position: u8, bytes: &[u8]) -> bool {
        let mut sets = self.blocks.get(&slot).into_iter().flat_map(|block| &block.sets);
        sets.any(|set| set.fragments.get(usize::from(position)).is_some_and(|real| real == bytes))
    }

    /// The sound set that this range is, byte for byte.
    pub fn set_of(&self, range: &Range) -> Result<&SetSpec> {
        let block = self.blocks.get(&range.slot).context("nobody signed this slot")?;
        let place = block.sets.iter().position(|set| set.root == *range.root);
        let place = place.context("nobody signed this root")?;
        let spec = &block.plan.sets[place];
        ensure!(spec.damage.is_none(), "a bad set was delivered");
        ensure!((range.start, range.end) == (spec.index, spec.end()), "wrong indices");
        ensure!(block.chained_roots[place] == *range.chained_root, "wrong chained root");
        ensure!(range.parent_slot == range.slot - u64::from(spec.parent_offset), "wrong parent");
        ensure!(
            range.data.len() == spec.bytes && spec.content.starts_with(&range.data),
            "wrong bytes"
        );
        Ok(spec)
    }

    /// The kinds that a slot may be accused of. A lying parent can cast doubt on an honest child.
    pub fn check_conflict(&self, conflict: &Conflict, needs_proof: bool) -> Result<()> {
        let (slot, kind) = (conflict.slot, conflict.kind.parse::<ConflictKind>()?);
        let lie = self.chain.lie(slot);
        let is_fair = match kind {
            ConflictKind::ParentRoot => lie.is_some() || self.chain.lie(slot - 1).is_some(),
            // Sets of two versions also fail to chain.
            ConflictKind::Chain if lie == Some(Lie::Split) => true,
            _ => lie.and_then(Lie::conflict_kind) == Some(kind.name()),
        };
        ensure!(is_fair, "accused of {kind}, but the lie was {lie:?}");
        if needs_proof || !conflict.proof.is_empty() {
            verify_proof(kind, slot, &conflict.proof, &self.schedule, CHAIN_VERSION)?;
        }
        Ok(())
    }
}
