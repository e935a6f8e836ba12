//! The fragment port: a queue of sockets for each owner, all on one address.
//!
//! The kernel is asked to put each datagram in the queue of its set's owner. That is only a hint,
//! since a segmented train follows its first datagram, so a reader must check.

mod steering;
mod sys;

use std::io;
use std::net::{SocketAddr, UdpSocket};

use keelway_reassembly::Router;
use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};

pub use sys::{BATCH, BATCH_BYTES, Batch, DATAGRAM_BYTES, QueueState};

/// The receive buffer asked for on each socket. The kernel grants at most `net.core.rmem_max`, and
/// doubles that for its own bookkeeping.
pub const SOCKET_BUFFER_BYTES: usize = 8 << 20;

/// The limit on buffers is for each socket, so more sockets ride out a longer stall without root.
pub const SOCKETS_PER_OWNER: usize = 4;

/// One owner's sockets. The kernel spreads datagrams over them at random, so they act as one queue.
pub struct Queue(pub [UdpSocket; SOCKETS_PER_OWNER]);

impl Queue {
    /// Estimated from one socket, for one system call.
    pub fn state(&self) -> io::Result<QueueState> {
        let one = sys::queue_state(&self.0[0])?;
        let all = |bytes: u32| bytes.saturating_mul(SOCKETS_PER_OWNER as u32);
        Ok(QueueState {
            queued_bytes: all(one.queued_bytes),
            limit_bytes: all(one.limit_bytes),
            drops: 0,
        })
    }
}

pub struct Port {
    /// By owner.
    pub queues: Vec<Queue>,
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
        let (address, buffer_bytes) = (first.local_addr()?, sys::queue_state(&first)?.limit_bytes);
        socket2::SockRef::from(&first).set_reuse_port(true)?;
        let mut sockets = vec![first];
        for _ in 1..router.owners() * SOCKETS_PER_OWNER {
            sockets.push(bind_socket(address, true)?);
        }
        if let Err(error) = sys::attach_steering(&sockets[0], &steering::program(router)) {
            tracing::warn!(%error, "the kernel won't steer packets, so threads pass them on");
        }
        let mut sockets = sockets.into_iter();
        let queue = |_| Queue(std::array::from_fn(|_| sockets.next().expect("bound above")));
        let queues = (0..router.owners()).map(queue).collect();
        Ok(Self { queues, address, buffer_bytes, drops: Mutex::default() })
    }

    /// Datagrams that the kernel dropped. Ask at least once for each 2^32 of them.
    pub fn drops(&self) -> u64 {
        let (seen, total) = &mut *self.drops.lock();
        let count = self.queues.iter().flat_map(|queue| &queue.0).try_fold(0u32, |sum, socket| {
            sys::queue_state(socket).map(|state| sum.wrapping_add(state.drops))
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

    fn next_batch(queue: &Queue) -> Batch {
        crate::inbox::Inbox::new().unwrap().wait(queue, Duration::from_secs(10));
        let mut batch = Batch::new();
        batch.receive(queue).unwrap();
        batch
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
                assert_eq!(next_batch(&port.queues[router.owner_of(key)]).len(), 1);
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
            let batch = next_batch(&port.queues[0]);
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
        let sent = u64::from(port.buffer_bytes) / 250;
        (0..sent).for_each(|_| _ = sender.send_to(&[0; 1228], port.address).unwrap());
        let (mut batch, mut received) = (Batch::new(), 0);
        while batch.receive(&port.queues[0]).is_ok() && batch.len() > 0 {
            received += batch.len() as u64;
        }
        assert!(received < sent);
        assert_eq!(received + port.drops(), sent);
    }
}
