//! Keyed permits, lanes and monitors, on running nodes.

use keelway_peers::{Peer, PeerList};

use crate::rig::{Block, Rig, TIP, key};

/// Has node 0 lead blocks of so many sets until `holds` for the datagrams that the others have sent, and the blocks.
/// Records take a moment to spread, and nothing tells when they have.
async fn lead_until(rig: &Rig, sets: usize, holds: impl Fn(u64, u64) -> bool) {
    let relayed = || rig.total(|it| it.relay_packets) - rig.counts(0).relay_packets;
    for slot in TIP..2 * TIP {
        rig.nodes.values().for_each(|node| _ = node.set_tip(Some(slot)));
        let block = Block::new(slot, sets, 0);
        for set in block.fragments().chunks(64) {
            rig.nodes[&0].submit_fragments(set.to_vec()).await.unwrap();
            // A lane opens by the time since the slot's first set.
            tokio::time::sleep(std::time::Duration::from_millis(400)).await;
        }
        rig.all_deliver(&block).await;
        if holds(relayed(), slot + 1 - TIP) {
            return;
        }
    }
    panic!("no block was relayed as it should be");
}

#[tokio::test]
async fn the_last_set_of_a_slot_also_takes_a_lane_in_each_zone() {
    let mut rig = Rig::new(9);
    rig.peers[0] = Peer::new(key(0).public(), rig.peers[0].address, 0);
    rig.write_list();
    for node in 0..9 {
        rig.settings.zone = Some(if node < 5 { "west" } else { "east" }.parse().unwrap());
        rig.start(node);
    }
    rig.until_ready().await;
    let substituted = || rig.nodes[&0].status().relay.unwrap().substituted;
    lead_until(&rig, 2, |datagrams, blocks| datagrams > (blocks * 2 * 64 + substituted()) * 8)
        .await;
}

/// Bug 740 at its worst: in each relay's own tree, the leader has all the duty.
#[tokio::test]
async fn relays_whose_lists_differ_from_the_leaders_pass_on_what_it_names() {
    let mut rig = Rig::new(5);
    let list_with = |rig: &mut Rig, stakes: [u64; 5]| {
        for (peer, stake) in rig.peers.iter_mut().zip(stakes) {
            *peer = Peer::new(peer.identity, peer.address, stake);
        }
        rig.write_list();
    };
    list_with(&mut rig, [0, 1, 1, 1, 1]);
    rig.start(0);
    list_with(&mut rig, [1, 0, 0, 0, 0]);
    (1..5).for_each(|node| rig.start(node));
    rig.until_ready().await;
    lead_until(&rig, 1, |datagrams, _| datagrams >= 32 * 4).await;
}

/// Four of 16 members list only the leader and themselves, so they send to nobody else.
#[tokio::test]
async fn a_relay_that_sends_only_to_the_leader_gets_an_understudy() {
    let mut rig = Rig::new(16);
    rig.settings.owners = Some(1);
    (0..12).for_each(|node| rig.start(node));
    for node in 12..16 {
        let list = PeerList::new(vec![rig.peers[0].clone(), rig.peers[node].clone()]).unwrap();
        list.write_file(&rig.folder.path().join("peers")).unwrap();
        rig.start(node);
    }
    rig.until_ready().await;
    // They relay 16 positions of each set.
    let substituted = || rig.nodes[&0].status().relay.unwrap().substituted;
    lead_until(&rig, 1, |_, blocks| blocks >= 6 && substituted() >= 8 * blocks).await;
}
