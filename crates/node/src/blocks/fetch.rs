//! Whole blocks by slot and id.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use keelway_api::proto::NotFound;
use keelway_api::{FetchedBlock, Refusal, Turn, WaitingBlock, proto};
use keelway_entrance::{Blocks, Forwarder};
use keelway_fragment::Root;
use keelway_ledger::LedgerError;
use keelway_pool::{Queue, run};
use keelway_transfer::draft::{Draft, Drafts, Found, Parts, Unfound};
use keelway_transfer::{Plan, Report, Scope};

use crate::chain::gossip;
use crate::core::Core;
use crate::{NodeHandle, Settings};

/// The most sets of a late block that go into one commit: 1 MB in 32:32 sets, and 2 MB at most.
const LATE_SETS_AT_ONCE: usize = 32;

/// What the node's fetches start from.
pub fn drafts(core: &Core) -> Drafts {
    Drafts { archive: core.archive.clone(), chain_version: core.settings.chain_version }
}

/// The node's one way into the log for fetched blocks.
pub fn late_blocks(forwarder: Arc<Forwarder>, settings: &Settings) -> Blocks {
    let log = keelway_log::Options::new(settings.chain_version, settings.log_limit.0);
    // A larger step would not fit in the room that the log keeps free under its limit.
    Blocks::new(forwarder, LATE_SETS_AT_ONCE, log.segment_bytes / 4)
}

/// A block, and how its call ends if every holder trims it between the check and the last piece.
#[derive(Clone, Copy)]
pub struct Wanted {
    block: proto::BlockName,
    if_gone: fn(NotFound) -> Refusal,
}

impl Wanted {
    /// For a call that has more to give, and so must be made again.
    pub fn among_others(block: proto::BlockName) -> Self {
        Self { block, if_gone: |it| Refusal::Busy(it.why) }
    }
}

/// Finds and checks the whole block. Its bytes stay on the disk until they are read.
pub async fn find(
    node: &NodeHandle,
    slot: u64,
    id: Root,
    turn: &Turn,
) -> Result<WaitingBlock, Refusal> {
    node.core.verdict().denies.map_err(Refusal::CatchingUp)?;
    find_anywhere(
        node,
        Wanted { block: (slot, id), if_gone: Refusal::NotFound },
        None,
        turn,
        &mut Report::default(),
    )
    .await
}

/// Asks the log, and then every peer for what it and a `begun` draft lack. This is how an ancestor is found too.
pub async fn find_anywhere(
    node: &NodeHandle,
    wanted: Wanted,
    begun: Option<Arc<Draft>>,
    turn: &Turn,
    report: &mut Report,
) -> Result<WaitingBlock, Refusal> {
    match find_within(node, wanted, Plan::ANYWHERE, begun, turn, report).await {
        Err(Refusal::NotFound(_)) if report.is_cut_off => Err(cut_off(node)),
        found => found,
    }
}

/// Solana's validators count as one unreachable peer. Only a few are asked, and none says that it lacks a block.
pub fn unasked_validators(core: &Core) -> u32 {
    core.settings.solana_gossip.is_some().into()
}

fn not_found(what: &str, unreachable_peers: u32) -> NotFound {
    let why = match unreachable_peers {
        0 => what.into(),
        1 => format!("{what}, but 1 peer was unreachable and may have it"),
        count => format!("{what}, but {count} peers were unreachable and may have it"),
    };
    NotFound { why, unreachable_peers }
}

/// The refusal for what only a peer could tell, while none answers.
pub fn cut_off(node: &NodeHandle) -> Refusal {
    let why = match node.cluster.may_have_unmet_members() {
        true => "no other member has joined or called",
        false => "no peer gives a usable answer",
    };
    Refusal::CatchingUp(format!("cut off: the log lacks what was asked for, and {why}"))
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
            let asks_everyone = plan.scope == Scope::Everyone;
            if draft.wanted().is_some() {
                *report = node.cluster.fetch(draft.clone(), plan).await;
            }
            if asks_everyone {
                gossip::add_from_validators(core, &draft).await;
            }
            run(Queue::Host, move || draft.finish()).await
        }
        None => run(Queue::Host, move || drafts.read_log((slot, id))).await,
    };
    let folder = core.settings.data_dir.display().to_string();
    let found =
        found.map_err(|unfound| match unfound {
            _ if core.is_stopping() => Refusal::Stopping,
            Unfound::Missing | Unfound::DamagedLog(_) if report.is_unfinished => Refusal::Busy(
                format!("not every peer has said yet whether it has that block of slot {slot}"),
            ),
            Unfound::Missing if leader.is_none() => Refusal::NotFound(format!(
                "slot {slot} is unscheduled: the log has no checked copy of that block, and none can be \
                 checked without the leader's key. Add that epoch's schedule, and run `keelway reload`"
            ).into()),
            Unfound::Missing | Unfound::Again(_) => {
                let what = format!("no block of slot {slot} with that id was found");
                Refusal::NotFound(not_found(&what, report.unreachable.max(unasked_validators(core))))
            }
            Unfound::DamagedLog(error) => unreadable(error),
            Unfound::Unwritable(error) => {
                Refusal::Busy(format!("can't keep a fetched block in {folder}: {error}"))
            }
        })?;
    let next = move |reading| next_piece(wanted, reading);
    Ok(waiting(slot, found, |parts| stream::try_unfold((node.clone(), parts), next).boxed()))
}

/// The block as the API takes it.
pub fn waiting<P>(
    slot: u64,
    found: Found<P>,
    read: impl FnOnce(P) -> BoxStream<'static, Result<Bytes, Refusal>>,
) -> WaitingBlock {
    let Found { parent_slot, parent_id, id, alpenglow, bytes, batch_ends, sets, parts } = found;
    let (id, parent_id) = (id.to_vec().into(), parent_id.to_vec().into());
    let alpenglow = alpenglow.map(keelway_stream::alpenglow_of);
    let block = proto::Block { slot, id, parent_slot, parent_id, bytes: bytes.into(), alpenglow };
    WaitingBlock { block, batch_ends, sets, conflict: None, pieces: read(parts) }
}

type Reading = (NodeHandle, Parts);

async fn next_piece(
    wanted: Wanted,
    (node, mut parts): Reading,
) -> Result<Option<(Bytes, Reading)>, Refusal> {
    let mut report = Report::default();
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
                // A peer gave it a moment ago, so one that is unreachable now is likely to have it.
                let is_gone = !report.is_unfinished && report.unreachable == 0;
                return Err(if is_gone {
                    (wanted.if_gone)(why.into())
                } else {
                    Refusal::Busy(why.into())
                });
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
