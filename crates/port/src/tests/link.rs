//! The filter at a link's ingress, on the loopback of a network namespace of the test's own.

use std::os::fd::AsRawFd;
use std::process::Command;

use nix::sched::{CloneFlags, unshare};
use nix::sys::socket::{MsgFlags, sendto};

use super::filter::resized;
use super::*;

/// `None` if the process or the kernel can't. It moves the calling thread to a new namespace.
fn on_link(address: &str) -> Option<Rig> {
    let bring_up = || Command::new("ip").args(["link", "set", "lo", "up"]).status();
    if unshare(CloneFlags::CLONE_NEWNET).is_err() || !bring_up().is_ok_and(|it| it.success()) {
        skip("a network namespace needs root and iproute2");
        return None;
    } else if UdpSocket::bind(address).is_err() {
        skip("this machine has no IPv6");
        return None;
    }
    let mut rig = Rig::on(address, lone(1), true)?;
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    if release.split('.').take(2).map(|it| it.parse().unwrap_or(0)).lt([6, 6]) {
        skip("the filter at a link needs Linux 6.6");
        return None;
    }
    rig.port.filter_link("lo").unwrap();
    rig.port.rules.set_sample_level(63);
    rig.sender = UdpSocket::bind((rig.port.address.ip(), 0)).unwrap();
    rig.sender.connect(rig.port.address).unwrap();
    Some(rig)
}

fn taken_at_sockets(rig: &Rig) -> u64 {
    rig.port.cells.rings.as_ref().unwrap().consumed(Queue::Open)
}

#[test]
fn the_link_judges_the_nodes_datagrams_by_the_rules_and_leaves_batches_to_the_socket() {
    let set = fragments(5);
    for mut rig in ["127.0.0.1:0", "[::1]:0"].into_iter().filter_map(on_link) {
        rig.finish(&set[0]);
        for packet in [&set[0], &set[63], &fragments(6)[0], &message(1, 5)] {
            rig.check(&Vec::from_iter((0..1500).chain([9000]).map(|it| resized(packet, it))));
        }
        rig.send(&message(1, 5));
        assert_eq!(rig.receive(1)[0].origin, Origin::Network(rig.sender.local_addr().unwrap()));
        assert_eq!(taken_at_sockets(&rig), 0);
        rig.send_batch(&vec![message(1, 100); 3]);
        assert_eq!((rig.receive(3).len(), taken_at_sockets(&rig)), (3, 1));
    }
}

#[test]
fn the_link_takes_no_frame_for_another_hardware_address_or_a_vlan() {
    let Some(mut rig) = on_link("127.0.0.1:0") else { return };
    let socket = Socket::new(Domain::PACKET, Type::RAW, None).unwrap();
    let mut interfaces = nix::ifaddrs::getifaddrs().unwrap();
    let loopback = interfaces.find_map(|it| it.address?.as_link_addr().copied()).unwrap();
    let port = rig.port.address.port().to_be_bytes();
    for (fill, hardware, vlan) in [(1, 2, &[][..]), (2, 0, &[0x81, 0, 0, 5]), (3, 0, &[])] {
        let ip = [8, 0, 0x45, 0, 0, 128, 0, 0, 0, 0, 64, 17, 0, 0, 127, 0, 0, 1, 127, 0, 0, 1];
        let udp = [&port[..], &port, &[0, 108, 0, 0], &message(fill, 100)].concat();
        let frame = [&[hardware; 12][..], vlan, &ip, &udp].concat();
        sendto(socket.as_raw_fd(), &frame, &loopback, MsgFlags::empty()).unwrap();
    }
    assert_eq!(Vec::from_iter(rig.receive(1).into_iter().map(|it| it.bytes)), [message(3, 100)]);
}

#[test]
fn the_link_takes_nothing_for_another_address_or_port_and_loses_nothing_to_a_full_ring() {
    let Some(mut rig) = on_link("127.0.0.1:0") else { return };
    for address in [("127.0.0.2", rig.port.address.port()), ("127.0.0.1", 0)] {
        let (other, sender) = (UdpSocket::bind(address).unwrap(), &rig.sender);
        other.set_read_timeout(Some(PATIENCE)).unwrap();
        sender.send_to(&[0; 1228], other.local_addr().unwrap()).unwrap();
        assert_eq!(other.recv(&mut [0; 2000]).unwrap(), 1228);
    }
    let mut sent = 0;
    while rig.port.filter_status().overflows < 20 {
        rig.send(&message(1, 1228));
        sent += 1;
    }
    assert_eq!((rig.receive(sent).len(), rig.port.filtered().packets()), (sent, 0));
}
