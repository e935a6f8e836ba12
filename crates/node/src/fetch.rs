//! Whole blocks by slot and id.

use std::sync::Arc;

use keelway_api::{FetchedBlock, Refusal, proto};
use keelway_fragment::{Root, WholeSet};

use crate::core::Core;

/// The block's sets in order, if the log holds them all.
pub async fn from_log(
    core: Arc<Core>,
    slot: u64,
    id: Root,
) -> Result<Option<Vec<WholeSet>>, Refusal> {
    let sets = tokio::task::spawn_blocking(move || core.archive.block_by_id(slot, &id)).await;
    sets.map_err(|_| Refusal::Stopping)?.map_err(|error| Refusal::DamagedLog(error.to_string()))
}

/// Joins sets that have been checked to be one block. `None` if there are none.
pub fn assemble(sets: &[WholeSet]) -> Option<FetchedBlock> {
    let (first, last) = sets.first().zip(sets.last())?;
    let (mut bytes, mut batch_ends) = (0, Vec::new());
    for set in sets {
        batch_ends.extend(set.batch_ends().into_iter().map(|end| bytes + end));
        bytes += set.payload_len() as u32;
    }
    let slot = first.key().slot;
    let block = proto::Block {
        slot,
        id: last.root().to_vec().into(),
        parent_slot: slot.saturating_sub(first.parent_offset().into()),
        parent_id: first.chained_root().to_vec().into(),
        bytes: bytes.into(),
    };
    Some(FetchedBlock { block, batch_ends, pieces: sets.iter().map(WholeSet::payload).collect() })
}
