//! Fetches late blocks, and both versions of a split block, by id, and checks what the node returns.

use std::sync::Arc;
use std::time::Duration;

use keelway_client::FetchedBlock;
use keelway_fragment::Root;
use serde::{Deserialize, Serialize};

use super::rules::may_follow;
use crate::record::Record;
use crate::run::Run;
use crate::traffic::{BlockPlan, Lie};

const PATIENCE: Duration = Duration::from_secs(20);
const RETRY: Duration = Duration::from_millis(100);
/// A rare version makes a node call most of its peers. All nodes at once would make millions of calls.
const ASKERS_IN_A_LARGE_CLUSTER: usize = 4;

/// What a `late` says of its block.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct LateBlock {
    slot: u64,
    id: Root,
    parent: (u64, Root),
}

impl LateBlock {
    /// `None` if an id has the wrong length.
    pub fn of(slot: u64, id: &[u8], parent_slot: u64, parent_id: &[u8]) -> Option<Self> {
        Some(Self {
            slot,
            id: id.try_into().ok()?,
            parent: (parent_slot, parent_id.try_into().ok()?),
        })
    }
}

/// Fetches the versions of the run's last split block, if it has one. A spare can ask only its
/// primary, so it is not expected to find them.
pub(crate) async fn both_versions(run: Arc<Run>, node: usize) {
    let chain = &run.plan.chain;
    let split = chain.slots.clone().rfind(|&slot| chain.lie(slot) == Some(Lie::Split));
    let asks = run.plan.honest <= 64 || node < ASKERS_IN_A_LARGE_CLUSTER;
    let split = split.filter(|_| asks && run.plan.last_spare() != Some(node));
    let Some(known) = split.and_then(|slot| run.slot(slot)) else { return };
    let (slot, signed, client) = (known.plan.slot, known.signed(&run), run.client(node));
    let fetch = async |last_set: usize| {
        let error = match tokio::time::timeout(
            PATIENCE,
            client.fetch_block(slot, signed.roots[last_set].0),
        )
        .await
        {
            Ok(Ok(block)) => {
                if fetched_version(&block, &known.plan, &signed.roots) != Some(last_set) {
                    run.violation(
                        node,
                        format!("slot {slot}: a fetch by id gave what the leader did not sign"),
                    );
                }
                None
            }
            Ok(Err(error)) => Some(error.to_string()),
            Err(_) => Some(format!("no answer in {PATIENCE:?}")),
        };
        run.record(Record::Fetched { node, slot, last_set, error });
    };
    let sets = known.plan.sets.len();
    tokio::join!(fetch(sets / 2 - 1), fetch(sets - 1));
}

/// Fetches the block that a `late` named, and records it as had if it is what its leader signed.
/// It gives the block back if the node did not serve it.
pub(crate) async fn late_block(run: Arc<Run>, node: usize, late: LateBlock) -> Option<LateBlock> {
    let (slot, client) = (late.slot, run.client(node));
    let fetched = match tokio::time::timeout(PATIENCE, client.fetch_block(slot, late.id)).await {
        Ok(Ok(fetched)) => fetched,
        unserved => {
            if matches!(unserved, Ok(Err(error)) if !error.is_temporary()) {
                run.record(Record::LateRefused { node, slot });
            }
            tokio::time::sleep(RETRY).await;
            return Some(late);
        }
    };
    let at_us = run.clock.now_us();
    // Signing a block again takes long, and other consumers are being timed on this runtime.
    let record = tokio::task::block_in_place(|| {
        let (known, block) = (run.slot(slot)?, &fetched.block);
        let last_set = fetched_version(&fetched, &known.plan, &known.signed(&run).roots)?;
        let named = LateBlock::of(slot, &block.id, block.parent_slot, &block.parent_id);
        (named == Some(late)).then_some(Record::Late(node, slot, at_us, last_set))
    });
    match record {
        Some(record) => run.record(record),
        None => {
            run.violation(node, format!("slot {slot}: a late block is not what its leader signed"))
        }
    }
    None
}

/// If a fetched block is a whole and valid version of `plan`, the number of its last set. `roots` has
/// each signed set's root and chained root.
pub fn fetched_version(
    fetched: &FetchedBlock,
    plan: &BlockPlan,
    roots: &[(Root, Root)],
) -> Option<usize> {
    let block = &fetched.block;
    let last_set = roots.iter().position(|(root, _)| root[..] == block.id)?;
    let (path, last) = (plan.path_to(last_set), &plan.sets[last_set]);
    let (mut bytes, mut batch_ends, mut before) = (Vec::new(), Vec::new(), None::<usize>);
    for &set in &path {
        let (spec, start) = (&plan.sets[set], bytes.len());
        let joins = spec.index == before.map_or(0, |before| plan.sets[before].end());
        (joins && may_follow(plan, before.replace(set), spec)).then_some(())?;
        bytes.resize(start + spec.bytes, 0);
        spec.content.fill(&mut bytes[start..]);
        batch_ends.extend(spec.ends_batch().then_some(bytes.len() as u32));
    }
    let is_exact = last.ends_block()
        && fetched.pieces.concat() == bytes
        && fetched.batch_ends == batch_ends
        && (block.slot, block.bytes) == (plan.slot, bytes.len() as u64)
        && block.parent_slot == block.slot - u64::from(last.parent_offset)
        && block.parent_id[..] == roots[path[0]].1;
    is_exact.then_some(last_set)
}
