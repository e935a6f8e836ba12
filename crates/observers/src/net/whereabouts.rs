//! Follows an upstream that is named with its key to a new address or a new key.
//!
//! Only the upstream itself can name a further key, on a connection on which it has proved one that was
//! trusted before. Anyone may name an address, since the key must be proved there.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keelway_peers::net::Endpoint;
use keelway_signature::PublicKey;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::call::{Call, wrong_answer};
use crate::Upstream;
use crate::address::may_refer;
use crate::message::{Ask, Told, Trail};

/// The least time between two rounds of calls to a lost upstream's contacts.
const SEARCH_GAP: Duration = Duration::from_secs(1);
/// The gap is a tenth of the time that the search has lasted, up to this.
const LONGEST_SEARCH_GAP: Duration = Duration::from_secs(60);
const SHUNNED_FOR: Duration = Duration::from_secs(5);

struct Named {
    named: Upstream,
    /// Where it last gave a place, and with which key.
    present: Upstream,
    trail: Trail,
    /// When the search for it began, and when its contacts may be called again.
    search: Option<(Instant, Instant)>,
    /// Where its connection leads, while it has one.
    held: Option<SocketAddr>,
    /// See [`Whereabouts::shun`].
    shunned: BTreeMap<SocketAddr, Instant>,
}

impl Named {
    fn keys(&self) -> Vec<PublicKey> {
        let told = self.trail.keys.iter().copied().map(PublicKey);
        self.present.key.into_iter().chain(self.named.key).chain(told).collect()
    }

    fn shunned(&mut self) -> Vec<SocketAddr> {
        self.shunned.retain(|_, since| since.elapsed() < SHUNNED_FOR);
        self.shunned.keys().copied().collect()
    }

    fn contacts_due(&mut self, now: Instant) -> Vec<SocketAddr> {
        let (began, due) = self.search.get_or_insert((now, now));
        if now < *due {
            return Vec::new();
        }
        *due = now + ((now - *began) / 10).clamp(SEARCH_GAP, LONGEST_SEARCH_GAP);
        self.trail.contacts.clone()
    }
}

/// The upstreams that are named with a key. Each goes by the address in the setting.
pub(super) struct Whereabouts(Mutex<Vec<Named>>);

impl Whereabouts {
    /// `moves` is what [`Self::moves`] gave in the last run.
    pub fn new(named: &[Upstream], moves: &[[Upstream; 2]]) -> Self {
        let entry = |&named: &Upstream| {
            let moved = moves.iter().find(|it| it[0] == named && it[1].key.is_some());
            let present = moved.map_or(named, |it| it[1]);
            Named {
                named,
                present,
                trail: Trail::default(),
                search: None,
                held: None,
                shunned: BTreeMap::new(),
            }
        };
        Self(Mutex::new(named.iter().filter(|it| it.key.is_some()).map(entry).collect()))
    }

    /// Where `upstream` last gave a place, and with which key.
    pub fn of(&self, upstream: Upstream) -> Upstream {
        self.with(upstream, |it| it.present).unwrap_or(upstream)
    }

    /// The nodes that `upstream` has last named as its contacts.
    pub fn contacts(&self, upstream: Upstream) -> Vec<SocketAddr> {
        self.with(upstream, |it| it.trail.contacts.clone()).unwrap_or_default()
    }

    /// Those that are no longer as the setting says: each as it is named, and as it is now.
    pub fn moves(&self) -> Vec<[Upstream; 2]> {
        self.0.lock().iter().map(|it| [it.named, it.present]).filter(|it| it[0] != it[1]).collect()
    }

    /// Asks on a connection from [`Self::call`]. It fails if `upstream` no longer has the key that it
    /// proved there, under which repair can't reach it.
    pub async fn ask_trail(&self, upstream: Upstream, call: &mut Call) -> io::Result<()> {
        let Told::Trail(mut trail) = call.ask(&Ask::Trail).await? else {
            return Err(wrong_answer());
        };
        let has_its_key = trail.keys.first() == Some(&call.key.0);
        trail.contacts.retain(|&it| may_refer(call.address.ip(), it));
        // A further key would outlast the delegation, so only the member's own may name one.
        trail.keys.retain(|key| call.delegation.is_none() || *key == call.key.0);
        self.with(upstream, |it| (it.trail, it.search) = (trail, None));
        has_its_key.then_some(()).ok_or_else(|| io::Error::other("it has changed its key"))
    }

    /// Calls `upstream`, wherever it is. The error is that of the place where it was last.
    pub async fn call(&self, endpoint: &Endpoint, upstream: Upstream) -> io::Result<Call> {
        let known = self.with(upstream, |it| (it.present.address, it.keys(), it.shunned()));
        let Some((last, keys, shunned)) = &known else {
            return self.hold(upstream, Call::open(endpoint, upstream.address, &[]).await?);
        };
        let call_last = async || self.hold(upstream, Call::open(endpoint, *last, keys).await?);
        let failure = match shunned.contains(last) {
            true => None,
            false => match call_last().await {
                Ok(call) => return Ok(call),
                Err(failure) => Some(failure),
            },
        };
        let contacts = self.with(upstream, |it| it.contacts_due(Instant::now()));
        let asked = contacts.into_iter().flatten().map(|it| ask_way(endpoint, it, keys).boxed());
        let named = Some(upstream.address).filter(|it| it != last);
        let mut calls = FuturesUnordered::from_iter(
            asked.chain(named.map(|it| Call::open(endpoint, it, keys).boxed())),
        );
        while let Some(call) = calls.next().await {
            let call = call.ok().filter(|it| !shunned.contains(&it.address));
            if let Some(Ok(call)) = call.map(|it| self.hold(upstream, it)) {
                return Ok(call);
            }
        }
        match failure {
            Some(failure) => Err(failure),
            None => call_last().await,
        }
    }

    /// The node at `address` has one of its keys, but is of no use. Any other comes first for a while.
    pub fn shun(&self, upstream: Upstream, address: SocketAddr) {
        self.with(upstream, |it| it.shunned.insert(address, Instant::now()));
    }

    /// A node gives a key one place, so two names that led to one node would keep ending each other's.
    /// It goes to the name that has its address and key, or else to the first that calls it.
    fn hold(&self, upstream: Upstream, call: Call) -> io::Result<Call> {
        let (mut all, reached) =
            (self.0.lock(), Upstream { key: Some(call.key), address: call.address });
        let is_there =
            |it: &Named| it.held == Some(call.address) || [it.named, it.present] == [reached; 2];
        if all.iter().filter(|it| it.named != upstream).any(is_there) {
            return Err(io::Error::other("another named upstream is at that address"));
        }
        all.iter_mut()
            .filter(|it| it.named == upstream)
            .for_each(|it| it.held = Some(call.address));
        Ok(call)
    }

    /// The connection from [`Self::call`] has ended.
    pub fn release(&self, upstream: Upstream) {
        self.with(upstream, |it| it.held = None);
    }

    /// Takes a call that has been welcomed. Returns whether `upstream` has moved.
    pub fn settle(&self, upstream: Upstream, call: &Call) -> bool {
        let present = Upstream { key: Some(call.key), address: call.address };
        let before = self.with(upstream, |it| std::mem::replace(&mut it.present, present));
        let has_moved = before.is_some_and(|it| it != present);
        if has_moved {
            tracing::info!(named = %upstream, now = %present, "followed an upstream");
        }
        has_moved
    }

    fn with<T>(&self, upstream: Upstream, work: impl FnOnce(&mut Named) -> T) -> Option<T> {
        self.0.lock().iter_mut().find(|it| it.named == upstream).map(work)
    }
}

/// Reaches one of `keys` through `contact`, which may have taken that key over itself.
async fn ask_way(endpoint: &Endpoint, contact: SocketAddr, keys: &[PublicKey]) -> io::Result<Call> {
    let mut call = Call::open(endpoint, contact, &[]).await?;
    if keys.contains(&call.key) {
        return Ok(call);
    }
    match call.ask(&Ask::Way(keys.iter().map(|it| it.0).collect())).await? {
        Told::Way(Some(at)) if may_refer(contact.ip(), at) => Call::open(endpoint, at, keys).await,
        _ => Err(wrong_answer()),
    }
}
