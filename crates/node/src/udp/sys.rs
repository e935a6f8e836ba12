//! The system calls that `socket2` lacks. All of this crate's `unsafe` is here.
#![allow(unsafe_code)]

use std::io;
use std::mem::{size_of, size_of_val, zeroed};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::Duration;

use super::{Queue, SOCKETS_PER_OWNER};

/// Datagrams taken from a queue at once.
pub const BATCH: usize = 128;
const SHARE: usize = BATCH / SOCKETS_PER_OWNER;
/// Bytes kept of a datagram. What follows a fragment never affects a verdict, so the rest is cut.
pub const DATAGRAM_BYTES: usize = 1280;
pub const BATCH_BYTES: usize = BATCH * DATAGRAM_BYTES;

/// The only control message that the socket is asked for.
#[repr(C)]
struct Timestamp {
    header: libc::cmsghdr,
    time: libc::timespec,
}

/// What the kernel writes about a datagram, besides its bytes.
struct Envelope {
    buffer: libc::iovec,
    /// Large enough for either family.
    source: libc::sockaddr_in6,
    timestamp: Timestamp,
}

/// One received datagram.
pub struct Datagram<'a> {
    pub bytes: &'a [u8],
    pub source: SocketAddr,
    /// The kernel's receive time.
    pub received_unix: Option<Duration>,
}

/// Buffers for `recvmmsg`, holding the datagrams of the last call.
pub struct Batch {
    bytes: Vec<u8>,
    envelopes: Vec<Envelope>,
    headers: Vec<libc::mmsghdr>,
    len: usize,
}

impl Batch {
    pub fn new() -> Self {
        // SAFETY: both are C structs of integers and pointers, for which zero is a valid value.
        let (envelopes, headers) =
            (0..BATCH).map(|_| unsafe { zeroed::<(Envelope, libc::mmsghdr)>() }).unzip();
        Self { bytes: vec![0; BATCH_BYTES], envelopes, headers, len: 0 }
    }

    /// Replaces the batch by an equal share from each socket, without waiting. Returns whether any
    /// may hold more.
    pub fn receive(&mut self, queue: &Queue) -> io::Result<bool> {
        self.len = 0;
        queue.0.iter().try_fold(false, |more, socket| Ok(more | (self.add_share(socket)? == SHARE)))
    }

    fn add_share(&mut self, socket: &UdpSocket) -> io::Result<usize> {
        let headers = &mut self.headers[self.len..][..SHARE];
        let buffers = self.bytes.chunks_exact_mut(DATAGRAM_BYTES).skip(self.len);
        for ((header, envelope), buffer) in
            headers.iter_mut().zip(&mut self.envelopes[self.len..]).zip(buffers)
        {
            envelope.buffer.iov_base = buffer.as_mut_ptr().cast();
            envelope.buffer.iov_len = buffer.len();
            let header = &mut header.msg_hdr;
            header.msg_iov = &raw mut envelope.buffer;
            header.msg_iovlen = 1;
            header.msg_name = (&raw mut envelope.source).cast();
            header.msg_namelen = size_of::<libc::sockaddr_in6>() as _;
            header.msg_control = (&raw mut envelope.timestamp).cast();
            header.msg_controllen = size_of::<Timestamp>() as _;
        }
        let (fd, headers) = (socket.as_raw_fd(), headers.as_mut_ptr());
        // SAFETY: there are SHARE headers, and each points at buffers of the stated sizes that
        // `self` owns and that nothing else uses during the call.
        let count = unsafe {
            libc::recvmmsg(fd, headers, SHARE as _, libc::MSG_DONTWAIT as _, std::ptr::null_mut())
        };
        let count = match usize::try_from(count).map_err(|_| io::Error::last_os_error()) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            count => count?,
        };
        self.len += count;
        Ok(count)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn iter(&self) -> impl Iterator<Item = Datagram<'_>> {
        let buffers = self.bytes.chunks_exact(DATAGRAM_BYTES);
        let parts = self.headers[..self.len].iter().zip(&self.envelopes).zip(buffers);
        parts.map(|((header, envelope), buffer)| {
            let Timestamp { header: control, time } = &envelope.timestamp;
            let stamped =
                header.msg_hdr.msg_controllen != 0 && control.cmsg_type == libc::SCM_TIMESTAMPNS;
            Datagram {
                bytes: &buffer[..header.msg_len as usize],
                source: source_address(&envelope.source),
                received_unix: stamped
                    .then(|| Duration::new(time.tv_sec.max(0) as u64, time.tv_nsec as u32)),
            }
        })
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

pub fn enable_timestamps(socket: &UdpSocket) -> io::Result<()> {
    set_option(socket, libc::SO_TIMESTAMPNS, &1)
}

/// Has `program` pick the socket for each datagram, in the group that `socket` belongs to.
pub fn attach_steering(socket: &UdpSocket, program: &[libc::sock_filter]) -> io::Result<()> {
    let program = libc::sock_fprog { len: program.len() as _, filter: program.as_ptr().cast_mut() };
    set_option(socket, libc::SO_ATTACH_REUSEPORT_CBPF, &program)
}

fn set_option<T>(socket: &UdpSocket, name: libc::c_int, value: &T) -> io::Result<()> {
    let (fd, value) = (socket.as_raw_fd(), std::ptr::from_ref(value).cast());
    // SAFETY: `value` points at a live `T` of the stated size, which the kernel only reads.
    check(unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, name, value, size_of::<T>() as _) })
}

fn check(status: libc::c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
