//! The data folder, as it was opened at the start, and the API's socket in it.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use keelway_api::Server;
use keelway_log::{Disk, LogError, RealDisk, WriteError};
use keelway_pool::Queue;

use crate::core::Core;

const WATCH_EVERY: Duration = Duration::from_secs(1);
const BIND_RETRY: Duration = Duration::from_millis(200);

pub struct DataFolder {
    pub disk: Arc<RealDisk>,
    is_displaced: AtomicBool,
    lacks_socket: AtomicBool,
}

impl DataFolder {
    pub fn open(path: &Path) -> Result<Self, LogError> {
        let disk = Arc::new(RealDisk::open_unlocked(path)?);
        Ok(Self { disk, is_displaced: false.into(), lacks_socket: false.into() })
    }

    /// Whether a consumer can find the node, or else why not.
    pub fn verdict(&self) -> Result<(), String> {
        if self.is_displaced.load(SeqCst) {
            Err(format!(
                "{} no longer leads to the folder that the node locked, and still writes to; \
                 undo the mount or move, or restart the node to use what is there now",
                self.disk.folder().display()
            ))
        } else if self.lacks_socket.load(SeqCst) {
            Err("the disk is too full for the API's socket".into())
        } else {
            Ok(())
        }
    }
}

/// Gives `None` on a full disk. The node starts all the same, since only its log can make room.
pub fn bind_api(core: &Core) -> io::Result<Option<Server>> {
    let path = core.settings.api_socket_path();
    let bound = match path.parent() == Some(core.folder.disk.folder()) {
        true => core.reader.room().write(Duration::ZERO, || {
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
