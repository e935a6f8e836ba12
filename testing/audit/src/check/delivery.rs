//! What had to arrive, and how soon.

use std::collections::HashMap;

use super::{Debt, Heard, calm, debt};
use crate::findings::{Findings, hold};
use crate::proto::event::Kind;
use crate::record::{Conduct, MOST_SETS, MS, NodeRecord, Record, Role, SECOND, SignedSlot};
use crate::scenario::Scenario;

/// Every node gives, as `block` or `late`, each honest block that node 0 delivered or was surely sent.
/// One that left the window while the node was down need only be named, if the log is short or new.
pub(super) fn completeness(
    record: &Record,
    scenario: &Scenario,
    heard: &Heard,
    findings: &mut Findings,
) {
    let blocks: Vec<_> = record.nodes.iter().map(|node| node.prompt().whole_blocks()).collect();
    let endings: Vec<_> = record.nodes.iter().map(|node| node.prompt().endings()).collect();
    let slots = record.sent.slots.iter();
    let sound =
        slots.filter(|it| matches!(it.1.conduct, Conduct::Honest | Conduct::Lie("parent_root")));
    for (slot, signed) in sound {
        if heard.all_of(signed) || record.nodes.len() > 1 && blocks[0].contains_key(slot) {
            for (number, blocks) in blocks.iter().enumerate() {
                let kept = blocks.contains_key(slot);
                match debt(record, &record.nodes[number], *slot, scenario) {
                    Debt::InWindow => hold!(
                        findings,
                        "complete",
                        kept,
                        "node {number} never delivered slot {slot}"
                    ),
                    Debt::AfterOutage => hold!(
                        findings,
                        "outage-filled",
                        kept,
                        "node {number} never got slot {slot}"
                    ),
                    Debt::OnlyNamed => {
                        let named = endings[number].contains(*slot);
                        hold!(
                            findings,
                            "no-silent-hole",
                            named,
                            "node {number} missed block {slot}"
                        );
                    }
                }
            }
        }
    }
}

/// A consumer that starts at the root of a wiped node gets node 0's sound blocks from before.
pub(super) fn back_to_root(record: &Record, findings: &mut Findings) {
    for (number, node) in record.nodes.iter().enumerate() {
        for life in node.lives.iter().filter(|life| life.role == Role::Rooted) {
            let (own, since_us) =
                (life.blocks(), life.entries.first().map_or(u64::MAX, |it| it.at_us));
            for (slot, (had_us, _)) in record.nodes[0].prompt().blocks() {
                let honest =
                    record.sent.slots.get(&slot).is_some_and(|it| it.conduct == Conduct::Honest);
                if honest && had_us < since_us {
                    let kept = own.contains_key(&slot);
                    hold!(findings, "root-filled", kept, "node {number} never gave slot {slot}");
                }
            }
        }
    }
}

/// A slot of the most sets allowed completes, and one with more is abandoned for it.
pub(super) fn most_sets(record: &Record, heard: &Heard, findings: &mut Findings) {
    for (&slot, signed) in record.sent.slots.iter().filter(|(_, signed)| heard.all_of(signed)) {
        let Conduct::Crumble(count) = signed.conduct else { continue };
        let ending = heard.node.prompt().kinds().find_map(|(_, kind)| match kind {
            Kind::Block(it) if it.slot == slot => Some("block"),
            Kind::Abandoned(it) if it.slot == slot => Some(&*it.reason),
            _ => None,
        });
        let kept = ending == Some(if count > MOST_SETS { "too_many_sets" } else { "block" });
        hold!(findings, "most-sets", kept, "slot {slot} of {count} sets ended in {ending:?}");
    }
}

/// From the send that made a set and all before it recoverable, until the consumer had it. Sorted.
pub(super) fn delays_us(
    record: &Record,
    node: &NodeRecord,
    counts: impl Fn(&SignedSlot) -> bool,
) -> Vec<u64> {
    let ranges = node.prompt().events().filter_map(|(at_us, got)| match &got.kind {
        Some(Kind::Range(range)) => Some(((range.slot, range.start), at_us)),
        _ => None,
    });
    let (had_us, mut delays_us) = (ranges.collect::<HashMap<_, _>>(), Vec::new());
    for (&slot, signed) in &record.sent.slots {
        if signed.conduct == Conduct::Honest && counts(signed) {
            let mut ready_us = 0;
            for set in &signed.sets {
                ready_us = set.enough_sent_us.max(ready_us);
                let had_us = had_us.get(&(slot, set.start));
                delays_us.push(had_us.map_or(u64::MAX, |at_us| at_us.saturating_sub(ready_us)));
            }
        }
    }
    delays_us.sort_unstable();
    delays_us
}

pub(super) fn latency(record: &Record, scenario: &Scenario, findings: &mut Findings) {
    let node = &record.nodes[0];
    let delays_us = delays_us(record, node, |it| it.sending().is_some_and(|it| calm(node, &it)));
    let Some(last) = delays_us.len().checked_sub(1) else { return };
    let [p50, p99, p999, max] = [500, 990, 999, 1000].map(|it| delays_us[last * it / 1000]);
    findings.figures.push(format!(
        "delivery of {} undisturbed sets, µs: p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}",
        delays_us.len()
    ));
    if scenario.timed {
        hold!(findings, "latency", p99 <= 50 * MS, "p99 is {p99} µs");
        for (got, kind) in node.prompt().kinds() {
            if matches!(kind, Kind::Overload(_)) {
                let excused = !calm(node, &(got.unix_us..got.unix_us));
                hold!(findings, "no-overload", excused, "in a calm stretch: {got}");
            }
        }
    }
}

pub(super) fn offered_load(record: &Record, scenario: &Scenario, findings: &mut Findings) {
    // The first and last seconds are partial, and resending takes a while to begin.
    let seconds = &record.sent.packets;
    let (Some((first, _)), Some((last, _))) = (seconds.first_key_value(), seconds.last_key_value())
    else {
        return;
    };
    let steady = first + 3..(last - 2).max(first + 4);
    let rate =
        seconds.range(steady.clone()).map(|it| it.1).sum::<u64>() / (steady.end - steady.start);
    let lateness = record.sent.slots.iter().filter_map(|(&slot, signed)| {
        Some(signed.sending()?.start.saturating_sub(record.chain.start_us(slot)))
    });
    let late_ms = lateness.max().unwrap_or(0) / MS;
    let blocks = record.nodes[0].prompt().blocks().len();
    findings.figures.push(format!(
        "offered {rate} packets/s for {} s, at worst {late_ms} ms late; {} slots, {blocks} blocks",
        last - first,
        record.sent.slots.len()
    ));
    hold!(findings, "load-offered", rate >= scenario.least_packets_per_s, "only {rate} packets/s");
}

/// A loss tests little unless the node had the load, and the consumer was reading its newest events.
pub(super) fn load_at_losses(node: &NodeRecord, least_per_s: u64, findings: &mut Findings) {
    let ranges = node.prompt().kinds().filter(|(_, kind)| matches!(kind, Kind::Range(_)));
    let newest: HashMap<_, _> =
        ranges.map(|(got, _)| (node.run_at(got.unix_us), got.unix_us)).collect();
    let (mut rates, mut most_behind_us) = (Vec::new(), 0);
    for (count, run) in node.runs.iter().enumerate().filter(|it| it.1.stopped_us != u64::MAX) {
        let Some(&(end_us, total)) = run.counted.last() else { continue };
        let before = run.counted.iter().rfind(|(at_us, _)| at_us + SECOND <= end_us);
        let rate = before.map_or(0, |(at_us, had)| (total - had) * SECOND / (end_us - at_us));
        let behind_us = end_us.saturating_sub(newest.get(&count).copied().unwrap_or(0));
        // One second is two and a half slots, whose packets are not spread evenly.
        let kept = rate >= least_per_s * 9 / 10 && behind_us <= SECOND;
        hold!(findings, "loaded-at-loss", kept, "run {count}: {rate}/s, {behind_us} µs unread");
        rates.push(rate);
        most_behind_us = most_behind_us.max(behind_us);
    }
    let Some(least) = rates.iter().min() else { return };
    let (mean, behind_ms) = (rates.iter().sum::<u64>() / rates.len() as u64, most_behind_us / MS);
    findings.figures.push(format!(
        "before a loss: {mean} packets/s, at least {least}; at most {behind_ms} ms unread"
    ));
    hold!(findings, "load-offered", mean >= least_per_s, "the node got only {mean} packets/s");
}

pub(super) fn start_times(record: &Record, scenario: &Scenario, findings: &mut Findings) {
    let runs = record.nodes.iter().flat_map(|node| &node.runs).filter(|_| scenario.timed);
    let times = runs.filter_map(|run| Some((run.started_us, run.up_us? - run.started_us)));
    for (at_us, took_us) in times.clone() {
        hold!(findings, "start-time", took_us <= SECOND, "the start at {at_us} took {took_us} µs");
    }
    let slowest_us = times.map(|(_, took_us)| took_us).max();
    findings.figures.extend(slowest_us.map(|us| format!("slowest start: {} ms", us / MS)));
}
