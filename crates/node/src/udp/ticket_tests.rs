//! Tickets on real sockets, with the kernel's own steering.

use std::io::Write;
use std::time::{Duration, SystemTime};

use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, PublicKey, Shape, encode_set};
use keelway_intake::Verdicts;
use keelway_tickets::{Circle, Party, TicketSecret};

use super::*;

const CHAIN: u16 = 7;

struct Rig {
    port: Port,
    sender: UdpSocket,
    now: Duration,
}

fn keypair(member: u16) -> Keypair {
    Keypair::from_seed(std::array::from_fn(|at| member.to_le_bytes()[at % 2]))
}

fn party(member: u16, address: SocketAddr) -> Party {
    let secret = TicketSecret::of(&keypair(member));
    Party { identity: secret.identity(), ticket_key: secret.key(), address: Some(address) }
}

fn set(keyring: &Keyring, own: u16, parties: Vec<Party>) {
    let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    keyring.set((&keypair(own), CHAIN), Circle::Members, parties, unix);
}

fn fragments(slot: u64) -> Vec<Vec<u8>> {
    let block = BlockPlan { chain_version: CHAIN, slot, parent_offset: 1, parent_id: [0; 32] };
    let plan = BlockEncoder::new(block).plan(Shape::STANDARD, 0);
    encode_set(&keypair(0), &plan, &[]).fragments
}

impl Rig {
    /// Member 0, with so many peers.
    fn new(groups: usize, peers: u16) -> Self {
        Self::with(Layout { groups, gets_tickets: true, has_room_for_tickets: true }, peers)
    }

    fn with(layout: Layout, peers: u16) -> Self {
        let port = Port::bind("127.0.0.1:0".parse().unwrap(), layout).unwrap();
        set(&port.keyring, 0, (1..=peers).map(|it| party(it, port.address)).collect());
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        sender.connect(port.address).unwrap();
        let mut rig = Self { port, sender, now: Duration::ZERO };
        rig.pass(1);
        rig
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

    fn receive(&self, packets: usize) -> Batch {
        let mut batch = Batch::new(false);
        while batch.len() < packets {
            batch.receive(&self.port, self.now).unwrap();
        }
        batch
    }

    /// The queue that the kernel picks for a datagram, its holder, and the length that workers see.
    fn deliver(&self, datagram: &[u8]) -> (Queue, Option<u32>, usize) {
        self.sender.send(datagram).unwrap();
        crate::wake::EventFd::new().unwrap().wait(&self.port.sockets, None);
        let is_used = |socket| sys::queue_state(socket).unwrap().queued_bytes > 0;
        let queue = Queue::BOTH[usize::from(self.port.ticketed_sockets().iter().any(is_used))];
        let batch = self.receive(1);
        let packet = Queue::BOTH.map(|it| batch.packets(it, Duration::ZERO)).concat()[0];
        (queue, packet.origin.holder(), packet.bytes.len())
    }

    fn has_priority(&self, member: u16) -> bool {
        let (queue, holder, len) = self.deliver(&self.ticketed(member, &[member as u8; 1228]));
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
        let rig = Rig::new(groups, 2500);
        if rig.port.flood_status(rig.now).unsteered_tickets > 0 {
            let limit = std::fs::read_to_string("/proc/sys/net/core/optmem_max").unwrap();
            assert!(limit.trim().parse::<u32>().unwrap() < 65_536);
            _ = writeln!(io::stderr(), "SKIPPED: net.core.optmem_max is too low");
            return;
        }
        assert!((1..=2500).step_by(groups).all(|member| rig.has_priority(member)));
        assert_eq!(rig.deliver(&rig.ticketed(2501, &[7; 1228])), (Queue::Open, None, 1240));
        for len in [0, 1, 11, 12, 13, 1228] {
            assert_eq!(rig.deliver(&vec![7; len]), (Queue::Open, None, len));
        }
    }
}

#[test]
fn strangers_who_fill_their_queue_cost_no_ticketed_packet_and_are_read_later() {
    let mut rig = Rig::new(1, 1);
    while rig.port.drops() < 1000 {
        (0..100).for_each(|_| _ = rig.sender.send(&[0; 1240]).unwrap());
    }
    let ticketed = rig.ticketed(1, &[0; 1228]);
    (0..100).for_each(|_| _ = rig.sender.send(&ticketed).unwrap());
    assert_eq!(rig.receive(100).packets(Queue::Ticketed, Duration::ZERO).len(), 100);
    rig.pass(1);
    let status = rig.port.flood_status(rig.now);
    assert_eq!((status.ticketed_packets, status.ticketed_drops), (100, 0));
    assert!(status.open_drops >= 1000);
}

#[test]
fn a_batch_that_ticketed_packets_fill_still_shows_how_long_strangers_wait() {
    let rig = Rig::new(1, 1);
    let ticketed = rig.ticketed(1, &[0; 100]);
    (0..600).for_each(|_| _ = rig.sender.send(&ticketed).unwrap());
    rig.sender.send(&[0; 100]).unwrap();
    let open = &rig.port.sockets[..rig.port.sockets_per_queue];
    crate::wake::EventFd::new().unwrap().wait(open, None);
    assert_eq!(rig.receive(1).packets(Queue::Open, Duration::ZERO).len(), 1);
}

#[test]
fn tickets_that_the_kernel_cannot_steer_count_as_strangers_and_are_reported() {
    let rig = Rig::new(1, 5000);
    assert_eq!([1, 5000].map(|it| rig.has_priority(it)), [true, false]);
    assert!(rig.port.flood_status(rig.now).unsteered_tickets > 1000);
    let rig = Rig::with(Layout { groups: 1, gets_tickets: true, has_room_for_tickets: false }, 1);
    assert!(!rig.has_priority(1) && rig.port.flood_status(rig.now).unsteered_tickets > 0);
}

#[test]
fn forgeries_suspend_only_their_own_ticket_and_for_longer_each_time() {
    let mut rig = Rig::new(1, 2);
    for seconds in [15, 30] {
        let forged = vec![rig.number(keypair(1).public()); 3];
        rig.port.note_verdicts(&mut Verdicts { forged, ..Verdicts::default() }, rig.now);
        rig.pass(seconds - 1);
        assert_eq!([1, 2].map(|it| rig.has_priority(it)), [false, true]);
        rig.pass(1);
        assert!(rig.has_priority(1));
    }
}

#[test]
fn repeats_and_junk_suspend_a_ticket_but_copies_from_many_and_second_tries_do_not() {
    let mut rig = Rig::new(1, 20);
    let send = |member, packets: &[Vec<u8>]| {
        let ticket = rig.ticketed(member, &[]);
        packets.iter().for_each(|it| _ = rig.sender.send(&[&it[..], &ticket].concat()).unwrap());
        let batch = rig.receive(packets.len());
        let now = rig.now + Duration::from_nanos(rand::random::<u16>().into());
        rig.port.sample(&batch.packets(Queue::Ticketed, Duration::ZERO), CHAIN, now);
    };
    let (repeated, too_long) = (fragments(1), vec![vec![7; 3000]; 64]);
    for set in (2..60).map(fragments) {
        send(1, &repeated);
        send(2, &too_long);
        let testimony = |_| keelway_relay::Testimony::summons(rand::random(), 0).seal(&[0; 16]);
        (0..3).for_each(|_| send(4, &Vec::from_iter((0..64).map(testimony))));
        (3..=20).chain([3]).for_each(|member| send(member, &set));
    }
    rig.pass(1);
    assert_eq!(Vec::from_iter((1..=20).filter(|it| !rig.has_priority(*it))), [1, 2]);
}

#[test]
fn a_right_prefix_alone_buys_nothing_and_many_such_packets_take_it_out_of_the_program() {
    let mut rig = Rig::new(1, 1);
    let mut guess = rig.ticketed(1, &[0; 1228]);
    guess[1239] ^= 1;
    (0..600).for_each(|_| assert_eq!(rig.deliver(&guess), (Queue::Ticketed, None, 1240)));
    rig.pass(1);
    assert_eq!(rig.deliver(&guess).0, Queue::Open);
}

#[test]
fn a_forgery_inside_a_members_train_turns_gro_off_for_a_minute() {
    use nix::sys::socket::{getsockopt, setsockopt, sockopt};
    let mut rig = Rig::new(1, 1);
    setsockopt(&rig.sender, sockopt::UdpGsoSegment, &1240).unwrap();
    let takes_trains = |rig: &Rig| {
        rig.port.sockets.iter().any(|it| getsockopt(it, sockopt::UdpGroSegment).unwrap())
    };
    let honest = rig.ticketed(1, &[0; 1228]);
    for (last, is_harmless) in [(&honest[..], true), (&[0; 1240], false)] {
        rig.sender.send(&[&honest, last].concat()).unwrap();
        rig.receive(2);
        rig.pass(1);
        assert_eq!(takes_trains(&rig), is_harmless);
    }
    rig.pass(60);
    assert!(takes_trains(&rig));
}

#[test]
fn a_right_prefix_does_not_take_a_packet_past_strangers_who_wait() {
    let mut rig = Rig::new(1, 1);
    let mut guess = rig.ticketed(1, &[0; 52]);
    guess[63] ^= 1;
    rig.port.guard.note_wait(Queue::Open, Duration::from_millis(50));
    rig.pass(1);
    assert_eq!(rig.deliver(&guess), (Queue::Ticketed, None, 0));
}
