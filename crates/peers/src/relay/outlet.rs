//! Sends datagrams of one address family in batches.

use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::addr::SocketAddrArg;
use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, sendmmsg, sockopt};

use crate::counters::{Counter, Counters};

/// The kernel caps this at `net.core.wmem_max`.
const SEND_BUFFER_BYTES: usize = 4 << 20;
/// A send buffer that stays full for this long is clogged, not busy: datagrams for a dead machine
/// on the local network stay in it while ARP tries for seconds. A new socket has an empty one.
const CLOGGED_AFTER: Duration = Duration::from_millis(20);

pub(super) struct Outlet {
    source: IpAddr,
    socket: Option<UdpSocket>,
}

impl Outlet {
    /// For IPv4 and for IPv6. The one of `listen`'s family sends from that address.
    pub fn pair(listen: IpAddr) -> [Self; 2] {
        [IpAddr::from(Ipv4Addr::UNSPECIFIED), Ipv6Addr::UNSPECIFIED.into()].map(|any| Self {
            source: if any.is_ipv4() == listen.is_ipv4() { listen } else { any },
            socket: None,
        })
    }

    /// Sends those of `datagrams` that are of its family. One that fails is counted and skipped.
    pub fn send(&mut self, datagrams: &[(&[u8], SocketAddr)], counters: &Counters) {
        let is_ipv4 = self.source.is_ipv4();
        let mine = datagrams.iter().filter(|(_, to)| to.is_ipv4() == is_ipv4);
        let mut parts: Vec<_> = mine
            .map(|(bytes, to)| (to.as_any(), [IoSlice::new(bytes)], SendAncillaryBuffer::default()))
            .collect();
        let mut headers: Vec<_> = (parts.iter_mut())
            .map(|(to, bytes, control)| MMsgHdr::new_with_addr(to, bytes, control))
            .collect();

        let mut rest = &mut headers[..];
        while !rest.is_empty() {
            let Ok(socket) = self.socket() else {
                return counters.add(Counter::RelayErrors, rest.len());
            };
            let done = match sendmmsg(socket, rest, SendFlags::empty()) {
                Ok(sent) => {
                    counters.add(Counter::RelayPackets, sent);
                    let bytes = rest[..sent].iter().map(MMsgHdr::bytes_sent).sum();
                    counters.add(Counter::RelayBytes, bytes);
                    sent
                }
                Err(Errno::INTR) => 0,
                Err(Errno::AGAIN) => {
                    self.socket = None;
                    0
                }
                Err(_) => {
                    counters.add(Counter::RelayErrors, 1);
                    1
                }
            };
            rest = &mut rest[done..];
        }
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
                socket
            }
        };
        Ok(self.socket.insert(socket))
    }
}
