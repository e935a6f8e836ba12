//! Keeps the files up to date while the node runs.

use std::io;
use std::sync::Arc;

use keelway_pool::Queue;

use super::{
    FILE_NAME, PLACES_FILE_NAME, SAFE_ONE_IN, STORE_EVERY, STORE_PLACES_EVERY, Unread, write,
};
use crate::core::Core;

fn far_places(core: &Core) -> Vec<u64> {
    let kept = core.reader.segments();
    let safe_from = kept.end - (kept.end - kept.start).div_ceil(SAFE_ONE_IN).max(2).min(kept.end);
    let mut places = core.feed.places().since(kept.start);
    places.retain(|&segment| segment < safe_from);
    places
}

/// Brings the files up to date. It waits for the disk.
pub fn store(core: &Core) -> io::Result<()> {
    let (mut stored, disk) = (core.unread.stored.lock(), &*core.folder.disk);
    if core.readiness.lock().may_subscribe().is_ok() {
        *core.unread.from.lock() = None;
    }
    let from = core.unread.from();
    if from != *stored {
        write(disk, FILE_NAME, from.map(u64::from))?;
        *stored = from;
    }
    let places = far_places(core);
    if places != *core.unread.stored_places.lock() {
        write(disk, PLACES_FILE_NAME, places.iter().copied())?;
        *core.unread.stored_places.lock() = places;
    }
    Ok(())
}

/// A write that fails, as on a full disk, is tried again.
pub async fn keep_stored(core: Arc<Core>) {
    loop {
        let Unread { stored, stored_places, .. } = &core.unread;
        let is_done =
            core.unread.from().is_none() && stored.try_lock().is_some_and(|it| it.is_none());
        tokio::time::sleep(if is_done { STORE_PLACES_EVERY } else { STORE_EVERY }).await;
        if !is_done || far_places(&core) != *stored_places.lock() {
            // Weak, since a job that waits in the pool would keep the port taken after a stop.
            let weak = Arc::downgrade(&core);
            _ = keelway_pool::run(Queue::Upkeep, move || weak.upgrade().map(|it| store(&it))).await;
        }
    }
}
