//! The connections that fetches and listings share, so that a history of many blocks needs no
//! handshake for each, and no peer gets more connections than it keeps for one node.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use keelway_signature::PublicKey;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use super::{CONCURRENT_FETCHES, Host, Receiver, Sender, Service};
use crate::counters::Counter;
use crate::message::{Answer, Call, Reply, Request};
use crate::repair::PATIENCE;

/// Connections that are in use or idle.
const MOST_LINKS: usize = 96;
/// Those that a history follows, and those of one fetch.
const MOST_IDLE: usize = 24;
/// The peer may well have closed an older one.
const LONGEST_IDLE: Duration = Duration::from_secs(5);

type Link = (Sender<Call>, Receiver<Reply>);

pub(super) struct Links {
    /// Oldest first.
    idle: Mutex<VecDeque<(PublicKey, Instant, Link)>>,
    all: Semaphore,
    by_peer: Mutex<HashMap<PublicKey, Weak<Semaphore>>>,
}

impl Links {
    pub fn new() -> Self {
        Self { idle: Mutex::default(), all: Semaphore::new(MOST_LINKS), by_peer: Mutex::default() }
    }

    fn permits_of(&self, peer: PublicKey) -> Arc<Semaphore> {
        let mut by_peer = self.by_peer.lock();
        by_peer.retain(|_, permits| permits.strong_count() > 0);
        by_peer.get(&peer).and_then(Weak::upgrade).unwrap_or_else(|| {
            let permits = Arc::new(Semaphore::new(CONCURRENT_FETCHES));
            by_peer.insert(peer, Arc::downgrade(&permits));
            permits
        })
    }

    /// An idle connection to the peer, or else room for a new one.
    fn take_idle(&self, peer: PublicKey) -> Option<Link> {
        let mut idle = self.idle.lock();
        idle.retain(|(_, since, _)| since.elapsed() < LONGEST_IDLE);
        let found = idle.iter().rposition(|(to, ..)| *to == peer).and_then(|at| idle.remove(at));
        let excess = idle.len().saturating_sub(self.all.available_permits().min(MOST_IDLE));
        idle.drain(..excess);
        found.map(|(.., link)| link)
    }
}

impl<H: Host> Service<H> {
    /// Makes one request, and reads its answer if `room_for` gives room for that many bytes.
    /// A call that fails or is dropped closes its connection, since a reply may be on its way.
    pub(super) async fn call<Room>(
        &self,
        peer: PublicKey,
        request: Request,
        room_for: impl FnOnce(usize) -> Option<Room>,
    ) -> io::Result<(Answer, Room)> {
        let links = &self.links;
        let own = links.permits_of(peer).acquire_owned().await.map_err(io::Error::other)?;
        let _permits = (own, links.all.acquire().await.map_err(io::Error::other)?);
        let (mut sender, mut receiver) = match links.take_idle(peer) {
            Some(link) => link,
            None => timeout(PATIENCE, self.connect(peer)).await??,
        };
        let exchange = async {
            self.count(Counter::SentBytes, sender.send(&Call { id: 0, request }).await?);
            let room = room_for(receiver.next_size().await?).ok_or(io::ErrorKind::InvalidData)?;
            io::Result::Ok((receiver.receive().await?, room))
        };
        let ((reply, bytes), room) = timeout(PATIENCE, exchange).await??;
        links.idle.lock().push_back((peer, Instant::now(), (sender, receiver)));
        self.count(Counter::ReceivedBytes, bytes);
        Ok((reply.answer, room))
    }
}
