//! Datagrams of any length, on the paths of a live node that keep a packet for later.
#![no_main]

use std::net::SocketAddr;
use std::time::Duration;

use arbitrary::Arbitrary;
use keelway_fuzz::{AnySet, start};
use keelway_intake::{Load, Origin, Packet};
use keelway_log::SimDisk;
use keelway_types::Now;

#[derive(Arbitrary, Debug)]
struct Burst {
    set: AnySet,
    /// What each fragment gains or loses at its end.
    more_bytes: i16,
    /// Copies that each have a forged signature of their own.
    forgeries: u8,
    origin: u8,
    load: u8,
    /// How long the burst has waited in its socket.
    waited_ms: u8,
}

libfuzzer_sys::fuzz_target!(|bursts: Vec<Burst>| {
    let source = SocketAddr::from(([127, 0, 0, 1], 9));
    let origins =
        [Origin::Network(source), Origin::Ticketed(source, 1), Origin::Repair, Origin::Host];
    let loads = [Load::Normal, Load::Busy, Load::Saturated];
    let mut pipeline = start(&SimDisk::new(1), 64 << 20).unwrap();
    let (mut now, mut sent) = (Now::default(), 0);
    for burst in bursts.into_iter().take(24) {
        let mut datagrams = burst.set.sign(&[]).fragments;
        for nth in 0..burst.forgeries {
            let mut forged = datagrams[usize::from(nth) % datagrams.len()].clone();
            forged[32] ^= nth + 1;
            datagrams.push(forged);
        }
        for datagram in &mut datagrams {
            datagram.resize(datagram.len().saturating_add_signed(burst.more_bytes.into()), 0);
        }
        let origin = origins[usize::from(burst.origin) % origins.len()];
        let packets = Vec::from_iter(datagrams.iter().map(|bytes| Packet {
            bytes,
            origin,
            received_unix: now.unix,
        }));
        pipeline.shared.owner().note_sockets(0.5, Duration::from_millis(burst.waited_ms.into()));
        pipeline.ingest(&packets, now, loads[usize::from(burst.load) % loads.len()]);
        pipeline.books.commit(now).unwrap();
        sent += packets.len() as u64;
    }
    while pipeline.run_next_timer(&mut now) {}
    pipeline.shut_down(now);
    assert_eq!(pipeline.counters().packets(), sent);
});
