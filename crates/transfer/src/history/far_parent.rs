//! Finds a parent by its id alone, for a link that [may stand for an earlier slot](may_be_earlier).
//!
//! Such a parent is among the last blocks before a halt. So each source lists its blocks from the named slot
//! down, for a bounded time. A list is only a claim, so the block is fetched: its id covers its slot.

use std::collections::BTreeMap;
use std::iter::{once, successors};
use std::ops::Range;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keelway_ancestry::{NO_ID, may_be_earlier};
use keelway_signature::PublicKey;

use super::holes::History;
use super::{BlockName, Fetched, Listing, Sources};
use crate::{FIRST_PATIENCE, Limit, Plan, Report, Scope};

/// Of one source. That crosses any halt, and reaches thousands of blocks below it.
const MOST_PAGES: usize = 128;
const MOST_TIME: Duration = Duration::from_secs(10);
/// Any leader can name an id that no block has. The peers after the node's partners differ from search to search.
const MOST_PEERS: usize = 12;
/// Each run of slots that is listed is this much longer than the one above it.
const WIDENING: u64 = 16;

/// What came of [`find_far_parent`].
#[derive(Debug, PartialEq, Eq)]
pub enum FarParent<B> {
    /// The block, and its slot.
    Found(B, u64),
    /// Most of the peers that may have it list it in this slot, whose leader is unknown, so it can't be checked.
    Unscheduled(u64),
    /// Every source that was asked has answered, and none has any block that far back.
    BeforeAllLogs,
    /// No source gave it. So many have not ruled it out.
    Unfound(u32),
}

enum Listed {
    In(u64),
    /// With whether it has listed any block at all.
    Nowhere(bool),
    Unknown,
}

/// Looks for the block with this id in that slot and below, first in the log and then with peers.
pub async fn find_far_parent<S: Sources>(
    store: &S,
    named: BlockName,
) -> Result<FarParent<S::Block>, S::Error> {
    let peers = store.peers();
    let unasked = peers.len().saturating_sub(MOST_PEERS) as u32;
    let (mut unsure, mut reaches_back, mut unscheduled) = (0, false, BTreeMap::<u64, u32>::new());
    for sources in [vec![None], peers.into_iter().take(MOST_PEERS).map(Some).collect()] {
        let lists = sources.into_iter().map(|peer| list_down(store, peer, named));
        let mut lists = FuturesUnordered::from_iter(lists);
        while let Some(list) = lists.next().await {
            match list? {
                (peer, Listed::In(slot)) => {
                    store.note_halt(slot);
                    let scope = Scope::Holders(peer.into_iter().collect());
                    let (plan, mut report) =
                        (Plan { scope, limit: Limit::Listed }, Report::default());
                    match store.fetch((slot, named.1), plan, &mut report).await? {
                        Fetched::Block(block, _) => return Ok(FarParent::Found(block, slot)),
                        Fetched::Missing | Fetched::Damaged => unsure += 1,
                    }
                    if store.leader(slot).is_none() {
                        *unscheduled.entry(slot).or_default() += 1;
                    }
                }
                (_, Listed::Unknown) => unsure += 1,
                (_, Listed::Nowhere(has_blocks)) => reaches_back |= has_blocks,
            }
        }
    }
    Ok(match unscheduled.into_iter().find(|&(_, listers)| 2 * listers > unsure) {
        Some((slot, _)) => FarParent::Unscheduled(slot),
        None if unsure == 0 && !reaches_back && !store.is_cut_off_from_members() => {
            FarParent::BeforeAllLogs
        }
        None => FarParent::Unfound(unsure + unasked),
    })
}

/// A page has the lowest blocks of its run, so what it leaves is halved, and the upper half comes first.
async fn list_down<S: Sources>(
    store: &S,
    peer: Option<PublicKey>,
    (named, id): BlockName,
) -> Result<(Option<PublicKey>, Listed), S::Error> {
    let (until, mut runs) = (store.now() + MOST_TIME, widening_runs(named));
    let mut has_blocks = false;
    for _ in 0..MOST_PAGES {
        let Some(run) = runs.pop() else { return Ok((peer, Listed::Nowhere(has_blocks))) };
        let page = match peer {
            _ if store.now() >= until => break,
            Some(peer) => store.list_peer_in_any_epoch(peer, run.clone(), FIRST_PATIENCE).await?,
            None => Ok(store.list_log(run.clone()).await?),
        };
        let Ok(page @ Listing { is_cut_off: false, .. }) = page else { break };
        has_blocks |= !page.blocks.is_empty() || !page.damaged.is_empty();
        if let Some(&(slot, _)) = page.blocks.iter().find(|it| it.1 == id && run.contains(&it.0)) {
            return Ok((peer, Listed::In(slot)));
        }
        let start = page.next.clamp(run.start, run.end);
        let middle = start.midpoint(run.end);
        runs.extend([start..middle, middle..run.end].into_iter().filter(|it| !it.is_empty()));
    }
    Ok((peer, Listed::Unknown))
}

/// They cover the slots up to `last`, and the highest is at the end.
fn widening_runs(last: u64) -> Vec<Range<u64>> {
    let below = |above: &Range<u64>| {
        let width = (above.end - above.start).saturating_mul(WIDENING);
        (above.start > 0).then(|| above.start.saturating_sub(width)..above.start)
    };
    let top = last.saturating_sub(WIDENING)..last.saturating_add(1);
    successors(Some(top), below).fold(Vec::new(), |runs, run| once(run).chain(runs).collect())
}

impl<S: Sources> History<S> {
    /// The block that a child in `slot` names, under its true slot if that can be found.
    /// `None` if the call has passed it, and has forgotten those slots.
    pub(super) async fn true_parent(
        &mut self,
        slot: u64,
        named @ (named_slot, id): BlockName,
    ) -> Result<Option<BlockName>, S::Error> {
        let is_far = may_be_earlier(slot, named_slot) && id != NO_ID;
        if !is_far || named_slot < self.slots.start || self.is_told(named) {
            return Ok(Some(named));
        }
        let true_slot = match find_far_parent(&self.store, named).await? {
            FarParent::Found(_, true_slot) => true_slot,
            FarParent::Unscheduled(_) | FarParent::BeforeAllLogs => return Ok(Some(named)),
            FarParent::Unfound(unsure) => {
                self.search.unreachable_in_fetch = self.search.unreachable_in_fetch.max(unsure);
                return Ok(Some(named));
            }
        };
        if true_slot < named_slot && self.store.far_parents().contains(named_slot) {
            self.stand_ins.insert(named_slot);
        }
        Ok((true_slot >= self.ancestry.floor()).then_some((true_slot, id)))
    }
}
