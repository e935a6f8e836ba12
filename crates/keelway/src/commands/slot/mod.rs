//! `keelway slot N`: what became of one slot, from the data folder alone. A node may be running.

mod json;
mod text;

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Context;
use keelway_fragment::PublicKey;
use keelway_ledger::{Checkpoint, LOG_FOLDER, LedgerError};
use keelway_log::{LogError, LogReader};
use keelway_reassembly::ConflictKind;
use keelway_stream::archive::{Archive, Ending, Remembered, SlotSummary, recall};

use super::log::FolderArgs;
use super::units::SLOT_MS;

#[derive(clap::Args)]
pub struct Args {
    /// The slot's number
    slot: u64,
    #[command(flatten)]
    folder: FolderArgs,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// Print only this kind of conflict's line, for `keelway proof verify`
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
}

enum Finding {
    Remembered(Remembered),
    /// The node had it, and both its records and its summary are gone.
    Forgotten,
    Unseen,
}

impl Report {
    fn summary(&self) -> Option<&SlotSummary> {
        match &self.finding {
            Finding::Remembered(Remembered::Summary(summary)) => Some(summary),
            _ => None,
        }
    }
}

pub fn run(Args { slot, folder, json, proof }: Args) -> anyhow::Result<ExitCode> {
    let folder = folder.load()?;
    let scheduled = folder.schedule()?.leader(slot).copied();
    let log = folder.read(LOG_FOLDER)?;
    let stored = recall(&folder.data_dir, slot).unwrap_or_else(|error| {
        _ = writeln!(io::stderr(), "keelway: going by the log alone, since {error}");
        None
    });
    let stored_leader = match &stored {
        Some(Remembered::Summary(summary)) => summary.leader.map(PublicKey),
        _ => None,
    };
    let mut report = Report {
        slot,
        leader: stored_leader.or(scheduled),
        start_unix_us: folder
            .genesis_unix_ms
            .and_then(|genesis| slot.checked_mul(SLOT_MS)?.checked_add(genesis)?.checked_mul(1000)),
        finding: find(&log, slot, stored)?,
        child: None,
    };
    let ending = report.summary().and_then(|summary| summary.ending);
    let has_block = matches!(ending, Some((Ending::Complete { .. }, _)));
    if !has_block && !matches!(report.finding, Finding::Forgotten) {
        report.child = child_of(log, slot);
    }

    let output = if let Some(kind) = proof {
        let mut conflicts = report.summary().into_iter().flat_map(|summary| &summary.conflicts);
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
    let logged = logged.filter(|summary| !summary.is_partial || stored.is_none());
    if let Some(remembered) = logged.map(|summary| Remembered::Summary(summary.into())).or(stored) {
        return Ok(Finding::Remembered(remembered));
    }
    Ok(match log.segments().next_back() {
        Some(newest) if Checkpoint::read(log, newest)?.sequencer.has_begun(slot) => {
            Finding::Forgotten
        }
        _ => Finding::Unseen,
    })
}

/// It looks among the next slots that the log has. Damage there is for `log verify` to report.
fn child_of(log: LogReader, slot: u64) -> Option<u64> {
    let later = Archive::new(log).held_in(slot.checked_add(1)?..u64::MAX).ok()?.slots;
    later.into_iter().find(|(_, held)| held.parent_slot == Some(slot)).map(|(child, _)| child)
}
