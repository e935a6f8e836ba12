//! Datagrams, and connections that deliver in order or not at all.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelway_intake::Origin;
use keelway_peers::{Answer, Call, PeerList, Reply};
use rand::Rng;

/// What a slow link loses of its datagrams.
const SLOW_LINK_LOSS: f64 = 0.9;
/// What a message without fragments counts as.
const SMALL_MESSAGE_BYTES: usize = 200;

/// One connection, numbered across the whole run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Link {
    pub id: u64,
    pub asker: usize,
    pub server: usize,
}

pub(crate) enum Delivery {
    Packet(Bytes, Origin),
    Call(Link, Call),
    Reply(Link, Reply),
    /// The server is not running.
    Refused(Link),
}

impl Delivery {
    fn bytes(&self) -> usize {
        match self {
            Self::Reply(_, Reply { answer: Answer::Fragments(all) | Answer::Chain(all), .. }) => {
                SMALL_MESSAGE_BYTES + all.iter().map(Bytes::len).sum::<usize>()
            }
            _ => SMALL_MESSAGE_BYTES,
        }
    }
}

/// Each connection of the node carries this much each way, and most of its datagrams are lost.
#[derive(Clone, Copy)]
struct SlowLink {
    bytes_per_s: u32,
    until: Duration,
}

struct Partition {
    /// The nodes whose bit is set can't reach the others.
    side: u64,
    /// Whether the others' datagrams still reach them.
    is_one_way: bool,
    until: Duration,
}

#[derive(Default)]
pub(crate) struct Network {
    /// For each node, by time of arrival.
    in_flight: Vec<BTreeMap<Duration, Vec<Delivery>>>,
    /// Where the nodes really are. A single node has no list.
    list: Option<Arc<PeerList>>,
    /// For each node, when its operator hands it that list.
    list_due: Vec<Duration>,
    moves: u32,
    one_way: Duration,
    /// The share of relayed datagrams lost.
    pub loss: f64,
    partitions: Vec<Partition>,
    slow_links: BTreeMap<usize, SlowLink>,
    /// For a connection and a receiver, when the last message on a slow link is through.
    busy_until: BTreeMap<(u64, usize), Duration>,
    broken: BTreeSet<u64>,
    links: u64,
    /// For the checks: the blocks that a server held when a link brought its first poll.
    pub held_at_first_poll: BTreeMap<Link, BTreeSet<u64>>,
}

/// The address that the peer list first gives a node. Its port never changes.
pub(crate) fn address(node: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 10_000 + node as u16))
}

fn node_of(address: SocketAddr) -> usize {
    usize::from(address.port() - 10_000)
}

impl Network {
    pub fn new(list: Option<Arc<PeerList>>, one_way: Duration, loss: f64) -> Self {
        let nodes = list.as_ref().map_or(1, |list| list.peers().len());
        Self {
            list,
            list_due: vec![Duration::ZERO; nodes],
            in_flight: (0..nodes).map(|_| BTreeMap::new()).collect(),
            one_way,
            loss,
            ..Self::default()
        }
    }

    /// Nobody is at an address that a node has moved from.
    pub fn node_at(&self, address: SocketAddr) -> Option<usize> {
        let peers = self.list.as_ref()?.peers();
        peers.iter().any(|peer| peer.address == address).then(|| node_of(address))
    }

    /// Gives a node a new address. Each of the others learns of it at its own time in `told`.
    pub fn move_node(&mut self, node: usize, told: RangeInclusive<Duration>, rng: &mut impl Rng) {
        let Some(list) = &mut self.list else { return };
        self.moves += 1;
        let mut peers = list.peers().to_vec();
        for peer in peers.iter_mut().filter(|peer| node_of(peer.address) == node) {
            peer.address.set_ip(Ipv4Addr::from(Ipv4Addr::LOCALHOST.to_bits() + self.moves).into());
        }
        *list = Arc::new(PeerList::new(peers).expect("only an address has changed"));
        self.list_due.fill_with(|| rng.random_range(told.clone()));
    }

    /// The newest list, if `node` has been handed it.
    pub fn list_for(&self, node: usize, now: Duration) -> Option<&Arc<PeerList>> {
        self.list.as_ref().filter(|_| now >= self.list_due[node])
    }

    /// For senders that are not nodes, and for a node's own host and repair.
    pub fn inject(&mut self, to: usize, arrives: Duration, delivery: Delivery) {
        self.in_flight[to].entry(arrives).or_default().push(delivery);
    }

    pub fn relay(
        &mut self,
        from: usize,
        to: usize,
        bytes: Bytes,
        now: Duration,
        rng: &mut impl Rng,
    ) {
        let loss = self.slow_link([from, to], now).map_or(self.loss, |_| SLOW_LINK_LOSS);
        if !self.separates(from, to, now) && !rng.random_bool(loss) {
            let arrives = now + self.one_way.mul_f64(rng.random_range(1.0..2.0));
            self.inject(to, arrives, Delivery::Packet(bytes, Origin::Network(address(from))));
        }
    }

    pub fn connect(&mut self, asker: usize, server: usize) -> Link {
        self.links += 1;
        Link { id: self.links, asker, server }
    }

    /// A connection needs both directions, and once it has lost one message it carries no more.
    pub fn carry(&mut self, link: Link, delivery: Delivery, now: Duration) {
        let Link { asker, server, .. } = link;
        if self.separates(asker, server, now) || self.separates(server, asker, now) {
            self.sever(link);
        }
        if !self.broken.contains(&link.id) {
            let to = if matches!(delivery, Delivery::Call(..)) { server } else { asker };
            let mut sent = self.busy_until.get(&(link.id, to)).map_or(now, |&busy| busy.max(now));
            if let Some(SlowLink { bytes_per_s, until }) = self.slow_link([asker, server], now) {
                let takes = Duration::from_secs(delivery.bytes() as u64) / bytes_per_s;
                sent = until.clamp(sent, sent + takes);
                self.busy_until.insert((link.id, to), sent);
            }
            self.inject(to, sent + self.one_way, delivery);
        }
    }

    pub fn sever(&mut self, link: Link) {
        self.broken.insert(link.id);
    }

    pub fn take_due(&mut self, node: usize, now: Duration) -> Vec<Delivery> {
        let later = self.in_flight[node].split_off(&now);
        std::mem::replace(&mut self.in_flight[node], later).into_values().flatten().collect()
    }

    /// Adds a partition to those in force. The bits of `side` are the nodes on one side.
    pub fn partition(&mut self, side: u64, until: Duration, rng: &mut impl Rng) {
        self.partitions.push(Partition { side, is_one_way: rng.random_ratio(1, 4), until });
    }

    pub fn slow_down(&mut self, node: usize, bytes_per_s: u32, until: Duration) {
        self.slow_links.insert(node, SlowLink { bytes_per_s, until });
    }

    fn slow_link(&self, ends: [usize; 2], now: Duration) -> Option<SlowLink> {
        let links = ends.into_iter().filter_map(|end| self.slow_links.get(&end).copied());
        links.filter(|link| now < link.until).min_by_key(|link| link.bytes_per_s)
    }

    /// Ends loss, partitions, slow links and stale lists, and forgets the packets that the storm delayed.
    pub fn calm(&mut self) {
        (self.loss, self.partitions, self.slow_links) = Default::default();
        self.list_due.fill(Duration::ZERO);
        let deliveries = self.in_flight.iter_mut().flat_map(BTreeMap::values_mut);
        deliveries.for_each(|due| {
            due.retain(|one| !matches!(one, Delivery::Packet(_, Origin::Network(_))))
        });
    }

    /// Whether `node` has peers, and can connect to none of them.
    pub fn is_cut_off(&self, node: usize, now: Duration) -> bool {
        let is_apart = |peer| self.separates(node, peer, now) || self.separates(peer, node, now);
        self.in_flight.len() > 1 && (0..self.in_flight.len()).all(|it| it == node || is_apart(it))
    }

    /// Whether `asker` knows where `server` is, and has a sound link to it.
    pub fn is_clear(&self, asker: usize, server: usize, now: Duration) -> bool {
        !self.separates(asker, server, now)
            && !self.separates(server, asker, now)
            && self.slow_link([asker, server], now).is_none()
            && self.list_for(asker, now).is_some()
    }

    fn separates(&self, from: usize, to: usize, now: Duration) -> bool {
        self.partitions.iter().filter(|partition| now < partition.until).any(|partition| {
            let [from, to] = [from, to].map(|node| partition.side >> node & 1 == 1);
            from != to && (from || !partition.is_one_way)
        })
    }
}
