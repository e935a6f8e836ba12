//! The addresses of the cluster's nodes, as RPCs list them.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use keelway_rpc::replies::NodeAddresses;
use keelway_signature::PublicKey;
use keelway_types::LeakyBucket;

/// Twice as many as Agave's gossip holds.
const MOST_NODES: usize = 16_384;
/// A node counts for this long after it was last listed. Its address is kept for as long as there is room, since
/// an RPC that has just restarted or is cut off lists only itself.
const COUNTED_FOR: Duration = Duration::from_secs(600);
/// A validator repeats a ping after a second at the soonest.
const PONG_COST: Duration = Duration::from_millis(500);
/// All addresses that are not listed share 500 pongs a second.
const STRANGERS_PONG_COST: Duration = Duration::from_millis(2);
const PONG_BURST: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Directory {
    own: SocketAddrV4,
    /// Each with when it was last listed.
    nodes: HashMap<PublicKey, (NodeAddresses, Duration)>,
    counted: usize,
    /// For each listed gossip address, so that nobody's flood of pings takes another's pongs.
    pongs: HashMap<SocketAddrV4, LeakyBucket>,
    strangers_pongs: LeakyBucket,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Scope {
    Loopback,
    Private,
    Public,
}

/// `None` if no node can be there.
fn scope(ip: &Ipv4Addr) -> Option<Scope> {
    match ip.octets() {
        [0 | 224.., ..] | [169, 254, ..] => None,
        [127, ..] => Some(Scope::Loopback),
        // Carriers and overlay networks use these.
        [100, 64..128, ..] => Some(Scope::Private),
        _ => Some(if ip.is_private() { Scope::Private } else { Scope::Public }),
    }
}

/// Whether validators could send to this address.
pub fn is_node_address(address: SocketAddrV4) -> bool {
    address.port() != 0 && scope(address.ip()).is_some()
}

/// Whether a node at `own` sends to `other`: both are public, both private, or both on loopback. A node chooses
/// the addresses that it is listed with, so one on the internet could otherwise aim requests at a private network.
pub fn is_same_kind(own: SocketAddrV4, other: SocketAddrV4) -> bool {
    is_node_address(other) && scope(own.ip()) == scope(other.ip())
}

impl Directory {
    pub fn new(own: SocketAddrV4) -> Self {
        let (nodes, pongs, strangers_pongs) = Default::default();
        Self { own, nodes, counted: 0, pongs, strangers_pongs }
    }

    pub fn add(&mut self, listed: impl Iterator<Item = NodeAddresses>, now: Duration) {
        let is_near = |at: &SocketAddrV4| is_same_kind(self.own, *at);
        for node in listed.filter(|it| is_near(&it.gossip)).take(MOST_NODES) {
            let serve_repair = node.serve_repair.filter(is_near);
            self.nodes.insert(node.key, (NodeAddresses { serve_repair, ..node }, now));
        }
        if self.nodes.len() > MOST_NODES {
            let mut by_age = Vec::from_iter(self.nodes.drain());
            by_age.select_nth_unstable_by_key(MOST_NODES, |(_, (_, at))| std::cmp::Reverse(*at));
            self.nodes.extend(by_age.into_iter().take(MOST_NODES));
        }
        self.counted = self.nodes.values().filter(|(_, at)| now <= *at + COUNTED_FOR).count();
        let bucket = |at| (at, self.pongs.get(&at).copied().unwrap_or_default());
        self.pongs = self.nodes.values().map(|(node, _)| bucket(node.gossip)).collect();
    }

    pub fn get(&self, key: &PublicKey) -> Option<&NodeAddresses> {
        self.nodes.get(key).map(|(node, _)| node)
    }

    pub fn len(&self) -> usize {
        self.counted
    }

    /// Counts a pong to this address, unless it has had its share.
    pub fn allow_pong(&mut self, to: SocketAddrV4, now: Duration) -> bool {
        let (bucket, cost) = match self.pongs.get_mut(&to) {
            Some(bucket) => (bucket, PONG_COST),
            None => (&mut self.strangers_pongs, STRANGERS_PONG_COST),
        };
        let is_allowed = is_node_address(to) && bucket.due(PONG_BURST) <= now;
        if is_allowed {
            bucket.charge(cost, now);
        }
        is_allowed
    }
}
