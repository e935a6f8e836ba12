//! What a node has when it first serves after a start, and how soon that is.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::{SETTLING_US, delivery::delays_us};
use crate::findings::{Findings, hold};
use crate::proto::{event::Kind, subscribe_request::Start};
use crate::record::{Conduct, Got, Life, MS, NodeRecord, Record, Role, SLOT_US, Seen, SignedSlot};
use crate::scenario::{DOWNTIME_US, Scenario};

/// When a node first serves a consumer, it has each block of the window that all its peers had at
/// its start. The one excuse is that it logged the block in time, and then had to trim.
pub(super) fn first_answers(record: &Record, scenario: &Scenario, findings: &mut Findings) {
    let blocks: Vec<_> = record.nodes.iter().map(|node| node.prompt().blocks()).collect();
    for (number, node) in record.nodes.iter().enumerate() {
        let peers = || (0..record.nodes.len()).filter(|&peer| peer != number);
        for life in newcomers(node) {
            let mut opens = life.entries.iter().filter_map(|entry| match entry.seen {
                Seen::Opened { run, .. } => Some((run, entry.at_us)),
                _ => None,
            });
            // What it read from a later process says nothing of this one.
            let (Some((run, opened_us)), None) = (opens.next(), opens.next()) else { continue };
            let (started_us, served_us) = (node.runs[run].started_us, served_us(node, run));
            let read_through = life.events().any(|(_, got)| got.unix_us > opened_us);
            let steady = peers().all(|peer| record.nodes[peer].undisturbed(started_us..served_us));
            if !read_through || !steady {
                continue;
            }
            let (own, trimmed) =
                (life.blocks(), rightly_refused(record, scenario, node, run, life));
            if let Some((last, _)) = trimmed.last_key_value() {
                findings.figures.push(format!("node {number}, run {run}: trimmed up to {last}"));
            }
            // The window is that of its first question to its peers, for which it has two slots.
            // One that was cut off asks again at a time that only it knows.
            let asked_us = match node.runs[run].began_cut_off {
                true => served_us,
                false => node.runs[run].up_us.unwrap_or(started_us).min(served_us),
            };
            let tip = record.chain.slot_at(asked_us);
            for slot in tip + 2 - scenario.window_behind..=tip {
                let had = |peer: usize| blocks[peer].get(&slot).is_some_and(|it| it.0 < started_us);
                let honest =
                    record.sent.slots.get(&slot).is_some_and(|it| it.conduct == Conduct::Honest);
                if honest && peers().all(had) {
                    let logged_us = own.get(&slot).map(|(_, got)| got.unix_us);
                    let logged_us = logged_us.or(trimmed.get(&slot).copied());
                    let kept = logged_us.is_some_and(|at_us| at_us <= served_us);
                    hold!(
                        findings,
                        "caught-up",
                        kept,
                        "node {number} served at {served_us}, and had slot {slot} at {logged_us:?}"
                    );
                }
            }
        }
    }
}

fn newcomers(node: &NodeRecord) -> impl Iterator<Item = &Life> {
    node.lives.iter().filter(|life| life.role == Role::Newcomer)
}

/// The events of `run`'s log up to a time, by number, as far as any consumer got them.
fn log_at(node: &NodeRecord, run: usize, at_us: u64) -> BTreeMap<u64, &Got> {
    let events = node.lives.iter().flat_map(Life::events).map(|(_, got)| got);
    events
        .filter(|got| got.seq > 0 && got.unix_us <= at_us)
        .filter(|got| node.inherits(run, node.run_at(got.unix_us)))
        .map(|got| (got.seq, got))
        .collect()
}

/// When `run` first told any consumer something other than "catching up".
fn served_us(node: &NodeRecord, run: usize) -> u64 {
    let answers = node.lives.iter().flat_map(|life| {
        life.entries.iter().filter(move |it| match &it.seen {
            Seen::Opened { run: opened, .. } => *opened == run,
            // A consumer that stalls may read a refusal long after its process has ended.
            Seen::Refused { name, .. } => {
                life.role == Role::Newcomer && name == "too_old" && node.run_at(it.at_us) == run
            }
            Seen::Event(_) | Seen::Fetched(_) | Seen::Moved { .. } | Seen::Drained => false,
        })
    });
    answers.map(|entry| entry.at_us).min().expect("a newcomer was served")
}

/// The blocks of this log, with the times at which they were logged, that lie below the slot
/// where a `too_old` made `life` start. None, unless the log is shorter than the documents ask, and
/// the record shows that it was full, and that its oldest part had reached the slot just below.
fn rightly_refused(
    record: &Record,
    scenario: &Scenario,
    node: &NodeRecord,
    run: usize,
    life: &Life,
) -> BTreeMap<u64, u64> {
    let refusal = newcomers(node).flat_map(|it| &it.entries).find_map(|entry| match entry.seen {
        Seen::Refused { oldest_slot: Some(slot), oldest_seq: Some(seq), .. }
            if life.start == Start::FromSlot(slot) && node.run_at(entry.at_us) == run =>
        {
            Some((entry.at_us, slot.checked_sub(1)?, seq))
        }
        _ => None,
    });
    let Some((refused_us, last_trimmed, oldest_seq)) = refusal else { return BTreeMap::new() };
    let log = log_at(node, run, refused_us);

    // A fifth is for summaries, a spare and a trimmed segment, heads and padding.
    let kept_bytes: usize = log.range(oldest_seq..).map(|(_, got)| got.bytes).sum();
    let full = kept_bytes as u64 >= (scenario.log_limit_mib << 20) * 4 / 5;

    // A live slot's sets are logged as they come, which may be well before its first event.
    let live = record.sent.slots.get(&last_trimmed).and_then(SignedSlot::sending).filter(|sent| {
        let writer = node.run_at(sent.end);
        node.inherits(run, writer) && sent.start < node.runs[writer].stopped_us
    });
    let reached = log.range(..oldest_seq).any(|(_, got)| {
        got.slot() == Some(last_trimmed) || live.as_ref().is_some_and(|it| it.start < got.unix_us)
    });

    let blocks = log.values().filter_map(|got| match &got.kind {
        Some(Kind::Block(block)) if block.slot <= last_trimmed => Some((block.slot, got.unix_us)),
        _ => None,
    });
    let short = scenario.log_limit_mib < scenario.sized_log_mib();
    blocks.filter(|_| short && full && reached).collect()
}

/// After 30 s down, a node's consumer is live again within 30 s, and its peers' stay prompt.
pub(super) fn speed(record: &Record, findings: &mut Findings) {
    for (number, node) in record.nodes.iter().enumerate() {
        for (before, run) in node.runs.iter().zip(&node.runs[1..]) {
            if run.started_us.saturating_sub(before.stopped_us) < DOWNTIME_US {
                continue;
            }
            let live_us = live_again_us(record, node, run.started_us);
            let took_ms = live_us.map(|at_us| (at_us - run.started_us) / MS);
            let served_ms = node.prompt().entries.iter().find_map(|entry| match entry.seen {
                Seen::Opened { .. } => Some(entry.at_us.checked_sub(run.started_us)? / MS),
                _ => None,
            });
            let figure =
                format!("node {number} served after {served_ms:?} ms, live after {took_ms:?}");
            let kept = took_ms.is_some_and(|ms| ms * MS <= DOWNTIME_US);
            hold!(findings, "catch-up-time", kept, "{figure}");
            findings.figures.push(figure);

            let until_us = live_us.unwrap_or(run.started_us + DOWNTIME_US);
            for slot in record.chain.slot_at(before.stopped_us)..record.chain.slot_at(until_us) {
                let sent = record.sent.slots.get(&slot).and_then(SignedSlot::sending);
                let kept = sent.as_ref().is_some_and(|it| it.end < record.chain.start_us(slot + 2));
                hold!(findings, "load-offered", kept, "slot {slot} was sent at {sent:?}");
            }

            // Until it listens, its share of the tree is lost, so a send is not yet an arrival.
            let during = run.up_us.unwrap_or(run.started_us)..=until_us;
            // The other times show whether a slow peer is the fault of catching up.
            let first_fault_us = record.nodes.iter().map(|it| it.runs[0].stopped_us).min();
            let times = [
                ("before any fault", 0..=first_fault_us.unwrap_or(0).saturating_sub(SETTLING_US)),
                ("while it is down", before.stopped_us..=run.started_us),
                ("while it catches up", during.clone()),
            ];
            for (when, time) in times {
                for (peer, its) in record.nodes.iter().enumerate().filter(|it| it.0 != number) {
                    let Some([p50, p99, max]) = spread_us(record, its, &time) else { continue };
                    let figure = format!("peer {peer} {when}, µs: p50 {p50}, p99 {p99}, max {max}");
                    if time == during {
                        hold!(findings, "peer-latency", p99 <= 50 * MS, "{figure}");
                    }
                    findings.figures.push(figure);
                }
            }
        }
    }
}

/// The median, 99th percentile and longest delay of the slots that were begun in `time`.
fn spread_us(record: &Record, node: &NodeRecord, time: &RangeInclusive<u64>) -> Option<[u64; 3]> {
    let counts = |it: &SignedSlot| it.sending().is_some_and(|it| time.contains(&it.start));
    let delays_us = delays_us(record, node, counts);
    let last = delays_us.len().checked_sub(1)?;
    Some([50, 99, 100].map(|it| delays_us[last * it / 100]))
}

/// When the consumer first had a new block within a slot of its last send, and all before it.
fn live_again_us(record: &Record, node: &NodeRecord, started_us: u64) -> Option<u64> {
    let (blocks, mut had_all_us) = (node.prompt().blocks(), 0);
    for (slot, signed) in &record.sent.slots {
        had_all_us = blocks.get(slot)?.0.max(had_all_us);
        if signed.sending().is_some_and(|it| started_us < it.end && had_all_us <= it.end + SLOT_US)
        {
            return Some(had_all_us.max(started_us));
        }
    }
    None
}
