//! Addresses, and the links between machines.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use rand::Rng;

use super::descriptors::{Object, ObjectId};
use super::{Errno, Kernel};

const FIRST_FREE_PORT: u16 = 20_000;

/// A machine's first address.
pub fn first_address(machine: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, machine as u8, 0, 1)
}

/// The way from one machine to another.
#[derive(Default)]
pub struct Link {
    /// Each packet takes up to a tenth longer.
    pub delay: Duration,
    /// The share of packets that are lost.
    pub loss: f64,
    /// `None` for no limit.
    pub bytes_per_s: Option<u64>,
    /// While any fault cuts it, nothing passes.
    pub cuts: u32,
    /// When its queue will be empty.
    free_at: Duration,
}

impl Link {
    /// Queues so many bytes, and says when they have left.
    pub(super) fn carry(&mut self, bytes: usize, now: Duration) -> Duration {
        let Some(rate) = self.bytes_per_s else { return now };
        self.free_at = self.free_at.max(now) + Duration::from_secs_f64(bytes as f64 / rate as f64);
        self.free_at
    }

    pub(super) fn backlog(&self, now: Duration) -> Duration {
        self.bytes_per_s.map_or(Duration::ZERO, |_| self.free_at.saturating_sub(now))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Protocol {
    Udp,
    Tcp,
}

#[derive(Default)]
pub struct Network {
    links: BTreeMap<(usize, usize), Link>,
    pub unpowered: BTreeSet<usize>,
    /// How often each machine has changed its address.
    pub moves: BTreeMap<usize, u8>,
    pub bound: BTreeMap<(Protocol, SocketAddrV4), ObjectId>,
    ports_given: u16,
}

impl Network {
    /// A machine's only address.
    pub fn address_of(&self, machine: usize) -> Ipv4Addr {
        let moves = self.moves.get(&machine).copied().unwrap_or(0);
        Ipv4Addr::from_bits(first_address(machine).to_bits() + (u32::from(moves) << 8))
    }

    /// The machine at an address. Any other leads to a machine that is never on.
    pub fn machine_at(&self, address: SocketAddrV4) -> usize {
        let machine = address.ip().octets()[1].into();
        if self.address_of(machine) == *address.ip() { machine } else { usize::MAX }
    }

    pub fn link(&mut self, from: usize, to: usize) -> &mut Link {
        self.links.entry((from, to)).or_default()
    }
}

impl Kernel {
    /// Whether a packet gets through now.
    pub(super) fn passes(&mut self, from: usize, to: usize) -> bool {
        let is_on = to != usize::MAX && !self.network.unpowered.contains(&to);
        let link = self.network.link(from, to);
        is_on && link.cuts == 0 && !(link.loss > 0.0 && self.rng.random_bool(link.loss))
    }

    pub(super) fn draw_delay(&mut self, from: usize, to: usize) -> Duration {
        self.network.link(from, to).delay.mul_f64(self.rng.random_range(1.0..1.1))
    }

    pub(super) fn bind(&mut self, id: ObjectId, asked: SocketAddrV4) -> Result<(), Errno> {
        let own = self.network.address_of(self.descriptors.entries[id].machine);
        if !asked.ip().is_unspecified() && *asked.ip() != own {
            return Err(libc::EADDRNOTAVAIL);
        }
        let (protocol, shares_port) = match &self.entry(id).object {
            Object::Udp(port) => (Protocol::Udp, port.is_shared),
            _ => (Protocol::Tcp, false),
        };
        let mut address = SocketAddrV4::new(own, asked.port());
        while address.port() == 0 {
            self.network.ports_given = (self.network.ports_given + 1) % 40_000;
            address.set_port(FIRST_FREE_PORT + self.network.ports_given);
            if self.network.bound.contains_key(&(protocol, address)) {
                address.set_port(0);
            }
        }
        // Of the sockets that share a port, the first gets every datagram.
        if *self.network.bound.entry((protocol, address)).or_insert(id) != id && !shares_port {
            return Err(libc::EADDRINUSE);
        }
        self.entry(id).address = Some(address);
        Ok(())
    }

    /// The socket's address, which it gets now if it has none.
    pub(super) fn source_of(&mut self, id: ObjectId) -> Result<SocketAddrV4, Errno> {
        if self.entry(id).address.is_none() {
            self.bind(id, SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0))?;
        }
        self.entry(id).address.ok_or(libc::EINVAL)
    }

    pub(super) fn unbind(&mut self, id: ObjectId) {
        let Some(address) = self.entry(id).address else { return };
        for key in [(Protocol::Udp, address), (Protocol::Tcp, address)] {
            if self.network.bound.get(&key) == Some(&id) {
                self.network.bound.remove(&key);
            }
        }
    }
}
