//! The largest blocks, fetched from real processes by clients that read late.

mod support;

use keelway_client::proto::FetchBlockRequest;
use keelway_client::proto::keelway_client::KeelwayClient;
use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Root, Schedule, Shape};
use keelway_node::Settings;
use keelway_node::settings::{MemoryPlan, Size};
use keelway_peers::{Peer, PeerList};
use rand::{RngCore, SeedableRng};
use rustix::process::Signal;
use support::leader;
use support::member::{Node, own_address, until};

const SLOT: u64 = 600;
const TIP: u64 = 1000;
const FETCHES: usize = 4;
/// Half of one block. It covers the log's caches too, which have their own place in the plan.
const MOST_GROWTH: u64 = 30 << 20;

/// No stream is read until the node has the blocks of them all.
async fn fetch_slowly(node: &Node, id: Root, bytes: &[u8]) {
    let mut calls = tokio::task::JoinSet::new();
    for _ in 0..FETCHES {
        let mut api = KeelwayClient::new(node.client.channel().await.unwrap());
        let request = FetchBlockRequest { slot: SLOT, id: id.to_vec().into() };
        calls.spawn(async move { api.fetch_block(request).await.unwrap().into_inner() });
    }
    for mut parts in calls.join_all().await {
        let mut rest = bytes;
        while let Some(part) = parts.message().await.unwrap() {
            rest = rest.strip_prefix(&part.data[..]).expect("the leader's bytes");
        }
        assert!(rest.is_empty());
    }
}

fn smallest_limit() -> Size {
    let member = Settings { owners: Some(1), peers: Some("peers".into()), ..Settings::default() };
    let is_allowed = |&memory_limit: &Size| {
        MemoryPlan::new(&Settings { memory_limit, ..member.clone() }).is_ok()
    };
    (1..).map(Size::mib).find(is_allowed).unwrap()
}

#[tokio::test]
async fn fetches_take_a_small_fixed_amount_of_memory() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let schedule = Schedule::from_leaders((SLOT..TIP * 2).map(|slot| (slot, leader().public())));
    schedule.write_file(folder.join("schedule.json")).unwrap();
    let members = [("holder", 1), ("asker", 2)].map(|(name, number)| {
        let key = Keypair::from_seed([number + 1; 32]);
        key.write_new(folder.join(format!("{name}.json"))).unwrap();
        (name, Peer::new(key.public(), own_address(number), 1))
    });
    let list = PeerList::new(members.iter().map(|(_, peer)| peer.clone()).collect()).unwrap();
    list.write_file(&folder.join("peers")).unwrap();

    let mut bytes = vec![0; 2047 * Shape::STANDARD.capacity(false) + 100];
    rand::rngs::StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
    let plan = BlockPlan { chain_version: 7, slot: SLOT, parent_offset: 1, parent_id: [0; 32] };
    let sets: Vec<_> = BlockEncoder::new(plan).finish(&leader(), Shape::STANDARD, &bytes).collect();
    let id = sets.last().unwrap().root;
    let fragments: Vec<_> =
        sets.into_iter().flat_map(|set| set.fragments).map(Into::into).collect();
    let mut alone = Node::start(folder, "holder", members[0].1.address, SLOT, "").await;
    alone.client.submit_fragments(&fragments).await.unwrap();
    alone.process.signal(Signal::TERM);
    assert!(alone.process.0.wait().unwrap().success());

    for limit in [smallest_limit(), Size::mib(256).max(smallest_limit())] {
        let mut nodes = Vec::new();
        for (name, peer) in &members {
            let more = format!("--peers peers --identity {name}.json --memory-limit {}", limit.0);
            nodes.push((name, Node::start(folder, name, peer.address, TIP, &more).await));
        }
        for (name, node) in &nodes {
            until(async || node.client.status().await.unwrap().ready).await;
            let before = node.peak_bytes();
            fetch_slowly(node, id, &bytes).await;
            let peak = node.peak_bytes();
            println!("{name} at {limit}: from {} to {} MiB", before >> 20, peak >> 20);
            assert!(peak < limit.0 && peak - before < MOST_GROWTH, "{name}: {before} to {peak}");
        }
    }
}
