//! What a node must answer when asked, and the memory that it may take for it.

use crate::fetcher::AT_ONCE;
use crate::findings::{Findings, hold};
use crate::proto::Block;
use crate::record::{Answer, Fetch, Fetched, NodeRecord, Question, Record, SECOND, WINDOW_AHEAD};
use crate::scenario::Scenario;

const MOST_SUBSCRIPTIONS: u32 = 32;

/// A fetch gives the leader's whole block, and must if the node or node 0 still has it.
pub(super) fn fetches(record: &Record, number: usize, scenario: &Scenario, out: &mut Findings) {
    let node = &record.nodes[number];
    let holders = [node, &record.nodes[0]].map(|holder| (holder, holder.prompt().blocks()));
    for fetch in &node.fetches {
        let (slot, time) = (fetch.slot, &fetch.time);
        let left_alone = |it: &NodeRecord| it.undisturbed(time.start - SECOND..time.end + SECOND);
        let recent = record.chain.slot_at(time.end) < slot + scenario.log_slots() * 3 / 4;
        let held = holders.iter().any(|(holder, blocks)| {
            let log_at = |at_us| holder.log_of(holder.run_at(at_us));
            let logged = blocks.get(&slot).filter(|(had_us, _)| *had_us < time.start);
            logged.is_some_and(|(_, got)| log_at(got.unix_us) == log_at(time.end))
                && left_alone(holder)
        });
        let kept = match (&fetch.answer, whole(record, fetch.slot, &fetch.id)) {
            (Ok(got), whole) => Some(got) == whole.as_ref(),
            (Err(Some(name)), whole) if name == "not_found" => {
                whole.is_none() || !(scenario.fetches && recent && held && left_alone(node))
            }
            (Err(name), _) => {
                matches!(name.as_deref(), None | Some("catching_up" | "stopping"))
                    && !left_alone(node)
            }
        };
        let answer = fetch.answer.as_ref().map(|it| it.bytes);
        hold!(out, "fetch", kept, "node {number}, slot {slot} during {time:?}: {answer:?}");
    }
    if scenario.fetches {
        let (asked, got) = (node.fetches.len(), served(node).count());
        out.figures.push(format!("node {number} gave {got} of {asked} fetches"));
    }
}

pub(super) fn whole(record: &Record, slot: u64, id: &[u8]) -> Option<Fetched> {
    let sets = record.sent.slots.get(&slot)?.version(id);
    let (first, mut whole) = (sets.first()?, Fetched::default());
    for set in &sets {
        whole.batch_ends.extend(set.batch_ends.iter().map(|end| end + whole.bytes as u32));
        whole.digests.push(set.digest);
        whole.bytes += set.bytes;
    }
    whole.head = Some(Block {
        slot,
        id: id.into(),
        parent_slot: first.parent_slot,
        parent_id: first.chained_root.into(),
        bytes: whole.bytes as u64,
        alpenglow: None,
    });
    Some(whole)
}

fn served(node: &NodeRecord) -> impl Iterator<Item = &Fetch> {
    node.fetches.iter().filter(|fetch| fetch.answer.is_ok())
}

/// Each process stays within its limit, also one that served the most fetches at once.
pub(super) fn memory(number: usize, node: &NodeRecord, scenario: &Scenario, out: &mut Findings) {
    let open_at = |at_us| served(node).filter(|it| it.time.contains(&at_us)).count();
    let crowded = served(node).map(|it| it.time.start).filter(|&at_us| open_at(at_us) >= AT_ONCE);
    let crowded: Vec<_> = crowded.map(|at_us| node.run_at(at_us)).collect();
    for (count, run) in node.runs.iter().enumerate() {
        let Some(kib) = run.peak_rss_kib else { continue };
        let promise = if crowded.contains(&count) { "fetch-memory" } else { "memory-limit" };
        let over = kib > scenario.memory_limit_mib << 10;
        out.note(promise, over.then(|| format!("node {number}, run {count} reached {kib} KiB")));
    }
    let peak_kib = node.runs.iter().filter_map(|run| run.peak_rss_kib).max();
    out.figures.extend(peak_kib.map(|kib| format!("node {number} peaked at {} MiB", kib >> 10)));
}

pub(super) fn answers(node: &NodeRecord, scenario: &Scenario, out: &mut Findings) {
    for Answer { question, details, got } in &node.answers {
        let (promise, due) = match *question {
            Question::IntactCursor => ("cursors", "ok"),
            Question::AlteredCursor => ("cursors", "bad_cursor"),
            Question::OtherChainsCursor => ("cursors", "other_chain"),
            Question::Subscription(others) if others < MOST_SUBSCRIPTIONS => ("busy", "ok"),
            Question::Subscription(_) => ("busy", "busy"),
            Question::BadRequest => ("invalid", "invalid"),
            Question::WellFormed | Question::LaxSignature => ("outcomes", "bad_signature"),
            Question::Malformed => ("outcomes", "malformed"),
            Question::OtherChainsPacket => ("outcomes", "wrong_chain_version"),
            Question::FromTip(ahead) if ahead > WINDOW_AHEAD as i64 => ("window", "too_new"),
            Question::FromTip(ahead) if -ahead > scenario.window_behind as i64 => {
                ("window", "too_old")
            }
            Question::FromTip(_) => ("window", "bad_signature"),
        };
        out.note(
            promise,
            (got != due).then(|| format!("{question:?} {details}: {got}, not {due}")),
        );
    }
}
