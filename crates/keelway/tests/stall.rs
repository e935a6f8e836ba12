//! A node that gets no CPU for a while, as on cores that it shares.

mod support;

use std::net::UdpSocket;

use keelway_testnet::traffic::{Forger, Seed, SetIndices};
use rustix::process::Signal;
use serde_json::Value;
use support::set_up::{set_up, start, statuses_when_ready};

/// What the kernel charges a socket for one fragment.
const BUFFER_BYTES_PER_PACKET: u64 = 2304;

#[test]
fn a_stall_that_the_sockets_ride_out_costs_no_packet() {
    let folder = set_up(50_000);
    let node = start(&folder, &["--owners=12"]);
    let mut statuses = statuses_when_ready(&folder);
    let status = statuses.next().unwrap();
    let number = |value: &Value| value.as_u64().unwrap();
    let (tip, listen) = (number(&status["window"]["tip"]), status["listen"].as_str().unwrap());
    let settings = keelway_node::Settings { owners: Some(12), ..Default::default() };
    let buffers = keelway_node::Footprint::of(&settings).unwrap().socket_buffer_bytes;
    let backlog = buffers / BUFFER_BYTES_PER_PACKET / 2;

    node.signal(Signal::STOP);
    let (socket, mut packet) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Vec::new());
    let mut senders = [tip..=tip + 10, tip + 5000..=tip + 6000]
        .map(|slots| (Forger::new(Seed(1), 0, 0, 1), slots));
    for sent in 0..backlog {
        // As at full load, one packet in six needs a check. The others are settled by their header.
        let (forger, slots) = &mut senders[usize::from(sent % 6 != 0)];
        let key = forger.fresh_key(slots.clone(), SetIndices::Unused);
        forger.bogus(key, &mut packet);
        socket.send_to(&packet, listen).unwrap();
    }
    node.signal(Signal::CONT);

    // Each call of `status` adds a malformed packet, to probe the port.
    let counted = |status: &Value| {
        let outcomes = status["outcomes"].as_object().unwrap().iter();
        outcomes
            .filter(|(name, _)| *name != "malformed")
            .map(|(_, count)| number(count))
            .sum::<u64>()
    };
    let outcomes = &statuses.find(|status| counted(status) >= backlog).unwrap()["outcomes"];
    assert_eq!(number(&outcomes["bad_signature"]), backlog.div_ceil(6), "{outcomes}");
}
