//! Nodes in this process, each on a loopback address of its own.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::{Duration, Instant};

use keelway_log::SimDisk;
use keelway_node::proto::PeerStatus;
use keelway_node::settings::TipSource;
use keelway_node::{Host, Keypair, Node, NodeError, Refusal, Schedule, Settings, Start};
use keelway_peers::net::Endpoint;
use keelway_peers::{Peer, PeerList};
use tempfile::TempDir;

pub use crate::support::*;

pub fn key(node: usize) -> Keypair {
    Keypair::from_seed([node as u8 + 1; 32])
}

pub fn endpoint(node: usize) -> Endpoint {
    Endpoint::new(Arc::new(key(node)), CHAIN)
}

impl Block {
    /// Node 0 leads every slot. Each `version` has other bytes.
    pub fn new(slot: u64, sets: usize, version: u64) -> Self {
        Self::signed_by(&key(0), slot, sets, slot << 8 | version)
    }
}

pub struct Rig {
    pub peers: Vec<Peer>,
    /// A node without one logs to the temporary folder.
    pub disks: Vec<SimDisk>,
    pub nodes: BTreeMap<usize, Node>,
    pub settings: Settings,
    pub folder: TempDir,
}

impl Rig {
    /// Lists `count` nodes, and starts none.
    pub fn new(count: usize) -> Self {
        // The process id keeps test runs apart, and the port keeps one run's tests apart.
        static RIGS: AtomicU8 = AtomicU8::new(0);
        let [_, _, high, low] = std::process::id().to_be_bytes();
        let port = 17_000 + u16::from(RIGS.fetch_add(1, Relaxed));
        let address = |n: usize| SocketAddr::from(([127, high | 128, low, n as u8 + 1], port));
        let folder = tempfile::tempdir().unwrap();
        let settings = Settings {
            chain_version: CHAIN,
            owners: Some(2),
            tip: TipSource::Host,
            peers: Some(folder.path().join("peers")),
            ..Settings::default()
        };
        let rig = Self {
            peers: (0..count).map(|n| Peer::new(key(n).public(), address(n), 1)).collect(),
            disks: (0..count).map(|n| SimDisk::new(n as u64)).collect(),
            nodes: BTreeMap::new(),
            settings,
            folder,
        };
        rig.write_list();
        rig
    }

    pub async fn running(count: usize) -> Self {
        let mut rig = Self::new(count);
        (0..count).for_each(|node| rig.start(node));
        rig.until_ready().await;
        rig
    }

    pub fn write_list(&self) {
        let list = PeerList::new(self.peers.clone()).unwrap();
        list.write_file(&self.folder.path().join("peers")).unwrap();
    }

    pub fn try_start(&self, node: usize, settings: Settings) -> Result<Node, NodeError> {
        self.try_start_as(node, node, settings)
    }

    /// The address of a node that is not listed.
    pub fn address(&self, node: usize) -> SocketAddr {
        let IpAddr::V4(first) = self.peers[0].address.ip() else { unreachable!() };
        (Ipv4Addr::from_bits(first.to_bits() + node as u32), self.peers[0].address.port()).into()
    }

    /// Starts `node` with the key of `identity`.
    pub fn try_start_as(
        &self,
        node: usize,
        identity: usize,
        settings: Settings,
    ) -> Result<Node, NodeError> {
        let leader = key(0).public();
        let host = Host {
            signer: Some(Arc::new(key(identity))),
            schedule: Some(Schedule::from_leaders((0..TIP * 2).map(|slot| (slot, leader)))),
            disk: self.disks.get(node).map(|disk| Arc::new(disk.clone()) as _),
            ..Host::default()
        };
        let data_dir = self.folder.path().join(node.to_string());
        std::fs::create_dir_all(&data_dir).unwrap();
        let listen = self.peers.get(node).map_or(self.address(node), |peer| peer.address);
        Node::start_with(Settings { listen, data_dir, ..settings }, host)
    }

    pub fn start(&mut self, node: usize) {
        let started = self.try_start(node, self.settings.clone()).unwrap();
        started.set_tip(Some(TIP));
        self.nodes.insert(node, started);
    }

    /// Starts the first `count` members, which may be too few to be ready by themselves, and waits until they are.
    pub async fn start_cold(&mut self, count: usize) {
        self.settings.cold_start = true;
        (0..count).for_each(|node| self.start(node));
        self.settings.cold_start = false;
        self.until_ready().await;
    }

    pub fn stop(&mut self, node: usize) {
        self.nodes.remove(&node).unwrap().stop().unwrap();
    }

    /// Puts blocks into a stopped node's log, unknown to its peers.
    pub async fn preload(&self, node: usize, blocks: &[&Block]) {
        let alone =
            self.try_start(node, Settings { peers: None, ..self.settings.clone() }).unwrap();
        alone.set_tip(blocks.last().map(|block| block.slot));
        for block in blocks {
            alone.submit_fragments(block.fragments()).await.unwrap();
        }
        alone.stop().unwrap();
    }

    pub async fn until_ready(&self) {
        until("all are ready", || self.nodes.values().all(|node| node.readiness().is_ok())).await;
    }

    /// Blocks in the log now. The status counts a commit only a moment after it is durable.
    pub async fn blocks(&self, node: usize) -> u64 {
        self.nodes[&node].flush().await.unwrap();
        self.nodes[&node].status().blocks
    }

    pub fn counts(&self, node: usize) -> PeerStatus {
        self.nodes[&node].status().peers.unwrap()
    }

    pub fn total(&self, count: impl Fn(PeerStatus) -> u64) -> u64 {
        self.nodes.keys().map(|&node| count(self.counts(node))).sum()
    }

    pub fn socket(&self) -> UdpSocket {
        UdpSocket::bind((self.peers[0].address.ip(), 0)).unwrap()
    }

    /// Checks that each running node delivers exactly `block`, once it has caught up.
    pub async fn all_deliver(&self, block: &Block) {
        for node in self.nodes.values() {
            let since = Instant::now();
            while let Err(Refusal::CatchingUp(why)) = node.subscribe(Start::Oldest).await {
                assert!(since.elapsed() < PATIENCE, "{why}");
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
            let bytes = delivered(&events_until(node, is_block(block.slot)).await, block.slot);
            assert!(bytes == block.bytes, "slot {} has other bytes", block.slot);
        }
    }
}

pub async fn until(what: &str, holds: impl Fn() -> bool) {
    let since = Instant::now();
    while !holds() {
        assert!(since.elapsed() < PATIENCE, "still waiting until {what}");
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}
