//! Sends fragments with few system calls and few trips through the network stack.
//!
//! Fragments of one set that go to one address are handed over as a train, which the kernel or the
//! network card cuts into datagrams (`UDP_SEGMENT`). A train never mixes sets, because a receiver's
//! kernel may steer all of it by its first datagram.

use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::Duration;

use keelway_fragment::{DATA_BYTES, PARITY_BYTES, SetKey};
use rustix::io::Errno;
use rustix::net::addr::SocketAddrArg;
use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, sendmmsg, sockopt};

use crate::counters::{Counter, Counters};

/// The kernel caps this at `net.core.wmem_max`.
const SEND_BUFFER_BYTES: usize = 4 << 20;
/// A send buffer that stays full for this long is clogged, not busy: datagrams for a dead machine
/// on the local network stay in it while ARP tries for seconds. A new socket has an empty one.
const CLOGGED_AFTER: Duration = Duration::from_millis(20);
/// Short enough that one lost train is less than a 32:32 set can spare.
const TRAIN_FRAGMENTS: usize = 16;

/// One fragment on its way to one address.
pub(super) struct Datagram<'a> {
    pub set: SetKey,
    pub to: SocketAddr,
    pub bytes: &'a [u8],
}

/// Sends the datagrams of one address family and one size.
pub(super) struct Outlet {
    source: IpAddr,
    fragment_bytes: usize,
    /// Until the kernel or the route turns a train down.
    sends_trains: bool,
    socket: Option<UdpSocket>,
}

impl Outlet {
    /// One for each family and size. Those of `listen`'s family send from that address.
    pub fn all(listen: IpAddr) -> Vec<Self> {
        let families = [IpAddr::from(Ipv4Addr::UNSPECIFIED), Ipv6Addr::UNSPECIFIED.into()];
        let sources =
            families.map(|any| if any.is_ipv4() == listen.is_ipv4() { listen } else { any });
        let new = |source, fragment_bytes| Self {
            source,
            fragment_bytes,
            sends_trains: true,
            socket: None,
        };
        sources.into_iter().flat_map(|ip| [new(ip, DATA_BYTES), new(ip, PARITY_BYTES)]).collect()
    }

    /// Sends those of `datagrams` that are its own. One that fails is counted and skipped.
    pub fn send(&mut self, datagrams: &[Datagram], counters: &Counters) {
        let is_mine = |datagram: &&Datagram| {
            datagram.to.is_ipv4() == self.source.is_ipv4()
                && datagram.bytes.len() == self.fragment_bytes
        };
        let mine: Vec<_> = datagrams.iter().filter(is_mine).collect();
        let mut rest = &mine[..];
        while !rest.is_empty() {
            let done = match self.send_some(rest) {
                Ok(sent) => {
                    counters.add(Counter::RelayPackets, sent);
                    counters.add(Counter::RelayBytes, sent * self.fragment_bytes);
                    sent
                }
                Err(error) => match Errno::from_io_error(&error) {
                    Some(Errno::INTR) => 0,
                    Some(Errno::AGAIN) => {
                        self.socket = None;
                        0
                    }
                    // No checksum offload, a small MTU or an old kernel.
                    Some(Errno::IO | Errno::INVAL | Errno::MSGSIZE | Errno::NOPROTOOPT)
                        if self.sends_trains =>
                    {
                        (self.sends_trains, self.socket) = (false, None);
                        0
                    }
                    _ => {
                        counters.add(Counter::RelayErrors, 1);
                        1
                    }
                },
            };
            rest = &rest[done..];
        }
    }

    /// Returns how many were sent, or the error of the first.
    fn send_some(&mut self, datagrams: &[&Datagram]) -> io::Result<usize> {
        let longest = if self.sends_trains { TRAIN_FRAGMENTS } else { 1 };
        let slices: Vec<_> =
            datagrams.iter().map(|datagram| IoSlice::new(datagram.bytes)).collect();
        let mut unassigned = &slices[..];
        let mut trains: Vec<_> = (datagrams.chunk_by(|a, b| (a.set, a.to) == (b.set, b.to)))
            .flat_map(|run| run.chunks(longest))
            .map(|train| {
                let slices = unassigned.split_off(..train.len()).unwrap_or_default();
                (train[0].to.as_any(), slices, SendAncillaryBuffer::default())
            })
            .collect();
        let mut headers: Vec<_> = (trains.iter_mut())
            .map(|(to, slices, control)| MMsgHdr::new_with_addr(to, slices, control))
            .collect();
        let sent = sendmmsg(self.socket()?, &mut headers, SendFlags::empty())?;
        Ok(trains[..sent].iter().map(|(_, slices, _)| slices.len()).sum())
    }

    fn socket(&mut self) -> io::Result<&UdpSocket> {
        let socket = match self.socket.take() {
            Some(socket) => socket,
            None => {
                let socket = UdpSocket::bind((self.source, 0))?;
                socket.set_write_timeout(Some(CLOGGED_AFTER))?;
                sockopt::set_socket_send_buffer_size(&socket, SEND_BUFFER_BYTES)?;
                // Nothing reads it, so let the kernel keep as little as it can.
                sockopt::set_socket_recv_buffer_size(&socket, 0)?;
                if self.sends_trains {
                    set_segment_size(&socket, self.fragment_bytes as libc::c_int)?;
                }
                socket
            }
        };
        Ok(self.socket.insert(socket))
    }
}

#[expect(unsafe_code, reason = "rustix has no wrapper for this option")]
fn set_segment_size(socket: &UdpSocket, bytes: libc::c_int) -> io::Result<()> {
    let (value, length) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
    // SAFETY: the descriptor is open, and `value` points to `length` bytes that outlive the call.
    let status = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_UDP, libc::UDP_SEGMENT, value, length)
    };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_fragment_is_one_datagram_with_trains_or_without() {
        for sends_trains in [true, false] {
            let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
            let (to, set) = (receiver.local_addr().unwrap(), SetKey { slot: 1, index: 0 });
            let fragments: Vec<_> =
                (0..40).map(|n| vec![n; if n < 21 { DATA_BYTES } else { PARITY_BYTES }]).collect();
            let datagrams: Vec<_> =
                fragments.iter().map(|bytes| Datagram { set, to, bytes }).collect();
            let counters = Counters::default();
            for outlet in Outlet::all(to.ip()) {
                Outlet { sends_trains, ..outlet }.send(&datagrams, &counters);
            }
            assert_eq!(counters.get(Counter::RelayPackets), 40);
            for fragment in &fragments {
                let mut buffer = [0; 4096];
                let length = receiver.recv(&mut buffer).unwrap();
                assert_eq!(buffer[..length], *fragment);
            }
        }
    }
}
