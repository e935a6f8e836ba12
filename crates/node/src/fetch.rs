//! Whole blocks by slot and id.

use std::sync::Arc;

use keelway_api::{FetchedBlock, Refusal, WaitingBlock, proto};
use keelway_fragment::Root;
use keelway_pool::{Queue, run};
use keelway_transfer::draft::{Draft, Drafts, Found, Unfound};
use keelway_transfer::{Limit, Plan, Report, Scope};

use crate::NodeHandle;
use crate::core::Core;

/// What the node's fetches start from.
pub fn drafts(core: &Core) -> Drafts {
    Drafts { archive: core.archive.clone(), chain_version: core.settings.chain_version }
}

/// Finds and checks the whole block. Its bytes stay on the disk until they are read.
pub async fn find(node: &NodeHandle, slot: u64, id: Root) -> Result<WaitingBlock, Refusal> {
    node.core.readiness.lock().may_serve().map_err(Refusal::CatchingUp)?;
    let plan = Plan { scope: Scope::Everyone, limit: Limit::Needed };
    find_within(node, slot, id, plan, None, &mut Report::default()).await
}

/// Asks the log, and then peers for what it and a `begun` draft lack. What they did goes in `report`.
pub async fn find_within(
    node: &NodeHandle,
    slot: u64,
    id: Root,
    plan: Plan,
    begun: Option<Arc<Draft>>,
    report: &mut Report,
) -> Result<WaitingBlock, Refusal> {
    let core = &node.core;
    let drafts = drafts(core);
    core.wait_for_schedule(Some(slot)).await;
    let leader = core.schedule().leader(slot).copied();
    let found = match leader.filter(|_| plan.scope != Scope::Holders(Vec::new())) {
        Some(leader) => {
            let draft = match begun {
                Some(draft) => draft,
                None => {
                    run(Queue::Host, move || Arc::new(drafts.for_caller((slot, id), leader))).await
                }
            };
            if draft.wanted().is_some() {
                *report = node.cluster.fetch(draft.clone(), plan).await;
            }
            run(Queue::Host, move || draft.finish()).await
        }
        None => run(Queue::Host, move || drafts.read_log((slot, id))).await,
    };
    let folder = core.settings.data_dir.display().to_string();
    let Found { parent_slot, parent_id, bytes, batch_ends, sets, parts } =
        found.map_err(|unfound| match unfound {
            _ if core.is_stopping() => Refusal::Stopping,
            Unfound::Missing if leader.is_none() => Refusal::NotFound(format!(
                "slot {slot} is unscheduled: the log has no checked copy of that block, and none can be \
                 checked without the leader's key. Add that epoch's schedule, and run `keelway reload`"
            )),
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
    Ok(WaitingBlock { block, batch_ends, sets, conflict: None, pieces })
}

/// Reads all of the block into memory, which is then the host's.
pub async fn load(waiting: WaitingBlock) -> Result<FetchedBlock, Refusal> {
    let WaitingBlock { block, batch_ends, sets, conflict, pieces } = waiting;
    let pieces = run(Queue::Host, || pieces.collect::<Result<_, _>>()).await?;
    Ok(FetchedBlock { block, batch_ends, sets, conflict, pieces })
}
