//! `SubscribeEntries`, the call of ShredStream's clients.
//!
//! While there is a client, one early follower reads for all of them. Its messages are encoded once, and
//! go into a [`Ring`]. So do the batches that [`Holes`] finds beyond a missing set.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt};
use keelway_fragment::alpenglow::Marker;
use keelway_pool::Queue;
use keelway_proto::shredstream::shredstream_proxy_server::ShredstreamProxy;
use keelway_proto::shredstream::{Entry, SubscribeEntriesRequest};
use keelway_proto::{FollowKind, Inventory, LARGEST_MESSAGE_BYTES, MOST_ENTRIES, Range, Refusal};
use keelway_stream::archive::Archive;
use keelway_types::Rules;
use parking_lot::Mutex;
use tokio::sync::watch::{Receiver, Sender};
use tokio::time::{Instant, MissedTickBehavior};
use tonic::{Request, Response, Status};

use super::assembly::{Assembly, MOST_BEGUN_BYTES, Part};
use super::holes::{Holes, may_have_two_versions};
use super::ring::{Kept, Piece, RING_BYTES, Ring, add_batch, too_slow};
use crate::consumers::frames::Opened;
use crate::limits::client::Caller;
use crate::{Backend, Feed, Follower};

/// With this many blocks, begun versions and conflicts, the follower forgets the older half, but for the window's.
const USUALLY_REMEMBERED: usize = 4096;
/// With this many it forgets even those, since a follower that passes [`MOST_ENTRIES`] is refused.
const MOST_REMEMBERED: usize = MOST_ENTRIES - USUALLY_REMEMBERED;
/// Three copies of that list, at 192 bytes an entry: ours, the follower's, and that of the follower which replaces it.
const LIST_BYTES: usize = 3 * 192 * MOST_ENTRIES;
/// How often it looks for batches beyond a missing set.
const LOOK_PERIOD: Duration = Duration::from_millis(25);
/// The lists, the ring, the batches that have begun, and one that is being encoded.
pub(super) const SHARED_BYTES: usize =
    LIST_BYTES + RING_BYTES + MOST_BEGUN_BYTES + 2 * LARGEST_MESSAGE_BYTES;

pub(super) struct Entries<B> {
    backend: Arc<B>,
    feed: Feed,
    /// It lives as long as the follower does.
    ring: Mutex<Weak<Sender<Ring>>>,
}

impl<B> Entries<B> {
    pub fn new(backend: Arc<B>, feed: Feed) -> Self {
        Self { backend, feed, ring: Mutex::default() }
    }

    fn join(&self) -> Result<Receiver<Ring>, Refusal> {
        let mut ring = self.ring.lock();
        if let Some(ring) = ring.upgrade() {
            return Ok(ring.subscribe());
        }
        let (feed, present) = (self.feed.clone(), self.feed.present());
        let no_tip = || Refusal::CatchingUp("catching up: the node has no tip yet".into());
        let live_from = present.live_from().ok_or_else(no_tip)?;
        // The chain may be anywhere in the window.
        let has = Inventory::from_slot(present.window_from.min(live_from)).early(true);
        let mut follower = follow(&feed, &has)?;
        follower.skip_old_below(live_from);
        let sender = Arc::new(Sender::default());
        let receiver = sender.subscribe();
        *ring = Arc::downgrade(&sender);
        tokio::spawn(async move {
            if let Err(refusal) = fill(&sender, &feed, follower, has, live_from).await {
                sender.send_modify(|ring| ring.failure = Some(refusal));
            }
        });
        Ok(receiver)
    }
}

#[tonic::async_trait]
impl<B: Backend> ShredstreamProxy for Entries<B> {
    type SubscribeEntriesStream = BoxStream<'static, Result<Entry, Status>>;

    async fn subscribe_entries(
        &self,
        _: Request<SubscribeEntriesRequest>,
    ) -> Result<Response<Self::SubscribeEntriesStream>, Status> {
        self.backend.check_caught_up()?;
        self.feed.check_serving()?;
        let ring = self.join()?;
        let next = ring.borrow().end();
        let reader = Reader { ring, feed: self.feed.clone(), next, has_begun: false };
        let pieces = stream::try_unfold(reader, async |mut it| Ok(Some((it.read().await?, it))));
        let mut response = Response::new(stream::empty().boxed());
        response.extensions_mut().insert(Opened::of_encoded(pieces));
        Ok(response)
    }
}

/// It looks for no ancestor, since old entries are of no use to these clients.
fn follow(feed: &Feed, has: &Inventory) -> Result<Follower, Refusal> {
    feed.follow_uncharged(Caller::entries(), has.clone(), Box::new(|_, _| async { None }.boxed()))
}

/// One client's place in the stream.
struct Reader {
    ring: Receiver<Ring>,
    feed: Feed,
    next: usize,
    has_begun: bool,
}

impl Reader {
    async fn read(&mut self) -> Result<Bytes, Refusal> {
        loop {
            let kept = self.ring.borrow_and_update().get(self.next)?;
            let Some(Kept { piece, encoded, .. }) = kept else {
                self.ring.changed().await.map_err(|_| Refusal::Stopping)?;
                continue;
            };
            self.next += 1;
            self.has_begun |= piece.starts_message();
            match encoded {
                _ if !self.has_begun => {}
                Some(encoded) => return Ok(encoded),
                None => {
                    let (part, encode) = (piece.part.clone(), move |it: Vec<u8>| piece.encode(&it));
                    return read_again(&self.feed, part, encode).await.ok_or_else(too_slow);
                }
            }
        }
    }
}

async fn send(pieces: Vec<(Piece, Vec<u8>)>, ring: &Sender<Ring>, feed: &Feed) {
    for (piece, data) in pieces {
        let seats = feed.present().slot_length.seats();
        ring.send_modify(|ring| ring.push(piece, &data, seats));
        // The clients are on this thread, and those that keep up should not need the log.
        tokio::task::yield_now().await;
    }
}

/// Reads from the log what memory no longer holds. `None` if the log has lost any of it.
async fn read_again<T: Send + 'static>(
    feed: &Feed,
    part: Part,
    then: impl FnOnce(Vec<u8>) -> T + Send + 'static,
) -> Option<T> {
    if part.bytes == 0 {
        return Some(then(Vec::new()));
    }
    let archive = feed.archive_with(part.slot, part.indices.end).await;
    keelway_pool::run(Queue::Remote, move || part.read(&archive).map(then)).await
}

async fn refresh(archive: &Archive) {
    if !archive.refresh_from_memory() {
        let archive = archive.clone();
        _ = keelway_pool::run(Queue::Remote, move || archive.refresh()).await;
    }
}

/// Under Solana's rules, a range may begin with a marker, or be of another version than its slot has given.
async fn note_solanas_range(
    feed: &Feed,
    assembly: &mut Assembly,
    holes: &mut Holes,
    range: &Range,
) {
    let slot = range.slot;
    if range.start == 0 {
        let has_header = matches!(Marker::parse(&range.data), Some(Marker::Header(_)));
        assembly.note_start(slot, has_header);
        if has_header {
            holes.note_header(slot);
        }
    }
    if is_of_other_version(feed, holes, range).await {
        assembly.end(slot);
        holes.forget(slot..=slot);
    } else if range.voids_earlier {
        holes.note_marker(slot);
    }
}

/// Whether the range may be of another version than the batches that its slot gave from beyond a hole.
async fn is_of_other_version(feed: &Feed, holes: &Holes, range: &Range) -> bool {
    if !holes.has_given_in(range.slot) {
        return false;
    }
    // A break that this set shows is logged in the same commit.
    let archive = feed.archive_with(range.slot, range.end).await;
    refresh(&archive).await;
    archive.holdings(range.slot).is_some_and(|held| may_have_two_versions(&held))
}

/// `given_to` says how far the ranges of a slot have come, unless it gives no more. Returns whether more may be due at once.
async fn send_beyond_holes(
    ring: &Sender<Ring>,
    feed: &Feed,
    holes: &mut Holes,
    given_to: impl Fn(u64) -> Option<u32>,
    now: Duration,
) -> bool {
    let (archive, previews) = feed.archive_and_previews();
    refresh(archive).await;
    let mut has_read = false;
    for slot in archive.open_slots() {
        let Some((given_to, held)) =
            given_to(slot).and_then(|to| Some((to, archive.holdings(slot)?)))
        else {
            continue;
        };
        let begins_batch = |index| previews.begins_batch(slot, index);
        // One read for each slot, so that no leader's slot holds up the others.
        if let Some(read) = holes.next_read((slot, given_to), &held, begins_batch, now) {
            let archive = archive.clone();
            let read = keelway_pool::run(Queue::Remote, move || read.run(&archive)).await;
            has_read |= read.is_done();
            let mut pieces = Vec::new();
            holes
                .take(read)
                .into_iter()
                .for_each(|(part, batch)| add_batch(&mut pieces, part, &batch));
            send(pieces, ring, feed).await;
        }
    }
    has_read
}

/// Runs until the last client has gone, which a heartbeat shows at the latest.
async fn fill(
    ring: &Sender<Ring>,
    feed: &Feed,
    mut follower: Follower,
    mut has: Inventory,
    live_from: u64,
) -> Result<(), Refusal> {
    let mut assembly = Assembly::default();
    let mut forget_at = USUALLY_REMEMBERED;
    let (mut holes, began) = (Holes::default(), Instant::now());
    let mut looks = tokio::time::interval(LOOK_PERIOD);
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while ring.receiver_count() > 0 {
        let batch = tokio::select! {
            batch = follower.next_batch() => batch?,
            _ = looks.tick() => {
                let open = |slot| (slot >= live_from && has.wants(slot) && !assembly.has_ended(slot))
                    .then(|| has.begun(slot).map_or(0, |it| it.next_index));
                if send_beyond_holes(ring, feed, &mut holes, open, began.elapsed()).await {
                    looks.reset_immediately();
                }
                continue;
            }
        };
        let (mut pieces, mut closed) = (Vec::new(), Vec::new());
        has.forget_below(batch.from_slot);
        for event in batch.events.iter().flat_map(|it| &it.kind) {
            has.note(event)?;
            if let FollowKind::Range(range) = event
                && feed.archive_and_previews().0.reader().rules() == Rules::Solana
            {
                note_solanas_range(feed, &mut assembly, &mut holes, range).await;
            }
            let mut lacked = None;
            if let Some(part) = assembly.lacks(event) {
                // Each such part may be as large as a message, and need not delay those before it.
                send(std::mem::take(&mut pieces), ring, feed).await;
                lacked = read_again(feed, part, std::convert::identity).await;
            }
            assembly.take(event, lacked, |part, batch| {
                match holes.has_given(&part) {
                    // A piece's bytes must be in a row, so no later batch may join an earlier one.
                    true => closed.append(&mut pieces),
                    false => add_batch(&mut pieces, part, batch),
                }
            });
            if !closed.is_empty() {
                send(std::mem::take(&mut closed), ring, feed).await;
            }
            if let FollowKind::Block(block) = event {
                holes.forget(block.slot..=block.slot);
            }
        }
        send(pieces, ring, feed).await;
        if has.entries() > forget_at
            && let Some(middle) = has.middle_slot()
        {
            let has_room = has.entries() <= MOST_REMEMBERED;
            let slot = if has_room { middle.min(feed.present().window_from) } else { middle };
            // A new follower from a lower slot would give blocks from before the first call.
            if slot >= live_from || !has_room {
                has.forget_below(slot);
                assembly.forget_below(slot);
                slot.checked_sub(1).into_iter().for_each(|last| holes.forget(0..=last));
                follower = follow(feed, &has)?;
            }
            forget_at = (has.entries() + USUALLY_REMEMBERED / 2).min(MOST_REMEMBERED);
        }
    }
    Ok(())
}
