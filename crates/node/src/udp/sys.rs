//! The system calls that `socket2` lacks. All of this crate's `unsafe` is here.
#![allow(unsafe_code)]

use std::io;
use std::mem::{size_of, size_of_val, zeroed};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelway_fragment::{DATA_BYTES, PARITY_BYTES};
use keelway_intake::{Origin, Packet};
use keelway_relay::PROBE_BYTES;
use keelway_tickets::{Book, TICKET_BYTES, Ticket};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{Port, Queue};

/// A batch is full once it has this many packets.
const BATCH: usize = 256;
const MESSAGES_PER_CALL: usize = 16;
/// A message may be a whole GRO batch. The extra line keeps the buffers out of each other's cache sets.
const MESSAGE_BYTES: usize = (64 << 10) + 1280;
/// Bytes kept of a datagram: more than a fragment and a relay's permit. The rest never affects a verdict.
pub const DATAGRAM_BYTES: usize = 1344;

/// What the kernel is told of a message, and what it writes besides its bytes.
struct Envelope {
    /// The message's place in the batch, and then room for the rest of a GRO batch.
    buffers: [libc::iovec; 2],
    /// Large enough for either family.
    source: libc::sockaddr_in6,
    /// Room for a receive time and a segment size.
    control: [u64; 8],
}

/// Where a packet is in the batch, and what the kernel said of it.
struct Place {
    start: u32,
    len: u32,
    source: SocketAddr,
    received_unix: Option<Duration>,
    /// The datagram's last bytes, even if it is too long to keep whole.
    tail: Option<Ticket>,
    /// Whether it came in one GRO batch with the packet before it.
    is_in_train: bool,
    /// The holder of its ticket, if that has priority.
    holder: Option<u32>,
}

/// The packets that were received since [`Batch::clear`]. Only the pages that they touch take memory.
pub struct Batch {
    /// The kernel writes each lone datagram straight to its place here. Only GRO batches are copied.
    bytes: Vec<u8>,
    used: usize,
    places: Vec<Place>,
    /// For each message of a call, what does not fit in its place.
    overflow: Vec<u8>,
    /// The sockets that this read has not yet emptied.
    unemptied: Vec<usize>,
}

impl Batch {
    /// With `touch`, the pages that single datagrams need are taken now.
    pub fn new(touch: bool) -> Self {
        let overflow = vec![0; MESSAGES_PER_CALL * MESSAGE_BYTES];
        // Each queue's last call may go past a full batch, and bring only whole GRO batches.
        let mut bytes =
            vec![0; (BATCH + 2 * MESSAGES_PER_CALL) * DATAGRAM_BYTES + 2 * overflow.len()];
        bytes[..usize::from(touch) * BATCH * DATAGRAM_BYTES].fill(1);
        Self { bytes, used: 0, places: Vec::new(), overflow, unemptied: Vec::new() }
    }

    pub fn clear(&mut self) {
        self.used = 0;
        self.places.clear();
    }

    /// Adds what the sockets hold, without waiting, and returns whether they may hold more. The open
    /// queue gets the room that the ticketed one leaves, as far as its ration allows.
    pub fn receive(&mut self, port: &Port, now: Duration) -> io::Result<bool> {
        // One of two queues is usually empty, and one call for all sockets is cheaper than a read of each.
        let polled =
            port.sockets.iter().filter(|_| port.has_ticketed_queue() && port.sockets.len() > 2);
        let mut polled = Vec::from_iter(polled.map(|it| PollFd::new(it, PollFlags::IN)));
        if !polled.is_empty() && poll(&mut polled, Some(&Timespec::default())).is_err() {
            polled.clear();
        }
        let has_packets =
            |socket: &usize| polled.get(*socket).is_none_or(|it| !it.revents().is_empty());
        let (had_room, mut holds_more) = (self.places.len() < BATCH, false);
        for queue in [Queue::Ticketed, Queue::Open] {
            if queue == Queue::Open && port.guard.ration_due(now).is_some() {
                break;
            }
            self.unemptied.clear();
            self.unemptied.extend(port.places(queue).filter(has_packets));
            let before = self.places.len();
            // The open queue gets one call even if the batch has just filled. Its wait would otherwise
            // never be seen, and no helper would be called for it.
            let most = if queue == Queue::Open && had_room { BATCH.max(before + 1) } else { BATCH };
            self.read_unemptied(port, most, false)?;
            if self.places.is_empty() && !self.unemptied.is_empty() {
                // Two readers of a socket slow each other down, but that beats having nothing to do.
                self.read_unemptied(port, most, true)?;
            }
            if let read @ 1.. = self.places.len() - before {
                port.guard.note_read(queue, read, now);
                self.take_tickets(before, (port, queue), &port.keyring.book(), now);
            }
            holds_more |= !self.unemptied.is_empty();
        }
        if !holds_more {
            port.note_emptied();
        }
        Ok(holds_more)
    }

    /// The socket that lags most is read first, or a backlog would scatter each set over many batches. A steered
    /// one is read until it is empty, and is left to any worker that is reading it, unless this one `joins` in.
    fn read_unemptied(&mut self, port: &Port, most: usize, joins: bool) -> io::Result<()> {
        let mut backlogged = Vec::new();
        // SAFETY: both are C structs of integers and pointers, for which zero is a valid value.
        let (mut envelopes, mut headers) = unsafe { zeroed() };
        while self.places.len() < most
            && let Some(at) =
                (0..self.unemptied.len()).min_by_key(|&at| port.read_up_to(self.unemptied[at]))
        {
            let (socket, before) = (self.unemptied[at], self.places.len());
            let steering = port.steering_of(socket).filter(|it| it.0.is_on());
            if let Some((it, lane)) = steering.filter(|(it, lane)| !it.claim(*lane) && !joins) {
                // If it passed for empty, the helpers would go to sleep just when they are needed.
                backlogged.extend(it.has_backlog(lane).then_some(socket));
                self.unemptied.swap_remove(at);
                continue;
            }
            let mut holds_more = true;
            while holds_more && self.places.len() < most {
                let first = self.used;
                let count = self.read(&port.sockets[socket], &mut envelopes, &mut headers)?;
                self.used += count * DATAGRAM_BYTES;
                for (message, (header, envelope)) in
                    headers.iter().zip(&envelopes).take(count).enumerate()
                {
                    self.unpack(message, first + message * DATAGRAM_BYTES, header, envelope);
                }
                holds_more = count == MESSAGES_PER_CALL;
                if steering.is_none() {
                    break;
                }
            }
            steering.inspect(|(it, lane)| it.release(*lane, holds_more));
            if let Some(time) = self.places[before..].last().and_then(|last| last.received_unix) {
                port.read_up_to[socket].store(time.as_nanos() as u64, Relaxed);
            }
            if let (Some((steering, lane)), read @ 1..) =
                (port.steering_of(socket), self.places.len() - before)
                && steering.note_read(lane, read)
            {
                port.update_program();
            }
            if !holds_more {
                self.unemptied.swap_remove(at);
            }
        }
        self.unemptied.append(&mut backlogged);
        Ok(())
    }

    /// Looks up the tickets of all but the `first` few packets, which came from this queue, and cuts them off.
    fn take_tickets(
        &mut self,
        first: usize,
        (port, queue): (&Port, Queue),
        book: &Book,
        now: Duration,
    ) {
        let mut last_sender = None;
        for place in &mut self.places[first..] {
            let pair = place.tail.and_then(|tail| book.holder(&tail));
            let sender = pair.map(|it| it.number);
            if std::mem::replace(&mut last_sender, sender) != sender && place.is_in_train {
                port.guard.note_mixed_train();
            }
            if let Some(pair) = pair {
                pair.note_ticket();
                place.holder =
                    sender.filter(|_| queue == Queue::Ticketed && !pair.conduct.is_suspended());
                // A probe's ticket is one of its fields, and a fragment's own end may look like one.
                let len = place.len as usize;
                let would_cut = |whole| (whole..whole + TICKET_BYTES).contains(&len);
                if (PROBE_BYTES + 1..DATAGRAM_BYTES).contains(&len)
                    && ![DATA_BYTES, PARITY_BYTES].into_iter().any(would_cut)
                {
                    place.len -= TICKET_BYTES as u32;
                }
            } else if let (Queue::Ticketed, Some(guess)) = (queue, &place.tail)
                && !port.guard.note_guess(book, guess, now)
            {
                // It counts as malformed.
                place.len = 0;
            }
        }
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    /// The bytes of each packet but the `first` few that were read.
    pub fn bytes_from(&self, first: usize) -> impl Iterator<Item = &[u8]> {
        self.places[first..].iter().map(|place| self.bytes_at(place))
    }

    /// The packets that have priority or else the others, in the order of arrival. One that the kernel did
    /// not stamp came `now`.
    pub fn packets(&self, queue: Queue, now: Duration) -> Vec<Packet<'_>> {
        let places =
            self.places.iter().filter(|it| it.holder.is_some() == (queue == Queue::Ticketed));
        let mut packets = Vec::with_capacity(places.clone().count());
        packets.extend(places.map(|place| Packet {
            bytes: self.bytes_at(place),
            origin: match place.holder {
                Some(holder) => Origin::Ticketed(place.source, holder),
                None => Origin::Network(place.source),
            },
            received_unix: place.received_unix.unwrap_or(now),
        }));
        packets.sort_by_key(|packet| packet.received_unix);
        packets
    }

    fn bytes_at(&self, place: &Place) -> &[u8] {
        &self.bytes[place.start as usize..][..place.len as usize]
    }

    fn read(
        &mut self,
        socket: &UdpSocket,
        envelopes: &mut [Envelope; MESSAGES_PER_CALL],
        headers: &mut [libc::mmsghdr; MESSAGES_PER_CALL],
    ) -> io::Result<usize> {
        let places = self.bytes[self.used..][..MESSAGES_PER_CALL * DATAGRAM_BYTES]
            .chunks_exact_mut(DATAGRAM_BYTES);
        let buffers = places.zip(self.overflow.chunks_exact_mut(MESSAGE_BYTES));
        for ((header, envelope), (place, overflow)) in
            headers.iter_mut().zip(envelopes).zip(buffers)
        {
            envelope.buffers = [place, &mut overflow[DATAGRAM_BYTES..]]
                .map(|it| libc::iovec { iov_base: it.as_mut_ptr().cast(), iov_len: it.len() });
            let header = &mut header.msg_hdr;
            header.msg_iov = envelope.buffers.as_mut_ptr();
            header.msg_iovlen = envelope.buffers.len() as _;
            header.msg_name = (&raw mut envelope.source).cast();
            header.msg_namelen = size_of_val(&envelope.source) as _;
            header.msg_control = (&raw mut envelope.control).cast();
            header.msg_controllen = size_of_val(&envelope.control) as _;
        }
        let (fd, headers, most) = (socket.as_raw_fd(), headers.as_mut_ptr(), MESSAGES_PER_CALL);
        // SAFETY: there are `most` headers, and each points at buffers of the stated sizes that
        // nothing else uses during the call.
        let count = unsafe {
            libc::recvmmsg(fd, headers, most as _, libc::MSG_DONTWAIT as _, std::ptr::null_mut())
        };
        match usize::try_from(count).map_err(|_| io::Error::last_os_error()) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
            count => count,
        }
    }

    /// Cuts a message that was just read, and whose head is at `start`, into its datagrams.
    fn unpack(
        &mut self,
        message: usize,
        start: usize,
        header: &libc::mmsghdr,
        envelope: &Envelope,
    ) {
        let message_bytes = header.msg_len as usize;
        let (mut received_unix, mut segment_bytes) = (None, message_bytes);
        // SAFETY: the header still points at its envelope, in which the kernel has just written
        // `msg_controllen` bytes of control messages. Each holds the type that its name stands for.
        unsafe {
            let mut control = libc::CMSG_FIRSTHDR(&header.msg_hdr);
            while let Some(&libc::cmsghdr { cmsg_level, cmsg_type, .. }) = control.as_ref() {
                let data = libc::CMSG_DATA(control);
                if (cmsg_level, cmsg_type) == (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) {
                    let stamp = data.cast::<libc::timespec>().read_unaligned();
                    received_unix =
                        Some(Duration::new(stamp.tv_sec.max(0) as u64, stamp.tv_nsec as u32));
                } else if (cmsg_level, cmsg_type) == (libc::SOL_UDP, libc::UDP_GRO) {
                    segment_bytes = data.cast::<libc::c_int>().read_unaligned().max(1) as usize;
                }
                control = libc::CMSG_NXTHDR(&header.msg_hdr, control);
            }
        }
        let source = source_address(&envelope.source);
        let place = |start: usize, datagram: &[u8], is_in_train| {
            let (start, len) = (start as u32, datagram.len().min(DATAGRAM_BYTES) as u32);
            let tail = Ticket::at_end_of(datagram);
            Place { start, len, source, received_unix, tail, is_in_train, holder: None }
        };
        if message_bytes <= segment_bytes.min(DATAGRAM_BYTES) {
            // An empty datagram is a packet too.
            return self.places.push(place(start, &self.bytes[start..][..message_bytes], false));
        }
        let whole = &mut self.overflow[message * MESSAGE_BYTES..][..MESSAGE_BYTES];
        whole[..DATAGRAM_BYTES].copy_from_slice(&self.bytes[start..][..DATAGRAM_BYTES]);
        let mut datagrams = whole[..message_bytes].chunks(segment_bytes);
        self.places.extend(datagrams.next().map(|first| place(start, first, false)));
        for datagram in datagrams {
            let kept = &datagram[..datagram.len().min(DATAGRAM_BYTES)];
            self.bytes[self.used..][..kept.len()].copy_from_slice(kept);
            self.places.push(place(self.used, datagram, true));
            self.used += kept.len();
        }
    }
}

fn source_address(source: &libc::sockaddr_in6) -> SocketAddr {
    let port = u16::from_be(source.sin6_port);
    if i32::from(source.sin6_family) == libc::AF_INET {
        // A `sockaddr_in` has its address where a `sockaddr_in6` has its flow label.
        (Ipv4Addr::from(source.sin6_flowinfo.to_ne_bytes()), port).into()
    } else {
        (Ipv6Addr::from(source.sin6_addr.s6_addr).to_canonical(), port).into()
    }
}

/// The state of a socket's receive queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueueState {
    pub queued_bytes: u32,
    pub limit_bytes: u32,
    /// Datagrams that the kernel dropped since the socket was made. It wraps.
    pub drops: u32,
}

pub fn queue_state(socket: &UdpSocket) -> io::Result<QueueState> {
    let mut info = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let mut len = size_of_val(&info) as libc::socklen_t;
    let (fd, value) = (socket.as_raw_fd(), info.as_mut_ptr().cast());
    // SAFETY: `value` points at `len` writable bytes.
    check(unsafe { libc::getsockopt(fd, libc::SOL_SOCKET, libc::SO_MEMINFO, value, &mut len) })?;
    Ok(QueueState {
        queued_bytes: info[libc::SK_MEMINFO_RMEM_ALLOC as usize],
        limit_bytes: info[libc::SK_MEMINFO_RCVBUF as usize],
        drops: info[libc::SK_MEMINFO_DROPS as usize],
    })
}

/// Asks for a receive buffer, which the kernel doubles. It grants at most `net.core.rmem_max`, unless
/// the process has `CAP_NET_ADMIN`.
pub fn ask_for_buffer(socket: &UdpSocket, bytes: usize) -> io::Result<()> {
    let bytes = bytes as libc::c_int;
    set_option(socket, libc::SOL_SOCKET, libc::SO_RCVBUFFORCE, &bytes)
        .or_else(|_| set_option(socket, libc::SOL_SOCKET, libc::SO_RCVBUF, &bytes))
}

/// Asks for receive times, and for GRO batches whole. A kernel without GRO cuts them itself.
pub fn enable_control_messages(socket: &UdpSocket) -> io::Result<()> {
    take_trains(socket, true);
    set_option(socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, &1)
}

/// Says whether the kernel may join a sender's datagrams into GRO batches, or *trains*.
pub fn take_trains(socket: &UdpSocket, takes: bool) {
    let _ = set_option(socket, libc::SOL_UDP, libc::UDP_GRO, &libc::c_int::from(takes));
}

/// Replaces the program of the socket's `SO_REUSEPORT` group, in one step.
pub fn load_program(socket: &UdpSocket, steps: &[libc::sock_filter]) -> io::Result<()> {
    attach(socket, libc::SO_ATTACH_REUSEPORT_CBPF, steps)
}

/// Says whether the kernel drops, and counts, all that comes for the socket. If it refuses the filter,
/// the socket stays open. Taking one off needs no memory, so that can't be refused for want of it.
pub fn drop_all(socket: &UdpSocket, drops: bool) {
    let keep_nothing = libc::sock_filter { code: libc::BPF_RET as u16, jt: 0, jf: 0, k: 0 };
    let _ = match drops {
        true => attach(socket, libc::SO_ATTACH_FILTER, &[keep_nothing]),
        false => set_option(socket, libc::SOL_SOCKET, libc::SO_DETACH_FILTER, &0),
    };
}

fn attach(socket: &UdpSocket, name: i32, steps: &[libc::sock_filter]) -> io::Result<()> {
    let program = libc::sock_fprog { len: steps.len() as _, filter: steps.as_ptr().cast_mut() };
    set_option(socket, libc::SOL_SOCKET, name, &program)
}

fn set_option<T>(socket: &UdpSocket, level: i32, name: i32, value: &T) -> io::Result<()> {
    let (fd, value) = (socket.as_raw_fd(), std::ptr::from_ref(value).cast());
    // SAFETY: `value` points at a live `T` of the stated size, which the kernel only reads.
    check(unsafe { libc::setsockopt(fd, level, name, value, size_of::<T>() as _) })
}

fn check(status: libc::c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
