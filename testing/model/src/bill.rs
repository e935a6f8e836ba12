//! The IP bytes that members send to members, by what they are for.

use keelway_fragment::{DATA_BYTES, PARITY_BYTES};
use keelway_types::TICKET_BYTES;
use serde_json::{Value, json};

use crate::Run;

/// IPv4 and UDP.
const UDP_BYTES: usize = 28;
/// IPv4 and TCP for a message and for its acknowledgement, a TLS record and the message's length.
const TCP_BYTES: usize = 2 * 52 + 22 + 4;
/// A connection's handshakes, both ways.
pub const HANDSHAKE_BYTES: usize = 2500;
/// A relay's datagram. A lone data fragment is a little shorter.
pub const FRAGMENT_BYTES: usize = UDP_BYTES + PARITY_BYTES + TICKET_BYTES;

#[derive(Clone, Copy)]
pub enum Item {
    /// From relays to all members.
    Relays,
    Lanes,
    /// From leaders to relays and to the next leaders.
    Leaders,
    Probes,
    Monitors,
    Polls,
    Repair,
}

const NAMES: [&str; 7] = ["relays", "lanes", "leaders", "probes", "monitors", "polls", "repair"];

/// By [`Item`], the bytes and the packets.
#[derive(Clone, Default)]
pub struct Bill([(u64, u64); NAMES.len()]);

impl Bill {
    pub fn add(&mut self, item: Item, packets: usize, bytes_each: usize) {
        let sum = &mut self.0[item as usize];
        *sum = (sum.0 + (packets * bytes_each) as u64, sum.1 + packets as u64);
    }

    pub fn add_datagram(&mut self, item: Item, payload_bytes: usize) {
        self.add(item, 1, UDP_BYTES + payload_bytes);
    }

    pub fn add_message(&mut self, item: Item, message: &impl borsh::BorshSerialize) {
        self.add(item, 1, TCP_BYTES + borsh::object_length(message).unwrap_or(0));
    }

    pub fn add_repaired(&mut self, fragments: usize) {
        self.add(Item::Repair, fragments, DATA_BYTES + TCP_BYTES);
    }

    /// The cost and its parts, for each byte of a block that a node which is up receives.
    pub fn cost(&self, run: &Run) -> Value {
        let up = (0..run.faulty.len()).filter(|&node| !run.is_down(node, f32::MAX)).count();
        let is_sent = |&slot: &usize| !run.is_down(run.leaders[slot], run.slot_start(slot));
        let sent = (0..run.leaders.len()).filter(is_sent).map(|slot| run.load.bytes[slot]);
        let received = sent.sum::<u64>() as f64 * (up - 1) as f64;
        let cost = |bytes: u64| (bytes as f64 / received * 1e4).round() / 1e4;
        let mut parts = json!({"all": cost(self.0.iter().map(|it| it.0).sum())});
        NAMES.iter().zip(self.0).for_each(|(&name, it)| parts[name] = cost(it.0).into());
        parts
    }

    /// How many packets of probes, monitors and polls the mean node sends in a second.
    pub fn control_packets_per_s(&self, run: &Run) -> Value {
        let seconds = f64::from(run.slot_start(run.leaders.len()) - run.slot_start(0)) / 1e3;
        let rate = |it: Item| self.0[it as usize].1 as f64 / seconds / run.faulty.len() as f64;
        let [probes, monitors, polls] =
            [Item::Probes, Item::Monitors, Item::Polls].map(|it| (rate(it) * 10.0).round() / 10.0);
        json!({"probes": probes, "monitors": monitors, "polls": polls})
    }
}
