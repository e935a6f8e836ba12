//! A stand-in for a validator, for nodes that are started by hand: a schedule, and blocks to match.
//!
//! It signs with a key that anyone can derive and never with a node's identity, so it can't make a
//! real leader equivocate.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use keelway_client::{Client, Error, Refusal};
use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Root, Schedule, Shape};

use crate::commands::node::NodeArgs;

const BLOCK_BYTES: usize = 100_000;
const EPOCH_SLOTS: u64 = 432_000;
const POLL: Duration = Duration::from_millis(50);

fn leader() -> Keypair {
    Keypair::from_seed(*b"keelway stand-in leader, public.")
}

#[derive(clap::Args)]
pub struct ScheduleArgs {
    /// The file to write
    file: PathBuf,
    /// The epoch's first slot
    #[arg(long, value_name = "SLOT", default_value_t = 0)]
    first_slot: u64,
    /// The epoch's length
    #[arg(long, value_name = "N", default_value_t = EPOCH_SLOTS)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=EPOCH_SLOTS))]
    slots: u64,
}

pub fn write_schedule(
    ScheduleArgs { file, first_slot, slots }: ScheduleArgs,
) -> anyhow::Result<()> {
    ensure!(!file.exists(), "{} already exists; name another file", file.display());
    ensure!(first_slot.checked_add(slots).is_some(), "--first-slot is too high");
    let key = leader().public();
    let leaders = (first_slot..first_slot + slots).map(|slot| (slot, key));
    Ok(Schedule::from_leaders(leaders).write_file(file)?)
}

#[derive(clap::Args)]
pub struct LeadArgs {
    #[command(flatten)]
    node: NodeArgs,
    /// Leave one set short of fragments in every slot that is a multiple of N
    #[arg(long, value_name = "N")]
    withhold_every: Option<NonZeroU64>,
}

/// Runs until it is stopped, and waits for a node that is down or whose schedule has run out.
pub fn lead(args: LeadArgs) -> anyhow::Result<()> {
    let client = args.node.client()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // It outlasts each try, or the next block would name a parent that was never made.
    let mut last_block = None;
    loop {
        let Err(error) =
            runtime.block_on(follow_tip(&client, args.withhold_every, &mut last_block));
        ensure!(
            error.is_temporary()
                || matches!(error, Error::Refused(Refusal::Invalid(_) | Refusal::PartlyTaken(_))),
            error
        );
        crate::commands::warn(format_args!("waiting: {error}"));
        std::thread::sleep(Duration::from_secs(1));
    }
}

async fn follow_tip(
    client: &Client,
    withhold_every: Option<NonZeroU64>,
    last_block: &mut Option<(u64, Root)>,
) -> Result<std::convert::Infallible, Error> {
    let status = client.status().await?;
    let chain_version = status.chain_version as u16;
    // An earlier run may have led the current slot, so the first parent is the one after it.
    let mut last_slot = status.window.unwrap_or_default().tip.saturating_add(1);
    let first_parent = (last_slot, [0; 32]);
    loop {
        tokio::time::sleep(POLL).await;
        let slot = client.status().await?.window.unwrap_or_default().tip;
        if slot <= last_slot {
            continue;
        }
        last_slot = slot;
        let parent = last_block.filter(|block| block.0 < slot).unwrap_or(first_parent);
        let parent_offset = u16::try_from(slot - parent.0).unwrap_or(u16::MAX);
        let plan = BlockPlan { chain_version, slot, parent_offset, parent_id: parent.1 };
        let line = format!("slot {slot}\n");
        let bytes: Vec<u8> = line.bytes().cycle().take(BLOCK_BYTES).collect();
        let mut sets: Vec<_> =
            BlockEncoder::new(plan).finish(&leader(), Shape::STANDARD, &bytes).collect();
        let (id, is_withheld) =
            (sets[sets.len() - 1].root, withhold_every.is_some_and(|every| slot % every == 0));
        if is_withheld {
            sets[1].fragments.drain(..usize::from(Shape::STANDARD.m) + 3);
        }
        let fragments = sets.into_iter().flat_map(|set| set.fragments).map(Bytes::from);
        client.submit_fragments(&fragments.collect::<Vec<_>>()).await?;
        if !is_withheld {
            *last_block = Some((slot, id));
        }
    }
}
