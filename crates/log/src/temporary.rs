//! Files without a name, in which fetched blocks wait. They count against the log's limit.
//!
//! They get a small part of the limit, and what the log has yet to grow into. The log never trims
//! for them: a file that has no room *loses its bytes*, and its user must get those again.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Disk, Options, Room};

/// On a full disk, a write waits this long for a trim, which takes half a second at most.
const PATIENCE: Duration = Duration::from_secs(2);
/// About what all fetches of a node have use for.
const MOST_BYTES: u64 = 1 << 30;
/// A file of this age makes way for a newer one, so slow peers and stalled readers can't keep the room.
const STALE_AFTER: Duration = Duration::from_secs(10);

type File = Arc<dyn FileExt + Send + Sync>;

/// All temporary files of a log.
#[derive(Default)]
pub(crate) struct Temporaries(Mutex<Files>);

#[derive(Default)]
struct Files {
    /// Those that still have their bytes, oldest first.
    kept: BTreeMap<u64, Kept>,
    last_number: u64,
    allowed_bytes: u64,
}

struct Kept {
    file: File,
    bytes: u64,
    made_at: Duration,
}

impl Files {
    /// Takes out files until the rest fit. Freeing one takes time, so drop them without the lock.
    fn shed(&mut self, choose: impl Fn(&BTreeMap<u64, Kept>) -> Option<u64>) -> Vec<Kept> {
        let next = || {
            let bytes: u64 = self.kept.values().map(|it| it.bytes).sum();
            let number = choose(&self.kept).filter(|_| bytes > self.allowed_bytes)?;
            self.kept.remove(&number)
        };
        std::iter::from_fn(next).collect()
    }
}

impl Temporaries {
    pub fn are_in_use(&self) -> bool {
        !self.0.lock().kept.is_empty()
    }

    /// Allows the room that a log of this size leaves, and takes back the rest.
    pub fn review(&self, options: &Options, log_bytes: u64) {
        // The log can't take half of its unused room before the next review.
        let unused = options.full_bytes().saturating_sub(log_bytes);
        let mut files = self.0.lock();
        files.allowed_bytes = options.temporary_bytes + MOST_BYTES.min(unused / 2);
        let _shed = files.shed(|kept| kept.keys().next().copied());
        drop(files);
    }
}

/// A file without a name on a log's disk. Its room is freed when it is dropped, or at a crash.
pub struct TemporaryFile {
    number: u64,
    disk: Arc<dyn Disk>,
    room: Room,
}

impl TemporaryFile {
    pub(crate) fn new(disk: Arc<dyn Disk>, room: Room) -> io::Result<Self> {
        let file = room.write(patience(&*disk), || disk.temporary_file())?.into();
        let (made_at, mut files) = (disk.now(), room.temporaries().0.lock());
        files.last_number += 1;
        let number = files.last_number;
        files.kept.insert(number, Kept { file, bytes: 0, made_at });
        drop(files);
        Ok(Self { number, disk, room })
    }

    /// Writes all of `bytes`, or returns false if the file has lost its own. On a full disk, it waits
    /// a little for the log to make room.
    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<bool> {
        self.grow_to(offset + bytes.len() as u64);
        let Some(file) = self.file() else { return Ok(false) };
        self.room.write(patience(&*self.disk), || file.write_all_at(bytes, offset)).map(|()| true)
    }

    /// Fills `bytes` from the file, or returns false if that has lost its own.
    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<bool> {
        self.file().map_or(Ok(false), |file| file.read_exact_at(bytes, offset).map(|()| true))
    }

    /// Whether it still has its bytes.
    pub fn is_kept(&self) -> bool {
        self.file().is_some()
    }

    fn file(&self) -> Option<File> {
        Some(self.room.temporaries().0.lock().kept.get(&self.number)?.file.clone())
    }

    fn grow_to(&self, bytes: u64) {
        let (now, mut files) = (self.disk.now(), self.room.temporaries().0.lock());
        files.kept.entry(self.number).and_modify(|it| it.bytes = it.bytes.max(bytes));
        let _shed = files.shed(|kept| {
            let (&oldest, it) = kept.first_key_value()?;
            Some(if now >= it.made_at + STALE_AFTER { oldest } else { self.number })
        });
        drop(files);
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        let _freed_without_the_lock = self.room.temporaries().0.lock().kept.remove(&self.number);
    }
}

/// Without threads, no one could trim meanwhile.
fn patience(disk: &dyn Disk) -> Duration {
    PATIENCE * u32::from(disk.allows_threads())
}
