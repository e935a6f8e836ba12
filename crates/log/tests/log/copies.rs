//! What commit copies say of a log whose files were copied, and so have new inodes.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use keelway_log::{BLOCK_BYTES, Log, LogError, RealDisk, Syncs};
use tempfile::TempDir;

use crate::model::{TINY, read_all};

const SEGMENT: &str = "0000000000.segment";
/// The segment as it was then.
const AFTER_FIRST_COMMIT: &str = "early";

fn open(folder: &Path) -> Result<Log, LogError> {
    Log::open(Arc::new(RealDisk::open(folder).unwrap()), TINY)
}

/// A log that was not sealed, and where each of its three commits ends.
fn crashed() -> (TempDir, [usize; 3]) {
    let folder = tempfile::tempdir().unwrap();
    let mut log = open(folder.path()).unwrap();
    log.write_commit_copies(Syncs::One);
    let ends = [1, 2, 3].map(|byte| {
        log.append(b"set", vec![byte; 10_000].into());
        log.append(b"event", "".into());
        log.commit().unwrap();
        if byte == 1 {
            fs::copy(folder.path().join(SEGMENT), folder.path().join(AFTER_FIRST_COMMIT)).unwrap();
        }
        log.reader().end().offset() as usize
    });
    (folder, ends)
}

fn copy(original: &TempDir, change_segment: impl FnOnce(&mut [u8])) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    for name in ["identity", "receipts"].into_iter().filter(|it| original.path().join(it).exists())
    {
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
    let blocks = [
        start..start + BLOCK_BYTES,
        start..end - BLOCK_BYTES,
        start + BLOCK_BYTES..end,
        start..end,
    ];
    for damaged in bytes.into_iter().chain(blocks) {
        let folder = copy(&original, |it| it[damaged.clone()].iter_mut().for_each(|it| *it ^= 1));
        let before = fs::read(folder.path().join(SEGMENT)).unwrap();
        let read = open(folder.path()).and_then(|log| read_all(&log.reader()));
        assert!(matches!(read, Err(LogError::Damaged { .. })), "{damaged:?}");
        assert!(fs::read(folder.path().join(SEGMENT)).unwrap() == before, "{damaged:?}");
    }
}

#[test]
fn a_backup_of_a_running_log_opens_wherever_it_ends() {
    let (original, [first, second, third]) = crashed();
    // It read the file's start before the second commit, and that commit before it was written, or meanwhile.
    let early = fs::read(original.path().join(AFTER_FIRST_COMMIT)).unwrap();
    for unwritten in [first..second, first..first + BLOCK_BYTES, first + BLOCK_BYTES..second] {
        let folder = copy(&original, |segment| {
            segment[..first].copy_from_slice(&early);
            segment[unwritten.clone()].fill(0);
            segment[second..third].fill(0);
        });
        let end = open(folder.path()).unwrap().reader().end();
        assert_eq!(end.offset() as usize, first, "{unwritten:?}");
    }
}
