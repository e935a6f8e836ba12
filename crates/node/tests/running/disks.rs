//! Disks that fill up, fail or are slow.

use std::pin::pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use keelway_log::SimDisk;
use keelway_node::proto::{Kind, SubscribeRequest};
use keelway_node::settings::{MemoryPlan, Size};
use keelway_node::{NodeError, Refusal, Start};

use crate::rig::{PATIENCE, Rig, TIP, delivered, events_until, is_block, read_until, wait_for};
use crate::slow_disk::{Device, SlowDisk};

fn rig_with_disk() -> (Rig, SimDisk) {
    let (mut rig, disk) = (Rig::new(2), SimDisk::new(1));
    rig.disk = Some(disk.clone());
    (rig, disk)
}

#[tokio::test]
async fn a_full_disk_fills_the_queue_then_turns_packets_away_and_clears_by_itself() {
    let (mut rig, disk) = rig_with_disk();
    // No slot may hold more than is free, and a small window leaves few rows to lend.
    (rig.settings.window_behind, rig.settings.window_ahead) = (4, 4);
    let smallest_plan = (1..).find_map(|mib| {
        rig.settings.memory_limit = Size::mib(mib);
        MemoryPlan::new(&rig.settings).ok()
    });
    let queue_bytes = smallest_plan.unwrap().sets.set_bytes / 2;
    let (node, block) = (rig.start(), rig.block(TIP, 4 * queue_bytes / 30_000));
    disk.set_capacity(Some(disk.used_bytes()));
    rig.send(&node, &block.fragments());
    let stalled = wait_for(&node, |status| status.log.unwrap().disk_stalled);
    assert!(node.health().is_err() && node.readiness().is_err());
    assert!(!node.status().ready, "the status and the metric `ready` must agree with /ready");
    assert!(stalled.recoveries as usize * 30_000 < queue_bytes + 200_000, "{stalled:?}");
    assert!(stalled.outcomes["turned_away"] > 0);

    // The host's fragments wait for room. They also stand in for repair here.
    let (handle, fragments) = (node.handle(), block.fragments());
    let submitting = tokio::spawn(async move { handle.submit_fragments(fragments).await });
    tokio::task::yield_now().await;
    disk.set_capacity(None);
    submitting.await.unwrap().unwrap();
    assert!(delivered(&events_until(&node, is_block(TIP)).await, TIP) == block.bytes);
    assert_eq!(node.status().recoveries as usize, block.sets.len());
    assert_eq!(node.readiness(), Ok(()));

    // Packets that were put aside may have been turned away since.
    wait_for(&node, |status| status.packets_aside == 0);
    let settled = node.status();
    let (mut subscriber, mut reported) = (node.subscribe(Start::Oldest).await.unwrap(), 0);
    while reported < settled.outcomes["turned_away"] {
        let is_overload = |event: &Kind| matches!(event, Kind::Overload(_));
        for event in read_until(&mut subscriber, is_overload).await.expect("an overload") {
            if let Kind::Overload(overload) = event {
                reported += overload.turned_away;
            }
        }
    }
    assert_eq!(reported, settled.outcomes["turned_away"]);
}

#[tokio::test]
async fn the_status_describes_the_log_before_a_start_has_written_to_it() {
    let (rig, disk) = rig_with_disk();
    let node = rig.start();
    rig.send(&node, &rig.block(TIP, 2).fragments());
    events_until(&node, is_block(TIP)).await;
    let before = wait_for(&node, |status| status.blocks == 1).log.unwrap();
    node.stop().unwrap();
    disk.set_capacity(Some(0));
    let log = rig.start().status().log.unwrap();
    assert!(log.next_seq >= before.next_seq && log.bytes > 0, "{log:?}");
}

/// Holds up each thread that wakes it, until what it has sent is dropped.
struct Holding(mpsc::Sender<mpsc::Sender<()>>);

impl Wake for Holding {
    fn wake(self: Arc<Self>) {
        let (hold, release) = mpsc::channel();
        _ = self.0.send(hold);
        _ = release.recv();
    }
}

#[tokio::test]
async fn the_status_counts_an_event_as_soon_as_a_consumer_has_it() {
    let (rig, _) = rig_with_disk();
    let node = rig.start();
    let mut subscriber = node.subscribe(Start::Oldest).await.unwrap();
    wait_for(&node, |status| status.ready);
    let mut first_seq = pin!(tokio::task::unconstrained(async {
        loop {
            if let Some(event) = subscriber.next_batch().await.unwrap().events.first() {
                return event.seq;
            }
        }
    }));
    let (sender, holds) = mpsc::channel();
    let waker = Waker::from(Arc::new(Holding(sender)));
    let mut context = Context::from_waker(&waker);
    assert!(first_seq.as_mut().poll(&mut context).is_pending());
    rig.send(&node, &rig.block(TIP, 1).fragments());
    loop {
        let _hold = holds.recv_timeout(PATIENCE).unwrap();
        if let Poll::Ready(seq) = first_seq.as_mut().poll(&mut context) {
            return assert!(node.status().log.unwrap().next_seq > seq);
        }
    }
}

#[test]
fn a_stop_does_not_wait_for_a_full_disk() {
    let (rig, disk) = rig_with_disk();
    let node = rig.start();
    disk.set_capacity(Some(disk.used_bytes()));
    rig.send(&node, &rig.block(TIP, 40).fragments());
    wait_for(&node, |status| status.log.unwrap().disk_stalled);
    assert!(node.stop().unwrap_err().to_string().contains("is full"));
}

#[tokio::test]
async fn a_failed_sync_stops_the_node_and_delivers_nothing() {
    let (rig, disk) = rig_with_disk();
    let (node, block) = (rig.start(), rig.block(TIP, 1));
    let (handle, mut subscriber) = (node.handle(), node.subscribe(Start::Oldest).await.unwrap());
    disk.fail_sync_after(0);
    _ = node.submit_fragments(block.fragments()).await;
    assert!(subscriber.next_batch().await.unwrap().events.is_empty());
    assert_eq!(subscriber.next_batch().await, Err(Refusal::Stopping));
    assert!(matches!(node.wait(), Err(NodeError::Ledger(_))));
    assert_eq!(handle.submit_fragments(block.fragments()).await, Err(Refusal::Stopping));
    assert_eq!(handle.flush().await, Err(Refusal::Stopping));

    drop((handle, subscriber));
    disk.power_loss();
    let node = rig.start();
    let is_torn = keelway_log::Disk::open(&disk, "torn").is_ok();
    node.submit_fragments(block.fragments()).await.unwrap();
    let mut subscriber = node.subscribe(Start::Oldest).await.unwrap();
    let mut events =
        read_until(&mut subscriber, |event| matches!(event, Kind::Restart(_))).await.unwrap();
    let is_late = |event: &Kind| matches!(event, Kind::Late(late) if late.slot == TIP);
    let is_whole = |event: &Kind| is_block(TIP)(event) || is_late(event);
    if !events.iter().any(is_whole) {
        events.extend(read_until(&mut subscriber, is_whole).await.unwrap());
    }
    // The power loss may have torn the set. A subscriber that is there before its bytes are back gets it as late.
    if let Some(at) = events.iter().position(is_late) {
        let is_lost =
            |it: &Kind| matches!(it, Kind::Abandoned(it) if it.slot == TIP && it.reason == "lost");
        assert!(
            is_torn && events[..at].iter().any(is_lost) && !events[at + 1..].iter().any(is_late)
        );
        assert!(matches!(&events[at], Kind::Late(late) if *late.id == block.sets[0].root));
        assert!(delivered(&events, TIP).is_empty() && !events.iter().any(is_block(TIP)));
    } else {
        assert!(delivered(&events, TIP) == block.bytes);
    }
    let fetched = node.fetch_block(TIP, block.sets[0].root).await.unwrap();
    assert!(fetched.pieces.concat() == block.bytes);
    let mut subscriber = node.subscribe(Start::Oldest).await.unwrap();
    let events = read_until(&mut subscriber, is_whole).await.unwrap();
    assert!(delivered(&events, TIP) == block.bytes);
}

#[test]
fn the_limit_is_lowered_to_a_small_disk() {
    let (rig, disk) = rig_with_disk();
    disk.set_size(8 << 20);
    let node = rig.start();
    for slot in TIP - 20..TIP {
        rig.send(&node, &rig.block(slot, 20).fragments());
        // Blocks that wait together are logged in turns, and these would not all fit.
        wait_for(&node, |status| status.last_block_slot == Some(slot));
    }
    let status = wait_for(&node, |status| status.blocks == 20);
    assert_eq!(status.log.unwrap().limit_bytes, 7 << 20);
    assert!(disk.used_bytes() < 7 << 20);

    // In a burst a trim may abandon a slot, but each must end.
    (TIP - 40..TIP - 20).for_each(|slot| rig.send(&node, &rig.block(slot, 20).fragments()));
    wait_for(&node, |status| status.blocks + status.abandoned.values().sum::<u64>() >= 40);
    assert!(disk.used_bytes() < 7 << 20);
}

#[tokio::test]
async fn the_status_of_a_full_log_follows_each_trim() {
    let (mut rig, _disk) = rig_with_disk();
    rig.settings.log_limit = Size::mib(2);
    let (node, mut trims) = (rig.start(), std::collections::BTreeSet::new());
    let began = std::time::Instant::now();
    for slot in TIP - 100..TIP {
        node.submit_fragments(rig.block(slot, 2).fragments()).await.unwrap();
        wait_for(&node, |status| status.last_block_slot == Some(slot));
        // One patience for all of them, since a slow round would also get there in the end.
        assert!(began.elapsed() < PATIENCE, "still waiting, after {trims:?}");
        if let Err(Refusal::TooOld { oldest_seq, .. }) = node.subscribe(Start::Slot(1)).await {
            wait_for(&node, |status| status.log.unwrap().oldest_seq >= oldest_seq);
            trims.insert(oldest_seq);
        }
    }
    assert!(trims.len() > 5, "{trims:?}");
}

#[tokio::test]
async fn the_first_status_of_a_run_names_the_oldest_event() {
    let (mut rig, _disk) = rig_with_disk();
    rig.settings.log_limit = Size::mib(2);
    let mut oldest = 1;
    for first in (TIP - 100..TIP).step_by(20) {
        let node = rig.start();
        let at_start = wait_for(&node, |_| true).log.unwrap().oldest_seq;
        assert!(at_start >= oldest, "{at_start} after {oldest}");
        for slot in first..first + 20 {
            node.submit_fragments(rig.block(slot, 2).fragments()).await.unwrap();
            let status = wait_for(&node, |status| status.last_block_slot == Some(slot));
            oldest = status.log.unwrap().oldest_seq;
        }
    }
    assert!(oldest > 1);
}

#[tokio::test]
async fn no_commit_takes_a_full_log_past_its_limit() {
    let (mut rig, disk) = rig_with_disk();
    rig.settings.log_limit = Size::mib(2);
    let node = rig.start();
    for slot in TIP - 100..TIP {
        node.submit_fragments(rig.block(slot, 1 + slot as usize % 7).fragments()).await.unwrap();
        wait_for(&node, |status| status.last_block_slot == Some(slot));
    }
    // The summaries get 64 KiB.
    let (most_bytes, limit) = (disk.most_used_bytes(), (2 << 20) - (64 << 10));
    assert!((limit / 4 * 3..=limit).contains(&most_bytes), "{most_bytes}");
}

#[tokio::test]
async fn a_write_that_hangs_fails_the_health_check_and_names_the_disk() {
    let (mut rig, started) = (Rig::new(2), std::time::Instant::now());
    let disk = rig.disk.insert(SimDisk::new(1).with_threads(move || started.elapsed())).clone();
    let (node, block) = (rig.start(), rig.block(TIP, 1));
    disk.hang(true);
    let hung_from = started.elapsed();
    rig.send(&node, &block.fragments());
    let status = wait_for(&node, |status| status.log.unwrap().write_hangs);
    let (waited, health) = (started.elapsed() - hung_from, node.health());
    disk.hang(false);
    assert!(waited.as_millis() > 1900 && status.log.unwrap().disk_stalled);
    for why in [health.unwrap_err(), status.stall_reason] {
        assert!(why.contains("the disk that holds simulated has hung"), "{why}");
    }
    assert!(delivered(&events_until(&node, is_block(TIP)).await, TIP) == block.bytes);
    assert_eq!(node.health(), Ok(()));
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "the lock is what makes the disk hang")]
async fn commits_overlap_on_a_slow_disk_and_nobody_learns_of_one_before_it_is_durable() {
    let mut rig = Rig::new(2);
    rig.settings.log_limit = Size::mib(8);
    let device = Arc::new(Device { delay: Duration::from_millis(10), ..Device::default() });
    let node = rig.start_on(Some(SlowDisk::open(rig.folder.path(), device.clone())));
    // The log wraps, so its files need not grow.
    for slot in TIP - 60..TIP - 10 {
        node.submit_fragments(rig.block(slot, 8).fragments()).await.unwrap();
        node.flush().await.unwrap();
    }

    // A heartbeat waits for the commits before it too. One may have been on its way.
    let hang = device.gate.lock();
    let request = SubscribeRequest { heartbeats: true, ..Start::Live.into() };
    let mut subscriber = node.subscribe(request).await.unwrap();
    node.submit_fragments(rig.block(TIP, 1).fragments()).await.unwrap();
    let mut batches = 0;
    let count = async {
        while subscriber.next_batch().await.is_ok() {
            batches += 1;
        }
    };
    _ = tokio::time::timeout(Duration::from_secs(3), count).await;
    drop(hang);
    assert!(batches <= 3, "{batches} batches while the disk hung");
    node.flush().await.unwrap();

    let (mut subscriber, moment) =
        (node.subscribe(Start::Live).await.unwrap(), Duration::from_millis(50));
    subscriber.next_batch().await.unwrap();
    for slot in TIP - 10..TIP {
        let (block, hang) = (rig.block(slot, 3), device.gate.lock());
        for (before, set) in block.fragments().chunks(64).enumerate() {
            node.submit_fragments(set.to_vec()).await.unwrap();
            // On busy cores its commit may begin late. At a file's end it can't begin at all.
            let since = std::time::Instant::now();
            while device.most_in_flight.load(SeqCst) < 3
                && device.in_flight.load(SeqCst) <= before
                && since.elapsed() < Duration::from_secs(2)
            {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            assert!(tokio::time::timeout(moment, node.flush()).await.is_err());
        }
        assert!(tokio::time::timeout(moment, subscriber.next_batch()).await.is_err());
        drop(hang);
        let events = read_until(&mut subscriber, is_block(slot)).await.unwrap();
        assert!(delivered(&events, slot) == block.bytes);
        node.flush().await.unwrap();
    }
    assert!(device.most_in_flight.load(SeqCst) >= 3);
    node.stop().unwrap();
}

#[tokio::test]
async fn a_subscription_that_waits_for_a_root_is_refused_while_the_disk_is_full() {
    let (rig, disk) = rig_with_disk();
    let node = rig.start();
    node.flush().await.unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    rig.send(&node, &rig.block(TIP, 40).fragments());
    let stalled = wait_for(&node, |status| status.log.unwrap().disk_stalled);
    assert!(stalled.log.unwrap().lacks_room);
    let answer = node.set_root(Some(TIP - 500));
    assert!(matches!(answer, Err(Refusal::NotStored(why)) if why.contains("is full")));
    let answer = tokio::time::timeout(PATIENCE, node.subscribe(Start::Slot(TIP - 499))).await;
    assert!(matches!(answer, Ok(Err(Refusal::CatchingUp(why))) if why.contains("is full")));
    disk.set_capacity(None);
    wait_for(&node, |status| status.ready && !status.log.unwrap().lacks_room);
    node.subscribe(Start::Slot(TIP - 499)).await.unwrap();
}

#[tokio::test]
async fn a_folder_that_comes_over_the_path_is_left_alone_and_the_status_says_so() {
    let mut rig = Rig::new(2);
    rig.settings.log_limit = Size::mib(4);
    let (node, path) = (rig.start(), &rig.settings.data_dir);
    std::fs::rename(path, rig.folder.path().join("moved")).unwrap();
    std::fs::create_dir_all(path.join("log")).unwrap();
    std::fs::write(path.join("api.sock"), "").unwrap();
    for slot in TIP - 20..TIP {
        node.submit_fragments(rig.block(slot, 10).fragments()).await.unwrap();
        // Blocks that wait together are logged in turns, and these would not all fit.
        wait_for(&node, |status| status.last_block_slot == Some(slot));
    }
    wait_for(&node, |it| it.blocks == 20 && it.not_ready_reason.contains("no longer leads"));
    node.stop().unwrap();
    let count = |folder: &std::path::Path| std::fs::read_dir(folder).unwrap().count();
    assert_eq!((count(path), count(&path.join("log"))), (2, 0));
    assert!(!rig.folder.path().join("moved/api.sock").exists());
}

#[tokio::test]
async fn restarts_on_a_disk_that_shrinks_keep_the_log_at_its_floor() {
    let (mut rig, disk) = rig_with_disk();
    rig.settings.log_limit = Size::mib(16);
    let node = rig.start();
    for slot in TIP - 40..TIP {
        node.submit_fragments(rig.block(slot, 12).fragments()).await.unwrap();
    }
    node.flush().await.unwrap();
    drop(node);
    let peak = disk.used_bytes();
    for _ in 0..12 {
        // Other programs have taken all that the last run freed.
        disk.set_size(disk.used_bytes() + (256 << 10));
        let node = rig.start();
        wait_for(&node, |status| status.ready);
        node.flush().await.unwrap();
    }
    let segment_bytes = 1 << 20;
    assert!(disk.used_bytes() + 3 * segment_bytes > peak / 2, "{} of {peak}", disk.used_bytes());
}
