//! Datagrams of every length, on each path that keeps a packet for later.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{PARITY_BYTES, Shape};
use keelway_intake::{Load, Origin, Outcome, Packet};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::rig::*;

/// Well past a fragment, a permit and two tickets.
const LONGEST_BYTES: usize = PARITY_BYTES + 100;

fn origins() -> [Origin; 4] {
    let source = SocketAddr::from(([127, 0, 0, 1], 9));
    [Origin::Network(source), Origin::Ticketed(source, 1), Origin::Repair, Origin::Host]
}

/// Workers that are behind, as they put off small sets and unearned checks.
fn pressed_rig(set_bytes: usize) -> Rig {
    let mut setup = Setup { relay: Some(Arc::new(|_, _| false)), ..Setup::default() };
    setup.memory.set_bytes = set_bytes;
    let rig = Rig::with(setup);
    for ms in [20, 150] {
        rig.pipeline.shared.owner().note_sockets(0.5, Duration::from_millis(ms));
    }
    rig
}

fn feed(rig: &mut Rig, packets: &[Vec<u8>], origin: Origin, load: Load) {
    for batch in packets.chunks(64) {
        let batch = Vec::from_iter(batch.iter().map(|it| Packet { origin, ..from_network(it) }));
        rig.pipeline.ingest(&batch, rig.now, load);
        rig.commit();
    }
}

fn resized(packets: &[Vec<u8>], len: impl Fn(usize) -> usize) -> Vec<Vec<u8>> {
    let mut packets = packets.to_vec();
    packets.iter_mut().for_each(|it| it.resize(len(it.len()), 0xA5));
    packets
}

#[test]
fn no_trailer_changes_the_verdict_of_a_packet_that_has_to_wait() {
    let sets = block(20, &[Shape { k: 1, m: 1 }; 400]);
    let parity = Vec::from_iter(sets.iter().map(|set| set.parity()[0].clone()));
    let (mut unverified, mut aside) = (0, 0);
    for trailer in 0..=LONGEST_BYTES - PARITY_BYTES {
        let mut rig = pressed_rig(64 << 20);
        // The first ones show what the slot costs.
        let (first, rest) = parity.split_at(300);
        for (packets, load) in [(first, Load::Normal), (rest, Load::Busy)] {
            feed(&mut rig, &resized(packets, |len| len + trailer), origins()[0], load);
        }
        aside += rig.pipeline.shared.owner().packets_aside();
        rig.send(&[]);
        rig.assert_delivered(&sets);

        let mut rig = Rig::new();
        feed(&mut rig, &resized(&parity[..64], |len| len + trailer), origins()[0], Load::Busy);
        unverified += rig.pipeline.shared.unverified();
        rig.send(&[]);
        assert_eq!(rig.pipeline.counters()[Outcome::Accepted], 64, "{trailer} more bytes");
    }
    assert!(unverified > 0 && aside > 0, "{unverified} waited for a check, {aside} were aside");
}

#[test]
fn every_length_from_every_origin_is_counted_once_while_memory_is_full() {
    let (honest, mut rng) = (block(9, &[EVEN; 2]), rng(1));
    let unfinished = block(20, &[SMALL; LONGEST_BYTES + 1]);
    let mut packets = Vec::new();
    for (len, set) in unfinished.iter().enumerate() {
        let real = [set.data()[0].clone(), set.parity()[0].clone()];
        // Few lengths hold a fragment, so those get more of the sets.
        let long = PARITY_BYTES + len % (LONGEST_BYTES + 1 - PARITY_BYTES);
        for mut packet in [resized(&real, |_| len), resized(&real, |_| long)].concat() {
            packets.push(packet.clone());
            packet.iter_mut().skip(32).take(28).for_each(|byte| *byte = rng.random());
            packets.push(packet);
        }
    }
    packets.extend(resized(&everything(&unfinished[..8]), |_| usize::from(u16::MAX)));
    for origin in origins() {
        for load in [Load::Normal, Load::Busy, Load::Saturated] {
            let mut rig = pressed_rig(1 << 20);
            packets.shuffle(&mut rng);
            feed(&mut rig, &packets, origin, load);
            rig.send(&everything(&honest));
            rig.assert_delivered(&honest);
            rig.pipeline.shut_down(rig.now);
            let sent = packets.len() + everything(&honest).len();
            assert_eq!(rig.pipeline.counters().packets(), sent as u64, "{origin:?}, {load:?}");
        }
    }
}
