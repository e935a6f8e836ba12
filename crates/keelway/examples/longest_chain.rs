//! A toy validator that builds on the longest chain, and goes on from its saved root after a restart.
//! It agrees with the examples in Python and TypeScript. See docs/clients.md.
//!
//! `cargo run --example longest_chain -- DATA_DIR KEY_FILE ROOT_FILE`

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::iter::successors;

use anyhow::{Result, bail};
use keelway_client::{Client, Leader};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// The toy has no votes, so a block is final once this many are built on it.
const FINAL_DEPTH: usize = 32;

/// The state after a block. The default, with a height of 0, is the state before the first block.
#[derive(Clone, Default, Deserialize, Serialize)]
struct Bank {
    slot: u64,
    id: [u8; 32],
    parent: [u8; 32],
    height: u64,
    state: String,
}

/// Makes a block on `head` in each of the key's slots.
async fn lead(mut leader: Leader, head: &RefCell<Bank>) -> Result<()> {
    loop {
        let turn = leader.next_turn().await?;
        let Bank { slot, id, height, .. } = *head.borrow();
        let parent = (height > 0).then_some((slot, id));
        if slot >= turn.slot || (parent.is_none() && turn.newest.is_some()) {
            continue; // It has not replayed a block to build on.
        }
        let block = format!("the transactions of slot {}", turn.slot);
        if let Err(error) = leader.produce(turn.slot, parent, block).await {
            eprintln!("slot {} is lost: {error}", turn.slot);
        }
    }
}

/// Replays every block after the root, which `head` holds at first, and moves both.
async fn replay(client: Client, head: &RefCell<Bank>, root_file: &str) -> Result<()> {
    let root = head.borrow().clone();
    let mut blocks = client.blocks(if root.height > 0 { root.slot + 1 } else { 0 });
    let mut banks = HashMap::from([(root.id, root)]);
    loop {
        let block = blocks.next().await?;
        let Some(before) = banks.get(&block.parent_id) else {
            continue; // It is on a fork that the root has left.
        };
        let state = hex::encode(Sha256::digest([before.state.as_bytes(), &block.data].concat()));
        let (slot, id, parent, height) = (block.slot, block.id, before.id, before.height + 1);
        println!("slot {slot} height {height} state {state}");
        banks.insert(id, Bank { slot, id, parent, height, state });
        if (height, slot) <= (head.borrow().height, head.borrow().slot) {
            continue;
        }
        head.replace(banks[&id].clone());

        let mut chain = successors(banks.get(&id), |bank| banks.get(&bank.parent));
        if let Some(root) = chain.nth(FINAL_DEPTH).filter(|bank| bank.height > 0).cloned() {
            save(&root, root_file)?;
            banks.retain(|_, bank| bank.slot >= root.slot);
            blocks.forget_below(root.slot + 1);
            // If the node is away, the next block tells it.
            _ = client.set_root(Some(root.slot)).await;
        }
    }
}

fn save(root: &Bank, root_file: &str) -> Result<()> {
    let new = format!("{root_file}.new");
    let mut file = File::create(&new)?;
    file.write_all(&serde_json::to_vec(root)?)?;
    file.sync_all()?;
    Ok(fs::rename(new, root_file)?)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, data_dir, key_file, root_file] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: longest_chain DATA_DIR KEY_FILE ROOT_FILE");
    };
    let head = RefCell::new(match fs::read(root_file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Bank::default(),
        saved => serde_json::from_slice(&saved?)?,
    });
    let client = Client::for_data_dir(data_dir);
    let leader = Leader::open(client.clone(), key_file)?;
    tokio::try_join!(lead(leader, &head), replay(client, &head, root_file))?;
    Ok(())
}
