//! Runs one attack beside small honest blocks, on the simulator's nodes, and measures it.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use keelway_intake::Origin;
use keelway_stream::{Kind, Start, Subscription};
use keelway_testnet::check::StreamRules;
use keelway_testnet::traffic::{BlockPlan, Chain, FULL_SLOT, Seed, Shapes};
use rustix::time::{ClockId, clock_gettime};

use super::attack::{Attack, Audience, Forged, Signed};
use super::{Cost, Costs};
use crate::network::{Delivery, Network};
use crate::node::Node;
use crate::scenario::{CHAIN_VERSION, FIRST_SLOT};
use crate::truth::Truth;
use crate::world::{Moment, STEP, build_nodes};
use crate::{Scenario, Tally, senders};

/// The cluster is ready by this slot.
const ATTACK_BEGINS: u64 = FIRST_SLOT + 3;
/// The longest attack, and the slot furthest ahead, are within this many slots.
const LAST_HONEST_SLOT: u64 = ATTACK_BEGINS + 12;
/// Repair is watched for 12 s more.
const AFTERMATH_SLOTS: u64 = 30;
const CLUSTER_NODES: usize = 3;
/// The node of a cluster that is down during the attack.
const LATE_NODE: usize = 2;
const KNOWN_ADDRESSES: usize = 300;

/// What is sent, whoever made it.
struct Traffic {
    plan: BlockPlan,
    packets: Vec<(usize, Bytes)>,
    packets_per_s: usize,
    addresses: usize,
    audience: Audience,
    saturates: bool,
}

/// One node's consumer and meters.
#[derive(Default)]
struct Watch {
    subscription: Option<Subscription>,
    start: Option<Start>,
    rules: StreamRules,
    cpu: Duration,
    events: u64,
    relayed: u64,
    most_incomplete_bytes: usize,
    tally: Tally,
    proven: BTreeSet<String>,
}

/// What the pool has for reports, beside an attack's memory for incomplete sets.
const REPORT_MIB: usize = 16;

fn scenario(slot: u64, audience: Audience, incomplete_mib: usize) -> Scenario {
    let nodes = if audience == Audience::Lone { 1 } else { CLUSTER_NODES };
    let mut chain = Chain::honest(Seed(0), CHAIN_VERSION, FIRST_SLOT..LAST_HONEST_SLOT + 1, 1);
    chain.leaders.extend(chain.slots.clone().filter(|_| nodes > 1).map(|slot| slot as usize % 2));
    chain.parents = chain.slots.clone().map(|slot| (slot, Some(1))).collect();
    chain.parents.insert(slot, None);
    let mut scenario = Scenario { is_measured: true, ..Scenario::calm(chain, nodes) };
    scenario.memory.set_bytes = (incomplete_mib + REPORT_MIB) << 20;
    scenario
}

pub(super) fn attack(attack: &Attack) -> Result<Costs> {
    match attack {
        Attack::Signed(signed) => signed_attack(signed),
        Attack::Forged(forged) => forgeries(forged),
        Attack::Rivals(rivals) => super::timed::run(rivals),
    }
}

fn signed_attack(signed: &Signed) -> Result<Costs> {
    let slot = ATTACK_BEGINS.saturating_add_signed(signed.slots_ahead);
    let scenario = scenario(slot, signed.audience, signed.incomplete_mib);
    let plan = signed.plan(slot, signed.most_packets());
    let packets = signed.sign(&plan, &scenario.chain.leader(slot));
    let (packets_per_s, audience) = (signed.packets_per_s, signed.audience);
    run(
        &scenario,
        Traffic {
            plan,
            packets,
            packets_per_s,
            addresses: KNOWN_ADDRESSES,
            audience,
            saturates: false,
        },
    )
}

/// An honest block at full load, for scale.
pub(super) fn honest_block() -> Result<Costs> {
    let scenario = scenario(ATTACK_BEGINS, Audience::Lone, 128);
    let plan = BlockPlan::honest(Seed(0), ATTACK_BEGINS, 500, 40_000_000, Shapes::Even);
    let block = plan.sign(&scenario.chain.leader(ATTACK_BEGINS), CHAIN_VERSION, [1; 32]);
    let fragments = block.sets.into_iter().flat_map(|set| set.fragments.into_iter().skip(6));
    let traffic = Traffic {
        plan: block.plan,
        packets: fragments.map(|bytes| (0, bytes.into())).collect(),
        packets_per_s: 188_000,
        addresses: KNOWN_ADDRESSES,
        audience: Audience::Lone,
        saturates: false,
    };
    run(&scenario, traffic)
}

pub(super) fn forgeries(forged: &Forged) -> Result<Costs> {
    let traffic = Traffic {
        plan: BlockPlan { slot: 0, lie: None, sets: Vec::new() },
        packets: forged.packets(ATTACK_BEGINS),
        packets_per_s: Forged::PACKETS_PER_S,
        addresses: if forged.has_fresh_addresses { usize::MAX } else { KNOWN_ADDRESSES },
        saturates: forged.saturates,
        audience: Audience::Lone,
    };
    let count = traffic.packets.len() as u64;
    let mut costs = run(&scenario(0, Audience::Lone, 128), traffic)?;
    ensure!(costs[Cost::Relayed] == 0, "a forgery was relayed");
    costs[Cost::CpuNsPerForgery] = costs[Cost::CpuMs] * 1_000_000 / count;
    Ok(costs)
}

fn run(scenario: &Scenario, traffic: Traffic) -> Result<Costs> {
    let rng = &mut scenario.seed.rng("trial", 0);
    let (mut nodes, mut network) = build_nodes(scenario, rng)?;
    nodes.iter_mut().for_each(|node| node.consumers.clear());
    let mut watches: Vec<Watch> = nodes.iter().map(|_| Watch::default()).collect();
    let saturates = traffic.saturates;
    let (plan, sent_by) = send(traffic, scenario.start_of(ATTACK_BEGINS), &mut network);
    if saturates {
        nodes[0].ailments.behind_until = sent_by;
    }
    let at = &mut Moment {
        now: scenario.start_of(FIRST_SLOT),
        is_winding_down: false,
        scenario,
        truth: &Truth::new(scenario),
        network: &mut network,
        rng,
        tally: &mut Tally::default(),
    };
    let (mut costs, is_lone) = (Costs::default(), nodes.len() == 1);
    let late_start = sent_by.max(scenario.start_of(LAST_HONEST_SLOT + 1));
    let end = late_start + FULL_SLOT * if is_lone { 1 } else { AFTERMATH_SLOTS as u32 };
    while at.now < end {
        let tip = scenario.tip(at.now);
        if at.now == scenario.start_of(tip) {
            senders::send(tip, at);
        }
        if let Some(late) =
            nodes.get_mut(LATE_NODE).filter(|_| at.now == scenario.start_of(ATTACK_BEGINS))
        {
            late.kill(late_start);
        }
        for (node, watch) in nodes.iter_mut().zip(&mut watches) {
            watch
                .step(node, &plan, at)
                .with_context(|| format!("node {} at {:?}", node.index, at.now))?;
            let lacks =
                |&slot: &u64| scenario.chain.is_honest(slot) && !watch.rules.has_block(slot);
            let oldest_lacked = (ATTACK_BEGINS..=LAST_HONEST_SLOT).find(lacks);
            let ms_since = |then| at.now.saturating_sub(then).as_millis() as u64;
            if node.index == LATE_NODE && (oldest_lacked.is_some() || !node.is_ready()) {
                costs.raise(Cost::CatchUpMs, ms_since(late_start));
            } else if let Some(slot) = oldest_lacked {
                costs.raise(Cost::HonestDelayMs, ms_since(scenario.start_of(slot)));
            }
            if at.now <= scenario.start_of(ATTACK_BEGINS) {
                watch.cpu = Duration::ZERO;
            } else if at.now <= sent_by + 2 * STEP {
                costs.raise(Cost::CpuMs, watch.cpu.as_millis() as u64);
                let time = (sent_by - scenario.start_of(ATTACK_BEGINS)).max(FULL_SLOT);
                costs.raise(Cost::CpuPercent, (100.0 * watch.cpu.div_duration_f64(time)) as u64);
            }
        }
        at.now += STEP;
    }
    ensure!(
        !is_lone || costs[Cost::HonestDelayMs] <= 50,
        "an honest block was late at a lone node"
    );
    for (node, watch) in nodes.into_iter().zip(watches) {
        watch.finish(node, is_lone, scenario, &mut costs)?;
    }
    Ok(costs)
}

/// Returns the plan, and when the last packet arrives.
fn send(traffic: Traffic, begins: Duration, network: &mut Network) -> (BlockPlan, Duration) {
    let mut arrives = begins;
    for (number, (set, bytes)) in traffic.packets.into_iter().enumerate() {
        arrives += Duration::from_secs(1) / traffic.packets_per_s as u32;
        let ip = Ipv4Addr::from_bits(
            Ipv4Addr::LOCALHOST.to_bits() + (number % traffic.addresses) as u32,
        );
        let to = if traffic.audience == Audience::TwoMembers { set % 2 } else { 0 };
        network.inject(
            to,
            arrives,
            Delivery::Packet(bytes, Origin::Network(SocketAddr::from((ip, 9)))),
        );
    }
    (traffic.plan, arrives)
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

impl Watch {
    fn step(&mut self, node: &mut Node, plan: &BlockPlan, at: &mut Moment<'_>) -> Result<()> {
        let (began, mut events) = (thread_cpu(), Vec::new());
        std::mem::swap(at.tally, &mut self.tally);
        node.step(at)?;
        std::mem::swap(at.tally, &mut self.tally);
        let is_ready = node.is_ready();
        let Some(run) = node.run.as_mut().filter(|_| is_ready) else {
            self.subscription = None;
            return Ok(());
        };
        self.most_incomplete_bytes = self.most_incomplete_bytes.max(run.pipeline.held_bytes());
        let relayed = run.pipeline.take_relayed().into_iter();
        self.relayed +=
            relayed.filter(|one| !at.scenario.chain.is_honest(one.key.slot)).count() as u64;
        let subscription = match &mut self.subscription {
            Some(subscription) => subscription,
            none => {
                let start = self.start.as_ref().unwrap_or(&Start::Oldest);
                none.insert(Subscription::open(run.pipeline.books.log().reader(), start)?)
            }
        };
        while let Some(batch) = subscription.poll()? {
            events.extend(batch.events);
            self.start = Some(Start::Cursor(batch.cursor));
        }
        self.cpu += thread_cpu() - began;

        for event in events {
            let slot = event.kind.as_ref().and_then(Kind::slot);
            let honest = slot.and_then(|slot| at.truth.blocks.get(&slot)).map(|block| &block.plan);
            let hostile = (slot == Some(plan.slot)).then_some(plan);
            self.events += u64::from(hostile.is_some());
            self.rules
                .check(&at.scenario.chain, &event, hostile.or(honest))
                .map_err(|why| anyhow!(why))?;
            if let Some(Kind::Conflict(conflict)) = &event.kind {
                at.truth.check_proof(conflict, self.proven.insert(conflict.kind.clone()))?;
            }
        }
        Ok(())
    }

    fn finish(
        self,
        node: Node,
        is_lone: bool,
        scenario: &Scenario,
        costs: &mut Costs,
    ) -> Result<()> {
        let mut run = node.run.context("a node is down")?;
        let end = run.pipeline.books.log().reader().end();
        costs.raise(
            Cost::LogBytes,
            end.segment() * scenario.log_options().segment_bytes + u64::from(end.offset()),
        );
        costs.raise(Cost::Relayed, self.relayed);
        costs.raise(Cost::Events, self.events);
        costs.raise(Cost::Repaired, self.tally.count("fragment repaired"));
        costs.raise(Cost::Calls, self.tally.count("call to a peer"));
        if is_lone {
            costs.raise(Cost::ReadBytes, node.disk.read_bytes());
        }
        // What the allocator gets back is what the node really held, whatever its own accounts say.
        drop((self.subscription, run.member.take()));
        let freed = allocation_counter::measure(|| drop(run)).bytes_current.unsigned_abs();
        // It never sees the pages that hold fragments.
        costs.raise(Cost::MemoryBytes, freed + self.most_incomplete_bytes as u64);
        costs.raise(Cost::OtherMemoryBytes, freed);
        Ok(())
    }
}
