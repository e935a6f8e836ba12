//! The guides' examples, on nodes with peers.

#[path = "../examples/embed.rs"]
#[expect(dead_code, reason = "its main")]
mod embed;
#[path = "../examples/lead.rs"]
#[expect(dead_code, reason = "its main")]
mod lead;
mod support;

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use keelway_client::{Client, Kind, Start};
use keelway_node::{Host, Keypair, Node, Schedule, Settings};
use keelway_peers::{Peer, PeerList};
use support::leader;
use support::member::{own_address, until};

#[tokio::test]
async fn a_slot_led_at_one_node_reaches_an_embedded_one_that_was_catching_up() {
    let folder = tempfile::tempdir().unwrap();
    let key = |node: u8| Keypair::from_seed([node; 32]);
    let peers = [1, 2].map(|node| Peer::new(key(node).public(), own_address(node), 1));
    PeerList::new(peers.into()).unwrap().write_file(&folder.path().join("peers")).unwrap();
    let genesis = SystemTime::UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(40);
    let start = |node: u8| {
        let settings = Settings {
            listen: own_address(node),
            chain_version: 7,
            genesis_unix_ms: genesis.as_millis() as u64,
            data_dir: folder.path().join(node.to_string()),
            peers: Some(folder.path().join("peers")),
            ..Settings::default()
        };
        let schedule =
            Some(Schedule::from_leaders((0..1000).map(|slot| (slot, leader().public()))));
        let host = Host { signer: Some(Arc::new(key(node))), schedule, ..Host::default() };
        Node::start_with(settings, host).unwrap()
    };

    let embedded = start(2);
    assert!(embedded.readiness().is_err());
    let mut blocks = Vec::new();
    let following = embed::follow(&embedded, |block| {
        blocks.push((block.slot, block.id.to_vec(), block.parent_id.to_vec(), block.bytes));
        if blocks.len() < 2 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    let leading = async {
        let (node, client) = (start(1), Client::for_data_dir(folder.path().join("1")));
        let first =
            lead::lead(&client, &leader(), 100, (99, [0; 32]), &[1; 100_000]).await.unwrap();
        // Once it has a child, the follower would fetch it.
        until(async || embedded.status().blocks == 1).await;
        let second = lead::lead(&client, &leader(), 102, (100, first), b"").await.unwrap();
        let refusal = lead::lead(&client, &key(9), 103, (102, second), b"").await;
        (node, first, second, refusal)
    };
    let both = async { tokio::join!(biased; following, leading) };
    let (followed, (_node, first, second, refusal)) =
        tokio::time::timeout(Duration::from_secs(60), both).await.unwrap();
    followed.unwrap();
    blocks.sort();
    let expected = [(100, first, [0; 32], 100_000), (102, second, first, 0)];
    assert_eq!(
        blocks,
        expected.map(|(slot, id, parent, bytes)| (slot, id.into(), parent.into(), bytes))
    );
    assert!(refusal.is_err());

    // `Follow` would hide a repeat.
    let (mut events, mut slots) = (embedded.subscribe(Start::Oldest).await.unwrap(), Vec::new());
    while !slots.contains(&102) {
        let kinds = events.next_batch().await.unwrap().events.into_iter().filter_map(|it| it.kind);
        let whole = kinds.filter(|it| matches!(it, Kind::Block(_) | Kind::Late(_)));
        slots.extend(whole.filter_map(|it| it.slot()));
    }
    assert_eq!(slots, [100, 102]);
}

#[tokio::test]
async fn the_leader_outlasts_its_node_and_knows_that_the_chain_has_begun() {
    let (folder, disk) = (tempfile::tempdir().unwrap(), keelway_log::SimDisk::new(1));
    let start = || {
        let (listen, data_dir) = ("127.0.0.1:0".parse().unwrap(), folder.path().into());
        let schedule = Some(Schedule::from_leaders((0..200).map(|slot| (slot, leader().public()))));
        let host = Host { schedule, disk: Some(Arc::new(disk.clone())), ..Host::default() };
        let node = Node::start_with(Settings { listen, data_dir, ..Settings::default() }, host);
        node.inspect(|node| _ = node.set_tip(Some(100))).unwrap()
    };
    let (node, client, leader) = (start(), Client::for_data_dir(folder.path()), leader());
    assert!(!lead::has_chain_begun(&client, 100).await.unwrap());

    // The node takes the block, and can't log it.
    let before = disk.snapshot();
    disk.set_capacity(Some(disk.used_bytes()));
    let block = vec![1; 2 << 20];
    let leading = lead::lead(&client, &leader, 100, (99, [0; 32]), &block);
    let crashing = async {
        while node.status().subscribers == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        tokio::task::spawn_blocking(|| drop(node)).await.unwrap();
        disk.rollback(&before);
        disk.set_capacity(None);
        start()
    };
    let both = async { tokio::join!(leading, crashing) };
    let (led, node) = tokio::time::timeout(Duration::from_secs(60), both).await.unwrap();
    led.unwrap();

    node.stop().unwrap();
    let _node = start();
    assert!(lead::has_chain_begun(&client, 101).await.unwrap());
}
