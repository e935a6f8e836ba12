//! Naming the API's Unix socket.

use std::{fs::File, io, os::fd::AsRawFd, path::Path};

/// The socket's name inside a data folder.
pub const SOCKET_NAME: &str = "api.sock";

/// `sun_path` holds 108 bytes, with the terminator.
const LONGEST_SOCKET_PATH_BYTES: usize = 107;

/// Calls `bind_or_connect` with a path to `socket` that fits a socket address, however deep its folder is.
pub fn with_short_path<T>(
    socket: &Path,
    bind_or_connect: impl FnOnce(&Path) -> io::Result<T>,
) -> io::Result<T> {
    match (socket.parent(), socket.file_name()) {
        (Some(folder), Some(name)) if socket.as_os_str().len() > LONGEST_SOCKET_PATH_BYTES => {
            let folder = File::open(folder)?;
            bind_or_connect(
                &Path::new("/proc/self/fd").join(folder.as_raw_fd().to_string()).join(name),
            )
        }
        _ => bind_or_connect(socket),
    }
}
