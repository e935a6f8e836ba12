//! What no peer's word may do: put a set in the log, accuse a leader, or make a node call itself behind.

use anyhow::{Result, ensure};
use keelway_repair::Lag;
use keelway_types::{ConflictKind, Event, Record, SignatureTag};

use crate::conduct::Conduct;
use crate::epochs::Loaded;
use crate::node::Node;
use crate::truth::Truth;
use crate::world::Moment;

/// The documented figure, stated again so that a change to the product's shows.
const MOST_SLOTS_BEHIND: u64 = 10;

/// A logged set carries its leader's signature, and the node had the key to check that with.
pub(crate) fn check_record(record: &Record, loaded: &Loaded, truth: &Truth) -> Result<()> {
    match *record {
        Record::Set(set) | Record::LateSet { set, .. } => {
            let (key, root) = (set.claim.key, set.claim.root);
            let mut sets = truth.blocks.get(&key.slot).into_iter().flat_map(|block| &block.sets);
            let real = sets.find(|real| real.root == root);
            let signature = real.and_then(|real| real.fragments[0].first_chunk());
            ensure!(
                signature.map(SignatureTag::from) == Some(set.claim.signature),
                "a set that its leader did not sign was logged: {key:?}"
            );
            let was_in_log = matches!(record, Record::LateSet { logged_at: Some(_), .. });
            ensure!(
                was_in_log || loaded.has_known(key.slot),
                "a set was logged though its leader is unknown: {key:?}"
            );
        }
        Record::Event { event: Event::Conflict { slot, kind, .. }, .. } => ensure!(
            !truth.chain.is_honest(slot) || kind == ConflictKind::ParentRoot,
            "the honest leader of slot {slot} was accused of {kind}"
        ),
        _ => {}
    }
    Ok(())
}

/// Whether the hostile members are under a third of all.
pub(crate) fn are_liars_few(conduct: &[Conduct]) -> bool {
    3 * conduct.iter().filter(|&&it| it != Conduct::Honest).count() < conduct.len()
}

/// After a partition, each node that keeps its side's version of a block reports the other side's.
pub(crate) fn check_sides_compared(honest: &[Node], at: &Moment<'_>) -> Result<()> {
    let Some(cut) = at.scenario.outage.as_ref() else {
        return Ok(());
    };
    for slot in cut.slots.clone().filter(|&slot| cut.splits(&at.scenario.chain, slot)) {
        let kept = honest.iter().filter(|node| node.keeps_all_of(slot));
        let kept = kept.filter_map(|node| Some((node, node.history.block_id(slot)?)));
        for (node, id) in kept.clone() {
            ensure!(
                node.history.has_conflict(slot) || kept.clone().all(|(_, other)| other == id),
                "node {}: a peer has another version of block {slot}, and that went unreported",
                node.index
            );
        }
    }
    Ok(())
}

/// A node that has had one of the last blocks that any leader will sign is not behind.
pub(crate) fn check_not_behind(node: &Node, at: &Moment<'_>) -> Result<()> {
    let Some(member) = node.run.as_ref().and_then(|run| run.member.as_ref()) else { return Ok(()) };
    let slots = &at.scenario.chain.slots;
    let is_current = |slot| node.history.block_id(slot).is_some();
    if let Some(lag @ Lag::Behind(_)) = member.repairer.lag()
        && at.scenario.conduct[node.index] == Conduct::Honest
        && are_liars_few(&at.scenario.conduct)
    {
        let is_fair = !(slots.end - 1 - MOST_SLOTS_BEHIND..slots.end).any(is_current);
        ensure!(is_fair, "it has the newest blocks, and says that it is {lag}");
    }
    Ok(())
}
