//! One schedule from many files.
//!
//! An epoch's file takes over 0.1 s to read, and History needs many. So a start reads only those
//! nearest to the tip, and a thread reads the rest. A reload reads only those that have changed.

mod running;

use std::collections::HashMap;
use std::ffi::OsString;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use keelway_fragment::{Schedule, ScheduleError};
use keelway_sequencer::WindowTracker;
use keelway_types::SlotTiming;

use crate::Settings;
use crate::clock::Clock;
use crate::settings::TipSource;

/// A start reads this epoch and the last, and further files while all together are within this size.
const FILES_AT_START: usize = 2;
const BYTES_AT_START: u64 = 64 << 20;
/// The coarsest step of file systems' times. A file younger than this can change and keep its time.
const TIME_STEP: Duration = Duration::from_secs(2);
/// The host's corrections of the files outlast its further additions for seven hours of default slots.
const SLOTS_KEPT: u64 = 65_536;
/// A host can't take epochs back, so its oldest go once they take this much: about 30 of them.
const MOST_HOST_BYTES: usize = 8 << 20;

/// Reads these files, and the `*.json` files in these folders, as one schedule.
///
/// It fails if any of them is bad, if a folder has none, or if two disagree about a slot.
pub fn load_schedule(paths: &[PathBuf]) -> Result<Schedule, ScheduleError> {
    Ok(ScheduleFiles::default().read_again(paths)?.from_files)
}

/// The host's schedule, with the files that a start needs.
pub(crate) fn start(
    hosts: Option<Schedule>,
    settings: &Settings,
    timing: SlotTiming,
) -> Result<(Schedule, ScheduleFiles), ScheduleError> {
    let now = Clock::start().now();
    let last_slot = match settings.tip {
        TipSource::Clock if settings.has_clock() => {
            let tracker = WindowTracker::new(settings.window(), settings.clock_tip(), now);
            tracker.with_timing(timing).window(now).last
        }
        // The host or RPC has not spoken yet. A chain publishes no more than the next epoch's schedule.
        _ => u64::MAX,
    };
    ScheduleFiles::start(hosts.unwrap_or_default(), &settings.schedule, last_slot)
}

/// What a node has read of its schedule files, and what it has yet to read.
#[derive(Default)]
pub(crate) struct ScheduleFiles {
    /// These share their memory with the node's schedule.
    read: HashMap<Version, Schedule>,
    unread: Vec<Unread>,
    /// All that the files have given, and all that the host has.
    from_files: Schedule,
    from_host: Schedule,
}

/// Names a file's schedule. The time is that of its last change, which no program can set.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Version {
    /// It gives the epoch of an RPC reply, and links can give one file several.
    name: OsString,
    device_and_inode: (u64, u64),
    bytes: u64,
    changed: SystemTime,
}

struct Unread {
    path: PathBuf,
    bytes: u64,
    first_slot: Option<u64>,
}

impl Version {
    /// `None` if the content could be another under the same version.
    fn of(path: &Path) -> Option<Self> {
        let (name, file) = (path.file_name()?.into(), path.metadata().ok()?);
        let changed = Duration::new(file.ctime().try_into().ok()?, file.ctime_nsec() as u32);
        let changed = SystemTime::UNIX_EPOCH + changed;
        let version =
            Self { name, device_and_inode: (file.dev(), file.ino()), bytes: file.len(), changed };
        (file.is_file() && changed.elapsed().ok()? > TIME_STEP).then_some(version)
    }
}

impl ScheduleFiles {
    /// Adds the files that a start needs to `schedule`, for a window that ends at `last_slot`.
    fn start(
        mut schedule: Schedule,
        paths: &[PathBuf],
        last_slot: u64,
    ) -> Result<(Schedule, Self), ScheduleError> {
        let mut files = Self { from_host: schedule.clone(), ..Self::default() };
        for path in files_at_all(paths)? {
            let file = path.metadata().map_err(|cause| blame(&path, cause))?;
            // A pipe can be read only once.
            let first_slot = file.is_file().then(|| Schedule::guess_first_slot(&path)).flatten();
            files.unread.push(Unread { path, bytes: file.len(), first_slot });
        }
        let (mut count, mut bytes) = (0, 0);
        while let Some(next) = files.take_nearest(last_slot) {
            (count, bytes) = (count + usize::from(next.first_slot.is_some()), bytes + next.bytes);
            if count > FILES_AT_START && bytes > BYTES_AT_START {
                files.unread.push(next);
                break;
            }
            schedule = files.add(&schedule, &next.path, &Self::default())?;
        }
        Ok((schedule, files))
    }

    /// Reads all the files. The result replaces `self` if the node takes them.
    pub fn read_again(&self, paths: &[PathBuf]) -> Result<Self, ScheduleError> {
        let mut files = Self { from_host: self.from_host.clone(), ..Self::default() };
        for path in files_at_all(paths)? {
            files.add(&files.from_files.clone(), &path, self)?;
        }
        Ok(files)
    }

    pub fn are_all_read(&self) -> bool {
        self.unread.is_empty()
    }

    /// Files of unknown place come first, as most are bad. Then come the slot's own epoch, the one
    /// before it, the one after it, and so on outwards.
    fn take_nearest(&mut self, slot: u64) -> Option<Unread> {
        let distance = |first: u64| match slot.checked_sub(first) {
            Some(behind) => behind,
            None => (first - slot).saturating_add(2 * Schedule::SLOTS_PER_EPOCH),
        };
        let places = self.unread.iter().enumerate();
        let (nearest, _) = places.min_by_key(|(_, file)| file.first_slot.map(distance))?;
        Some(self.unread.remove(nearest))
    }

    /// `schedule` with one more file, which is not read if `known` has it.
    fn add(
        &mut self,
        schedule: &Schedule,
        path: &Path,
        known: &Self,
    ) -> Result<Schedule, ScheduleError> {
        let version = Version::of(path);
        let more = match version.as_ref().and_then(|version| known.read.get(version)) {
            Some(more) => more.clone(),
            None => {
                // Share a loaded schedule that is equal. Otherwise copying the same files over the old
                // ones would double their memory in a reload.
                let more = Schedule::from_file(path)?;
                known.read.values().find(|known| **known == more).cloned().unwrap_or(more)
            }
        };
        let merged = schedule.merged(&more).map_err(|cause| blame(path, cause))?;
        self.from_files = self.from_files.corrected_by(&more);
        self.read.extend(version.map(|version| (version, more)));
        Ok(merged)
    }
}

fn files_at_all(paths: &[PathBuf]) -> Result<Vec<PathBuf>, ScheduleError> {
    let each = paths.iter().map(|path| files_at(path).map_err(|cause| blame(path, cause)));
    Ok(each.collect::<Result<Vec<_>, _>>()?.concat())
}

fn files_at(path: &Path) -> io::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.into()]);
    }
    let mut files = Vec::new();
    for entry in path.read_dir()? {
        let name = entry?.file_name();
        if Schedule::is_file_name(&name) {
            files.push(path.join(name));
        }
    }
    if files.is_empty() {
        return Err(io::Error::other("the folder holds no *.json file"));
    }
    files.sort();
    Ok(files)
}

fn blame(path: &Path, cause: impl ToString) -> ScheduleError {
    ScheduleError::File { path: path.into(), cause: cause.to_string() }
}
