//! Datagrams, and connections that deliver in order or not at all.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use keelway_peers::{Call, Reply};
use keelway_reassembly::Origin;
use rand::Rng;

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

#[derive(Default)]
pub(crate) struct Network {
    /// For each node, by time of arrival.
    in_flight: Vec<BTreeMap<Duration, Vec<Delivery>>>,
    one_way: Duration,
    /// The share of relayed datagrams lost.
    pub loss: f64,
    /// Until then, the nodes whose bit is set can't reach the others.
    pub partition: (u64, Duration),
    broken: BTreeSet<u64>,
    links: u64,
}

/// The address that the peer list gives a node.
pub(crate) fn address(node: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 10_000 + node as u16))
}

pub(crate) fn node_at(address: SocketAddr) -> usize {
    usize::from(address.port() - 10_000)
}

impl Network {
    pub fn new(nodes: usize, one_way: Duration, loss: f64) -> Self {
        Self {
            in_flight: (0..nodes).map(|_| BTreeMap::new()).collect(),
            one_way,
            loss,
            ..Self::default()
        }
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
        if !self.separates(from, to, now) && !rng.random_bool(self.loss) {
            let arrives = now + self.one_way.mul_f64(rng.random_range(1.0..2.0));
            self.inject(to, arrives, Delivery::Packet(bytes, Origin::Network(address(from))));
        }
    }

    pub fn connect(&mut self, asker: usize, server: usize) -> Link {
        self.links += 1;
        Link { id: self.links, asker, server }
    }

    /// A connection that has lost one message carries no more.
    pub fn carry(&mut self, link: Link, delivery: Delivery, now: Duration) {
        if self.separates(link.asker, link.server, now) {
            self.sever(link);
        }
        if !self.broken.contains(&link.id) {
            let to = if matches!(delivery, Delivery::Call(..)) { link.server } else { link.asker };
            self.inject(to, now + self.one_way, delivery);
        }
    }

    pub fn sever(&mut self, link: Link) {
        self.broken.insert(link.id);
    }

    pub fn take_due(&mut self, node: usize, now: Duration) -> Vec<Delivery> {
        let later = self.in_flight[node].split_off(&now);
        std::mem::replace(&mut self.in_flight[node], later).into_values().flatten().collect()
    }

    /// Ends loss and partitions, and forgets the packets that the storm delayed.
    pub fn calm(&mut self) {
        (self.loss, self.partition) = Default::default();
        let deliveries = self.in_flight.iter_mut().flat_map(BTreeMap::values_mut);
        deliveries.for_each(|due| {
            due.retain(|one| !matches!(one, Delivery::Packet(_, Origin::Network(_))))
        });
    }

    fn separates(&self, a: usize, b: usize, now: Duration) -> bool {
        let (side, until) = self.partition;
        now < until && (side >> a ^ side >> b) & 1 == 1
    }
}
