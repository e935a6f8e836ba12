//! Followers that take ranges before they are durable.

use std::sync::Arc;
use std::time::Duration;

use keelway_client::Client;
use keelway_log::SimDisk;
use keelway_node::proto::{self, FollowBatch, Inventory};
use keelway_node::settings::{MemoryPlan, Size};
use keelway_node::{Follower, Node};
use tokio::time::{Instant, timeout, timeout_at};

use crate::rig::{Block, PATIENCE, Rig, TIP, wait_for};
use crate::slow_disk::{Device, SlowDisk};

#[path = "../../../stream/tests/follow/consumer.rs"]
mod consumer;

struct Validator {
    has: consumer::Consumer,
    call: Follower,
}

impl Validator {
    fn new(node: &Node, is_early: bool) -> Self {
        let list = Inventory::from_slot(TIP - 8).early(is_early);
        let call = node.follow(list.clone()).unwrap();
        Self { has: consumer::Consumer { list, ..Default::default() }, call }
    }

    async fn read(&mut self) -> FollowBatch {
        let batch = timeout(PATIENCE, self.call.next_batch()).await.expect("a batch").unwrap();
        self.has.take(batch.events.clone());
        batch
    }

    fn ranges(&self, slot: u64) -> usize {
        self.has.begun.get(&slot).map_or(0, Vec::len)
    }

    async fn read_ranges(&mut self, slot: u64, count: usize) {
        while self.ranges(slot) < count {
            self.read().await;
        }
    }

    async fn read_block(&mut self, block: &Block) {
        while !self.has.blocks.contains_key(&(block.slot, block.id())) {
            self.read().await;
        }
        assert!(self.has.blocks[&(block.slot, block.id())].1 == block.bytes);
    }
}

/// It returns once the ledger has seen the follower, so that its own thread is in no write.
async fn early_follower(node: &Node) -> Validator {
    let mut early = Validator::new(node, true);
    early.read().await;
    node.flush().await.unwrap();
    early
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "the lock is what stalls the disk")]
async fn ranges_pass_a_hung_write_and_their_blocks_wait_for_it() {
    let (mut rig, device) = (Rig::new(2), Arc::new(Device::default()));
    // The sets that wait fill several commits and segments.
    rig.settings.log_limit = Size::mib(256);
    let node = rig.start_on(Some(SlowDisk::open(rig.folder.path(), device.clone())));
    let (mut early, mut durable) = (early_follower(&node).await, Validator::new(&node, false));
    let (blocks, hang) = ([TIP - 1, TIP].map(|slot| rig.block(slot, 400)), device.gate.lock());
    for block in &blocks {
        node.submit_fragments(block.fragments()).await.unwrap();
        early.read_ranges(block.slot, 400).await;
    }
    let mut newcomer = Validator::new(&node, true);
    newcomer.read_ranges(TIP, 400).await;
    assert!(durable.read().await.events.is_empty());
    assert!(early.has.blocks.is_empty() && newcomer.has.blocks.is_empty());

    drop(hang);
    for validator in [&mut early, &mut durable, &mut newcomer] {
        validator.read_block(&blocks[0]).await;
        validator.read_block(&blocks[1]).await;
    }
    node.stop().unwrap();
    drop((early, durable, newcomer));
    let node = rig.start_on(Some(SlowDisk::open(rig.folder.path(), device)));
    Validator::new(&node, false).read_block(&blocks[1]).await;
}

#[tokio::test]
async fn ranges_pass_a_full_disk_until_memory_is_short_and_say_that_it_stalls() {
    let (mut rig, disk) = (Rig::new(2), SimDisk::new(1));
    rig.disk = Some(disk.clone());
    (rig.settings.window_behind, rig.settings.window_ahead) = (4, 4);
    let smallest_plan = (1..).find_map(|mib| {
        rig.settings.memory_limit = Size::mib(mib);
        MemoryPlan::new(&rig.settings).ok()
    });
    let fitting_sets = smallest_plan.unwrap().sets.set_bytes / 32_000;
    let (node, block) = (rig.start(), rig.block(TIP, 2 * fitting_sets));
    let mut early = early_follower(&node).await;
    disk.set_capacity(Some(disk.used_bytes()));
    rig.send(&node, &block.fragments());
    let stalled = wait_for(&node, |status| status.log.unwrap().disk_stalled);
    assert!(stalled.outcomes["turned_away"] > 0 && (stalled.recoveries as usize) < fitting_sets);
    assert!(early.read().await.log_stalled);
    early.read_ranges(TIP, fitting_sets / 2).await;

    disk.set_capacity(None);
    node.submit_fragments(block.fragments()).await.unwrap();
    early.read_block(&block).await;
    assert!(!early.read().await.log_stalled);
}

#[tokio::test]
async fn a_version_that_a_crash_took_is_not_spliced_with_the_leaders_other() {
    for sets_before_crash in [1, 3, 5] {
        let (mut rig, disk) = (Rig::new(2), SimDisk::new(1));
        rig.disk = Some(disk.clone());
        let [lost, logged] =
            [(6, 1), (4, 2)].map(|(sets, seed)| Block::signed_by(&rig.leader, TIP, sets, seed));
        let node = rig.start();
        let mut early = early_follower(&node).await;
        disk.set_capacity(Some(disk.used_bytes()));
        rig.send(&node, &lost.fragments()[..64 * sets_before_crash]);
        early.read_ranges(TIP, sets_before_crash).await;
        assert!(node.stop().is_err());
        let Validator { has, call } = early;
        drop(call);
        disk.power_loss();
        disk.set_capacity(None);

        let node = rig.start();
        let mut early = Validator { call: node.follow(has.list.clone()).unwrap(), has };
        rig.send(&node, &logged.fragments());
        early.read_block(&logged).await;
        let verdicts = [format!("abandoned as diverged {TIP}"), format!("block {TIP}")];
        assert_eq!(early.has.verdicts, verdicts);
    }
}

#[tokio::test]
async fn a_client_leaves_a_node_whose_early_ranges_go_on_without_a_block() {
    let (mut stuck, sound, disk) = (Rig::new(2), Rig::new(2), SimDisk::new(1));
    stuck.disk = Some(disk.clone());
    let (nodes, block) = ([stuck.start(), sound.start()], stuck.block(TIP, 600));
    nodes[1].submit_fragments(block.fragments()).await.unwrap();
    let [first, second] = [&stuck, &sound].map(|rig| Client::for_data_dir(&rig.settings.data_dir));
    let list = Inventory::from_slot(TIP).early(true);
    let mut follower = first.or(second).follow(list.clone());
    let mut has = consumer::Consumer { list, ..Default::default() };
    has.take(follower.next_batch().await.unwrap().events);
    nodes[0].flush().await.unwrap();
    disk.set_capacity(Some(disk.used_bytes()));

    // The first node is never silent for long, and never gets the last set.
    for set in &block.sets[..599] {
        stuck.send(&nodes[0], &set.fragments);
        let quiet_at = Instant::now() + Duration::from_millis(100);
        while let Ok(batch) = timeout_at(quiet_at, follower.next_batch()).await {
            has.take(batch.unwrap().events);
        }
        if let Some((_, bytes)) = has.blocks.get(&(TIP, block.id())) {
            return assert!(*bytes == block.bytes);
        }
    }
    panic!("the client stayed with the node that can't log");
}

#[tokio::test]
async fn a_kept_inventory_gets_the_drops_between_two_calls() {
    let mut rig = Rig::new(1);
    rig.settings.window_behind = 4;
    let node = rig.start();
    let client = keelway_client::Client::for_data_dir(&rig.settings.data_dir);
    let mut first = client.follow(Inventory::from_slot(TIP));
    first.next_batch().await.unwrap();
    rig.send(&node, &rig.block(TIP, 2).fragments()[..1]);
    node.set_tip(Some(TIP + 8));
    crate::support::events_until(&node, |it| matches!(it, keelway_client::Kind::Drop(_))).await;

    let mut second = node.follow(first.inventory().clone()).unwrap();
    let is_drop = |it| matches!(it, keelway_client::FollowKind::Drop(_));
    let reading = async {
        let mut next = async || second.next_batch().await.unwrap().events;
        while !next().await.into_iter().filter_map(|it| it.kind).any(is_drop) {}
    };
    timeout(PATIENCE, reading).await.expect("the drop");
}
