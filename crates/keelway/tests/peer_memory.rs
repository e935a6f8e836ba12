//! What listed peers can make a real process hold.

mod support;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use keelway_client::{Kind, Start};
use keelway_fragment::{BlockEncoder, BlockPlan, EncodedSet, Keypair, Schedule, Shape};
use keelway_peers::net::Endpoint;
use keelway_peers::{Call, Peer, PeerList, Proof, Request};
use support::leader;
use support::member::{Node, own_address, until};
use tokio::sync::watch;
use tokio::task::JoinSet;

const SLOT: u64 = 600;
const SLOTS: Range<u64> = SLOT - 31..SLOT + 1;
/// With three connections each, they take every seat twice over.
const PEERS: u8 = 170;
/// The memory plan has 36 MB for peers, of which answers to the node's own requests can take 12.
const MOST_GROWTH: u64 = 24_000_000;

fn key(number: u8) -> Keypair {
    Keypair::from_seed([number; 32])
}

#[derive(Clone, Copy, PartialEq)]
enum Calls {
    AsEachConnects,
    AllAtOnce,
}

/// A node that has logged `sets` gets `requests` on every connection, and no answer is read.
async fn assert_within_the_plan(sets: Vec<EncodedSet>, requests: Vec<Request>, calls: Calls) {
    static NODES: AtomicU8 = AtomicU8::new(PEERS + 1);
    let address = own_address(NODES.fetch_add(1, Ordering::Relaxed));
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let schedule = Schedule::from_leaders(SLOTS.map(|slot| (slot, leader().public())));
    schedule.write_file(folder.join("schedule.json")).unwrap();
    key(0).write_new(folder.join("key.json")).unwrap();
    let list = |last| {
        let at = |number| if number == 0 { address } else { own_address(number) };
        let peers = (0..=last).map(|number| Peer::new(key(number).public(), at(number), 0));
        PeerList::new(peers.collect()).unwrap().write_file(&folder.join("peers")).unwrap();
    };
    list(0);
    let node =
        Node::start(folder, "node", address, SLOT, "--peers peers --identity key.json").await;
    until(async || node.client.status().await.unwrap().ready).await;
    let fragments: Vec<_> =
        sets.into_iter().flat_map(|set| set.fragments).map(Into::into).collect();
    node.client.submit_fragments(&fragments).await.unwrap();
    let mut events = node.client.subscribe(Start::Slot(SLOT));
    while !matches!(events.next().await.unwrap().kind, Some(Kind::Range(_))) {}
    list(PEERS);
    node.client.reload().await.unwrap();
    let before = node.peak_bytes();

    let mut connections = JoinSet::new();
    let may_call = watch::Sender::new(calls == Calls::AsEachConnects);
    for number in (1..=PEERS).cycle().take(3 * usize::from(PEERS)) {
        // A node refuses handshakes past 1,000 a second.
        tokio::time::sleep(Duration::from_millis(1)).await;
        let endpoint = Endpoint::new(Arc::new(key(number)), 7);
        let (mut sender, _unread) = endpoint.connect(key(0).public(), address).await.unwrap();
        let (requests, mut may_call) = (requests.clone(), may_call.subscribe());
        connections.spawn(async move {
            _ = may_call.wait_for(|may| *may).await;
            for request in requests {
                _ = sender.send(&Call { id: 0, request }).await;
            }
            (sender, _unread)
        });
    }
    may_call.send_replace(true);
    // Of long calls that come at once, most lose their seats unanswered.
    let least_served = if calls == Calls::AllAtOnce { 0 } else { 3 * u64::from(PEERS) };
    let served = async || node.client.status().await.unwrap().peers.unwrap().repair_requests_served;
    let is_clogged = async || {
        let before = served().await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        before > least_served && served().await == before
    };
    until(is_clogged).await;
    let growth = node.peak_bytes().saturating_sub(before);
    println!("grew by {} MiB", growth >> 20);
    assert!(growth < MOST_GROWTH, "{growth}");
}

fn sets_of(slot: u64, shape: Shape, bytes: usize) -> Vec<EncodedSet> {
    let plan = BlockPlan { chain_version: 7, slot, parent_offset: 1, parent_id: [0; 32] };
    BlockEncoder::new(plan).finish(&leader(), shape, &vec![7; bytes]).collect()
}

#[tokio::test]
async fn peers_that_send_the_longest_calls_and_read_nothing_stay_within_the_plan() {
    let proof = Proof { kind: 0, fragments: vec![vec![0; 1400].into(); 134] };
    let sets = Request::Sets { slot: SLOT, indices: 0..512, held: Vec::new() };
    let mut requests = vec![Request::TakeProof(proof); 3];
    requests.extend(vec![sets; 16]);
    for calls in [Calls::AsEachConnects, Calls::AllAtOnce] {
        assert_within_the_plan(sets_of(SLOT, Shape::STANDARD, 600_000), requests.clone(), calls)
            .await;
    }
}

#[tokio::test]
async fn peers_that_all_poll_a_window_full_of_holes_stay_within_the_plan() {
    let shape = Shape { k: 1, m: 1 };
    let holed =
        |slot| sets_of(slot, shape, 2000 * shape.capacity(false)).into_iter().step_by(2).rev();
    let fingerprints = SLOTS.map(|_| 0).collect();
    let poll = Request::Holdings { first_slot: SLOTS.start, salt: 0, fingerprints };
    assert_within_the_plan(SLOTS.flat_map(holed).collect(), vec![poll; 16], Calls::AllAtOnce).await;
}
