//! Writes a file so that a reader, a crash or a full disk finds either all of it or what was there before.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use anyhow::Context;

/// Returns once the file is durable. A pipe or a device is written in place.
pub fn write(path: &Path, pieces: &[impl AsRef<[u8]>]) -> anyhow::Result<()> {
    replace(path, pieces).with_context(|| format!("can't write {}", path.display()))
}

fn replace(path: &Path, pieces: &[impl AsRef<[u8]>]) -> io::Result<()> {
    let fill = |mut file: &File| pieces.iter().try_for_each(|piece| file.write_all(piece.as_ref()));
    let old = fs::metadata(path).ok();
    if old.as_ref().is_some_and(|old| !old.is_file()) {
        return fill(&File::create(path)?);
    }
    let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
    let folder = path.parent().unwrap_or(&path);
    let file =
        tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(folder)?;
    if let Some(old) = old {
        // Root must not take a file from the service's user. Others may not give one away, and keep it.
        let _ = fchown(&file, Some(old.uid()), Some(old.gid()))
            .or_else(|_| fchown(&file, None, Some(old.gid())));
        file.as_file().set_permissions(old.permissions())?;
    }
    fill(file.as_file())?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replaced_file_keeps_its_owner_and_mode() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("peers.txt");
        fs::write(&path, "old").unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
        // Only root can give it away. For others, it stays their own.
        let _ = std::os::unix::fs::chown(&path, Some(1234), Some(1234));
        let rights = || fs::metadata(&path).map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
        let before = rights();
        write(&path, &["new"]).unwrap();
        assert_eq!((rights(), fs::read_to_string(&path).unwrap()), (before, "new".into()));
    }
}
