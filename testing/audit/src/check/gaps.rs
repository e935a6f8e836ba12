//! A consumer can always tell a skipped slot from a missed one.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::cut_off::NOTICED_WITHIN;
use crate::findings::{Findings, hold};
use crate::node::PRIMARY;
use crate::proto::{event::Kind, subscribe_request::Start};
use crate::record::{Conduct, Life, Record, SECOND, Seen, Slots};
use crate::scenario::Scenario;

/// How long after the window a node that is left alone may take to end a missing parent.
const ENDING_US: u64 = 2 * SECOND;
/// How long a node's timers still stand after it has been cut off from every peer.
const RESUMING_US: u64 = 2 * SECOND;

/// A gap names no slot that the consumer has any part of, before or after, and none still to come.
pub(super) fn no_false_gap(
    record: &Record,
    who: &str,
    life: &Life,
    scenario: &Scenario,
    findings: &mut Findings,
) {
    let had = life.kinds().filter_map(|(got, kind)| match kind {
        Kind::Range(_) | Kind::Block(_) | Kind::Abandoned(_) => got.slot(),
        _ => None,
    });
    let (had, mut earlier) = (had.collect::<BTreeSet<_>>(), Slots::default());
    for (at_us, got) in life.events() {
        let Some(kind @ Kind::Gap(gap)) = &got.kind else { continue };
        let (first, last) = (gap.first_slot, gap.last_slot);
        let tip = record.chain.slot_at(if got.seq > 0 { got.unix_us } else { at_us });
        // A short log can trim a slot that is still in the window.
        let trimmed = got.seq == 0 && life.accepts_trim_of(last, record) && !scenario.long_log;
        // One that joins a stream in its middle is told of the slots that had ended before it came.
        let joined = life.entries.iter().find(|it| matches!(it.seen, Seen::Opened { .. }));
        let was_before = got.seq == 0
            && !matches!(life.start, Start::FromSlot(_))
            && joined.is_some_and(|it| last <= record.chain.slot_at(it.at_us));
        let margin = if trimmed || was_before { 0 } else { scenario.window_behind };
        let past = last.saturating_add(margin) <= tip;
        hold!(findings, "no-false-gap", past && first <= last, "{who} at slot {tip} got {got}");
        let also = had.range(first..=last.max(first)).next();
        hold!(findings, "no-false-gap", also.is_none(), "{who} got slot {also:?} and {got}");
        let from = if let Start::FromSlot(from) = life.start { from } else { 0 };
        hold!(findings, "from-slot", first >= from, "{who} from {from} got {got}");
        let again = earlier.gaps.iter().find(|it| first <= *it.end() && *it.start() <= last);
        hold!(findings, "one-ending", again.is_none(), "{who} got {again:?} and then {got}");
        earlier.end(kind);
    }
}

/// Unless the log is short, a slot is given up on only once it has left the true window.
pub(super) fn no_early_expiry(
    record: &Record,
    who: &str,
    life: &Life,
    scenario: &Scenario,
    findings: &mut Findings,
) {
    for (at_us, got) in life.events().filter(|_| scenario.long_log) {
        let Some(Kind::Abandoned(abandoned)) = &got.kind else { continue };
        if matches!(&*abandoned.reason, "expired" | "lost") {
            let tip = record.chain.slot_at(if got.seq > 0 { got.unix_us } else { at_us });
            let kept = abandoned.slot + scenario.window_behind <= tip;
            hold!(findings, "no-early-expiry", kept, "{who} at slot {tip} got {got}");
        }
    }
}

/// Once a member must have noticed that it is alone, it logs no `gap` and lets no slot expire.
pub(super) fn none_while_cut_off(record: &Record, findings: &mut Findings) {
    for partition in &record.partitions {
        let &[number] = &partition.side[..] else { continue };
        // The heal is noted only once it is over.
        let time =
            partition.cut_us + NOTICED_WITHIN.as_micros() as u64..partition.time.end - SECOND;
        let logged = record.nodes[number].prompt().kinds().filter(|(got, _)| got.seq > 0);
        for (got, kind) in logged.filter(|(got, _)| time.contains(&got.unix_us)) {
            let ends = matches!(kind, Kind::Gap(_))
                || matches!(kind, Kind::Abandoned(it) if it.reason == "expired");
            hold!(findings, "cut-off-endings", !ends, "node {number} logged {got}");
        }
    }
}

/// From a consumer's start on, each slot that one of its blocks descends from has ended for it.
/// One that read to the end is also owed each block that its node's last log gave to another.
pub(super) fn no_silent_hole(
    record: &Record,
    who: &str,
    home: Option<usize>,
    life: &Life,
    scenario: &Scenario,
    findings: &mut Findings,
) {
    let due_us = match home {
        _ if life.is_drained() => u64::MAX,
        Some(home) => overdue_before_us(record, home, life, scenario),
        None => 0,
    };
    let Some(start) = first_owed(record, life, due_us) else { return };
    let mut owed = BTreeSet::new();
    for (&child, _) in life.whole_blocks().iter().filter(|(_, (_, got))| got.unix_us < due_us) {
        for slot in ancestors(record, child).take_while(|&slot| slot >= start) {
            if !owed.insert(slot) {
                break;
            }
        }
    }
    if let Some(node) = home.map(|home| &record.nodes[home]).filter(|_| life.is_drained()) {
        let in_last_log = |at_us| node.inherits(node.runs.len() - 1, node.run_at(at_us));
        let blocks = node.prompt().whole_blocks();
        owed.extend(blocks.range(start..).filter(|it| in_last_log(it.1.1.unix_us)).map(|it| it.0));
    }
    let ended = life.endings();
    for slot in owed {
        hold!(findings, "no-silent-hole", ended.contains(slot), "{who} from {start}: slot {slot}");
    }
}

/// The slots that a block descends from, newest first. A lie about a parent ends the line.
fn ancestors(record: &Record, child: u64) -> impl Iterator<Item = u64> {
    let parent = |slot: &u64| {
        let signed = record.sent.slots.get(slot)?;
        (signed.conduct != Conduct::Lie("parent_root")).then_some(signed.sets[0].parent_slot)
    };
    std::iter::successors(parent(&child), parent)
}

/// A start by slot says where the debt begins. Any other begins with the consumer's lowest block,
/// but in a log that it did not read from the first event, only with the slots that came after it.
/// Blocks that were logged from `by_us` on don't count.
pub(super) fn first_owed(record: &Record, life: &Life, by_us: u64) -> Option<u64> {
    let opened = life.entries.iter().find(|entry| matches!(entry.seen, Seen::Opened { .. }))?;
    let lowest = life.blocks().into_iter().find(|(_, (_, got))| got.unix_us < by_us).map(|it| it.0);
    match life.start {
        Start::FromSlot(slot) => Some(slot),
        Start::Oldest(_) if life.events().next()?.1.seq == 1 => lowest,
        _ => Some(lowest?.max(record.chain.slot_at(opened.at_us) + 1)),
    }
}

/// A consumer that left early is owed the ancestors of the blocks that were logged before this
/// time: it read on through a stretch that was long and calm enough for the node to give up.
fn overdue_before_us(record: &Record, home: usize, life: &Life, scenario: &Scenario) -> u64 {
    let patience_us = scenario.window_us() + ENDING_US;
    let stretches =
        life.events().map(|(_, got)| got.unix_us.saturating_sub(patience_us)..got.unix_us);
    let heals = || record.partitions.iter().filter(|it| it.side == [home]).map(|it| it.time.end);
    let is_resuming = |at_us| heals().any(|heal| (heal..heal + RESUMING_US).contains(&at_us));
    // A spare's only peer is its primary, so it is cut off while that is down.
    let has_peer = |time: &Range<u64>| {
        scenario.spare() != Some(home)
            || record.nodes[PRIMARY].undisturbed(time.start.saturating_sub(RESUMING_US)..time.end)
    };
    let calm = stretches.filter(|it| {
        record.nodes[home].undisturbed(it.clone()) && !is_resuming(it.start) && has_peer(it)
    });
    calm.map(|it| it.start).max().unwrap_or(0)
}
