//! How much room a log has, and what that is good for.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use keelway_ledger::LOG_FOLDER;
use keelway_stream::archive::{SUMMARY_FOLDER, summary_limit_bytes};

use super::units;

/// What 40 MB blocks put into the log.
pub const FULL_LOAD_BYTES_PER_S: f64 = 100e6;

/// The free room under a data folder, which need not exist yet, and what its log has already taken.
pub fn room_bytes(data_dir: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(nearest_existing(data_dir))?;
    let taken = [LOG_FOLDER, SUMMARY_FOLDER].map(|name| bytes_under(&data_dir.join(name)));
    Ok(disk.f_bavail * disk.f_frsize + taken.iter().sum::<u64>())
}

/// Such as `covers an outage of 85 s at full load`. A node fills at most half of its log from peers.
pub fn describe_cover(log_limit_bytes: u64) -> String {
    let half = log_limit_bytes.saturating_sub(summary_limit_bytes(log_limit_bytes)) / 2;
    let outage = units::span(Duration::from_secs_f64(half as f64 / FULL_LOAD_BYTES_PER_S));
    format!("covers an outage of {outage} at full load")
}

/// A link to nowhere counts, since no folder can be made in its place.
pub fn nearest_existing(path: &Path) -> &Path {
    path.ancestors().find(|folder| folder.symlink_metadata().is_ok()).unwrap_or(Path::new("."))
}

fn bytes_under(folder: &Path) -> u64 {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(inner) if inner.is_dir() => bytes_under(&entry.path()),
        Ok(file) => file.blocks() * 512,
        Err(_) => 0,
    };
    entries.map(size).sum()
}
