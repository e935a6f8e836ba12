//! What the leaders really signed, to hold every event against.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use keelway_fragment::Schedule;
use keelway_stream::proto::{Conflict, FetchedBlock};
use keelway_testnet::check::fetched_version;
use keelway_testnet::traffic::{Chain, SignedBlock};
use keelway_types::{ConflictKind, verify_proof};

use crate::Scenario;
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
    pub fn new(scenario: &Scenario) -> Self {
        let chain = &scenario.chain;
        let mut signer = chain.signer();
        let blocks = chain.slots.clone().filter_map(|slot| {
            let block =
                if chain.is_flood(slot) { small_flood(chain, slot) } else { signer.sign(slot) };
            Some((slot, block?))
        });
        let margin =
            if scenario.is_measured { scenario.window.behind.into() } else { SCHEDULE_MARGIN };
        let scheduled = chain.slots.start - margin..=chain.slots.end + margin;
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

    /// A fetched block is a whole and valid version of what its leader signed.
    pub fn check_block(&self, fetched: &FetchedBlock) -> Result<()> {
        let slot = fetched.block.slot;
        let version = self.blocks.get(&slot).and_then(|signed| {
            let roots = signed.sets.iter().map(|set| set.root).zip(signed.chained_roots.clone());
            fetched_version(fetched, &signed.plan, &roots.collect::<Vec<_>>())
        });
        ensure!(version.is_some(), "a fetched block of slot {slot} is not what its leader signed");
        Ok(())
    }

    pub fn check_proof(&self, conflict: &Conflict, needs_proof: bool) -> Result<()> {
        let (slot, kind) = (conflict.slot, conflict.kind.parse::<ConflictKind>()?);
        if needs_proof || !conflict.proof.is_empty() {
            verify_proof(kind, slot, &conflict.proof, &self.schedule, CHAIN_VERSION)?;
        }
        Ok(())
    }
}
