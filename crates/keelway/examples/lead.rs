//! Leads one slot through a running node, as a validator does. See docs/leading.md.
//!
//! `cargo run --example lead -- DATA_DIR KEYPAIR SLOT BLOCK_FILE [PARENT_SLOT PARENT_ID]`

use anyhow::{Context, bail};
use bytes::Bytes;
use hex::FromHex;
use keelway_client::{Client, Kind, Start};
use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Root, Shape};

/// Signs `block`, has the node send it, and returns its id once it is durable there.
pub async fn lead(
    node: &Client,
    leader: &Keypair,
    slot: u64,
    (parent_slot, parent_id): (u64, Root),
    block: &[u8],
) -> anyhow::Result<Root> {
    let parent_offset = slot.checked_sub(parent_slot).and_then(|back| back.try_into().ok());
    let plan = BlockPlan {
        chain_version: node.status().await?.chain_version.try_into()?,
        slot,
        parent_offset: parent_offset.context("the parent must be up to 65,535 slots earlier")?,
        parent_id,
    };
    let mut id = parent_id;
    // Each set leaves as soon as it is signed, so the first travel while the last are encoded.
    for set in BlockEncoder::new(plan).finish(leader, Shape::STANDARD, block) {
        id = set.root;
        let fragments: Vec<Bytes> = set.fragments.into_iter().map(Bytes::from).collect();
        node.submit_fragments(&fragments).await?;
    }

    let mut events = node.subscribe(Start::Slot(slot));
    loop {
        match events.next().await?.kind {
            Some(Kind::Block(block)) if block.slot == slot && block.id[..] == id => return Ok(id),
            Some(Kind::Block(block)) if block.slot == slot => bail!("the slot has another block"),
            Some(Kind::Abandoned(it)) if it.slot == slot => bail!("abandoned: {}", it.reason),
            _ => {}
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [data_dir, keypair, slot, block_file, parent @ ..] = &words[..] else {
        bail!("usage: lead DATA_DIR KEYPAIR SLOT BLOCK_FILE [PARENT_SLOT PARENT_ID]");
    };
    let slot: u64 = slot.parse()?;
    let (node, block) = (Client::for_data_dir(data_dir), std::fs::read(block_file)?);
    let parent = match parent {
        // To name a complete parent by another id is a conflict, with a proof against the leader.
        [] if node.status().await?.blocks > 0 => bail!("the chain has begun, so name the parent"),
        [] => (slot.saturating_sub(1), [0; 32]),
        [slot, id] => (slot.parse()?, Root::from_hex(id)?),
        _ => bail!("a parent is a slot and an id"),
    };
    println!("{}", hex::encode(lead(&node, &Keypair::read(keypair)?, slot, parent, &block).await?));
    Ok(())
}
