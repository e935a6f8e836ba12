//! Keeps the node's last takeover in its data folder, so that it still outranks earlier ones after
//! a restart. The file is one line: the identity, and the takeover's number.
//!
//! It is made blank at the start and later overwritten, so that a takeover needs no new room.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use keelway_fragment::PublicKey;
use keelway_log::{BLOCK_BYTES, Blocks, Disk, Room};
use keelway_peers::net::Directory;
use keelway_pool::Task;

use crate::core::Core;

const FILE_NAME: &str = "takeover";
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// The number of the node's last takeover of `identity`, or 0.
pub fn read(folder: &dyn Disk, identity: PublicKey) -> u64 {
    let block = folder.open(FILE_NAME).and_then(|file| file.read(0, BLOCK_BYTES));
    let line = String::from_utf8(block.unwrap_or_default().into()).unwrap_or_default();
    let number = line.strip_prefix(&identity.to_string());
    number.and_then(|number| number.trim().parse().ok()).unwrap_or(0)
}

/// It works in the background, because a slow disk must not hold up a failover. A failed write is
/// tried again until the node stops.
pub struct TakeoverFile {
    writer: Task<Writer>,
    is_unsaved: Arc<AtomicBool>,
}

struct Writer {
    folder: Arc<dyn Disk>,
    room: Room,
    directory: Arc<Directory>,
    is_unsaved: Arc<AtomicBool>,
    has_warned: bool,
}

impl TakeoverFile {
    pub fn new(core: &Core, directory: Arc<Directory>) -> Self {
        let (folder, room) = (core.folder.disk.clone(), core.reader.room().clone());
        let is_unsaved = Arc::<AtomicBool>::default();
        let writer =
            Writer { folder, room, directory, is_unsaved: is_unsaved.clone(), has_warned: false };
        let writer = Task::new(writer, Writer::step);
        writer.wake_after(Duration::ZERO);
        Self { writer, is_unsaved }
    }

    /// Stores the directory's present takeover.
    pub fn store(&self) {
        self.is_unsaved.store(true, SeqCst);
        self.writer.wake_after(Duration::ZERO);
    }
}

impl Writer {
    fn step(&mut self) -> Option<Duration> {
        let is_unsaved = self.is_unsaved.swap(false, SeqCst);
        let line = if is_unsaved {
            let placement = self.directory.placement().borrow().clone();
            format!("{} {}", placement.signer.public(), placement.role.takeover())
        } else {
            String::new()
        };
        let error = self.room.write(Duration::ZERO, || self.write(&line)).err()?;
        self.is_unsaved.fetch_or(is_unsaved, SeqCst);
        if is_unsaved && !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(%error, "can't store the takeover yet; until then, a restart forgets it");
        }
        Some(RETRY_AFTER)
    }

    /// An empty line only makes the file.
    fn write(&self, line: &str) -> io::Result<()> {
        let file = self.folder.open_or_create(FILE_NAME)?;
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
