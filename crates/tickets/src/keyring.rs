//! All the pairs of one node.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use foldhash::HashMap;
use keelway_signature::{PublicKey, Signer};
use parking_lot::Mutex;

use crate::book::Peers;
use crate::pair::Shown;
use crate::ticket::Series;
use crate::{Book, Conduct, Direction, Pair, PairSecret, TicketKey, TicketSecret};

/// After a change of keys, the old key's tickets last this long, while the new record spreads.
const FORMER_KEY_LASTS: Duration = Duration::from_secs(60);

/// A node with which this one exchanges tickets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Party {
    /// Its key.
    pub identity: PublicKey,
    /// From its signed record, or from a connection on which it proved `identity`.
    pub ticket_key: TicketKey,
    /// Datagrams to this address get its ticket, so it must be listed or have proved its key there.
    pub address: Option<SocketAddr>,
}

/// Parties that are set together. If the steering program can't hold all, earlier circles come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Circle {
    /// The nodes that feed this observer.
    Upstreams,
    /// The members, and this node's spares.
    Members,
    /// The observers that this node feeds. They send it nothing, so their tickets are not honoured.
    Observers,
}

/// One of this node's keys, and its pairs. A ticket key of low order has `None`.
struct OwnKey {
    secret: TicketSecret,
    /// The key that signed for the secret, which may be a delegate's.
    signed_by: PublicKey,
    chain_version: u16,
    pairs: HashMap<(PublicKey, TicketKey), Option<Arc<Pair>>>,
    observers: HashMap<(PublicKey, TicketKey), Option<PairSecret>>,
}

impl OwnKey {
    fn pair(&self, party: &Party) -> Option<&Arc<Pair>> {
        self.pairs.get(&(party.identity, party.ticket_key))?.as_ref()
    }
}

#[derive(Default)]
struct Keys {
    own: Option<OwnKey>,
    /// The key before, and the Unix time of the change.
    former: Option<(OwnKey, Duration)>,
    circles: BTreeMap<Circle, Vec<Party>>,
    /// By identity, so that a peer can't end its suspension with a new ticket key.
    conducts: HashMap<PublicKey, Arc<Conduct>>,
    pairs_made: u32,
}

impl Keys {
    fn peers(&self) -> impl Iterator<Item = &Party> {
        self.circles.range(..Circle::Observers).flat_map(|it| it.1)
    }

    /// Keeps the pairs of the present parties alone, and works out the new ones.
    fn make_pairs(&mut self) {
        let Some(OwnKey { secret, chain_version, pairs, .. }) = &mut self.own else { return };
        let (mut known, mut conducts) = (std::mem::take(pairs), std::mem::take(&mut self.conducts));
        for &Party { identity, ticket_key, .. } in
            self.circles.range(..Circle::Observers).flat_map(|it| it.1)
        {
            let conduct = self.conducts.entry(identity);
            let conduct = conduct.or_insert_with(|| conducts.remove(&identity).unwrap_or_default());
            let new = || {
                let secret = secret.pair_with(identity, ticket_key, *chain_version)?;
                self.pairs_made = self.pairs_made.wrapping_add(1);
                Some(Arc::new(Pair::new(self.pairs_made, identity, secret, conduct.clone())))
            };
            let name = (identity, ticket_key);
            pairs.entry(name).or_insert_with(|| known.remove(&name).unwrap_or_else(new));
        }
    }

    fn peers_tickets(&self, unix: Duration) -> Arc<Peers> {
        let mut peers = Peers::default();
        peers.has_former_key = self.former.is_some();
        for party in self.peers() {
            let Some(own) = &self.own else { break };
            let Some(pair) = own.pair(party) else { continue };
            let former = self.former.as_ref().and_then(|(former, _)| former.pair(party));
            let former = former.filter(|it| it.has_shown(Shown::HasIt));
            peers.add(own.secret.identity(), (pair, former), party.address, unix);
        }
        Arc::new(peers)
    }

    /// Adds the observers, and works out the secrets of the new ones.
    fn book(&mut self, peers: Arc<Peers>, unix: Duration) -> Arc<Book> {
        let mut book = Book { peers, ..Book::default() };
        if let Some((own, parties)) = self.own.as_mut().zip(self.circles.get(&Circle::Observers)) {
            let mut known = std::mem::take(&mut own.observers);
            for &Party { identity, ticket_key, address } in parties {
                let name = (identity, ticket_key);
                let new = || own.secret.pair_with(identity, ticket_key, own.chain_version);
                let secret = known.remove(&name).unwrap_or_else(new);
                if let Some((address, secret)) = address.zip(secret.as_ref()) {
                    let ticket = Series::new(secret, Direction::Outgoing).at(unix);
                    book.observers.entry(address).or_insert(ticket);
                }
                own.observers.insert(name, secret);
            }
        }
        Arc::new(book)
    }
}

/// A node's pairs. Without a key or without parties, it gives and honours no ticket.
#[derive(Default)]
pub struct Keyring {
    keys: Mutex<Keys>,
    book: ArcSwap<Book>,
}

impl Keyring {
    /// Replaces a circle. Those who matter most come first in `parties`, and the first one at an address
    /// gets the datagrams to it. Each new pair takes 60 µs.
    ///
    /// The node's key changes only with the members. The caller for another circle may have read it just
    /// before a change, and would undo that.
    pub fn set(
        &self,
        (signer, chain_version): (&dyn Signer, u16),
        circle: Circle,
        parties: Vec<Party>,
        unix: Duration,
    ) {
        let keys = &mut *self.keys.lock();
        let (identity, signed_by) = (signer.identity(), signer.public());
        let former = keys.own.take_if(|own| {
            circle == Circle::Members
                && (own.secret.identity(), own.signed_by) != (identity, signed_by)
        });
        if keys.own.is_some() && keys.circles.get(&circle) == Some(&parties) {
            return;
        }
        keys.former = former.map(|former| (former, unix)).or(keys.former.take());
        keys.circles.insert(circle, parties);
        let new = || OwnKey {
            secret: TicketSecret::of(signer),
            signed_by,
            chain_version,
            pairs: <_>::default(),
            observers: <_>::default(),
        };
        keys.own.get_or_insert_with(new);
        let peers = if circle == Circle::Observers {
            self.book.load().peers.clone()
        } else {
            keys.make_pairs();
            keys.peers_tickets(unix)
        };
        self.book.store(keys.book(peers, unix));
    }

    /// Brings the tickets up to date. Call it every few seconds.
    pub fn renew(&self, unix: Duration) {
        let keys = &mut *self.keys.lock();
        keys.former.take_if(|(_, since)| since.abs_diff(unix) > FORMER_KEY_LASTS);
        self.book.store(keys.book(keys.peers_tickets(unix), unix));
    }

    /// The present tickets. Never waits.
    pub fn book(&self) -> Arc<Book> {
        self.book.load_full()
    }

    /// The key for permits that this node gives `peer` (outgoing) or gets from it (incoming). `None`
    /// if the peer is not known to understand them. Never waits.
    pub fn permit_key(&self, peer: &PublicKey, direction: Direction) -> Option<[u8; 16]> {
        let book = self.book.load();
        let pair = book.pair(peer)?;
        let understands = pair.has_shown(Shown::HasIt)
            || pair.has_shown(Shown::Nothing) && !book.peers.has_former_key;
        match direction {
            Direction::Outgoing => understands.then_some(pair.permit_keys[0]),
            Direction::Incoming => Some(pair.permit_keys[1]),
        }
    }
}
