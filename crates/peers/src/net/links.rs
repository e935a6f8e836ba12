//! The connections that fetches and listings share, so that a history of many blocks needs no
//! handshake for each, and no peer gets more connections than it keeps for one node.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use keelway_signature::PublicKey;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use super::{CONCURRENT_FETCHES, Host, Receiver, Sender, Service};
use crate::message::{Call, Reply};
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

/// A connection for one request. Dropping it closes it, since a reply may be on its way.
pub(super) struct Lease<'a> {
    pub link: Link,
    peer: PublicKey,
    links: &'a Links,
    _permits: (OwnedSemaphorePermit, SemaphorePermit<'a>),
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

impl Lease<'_> {
    /// Call this once the reply has been read.
    pub fn give_back(self) {
        self.links.idle.lock().push_back((self.peer, Instant::now(), self.link));
    }
}

impl<H: Host> Service<H> {
    pub(super) async fn lease(&self, peer: PublicKey) -> io::Result<Lease<'_>> {
        let links = &self.links;
        let own = links.permits_of(peer).acquire_owned().await.map_err(io::Error::other)?;
        let _permits = (own, links.all.acquire().await.map_err(io::Error::other)?);
        let link = match links.take_idle(peer) {
            Some(link) => link,
            None => timeout(PATIENCE, self.connect(peer)).await??,
        };
        Ok(Lease { link, peer, links, _permits })
    }
}
