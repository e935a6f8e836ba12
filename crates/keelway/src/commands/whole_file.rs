//! Writes a file so that a reader, a crash or a full disk finds either all of it or what was there before.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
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
    old.into_iter().try_for_each(|old| file.as_file().set_permissions(old.permissions()))?;
    fill(file.as_file())?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    File::open(folder)?.sync_all()
}
