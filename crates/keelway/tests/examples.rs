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

use keelway_client::Client;
use keelway_node::{Host, Keypair, Node, Schedule, Settings};
use keelway_peers::{Peer, PeerList};
use support::leader;
use support::member::own_address;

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
}
