//! The observers that a node feeds, and who may become one.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use keelway_relay::{Feed, Stripes};
use keelway_signature::PublicKey;
use keelway_tickets::{Circle, Party, TicketKey};
use keelway_types::LeakyBucket;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::sync::oneshot;

use super::Tickets;
use crate::message::{Challenge, FULL_REFERRALS, Follow, Refusal};

/// Keys are free, and each has its own rate limit for repair. So places are given out at this pace, after
/// a burst in which all of them can be.
const ADMISSION_PACE: Duration = Duration::from_millis(20);
const LEAST_BURST: u32 = 64;
/// A port that has not answered is challenged ever less often, but in one of so many renewals at least,
/// since its firewall may be opened at any time.
const CHALLENGES_ONE_IN: u64 = 16;

/// One observer, as the status shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ObserverReport {
    /// Its key.
    pub key: PublicKey,
    /// Where it wants fragments.
    pub address: SocketAddr,
    /// Which it wants.
    pub stripes: Stripes,
    /// Whether it has shown that it reads that port.
    pub is_proved: bool,
}

struct Place {
    observer: ObserverReport,
    /// Also tells this connection from a later one of the same key.
    secret: u64,
    renewals: u64,
    ticket_key: TicketKey,
    /// Whether it feeds anyone who asks.
    feeds: bool,
    has_room: bool,
    /// Dropping it ends the connection.
    _tie: oneshot::Sender<()>,
}

#[derive(Default)]
struct State {
    /// Oldest first.
    taken: Vec<Place>,
    /// Only these keys get a place. Without a list, anyone does.
    allowed: Option<Vec<PublicKey>>,
    admissions: LeakyBucket,
}

impl State {
    fn allows(&self, key: &PublicKey) -> bool {
        self.allowed.as_ref().is_none_or(|keys| keys.contains(key))
    }
}

/// A node's places for observers.
pub struct Places {
    /// Sends them their fragments.
    pub feed: Feed,
    /// How many there are.
    pub most: usize,
    /// How many callers got none.
    pub refused: AtomicU64,
    state: Mutex<State>,
    pub(super) tickets: Tickets,
    started: Instant,
}

/// One connection's hold on a place. Dropping it frees that.
pub(super) struct Lease {
    places: Arc<Places>,
    secret: u64,
}

impl Places {
    /// With a list of `allowed` keys, even an empty one, no other gets a place.
    pub fn new(most: usize, allowed: Option<Vec<PublicKey>>, feed: Feed, tickets: Tickets) -> Self {
        let state = Mutex::new(State { allowed, ..State::default() });
        Self { feed, most, refused: AtomicU64::new(0), state, tickets, started: Instant::now() }
    }

    /// Takes reloaded keys. An observer that is no longer allowed loses its place.
    pub fn allow(&self, allowed: Option<Vec<PublicKey>>) {
        let mut state = self.state.lock();
        state
            .taken
            .retain(|it| allowed.as_ref().is_none_or(|keys| keys.contains(&it.observer.key)));
        state.allowed = allowed;
        self.publish(&state);
    }

    /// Oldest first.
    pub fn observers(&self) -> Vec<ObserverReport> {
        self.state.lock().taken.iter().map(|it| it.observer).collect()
    }

    /// Whether anyone may take a place.
    pub(super) fn are_public(&self) -> bool {
        self.state.lock().allowed.is_none()
    }

    pub(super) fn allow_key(&self, key: &PublicKey) -> bool {
        self.state.lock().allows(key)
    }

    pub(super) fn have_room(&self) -> bool {
        self.state.lock().taken.len() < self.most
    }

    /// The observers that have a place for anyone, and a few full ones, which lead to theirs.
    pub(super) fn feeders(&self) -> Vec<SocketAddr> {
        let state = self.state.lock();
        let is_feeder = |it: &&Place| it.observer.is_proved && it.feeds;
        let feeders = state.taken.iter().filter(is_feeder);
        let full = feeders
            .clone()
            .filter(|it| !it.has_room)
            .choose_multiple(&mut rand::rng(), FULL_REFERRALS);
        feeders.filter(|it| it.has_room).chain(full).map(|it| it.observer.address).collect()
    }

    /// The receiver resolves once the place is lost. A key's new connection replaces its old one, which
    /// may be left from before a restart.
    pub(super) fn admit(
        self: &Arc<Self>,
        key: PublicKey,
        address: SocketAddr,
        ticket_key: TicketKey,
    ) -> Result<(Lease, oneshot::Receiver<()>), Refusal> {
        let (mut state, now) = (self.state.lock(), self.started.elapsed());
        if !state.allows(&key) {
            return Err(Refusal::NotNamed);
        } else if state.taken.iter().filter(|it| it.observer.key != key).count() >= self.most {
            return Err(Refusal::Full(self.most as u32));
        } else if state.admissions.debt(now) > ADMISSION_PACE * (LEAST_BURST + self.most as u32) {
            return Err(Refusal::Busy);
        }
        state.admissions.charge(ADMISSION_PACE, now);
        state.taken.retain(|it| it.observer.key != key);
        let ((_tie, lost), secret) = (oneshot::channel(), rand::random());
        let observer =
            ObserverReport { key, address, stripes: Stripes::default(), is_proved: false };
        state.taken.push(Place {
            observer,
            secret,
            renewals: 0,
            ticket_key,
            feeds: false,
            has_room: false,
            _tie,
        });
        self.publish(&state);
        Ok((Lease { places: self.clone(), secret }, lost))
    }

    fn publish(&self, state: &State) {
        let observers = state.taken.iter().map(|it| it.observer);
        let proved = observers.clone().filter(|it| it.is_proved);
        let party = |it: &Place| Party {
            identity: it.observer.key,
            ticket_key: it.ticket_key,
            address: Some(it.observer.address),
        };
        let parties = state.taken.iter().filter(|it| it.observer.is_proved).map(party);
        self.tickets.set(Circle::Observers, parties.collect());
        self.feed.set_observers(proved.map(|it| (it.address, it.stripes)).collect());
        self.tickets.directory.set_observers(observers.map(|it| it.key).collect());
    }
}

impl Lease {
    /// Takes what the observer wants now. Its port stays that of its first question.
    pub fn renew(&self, follow: &Follow) {
        let (places, secret) = (&self.places, self.secret);
        let mut state = places.state.lock();
        let Some(place) = state.taken.iter_mut().find(|it| it.secret == secret) else { return };
        let before = place.observer;
        place.observer.stripes = follow.stripes;
        place.observer.is_proved |= follow.secret == Some(secret);
        place.feeds = follow.feeds;
        place.has_room = follow.has_room;
        place.renewals += 1;
        if !place.observer.is_proved
            && before.address.port() != 0
            && (place.renewals.is_power_of_two()
                || place.renewals.is_multiple_of(CHALLENGES_ONE_IN))
        {
            places.feed.post(Challenge { token: follow.token, secret }.to_bytes(), before.address);
        }
        if place.observer != before {
            places.publish(&state);
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut state = self.places.state.lock();
        state.taken.retain(|it| it.secret != self.secret);
        self.places.publish(&state);
    }
}
