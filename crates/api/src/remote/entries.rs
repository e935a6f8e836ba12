//! `SubscribeEntries`, the call of ShredStream's clients.
//!
//! While there is a client, one early follower reads for all of them. Its messages are encoded once, and
//! go into a ring. Only an unusually long one is cut into pieces, so that a stalled client never holds much.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::{Bytes, BytesMut};
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt};
use keelway_pool::Queue;
use keelway_proto::shredstream::shredstream_proxy_server::ShredstreamProxy;
use keelway_proto::shredstream::{Entry, SubscribeEntriesRequest};
use keelway_proto::{Inventory, LARGEST_MESSAGE_BYTES, Refusal, encode_message};
use parking_lot::Mutex;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::broadcast::{self, Receiver, Sender, WeakSender};
use tonic::{Request, Response, Status};

use super::assembly::{Assembly, MOST_BEGUN_BYTES, Part};
use crate::client::Caller;
use crate::frames::Opened;
use crate::memory::ENTRIES_PIECE_BYTES;
use crate::{Backend, Feed, Follower};

const RING_BYTES: usize = 16 << 20;
const RING_PIECES: usize = 4096;
/// The follower forgets the older half of its slots when it has this many. That is more than a window.
const MOST_REMEMBERED: usize = 4096;
/// The ring, the batches that have begun, and one that is being encoded.
pub(super) const SHARED_BYTES: usize = RING_BYTES + MOST_BEGUN_BYTES + 2 * LARGEST_MESSAGE_BYTES;

/// The next bytes of the stream that every client gets.
struct Piece {
    bytes: Bytes,
    /// A new client can begin here.
    starts_message: bool,
}

/// Weak, since the channel bounds only the number of pieces and not their bytes.
type Item = Result<Weak<Piece>, Refusal>;

pub(super) struct Entries<B> {
    backend: Arc<B>,
    feed: Feed,
    /// It lives as long as the follower does.
    ring: Mutex<Option<WeakSender<Item>>>,
}

impl<B> Entries<B> {
    pub fn new(backend: Arc<B>, feed: Feed) -> Self {
        Self { backend, feed, ring: Mutex::default() }
    }

    fn join(&self) -> Result<Receiver<Item>, Refusal> {
        let mut ring = self.ring.lock();
        if let Some(ring) = ring.as_ref().and_then(WeakSender::upgrade) {
            return Ok(ring.subscribe());
        }
        let has = Inventory::default().early(true);
        let (feed, follower) = (self.feed.clone(), follow(&self.feed, &has)?);
        let (sender, receiver) = broadcast::channel(RING_PIECES);
        *ring = Some(sender.downgrade());
        tokio::spawn(async move {
            if let Err(refusal) = fill(&sender, &feed, follower, has).await {
                _ = sender.send(Err(refusal));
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
        let pieces = stream::try_unfold((self.join()?, false), async |(mut ring, has_begun)| {
            loop {
                let piece = match ring.recv().await {
                    Ok(item) => item?.upgrade(),
                    Err(RecvError::Lagged(_)) => None,
                    Err(RecvError::Closed) => return Err(Refusal::Stopping),
                };
                let why = "this client reads too slowly, and has missed entries";
                let piece = piece.ok_or_else(|| Refusal::Busy(why.into()))?;
                if has_begun || piece.starts_message {
                    return Ok(Some((piece.bytes.clone(), (ring, true))));
                }
            }
        });
        let mut response = Response::new(stream::empty().boxed());
        response.extensions_mut().insert(Opened::of_encoded(pieces));
        Ok(response)
    }
}

/// It looks for no ancestor, since old entries are of no use to these clients.
fn follow(feed: &Feed, has: &Inventory) -> Result<Follower, Refusal> {
    feed.follow_uncharged(Caller::entries(), has.clone(), Box::new(|_| async { None }.boxed()))
}

/// The pieces that clients can still get.
#[derive(Default)]
struct Kept {
    pieces: VecDeque<Arc<Piece>>,
    bytes: usize,
}

impl Kept {
    async fn send(&mut self, messages: Vec<u8>, ring: &Sender<Item>) {
        for (nth, bytes) in
            messages.chunks(ENTRIES_PIECE_BYTES).map(Bytes::copy_from_slice).enumerate()
        {
            self.bytes += bytes.len();
            let piece = Arc::new(Piece { bytes, starts_message: nth == 0 });
            _ = ring.send(Ok(Arc::downgrade(&piece)));
            self.pieces.push_back(piece);
            while self.bytes > RING_BYTES || self.pieces.len() > RING_PIECES {
                self.bytes -= self.pieces.pop_front().map_or(0, |oldest| oldest.bytes.len());
            }
            // The clients are on this thread, and a backlog must not overrun them.
            tokio::task::yield_now().await;
        }
    }
}

/// Reads from the log what the assembly has let go of. `None` if the log has lost any of it.
async fn read_again(feed: &Feed, part: Part) -> Option<Vec<u8>> {
    let Part { slot, indices, last_root, bytes } = part;
    let archive = feed.archive_with(slot, indices.end).await;
    let read = move || {
        archive.refresh().ok()?;
        let (mut whole, mut unread) = (vec![0; bytes], bytes);
        // Last first, and the batch may begin amid the first.
        for set in archive.chain(slot, last_root, indices.len() as u32).ok()? {
            let payload = set.ok()?.payload();
            let own = &payload[payload.len().saturating_sub(unread)..];
            whole[unread - own.len()..unread].copy_from_slice(own);
            unread -= own.len();
        }
        (unread == 0).then_some(whole)
    };
    keelway_pool::run(Queue::Remote, read).await
}

/// Runs until the last client has gone, which a heartbeat shows at the latest.
async fn fill(
    ring: &Sender<Item>,
    feed: &Feed,
    mut follower: Follower,
    mut has: Inventory,
) -> Result<(), Refusal> {
    let (mut assembly, mut kept) = (Assembly::default(), Kept::default());
    while ring.receiver_count() > 0 {
        let (batch, mut messages) = (follower.next_batch().await?, Vec::new());
        has.forget_below(batch.from_slot);
        for event in batch.events.iter().flat_map(|it| &it.kind) {
            has.note(event)?;
            let mut lacked = None;
            if let Some(part) = assembly.lacks(event) {
                // Each such part may be as large as a message, and need not delay those before it.
                kept.send(std::mem::take(&mut messages), ring).await;
                lacked = read_again(feed, part).await;
            }
            assembly.take(event, lacked, |entry| {
                messages.extend_from_slice(&encode_message(&entry, &mut BytesMut::new()));
            });
        }
        kept.send(messages, ring).await;
        if has.entries() > MOST_REMEMBERED
            && let Some(slot) = has.middle_slot()
        {
            has.forget_below(slot);
            assembly.forget_below(slot);
            follower = follow(feed, &has)?;
        }
    }
    Ok(())
}
