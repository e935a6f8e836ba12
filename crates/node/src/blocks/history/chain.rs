//! History along a chain: one block and its ancestors, newest first.
//!
//! Each is fetched by the id that its child names, so nobody has to show that the other slots are
//! empty. That alone would take a round trip for each block. So a peer that has just given a small
//! block is asked which ones it has below that, and those are fetched ahead. Its list decides nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use keelway_api::{HistoryItem, Refusal, WaitingBlock, proto};
use keelway_fragment::{PublicKey, Root, alpenglow::Alpenglow};
use keelway_pool::{Queue, run};
use keelway_stream::archive::MOST_SLOTS_PER_LOOK_UP;
use keelway_transfer::draft::Draft;
use keelway_transfer::history::{
    BlockName, FarParent, FirstBlock, Listing, Sources, find_far_parent,
};
use keelway_transfer::{FIRST_PATIENCE, Limit, Plan, SMALL_BYTES, Scope};
use keelway_types::may_be_earlier;

use super::LogAndPeers;
use crate::blocks::fetch;

/// A parent's id of zeros names no block.
const NO_ID: Root = [0; 32];
/// One answer lists this many slots, even if each has a block.
const LISTED_SLOTS: u64 = MOST_SLOTS_PER_LOOK_UP as u64;
/// A list only gains speed, so it is not waited for long.
const LISTING_TIME: Duration = Duration::from_secs(1);
/// That leaves a third of the node's places to other calls.
const MOST_AHEAD: usize = 16;

pub(super) struct Chain {
    sources: LogAndPeers,
    slots: RangeInclusive<u64>,
    /// `None` at the end.
    next: Option<BlockName>,
    /// The id by which an Alpenglow child names `next`. Its `parent_id` is tried first, since peers list blocks by that.
    named: Option<Root>,
    /// How many sources have not ruled out that `next` is in an earlier slot.
    unsure: u32,
    /// The peers that gave the last block, if it did not come from the log.
    givers: Vec<PublicKey>,
    is_last_small: bool,
    /// The blocks that a giver has listed and that are not being fetched yet, and the lowest slot that it was asked about.
    listed: (BTreeSet<BlockName>, u64),
}

impl Chain {
    pub fn new(sources: LogAndPeers, head: BlockName, slots: RangeInclusive<u64>) -> Self {
        let listed = (BTreeSet::new(), u64::MAX);
        Self {
            sources,
            slots,
            next: Some(head),
            named: None,
            unsure: 0,
            givers: Vec::new(),
            is_last_small: false,
            listed,
        }
    }

    pub async fn next(&mut self) -> Result<Option<HistoryItem<WaitingBlock>>, Refusal> {
        while let Some(block @ (slot, id)) = self.next.filter(|it| it.0 >= *self.slots.start()) {
            let is_wanted = self.slots.contains(&slot);
            // Above the range only the link matters, and the log knows that without the block's bytes.
            let named = self.named.take().filter(|named| *named != id);
            if !is_wanted
                && let Some((parent, ids)) = self.logged_parent(slot, named.unwrap_or(id)).await
            {
                self.named = ids.map(|it| it.parent_id);
                self.go_on(slot, parent).await?;
                continue;
            }
            let found = match id {
                NO_ID => Err(Refusal::NotFound(Default::default())),
                _ => self.fetch(block).await,
            };
            let is_other = |named: &Root| match &found {
                Ok(found) => found.block.ids().all(|id| **id != *named),
                Err(refusal) => matches!(refusal, Refusal::NotFound(_)),
            };
            if let Some(named) = named.filter(is_other) {
                self.next = Some((slot, named));
                continue;
            }
            let (reason, unreachable_peers) = match found {
                Ok(mut found) => {
                    self.named = Some(proto::block_id(found.block.named_parent_id())?);
                    let parent_id = proto::block_id(&found.block.parent_id)?;
                    if is_wanted {
                        _ = self.sources.list_log(slot..slot.saturating_add(1)).await;
                        found.conflict =
                            self.sources.proofs.fetch(&self.sources.node, slot).await?;
                    }
                    self.go_on(slot, (found.block.parent_slot, parent_id)).await?;
                    match is_wanted {
                        true => return Ok(Some(HistoryItem::Block(found))),
                        false => continue,
                    }
                }
                Err(Refusal::DamagedLog(_)) => ("damaged_log", 0),
                Err(Refusal::NotFound(_)) if self.sources.leader(slot).is_none() => {
                    ("unscheduled", 0)
                }
                Err(Refusal::NotFound(it)) => ("not_found", it.unreachable_peers.max(self.unsure)),
                Err(refusal) => return Err(refusal),
            };
            self.next = None;
            let (first_slot, last_slot) = (*self.slots.start(), slot.min(*self.slots.end()));
            let id = if is_wanted && id != NO_ID { id.to_vec().into() } else { Default::default() };
            let gap = proto::HistoryGap {
                first_slot,
                last_slot,
                id,
                reason: reason.into(),
                unreachable_peers,
            };
            return Ok(Some(HistoryItem::Gap(gap)));
        }
        Ok(None)
    }

    async fn logged_parent(
        &mut self,
        slot: u64,
        id: Root,
    ) -> Option<(BlockName, Option<Alpenglow>)> {
        let archive = self.sources.node.core.archive.clone();
        let held = run(Queue::Host, move || archive.held_in(slot..slot.saturating_add(1))).await;
        held.ok()?.slots.get(&slot).and_then(|it| Some((it.parent_of(id)?, it.alpenglow)))
    }

    /// The chain starts at a block that is its own parent, or that names none and has no block below it.
    async fn go_on(&mut self, child_slot: u64, parent: BlockName) -> Result<(), Refusal> {
        let is_start = parent.0 >= child_slot
            || (parent.1 == NO_ID && !self.has_block_below(child_slot, parent.0).await?);
        (self.next, self.unsure) = ((!is_start).then_some(parent), 0);
        if may_be_earlier(child_slot, parent.0)
            && parent.1 != NO_ID
            && parent.0 >= *self.slots.start()
        {
            match find_far_parent(&self.sources, parent).await? {
                FarParent::Found(_, slot) => self.next = Some((slot, parent.1)),
                FarParent::Unfound(unsure) => self.unsure = unsure,
                FarParent::Unscheduled(slot) if self.slots.contains(&slot) => {
                    self.next = Some((slot, parent.1))
                }
                // An unchecked claim must not end the call without a gap.
                FarParent::Unscheduled(_) => self.unsure = 1,
                FarParent::BeforeAllLogs => {}
            }
        }
        Ok(())
    }

    /// Whether the log or a giver has, or has trimmed, an older block. One that does not say may have.
    async fn has_block_below(&self, slot: u64, parent_slot: u64) -> Result<bool, Refusal> {
        let mut listings = vec![Ok(self.sources.list_log(0..slot).await?)];
        if let Some(&giver) = self.givers.first() {
            let slots = std::iter::once(0..slot).collect();
            listings.push(self.sources.list_peer(giver, slots, FIRST_PATIENCE).await?);
        }
        let first = FirstBlock { slot, parent_slot, seats: self.sources.seats() };
        let has_none = |it: &Listing| first.is_first_in(it) && it.trimmed_below == 0;
        Ok(!listings.iter().all(|it| it.as_ref().is_ok_and(has_none)))
    }

    async fn fetch(&mut self, block: BlockName) -> Result<WaitingBlock, Refusal> {
        self.sources.node.core.wait_for_schedule(Some(block.0)).await;
        let ahead = self
            .sources
            .ahead
            .lock()
            .extract_if((block.0, NO_ID).., |_, _| true)
            .collect::<BTreeMap<_, _>>()
            .remove(&block);
        if self.is_last_small
            && let Some(&giver) = self.givers.first()
        {
            self.fetch_ahead(giver, block.0).await;
        }
        let begun = match ahead {
            Some(ahead) => ahead.into_draft().await,
            None => None,
        };
        let draft = match begun {
            Some(draft) => Some(draft),
            None => self.begin(block).await,
        };
        let found = fetch::find_anywhere(
            &self.sources.node,
            fetch::Wanted::among_others(block),
            draft.clone(),
            &self.sources.turn,
            &mut Default::default(),
        )
        .await?;
        self.givers = draft.map(|it| it.givers()).unwrap_or_default();
        self.is_last_small = found.block.bytes <= SMALL_BYTES;
        Ok(found)
    }

    /// `None` if the slot's leader is unknown, so that only the log can give the block.
    async fn begin(&self, block: BlockName) -> Option<Arc<Draft>> {
        let (leader, drafts) =
            (self.sources.leader(block.0)?, fetch::drafts(&self.sources.node.core));
        let draft = run(Queue::Host, move || drafts.for_caller(block, leader)).await;
        if draft.wanted().is_some() {
            draft.note_givers(self.givers.iter().copied());
        }
        Some(draft.into())
    }

    /// Begins on the next blocks that `giver` has below `slot`.
    async fn fetch_ahead(&mut self, giver: PublicKey, slot: u64) {
        let (blocks, listed_from) = &mut self.listed;
        blocks.retain(|block| block.0 < slot);
        let end = slot.min(*listed_from);
        let start = end.saturating_sub(LISTED_SLOTS).max(*self.slots.start());
        if blocks.is_empty() && start < end && slot - end < LISTED_SLOTS {
            *listed_from = start;
            self.sources.proofs.forget_from(slot.saturating_add(1));
            let listing = self.sources.list_peer(
                giver,
                std::iter::once(start..end).collect(),
                FIRST_PATIENCE,
            );
            if let Ok(Ok(Ok(listing))) = tokio::time::timeout(LISTING_TIME, listing).await {
                *blocks = listing.blocks;
            }
        }
        while self.sources.ahead.lock().len() < MOST_AHEAD
            && let Some(block) = blocks.pop_last()
        {
            let plan = Plan { scope: Scope::Holders(vec![giver]), limit: Limit::Small };
            self.sources.fetch_ahead(block, plan);
        }
    }
}
