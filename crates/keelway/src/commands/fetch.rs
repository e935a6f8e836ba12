//! `keelway fetch`: gets one block by slot and id, and writes it to a file.

use std::{
    fs::File,
    io::Write,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::Context;
use bytes::Bytes;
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
    let FetchedBlock { block, pieces, .. } =
        match runtime.block_on(args.node.client()?.fetch_block(args.slot, args.id)) {
            Err(Error::Refused(Refusal::NotFound(why))) => {
                eprintln!("keelway: {why}");
                return Ok(ExitCode::FAILURE);
            }
            fetched => fetched?,
        };
    if let Some(path) = &args.out {
        write_pieces(path, &pieces).with_context(|| format!("can't write {}", path.display()))?;
    }
    if args.json {
        let sha256 = pieces.iter().fold(Sha256::new(), Digest::chain_update).finalize();
        let line = serde_json::json!({
            "slot": block.slot,
            "id": hex::encode(&block.id),
            "bytes": block.bytes,
            "sha256": hex::encode(sha256),
            "parent_slot": block.parent_slot,
            "parent_id": hex::encode(&block.parent_id),
        });
        println!("{line}");
    } else {
        let parent_id = hex::encode(&block.parent_id);
        println!("{}, parent id {parent_id}", Kind::Block(block));
    }
    Ok(ExitCode::SUCCESS)
}

fn write_pieces(path: &Path, pieces: &[Bytes]) -> std::io::Result<()> {
    let mut file = File::create(path)?;
    pieces.iter().try_for_each(|piece| file.write_all(piece))
}
