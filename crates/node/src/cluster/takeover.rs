//! Keeps the node's last takeover in its data folder, so that it is still the member after a restart,
//! and still outranks earlier takeovers.
//!
//! It is made blank at the start and later overwritten, so that a takeover needs no new room.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use keelway_log::{BLOCK_BYTES, Blocks, Disk, Room};
use keelway_peers::net::Takeover;
use keelway_pool::Task;
use parking_lot::Mutex;

use crate::core::Core;

const FILE_NAME: &str = "takeover";
const RETRY_AFTER: Duration = Duration::from_millis(500);

pub fn read(folder: &dyn Disk) -> Option<Takeover> {
    let block = folder.open(FILE_NAME).and_then(|file| file.read(0, BLOCK_BYTES)).ok()?;
    Takeover::parse(str::from_utf8(&block).ok()?)
}

/// It works in the background, because a slow disk must not hold up a failover. A failed write is
/// tried again until the node stops.
pub struct TakeoverFile {
    writer: Task<Writer>,
    latest: Arc<Mutex<Option<Takeover>>>,
    is_unsaved: Arc<AtomicBool>,
}

struct Writer {
    folder: Arc<dyn Disk>,
    room: Room,
    latest: Arc<Mutex<Option<Takeover>>>,
    is_unsaved: Arc<AtomicBool>,
    has_warned: bool,
}

impl TakeoverFile {
    pub fn new(core: &Core, stored: Option<Takeover>) -> Self {
        let (latest, is_unsaved) = (Arc::new(Mutex::new(stored)), Arc::<AtomicBool>::default());
        let writer = Writer {
            folder: core.folder.disk.clone(),
            room: core.reader.room().clone(),
            latest: latest.clone(),
            is_unsaved: is_unsaved.clone(),
            has_warned: false,
        };
        let writer = Task::new(writer, Writer::step);
        writer.wake_after(Duration::ZERO);
        Self { writer, latest, is_unsaved }
    }

    pub fn store(&self, takeover: Takeover) {
        *self.latest.lock() = Some(takeover);
        self.save();
    }

    /// A node that has given way to another restarts under its configured key. With the member's
    /// key it would take the place whenever the member happened to be down.
    pub fn forget_key_if(&self, is_spare: impl FnOnce() -> bool) {
        let mut latest = self.latest.lock();
        if is_spare() && latest.as_mut().is_some_and(Takeover::forget_key) {
            self.save();
        }
    }

    fn save(&self) {
        self.is_unsaved.store(true, SeqCst);
        self.writer.wake_after(Duration::ZERO);
    }
}

impl Writer {
    fn step(&mut self) -> Option<Duration> {
        let is_unsaved = self.is_unsaved.swap(false, SeqCst);
        let latest = self.latest.lock().filter(|_| is_unsaved);
        let line = latest.map(Takeover::line).unwrap_or_default();
        let error = self.room.write(Duration::ZERO, || self.write(&line)).err()?;
        self.is_unsaved.fetch_or(is_unsaved, SeqCst);
        if is_unsaved && !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(%error, "can't store the takeover yet; until then, a restart forgets it");
        }
        Some(RETRY_AFTER)
    }

    /// An empty line only makes the file.
    fn write(&self, line: &str) -> io::Result<()> {
        let file = self.folder.open_for_overwriting(FILE_NAME)?;
        if line.is_empty() && file.size()? > 0 {
            return Ok(());
        }
        let block = format!("{line:width$}\n", width = BLOCK_BYTES - 1);
        file.write_durably(0, &Blocks::holding(block.as_bytes()))?;
        self.folder.sync_folder()
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if self.is_unsaved.load(SeqCst) {
            self.step();
        }
    }
}
