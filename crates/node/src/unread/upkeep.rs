//! Keeps the files up to date while the node runs.

use std::io;
use std::sync::Arc;

use keelway_pool::Queue;

use super::room::places;
use super::{FILE_NAME, PLACES_FILE_NAME, STORE_EVERY, STORE_PLACES_EVERY, Unread, word_of, write};
use crate::core::Core;

/// Brings the files up to date. It waits for the disk.
pub fn store(core: &Core) -> io::Result<()> {
    let (mut stored, disk) = (core.unread.stored.lock(), &*core.folder.disk);
    if core.readiness.lock().may_subscribe().is_ok() {
        *core.unread.from.lock() = None;
    }
    let from = core.unread.from();
    if from != *stored {
        write(disk, FILE_NAME, from.map(|it| u64::from(it).to_string()))?;
        *stored = from;
    }
    let places = places(core);
    if places != *core.unread.stored_places.lock() {
        write(disk, PLACES_FILE_NAME, places.iter().map(word_of))?;
        *core.unread.stored_places.lock() = places;
    }
    Ok(())
}

/// A write that fails, as on a full disk, is tried again.
pub async fn keep_stored(core: Arc<Core>) {
    loop {
        let Unread { stored, stored_places, recent, .. } = &core.unread;
        let unread_from = core.unread.from().unwrap_or_else(|| core.reader.end());
        recent.lock().note(core.clock.monotonic(), unread_from.segment());
        let is_done =
            core.unread.from().is_none() && stored.try_lock().is_some_and(|it| it.is_none());
        tokio::time::sleep(if is_done { STORE_PLACES_EVERY } else { STORE_EVERY }).await;
        if !is_done || places(&core) != *stored_places.lock() {
            // Weak, since a job that waits in the pool would keep the port taken after a stop.
            let weak = Arc::downgrade(&core);
            _ = keelway_pool::run(Queue::Upkeep, move || weak.upgrade().map(|it| store(&it))).await;
        }
    }
}
