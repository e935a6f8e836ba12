//! How the writers to a data folder get room on a disk that other programs use too.
//!
//! Only the log has room to give. It keeps a *margin* of the disk free by trimming, but never trims
//! below its *floor*, since another program may take each byte that it frees. At the floor it still
//! reuses its own files. All other writers use the margin, through [`Room::write`]. A write that is
//! refused tells the log what the free space can't, such as a quota.
//!
//! journal/full-disk.md has the alternatives.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::sealed_sizes::Sizes;
use crate::temporary::Temporaries;
use crate::{Disk, LogError, Options};

/// Three of the largest fetched blocks. On a small disk the margin is an eighth of it.
const MOST_MARGIN_BYTES: u64 = 256 << 20;
/// No program takes this much between two measurements.
const AMPLE_BYTES: u64 = 16 << 30;
/// The floor is this much below the log's peak, or half of the peak if that is more.
const MOST_BYTES_GIVEN_UP: u64 = 1 << 30;
/// More than trims ever take a log below its floor.
const SEGMENTS_BELOW_FLOOR: u64 = 4;
/// How long freed room may take to show as free, and how long a hidden limit is heeded.
/// Btrfs shows it after its next transaction, which is due every 30 s.
const SETTLING_TIME: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// An error that may mean a full disk.
pub trait WriteError {
    /// Whether the disk or a quota is full.
    fn is_full(&self) -> bool;
}

impl WriteError for io::Error {
    fn is_full(&self) -> bool {
        matches!(self.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
    }
}

impl WriteError for LogError {
    fn is_full(&self) -> bool {
        matches!(self, Self::Full { .. })
    }
}

/// The room on a log's disk, as last [measured](crate::Log::measure_room). Clones share it.
#[derive(Clone, Default)]
pub struct Room(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// Whether a write has found no room since the last measurement.
    was_refused: AtomicBool,
    /// See [`Disk::device`].
    device: OnceLock<u64>,
    shares: Mutex<Shares>,
    temporaries: Temporaries,
    sealed_sizes: Arc<Mutex<Sizes>>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Shares {
    /// The log trims down to this.
    pub allowed_bytes: u64,
    pub floor_bytes: u64,
    capacity_bytes: u64,
    can_give: bool,
    is_lacking: bool,
    /// Whether the disk is so far from full that it need seldom be measured.
    pub is_ample: bool,
}

impl Room {
    /// What the log can hold: its limit, or what the disk leaves it if that is less.
    pub fn capacity_bytes(&self) -> u64 {
        self.shares().capacity_bytes
    }

    /// What the files from this segment on take, without the newest. Trimming goes by these sizes, and a
    /// file may be larger than a usual segment, or than its records.
    pub fn sealed_bytes_from(&self, segment: u64) -> u64 {
        self.0.sealed_sizes.lock().total_from(segment)
    }

    /// Whether most of the margin is gone, and the log has no more to give.
    pub fn is_lacking(&self) -> bool {
        self.shares().is_lacking
    }

    /// Runs a write to the log's disk. If that is full, it has the log make room, and tries again
    /// for up to `patience`.
    pub fn write<T, E: WriteError>(
        &self,
        patience: Duration,
        write: impl FnMut() -> Result<T, E>,
    ) -> Result<T, E> {
        self.retry(patience, || true, write)
    }

    /// Like [`Self::write`], for `name` in another folder. If that is on another disk, the log can make no
    /// room there, and must not take the refusal for a quota of its own.
    pub fn write_beside<T, E: WriteError>(
        &self,
        (folder, name): (&dyn Disk, &str),
        patience: Duration,
        write: impl FnMut() -> Result<T, E>,
    ) -> Result<T, E> {
        let is_here =
            || self.0.device.get().zip(folder.device(name)).is_none_or(|it| *it.0 == it.1);
        self.retry(patience, is_here, write)
    }

    /// It waits on another device too, since subvolumes of one pool share their room.
    fn retry<T, E: WriteError>(
        &self,
        patience: Duration,
        is_on_logs_disk: impl Fn() -> bool,
        mut write: impl FnMut() -> Result<T, E>,
    ) -> Result<T, E> {
        let began = Instant::now();
        loop {
            let outcome = write();
            if !outcome.as_ref().is_err_and(E::is_full) {
                return outcome;
            }
            if is_on_logs_disk() {
                self.note_refusal();
            }
            if began.elapsed() >= patience || !self.shares().can_give {
                return outcome;
            }
            std::thread::sleep(RETRY_PAUSE);
        }
    }

    pub(crate) fn note_disk(&self, disk: &dyn Disk) {
        disk.device(".").into_iter().for_each(|it| _ = self.0.device.set(it));
    }

    pub(crate) fn note_refusal(&self) {
        self.0.was_refused.store(true, SeqCst);
    }

    pub(crate) fn was_refused(&self) -> bool {
        self.0.was_refused.load(SeqCst)
    }

    pub(crate) fn temporaries(&self) -> &Temporaries {
        &self.0.temporaries
    }

    pub(crate) fn sealed_sizes(&self) -> Arc<Mutex<Sizes>> {
        self.0.sealed_sizes.clone()
    }

    pub(crate) fn shares(&self) -> Shares {
        *self.0.shares.lock()
    }
}

/// Works out a [`Room`] from measurements of the disk.
pub(crate) struct Gauge {
    room: Room,
    options: Options,
    /// The largest that the log has been, in this run or an earlier one.
    peak_bytes: u64,
    is_peak_saved: bool,
    has_measured: bool,
    /// The log's files and the free space together.
    left_bytes: u64,
    had_margin: bool,
    /// The log's size before its latest trims, and until when their room may not show.
    before_trims: (u64, Duration),
    /// The log's size when a write was refused in spite of free space, and until when that holds.
    hidden_limit: (u64, Duration),
}

impl Gauge {
    pub fn new(room: Room, options: Options, peak_bytes: u64) -> Self {
        let limit_bytes = options.full_bytes();
        *room.0.shares.lock() = Shares {
            allowed_bytes: limit_bytes,
            floor_bytes: limit_bytes,
            capacity_bytes: limit_bytes,
            ..Shares::default()
        };
        // Until it is measured, the log may be full.
        room.temporaries().review(&options, options.limit_bytes);
        let (left_bytes, before_trims, hidden_limit) = Default::default();
        Self {
            room,
            options,
            peak_bytes,
            is_peak_saved: peak_bytes > 0,
            has_measured: false,
            left_bytes,
            had_margin: true,
            before_trims,
            hidden_limit,
        }
    }

    /// Returns the log's peak if the next run must know it: the floor may come to depend on it, or an older one is saved.
    pub fn measure(&mut self, disk: &dyn Disk, log_bytes: u64, now: Duration) -> Option<u64> {
        let (limit, size) = (self.options.limit_bytes, disk.size().unwrap_or(u64::MAX));
        let margin = MOST_MARGIN_BYTES.min(size / 8);
        let left = self.measure_left(disk, log_bytes, margin, now);

        let floor_of = |peak: u64| peak - MOST_BYTES_GIVEN_UP.min(peak / 2);
        // No trim for room goes this far, so the peak is from before a lower limit or a removal by hand.
        let slack = SEGMENTS_BELOW_FLOOR * self.options.segment_bytes;
        if !std::mem::replace(&mut self.has_measured, true)
            && log_bytes + slack < floor_of(self.peak_bytes)
        {
            self.peak_bytes = log_bytes;
        }
        self.peak_bytes = self.peak_bytes.max(log_bytes).min(limit);
        let floor_by_peak = floor_of(self.peak_bytes);
        let least = self.options.least_kept_bytes.min(size / 2);
        let floor_bytes = floor_by_peak.max(least);
        let allowed_bytes =
            left.saturating_sub(margin).max(floor_bytes).min(self.options.full_bytes());
        let can_give = log_bytes > floor_bytes;
        self.room.temporaries().review(&self.options, log_bytes);
        *self.room.0.shares.lock() = Shares {
            allowed_bytes,
            floor_bytes,
            capacity_bytes: allowed_bytes.min(left),
            can_give,
            is_lacking: !can_give && left.saturating_sub(log_bytes) < margin / 2,
            is_ample: left.saturating_sub(log_bytes) > AMPLE_BYTES,
        };
        // Some disks shrink as other programs fill their pool, and `least` and the limit shrink with them.
        let is_bound_by_disk = limit >= size / 4 * 3;
        // By the time that the floor depends on the peak, the disk may have no room for a new file.
        self.is_peak_saved |= floor_of(limit) > least || is_bound_by_disk;
        self.is_peak_saved.then_some(self.peak_bytes)
    }

    fn measure_left(&mut self, disk: &dyn Disk, log_bytes: u64, margin: u64, now: Duration) -> u64 {
        let was_refused = self.room.0.was_refused.swap(false, SeqCst);
        let mut left = log_bytes.saturating_add(disk.free_bytes().unwrap_or(u64::MAX));
        if was_refused || log_bytes >= self.before_trims.0 || now >= self.before_trims.1 {
            self.before_trims = (log_bytes, now + SETTLING_TIME);
        }
        // Count what recent trims freed, even if the file system does not show it yet. Otherwise each
        // trim would call for the next.
        left = left.max(self.left_bytes.min(left.saturating_add(self.before_trims.0 - log_bytes)));

        if was_refused && self.had_margin && left - log_bytes >= margin {
            self.hidden_limit = (log_bytes, now + SETTLING_TIME);
        }
        if now < self.hidden_limit.1 {
            left = left.min(self.hidden_limit.0);
        }
        (self.left_bytes, self.had_margin) = (left, left.saturating_sub(log_bytes) >= margin);
        left
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RealDisk;

    #[test]
    fn only_a_refusal_on_the_logs_own_disk_counts() {
        let (folder, room) = (tempfile::tempdir().unwrap(), Room::default());
        let data = RealDisk::open_unlocked(folder.path()).unwrap();
        room.note_disk(&data.subfolder("log").unwrap());
        std::os::unix::fs::symlink("/proc", folder.path().join("elsewhere")).unwrap();
        for (name, counts) in [("elsewhere", false), ("new", true)] {
            let write = || Err::<(), _>(io::Error::from(io::ErrorKind::StorageFull));
            room.write_beside((&data, name), Duration::ZERO, write).unwrap_err();
            assert_eq!(room.was_refused(), counts);
        }
    }
}
