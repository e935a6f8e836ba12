//! Ports on loopback. Each test runs on sockets, and with the kernel's filter if the process has the rights.

mod filter;
mod link;
mod reading;
mod tickets;

use std::io::Write;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Shape, encode_set};
use nix::sys::eventfd::EventFd;
use nix::sys::socket::{setsockopt, sockopt};

use super::*;

const CHAIN: u16 = 7;
const PATIENCE: Duration = Duration::from_secs(60);

/// The test harness would hide `eprintln!` from CI.
fn skip(why: &str) {
    _ = writeln!(io::stderr(), "SKIPPED: {why}");
}

fn lone(groups: usize) -> Layout {
    Layout { groups, gets_tickets: false, has_room_for_tickets: true }
}

fn keypair(member: u16) -> Keypair {
    Keypair::from_seed(std::array::from_fn(|at| member.to_le_bytes()[at % 2]))
}

/// The first set of a slot.
pub fn fragments(slot: u64) -> Vec<Vec<u8>> {
    let block = BlockPlan { chain_version: CHAIN, slot, parent_offset: 1, parent_id: [0; 32] };
    let plan = BlockEncoder::new(block).plan(Shape::STANDARD, 0);
    encode_set(&keypair(0), &plan, &[]).fragments
}

/// A datagram that no filter takes.
pub fn message(fill: u8, len: usize) -> Vec<u8> {
    [&b"keel"[..], &vec![fill; len - 4]].concat()
}

/// A copy of a [`Packet`].
#[derive(Debug, PartialEq)]
pub struct Got {
    pub bytes: Vec<u8>,
    origin: Origin,
    received_unix: Duration,
    queue: Queue,
}

pub struct Rig {
    pub port: Port,
    reader: Reader,
    sender: UdpSocket,
    now: Duration,
}

impl Rig {
    /// `None` if it should have the kernel's filter, and the process lacks the rights.
    fn on(address: &str, layout: Layout, has_ring: bool) -> Option<Self> {
        let filter = Filter { is_wanted: has_ring, chain_version: CHAIN, bytes: 16 << 20 };
        let port = Port::bind(address.parse().unwrap(), layout, filter).unwrap();
        if port.no_filter == Some(NoFilter::Rights) {
            skip("this process may not load the kernel's filter");
            return None;
        }
        assert_eq!(port.no_filter, (!has_ring).then_some(NoFilter::Off));
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        sender.connect(("127.0.0.1", port.address.port())).unwrap();
        Some(Self { port, reader: Reader::new(), sender, now: Duration::ZERO })
    }

    fn each(layout: Layout) -> impl Iterator<Item = Self> {
        [false, true].into_iter().filter_map(move |it| Self::on("127.0.0.1:0", layout, it))
    }

    /// Lone ports, with and without the kernel's filter.
    pub fn both(groups: usize) -> impl Iterator<Item = Self> {
        Self::each(lone(groups))
    }

    pub fn has_ring(&self) -> bool {
        self.port.no_filter.is_none()
    }

    pub fn send(&self, datagram: &[u8]) {
        self.sender.send(datagram).unwrap();
    }

    /// All but the last must have one length.
    pub fn send_batch(&self, datagrams: &[Vec<u8>]) {
        setsockopt(&self.sender, sockopt::UdpGsoSegment, &(datagrams[0].len() as i32)).unwrap();
        self.send(&datagrams.concat());
        setsockopt(&self.sender, sockopt::UdpGsoSegment, &0).unwrap();
    }

    /// Returns once there may be something to read.
    fn wait(&self, timeout: Duration) {
        self.port.wait(EventFd::new().unwrap().as_fd(), Some(timeout), self.now);
    }

    fn read_cells(&mut self, queue: Queue) -> (Vec<Cell>, bool) {
        let mut cells = Vec::new();
        let holds_more = self.reader.read(&self.port, queue, &mut cells, 256, self.now).unwrap();
        (cells, holds_more)
    }

    /// One read, and whether the queue may hold more.
    pub fn read(&mut self, queue: Queue) -> (Vec<Got>, bool) {
        let (cells, holds_more) = self.read_cells(queue);
        let packets = cells.iter().map(|it| self.port.packet(it));
        let got = Vec::from_iter(packets.map(|Packet { bytes, origin, received_unix }| Got {
            bytes: bytes.into(),
            origin,
            received_unix,
            queue,
        }));
        self.port.release(cells);
        (got, holds_more)
    }

    /// Reads both queues until the packets so far are enough.
    pub fn read_until(&mut self, is_enough: impl Fn(&Port, &[Got]) -> bool) -> Vec<Got> {
        let (mut got, began) = (Vec::new(), Instant::now());
        while !is_enough(&self.port, &got) {
            assert!(began.elapsed() < PATIENCE, "only {} packets came", got.len());
            self.wait(Duration::from_millis(1));
            got.extend([Queue::Ticketed, Queue::Open].into_iter().flat_map(|it| self.read(it).0));
        }
        got
    }

    pub fn receive(&mut self, packets: usize) -> Vec<Got> {
        self.read_until(|_, got| got.len() >= packets)
    }
}
