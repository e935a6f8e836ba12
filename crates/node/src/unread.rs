//! Where the part of the log begins that consumers have had no chance to read, until they are let in.
//!
//! A file keeps the place, since the node may restart before that.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keelway_ledger::Logged;
use keelway_log::{BLOCK_BYTES, Blocks, Disk, Position};
use keelway_pool::Queue;
use keelway_types::{Event, Record};
use parking_lot::Mutex;

use crate::core::Core;

const FILE_NAME: &str = "unread";
/// A crash can leave this much time's records uncounted.
const STORE_EVERY: Duration = Duration::from_millis(200);

pub struct Unread {
    /// `None` once consumers are let in.
    from: Mutex<Option<Position>>,
    /// What the file says. It is locked while the disk is waited for.
    stored: Mutex<Option<Position>>,
}

impl Unread {
    /// A wrong place only lets consumers in sooner or later, so the file has no checksum.
    pub fn restore(folder: &dyn Disk, log_end: Position) -> Self {
        let bytes = folder.open(FILE_NAME).and_then(|file| file.read(0, BLOCK_BYTES)).ok();
        let parse = |bytes: &[u8]| str::from_utf8(bytes).ok()?.trim().parse::<u64>().ok();
        let stored = bytes.map(|bytes| Position::from(parse(&bytes).unwrap_or(u64::MAX)));
        let from = stored.map_or(log_end, |stored| stored.min(log_end));
        Self { from: Some(from).into(), stored: stored.into() }
    }

    pub fn from(&self) -> Option<Position> {
        *self.from.lock()
    }

    /// A new range needs its set, which may have been logged long before.
    pub fn note_commit(&self, logged: &[Logged]) {
        let Some(from) = &mut *self.from.lock() else { return };
        for Logged { record, .. } in logged {
            if let Record::Event { event: Event::Range { set, .. }, .. } = record {
                *from = (*from).min(*set);
            }
        }
    }
}

/// Brings the file up to date, and returns whether it is no longer needed. It waits for the disk.
pub fn store(core: &Core) -> io::Result<bool> {
    let (mut stored, disk) = (core.unread.stored.lock(), &core.folder.disk);
    if core.readiness.lock().may_subscribe().is_ok() {
        *core.unread.from.lock() = None;
    }
    let from = core.unread.from();
    if from != *stored {
        match from.map(|from| format!("{:<1$}\n", u64::from(from), BLOCK_BYTES - 1)) {
            Some(text) => disk
                .open_or_create(FILE_NAME)?
                .write_durably(0, &Blocks::holding(text.as_bytes()))?,
            None if disk.size_of(FILE_NAME).is_ok() => disk.remove(FILE_NAME)?,
            None => {}
        }
        disk.sync_folder()?;
        *stored = from;
    }
    Ok(from.is_none())
}

/// Runs until consumers are let in. A write that fails, as on a full disk, is tried again.
pub async fn keep_stored(core: Arc<Core>) {
    loop {
        tokio::time::sleep(STORE_EVERY).await;
        // Weak, since a job that waits in the pool would keep the port taken after a stop.
        let weak = Arc::downgrade(&core);
        let step = move || weak.upgrade().is_none_or(|core| store(&core).unwrap_or(false));
        if keelway_pool::run(Queue::Upkeep, step).await {
            return;
        }
    }
}
