//! A slot's report for programs. Hashes are hex, proofs base64, and ends exclusive.

use base64::prelude::{BASE64_STANDARD, Engine};
use keelway_stream::archive::{ConflictSummary, Ending, Remembered, SlotSummary};
use serde_json::{Value, json};

use super::{Finding, Report};

pub fn report(report: &Report) -> Value {
    let mut object = match &report.finding {
        Finding::Remembered(Remembered::Summary(summary)) => fields_of(summary),
        Finding::Remembered(Remembered::Gap(slots, conflicts)) => {
            let conflicts = Vec::from_iter(conflicts.iter().map(|it| conflict(report.slot, it)));
            json!({"verdict": "gap", "gap": slots, "conflicts": conflicts})
        }
        Finding::Forgotten => json!({"verdict": "forgotten"}),
        Finding::Unseen => json!({"verdict": "unseen"}),
    };
    object["slot"] = report.slot.into();
    object["child_slot"] = json!(report.child);
    object["skipped_by_slot"] = json!(report.passed_over_by.map(|(child, _)| child));
    object["torn"] = json!(report.torn);
    if report.is_block_torn {
        (object["verdict"], object["reason"]) = ("abandoned".into(), "lost".into());
    }
    object["leader"] = json!(report.leader);
    object
}

/// In the form that `keelway proof verify` reads.
pub fn conflict(slot: u64, conflict: &ConflictSummary) -> Value {
    let proof: Vec<_> =
        conflict.proof.iter().map(|fragment| BASE64_STANDARD.encode(fragment)).collect();
    let ConflictSummary { kind, set, unix_us, .. } = conflict;
    json!({"event": "conflict", "slot": slot, "kind": kind.name(), "set": set, "unix_us": unix_us, "proof": proof})
}

fn fields_of(summary: &SlotSummary) -> Value {
    let (verdict, id, reason) = match summary.ending {
        None => ("open", None, None),
        Some((Ending::Complete { id }, _)) => ("block", Some(hex::encode(id)), None),
        Some((Ending::Abandoned(reason), _)) => ("abandoned", None, Some(reason.to_string())),
    };
    let drops = summary.drops.iter().map(|drop| json!({"set": drop.set, "reason": drop.reason.to_string(), "held": drop.held, "k": drop.k}));
    json!({
        "verdict": verdict,
        "late": summary.is_late(),
        "id": id,
        "reason": reason,
        "parent_slot": summary.parent_slot,
        "first_set_unix_us": summary.received_unix_us.map(|(first, _)| first),
        "last_set_unix_us": summary.received_unix_us.map(|(_, last)| last),
        "ended_unix_us": summary.ending.map(|(_, at)| at),
        "sets": summary.sets,
        "bytes": summary.bytes,
        "repaired_sets": summary.repaired_sets,
        "repaired_fragments": summary.repaired_fragments,
        "delivered_end": summary.delivered_end,
        "missing": summary.missing,
        "missing_count": summary.missing_count,
        "missing_from": (!summary.has_end_marker).then_some(summary.logged_end),
        "drops": Vec::from_iter(drops),
        "drop_count": summary.drop_count,
        "conflicts": Vec::from_iter(summary.conflicts.iter().map(|one| conflict(summary.slot, one))),
        "restarts": summary.restarts,
        "overload_packets": summary.overload_packets,
        "partial": summary.is_partial,
    })
}
