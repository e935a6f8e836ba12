//! The relay on real sockets. Tests of faults run in a network namespace of their own.

use std::collections::BTreeSet;
use std::io::{Write, stderr};
use std::net::{SocketAddr, UdpSocket};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_fragment::{
    BlockEncoder, BlockPlan, DATA_BYTES, Fragment, PARITY_BYTES, SetKey, Shape,
};
use keelway_intake::{Origin, Packet, Permit, RelaySource, Relayed};
use keelway_peers::{Counter, Counters, FragmentId, Peer, PeerList, Upload};
use keelway_relay::{
    ECHO_WAIT, Hop, Liveness, MonitorMessage, PermitKeys, Probe, Relay, Routes, Slots,
};
use keelway_signature::{Keypair, PublicKey};

const TIP: u64 = 100;

fn key(node: u8) -> Keypair {
    Keypair::from_seed([node; 32])
}

/// Node 0 leads every slot.
#[derive(Clone)]
struct Chain {
    is_catching_up: bool,
}

impl Slots for Chain {
    fn tip(&self) -> u64 {
        TIP
    }

    fn leader(&self, _: u64) -> Option<PublicKey> {
        Some(key(0).public())
    }

    fn is_catching_up(&self) -> bool {
        self.is_catching_up
    }
}

fn start(routes: Routes) -> (Relay, Arc<Counters>) {
    start_at([0; 4], routes, Chain { is_catching_up: false })
}

fn start_at(listen: [u8; 4], routes: Routes, chain: Chain) -> (Relay, Arc<Counters>) {
    let counters = Arc::<Counters>::default();
    (Relay::start(routes, 2, listen.into(), chain, counters.clone()).unwrap(), counters)
}

/// The routes of `node` among two equal members, of which the other is at `other`.
fn one_of_two(node: u8, other: SocketAddr) -> Routes {
    let peers = [(node, on_link(1)), (1 - node, other)];
    let peers = peers.map(|(node, at)| Peer::new(key(node).public(), at, 1));
    let list = Arc::new(PeerList::new(peers.into()).unwrap());
    Routes::new(Some((list, key(node).public())), Vec::new())
}

fn forwarding(to: &[SocketAddr]) -> (Relay, Arc<Counters>) {
    start(Routes::new(None, to.to_vec()))
}

/// The fragments of a 32:32 set, each filled with its position.
fn set(slot: u64, index: u32) -> Vec<Relayed> {
    let signer = key(0).public();
    let fragment = |position| Relayed {
        signer,
        key: SetKey { slot, index },
        position,
        bytes: vec![position; if position < 32 { DATA_BYTES } else { PARITY_BYTES }].into(),
        source: RelaySource::Recovered { repaired: false },
        permit: None,
        packets: 1,
    };
    (0..64).map(fragment).collect()
}

fn listener(address: &str) -> (UdpSocket, SocketAddr) {
    let socket = UdpSocket::bind(address).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

fn receive(socket: &UdpSocket) -> Vec<u8> {
    let mut buffer = [0; 2048];
    let length = socket.recv(&mut buffer).expect("a datagram");
    buffer[..length].to_vec()
}

fn wait_until(what: &str, mut is_done: impl FnMut() -> bool) {
    let since = Instant::now();
    while !is_done() {
        assert!(since.elapsed() < Duration::from_secs(60), "{what}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Passes sets on, and checks that each reaches `socket` whole before the next starts.
fn expect_sets(relay: &Relay, socket: &UdpSocket, sets: u32) {
    for index in 0..sets {
        relay.pass_on(&mut set(TIP, index));
        let mut received: Vec<_> = (0..64).map(|_| receive(socket)).collect();
        received.sort();
        assert!(received.iter().zip(set(TIP, index)).all(|(got, sent)| got[..] == sent.bytes[..]));
    }
}

/// Runs the calling test again in a new namespace, after `set_up`. Returns whether this is that
/// run. The link `out` leads to 10.9.0.0/24, where nobody lives.
fn is_in_namespace(set_up: &str) -> bool {
    const INSIDE: &str = "KEELWAY_TEST_NAMESPACE";
    if std::env::var_os(INSIDE).is_some() {
        return true;
    }
    let script = format!(
        "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up; ip link add out type veth peer name far
        ip address add 10.9.0.1/24 dev out; ip link set out up; ip link set far up; {set_up}"
    );
    let shell = |script: &str| {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "sh", "-ec", script]);
        command
    };
    if !shell(&script).status().is_ok_and(|status| status.success()) {
        // The test harness would hide `eprintln!` from CI.
        _ = writeln!(stderr(), "SKIPPED: this machine can't set up a network namespace");
        return false;
    }
    let name = std::thread::current().name().unwrap().to_owned();
    let mut run = shell(&format!("{script}\nexec \"$0\" --exact {name} --nocapture"));
    let output = run.arg(std::env::current_exe().unwrap()).env(INSIDE, "1").output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.contains("1 passed"), "{said}");
    false
}

fn on_link(host: u8) -> SocketAddr {
    ([10, 9, 0, host], 8002).into()
}

#[test]
fn each_fragment_is_one_datagram_whoever_else_refuses_it() {
    let ((socket, live), (_, closed)) = (listener("127.0.0.1:0"), listener("127.0.0.1:0"));
    let (relay, counters) = forwarding(&[closed, live, closed]);
    expect_sets(&relay, &socket, 20);
    wait_until("all is counted", || counters.get(Counter::RelayPackets) == 3 * 20 * 64);
}

#[test]
fn dead_machines_on_the_link_cost_a_live_peer_nothing() {
    // They stay unresolved for longer than the test would wait for a datagram.
    if is_in_namespace("ip ntable change name arp_cache dev out mcast_probes 60") {
        let (socket, live) = listener("127.0.0.1:0");
        let to: Vec<_> = (10..50).map(on_link).chain([live]).collect();
        expect_sets(&forwarding(&to).0, &socket, 100);
    }
}

#[test]
fn a_route_that_refuses_batches_or_everything_affects_only_its_peer() {
    let routes = "ip route add blackhole 10.9.0.2; ip address add 10.9.1.1 dev lo
        ip route replace local 10.9.1.1 dev lo table local mtu lock 1000";
    if is_in_namespace(routes) {
        let ((socket, live), (narrow_socket, narrow)) =
            (listener("127.0.0.1:0"), listener("10.9.1.1:0"));
        let (relay, counters) = forwarding(&[on_link(2), narrow, live]);
        for _ in 0..5 {
            expect_sets(&relay, &socket, 1);
            (0..64).for_each(|_| _ = receive(&narrow_socket));
        }
        assert_eq!(counters.get(Counter::RelayErrors), 5 * 64);
        assert_eq!(counters.get(Counter::RelayUnsegmented), 5 * 64);
    }
}

#[test]
fn what_a_full_uplink_drops_is_counted() {
    let slow = "ip neighbour add 10.9.0.2 lladdr 02:00:00:00:00:02 dev out
        tc qdisc add dev out root tbf rate 8kbit burst 100k limit 100k";
    if is_in_namespace(slow) {
        let (relay, counters) = forwarding(&[on_link(2)]);
        (0..20).for_each(|index| relay.pass_on(&mut set(TIP, index)));
        let count = |counter| counters.get(counter);
        let lost = || count(Counter::RelayErrors) + count(Counter::RelayDropped);
        wait_until("all is counted", || count(Counter::RelayPackets) + lost() == 20 * 64);
        assert!(lost() > 16 * 64, "{}", lost());
    }
}

#[test]
fn a_slower_uplink_holds_the_relay_back_and_loses_nothing() {
    let slow = "ip neighbour add 10.9.0.2 lladdr 02:00:00:00:00:02 dev out
        tc qdisc add dev out root tbf rate 200mbit burst 100k limit 2m";
    if is_in_namespace(slow) {
        let (relay, counters) = forwarding(&[on_link(2)]);
        (0..100).for_each(|index| relay.pass_on(&mut set(TIP, index)));
        let count = |counter| counters.get(counter);
        let lost = || count(Counter::RelayErrors) + count(Counter::RelayDropped);
        wait_until("all is counted", || count(Counter::RelayPackets) + lost() == 100 * 64);
        assert_eq!(lost(), 0);
    }
}

#[test]
fn a_multicast_group_is_reached_across_routers() {
    use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
    if is_in_namespace("ip route add 239.0.0.0/8 dev out") {
        let (socket, group) = listener("239.1.1.1:0");
        socket.join_multicast_v4(&[239, 1, 1, 1].into(), &[10, 9, 0, 1].into()).unwrap();
        setsockopt(&socket, sockopt::Ipv4RecvTtl, &true).unwrap();
        let (relay, _) = forwarding(&[group]);
        relay.pass_on(&mut set(TIP, 0));
        let (fd, mut control) = (std::os::fd::AsRawFd::as_raw_fd(&socket), vec![0; 64]);
        let message = recvmsg::<()>(fd, &mut [], Some(&mut control), MsgFlags::empty()).unwrap();
        assert_eq!(message.cmsgs().unwrap().next(), Some(ControlMessageOwned::Ipv4Ttl(64)));
    }
}

#[test]
fn a_slot_that_floods_the_queue_takes_no_room_from_the_tip() {
    let (socket, to) = listener("127.0.0.1:0");
    let (relay, counters) = forwarding(&[to]);
    let mut fragments: Vec<_> = (0..400).flat_map(|index| set(TIP - 20, index)).collect();
    fragments.iter_mut().for_each(|fragment| fragment.bytes = vec![0; PARITY_BYTES].into());
    fragments.extend(set(TIP, 0).into_iter().take(32));
    relay.pass_on(&mut fragments);
    assert!((0..32).all(|position| receive(&socket) == [position; DATA_BYTES]));
    assert!(counters.get(Counter::RelayDropped) > 0);
}

#[test]
fn rebuilt_fragments_that_no_packets_paid_for_get_an_eighth_beside_a_larger_honest_slot() {
    let (socket, to) = listener("127.0.0.1:0");
    let (relay, _) = forwarding(&[to]);
    // A round takes 512 fragments, and sends the shortest first.
    let lie = |it| Relayed { bytes: vec![0; DATA_BYTES].into(), packets: 0, ..it };
    let honest = |it| Relayed { bytes: vec![1; PARITY_BYTES].into(), ..it };
    let mut fragments: Vec<_> = (0..4).flat_map(|index| set(TIP + 1, index)).map(lie).collect();
    fragments.extend((0..8).flat_map(|index| set(TIP - 5, index)).map(honest));
    relay.pass_on(&mut fragments);
    let lies =
        std::iter::repeat_with(|| receive(&socket)).take_while(|bytes| bytes[0] == 0).count();
    assert!((63..=65).contains(&lies), "{lies} of the first round");
}

#[test]
fn a_flood_of_probes_gets_few_answers_and_only_at_the_listed_address() {
    let ((leader, address), (_, own)) = (listener("127.0.0.1:0"), listener("127.0.0.1:0"));
    let peers = [(0, address), (1, own)].map(|(node, at)| Peer::new(key(node).public(), at, 1));
    let list = Arc::new(PeerList::new(peers.into()).unwrap());
    let question = Liveness::default().due(&list, &key(0).public(), Duration::ZERO)[0].1.to_bytes();
    let (relay, _) = start(Routes::new(Some((list, key(1).public())), Vec::new()));
    let origin = Origin::Network(own);
    let mut packets = vec![Packet { bytes: &question, origin, received_unix: Duration::ZERO }; 100];
    assert_eq!((relay.inspect(&mut packets, 1), packets.len()), (100, 0));
    leader.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    assert_eq!(std::iter::from_fn(|| leader.recv(&mut [0; 100]).ok()).count(), 8);
}

#[test]
fn a_multicast_group_is_reached_by_its_route_and_not_by_the_link_of_listen() {
    let tunnel = "ip link add tunnel type veth peer name beyond; ip link set tunnel up
        ip link set beyond up; ip address add 10.8.0.1/24 dev tunnel; ip route add 239.0.0.0/8 dev tunnel";
    if is_in_namespace(tunnel) {
        // It gets a copy of only what leaves by the link on which it has joined.
        let ((socket, group), (member, address)) =
            (listener("239.1.1.1:0"), listener("10.8.0.1:0"));
        socket.join_multicast_v4(&[239, 1, 1, 1].into(), &[10, 8, 0, 1].into()).unwrap();
        let routes = Routes::new(None, vec![group, address]);
        let (relay, _) = start_at([10, 9, 0, 1], routes, Chain { is_catching_up: false });
        expect_sets(&relay, &socket, 1);
        assert_eq!(member.recv_from(&mut [0; 8]).unwrap().1.ip(), on_link(1).ip());
    }
}

/// Like fq_codel, `pfifo_head_drop` takes every send, and drops packets that it took earlier.
#[test]
fn what_the_uplinks_queue_drops_after_the_send_is_counted() {
    let links = "ip neighbour add 10.9.0.2 lladdr 02:00:00:00:00:02 dev out
        tc qdisc add dev out root handle 1: htb default 1
        tc class add dev out parent 1: classid 1:1 htb rate 20mbit quantum 1500
        tc qdisc add dev out parent 1:1 pfifo_head_drop limit 2";
    if is_in_namespace(links) {
        let ((_socket, near), mut index) = (listener("127.0.0.1:0"), 0);
        let ((overfull, lossy), (calm, lossless)) =
            (forwarding(&[on_link(2)]), forwarding(&[near]));
        wait_until("the loss shows", || {
            index += 1;
            [&overfull, &calm].iter().for_each(|relay| relay.pass_on(&mut set(TIP, index)));
            lossy.get(Counter::RelayLostInQueue) > lossy.get(Counter::RelayPackets) / 4
        });
        assert_eq!(lossy.get(Counter::RelayErrors), 0);
        assert_eq!(lossless.get(Counter::RelayLostInQueue), 0);
    }
}

/// Bug 11054.
#[test]
fn a_fragment_whose_signer_no_longer_leads_its_slot_is_not_sent() {
    let (socket, address) = listener("127.0.0.1:0");
    let (relay, _) = forwarding(&[address]);
    let bytes = vec![u8::MAX; DATA_BYTES];
    let strangers = |it| Relayed { signer: key(9).public(), bytes: bytes.clone().into(), ..it };
    relay.pass_on(&mut set(TIP, 0).into_iter().map(strangers).collect());
    expect_sets(&relay, &socket, 2);
}

#[test]
fn a_node_that_is_catching_up_passes_on_only_what_came_down_the_tree() {
    let (socket, other) = listener("127.0.0.1:0");
    let (relay, _) = start_at([0; 4], one_of_two(1, other), Chain { is_catching_up: true });
    let source = RelaySource::Arrived(Origin::Repair);
    let fetched = |it| Relayed { source, bytes: vec![u8::MAX; DATA_BYTES].into(), ..it };
    let mut fragments: Vec<_> = set(TIP, 0).into_iter().map(fetched).chain(set(TIP, 32)).collect();
    relay.pass_on(&mut fragments);
    assert!((0..32).all(|_| receive(&socket)[0] < 64));
}

/// In so large a cluster the leader hands its own duty to substitutes, if it can give them permits.
#[test]
fn a_leader_keeps_its_duty_while_it_lacks_its_peers_records() {
    let members = Vec::from_iter((0..80).map(|_| listener("127.0.0.1:0")));
    let peer = |(node, (_, at)): (u8, &(_, _))| {
        Peer::new(key(node).public(), *at, if node == 0 { 10 } else { 1 })
    };
    let list = Arc::new(PeerList::new((0..).zip(&members).map(peer).collect()).unwrap());
    let routes = Routes::new(Some((list.clone(), key(0).public())), Vec::new());
    let (relay, counters) = start(routes.probing());
    relay.lead(TIP);
    relay.pass_on(&mut set(TIP, 0));
    let is_own = |&position: &u8| {
        let id = keelway_peers::FragmentId { slot: TIP, set_index: 0, position };
        list.tree(TIP).first_hop(id) == list.index_of(&key(0).public())
    };
    let own = &set(TIP, 0)[usize::from((0..64).find(is_own).unwrap())];
    for (socket, _) in &members[1..] {
        wait_until("it comes from the leader", || receive(socket).starts_with(&own.bytes));
    }
    assert_eq!(counters.get(Counter::RelaySubstituted), 0);
}

struct OneKey;

impl PermitKeys for OneKey {
    fn outgoing(&self, _: &PublicKey) -> Option<[u8; 16]> {
        Some([1; 16])
    }

    fn incoming(&self, _: &PublicKey) -> Option<[u8; 16]> {
        Some([1; 16])
    }
}

/// Node 0 leads a set among 79 members that answer probes, and as monitors report all of it.
/// Returns the positions that it sent, in order.
fn sent_by_leader(echo: fn(&[u8]) -> Option<Vec<u8>>) -> Vec<u8> {
    let members = Vec::from_iter((0..80).map(|_| listener("127.0.0.1:0")));
    members.iter().for_each(|(socket, _)| socket.set_nonblocking(true).unwrap());
    let peer = |(node, (_, at)): (u8, &(_, _))| Peer::new(key(node).public(), *at, 1);
    let list = Arc::new(PeerList::new((0..).zip(&members).map(peer).collect()).unwrap());
    let routes = Routes::new(Some((list, key(0).public())), Vec::new()).probing();
    let (relay, _) = start(routes.with_permit_keys(Arc::new(OneKey)));
    let plan = BlockPlan { chain_version: 1, slot: TIP, parent_offset: 1, parent_id: [0; 32] };
    let sets = BlockEncoder::new(plan).finish(&key(0), Shape::STANDARD, &[0; 100]).next();
    let real = set(TIP, 0).into_iter().zip(sets.unwrap().fragments);
    relay.lead(TIP);
    relay.pass_on(
        &mut real.map(|(it, real)| Relayed { bytes: real.to_vec().into(), ..it }).collect(),
    );
    let (mut sent, mut buffer, started) = (Vec::new(), [0; 1500], Instant::now());
    while started.elapsed() < ECHO_WAIT * 5 {
        for (node, (socket, address)) in (0..).zip(&members) {
            while let Ok(length) = socket.recv(&mut buffer) {
                let reply = match Fragment::parse(&buffer[..length], 1) {
                    Ok(fragment) => {
                        sent.push(fragment.position());
                        echo(fragment.bytes())
                    }
                    Err(_) if let Some(mut request) = MonitorMessage::parse(&buffer[..length]) => {
                        request.sets = vec![(0, (0..64).collect())];
                        let text = [b"keelway=", &request.seal(&[1; 16])[8..]].concat();
                        MonitorMessage::parse(&text).map(|report| report.seal(&[1; 16]))
                    }
                    Err(_) => Probe::parse(&buffer[..length])
                        .and_then(|it| it.answer(&key(node).public()))
                        .map(Probe::to_bytes),
                };
                let (origin, received_unix) = (Origin::Network(*address), Duration::ZERO);
                let packets = reply.iter().map(|bytes| Packet { bytes, origin, received_unix });
                relay.inspect(&mut packets.collect(), 1);
            }
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    sent
}

#[test]
fn the_leader_sends_a_set_again_only_if_its_relays_withhold_it() {
    let (withheld, relayed) = (sent_by_leader(|_| None), sent_by_leader(|it| Some(it.to_vec())));
    assert_eq!(relayed.len(), 64);
    assert_eq!(withheld[64..].iter().collect::<BTreeSet<_>>().len(), 20);
}

#[test]
fn a_forged_echo_does_not_hide_a_lost_set() {
    let sent = sent_by_leader(|real| Some([&real[..200], &[!real[200]], &real[201..]].concat()));
    assert_eq!(sent[64..].iter().collect::<BTreeSet<_>>().len(), 20);
}

#[test]
fn a_monitor_reports_only_ticketed_fragments_of_a_near_slot_whose_leader_has_monitored_it() {
    let (leader, address) = listener("127.0.0.1:0");
    let (relay, _) = start(one_of_two(1, address).with_permit_keys(Arc::new(OneKey)));
    let mut datagrams = Vec::new();
    for (slot, permit_key) in [(TIP - 20, [1; 16]), (TIP - 1, [2; 16]), (TIP, [1; 16])] {
        let plan = BlockPlan { chain_version: 1, slot, parent_offset: 1, parent_id: [0; 32] };
        let mut sets =
            BlockEncoder::new(plan).finish(&key(0), Shape::STANDARD, &[0; 100]).collect::<Vec<_>>();
        let (fragments, ticketed) = (sets.remove(0).fragments, Origin::Ticketed(address, 0));
        datagrams.push((MonitorMessage::request(slot, 3).seal(&permit_key), ticketed));
        datagrams.push((fragments[5].to_vec(), ticketed));
        datagrams.push((fragments[6].to_vec(), Origin::Network(address)));
    }
    let received_unix = Duration::ZERO;
    let packets =
        datagrams.iter().map(|&(ref bytes, origin)| Packet { bytes, origin, received_unix });
    assert_eq!(relay.inspect(&mut packets.collect(), 1), 3);
    let report = MonitorMessage::parse(&receive(&leader)).unwrap();
    assert_eq!((report.slot, report.seat), (TIP, 3));
    assert_eq!(report.sets, [(0, [5].into_iter().collect())]);
    // Otherwise it would lack all that comes after a set's k-th fragment.
    let sees_duplicates =
        [TIP - 1, TIP].map(|slot| relay.watched_sets()(SetKey { slot, index: 0 }));
    assert_eq!(sees_duplicates, [false, true]);
}

#[test]
fn under_a_leader_that_steers_a_relay_keeps_what_it_has_only_from_others() {
    let (member, address) = listener("127.0.0.1:0");
    let peer = |node| Peer {
        upload: Upload::from_mbit(100_000),
        ..Peer::new(key(node).public(), address, if node == 1 { 100 } else { 1 })
    };
    let elsewhere = |node| Peer { address: ([127, 0, 0, node], 9).into(), ..peer(node) };
    let peers = [peer(0)].into_iter().chain((1..80).map(elsewhere));
    let list = Arc::new(PeerList::new(peers.collect()).unwrap());
    let routes =
        Routes::new(Some((list, key(1).public())), vec![]).with_permit_keys(Arc::new(OneKey));
    let (rebuilt, ticketed) =
        (|repaired| RelaySource::Recovered { repaired }, Origin::Ticketed(address, 0));
    let ways = [
        (rebuilt(false), None),
        (RelaySource::Arrived(ticketed), None),
        (rebuilt(true), None),
        (RelaySource::Arrived(ticketed), Some(Permit([0; 8]))),
        (RelaySource::Arrived(Origin::Network(address)), None),
    ];
    for (old, kept) in [(BTreeSet::new(), 2), (BTreeSet::from([key(0).public()]), 0)] {
        let (relay, _) = start(routes.clone().with_old_members(old));
        let duty = set(TIP, 0).into_iter().filter(|it| routes.wants(it.key, it.position));
        let came = |(it, &(source, permit))| Relayed { source, permit, ..it };
        let mut fragments = Vec::from_iter(duty.zip(&ways).map(came));
        let expected = BTreeSet::from_iter(fragments[kept..].iter().map(|it| it.position));
        relay.pass_on(&mut fragments);
        assert_eq!(BTreeSet::from_iter((kept..ways.len()).map(|_| receive(&member)[0])), expected);
    }
}

/// Bug 3022.
#[test]
fn a_late_permit_sends_nothing_of_a_slot_that_an_earlier_run_may_have_relayed() {
    let (member, address) = listener("127.0.0.1:0");
    let peers = [(0, address), (1, on_link(1))].map(|(it, at)| Peer::new(key(it).public(), at, 1));
    let list = Arc::new(PeerList::new(peers.into()).unwrap());
    let hop = Hop::Substitute(list.index_of(&key(1).public()).unwrap());
    let routes =
        Routes::new(Some((list, key(1).public())), Vec::new()).with_permit_keys(Arc::new(OneKey));
    let (relay, _) = start(routes.clone());
    relay.resume_after(TIP);
    let permitted = |slot| {
        let plan = BlockPlan { chain_version: 1, slot, parent_offset: 1, parent_id: [0; 32] };
        let sets = BlockEncoder::new(plan).finish(&key(0), Shape::STANDARD, &[0; 100]).next();
        let mut fragments = set(slot, 0).into_iter().zip(sets.unwrap().fragments);
        let found = fragments.find_map(|(it, real)| {
            let id = FragmentId { slot, set_index: 0, position: it.position };
            let permit = routes.permit(hop, id)?;
            let named = Relayed { permit: Some(Permit(permit)), ..it };
            let is_added = routes.duty(&named, |_| Some(key(0).public())).is_added();
            is_added.then(|| [&real.to_vec()[..], &permit].concat())
        });
        found.unwrap()
    };
    let datagrams = [TIP, TIP + 1].map(permitted);
    let (origin, received_unix) = (Origin::Network(address), Duration::ZERO);
    let packets = datagrams.each_ref().map(|bytes| Packet { bytes, origin, received_unix });
    relay.take_late_permits(&packets, &[], 1);
    assert!(datagrams[1].starts_with(&receive(&member)));
}

/// Bug 930.
#[test]
fn a_late_permit_sends_an_authentic_fragment_once_and_only_to_members() {
    let [(member, address), (spare, forward_to)] = [(); 2].map(|()| listener("127.0.0.1:0"));
    let peers = [(0, address), (1, on_link(1))].map(|(it, at)| Peer::new(key(it).public(), at, 1));
    let list = Arc::new(PeerList::new(peers.into()).unwrap());
    let hop = Hop::Substitute(list.index_of(&key(1).public()).unwrap());
    let routes = Routes::new(Some((list, key(1).public())), vec![forward_to])
        .with_permit_keys(Arc::new(OneKey));
    let (relay, _) = start(routes.clone());
    let plan = BlockPlan { chain_version: 1, slot: TIP, parent_offset: 1, parent_id: [0; 32] };
    let sets = BlockEncoder::new(plan).finish(&key(0), Shape::STANDARD, &[0; 100]).next();
    let fragments = set(TIP, 0).into_iter().zip(sets.unwrap().fragments).map(|(it, real)| {
        let permit =
            routes.permit(hop, FragmentId { slot: TIP, set_index: 0, position: it.position });
        let datagram = [&real.to_vec()[..], &permit.unwrap()].concat();
        (Relayed { bytes: real.to_vec().into(), permit: permit.map(Permit), ..it }, datagram)
    });
    let (named, late): (Vec<_>, Vec<_>) =
        fragments.filter(|it| routes.duty(&it.0, |_| Some(key(0).public())).is_added()).unzip();
    let take_late = |datagrams: &[&[u8]]| {
        let (origin, received_unix) = (Origin::Network(address), Duration::ZERO);
        let packets = datagrams.iter().map(|bytes| Packet { bytes, origin, received_unix });
        relay.take_late_permits(&Vec::from_iter(packets), &[], 1);
    };
    let spoiled = [40, 500, late[1].len() - 1].map(|at| {
        let mut datagram = late[1].clone();
        datagram[at] ^= 1;
        datagram
    });
    let junk = [&named[1].bytes[..], &[9; 8]].concat();

    relay.pass_on(&mut vec![named[0].clone()]);
    assert_eq!(receive(&member), named[0].bytes);
    take_late(&[&junk[..]; 2000]);
    take_late(&[&late[0], &spoiled[0], &spoiled[1], &spoiled[2], &late[2], &late[2]]);
    assert_eq!(receive(&member), named[2].bytes);
    relay.pass_on(&mut named[2..4].to_vec());
    assert_eq!(receive(&member), named[3].bytes);
    for at in [0, 2, 3] {
        assert_eq!(receive(&spare), named[at].bytes);
    }
}
