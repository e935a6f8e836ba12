//! What must hold of a node once the calm has come, and once the window has passed.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use keelway_sequencer::SlotStatus;
use keelway_testnet::traffic::Lie;

use crate::node::Node;
use crate::world::Moment;

pub(crate) fn check_delivered(node: &Node, slot: u64) -> Result<()> {
    ensure!(
        node.consumers.iter().all(|consumer| consumer.has_block(slot)),
        "honest slot {slot} did not complete in the calm: {}",
        node.describe(slot)
    );
    Ok(())
}

/// Every block of the calm is here, and so is every block and proof that another honest node has.
pub(crate) fn check_calm(
    node: &Node,
    all: &[Node],
    not_due: &BTreeSet<u64>,
    at: &Moment<'_>,
) -> Result<()> {
    for slot in at.scenario.chain.slots.clone().filter(|slot| !not_due.contains(slot)) {
        let is_calm = at.scenario.calm_slots().contains(&slot);
        // While its only holder was still catching up, the slot may have left the window of a new log.
        let is_before_its_log = node.history.first_slot().is_some_and(|first| slot < first)
            && slot + u64::from(at.scenario.window.behind) < at.scenario.tip(at.now);
        if is_before_its_log && !is_calm && at.scenario.conduct.len() > all.len() {
            continue;
        }
        match at.scenario.chain.lie(slot) {
            None if !at.scenario.chain.is_honest(slot) => {}
            None if is_calm => check_delivered(node, slot)?,
            None => ensure!(
                matches!(node.status(slot), Some(SlotStatus::Complete | SlotStatus::Closed))
                    || !all.iter().any(|peer| has_block(peer, slot, at)),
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

fn has_block(node: &Node, slot: u64, at: &Moment<'_>) -> bool {
    let is_torn =
        node.history.slots_torn_now().any(|it| it == slot) && !node.keeps(&at.truth.blocks[&slot]);
    node.status(slot) == Some(SlotStatus::Complete) && !is_torn
}

/// Each version of a split block is served by its id if the node has logged all of it, and else not.
pub(crate) fn check_fetches(node: &Node, at: &mut Moment<'_>) -> Result<()> {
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
pub(crate) fn check_all_ended(node: &Node) -> Result<()> {
    let run = node.run.as_ref().context("the node is down")?;
    let kept = (run.pipeline.held_bytes(), run.pipeline.books.sequencer().tracked_sets());
    ensure!(kept == (0, 0), "bytes and sets still in memory: {kept:?}");
    let unended = node.history.unended_slots();
    ensure!(unended.is_empty(), "slots that never ended: {unended:?}");
    check_none_open(node, false, &BTreeSet::new())
}

/// No consumer has a slot open, of those that fill or of the others. A fill may be at work at any time.
/// A slot that has ended does not end again, so it stays open if a fill has begun a block that is not `kept`.
pub(crate) fn check_none_open(node: &Node, fills: bool, kept: &BTreeSet<u64>) -> Result<()> {
    let consumers = node.consumers.iter().filter(|consumer| consumer.fills == fills);
    for rules in consumers.map(|consumer| &consumer.rules) {
        let mut open = rules.open_slots();
        open.retain(|slot| !fills || kept.contains(slot) || !rules.is_settled(*slot));
        ensure!(open.is_empty(), "a consumer still waits for {open:?}");
    }
    Ok(())
}

/// Each consumer can tell every missed slot from a skipped one.
pub(crate) fn check_no_silent_hole(node: &Node, at: &Moment<'_>) -> Result<()> {
    // With no host, one leader's blocks and a clock can't show that a slot has passed: a liar and a fast
    // clock look the same, and no gap may name a slot that is to come. Only a second leader could tell.
    let seen = at.scenario.chain.slots.clone().filter(|&slot| node.history.has_ended(slot));
    let leaders: BTreeSet<_> = seen.map(|slot| at.truth.schedule.leader(slot)).collect();
    let is_undecided = node.run.as_ref().is_some_and(|run| run.window.gap_below == 0);
    if leaders.len() == 1 && !at.scenario.host.sets_tip && is_undecided {
        return Ok(());
    }
    for (number, consumer) in node.consumers.iter().enumerate() {
        let holes = consumer.rules.holes(&at.scenario.chain);
        ensure!(holes.is_empty(), "silent hole: consumer {number} has no event for {holes:?}");
    }
    Ok(())
}
