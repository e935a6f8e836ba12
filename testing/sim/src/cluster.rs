//! The simulator's nodes, for tests that script their own faults.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use keelway_intake::Origin;
use keelway_repair::Repairer;
use keelway_stream::Start;
use keelway_testnet::traffic::{Chain, PeerLie};
use rand_chacha::ChaCha8Rng;

use crate::consumer::Consumer;
use crate::network::{Delivery, Network};
use crate::node::Node;
use crate::truth::Truth;
use crate::world::{Moment, STEP, build_nodes};
use crate::{Conduct, Scenario, Tally};

/// Keeps a chain of 150 slots in the window for a minute.
const WINDOW_SLOTS: u32 = 300;

/// Nodes whose relayed datagrams are all lost, so that only repair spreads a block. Every event and
/// call is judged as in a seeded run, and a broken promise panics.
pub struct Cluster {
    /// How often nodes run. Each message waits for the next step.
    pub step: Duration,
    scenario: Scenario,
    truth: Truth,
    network: Network,
    nodes: Vec<Node>,
    rng: ChaCha8Rng,
    tally: Tally,
    now: Duration,
}

impl Cluster {
    /// Starts just after the last slot of `chain`, which node 0 has led.
    pub fn new(nodes: usize, mut chain: Chain, one_way: Duration) -> Self {
        chain.leaders = chain.slots.clone().map(|_| 0).collect();
        let mut scenario = Scenario { one_way, is_measured: true, ..Scenario::calm(chain, nodes) };
        (scenario.weather.loss, scenario.window.behind) = (1.0, WINDOW_SLOTS);
        let mut rng = scenario.seed.rng("cluster", 0);
        let (mut nodes, network) = build_nodes(&scenario, &mut rng).expect("a sound peer list");
        nodes.iter_mut().for_each(|node| node.consumers.truncate(1));
        let (now, truth) = (scenario.start_of(scenario.chain.slots.end), Truth::new(&scenario));
        Self { step: STEP, scenario, truth, network, nodes, rng, tally: Tally::default(), now }
    }

    /// Hands a node enough of each of these sets of a slot's plan, as far as the plan has them.
    pub fn give(&mut self, node: usize, slot: u64, sets: Range<usize>) {
        for set in self.truth.blocks[&slot].sets.iter().take(sets.end).skip(sets.start) {
            for bytes in &set.fragments[..=set.fragments.len() / 2] {
                let packet = Delivery::Packet(Bytes::copy_from_slice(bytes), Origin::Repair);
                self.network.inject(node, self.now - Duration::from_nanos(1), packet);
            }
        }
    }

    /// Changes how a node treats its peers.
    pub fn set_conduct(&mut self, node: usize, conduct: Conduct) {
        self.scenario.conduct[node] = conduct;
    }

    /// Says what the nodes with [`Conduct::Lies`] do. Call it before any time passes.
    pub fn set_lies(&mut self, lies: Vec<PeerLie>) {
        self.scenario.peer_lies = lies;
    }

    /// From now on, each connection of this node carries only so much.
    pub fn slow_down(&mut self, node: usize, bytes_per_s: u32) {
        self.network.slow_down(node, bytes_per_s, Duration::MAX);
    }

    /// Restarts a node on an empty disk, with a new consumer.
    pub fn wipe(&mut self, node: usize) {
        let node = &mut self.nodes[node];
        node.wipe(self.now);
        node.consumers[0] = Consumer::new(Start::Oldest, node.history.lineage);
    }

    /// Separates the first `nodes` from the others for `time`.
    pub fn partition(&mut self, nodes: usize, time: Duration) {
        self.network.partition((1 << nodes) - 1, self.now + time, &mut self.rng);
    }

    /// No commit of this node returns for `time`.
    pub fn stall_disk(&mut self, node: usize, time: Duration) {
        self.nodes[node].ailments.slow_until = self.now + time;
    }

    /// The nodes that treat their peers well.
    pub fn honest(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|&node| self.scenario.conduct[node] == Conduct::Honest)
    }

    /// Whether every honest node serves its consumer.
    pub fn is_ready(&self) -> bool {
        self.honest().all(|node| self.nodes[node].is_ready())
    }

    /// Whether this node's consumer has had the block.
    pub fn has_block(&self, node: usize, slot: u64) -> bool {
        self.nodes[node].consumers[0].has_block(slot)
    }

    /// Whether this node's consumer has been told that the block came after its slot had ended.
    pub fn has_late(&self, node: usize, slot: u64) -> bool {
        self.nodes[node].consumers[0].has_late(slot)
    }

    /// Whether this node has logged a conflict of the slot.
    pub fn has_conflict(&self, node: usize, slot: u64) -> bool {
        self.nodes[node].history.has_conflict(slot)
    }

    /// A running member's repair, for its counters and its readiness.
    pub fn repairer(&self, node: usize) -> &Repairer {
        let run = self.nodes[node].run.as_ref();
        &run.and_then(|run| run.member.as_ref()).expect("a running member").repairer
    }

    /// Lets `time` pass.
    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        self.run_until(time + self.step, |cluster| cluster.now >= end);
    }

    /// Returns how long it took, and panics if that reaches `limit`.
    #[track_caller]
    pub fn run_until(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) -> Duration {
        let (start, seed) = (self.now, self.scenario.seed);
        while !is_done(self) {
            assert!(self.now - start < limit, "{seed:?}: too slow");
            let at = &mut Moment {
                now: self.now,
                is_winding_down: false,
                scenario: &self.scenario,
                truth: &self.truth,
                network: &mut self.network,
                rng: &mut self.rng,
                tally: &mut self.tally,
            };
            if let Err(error) = crate::world::step(&mut self.nodes, at, self.step) {
                panic!("{seed:?}: {error:#}");
            }
            self.now = at.now;
        }
        self.now - start
    }
}
