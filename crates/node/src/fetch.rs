//! Whole blocks by slot and id.

use std::sync::Arc;

use keelway_api::{FetchedBlock, Refusal, WaitingBlock, proto};
use keelway_fragment::Root;
use keelway_peers::draft::{Draft, Found, Unfound};

use crate::NodeHandle;

/// Finds and checks the whole block. Its bytes stay on the disk until they are read.
pub async fn find(node: &NodeHandle, slot: u64, id: Root) -> Result<WaitingBlock, Refusal> {
    let core = &node.core;
    core.readiness.lock().verdict().map_err(Refusal::CatchingUp)?;
    let (archive, folder) = (core.archive.clone(), core.settings.data_dir.clone());
    let chain_version = core.settings.chain_version;
    let draft = on_disk(move || Draft::new(archive, folder, chain_version, slot, id)).await?;
    let draft = Arc::new(draft);
    if draft.wants_more() {
        node.cluster.fetch(draft.clone()).await;
    }
    let folder = core.settings.data_dir.display().to_string();
    let Found { parent_slot, parent_id, bytes, batch_ends, parts } =
        on_disk(move || draft.finish()).await?.map_err(|unfound| match unfound {
            _ if core.is_stopping() => Refusal::Stopping,
            Unfound::Missing => {
                Refusal::NotFound(format!("no block of slot {slot} with that id was found"))
            }
            Unfound::DamagedLog(error) => Refusal::DamagedLog(error.to_string()),
            Unfound::Unwritable(error) => {
                Refusal::Busy(format!("can't keep a fetched block in {folder}: {error}"))
            }
        })?;
    let (id, parent_id) = (id.to_vec().into(), parent_id.to_vec().into());
    let block = proto::Block { slot, id, parent_slot, parent_id, bytes: bytes.into() };
    let unreadable =
        move |error| Refusal::Busy(format!("can't read a fetched block back in {folder}: {error}"));
    let pieces = Box::new(parts.map(move |part| part.map_err(&unreadable)));
    Ok(WaitingBlock { block, batch_ends, pieces })
}

/// Reads all of the block into memory, which is then the host's.
pub async fn load(waiting: WaitingBlock) -> Result<FetchedBlock, Refusal> {
    let WaitingBlock { block, batch_ends, pieces } = waiting;
    let pieces = on_disk(|| pieces.collect::<Result<_, _>>()).await??;
    Ok(FetchedBlock { block, batch_ends, pieces })
}

async fn on_disk<T: Send + 'static>(
    job: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Refusal> {
    tokio::task::spawn_blocking(job).await.map_err(|_| Refusal::Stopping)
}
