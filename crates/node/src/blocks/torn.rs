//! Fetches the blocks that have a torn set, by their ids.
//!
//! Behind the window, repair asks only a peer that lists the whole block. After a power cut, each peer
//! may lack another of its sets.

use std::collections::BTreeSet;

use keelway_backoff::Backoff;
use keelway_ledger::torn_sets;
use keelway_pool::{Queue, run};

use crate::NodeHandle;
use crate::blocks::follow;

/// Repair usually has the sets by the end of the first.
const PAUSE: Backoff = Backoff::from_secs(1, 8);

/// Ends once no set is torn, since only a start finds any.
pub async fn fetch_blocks(node: NodeHandle) {
    let mut pause = PAUSE.first;
    loop {
        tokio::time::sleep(pause).await;
        let slots = BTreeSet::from_iter(torn_sets(&node.core.reader).map(|(_, set)| set.key.slot));
        if slots.is_empty() {
            return;
        }
        for slot in slots {
            let archive = node.core.archive.clone();
            if let Some(id) = run(Queue::Host, move || archive.torn_block(slot)).await {
                follow::find_ancestor(node.clone(), (slot, id)).await;
            }
        }
        pause = PAUSE.after(pause);
    }
}
