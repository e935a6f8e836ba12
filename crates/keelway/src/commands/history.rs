//! `keelway history`: gets the blocks of a range of slots, oldest first, or those of one chain.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use keelway_client::proto::{BlockName, HistoryGap};
use keelway_client::{FetchedBlock, HistoryItem};

use super::fetch::{describe, parse_id, write_block};
use super::node::NodeArgs;

#[derive(clap::Args)]
pub struct Args {
    /// The first slot
    first: u64,
    /// The last slot, inclusive
    last: u64,
    /// Get only this block and its ancestors, newest first
    #[arg(long, value_name = "SLOT:ID", value_parser = parse_block)]
    chain: Option<BlockName>,
    #[command(flatten)]
    node: NodeArgs,
    /// Write each block to DIR/SLOT.block, and any other version of it to DIR/SLOT.ID.block
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Print one JSON object on each line
    #[arg(long)]
    json: bool,
}

fn parse_block(text: &str) -> Result<BlockName, &'static str> {
    let (slot, id) = text.split_once(':').ok_or("give a slot and an id, with a colon between")?;
    Ok((slot.parse().map_err(|_| "a slot is a whole number")?, parse_id(id)?))
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(print_all(args))
}

async fn print_all(Args { first, last, chain, node, out, json }: Args) -> anyhow::Result<ExitCode> {
    let client = node.client()?;
    let mut history = match chain {
        Some(block) => client.history_along(block, first, last).await?,
        None => client.history(first, last).await?,
    };
    if let Some(folder) = &out {
        std::fs::create_dir_all(folder).with_context(|| format!("folder {}", folder.display()))?;
    }
    let (mut is_whole, mut written) = (true, std::collections::BTreeSet::new());
    while let Some(item) = history.next().await? {
        let line = match item {
            HistoryItem::Block(fetched) => {
                if let Some(folder) = &out {
                    let slot = fetched.block.slot;
                    write_block(
                        &folder.join(file_name(&fetched, written.contains(&slot))),
                        &fetched,
                    )?;
                    written.insert(slot);
                }
                describe(fetched, json)?
            }
            HistoryItem::Gap(gap) => {
                is_whole = false;
                describe_gap(gap, chain.is_some(), json)
            }
        };
        writeln!(io::stdout(), "{line}")?;
    }
    Ok(super::verdict(is_whole))
}

fn file_name(FetchedBlock { block, .. }: &FetchedBlock, is_further_version: bool) -> String {
    match is_further_version {
        true => format!("{}.{}.block", block.slot, hex::encode(&block.id)),
        false => format!("{}.block", block.slot),
    }
}

fn describe_gap(
    HistoryGap { first_slot, last_slot, id, reason, unreachable_peers }: HistoryGap,
    is_along_chain: bool,
    json: bool,
) -> String {
    let id = (!id.is_empty()).then(|| hex::encode(id));
    if json {
        let line = serde_json::json!({
            "event": "gap", "first_slot": first_slot, "last_slot": last_slot, "id": id, "reason": reason,
            "unreachable_peers": unreachable_peers,
        });
        return line.to_string();
    }
    let why = match &*reason {
        "unscheduled" => {
            "the node's schedule lacks their leaders, so it can't check a peer's blocks"
        }
        "damaged_log" => "the log is damaged there, and no peer made up for it",
        _ if unreachable_peers > 0 && is_along_chain => {
            "the chain can't be followed past a block that no peer gave"
        }
        _ if unreachable_peers > 0 => {
            "neither the log nor a peer that answered has a block of them"
        }
        _ if is_along_chain => "the chain can't be followed past a block that nobody has",
        _ => "neither the log nor a peer has a block of them",
    };
    let parent = id.map(|id| format!("; the block of slot {last_slot} has the id {id}"));
    let unreachable = match unreachable_peers {
        0 => String::new(),
        1 => "; 1 peer was unreachable".into(),
        count => format!("; {count} peers were unreachable"),
    };
    format!(
        "gap        slots {first_slot} to {last_slot}: {why}{unreachable}{}",
        parent.unwrap_or_default()
    )
}
