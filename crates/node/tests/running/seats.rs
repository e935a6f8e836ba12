//! A chain that goes over to several proposers.

use keelway_node::proto::SetEpochRequest;
use keelway_node::{Keypair, Node, Start};

use crate::rig::*;

const TURN: u64 = 1_024;

fn seat(slot: u64) -> Keypair {
    Keypair::from_seed([100 + (slot % 16) as u8; 32])
}

fn shape(node: &Node, tip: u64) -> [u64; 4] {
    let window = node.set_tip(Some(tip));
    [window.proposers, window.slot_ms, tip - window.first, window.last - tip]
}

#[tokio::test]
async fn an_epoch_takes_a_running_node_and_its_consumer_from_one_proposer_to_sixteen() {
    let mut rig = Rig::new(1);
    rig.settings.slot_ms = vec!["200".parse().unwrap()];
    let node = rig.start();
    let mut consumer = node.subscribe(Start::Oldest).await.unwrap();
    let leaders = (TURN..TURN + 50_000).map(|slot| seat(slot).public().0);
    let epoch = SetEpochRequest::new(TURN, leaders, []);
    node.set_epoch(SetEpochRequest { slot_ms: Some(50), proposers: Some(16), ..epoch }).unwrap();
    // The 24 slots before the turn take 4.8 s, and 32 rounds fill the rest.
    assert_eq!(shape(&node, TIP), [1, 200, 300, 24 + 32 * 16]);

    let later = (TURN..TURN + 48).rev().map(|slot| Block::signed_by(&seat(slot), slot, 1, slot));
    for block in [rig.block(TIP, 1)].into_iter().chain(later) {
        rig.send(&node, &block.fragments());
        let events = read_until(&mut consumer, is_block(block.slot)).await.unwrap();
        assert_eq!(delivered(&events, block.slot), block.bytes);
    }
    drop(consumer);
    node.stop().unwrap();

    let node = rig.start();
    assert_eq!(shape(&node, TURN + 32_000), [16, 50, 19_200, 2_048]);
    assert_eq!(node.status().proposers_from_slot, [(0, 1), (TURN, 16)].into());
}
