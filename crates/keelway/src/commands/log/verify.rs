//! `keelway log verify`: reads a whole data folder, and names what is wrong in it.

use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use keelway_ledger::{LOG_FOLDER, Ledger};
use keelway_log::{LogError, LogReader, RealDisk};
use keelway_stream::archive::{Audit, SUMMARY_FOLDER, audit_checksums, audit_segment};

use super::folder::Folder;
use crate::commands::findings::EPOCH_FIX;
use crate::commands::{units, verdict};

/// Each holds a segment of up to 32 MiB.
const MOST_THREADS: usize = 8;
const MOST_FAULTS_SHOWN: usize = 100;
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

pub fn run(folder: &Folder) -> anyhow::Result<ExitCode> {
    let schedule = folder.schedule_of_log()?;
    let opened = folder.read(LOG_FOLDER);
    let refusal = opened.as_ref().ok().and_then(|reader| Ledger::check(reader).err());
    let mut log = audit(opened, |reader, segment| audit_segment(reader, segment, &schedule))?;
    log.faults.extend(refusal.map(|it| it.to_string()));
    let is_log_sound = log.faults.is_empty();
    match folder.read(SUMMARY_FOLDER) {
        Err(LogError::NoLog { .. }) => {}
        opened => log.faults.extend(audit(opened, audit_checksums)?.faults),
    }

    let mut out = io::stdout().lock();
    log.faults.sort();
    log.faults.dedup();
    for fault in log.faults.iter().take(MOST_FAULTS_SHOWN) {
        writeln!(out, "{fault}")?;
    }
    log.torn.iter().take(MOST_FAULTS_SHOWN).try_for_each(|torn| writeln!(out, "{torn}"))?;
    if !log.torn.is_empty() {
        writeln!(out, "Torn sets: {}. The node gets them again from its peers.", log.torn.len())?;
    }
    let Audit { records, blob_bytes, sets, proofs, unscheduled, by_other_keys, ref faults, .. } =
        log;
    let bytes = units::bytes(blob_bytes);
    writeln!(
        out,
        "Read {records} records, {bytes}. Signatures are good on {sets} sets and {proofs} proofs."
    )?;
    if unscheduled > 0 {
        writeln!(
            out,
            "{unscheduled} more have only had their checksums checked: give their leaders with --schedule."
        )?;
    }
    if let Some((first, last)) = log.slots_of_other_keys.first().zip(log.slots_of_other_keys.last())
    {
        writeln!(
            out,
            "{by_other_keys} more, in slots {first} to {last}, are not signed by their scheduled leaders. A node with this schedule does not use them."
        )?;
    }
    // A corrected leader leaves some such sets. If there are no others, the schedule is more likely wrong.
    let fits_schedule = by_other_keys == 0 || sets > 0;
    let takeover = keelway_node::takeover_fault(&RealDisk::open_read_only(&folder.data_dir)?);
    let epochs = folder.epochs().faults().map(|fault| format!("{fault}; {EPOCH_FIX}"));
    let other_faults = Vec::from_iter(takeover.map(|it| it.to_string()).into_iter().chain(epochs));
    other_faults.iter().try_for_each(|fault| writeln!(out, "{fault}"))?;
    match faults.len() {
        0 if !other_faults.is_empty() => writeln!(out, "The log itself is sound.")?,
        0 if !fits_schedule => writeln!(
            out,
            "No damage found, but no set fits the schedule. Check that it is the right one."
        )?,
        0 => writeln!(out, "No damage found.")?,
        count if is_log_sound => writeln!(
            out,
            "Faults found: {count}, all in the slot summaries. Stop the node and delete {SUMMARY_FOLDER}/; the log itself is sound."
        )?,
        count => writeln!(
            out,
            "Faults found: {count}. To start again with an empty log, run `keelway log reset`."
        )?,
    }
    Ok(verdict(faults.is_empty() && other_faults.is_empty() && fits_schedule))
}

/// Checks all segments, several at a time.
fn audit(
    opened: Result<LogReader, LogError>,
    check: impl Fn(&LogReader, u64) -> Audit + Sync,
) -> anyhow::Result<Audit> {
    let reader = match opened {
        Err(damage @ LogError::Damaged { .. }) => {
            return Ok(Audit { faults: vec![damage.to_string()], ..Audit::default() });
        }
        opened => opened?,
    };
    let segments = reader.segments();
    let next = AtomicU64::new(segments.start);
    let take =
        || Some(next.fetch_add(1, Ordering::Relaxed)).filter(|segment| segments.contains(segment));
    let (mut total, mut last_shown) = (Audit::default(), Instant::now());
    std::thread::scope(|scope| {
        let (sender, results) = mpsc::channel();
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS) {
            let (sender, reader, check) = (sender.clone(), &reader, &check);
            scope.spawn(move || {
                std::iter::from_fn(take).try_for_each(|segment| sender.send(check(reader, segment)))
            });
        }
        drop(sender);
        for (done, audit) in (1..).zip(results) {
            total += audit;
            if last_shown.elapsed() > PROGRESS_EVERY {
                last_shown = Instant::now();
                _ = writeln!(
                    io::stderr(),
                    "keelway: {done} of {} segments",
                    segments.end - segments.start
                );
            }
        }
    });
    Ok(total)
}
