//! What listed peers can make a real process hold.

mod support;

use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Schedule, Shape};
use keelway_peers::net::Endpoint;
use keelway_peers::{Call, Peer, PeerList, Proof, Request};
use support::leader;
use support::member::{Node, own_address, until};
use tokio::task::JoinSet;

const SLOT: u64 = 600;
/// With three connections each, they take every seat twice over.
const PEERS: u8 = 170;
/// The memory plan has 40 MB for peers, of which answers to the node's own requests can take 12.
const MOST_GROWTH: u64 = 28_000_000;

fn key(number: u8) -> Keypair {
    Keypair::from_seed([number; 32])
}

#[tokio::test]
async fn peers_that_send_the_longest_calls_and_read_nothing_stay_within_the_plan() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, address) = (folder.path(), own_address(0));
    let schedule = Schedule::from_leaders([(SLOT, leader().public())]);
    schedule.write_file(folder.join("schedule.json")).unwrap();
    key(0).write_new(folder.join("key.json")).unwrap();
    let list = |last| {
        let peers =
            (0..=last).map(|number| Peer::new(key(number).public(), own_address(number), 0));
        PeerList::new(peers.collect()).unwrap().write_file(&folder.join("peers")).unwrap();
    };
    list(0);
    let node =
        Node::start(folder, "node", address, SLOT, "--peers peers --identity key.json").await;
    until(async || node.client.status().await.unwrap().ready).await;
    let plan = BlockPlan { chain_version: 7, slot: SLOT, parent_offset: 1, parent_id: [0; 32] };
    let leader = leader();
    let sets = BlockEncoder::new(plan).finish(&leader, Shape::STANDARD, &[7; 600_000]);
    let fragments: Vec<_> = sets.flat_map(|set| set.fragments).map(Into::into).collect();
    node.client.submit_fragments(&fragments).await.unwrap();
    list(PEERS);
    node.client.reload().await.unwrap();
    let before = node.peak_bytes();

    let proof = Proof { kind: 0, fragments: vec![vec![0; 1400].into(); 134] };
    let sets = Request::Sets { slot: SLOT, indices: 0..512, held: Vec::new() };
    let mut requests = vec![Request::TakeProof(proof); 3];
    requests.extend(vec![sets; 16]);
    let mut connections = JoinSet::new();
    for number in (1..=PEERS).cycle().take(3 * usize::from(PEERS)) {
        let endpoint = Endpoint::new(Arc::new(key(number)), 7);
        let (mut sender, _unread) = endpoint.connect(key(0).public(), address).await.unwrap();
        let requests = requests.clone();
        connections.spawn(async move {
            for request in requests {
                _ = sender.send(&Call { id: 0, request }).await;
            }
            (sender, _unread)
        });
    }
    let served = async || node.client.status().await.unwrap().peers.unwrap().repair_requests_served;
    let is_clogged = async || {
        let before = served().await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        before > 3 * u64::from(PEERS) && served().await == before
    };
    until(is_clogged).await;
    let growth = node.peak_bytes() - before;
    println!("grew by {} MiB", growth >> 20);
    assert!(growth < MOST_GROWTH, "{growth}");
}
