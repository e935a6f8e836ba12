//! Relay, repair, catching up and fetch by id between running nodes.

mod breaks;
mod cuttable;
mod delegates;
mod fetch;
mod hostile;
mod joining;
mod lanes;
mod links;
mod moves;
mod observers;
mod outages;
mod promises;
mod recall;
mod restart_risk;
mod rig;
mod rivals;
mod roles;
mod signers;
mod solana;
mod spares;
mod substitutes;
#[path = "../support/mod.rs"]
mod support;
mod tickets;
mod torn;
mod versions;
mod views;

use std::collections::BTreeSet;

use keelway_fragment::Fragment;
use keelway_log::SimDisk;
use keelway_node::proto::Kind;
use keelway_node::settings::Size;
use keelway_node::{Refusal, Settings, Start};
use keelway_repair::POLLS_PER_SLOT;
use rig::{Block, CHAIN, PATIENCE, Rig, TIP, events_until, until};

#[tokio::test]
async fn the_hosts_block_reaches_every_node_through_the_tree() {
    let rig = Rig::running(6).await;
    let block = Block::new(TIP, 1, 0);
    rig.nodes[&0].submit_fragments(block.fragments()).await.unwrap();
    rig.all_deliver(&block).await;
    // Five copies of each fragment, and one more when the leader is not its relay.
    until("all is relayed", || rig.total(|counts| counts.relay_packets) >= 64 * 5).await;
    // A node that started late may still count as dead, and then relays beside its substitute.
    let sent = rig.total(|counts| counts.relay_packets);
    let substituted = rig.nodes[&0].status().relay.unwrap().substituted;
    assert!(sent <= 64 * 6 + 5 * substituted, "{sent} sent, {substituted} substituted");
}

#[tokio::test]
async fn a_standalone_node_forwards_each_authentic_or_recovered_fragment_once() {
    let rig = Rig::new(1);
    let socket = rig.socket();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let forward_to = vec![socket.local_addr().unwrap()];
    let node =
        rig.try_start(0, Settings { peers: None, forward_to, ..rig.settings.clone() }).unwrap();
    node.set_tip(Some(TIP));
    let (fragments, marker) = (Block::new(TIP, 1, 0).fragments(), Block::new(TIP + 1, 1, 0));
    let mut forged = fragments[0].to_vec();
    forged[100] ^= 1;
    socket.send_to(&forged, node.local_addr()).unwrap();
    for fragment in fragments[20..52].iter().chain(&fragments[20..30]) {
        socket.send_to(fragment, node.local_addr()).unwrap();
    }
    let (mut buffer, mut positions) = ([0; 1500], BTreeSet::new());
    while positions.len() < 64 {
        let length = socket.recv(&mut buffer).unwrap();
        let position = Fragment::parse(&buffer[..length], CHAIN).unwrap().position();
        assert_eq!(buffer[..length], fragments[usize::from(position)]);
        assert!(positions.insert(position));
    }
    socket.send_to(&marker.fragments()[0], node.local_addr()).unwrap();
    let length = socket.recv(&mut buffer).unwrap();
    assert_eq!(buffer[..length], marker.fragments()[0]);
}

#[tokio::test]
async fn a_wiped_node_answers_nobody_until_it_has_the_window_and_floods_nobody() {
    let mut rig = Rig::new(4);
    let blocks: Vec<_> = (0..6).map(|n| Block::new(TIP - 100 + n, 20, 0)).collect();
    for node in 1..4 {
        rig.preload(node, &blocks.iter().collect::<Vec<_>>()).await;
    }
    rig.start(0);
    let says_why = || rig.nodes[&0].readiness().unwrap_err().contains("no peer can be reached");
    until("it says why", says_why).await;
    assert!(matches!(rig.nodes[&0].subscribe(Start::Oldest).await, Err(Refusal::CatchingUp(_))));
    rig.stop(0);

    (1..4).for_each(|node| rig.start(node));
    rig.until_ready().await;
    rig.start(0);
    rig.until_ready().await;
    assert_eq!(rig.blocks(0).await, 6);
    assert_eq!(rig.counts(0).relay_packets, 0);
    rig.all_deliver(&blocks[5]).await;
}

#[tokio::test]
async fn blocks_that_leave_the_window_while_they_are_fetched_are_still_caught_up_with() {
    let mut rig = Rig::new(2);
    rig.settings.serve_rate = Size::mib(1);
    let blocks: Vec<_> = (0..3).map(|n| Block::new(TIP - 150 + n, 20, 0)).collect();
    rig.preload(0, &blocks.iter().collect::<Vec<_>>()).await;
    (0..2).for_each(|node| rig.start(node));
    rig.until_ready().await;
    rig.stop(1);
    rig.disks[1] = SimDisk::new(9);
    rig.start(1);
    until("it is fetching", || rig.nodes[&1].status().recoveries > 0).await;
    rig.nodes.values().for_each(|node| _ = node.set_tip(Some(TIP + 20)));
    rig.until_ready().await;
    assert_eq!(rig.blocks(1).await, 3);
    assert_eq!(rig.nodes[&1].status().window.unwrap().first, TIP - 130);
}

#[tokio::test]
async fn a_cluster_that_starts_all_at_once_shares_what_any_node_had() {
    let mut rig = Rig::new(7);
    let blocks: Vec<_> = (0..7).map(|n| Block::new(TIP - 50 + n, 3, 0)).collect();
    for (node, block) in blocks.iter().enumerate() {
        rig.preload(node, &[block]).await;
    }
    (0..7).for_each(|node| rig.start(node));
    rig.until_ready().await;
    for block in &blocks {
        rig.all_deliver(block).await;
    }
}

#[tokio::test]
async fn two_versions_give_every_node_a_proof_and_either_can_be_fetched() {
    let mut rig = Rig::new(6);
    let versions = [Block::new(TIP - 1, 30, 0), Block::new(TIP - 1, 25, 1)];
    for node in 0..5 {
        rig.preload(node, &[&versions[usize::from(node == 4)]]).await;
    }
    (0..6).for_each(|node| rig.start(node));
    rig.until_ready().await;
    let next = Block::new(TIP, 2, 0);
    rig.nodes[&0].submit_fragments(next.fragments()).await.unwrap();
    rig.all_deliver(&next).await;
    for node in rig.nodes.values() {
        events_until(node, |kind| matches!(kind, Kind::Conflict(c) if !c.proof.is_empty())).await;
        for version in &versions {
            let fetched = node.fetch_block(version.slot, version.id()).await.unwrap();
            assert!(fetched.pieces.concat() == version.bytes);
            assert_eq!(fetched.block.parent_slot, TIP - 501);
        }
    }
}

#[tokio::test]
async fn a_block_older_than_the_window_is_fetched_whole_or_not_at_all() {
    let mut rig = Rig::new(3);
    let (old, mut holed) = (Block::new(600, 5, 0), Block::new(601, 5, 0));
    holed.sets.remove(1);
    rig.preload(2, &[&old, &holed]).await;
    (0..3).for_each(|node| rig.start(node));
    rig.until_ready().await;
    let node = &rig.nodes[&1];
    assert!(node.fetch_block(600, old.id()).await.unwrap().pieces.concat() == old.bytes);
    for (slot, id) in [(601, holed.id()), (600, old.sets[2].root), (601, old.id()), (600, [0; 32])]
    {
        assert!(matches!(node.fetch_block(slot, id).await, Err(Refusal::NotFound(_))));
    }
    assert_eq!(node.status().recoveries, 0, "the event stream is untouched");
}

#[tokio::test]
async fn only_missing_positions_are_sent_and_a_hopeless_block_costs_no_request() {
    let mut rig = Rig::new(2);
    // An older slot would come as whole sets if the peer took over 2 s to start.
    let (block, hopeless) = (Block::new(TIP - 4, 1, 0), Block::new(TIP - 5, 1, 0));
    rig.preload(0, &[&block]).await;
    rig.start(1);
    let socket = rig.socket();
    for fragment in block.fragments()[5..32].iter().chain(&hopeless.fragments()[40..50]) {
        socket.send_to(fragment, rig.peers[1].address).unwrap();
    }
    until("a few tries have failed", || rig.counts(1).silent_partners >= 2).await;
    rig.start(0);
    rig.until_ready().await;
    rig.all_deliver(&block).await;
    let polls = rig.counts(1).polls;
    until("it has polled again", || rig.counts(1).polls >= polls + 4).await;
    let counts = rig.counts(1);
    assert_eq!((counts.repair_requests_sent, counts.repair_fragments_received), (1, 5));
    assert!(counts.stall_polls <= 2 * u64::from(POLLS_PER_SLOT));
}

#[tokio::test]
async fn a_reload_mends_an_address_and_a_bad_list_changes_nothing() {
    let mut rig = Rig::new(3);
    // Each has a wrong address for the other, or one greeting would mend both lists.
    let wrong = rig.peers.pop().unwrap().address;
    for node in 0..2 {
        let real = std::mem::replace(&mut rig.peers[1 - node].address, wrong);
        rig.write_list();
        rig.start(node);
        rig.peers[1 - node].address = real;
    }
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert!(rig.nodes.values().all(|node| node.readiness().is_err()));
    rig.write_list();
    assert_eq!(rig.nodes[&0].reload().unwrap().peers, 1);
    rig.until_ready().await;

    rig.peers.remove(0);
    rig.write_list();
    let error = rig.nodes[&0].reload().unwrap_err().to_string();
    assert!(error.contains("peers: has no line for this node"), "{error}");
    assert!(error.contains("check `identity`"), "{error}");
    let block = Block::new(TIP, 1, 0);
    rig.nodes[&0].submit_fragments(block.fragments()).await.unwrap();
    rig.all_deliver(&block).await;
    until("it used the tree", || rig.counts(0).relay_packets == 64).await;
}
