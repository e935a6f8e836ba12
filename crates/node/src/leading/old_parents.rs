//! Fetches and checks blocks from before the window that partners name as their newest.

use std::time::Duration;

use keelway_api::proto::BlockName;
use keelway_api::{Refusal, Turn};
use keelway_produce::Fetched;

use crate::NodeHandle;
use crate::blocks::fetch::find;

/// Liars can name a new block in each answer, and each costs a search of the cluster.
const MOST_SOUGHT: usize = 16;
/// Every seat's, twice.
const MOST_CHECKED: usize = 64;
const SEEK_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// Begins the fetch unless it is known how that goes.
pub fn fetch(node: &NodeHandle, block: BlockName) -> Fetched {
    let mut blocks = node.core.leading.old_parents.lock();
    if let Some(&fetched) = blocks.get(&block) {
        return fetched;
    }
    if blocks.values().filter(|it| **it != Fetched::Checked).count() < MOST_SOUGHT {
        if blocks.len() >= MOST_SOUGHT + MOST_CHECKED {
            blocks.extract_if(.., |_, it| *it == Fetched::Checked).next();
        }
        blocks.insert(block, Fetched::Coming);
        node.cluster.spawn(seek(node.clone(), block));
    }
    Fetched::Coming
}

async fn seek(node: NodeHandle, block @ (slot, id): BlockName) {
    let blocks = &node.core.leading.old_parents;
    match find(&node, slot, id, &Turn::default()).await {
        Ok(_) => {
            blocks.lock().insert(block, Fetched::Checked);
            return;
        }
        Err(Refusal::NotFound(_)) => {
            let is_scheduled = node.core.schedule().leader(slot).is_some();
            blocks
                .lock()
                .insert(block, if is_scheduled { Fetched::Absent } else { Fetched::Unscheduled });
        }
        Err(_) => {}
    }
    tokio::time::sleep(SEEK_AGAIN_AFTER).await;
    blocks.lock().remove(&block);
}
