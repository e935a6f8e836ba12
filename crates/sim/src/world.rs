//! The clock, the leaders and the network, and the checks at the end of each phase.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keelway_reassembly::{Origin, Packet, SLOT_DURATION};
use keelway_stream::Start;
use keelway_testnet::traffic::{Forger, SetIndices, SignedBlock, Weather};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::consumer::Consumer;
use crate::node::Node;
use crate::scenario::CHAIN_VERSION;
use crate::truth::Truth;
use crate::{Scenario, Tally};

const STEPS_PER_SLOT: u32 = 16;
pub(crate) const STEP: Duration = Duration::from_millis(25);
/// A leader sends its block over this long.
const SENDING: Duration = Duration::from_millis(200);

/// What every part of one step shares.
pub(crate) struct Moment<'a> {
    /// The true time since slot 0.
    pub now: Duration,
    pub scenario: &'a Scenario,
    pub truth: &'a Truth,
    pub rng: &'a mut ChaCha8Rng,
    pub tally: &'a mut Tally,
}

struct Datagram {
    source: u16,
    bytes: Vec<u8>,
}

pub(crate) struct World {
    scenario: Scenario,
    truth: Truth,
    rng: ChaCha8Rng,
    tally: Tally,
    forger: Forger,
    node: Node,
    in_flight: BTreeMap<Duration, Vec<Datagram>>,
}

impl World {
    pub fn new(scenario: Scenario) -> Self {
        let mut rng = scenario.seed.rng("world", 0);
        Self {
            truth: Truth::new(&scenario.chain),
            forger: Forger::new(scenario.seed, CHAIN_VERSION, 0, 1),
            node: Node::new(rng.random()),
            tally: Tally::default(),
            in_flight: BTreeMap::new(),
            rng,
            scenario,
        }
    }

    pub fn run(mut self) -> Result<Tally> {
        let slots = self.scenario.chain.slots.clone();
        let last_expiry = slots.end + 2 * u64::from(self.scenario.window.behind) + 2;
        for slot in slots.start..last_expiry {
            let start = SLOT_DURATION * slot as u32;
            if slot == self.scenario.storm_ends {
                self.node.heal(start);
                self.in_flight.clear();
            }
            if slots.contains(&slot) {
                self.lead(slot, start);
                self.harass(slot, start);
            }
            let steps = if slot <= slots.end { STEPS_PER_SLOT } else { 1 };
            for now in (0..steps).map(|step| start + STEP * step) {
                self.step(slot, now).with_context(|| format!("at {now:?}, in slot {slot}"))?;
            }
            if slot == slots.end {
                self.check_calm_slots()?;
            }
        }
        self.check_all_ended(SLOT_DURATION * last_expiry as u32)?;
        Ok(self.tally)
    }

    fn step(&mut self, slot: u64, now: Duration) -> Result<()> {
        let later = self.in_flight.split_off(&now);
        let due = std::mem::replace(&mut self.in_flight, later);
        let packets: Vec<_> = (due.values().flatten())
            .map(|datagram| Packet {
                bytes: &datagram.bytes,
                origin: Origin::Network(SocketAddr::from(([127, 0, 0, 1], datagram.source))),
                received_unix: now,
            })
            .collect();
        let (scenario, truth) = (&self.scenario, &self.truth);
        let at = &mut Moment { now, scenario, truth, rng: &mut self.rng, tally: &mut self.tally };
        if slot < scenario.storm_ends
            && at.rng.random_bool(scenario.faults_per_slot / f64::from(STEPS_PER_SLOT))
            && let Some(&fault) = scenario.faults.choose(at.rng)
        {
            self.node.suffer(fault, at)?;
        }
        self.node.step(&packets, at)
    }

    fn lead(&mut self, slot: u64, start: Duration) {
        let Some(block) = self.truth.blocks.get(&slot) else { return };
        let is_stormy = slot < self.scenario.storm_ends;
        let weather = if is_stormy { self.scenario.weather } else { Weather::CALM };
        let starved: Vec<bool> = (block.sets.iter())
            .map(|_| is_stormy && self.rng.random_bool(self.scenario.starved_sets))
            .collect();
        for packet in weather.timeline(&block.plan, SENDING, &mut self.rng).packets {
            if !starved[usize::from(packet.set)] || packet.position % 3 == 0 {
                let bytes = block.fragment(packet.set, packet.position).to_vec();
                let arrives = start + Duration::from_micros(packet.at_us.into());
                self.in_flight
                    .entry(arrives)
                    .or_default()
                    .push(Datagram { source: packet.source, bytes });
            }
        }
    }

    /// Forgeries go on through the calm. Replays of whole old blocks are for the storm.
    fn harass(&mut self, slot: u64, start: Duration) {
        let mut sent = Vec::new();
        let signed = self.truth.blocks.range(..=slot).map(|(_, block)| block);
        if slot < self.scenario.storm_ends && self.rng.random_bool(0.5) {
            let replayed = signed.clone().choose(&mut self.rng);
            sent.extend(replayed.into_iter().flat_map(fragments).cloned());
        }
        let real: Vec<_> = signed.rev().take(2).flat_map(fragments).collect();
        for _ in 0..12 {
            let mut bytes = Vec::new();
            match (self.rng.random_range(0..4), real.choose(&mut self.rng)) {
                (0, _) | (_, None) => self.forger.garbage(slot, &mut bytes),
                (1, _) => {
                    let key = self.forger.fresh_key(slot - 4..=slot + 4, SetIndices::Aligned);
                    self.forger.bogus(key, &mut bytes);
                }
                (_, Some(real)) => self.forger.tamper(real, &mut bytes),
            }
            sent.push(bytes);
        }
        for bytes in sent {
            let arrives = start + SENDING.mul_f64(self.rng.random());
            let datagram = Datagram { source: self.forger.source(), bytes };
            self.in_flight.entry(arrives).or_default().push(datagram);
        }
    }

    fn check_calm_slots(&self) -> Result<()> {
        for slot in self.scenario.calm_slots() {
            match self.truth.chain.lie(slot) {
                None => ensure!(
                    self.node.consumers.iter().all(|consumer| consumer.blocks.contains(&slot)),
                    "honest slot {slot} did not complete in the calm: {}",
                    self.node.describe(slot)
                ),
                // This one shows only against a parent that is complete here.
                Some(keelway_testnet::traffic::Lie::ParentRoot) => {}
                Some(lie) => ensure!(
                    self.node.history.has_conflict(slot),
                    "{lie:?} in slot {slot} went unreported"
                ),
            }
        }
        Ok(())
    }

    /// Once the window has passed, nothing is left open or in memory, and the log still reads the same.
    fn check_all_ended(&mut self, now: Duration) -> Result<()> {
        let run = self.node.run.as_ref().context("the node is down")?;
        let kept = (run.pipeline.held_bytes(), run.pipeline.books.sequencer().tracked_sets());
        ensure!(kept == (0, 0), "bytes and sets still in memory: {kept:?}");
        let unended = self.node.history.unended_slots();
        ensure!(unended.is_empty(), "slots that never ended: {unended:?}");
        for consumer in &self.node.consumers {
            ensure!(
                consumer.open_slots().is_empty(),
                "a consumer still waits for {:?}",
                consumer.open_slots()
            );
        }
        self.node.cut_power(now);
        self.node.consumers[0] = Consumer::new(Start::Oldest, self.node.history.lineage);
        self.step(u64::MAX, now).context("reading the log again")
    }
}

fn fragments(block: &SignedBlock) -> impl Iterator<Item = &Vec<u8>> {
    block.sets.iter().flat_map(|set| &set.fragments)
}
