//! `keelway log reset`: moves the log and the slot summaries into a folder beside them.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use keelway_ledger::LOG_FOLDER;
use keelway_log::RealDisk;
use keelway_stream::archive::SUMMARY_FOLDER;

use crate::commands::quoted;

pub fn run(data_dir: &Path) -> anyhow::Result<ExitCode> {
    let log = data_dir.join(LOG_FOLDER);
    RealDisk::open_read_only(&log)?;
    let _lock = RealDisk::open(&log).context("stop the node first")?;
    let aside =
        set_aside(data_dir).with_context(|| format!("data folder {}", data_dir.display()))?;
    let mut out = io::stdout().lock();
    writeln!(
        out,
        "The old log is now in {}, and the node's next start makes a new one.",
        aside.display()
    )?;
    writeln!(out, "To get its room back: rm -r -- {}", quoted(&aside))?;
    Ok(ExitCode::SUCCESS)
}

fn set_aside(data_dir: &Path) -> io::Result<PathBuf> {
    let mut names = (1_u64..).map(|number| data_dir.join(format!("old-{number}")));
    let aside =
        names.find(|name| name.symlink_metadata().is_err()).expect("the numbers are endless");
    fs::create_dir(&aside)?;
    // The log goes last: while it is there, an interrupted reset can be run again.
    for name in [SUMMARY_FOLDER, LOG_FOLDER] {
        if data_dir.join(name).exists() {
            fs::rename(data_dir.join(name), aside.join(name))?;
        }
    }
    fs::File::open(&aside)?.sync_all()?;
    fs::File::open(data_dir)?.sync_all()?;
    Ok(aside)
}
