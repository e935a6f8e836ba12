//! `keelway fetch`: gets one block by slot and id, and writes it to a file.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use hex::FromHex;
use keelway_client::proto::AlpenglowFields;
use keelway_client::{Error, Event, FetchedBlock, Kind, Printer, Refusal, Style};
use sha2::{Digest, Sha256};

use super::node::{NodeArgs, unless_frozen};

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

pub fn parse_id(text: &str) -> Result<[u8; 32], &'static str> {
    FromHex::from_hex(text).map_err(|_| "an id is 64 hex digits")
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let client = args.node.client()?;
    let fetch = unless_frozen(&client, client.fetch_block(args.slot, args.id));
    let fetched = match runtime.block_on(fetch) {
        Err(Error::Refused(Refusal::NotFound(why))) => {
            super::warn(why);
            return Ok(ExitCode::FAILURE);
        }
        fetched => fetched?,
    };
    if let Some(path) = &args.out {
        write_block(path, &fetched)?;
    }
    super::say(describe(fetched, args.json)?)?;
    Ok(ExitCode::SUCCESS)
}

/// One line about a block. Its slot's conflict is a field in JSON, and otherwise a second line.
pub fn describe(fetched: FetchedBlock, json: bool) -> anyhow::Result<String> {
    let FetchedBlock { block, pieces, conflict, .. } = fetched;
    let conflict = conflict.map(Kind::Conflict);
    let parent_id = hex::encode(&block.parent_id);
    if !json {
        let conflict = conflict.map(|it| format!("\n{it}")).unwrap_or_default();
        return Ok(format!("{}, parent id {parent_id}{conflict}", Kind::Block(block)));
    }
    let sha256 = pieces.iter().fold(Sha256::new(), Digest::chain_update).finalize();
    let mut line = serde_json::json!({
        "event": "block",
        "slot": block.slot,
        "id": hex::encode(&block.id),
        "bytes": block.bytes,
        "sha256": hex::encode(sha256),
        "parent_slot": block.parent_slot,
        "parent_id": parent_id,
    });
    if let (Some(line), Some(ids)) = (line.as_object_mut(), &block.alpenglow) {
        line.append(&mut serde_json::from_value(serde_json::to_value(AlpenglowFields::from(
            ids,
        ))?)?);
    }
    if conflict.is_some() {
        // As `tail` prints it, so that `proof verify` can read it.
        let (event, mut text) = (Event { kind: conflict, ..Event::default() }, Vec::new());
        Printer::new(Style::Json).print(&event, &mut text)?;
        line["conflict"] = serde_json::from_slice(&text)?;
    }
    Ok(line.to_string())
}

pub fn write_block(path: &Path, block: &FetchedBlock) -> anyhow::Result<()> {
    super::whole_file::write(path, &block.pieces)
}
