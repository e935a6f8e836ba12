//! A consumer of `Follow` beside each node's own. It must get each block once and exactly as it was
//! signed, and by the end every honest block that the node's own consumer has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use keelway_client::proto::{Block, Range};
use keelway_client::{FetchedBlock, FollowKind, Inventory};
use parking_lot::Mutex;

use super::fetched_version;
use crate::run::Run;

/// It stands in for a validator's root, and is far enough back for any outage in a test.
const SLOTS_KEPT: u64 = 8192;

/// Clones share what it has got.
#[derive(Clone)]
pub(crate) struct Follower {
    pub node: usize,
    /// For each slot, the last set of each whole version.
    blocks: Arc<Mutex<BTreeMap<u64, BTreeSet<usize>>>>,
}

impl Follower {
    /// It reads until the test stops.
    pub fn start(run: Arc<Run>, node: usize) -> Self {
        let follower = Self { node, blocks: Arc::default() };
        let reader = follower.clone();
        tokio::spawn(async move {
            if let Some(Err(error)) = run.stop.run_until_cancelled(reader.read(&run)).await {
                run.violation(node, format!("follower: {error:#}"));
            }
        });
        follower
    }

    pub fn lacks(&self, slot: u64) -> bool {
        !self.blocks.lock().contains_key(&slot)
    }

    async fn read(&self, run: &Run) -> Result<()> {
        let has = Inventory::from_slot(run.plan.chain.slots.start);
        let mut chain = run.client(self.node).follow(has);
        let mut begun = BTreeMap::<u64, Vec<Range>>::new();
        loop {
            for event in chain.next_batch().await?.events {
                match event.kind {
                    Some(FollowKind::Range(range)) => {
                        let (slot, ranges) = (range.slot, begun.entry(range.slot).or_default());
                        let is_next = ranges.last().map_or(range.start == 0, |last| {
                            last.end == range.start && last.root == range.chained_root
                        });
                        ensure!(is_next, "slot {slot}: a repeat, a hole or a splice");
                        ranges.push(range);
                    }
                    Some(FollowKind::Abandoned(abandoned)) => _ = begun.remove(&abandoned.slot),
                    Some(FollowKind::Block(block)) => {
                        let (slot, ranges) = (block.slot, begun.remove(&block.slot));
                        // Other consumers are being timed on this runtime.
                        let check = || self.check(run, block, ranges.unwrap_or_default());
                        tokio::task::block_in_place(check).context(format!("slot {slot}"))?;
                    }
                    _ => {}
                }
            }
            let root = run.plan.slot_at(run.clock.now()).saturating_sub(SLOTS_KEPT);
            chain.forget_below(root);
            begun = begun.split_off(&root);
        }
    }

    fn check(&self, run: &Run, block: Block, ranges: Vec<Range>) -> Result<()> {
        let (slot, mut bytes) = (block.slot, 0);
        let mut whole = FetchedBlock { block, ..FetchedBlock::default() };
        for range in ranges {
            whole.batch_ends.extend(range.batch_ends.iter().map(|end| bytes + end));
            bytes += range.data.len() as u32;
            whole.pieces.push(range.data);
        }
        let known = run.slot(slot).context("nobody led it")?;
        let last_set = fetched_version(&whole, &known.plan, &known.signed(&run.plan.chain).roots);
        let last_set = last_set.context("the block is not what its leader signed")?;
        ensure!(self.blocks.lock().entry(slot).or_default().insert(last_set), "it came twice");
        Ok(())
    }
}
