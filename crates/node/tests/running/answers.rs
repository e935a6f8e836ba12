//! A call says Ok only if it has done what it was asked.

use std::time::Instant;

use keelway_fragment::{BlockEncoder, BlockPlan, Shape};
use keelway_log::SimDisk;
use keelway_node::proto::Kind;
use keelway_node::settings::{MemoryPlan, Size};
use keelway_node::{Node, Refusal};

use crate::rig::{CHAIN, PATIENCE, Rig, TIP, events_until, wait_for};
use crate::support::StoreRoot;

fn rig_with_disk() -> (Rig, SimDisk) {
    let (mut rig, started) = (Rig::new(2), Instant::now());
    let disk = rig.disk.insert(SimDisk::new(1).with_threads(move || started.elapsed())).clone();
    (rig, disk)
}

/// Starts the node again on what its disk holds at this moment.
fn kill_and_restart(rig: &Rig, disk: &SimDisk, node: Node) -> Node {
    let snapshot = disk.snapshot();
    drop(node);
    disk.rollback(&snapshot);
    rig.start()
}

async fn wait_until_abandoned(node: &Node, slot: u64) {
    events_until(node, |event| matches!(event, Kind::Abandoned(it) if it.slot == slot)).await;
}

#[tokio::test]
async fn a_closed_slot_refuses_all_but_the_fragments_that_the_log_has() {
    let mut rig = Rig::new(2);
    rig.settings.window_behind = 2;
    let (node, whole, half) = (rig.start(), rig.block(TIP - 1, 2), rig.block(TIP, 2));
    node.submit_fragments([&whole.fragments()[..], &half.fragments()[..64]].concat())
        .await
        .unwrap();
    node.set_tip(Some(TIP + 10));
    wait_until_abandoned(&node, TIP).await;
    node.store_root(Some(TIP - 2));

    for repeat in [whole.fragments(), half.fragments()[..64].to_vec()] {
        node.submit_fragments(repeat).await.unwrap();
    }
    let accepted = node.status().outcomes["accepted"];
    let with_open_slot = [rig.block(TIP + 10, 1).fragments(), half.fragments()].concat();
    let answer = node.submit_fragments(with_open_slot).await;
    assert!(matches!(&answer, Err(Refusal::Invalid(why)) if why.contains("closed")), "{answer:?}");
    assert_eq!(node.status().outcomes["accepted"], accepted);
}

#[tokio::test]
async fn a_slot_that_a_trim_has_abandoned_refuses_its_block() {
    let mut rig = Rig::new(2);
    rig.settings.log_limit = Size::mib(2);
    let (node, block) = (rig.start(), rig.block(TIP - 50, 2));
    node.submit_fragments(block.fragments()[..64].to_vec()).await.unwrap();
    for slot in TIP - 49..TIP {
        node.submit_fragments(rig.block(slot, 4).fragments()).await.unwrap();
        node.flush().await.unwrap();
    }
    wait_for(&node, |status| status.abandoned["expired"] > 0);
    assert!(matches!(node.submit_fragments(block.fragments()).await, Err(Refusal::Invalid(_))));
}

#[tokio::test]
async fn a_gap_from_before_the_log_begins_refuses_its_block() {
    let mut rig = Rig::new(2);
    (rig.settings.window_behind, rig.settings.log_limit) = (2, Size::mib(2));
    let (node, parent) = (rig.start(), TIP - 500);
    node.store_root(Some(parent - 1));
    node.submit_fragments(rig.block(TIP, 1).fragments()).await.unwrap();
    events_until(&node, |event| matches!(event, Kind::Gap(_))).await;
    node.store_root(None);
    // A gap wants its block for as long as a block of the log could name it.
    let later = TIP + 70_001..=TIP + 70_010;
    let leaders = later.clone().map(|slot| (slot, rig.leader.public()));
    node.add_schedule(&keelway_node::Schedule::from_leaders(leaders)).unwrap();
    for slot in later {
        node.set_tip(Some(slot));
        node.submit_fragments(rig.block(slot, 12).fragments()).await.unwrap();
        node.flush().await.unwrap();
    }
    node.store_root(Some(parent - 1));
    let answer = node.submit_fragments(rig.block(parent, 1).fragments()).await;
    assert!(matches!(answer, Err(Refusal::Invalid(_))), "{answer:?}");
}

#[tokio::test]
async fn a_submission_whose_slot_leaves_the_window_while_it_waits_is_partly_taken() {
    let (mut rig, disk) = rig_with_disk();
    (rig.settings.window_behind, rig.settings.window_ahead) = (4, 4);
    let smallest_plan = (1..).find_map(|mib| {
        rig.settings.memory_limit = Size::mib(mib);
        MemoryPlan::new(&rig.settings).ok()
    });
    let block = rig.block(TIP, 2 * smallest_plan.unwrap().sets.set_bytes / 30_000);
    let node = rig.start();
    disk.hang(true);
    let (handle, fragments) = (node.handle(), block.fragments());
    let submitting = tokio::spawn(async move { handle.submit_fragments(fragments).await });
    while node.status().recoveries == 0 {
        tokio::task::yield_now().await;
    }
    node.set_tip(Some(TIP + 10));
    disk.hang(false);
    assert_eq!(submitting.await.unwrap().map_err(|refusal| refusal.name()), Err("partly_taken"));
}

#[tokio::test]
async fn a_flushed_block_without_parity_outlasts_a_kill() {
    let (rig, disk) = rig_with_disk();
    let mut node = rig.start();
    for slot in TIP - 10..TIP {
        let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset: 1, parent_id: [0; 32] };
        // The search comes to this shape late.
        let shape = Shape { k: 41, m: 66 };
        let bytes = vec![7; 2 * shape.capacity(false)];
        let sets: Vec<_> = BlockEncoder::new(plan).finish(&rig.leader, shape, &bytes).collect();
        let data = sets.iter().flat_map(|set| &set.fragments).filter(|it| it[64] & 0x80 != 0);
        node.submit_fragments(data.cloned().map(Into::into).collect()).await.unwrap();
        node.flush().await.unwrap();
        node = kill_and_restart(&rig, &disk, node);
        let fetched = node.fetch_block(slot, sets.last().unwrap().root).await.unwrap();
        assert!(fetched.pieces.concat() == bytes);
    }
}

#[test]
fn an_answered_root_outlasts_a_kill() {
    let (rig, disk) = rig_with_disk();
    let mut node = rig.start();
    for root in 500..510 {
        node.store_root(Some(root));
        node = kill_and_restart(&rig, &disk, node);
        assert_eq!(node.status().window.unwrap().root, Some(root));
    }
}

#[test]
fn a_root_on_a_disk_that_hangs_is_in_force_and_said_to_be_not_stored() {
    let (rig, disk) = rig_with_disk();
    let node = rig.start();
    disk.hang(true);
    let answers = [node.set_root(Some(500)), node.set_root(Some(500))];
    let window = node.set_tip(Some(TIP + 1));
    disk.hang(false);
    assert!(answers.iter().all(|it| matches!(it, Err(Refusal::NotStored(_)))), "{answers:?}");
    assert_eq!((window.first, window.tip), (500, TIP + 1));
    node.store_root(Some(500));
}

#[test]
fn a_stop_gives_up_on_a_write_that_hangs() {
    let (rig, disk) = rig_with_disk();
    let (node, (stopped, has_stopped)) = (rig.start(), std::sync::mpsc::channel());
    disk.hang(true);
    rig.send(&node, &rig.block(TIP, 1).fragments());
    std::thread::spawn(move || stopped.send(node.stop()));
    let outcome = has_stopped.recv_timeout(PATIENCE);
    disk.hang(false);
    assert!(outcome.expect("it must return").unwrap_err().to_string().contains("has hung"));
}
