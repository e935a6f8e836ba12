//! A leader, a data folder and the means to watch a node.

use std::net::UdpSocket;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_fragment::{BlockEncoder, BlockPlan, EncodedSet, Shape};
use keelway_log::SimDisk;
use keelway_node::proto::Kind;
use keelway_node::{Host, Keypair, Node, NodeStatus, Schedule, Settings, Start, Subscriber};
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;

pub const CHAIN: u16 = 7;
pub const TIP: u64 = 1000;
pub const SHAPE: Shape = Shape { k: 32, m: 32 };
/// Only a broken node takes this long.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Rig {
    pub leader: Keypair,
    pub settings: Settings,
    pub folder: TempDir,
    /// The data folder holds the log if this is `None`.
    pub disk: Option<SimDisk>,
    sender: UdpSocket,
}

pub struct Block {
    pub bytes: Vec<u8>,
    pub sets: Vec<EncodedSet>,
}

impl Block {
    pub fn fragments(&self) -> Vec<bytes::Bytes> {
        self.sets.iter().flat_map(|set| set.fragments.clone()).map(Into::into).collect()
    }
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
        let disk = self.disk.clone().map(|disk| Arc::new(disk) as _);
        let node =
            Node::start_with(self.settings.clone(), Host { disk, ..Host::default() }).unwrap();
        node.set_tip(Some(TIP));
        node
    }

    pub fn block(&self, slot: u64, sets: usize) -> Block {
        let mut bytes = vec![0; (sets - 1) * SHAPE.capacity(false) + 100];
        rand::rngs::StdRng::seed_from_u64(slot).fill_bytes(&mut bytes);
        let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset: 500, parent_id: [9; 32] };
        let sets = BlockEncoder::new(plan).finish(&self.leader, SHAPE, &bytes).collect();
        Block { bytes, sets }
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
    status.outcomes.values().sum()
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

/// Every event from the oldest on, through the batch with the first one that `is_last` accepts.
pub async fn events_until(node: &Node, is_last: impl Fn(&Kind) -> bool) -> Vec<Kind> {
    read_until(&mut node.subscribe(Start::Oldest).await.unwrap(), is_last).await
}

pub async fn read_until(subscriber: &mut Subscriber, is_last: impl Fn(&Kind) -> bool) -> Vec<Kind> {
    let mut events = Vec::new();
    while !events.iter().any(&is_last) {
        let batch = tokio::time::timeout(PATIENCE, subscriber.next_batch()).await;
        events.extend(batch.unwrap().unwrap().events.into_iter().filter_map(|event| event.kind));
    }
    events
}

pub fn is_block(slot: u64) -> impl Fn(&Kind) -> bool {
    move |event| matches!(event, Kind::Block(block) if block.slot == slot)
}

pub fn delivered(events: &[Kind], slot: u64) -> Vec<u8> {
    let ranges = events.iter().filter_map(|event| match event {
        Kind::Range(range) if range.slot == slot => Some(&range.data[..]),
        _ => None,
    });
    ranges.collect::<Vec<_>>().concat()
}
