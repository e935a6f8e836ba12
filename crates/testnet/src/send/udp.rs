//! Sends datagrams in batches, each from an address of its own. Only those that are extended use
//! segmentation offload.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::os::fd::{AsRawFd, OwnedFd};

use super::frames;
use crate::nodes::VETH_INDEX;
use crate::plan::Plan;

pub(super) const BATCH: usize = 32;

/// An `IP_PKTINFO` control message. It sets one datagram's source, where `sendmmsg` wrappers share one.
#[repr(C)]
struct SourceOption {
    header: libc::cmsghdr,
    info: libc::in_pktinfo,
}

/// A `UDP_SEGMENT` control message, which has the kernel cut a datagram into ones of this size.
#[repr(C)]
struct SegmentOption {
    header: libc::cmsghdr,
    bytes: u16,
}

#[repr(C)]
struct Options {
    from: SourceOption,
    segment: SegmentOption,
}

struct Datagram {
    bytes: Vec<u8>,
    /// Where the first segment's ticket is in them.
    ticket: std::ops::Range<usize>,
    to: libc::sockaddr_in,
    options: Options,
}

impl Datagram {
    fn segments(&self) -> usize {
        self.bytes.len().checked_div(self.options.segment.bytes.into()).unwrap_or(1)
    }
}

pub(super) struct Sender {
    socket: OwnedFd,
    /// Whether the socket takes whole frames, and not datagrams.
    is_framed: bool,
    batch: Vec<Datagram>,
    queued: usize,
    /// Datagrams that the kernel took.
    pub sent: u64,
}

fn in_addr(ip: Ipv4Addr) -> libc::in_addr {
    libc::in_addr { s_addr: ip.to_bits().to_be() }
}

#[allow(unsafe_code)]
impl Sender {
    /// One that sends as the plan says.
    pub fn for_plan(plan: &Plan) -> io::Result<Self> {
        let mut sender = Self::open(plan.is_local())?;
        if plan.sends_frames() {
            (sender.socket, sender.is_framed) = (frames::open()?, true);
        }
        let device = if plan.has_veth { VETH_INDEX } else { 0 };
        sender.batch.iter_mut().for_each(|it| it.options.from.info.ipi_ifindex = device);
        Ok(sender)
    }

    fn open(loopback_only: bool) -> io::Result<Self> {
        let ip = if loopback_only { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        let empty = |_| {
            // SAFETY: all are plain C structures, for which all zeros is a valid value.
            let (mut to, mut from, mut segment): (libc::sockaddr_in, SourceOption, SegmentOption) =
                unsafe { std::mem::zeroed() };
            to.sin_family = libc::AF_INET as _;
            from.header.cmsg_len =
                (size_of::<libc::cmsghdr>() + size_of::<libc::in_pktinfo>()) as _;
            (from.header.cmsg_level, from.header.cmsg_type) = (libc::IPPROTO_IP, libc::IP_PKTINFO);
            segment.header.cmsg_len = (size_of::<libc::cmsghdr>() + size_of::<u16>()) as _;
            (segment.header.cmsg_level, segment.header.cmsg_type) =
                (libc::SOL_UDP, libc::UDP_SEGMENT);
            Datagram { bytes: Vec::new(), ticket: 0..0, to, options: Options { from, segment } }
        };
        let batch = (0..BATCH).map(empty).collect();
        Ok(Self {
            socket: UdpSocket::bind((ip, 0))?.into(),
            is_framed: false,
            batch,
            queued: 0,
            sent: 0,
        })
    }

    /// Queues a datagram, and sends the batch if it is full. With no `from`, the kernel chooses.
    pub fn push(&mut self, from: Option<Ipv4Addr>, to: SocketAddrV4, bytes: &[u8]) {
        self.push_with(from, to, bytes, &[]);
    }

    /// The same, with a `ticket` at the end.
    pub fn push_with(
        &mut self,
        from: Option<Ipv4Addr>,
        to: SocketAddrV4,
        bytes: &[u8],
        ticket: &[u8],
    ) {
        let datagram = &mut self.batch[self.queued];
        datagram.bytes.clear();
        if self.is_framed {
            let from = from.unwrap_or(Ipv4Addr::LOCALHOST);
            frames::write_headers(from, to, bytes.len() + ticket.len(), &mut datagram.bytes);
        }
        datagram.bytes.extend_from_slice(bytes);
        datagram.bytes.extend_from_slice(ticket);
        datagram.ticket = bytes.len()..datagram.bytes.len();
        (datagram.to.sin_addr, datagram.to.sin_port) = (in_addr(*to.ip()), to.port().to_be());
        datagram.options.segment.bytes = datagram.bytes.len() as u16;
        datagram.options.from.info.ipi_spec_dst = in_addr(from.unwrap_or(Ipv4Addr::UNSPECIFIED));
        self.queued += 1;
        if self.queued == BATCH {
            self.flush();
        }
    }

    /// Adds a datagram to the GSO batch of the last one queued. Returns false if there is none of its size.
    pub fn extend_last(&mut self, bytes: &[u8]) -> bool {
        let last = self.batch[..self.queued].last_mut();
        let Some(last) = last.filter(|last| last.ticket.start == bytes.len()) else { return false };
        last.bytes.extend_from_slice(bytes);
        last.bytes.extend_from_within(last.ticket.clone());
        true
    }

    /// Sends what is queued. A datagram that the kernel refuses is skipped and not counted.
    pub fn flush(&mut self) {
        // SAFETY: both are arrays of plain C structures, for which all zeros is a valid value.
        let (mut headers, mut pieces): ([libc::mmsghdr; BATCH], [libc::iovec; BATCH]) =
            unsafe { std::mem::zeroed() };
        let queued = std::mem::take(&mut self.queued);
        for ((datagram, header), piece) in
            self.batch[..queued].iter_mut().zip(&mut headers).zip(&mut pieces)
        {
            (piece.iov_base, piece.iov_len) =
                (datagram.bytes.as_mut_ptr().cast(), datagram.bytes.len());
            let message = &mut header.msg_hdr;
            (message.msg_iov, message.msg_iovlen) = (piece, 1);
            if self.is_framed {
                continue;
            }
            message.msg_name = (&raw mut datagram.to).cast();
            message.msg_namelen = size_of::<libc::sockaddr_in>() as _;
            message.msg_control = (&raw mut datagram.options).cast();
            message.msg_controllen = match datagram.segments() {
                1 => size_of::<SourceOption>(),
                _ => size_of::<Options>(),
            } as _;
        }
        let mut done = 0;
        while done < queued {
            let rest = &mut headers[done..queued];
            // SAFETY: each header points into `pieces` and `self.batch`, which outlive the call, with
            // their true lengths.
            let sent = unsafe {
                libc::sendmmsg(self.socket.as_raw_fd(), rest.as_mut_ptr(), rest.len() as _, 0)
            };
            let taken = &self.batch[done..][..sent.max(0) as usize];
            self.sent += taken.iter().map(|datagram| datagram.segments() as u64).sum::<u64>();
            done += sent.max(1) as usize;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_datagram_of_a_batch_has_its_own_source_and_size() {
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        let to = SocketAddrV4::new(Ipv4Addr::LOCALHOST, receiver.local_addr().unwrap().port());
        let mut sender = Sender::open(true).unwrap();
        (0..40).for_each(|n| sender.push(Some(crate::source_address(n)), to, &vec![7; n.into()]));
        sender.flush();
        assert_eq!(sender.sent, 40);
        for n in 0..40 {
            let (bytes, from) = receiver.recv_from(&mut [0; 100]).unwrap();
            assert_eq!((bytes, from.ip()), (n.into(), crate::source_address(n).into()));
        }
    }

    #[test]
    fn an_extended_datagram_arrives_as_its_parts() {
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        let to = SocketAddrV4::new(Ipv4Addr::LOCALHOST, receiver.local_addr().unwrap().port());
        let mut sender = Sender::open(true).unwrap();
        assert!(!sender.extend_last(&[0; 50]));
        sender.push(None, to, &[0; 50]);
        assert!(sender.extend_last(&[1; 50]) && !sender.extend_last(&[2; 51]));
        sender.flush();
        assert_eq!(sender.sent, 2);
        for part in 0..2 {
            let mut bytes = [9; 100];
            assert_eq!((receiver.recv(&mut bytes).unwrap(), bytes[49]), (50, part));
        }
    }
}
