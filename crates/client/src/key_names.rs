//! Finds the notes of a key file by any of its names. The clients in other languages share the rule, which is in
//! docs/file-formats.md.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path, PathBuf};

/// Those beside the given name and the file itself, and any that its other names have.
pub(crate) fn note_folders(key_file: &Path) -> io::Result<Vec<PathBuf>> {
    let refuse = |why| {
        let key_file = key_file.display();
        let why = format!("{key_file} {why}, so name the folder for its note of signed slots");
        Err(io::Error::new(ErrorKind::InvalidInput, why))
    };
    let key = key_file.metadata()?;
    if !key.is_file() || key.nlink() == 0 {
        return refuse("is no regular file");
    }
    let mut hops = vec![in_real_folder(&path::absolute(key_file)?)?];
    while let Some(link) = hops.last().filter(|it| it.is_symlink()) {
        hops.push(in_real_folder(&folder_of(link).join(link.read_link()?))?);
    }
    hops.retain(|it| !is_descriptor(it));
    let is_key =
        |it: &PathBuf| it.metadata().is_ok_and(|it| (it.dev(), it.ino()) == (key.dev(), key.ino()));
    let mut names = BTreeSet::from_iter(hops.iter().cloned());
    for hop in &hops {
        match folder_of(hop).read_dir() {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
            entries => names.extend(entries?.flatten().map(|it| it.path()).filter(is_key)),
        }
    }
    if (names.iter().filter(|it| !it.is_symlink()).count() as u64) < key.nlink() {
        return refuse("has a hard link in another folder");
    }
    let folders = names.iter().map(|name| (name, name.with_added_extension("signed")));
    let used =
        folders.filter(|(name, folder)| **name == hops[0] || !name.is_symlink() || folder.exists());
    Ok(used.map(|(_, folder)| folder).collect())
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

fn in_real_folder(path: &Path) -> io::Result<PathBuf> {
    Ok(folder_of(path).canonicalize()?.join(path.file_name().unwrap_or_default()))
}

/// Such a name stands for another file in each process.
fn is_descriptor(path: &Path) -> bool {
    folder_of(path) == "/dev" || path.starts_with("/dev/fd") || path.starts_with("/proc")
}
