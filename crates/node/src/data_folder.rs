//! The data folder, as it was opened at the start.

pub mod upkeep;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use keelway_log::{Disk, LogError, RealDisk};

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
