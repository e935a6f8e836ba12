//! Packets that wait, unchecked, until their slot has time or room again.
//!
//! The node can only guess whether a slot that costs much is a liar's, so a guess may delay packets
//! but never discard them. They lie in memory that the sets leave free, and are turned away only when
//! the sets need it back. A forger can therefore evict no set with them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keelway_fragment::{Buffer, CELL_BYTES, PublicKey};
use keelway_types::{Payer, Payers};

use crate::permit::MOST_KEPT_BYTES;
use crate::{Origin, Packet};

/// No fragment lies in a page that is cut to this size, so freed chunks really go back to the system.
const CHUNK_BYTES: usize = 32 * CELL_BYTES;
pub(crate) const PACKETS_PER_CHUNK: usize = CHUNK_BYTES / MOST_KEPT_BYTES;
/// What a chunk is charged.
const CHARGED_BYTES: usize = CHUNK_BYTES + PACKETS_PER_CHUNK * size_of::<Entry>();
/// This part of the turns goes to the chunk that has waited longest, so that no slot is starved.
const OLDEST_ONE_IN: u64 = 8;

struct Entry {
    len: u16,
    origin: Origin,
    received_unix: Duration,
}

/// Packets of one slot that a worker takes together, in order of arrival.
pub(crate) struct Chunk {
    pub slot: u64,
    /// Who should have signed them.
    pub leader: PublicKey,
    bytes: Buffer,
    entries: Vec<Entry>,
    /// How many chunks were begun before it.
    number: u64,
}

impl Chunk {
    pub fn new(slot: u64, leader: PublicKey) -> Self {
        let bytes = Buffer::with_capacity(CHUNK_BYTES);
        Self { slot, leader, bytes, entries: Vec::with_capacity(PACKETS_PER_CHUNK), number: 0 }
    }

    pub fn push(&mut self, Packet { bytes, origin, received_unix }: Packet<'_>) {
        self.bytes.extend_from_slice(bytes);
        self.entries.push(Entry { len: bytes.len() as u16, origin, received_unix });
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    fn is_full(&self) -> bool {
        self.entries.len() == PACKETS_PER_CHUNK
    }

    pub fn packets(&self) -> Vec<Packet<'_>> {
        let mut rest = &self.bytes[..];
        let packet = |&Entry { len, origin, received_unix }| {
            let bytes = rest.split_off(..len.into()).expect("each entry has its bytes");
            Packet { bytes, origin, received_unix }
        };
        self.entries.iter().map(packet).collect()
    }
}

/// One payer's packets.
#[derive(Default)]
pub(super) struct Lane {
    /// Neither the map nor any of its queues is empty.
    pub slots: BTreeMap<u64, VecDeque<Chunk>>,
    chunks: usize,
    /// The most that a packet of the payer has cost, since its first one was put aside.
    pub cost_per_packet: f32,
}

impl Lane {
    pub fn packets(&self) -> usize {
        self.chunks * PACKETS_PER_CHUNK
    }
}

#[derive(Default)]
pub(super) struct Aside {
    payers: Payers,
    pub lanes: BTreeMap<Payer, Lane>,
    pub chunks: usize,
    packets: usize,
    begun: u64,
    turns: u64,
}

impl Aside {
    /// Moves the packets to their slots' new payers.
    pub fn set_payers(&mut self, payers: Payers) {
        if std::mem::replace(&mut self.payers, payers).agrees_with(&self.payers) {
            return;
        }
        for old in std::mem::take(&mut self.lanes).into_values() {
            for (slot, chunks) in old.slots {
                let lane = self.lane(slot, old.cost_per_packet);
                lane.chunks += chunks.len();
                lane.slots.insert(slot, chunks);
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.chunks * CHARGED_BYTES
    }

    pub fn packets(&self) -> usize {
        self.packets
    }

    /// That of the slot's payer, if it has any packets here.
    pub fn lane_of(&self, slot: u64) -> Option<&Lane> {
        self.lanes.get(&self.payers.of(slot))
    }

    pub fn slots(&self) -> impl Iterator<Item = u64> {
        self.lanes.values().flat_map(|lane| lane.slots.keys().copied())
    }

    /// Each payer's highest slot.
    pub fn last_slots(&self) -> impl Iterator<Item = (u64, &Lane)> {
        self.lanes.values().filter_map(|lane| Some((*lane.slots.last_key_value()?.0, lane)))
    }

    /// Copies a packet of a slot whose packets have lately cost `cost` each.
    pub fn push(&mut self, slot: u64, cost: f32, leader: PublicKey, packet: Packet<'_>) {
        let last = self.lane_of(slot).and_then(|lane| lane.slots.get(&slot)?.back());
        if last.is_none_or(|last| last.is_full() || last.leader != leader) {
            self.push_chunk(cost, Chunk::new(slot, leader));
        }
        let last = self.lane(slot, cost).slots.get_mut(&slot).and_then(VecDeque::back_mut);
        last.expect("it has one with room").push(packet);
        self.packets += 1;
    }

    /// Takes a chunk of such packets. A full one goes ahead of the one that is being filled, so that no
    /// memory is left unused.
    pub fn push_chunk(&mut self, cost: f32, chunk: Chunk) {
        (self.chunks, self.packets) = (self.chunks + 1, self.packets + chunk.entries.len());
        let (number, lane) = (self.begun, self.lane(chunk.slot, cost));
        lane.chunks += 1;
        let chunks = lane.slots.entry(chunk.slot).or_default();
        let unfilled = chunks.pop_back_if(|last| chunk.is_full() && !last.is_full());
        chunks.push_back(Chunk { number, ..chunk });
        chunks.extend(unfilled);
        self.begun += 1;
    }

    /// The slot whose turn it is, among each payer's lowest that may go and so have a `price`. That is usually
    /// the cheapest.
    pub fn next(&self, price: impl Fn(u64, &Lane) -> Option<f32>) -> Option<u64> {
        let is_oldests_turn = self.turns % OLDEST_ONE_IN == OLDEST_ONE_IN - 1;
        let ranked = self.lanes.values().filter_map(|lane| {
            let (&slot, chunks) = lane.slots.first_key_value()?;
            let price = price(slot, lane).map(|price| if is_oldests_turn { 0.0 } else { price })?;
            Some((price, chunks[0].number, slot))
        });
        ranked.min_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1))).map(|(_, _, slot)| slot)
    }

    /// Takes a slot's oldest packets.
    pub fn take_turn(&mut self, slot: u64) -> Option<Chunk> {
        self.turns += 1;
        self.pop(slot, VecDeque::pop_front)
    }

    /// Takes out a slot's newest packets.
    pub fn take_last(&mut self, slot: u64) -> Option<Chunk> {
        self.pop(slot, VecDeque::pop_back)
    }

    /// Lets go of a slot's packets. Returns how many there were.
    pub fn forget_slot(&mut self, slot: u64) -> usize {
        let before = self.packets;
        while self.pop(slot, VecDeque::pop_back).is_some() {}
        before - self.packets
    }

    fn lane(&mut self, slot: u64, cost: f32) -> &mut Lane {
        let lane = self.lanes.entry(self.payers.of(slot)).or_default();
        lane.cost_per_packet = lane.cost_per_packet.max(cost);
        lane
    }

    fn pop(&mut self, slot: u64, end: fn(&mut VecDeque<Chunk>) -> Option<Chunk>) -> Option<Chunk> {
        let payer = self.payers.of(slot);
        let lane = self.lanes.get_mut(&payer)?;
        let chunks = lane.slots.get_mut(&slot)?;
        let chunk = end(chunks)?;
        lane.chunks -= 1;
        if chunks.is_empty() {
            lane.slots.remove(&slot);
        }
        if lane.slots.is_empty() {
            self.lanes.remove(&payer);
        }
        (self.chunks, self.packets) = (self.chunks - 1, self.packets - chunk.entries.len());
        Some(chunk)
    }
}
