//! Lets other threads see that the writer is stuck, which it can't tell them itself.

use std::path::PathBuf;
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Disk, LogError};

const HUNG_AFTER: Duration = Duration::from_secs(2);

/// Why nothing is being logged. It clears by itself.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum Stall {
    #[error("a write to the disk that holds {} has hung for {} s", folder.display(), waited.as_secs())]
    Hung { folder: PathBuf, waited: Duration },
    /// The last commit failed with a [temporary](LogError::is_temporary) error.
    #[error(transparent)]
    Refused(LogError),
}

#[derive(Default)]
pub struct StallWatch {
    waiting_since: Mutex<Option<Duration>>,
    /// When the oldest commit in flight began.
    pub in_flight_since: Mutex<Option<Duration>>,
    pub refused: Mutex<Option<LogError>>,
}

impl StallWatch {
    /// Runs a step of the writer's that waits for the disk.
    pub fn during<T>(&self, disk: &dyn Disk, wait: impl FnOnce() -> T) -> T {
        let now = disk.now();
        *self.waiting_since.lock() = Some(now);
        let outcome = wait();
        *self.waiting_since.lock() = None;
        outcome
    }

    pub fn stall(&self, disk: &dyn Disk) -> Option<Stall> {
        let now = disk.now();
        let since = self.in_flight_since.lock().or(*self.waiting_since.lock());
        match since.map(|since| now.saturating_sub(since)) {
            Some(waited) if waited >= HUNG_AFTER => {
                Some(Stall::Hung { folder: disk.folder().into(), waited })
            }
            _ => self.refused.lock().clone().map(Stall::Refused),
        }
    }
}
