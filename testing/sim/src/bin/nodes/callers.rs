//! A host's fetches and histories. The blocks must be the leader's, and a denial must be true.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use keelway_node::{FetchedBlock, HistoryItem, NodeHandle, Refusal};
use keelway_testnet::check::fetched_version;
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use crate::consumers::accept_refusal;
use crate::os;
use crate::scenario::{Role, Source};
use crate::world::{World, fail, scenario, trace, world};

/// The mean pause between two calls.
const PAUSE: Duration = Duration::from_secs(1);
const LONGEST_HISTORY: u64 = 12;
/// A peer must be found once it has served, and its links have been sound, for this long.
const REACH_TIME: Duration = Duration::from_secs(5);

/// Mostly asks for blocks that the node lacks.
pub async fn call(node: NodeHandle, index: usize) {
    loop {
        sleep(PAUSE.mul_f64(rand::random_range(0.0..2.0))).await;
        let wanted = {
            let (world, rng) = (world(), &mut rand::rng());
            let old = world.honest_blocks().filter(|&slot| slot + 2 < scenario().tip());
            let lacking =
                old.clone().filter(|it| !world.nodes[index].holdings.blocks.contains_key(it));
            lacking.choose(rng).filter(|_| rand::random_ratio(3, 4)).or_else(|| old.choose(rng))
        };
        let Some(slot) = wanted else { continue };
        let (call, outcome) = if rand::random() {
            ("FetchBlock", fetch(&node, index, slot).await)
        } else {
            let last = (slot + rand::random_range(0..LONGEST_HISTORY)).min(scenario().tip() - 2);
            ("History", history(&node, index, slot..=last).await)
        };
        if let Err(refusal) = outcome {
            accept_refusal(call, index, refusal).await;
        }
    }
}

fn check_block(fetched: &FetchedBlock) {
    let (slot, world) = (fetched.block.slot, &mut *world());
    let version = world.signed.get(&slot).and_then(|signed| {
        let roots = signed.sets.iter().map(|set| set.root).zip(signed.chained_roots.clone());
        fetched_version(fetched, &signed.plan, &Vec::from_iter(roots))
    });
    if version.is_none() {
        fail(format_args!("a fetched block of slot {slot} is not what its leader signed"));
    }
    world.count("blocks fetched");
}

/// Whether the caller could reach a peer, and the peer could read its log, all through the call.
fn was_in_reach(world: &World, index: usize, peer: usize, asked: Duration) -> bool {
    let since = asked.saturating_sub(REACH_TIME);
    world.nodes[peer].has_served_since(since)
        && world.are_linked_since(index, peer, since)
        && !scenario().has_failed_reads(peer, asked)
}

/// Whether the caller is a spare or an observer that may still be asking node 0, whose place `peer` has just taken.
fn may_ask_old_primary(world: &World, index: usize, peer: usize, asked: Duration) -> bool {
    let is_downstream = index != 0 && !world.places.contains(&index);
    let is_recent = world.taken_over_at.is_some_and(|at| asked < at + REACH_TIME);
    is_downstream && is_recent && peer == world.places[0]
}

/// Tells the slots whose blocks the node can't check. Call it before the question is asked. The simulator knows
/// which leaders a host has given, but not which have come from an RPC or an upstream so far.
fn lacks_leader(node: &NodeHandle, index: usize) -> impl Fn(u64) -> bool + use<> {
    let is_told = matches!(scenario().source, Source::Rpcs(_))
        || matches!(scenario().roles[index], Role::Observer { .. });
    let schedule = is_told.then(|| node.status().schedule.unwrap_or_default());
    let known = schedule.map(|it| it.first_slot..=it.last_slot);
    let asked = os::now();
    move |slot| {
        let world = world();
        slot < world.knows_leaders_from(index)
            || known.as_ref().is_some_and(|it| !it.contains(&slot))
                && !world.has_held(index, slot, asked)
    }
}

/// A denial that counts no peer as unreachable speaks for all of them, and any other for those in reach.
fn check_denial(index: usize, slot: u64, asked: Duration, speaks_for_all: bool, words: &str) {
    let world = &*world();
    let speaks_for_all = speaks_for_all && !world.may_miss_members(index, asked);
    let old_primary_holds_it = world.has_held(0, slot, asked);
    let is_spoken_for = |&peer: &usize| {
        speaks_for_all
            || was_in_reach(world, index, peer, asked)
                && (old_primary_holds_it || !may_ask_old_primary(world, index, peer, asked))
    };
    let mut nodes = world.sources_of(index).into_iter().filter(is_spoken_for).chain([index]);
    if let Some(holder) = nodes.find(|&node| world.has_held(node, slot, asked)) {
        let asked = asked.as_secs_f64();
        fail(format_args!("node {holder} holds block {slot}, but a call of {asked:.3} s {words}"));
    }
}

/// The slots whose blocks came after a later slot's. Each must be the parent of a block that was still to come.
fn out_of_order(given: &[u64]) -> Vec<u64> {
    let mut late = Vec::new();
    for (at, &slot) in given.iter().enumerate() {
        let (before, after) = given.split_at(at);
        if before.iter().any(|&other| other > slot) {
            let is_to_come = |child: u64| after.contains(&child) || !before.contains(&child);
            if !world().children_of(slot).any(is_to_come) {
                fail(format_args!("a history gave its blocks in the order {given:?}"));
            }
            late.push(slot);
        }
    }
    late
}

async fn fetch(node: &NodeHandle, index: usize, slot: u64) -> Result<(), Refusal> {
    let (id, asked) = (world().signed[&slot].id().expect("it is honest"), os::now());
    trace(format_args!("fetches block {slot}"));
    let lacks_leader = lacks_leader(node, index);
    match node.fetch_block(slot, id).await {
        Ok(fetched) if fetched.block.id == id[..] => check_block(&fetched),
        Ok(_) => fail(format_args!("a fetch of block {slot} gave another")),
        Err(Refusal::NotFound(_)) if slot < world().knows_leaders_from(index) => {}
        Err(Refusal::NotFound(it)) if it.why.contains("unscheduled") && lacks_leader(slot) => {}
        Err(Refusal::NotFound(why)) => {
            world().count("fetches denied");
            check_denial(index, slot, asked, why.unreachable_peers == 0, &format!("says {why:?}"));
        }
        Err(refusal) => return Err(refusal),
    }
    Ok(())
}

async fn history(
    node: &NodeHandle,
    index: usize,
    slots: RangeInclusive<u64>,
) -> Result<(), Refusal> {
    trace(format_args!("asks for the history of {slots:?}"));
    let lacks_leader = lacks_leader(node, index);
    let (mut history, asked) = (node.history(*slots.start(), *slots.end())?, os::now());
    let (mut given, mut ids, mut gaps) = (Vec::new(), BTreeSet::new(), Vec::new());
    while let Some(item) = history.next().await? {
        match item {
            HistoryItem::Block(fetched) => {
                check_block(&fetched);
                given.push(fetched.block.slot);
                if !ids.insert(fetched.block.id) {
                    fail(format_args!("a history gave the last of {given:?} twice"));
                }
            }
            HistoryItem::Gap(gap) => gaps.push(gap),
        }
    }
    // A block that comes late was denied at its turn, so that denial must be true too.
    let late = out_of_order(&given);
    for slot in slots.filter(|slot| !given.contains(slot) || late.contains(slot)) {
        match gaps.iter().find(|gap| (gap.first_slot..=gap.last_slot).contains(&slot)) {
            Some(gap)
                if gap.reason == "damaged_log" && scenario().has_failed_reads(index, asked) => {}
            Some(gap) if gap.reason == "unscheduled" && lacks_leader(slot) => {}
            Some(gap) => {
                let words = format!(
                    "names a gap: {}, with {} unreachable",
                    gap.reason, gap.unreachable_peers
                );
                check_denial(index, slot, asked, gap.unreachable_peers == 0, &words)
            }
            None => check_denial(index, slot, asked, false, "passes over it"),
        }
    }
    world().count("histories");
    Ok(())
}
