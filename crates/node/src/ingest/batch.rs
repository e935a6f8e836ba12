//! The packets that a worker has read together, in the port's own cells.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keelway_intake::{Packet, Run};
use keelway_port::{Cell, Port, Queue, Reader};

/// A batch is full once it has this many packets.
const BATCH: usize = 256;

/// What one read of both queues has brought.
pub struct Batch {
    /// The packets whose tickets have priority, and the others. Neither is empty.
    pub runs: [(Queue, Option<Arc<dyn Run>>); 2],
    pub port_holds_more: bool,
}

impl Batch {
    /// Never waits. `now` is monotonic.
    pub fn read(reader: &mut Reader, port: &Arc<Port>, now: Duration) -> io::Result<Self> {
        let [mut ticketed, mut others] = [(); 2].map(|()| Cells(port.clone(), Vec::new()));
        let mut port_holds_more =
            reader.read(port, Queue::Ticketed, &mut ticketed.1, BATCH, now)?;
        // The open queue is read even if the batch has just filled. Its wait would otherwise never be seen.
        let room = BATCH.saturating_sub(ticketed.1.len()).max(1);
        others.1.extend(ticketed.1.extract_if(.., |it| port.packet(it).origin.holder().is_none()));
        port_holds_more |= reader.read(port, Queue::Open, &mut others.1, room, now)?;
        let runs = [(Queue::Ticketed, ticketed.into_run()), (Queue::Open, others.into_run())];
        Ok(Self { runs, port_holds_more })
    }

    pub fn is_empty(&self) -> bool {
        self.runs.iter().all(|(_, run)| run.is_none())
    }
}

/// It keeps its cells until the unverified queue has let go of their last packet.
struct Cells(Arc<Port>, Vec<Cell>);

impl Cells {
    /// In order of arrival, since sockets are read in turn.
    fn into_run(mut self) -> Option<Arc<dyn Run>> {
        let Self(port, cells) = &mut self;
        if port.no_filter.is_some() {
            cells.sort_by_cached_key(|cell| port.packet(cell).received_unix);
        }
        (!cells.is_empty()).then(|| Arc::new(self) as _)
    }
}

impl Run for Cells {
    fn count(&self) -> usize {
        self.1.len()
    }

    #[inline]
    fn packet(&self, at: usize) -> Packet<'_> {
        self.0.packet(&self.1[at])
    }

    /// One end may be from a ring, and the other from a socket.
    fn is_needed(&self) -> bool {
        [self.1.first(), self.1.last()].into_iter().flatten().any(|it| self.0.is_needed(it))
    }
}

impl Drop for Cells {
    fn drop(&mut self) {
        self.0.release(self.1.drain(..));
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::SystemTime;

    use keelway_fragment::Keypair;
    use keelway_port::Layout;
    use keelway_tickets::{Circle, Keyring, Party, TicketSecret};

    use super::*;
    use crate::settings::MemoryPlan;
    use crate::{Settings, footprint};

    #[test]
    fn a_batch_that_ticketed_packets_fill_still_shows_how_long_strangers_wait() {
        let settings = Settings::default();
        let layout = Layout { groups: 1, gets_tickets: true, has_room_for_tickets: true };
        let filter = footprint::filter(&settings, MemoryPlan::new(&settings).unwrap());
        let port = Arc::new(Port::bind("127.0.0.1:0".parse().unwrap(), layout, filter).unwrap());
        let (members, keys) = (Keyring::default(), [0, 1].map(|it| Keypair::from_seed([it; 32])));
        for (own, keyring) in [&*port.keyring, &members].into_iter().enumerate() {
            let (peer, address) = (TicketSecret::of(&keys[1 - own]), Some(port.address));
            let peer = Party { identity: peer.identity(), ticket_key: peer.key(), address };
            let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap();
            keyring.set((&keys[own], 7), Circle::Members, vec![peer], unix);
        }
        port.update_program();

        let (sender, message) = (UdpSocket::bind("127.0.0.1:0").unwrap(), b"keel".repeat(25));
        let ticketed = [&message[..], &members.book().ticket_for(port.address).unwrap().0].concat();
        sender.send_to(&message, port.address).unwrap();
        crate::ingest::wake::EventFd::new().unwrap().wait_with(&port, None, Duration::ZERO);
        (0..600).for_each(|_| _ = sender.send_to(&ticketed, port.address).unwrap());
        let batch = Batch::read(&mut Reader::new(), &port, Duration::ZERO).unwrap();
        let [ticketed, others] = batch.runs.map(|(_, run)| run.map_or(0, |it| it.count()));
        assert!(ticketed >= BATCH && others == 1, "{ticketed} and {others}");
    }
}
