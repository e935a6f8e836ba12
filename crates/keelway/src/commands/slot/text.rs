//! A slot's report for people: the verdict first, then a line for each fact that there is.

use std::time::{Duration, UNIX_EPOCH};

use keelway_stream::archive::{ConflictSummary, Ending, Remembered, SlotSummary};
use keelway_types::{AbandonReason, MAX_SETS_PER_SLOT};

use super::{Finding, Report};
use crate::commands::units;

/// The last moment that RFC 3339 can write.
const LATEST_UNIX_US: u64 = 253_402_300_799_000_000;

pub fn report(report: &Report) -> String {
    let leader = report
        .leader
        .map_or("not known: give a --schedule that covers it".into(), |leader| leader.to_string());
    let mut rows = vec![("leader", leader)];
    rows.extend(report.start_unix_us.map(|start| ("slot began", moment(start))));
    if let Some(summary) = report.summary() {
        rows.extend(timings(summary, report.start_unix_us));
        rows.extend(contents(summary));
        rows.extend(troubles(summary));
    } else {
        rows.extend(report.conflicts().iter().map(conflict));
    }
    let torn = |it: &std::ops::Range<u32>| format!("indices {it:?} were being written at a crash");
    rows.extend(report.torn.iter().map(|indices| ("torn", torn(indices))));
    rows.extend(
        report.child.map(|child| ("child", format!("slot {child} names it as its parent"))),
    );
    let rows: String = rows.iter().map(|(name, value)| format!("\n  {name:<11} {value}")).collect();
    format!("Slot {} {}{rows}", report.slot, verdict(report))
}

fn verdict(report: &Report) -> String {
    match &report.finding {
        _ if report.is_block_torn => {
            "is lost: a crash tore a set of its block, and that set has not come back.".into()
        }
        Finding::Unseen if report.child.is_some() => {
            "is missing: a later slot builds on it, but none of its sets is logged here.".into()
        }
        Finding::Unseen if let Some((child, parent)) = report.passed_over_by => format!(
            "has no record here, and was skipped on the chain of slot {child}, whose parent is slot {parent}."
        ),
        Finding::Unseen => {
            "has no record here. Its leader skipped it, this node missed it or was not \
            running, or none of its sets has been completed or dropped yet."
                .into()
        }
        Finding::Forgotten => {
            "was seen here, but its records and its summary are no longer kept.".into()
        }
        Finding::Remembered(Remembered::Gap(slots, _)) => format!(
            "has no block: slots {} to {} ended in a gap, and no block of it has come since.",
            slots.start,
            slots.end - 1
        ),
        Finding::Remembered(Remembered::Summary(summary)) => match summary.ending {
            None => "is still open. Sets that a running node is still collecting count as missing."
                .into(),
            Some(_) if summary.is_late() => {
                "came late: it had already ended when its block was logged.".into()
            }
            Some((Ending::Complete { .. }, _)) => "completed.".into(),
            Some((Ending::Abandoned(AbandonReason::Conflict), _)) => {
                "was abandoned: its leader signed fragments that conflict.".into()
            }
            Some((Ending::Abandoned(AbandonReason::Expired), _)) => {
                "was abandoned: it left the window, or the log, before all its sets had come."
                    .into()
            }
            Some((Ending::Abandoned(AbandonReason::Diverged), _)) => {
                "was abandoned: the schedule was changed, and another key had signed its sets."
                    .into()
            }
            Some((Ending::Abandoned(AbandonReason::TooManySets), _)) => {
                format!("was abandoned: it has more than {MAX_SETS_PER_SLOT} sets.")
            }
        },
    }
}

type Rows = Vec<(&'static str, String)>;

fn moment(unix_us: u64) -> String {
    humantime::format_rfc3339_millis(
        UNIX_EPOCH + Duration::from_micros(unix_us.min(LATEST_UNIX_US)),
    )
    .to_string()
}

fn timings(summary: &SlotSummary, start_unix_us: Option<u64>) -> Rows {
    let moments = [
        ("first set", summary.received_unix_us.map(|(first, _)| first)),
        ("last set", summary.received_unix_us.map(|(_, last)| last)),
        ("ended", summary.ending.map(|(_, at)| at)),
    ];
    let origin = start_unix_us.or(moments[0].1);
    let describe = |at: u64| match origin.filter(|&origin| origin != at) {
        Some(origin) => {
            let sign = if at < origin { '-' } else { '+' };
            format!(
                "{} ({sign}{})",
                moment(at),
                units::span(Duration::from_micros(at.abs_diff(origin)))
            )
        }
        None => moment(at),
    };
    moments.into_iter().filter_map(|(name, at)| Some((name, describe(at?)))).collect()
}

fn contents(summary: &SlotSummary) -> Rows {
    let mut rows = Rows::new();
    if let Some((Ending::Complete { id }, _)) = summary.ending {
        rows.push(("id", hex::encode(id)));
    }
    rows.extend(summary.parent_slot.map(|parent| ("parent", format!("slot {parent}"))));
    rows.push(("logged", format!("{} sets, {}", summary.sets, units::bytes(summary.bytes))));
    rows.push(("delivered", format!("indices 0..{}", summary.delivered_end)));
    let mut missing: Vec<_> = summary.missing.iter().map(|range| format!("{range:?}")).collect();
    missing.extend(unlisted(summary.missing_count, summary.missing.len()));
    if !summary.has_end_marker {
        missing.push(format!(
            "{} to the end (no set with the end marker is logged)",
            summary.logged_end
        ));
    }
    if !missing.is_empty() {
        rows.push(("missing", format!("indices {}", missing.join(", "))));
    }
    rows.push((
        "repaired",
        match summary.repaired_fragments {
            0 => "nothing".into(),
            count => format!("{count} fragments, in {} sets", summary.repaired_sets),
        },
    ));
    rows
}

fn conflict(conflict: &ConflictSummary) -> (&'static str, String) {
    let (kind, set, at) = (conflict.kind, conflict.set, moment(conflict.unix_us));
    let proof = if conflict.proof.is_empty() {
        "its proof is no longer kept".into()
    } else {
        format!("`--proof {kind}` prints its proof")
    };
    ("conflict", format!("{kind} at set {set}, {at}; {proof}"))
}

fn troubles(summary: &SlotSummary) -> Rows {
    let mut rows = Rows::new();
    for drop in &summary.drops {
        let needed = drop.k.map_or("k".into(), |k| k.to_string());
        rows.push((
            "dropped",
            format!(
                "set {} ({}): had {} of the {needed} fragments needed",
                drop.set, drop.reason, drop.held
            ),
        ));
    }
    rows.extend(unlisted(summary.drop_count, summary.drops.len()).map(|more| ("dropped", more)));
    rows.extend(summary.conflicts.iter().map(conflict));
    if summary.restarts > 0 {
        rows.push((
            "restarts",
            format!("{} while it was open, losing its incomplete sets", summary.restarts),
        ));
    }
    if summary.overload_packets > 0 {
        rows.push((
            "overload",
            format!("the node lost {} packets while it was open", summary.overload_packets),
        ));
    }
    if summary.is_partial {
        rows.push((
            "note",
            "its first records were trimmed, so the counts are low and some holes may not be real"
                .into(),
        ));
    }
    rows
}

fn unlisted(count: u32, listed: usize) -> Option<String> {
    (count as usize > listed).then(|| format!("and {} more", count as usize - listed))
}
