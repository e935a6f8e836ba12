//! Whether this machine allows what the settings ask. A start and `keelway doctor` both go by this.

use std::io;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf, absolute};

use keelway_ledger::LOG_FOLDER;
use keelway_log::{
    FILES_CHECKED_AT_START, LogError, RealDisk, check_writable_folder, check_writable_log,
};

use super::{Settings, SettingsError};

/// A socket's path has 107 bytes, and the node and its clients reach one as `/proc/self/fd/N/NAME`.
const LONGEST_SOCKET_NAME: usize = 107 - "/proc/self/fd/9/".len();

impl Settings {
    /// Refuses cores, ports and paths that a start on this machine could not use. It changes nothing.
    pub fn check_machine(&self) -> Result<(), SettingsError> {
        self.check_dedicated_cores()?;
        self.check_own_ports()?;
        let Some(socket) = &self.api_socket else { return Ok(()) };
        self.check_socket(socket).map_err(|why| SettingsError::Invalid {
            name: "api-socket",
            cause: format!("can't be made at {}: {why}", socket.display()),
        })
    }

    /// Refuses a data folder that a start could neither write to nor make, or whose log it could not write.
    pub(crate) fn check_data_dir(&self) -> Result<(), SettingsError> {
        let check = |path: PathBuf| {
            let nearest = path.ancestors().find(|it| it.symlink_metadata().is_ok());
            check_writable_folder(nearest.unwrap_or(&path))?;
            match RealDisk::open_read_only(path.join(LOG_FOLDER)) {
                Err(LogError::NoLog { .. }) => Ok(()),
                log => log.and_then(|log| check_writable_log(&log, FILES_CHECKED_AT_START)),
            }
            .map_err(io::Error::other)
        };
        absolute(&self.data_dir).and_then(check).map_err(|why| SettingsError::Invalid {
            name: "data-dir",
            cause: format!("can't be used at {}: {why}", self.data_dir.display()),
        })
    }

    fn check_socket(&self, socket: &Path) -> io::Result<()> {
        if socket.symlink_metadata().is_ok_and(|found| !found.file_type().is_socket()) {
            return Err(io::Error::other("it exists and is not a socket"));
        }
        if socket.file_name().is_some_and(|name| name.len() > LONGEST_SOCKET_NAME) {
            return Err(io::Error::other(format!("its name is over {LONGEST_SOCKET_NAME} bytes")));
        }
        let socket = absolute(socket)?;
        let folder = socket.parent().unwrap_or(&socket);
        // A start makes the data folder, and those above it.
        let is_made = absolute(&self.data_dir).is_ok_and(|data_dir| data_dir.starts_with(folder));
        if is_made && !folder.exists() {
            return Ok(());
        }
        check_writable_folder(folder)
    }
}
