//! A toy validator beside a node. It hands the node its epochs and tip, leads its own slots, and prints
//! every block. With it, a node needs no file but its key. See docs/epochs.md.
//!
//! `cargo run --example epoch_host -- DATA_DIR KEYPAIR GENESIS_UNIX_MS IDENTITY[@FIRST_EPOCH..END]...`

#[path = "lead.rs"]
#[allow(dead_code, reason = "its main")]
mod lead;

use std::cell::Cell;
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail};
use keelway_client::proto::SetEpochRequest;
use keelway_client::{Client, FollowKind, Inventory};
use keelway_fragment::{Keypair, PublicKey, Root};

/// Short, so that a trial crosses several.
pub const EPOCH_SLOTS: u64 = 32;
/// The toy has no votes, so it takes a slot for final once it is this old.
const FINAL_SLOTS: u64 = 1000;
const SLOT_MS: u128 = 400;
const LOOK_GAP: Duration = Duration::from_millis(10);

/// Each validator, with the epochs in which it has stake. A real chain has that in its state.
#[derive(Clone)]
pub struct Chain(pub Vec<(PublicKey, Range<u64>)>);

impl Chain {
    fn staked_in(&self, epoch: u64) -> impl Iterator<Item = PublicKey> + Clone {
        self.0.iter().filter(move |(_, epochs)| epochs.contains(&epoch)).map(|(key, _)| *key)
    }

    /// All have the same stake, and lead in turn.
    fn leader(&self, slot: u64) -> Option<PublicKey> {
        self.staked_in(slot / EPOCH_SLOTS).cycle().nth((slot % EPOCH_SLOTS) as usize)
    }

    fn epoch(&self, number: u64) -> SetEpochRequest {
        let slots = number * EPOCH_SLOTS..(number + 1) * EPOCH_SLOTS;
        let leaders = slots.clone().filter_map(|slot| self.leader(slot)).map(|key| key.0);
        SetEpochRequest::new(slots.start, leaders, self.staked_in(number).map(|key| (key.0, 1)))
    }
}

/// Runs until it fails. `slot_now` is the chain's clock, and `on_block` gets each block's slot and id.
pub async fn validate(
    node: &Client,
    (key, chain): (&Keypair, &Chain),
    slot_now: impl Fn() -> u64,
    mut on_block: impl FnMut(u64, Root),
) -> anyhow::Result<()> {
    let newest = Cell::new((0, [0; 32]));
    let follow = async {
        let lowest_slot = || slot_now().saturating_sub(FINAL_SLOTS);
        let mut follower = node.follow(Inventory::from_slot(lowest_slot()));
        loop {
            for event in follower.next_batch().await?.events {
                let Some(FollowKind::Block(block)) = event.kind else { continue };
                let id = block.id[..].try_into()?;
                newest.set(newest.get().max((block.slot, id)));
                on_block(block.slot, id);
            }
            follower.forget_below(lowest_slot());
        }
    };
    let drive = async {
        // After a restart it may have led the present slot already, and a second block is a conflict.
        let (mut told, mut led) = (None, slot_now());
        loop {
            tokio::time::sleep(LOOK_GAP).await;
            let slot = slot_now();
            let may_lead = async {
                if told != Some(slot) {
                    tell(node, chain, slot).await?;
                    told = Some(slot);
                }
                let is_own = slot > led && chain.leader(slot) == Some(key.public());
                Ok::<_, keelway_client::Error>(is_own && is_member(node).await?)
            };
            match may_lead.await {
                Ok(true) if newest.get().0 < slot => {
                    led = slot;
                    let block = format!("slot {slot} by {}\n", key.public()).repeat(1000);
                    lead::lead(node, key, slot, newest.get(), block.as_bytes()).await?;
                }
                Err(error) if !error.is_temporary() => return Err(error.into()),
                _ => {}
            }
        }
    };
    tokio::select! {
        failure = follow => failure,
        failure = drive => failure,
    }
}

/// The same epoch again changes nothing, so a node that has lost its disk is mended within a slot.
pub async fn tell(node: &Client, chain: &Chain, slot: u64) -> Result<(), keelway_client::Error> {
    let epoch = slot / EPOCH_SLOTS;
    // The one before lets a new node check the blocks that are still in its window.
    for number in epoch.saturating_sub(1)..=epoch + 1 {
        if chain.staked_in(number).next().is_some() {
            node.set_epoch(chain.epoch(number)).await?;
        }
    }
    node.set_tip(Some(slot)).await.map(drop)
}

async fn is_member(node: &Client) -> Result<bool, keelway_client::Error> {
    let status = node.status().await?;
    Ok(status.ready && status.member.is_none_or(|it| it.role == "member"))
}

fn parse_validator(word: &str) -> Option<(PublicKey, Range<u64>)> {
    let (key, epochs) = word.split_once('@').unwrap_or((word, "0.."));
    let (first, end) = epochs.split_once("..")?;
    let end = if end.is_empty() { u64::MAX } else { end.parse().ok()? };
    Some((key.parse().ok()?, first.parse().ok()?..end))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [data_dir, keypair, genesis_ms, validators @ ..] = &words[..] else {
        bail!("usage: epoch_host DATA_DIR KEYPAIR GENESIS_UNIX_MS IDENTITY[@FIRST_EPOCH..END]...");
    };
    let chain = validators.iter().map(|word| parse_validator(word)).collect::<Option<_>>();
    let chain = Chain(chain.context("a validator is IDENTITY, IDENTITY@2.. or IDENTITY@0..3")?);
    let genesis = UNIX_EPOCH + Duration::from_millis(genesis_ms.parse()?);
    let slot_now = || (genesis.elapsed().unwrap_or_default().as_millis() / SLOT_MS) as u64;
    let print = |slot, id| println!("slot {slot} has the block {}", hex::encode(id));
    let (node, key) = (Client::for_data_dir(data_dir), Keypair::read(keypair)?);
    validate(&node, (&key, &chain), slot_now, print).await
}
