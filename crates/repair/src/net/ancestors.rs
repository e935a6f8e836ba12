//! Fetches a follower's old ancestors many at a time, where the log can take none of them.
//!
//! A follower learns each ancestor's id from its child, so it asks for one at a time. Once one has come from
//! a peer, a *walk* has that peer list the blocks below, and fetches them ahead into memory. The list decides
//! nothing: a block is given only when it is asked for by its id, and is checked like any other. Whatever
//! the walk lacks or is slow with is left to the usual search.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join;
use keelway_peers::checked::Page;
use keelway_peers::{Answer, MAX_REQUEST_INDICES, Request};
use keelway_pool::Queue;
use keelway_signature::PublicKey;
use keelway_stream::archive::MOST_SLOTS_PER_LOOK_UP;
use keelway_transfer::FIRST_PATIENCE;
use keelway_transfer::draft::{Found, Kept};
use keelway_transfer::history::BlockName;
use keelway_transfer::links::Query;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::fetcher::{LARGEST_LISTING_BYTES, image_bytes};
use super::{Host, Service};
use crate::Leaders;

/// The walks of a chain's seats share this many data indices, which take 6 MB. Twice that may be in use.
const INDICES_AHEAD: u32 = 6144;
const WALKS_PER_SEAT: usize = 2;
/// A block counts as at least so many indices, for its task and its lists.
const LEAST_INDICES: u32 = 32;
/// A walk is waited for as long as the usual search would have taken, and may save up this much of that.
const MOST_CREDIT: Duration = Duration::from_secs(1);
/// It starts with the time of so many searches and this, since it must first get a list.
const FIRST_SEARCHES: u32 = 3;
const FIRST_CREDIT: Duration = Duration::from_millis(20);
/// What nobody has asked for in this time is let go: a walk, and the kept blocks.
const WALK_LASTS: Duration = Duration::from_secs(5);
const KEPT_LASTS: Duration = Duration::from_secs(60);

/// A block that the usual search has just got from a peer.
#[derive(Clone, Copy, Debug)]
pub struct Searched {
    /// The block that it names as its parent.
    pub parent: BlockName,
    /// Who gave it.
    pub giver: PublicKey,
    /// How long that took.
    pub took: Duration,
    /// The log has no room for it, and so none for any older block.
    pub lacks_room: bool,
}

#[derive(Default)]
pub(super) struct Ancestors {
    /// By the block that each is to give next.
    walks: BTreeMap<BlockName, Walk>,
    /// With the first slot that the log looked for when it was made.
    kept: Option<(Arc<Kept>, u64)>,
    used_at: Option<Instant>,
}

struct Walk {
    ahead: mpsc::UnboundedReceiver<Ahead>,
    /// In data indices. It grows with each block that is used, so a short chain wastes little.
    room: Arc<Semaphore>,
    room_to_grow: u32,
    search_time: Duration,
    credit: Duration,
    /// The log may take its blocks once it looks for a lower slot than this.
    log_from: u64,
    used_at: Instant,
    _task: JoinSet<()>,
}

struct Ahead {
    block: BlockName,
    leader: PublicKey,
    task: JoinSet<Option<Found<Bytes>>>,
    room: OwnedSemaphorePermit,
}

impl<H: Host> Service<H> {
    /// An ancestor that the log can't take, if it was fetched ahead or is kept from an earlier call.
    pub async fn ancestor_at_hand(&self, block: BlockName) -> Option<Found<Bytes>> {
        let leader = self.parts.host.chain().leader(block.0)?;
        let log_from = self.parts.host.log().sought_from();
        let (walk, kept) = {
            let mut ancestors = self.ancestors.lock();
            let kept = ancestors.kept.clone().filter(|it| it.1 <= log_from).map(|it| it.0);
            (ancestors.walks.remove(&block).filter(|it| it.log_from <= log_from), kept)
        };
        let Some(mut walk) = walk else {
            let kept = kept.filter(|it| it.has(block))?;
            self.ancestors.lock().used_at = Some(Instant::now());
            return keelway_pool::run(Queue::Host, move || kept.get(block, leader)).await;
        };
        let began = Instant::now();
        let (found, room) = timeout(walk.credit, walk.take(block, leader)).await.ok()??;
        walk.used_at = Instant::now();
        walk.credit =
            (walk.credit + walk.search_time).saturating_sub(began.elapsed()).min(MOST_CREDIT);
        let growth = walk.room_to_grow.min(room.num_permits() as u32);
        walk.room_to_grow -= growth;
        walk.room.add_permits(growth as usize);
        if let Some(kept) = kept {
            let found = found.clone();
            // The block counts as memory until it is written.
            keelway_pool::spawn(Queue::Host, move || {
                (kept.put(block, leader, found), drop(room)).0
            });
        }
        self.ancestors.lock().add((found.parent_slot, found.parent_id), walk);
        Some(found)
    }

    /// Begins a walk below a block, if the log can take no older one. Call it on the service's runtime.
    pub async fn walk_below(self: Arc<Self>, slot: u64, searched: Searched) {
        let (Searched { parent, giver, took, lacks_room }, host) = (searched, &self.parts.host);
        let (log_from, seats) = (host.log().sought_from(), host.seats());
        let (has_parent, needs_file) = {
            let mut ancestors = self.ancestors.lock();
            ancestors.kept.take_if(|it| it.1 > log_from);
            let has_parent = ancestors.kept.as_ref().is_some_and(|it| it.0.has(parent));
            (has_parent, ancestors.kept.is_none())
        };
        if parent.0 >= slot || (slot > log_from && !lacks_room) || has_parent {
            return;
        }
        let log = host.drafts().archive.reader().clone();
        let kept = match needs_file {
            true => keelway_pool::run(Queue::Host, move || Kept::new(&log)).await,
            false => None,
        };
        let mut ancestors = self.ancestors.lock();
        ancestors.kept = ancestors.kept.take().or(kept.map(|it| (Arc::new(it), log_from)));
        if ancestors.walks.len() >= WALKS_PER_SEAT * seats as usize {
            let oldest = ancestors.walks.iter().min_by_key(|it| it.1.used_at).map(|it| *it.0);
            oldest.inspect(|block| drop(ancestors.walks.remove(block)));
        }
        let most_room = INDICES_AHEAD / seats as u32;
        let first_room = most_room.min(MAX_REQUEST_INDICES);
        let (room, (sender, ahead)) =
            (Arc::new(Semaphore::new(first_room as usize)), mpsc::unbounded_channel());
        let mut _task = JoinSet::new();
        _task.spawn(self.clone().walk(
            giver,
            (parent.0, seats),
            (room.clone(), first_room),
            sender,
        ));
        let walk = Walk {
            ahead,
            room,
            room_to_grow: most_room - first_room,
            search_time: took,
            credit: (FIRST_CREDIT + FIRST_SEARCHES * took).min(MOST_CREDIT),
            log_from,
            used_at: Instant::now(),
            _task,
        };
        ancestors.add(parent, walk);
    }

    /// Lets go of what nobody asks for any more.
    pub(super) async fn forget_ancestors(&self) {
        loop {
            sleep(WALK_LASTS).await;
            let mut ancestors = self.ancestors.lock();
            ancestors.walks.retain(|_, walk| walk.used_at.elapsed() < WALK_LASTS);
            if ancestors.used_at.take_if(|at| at.elapsed() >= KEPT_LASTS).is_some() {
                // Freeing a large file takes time.
                let kept = ancestors.kept.take();
                keelway_pool::spawn(Queue::Upkeep, || drop(kept));
            }
        }
    }

    /// Fetches the blocks that `peer` lists from the `first` slot down, in that slot's seat. It stops at
    /// a list without any, and passes over blocks of more than `most_indices`.
    async fn walk(
        self: Arc<Self>,
        peer: PublicKey,
        (first, seats): (u64, u64),
        (room, most_indices): (Arc<Semaphore>, u32),
        ahead: mpsc::UnboundedSender<Ahead>,
    ) {
        let mut slots = (0..=first).rev().step_by(seats as usize);
        let mut list =
            || self.list_whole(peer, slots.by_ref().take(MOST_SLOTS_PER_LOOK_UP).collect());
        let mut listed = list().await;
        while let Some(blocks) = listed.filter(|blocks| !blocks.is_empty()) {
            let fetch = async {
                for (block, indices) in blocks.into_iter().filter(|it| it.1 <= most_indices) {
                    let leader = self.parts.host.chain().leader(block.0)?;
                    let room =
                        room.clone().acquire_many_owned(indices.max(LEAST_INDICES)).await.ok()?;
                    let mut task = JoinSet::new();
                    task.spawn(self.clone().fetch_whole(peer, (block, leader), indices));
                    ahead.send(Ahead { block, leader, task, room }).ok()?;
                }
                Some(())
            };
            let (next, goes_on) = join(list(), fetch).await;
            listed = goes_on.and(next);
        }
    }

    /// The whole blocks that `peer` has in these slots, with their data indices. Both lists are newest first.
    async fn list_whole(&self, peer: PublicKey, slots: Vec<u64>) -> Option<Vec<(BlockName, u32)>> {
        let slots = Vec::from_iter(slots.into_iter().rev().map(|slot| slot..slot + 1));
        let request = slots.first().map(|_| Request::Blocks { slots: slots.clone() })?;
        let page = Page::check(
            &slots,
            self.links.call_briefly(peer, request, LARGEST_LISTING_BYTES).await?,
        )?;
        let whole = page.held.into_iter().rev();
        Some(
            whole
                .filter_map(|(slot, held)| Some(((slot, held.id?), held.ranges.last()?.end)))
                .collect(),
        )
    }

    async fn fetch_whole(
        self: Arc<Self>,
        peer: PublicKey,
        (block, leader): (BlockName, PublicKey),
        indices: u32,
    ) -> Option<Found<Bytes>> {
        let request = Request::Images { slot: block.0, indices: 0..indices };
        let most_bytes = image_bytes(indices as usize + 1);
        let query = Query { request, patience: FIRST_PATIENCE, most_bytes, excess: None };
        let Answer::Chain(mut images) = self.links.call(peer, query).await.ok()?.0 else {
            return None;
        };
        images.reverse();
        let drafts = self.parts.host.drafts();
        keelway_pool::run(Queue::Host, move || drafts.of_images(block, leader, images)).await
    }
}

impl Ancestors {
    fn add(&mut self, next: BlockName, walk: Walk) {
        self.used_at = Some(walk.used_at);
        self.walks.insert(next, walk);
    }
}

impl Walk {
    /// Passes over the blocks of other forks.
    async fn take(
        &mut self,
        block: BlockName,
        leader: PublicKey,
    ) -> Option<(Found<Bytes>, OwnedSemaphorePermit)> {
        loop {
            let mut ahead = self.ahead.recv().await?;
            if ahead.block.0 <= block.0 {
                (ahead.block == block && ahead.leader == leader).then_some(())?;
                return Some((ahead.task.join_next().await?.ok()??, ahead.room));
            }
        }
    }
}
