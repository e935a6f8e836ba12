//! `Follow` on a running node, and how it gets the ancestors that a follower lacks.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use keelway_api::proto::{BlockName, Inventory};
use keelway_api::{Follower, Refusal, Turn, WaitingBlock};
use keelway_pool::{Queue, run};
use keelway_transfer::{Plan, Report};

use crate::unread::room;
use crate::{NodeHandle, fetch};

/// Repair usually has the block by then, and needs only the sets that the log lacks.
const HEAD_START_OF_REPAIR: Duration = Duration::from_millis(250);

impl NodeHandle {
    /// Gives every block from the inventory's lowest slot on, and their ancestors, but for what it lists.
    /// [Note](Inventory::note) each event in a copy, and call again with that to resume or to raise the lowest slot.
    pub fn follow(&self, has: Inventory) -> Result<Follower, Refusal> {
        check_caught_up(self)?;
        let node = self.clone();
        self.core
            .feed
            .follow(has, Box::new(move |block| find_ancestor(node.clone(), block).boxed()))
    }
}

pub fn check_caught_up(node: &NodeHandle) -> Result<(), Refusal> {
    node.core.readiness.lock().may_serve().map_err(Refusal::CatchingUp)
}

/// Returns the block only if the log can't take it, or has no room for it. Otherwise it has the block logged, so that
/// the follower gets it from there once it is durable.
pub async fn find_ancestor(node: NodeHandle, (slot, id): BlockName) -> Option<WaitingBlock> {
    let has_room = |bytes| room::for_ancestors(&node.core).is_none_or(|room| bytes < room);
    if !can_log(&node, (slot, id)).await? || !has_room(0) {
        return search(&node, (slot, id)).await;
    }
    tokio::time::sleep(HEAD_START_OF_REPAIR).await;
    let (leader, drafts) = (*node.core.schedule().leader(slot)?, fetch::drafts(&node.core));
    let draft = run(Queue::Host, move || Arc::new(drafts.for_log((slot, id), leader))).await;
    let fetch = node.cluster.fetch(draft.clone(), Plan::ANYWHERE);
    let is_vain = |report: &Report| report.is_answered && draft.wanted().is_some();
    node.core.vain_searches.run((slot, id), fetch, is_vain).await;
    if draft.wanted().is_some() {
        return None;
    }
    let whole = draft.clone();
    let bytes = run(Queue::Host, move || whole.size().1).await;
    if !has_room(bytes) || !node.cluster.can_log_fetched() {
        // This draft has the sets as the log stores them, which is of no use to a caller.
        drop(draft);
        return search(&node, (slot, id)).await;
    }
    node.cluster.log_fetched(draft).await;
    None
}

/// For a remote reader, which gets the block without its being logged.
pub async fn read_ancestor(node: &NodeHandle, block: BlockName) -> Option<WaitingBlock> {
    if node.core.window().first <= block.0 {
        tokio::time::sleep(HEAD_START_OF_REPAIR).await;
    }
    search(node, block).await
}

async fn search(node: &NodeHandle, block: BlockName) -> Option<WaitingBlock> {
    let turn = Turn::default();
    let search = fetch::find_anywhere(node, fetch::Wanted::among_others(block), None, &turn);
    let is_vain = |found: &Result<_, _>| matches!(found, Err(Refusal::NotFound(_)));
    let found = node.core.vain_searches.run(block, search, is_vain).await?;
    found.inspect_err(|why| tracing::debug!(%why, "a follower lacks an ancestor")).ok()
}

/// It answers once all that it saw is durable, or with `None` if the node stops first.
async fn can_log(node: &NodeHandle, (slot, id): BlockName) -> Option<bool> {
    let (window, archive) = (node.core.window(), node.core.archive.clone());
    let takes_a_block =
        node.core.with_ledger(move |ledger| ledger.sequencer().takes_block(slot, window)).await?;
    // A slot whose block is torn takes only that block.
    Some(takes_a_block && !run(Queue::Host, move || archive.has_torn_rival(slot, id)).await)
}
