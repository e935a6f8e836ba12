//! The tickets that a node sends and honours at one time.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use keelway_signature::PublicKey;

use crate::conduct::Yield;
use crate::pair::Shown;
use crate::ticket::Series;
use crate::{Conduct, Direction, Pair, Ticket};

/// The tickets for one address.
struct Outgoing {
    pair: Arc<Pair>,
    ticket: Ticket,
    /// That of this node's former key.
    former: Option<Ticket>,
}

impl Outgoing {
    /// A peer may not have the new key's record until it has sent a ticket for that key.
    fn ticket(&self) -> &Ticket {
        self.former.as_ref().filter(|_| !self.pair.has_shown(Shown::HasIt)).unwrap_or(&self.ticket)
    }
}

/// The tickets that a node sends and honours at one time.
#[derive(Default)]
pub struct Book {
    pub(crate) peers: Arc<Peers>,
    /// They come and go many times a second, so they are apart from the thousands of members.
    pub(crate) observers: HashMap<SocketAddr, Ticket>,
}

/// The part of a book that is for members, spares and upstreams.
#[derive(Default)]
pub(crate) struct Peers {
    pairs: HashMap<PublicKey, Arc<Pair>>,
    outgoing: HashMap<SocketAddr, Outgoing>,
    incoming: HashMap<Ticket, Arc<Pair>>,
    /// The prefixes of `incoming`, the most important first.
    prefixes: Vec<(u32, Arc<Conduct>)>,
    by_prefix: HashMap<u32, Arc<Conduct>>,
    by_number: HashMap<u32, Arc<Conduct>>,
    /// Whether the node has just changed its key, so that peers may not have the new one's record.
    pub(crate) has_former_key: bool,
}

impl Peers {
    /// Adds a peer's pair with this node's key, which is `own`, and the one with its `former` key.
    pub(crate) fn add(
        &mut self,
        own: PublicKey,
        (pair, former): (&Arc<Pair>, Option<&Arc<Pair>>),
        address: Option<SocketAddr>,
        unix: Duration,
    ) {
        self.pairs.entry(pair.identity).or_insert_with(|| pair.clone());
        if let Some(address) = address {
            let ticket = |it: &Arc<Pair>| Series::new(&it.secret, Direction::Outgoing).at(unix);
            // The primary whose key this node has taken knows that key, and has dropped its spare's.
            let former = former.filter(|_| pair.identity != own);
            let (ticket, former) = (ticket(pair), former.map(ticket));
            self.outgoing.entry(address).or_insert(Outgoing { pair: pair.clone(), ticket, former });
        }
        for pair in [pair].into_iter().chain(former) {
            self.by_number.insert(pair.number, pair.conduct.clone());
            for ticket in Series::new(&pair.secret, Direction::Incoming).around(unix) {
                if self.incoming.insert(ticket, pair.clone()).is_none() {
                    self.prefixes.push((ticket.prefix(), pair.conduct.clone()));
                    self.by_prefix.insert(ticket.prefix(), pair.conduct.clone());
                }
            }
        }
    }
}

impl Book {
    /// The pair of this node's present key and `peer`.
    pub fn pair(&self, peer: &PublicKey) -> Option<&Pair> {
        self.peers.pairs.get(peer).map(Arc::as_ref)
    }

    /// What to add to a datagram for `address`.
    #[inline]
    pub fn ticket_for(&self, address: SocketAddr) -> Option<&Ticket> {
        let Some(outgoing) = self.peers.outgoing.get(&address) else {
            return self.observers.get(&address);
        };
        (!outgoing.pair.has_shown(Shown::LacksIt)).then(|| outgoing.ticket())
    }

    /// The same for a datagram to `peer`, which may have named another's address as its own.
    pub fn ticket_for_peer(&self, peer: &PublicKey, address: SocketAddr) -> Option<&Ticket> {
        self.peers.outgoing.get(&address).filter(|it| it.pair.identity == *peer)?;
        self.ticket_for(address)
    }

    /// The ticket for `address`, even if its peer is not known to honour it. A probe always has room for one.
    pub fn ticket_to_try(&self, address: SocketAddr) -> Option<&Ticket> {
        self.peers.outgoing.get(&address).map(Outgoing::ticket)
    }

    /// Whose ticket this is.
    #[inline]
    pub fn holder(&self, ticket: &Ticket) -> Option<&Pair> {
        self.peers.incoming.get(ticket).map(Arc::as_ref)
    }

    /// The conduct of the pair with this [number](Pair::number).
    pub fn conduct(&self, number: u32) -> Option<&Conduct> {
        self.peers.by_number.get(&number).map(Arc::as_ref)
    }

    /// The conduct of a ticket that begins like this one.
    pub fn conduct_by_prefix(&self, guess: &Ticket) -> Option<&Conduct> {
        self.peers.by_prefix.get(&guess.prefix()).map(Arc::as_ref)
    }

    /// The prefixes of the tickets that have priority, the most important first.
    pub fn prefixes(&self) -> Vec<u32> {
        self.peers.prefixes.iter().filter(|it| !it.1.is_suspended()).map(|it| it.0).collect()
    }

    /// Each peer whose tickets are honoured, once.
    pub fn conducts(&self) -> impl Iterator<Item = &Conduct> {
        self.peers.pairs.values().filter_map(|pair| self.conduct(pair.number))
    }

    /// Ends the suspensions that are over, and lets older packets count half. Call it each second.
    pub fn age(&self, now: Duration) {
        self.conducts().for_each(|conduct| conduct.age(now));
    }

    /// Suspends the senders whose packets were least often new, until that takes away this `share` of
    /// the recent packets. Returns how many it suspended.
    ///
    /// Members can flood without a forgery or a repeat, if each sends one copy of everything.
    pub fn shed(&self, share: f32, now: Duration) -> usize {
        let active = self.conducts().filter(|it| !it.is_suspended());
        let mut senders = Vec::from_iter(active.map(|it| (it.recent(), it)));
        let price = |it: &Yield| it.packets / (it.accepted + 1.0);
        senders.sort_by(|a, b| price(&b.0).total_cmp(&price(&a.0)));
        let mut left = share * senders.iter().map(|it| it.0.packets).sum::<f32>();
        let costliest = senders.iter().take_while(|(recent, _)| {
            let is_needed = left > 0.0;
            left -= recent.packets;
            is_needed
        });
        costliest.filter(|(_, conduct)| conduct.suspend(now)).count()
    }
}
