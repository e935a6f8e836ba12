//! Whether this user may write the files that a node keeps. A run or a restore as root leaves others.

use std::io::ErrorKind;
use std::path::Path;

use keelway_epochs::EPOCH_FOLDER;
use keelway_ledger::LOG_FOLDER;
use keelway_log::{Disk, LogError, RealDisk, check_writable_log};
use keelway_stream::archive::SUMMARY_FOLDER;
use rustix::process::{getegid, geteuid};

use crate::commands::findings::Finding;
use crate::commands::quoted;

/// The data folder itself, and the node's files at its top.
const AT_THE_TOP: [&str; 13] = [
    "",
    "takeover",
    "begun-slots",
    "begun-slots.next",
    "addresses",
    "relayed",
    "host-pace",
    "seats",
    "rotation-end",
    "chain-begun",
    "reserve",
    "solana-validators",
    EPOCH_FOLDER,
];

pub fn check(data_dir: &Path) -> Finding {
    match check_files(data_dir) {
        Ok(()) => Finding::ok("owner", "this user may write all of the node's files"),
        Err(LogError::NotPermitted { file }) => {
            let detail = format!("this user may not write {}", file.display());
            Finding::fail("owner", detail, fix(data_dir))
        }
        Err(error) => Finding::fail("owner", error, "make it writable, or set another data-dir"),
    }
}

fn check_files(data_dir: &Path) -> Result<(), LogError> {
    let Some(top) = open(data_dir)? else { return Ok(()) };
    let is_refused = |name: &&str| {
        top.check_writable(name).is_err_and(|it| it.kind() == ErrorKind::PermissionDenied)
    };
    if let Some(name) = AT_THE_TOP.into_iter().find(is_refused) {
        return Err(LogError::NotPermitted { file: data_dir.join(name) });
    }
    [LOG_FOLDER, SUMMARY_FOLDER].into_iter().try_for_each(|name| {
        open(&data_dir.join(name))?.map_or(Ok(()), |log| check_writable_log(&log, usize::MAX))
    })
}

/// `None` if the folder is not there yet.
fn open(folder: &Path) -> Result<Option<RealDisk>, LogError> {
    match RealDisk::open_read_only(folder) {
        Err(LogError::NoLog { .. }) => Ok(None),
        Err(LogError::Io { file, cause, .. }) if cause.kind() == ErrorKind::PermissionDenied => {
            Err(LogError::NotPermitted { file })
        }
        opened => opened.map(Some),
    }
}

fn fix(data_dir: &Path) -> String {
    // `chown -R` follows no link, unless it is named with a slash at its end.
    let links = [LOG_FOLDER, SUMMARY_FOLDER].map(|name| data_dir.join(name));
    let folders =
        [data_dir].into_iter().chain(links.iter().map(|it| &**it).filter(|it| it.is_symlink()));
    let folders = Vec::from_iter(folders.map(|folder| quoted(&folder.join("")))).join(" ");
    let (user, group) = (geteuid().as_raw(), getegid().as_raw());
    format!("run as the node's user, or sudo chown -R {user}:{group} {folders}")
}
