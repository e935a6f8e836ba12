//! All the pairs of one node, and the book of their present tickets.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arc_swap::ArcSwap;
use foldhash::HashMap;
use keelway_signature::{PublicKey, Signer};
use parking_lot::Mutex;

use crate::ticket::Series;
use crate::{Direction, PairSecret, Purpose, Ticket, TicketKey, TicketSecret};

/// After a change of keys, the old key's tickets last this long, while the new record spreads.
const FORMER_KEY_LASTS: Duration = Duration::from_secs(60);

/// What a peer has shown of its pair's secret.
const UNTRIED: u8 = 0;
const KNOWS: u8 = 1;
const LACKS: u8 = 2;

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

/// This node and one peer.
pub struct Pair {
    identity: PublicKey,
    secret: PairSecret,
    /// Outgoing, and incoming.
    permit_keys: [[u8; 16]; 2],
    shown: AtomicU8,
}

impl Pair {
    /// The peer's key.
    pub fn identity(&self) -> PublicKey {
        self.identity
    }

    /// Notes that the peer has sent its ticket, so it has this node's ticket key.
    #[inline]
    pub fn note_ticket(&self) {
        if self.shown.load(Relaxed) != KNOWS {
            self.shown.store(KNOWS, Relaxed);
        }
    }

    /// Notes that the peer has answered a probe without its ticket. It has gone back to 0.6.0, or lacks
    /// this node's record. Until its next ticket, it gets only what 0.6.0 sends.
    pub fn note_plain_answer(&self) {
        self.shown.store(LACKS, Relaxed);
    }

    fn has_shown(&self, what: u8) -> bool {
        self.shown.load(Relaxed) == what
    }
}

/// One of this node's keys, and its pairs. A ticket key of low order has `None`.
struct OwnKey {
    secret: TicketSecret,
    chain_version: u16,
    pairs: HashMap<(PublicKey, TicketKey), Option<Arc<Pair>>>,
}

impl OwnKey {
    fn pair(&self, party: &Party) -> Option<&Arc<Pair>> {
        self.pairs.get(&(party.identity, party.ticket_key))?.as_ref()
    }

    /// Keeps the pairs of these parties alone, and works out the new ones.
    fn pair_with<'a>(&mut self, parties: impl Iterator<Item = &'a Party>) {
        let mut known = std::mem::take(&mut self.pairs);
        for &Party { identity, ticket_key, .. } in parties {
            let new = || {
                let secret = self.secret.pair_with(identity, ticket_key, self.chain_version)?;
                let permit_keys = [Direction::Outgoing, Direction::Incoming]
                    .map(|direction| secret.key(Purpose::Permit, direction));
                Some(Arc::new(Pair { identity, secret, permit_keys, shown: UNTRIED.into() }))
            };
            let name = (identity, ticket_key);
            self.pairs.entry(name).or_insert_with(|| known.remove(&name).unwrap_or_else(new));
        }
    }
}

#[derive(Default)]
struct Keys {
    own: Option<OwnKey>,
    /// The key before, and the Unix time of the change.
    former: Option<(OwnKey, Duration)>,
    circles: BTreeMap<Circle, Vec<Party>>,
}

/// A node's pairs. Without a key or without parties, it gives and honours no ticket.
#[derive(Default)]
pub struct Keyring {
    keys: Mutex<Keys>,
    book: ArcSwap<Book>,
}

impl Keyring {
    /// Replaces a circle, and takes the node's key if that is new. Those who matter most come first in
    /// `parties`, and the first one at an address gets the datagrams to it. Each new pair takes 60 µs.
    pub fn set(
        &self,
        (signer, chain_version): (&dyn Signer, u16),
        circle: Circle,
        parties: Vec<Party>,
        unix: Duration,
    ) {
        let keys = &mut *self.keys.lock();
        let former = keys.own.take_if(|own| own.secret.identity() != signer.public());
        if keys.own.is_some() && keys.circles.get(&circle) == Some(&parties) {
            return;
        }
        keys.former = former.map(|former| (former, unix)).or(keys.former.take());
        keys.circles.insert(circle, parties);
        let new =
            || OwnKey { secret: TicketSecret::of(signer), chain_version, pairs: <_>::default() };
        keys.own.get_or_insert_with(new).pair_with(keys.circles.values().flatten());
        self.book.store(Arc::new(Book::new(keys, unix)));
    }

    /// Brings the tickets up to date. Call it every few seconds.
    pub fn renew(&self, unix: Duration) {
        let keys = &mut *self.keys.lock();
        keys.former.take_if(|(_, since)| since.abs_diff(unix) > FORMER_KEY_LASTS);
        self.book.store(Arc::new(Book::new(keys, unix)));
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
        match direction {
            Direction::Outgoing => (!pair.has_shown(LACKS)).then_some(pair.permit_keys[0]),
            Direction::Incoming => Some(pair.permit_keys[1]),
        }
    }
}

/// The tickets for one address.
struct Outgoing {
    pair: Arc<Pair>,
    ticket: Ticket,
    /// That of this node's former key.
    former: Option<Ticket>,
}

/// The tickets that a node sends and honours at one time.
#[derive(Default)]
pub struct Book {
    pairs: HashMap<PublicKey, Arc<Pair>>,
    outgoing: HashMap<SocketAddr, Outgoing>,
    incoming: HashMap<Ticket, Arc<Pair>>,
}

impl Book {
    fn new(Keys { own, former, circles }: &Keys, unix: Duration) -> Self {
        let mut book = Self::default();
        for (&circle, party) in circles.iter().flat_map(|(c, all)| all.iter().map(move |p| (c, p)))
        {
            let Some(pair) = own.as_ref().and_then(|own| own.pair(party)) else { continue };
            let former = former.as_ref().and_then(|(former, _)| former.pair(party));
            let former = former.filter(|it| it.has_shown(KNOWS));
            book.pairs.entry(party.identity).or_insert_with(|| pair.clone());
            if let Some(address) = party.address {
                let ticket = |it: &Arc<Pair>| Series::new(&it.secret, Direction::Outgoing).at(unix);
                let (ticket, former) = (ticket(pair), former.map(ticket));
                let outgoing = Outgoing { pair: pair.clone(), ticket, former };
                book.outgoing.entry(address).or_insert(outgoing);
            }
            for pair in [pair].into_iter().chain(former).filter(|_| circle != Circle::Observers) {
                let tickets = Series::new(&pair.secret, Direction::Incoming).around(unix);
                book.incoming.extend(tickets.map(|ticket| (ticket, pair.clone())));
            }
        }
        book
    }

    /// The pair of this node's present key and `peer`.
    pub fn pair(&self, peer: &PublicKey) -> Option<&Pair> {
        self.pairs.get(peer).map(Arc::as_ref)
    }

    /// What to put at the end of a datagram to `address`.
    #[inline]
    pub fn ticket_for(&self, address: SocketAddr) -> Option<&Ticket> {
        let Outgoing { pair, ticket, former } = self.outgoing.get(&address)?;
        match pair.shown.load(Relaxed) {
            KNOWS => Some(ticket),
            LACKS => None,
            _ => former.as_ref().or(Some(ticket)),
        }
    }

    /// Whose ticket this is.
    #[inline]
    pub fn holder(&self, ticket: &Ticket) -> Option<&Pair> {
        self.incoming.get(ticket).map(Arc::as_ref)
    }
}
