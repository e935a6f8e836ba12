//! The fragment port: one socket for each owner, all on one address.
//!
//! The kernel is asked to put each datagram on the socket of its set's owner. That is only a hint,
//! since a segmented train follows its first datagram, so a reader must check.

mod steering;
mod sys;

use std::io;
use std::net::{SocketAddr, UdpSocket};

use keelway_reassembly::Router;
use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};

pub use sys::{BATCH, BATCH_BYTES, Batch, QueueState, queue_state};

/// The receive buffer asked for on each socket. The kernel grants at most `net.core.rmem_max`, and
/// doubles that for its own bookkeeping.
pub const SOCKET_BUFFER_BYTES: usize = 8 << 20;

pub struct Port {
    pub sockets: Vec<UdpSocket>,
    pub address: SocketAddr,
    /// What the kernel granted to each socket.
    pub buffer_bytes: u32,
    /// The kernel's wrapping count as last read, and the true total.
    drops: Mutex<(u32, u64)>,
}

impl Port {
    /// Fails if anything else is bound to the address, another node included.
    pub fn bind(address: SocketAddr, router: &Router) -> io::Result<Self> {
        // Bound with SO_REUSEPORT, the first socket would join another node's group and take half
        // of its packets. Set afterwards, the option lets only the later ones join.
        let first = bind_socket(address, false)?;
        let address = first.local_addr()?;
        let mut sockets = vec![first];
        if router.owners() > 1 {
            socket2::SockRef::from(&sockets[0]).set_reuse_port(true)?;
            for _ in 1..router.owners() {
                sockets.push(bind_socket(address, true)?);
            }
            if let Err(error) = sys::attach_steering(&sockets[0], &steering::program(router)) {
                tracing::warn!(%error, "the kernel won't steer packets, so threads pass them on");
            }
        }
        let buffer_bytes = queue_state(&sockets[0])?.limit_bytes;
        Ok(Self { sockets, address, buffer_bytes, drops: Mutex::default() })
    }

    /// Datagrams that the kernel dropped. Ask at least once for each 2^32 of them.
    pub fn drops(&self) -> u64 {
        let (seen, total) = &mut *self.drops.lock();
        let count = self.sockets.iter().try_fold(0u32, |sum, socket| {
            queue_state(socket).map(|state| sum.wrapping_add(state.drops))
        });
        if let Ok(count) = count {
            *total += u64::from(count.wrapping_sub(std::mem::replace(seen, count)));
        }
        *total
    }
}

fn bind_socket(address: SocketAddr, join_group: bool) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_port(join_group)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    let socket = UdpSocket::from(socket);
    sys::enable_timestamps(&socket)?;
    socket2::SockRef::from(&socket).bind(&address.into())?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use keelway_fragment::SetKey;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn loopback(router: &Router) -> Port {
        Port::bind("127.0.0.1:0".parse().unwrap(), router).unwrap()
    }

    #[test]
    fn the_kernel_picks_the_same_owner_as_the_router() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        for owners in [2, 3, 16, 37] {
            let router = Router::new(random.random(), owners);
            let port = loopback(&router);
            for _ in 0..200 {
                let key = SetKey { slot: random.random(), index: random.random() };
                let mut packet = [0; 1228];
                packet[65..73].copy_from_slice(&key.slot.to_le_bytes());
                packet[79..83].copy_from_slice(&key.index.to_le_bytes());
                assert_eq!(keelway_fragment::peek_key(&packet), Some(key));
                sender.send_to(&packet, port.address).unwrap();
                let socket = &port.sockets[router.owner_of(key)];
                socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
                assert_eq!(socket.recv(&mut packet).unwrap(), 1228);
            }
        }
    }

    #[test]
    fn a_datagram_has_its_source_and_receive_time_in_both_families() {
        let Ok(port) = Port::bind("[::]:0".parse().unwrap(), &Router::new(0, 1)) else {
            return eprintln!("skipped: this machine has no IPv6");
        };
        let ipv4_only = loopback(&Router::new(0, 1));
        for (port, host) in [(&port, "127.0.0.1"), (&port, "::1"), (&ipv4_only, "127.0.0.1")] {
            let Ok(sender) = UdpSocket::bind((host, 0)) else { continue };
            sender.send_to(&[7; 3000], (host, port.address.port())).unwrap();
            port.sockets[0].peek(&mut [0]).unwrap();
            let mut batch = Batch::new();
            assert_eq!(batch.receive(&port.sockets[0]).unwrap(), 1);
            let datagram = batch.iter().next().unwrap();
            assert_eq!(datagram.source, sender.local_addr().unwrap());
            assert_eq!(datagram.bytes, [7; 1280]);
            assert!(datagram.received_unix.is_some());
        }
    }

    #[test]
    fn datagrams_that_find_the_buffer_full_are_counted() {
        let port = loopback(&Router::new(0, 1));
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        let sent = u64::from(port.buffer_bytes) / 1000;
        (0..sent).for_each(|_| _ = sender.send_to(&[0; 1228], port.address).unwrap());
        let (mut batch, mut received) = (Batch::new(), 0);
        while let count @ 1.. = batch.receive(&port.sockets[0]).unwrap() {
            received += count as u64;
        }
        assert!(received < sent);
        assert_eq!(received + port.drops(), sent);
    }
}
