//! Binds the API's socket in the data folder, and watches that the folder stays where it was.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use keelway_api::Server;
use keelway_log::{Disk, WriteError};
use keelway_pool::Queue;

use crate::core::Core;

const WATCH_EVERY: Duration = Duration::from_secs(1);
const BIND_RETRY: Duration = Duration::from_millis(200);

/// Gives `None` on a full disk. The node starts all the same, since only its log can make room.
pub fn bind_api(core: &Core) -> io::Result<Option<Server>> {
    let path = core.settings.api_socket_path();
    let bound = match path.parent() == Some(core.folder.disk.folder()) {
        true => core.reader.room().write_beside((&*core.folder.disk, "."), Duration::ZERO, || {
            core.folder.disk.with_reserve(|| Server::bind_in(core.folder.disk.handle(), &path))
        }),
        false => Server::bind(&path),
    };
    let is_full = bound.as_ref().is_err_and(WriteError::is_full);
    if !core.folder.lacks_socket.swap(is_full, SeqCst) && is_full {
        tracing::error!("the API waits for room for {}", path.display());
    }
    if is_full { Ok(None) } else { bound.map(Some) }
}

/// Goes on with [`bind_api`] until it has a server, or the node stops.
pub async fn wait_for_api(core: &Core, mut server: Option<Server>) -> io::Result<Option<Server>> {
    while server.is_none() && !core.is_stopping() {
        tokio::time::sleep(BIND_RETRY).await;
        server = bind_api(core)?;
    }
    Ok(server)
}

/// Notices what no write reports: a path that leads elsewhere, and a write that hangs.
pub async fn watch(core: Arc<Core>) {
    loop {
        tokio::time::sleep(WATCH_EVERY).await;
        core.feed.note_stall();
        // Weak, since a job that waits in the pool would keep the port taken after a stop.
        let weak = Arc::downgrade(&core);
        let look = move || {
            weak.upgrade()
                .is_some_and(|it| it.folder.disk.is_displaced() || it.reader.is_displaced())
        };
        let is_displaced = keelway_pool::run(Queue::Upkeep, look).await;
        if core.folder.is_displaced.swap(is_displaced, SeqCst) != is_displaced {
            match core.folder.verdict() {
                Err(why) => tracing::error!(why, "not ready"),
                Ok(()) => tracing::info!("the data folder is back at its path"),
            }
        }
    }
}
