//! `SubscribeEntries`, the call of ShredStream's clients.
//!
//! While there is a client, one early follower reads for all of them. Its messages are encoded once, and
//! go into a ring. Only an unusually long one is cut into pieces, so that a stalled client never holds much.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::{Bytes, BytesMut};
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt};
use keelway_proto::shredstream::shredstream_proxy_server::ShredstreamProxy;
use keelway_proto::shredstream::{Entry, SubscribeEntriesRequest};
use keelway_proto::{Inventory, LARGEST_MESSAGE_BYTES, Refusal, encode_message};
use parking_lot::Mutex;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::broadcast::{self, Receiver, Sender, WeakSender};
use tonic::{Request, Response, Status};

use super::assembly::{Assembly, MOST_BEGUN_BYTES};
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

/// Runs until the last client has gone, which a heartbeat shows at the latest.
async fn fill(
    ring: &Sender<Item>,
    feed: &Feed,
    mut follower: Follower,
    mut has: Inventory,
) -> Result<(), Refusal> {
    let (mut assembly, mut kept, mut kept_bytes) = (Assembly::default(), VecDeque::new(), 0);
    while ring.receiver_count() > 0 {
        let (batch, mut messages) = (follower.next_batch().await?, Vec::new());
        has.forget_below(batch.from_slot);
        for event in batch.events.iter().flat_map(|it| &it.kind) {
            has.note(event)?;
            assembly.take(event, |entry| {
                messages.extend_from_slice(&encode_message(&entry, &mut BytesMut::new()));
            });
        }
        for (nth, bytes) in
            messages.chunks(ENTRIES_PIECE_BYTES).map(Bytes::copy_from_slice).enumerate()
        {
            kept_bytes += bytes.len();
            let piece = Arc::new(Piece { bytes, starts_message: nth == 0 });
            _ = ring.send(Ok(Arc::downgrade(&piece)));
            kept.push_back(piece);
            while kept_bytes > RING_BYTES || kept.len() > RING_PIECES {
                kept_bytes -= kept.pop_front().map_or(0, |oldest| oldest.bytes.len());
            }
            // The clients are on this thread, and a backlog must not overrun them.
            tokio::task::yield_now().await;
        }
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
