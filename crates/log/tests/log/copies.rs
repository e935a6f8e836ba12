//! What receipts say of a log whose files were copied, and so have new inodes.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use keelway_log::{BLOCK_BYTES, Log, LogError, RealDisk};
use tempfile::TempDir;

use crate::model::{TINY, read_all};

const SEGMENT: &str = "0000000000.segment";

fn open(folder: &Path) -> Result<Log, LogError> {
    Log::open(Arc::new(RealDisk::open(folder).unwrap()), TINY)
}

/// A log that was not sealed, and where each of its three commits ends.
fn crashed() -> (TempDir, [usize; 3]) {
    let folder = tempfile::tempdir().unwrap();
    let mut log = open(folder.path()).unwrap();
    log.write_receipts();
    let ends = [1, 2, 3].map(|byte| {
        log.append(b"set", vec![byte; 10_000].into());
        log.append(b"event", "".into());
        log.commit().unwrap();
        log.reader().end().offset() as usize
    });
    (folder, ends)
}

fn copy(original: &TempDir, change_segment: impl FnOnce(&mut [u8])) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    for name in ["identity", "receipts"] {
        fs::copy(original.path().join(name), folder.path().join(name)).unwrap();
    }
    let mut segment = fs::read(original.path().join(SEGMENT)).unwrap();
    change_segment(&mut segment);
    fs::write(folder.path().join(SEGMENT), segment).unwrap();
    folder
}

#[test]
fn in_a_copy_damage_to_the_last_commit_is_named_and_not_erased() {
    let (original, [_, start, end]) = crashed();
    let bytes = [0, 40, 5000].map(|at| start + at..start + at + 1);
    let blocks = [start..start + BLOCK_BYTES, start..end - BLOCK_BYTES, start + BLOCK_BYTES..end];
    for damaged in bytes.into_iter().chain(blocks) {
        let folder = copy(&original, |it| it[damaged.clone()].iter_mut().for_each(|it| *it ^= 1));
        let before = fs::read(folder.path().join(SEGMENT)).unwrap();
        let read = open(folder.path()).and_then(|log| read_all(&log.reader()));
        assert!(matches!(read, Err(LogError::Damaged { .. })), "{damaged:?}");
        assert!(fs::read(folder.path().join(SEGMENT)).unwrap() == before, "{damaged:?}");
    }
}

#[test]
fn a_backup_that_is_older_than_its_receipts_opens_wherever_it_ends() {
    let (original, [first, second, third]) = crashed();
    // The backup may have read the second commit before it was written, or meanwhile.
    for unwritten in [first..second, first..first + BLOCK_BYTES, first + BLOCK_BYTES..second] {
        let folder = copy(&original, |segment| {
            segment[unwritten.clone()].fill(0);
            segment[second..third].fill(0);
        });
        let end = open(folder.path()).unwrap().reader().end();
        assert_eq!(end.offset() as usize, first, "{unwritten:?}");
    }
}

#[test]
fn a_commit_that_left_no_trace_is_damage_only_in_the_file_that_it_went_to() {
    let folder = tempfile::tempdir().unwrap();
    let [segment, copy] = [SEGMENT, "copy"].map(|name| folder.path().join(name));
    let mut log = open(folder.path()).unwrap();
    log.write_receipts();
    log.append(b"first", "blob".into());
    log.commit().unwrap();
    // A reused file has its full size from the start.
    let (mut earlier, end) = (fs::read(&segment).unwrap(), log.reader().end());
    earlier.resize(64 << 10, 0);
    log.append(b"second", "blob".into());
    log.commit().unwrap();
    drop(log);

    fs::write(&segment, &earlier).unwrap();
    assert!(matches!(open(folder.path()), Err(LogError::Damaged { .. })));
    fs::copy(&segment, &copy).unwrap();
    fs::rename(&copy, &segment).unwrap();
    assert_eq!(open(folder.path()).unwrap().reader().end(), end);
}
