//! Keeps blocks coming on a chain from `keelway chain new`, with any number of proposers. It leads each of its slots
//! on the newest block of that seat that it has replayed, and prints every block. It keeps no state, so it has no
//! root to give the node. `longest_chain.rs` shows that part of a validator.
//!
//! `cargo run --example validator -- DATA_DIR KEYPAIR`

use std::cell::Cell;

use anyhow::bail;
use keelway_client::{Client, Leader, ProduceError};

/// It has no votes, so it takes a slot for final once it is this many rounds old.
const FINAL_ROUNDS: u64 = 100;

/// Runs until it fails. `replay` gets each block's slot and bytes, after its parent's.
pub async fn validate(
    node: Client,
    mut leader: Leader,
    mut replay: impl FnMut(u64, &[u8]),
) -> anyhow::Result<()> {
    let first = leader.next_turn().await?;
    let seats = node.status().await?.window.map_or(1, |window| window.proposers.max(1));
    let by_seat = vec![Cell::new(None); seats as usize];
    let newest = |slot: u64| &by_seat[(slot % seats) as usize];
    let follow = async {
        let mut blocks = node.blocks(first.newest.map_or(0, |(slot, _)| slot));
        loop {
            let block = blocks.next().await?;
            replay(block.slot, &block.data);
            newest(block.slot).update(|it| it.max(Some((block.slot, block.id))));
            blocks.forget_below(block.slot.saturating_sub(FINAL_ROUNDS * seats));
        }
    };
    let lead = async {
        loop {
            let turn = leader.next_turn().await?;
            // A seat that was idle for long goes on from the chain's newest block.
            let recent = turn.slot.saturating_sub(u16::MAX.into())..turn.slot;
            let parent =
                newest(turn.slot).get().filter(|it| recent.contains(&it.0)).or(turn.newest);
            match leader.produce(turn.slot, parent, format!("by {}", leader.public())).await {
                Err(error @ ProduceError::Note { .. }) => return Err(error.into()),
                Err(error) => eprintln!("slot {} is lost: {error}", turn.slot),
                Ok(_) => {}
            }
        }
    };
    tokio::select! {
        failure = follow => failure,
        failure = lead => failure,
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let [_, data_dir, keypair] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: validator DATA_DIR KEYPAIR");
    };
    let node = Client::for_data_dir(data_dir);
    let print = |slot, bytes: &[u8]| println!("slot {slot}: {}", bytes.escape_ascii());
    validate(node.clone(), Leader::open(node, keypair)?, print).await
}
