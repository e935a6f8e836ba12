//! Files without a name, in which fetched blocks wait. They count against the log's limit.
//!
//! The log always leaves them a part of the limit, so that a few fetches trim nothing. If they need
//! more, the log lends it by trimming early, and a write waits until those segments are gone.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use crate::{Disk, Options, Room};

/// A write waits this long for a trim, which takes half a second at most on a working disk.
const PATIENCE: Duration = Duration::from_secs(2);

/// The part of a log's limit that all its temporary files have.
#[derive(Default)]
pub(crate) struct Loan {
    balance: Mutex<Balance>,
    changed: Condvar,
}

#[derive(Default)]
struct Balance {
    /// The files' sizes, with the writes that wait.
    wanted_bytes: u64,
    /// What the log has made room for. `None` if it has no more to give, so that waiting is useless.
    granted_bytes: Option<u64>,
}

impl Balance {
    fn is_short(&self) -> bool {
        self.granted_bytes.is_some_and(|granted| self.wanted_bytes > granted)
    }
}

impl Loan {
    pub fn is_in_use(&self) -> bool {
        self.balance.lock().wanted_bytes > 0
    }

    pub fn is_awaited(&self) -> bool {
        self.balance.lock().is_short()
    }

    /// Grants the room that a log of this size leaves. Returns the size to which it must trim.
    pub fn review(&self, options: &Options, log_bytes: u64) -> u64 {
        let Options { limit_bytes, headroom_bytes, most_lent_bytes, .. } = *options;
        let mut balance = self.balance.lock();
        // Files that are growing get some more than they hold, so that they seldom wait.
        let (least, expected) = (options.least_lent_bytes(), balance.wanted_bytes / 4 * 5);
        let lent = if expected <= least {
            least
        } else {
            most_lent_bytes.min(expected + options.segment_bytes)
        };
        let unused = limit_bytes.saturating_sub(log_bytes);
        // A log that is far from full can't take half of its unused room before the next review.
        let granted = lent.min(unused).max(unused / 2).max(least);
        balance.granted_bytes = (granted < most_lent_bytes).then_some(granted);
        self.changed.notify_all();
        limit_bytes.saturating_sub(headroom_bytes + lent)
    }

    /// The bytes count until they are given back, even after an error.
    fn take(&self, bytes: u64, patience: Duration) -> io::Result<()> {
        let mut balance = self.balance.lock();
        balance.wanted_bytes += bytes;
        self.changed.wait_while_for(&mut balance, |it| it.is_short(), patience);
        match balance.is_short() {
            true => Err(io::Error::new(io::ErrorKind::TimedOut, "the log has yet to make room")),
            false => Ok(()),
        }
    }

    fn give_back(&self, bytes: u64) {
        self.balance.lock().wanted_bytes -= bytes;
        self.changed.notify_all();
    }
}

/// A file without a name on a log's disk. Its room is freed when it is dropped, or at a crash.
pub struct TemporaryFile {
    file: Box<dyn FileExt + Send + Sync>,
    size: AtomicU64,
    room: Room,
    patience: Duration,
}

impl TemporaryFile {
    pub(crate) fn new(disk: &dyn Disk, room: Room) -> io::Result<Self> {
        // Without threads, no one could trim meanwhile.
        let patience = PATIENCE * u32::from(disk.allows_threads());
        let file = room.write(patience, || disk.temporary_file())?;
        Ok(Self { file, size: 0.into(), room, patience })
    }

    /// Writes all of `bytes`. At the limit or on a full disk, it waits a little for the log to make room.
    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let end = offset + bytes.len() as u64;
        let growth = end.saturating_sub(self.size.fetch_max(end, SeqCst));
        self.room.loan().take(growth, self.patience)?;
        self.room.write(self.patience, || self.file.write_all_at(bytes, offset))
    }

    /// Fills `bytes` from the file.
    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(bytes, offset)
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        self.room.loan().give_back(*self.size.get_mut());
    }
}
