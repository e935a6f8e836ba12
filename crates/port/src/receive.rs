//! One call of `recvmmsg`, whose datagrams end up in cells.
#![allow(unsafe_code)]

use std::io;
use std::mem::zeroed;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime};

use keelway_ring::{Cell, Cells, DATAGRAM_BYTES, Envelope};

pub const MESSAGES_PER_CALL: usize = 16;
/// A message may be a whole GRO batch. The extra bytes keep the buffers out of each other's cache sets.
const MESSAGE_BYTES: usize = (64 << 10) + 1280;

/// What the kernel is told of a message, and what it writes besides its bytes.
struct Parts {
    /// A cell, and then room for the rest of a GRO batch.
    buffers: [libc::iovec; 2],
    /// Large enough for either family.
    source: libc::sockaddr_in6,
    /// Room for a receive time and a segment size.
    control: [u64; 8],
}

/// What a call brought.
#[derive(Default)]
pub struct Received {
    /// Datagrams and GRO batches.
    pub messages: usize,
    /// When the last of them had come.
    pub last_unix: Option<Duration>,
    /// Datagrams for which the pool had no cell.
    pub lost: u64,
}

pub struct Receiver {
    /// For each message of a call, what does not fit in its cell.
    overflow: Vec<u8>,
    /// The cells that a call is given, and those that are left. Both are empty between calls.
    offered: Vec<Cell>,
    blank: Vec<Cell>,
}

impl Default for Receiver {
    fn default() -> Self {
        let overflow = vec![0; MESSAGES_PER_CALL * MESSAGE_BYTES];
        Self { overflow, offered: Vec::new(), blank: Vec::new() }
    }
}

impl Receiver {
    /// Adds the datagrams that the caller `keeps` to `kept`. The kernel writes a lone datagram
    /// straight to its cell, and only GRO batches are copied.
    pub fn receive(
        &mut self,
        socket: &UdpSocket,
        cells: &Cells,
        kept: &mut Vec<Cell>,
        mut keeps: impl FnMut(&[u8]) -> bool,
    ) -> io::Result<Received> {
        // SAFETY: both are C structs of integers and pointers, for which zero is a valid value.
        let (mut parts, mut headers) = unsafe { zeroed() };
        cells.take_blank(MESSAGES_PER_CALL, &mut self.offered);
        let messages = self.call(socket, cells, &mut parts, &mut headers);
        let mut received =
            Received { messages: *messages.as_ref().unwrap_or(&0), ..Received::default() };
        self.blank.extend(self.offered.drain(received.messages..));
        let buffers = self.offered.drain(..).zip(self.overflow.chunks_exact_mut(MESSAGE_BYTES));
        for ((mut cell, whole), (header, parts)) in buffers.zip(headers.iter().zip(&parts)) {
            let (len, (envelope, segment_bytes)) = (header.msg_len as usize, open(header, parts));
            received.last_unix = Some(envelope.received_unix);
            if len <= segment_bytes && len < DATAGRAM_BYTES {
                cells.fill(&mut cell, len, false, envelope);
                if keeps(cells.bytes(&cell)) { &mut *kept } else { &mut self.blank }.push(cell);
                continue;
            }
            whole[..DATAGRAM_BYTES].copy_from_slice(cells.room(&mut cell));
            self.blank.push(cell);
            for datagram in whole[..len].chunks(segment_bytes).filter(|it| keeps(it)) {
                if self.blank.is_empty() {
                    cells.take_blank(MESSAGES_PER_CALL, &mut self.blank);
                }
                let Some(mut cell) = self.blank.pop() else {
                    received.lost += 1;
                    continue;
                };
                cells.copy(&mut cell, datagram);
                cells.fill(&mut cell, datagram.len(), len > segment_bytes, envelope);
                kept.push(cell);
            }
        }
        cells.release(self.blank.drain(..));
        messages.map(|_| received)
    }

    fn call(
        &mut self,
        socket: &UdpSocket,
        cells: &Cells,
        parts: &mut [Parts; MESSAGES_PER_CALL],
        headers: &mut [libc::mmsghdr; MESSAGES_PER_CALL],
    ) -> io::Result<usize> {
        let buffers = self.offered.iter_mut().zip(self.overflow.chunks_exact_mut(MESSAGE_BYTES));
        for ((header, parts), (cell, overflow)) in headers.iter_mut().zip(parts).zip(buffers) {
            parts.buffers = [cells.room(cell), &mut overflow[DATAGRAM_BYTES..]]
                .map(|it| libc::iovec { iov_base: it.as_mut_ptr().cast(), iov_len: it.len() });
            let header = &mut header.msg_hdr;
            header.msg_iov = parts.buffers.as_mut_ptr();
            header.msg_iovlen = parts.buffers.len() as _;
            header.msg_name = (&raw mut parts.source).cast();
            header.msg_namelen = size_of_val(&parts.source) as _;
            header.msg_control = (&raw mut parts.control).cast();
            header.msg_controllen = size_of_val(&parts.control) as _;
        }
        let (fd, headers, most) = (socket.as_raw_fd(), headers.as_mut_ptr(), self.offered.len());
        // SAFETY: the first `most` headers point at buffers of the stated sizes, which nothing else uses during the call.
        let count = unsafe {
            libc::recvmmsg(fd, headers, most as _, libc::MSG_DONTWAIT as _, std::ptr::null_mut())
        };
        match usize::try_from(count).map_err(|_| io::Error::last_os_error()) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
            count => count,
        }
    }
}

/// The envelope of a message that was just read, and the length of its datagrams.
fn open(header: &libc::mmsghdr, parts: &Parts) -> (Envelope, usize) {
    let (mut received_unix, mut segment_bytes) = (None, usize::MAX);
    // SAFETY: the header still points at its parts, in which the kernel has just written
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
    let received_unix =
        received_unix.unwrap_or_else(|| SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
    (Envelope { source: source_address(&parts.source), received_unix }, segment_bytes)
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
