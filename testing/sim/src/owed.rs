//! Which blocks each consumer is owed, by what the honest nodes' disks really hold.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use keelway_testnet::traffic::Lie;

use crate::crowding::log_options;
use crate::faults::Fault;
use crate::node::Node;
use crate::world::Moment;

/// The blocks without a conflict of which some node's log has every set.
pub(crate) fn kept_by_any(honest: &[Node], at: &Moment<'_>) -> BTreeSet<u64> {
    let chain = &at.scenario.chain;
    let is_sound = |slot| chain.is_honest(slot) || chain.lie(slot) == Some(Lie::ParentRoot);
    let is_kept = |slot| honest.iter().any(|node| node.keeps(&at.truth.blocks[&slot]));
    chain.slots.clone().filter(|&slot| is_sound(slot) && is_kept(slot)).collect()
}

/// No timer costs a block or a proof. Each of `slots` that is still kept has come as `block` or `late`.
pub(crate) fn check_none_lost(
    honest: &[Node],
    slots: &BTreeSet<u64>,
    at: &Moment<'_>,
) -> Result<()> {
    check_proofs(honest, at)?;
    let kept = kept_by_any(honest, at);
    honest.iter().try_for_each(|node| {
        (kept.intersection(slots).try_for_each(|&slot| check_block(node, slot, at)))
            .with_context(|| format!("node {}", node.index))
    })
}

/// A node that has no block of a slot gets the proof that a peer has, even once the slot has ended.
fn check_proofs(honest: &[Node], at: &Moment<'_>) -> Result<()> {
    let is_proven = |&slot: &u64| {
        honest.iter().any(|node| node.keeps_all_of(slot) && node.history.is_conflicted(slot))
    };
    for slot in at.scenario.chain.slots.clone().filter(is_proven) {
        for node in honest.iter().filter(|node| looks_for(node, slot, at)) {
            ensure!(
                node.history.has_conflict(slot) || node.history.block_id(slot).is_some(),
                "node {}: the proof of slot {slot} is lost: {}",
                node.index,
                node.describe(slot)
            );
        }
    }
    Ok(())
}

fn check_block(node: &Node, slot: u64, at: &Moment<'_>) -> Result<()> {
    if looks_for(node, slot, at) {
        ensure!(
            node.history.block_id(slot).is_some(),
            "block {slot} is lost, though a peer keeps it: {}",
            node.describe(slot)
        );
        let is_whole = node.keeps(&at.truth.blocks[&slot]) || node.history.has_rotted;
        ensure!(
            is_whole || !node.history.torn_slots.contains(&slot) || !node.keeps_all_of(slot),
            "block {slot} stays torn, though a peer keeps it: {}",
            node.describe(slot)
        );
    } else if node.history.block_id(slot).is_none() || !node.keeps(&at.truth.blocks[&slot]) {
        return Ok(());
    }
    for (number, consumer) in node.consumers.iter().enumerate() {
        // What was trimmed, a fill gets from History, and no promise bounds the time of that.
        let is_due = at.is_winding_down || !consumer.fills || node.segments().start == 0;
        let is_owed = is_due && consumer.rules.is_owed(slot);
        ensure!(
            consumer.has_block(slot) || consumer.has_late(slot) || !is_owed,
            "block {slot} is in the log, and consumer {number} got neither `block` nor `late`"
        );
    }
    Ok(())
}

/// A member looks back to where its log begins, or to its host's root. What would take over half
/// of its log is left to History.
fn looks_for(node: &Node, slot: u64, at: &Moment<'_>) -> bool {
    let after_root = at.scenario.host.word(node.index, at).root.map(|root| root + 1);
    let first = node.history.first_slot().into_iter().chain(after_root).min();
    let has_room = node.segments().start == 0 && node.disk.used_bytes() < at.scenario.log_bytes / 2;
    // A log that is full still has room for the slots of its newest half. Another program on its disk
    // can cut it down to its floor.
    let least_bytes = match at.scenario.faults.contains(&Fault::FullDisk) {
        true => log_options(at.scenario).least_kept_bytes,
        false => at.scenario.log_bytes,
    };
    let has_room = has_room || node.written_since(slot) < least_bytes / 2;
    node.peers.is_some() && has_room && first.is_some_and(|first| first <= slot)
}

/// Whether a hostile peer kept all honest holders of a block of the calm catching up until it had left the window.
fn is_held_up(slot: u64, honest: &[Node], at: &Moment<'_>) -> bool {
    let left_at = at.scenario.start_of(slot + u64::from(at.scenario.window.behind));
    let had_it = |node: &&Node| node.block_times.get(&slot).is_some_and(|at| *at < left_at);
    let served_from = honest.iter().filter(had_it).map(|node| node.ready_in_calm_at).min();
    honest.len() < at.scenario.conduct.len()
        && at.scenario.calm_slots().contains(&slot)
        && served_from.flatten() > Some(left_at)
}

/// An ordinary outage still comes as ranges, and so does every block of the calm.
/// The calm is excused if honest nodes `were_held_up` in catching up, since they serve nobody meanwhile.
pub(crate) fn check_ranges(
    node: &Node,
    honest: &[Node],
    were_held_up: bool,
    at: &mut Moment<'_>,
) -> Result<()> {
    let Some(outage) = &at.scenario.outage else { return Ok(()) };
    for slot in at.scenario.chain.slots.clone().filter(|&slot| at.scenario.chain.is_honest(slot)) {
        let is_calm =
            at.scenario.calm_slots().contains(&slot) && !at.scenario.is_cramped && !were_held_up;
        if !is_calm && !outage.owes_ranges(node.index, slot, honest, at.scenario) {
            continue;
        }
        for (number, consumer) in node.consumers.iter().enumerate() {
            // A subscriber that comes to a torn set before a peer has given it back gets the block as `late`.
            let may_be_late = consumer.rules.has_met_torn_set(slot) || is_held_up(slot, honest, at);
            if may_be_late && consumer.has_late(slot) {
                continue;
            }
            ensure!(
                consumer.has_block(slot) || !(is_calm || consumer.rules.is_owed(slot)),
                "outage not filled with ranges: consumer {number} lacks block {slot}, which had {}",
                match (consumer.has_late(slot), consumer.rules.is_settled(slot)) {
                    (true, _) => "a late",
                    (_, true) => "a gap or was abandoned",
                    _ => "no event",
                }
            );
        }
        if outage.hits(node.index) && outage.slots.contains(&slot) {
            at.tally.note(format_args!("block kept through an outage: {:?}", outage.kind));
        }
    }
    Ok(())
}
