//! Sends datagrams in batches, each from an address of its own, with no segmentation offload.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::os::fd::AsRawFd;

pub(super) const BATCH: usize = 32;

/// An `IP_PKTINFO` control message. It sets one datagram's source, where `sendmmsg` wrappers share one.
#[repr(C)]
struct SourceOption {
    header: libc::cmsghdr,
    info: libc::in_pktinfo,
}

struct Datagram {
    bytes: Vec<u8>,
    to: libc::sockaddr_in,
    from: SourceOption,
}

pub(super) struct Sender {
    socket: UdpSocket,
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
    pub fn open(loopback_only: bool) -> io::Result<Self> {
        let ip = if loopback_only { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        let empty = |_| {
            // SAFETY: both are plain C structures, for which all zeros is a valid value.
            let (mut to, mut from): (libc::sockaddr_in, SourceOption) =
                unsafe { std::mem::zeroed() };
            to.sin_family = libc::AF_INET as _;
            from.header.cmsg_len =
                (size_of::<libc::cmsghdr>() + size_of::<libc::in_pktinfo>()) as _;
            (from.header.cmsg_level, from.header.cmsg_type) = (libc::IPPROTO_IP, libc::IP_PKTINFO);
            Datagram { bytes: Vec::new(), to, from }
        };
        let batch = (0..BATCH).map(empty).collect();
        Ok(Self { socket: UdpSocket::bind((ip, 0))?, batch, queued: 0, sent: 0 })
    }

    /// Queues a datagram, and sends the batch if it is full. With no `from`, the kernel chooses.
    pub fn push(&mut self, from: Option<Ipv4Addr>, to: SocketAddrV4, bytes: &[u8]) {
        let datagram = &mut self.batch[self.queued];
        bytes.clone_into(&mut datagram.bytes);
        (datagram.to.sin_addr, datagram.to.sin_port) = (in_addr(*to.ip()), to.port().to_be());
        datagram.from.info.ipi_spec_dst = in_addr(from.unwrap_or(Ipv4Addr::UNSPECIFIED));
        self.queued += 1;
        if self.queued == BATCH {
            self.flush();
        }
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
            message.msg_name = (&raw mut datagram.to).cast();
            message.msg_namelen = size_of::<libc::sockaddr_in>() as _;
            message.msg_control = (&raw mut datagram.from).cast();
            message.msg_controllen = size_of::<SourceOption>() as _;
        }
        let mut done = 0;
        while done < queued {
            let rest = &mut headers[done..queued];
            // SAFETY: each header points into `pieces` and `self.batch`, which outlive the call, with
            // their true lengths.
            let sent = unsafe {
                libc::sendmmsg(self.socket.as_raw_fd(), rest.as_mut_ptr(), rest.len() as _, 0)
            };
            self.sent += sent.max(0) as u64;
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
}
