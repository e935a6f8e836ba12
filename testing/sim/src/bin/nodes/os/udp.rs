//! Datagrams.

use std::collections::VecDeque;
use std::net::SocketAddrV4;
use std::time::Duration;

use super::descriptors::{Object, ObjectId};
use super::network::Protocol;
use super::{Errno, Kernel, Timer};

/// A slow link drops a datagram that would wait longer.
const LONGEST_QUEUE: Duration = Duration::from_millis(200);
/// What Linux charges a receive buffer for each datagram.
const DATAGRAM_CHARGE: usize = 2304;

pub struct Datagram {
    pub from: SocketAddrV4,
    to: SocketAddrV4,
    pub bytes: Vec<u8>,
}

pub struct Port {
    /// Each with the wall clock's time at its arrival.
    pub queue: VecDeque<(Datagram, Duration)>,
    pub buffer_bytes: usize,
    pub drops: u32,
    pub is_shared: bool,
}

impl Port {
    pub fn new() -> Self {
        Self { queue: VecDeque::new(), buffer_bytes: 208 << 10, drops: 0, is_shared: false }
    }

    pub fn queued_bytes(&self) -> usize {
        self.queue.len() * DATAGRAM_CHARGE
    }
}

impl Kernel {
    pub(super) fn port(&mut self, id: ObjectId) -> Result<&mut Port, Errno> {
        match &mut self.entry(id).object {
            Object::Udp(port) => Ok(port),
            _ => Err(libc::EOPNOTSUPP),
        }
    }

    pub(super) fn send_datagrams<'a>(
        &mut self,
        id: ObjectId,
        to: SocketAddrV4,
        datagrams: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<(), Errno> {
        let from = self.source_of(id)?;
        let (sender, receiver) = (self.entry(id).machine, self.network.machine_at(to));
        let delay = self.draw_delay(sender, receiver);
        for bytes in datagrams {
            self.record((to, bytes));
            if self.passes(sender, receiver)
                && let link = self.network.link(sender, receiver)
                && link.backlog(self.now) < LONGEST_QUEUE
            {
                let due = link.carry(bytes.len(), self.now) + delay;
                self.set_timer(due, Timer::Datagram(Datagram { from, to, bytes: bytes.into() }));
            }
        }
        Ok(())
    }

    pub(super) fn deliver_datagram(&mut self, datagram: Datagram) {
        let Some(&id) = self.network.bound.get(&(Protocol::Udp, datagram.to)) else { return };
        let arrived = self.wall_clock(self.descriptors.entries[id].machine);
        let Ok(port) = self.port(id) else { return };
        if port.queued_bytes() >= port.buffer_bytes {
            port.drops += 1;
        } else {
            port.queue.push_back((datagram, arrived));
            self.announce(id);
        }
    }
}
