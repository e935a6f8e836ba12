//! `keelway log reset`: moves the log and the slot summaries into a folder beside them.

use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use keelway_ledger::LOG_FOLDER;
use keelway_log::{Disk, RealDisk, WriteError};
use keelway_stream::archive::SUMMARY_FOLDER;

use crate::commands::quoted;

pub fn run(data_dir: &Path) -> anyhow::Result<ExitCode> {
    let (log, mut is_empty, mut is_a_log) = (data_dir.join(LOG_FOLDER), true, false);
    // By names alone, since a log that is too damaged to open must go too.
    RealDisk::open_read_only(&log)?.list(&mut |name| {
        is_empty = false;
        is_a_log |= name == "identity" || name.ends_with(".segment");
    })?;
    ensure!(is_empty || is_a_log, "{} holds no Keelway log", log.display());
    let folder = RealDisk::open_unlocked(data_dir)?;
    let _lock = folder.subfolder(LOG_FOLDER).context("stop the node first")?;
    let aside =
        set_aside(&folder).with_context(|| format!("data folder {}", data_dir.display()))?;
    let aside = data_dir.join(aside);
    let mut out = io::stdout().lock();
    writeln!(
        out,
        "The old log is now in {}, and the node's next start makes a new one.",
        aside.display()
    )?;
    writeln!(out, "To get its room back: rm -r -- {}", quoted(&aside))?;
    Ok(ExitCode::SUCCESS)
}

/// Returns the name of the folder that now holds the log.
fn set_aside(folder: &RealDisk) -> anyhow::Result<String> {
    let exists = |name: &str| folder.size_of(name).is_ok();
    let mut names = (1_u64..).map(|number| format!("old-{number}"));
    let aside = names.find(|name| !exists(name)).expect("the numbers are endless");
    let summaries = format!("{aside}/{SUMMARY_FOLDER}");
    match folder.subfolder(&aside) {
        // A rename needs no room, so the log's own folder becomes the new one.
        Err(error) if error.is_full() => {
            if exists(SUMMARY_FOLDER) {
                folder.rename(SUMMARY_FOLDER, &format!("{LOG_FOLDER}/{SUMMARY_FOLDER}"))?;
            }
            folder.rename(LOG_FOLDER, &aside)?;
        }
        made => {
            let made = made?;
            // The log goes last: while it is there, an interrupted reset can be run again.
            if exists(SUMMARY_FOLDER) {
                folder.rename(SUMMARY_FOLDER, &summaries)?;
            }
            folder.rename(LOG_FOLDER, &format!("{aside}/{LOG_FOLDER}"))?;
            made.sync_folder()?;
        }
    }
    folder.sync_folder()?;
    Ok(aside)
}
