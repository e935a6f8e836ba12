//! Runs a node inside this process, and prints each block. See docs/embedding.md.
//!
//! `cargo run --example embed -- CONFIG`

use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::Context;
use keelway_node::proto::{Block, FollowKind, Inventory};
use keelway_node::{Node, Settings};

/// A follower's list has a limit, so it is cut back to the root after this many new entries.
const ENTRIES_PER_CALL: usize = 1000;

/// Calls `on_block` for each block of the window and each later one, until it breaks.
pub async fn follow(
    node: &Node,
    mut on_block: impl FnMut(Block) -> ControlFlow<()>,
) -> anyhow::Result<()> {
    let mut has = Inventory::default();
    loop {
        // A validator would give the slot after its root.
        has.forget_below(node.status().window.unwrap_or_default().first);
        let mut chain = match node.follow(has.clone()) {
            // A node with peers serves nobody until it has caught up.
            Err(why) if why.is_temporary() && !node.is_stopping() => {
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
            following => following?,
        };
        let most_entries = has.entries() + ENTRIES_PER_CALL;
        while has.entries() < most_entries {
            let batch = chain.next_batch().await?;
            for event in batch.events.into_iter().filter_map(|it| it.kind) {
                has.note(&event)?;
                if let FollowKind::Block(block) = event
                    && on_block(block).is_break()
                {
                    return Ok(());
                }
            }
            has.note_read_to(batch.read_to);
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let config = std::env::args_os().nth(1).context("usage: embed CONFIG")?;
    let node = Node::start(Settings::from_file(config.as_ref())?)?;
    follow(&node, |block| {
        println!("slot {} has {} bytes", block.slot, block.bytes);
        ControlFlow::Continue(())
    })
    .await
}
