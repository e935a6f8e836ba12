//! How much room a log has, and what that is good for.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use keelway_ledger::LOG_FOLDER;
use keelway_log::is_log_file;
use keelway_node::Settings;
use keelway_stream::archive::{SUMMARY_FOLDER, summary_limit_bytes};

use super::units;

const FULL_BLOCK_BYTES: f64 = 40e6;
/// Full blocks take 4 to 9% more in the log than their own bytes.
const LOG_BYTES_PER_BLOCK_BYTE: f64 = 1.1;

/// The blocks' bytes that full load puts into the log, without the log's overhead.
pub fn full_load_bytes_per_s(settings: &Settings) -> f64 {
    FULL_BLOCK_BYTES / settings.slot_timing().busiest().full_block_time().as_secs_f64()
}

/// The free room on the disk of a data folder's log, and what the log has already taken there.
pub fn room_bytes(data_dir: &Path) -> io::Result<u64> {
    let place = log_place(data_dir);
    let (disk, device) = (rustix::fs::statvfs(&place)?, place.metadata()?.dev());
    let folders = [LOG_FOLDER, SUMMARY_FOLDER].map(|name| data_dir.join(name));
    let on_disk = folders.iter().filter(|it| it.metadata().is_ok_and(|it| it.dev() == device));
    Ok(disk.f_bavail * disk.f_frsize + on_disk.map(|folder| log_bytes(folder)).sum::<u64>())
}

/// The log's folder, which may be a link or a mount, or else the folder in which it will be made.
pub fn log_place(data_dir: &Path) -> PathBuf {
    nearest_existing(&data_dir.join(LOG_FOLDER)).into()
}

/// Such as `covers an outage of 77 s at full load`. A node fills at most half of its log from peers.
pub fn describe_cover(settings: &Settings) -> String {
    let log_limit_bytes = settings.log_limit.0;
    let half = log_limit_bytes.saturating_sub(summary_limit_bytes(log_limit_bytes)) / 2;
    let logged_per_s = full_load_bytes_per_s(settings) * LOG_BYTES_PER_BLOCK_BYTE;
    let outage = units::span(Duration::from_secs_f64(half as f64 / logged_per_s));
    format!("covers an outage of {outage} at full load")
}

/// A link to nowhere counts, since no folder can be made in its place.
fn nearest_existing(path: &Path) -> &Path {
    path.ancestors().find(|folder| folder.symlink_metadata().is_ok()).unwrap_or(Path::new("."))
}

fn log_bytes(folder: &Path) -> u64 {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let own = entries.filter(|entry| entry.file_name().to_str().is_some_and(is_log_file));
    own.flat_map(|entry| entry.metadata()).map(|file| file.blocks() * 512).sum()
}
