//! `keelway fetch`: gets one block by slot and id, and writes it to a file.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use hex::FromHex;
use keelway_client::{Error, FetchedBlock, Kind, Refusal};
use sha2::{Digest, Sha256};

use super::node::NodeArgs;

#[derive(clap::Args)]
pub struct Args {
    /// The block's slot
    slot: u64,
    /// The block's id, 64 hex digits
    #[arg(value_parser = parse_id)]
    id: [u8; 32],
    #[command(flatten)]
    node: NodeArgs,
    /// Write the block's bytes to this file
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Describe the block as one JSON object
    #[arg(long)]
    json: bool,
}

fn parse_id(text: &str) -> Result<[u8; 32], &'static str> {
    FromHex::from_hex(text).map_err(|_| "an id is 64 hex digits")
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let fetched = match runtime.block_on(args.node.client()?.fetch_block(args.slot, args.id)) {
        Err(Error::Refused(Refusal::NotFound(why))) => {
            super::warn(why);
            return Ok(ExitCode::FAILURE);
        }
        fetched => fetched?,
    };
    if let Some(path) = &args.out {
        write_block(path, &fetched)?;
    }
    super::say(describe(fetched, args.json))?;
    Ok(ExitCode::SUCCESS)
}

/// One line about a block.
pub fn describe(FetchedBlock { block, pieces, .. }: FetchedBlock, json: bool) -> String {
    let parent_id = hex::encode(&block.parent_id);
    if !json {
        return format!("{}, parent id {parent_id}", Kind::Block(block));
    }
    let sha256 = pieces.iter().fold(Sha256::new(), Digest::chain_update).finalize();
    let line = serde_json::json!({
        "event": "block",
        "slot": block.slot,
        "id": hex::encode(&block.id),
        "bytes": block.bytes,
        "sha256": hex::encode(sha256),
        "parent_slot": block.parent_slot,
        "parent_id": parent_id,
    });
    line.to_string()
}

pub fn write_block(path: &Path, block: &FetchedBlock) -> anyhow::Result<()> {
    super::whole_file::write(path, &block.pieces)
}
