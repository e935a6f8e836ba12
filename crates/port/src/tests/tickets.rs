//! Tickets on real sockets, with the kernel's own steering.

use std::time::SystemTime;

use keelway_fragment::PublicKey;
use keelway_intake::Verdicts;
use keelway_tickets::{Circle, Party, TicketSecret};

use super::*;

fn party(member: u16, address: SocketAddr) -> Party {
    let secret = TicketSecret::of(&keypair(member));
    Party { identity: secret.identity(), ticket_key: secret.key(), address: Some(address) }
}

fn set(keyring: &Keyring, own: u16, parties: Vec<Party>) {
    let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    keyring.set((&keypair(own), CHAIN), Circle::Members, parties, unix);
}

impl Rig {
    /// Member 0, with so many peers, with and without the kernel's filter.
    fn members(groups: usize, peers: u16) -> impl Iterator<Item = Self> {
        Self::with(Layout { groups, gets_tickets: true, has_room_for_tickets: true }, peers)
    }

    fn with(layout: Layout, peers: u16) -> impl Iterator<Item = Self> {
        Self::each(layout).map(move |mut rig| {
            set(&rig.port.keyring, 0, (1..=peers).map(|it| party(it, rig.port.address)).collect());
            rig.pass(1);
            rig
        })
    }

    fn pass(&mut self, seconds: u64) {
        self.now += Duration::from_secs(seconds);
        self.port.tend(self.now, Default::default);
    }

    fn ticketed(&self, member: u16, bytes: &[u8]) -> Vec<u8> {
        let keyring = Keyring::default();
        set(&keyring, member, vec![party(0, self.port.address)]);
        [bytes, &keyring.book().ticket_for(self.port.address).unwrap().0].concat()
    }

    /// The queue that the kernel picks for a datagram, its holder, and the length that workers see.
    fn deliver(&mut self, datagram: &[u8]) -> (Queue, Option<u32>, usize) {
        self.send(datagram);
        let packet = &self.receive(1)[0];
        (packet.queue, packet.origin.holder(), packet.bytes.len())
    }

    fn has_priority(&mut self, member: u16) -> bool {
        let datagram = self.ticketed(member, &message(member as u8, 1228));
        let (queue, holder, len) = self.deliver(&datagram);
        assert_eq!((len, queue == Queue::Ticketed), (1228, holder.is_some()));
        holder.is_some()
    }

    fn number(&self, member: PublicKey) -> u32 {
        self.port.keyring.book().pair(&member).unwrap().number
    }
}

#[test]
fn the_kernel_steers_the_tickets_of_2500_members_and_nothing_else() {
    for groups in [1, LEAST_STEERED_GROUPS] {
        for mut rig in Rig::members(groups, 2500) {
            if rig.port.flood_status(rig.now).unsteered_tickets > 0 {
                let limit = std::fs::read_to_string("/proc/sys/net/core/optmem_max").unwrap();
                assert!(limit.trim().parse::<u32>().unwrap() < 65_536);
                return skip("net.core.optmem_max is too low");
            }
            assert!((1..=2500).step_by(groups).all(|member| rig.has_priority(member)));
            let unknown = rig.ticketed(2501, &message(7, 1228));
            assert_eq!(rig.deliver(&unknown), (Queue::Open, None, 1240));
            for len in [4, 11, 12, 13, 1228] {
                assert_eq!(rig.deliver(&message(7, len)), (Queue::Open, None, len));
            }
            // Only the open queue filters.
            [0, 1].into_iter().for_each(|len| rig.send(&vec![7; len]));
            assert_eq!(rig.read_until(|port, _| port.filtered().packets() == 2), []);
        }
    }
}

#[test]
fn strangers_who_fill_their_queue_cost_no_ticketed_packet_and_are_read_later() {
    for mut rig in Rig::members(1, 1) {
        while rig.port.drops() < 1000 {
            (0..100).for_each(|_| rig.send(&message(0, 1240)));
        }
        let ticketed = rig.ticketed(1, &[0; 1228]);
        (0..100).for_each(|_| rig.send(&ticketed));
        let got = rig.receive(100);
        assert_eq!(got.iter().filter(|it| it.origin.holder().is_some()).count(), 100);
        rig.pass(1);
        let status = rig.port.flood_status(rig.now);
        assert_eq!((status.ticketed_packets, status.ticketed_drops), (100, 0));
        assert!(status.open_drops >= 1000);
    }
}

#[test]
fn ticketed_copies_of_a_finished_set_are_not_filtered() {
    let set = fragments(5);
    for mut rig in Rig::members(1, 1) {
        rig.port.rules.set_sample_level(63);
        rig.finish(&set[0]);
        rig.send(&set[0]);
        let (queue, _, len) = rig.deliver(&rig.ticketed(1, &set[0]));
        assert_eq!((queue, len), (Queue::Ticketed, set[0].len()));
        assert_eq!(rig.read_until(|port, _| port.filtered().packets() == 1), []);
    }
}

#[test]
fn tickets_that_the_kernel_cannot_steer_count_as_strangers_and_are_reported() {
    for mut rig in Rig::members(1, 5000) {
        assert_eq!([1, 5000].map(|it| rig.has_priority(it)), [true, false]);
        assert!(rig.port.flood_status(rig.now).unsteered_tickets > 1000);
    }
    let without_queue = Layout { groups: 1, gets_tickets: true, has_room_for_tickets: false };
    for mut rig in Rig::with(without_queue, 1) {
        assert!(!rig.has_priority(1) && rig.port.flood_status(rig.now).unsteered_tickets > 0);
    }
}

#[test]
fn forgeries_suspend_only_their_own_ticket_and_for_longer_each_time() {
    for mut rig in Rig::members(1, 2) {
        for seconds in [15, 30] {
            let forged = vec![rig.number(keypair(1).public()); 3];
            rig.port.note_verdicts(&mut Verdicts { forged, ..Verdicts::default() }, rig.now);
            rig.pass(seconds - 1);
            assert_eq!([1, 2].map(|it| rig.has_priority(it)), [false, true]);
            rig.pass(1);
            assert!(rig.has_priority(1));
        }
    }
}

#[test]
fn repeats_and_junk_suspend_a_ticket_but_copies_from_many_and_second_tries_do_not() {
    for mut rig in Rig::members(1, 20) {
        let mut send = |member, packets: &[Vec<u8>]| {
            let ticket = rig.ticketed(member, &[]);
            packets.iter().for_each(|it| rig.send(&[&it[..], &ticket].concat()));
            let got = rig.receive(packets.len());
            let ticketed = got.iter().filter(|it| it.origin.holder().is_some());
            let packets = Vec::from_iter(ticketed.map(|it| Packet {
                bytes: &it.bytes,
                origin: it.origin,
                received_unix: it.received_unix,
            }));
            let now = rig.now + Duration::from_nanos(rand::random::<u16>().into());
            rig.port.sample(&packets, CHAIN, now);
        };
        let (repeated, too_long) = (fragments(1), vec![vec![7; 3000]; 64]);
        for set in (2..60).map(fragments) {
            send(1, &repeated);
            send(2, &too_long);
            let report =
                |_| keelway_relay::MonitorMessage::request(rand::random(), 0).seal(&[0; 16]);
            (0..3).for_each(|_| send(4, &Vec::from_iter((0..64).map(report))));
            (3..=20).chain([3]).for_each(|member| send(member, &set));
        }
        rig.pass(1);
        assert_eq!(Vec::from_iter((1..=20).filter(|it| !rig.has_priority(*it))), [1, 2]);
    }
}

#[test]
fn a_right_prefix_alone_buys_nothing_and_many_such_packets_take_it_out_of_the_program() {
    for mut rig in Rig::members(1, 1) {
        let mut guess = rig.ticketed(1, &message(0, 1228));
        guess[1239] ^= 1;
        (0..600).for_each(|_| assert_eq!(rig.deliver(&guess), (Queue::Ticketed, None, 1240)));
        rig.pass(1);
        assert_eq!(rig.deliver(&guess).0, Queue::Open);
    }
}

#[test]
fn a_forgery_inside_a_members_train_turns_gro_off_for_a_minute() {
    let takes_trains = |rig: &Rig| {
        let takes = |it| nix::sys::socket::getsockopt(it, sockopt::UdpGroSegment).unwrap();
        rig.port.sockets.iter().any(takes)
    };
    for mut rig in Rig::members(1, 1) {
        let (honest, junk) = (rig.ticketed(1, &message(0, 1228)), vec![0; 1240]);
        let trains = [([&honest; 2], 2), ([&honest, &junk], 1), ([&junk, &honest], 2)];
        for (train, unfiltered) in trains {
            // A packet's time in a ring may be off by a fraction of this, and must be after the program's.
            std::thread::sleep(Duration::from_millis(1));
            rig.send_batch(&train.map(Vec::clone));
            rig.receive(unfiltered);
            rig.pass(1);
            assert_eq!(takes_trains(&rig), train == [&honest; 2]);
            rig.pass(60);
            assert!(takes_trains(&rig));
        }
    }
}

#[test]
fn a_right_prefix_does_not_take_a_packet_past_strangers_who_wait() {
    for mut rig in Rig::members(1, 1) {
        let mut guess = rig.ticketed(1, &[0; 52]);
        guess[63] ^= 1;
        rig.port.guard.note_wait(Queue::Open, Duration::from_millis(50));
        rig.pass(1);
        assert_eq!(rig.deliver(&guess), (Queue::Ticketed, None, 0));
    }
}
