use keelway_fragment::{offset, peek_key};
use keelway_ring::MOST_REFUSED_RUNS;

use super::*;
use crate::tests::{Rig, fragments, message};

fn slots(runs: &[(u64, u64)]) -> SlotSet {
    let mut slots = SlotSet::default();
    runs.iter().for_each(|&(first, last)| slots.insert_slots(first..=last));
    slots
}

fn of_slot(slot: u64) -> Vec<u8> {
    let mut packet = fragments(1).remove(40);
    packet[offset::SLOT..][..8].copy_from_slice(&slot.to_le_bytes());
    packet
}

impl Rig {
    fn await_drops(&self, drops: u64) {
        let began = std::time::Instant::now();
        while self.port.drops() < drops {
            assert!(began.elapsed() < Duration::from_secs(60), "too few drops were counted");
        }
    }

    /// The slots of the next packets, in order.
    fn receive_slots(&mut self, packets: usize) -> Vec<u64> {
        let got = self.receive(packets);
        let mut slots = Vec::from_iter(got.iter().map(|it| peek_key(&it.bytes).unwrap().slot));
        slots.sort_unstable();
        slots
    }
}

#[test]
fn a_shut_queue_counts_its_drops_passes_messages_and_opens_at_a_read_that_empties_it() {
    for mut rig in Rig::both(1) {
        // As on a node with peers, the classic filter takes the place of the ring's.
        rig.port.load_shedder = LoadShedder::new(false);
        rig.port.note_backlog(Some(Queue::Open), Duration::ZERO);
        let Policy::WithPeers(shutters) = &rig.port.load_shedder.policy else { unreachable!() };
        rig.port.change_shutter(Queue::Open, &mut shutters.lock()[0], |it| it.is_shut = true);
        [message(1, 1228), of_slot(1)].iter().for_each(|it| rig.send(it));
        rig.await_drops(1);
        assert!(rig.port.load_shedder.longest_sleep().is_some());
        assert_eq!(rig.receive(1)[0].bytes, message(1, 1228));
        rig.send(&of_slot(2));
        assert_eq!(rig.receive_slots(1), [2]);
        assert_eq!((rig.port.filter_status().overflows, rig.port.drops()), (0, 1));
        assert_eq!(
            rig.port.cells.rings.as_ref().map(|it| it.consumed(Queue::Open)),
            rig.has_ring().then_some(1)
        );
    }
}

#[test]
fn the_kernel_drops_just_the_slots_that_a_lone_queue_refuses() {
    let first = 0x0102_03fe;
    let sent = [0, first - 1, first, first + 3, first + 4, first + (1 << 16), first + (1 << 24)];
    let around = [(0, first - 1), (first + 4, first + (1 << 24))];
    let most = Vec::from_iter(
        (0..MOST_REFUSED_RUNS as u64).map(|it| (first + 4 - 2 * it, first + 4 - 2 * it)),
    );
    let of_seats = Vec::from_iter((0..300).map(|it| (first + 3 * it, first + 3 * it)));
    let cases = [[&[], &around[..]], [&[], &around[..1]], [&[], &most], [&of_seats, &around[..1]]];
    for [skipped, settled] in cases.map(|it| it.map(slots)) {
        for mut rig in Rig::both(1) {
            rig.port.refuse(&skipped, &settled);
            sent.iter().for_each(|&it| rig.send(&of_slot(it)));
            let refused = skipped.union(&settled);
            let (dropped, kept): (Vec<_>, Vec<_>) =
                sent.into_iter().partition(|&it| refused.contains(it));
            rig.await_drops(dropped.len() as u64);
            assert_eq!(rig.receive_slots(kept.len()), kept);

            rig.port.refuse(&SlotSet::default(), &SlotSet::default());
            sent.iter().for_each(|&it| rig.send(&of_slot(it)));
            assert_eq!(rig.receive_slots(sent.len()), sent);
            assert_eq!(rig.port.drops(), dropped.len() as u64);
        }
    }
}

#[test]
fn no_message_is_dropped_for_the_slot_that_it_seems_to_name() {
    for mut rig in Rig::both(1) {
        rig.port.refuse(&slots(&[(0, 0)]), &slots(&[(0, 9)]));
        let sent = [5, 64, 100, 1228].map(|len| message(0, len));
        sent.iter().chain([&of_slot(0)]).for_each(|it| rig.send(it));
        rig.await_drops(1);
        assert_eq!(rig.port.drops(), 1);
        assert_eq!(rig.receive(sent.len()).len(), sent.len());
    }
}

#[test]
fn a_batch_loses_just_its_datagrams_of_skipped_slots() {
    for mut rig in Rig::both(1) {
        rig.port.refuse(&slots(&[(5, 5)]), &SlotSet::default());
        rig.send_batch(&[5, 6, 5, 7].map(of_slot));
        assert_eq!((rig.receive_slots(2), rig.port.drops()), (vec![6, 7], 2));
    }
}

#[test]
fn settled_slots_are_dropped_only_from_when_the_sockets_are_about_to_overflow_until_they_are_read()
{
    for mut rig in Rig::both(1) {
        rig.port.note_tick(&Window::around(10), &slots(&[(0, 6)]));
        // Each has the sockets' fullness, and their wait and the time in milliseconds.
        let slowly = [(0.1, 60, 0), (0.8, 500, 10), (0.9, 600, 20), (0.1, 60, 30), (0.5, 300, 200)];
        let quickly = [(0.1, 3, 210), (0.2, 7, 220), (0.3, 10, 230)];
        let after_a_pause = [(0.1, 5, 400), (0.9, 900, 1300), (0.8, 800, 1310), (0.95, 790, 1320)];
        let got = [&slowly[..], &quickly, &after_a_pause].concat().into_iter().map(
            |(fullness, wait, now)| {
                let (port, [wait, now]) = (&rig.port, [wait, now].map(Duration::from_millis));
                port.load_shedder.change_lone(|it| it.look(port, (fullness, wait), now));
                let drops = port.drops();
                [6, 7].into_iter().for_each(|slot| rig.send(&of_slot(slot)));
                rig.read_until(|port, got| got.len() as u64 + port.drops() == drops + 2).len()
            },
        );
        assert_eq!(Vec::from_iter(got), [2, 2, 1, 1, 1, 2, 2, 1, 2, 2, 2, 2]);
    }
}

#[test]
fn a_narrow_queue_opens_by_itself_though_no_packet_wakes_a_worker() {
    for mut rig in Rig::both(1) {
        let (port, ms) = (&rig.port, Duration::from_millis);
        port.note_tick(&Window::around(10), &slots(&[(0, 6)]));
        for (fullness, wait, now) in [(0.8, 500, 0), (0.9, 600, 10)] {
            port.load_shedder.change_lone(|it| it.look(port, (fullness, ms(wait)), ms(now)));
        }
        rig.send(&of_slot(6));
        rig.await_drops(1);
        assert!(rig.port.load_shedder.longest_sleep().is_some());
        assert_eq!(rig.read(Queue::Open), (Vec::new(), false));
        rig.port.tend(ms(200), Counters::default);
        assert_eq!(rig.port.load_shedder.longest_sleep(), None);
        rig.send(&of_slot(6));
        assert_eq!((rig.receive_slots(1), rig.port.drops()), (vec![6], 1));
    }
}

#[test]
fn of_too_many_settled_runs_the_longest_are_dropped_and_no_slot_between_them() {
    let (runs, mut lone) = (Vec::from_iter((1..40).map(|it| (100 * it, 101 * it))), Lone::new());
    lone.set_settled(&slots(&runs));
    assert_eq!(lone.settled, slots(&runs[runs.len() - MOST_REFUSED_RUNS..]));
}
