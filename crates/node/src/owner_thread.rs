//! One owner, fed from its own socket and its inbox.
//!
//! The thread waits for nothing but packets: not for the disk, another owner or a consumer. Idle,
//! it sleeps in `poll`. Under load it naps between turns, because waking for each packet costs more
//! than the packet does, and a batch fills the vector lanes.

use std::io;
use std::net::UdpSocket;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_fragment::{Fragment, Malformed, peek_key};
use keelway_peers::relay::Relay;
use keelway_reassembly::{Counters, Load, Now, Origin, Outcome, Output, Owner, Packet};

use crate::core::Core;
use crate::inbox::Mail;
use crate::udp::{BATCH, Batch, queue_state};

const LONGEST_NAP: Duration = Duration::from_micros(500);
/// Socket buffer that a burst of 500,000 packets a second fills, at 2,304 bytes for each.
const BURST_BYTES_PER_US: u32 = 1152;
const IDLE_WAIT: Duration = Duration::from_secs(3600);
/// How long a stop goes on reading packets that have already come.
const LAST_READS: Duration = Duration::from_millis(200);

/// What one owner thread has seen.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub counters: Counters,
    pub last_datagram_unix: Option<Duration>,
    /// When a packet last had another chain version, and which.
    pub other_chain_version: Option<(Duration, u16)>,
    /// When a packet was last outside the window, and its slot.
    pub outside_window_slot: Option<(Duration, u64)>,
}

pub struct OwnerThread {
    core: Arc<Core>,
    index: usize,
    owner: Owner,
    output: Output,
    relay: Option<Relay>,
    traffic: Traffic,
    /// Packets for which their owner's inbox had no room.
    not_handed_over: u64,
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
        let (output, traffic) = Default::default();
        Self { core, index, owner, output, relay, traffic, not_handed_over: 0 }
    }

    /// Runs until the node stops, then reports each incomplete set as dropped.
    pub fn run(mut self) -> io::Result<()> {
        let core = self.core.clone();
        let (socket, inbox) = (&core.port.sockets[self.index], &core.inboxes[self.index]);
        let (mut batch, mut mail) = (Batch::new(), Mail::default());
        let nap = nap_length(core.port.buffer_bytes, core.inboxes.len());
        while !core.is_stopping() {
            match self.turn(socket, &mut batch, &mut mail)? {
                Turn::MoreToDo => {}
                Turn::CaughtUp => std::thread::sleep(nap),
                Turn::Idle => inbox.wait(socket, self.time_to_deadline()),
            }
        }
        let since = Instant::now();
        while self.turn(socket, &mut batch, &mut mail)? != Turn::Idle
            && since.elapsed() < LAST_READS
        {}
        self.owner.shut_down(&mut self.output);
        self.publish();
        Ok(())
    }

    fn turn(&mut self, socket: &UdpSocket, batch: &mut Batch, mail: &mut Mail) -> io::Result<Turn> {
        let received = batch.receive(socket)?;
        let saturated = self.core.reports.is_saturated();
        // A parcel's sender can wait, so its fragments are never turned away for load.
        self.core.inboxes[self.index].collect(mail, !saturated);
        mail.commands.drain(..).for_each(|command| self.owner.command(command));
        let now = self.core.now();
        self.owner.set_window(self.core.window());
        self.owner.set_schedule(self.core.schedule());

        let load = match saturated {
            true => Load::Saturated,
            false if received == BATCH && is_backed_up(socket)? => Load::Behind,
            false => Load::Normal,
        };
        let mut packets = self.route(batch, now);
        packets.extend(mail.handed_over.iter());
        self.ingest(&packets, now, load);
        let parcel = mail.parcel.take();
        if let Some(parcel) = &parcel {
            self.ingest(&parcel.packets(), now, Load::Normal);
        }
        self.owner.tick(now, &mut self.output);
        self.publish();

        Ok(if received == BATCH || parcel.is_some() {
            Turn::MoreToDo
        } else if received > 0 || !packets.is_empty() {
            Turn::CaughtUp
        } else {
            Turn::Idle
        })
    }

    /// Returns this owner's packets, and hands the others over.
    fn route<'a>(&mut self, batch: &'a Batch, now: Now) -> Vec<Packet<'a>> {
        let (mut own, mut strays) = (Vec::with_capacity(batch.len()), Vec::new());
        for datagram in batch.iter() {
            let packet = Packet {
                bytes: datagram.bytes,
                origin: Origin::Network(datagram.source),
                received_unix: datagram.received_unix.unwrap_or(now.unix),
            };
            self.traffic.last_datagram_unix = Some(packet.received_unix);
            match peek_key(packet.bytes).map(|key| self.core.router.owner_of(key)) {
                Some(owner) if owner != self.index => strays.push((owner, packet)),
                _ => own.push(packet),
            }
        }
        strays.sort_by_key(|&(owner, _)| owner);
        for share in strays.chunk_by(|a, b| a.0 == b.0) {
            let packets = share.iter().map(|(_, packet)| packet);
            self.not_handed_over += self.core.inboxes[share[0].0].hand_over(packets) as u64;
        }
        own
    }

    fn ingest(&mut self, packets: &[Packet], now: Now, load: Load) {
        let before = self.owner.counters();
        self.owner.ingest(packets, now, load, &mut self.output);
        let after = self.owner.counters();
        let telling = [Outcome::WrongChainVersion, Outcome::TooOld, Outcome::TooNew];
        if telling.iter().any(|&outcome| after[outcome] > before[outcome]) {
            self.note_examples(packets, now);
        }
    }

    /// Lets the status tell a wrong chain version or a wrong clock from an idle chain.
    fn note_examples(&mut self, packets: &[Packet], now: Now) {
        const CHAIN_VERSION_OFFSET: usize = 77;
        let window = self.core.window();
        for packet in packets {
            match Fragment::parse(packet.bytes, self.core.settings.chain_version) {
                Err(Malformed::WrongChainVersion) => {
                    let field =
                        packet.bytes.get(CHAIN_VERSION_OFFSET..).and_then(<[u8]>::first_chunk);
                    self.traffic.other_chain_version =
                        field.map(|&field| (now.monotonic, u16::from_le_bytes(field)));
                }
                Ok(fragment) if !(window.first..=window.last).contains(&fragment.slot()) => {
                    self.traffic.outside_window_slot = Some((now.monotonic, fragment.slot()));
                }
                _ => {}
            }
        }
    }

    /// Reports go first, so that whoever sees a packet counted can also wait for its effects.
    fn publish(&mut self) {
        self.core.reports.push(&mut self.output.reports);
        if let Some(relay) = &self.relay {
            relay.pass_on(&mut self.output.relay);
        }
        if std::mem::take(&mut self.output.wake_other_owners) {
            self.core.wake_owners();
        }
        self.traffic.counters = self.owner.counters();
        self.traffic.counters[Outcome::TurnedAway] += self.not_handed_over;
        *self.core.traffic[self.index].lock() = self.traffic;
    }

    fn time_to_deadline(&self) -> Duration {
        let deadline = self.owner.next_deadline();
        deadline.map_or(IDLE_WAIT, |deadline| deadline.saturating_sub(self.core.now().monotonic))
    }
}

impl Drop for OwnerThread {
    fn drop(&mut self) {
        self.core.inboxes[self.index].close();
    }
}

/// A burst that starts with a nap may fill a quarter of the sockets' buffers.
fn nap_length(buffer_bytes: u32, sockets: usize) -> Duration {
    let micros = u64::from(buffer_bytes / 4 / BURST_BYTES_PER_US) * sockets as u64;
    Duration::from_micros(micros).min(LONGEST_NAP)
}

fn is_backed_up(socket: &UdpSocket) -> io::Result<bool> {
    queue_state(socket).map(|state| state.queued_bytes > state.limit_bytes / 2)
}
