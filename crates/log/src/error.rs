//! What can go wrong with a log. Each message names the file and the cause.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use rustix::io::Errno;

use crate::{Position, WriteError};

/// A failed log operation.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum LogError {
    #[error("the disk that holds {} is full", file.display())]
    Full { file: PathBuf },
    #[error("no file descriptor is left to open {}", file.display())]
    OutOfFiles { file: PathBuf },
    #[error("that part of the log has been trimmed; the oldest position kept is {oldest}")]
    Trimmed { oldest: Position },
    #[error("that part of the log is not in memory")]
    NotInMemory,
    #[error("the log holds no record at {0}")]
    NoRecord(Position),
    #[error("{} is damaged or missing at byte {offset}", file.display())]
    Damaged { file: PathBuf, offset: u64 },
    #[error("{} lacks the record at byte {offset}, which was being written at a crash", file.display())]
    Torn { file: PathBuf, offset: u64 },
    #[error("another process is using {}; each node needs its own data folder", folder.display())]
    Locked { folder: PathBuf },
    #[error(
        "this user may not write {}; give all of the log's files to the node's user with `chown -R`",
        file.display()
    )]
    NotPermitted { file: PathBuf },
    #[error("{} holds no Keelway log", folder.display())]
    NoLog { folder: PathBuf },
    #[error(
        "{} belongs to chain version {found}, not {expected}; after a chain restart, run `keelway log reset`",
        file.display()
    )]
    WrongChain { file: PathBuf, found: u16, expected: u16 },
    #[error("{} has log format {found}, and this program reads formats up to {expected}", file.display())]
    WrongFormat { file: PathBuf, found: u16, expected: u16 },
    #[error("a log limit of {limit_bytes} bytes is too small: the least is {least_bytes}")]
    LimitTooSmall { limit_bytes: u64, least_bytes: u64 },
    #[error("cannot {action} {}: {cause}", file.display())]
    Io { action: &'static str, file: PathBuf, cause: Arc<io::Error> },
}

impl LogError {
    /// Names a failed system call.
    pub fn io(action: &'static str, file: PathBuf, cause: io::Error) -> Self {
        if cause.is_full() {
            Self::Full { file }
        } else if matches!(Errno::from_io_error(&cause), Some(Errno::MFILE | Errno::NFILE)) {
            Self::OutOfFiles { file }
        } else {
            Self::Io { action, file, cause: Arc::new(cause) }
        }
    }

    /// Whether other programs can end this error. A writer can retry no other.
    pub fn is_temporary(&self) -> bool {
        matches!(self, Self::Full { .. } | Self::OutOfFiles { .. })
    }
}
