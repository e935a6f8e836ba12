//! Dead and withholding relays, and who may name a substitute for them.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use keelway_fragment::Fragment;
use keelway_peers::{FragmentId, PeerList};
use keelway_relay::{ECHO_WAIT, Probe};

use crate::rig::{Block, CHAIN, PATIENCE, Rig, TIP, key, until};

fn probes(rig: &Rig, node: usize) -> u64 {
    rig.nodes[&node].status().outcomes.get("probe").copied().unwrap_or(0)
}

#[tokio::test]
async fn a_block_needs_no_repair_when_most_relays_are_dead() {
    let mut rig = Rig::new(8);
    (0..3).for_each(|node| rig.start(node));
    rig.until_ready().await;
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
        !is_alive(tree.first_hop(id).unwrap()) && tree.substitutes(id).any(is_alive)
    };
    let expected = (0..64).filter(is_substituted).count() as u64;
    let substituted = || rig.nodes[&0].status().relay.unwrap().substituted;
    until("every substitute is counted", || substituted() >= expected).await;
}

#[tokio::test]
async fn only_the_leaders_permit_for_that_position_and_node_makes_a_substitute() {
    let mut rig = Rig::new(8);
    let watcher = UdpSocket::bind(rig.peers[2].address).unwrap();
    watcher.set_read_timeout(Some(PATIENCE)).unwrap();
    rig.start(1);
    let list = PeerList::new(rig.peers.clone()).unwrap();
    let (tree, me) = (list.tree(TIP), list.index_of(&key(1).public()).unwrap());
    let id = |position| FragmentId { slot: TIP, set_index: 0, position };
    let of_others = || (0..64).filter(|&position| tree.first_hop(id(position)) != Some(me));
    let (offered, not_offered): (Vec<_>, Vec<_>) =
        of_others().partition(|&position| tree.substitutes(id(position)).any(|it| it == me));
    let permit = |signer: usize, position: u8, node: usize| {
        let run = id(position).run().to_le_bytes();
        let (prefix, node) = (b"keelway substitute relay\0", key(node).public().0);
        key(signer).sign(&[&prefix[..], &TIP.to_le_bytes(), &run, &[position], &node].concat())
    };
    let fragments = Block::new(TIP, 1, 0).fragments();
    for (position, permit) in [
        (offered[0], permit(3, offered[0], 1)),
        (offered[1], permit(0, offered[0], 1)),
        (offered[2], permit(0, offered[2], 3)),
        (not_offered[0], permit(0, not_offered[0], 1)),
        (offered[3], permit(0, offered[3], 1)),
    ] {
        let datagram = [&fragments[usize::from(position)][..], &permit].concat();
        rig.socket().send_to(&datagram, rig.peers[1].address).unwrap();
    }
    let mut buffer = [0; 1500];
    let length = watcher.recv(&mut buffer).unwrap();
    assert_eq!(buffer[..length], fragments[usize::from(offered[3])]);
    until("it is counted", || rig.counts(1).relay_packets >= 7).await;
    assert_eq!(rig.counts(1).relay_packets, 7);
}

/// Node 0 submits a set to 79 members that answer probes. Returns the positions that it sent, in order.
async fn sent_by_leader(echo: fn(&[u8]) -> Option<Vec<u8>>) -> Vec<u8> {
    let mut rig = Rig::new(80);
    let bind =
        |node: usize| (key(node).public(), UdpSocket::bind(rig.peers[node].address).unwrap());
    let members: Vec<_> = (1..80).map(bind).collect();
    members.iter().for_each(|(_, socket)| socket.set_nonblocking(true).unwrap());
    rig.start(0);
    rig.nodes[&0].submit_fragments(Block::new(TIP, 1, 0).fragments()).await.unwrap();
    let (mut sent, mut buffer, started) = (Vec::new(), [0; 1500], Instant::now());
    while started.elapsed() < ECHO_WAIT * 5 {
        for (identity, socket) in &members {
            while let Ok(length) = socket.recv(&mut buffer) {
                let datagram = &buffer[..length];
                let reply = match Fragment::parse(datagram, CHAIN) {
                    Ok(fragment) => {
                        sent.push(fragment.position());
                        echo(fragment.bytes())
                    }
                    Err(_) => Probe::parse(datagram).unwrap().answer(identity).map(Probe::to_bytes),
                };
                reply.map(|reply| socket.send_to(&reply, rig.peers[0].address).unwrap());
            }
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    sent
}

#[tokio::test]
async fn the_leader_sends_a_set_again_only_if_its_relays_withhold_it() {
    let (withheld, relayed) =
        (sent_by_leader(|_| None).await, sent_by_leader(|it| Some(it.to_vec())).await);
    assert_eq!(relayed.len(), 64);
    assert_eq!(withheld[64..].iter().collect::<BTreeSet<_>>().len(), 20);
}

#[tokio::test]
async fn a_forged_echo_does_not_hide_a_lost_set() {
    let sent =
        sent_by_leader(|real| Some([&real[..200], &[!real[200]], &real[201..]].concat())).await;
    assert_eq!(sent[64..].iter().collect::<BTreeSet<_>>().len(), 20);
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
