//! The clock, the phases of a run, and the checks at the end of each.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keelway_peers::{Peer, PeerList};
use keelway_sequencer::SlotStatus;
use keelway_stream::Start;
use keelway_testnet::traffic::{Forger, Lie};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::conduct::Conduct;
use crate::consumer::Consumer;
use crate::faults::Fault;
use crate::follower::{self, Follower};
use crate::network::{Network, address};
use crate::node::Node;
use crate::owed::{check_none_lost, check_ranges, kept_by_any};
use crate::probe::Probe;
use crate::scenario::CHAIN_VERSION;
use crate::starving::check_starving;
use crate::trust::{are_liars_few, check_sides_compared};
use crate::truth::Truth;
use crate::verdict::{
    check_all_ended, check_calm, check_delivered, check_fetches, check_no_silent_hole,
    check_none_open,
};
use crate::{Scenario, Tally, senders};

pub(crate) const STEP: Duration = Duration::from_millis(25);
/// The time between two looks at a condition, and the step while a run only waits for the window to pass.
const LONG_STEP: Duration = Duration::from_millis(400);
/// How long after the last block a cluster has to finish its repairs.
const REPAIR: Duration = Duration::from_secs(20);
/// Time for two slow answers.
const DAWDLING: Duration = Duration::from_millis(4800);
/// Once the way to a block is open, it takes 25 s and its transfer.
const LONGEST_SEARCH: Duration = Duration::from_secs(25 + 3);
/// Peers that have answered are tried again for 30 s, once each has had its 2 s.
pub(crate) const LONGEST_CATCHING_UP: Duration = Duration::from_secs(30 + 6);
/// History may wait for each silent peer at each hole, and no promise bounds that.
const LONGEST_PROBE: Duration = Duration::from_secs(300);
/// One fault in this many hits every node at once.
const COMMON_FAULT_ONE_IN: u32 = 10;
const STEPS_PER_SNAPSHOT: u32 = 128;

/// What every part of one step shares.
pub(crate) struct Moment<'a> {
    /// The true time since slot 0.
    pub now: Duration,
    /// The run only waits for the window to pass, and hosts root every slot.
    pub is_winding_down: bool,
    pub scenario: &'a Scenario,
    pub truth: &'a Truth,
    pub network: &'a mut Network,
    pub rng: &'a mut ChaCha8Rng,
    pub tally: &'a mut Tally,
}

pub(crate) fn build_nodes(scenario: &Scenario, rng: &mut impl Rng) -> Result<(Vec<Node>, Network)> {
    let count = scenario.conduct.len();
    let peer = |node| {
        Peer::new(scenario.seed.identity(node).public(), address(node), rng.random_range(1..100))
    };
    let list = Arc::new(PeerList::new((0..count).map(peer).collect())?);
    let list = (count > 1).then_some(list);
    let nodes = (0..count).map(|index| Node::new(index, list.clone(), rng.random())).collect();
    Ok((nodes, Network::new(list, scenario.one_way, scenario.weather.loss)))
}

pub(crate) fn run(scenario: &Scenario) -> Result<Tally> {
    let (mut rng, mut tally) = (scenario.seed.rng("world", 0), Tally::default());
    let (mut nodes, mut network) = build_nodes(scenario, &mut rng)?;
    let mut forger = Forger::new(scenario.seed, CHAIN_VERSION, 0, 1);
    let at = &mut Moment {
        now: Duration::ZERO,
        is_winding_down: false,
        scenario,
        truth: &Truth::new(scenario),
        network: &mut network,
        rng: &mut rng,
        tally: &mut tally,
    };

    for node in nodes.iter_mut().filter(|_| at.rng.random()) {
        node.consumers.push(Consumer::filling(Start::Oldest, node.history.lineage));
    }
    nodes.iter_mut().for_each(|node| node.followers.push(Follower::new(scenario, node.index)));
    let slots = scenario.chain.slots.clone();
    let (mut probe, mut is_held_up) = (None, scenario.waits_for_hostile_peers());
    let after_last_block = |time| scenario.timing.slot_after(slots.end, time);
    let judged = if nodes.len() > 1 { after_last_block(REPAIR) } else { slots.end };
    let (mut known_halfway, mut kept_in_calm) = (BTreeSet::new(), BTreeSet::new());
    let honest = scenario.conduct.partition_point(|&it| it == Conduct::Honest);
    for slot in slots.start..=judged {
        at.now = scenario.start_of(slot);
        if let Some(outage) = &scenario.outage {
            outage.apply(slot, &mut nodes, at)?;
        }
        for (slots, fault) in scenario.script.iter().filter(|(slots, _)| slots.start == slot) {
            nodes[0].suffer_until(*fault, scenario.start_of(slots.end), at)?;
        }
        if slot == scenario.calm_slots().start {
            kept_in_calm = kept_by_any(&nodes[..honest], at);
        }
        if slot == scenario.storm_ends {
            nodes.iter_mut().for_each(|node| node.heal(at.now));
            at.network.calm();
        }
        if scenario.long_partition == Some(slot) {
            at.tally.note("partition of 30 s");
            at.network.partition(at.rng.random(), Duration::MAX, at.rng);
        }
        if slot == after_last_block(REPAIR / 2) {
            known_halfway = known_to_the_honest(&nodes, at);
            probe = Probe::start(&mut nodes[..honest], at);
            // Honest peers that were down when a node called them leave it with the hostile ones too.
            is_held_up |= honest < nodes.len() && !nodes[..honest].iter().all(Node::is_ready);
        }
        if slot > slots.end {
            submit_lost_blocks_again(&mut nodes, slot == slots.end + 1, at);
        }
        if slots.contains(&slot) {
            senders::lead(slot, at);
            senders::harass(slot, &mut forger, at);
        }
        while at.now < scenario.start_of(slot + 1) {
            if slot < scenario.storm_ends {
                // With draws of their own, a seed's faults outlast changes to the product.
                let own = scenario.seed.rng("faults", at.now.as_millis() as u64);
                let usual = std::mem::replace(at.rng, own);
                cause_faults(&mut nodes, at)?;
                *at.rng = usual;
            }
            step(&mut nodes, at, STEP)?;
        }
    }
    let mut way_opens = scenario.start_of(scenario.calm_slots().start);
    if is_held_up {
        way_opens = outlast_catching_up(&mut nodes, &mut known_halfway, at)?;
    }
    check_spread_beside_hostile_peers(&nodes[..honest], &known_halfway, at)?;
    outlast_dawdlers(&mut nodes, at)?;
    outlast_echoes(&mut nodes, &known_halfway, at)?;
    nodes.retain(|node| scenario.conduct[node.index] == Conduct::Honest);
    for node in &nodes {
        ensure!(node.is_ready(), "node {} is not ready: {}", node.index, node.describe_readiness());
        if scenario.keeps_whole_run() {
            (check_calm(node, &nodes, &BTreeSet::new(), at).and_then(|()| check_fetches(node, at)))
                .with_context(|| format!("node {}", node.index))?;
        }
    }

    let deadline = way_opens + LONGEST_SEARCH;
    step_until(&mut nodes, deadline, at, |nodes, at| check_none_lost(nodes, &kept_in_calm, at))
        .context("after 28 s of calm")?;
    if nodes.len() == 1 {
        probe = Probe::start(&mut nodes, at);
    }
    if let Some(probe) = probe {
        let deadline = at.now + LONGEST_PROBE;
        step_until(&mut nodes, deadline, at, |nodes, at| probe.check(nodes, at))?;
    }

    for slot in slots.clone().filter(|&slot| scenario.chain.lie(slot) == Some(Lie::Split)) {
        let ids = nodes.iter().filter_map(|node| node.history.block_id(slot));
        if ids.collect::<BTreeSet<_>>().len() > 1 {
            at.tally.note("both versions of a split block completed");
        }
    }
    if let [node] = &mut nodes[..] {
        check_replays(node, at).context("replaying everything")?;
    }

    at.is_winding_down = true;
    let longest = scenario.timing.changes().iter().map(|change| change.length).max();
    let two_windows = u64::from(2 * scenario.window.behind + 2);
    let passed_at = at.now + longest.unwrap_or_default().time_of(two_windows);
    while at.now < passed_at {
        step(&mut nodes, at, LONG_STEP)?;
    }
    for node in &nodes {
        (check_no_silent_hole(node, at).and_then(|()| check_all_ended(node)))
            .with_context(|| format!("node {}", node.index))?;
    }
    // This covers the blocks that first reached an honest node in the calm, as from a slow peer.
    let (deadline, all) = (at.now + LONGEST_SEARCH, slots.collect());
    step_until(&mut nodes, deadline, at, |nodes, at| {
        let kept = kept_by_any(nodes, at);
        nodes.iter().try_for_each(|node| check_none_open(node, true, &kept))?;
        check_sides_compared(nodes, at)?;
        check_none_lost(nodes, &all, at)
    })
    .context("at the end")?;
    for node in &nodes {
        check_ranges(node, &nodes, is_held_up, at)
            .with_context(|| format!("node {}", node.index))?;
    }
    follower::check_all_given(&mut nodes, at)?;
    for node in &mut nodes {
        // A newcomer must read the same events from the disk as were served live.
        node.cut_power(at.now);
        node.peers = None;
        node.consumers[0] = Consumer::new(Start::Oldest, node.history.lineage);
    }
    step(&mut nodes, at, STEP).context("reading the log again")?;
    Ok(tally)
}

pub(crate) fn step(nodes: &mut [Node], at: &mut Moment<'_>, length: Duration) -> Result<()> {
    nodes.iter_mut().try_for_each(|node| check_starving(node, at))?;
    for node in &mut *nodes {
        node.step(at).with_context(|| format!("node {} at {:?}", node.index, at.now))?;
        if let Some(run) = node.run.as_ref().filter(|_| !at.scenario.is_measured) {
            run.check_invariants();
        }
    }
    follower::step(nodes, at)?;
    crate::holders::update(nodes, at);
    at.now += length;
    Ok(())
}

fn run_for(nodes: &mut [Node], time: Duration, at: &mut Moment<'_>) -> Result<()> {
    (0..time.as_millis() / STEP.as_millis()).try_for_each(|_| step(nodes, at, STEP))
}

/// Runs on until `check` passes, which it must by the deadline.
fn step_until(
    nodes: &mut [Node],
    deadline: Duration,
    at: &mut Moment<'_>,
    check: impl Fn(&[Node], &Moment<'_>) -> Result<()>,
) -> Result<()> {
    while at.now < deadline && check(nodes, at).is_err() {
        run_for(nodes, LONG_STEP, at)?;
    }
    check(nodes, at)
}

fn cause_faults(nodes: &mut [Node], at: &mut Moment<'_>) -> Result<()> {
    if at.scenario.faults.contains(&Fault::Rollback) {
        let due = nodes.iter_mut().filter(|_| at.rng.random_ratio(1, STEPS_PER_SNAPSHOT));
        due.for_each(Node::take_snapshot);
    }
    let steps_per_slot = at.scenario.slot_time(at.now).div_duration_f64(STEP);
    if at.rng.random_bool(at.scenario.faults_per_slot / steps_per_slot)
        && let Some(&fault) = at.scenario.faults.choose(at.rng)
    {
        let one = at.rng.random_range(0..nodes.len());
        if fault == Fault::MoveConsumer {
            move_consumer(nodes, one, at);
        }
        if let Some(outage) = at.scenario.outage.as_ref().filter(|outage| outage.is_gentle) {
            return if outage.hits(one) { nodes[one].suffer(fault, at) } else { Ok(()) };
        }
        let hit =
            if at.rng.random_ratio(1, COMMON_FAULT_ONE_IN) { nodes } else { &mut nodes[one..=one] };
        hit.iter_mut().try_for_each(|node| node.suffer(fault, at))?;
        if hit.len() > 1 && hit.iter().all(|node| node.run.is_none()) {
            at.tally.note("whole cluster down at once");
        }
    }
    Ok(())
}

/// Two honest nodes exchange their newest consumers.
fn move_consumer(nodes: &mut [Node], from: usize, at: &mut Moment<'_>) {
    if at.scenario.conduct.get(from + 1) == Some(&Conduct::Honest)
        && let [one, next, ..] = &mut nodes[from..]
        && let (Some(one), Some(next)) = (one.consumers.last_mut(), next.consumers.last_mut())
    {
        at.tally.note("consumer moved to another node");
        std::mem::swap(one, next);
        one.disconnect();
        next.disconnect();
    }
}

/// Repair of floods can fill memory in the calm too. If a leader's node then drops a set of its own
/// block, or refuses one with `partly_taken`, only the validator still has it. It submits a dropped
/// block once more, at the `first` call, and a refused one again after each refusal.
fn submit_lost_blocks_again(nodes: &mut [Node], first: bool, at: &mut Moment<'_>) {
    let chain = &at.scenario.chain;
    for slot in at.scenario.calm_slots().filter(|&slot| chain.is_honest(slot)) {
        let Some(own) = chain.leader_node(slot).map(|own| &mut nodes[own]) else { continue };
        let was_refused = own.run.as_mut().is_some_and(|run| run.partly_taken.remove(&slot));
        let was_dropped = first && own.history.pressed.contains(&slot);
        // While each set is in some honest node's log, it is for repair to finish the block.
        let honest = nodes.iter().filter(|node| at.scenario.conduct[node.index] == Conduct::Honest);
        let is_lost = |root| !honest.clone().any(|node| node.history.has_logged(root));
        if (was_refused || was_dropped)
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

/// Waits until honest nodes serve each other, and gives repair its time from then. Returns when that was.
fn outlast_catching_up(
    nodes: &mut [Node],
    known_halfway: &mut BTreeSet<u64>,
    at: &mut Moment<'_>,
) -> Result<Duration> {
    wait_until_ready(nodes, Conduct::Honest, at)?;
    let ready_at = at.now;
    for _ in 0..2 {
        *known_halfway = known_to_the_honest(nodes, at);
        run_for(nodes, REPAIR / 2, at)?;
    }
    Ok(ready_at)
}

/// Fails once the nodes of this conduct have waited longer than a withholder may make them.
fn wait_until_ready(nodes: &mut [Node], whose: Conduct, at: &mut Moment<'_>) -> Result<()> {
    let conduct = &at.scenario.conduct;
    let is_waiting = |node: &Node| conduct[node.index] == whose && !node.is_ready();
    // Where liars are few, only blocks that honest members led are a reason to go on waiting.
    let chain = &at.scenario.chain;
    let is_vouched =
        |slot| chain.leader_node(slot).is_some_and(|it| conduct[it] == Conduct::Honest);
    let logged_by = |node: &Node| match are_liars_few(conduct) {
        true => node.history.sets_where(is_vouched),
        false => node.history.sets_and_proofs(),
    };
    let logged = |nodes: &[Node]| nodes.iter().map(logged_by).sum::<usize>();
    let (mut before, mut fed_at) = (logged(nodes), at.now);
    while nodes.iter().any(is_waiting) {
        ensure!(at.now < fed_at + LONGEST_CATCHING_UP, "a node is stuck catching up");
        step(nodes, at, STEP)?;
        if std::mem::replace(&mut before, logged(nodes)) != before {
            fed_at = at.now;
        }
    }
    Ok(())
}

/// What honest nodes had halfway through the calm has spread before any hostile peer is stopped.
fn check_spread_beside_hostile_peers(
    honest: &[Node],
    known_halfway: &BTreeSet<u64>,
    at: &Moment<'_>,
) -> Result<()> {
    let late = &known_to_the_honest(honest, at) - known_halfway;
    for node in honest.iter().filter(|_| at.scenario.keeps_whole_run()) {
        check_calm(node, honest, &late, at).with_context(|| format!("node {}", node.index))?;
    }
    Ok(())
}

/// An echo or a lie is the right answer now and then, so it may give away a block that no honest node had, at
/// any time. If that came late, the echoing stops and the block gets time to spread. No other does.
fn outlast_echoes(
    nodes: &mut [Node],
    known_halfway: &BTreeSet<u64>,
    at: &mut Moment<'_>,
) -> Result<()> {
    let conduct = &at.scenario.conduct;
    let late = &known_to_the_honest(nodes, at) - known_halfway;
    let is_erratic = |it: &Conduct| matches!(it, Conduct::Echoes | Conduct::Lies);
    if !conduct.iter().any(is_erratic) || late.is_empty() {
        return Ok(());
    }
    at.tally.note("late block in a cluster that echoes or lies");
    for node in nodes.iter_mut().filter(|node| is_erratic(&conduct[node.index])) {
        node.kill(Duration::MAX);
    }
    run_for(nodes, REPAIR / 2, at)
}

/// A slow peer that alone holds something may keep a node catching up, but only by feeding it.
/// Then such peers stop, so that what they gave has time to spread.
fn outlast_dawdlers(nodes: &mut [Node], at: &mut Moment<'_>) -> Result<()> {
    let conduct = &at.scenario.conduct;
    if !conduct.contains(&Conduct::Dawdles) {
        return Ok(());
    }
    // Slow peers must not starve the repair of the calm's blocks.
    let honest = nodes.iter().filter(|node| conduct[node.index] == Conduct::Honest);
    for node in honest.filter(|node| node.is_ready() && at.scenario.keeps_whole_run()) {
        for slot in at.scenario.calm_slots().filter(|&slot| at.scenario.chain.is_honest(slot)) {
            check_delivered(node, slot).with_context(|| format!("node {}", node.index))?;
        }
    }
    if !nodes.iter().all(Node::is_ready) {
        let before: Vec<_> = nodes.iter().map(|node| node.history.sets_and_proofs()).collect();
        run_for(nodes, DAWDLING, at)?;
        let mut has_starved = false;
        for (node, before) in nodes.iter().zip(before) {
            let was_fed = node.history.sets_and_proofs() > before;
            let is_judged_below = conduct[node.index] == Conduct::Dawdles;
            has_starved |= is_judged_below && !node.is_ready() && !was_fed;
            ensure!(
                node.is_ready() || was_fed || is_judged_below,
                "node {} is stuck catching up",
                node.index
            );
        }
        // A dawdler asks as an honest node does, so a withholder may hold it up for as long.
        if has_starved {
            wait_until_ready(nodes, Conduct::Dawdles, at)?;
        }
    }
    for node in nodes.iter_mut().filter(|node| conduct[node.index] == Conduct::Dawdles) {
        node.kill(Duration::MAX);
    }
    run_for(nodes, DAWDLING, at)
}

/// Whatever was dropped can still complete. After a restart, nothing that was done is done again.
fn check_replays(node: &mut Node, at: &mut Moment<'_>) -> Result<()> {
    for after_restart in [false, true] {
        if after_restart {
            node.kill(at.now);
        }
        let (slots, known) = (at.scenario.chain.slots.clone(), node.history.sets_and_proofs());
        slots.for_each(|slot| senders::replay(slot, node.index, at));
        (0..3).try_for_each(|_| step(std::slice::from_mut(node), at, STEP))?;
        let run = node.run.as_ref().context("the node is down")?;
        // The sequencer would refuse a second report of a set, so only the owner's count shows this.
        let (recoveries, first) = (run.pipeline.counters().recoveries, run.window.first);
        ensure!(
            !after_restart || recoveries == 0 || node.history.sets_and_proofs() > known,
            "{recoveries} sets were recovered again"
        );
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
