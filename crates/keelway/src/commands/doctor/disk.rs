//! Checks of the disk under the log, which need not exist yet.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_ledger::{LOG_FOLDER, Ledger, LedgerError};
use keelway_log::{LogError, LogReader, RealDisk};
use keelway_node::Settings;
use rustix::fs::statfs;

use crate::commands::findings::Finding;
use crate::commands::log_room::{describe_cover, full_load_bytes_per_s, log_place, room_bytes};
use crate::commands::{quoted, units};

/// A commit of 5 ms at full load.
const PROBE_WRITE_BYTES: usize = 500_000;
const PROBE_WRITES: usize = 200;
/// The probe overwrites this many places in turn, as the log overwrites old files.
const PROBE_PLACES: usize = 16;
const PROBE_TIME_LIMIT: Duration = Duration::from_secs(3);
/// A set may wait for the sync in flight and then for its own, within a promise of 50 ms.
const MAX_SYNC_P99: Duration = Duration::from_millis(20);

pub fn room(settings: &Settings) -> Finding {
    let folder = log_place(&settings.data_dir);
    let room = match room_bytes(&settings.data_dir) {
        Ok(room) => room,
        Err(error) => return unusable("disk_room", &settings.data_dir, error),
    };
    let detail = format!("{} for a log of {}", units::bytes(room), settings.log_limit);
    if room >= settings.log_limit.0 {
        return Finding::ok("disk_room", format!("{detail}, which {}", describe_cover(settings)));
    }
    let more = units::bytes(settings.log_limit.0 - room);
    let mut fix = format!("free {more} on the disk of {}", folder.display());
    if let fitting_mib @ 1.. = (room / 10 * 9) >> 20 {
        fix += &format!(", or set log-limit = \"{fitting_mib}MiB\"");
    }
    Finding::warn("disk_room", format!("only {detail}"), fix)
}

/// Opens the log as a start does, but changes nothing.
pub fn log(settings: &Settings, chain_version: Option<u16>) -> Finding {
    let check = || {
        let disk = RealDisk::open_read_only(settings.data_dir.join(LOG_FOLDER))?;
        let log = LogReader::open(Arc::new(disk))?;
        chain_version.map_or(Ok(()), |version| log.check_chain(version))?;
        Ledger::check(&log)
    };
    match check() {
        Ok(()) => Finding::ok("log", "it opens; `keelway log verify` reads all of it"),
        Err(LedgerError::Log(LogError::NoLog { .. })) => Finding::ok("log", "there is none yet"),
        Err(error @ LedgerError::Log(LogError::WrongChain { .. })) => {
            Finding::fail("log", error, "correct chain-version, or run `keelway log reset`")
        }
        Err(error) => Finding::fail("log", error, "run `keelway log verify` as the node's user"),
    }
}

pub fn sync_latency(settings: &Settings) -> Finding {
    let data_dir = &settings.data_dir;
    let folder = &log_place(data_dir);
    if statfs(folder).is_ok_and(|disk| disk.f_type == libc::TMPFS_MAGIC) {
        let detail = format!("{} is in memory, so a reboot loses the log", folder.display());
        return Finding::warn("sync_latency", detail, "set data-dir to a folder on an SSD");
    }
    match time_syncs(folder) {
        Ok(times) => judge_syncs(times, full_load_bytes_per_s(settings)),
        Err(error) => unusable("sync_latency", data_dir, error),
    }
}

fn time_syncs(folder: &Path) -> io::Result<Vec<Duration>> {
    let file = tempfile::tempfile_in(folder)?;
    // Random, because some disks compress.
    let mut bytes = vec![0_u8; PROBE_WRITE_BYTES];
    rand::fill(&mut bytes[..]);
    let (started, mut times) = (Instant::now(), Vec::new());
    while times.len() < PROBE_WRITES && started.elapsed() < PROBE_TIME_LIMIT {
        let before = Instant::now();
        file.write_all_at(&bytes, (times.len() % PROBE_PLACES * PROBE_WRITE_BYTES) as u64)?;
        file.sync_data()?;
        times.push(before.elapsed());
    }
    Ok(times)
}

fn judge_syncs(mut times: Vec<Duration>, needed_bytes_per_s: f64) -> Finding {
    times.sort_unstable();
    let quantile = |percent: usize| times[(times.len() * percent).div_ceil(100) - 1];
    let seconds = times.iter().sum::<Duration>().as_secs_f64();
    let bytes_per_s = (times.len() * PROBE_WRITE_BYTES) as f64 / seconds;
    let (p50, p99) = (units::span(quantile(50)), units::span(quantile(99)));
    let detail = format!("p50 {p50}, p99 {p99}, {:.0} MB/s", bytes_per_s / 1e6);
    if quantile(99) <= MAX_SYNC_P99 && bytes_per_s >= needed_bytes_per_s {
        return Finding::ok("sync_latency", detail);
    }
    let needs = format!("{} ms and {:.0} MB/s", MAX_SYNC_P99.as_millis(), needed_bytes_per_s / 1e6);
    Finding::warn(
        "sync_latency",
        format!("{detail}; full load needs {needs}"),
        "set data-dir to a local NVMe disk with power-loss protection that nothing else writes to",
    )
}

fn unusable(name: &'static str, data_dir: &Path, error: io::Error) -> Finding {
    let log = data_dir.join(LOG_FOLDER);
    let folder = if log.symlink_metadata().is_ok() { &log } else { data_dir };
    let fix = match error.kind() {
        io::ErrorKind::PermissionDenied => {
            format!("run as the node's user, or sudo install -d -o \"$USER\" {}", quoted(folder))
        }
        io::ErrorKind::StorageFull => "free some room on its disk".into(),
        _ => "set data-dir to a folder that can be written".into(),
    };
    Finding::fail(name, format!("can't write in {}: {error}", folder.display()), fix)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::findings::Level;

    #[test]
    fn a_slow_tail_and_a_low_rate_each_warn() {
        let level = |usual_ms, slowest_ms| {
            let mut times = vec![Duration::from_millis(usual_ms); 197];
            times.extend([Duration::from_millis(slowest_ms); 3]);
            judge_syncs(times, 100e6).level
        };
        assert_eq!([level(1, 5), level(1, 30), level(8, 8)], [Level::Ok, Level::Warn, Level::Warn]);
    }
}
