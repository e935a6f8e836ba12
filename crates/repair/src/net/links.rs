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

use super::{Host, Service};
use crate::PATIENCE;
use keelway_peers::Counter;
use keelway_peers::net::{Receiver, Sender};
use keelway_peers::{Answer, Call, Reply, Request};
use keelway_transfer::FIRST_PATIENCE;

/// A peer serves three connections for each node, and repair has one of them.
pub(super) const LINKS_PER_PEER: usize = 2;
/// An answer stands still if less than this comes of it within the patience. It is half a TLS record.
const LEAST_PROGRESS_BYTES: usize = 8 << 10;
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
            let permits = Arc::new(Semaphore::new(LINKS_PER_PEER));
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

/// The peer was reached, but its answer stood still.
#[derive(Debug, thiserror::Error)]
#[error("its answer stood still")]
pub(super) struct Stalled;

impl<H: Host> Service<H> {
    /// Makes one request that has a short answer. It does not wait long for a busy peer.
    pub(super) async fn call<Room>(
        &self,
        peer: PublicKey,
        request: Request,
        room_for: impl FnOnce(usize) -> Option<Room>,
    ) -> io::Result<(Answer, Room)> {
        let own = timeout(FIRST_PATIENCE, self.links.permits_of(peer).acquire_owned()).await?;
        let _own = own.map_err(io::Error::other)?;
        self.exchange(peer, request, FIRST_PATIENCE, room_for).await
    }

    /// Makes one request, once a connection to the peer is free.
    pub(super) async fn call_patiently<Room>(
        &self,
        peer: PublicKey,
        request: Request,
        patience: Duration,
        room_for: impl FnOnce(usize) -> Option<Room>,
    ) -> io::Result<(Answer, Room)> {
        let _own = self.links.permits_of(peer).acquire_owned().await.map_err(io::Error::other)?;
        self.exchange(peer, request, patience, room_for).await
    }

    /// Reads the answer if `room_for` gives room for that many bytes, and for as long as it does not
    /// stand still for `patience`. A call that fails or is dropped closes its connection, since a
    /// reply may be on its way.
    async fn exchange<Room>(
        &self,
        peer: PublicKey,
        request: Request,
        patience: Duration,
        room_for: impl FnOnce(usize) -> Option<Room>,
    ) -> io::Result<(Answer, Room)> {
        let links = &self.links;
        let _permit = links.all.acquire().await.map_err(io::Error::other)?;
        let (mut sender, mut receiver) = match links.take_idle(peer) {
            Some(link) => link,
            None => timeout(PATIENCE, self.connect(peer)).await??,
        };
        let stalled = || io::Error::new(io::ErrorKind::TimedOut, Stalled);
        let size = async {
            self.count(Counter::SentBytes, sender.send(&Call { id: 0, request }).await?);
            receiver.next_size().await
        };
        let size = timeout(patience, size).await.map_err(|_| stalled())??;
        let room = room_for(size).ok_or(io::ErrorKind::InvalidData)?;
        let (reply, bytes) = loop {
            let before = receiver.buffered_bytes();
            match timeout(patience, receiver.receive()).await {
                Ok(received) => break received?,
                Err(_) if receiver.buffered_bytes() >= before + LEAST_PROGRESS_BYTES => {}
                Err(_) => return Err(stalled()),
            }
        };
        links.idle.lock().push_back((peer, Instant::now(), (sender, receiver)));
        self.count(Counter::ReceivedBytes, bytes);
        Ok((reply.answer, room))
    }
}
