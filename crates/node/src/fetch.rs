//! Whole blocks by slot and id.

use std::iter::once;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use keelway_api::{FetchedBlock, Refusal, Turn, WaitingBlock, proto};
use keelway_fragment::Root;
use keelway_ledger::LedgerError;
use keelway_pool::{Queue, run};
use keelway_transfer::draft::{Draft, Drafts, Found, Parts, Unfound};
use keelway_transfer::{FIRST_PATIENCE, Plan, Report, Scope};

use crate::NodeHandle;
use crate::core::Core;

/// How many peers are called to see whether the node is cut off. Its partners come first.
const CONTACT_PEERS: usize = 32;
/// A search is repeated if a spare was away, and one on a bad link must not keep that up for ever.
const MOST_SEARCHES: usize = 3;

/// What the node's fetches start from.
pub fn drafts(core: &Core) -> Drafts {
    Drafts { archive: core.archive.clone(), chain_version: core.settings.chain_version }
}

/// A block, and how its call ends if every holder trims it between the check and the last piece.
#[derive(Clone, Copy)]
pub struct Wanted {
    block: proto::BlockName,
    if_gone: fn(String) -> Refusal,
}

impl Wanted {
    /// For a call that has more to give, and so must be made again.
    pub fn among_others(block: proto::BlockName) -> Self {
        Self { block, if_gone: Refusal::Busy }
    }
}

/// Finds and checks the whole block. Its bytes stay on the disk until they are read.
pub async fn find(
    node: &NodeHandle,
    slot: u64,
    id: Root,
    turn: &Turn,
) -> Result<WaitingBlock, Refusal> {
    node.core.readiness.lock().may_serve().map_err(Refusal::CatchingUp)?;
    find_anywhere(node, Wanted { block: (slot, id), if_gone: Refusal::NotFound }, None, turn).await
}

/// Asks the log, and then every peer for what it and a `begun` draft lack. This is how an ancestor is found too.
pub async fn find_anywhere(
    node: &NodeHandle,
    wanted: Wanted,
    mut begun: Option<Arc<Draft>>,
    turn: &Turn,
) -> Result<WaitingBlock, Refusal> {
    let slot = wanted.block.0;
    let is_scheduled = || node.core.schedule().leader(slot).is_some();
    for _ in 0..MOST_SEARCHES {
        // A member that is met during the search may not be asked.
        let is_alone = node.cluster.may_have_unmet_members();
        let (mark, mut report) = (node.cluster.settled_mark(), Report::default());
        match find_within(node, wanted, Plan::ANYWHERE, begun.take(), turn, &mut report).await {
            Err(Refusal::NotFound(_)) if is_alone && is_scheduled() => return Err(alone()),
            Err(Refusal::NotFound(_)) if is_cut_off(node, slot, &report).await? => {
                return Err(cut_off());
            }
            Err(Refusal::NotFound(_))
                if !node.cluster.has_stayed_settled(mark) && is_scheduled() =>
            {
                node.cluster.settle().await.then_some(()).ok_or_else(cut_off)?;
            }
            found => return found,
        }
    }
    Err(Refusal::Busy("a spare kept coming and going during the search".into()))
}

/// Whether a search that found nothing reached no peer, or reaches none now that it is over.
async fn is_cut_off(node: &NodeHandle, slot: u64, report: &Report) -> Result<bool, Refusal> {
    let peers = node.cluster.peers_to_ask();
    if peers.is_empty() || !report.has_asked {
        return Ok(false);
    } else if !report.is_answered || is_cut_off_with_primary(node) {
        return Ok(true);
    }
    for peer in peers.into_iter().take(CONTACT_PEERS).filter(|_| !report.stalled.is_empty()) {
        let slots = once(slot..slot.saturating_add(1)).collect();
        if node.cluster.list_blocks(peer, slots, FIRST_PATIENCE).await.map_err(cannot_ask)?.is_ok()
        {
            return Ok(false);
        }
    }
    Ok(!report.stalled.is_empty())
}

/// A spare asks only its primary, which answers from its own log even while it is cut off or behind.
pub fn is_cut_off_with_primary(node: &NodeHandle) -> bool {
    let is_lagging = node.core.readiness.lock().lag.is_some();
    is_lagging && node.cluster.is_spare()
}

/// The refusal for what only a peer could tell, while none answers.
pub fn cut_off() -> Refusal {
    Refusal::CatchingUp("cut off: the log lacks what was asked for, and no peer answers".into())
}

/// The same, for a first node that has met no other member.
pub fn alone() -> Refusal {
    let why = "cut off: the log lacks what was asked for, and no other member has joined or called";
    Refusal::CatchingUp(why.into())
}

/// The refusal for a request that this node could not send.
pub fn cannot_ask(error: std::io::Error) -> Refusal {
    Refusal::Busy(format!("the node can't call its peers just now: {error}"))
}

/// The refusal for a log that can't be read, for now or for good.
pub fn unreadable(error: LedgerError) -> Refusal {
    match error.is_temporary() {
        true => Refusal::Busy(error.to_string()),
        false => Refusal::DamagedLog(error.to_string()),
    }
}

/// Asks the log, and then peers for what it and a `begun` draft lack. What they did goes in `report`.
pub async fn find_within(
    node: &NodeHandle,
    wanted @ Wanted { block: (slot, id), .. }: Wanted,
    plan: Plan,
    begun: Option<Arc<Draft>>,
    turn: &Turn,
    report: &mut Report,
) -> Result<WaitingBlock, Refusal> {
    let core = &node.core;
    let drafts = drafts(core);
    core.wait_for_schedule(Some(slot)).await;
    let leader = core.schedule().leader(slot).copied();
    turn.take_back().await;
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
            Unfound::Missing | Unfound::DamagedLog(_) if report.is_unfinished => Refusal::Busy(
                format!("not every peer has said yet whether it has that block of slot {slot}"),
            ),
            Unfound::Missing if leader.is_none() => Refusal::NotFound(format!(
                "slot {slot} is unscheduled: the log has no checked copy of that block, and none can be \
                 checked without the leader's key. Add that epoch's schedule, and run `keelway reload`"
            )),
            Unfound::Missing | Unfound::Again(_) => {
                Refusal::NotFound(format!("no block of slot {slot} with that id was found"))
            }
            Unfound::DamagedLog(error) => unreadable(error),
            Unfound::Unwritable(error) => {
                Refusal::Busy(format!("can't keep a fetched block in {folder}: {error}"))
            }
        })?;
    let (id, parent_id) = (id.to_vec().into(), parent_id.to_vec().into());
    let block = proto::Block { slot, id, parent_slot, parent_id, bytes: bytes.into() };
    let next = move |reading| next_piece(wanted, reading);
    let pieces = stream::try_unfold((node.clone(), parts), next).boxed();
    Ok(WaitingBlock { block, batch_ends, sets, conflict: None, pieces })
}

type Reading = (NodeHandle, Parts);

async fn next_piece(
    wanted: Wanted,
    (node, mut parts): Reading,
) -> Result<Option<(Bytes, Reading)>, Refusal> {
    let (mark, mut report) = (node.cluster.settled_mark(), Report::default());
    loop {
        // After the last piece, the file is closed on the pool too, since freeing a large one takes time.
        let Some((part, rest)) = run(Queue::Host, || Some((parts.next()?, parts))).await else {
            return Ok(None);
        };
        parts = rest;
        match part {
            Ok(piece) => return Ok(Some((piece, (node, parts)))),
            Err(Unfound::Again(draft)) => report = node.cluster.fetch_again(draft).await,
            Err(_) if node.core.is_stopping() => return Err(Refusal::Stopping),
            Err(Unfound::DamagedLog(error)) => return Err(unreadable(error)),
            Err(Unfound::Unwritable(error)) => {
                let folder = node.core.settings.data_dir.display();
                let why = format!("can't read a fetched block back in {folder}: {error}");
                return Err(Refusal::Busy(why));
            }
            Err(Unfound::Missing) => {
                let why =
                    "the block had no room within `log-limit`, and nobody gave it a second time";
                let is_gone = !report.is_unfinished
                    && !node.cluster.may_have_unmet_members()
                    && !is_cut_off(&node, wanted.block.0, &report).await?
                    && node.cluster.has_stayed_settled(mark);
                let refuse = if is_gone { wanted.if_gone } else { Refusal::Busy };
                return Err(refuse(why.into()));
            }
        }
    }
}

/// Reads all of the block into memory, which is then the host's.
pub async fn load(waiting: WaitingBlock) -> Result<FetchedBlock, Refusal> {
    let WaitingBlock { block, batch_ends, sets, conflict, pieces } = waiting;
    let pieces = pieces.try_collect().await?;
    Ok(FetchedBlock { block, batch_ends, sets, conflict, pieces })
}
