//! What must hold of `Follow`, with early ranges or without.

use std::collections::{BTreeMap, BTreeSet};

use super::late::in_last_log;
use super::stream::{has_cause, is_exact, is_whole, may_deliver};
use crate::findings::{Findings, hold};
use crate::proto::event::Kind;
use crate::record::{Conduct, Following, Given, Got, NodeRecord, Record, SignedSet};
use crate::scenario::Scenario;

/// A block's slot and id.
type Name<'a> = (u64, &'a [u8]);

pub(super) fn check(record: &Record, scenario: &Scenario, findings: &mut Findings) {
    let members = &record.nodes[..scenario.spare().unwrap_or(record.nodes.len())];
    let held: BTreeSet<_> = members.iter().flat_map(kept_by).collect();
    for follower in &record.followers {
        let who = follower.to_string();
        for name in &follower.refusals {
            let kept = name == "stopping" || name == "catching_up" && record.nodes.len() > 1;
            hold!(findings, "refusals", kept, "{who} was refused: {name}");
        }
        let blocks = read(record, &who, follower, findings);
        if !scenario.long_log {
            continue;
        }
        let own = kept_by(&record.nodes[follower.home.unwrap_or(0)]);
        for name in own.filter(|(slot, _)| conduct(record, *slot) == Some(Conduct::Honest)) {
            let kept = blocks.contains_key(&name);
            hold!(findings, "follow-complete", kept, "{who} never got {}", name.0);
        }
        for ((child, _), parent) in blocks.iter().filter(|(_, parent)| held.contains(parent)) {
            let kept = blocks.contains_key(parent);
            hold!(findings, "follow-ancestors", kept, "{who} got {child}, and not {}", parent.0);
        }
    }
    for (who, home, life) in super::consumers(record) {
        for ((at_us, got), node) in life.events().zip(home.into_iter().cycle()) {
            after_its_sync(record, &who, node, at_us, got, findings);
        }
    }
}

fn conduct(record: &Record, slot: u64) -> Option<Conduct> {
    Some(record.sent.slots.get(&slot)?.conduct)
}

fn kept_by(node: &NodeRecord) -> impl Iterator<Item = Name<'_>> {
    in_last_log(node).filter_map(|(slot, got)| match got.kind.as_ref()? {
        Kind::Block(it) => Some((slot, &it.id[..])),
        Kind::Late(it) => Some((slot, &it.id[..])),
        _ => None,
    })
}

/// While a node's syncs are held, it gives nothing durable of an honest slot that has begun since.
fn after_its_sync(
    record: &Record,
    who: &str,
    node: usize,
    at_us: u64,
    got: &Got,
    findings: &mut Findings,
) {
    let mut holds = record.nodes[node].held_syncs.iter().filter(|hold| hold.start <= at_us);
    let slot = got.slot().filter(|&slot| conduct(record, slot) == Some(Conduct::Honest));
    if let (Some(hold), Some(slot), Some(Kind::Range(_) | Kind::Block(_))) =
        (holds.next_back(), slot, &got.kind)
    {
        let kept = at_us >= hold.end || record.chain.start_us(slot) < hold.start;
        hold!(findings, "after-sync", kept, "{who} got {got} before its sync");
    }
}

/// Checks each event, and returns the follower's blocks, each with its parent.
fn read<'a>(
    record: &'a Record,
    who: &str,
    follower: &'a Following,
    findings: &mut Findings,
) -> BTreeMap<Name<'a>, Name<'a>> {
    let mut begun = BTreeMap::<u64, Vec<&SignedSet>>::new();
    let (mut blocks, mut conflicts) = (BTreeMap::new(), BTreeSet::new());
    for Given { at_us, node, got } in &follower.given {
        let (Some(slot), Some(kind)) = (got.slot(), &got.kind) else { continue };
        let (conduct, signed) = (conduct(record, slot), record.sent.slots.get(&slot));
        hold!(findings, "from-slot", slot >= follower.from_slot, "{who} got {got}");
        if !(follower.early && matches!(kind, Kind::Range(_))) {
            after_its_sync(record, who, *node, *at_us, got, findings);
        }
        match kind {
            Kind::Range(range) => {
                let mut sets = signed.into_iter().flat_map(|it| &it.sets);
                let set = sets.find(|set| is_exact(set, got, range) && may_deliver(conduct, set));
                hold!(findings, "follow-bytes", set.is_some(), "{who} got {got}");
                let Some(set) = set else { continue };
                let sets = begun.entry(slot).or_default();
                let joins = sets.last().map_or(set.start == 0, |last| {
                    (last.end, last.root) == (set.start, set.chained_root)
                });
                hold!(findings, "follow-order", joins, "{who} got {got}");
                let is_new = !blocks.contains_key(&(slot, &set.root[..]));
                hold!(findings, "follow-once", is_new, "{who} got {got} again");
                sets.push(set);
            }
            Kind::Block(block) => {
                let sets = begun.remove(&slot).unwrap_or_default();
                hold!(findings, "follow-bytes", is_whole(&sets, block), "{who} got {got}");
                let parent = (block.parent_slot, &block.parent_id[..]);
                let is_new = blocks.insert((slot, &block.id[..]), parent).is_none();
                hold!(findings, "follow-once", is_new, "{who} got {got} again");
            }
            Kind::Abandoned(it) => {
                let had_begun = begun.remove(&slot).is_some();
                let kept = it.reason != "expired" && has_cause(&it.reason, conduct);
                hold!(findings, "no-accusation", kept, "{who} got {got}");
                if it.reason == "diverged" && follower.early {
                    hold!(findings, "early-diverged", had_begun, "{who} got {got}, and no range");
                }
            }
            Kind::Conflict(it) => {
                let earned = matches!(conduct, Some(Conduct::Lie(lie)) if lie == it.kind);
                hold!(findings, "no-accusation", earned, "{who} got {got}");
                let is_new = conflicts.insert((slot, &it.kind));
                hold!(findings, "follow-once", is_new, "{who} got {got} again");
            }
            _ => {}
        }
    }
    blocks
}
