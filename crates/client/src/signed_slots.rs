//! The host's durable note of the slots that it has begun to sign. docs/file-formats.md has the format, which the
//! clients in other languages share.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{self, Path};

/// A slot below so many noted ones counts as begun, since its note may have been deleted.
const MOST_HIGHER: usize = 256;
/// Twice that, so that a listing which races with another process's deletions still finds enough.
const KEPT: usize = 2 * MOST_HIGHER;

/// Whether the roots of this attempt may be signed. If so, no other attempt at the slot ever may.
pub(crate) fn claim(
    folder: &Path,
    chain_version: u32,
    slot: u64,
    attempt: &[u8],
) -> io::Result<bool> {
    let folder = path::absolute(folder)?;
    if !folder.is_dir() {
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        File::open(folder.parent().unwrap_or(&folder))?.sync_all()?;
    }
    let (prefix, attempt) = (format!("{chain_version}-"), hex::encode(attempt));
    let path_of = |slot: u64| folder.join(format!("{prefix}{slot}"));
    match File::create_new(path_of(slot)) {
        Ok(mut file) => file.write_all(format!("{attempt}\n").as_bytes())?,
        Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
        Err(_) if fs::read(path_of(slot))?.trim_ascii() != attempt.as_bytes() => return Ok(false),
        Err(_) => {}
    }
    File::open(path_of(slot))?.sync_all()?;
    File::open(&folder)?.sync_all()?;

    let mut noted = Vec::<u64>::new();
    for entry in folder.read_dir()? {
        let name = entry?.file_name();
        noted.extend(name.to_str().and_then(|it| it.strip_prefix(&prefix)?.parse::<u64>().ok()));
    }
    noted.sort_unstable_by(|one, other| other.cmp(one));
    for &old in noted.iter().skip(KEPT) {
        // A note that stays does no harm.
        _ = fs::remove_file(path_of(old));
    }
    Ok(noted.get(MOST_HIGHER - 1).is_none_or(|&it| it <= slot))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_is_signed_only_under_its_first_attempt() {
        let top = tempfile::tempdir().unwrap();
        let folder = top.path().join("key.signed");
        let claim = |chain, slot, attempt| claim(&folder, chain, slot, &[attempt; 16]).unwrap();
        assert_eq!([claim(7, 5, 0xab), claim(7, 5, 2), claim(7, 5, 0xab)], [true, false, true]);
        assert_eq!(fs::read_to_string(folder.join("7-5")).unwrap(), "ab".repeat(16) + "\n");
        assert!(claim(7, 4, 2) && claim(8, 5, 2));
        fs::write(folder.join("7-6"), "").unwrap();
        assert!(!claim(7, 6, 1));
    }

    #[test]
    fn a_slot_whose_note_was_deleted_is_never_signed_again() {
        let top = tempfile::tempdir().unwrap();
        let claim = |slot, attempt| claim(top.path(), 7, slot, &[attempt; 16]).unwrap();
        assert!(claim(5, 1));
        (1..600).for_each(|it| drop(File::create(top.path().join(format!("7-{}", it * 10)))));
        assert!(claim(6000, 1));
        assert_eq!(top.path().read_dir().unwrap().count(), KEPT);
        assert_eq!([claim(5, 2), claim(3449, 2), claim(3461, 2)], [false, false, true]);
    }
}
