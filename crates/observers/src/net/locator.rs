//! Follows an upstream that is named with its key to a new address or a new key.
//!
//! Only the upstream itself can name a further key, on a connection on which it has proved one that was
//! trusted before. Anyone may name an address, since the key must be proved there.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keelway_peers::net::Endpoint;
use keelway_signature::PublicKey;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::call::{Call, welcome_in, wrong_answer};
use crate::address::may_refer;
use crate::message::{Ask, Beacon, Follow, Told, Trail};
use crate::{Quality, Upstream};

/// The least time between two rounds of calls to a lost upstream's contacts.
const SEARCH_GAP: Duration = Duration::from_secs(1);
/// The gap is a tenth of the time that the search has lasted, up to this.
const LONGEST_SEARCH_GAP: Duration = Duration::from_secs(60);
const SHUNNED_FOR: Duration = Duration::from_secs(5);
/// An upstream that is not ready for this long may have been replaced, and is looked for elsewhere.
const UNREADY_PATIENCE: Duration = Duration::from_secs(10);

struct Named {
    named: Upstream,
    /// Where it last gave a place, and with which key.
    present: Upstream,
    trail: Trail,
    /// When the search for it began, and when its contacts may be called again.
    search: Option<(Instant, Instant)>,
    /// Where its connection leads, while it has one.
    held: Option<SocketAddr>,
    /// See [`UpstreamLocator::shun`].
    shunned: BTreeMap<SocketAddr, Instant>,
    /// The token that each contact was given, and the address in a [`Beacon`] that has come with it.
    leads: BTreeMap<SocketAddr, (u64, Option<SocketAddr>)>,
    /// Since when the node at `held` is not ready.
    unready_since: Option<Instant>,
    /// Since when no fragments come to that node.
    idle_since: Option<Instant>,
    /// Another node that has one of its keys, is of more use and has a place. It is called next.
    better: Option<SocketAddr>,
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

    /// Each with its token.
    fn contacts_due(&mut self, now: Instant) -> Vec<(SocketAddr, u64)> {
        let (began, due) = self.search.get_or_insert((now, now));
        if now < *due {
            return Vec::new();
        }
        *due = now + ((now - *began) / 10).clamp(SEARCH_GAP, LONGEST_SEARCH_GAP);
        self.leads.retain(|it, _| self.trail.contacts.contains(it));
        let mut token = |contact| self.leads.entry(contact).or_insert((rand::random(), None)).0;
        self.trail.contacts.iter().map(|&it| (it, token(it))).collect()
    }
}

/// The upstreams that are named with a key. Each goes by the address in the setting.
pub(super) struct UpstreamLocator {
    all: Mutex<Vec<Named>>,
    /// The node's UDP port, as upstreams reach it.
    port: u16,
    trail_changed: Notify,
}

impl UpstreamLocator {
    /// `moves` and `trails` are what [`Self::moves`] and [`Self::next_trails`] gave in the last run.
    pub fn new(
        named: &[Upstream],
        moves: &[[Upstream; 2]],
        trails: &[(Upstream, Trail)],
        port: u16,
    ) -> Self {
        let entry = |&named: &Upstream| {
            let moved = moves.iter().find(|it| it[0] == named && it[1].key.is_some());
            let present = moved.map_or(named, |it| it[1]);
            let trail = trails.iter().find(|it| it.0 == named);
            Named {
                named,
                present,
                trail: trail.map(|it| it.1.clone()).unwrap_or_default(),
                search: None,
                held: None,
                shunned: BTreeMap::new(),
                leads: BTreeMap::new(),
                unready_since: None,
                idle_since: None,
                better: None,
            }
        };
        let all = Mutex::new(named.iter().filter(|it| it.key.is_some()).map(entry).collect());
        Self { all, port, trail_changed: Notify::new() }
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
        self.all
            .lock()
            .iter()
            .map(|it| [it.named, it.present])
            .filter(|it| it[0] != it[1])
            .collect()
    }

    /// Waits until a trail has changed, and gives them all.
    pub async fn next_trails(&self) -> Vec<(Upstream, Trail)> {
        self.trail_changed.notified().await;
        self.all.lock().iter().map(|it| (it.named, it.trail.clone())).collect()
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
        let gist = |it: &Trail| (it.keys.clone(), BTreeSet::from_iter(it.contacts.clone()));
        let before = self.with(upstream, |it| std::mem::replace(&mut it.trail, trail.clone()));
        if before.is_some_and(|it| gist(&it) != gist(&trail)) {
            self.trail_changed.notify_one();
        }
        has_its_key.then_some(()).ok_or_else(|| io::Error::other("it has changed its key"))
    }

    /// Calls `upstream`, wherever it is. The error is that of the place where it was last.
    pub async fn call(&self, endpoint: &Endpoint, upstream: Upstream) -> io::Result<Call> {
        let known = self.with(upstream, |it| (it.present.address, it.keys(), it.shunned()));
        let Some((last, keys, shunned)) = &known else {
            return self.hold(upstream, Call::open(endpoint, upstream.address, &[]).await?);
        };
        if let Some(better) = self.with(upstream, |it| it.better.take()).flatten()
            && let Ok(call) = Call::open(endpoint, better, keys).await
            && let Ok(call) = self.hold(upstream, call)
        {
            return Ok(call);
        }
        let call_last = async || self.hold(upstream, Call::open(endpoint, *last, keys).await?);
        let failure = match shunned.contains(last) {
            true => None,
            false => match call_last().await {
                Ok(call) => return Ok(call),
                Err(failure) => Some(failure),
            },
        };
        let mut calls = self.search(endpoint, upstream, keys);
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

    /// One round of calls to wherever else `upstream` may be.
    fn search<'a>(
        &self,
        endpoint: &'a Endpoint,
        upstream: Upstream,
        keys: &'a [PublicKey],
    ) -> FuturesUnordered<BoxFuture<'a, io::Result<Call>>> {
        let known = self.with(upstream, |it| {
            let leads = it.leads.values_mut().filter_map(|lead| lead.1.take());
            let mut places = BTreeSet::from_iter(leads.chain([upstream.address]));
            places.remove(&it.present.address);
            (it.contacts_due(Instant::now()), places)
        });
        let (contacts, places) = known.unwrap_or_default();
        let asked = contacts.into_iter().map(|it| ask_way(endpoint, it, keys, self.port).boxed());
        asked.chain(places.into_iter().map(|it| Call::open(endpoint, it, keys).boxed())).collect()
    }

    /// The contact that got the token may have sent it, so it counts only as that one's claim.
    pub fn take_beacon(&self, Beacon { token, address }: Beacon) {
        for (contact, lead) in self.all.lock().iter_mut().flat_map(|it| &mut it.leads) {
            if lead.0 == token && may_refer(contact.ip(), address) {
                lead.1 = Some(address);
            }
        }
    }

    /// Takes what `upstream` says in a welcome. Returns whether to leave that node for a better one.
    pub fn note_readiness(&self, upstream: Upstream, quality: Quality) -> bool {
        let is_ready = !quality.is_cut_off();
        let note = |it: &mut Named| {
            it.idle_since =
                (!quality.is_receiving).then(|| it.idle_since.unwrap_or_else(Instant::now));
            if is_ready || it.unready_since.is_none() {
                (it.unready_since, it.search, it.better) =
                    ((!is_ready).then(Instant::now), None, None);
            }
            it.better.is_some()
        };
        self.with(upstream, note).unwrap_or(false)
    }

    /// Looks for a better node whenever the one that gives a place stays unready, and never ends.
    /// That one is kept meanwhile, since it may be the only one, and may still deliver.
    pub async fn seek_better(
        &self,
        endpoint: impl Fn() -> Endpoint,
        upstream: Upstream,
        is_useless: impl Fn(SocketAddr) -> bool,
    ) -> io::Result<()> {
        let is_due = |it: &mut Named| {
            it.better.is_none()
                && it.unready_since.is_some_and(|at| at.elapsed() > UNREADY_PATIENCE)
        };
        let is_idle =
            |it: &mut Named| it.idle_since.is_some_and(|at| at.elapsed() > UNREADY_PATIENCE);
        let is_better = |other: Quality| {
            !other.is_cut_off() || other.is_receiving && self.with(upstream, is_idle) == Some(true)
        };
        loop {
            sleep(SEARCH_GAP).await;
            let keys = self.with(upstream, |it| is_due(it).then(|| it.keys())).flatten();
            let Some(keys) = keys else { continue };
            let (endpoint, present) = (endpoint(), self.of(upstream).address);
            let (mut calls, mut tried) =
                (self.search(&endpoint, upstream, &keys), BTreeSet::from([present]));
            while let Some(call) = calls.next().await {
                // To ask for a place ends the one that this observer has there under another name.
                if let Ok(mut call) = call
                    && tried.insert(call.address)
                    && !is_useless(call.address)
                    && !is_of_another(&self.all.lock(), upstream, &call)
                    && let Ok(welcome) =
                        call.ask(&Ask::Follow(Follow::default())).await.and_then(welcome_in)
                    && is_better(welcome.whole_quality())
                {
                    self.with(upstream, |it| it.better = Some(call.address));
                    break;
                }
            }
        }
    }

    /// The node at `address` has one of its keys, but is of no use. Any other comes first for a while.
    pub fn shun(&self, upstream: Upstream, address: SocketAddr) {
        self.with(upstream, |it| it.shunned.insert(address, Instant::now()));
    }

    fn hold(&self, upstream: Upstream, call: Call) -> io::Result<Call> {
        let mut all = self.all.lock();
        if is_of_another(&all, upstream, &call) {
            return Err(io::Error::other("another named upstream is at that address"));
        }
        all.iter_mut()
            .filter(|it| it.named == upstream)
            .for_each(|it| it.held = Some(call.address));
        Ok(call)
    }

    /// The connection from [`Self::call`] has ended.
    pub fn release(&self, upstream: Upstream) {
        self.with(upstream, |it| {
            it.held = None;
            // A long search beside an unready node must not slow the one for a lost node.
            it.search.take_if(|_| it.unready_since.is_some());
            (it.unready_since, it.idle_since) = (None, None);
        });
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
        self.all.lock().iter_mut().find(|it| it.named == upstream).map(work)
    }
}

/// A node gives a key one place, so two names that led to one node would keep ending each other's.
/// It goes to the name that has its address and key, or else to the first that calls it.
fn is_of_another(all: &[Named], upstream: Upstream, call: &Call) -> bool {
    let reached = Upstream { key: Some(call.key), address: call.address };
    let is_there =
        |it: &Named| it.held == Some(call.address) || [it.named, it.present] == [reached; 2];
    all.iter().filter(|it| it.named != upstream).any(is_there)
}

/// Reaches one of `keys` through `contact`, which may have taken that key over itself. If it does not tell
/// the way, a [`Beacon`] with the `token` may come to `port` later.
async fn ask_way(
    endpoint: &Endpoint,
    (contact, token): (SocketAddr, u64),
    keys: &[PublicKey],
    port: u16,
) -> io::Result<Call> {
    let mut call = Call::open(endpoint, contact, &[]).await?;
    if keys.contains(&call.key) {
        return Ok(call);
    }
    let sought = Vec::from_iter(keys.iter().map(|it| it.0));
    match call.ask(&Ask::Way(sought.clone())).await? {
        Told::Way(Some(at)) if may_refer(contact.ip(), at) => Call::open(endpoint, at, keys).await,
        Told::Way(None) => {
            let seek = Ask::Seek { keys: sought, port, token };
            Call::open(endpoint, contact, &[]).await?.ask(&seek).await?;
            Err(io::ErrorKind::NotFound.into())
        }
        _ => Err(wrong_answer()),
    }
}
