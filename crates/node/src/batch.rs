//! The packets that a worker has read from both queues.

use std::io;
use std::time::Duration;

use keelway_intake::Packet;
use keelway_port::{Cell, Port, Queue, Reader};

/// A batch is full once it has this many packets.
const BATCH: usize = 256;

/// The packets that were received since [`Batch::clear`].
#[derive(Default)]
pub struct Batch {
    reader: Reader,
    cells: Vec<Cell>,
}

impl Batch {
    pub fn clear(&mut self, port: &Port) {
        port.release(self.cells.drain(..));
    }

    /// Adds what the port holds, without waiting, and returns whether it may hold more.
    pub fn receive(&mut self, port: &Port, now: Duration) -> io::Result<bool> {
        let room = BATCH.saturating_sub(self.len());
        let ticketed = self.reader.read(port, Queue::Ticketed, &mut self.cells, room, now)?;
        // The open queue is read even if the batch has just filled. Its wait would otherwise never be seen.
        let room = BATCH.saturating_sub(self.len()).max(room.min(1));
        Ok(self.reader.read(port, Queue::Open, &mut self.cells, room, now)? || ticketed)
    }

    pub fn len(&self) -> usize {
        self.cells.len()
    }

    /// The bytes of each packet but the `first` few that were read.
    pub fn bytes_from<'a>(
        &'a self,
        port: &'a Port,
        first: usize,
    ) -> impl Iterator<Item = &'a [u8]> {
        self.cells[first..].iter().map(|cell| port.bytes(cell))
    }

    /// The packets that have priority or else the others, in the order of arrival.
    pub fn packets<'a>(&'a self, port: &'a Port, queue: Queue) -> Vec<Packet<'a>> {
        let mut packets = Vec::from_iter(self.cells.iter().map(|cell| port.packet(cell)));
        packets.retain(|it| it.origin.holder().is_some() == (queue == Queue::Ticketed));
        packets.sort_by_key(|packet| packet.received_unix);
        packets
    }
}
