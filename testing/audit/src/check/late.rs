//! No timer costs a block: what a node keeps reaches every consumer, as `block` or as `late`.

use std::collections::BTreeSet;

use super::history::is_sound;
use crate::findings::{Findings, hold};
use crate::proto::{Late, event::Kind};
use crate::record::{Conduct, Disk, Got, Life, NodeRecord, Record, Seen, Slots};
use crate::scenario::Scenario;

/// A `late` comes once, after its slot's `gap` or `abandoned`, and never after a conflict.
pub(super) fn order(who: &str, life: &Life, findings: &mut Findings) {
    let (mut ended, mut has_changed_log) = (Slots::default(), false);
    // Only a cursor that has forgotten, and then changed its log, may give `late` for one of these.
    let mut closed = BTreeSet::new();
    // And this log never may for one of these.
    let mut closed_here = BTreeSet::new();
    for entry in &life.entries {
        let got = match &entry.seen {
            Seen::Event(got) => got,
            Seen::Opened { log_changed: true, .. } => {
                has_changed_log = true;
                closed_here.clear();
                continue;
            }
            _ => continue,
        };
        match &got.kind {
            Some(Kind::Late(Late { slot, maybe_had, .. })) => {
                let is_new = closed.insert(*slot);
                let is_due = if *maybe_had { has_changed_log } else { is_new };
                let kept = ended.contains(*slot) && closed_here.insert(*slot) && is_due;
                hold!(findings, "late-order", kept, "{who} got {got}");
            }
            Some(Kind::Block(it)) => _ = closed.insert(it.slot),
            Some(Kind::Abandoned(it)) if matches!(&*it.reason, "conflict" | "too_many_sets") => {
                closed.insert(it.slot);
            }
            Some(Kind::Conflict(it)) if it.kind != "parent_root" => _ = closed_here.insert(it.slot),
            _ => {}
        }
        got.kind.iter().for_each(|kind| ended.end(kind));
    }
}

/// Fetch by id gives the leader's bytes and the parent that the `late` named, unless the log has lost them.
pub(super) fn bytes(
    record: &Record,
    who: &str,
    home: Option<usize>,
    life: &Life,
    scenario: &Scenario,
    findings: &mut Findings,
) {
    for (got, kind) in life.kinds() {
        let Kind::Late(late) = kind else { continue };
        let kept = match life.fetch_of(late).map(|fetch| (&fetch.answer, fetch.time.end)) {
            None => !life.is_drained(),
            Some((Ok(fetched), _)) => fetched.head.as_ref().is_some_and(|head| {
                (head.slot, &head.id, head.parent_slot, &head.parent_id)
                    == (late.slot, &late.id, late.parent_slot, &late.parent_id)
                    && is_sound(record, fetched)
            }),
            Some((Err(_), at_us)) => {
                let lost_log = |node: &NodeRecord| {
                    !node.inherits(node.run_at(at_us), node.run_at(got.unix_us))
                };
                !scenario.long_log || home.is_none_or(|home| lost_log(&record.nodes[home]))
            }
        };
        hold!(findings, "late-bytes", kept, "{who} could not fetch the block of {got}");
    }
}

/// An ordinary outage comes as ranges. A node's prompt consumer gets `late` only for a slot that a
/// partition kept from it, or that ended for it because the log was wiped or rolled back.
pub(super) fn only_with_cause(record: &Record, scenario: &Scenario, findings: &mut Findings) {
    for (number, node) in record.nodes.iter().enumerate().filter(|_| scenario.long_log) {
        for (got, kind) in node.prompt().kinds() {
            let Kind::Late(late) = kind else { continue };
            let since_us = record.chain.start_us(late.slot);
            let runs = &node.runs[node.run_at(since_us) + 1
                ..node.run_at(got.unix_us).max(node.run_at(since_us)) + 1];
            let kept = runs.iter().any(|run| run.disk != Disk::Own)
                || record.sent.resubmitted == Some(late.slot)
                || record
                    .partitions
                    .iter()
                    .map(|it| &it.time)
                    .any(|it| since_us < it.end && it.start < got.unix_us);
            hold!(findings, "as-ranges", kept, "node {number} gave {got}");
        }
    }
}

/// A block that its leader submits again after its slot has ended reaches every node's consumer.
pub(super) fn resubmitted(record: &Record, findings: &mut Findings) {
    let Some(slot) = record.sent.resubmitted else { return };
    for (number, node) in record.nodes.iter().enumerate() {
        let kept = node.prompt().whole_blocks().contains_key(&slot);
        hold!(findings, "resubmitted", kept, "node {number} never gave slot {slot}");
    }
}

/// Each sound block that any member's last log has reaches each consumer that reads to the end, back to
/// where that consumer and its node's last log begin.
pub(super) fn none_lost(record: &Record, scenario: &Scenario, findings: &mut Findings) {
    if !scenario.long_log {
        return;
    }
    let is_sound = |slot: &u64| {
        let conduct = record.sent.slots.get(slot).map(|it| it.conduct);
        matches!(conduct, Some(Conduct::Honest | Conduct::Lie("parent_root")))
    };
    let members = &record.nodes[..scenario.spare().unwrap_or(record.nodes.len())];
    let kept: BTreeSet<_> =
        members.iter().flat_map(in_last_log).map(|it| it.0).filter(is_sound).collect();
    for (who, home, life) in super::consumers(record).filter(|it| it.2.is_drained()) {
        // A nomad is owed what the node that it ends on is.
        let moves = life.entries.iter().rev().find_map(|entry| match entry.seen {
            Seen::Moved { node } => Some(node),
            _ => None,
        });
        let node = &record.nodes[home.or(moves).unwrap_or(0)];
        let Some(start) = super::gaps::first_owed(record, life, u64::MAX) else { continue };
        let (own, first) = (life.whole_blocks(), start.max(log_begins(record, node)));
        for slot in kept.range(first..) {
            hold!(findings, "no-lost-block", own.contains_key(slot), "{who} never got {slot}");
        }
    }
}

/// The blocks that any of its consumers got from the log that the node ended with.
pub fn in_last_log(node: &NodeRecord) -> impl Iterator<Item = (u64, &Got)> {
    let blocks = node.lives.iter().flat_map(Life::whole_blocks);
    let is_inherited = |at_us| node.inherits(node.runs.len() - 1, node.run_at(at_us));
    blocks
        .filter(move |(_, (_, got))| is_inherited(got.unix_us))
        .map(|(slot, (_, got))| (slot, got))
}

/// The lowest block of the node's last log, or the slot after its first start with a right clock.
fn log_begins(record: &Record, node: &NodeRecord) -> u64 {
    let wiped = node.runs.iter().rposition(|run| run.disk == Disk::Empty).unwrap_or(0);
    let mut runs = node.runs[wiped..].iter().filter(|run| run.clock_error_ms == 0);
    let started = runs.find_map(|run| run.up_us).map(|at_us| record.chain.slot_at(at_us) + 1);
    in_last_log(node).map(|it| it.0).chain(started).min().unwrap_or(u64::MAX)
}
