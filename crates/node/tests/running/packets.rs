//! From the socket to a subscriber.

use std::net::UdpSocket;
use std::sync::Barrier;

use keelway_node::proto::Kind;

use crate::rig::{Rig, TIP, counted, delivered, events_until, is_block, wait_for};

#[tokio::test]
async fn a_set_sent_from_16_threads_to_16_owners_is_recovered_once() {
    const SETS: usize = 100;
    let rig = Rig::new(16);
    let (node, block, together) = (rig.start(), rig.block(TIP, SETS), Barrier::new(16));
    std::thread::scope(|threads| {
        for thread in 0..16 {
            let (node, block, together) = (&node, &block, &together);
            threads.spawn(move || {
                let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
                for (done, set) in block.sets.iter().enumerate() {
                    together.wait();
                    for fragment in set.fragments.iter().skip(thread).step_by(16) {
                        socket.send_to(fragment, node.local_addr()).unwrap();
                    }
                    wait_for(node, |status| counted(status) >= 64 * (done as u64 + 1));
                }
            });
        }
    });
    let status = node.status();
    assert_eq!((status.recoveries, counted(&status)), (SETS as u64, 64 * SETS as u64));
    assert!(delivered(&events_until(&node, is_block(TIP)).await, TIP) == block.bytes);
}

#[tokio::test]
async fn a_segmented_batch_of_mixed_sets_is_taken_whole() {
    let rig = Rig::new(16);
    let (node, block) = (rig.start(), rig.block(TIP, 32));
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::UdpGsoSegment, &1228).unwrap();
    for train in 0..32 {
        let sets = block.sets.iter().cycle().skip(train).take(32);
        let parity: Vec<_> = sets.map(|set| &set.fragments[32 + train][..]).collect();
        socket.send_to(&parity.concat(), node.local_addr()).unwrap();
        wait_for(&node, |status| counted(status) == 32 * (train as u64 + 1));
    }
    assert!(delivered(&events_until(&node, is_block(TIP)).await, TIP) == block.bytes);
    assert_eq!(node.status().recoveries, 32);
}

#[test]
fn every_packet_is_counted_under_one_outcome() {
    let rig = Rig::new(3);
    let node = rig.start();
    let first_fragment = |slot| rig.block(slot, 1).sets.remove(0).fragments.remove(0);
    let honest = first_fragment(TIP);
    let changed = |at: usize| {
        let mut packet = honest.clone();
        packet[at] ^= 1;
        packet
    };
    let cases = [
        (Vec::new(), "malformed"),
        (vec![0; 60_000], "malformed"),
        (changed(0), "bad_signature"),
        ([&honest[..], &[0; 5000]].concat(), "accepted"),
        (honest.clone(), "duplicate"),
        (changed(200), "bad_proof"),
        (changed(77), "wrong_chain_version"),
        (first_fragment(TIP + 11), "unscheduled"),
        (first_fragment(TIP + 17), "too_new"),
        (first_fragment(TIP - 151), "too_old"),
    ];
    let mut expected = node.status().outcomes;
    for (packet, outcome) in cases {
        rig.send(&node, &[packet]);
        *expected.get_mut(outcome).unwrap() += 1;
        assert_eq!(node.status().outcomes, expected);
    }
    let status = node.status();
    assert_eq!(
        (status.other_chain_version, status.outside_window_slot),
        (Some(6), Some(TIP - 151))
    );
    assert!(status.last_packet_unix_ms.is_some());
}

#[tokio::test]
async fn data_without_parity_is_delivered_with_no_further_packet() {
    let rig = Rig::new(4);
    let (node, block) = (rig.start(), rig.block(TIP, 8));
    let data: Vec<_> = block.sets.iter().flat_map(|set| &set.fragments[..32]).collect();
    rig.send(&node, &data);
    assert!(delivered(&events_until(&node, is_block(TIP)).await, TIP) == block.bytes);
}

#[tokio::test]
async fn a_clean_stop_lists_incomplete_sets_and_a_restart_repeats_nothing() {
    let mut rig = Rig::new(4);
    let (node, block) = (rig.start(), rig.block(TIP, 4));
    rig.send(&node, &block.fragments()[..2 * 64 + 5]);
    rig.settings.listen = node.local_addr();
    node.stop().unwrap();

    rig.settings.owners = Some(3);
    let node = rig.start();
    rig.send(&node, &block.fragments());
    let mut events = events_until(&node, is_block(TIP)).await;
    assert!(delivered(&events, TIP) == block.bytes);
    assert_eq!(node.status().recoveries, 2);
    events.retain(|event| !matches!(event, Kind::Range(_) | Kind::Block(_)));
    let [Kind::Drop(drop)] = &events[..] else { panic!("{events:?}") };
    assert_eq!((drop.set, drop.held, &drop.reason[..]), (64, 5, "shutdown"));
}

/// Bursts are long enough to call in the other threads, and too short for anything to be shed.
#[tokio::test]
async fn forgeries_aimed_at_one_set_cost_no_honest_packet() {
    let rig = Rig::new(4);
    let (node, block) = (rig.start(), rig.block(TIP, 1));
    let burst =
        keelway_node::Footprint::of(&rig.settings).unwrap().socket_buffer_bytes / 16 / 2304 / 5;
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let (mut forgery, mut sent) = (block.sets[0].fragments[0].clone(), 0u64);
    for honest in block.sets[0].fragments[16..48].chunks(4) {
        for turn in 0..burst {
            sent += 1;
            forgery[32..40].copy_from_slice(&sent.to_le_bytes());
            socket.send_to(&forgery, node.local_addr()).unwrap();
            if let Some(fragment) = honest.get((burst - 1 - turn) as usize) {
                sent += 1;
                socket.send_to(fragment, node.local_addr()).unwrap();
            }
        }
        wait_for(&node, |status| counted(status) == sent);
    }
    let outcomes = node.status().outcomes;
    assert_eq!((outcomes["accepted"], outcomes["bad_signature"]), (32, sent - 32));
    assert!(delivered(&events_until(&node, is_block(TIP)).await, TIP) == block.bytes);
}

#[test]
fn a_datagram_too_short_for_a_fragment_does_not_pass_for_traffic() {
    let rig = Rig::new(1);
    let node = rig.start();
    rig.send(&node, &[b"keelway status"]);
    assert_eq!(node.status().last_packet_unix_ms, None);
}
