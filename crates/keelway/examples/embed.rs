//! Runs a node inside this process, and prints each block. See docs/embedding.md.
//!
//! `cargo run --example embed -- CONFIG`

use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::Context;
use keelway_node::proto::{Block, Kind};
use keelway_node::{Node, Settings, Start};

/// Calls `on_block` for each block in the log and each later one, late ones included, until it breaks.
pub async fn follow(
    node: &Node,
    mut on_block: impl FnMut(Block) -> ControlFlow<()>,
) -> anyhow::Result<()> {
    // A node with peers serves nobody until it has caught up.
    let mut events = loop {
        match node.subscribe(Start::Oldest).await {
            Err(why) if why.is_temporary() && !node.is_stopping() => {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            subscribed => break subscribed?,
        }
    };
    loop {
        for event in events.next_batch().await?.events {
            let block = match event.kind {
                Some(Kind::Block(block)) => block,
                // Its slot had ended without it, so no ranges came.
                Some(Kind::Late(late)) => {
                    node.fetch_block(late.slot, late.id[..].try_into()?).await?.block
                }
                _ => continue,
            };
            if on_block(block).is_break() {
                return Ok(());
            }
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
