//! [`Gossip`] between mock validators and a mock log, in steps of a virtual millisecond.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{Fragment, Keypair, Positions, Schedule};
use keelway_gossip::wire::{Contact, Protocol};
use keelway_gossip::{Datagram, Gossip, Holds, Lacks};
use keelway_repair::local::Chain;
use keelway_repair::{Leaders, SlotView, View};
use keelway_rpc::replies::NodeAddresses;
use keelway_sequencer::Lacking;
use keelway_types::{Now, SlotSet};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::validator::{Blocks, Validator};

pub const VERSION: u16 = 77;
pub const WINDOW: u64 = 20;
/// The log has every block below this slot.
pub const FIRST: u64 = 100;
pub const UNIX_MS: u64 = 1_800_000_000_000;

pub fn key(number: usize) -> Keypair {
    Keypair::from_seed([number as u8; 32])
}

pub fn address(host: usize, port: u16) -> SocketAddrV4 {
    SocketAddrV4::new((0xc612_0000 + host as u32).into(), port)
}

pub fn listing(number: usize) -> NodeAddresses {
    let (gossip, serve_repair) = (address(number, 1), Some(address(number, 2)));
    NodeAddresses { key: key(number).public(), shred_version: VERSION, gossip, serve_repair }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Conduct {
    Honest,
    Down,
    Forges,
    /// It answers only requests for a highest shred, which probes are.
    Withholds,
}

pub struct Sim {
    pub gossip: Gossip,
    pub contact: Contact,
    pub chain: Chain,
    pub blocks: Blocks,
    /// Each with its conduct, and its round trip in milliseconds.
    pub validators: Vec<(Validator, Conduct, u64)>,
    /// Of the packets in each direction.
    pub loss: f64,
    pub tip: u64,
    pub ms: u64,
    pub holds: Holds,
    pub fill_limit_bytes: u64,
    /// The slots that have ended without a block.
    pub ended: SlotSet,
    /// What each block takes of the log, if that is measured.
    pub block_bytes: Option<u64>,
    /// When each packet was sent.
    pub sent: Vec<(u64, Datagram)>,
    pub rng: ChaCha8Rng,
    held: BTreeMap<(u64, u32), Positions>,
    replies: BTreeMap<u64, Vec<(Protocol, SocketAddrV4, Vec<u8>)>>,
    view_at: u64,
}

impl Sim {
    /// A node that has the block of [`FIRST`], and has met validators with these round trips.
    pub fn new(seed: u64, round_trips: &[u64]) -> Self {
        let (gossip, tvu) = (address(999, 8001), address(998, 800));
        let outset = Duration::from_millis(UNIX_MS);
        let contact = Contact { gossip, tvu, shred_version: VERSION, outset };
        let count = round_trips.len();
        let leaders = (0..1000).map(|slot| (slot, key(slot as usize / 4 % count).public()));
        let validator = |(number, &ms)| (Validator::new(key(number)), Conduct::Honest, ms);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut sim = Self {
            gossip: Gossip::new(Arc::new(key(200)), contact, rng.random()),
            contact,
            chain: Chain { schedule: Schedule::from_leaders(leaders).into(), version: VERSION },
            blocks: Blocks::default(),
            validators: round_trips.iter().enumerate().map(validator).collect(),
            loss: 0.0,
            tip: FIRST,
            ms: 0,
            holds: Holds::default(),
            fill_limit_bytes: u64::MAX,
            ended: SlotSet::default(),
            block_bytes: None,
            sent: Vec::new(),
            rng,
            held: BTreeMap::new(),
            replies: BTreeMap::new(),
            view_at: 0,
        };
        sim.gossip.take_nodes((0..count).map(listing).collect(), sim.now());
        (FIRST - 7..=FIRST).for_each(|slot| sim.lead(slot, 1, |_, _| true));
        sim.run_until(5000, |it| it.gossip.status().validators_answering as usize == count.min(16));
        sim
    }

    pub fn now(&self) -> Now {
        let [monotonic, unix] = [self.ms, UNIX_MS + self.ms].map(Duration::from_millis);
        Now { monotonic, unix }
    }

    /// Makes the next block. Turbine brings the positions of each set that `arrives` chooses.
    pub fn lead(&mut self, slot: u64, sets: usize, mut arrives: impl FnMut(usize, u8) -> bool) {
        let leader = key(slot as usize / 4 % self.validators.len());
        self.blocks.add(&leader, VERSION, slot, sets);
        for set in 0..sets {
            for position in (0..64).filter(|&position| arrives(set, position)) {
                self.held.entry((slot, 32 * set as u32)).or_default().insert(position);
            }
        }
        self.tip = slot;
    }

    pub fn has_block(&self, slot: u64) -> bool {
        let whole = self.sets_of(slot).filter(|(_, held)| held.len() >= 32).count();
        self.blocks.sets.get(&slot).is_some_and(|sets| sets.len() == whole)
    }

    pub fn has_all(&self) -> bool {
        self.blocks.sets.keys().all(|&slot| self.has_block(slot))
    }

    /// The time, validator and slot of each request for one shred.
    pub fn shreds_asked(&self) -> impl Iterator<Item = (u64, SocketAddrV4, u64)> {
        self.requests(8)
    }

    pub fn requests(&self, tag: u8) -> impl Iterator<Item = (u64, SocketAddrV4, u64)> {
        let sent = self.sent.iter().filter(move |(_, it)| it.bytes[0] == tag);
        sent.map(|(ms, it)| {
            (*ms, it.to, u64::from_le_bytes(it.bytes[144..152].try_into().unwrap()))
        })
    }

    fn sets_of(&self, slot: u64) -> impl Iterator<Item = (u32, Positions)> {
        self.held.range((slot, 0)..(slot + 1, 0)).map(|(&(_, index), &held)| (index, held))
    }

    fn slot_view(&self, slot: u64) -> SlotView {
        let mut mine = SlotView { ended: self.has_block(slot), ..SlotView::default() };
        mine.holding.id = mine.ended.then_some([0; 32]);
        for (index, held) in self.sets_of(slot) {
            match mine.holding.ranges.last_mut() {
                _ if held.len() < 32 => mine.partial_sets.push((index, held)),
                Some(last) if last.end == index => last.end += 32,
                _ => mine.holding.ranges.push(index..index + 32),
            }
        }
        mine
    }

    fn lacks(&self) -> Lacks {
        let polled = FIRST.max(self.tip - WINDOW)..self.tip + 16;
        let slots = polled.clone().chain(self.held.keys().map(|(slot, _)| *slot));
        let slots = BTreeSet::from_iter(slots).into_iter().map(|slot| (slot, self.slot_view(slot)));
        let slots = BTreeMap::from_iter(slots);
        let complete = || slots.iter().filter(|(_, mine)| mine.ended).map(|(&slot, _)| slot);
        let parents = complete().map(|slot| self.blocks.parents[&slot]);
        let owed = parents.filter(|&slot| slot >= FIRST && !self.has_block(slot)).collect();
        let view = View {
            tip: self.tip,
            lacking: Lacking::new(FIRST..polled.end, complete().collect(), self.ended.clone()),
            // A byte for each block.
            filled_bytes: complete().filter(|slot| (FIRST + 1..polled.start).contains(slot)).count()
                as u64,
            logged_bytes: self.block_bytes.map(|it| it * complete().count() as u64),
            fill_limit_bytes: self.fill_limit_bytes,
            polled,
            slots,
            ..View::default()
        };
        Lacks { view, owed, ..Lacks::default() }
    }

    pub fn run(&mut self, ms: u64) {
        (0..ms).for_each(|_| self.step());
    }

    /// Returns the milliseconds that it took.
    #[track_caller]
    pub fn run_until(&mut self, most_ms: u64, is_done: impl Fn(&Self) -> bool) -> u64 {
        let began = self.ms;
        while !is_done(self) {
            assert!(self.ms - began < most_ms, "{:?}", self.gossip.status());
            self.step();
        }
        self.ms - began
    }

    fn step(&mut self) {
        self.ms += 1;
        let now = self.now();
        for (protocol, from, packet) in self.replies.remove(&self.ms).unwrap_or_default() {
            if protocol == Protocol::Gossip {
                self.gossip.on_gossip(&packet, from, now);
            } else if let Some(shred) = self.gossip.on_repair(&packet, from, &self.chain, now) {
                let shred = Fragment::parse(shred, VERSION).unwrap();
                let (slot, index) = (shred.slot(), shred.key().index);
                let first = self.holds.admit_from.unwrap_or(self.tip - WINDOW);
                if slot >= first && self.chain.is_authentic(slot, shred.bytes()) {
                    self.held.entry((slot, index)).or_default().insert(shred.position());
                }
            }
        }
        if self.ms.is_multiple_of(50) {
            self.gossip.tend(&self.chain, now);
        }
        if self.ms >= self.view_at {
            let step = self.gossip.repair(&self.lacks(), &self.chain, now);
            self.view_at =
                (step.due.as_millis()).clamp(self.ms as u128 + 2, self.ms as u128 + 10) as u64;
            self.holds = step.holds;
        }
        for datagram in std::mem::take(self.gossip.outbox()) {
            self.deliver(&datagram);
            self.sent.push((self.ms, datagram));
        }
    }

    fn deliver(&mut self, Datagram { protocol, to, bytes }: &Datagram) -> Option<()> {
        let number = to.ip().to_bits() - address(0, 0).ip().to_bits();
        let (validator, conduct, round_trip) = self.validators.get_mut(number as usize)?;
        let is_ignored =
            *conduct == Conduct::Down || *conduct == Conduct::Withholds && bytes[0] == 8;
        (!is_ignored && !self.rng.random_bool(self.loss)).then_some(())?;
        let mut reply = match protocol {
            Protocol::Gossip => validator.on_gossip(bytes, self.contact.gossip),
            Protocol::Repair => validator.on_repair(bytes, address(999, 40_000), &self.blocks),
        }?;
        if *conduct == Conduct::Forges && reply.len() > 200 {
            reply[200] ^= 1;
        }
        (!self.rng.random_bool(self.loss)).then_some(())?;
        self.replies.entry(self.ms + *round_trip).or_default().push((*protocol, *to, reply));
        Some(())
    }
}
