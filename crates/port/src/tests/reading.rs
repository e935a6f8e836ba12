//! Every packet is read once, whole, or else counted.

use std::sync::atomic::AtomicUsize;
use std::thread;
use std::time::SystemTime;

use keelway_ring::DATAGRAM_BYTES;

use super::*;

fn on_sockets(groups: usize) -> Rig {
    Rig::on("127.0.0.1:0", lone(groups), false).unwrap()
}

fn queued(socket: &UdpSocket) -> bool {
    sys::queue_state(socket).unwrap().queued_bytes > 0
}

/// A message whose every word is its number.
fn numbered(number: u32) -> Vec<u8> {
    [&b"keel"[..], &number.to_le_bytes().repeat(306)].concat()
}

fn number_of(bytes: &[u8]) -> u32 {
    let number = u32::from_le_bytes(bytes.as_chunks().0[1]);
    assert_eq!(bytes, numbered(number));
    number
}

#[test]
fn short_datagrams_from_one_sender_reach_every_socket() {
    let rig = on_sockets(1);
    (0..200).for_each(|_| rig.send(&[]));
    assert!(rig.port.sockets.iter().all(queued));
}

fn steered() -> Option<Rig> {
    let rig = on_sockets(LEAST_STEERED_GROUPS);
    if rig.port.steering.is_none() {
        skip("this process may not have large socket buffers");
    }
    rig.port.steering.is_some().then_some(rig)
}

#[test]
fn one_signature_goes_to_one_steered_socket_from_any_sender_and_many_reach_all() {
    let Some(Rig { port, .. }) = steered() else { return };
    let send = |first| {
        UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&[first; 64], port.address).unwrap()
    };
    let in_use = || port.sockets.iter().filter(|it| queued(it)).count();
    (0..50).for_each(|_| _ = send(7));
    assert_eq!(in_use(), 1);
    (0..50).for_each(|first| _ = send(first));
    assert_eq!(in_use(), steering::SOCKETS);
}

#[test]
fn a_flood_that_is_aimed_at_one_steered_socket_is_soon_spread_over_all() {
    let Some(mut rig) = steered() else { return };
    let send = |rig: &Rig| (0..100).for_each(|_| rig.send(&message(7, 64)));
    for _ in 0..700 {
        send(&rig);
        rig.receive(100);
    }
    send(&rig);
    assert!(rig.port.sockets.iter().all(queued));
}

#[test]
fn a_socket_whose_reader_has_lost_its_core_is_read_by_another() {
    let Some(mut rig) = steered() else { return };
    rig.send(&message(7, 64));
    let steering = &rig.port.steering.as_ref().unwrap()[0];
    assert!((0..steering::SOCKETS).all(|socket| steering.claim(socket)));
    rig.receive(1);
}

#[test]
fn a_backlog_that_another_worker_is_reading_does_not_pass_for_an_empty_socket() {
    let Some(mut rig) = steered() else { return };
    (0..2000).for_each(|_| rig.send(&message(7, 64)));
    rig.receive(1);
    (0..steering::SOCKETS).for_each(|it| _ = rig.port.steering.as_ref().unwrap()[0].claim(it));
    let (got, holds_more) = rig.read(Queue::Open);
    assert!(holds_more && !got.is_empty());
}

#[test]
fn a_datagram_has_its_source_and_receive_time_in_both_families() {
    if UdpSocket::bind("[::]:0").is_err() {
        return skip("this machine has no IPv6");
    }
    let unix = || SystemTime::UNIX_EPOCH.elapsed().unwrap();
    let pairs = [("[::]:0", "127.0.0.1"), ("[::]:0", "::1"), ("127.0.0.1:0", "127.0.0.1")];
    for ((listen, host), has_ring) in pairs.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (Ok(sender), Some(mut rig)) =
            (UdpSocket::bind((host, 0)), Rig::on(listen, lone(1), has_ring))
        else {
            continue;
        };
        let (before, slack) = (unix(), Duration::from_millis(1));
        sender.send_to(&message(7, 3000), (host, rig.port.address.port())).unwrap();
        let packet = &rig.receive(1)[0];
        assert_eq!(packet.origin, Origin::Network(sender.local_addr().unwrap()));
        assert_eq!(packet.bytes, message(7, DATAGRAM_BYTES));
        assert!((before - slack..unix() + slack).contains(&packet.received_unix));
    }
}

#[test]
fn datagrams_that_find_the_buffer_full_are_counted() {
    for mut rig in Rig::both(1) {
        let port = &rig.port;
        let room = port.buffer_bytes as usize * port.sockets.len() + port.reserved_bytes();
        let sent = room as u64 / 1000;
        for _ in 0..sent {
            rig.send(&message(0, 1228));
            // The sockets count what the filter takes as drops too.
            (0..u8::from(rig.has_ring())).for_each(|_| rig.send(&[]));
        }
        let got = rig.read_until(|port, got| got.len() as u64 + port.drops() >= sent);
        assert!(rig.port.drops() > 0 && rig.read(Queue::Open) == (Vec::new(), false));
        assert_eq!(got.len() as u64 + rig.port.drops(), sent);
    }
}

#[test]
fn what_overflows_a_ring_comes_from_the_sockets_in_order_even_if_that_splits_a_batch() {
    let Some(mut rig) = Rig::on("127.0.0.1:0", lone(1), true) else { return };
    if rig.port.sockets.len() > 1 {
        return skip("this process may not have large socket buffers");
    }
    const BATCH: u32 = 37;
    let mut sent = 0;
    let mut send = |rig: &Rig| {
        rig.send_batch(&Vec::from_iter((sent..sent + BATCH).map(numbered)));
        sent += BATCH;
    };
    while rig.port.filter_status().overflows < 30 {
        send(&rig);
    }
    // This makes room in the ring, so newer packets lie there than in the socket.
    let mut got = rig.receive(2000);
    (0..30).for_each(|_| send(&rig));
    got.extend(rig.receive(sent as usize - got.len()));
    let mut numbers = Vec::from_iter(got.iter().map(|it| number_of(&it.bytes)));
    assert!(numbers.iter().zip(0..).all(|(number, at)| number.abs_diff(at) < 1500));
    numbers.sort_unstable();
    assert_eq!((numbers, rig.port.drops()), (Vec::from_iter(0..sent), 0));
}

#[test]
fn a_held_packet_stays_as_it_is_and_holds_up_no_other() {
    for mut rig in Rig::both(1) {
        rig.send(&numbered(0));
        rig.wait(PATIENCE);
        let held = rig.read_cells(Queue::Open).0;
        assert!(!rig.port.is_needed(&held[0]));
        let pass = |rig: &mut Rig| {
            for _ in 0..rig.port.most_held() / 10 {
                rig.send_batch(&vec![numbered(1); 30]);
                rig.receive(30);
            }
            rig.port.filter_status().overflows
        };
        let overflows = pass(&mut rig);
        assert_eq!(overflows > 0, rig.has_ring());
        assert!(rig.port.is_needed(&held[0]) && number_of(rig.port.bytes(&held[0])) == 0);
        rig.port.release(held);
        assert_eq!(pass(&mut rig), overflows);
    }
}

/// The node lets go of its oldest packets first, and those may be the ring's.
#[test]
fn once_held_packets_stop_the_reading_of_sockets_all_of_them_are_needed() {
    let Some(mut rig) = Rig::on("127.0.0.1:0", lone(1), true) else { return };
    // The buffer's size follows `net.core.rmem_max`, even for root.
    if rig.port.sockets.len() > 1 || rig.port.buffer_bytes < 16 << 20 {
        return skip("this process may not have large socket buffers");
    }
    while rig.port.filter_status().overflows < 10_000 {
        rig.send(&numbered(0));
    }
    let mut held = Vec::new();
    loop {
        let (cells, holds_more) = rig.read_cells(Queue::Open);
        assert!(holds_more);
        if cells.is_empty() {
            break;
        }
        held.extend(cells);
    }
    assert!(held.iter().all(|cell| rig.port.is_needed(cell)));
}

#[test]
fn threads_that_read_at_once_get_each_packet_of_several_senders_once() {
    const SENDERS: u32 = 4;
    const EACH: u32 = 10_000;
    const ALL: usize = (SENDERS * EACH) as usize;
    for Rig { port, .. } in Rig::both(1) {
        let (began, count, mut numbers) = (Instant::now(), AtomicUsize::new(0), Vec::new());
        let send = |first: u32| {
            let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
            for number in first..first + EACH {
                sender.send_to(&numbered(number), port.address).unwrap();
            }
        };
        let read = || {
            let (mut reader, mut cells, mut numbers) = (Reader::new(), Vec::new(), Vec::new());
            while count.load(Relaxed) + (port.drops() as usize) < ALL {
                assert!(began.elapsed() < PATIENCE);
                reader.read(&port, Queue::Open, &mut cells, 50, began.elapsed()).unwrap();
                thread::yield_now();
                numbers.extend(cells.iter().map(|it| number_of(port.bytes(it))));
                count.fetch_add(cells.len(), Relaxed);
                port.release(cells.drain(..).rev());
            }
            numbers
        };
        thread::scope(|scope| {
            (0..SENDERS).for_each(|sender| _ = scope.spawn(move || send(sender * EACH)));
            let readers = [(); 3].map(|()| scope.spawn(read));
            numbers.extend(readers.into_iter().flat_map(|it| it.join().unwrap()));
        });
        let all = numbers.len();
        numbers.sort_unstable();
        numbers.dedup();
        assert_eq!((numbers.len(), all + port.drops() as usize), (all, ALL));
    }
}

#[test]
fn a_sleeping_reader_is_woken_by_each_packet_and_by_its_own_descriptor() {
    for mut rig in Rig::both(1) {
        let (sender, (ask, asked)) = (rig.sender.try_clone().unwrap(), std::sync::mpsc::channel());
        thread::spawn(move || asked.iter().for_each(|it| _ = sender.send(&numbered(it)).unwrap()));
        let began = Instant::now();
        for number in 0..3000 {
            ask.send(number).unwrap();
            while rig.read(Queue::Open).0.is_empty() {
                rig.wait(PATIENCE);
                assert!(began.elapsed() < PATIENCE, "packet {number} woke nobody");
            }
        }
        let own = EventFd::from_value(1).unwrap();
        assert!(rig.port.wait(own.as_fd(), None, rig.now));
    }
}

/// Sends one datagram again and again, until the ring has had so many `overflows`.
fn overflow(rig: &Rig, number: u32, overflows: u64) {
    let began = Instant::now();
    while rig.port.filter_status().overflows < overflows {
        assert!(began.elapsed() < PATIENCE, "the ring did not overflow");
        rig.send(&numbered(number));
    }
}

#[test]
fn a_flood_that_is_aimed_at_one_socket_overflows_a_ring_into_all() {
    let Some(rig) = Rig::on("127.0.0.1:0", lone(LEAST_STEERED_GROUPS), true) else { return };
    overflow(&rig, 0, 1000);
    let is_used = |socket| sys::queue_state(socket).unwrap().queued_bytes > 0;
    assert!(rig.port.sockets.iter().all(is_used));
}

#[test]
fn a_preferred_ring_that_never_empties_leaves_the_sockets_a_part_of_each_read() {
    let Some(mut rig) = Rig::on("127.0.0.1:0", lone(1), true) else { return };
    rig.reader.prefers_ring = true;
    overflow(&rig, 0, 1);
    overflow(&rig, 1, 51);
    // Enough for the ring to turn over twice, while it stays half full.
    let mut from_sockets = 0;
    for _ in 0..4 * rig.port.most_held() / 256 {
        let got = rig.read(Queue::Open).0;
        from_sockets += got.iter().filter(|it| number_of(&it.bytes) == 1).count();
        if rig.port.backlog(Queue::Open) < rig.port.most_held() {
            (0..got.len()).for_each(|_| rig.send(&numbered(2)));
        }
    }
    assert_eq!(from_sockets, 50);
}
