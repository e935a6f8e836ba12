//! Fetches whole blocks through the production code.

use anyhow::{Context, Result};
use keelway_fragment::Root;
use keelway_log::LogReader;
use keelway_peers::draft::{Draft, Found};
use keelway_stream::archive::Archive;
use keelway_stream::proto::{Block, FetchedBlock};

use crate::scenario::CHAIN_VERSION;

/// The block, if the log alone has all of it.
pub(crate) fn from_log(log: &LogReader, slot: u64, id: Root) -> Result<Option<FetchedBlock>> {
    let draft =
        Draft::new(Archive::new(log.clone()), std::env::temp_dir(), CHAIN_VERSION, slot, id);
    draft.finish().ok().map(|found| load(slot, id, found)).transpose()
}

fn load(slot: u64, id: Root, found: Found) -> Result<FetchedBlock> {
    let Found { parent_slot, parent_id, bytes, batch_ends, sets, parts } = found;
    let (id, parent_id) = (id.to_vec().into(), parent_id.to_vec().into());
    let block = Block { slot, id, parent_slot, parent_id, bytes: bytes.into() };
    let pieces = parts.collect::<Result<_, _>>().context("reading a fetched block back")?;
    Ok(FetchedBlock { block, batch_ends, sets, pieces })
}
