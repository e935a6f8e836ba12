//! `keelway slot N`: what became of one slot, from the data folder alone. A node may be running.

mod json;
mod text;

use std::io::{self, Write};
use std::ops::Range;
use std::process::ExitCode;

use anyhow::{Context, anyhow};
use keelway_fragment::PublicKey;
use keelway_ledger::{Checkpoint, LOG_FOLDER, LedgerError, torn_sets};
use keelway_log::{LogError, LogReader};
use keelway_stream::archive::{
    Archive, ConflictSummary, Ending, Remembered, SUMMARY_FOLDER, SlotSummary, recall,
};
use keelway_types::{ConflictKind, Seats};

use super::log::FolderArgs;

#[derive(clap::Args)]
pub struct Args {
    /// The slot's number
    slot: u64,
    #[command(flatten)]
    folder: FolderArgs,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// Print only the proof of the slot's conflict of this kind, for `keelway proof verify`
    #[arg(long, value_name = "KIND", conflicts_with = "json")]
    proof: Option<ConflictKind>,
}

/// All that is known of a slot.
struct Report {
    slot: u64,
    leader: Option<PublicKey>,
    /// When the slot began, if the genesis time is known.
    start_unix_us: Option<u64>,
    finding: Finding,
    /// A logged block that names this slot as its parent, if the slot has no block.
    child: Option<u64>,
    /// The slots of the next logged block of its seat and of that one's parent, if that link passes over this slot.
    passed_over_by: Option<(u64, u64)>,
    /// The data indices of its torn sets.
    torn: Vec<Range<u32>>,
    /// Whether its block has one of those.
    is_block_torn: bool,
}

enum Finding {
    Remembered(Remembered),
    /// The node had it, and both its records and its summary are gone.
    Forgotten,
    Unseen,
}

impl Report {
    fn conflicts(&self) -> &[ConflictSummary] {
        match &self.finding {
            Finding::Remembered(known) => known.conflicts(),
            _ => &[],
        }
    }

    fn summary(&self) -> Option<&SlotSummary> {
        match &self.finding {
            Finding::Remembered(Remembered::Summary(summary)) => Some(summary),
            _ => None,
        }
    }
}

pub fn run(Args { slot, folder, json, proof }: Args) -> anyhow::Result<ExitCode> {
    let folder = folder.load()?;
    let scheduled = folder.schedule(slot)?.leader(slot).copied();
    let log = folder.read(LOG_FOLDER)?;
    let summaries = folder.read(SUMMARY_FOLDER);
    let stored = match summaries.is_ok_and(|it| it.chain_version() != log.chain_version()) {
        true => Err(anyhow!("the summaries in {SUMMARY_FOLDER}/ are of another chain")),
        false => recall(&folder.data_dir, slot).map_err(Into::into),
    };
    let stored = stored.unwrap_or_else(|error| {
        super::warn(format_args!("going by the log alone, since {error}"));
        None
    });
    let stored_leader = match &stored {
        Some(Remembered::Summary(summary)) => summary.leader.map(PublicKey),
        _ => None,
    };
    let torn = torn_sets(&log).map(|(_, set)| set).filter(|set| set.key.slot == slot);
    let mut report = Report {
        slot,
        leader: stored_leader.or(scheduled),
        start_unix_us: folder.start_unix_us(slot),
        finding: find(&log, slot, stored)?,
        child: None,
        passed_over_by: None,
        torn: torn.map(|set| set.key.index..set.end()).collect(),
        is_block_torn: Archive::new(log.clone()).torn_block(slot).is_some(),
    };
    let ending = report.summary().and_then(|summary| summary.ending);
    let has_block = matches!(ending, Some((Ending::Complete { .. }, _)));
    if !has_block && !matches!(report.finding, Finding::Forgotten) {
        let links = links_after(log.clone(), slot).unwrap_or_default();
        report.child = links.iter().find(|link| link.1 == slot).map(|link| link.0);
        report.passed_over_by =
            link_over(log, slot, &links, folder.seats(slot)).filter(|_| report.child.is_none());
    }

    let output = if let Some(kind) = proof {
        let mut conflicts = report.conflicts().iter();
        let conflict =
            conflicts.find(|conflict| conflict.kind == kind && !conflict.proof.is_empty());
        let conflict =
            conflict.with_context(|| format!("no proof of {kind} is kept for slot {slot}"))?;
        json::conflict(slot, conflict).to_string()
    } else if json {
        json::report(&report).to_string()
    } else {
        text::report(&report)
    };
    writeln!(io::stdout(), "{output}")?;
    Ok(ExitCode::SUCCESS)
}

/// The log has the latest state and every proof, so it wins while it holds the whole slot.
fn find(log: &LogReader, slot: u64, stored: Option<Remembered>) -> Result<Finding, LedgerError> {
    let logged = loop {
        match SlotSummary::from_log(log, slot) {
            Err(LedgerError::Log(LogError::Trimmed { .. })) => {}
            outcome => break outcome?,
        }
    };
    let newest = log.segments().next_back().map(|segment| Checkpoint::read(log, segment));
    let newest = newest.transpose()?.map(|checkpoint| checkpoint.sequencer).unwrap_or_default();
    let gap = newest.missed.gaps.runs().find(|run| run.contains(&slot));
    let gap = gap.map(|run| Remembered::Gap(*run.start()..run.end().saturating_add(1), Vec::new()));
    let has_ended =
        |known: &Remembered| !matches!(known, Remembered::Summary(it) if it.ending.is_none());
    let was_seen = logged.is_some() || stored.is_some() || newest.has_begun(slot);
    let is_whole = logged.as_ref().is_some_and(|summary| !summary.is_partial);
    // The checkpoint's gaps keep a slot whose block came late, so they count only beside its records.
    let gap = gap.filter(|_| is_whole || !was_seen);
    let logged = logged.map(|summary| Remembered::Summary(summary.into()));
    let sources = if is_whole { [&logged, &stored, &gap] } else { [&stored, &logged, &gap] };
    let mut ended = sources.into_iter().flatten().find(|known| has_ended(known)).cloned();
    // The records of a gap's slot have no ending of their own.
    if let (Some(gap @ Remembered::Gap(..)), Some(logged)) = (&mut ended, &logged) {
        gap.add_conflicts(logged.conflicts().iter().cloned());
    }
    // A slot whose first records are trimmed is closed, whether or not its ending is still known.
    Ok(match ended.or(logged.filter(|_| is_whole)) {
        Some(known) => Finding::Remembered(known),
        None if was_seen => Finding::Forgotten,
        None => Finding::Unseen,
    })
}

/// The next link of the slot's seat, if it passes over the slot. A link with a logged block beside it may be
/// a fork's, or that of a seat which the folder does not know of, so it shows nothing.
fn link_over(log: LogReader, slot: u64, links: &[(u64, u64)], seats: Seats) -> Option<(u64, u64)> {
    let is_of_seat = |other: u64| seats.of(other) == seats.of(slot);
    let mut own = links.iter().copied().filter(|link| is_of_seat(link.0));
    let (child, parent) = own.next().filter(|link| link.1 < slot)?;
    let below = Archive::new(log).held_in(parent + 1..slot).ok()?.slots;
    let has_block_beside = own.next().is_some_and(|next| next.1 < child)
        || below.iter().any(|(&other, held)| is_of_seat(other) && held.block_id().is_some());
    (!has_block_beside).then_some((child, parent))
}

/// The next slots that the log has, each with its parent's. Damage there is for `log verify` to report.
fn links_after(log: LogReader, slot: u64) -> Option<Vec<(u64, u64)>> {
    let later = Archive::new(log).held_in(slot.checked_add(1)?..u64::MAX).ok()?.slots;
    Some(later.into_iter().filter_map(|(child, held)| Some((child, held.parent_slot?))).collect())
}
