//! What a node must report, and what it may pass on.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::{Debt, Heard, debt};
use crate::findings::{Findings, hold};
use crate::proto::{Block, Late, event::Kind};
use crate::record::{Conduct, Disk, FullDisk, Life, MS, NodeRecord, Record, SECOND};
use crate::scenario::Scenario;

/// How far apart two sends must be before a node surely took them in that order.
const QUEUEING_US: u64 = 200 * MS;

/// Every node reports each lie that node 0 reported or was surely told, after any outage or partition.
/// A `parent_root` is a conflict only at a node that has the parent's block.
pub(super) fn conflicts_owed(
    record: &Record,
    scenario: &Scenario,
    heard: &Heard,
    findings: &mut Findings,
) {
    let conflicted = |node: &NodeRecord| -> HashSet<u64> {
        let conflicts = node.prompt().kinds().filter(|(_, it)| matches!(it, Kind::Conflict(_)));
        conflicts.filter_map(|(got, _)| got.slot()).collect()
    };
    let reported: Vec<_> = record.nodes.iter().map(conflicted).collect();
    let whole: Vec<_> = record.nodes.iter().map(|node| node.prompt().whole_blocks()).collect();
    for (slot, signed) in &record.sent.slots {
        let Conduct::Lie(kind) = signed.conduct else { continue };
        let parent = record.sent.slots.get(&signed.sets[0].parent_slot);
        let with_parent = parent.and_then(|parent| parent.sending()).zip(signed.sending());
        let evident = kind != "parent_root"
            || parent.is_some_and(|it| it.conduct == Conduct::Honest && heard.all_of(it))
                && with_parent.is_some_and(|(a, b)| heard.node.undisturbed(a.start..b.end));
        if heard.all_of(signed) && evident || reported.len() > 1 && reported[0].contains(slot) {
            for (number, reported) in reported.iter().enumerate() {
                let node = &record.nodes[number];
                let kept = reported.contains(slot)
                    || debt(record, node, *slot, scenario) == Debt::OnlyNamed
                    || kind == "parent_root"
                        && !whole[number].contains_key(&signed.sets[0].parent_slot);
                hold!(findings, "conflicts", kept, "node {number} kept quiet on {kind} in {slot}");
            }
        }
    }
}

/// Where members end up with different blocks of one slot, each of them has reported the conflict.
pub(super) fn two_versions(record: &Record, scenario: &Scenario, findings: &mut Findings) {
    let members = &record.nodes[..scenario.spare().unwrap_or(record.nodes.len())];
    let mut holders = BTreeMap::<u64, BTreeSet<(usize, &[u8])>>::new();
    for (number, node) in members.iter().enumerate() {
        for (slot, got) in super::late::in_last_log(node) {
            if let Some(Kind::Block(Block { id, .. }) | Kind::Late(Late { id, .. })) = &got.kind {
                holders.entry(slot).or_default().insert((number, id));
            }
        }
    }
    for (slot, holders) in holders {
        for (number, _) in holders.iter().filter(|one| holders.iter().any(|it| it.1 != one.1)) {
            let mut kinds = members[*number].lives.iter().flat_map(Life::kinds);
            let kept = kinds.any(|it| matches!(it.1, Kind::Conflict(it) if it.slot == slot));
            hold!(findings, "two-versions", kept, "node {number} kept quiet on slot {slot}");
        }
    }
}

/// A run that stops cleanly has listed each set that it could not finish, the oldest first.
pub(super) fn drops_owed(record: &Record, heard: &Heard, findings: &mut Findings) {
    let (node, mut drops) = (heard.node, HashMap::new());
    for (got, kind) in node.prompt().kinds() {
        if let Kind::Drop(drop) = kind {
            drops.entry((drop.slot, drop.set)).or_insert((got.unix_us, drop));
        }
    }
    let mut starved = Vec::new();
    for (&slot, signed) in record.sent.slots.iter().filter(|(_, signed)| heard.all_of(signed)) {
        for set in signed.sets.iter().filter(|set| set.starved_at.is_some()) {
            let (run, drop) = (node.run_at(set.first_sent_us), drops.get(&(slot, set.start)));
            if node.runs[run].stopped_cleanly {
                let kept = drop.is_some_and(|(_, drop)| Some(drop.held) == set.starved_at);
                let (start, sent) = (set.start, set.starved_at);
                hold!(findings, "drops", kept, "slot {slot} set {start} had {sent:?}: {drop:?}");
            }
            starved.push((set.first_sent_us, run, drop));
        }
    }
    for &(born_us, run, drop) in &starved {
        let Some((dropped_us, drop)) = drop.filter(|(_, drop)| drop.reason == "pressure") else {
            continue;
        };
        let spared = starved.iter().find(|(older_us, its_run, its_drop)| {
            let held_until_us = its_drop.map_or(node.runs[run].stopped_us, |(at_us, _)| *at_us);
            *its_run == run
                && older_us + QUEUEING_US < born_us
                && held_until_us > dropped_us + QUEUEING_US
        });
        hold!(findings, "oldest-first", spared.is_none(), "{drop:?} went before {spared:?}");
    }
}

/// One `restart` after each unclean stop, and none otherwise.
pub(super) fn restarts(number: usize, node: &NodeRecord, findings: &mut Findings) {
    let mut restarts = vec![BTreeSet::new(); node.runs.len()];
    let mut read = vec![false; node.runs.len()];
    for (got, kind) in node.prompt().kinds().filter(|(got, _)| got.seq > 0) {
        let run = node.run_at(got.unix_us);
        read[run] = true;
        if matches!(kind, Kind::Restart(_)) {
            restarts[run].insert((got.seq, got.unix_us));
        }
    }
    for (count, run) in node.runs.iter().enumerate().filter(|&(count, _)| read[count]) {
        let allowed = match (run.disk, count.checked_sub(1).map(|it| &node.runs[it])) {
            (Disk::Empty, _) | (_, None) => 0..=0,
            (Disk::Own, Some(before)) if before.stopped_cleanly => 0..=0,
            (Disk::Own, Some(before)) if before.up_us.is_none() => 0..=1,
            (Disk::Own | Disk::Snapshot, _) => 1..=1,
        };
        let got = restarts[count].len();
        hold!(findings, "restart", allowed.contains(&got), "node {number}, run {count}: {got}");
    }
}

/// A full disk shows in the status, and costs nothing of a log that is below its floor.
pub(super) fn full_disks(number: usize, node: &NodeRecord, findings: &mut Findings) {
    for FullDisk { stalled, before, after } in &node.full_disks {
        let said = stalled.as_ref().map(|it| (it.ready, &it.stall_reason));
        let kept = said.is_some_and(|(ready, why)| !ready && !why.is_empty());
        hold!(findings, "full-disk", kept, "node {number} said {said:?}");
        let kept = after.oldest_seq == before.oldest_seq && after.next_seq >= before.next_seq;
        hold!(findings, "log-kept", kept, "node {number} had {before:?}, and then {after:?}");
    }
}

pub(super) fn overloads(number: usize, node: &NodeRecord, findings: &mut Findings) {
    let overloads = node.prompt().kinds().filter(|(_, it)| matches!(it, Kind::Overload(_)));
    let times_us: BTreeSet<_> = overloads.map(|(got, _)| got.unix_us).collect();
    for (&before_us, &at_us) in times_us.iter().zip(times_us.iter().skip(1)) {
        if node.run_at(before_us) == node.run_at(at_us) {
            let kept = at_us - before_us >= SECOND - MS;
            hold!(findings, "overload", kept, "node {number} at {before_us} and {at_us}");
        }
    }
}

pub(super) fn relay(record: &Record, number: usize, findings: &mut Findings) {
    for (count, run) in record.nodes[number].runs.iter().enumerate() {
        let mut passed_on = HashSet::new();
        for hash in &run.forwarded {
            let (authentic, new) = (record.sent.fragments.contains(hash), passed_on.insert(hash));
            let kept = authentic && new;
            hold!(
                findings,
                "relay",
                kept,
                "node {number}, run {count}: authentic {authentic}, new {new}"
            );
        }
    }
}
