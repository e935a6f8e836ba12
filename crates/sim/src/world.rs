//! The clock, the phases of a run, and the checks at the end of each.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keelway_peers::{Peer, PeerList};
use keelway_reassembly::{SLOT_DURATION, SlotStatus};
use keelway_stream::Start;
use keelway_testnet::traffic::{Forger, Lie};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::conduct::Conduct;
use crate::consumer::Consumer;
use crate::faults::Fault;
use crate::network::{Network, address};
use crate::node::Node;
use crate::scenario::CHAIN_VERSION;
use crate::truth::Truth;
use crate::{Scenario, Tally, senders};

pub(crate) const STEP: Duration = Duration::from_millis(25);
const STEPS_PER_SLOT: u32 = 16;
/// How long after the last block a cluster has to finish its repairs: 20 s.
const REPAIR_SLOTS: u64 = 50;
/// Time for two slow answers: 4.8 s.
const DAWDLER_SLOTS: u32 = 12;
/// One fault in this many hits every node at once.
const COMMON_FAULT_ONE_IN: u32 = 10;
const STEPS_PER_SNAPSHOT: u32 = 8 * STEPS_PER_SLOT;

/// What every part of one step shares.
pub(crate) struct Moment<'a> {
    /// The true time since slot 0.
    pub now: Duration,
    pub scenario: &'a Scenario,
    pub truth: &'a Truth,
    pub network: &'a mut Network,
    pub rng: &'a mut ChaCha8Rng,
    pub tally: &'a mut Tally,
}

pub(crate) fn run(scenario: &Scenario) -> Result<Tally> {
    let (mut rng, mut tally) = (scenario.seed.rng("world", 0), Tally::default());
    let count = scenario.conduct.len();
    let peer = |node| {
        Peer::new(scenario.seed.identity(node).public(), address(node), rng.random_range(1..100))
    };
    let list = Arc::new(PeerList::new((0..count).map(peer).collect())?);
    let list = (count > 1).then_some(list);
    let mut nodes: Vec<_> =
        (0..count).map(|index| Node::new(index, list.clone(), rng.random())).collect();
    let mut forger = Forger::new(scenario.seed, CHAIN_VERSION, 0, 1);
    let at = &mut Moment {
        now: Duration::ZERO,
        scenario,
        truth: &Truth::new(&scenario.chain),
        network: &mut Network::new(list, scenario.one_way, scenario.weather.loss),
        rng: &mut rng,
        tally: &mut tally,
    };

    let slots = scenario.chain.slots.clone();
    let judged = slots.end + if count > 1 { REPAIR_SLOTS } else { 0 };
    let mut known_halfway = BTreeSet::new();
    for slot in slots.start..=judged {
        at.now = SLOT_DURATION * slot as u32;
        if slot == scenario.storm_ends {
            nodes.iter_mut().for_each(|node| node.heal(at.now));
            at.network.calm();
        }
        if scenario.long_partition == Some(slot) {
            at.tally.note("partition of 30 s");
            at.network.partition(Duration::MAX, at.rng);
        }
        if slot == slots.end + REPAIR_SLOTS / 2 {
            known_halfway = known_to_the_honest(&nodes, at);
        }
        if slot == slots.end + 1 {
            submit_dropped_blocks_again(&nodes, at);
        }
        if slots.contains(&slot) {
            senders::lead(slot, at);
            senders::harass(slot, &mut forger, at);
        }
        for _ in 0..STEPS_PER_SLOT {
            if slot < scenario.storm_ends {
                cause_faults(&mut nodes, at)?;
            }
            step(&mut nodes, at, STEP)?;
        }
    }
    outlast_dawdlers(&mut nodes, at)?;
    outlast_echoes(&mut nodes, &known_halfway, at)?;
    nodes.retain(|node| scenario.conduct[node.index] == Conduct::Honest);
    for node in &nodes {
        ensure!(node.is_ready(), "node {} is not ready", node.index);
        if !scenario.is_cramped {
            (check_calm(node, &nodes, &BTreeSet::new(), at).and_then(|()| check_fetches(node, at)))
                .with_context(|| format!("node {}", node.index))?;
        }
    }

    for slot in slots.filter(|&slot| scenario.chain.lie(slot) == Some(Lie::Split)) {
        let ids = nodes.iter().filter_map(|node| node.history.block_id(slot));
        if ids.collect::<BTreeSet<_>>().len() > 1 {
            at.tally.note("both versions of a split block completed");
        }
    }
    if let [node] = &mut nodes[..] {
        check_replays(node, at).context("replaying everything")?;
    }

    for _ in 0..2 * scenario.window.behind + 2 {
        step(&mut nodes, at, SLOT_DURATION)?;
    }
    for node in &mut nodes {
        check_all_ended(node).with_context(|| format!("node {}", node.index))?;
        // A newcomer must read the same events from the disk as were served live.
        node.cut_power(at.now);
        node.peers = None;
        node.consumers[0] = Consumer::new(Start::Oldest, node.history.lineage);
    }
    step(&mut nodes, at, STEP).context("reading the log again")?;
    Ok(tally)
}

fn step(nodes: &mut [Node], at: &mut Moment<'_>, length: Duration) -> Result<()> {
    for node in nodes {
        node.step(at).with_context(|| format!("node {} at {:?}", node.index, at.now))?;
    }
    at.now += length;
    Ok(())
}

fn cause_faults(nodes: &mut [Node], at: &mut Moment<'_>) -> Result<()> {
    if at.scenario.faults.contains(&Fault::Rollback) {
        let due = nodes.iter_mut().filter(|_| at.rng.random_ratio(1, STEPS_PER_SNAPSHOT));
        due.for_each(Node::take_snapshot);
    }
    if at.rng.random_bool(at.scenario.faults_per_slot / f64::from(STEPS_PER_SLOT))
        && let Some(&fault) = at.scenario.faults.choose(at.rng)
    {
        let one = at.rng.random_range(0..nodes.len());
        let hit =
            if at.rng.random_ratio(1, COMMON_FAULT_ONE_IN) { nodes } else { &mut nodes[one..=one] };
        hit.iter_mut().try_for_each(|node| node.suffer(fault, at))?;
        if hit.len() > 1 && hit.iter().all(|node| node.run.is_none()) {
            at.tally.note("whole cluster down at once");
        }
    }
    Ok(())
}

/// Repair of floods can fill memory in the calm too. If a leader's node then drops a set of its own
/// block, only the validator still has it.
fn submit_dropped_blocks_again(nodes: &[Node], at: &mut Moment<'_>) {
    let chain = &at.scenario.chain;
    for slot in at.scenario.calm_slots().filter(|&slot| chain.is_honest(slot)) {
        // While each set is in some honest node's log, it is for repair to finish the block.
        let honest = nodes.iter().filter(|node| at.scenario.conduct[node.index] == Conduct::Honest);
        let is_lost = |root| !honest.clone().any(|node| node.history.has_logged(root));
        if chain.leader_node(slot).is_some_and(|own| nodes[own].history.pressed.contains(&slot))
            && at.truth.blocks[&slot].sets.iter().any(|set| is_lost(&set.root))
        {
            at.tally.note("dropped block submitted again");
            senders::send(slot, at);
        }
    }
}

/// The slots that some honest node has a block or a proof of.
fn known_to_the_honest(nodes: &[Node], at: &Moment<'_>) -> BTreeSet<u64> {
    let honest = || nodes.iter().filter(|node| at.scenario.conduct[node.index] == Conduct::Honest);
    let is_known = |&slot: &u64| {
        honest()
            .any(|node| node.history.block_id(slot).is_some() || node.history.is_conflicted(slot))
    };
    at.scenario.chain.slots.clone().filter(is_known).collect()
}

/// An echo is the right answer now and then, so it may give away a block that no honest node had, at
/// any time. If that came late, the echoing stops and the block gets time to spread. No other does.
fn outlast_echoes(
    nodes: &mut [Node],
    known_halfway: &BTreeSet<u64>,
    at: &mut Moment<'_>,
) -> Result<()> {
    let conduct = &at.scenario.conduct;
    let late = &known_to_the_honest(nodes, at) - known_halfway;
    if !conduct.contains(&Conduct::Echoes) || late.is_empty() {
        return Ok(());
    }
    let honest = &nodes[..conduct.partition_point(|&it| it == Conduct::Honest)];
    for node in honest.iter().filter(|_| !at.scenario.is_cramped) {
        check_calm(node, honest, &late, at).with_context(|| format!("node {}", node.index))?;
    }
    at.tally.note("late block in a cluster that echoes");
    for node in nodes.iter_mut().filter(|node| conduct[node.index] == Conduct::Echoes) {
        node.kill(Duration::MAX);
    }
    (0..REPAIR_SLOTS / 2 * u64::from(STEPS_PER_SLOT)).try_for_each(|_| step(nodes, at, STEP))
}

/// A slow peer that alone holds something may keep a node catching up, but only by feeding it.
/// Then such peers stop, so that what they gave has time to spread.
fn outlast_dawdlers(nodes: &mut [Node], at: &mut Moment<'_>) -> Result<()> {
    let conduct = &at.scenario.conduct;
    if !conduct.contains(&Conduct::Dawdles) {
        return Ok(());
    }
    let run_on = |nodes: &mut [Node], at: &mut Moment<'_>| {
        (0..DAWDLER_SLOTS * STEPS_PER_SLOT).try_for_each(|_| step(nodes, at, STEP))
    };
    // Slow peers must not starve the repair of the calm's blocks.
    let honest = nodes.iter().filter(|node| conduct[node.index] == Conduct::Honest);
    for node in honest.filter(|node| node.is_ready() && !at.scenario.is_cramped) {
        for slot in at.scenario.calm_slots().filter(|&slot| at.scenario.chain.is_honest(slot)) {
            check_delivered(node, slot).with_context(|| format!("node {}", node.index))?;
        }
    }
    if !nodes.iter().all(Node::is_ready) {
        let before: Vec<_> = nodes.iter().map(|node| node.history.sets_and_proofs()).collect();
        run_on(nodes, at)?;
        for (node, before) in nodes.iter().zip(before) {
            let was_fed = node.history.sets_and_proofs() > before;
            ensure!(node.is_ready() || was_fed, "node {} is stuck catching up", node.index);
        }
    }
    for node in nodes.iter_mut().filter(|node| conduct[node.index] == Conduct::Dawdles) {
        node.kill(Duration::MAX);
    }
    run_on(nodes, at)
}

fn check_delivered(node: &Node, slot: u64) -> Result<()> {
    ensure!(
        node.consumers.iter().all(|consumer| consumer.blocks.contains(&slot)),
        "honest slot {slot} did not complete in the calm: {}",
        node.describe(slot)
    );
    Ok(())
}

/// Every block of the calm is here, and so is every block and proof that another honest node has.
fn check_calm(node: &Node, all: &[Node], not_due: &BTreeSet<u64>, at: &Moment<'_>) -> Result<()> {
    for slot in at.scenario.chain.slots.clone().filter(|slot| !not_due.contains(slot)) {
        let is_calm = at.scenario.calm_slots().contains(&slot);
        match at.scenario.chain.lie(slot) {
            None if is_calm => check_delivered(node, slot)?,
            None => ensure!(
                matches!(node.status(slot), Some(SlotStatus::Complete | SlotStatus::Closed))
                    || all.iter().all(|peer| peer.status(slot) != Some(SlotStatus::Complete)),
                "slot {slot} was not repaired from a peer: {}",
                node.describe(slot)
            ),
            // This one shows only against a parent that is complete here.
            Some(Lie::ParentRoot) => {}
            Some(lie) if lie.is_flood() => {}
            Some(lie) => ensure!(
                node.history.has_conflict(slot)
                    || !(is_calm || all.iter().any(|peer| peer.history.is_conflicted(slot))),
                "{lie:?} in slot {slot} went unreported: {}",
                node.describe(slot)
            ),
        }
    }
    Ok(())
}

/// Whatever was dropped can still complete. After a restart, nothing that was done is done again.
fn check_replays(node: &mut Node, at: &mut Moment<'_>) -> Result<()> {
    for after_restart in [false, true] {
        if after_restart {
            node.kill(at.now);
        }
        let slots = at.scenario.chain.slots.clone();
        let mut before = node.open_honest_slots(at);
        slots.clone().for_each(|slot| senders::replay(slot, node.index, at));
        (0..3).try_for_each(|_| step(std::slice::from_mut(node), at, STEP))?;
        // A lone node can't get back what a parked slot turned away, so that is sent again, for as
        // many ticks as it takes to give every slot a turn.
        for _ in slots {
            let after = node.open_honest_slots(at);
            let turned_away = |slot: &u64| {
                after[slot].is_awaited
                    || after[slot] != before.get(slot).copied().unwrap_or_default()
            };
            let again: Vec<_> = after.keys().copied().filter(turned_away).collect();
            before = after;
            if again.is_empty() {
                break;
            }
            at.tally.note("replay for a parked slot");
            again.into_iter().for_each(|slot| senders::replay(slot, node.index, at));
            step(std::slice::from_mut(node), at, STEP)?;
        }
        let first = node.run.as_ref().context("the node is down")?.window.first;
        for slot in
            (first..at.scenario.chain.slots.end).filter(|&slot| at.scenario.chain.is_honest(slot))
        {
            ensure!(
                !matches!(node.status(slot), Some(SlotStatus::Unseen | SlotStatus::Open)),
                "slot {slot} did not complete: {}",
                node.describe(slot)
            );
        }
    }
    Ok(())
}

/// Each version of a split block is served by its id if the node has logged all of it, and else not.
fn check_fetches(node: &Node, at: &mut Moment<'_>) -> Result<()> {
    let Some(member) = node.run.as_ref().and_then(|run| run.member.as_ref()) else { return Ok(()) };
    for block in at.truth.blocks.values().filter(|block| block.plan.lie == Some(Lie::Split)) {
        for version in block.sets.chunks(block.sets.len() / 2) {
            let (slot, id) = (block.plan.slot, version[version.len() - 1].root);
            let is_held = version.iter().all(|set| node.history.has_logged(&set.root));
            let fetched = member.fetch(slot, id, at);
            ensure!(
                fetched.is_some() == is_held,
                "slot {slot}: held: {is_held}, and fetched: {}",
                !is_held
            );
            for (set, signed) in fetched.iter().flatten().zip(version) {
                let fragments = set.fragments();
                let fragments = fragments.iter().map(|fragment| fragment.view().bytes());
                ensure!(fragments.eq(&signed.fragments), "a fetch of slot {slot} has wrong bytes");
            }
            if is_held {
                at.tally.note("version of a split block fetched");
            }
        }
    }
    Ok(())
}

/// Once the window has passed, nothing is left open or in memory.
fn check_all_ended(node: &Node) -> Result<()> {
    let run = node.run.as_ref().context("the node is down")?;
    let kept = (run.pipeline.held_bytes(), run.pipeline.books.sequencer().tracked_sets());
    ensure!(kept == (0, 0), "bytes and sets still in memory: {kept:?}");
    let unended = node.history.unended_slots();
    ensure!(unended.is_empty(), "slots that never ended: {unended:?}");
    for open in node.consumers.iter().map(Consumer::open_slots) {
        ensure!(open.is_empty(), "a consumer still waits for {open:?}");
    }
    Ok(())
}
