//! A node's UDP port: several sockets on one address, which form one or two queues.
//!
//! Every port has an open queue. A node with peers also has one for packets with a ticket, which the
//! kernel keeps strangers out of, and which is read first.
//!
//! Where the process has the rights, each socket has [the kernel's filter](keelway_ring), which copies packets
//! to the queue's ring. The sockets then get only what finds that full. A [`Reader`] takes packets from both, and each
//! stays in its [`Cell`] until it is [released](Port::release).
//!
//! Where the kernel allows large buffers, a node with several workers has four sockets in each queue. Without a ring, it
//! steers packets to them by their signatures. The limit on buffers is for each socket, so elsewhere more sockets ride out a longer stall
//! without root. The kernel then picks one at random for each datagram, so no sender can aim at a small one.
//!
//! # Order of calls
//!
//! [Bind](Port::bind) the port once, and give each worker a [`Reader`]. The worker [reads](Reader::read) cells, gets
//! their bytes by [`Port::packet`], and releases them in any order. It [waits](Port::wait) when there are none.
//! A cell that is kept takes room from new packets, so let it go once it [is needed](Port::is_needed).

mod counts;
mod filter;
mod flood;
mod groups;
mod guard;
mod program;
mod reader;
mod receive;
mod shedding;
mod steering;
mod sys;
#[cfg(test)]
mod tests;
mod tickets;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use keelway_intake::{Origin, Packet};
pub use keelway_ring::{Cell, Queue, Rules};
use keelway_ring::{Cells, Envelope, FinishedSets};
use keelway_tickets::Keyring;
use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};

pub use self::filter::{Filter, NoFilter};
pub use self::guard::Guard;
use self::program::Program;
pub use self::reader::Reader;
use self::steering::Steering;

/// The receive buffer asked for on each socket. The kernel grants at most `net.core.rmem_max`, and
/// doubles that for its own bookkeeping.
pub const SOCKET_BUFFER_BYTES: usize = 8 << 20;

const SOCKETS_PER_GROUP: usize = 4;
/// Fewer workers seldom read at the same time.
const LEAST_STEERED_GROUPS: usize = 6;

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

impl Layout {
    /// 1, or 2 with a ticketed queue.
    pub fn queues(self) -> usize {
        1 + usize::from(self.gets_tickets && self.has_room_for_tickets)
    }
}

/// The sockets and rings on one address.
pub struct Port {
    /// Those of the open queue, and then as many of the ticketed one. Any further ones count as open.
    sockets: Vec<UdpSocket>,
    /// Without those that are only for multicast groups.
    pub sockets_per_queue: usize,
    /// The address that they are bound to.
    pub address: SocketAddr,
    /// What the kernel granted to each socket.
    pub buffer_bytes: u32,
    /// Which strangers' datagrams are only counted.
    pub rules: Arc<Rules>,
    /// Why there are no rings, if there are none.
    pub no_filter: Option<NoFilter>,
    cells: Cells,
    /// Keeps the filter at a link's ingress.
    link: Option<OwnedFd>,
    /// The tickets that the node gives and honours.
    pub keyring: Arc<Keyring>,
    /// What it knows of floods.
    pub guard: Guard,
    /// The places of the ticketed queue's sockets.
    ticketed: Range<usize>,
    /// For each queue.
    steering: Option<[Steering; 2]>,
    groups: Vec<groups::Group>,
    /// For each socket, the receive time of the last packet that was read from it, in nanoseconds.
    read_up_to: Vec<AtomicU64>,
    /// For each queue.
    socket_states: [reader::SocketState; 2],
    /// For each queue: what its sockets had dropped when they were last asked, and what readers have dropped.
    drops: [Mutex<u64>; 2],
    lost: [AtomicU64; 2],
    /// What readers have filtered.
    junk: AtomicU64,
    duplicates: AtomicU64,
    /// When the last traffic that they read from a socket had come, since 1970.
    last_traffic_ns: AtomicU64,
    load_shedder: shedding::LoadShedder,
}

impl Port {
    /// Fails if anything else is bound to the address, another node included.
    pub fn bind(address: SocketAddr, layout: Layout, filter: Filter) -> io::Result<Self> {
        // Bound with SO_REUSEPORT, the first socket would join another node's group and take half
        // of its packets. Set afterwards, the option lets only the later ones join.
        let Sizes { sockets: count, asked_bytes, is_steered, .. } = Sizes::of(layout.groups)?;
        let first = bind_socket(address, false, asked_bytes)?;
        let (address, buffer_bytes) = (first.local_addr()?, sys::queue_state(&first)?.limit_bytes);
        socket2::SockRef::from(&first).set_reuse_port(true)?;
        let queues = layout.queues();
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
        let (cells, rules, no_filter) = filter.prepare(sockets.len() / count)?;
        for (at, socket) in sockets.iter().enumerate() {
            filter::attach(&cells, Queue::BOTH[at / count], socket)?;
        }
        // Steering learns of an aimed flood only from what is read from sockets, which a ring hides until it is full.
        let steering = (is_steered && cells.rings.is_none()).then(Default::default);
        let port = Self {
            rules: Arc::new(rules),
            no_filter,
            cells,
            link: None,
            socket_states: Default::default(),
            lost: Default::default(),
            junk: 0.into(),
            duplicates: 0.into(),
            last_traffic_ns: 0.into(),
            guard: Guard::new(program, keyring.clone(), !ticketed.is_empty()),
            read_up_to: sockets.iter().map(|_| AtomicU64::new(0)).collect(),
            steering,
            sockets,
            sockets_per_queue: count,
            address,
            buffer_bytes,
            keyring,
            ticketed,
            groups: Vec::new(),
            drops: Default::default(),
            load_shedder: shedding::LoadShedder::new(!layout.gets_tickets),
        };
        port.update_program();
        Ok(port)
    }

    /// What the kernel would let a queue of so many groups hold unread.
    pub fn most_buffered_bytes(groups: usize) -> io::Result<u64> {
        Ok(Sizes::of(groups)?.total_bytes as u64)
    }

    /// The sets whose further packets the port only counts. The node keeps it up to date.
    pub fn finished_sets(&self) -> Arc<FinishedSets> {
        self.rules.finished.clone()
    }

    /// The packet in one of this port's cells, without its ticket.
    #[inline]
    pub fn packet<'a>(&'a self, cell: &'a Cell) -> Packet<'a> {
        let Envelope { source, received_unix } = self.cells.envelope(cell);
        let holder = self.cells.holder(cell);
        let origin = holder.map_or(Origin::Network(source), |it| Origin::Ticketed(source, it));
        Packet { bytes: self.bytes(cell), origin, received_unix }
    }

    /// Only its bytes. Finding them loads nothing from the cell, so this suits prefetching.
    #[inline]
    pub fn bytes<'a>(&'a self, cell: &'a Cell) -> &'a [u8] {
        self.cells.bytes(cell)
    }

    /// Lets other packets have these cells. Any thread may call it, with cells in any order.
    pub fn release(&self, cells: impl IntoIterator<Item = Cell>) {
        self.cells.release(cells);
    }

    /// Whether the packet should be settled or turned away now, since many have come after it.
    #[inline]
    pub fn is_needed(&self, cell: &Cell) -> bool {
        self.cells.is_needed(cell)
    }

    /// About how many packets can be held before the oldest [is needed](Self::is_needed).
    pub fn most_held(&self) -> usize {
        self.cells.most_held()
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
        let state = sys::queue_state(&self.sockets[self.laggard(queue)])?;
        Ok(state.queued_bytes as f32 / state.limit_bytes as f32)
    }

    /// The place of the socket that has been read least far, of those that share the queue's packets.
    fn laggard(&self, queue: Queue) -> usize {
        let shared = self.places(queue).take(self.sockets_per_queue);
        shared.min_by_key(|&it| self.read_up_to(it)).unwrap_or(0)
    }

    /// The steering that covers a socket, and the socket's number there.
    fn steering_of(&self, socket: usize) -> Option<(&Steering, usize)> {
        let queues = self.steering.as_ref().filter(|_| socket < self.ticketed.end)?;
        Some((&queues[socket / self.sockets_per_queue], socket % self.sockets_per_queue))
    }

    fn read_up_to(&self, socket: usize) -> u64 {
        self.read_up_to[socket].load(Relaxed)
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
