//! A real process at its smallest memory limit, whose clients hold all that they can while a leader lies.

mod support;

use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use keelway_client::Start;
use keelway_client::proto::keelway_client::KeelwayClient;
use keelway_client::proto::{FetchBlockRequest, SubmitFragmentsRequest, SubscribeRequest};
use keelway_fragment::{Root, Schedule, Shape};
use keelway_node::Settings;
use keelway_node::settings::{MemoryPlan, Size};
use keelway_testnet::traffic::{BlockPlan, Seed, Shapes};
use support::member::{Node, own_address, until};
use support::{Running, keelway, leader};
use tokio::task::JoinSet;

const TIP: u64 = 600;
/// Short, so that a flood soon fills the rows.
const WINDOW: (u32, u32) = (6, 1);
/// The copy of one request that is being decoded, and the log's caches for those who read it.
const BESIDE_THE_API_BYTES: u64 = 8 << 20;

fn smallest_limit() -> (Size, MemoryPlan) {
    let (window_behind, window_ahead) = WINDOW;
    let settings = Settings { owners: Some(1), window_behind, window_ahead, ..Settings::default() };
    let plan = |memory_limit| MemoryPlan::new(&Settings { memory_limit, ..settings.clone() });
    (1..).map(Size::mib).find_map(|limit| Some((limit, plan(limit).ok()?))).unwrap()
}

/// Returns the id of the block that it has logged.
async fn submit_block(node: &Node) -> Root {
    let plan = BlockPlan::honest(Seed(0), TIP, 1, 12_000_000, Shapes::Even);
    let block = plan.sign(&leader(), 7, [0; 32]);
    for sets in block.sets.chunks(4) {
        let fragments = sets.iter().flat_map(|set| set.fragments.clone()).map(Bytes::from);
        node.client.submit_fragments(&fragments.collect::<Vec<_>>()).await.unwrap();
    }
    block.id().unwrap()
}

/// Fills the slots behind the tip with sets that wait for their first, or lack a fragment.
fn flood(to: SocketAddr) {
    let (socket, rng) = (UdpSocket::bind("127.0.0.1:0").unwrap(), &mut Seed(0).rng("flood", 0));
    for slot in TIP - u64::from(WINDOW.0)..TIP {
        let mut plan = BlockPlan { slot, lie: None, sets: Vec::new() };
        let shape = Shape { k: 1 + (slot % 2) as u8, m: 1 };
        (0..16_384).for_each(|_| _ = plan.append(shape, 100, rng));
        for sets in plan.sign(&leader(), 7, [0; 32]).sets[1..].chunks(32) {
            sets.iter().for_each(|set| _ = socket.send_to(&set.fragments[0], to).unwrap());
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

/// Sends a request on each of so many connections at once.
async fn submit_at_once(node: &Node, connections: usize, fragments: Vec<Bytes>) {
    let (mut stubs, mut requests) = (Vec::new(), JoinSet::new());
    for _ in 0..connections {
        stubs.extend(node.client.channel().await.map(KeelwayClient::new));
    }
    for mut stub in stubs {
        let request = SubmitFragmentsRequest { fragments: fragments.clone() };
        requests.spawn(async move { stub.submit_fragments(request).await });
    }
    assert!(requests.join_all().await.iter().all(Result::is_err));
}

/// Sends the costliest requests, and then leaves as many streams unread as it can.
async fn hold_all(node: &Node, folder: &Path, id: Root) -> impl Sized {
    submit_at_once(node, 1, vec![Bytes::new(); 2_000_000]).await;
    for connections in [6, 96] {
        submit_at_once(node, connections, vec![Bytes::from(vec![0; 1228]); 3400]).await;
    }

    let (mut fetches, mut subscriptions) = (Vec::new(), Vec::new());
    until(async || node.client.status().await.is_ok()).await;
    let refused = loop {
        let mut stub = KeelwayClient::new(node.client.channel().await.unwrap());
        if subscriptions.len() == 4 {
            let request = FetchBlockRequest { slot: TIP, id: id.to_vec().into() };
            fetches.extend(stub.fetch_block(request).await);
        }
        match stub.subscribe(SubscribeRequest::from(Start::Oldest)).await {
            Ok(stream) => subscriptions.push(stream),
            Err(status) if subscriptions.len() > 1 => break status.message().to_owned(),
            // The node has yet to see the first connections close.
            Err(_) => {}
        }
    };
    assert!(refused.contains("memory-limit"), "{refused}");
    // Other processes take what one may not.
    let tail = || keelway(folder, ["tail", "--data-dir", "node", "--json", "--from-slot", "0"]);
    let tails = [(); 4]
        .map(|()| Running(tail().stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap()));
    tails.iter().for_each(|tail| {
        std::thread::sleep(Duration::from_millis(50));
        tail.signal(rustix::process::Signal::STOP);
    });
    (fetches, subscriptions, tails)
}

#[tokio::test]
async fn the_smallest_limit_holds_with_the_worst_clients_and_a_lying_leader() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let schedule = Schedule::from_leaders((0..TIP * 2).map(|slot| (slot, leader().public())));
    schedule.write_file(folder.join("schedule.json")).unwrap();
    let ((limit, plan), address) = (smallest_limit(), own_address(1));
    let (behind, ahead) = WINDOW;
    let more =
        format!("--window-behind {behind} --window-ahead {ahead} --memory-limit {}", limit.0);
    let node = Node::start(folder, "node", address, TIP, &more).await;
    let id = submit_block(&node).await;

    let before = node.peak_bytes();
    let held = hold_all(&node, folder, id).await;
    let growth = node.peak_bytes().saturating_sub(before);
    assert!(growth < plan.api_bytes as u64 + BESIDE_THE_API_BYTES, "clients took {growth} bytes");

    flood(address);
    // The host is still heard.
    node.client.set_tip(Some(TIP)).await.unwrap();
    let drops = node.client.status().await.unwrap().drops;
    assert!(drops["pressure"] > 0, "the flood left room for incomplete sets");
    drop(held);
    let _held = hold_all(&node, folder, id).await;
    let peak = node.peak_bytes();
    println!("clients took {} MiB, and the peak is {} MiB of {limit}", growth >> 20, peak >> 20);
    assert!(peak < limit.0, "{peak} bytes, over {limit}");
}
