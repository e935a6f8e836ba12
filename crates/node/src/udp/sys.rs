//! The system calls that `socket2` lacks. All of this crate's `unsafe` is here.
#![allow(unsafe_code)]

use std::io;
use std::mem::{size_of, size_of_val, zeroed};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelway_reassembly::{Origin, Packet};

use super::Port;

/// A batch ends once it has this many packets.
const BATCH: usize = 256;
const MESSAGES_PER_CALL: usize = 16;
/// A message may be a whole GRO batch. The extra line keeps the buffers out of each other's cache sets.
const MESSAGE_BYTES: usize = (64 << 10) + 1280;
/// Bytes kept of a datagram: more than a fragment and a relay's permit. The rest never affects a verdict.
pub const DATAGRAM_BYTES: usize = 1344;

/// What the kernel writes about a message, besides its bytes.
struct Envelope {
    buffer: libc::iovec,
    /// Large enough for either family.
    source: libc::sockaddr_in6,
    /// Room for a receive time and a segment size.
    control: [u64; 8],
}

/// The packets of the last [`Batch::receive`]. Only the pages that they touch take memory.
pub struct Batch {
    /// The packets end to end, and for each its length, source and receive time.
    bytes: Vec<u8>,
    packets: Vec<(usize, SocketAddr, Option<Duration>)>,
    /// What `recvmmsg` writes to.
    messages: Vec<u8>,
    envelopes: [Envelope; MESSAGES_PER_CALL],
    headers: [libc::mmsghdr; MESSAGES_PER_CALL],
}

impl Batch {
    /// With `touch`, the pages that single datagrams need are taken now.
    pub fn new(touch: bool) -> Self {
        // SAFETY: both are C structs of integers and pointers, for which zero is a valid value.
        let (envelopes, headers) = unsafe { zeroed() };
        let messages = vec![0; MESSAGES_PER_CALL * MESSAGE_BYTES];
        let mut bytes = Vec::with_capacity(BATCH * DATAGRAM_BYTES + messages.len());
        bytes.resize(usize::from(touch) * BATCH * DATAGRAM_BYTES, 1);
        Self { bytes, packets: Vec::new(), messages, envelopes, headers }
    }

    /// Replaces the batch by what the sockets hold, without waiting, and returns whether they may
    /// hold more. The one that lags most is read first, or a backlog would scatter each set over many batches.
    pub fn receive(&mut self, port: &Port) -> io::Result<bool> {
        let Port { sockets, read_up_to, .. } = port;
        self.bytes.clear();
        self.packets.clear();
        let mut unemptied: Vec<_> = (0..sockets.len()).collect();
        while self.packets.len() < BATCH
            && let Some(place) =
                (0..unemptied.len()).min_by_key(|&at| read_up_to[unemptied[at]].load(Relaxed))
        {
            let count = self.read(&sockets[unemptied[place]])?;
            (0..count).for_each(|message| self.unpack(message));
            if let Some(&(.., Some(time))) = self.packets.last() {
                read_up_to[unemptied[place]].store(time.as_nanos() as u64, Relaxed);
            }
            if count < MESSAGES_PER_CALL {
                unemptied.swap_remove(place);
            }
        }
        Ok(!unemptied.is_empty())
    }

    pub fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }

    /// The packets in the order of arrival. One that the kernel did not stamp came `now`.
    pub fn packets(&self, now: Duration) -> Vec<Packet<'_>> {
        let mut rest = &self.bytes[..];
        let mut packets: Vec<_> = (self.packets.iter())
            .map(|&(len, source, time)| Packet {
                bytes: rest.split_off(..len).expect("a packet's bytes were kept"),
                origin: Origin::Network(source),
                received_unix: time.unwrap_or(now),
            })
            .collect();
        packets.sort_by_key(|packet| packet.received_unix);
        packets
    }

    fn read(&mut self, socket: &UdpSocket) -> io::Result<usize> {
        let buffers = self.messages.chunks_exact_mut(MESSAGE_BYTES);
        for ((header, envelope), buffer) in
            self.headers.iter_mut().zip(&mut self.envelopes).zip(buffers)
        {
            envelope.buffer.iov_base = buffer.as_mut_ptr().cast();
            envelope.buffer.iov_len = buffer.len();
            let header = &mut header.msg_hdr;
            header.msg_iov = &raw mut envelope.buffer;
            header.msg_iovlen = 1;
            header.msg_name = (&raw mut envelope.source).cast();
            header.msg_namelen = size_of_val(&envelope.source) as _;
            header.msg_control = (&raw mut envelope.control).cast();
            header.msg_controllen = size_of_val(&envelope.control) as _;
        }
        let (fd, headers, most) =
            (socket.as_raw_fd(), self.headers.as_mut_ptr(), MESSAGES_PER_CALL);
        // SAFETY: there are `most` headers, and each points at buffers of the stated sizes that
        // `self` owns and that nothing else uses during the call.
        let count = unsafe {
            libc::recvmmsg(fd, headers, most as _, libc::MSG_DONTWAIT as _, std::ptr::null_mut())
        };
        match usize::try_from(count).map_err(|_| io::Error::last_os_error()) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
            count => count,
        }
    }

    /// Cuts a message that was just read into its datagrams, and keeps them.
    fn unpack(&mut self, message: usize) {
        let header = &self.headers[message];
        let mut rest = &self.messages[message * MESSAGE_BYTES..][..header.msg_len as usize];
        let (mut time, mut segment_bytes) = (None, rest.len());
        // SAFETY: the header still points at its envelope, in which the kernel has just written
        // `msg_controllen` bytes of control messages. Each holds the type that its name stands for.
        unsafe {
            let mut control = libc::CMSG_FIRSTHDR(&header.msg_hdr);
            while let Some(&libc::cmsghdr { cmsg_level, cmsg_type, .. }) = control.as_ref() {
                let data = libc::CMSG_DATA(control);
                if (cmsg_level, cmsg_type) == (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) {
                    let stamp = data.cast::<libc::timespec>().read_unaligned();
                    time = Some(Duration::new(stamp.tv_sec.max(0) as u64, stamp.tv_nsec as u32));
                } else if (cmsg_level, cmsg_type) == (libc::SOL_UDP, libc::UDP_GRO) {
                    segment_bytes = data.cast::<libc::c_int>().read_unaligned().max(1) as usize;
                }
                control = libc::CMSG_NXTHDR(&header.msg_hdr, control);
            }
        }
        let source = source_address(&self.envelopes[message].source);
        // An empty datagram is a packet too.
        for _ in 0..rest.len().div_ceil(segment_bytes.max(1)).max(1) {
            let datagram;
            (datagram, rest) = rest.split_at(segment_bytes.min(rest.len()));
            let kept = &datagram[..datagram.len().min(DATAGRAM_BYTES)];
            self.bytes.extend_from_slice(kept);
            self.packets.push((kept.len(), source, time));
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

/// Asks for receive times, and for GRO batches whole. A kernel without GRO cuts them itself.
pub fn enable_control_messages(socket: &UdpSocket) -> io::Result<()> {
    let _ = set_option(socket, libc::SOL_UDP, libc::UDP_GRO, &1);
    set_option(socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, &1)
}

/// Has a classic BPF program pick a random one of a `SO_REUSEPORT` group's sockets for each datagram.
pub fn spread_at_random(group: &[UdpSocket]) -> io::Result<()> {
    use libc::{BPF_A, BPF_ABS, BPF_ALU, BPF_K, BPF_LD, BPF_MOD, BPF_RET, BPF_W};
    let mut steps = [
        (BPF_LD | BPF_W | BPF_ABS, (libc::SKF_AD_OFF + libc::SKF_AD_RANDOM) as u32),
        (BPF_ALU | BPF_MOD | BPF_K, group.len() as u32),
        (BPF_RET | BPF_A, 0),
    ]
    .map(|(code, k)| libc::sock_filter { code: code as u16, jt: 0, jf: 0, k });
    let program = libc::sock_fprog { len: steps.len() as _, filter: steps.as_mut_ptr() };
    set_option(&group[0], libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, &program)
}

fn set_option<T>(socket: &UdpSocket, level: i32, name: i32, value: &T) -> io::Result<()> {
    let (fd, value) = (socket.as_raw_fd(), std::ptr::from_ref(value).cast());
    // SAFETY: `value` points at a live `T` of the stated size, which the kernel only reads.
    check(unsafe { libc::setsockopt(fd, level, name, value, size_of::<T>() as _) })
}

fn check(status: libc::c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
