//! `keelway log reset`: moves the log and the slot summaries into a folder beside them.
//!
//! An operator may have made `log/` or `slots/` a link or a mount, to put it on another disk. Such a
//! folder stays, so that the new log is on that disk too, and only its files are moved.

use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use keelway_ledger::LOG_FOLDER;
use keelway_log::{Disk, RealDisk, WriteError, is_log_file};
use keelway_stream::archive::SUMMARY_FOLDER;

use crate::commands::quoted;

const IDENTITY: &str = "identity";

pub fn run(data_dir: &Path) -> anyhow::Result<ExitCode> {
    let (log, mut is_empty, mut is_a_log) = (data_dir.join(LOG_FOLDER), true, false);
    // By names alone, since a log that is too damaged to open must go too.
    RealDisk::open_read_only(&log)?.list(&mut |name| {
        is_empty = false;
        is_a_log |= name == IDENTITY || name.ends_with(".segment");
    })?;
    ensure!(is_empty || is_a_log, "{} holds no Keelway log", log.display());
    let folder = RealDisk::open_unlocked(data_dir)?;
    let _lock = folder.subfolder(LOG_FOLDER).context("stop the node first")?;
    let places =
        set_aside(&folder).with_context(|| format!("data folder {}", data_dir.display()))?;
    let mut out = io::stdout().lock();
    let shown =
        Vec::from_iter(places.iter().map(|it| it.written(|path| path.display().to_string())));
    writeln!(
        out,
        "The old log is now in {}, and the node's next start makes a new one.",
        shown.join(" and ")
    )?;
    let words = Vec::from_iter(places.iter().map(|it| it.written(quoted)));
    writeln!(out, "To get its room back: rm -r -- {}", words.join(" "))?;
    Ok(ExitCode::SUCCESS)
}

/// Where old files are now.
enum Place {
    Folder(PathBuf),
    /// Their paths start with this, since their disk had no room for a folder.
    Prefix(PathBuf),
}

impl Place {
    fn written(&self, write: impl Fn(&Path) -> String) -> String {
        match self {
            Self::Folder(path) => write(path),
            Self::Prefix(path) => write(path) + "*",
        }
    }
}

fn set_aside(folder: &RealDisk) -> anyhow::Result<Vec<Place>> {
    let exists = |name: &str| folder.size_of(name).is_ok();
    let path = |name: &str| folder.folder().join(name);
    let aside = free_name(folder);
    let made = make_unless_full(folder, &aside)?;
    let (summaries_to, log_to) = match made {
        Some(_) => (Some(format!("{aside}/{SUMMARY_FOLDER}")), format!("{aside}/{LOG_FOLDER}")),
        None if path(LOG_FOLDER).is_symlink() => (None, aside.clone()),
        // A rename needs no room, so the log's own folder becomes the new one.
        None => (Some(format!("{LOG_FOLDER}/{SUMMARY_FOLDER}")), aside.clone()),
    };
    let mut places = Vec::new();
    // The log goes last: while it is there, an interrupted reset can be run again.
    for (name, to) in [(SUMMARY_FOLDER, summaries_to), (LOG_FOLDER, Some(log_to))] {
        if !exists(name) || to.map_or(Ok(false), |to| move_whole(folder, name, &to))? {
            continue;
        }
        let place = move_files(&RealDisk::open_unlocked(path(name))?, &aside)?;
        if let (Some(made), Place::Folder(_)) = (&made, &place) {
            // The link only lets `slot` and `log verify` take the new folder for a data folder.
            _ = rustix::fs::symlinkat(format!("../{name}/{aside}"), made.handle(), name);
        }
        places.push(place);
    }
    made.iter().chain([folder]).try_for_each(RealDisk::sync_folder)?;
    Ok(exists(&aside).then(|| Place::Folder(path(&aside))).into_iter().chain(places).collect())
}

/// The first `old-N` that no earlier reset has used, in any of the ways above.
fn free_name(folder: &RealDisk) -> String {
    let mut used = Vec::new();
    for within in ["", LOG_FOLDER, SUMMARY_FOLDER] {
        let entries = folder.folder().join(within).read_dir().into_iter().flatten().flatten();
        let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
        used.extend(
            names.filter_map(|it| it.strip_prefix("old-")?.split('.').next()?.parse::<u64>().ok()),
        );
    }
    let number = (1..).find(|number| !used.contains(number)).expect("the numbers are endless");
    format!("old-{number}")
}

fn make_unless_full(folder: &RealDisk, name: &str) -> anyhow::Result<Option<RealDisk>> {
    match folder.subfolder(name) {
        Err(error) if error.is_full() => Ok(None),
        made => Ok(Some(made?)),
    }
}

/// Returns false for a link or a mount, and for a folder of an overlay's lower layer.
fn move_whole(folder: &RealDisk, name: &str, to: &str) -> io::Result<bool> {
    if folder.folder().join(name).is_symlink() {
        return Ok(false);
    }
    match folder.rename(name, to) {
        Err(error)
            if matches!(error.kind(), ErrorKind::ResourceBusy | ErrorKind::CrossesDevices) =>
        {
            Ok(false)
        }
        renamed => renamed.map(|()| true),
    }
}

/// Sets a log's files aside within their own folder.
fn move_files(folder: &RealDisk, aside: &str) -> anyhow::Result<Place> {
    let made = make_unless_full(folder, aside)?;
    let prefix = format!("{aside}{}", if made.is_some() { '/' } else { '.' });
    let mut names = Vec::new();
    folder.list(&mut |name| names.extend(is_log_file(name).then(|| name.to_owned())))?;
    // If the reset is interrupted, a node refuses the segments that are left without their identity.
    let (identity, rest): (Vec<_>, Vec<_>) = names.into_iter().partition(|name| name == IDENTITY);
    for names in [identity, rest] {
        names.iter().try_for_each(|name| folder.rename(name, &format!("{prefix}{name}")))?;
        made.iter().chain([folder]).try_for_each(RealDisk::sync_folder)?;
    }
    Ok(match made {
        Some(made) => Place::Folder(made.folder().into()),
        None => Place::Prefix(folder.folder().join(prefix)),
    })
}
