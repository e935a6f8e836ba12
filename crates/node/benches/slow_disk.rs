//! Times delivery at full load's rate of sets on disks whose syncs are slow, once the log has wrapped.
//!
//! Latency runs from the kernel's receiving a set until a subscriber in this process has it. The log
//! goes to the temporary folder, and takes 256 MiB.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/running/rig.rs"]
mod rig;
#[path = "../tests/support/slow_disk.rs"]
mod slow_disk;
#[path = "../tests/support/mod.rs"]
mod support;

use std::net::UdpSocket;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use keelway_node::proto::Kind;
use keelway_node::settings::Size;
use keelway_node::{NodeHandle, Start};
use rig::{Block, Rig, TIP};
use slow_disk::{Device, SlowDisk};

const SETS_PER_BLOCK: u32 = 1300;
const SLOT: Duration = Duration::from_millis(400);
const SLOTS: std::ops::Range<u64> = TIP - 28..TIP;
/// The blocks before this one fill the log.
const FIRST_TIMED: u64 = SLOTS.start + 8;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let rig = Rig::new(2);
    let signed = SLOTS.map(|slot| {
        let mut block = rig.block(slot, SETS_PER_BLOCK as usize);
        // Just enough, and with a parity fragment, which gives the shape without a search.
        block.sets.iter_mut().for_each(|set| set.fragments = set.fragments[1..33].to_vec());
        Block { bytes: Vec::new(), ..block }
    });
    let blocks: Arc<[Block]> = signed.collect();
    println!("added ms, disk, commits: delivery p50 p99 | syncs: p50 p99 | p99 over the sync's");
    for (delay_ms, takes_turns) in [(3, false), (6, false), (3, true)] {
        for refuses_overlap in [true, false] {
            let delay = Duration::from_millis(delay_ms);
            let device = Device { delay, takes_turns, refuses_overlap, ..Device::default() };
            let times = measure(Arc::new(device), blocks.clone()).await;
            let (syncs, [delivery, sync]) = (times[1].len(), times.map(quantiles));
            println!(
                "{delay_ms:>2}, {:<12}, {:<8}: {:.1} {:.1} | {syncs}: {:.1} {:.1} | {:.2}",
                if takes_turns { "in turn" } else { "side by side" },
                if refuses_overlap { "one" } else { "several" },
                delivery[0],
                delivery[1],
                sync[0],
                sync[1],
                delivery[1] / sync[1]
            );
        }
    }
}

/// The times of deliveries and of syncs.
async fn measure(device: Arc<Device>, blocks: Arc<[Block]>) -> [Vec<Duration>; 2] {
    let mut rig = Rig::new(2);
    rig.settings.log_limit = Size::mib(256);
    let node = rig.start_on(Some(SlowDisk::open(rig.folder.path(), device.clone())));
    let mut subscriber = node.subscribe(Start::Oldest).await.unwrap();
    let handle = node.handle();
    let sender = std::thread::spawn(move || send(&handle, &blocks));
    let mut deliveries = Vec::new();
    loop {
        let batch = tokio::time::timeout(rig::PATIENCE, subscriber.next_batch()).await;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
        for event in batch.expect("a set was lost").unwrap().events {
            match event.kind {
                Some(Kind::Range(range)) if range.slot >= FIRST_TIMED => {
                    deliveries.push(now.saturating_sub(Duration::from_micros(range.ready_unix_us)))
                }
                Some(Kind::Range(_)) => device.sync_times.lock().clear(),
                Some(Kind::Block(block)) if block.slot + 1 == SLOTS.end => {
                    sender.join().unwrap();
                    return [deliveries, device.sync_times.lock().clone()];
                }
                _ => {}
            }
        }
    }
}

fn send(node: &NodeHandle, blocks: &[Block]) {
    let (socket, mut due) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Instant::now());
    socket.connect(node.local_addr()).unwrap();
    for block in blocks {
        node.set_tip(Some(block.slot));
        for set in &block.sets {
            due += SLOT / SETS_PER_BLOCK;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            set.fragments.iter().for_each(|fragment| _ = socket.send(fragment.as_ref()).unwrap());
        }
    }
}

/// The median and the 99th percentile, in milliseconds.
fn quantiles(mut times: Vec<Duration>) -> [f64; 2] {
    times.sort();
    [50, 99].map(|percent| times[times.len() * percent / 100].as_secs_f64() * 1e3)
}
