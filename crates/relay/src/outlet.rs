//! One thread's sockets. They wait for the uplink, and never for a destination.
//!
//! No send depends on how an earlier one to its destination fared, so no fault of one can outlast it or reach another.

use std::collections::BTreeSet;
use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use keelway_tickets::{Book, Keyring, TICKET_BYTES};
use nix::errno::Errno;
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, SockAddr, Socket, Type};

use super::round::{Batch, Datagram, Send};
use crate::departures::{DATAGRAMS_PER_SAMPLE, Departures, RECEIVE_BUFFER_BYTES, Stamped};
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

/// A socket, and its samples.
struct Line {
    socket: Socket,
    departures: Departures,
}

pub(crate) struct Outlet {
    listen: IpAddr,
    keyring: Arc<Keyring>,
    /// By the address that each sends from: `listen`, and whichever the route gives in IPv4 and
    /// IPv6, if the machine has them.
    lines: Vec<(IpAddr, Line)>,
    /// A replaced one, until its samples are settled.
    retired: Option<Line>,
    /// Datagrams since the last sample.
    unsampled: usize,
    stamped: Arc<Stamped>,
    counters: Arc<Counters>,
}

impl Outlet {
    pub fn new(
        listen: IpAddr,
        keyring: Arc<Keyring>,
        stamped: Arc<Stamped>,
        counters: Arc<Counters>,
    ) -> io::Result<Self> {
        let mut lines = vec![(listen, open(listen)?)];
        let others = [false, true].map(any_address).into_iter().filter(|&any| any != listen);
        lines.extend(others.filter_map(|any| Some((any, open(any).ok()?))));
        Ok(Self { listen, keyring, lines, retired: None, unsampled: 0, stamped, counters })
    }

    /// Datagrams of `listen`'s family come from that address, except for multicast. Linux sends
    /// that by the link that has the source address, wherever the group is routed.
    fn source_for(&self, to: SocketAddr) -> IpAddr {
        let is_bound = to.is_ipv6() == self.listen.is_ipv6() && !to.ip().is_multicast();
        if is_bound { self.listen } else { any_address(to.is_ipv6()) }
    }

    fn line_for(&self, to: SocketAddr) -> Result<usize, Errno> {
        let source = self.source_for(to);
        self.lines.iter().position(|line| line.0 == source).ok_or(Errno::EAFNOSUPPORT)
    }

    /// As [`Self::send_plain`], but the receiver's ticket takes the place of the last bytes.
    pub fn send_probe(&mut self, mut bytes: Vec<u8>, to: SocketAddr) {
        if let Some((end, ticket)) =
            bytes.last_chunk_mut().zip(self.keyring.book().ticket_to_try(to))
        {
            *end = ticket.0;
        }
        self.send_plain(bytes, to);
    }

    /// Sends one datagram that is no fragment, or loses it. Never waits.
    pub fn send_plain(&mut self, bytes: Vec<u8>, to: SocketAddr) {
        let batch = Batch { datagrams: vec![Datagram::plain(bytes.into())], is_paced: false };
        for _ in (0..TRIES).filter(|_| to != Peer::UNKNOWN) {
            match self.try_send_with(&Book::default(), &[(&batch, to)]) {
                Ok(_) => return,
                Err(Errno::EAGAIN) => self.replace_socket(to),
                Err(_) => {}
            }
        }
    }

    /// Sends fragments, and counts each as sent or as lost, except for those that it returns. A full
    /// queue has refused these, and they must go to [`Self::send_again`].
    pub fn send<'a>(&mut self, sends: &[Send<'a>]) -> Vec<Send<'a>> {
        self.count_lost_samples();
        self.offer_with_sample(sends)
    }

    /// Waits for the uplink, if that is what has `refused` a part of this `share`. The node has duty
    /// towards so many `members`, and does not keep them waiting for a spare alone.
    pub fn send_again(&mut self, mut refused: Vec<Send>, share: &[Send], members: usize) {
        if !refused.is_empty() && is_uplink_full(&refused, share, members) {
            let since = Instant::now();
            while refused.iter().any(|(batch, _)| batch.is_paced || members == 0)
                && since.elapsed() < UPLINK_PATIENCE
            {
                std::thread::sleep(DRAIN_WAIT);
                refused = self.offer(&refused);
            }
        }
        self.count(Counter::RelayErrors, &refused);
    }

    fn count_lost_samples(&mut self) {
        for line in self.lines.iter_mut().map(|line| &mut line.1).chain(&mut self.retired) {
            let lost = line.departures.take_lost(&line.socket, &self.stamped);
            if lost > 0 {
                self.counters.add(Counter::RelayLostInQueue, lost);
            }
        }
        self.retired.take_if(|line| line.departures.is_empty());
    }

    /// As [`Self::offer`], and one of `sends` is a sample if that is due.
    fn offer_with_sample<'a>(&mut self, sends: &[Send<'a>]) -> Vec<Send<'a>> {
        let datagrams = sends.iter().map(|(batch, _)| batch.datagrams()).sum();
        self.unsampled += datagrams;
        if rand::random_range(0..DATAGRAMS_PER_SAMPLE) >= datagrams {
            return self.offer(sends);
        }
        let (before, rest) = sends.split_at(rand::random_range(0..sends.len()));
        let (mut refused, sample, to) = (self.offer(before), &rest[..1], rest[0].1);
        let sent = self.line_for(to).and_then(|at| {
            let Line { socket, departures } = &mut self.lines[at].1;
            let what = (to.ip(), std::mem::take(&mut self.unsampled));
            departures.sample(socket, what, &self.stamped, || {
                send_batches(socket, &self.keyring.book(), sample)
            })
        });
        let (sent, rest) = rest.split_at(sent.unwrap_or(0));
        self.count_sent(sent);
        refused.extend(self.offer(rest));
        refused
    }

    /// Returns the sends for which a device's queue had no room.
    fn offer<'a>(&mut self, mut sends: &[Send<'a>]) -> Vec<Send<'a>> {
        let (mut refused, mut failures) = (Vec::new(), 0);
        while let Some(&first @ (batch, to)) = sends.first() {
            let result = self.try_send(sends);
            failures += 1;
            match result {
                Ok(sent) => self.count_sent(&sends[..sent]),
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
        let single = |it: &Datagram| Batch { datagrams: vec![it.clone()], ..*batch };
        let singles: Vec<_> = batch.datagrams.iter().map(single).collect();
        let sends: Vec<_> = singles.iter().map(|single| (single, to)).collect();
        if self.try_send(&sends[..1]).is_err() {
            return self.count(Counter::RelayErrors, &sends);
        }
        static SAID: Once = Once::new();
        SAID.call_once(|| tracing::warn!(%to, %cause, "a route refuses UDP_SEGMENT, so relaying over it takes more CPU"));
        self.count(Counter::RelayUnsegmented, &sends);
        self.count_sent(&sends[..1]);
        let refused = self.offer(&sends[1..]);
        self.count(Counter::RelayErrors, &refused);
    }

    /// Returns how many were sent, which is at least one, or the error of the first.
    fn try_send(&self, sends: &[Send]) -> Result<usize, Errno> {
        self.try_send_with(&self.keyring.book(), sends)
    }

    fn try_send_with(&self, tickets: &Book, sends: &[Send]) -> Result<usize, Errno> {
        let (source, line) = (self.source_for(sends[0].1), self.line_for(sends[0].1)?);
        let alike = sends.iter().take_while(|&&(_, to)| self.source_for(to) == source).count();
        send_batches(&self.lines[line].1.socket, tickets, &sends[..alike])
    }

    /// A send buffer that does not drain holds datagrams for dead machines on the local network,
    /// which stay while ARP tries for seconds. A new socket has an empty one.
    fn replace_socket(&mut self, to: SocketAddr) {
        if let Ok(at) = self.line_for(to)
            && let Ok(new) = open(self.lines[at].0)
        {
            let old = std::mem::replace(&mut self.lines[at].1, new);
            self.retired = self.retired.take().or(Some(old).filter(|it| !it.departures.is_empty()));
        }
    }

    fn count_sent(&self, sends: &[Send]) {
        self.count(Counter::RelayPackets, sends);
        let bytes = sends.iter().map(|(batch, _)| batch.datagrams() * batch.datagram_bytes());
        self.counters.add(Counter::RelayBytes, bytes.sum());
    }

    fn count(&self, counter: Counter, sends: &[Send]) {
        if !sends.is_empty() {
            self.counters.add(counter, sends.iter().map(|(batch, _)| batch.datagrams()).sum());
        }
    }
}

/// If only a few destinations are refused, the full queue is theirs. A share may have no others, as
/// when it is only for spares or repeats a set to one relay, so it also takes two members.
fn is_uplink_full(refused: &[Send], share: &[Send], members: usize) -> bool {
    let count = |sends: &[Send], only_members: bool| {
        let counted = sends.iter().filter(|(batch, _)| batch.is_paced || !only_members);
        counted.map(|send| send.1).collect::<BTreeSet<_>>().len()
    };
    count(refused, false) > count(share, false) / 2 && count(refused, true) >= members.min(2)
}

fn any_address(is_ipv6: bool) -> IpAddr {
    if is_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() }
}

fn open(source: IpAddr) -> io::Result<Line> {
    let source = SocketAddr::new(source, 0);
    let socket = Socket::new(Domain::for_address(source), Type::DGRAM.nonblocking(), None)?;
    socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    // Without this option, a send that a full queue drops is reported as done.
    if source.is_ipv6() {
        setsockopt(&socket, sockopt::Ipv6RecvErr, &true)?;
        socket.set_multicast_hops_v6(MULTICAST_HOPS)?;
    } else {
        setsockopt(&socket, sockopt::Ipv4RecvErr, &true)?;
        socket.set_multicast_ttl_v4(MULTICAST_HOPS)?;
    }
    socket.bind(&source.into())?;
    Ok(Line { socket, departures: Departures::default() })
}

/// The control message that gives a batch's datagram length.
#[repr(C)]
struct SegmentSize {
    header: libc::cmsghdr,
    bytes: u16,
}

/// The kernel gathers each datagram and its receiver's ticket, so one batch serves all receivers.
#[expect(unsafe_code, reason = "no wrapper of sendmmsg gives each message its own UDP_SEGMENT")]
fn send_batches(socket: &Socket, tickets: &Book, sends: &[Send]) -> Result<usize, Errno> {
    let datagrams: usize = sends.iter().map(|(batch, _)| batch.datagrams()).sum();
    let (mut parts, mut pieces) =
        (Vec::with_capacity(sends.len()), Vec::with_capacity(3 * datagrams));
    for &(batch, to) in sends {
        let (first_piece, ticket) = (pieces.len(), tickets.ticket_for(to));
        for datagram in &batch.datagrams {
            pieces.extend(datagram.parts().chain(ticket.map(|it| &it.0[..])).map(IoSlice::new));
        }
        // SAFETY: all fields are integers, and `CMSG_LEN` only adds numbers.
        let (mut size, length) = unsafe { (std::mem::zeroed::<SegmentSize>(), libc::CMSG_LEN(2)) };
        (size.header.cmsg_level, size.header.cmsg_type) = (libc::SOL_UDP, libc::UDP_SEGMENT);
        size.header.cmsg_len = length as _;
        let datagram_bytes = batch.datagram_bytes() + ticket.map_or(0, |_| TICKET_BYTES);
        size.bytes = if batch.datagrams() > 1 { datagram_bytes as u16 } else { 0 };
        parts.push((SockAddr::from(to), size, first_piece..pieces.len()));
    }
    let mut headers = Vec::with_capacity(parts.len());
    for (to, size, places) in &parts {
        let pieces = &pieces[places.clone()];
        // SAFETY: all fields are integers or raw pointers.
        let mut header: libc::msghdr = unsafe { std::mem::zeroed() };
        (header.msg_name, header.msg_namelen) = (to.as_ptr().cast_mut().cast(), to.len());
        (header.msg_iov, header.msg_iovlen) =
            (pieces.as_ptr().cast_mut().cast(), pieces.len() as _);
        header.msg_control = std::ptr::from_ref(size).cast_mut().cast();
        header.msg_controllen = size_of::<SegmentSize>() as _;
        headers.push(libc::mmsghdr { msg_hdr: header, msg_len: 0 });
    }
    let (first, count) = (headers.as_mut_ptr(), headers.len() as _);
    // SAFETY: the headers point into `parts` and `pieces`, which outlive the call and are only read. An
    // `IoSlice` has the layout of an `iovec`.
    let sent = unsafe { libc::sendmmsg(socket.as_raw_fd(), first, count, 0) };
    Errno::result(sent).map(|sent| sent as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_spares_nor_one_member_pass_for_a_full_uplink() {
        let datagrams = || vec![Datagram::plain("0".into())];
        let [duty, stream] =
            [true, false].map(|is_paced| Batch { datagrams: datagrams(), is_paced });
        let to = |batch, ports: std::ops::Range<u16>| {
            Vec::from_iter(ports.map(|port| (batch, SocketAddr::from(([127, 0, 0, 1], port)))))
        };
        let (members, spares) = (to(&duty, 1..6), to(&stream, 6..10));
        for only in [&spares[..1], &spares, &members[..1]] {
            assert!(!is_uplink_full(only, only, 5));
        }
        assert!(!is_uplink_full(&members[..2], &members, 5));
        assert!(is_uplink_full(&members[..3], &members, 5));
        // These nodes have nobody else who could be kept waiting.
        assert!(is_uplink_full(&members[..1], &members[..1], 1));
        assert!(is_uplink_full(&spares[..1], &spares[..1], 0));
    }
}
