//! Dead and withholding relays, and who may name a substitute for them.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use keelway_fragment::Fragment;
use keelway_peers::{FragmentId, PeerList};
use keelway_relay::{ECHO_WAIT, Probe};

use crate::rig::{Block, CHAIN, Rig, TIP, key, until};

fn probes(rig: &Rig, node: usize) -> u64 {
    rig.nodes[&node].status().outcomes.get("probe").copied().unwrap_or(0)
}

#[tokio::test]
async fn a_block_needs_no_repair_when_most_relays_are_dead() {
    let mut rig = Rig::new(8);
    rig.start_cold(3).await;
    until("the leader has probed for a second", || probes(&rig, 1) >= 10).await;
    let block = Block::new(TIP, 1, 0);
    rig.nodes[&0].submit_fragments(block.fragments()).await.unwrap();
    rig.all_deliver(&block).await;
    // The live three are the relays of only 24 positions.
    until("substitutes have relayed", || rig.total(|counts| counts.relay_packets) > 50 * 7).await;
    // A dead relay may only be slow, so each of these can be relayed twice. All must be counted.
    let list = PeerList::new(rig.peers.clone()).unwrap();
    let is_alive = |peer| rig.nodes.keys().any(|&it| key(it).public() == list.peer(peer).identity);
    let is_substituted = |&position: &u8| {
        let (tree, id) = (list.tree(TIP), FragmentId { slot: TIP, set_index: 0, position });
        !is_alive(tree.first_hop(id).unwrap()) && tree.candidates(id).take(4).any(is_alive)
    };
    let expected = (0..64).filter(is_substituted).count() as u64;
    let substituted = || rig.nodes[&0].status().relay.unwrap().substituted;
    until("every substitute is counted", || substituted() >= expected).await;
}

#[tokio::test]
async fn the_leader_repeats_a_set_that_its_link_dropped_to_the_same_relay() {
    let mut rig = Rig::new(2);
    let relay = UdpSocket::bind(rig.peers[1].address).unwrap();
    relay.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
    rig.start(0);
    // On a busy machine, a block's echoes can take so long that the leader has stopped waiting.
    for slot in TIP..TIP + 16 {
        rig.nodes[&0].submit_fragments(Block::new(slot, 2, 0).fragments()).await.unwrap();
        let (mut lost, mut buffer, started) = (BTreeSet::new(), [0; 1500], Instant::now());
        while started.elapsed() < ECHO_WAIT * 2 {
            let Ok(length) = relay.recv(&mut buffer) else { continue };
            let Ok(fragment) = Fragment::parse(&buffer[..length], CHAIN) else {
                let answer = Probe::parse(&buffer[..length]).unwrap().answer(&key(1).public());
                relay.send_to(&answer.unwrap().to_bytes(), rig.peers[0].address).unwrap();
                continue;
            };
            if fragment.key().index > 0 {
                relay.send_to(fragment.bytes(), rig.peers[0].address).unwrap();
            } else if !lost.insert((fragment.key(), fragment.position())) {
                return;
            }
        }
    }
    panic!("no lost set was sent again");
}

/// Node 3 is only a socket, which answers probes and passes nothing on.
#[tokio::test]
async fn a_relay_that_answers_probes_and_withholds_is_replaced() {
    let mut rig = Rig::new(4);
    let withholder = UdpSocket::bind(rig.peers[3].address).unwrap();
    withholder.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
    (0..3).for_each(|node| rig.start(node));
    let (is_done, leader) = (Arc::new(AtomicBool::new(false)), rig.peers[0].address);
    let is_answering = is_done.clone();
    let answering = std::thread::spawn(move || {
        let mut buffer = [0; 1500];
        while !is_answering.load(Relaxed) {
            let probe =
                withholder.recv(&mut buffer).ok().and_then(|it| Probe::parse(&buffer[..it]));
            if let Some(answer) = probe.and_then(|it| it.answer(&key(3).public())) {
                withholder.send_to(&answer.to_bytes(), leader).unwrap();
            }
        }
    });
    rig.until_ready().await;
    for slot in TIP..TIP + 16 {
        let block = Block::new(slot, 1, 0);
        rig.nodes[&0].submit_fragments(block.fragments()).await.unwrap();
        rig.all_deliver(&block).await;
        if rig.nodes[&0].status().relay.unwrap().substituted > 0 {
            is_done.store(true, Relaxed);
            return answering.join().unwrap();
        }
        // The passing of an echo's deadline is what is tested.
        tokio::time::sleep(ECHO_WAIT).await;
    }
    panic!("the withholder was never replaced");
}
