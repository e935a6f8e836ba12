//! Fetches by id the chain's blocks that no partner offers.
//!
//! Partners offer only what their own logs hold. A member's repair comes to every member in turn, but an
//! observer or a spare reaches the others only by a search.

use std::iter::once;
use std::time::Duration;

use futures_util::future::join_all;
use keelway_api::proto::BlockName;
use keelway_backoff::Backoff;
use keelway_pool::{Queue, run};
use keelway_types::Block;

use crate::NodeHandle;
use crate::blocks::follow;

/// The first pause gives repair time for its offers. Later ones are longer, since a failed search asks the whole cluster.
const PAUSE: Backoff = Backoff::from_secs(4, 16);
const MOST_ASKED: usize = 8;
const LIST_PATIENCE: Duration = Duration::from_secs(2);

pub async fn fetch_blocks(node: NodeHandle) {
    let (mut pause, mut sought) = (PAUSE.first, None);
    loop {
        tokio::time::sleep(pause).await;
        let earlier = std::mem::replace(&mut sought, missing_block(&node).await);
        if sought.is_none() || sought != earlier {
            pause = PAUSE.first;
            continue;
        }
        while let Some(block) = sought
            && !is_offered(&node, block).await
        {
            follow::log_ancestor(&node, block).await;
            sought = missing_block(&node).await;
            if sought == Some(block) {
                break;
            }
        }
        pause = PAUSE.after(pause);
    }
}

/// Repair decides about such a block, and may leave it out to spare the log.
async fn is_offered(node: &NodeHandle, block @ (slot, _): BlockName) -> bool {
    let list = |peer| node.cluster.list_blocks(peer, once(slot..slot + 1).collect(), LIST_PATIENCE);
    let lists = join_all(node.cluster.peers_to_ask().into_iter().take(MOST_ASKED).map(list)).await;
    lists.iter().flatten().flatten().any(|it| it.blocks.contains(&block))
}

/// The block from which most of the newest ones descend, so that no lone liar can start a search.
async fn missing_block(node: &NodeHandle) -> Option<BlockName> {
    node.cluster.is_spare().then_some(())?;
    follow::check_caught_up(node).ok()?;
    let (chain, archive) = (node.core.history.lock().chain.clone(), node.core.archive.clone());
    // The ledger answers once it has noted all that it has logged.
    node.core.with_ledger(|_| ()).await?;
    let schedule = node.core.schedule();
    let missing = chain.lock().missing_ancestor(None, &schedule)?.loggable?;
    let children = run(Queue::Upkeep, move || archive.children(missing.slot)).await.ok()?;
    let link = children.iter().find(|it| Block::new(it.parent, &it.id) == missing)?;
    Some((link.parent, link.id))
}
