//! A leader, a data folder and the means to watch a node.

use std::net::UdpSocket;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_log::{Disk, SimDisk};
use keelway_node::{Host, Keypair, Node, NodeStatus, Schedule, Settings};
use tempfile::TempDir;

pub use crate::support::*;

pub struct Rig {
    pub leader: Keypair,
    pub settings: Settings,
    pub folder: TempDir,
    /// The data folder holds the log if this is `None`.
    pub disk: Option<SimDisk>,
    sender: UdpSocket,
}

impl Rig {
    pub fn new(owners: usize) -> Self {
        let (leader, folder) = (Keypair::from_seed([1; 32]), tempfile::tempdir().unwrap());
        let schedules = folder.path().join("schedules");
        std::fs::create_dir(&schedules).unwrap();
        let schedule = Schedule::from_leaders((0..=TIP + 10).map(|slot| (slot, leader.public())));
        schedule.write_file(schedules.join("0.json")).unwrap();
        let settings = Settings {
            listen: "127.0.0.1:0".parse().unwrap(),
            schedule: vec![schedules],
            chain_version: CHAIN,
            data_dir: folder.path().join("data"),
            owners: Some(owners),
            tip: keelway_node::settings::TipSource::Host,
            ..Settings::default()
        };
        Self {
            leader,
            settings,
            folder,
            disk: None,
            sender: UdpSocket::bind("127.0.0.1:0").unwrap(),
        }
    }

    pub fn start(&self) -> Node {
        self.start_on(self.disk.clone().map(|disk| Arc::new(disk) as _))
    }

    pub fn start_on(&self, disk: Option<Arc<dyn Disk>>) -> Node {
        let node =
            Node::start_with(self.settings.clone(), Host { disk, ..Host::default() }).unwrap();
        node.set_tip(Some(TIP));
        node
    }

    pub fn block(&self, slot: u64, sets: usize) -> Block {
        Block::signed_by(&self.leader, slot, sets, slot)
    }

    /// Sends few enough at a time for the smallest socket buffer, and returns once all are counted.
    pub fn send(&self, node: &Node, packets: &[impl AsRef<[u8]>]) {
        for burst in packets.chunks(64) {
            let expected = counted(&node.status()) + burst.len() as u64;
            for packet in burst {
                self.sender.send_to(packet.as_ref(), node.local_addr()).unwrap();
            }
            wait_for(node, |status| counted(status) >= expected);
        }
    }
}

pub fn counted(status: &NodeStatus) -> u64 {
    status.outcomes.values().sum::<u64>() + status.packets_aside
}

pub fn wait_for(node: &Node, condition: impl Fn(&NodeStatus) -> bool) -> NodeStatus {
    let since = Instant::now();
    loop {
        let status = node.status();
        if condition(&status) {
            return status;
        }
        assert!(since.elapsed() < PATIENCE, "still waiting, with {status:#?}");
        std::thread::sleep(Duration::from_millis(1));
    }
}
