//! Whether this process may write to a file or folder. Nothing is changed.
//!
//! `access` gives the quick answer. It leaves out capabilities, so a refusal is confirmed by opening.
//! The call that counts them, `faccessat2`, is so new that some sandboxes answer it with `EPERM`.

use std::io;
use std::os::fd::AsFd;
use std::path::Path;

use rustix::fs::{Access, AtFlags, CWD, Mode, OFlags, accessat, openat};
use rustix::io::Errno;

/// Fails unless this process may make files in the folder. A full disk passes.
pub fn check_writable_folder(path: &Path) -> io::Result<()> {
    check_folder(CWD, path)
}

pub(super) fn check_folder(base: impl AsFd, path: &Path) -> io::Result<()> {
    match check(base, &path.join("."), Access::EXEC_OK, OFlags::TMPFILE) {
        // Linux gives these only after the permissions have passed.
        Err(Errno::OPNOTSUPP | Errno::NOSPC | Errno::DQUOT) => Ok(()),
        checked => Ok(checked?),
    }
}

pub(super) fn check_file(base: impl AsFd, path: &Path) -> io::Result<()> {
    Ok(check(base, path, Access::READ_OK, OFlags::empty())?)
}

fn check(base: impl AsFd, path: &Path, access: Access, flags: OFlags) -> Result<(), Errno> {
    let open =
        |_| openat(&base, path, flags | OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).map(drop);
    accessat(&base, path, access | Access::WRITE_OK, AtFlags::empty()).or_else(open)
}
