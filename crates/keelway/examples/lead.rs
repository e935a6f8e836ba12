//! Leads one slot with fragments of its own, as a host does that won't trust its node's roots. See docs/leading.md.
//!
//! `cargo run --example lead -- DATA_DIR KEYPAIR SLOT BLOCK_FILE [PARENT_SLOT PARENT_ID]`

use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use bytes::Bytes;
use hex::FromHex;
use keelway_client::{Client, HistoryItem, Kind, Start, stream};
use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Root, Shape};
use tokio::time::timeout;

const RETRY_AFTER: Duration = Duration::from_secs(2);
/// The length of the default window.
const PATIENCE: Duration = Duration::from_secs(60);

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
    let (mut id, mut signed) = (parent_id, Vec::new());
    // Each set leaves as soon as it is signed, so the first travel while the last are encoded.
    let mut sets = BlockEncoder::new(plan).finish(leader, Shape::STANDARD, block).map(|set| {
        let fragments: Vec<Bytes> = set.fragments.into_iter().map(Bytes::from).collect();
        id = set.root;
        signed.extend(fragments.clone());
        fragments
    });
    submit(node.submit_sets(stream::iter(&mut sets))).await?;
    // If the node was away, the rest are signed now and submitted below.
    sets.for_each(drop);

    // A node that crashes loses what it has not logged. The same fragments again do no harm.
    let (mut events, began) = (node.subscribe(Start::Slot(slot)), Instant::now());
    let mut ending = pin!(async {
        loop {
            match events.next().await?.kind {
                Some(Kind::Block(it)) if it.slot == slot => return anyhow::Ok(it.id),
                Some(Kind::Late(it)) if it.slot == slot => return Ok(it.id),
                Some(Kind::Abandoned(it)) if it.slot == slot => bail!("abandoned: {}", it.reason),
                _ => {}
            }
        }
    });
    while began.elapsed() < PATIENCE {
        match timeout(RETRY_AFTER, &mut ending).await {
            Ok(logged) if logged.as_ref().is_ok_and(|logged| logged[..] == id) => return Ok(id),
            Ok(other) => return other.and(Err(anyhow!("the slot has another block"))),
            Err(_) => submit(node.submit_fragments(&signed)).await?,
        }
    }
    bail!("the node has not logged the block")
}

/// A node that is away is no failure, since the fragments are submitted again.
async fn submit(
    call: impl Future<Output = Result<(), keelway_client::Error>>,
) -> anyhow::Result<()> {
    match timeout(PATIENCE, call).await.context("the node hangs")? {
        Err(error) if !error.is_temporary() => Err(error.into()),
        _ => Ok(()),
    }
}

/// Whether the node or a peer has a block that the one of `slot` could build on.
pub async fn has_chain_begun(node: &Client, slot: u64) -> anyhow::Result<bool> {
    let Some(last) = slot.checked_sub(1) else { return Ok(false) };
    let mut history = node.history(slot.saturating_sub(u16::MAX.into()), last).await?;
    while let Some(item) = history.next().await? {
        if matches!(item, HistoryItem::Block(_)) {
            return Ok(true);
        }
    }
    Ok(false)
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
        [] if has_chain_begun(&node, slot).await? => {
            bail!("the chain has begun, so name the parent")
        }
        [] => (slot.saturating_sub(1), [0; 32]),
        [slot, id] => (slot.parse()?, Root::from_hex(id)?),
        _ => bail!("a parent is a slot and an id"),
    };
    println!("{}", hex::encode(lead(&node, &Keypair::read(keypair)?, slot, parent, &block).await?));
    Ok(())
}
