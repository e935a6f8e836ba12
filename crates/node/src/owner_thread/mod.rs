//! One owner, fed from its own sockets and its inbox.
//!
//! The thread waits for nothing but packets: not for the disk, another owner or a consumer. Idle,
//! it sleeps in `poll`. Under load it naps between turns, because waking for each packet costs more
//! than the packet does, and a batch fills the vector lanes. With time to spare, it
//! [screens](Owner::screen) packets for an owner that is falling behind, and then those that it
//! has [put off](PutOff).

mod pace;
mod put_off;
mod traffic;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_fragment::peek_key;
use keelway_peers::relay::Relay;
use keelway_reassembly::{Load, Now, Origin, Outcome, Output, Owner, Packet};

pub use self::put_off::PUT_OFF_BYTES;
use self::put_off::PutOff;
pub use self::traffic::Traffic;
use crate::core::Core;
use crate::inbox::Mail;
use crate::udp::{Batch, QueueState, SOCKETS_PER_OWNER};

/// An owner is helped by this many of the threads before it, and its inbox has room for them all.
const HELPERS: usize = 5;
const IDLE_WAIT: Duration = Duration::from_secs(3600);
/// How long a stop goes on reading packets that have already come.
const LAST_READS: Duration = Duration::from_millis(200);

pub struct OwnerThread {
    core: Arc<Core>,
    index: usize,
    owner: Owner,
    output: Output,
    relay: Option<Relay>,
    put_off: PutOff,
    traffic: Traffic,
    /// Packets for which there was no room, in their owner's inbox or among those put off.
    left_out: u64,
}

/// What a turn found, which decides how long the next can wait.
#[derive(PartialEq)]
enum Turn {
    Idle,
    CaughtUp,
    MoreToDo,
}

impl OwnerThread {
    pub fn new(core: Arc<Core>, index: usize, owner: Owner, relay: Option<Relay>) -> Self {
        let (output, traffic, left_out) = Default::default();
        let put_off = PutOff::new(core.inboxes.len());
        Self { core, index, owner, output, relay, put_off, traffic, left_out }
    }

    /// Runs until the node stops, then reports each incomplete set as dropped.
    pub fn run(mut self) -> io::Result<()> {
        let core = self.core.clone();
        let (queue, inbox) = (&core.port.queues[self.index], &core.inboxes[self.index]);
        let (batch, mail) = (&mut Batch::new(), &mut Mail::default());
        let nap = pace::nap_length(core.port.buffer_bytes, core.inboxes.len() * SOCKETS_PER_OWNER);
        let mut is_dense = false;
        while !core.is_stopping() {
            let turn = self.turn(batch, mail)?;
            if turn == Turn::MoreToDo || self.help_neighbours(batch)? || self.check_put_off() {
                continue;
            }
            if turn == Turn::CaughtUp && is_dense {
                std::thread::sleep(pace::until_next_beat(core.now().monotonic, nap));
            } else {
                let since = Instant::now();
                inbox.wait(queue, self.time_to_deadline());
                // A nap after a lone packet would only add a wake-up.
                is_dense = since.elapsed() < nap;
            }
        }
        let since = Instant::now();
        while since.elapsed() < LAST_READS && self.check_put_off() {}
        while self.turn(batch, mail)? != Turn::Idle && since.elapsed() < LAST_READS {}
        self.left_out += self.put_off.len() as u64;
        self.owner.shut_down(&mut self.output);
        self.publish();
        Ok(())
    }

    fn turn(&mut self, batch: &mut Batch, mail: &mut Mail) -> io::Result<Turn> {
        let queue = &self.core.port.queues[self.index];
        let is_full = batch.receive(queue)?;
        let queue = if is_full { queue.state()? } else { QueueState::default() };
        if pace::needs_help(queue) {
            let owners = self.core.inboxes.len();
            let helpers =
                (1..owners).take(HELPERS).map(|back| (self.index + owners - back) % owners);
            helpers.for_each(|helper| self.core.inboxes[helper].ring());
        }
        let is_saturated = self.core.reports.is_saturated();
        // A parcel's sender can wait, so its fragments are never turned away for load.
        self.core.inboxes[self.index].collect(mail, !is_saturated);
        mail.commands.drain(..).for_each(|command| self.owner.command(command));
        self.owner.set_window(self.core.window());
        self.owner.set_schedule(self.core.schedule());

        let now = self.core.now();
        let mut packets = self.unpack(batch, now);
        let load = pace::load(queue, delay(&packets, now));
        let least_load = if is_saturated { Load::Saturated } else { Load::Normal };
        let strays = packets.extract_if(.., |packet| self.owner_of(packet) != self.index).collect();
        self.hand_over(strays);
        let shed = self.ingest(&packets, now, load.max(least_load));
        let handed_over: Vec<_> = mail.handed_over.iter().collect();
        self.ingest(&handed_over, now, least_load);
        let parcel = mail.parcel.take();
        if let Some(parcel) = &parcel {
            self.ingest(&parcel.packets(), now, Load::Normal);
        }
        self.owner.tick(now, &mut self.output);
        self.publish();
        self.set_aside(&shed, packets.len(), queue);

        Ok(if is_full || parcel.is_some() {
            Turn::MoreToDo
        } else if batch.len() + handed_over.len() > 0 {
            Turn::CaughtUp
        } else {
            Turn::Idle
        })
    }

    /// Screens a batch from each neighbour's socket that needs it. Returns whether any did.
    fn help_neighbours(&mut self, batch: &mut Batch) -> io::Result<bool> {
        let (core, index, mut helped) = (self.core.clone(), self.index, false);
        let owners = core.inboxes.len();
        for neighbour in (1..owners).take(HELPERS).map(|ahead| (index + ahead) % owners) {
            let queue = &core.port.queues[neighbour];
            let state = queue.state()?;
            if pace::needs_help(state)
                && core.inboxes[neighbour].has_room_for(HELPERS)
                && !core.reports.is_saturated()
            {
                batch.receive(queue)?;
                let now = core.now();
                let packets = self.unpack(batch, now);
                let shed = self.screen(&packets, now, pace::load(state, delay(&packets, now)));
                self.set_aside(&shed, packets.len(), state);
                helped |= !packets.is_empty();
            }
        }
        Ok(helped)
    }

    /// Screens a few of the packets that were shed. Returns whether there were any.
    fn check_put_off(&mut self) -> bool {
        let kept = self.put_off.take_oldest();
        if !kept.is_empty() {
            let packets: Vec<_> = kept.iter().map(put_off::Kept::packet).collect();
            self.screen(&packets, self.core.now(), Load::Normal);
        }
        !kept.is_empty()
    }

    /// Puts off what was shed of a batch of `read` packets from `queue`, or turns it away.
    fn set_aside(&mut self, shed: &[Packet], read: usize, queue: QueueState) {
        self.put_off.note_share(read, shed.len());
        if !self.put_off.is_flooded() && !pace::is_near_overflow(queue) {
            while !self.put_off.has_room_for(shed.len()) && self.check_put_off() {}
        }
        self.left_out += self.put_off.keep(shed) as u64;
    }

    /// Returns the packets that `load` left unchecked.
    fn screen<'a>(&mut self, packets: &'a [Packet], now: Now, load: Load) -> Vec<Packet<'a>> {
        let mut shed = Vec::new();
        let authentic = self.owner.screen(packets, now, load, &mut shed);
        self.hand_over(authentic);
        shed
    }

    fn unpack<'a>(&mut self, batch: &'a Batch, now: Now) -> Vec<Packet<'a>> {
        let mut packets: Vec<_> = (batch.iter())
            .map(|datagram| Packet {
                bytes: datagram.bytes,
                origin: Origin::Network(datagram.source),
                received_unix: datagram.received_unix.unwrap_or(now.unix),
            })
            .collect();
        // The sockets' shares are merged back into the order of arrival.
        packets.sort_by_key(|packet| packet.received_unix);
        if let Some(last) = packets.last() {
            self.traffic.last_datagram_unix = Some(last.received_unix);
        }
        packets
    }

    fn owner_of(&self, packet: &Packet) -> usize {
        peek_key(packet.bytes).map_or(self.index, |key| self.core.router.owner_of(key))
    }

    /// Copies packets to their owners' inboxes.
    fn hand_over(&mut self, mut packets: Vec<Packet>) {
        packets.sort_by_cached_key(|packet| self.owner_of(packet));
        let left_out: usize = (packets.chunk_by(|a, b| self.owner_of(a) == self.owner_of(b)))
            .map(|share| self.core.inboxes[self.owner_of(&share[0])].hand_over(share))
            .sum();
        self.left_out += left_out as u64;
    }

    /// Returns the packets that `load` left unchecked. Only [`Load::Behind`] leaves any.
    fn ingest<'a>(&mut self, packets: &'a [Packet], now: Now, load: Load) -> Vec<Packet<'a>> {
        let before = self.owner.counters();
        let mut shed = Vec::new();
        self.owner.ingest_or_shed(packets, now, load, &mut self.output, &mut shed);
        let after = self.owner.counters();
        let telling = [Outcome::WrongChainVersion, Outcome::TooOld, Outcome::TooNew];
        if telling.iter().any(|&outcome| after[outcome] > before[outcome]) {
            self.traffic.note_examples(packets, &self.core);
        }
        shed
    }

    /// Reports go first, so that whoever sees a packet counted can also wait for its effects.
    fn publish(&mut self) {
        self.core.reports.push(&mut self.output.reports);
        self.output.commands.drain(..).for_each(|command| self.core.send_command(command));
        if let Some(relay) = &self.relay {
            relay.pass_on(self.index, &mut self.output.relay);
        }
        if std::mem::take(&mut self.output.wake_other_owners) {
            self.core.wake_owners();
        }
        self.traffic.counters = self.owner.counters();
        self.traffic.counters[Outcome::TurnedAway] += self.left_out;
        *self.core.traffic[self.index].lock() = self.traffic;
    }

    fn time_to_deadline(&self) -> Duration {
        let deadline = self.owner.next_deadline();
        deadline.map_or(IDLE_WAIT, |deadline| deadline.saturating_sub(self.core.now().monotonic))
    }
}

/// How long the oldest of a batch's packets was queued. One socket can lag far behind the others.
fn delay(packets: &[Packet], now: Now) -> Duration {
    packets.first().map_or(Duration::ZERO, |packet| now.unix.saturating_sub(packet.received_unix))
}

impl Drop for OwnerThread {
    fn drop(&mut self) {
        self.core.inboxes[self.index].close();
    }
}
