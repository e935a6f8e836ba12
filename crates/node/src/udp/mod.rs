//! The fragment port: several sockets on one address, which form one or two queues.
//!
//! Every port has an open queue. A node with peers also has one for packets with a ticket, which the
//! kernel keeps strangers out of, and which is read first.
//!
//! Where the kernel allows large buffers, a node with several workers has four sockets in each queue, and
//! [steers](steering) packets. The limit on buffers is for each socket, so elsewhere more sockets ride out a longer stall
//! without root. The kernel then picks one at random for each datagram, so no sender can aim at a small one.

mod flood;
mod groups;
mod guard;
mod program;
mod shutter;
mod steering;
mod sys;
#[cfg(test)]
mod ticket_tests;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use keelway_tickets::Keyring;
use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};

use self::guard::Guard;
use self::program::Program;
use self::steering::Steering;
pub use self::sys::Batch;

/// The receive buffer asked for on each socket. The kernel grants at most `net.core.rmem_max`, and
/// doubles that for its own bookkeeping.
pub const SOCKET_BUFFER_BYTES: usize = 8 << 20;

const SOCKETS_PER_GROUP: usize = 4;
/// Fewer workers seldom read at the same time.
const LEAST_STEERED_GROUPS: usize = 6;

/// Some of a port's sockets, which act as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Queue {
    /// For anyone.
    Open,
    /// For packets whose tickets have priority.
    Ticketed,
}

impl Queue {
    const BOTH: [Self; 2] = [Self::Open, Self::Ticketed];
}

/// Which sockets a port has.
#[derive(Clone, Copy)]
pub struct Layout {
    /// Each queue holds as much as so many groups of four ordinary sockets.
    pub groups: usize,
    /// Whether the node has peers, which send it tickets.
    pub gets_tickets: bool,
    /// Whether the kernel may take memory for a second queue.
    pub has_room_for_tickets: bool,
}

pub struct Port {
    /// Those of the open queue, and then as many of the ticketed one. Any further ones count as open.
    pub sockets: Vec<UdpSocket>,
    pub sockets_per_queue: usize,
    pub address: SocketAddr,
    /// What the kernel granted to each socket.
    pub buffer_bytes: u32,
    /// The tickets that the node gives and honours.
    pub keyring: Arc<Keyring>,
    pub guard: Guard,
    /// The places of the ticketed queue's sockets.
    ticketed: Range<usize>,
    /// For each queue.
    steering: Option<[Steering; 2]>,
    groups: Vec<groups::Group>,
    /// For each socket, the receive time of the last packet that was read from it, in nanoseconds.
    read_up_to: Vec<AtomicU64>,
    /// For each queue: the kernel's wrapping count as last read, and the true total.
    drops: [Mutex<(u32, u64)>; 2],
    shutters: shutter::Shutters,
}

impl Port {
    /// Fails if anything else is bound to the address, another node included.
    pub fn bind(address: SocketAddr, layout: Layout) -> io::Result<Self> {
        // Bound with SO_REUSEPORT, the first socket would join another node's group and take half
        // of its packets. Set afterwards, the option lets only the later ones join.
        let Sizes { sockets: count, asked_bytes, is_steered, .. } = Sizes::of(layout.groups)?;
        let first = bind_socket(address, false, asked_bytes)?;
        let (address, buffer_bytes) = (first.local_addr()?, sys::queue_state(&first)?.limit_bytes);
        socket2::SockRef::from(&first).set_reuse_port(true)?;
        let queues = 1 + usize::from(layout.gets_tickets && layout.has_room_for_tickets);
        let mut sockets = vec![first];
        for _ in 1..count * queues {
            sockets.push(bind_socket(address, true, asked_bytes)?);
        }
        let program = Program {
            prefixes: Vec::new(),
            by_signature: [is_steered; 2],
            sockets_per_queue: count,
        };
        if sockets.len() > 1
            && let Err(error) = sys::load_program(&sockets[0], &program.steps())
        {
            tracing::warn!(%error, "the kernel spreads packets over the sockets by sender, and gives tickets no priority");
            sockets.truncate(count);
        } else if layout.gets_tickets && queues == 1 {
            tracing::warn!(
                "tickets get no priority, since the container has no memory for their sockets"
            );
        }
        let (keyring, ticketed) = (Arc::<Keyring>::default(), count..sockets.len());
        Ok(Self {
            guard: Guard::new(program, keyring.clone(), !ticketed.is_empty()),
            read_up_to: sockets.iter().map(|_| AtomicU64::new(0)).collect(),
            steering: is_steered.then(Default::default),
            sockets,
            sockets_per_queue: count,
            address,
            buffer_bytes,
            keyring,
            ticketed,
            groups: Vec::new(),
            drops: Default::default(),
            shutters: Default::default(),
        })
    }

    /// What the kernel would let a queue of so many groups hold unread.
    pub fn most_buffered_bytes(groups: usize) -> io::Result<u64> {
        Ok(Sizes::of(groups)?.total_bytes as u64)
    }

    pub fn ticketed_sockets(&self) -> &[UdpSocket] {
        &self.sockets[self.ticketed.clone()]
    }

    fn has_ticketed_queue(&self) -> bool {
        !self.ticketed.is_empty()
    }

    /// The places of a queue's sockets.
    fn places(&self, queue: Queue) -> impl Iterator<Item = usize> {
        (0..self.sockets.len())
            .filter(move |at| self.ticketed.contains(at) == (queue == Queue::Ticketed))
    }

    /// How full a queue is, from 0 to 1. The socket that lags most stands for all.
    pub fn fullness(&self, queue: Queue) -> io::Result<f32> {
        let shared = self.places(queue).take(self.sockets_per_queue);
        let state = sys::queue_state(
            &self.sockets[shared.min_by_key(|&it| self.read_up_to(it)).unwrap_or(0)],
        )?;
        Ok(state.queued_bytes as f32 / state.limit_bytes as f32)
    }

    /// The steering that covers a socket, and the socket's number there.
    fn steering_of(&self, socket: usize) -> Option<(&Steering, usize)> {
        let queues = self.steering.as_ref().filter(|_| socket < self.ticketed.end)?;
        Some((&queues[socket / self.sockets_per_queue], socket % self.sockets_per_queue))
    }

    fn read_up_to(&self, socket: usize) -> u64 {
        self.read_up_to[socket].load(Relaxed)
    }

    /// Datagrams that the kernel dropped. Ask at least once for each 2^32 of them.
    pub fn drops(&self) -> u64 {
        Queue::BOTH.into_iter().map(|queue| self.drops_of(queue)).sum()
    }

    fn drops_of(&self, queue: Queue) -> u64 {
        let (seen, total) = &mut *self.drops[queue as usize].lock();
        let count = self.places(queue).try_fold(0u32, |sum, socket| {
            sys::queue_state(&self.sockets[socket]).map(|state| sum.wrapping_add(state.drops))
        });
        if let Ok(count) = count {
            *total += u64::from(count.wrapping_sub(std::mem::replace(seen, count)));
        }
        *total
    }
}

/// How a queue's buffer is divided among sockets.
struct Sizes {
    sockets: usize,
    /// What to ask for on each. The kernel doubles it.
    asked_bytes: usize,
    total_bytes: usize,
    is_steered: bool,
}

impl Sizes {
    /// The kernel's counts of bytes are signed 32-bit numbers.
    const MOST_BYTES: usize = 1 << 30;

    /// The fewest sockets that hold as much as so many groups of ordinary ones would, or as many as steering takes.
    fn of(groups: usize) -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        let ordinary = groups * SOCKETS_PER_GROUP;
        let total_bytes = socket.recv_buffer_size()? * ordinary;
        let socket = UdpSocket::from(socket);
        sys::ask_for_buffer(&socket, total_bytes.min(Self::MOST_BYTES) / 2)?;
        let largest = sys::queue_state(&socket)?.limit_bytes as usize;
        let is_steered =
            groups >= LEAST_STEERED_GROUPS && total_bytes / steering::SOCKETS <= largest;
        let least = if is_steered { steering::SOCKETS } else { 1 };
        let fits =
            |&count: &usize| ordinary.is_multiple_of(count) && total_bytes / count <= largest;
        let sockets = (least..ordinary).find(fits).unwrap_or(ordinary);
        Ok(Self { sockets, asked_bytes: total_bytes / sockets / 2, total_bytes, is_steered })
    }
}

fn bind_socket(
    address: SocketAddr,
    join_group: bool,
    buffer_bytes: usize,
) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_port(join_group)?;
    let socket = UdpSocket::from(socket);
    sys::ask_for_buffer(&socket, buffer_bytes)?;
    sys::enable_control_messages(&socket)?;
    socket2::SockRef::from(&socket).bind(&address.into())?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::time::Duration;

    use keelway_intake::Origin;

    use super::*;

    fn lone(groups: usize) -> Layout {
        Layout { groups, gets_tickets: false, has_room_for_tickets: true }
    }

    pub(super) fn loopback() -> Port {
        Port::bind("127.0.0.1:0".parse().unwrap(), lone(1)).unwrap()
    }

    pub(super) fn next_batch(port: &Port) -> Batch {
        crate::wake::EventFd::new().unwrap().wait(&port.sockets, Some(Duration::from_secs(10)));
        let mut batch = Batch::new(false);
        batch.receive(port, Duration::ZERO).unwrap();
        batch
    }

    #[test]
    fn short_datagrams_from_one_sender_reach_every_socket() {
        let (port, sender) = (loopback(), UdpSocket::bind("127.0.0.1:0").unwrap());
        (0..200).for_each(|_| _ = sender.send_to(&[], port.address).unwrap());
        let queued = |socket| sys::queue_state(socket).unwrap().queued_bytes;
        assert!(port.sockets.iter().all(|socket| queued(socket) > 0));
    }

    fn steered() -> Option<Port> {
        let port = Port::bind("127.0.0.1:0".parse().unwrap(), lone(LEAST_STEERED_GROUPS)).unwrap();
        if port.steering.is_none() {
            _ = writeln!(io::stderr(), "SKIPPED: this process may not have large socket buffers");
        }
        port.steering.is_some().then_some(port)
    }

    #[test]
    fn one_signature_goes_to_one_steered_socket_from_any_sender_and_many_reach_all() {
        let Some(port) = steered() else { return };
        let send = |first| {
            UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&[first; 64], port.address).unwrap()
        };
        let in_use = || {
            port.sockets.iter().filter(|it| sys::queue_state(it).unwrap().queued_bytes > 0).count()
        };
        (0..50).for_each(|_| _ = send(7));
        assert_eq!(in_use(), 1);
        (0..50).for_each(|first| _ = send(first));
        assert_eq!(in_use(), steering::SOCKETS);
    }

    #[test]
    fn a_flood_that_is_aimed_at_one_steered_socket_is_soon_spread_over_all() {
        let (Some(port), sender) = (steered(), UdpSocket::bind("127.0.0.1:0").unwrap()) else {
            return;
        };
        let send = || (0..100).for_each(|_| _ = sender.send_to(&[7; 64], port.address).unwrap());
        for _ in 0..700 {
            send();
            next_batch(&port);
        }
        send();
        assert!(port.sockets.iter().all(|it| sys::queue_state(it).unwrap().queued_bytes > 0));
    }

    #[test]
    fn a_socket_whose_reader_has_lost_its_core_is_read_by_another() {
        let Some(port) = steered() else { return };
        UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&[7; 64], port.address).unwrap();
        assert!(
            (0..steering::SOCKETS).all(|socket| port.steering.as_ref().unwrap()[0].claim(socket))
        );
        while next_batch(&port).len() == 0 {}
    }

    #[test]
    fn a_backlog_that_another_worker_is_reading_does_not_pass_for_an_empty_socket() {
        let Some(port) = steered() else { return };
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        (0..2000).for_each(|_| _ = sender.send_to(&[7; 64], port.address).unwrap());
        next_batch(&port);
        let mut batch = Batch::new(false);
        (0..steering::SOCKETS).for_each(|it| _ = port.steering.as_ref().unwrap()[0].claim(it));
        assert!(batch.receive(&port, Duration::ZERO).unwrap() && batch.len() > 0);
    }

    #[test]
    fn a_datagram_has_its_source_and_receive_time_in_both_families() {
        let Ok(port) = Port::bind("[::]:0".parse().unwrap(), lone(1)) else {
            // The test harness would hide `eprintln!` from CI.
            _ = writeln!(io::stderr(), "SKIPPED: this machine has no IPv6");
            return;
        };
        let ipv4_only = loopback();
        for (port, host) in [(&port, "127.0.0.1"), (&port, "::1"), (&ipv4_only, "127.0.0.1")] {
            let Ok(sender) = UdpSocket::bind((host, 0)) else { continue };
            sender.send_to(&[7; 3000], (host, port.address.port())).unwrap();
            let batch = next_batch(port);
            let packet = batch.packets(Queue::Open, Duration::ZERO)[0];
            assert_eq!(packet.origin, Origin::Network(sender.local_addr().unwrap()));
            assert_eq!(packet.bytes, [7; sys::DATAGRAM_BYTES]);
            assert!(!packet.received_unix.is_zero());
        }
    }

    #[test]
    fn datagrams_that_find_the_buffer_full_are_counted() {
        let (port, sender) = (loopback(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let sent = u64::from(port.buffer_bytes) * port.sockets.len() as u64 / 1000;
        (0..sent).for_each(|_| _ = sender.send_to(&[0; 1228], port.address).unwrap());
        let (mut batch, mut received, mut more) = (Batch::new(false), 0, true);
        while more {
            batch.clear();
            more = batch.receive(&port, Duration::ZERO).unwrap();
            received += batch.packets(Queue::Open, Duration::ZERO).len() as u64;
        }
        assert!(received < sent);
        assert_eq!(received + port.drops(), sent);
    }
}
