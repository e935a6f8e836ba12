//! One thread's sockets. They wait for the uplink, and never for a destination.
//!
//! Nothing is remembered about a destination, so no fault of one can outlast it or reach another.

use std::collections::BTreeSet;
use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use nix::errno::Errno;
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, SockAddr, Socket, Type};

use super::round::Batch;
use keelway_peers::Peer;
use keelway_peers::{Counter, Counters};

/// The send buffer that the relay asks for, which Linux doubles. It is below what a device queues,
/// so a full uplink holds the sender back and loses nothing.
pub const SEND_BUFFER_BYTES: usize = 512 << 10;
const MULTICAST_HOPS: u32 = 64;
/// A busy uplink makes room within this time.
const DRAIN_WAIT: Duration = Duration::from_micros(100);
/// How long the sends of one call are offered to an uplink that keeps refusing them.
const UPLINK_PATIENCE: Duration = Duration::from_millis(50);
/// An ICMP error for an earlier datagram fails the next send once, wherever that goes.
const TRIES: usize = 3;

type Send<'a> = (&'a Batch, SocketAddr);

/// The kernel would ignore a batch's datagram length, and send it as one datagram that no peer takes.
#[derive(Debug, thiserror::Error)]
#[error("this kernel lacks UDP_SEGMENT; a node needs Linux 4.18 or later")]
pub struct OldKernel;

/// Asks for the feature and not for the version, since distributions bring features to old kernels.
pub fn check_kernel() -> Result<(), OldKernel> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None);
    match socket.map(|socket| setsockopt(&socket, sockopt::UdpGsoSegment, &0)) {
        Ok(Err(Errno::ENOPROTOOPT)) => Err(OldKernel),
        _ => Ok(()),
    }
}

pub(super) struct Outlet {
    listen: IpAddr,
    /// For IPv4 and IPv6, if the machine has them.
    sockets: [Option<Socket>; 2],
    counters: Arc<Counters>,
}

impl Outlet {
    /// Datagrams of `listen`'s family come from that address.
    pub fn new(listen: IpAddr, counters: Arc<Counters>) -> io::Result<Self> {
        let other = open(listen, !listen.is_ipv6()).ok();
        let mut sockets = [Some(open(listen, listen.is_ipv6())?), other];
        sockets.rotate_left(listen.is_ipv6().into());
        Ok(Self { listen, sockets, counters })
    }

    /// Sends one datagram that is no fragment, or loses it. Never waits.
    pub fn send_probe(&mut self, bytes: Vec<u8>, to: SocketAddr) {
        let batch = Batch { datagram_bytes: bytes.len(), bytes, is_paced: false };
        for _ in (0..TRIES).filter(|_| to != Peer::UNKNOWN) {
            match self.try_send(&[(&batch, to)]) {
                Ok(_) => return,
                Err(Errno::EAGAIN) => self.replace_socket(to),
                Err(_) => {}
            }
        }
    }

    /// Sends fragments, and counts each as sent or as lost.
    pub fn send(&mut self, sends: &[Send]) {
        let mut refused = self.offer(sends);
        // If only a few destinations are refused, the full queue is theirs and not the uplink's.
        let count = |sends: &[Send]| sends.iter().map(|send| send.1).collect::<BTreeSet<_>>().len();
        if !refused.is_empty() && count(&refused) > count(sends) / 2 {
            let since = Instant::now();
            while !refused.is_empty() && since.elapsed() < UPLINK_PATIENCE {
                std::thread::sleep(DRAIN_WAIT);
                refused = self.offer(&refused);
            }
        }
        self.count(Counter::RelayErrors, &refused);
    }

    /// Returns the sends for which a device's queue had no room.
    fn offer<'a>(&mut self, mut sends: &[Send<'a>]) -> Vec<Send<'a>> {
        let (mut refused, mut failures) = (Vec::new(), 0);
        while let Some(&first @ (batch, to)) = sends.first() {
            let result = self.try_send(sends);
            failures += 1;
            match result {
                Ok(sent) => {
                    self.count(Counter::RelayPackets, &sends[..sent]);
                    let bytes = sends[..sent].iter().map(|(batch, _)| batch.bytes.len()).sum();
                    self.counters.add(Counter::RelayBytes, bytes);
                }
                Err(Errno::ENOBUFS) => refused.push(first),
                Err(Errno::EAGAIN) if failures <= TRIES => {
                    match failures {
                        1 => std::thread::sleep(DRAIN_WAIT),
                        _ => self.replace_socket(to),
                    }
                    continue;
                }
                Err(_) if failures < TRIES => continue,
                // The route has no checksum offload or a small MTU, or there is no route at all.
                Err(cause @ (Errno::EIO | Errno::EINVAL | Errno::EMSGSIZE))
                    if batch.datagrams() > 1 =>
                {
                    self.send_singly(batch, to, cause);
                }
                Err(_) => self.count(Counter::RelayErrors, &[first]),
            }
            (sends, failures) = (&sends[result.unwrap_or(1)..], 0);
        }
        refused
    }

    fn send_singly(&mut self, batch: &Batch, to: SocketAddr, cause: Errno) {
        let single = |bytes: &[u8]| Batch { bytes: bytes.to_vec(), ..*batch };
        let singles: Vec<_> = batch.bytes.chunks(batch.datagram_bytes).map(single).collect();
        let sends: Vec<_> = singles.iter().map(|single| (single, to)).collect();
        if self.try_send(&sends[..1]).is_err() {
            return self.count(Counter::RelayErrors, &sends);
        }
        static SAID: Once = Once::new();
        SAID.call_once(|| tracing::warn!(%to, %cause, "a route refuses UDP_SEGMENT, so relaying over it takes more CPU"));
        self.count(Counter::RelayUnsegmented, &sends);
        self.count(Counter::RelayPackets, &sends[..1]);
        self.counters.add(Counter::RelayBytes, batch.datagram_bytes);
        let refused = self.offer(&sends[1..]);
        self.count(Counter::RelayErrors, &refused);
    }

    /// Returns how many were sent, which is at least one, or the error of the first.
    fn try_send(&self, sends: &[Send]) -> Result<usize, Errno> {
        let is_ipv6 = sends[0].1.is_ipv6();
        let socket = self.sockets[usize::from(is_ipv6)].as_ref().ok_or(Errno::EAFNOSUPPORT)?;
        let family = sends.iter().take_while(|(_, to)| to.is_ipv6() == is_ipv6).count();
        send_batches(socket, &sends[..family])
    }

    /// A send buffer that does not drain holds datagrams for dead machines on the local network,
    /// which stay while ARP tries for seconds. A new socket has an empty one.
    fn replace_socket(&mut self, to: SocketAddr) {
        if let Ok(socket) = open(self.listen, to.is_ipv6()) {
            self.sockets[usize::from(to.is_ipv6())] = Some(socket);
        }
    }

    fn count(&self, counter: Counter, sends: &[Send]) {
        if !sends.is_empty() {
            self.counters.add(counter, sends.iter().map(|(batch, _)| batch.datagrams()).sum());
        }
    }
}

fn open(listen: IpAddr, is_ipv6: bool) -> io::Result<Socket> {
    let any = if is_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
    let source = SocketAddr::new(if listen.is_ipv6() == is_ipv6 { listen } else { any }, 0);
    let socket = Socket::new(Domain::for_address(source), Type::DGRAM.nonblocking(), None)?;
    socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
    // Nothing reads it or its errors, so let the kernel keep as little as it can.
    socket.set_recv_buffer_size(0)?;
    // Without this option, a send that a full queue drops is reported as done.
    if is_ipv6 {
        setsockopt(&socket, sockopt::Ipv6RecvErr, &true)?;
        socket.set_multicast_hops_v6(MULTICAST_HOPS)?;
    } else {
        setsockopt(&socket, sockopt::Ipv4RecvErr, &true)?;
        socket.set_multicast_ttl_v4(MULTICAST_HOPS)?;
    }
    socket.bind(&source.into())?;
    Ok(socket)
}

/// The control message that gives a batch's datagram length.
#[repr(C)]
struct SegmentSize {
    header: libc::cmsghdr,
    bytes: u16,
}

#[expect(unsafe_code, reason = "no wrapper of sendmmsg gives each message its own UDP_SEGMENT")]
fn send_batches(socket: &Socket, sends: &[Send]) -> Result<usize, Errno> {
    let parts = |&(batch, to): &Send<'_>| {
        // SAFETY: all fields are integers, and `CMSG_LEN` only adds numbers.
        let (mut size, length) = unsafe { (std::mem::zeroed::<SegmentSize>(), libc::CMSG_LEN(2)) };
        (size.header.cmsg_level, size.header.cmsg_type) = (libc::SOL_UDP, libc::UDP_SEGMENT);
        size.header.cmsg_len = length as _;
        size.bytes = if batch.datagrams() > 1 { batch.datagram_bytes as u16 } else { 0 };
        (SockAddr::from(to), size)
    };
    let parts: Vec<_> =
        sends.iter().map(|send| (parts(send), IoSlice::new(&send.0.bytes))).collect();
    let mut headers = Vec::with_capacity(parts.len());
    for ((to, size), bytes) in &parts {
        // SAFETY: all fields are integers or raw pointers.
        let mut header: libc::msghdr = unsafe { std::mem::zeroed() };
        (header.msg_name, header.msg_namelen) = (to.as_ptr().cast_mut().cast(), to.len());
        (header.msg_iov, header.msg_iovlen) = (std::ptr::from_ref(bytes).cast_mut().cast(), 1);
        header.msg_control = std::ptr::from_ref(size).cast_mut().cast();
        header.msg_controllen = size_of::<SegmentSize>() as _;
        headers.push(libc::mmsghdr { msg_hdr: header, msg_len: 0 });
    }
    let (first, count) = (headers.as_mut_ptr(), headers.len() as _);
    // SAFETY: the headers point into `parts`, which outlives the call and is only read. An
    // `IoSlice` has the layout of an `iovec`.
    let sent = unsafe { libc::sendmmsg(socket.as_raw_fd(), first, count, 0) };
    Errno::result(sent).map(|sent| sent as usize)
}
