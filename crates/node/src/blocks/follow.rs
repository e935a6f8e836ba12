//! `Follow` on a running node, and how it gets the ancestors that a follower lacks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{FutureExt, StreamExt, stream};
use keelway_api::proto::{BlockName, Inventory};
use keelway_api::{Follower, Located, Refusal, Turn, WaitingBlock};
use keelway_pool::{Queue, run};
use keelway_repair::net::Searched;
use keelway_stream::has_room_for_old_block;
use keelway_transfer::{Plan, Report};

use crate::NodeHandle;
use crate::blocks::fetch;
use crate::blocks::history::find_earlier;
use crate::blocks::usual_ids::by_either_id;
use crate::core::Core;

/// Repair usually has the block by then, and needs only the sets that the log lacks.
const HEAD_START_OF_REPAIR: Duration = Duration::from_millis(250);

impl NodeHandle {
    /// Gives every block from the inventory's lowest slot on, and their ancestors, but for what it lists.
    /// [Note](Inventory::note) each event in a copy, and call again with that to resume or to raise the lowest slot.
    pub fn follow(&self, has: Inventory) -> Result<Follower, Refusal> {
        check_caught_up(self)?;
        let node = self.clone();
        let find = async |node: NodeHandle, block, may_be_earlier| {
            if may_be_earlier && let Some(earlier) = find_earlier(&node, block).await {
                return Some(Located::InSlot(earlier));
            }
            find_ancestor(node, block).await.map(Located::from)
        };
        self.core
            .feed
            .follow(has, Box::new(move |block, far| find(node.clone(), block, far).boxed()))
    }
}

pub fn check_caught_up(node: &NodeHandle) -> Result<(), Refusal> {
    node.core.verdict().serves.map_err(Refusal::CatchingUp)
}

/// Returns the block only if the log can't take it. Otherwise it has the block logged, so that
/// the follower gets it from there once it is durable.
pub async fn find_ancestor(node: NodeHandle, block: BlockName) -> Option<WaitingBlock> {
    if let Some(found) = at_hand(&node, block).await {
        return Some(found);
    }
    let CannotLog { lacks_room } = log_ancestor(&node, block).await?;
    search(&node, block, lacks_room).await
}

async fn at_hand(node: &NodeHandle, block: BlockName) -> Option<WaitingBlock> {
    let find = |block: BlockName| async move {
        let found = node.cluster.ancestor_at_hand(block).await?;
        Some(fetch::waiting(block.0, found, |bytes| stream::iter([Ok(bytes)]).boxed()))
    };
    by_either_id(&node.core, block, find).await
}

/// The block's slot is trimmed or about to be, has a conflict, or has another version.
pub struct CannotLog {
    lacks_room: bool,
}

/// Looks once for the block, and logs it if it is found.
pub async fn log_ancestor(node: &NodeHandle, (slot, id): BlockName) -> Option<CannotLog> {
    let way = way_into_log(node, (slot, id)).await?;
    if way == Way::Shut || !has_room(&node.core, slot, 0).await {
        return Some(CannotLog { lacks_room: way != Way::Shut });
    }
    if way == Way::Open {
        tokio::time::sleep(HEAD_START_OF_REPAIR).await;
    }
    let (leader, drafts) = (*node.core.schedule().leader(slot)?, fetch::drafts(&node.core));
    let draft = run(Queue::Host, move || Arc::new(drafts.for_log((slot, id), leader))).await;
    let fetch = node.cluster.fetch(draft.clone(), Plan::ANYWHERE);
    let has_failed =
        |report: &Report| report.is_answered && !report.is_cut_off && draft.wanted().is_some();
    node.core.failed_searches.run((slot, id), fetch, has_failed).await;
    if draft.wanted().is_some() {
        // The log has then been offered the validators' version, so a search finds it there or with them.
        node.core.validators.get()?.download(slot).await?;
        // The ledger answers once what it took is durable.
        node.core.with_ledger(|_| ()).await?;
        return Some(CannotLog { lacks_room: false });
    }
    let whole = draft.clone();
    let bytes = run(Queue::Host, move || whole.size().1).await;
    if !has_room(&node.core, slot, bytes).await || !node.cluster.can_log_fetched() {
        return Some(CannotLog { lacks_room: false });
    }
    let admitted = (way == Way::PastRepair).then(|| Admitted::new(&node.core, slot));
    if admitted.is_some() {
        // The ledger must have the wider window before the first set.
        node.core.with_ledger(|_| ()).await?;
    }
    node.cluster.log_fetched(draft).await;
    None
}

/// Whether the log can take so many bytes of this slot, and lose no newer one for it.
pub async fn has_room(core: &Core, slot: u64, bytes: u64) -> bool {
    let (log, segment_bytes, window) = (core.reader.clone(), core.segment_bytes(), core.window());
    let check = move || has_room_for_old_block(&log, segment_bytes, bytes, slot + 1..=window.last);
    is_recent(core, slot) || run(Queue::Host, check).await
}

/// Whether the slot would be in the window even if no root held that back.
fn is_recent(core: &Core, slot: u64) -> bool {
    slot.saturating_add(core.settings.window_behind.into()) >= core.window().tip
}

/// Whether the log would take a block.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    Open,
    /// Only while it is [`Admitted`]: its slot has left the window without ending, and repair is not fetching it.
    PastRepair,
    Shut,
}

/// Keeps a slot in the window.
struct Admitted<'a>(&'a Core, u64);

impl<'a> Admitted<'a> {
    fn new(core: &'a Core, slot: u64) -> Self {
        core.tip.lock().hold_for_ancestor(slot);
        core.tick_soon();
        Self(core, slot)
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        self.0.tip.lock().release_ancestor(self.1);
    }
}

/// For a remote reader, which may not pick what the log keeps. A recent block that the log would take is left to
/// repair, so that it is durable first. The reader gets any other without its being logged.
pub async fn read_ancestor(node: &NodeHandle, block: BlockName) -> Option<WaitingBlock> {
    if let Some(found) = at_hand(node, block).await {
        return Some(found);
    }
    if is_recent(&node.core, block.0) && way_into_log(node, block).await? == Way::Open {
        return None;
    }
    search(node, block, false).await
}

async fn search(node: &NodeHandle, block: BlockName, lacks_room: bool) -> Option<WaitingBlock> {
    by_either_id(&node.core, block, |block| search_by(node, block, lacks_room)).await
}

async fn search_by(node: &NodeHandle, block: BlockName, lacks_room: bool) -> Option<WaitingBlock> {
    let (turn, began, mut report) = (Turn::default(), Instant::now(), Report::default());
    let wanted = fetch::Wanted::among_others(block);
    let search = fetch::find_anywhere(node, wanted, None, &turn, &mut report);
    let has_failed = |found: &Result<_, _>| matches!(found, Err(Refusal::NotFound(_)));
    let found = node.core.failed_searches.run(block, search, has_failed).await?;
    let found =
        found.inspect_err(|why| tracing::debug!(%why, "a follower lacks an ancestor")).ok()?;
    if let (Some(&giver), Ok(id)) = (report.givers.first(), found.block.parent_id[..].try_into()) {
        let (parent, took) = ((found.block.parent_slot, id), began.elapsed());
        node.cluster.walk_below(block.0, Searched { parent, giver, took, lacks_room }).await;
    }
    Some(found)
}

/// It answers once all that it saw is durable, or with `None` if the node stops first.
async fn way_into_log(node: &NodeHandle, (slot, id): BlockName) -> Option<Way> {
    let (window, archive) = (node.core.window(), node.core.archive.clone());
    let way = node.core.with_ledger(move |ledger| match ledger.sequencer() {
        it if it.takes_block(slot, window) => Way::Open,
        it if it.lacking(window).contains(slot) => Way::PastRepair,
        _ => Way::Shut,
    });
    let way = way.await?;
    // A slot whose block is torn takes only that block.
    let is_shut =
        way == Way::Shut || run(Queue::Host, move || archive.has_torn_rival(slot, id)).await;
    Some(if is_shut { Way::Shut } else { way })
}
