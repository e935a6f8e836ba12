//! Logs of format 3, whose last commits have receipts in a file of their own.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use keelway_log::{BLOCK_BYTES, Disk, Log, LogError, LogReader, RealDisk, Syncs};
use tempfile::TempDir;
use twox_hash::XxHash3_64;

use crate::model::{TINY, read_all};
use crate::real_disk::end_writer;

const SEGMENT: &str = "0000000000.segment";

fn open(folder: &Path) -> Result<Log, LogError> {
    Log::open(Arc::new(RealDisk::open(folder).unwrap()), TINY)
}

/// Turns a log of one segment without commit copies into what 0.6.0 would have written.
fn lower_format(folder: &Path, ends: &[usize]) {
    let sealed = |seed, body: &[u8]| {
        let mut block = [&XxHash3_64::oneshot_with_seed(seed, body).to_le_bytes(), body].concat();
        block.resize(BLOCK_BYTES, 0);
        block
    };
    let mut identity = fs::read(folder.join("identity")).unwrap();
    identity[16] = 3;
    fs::write(folder.join("identity"), sealed(0, &identity[8..])).unwrap();
    let secret = u64::from_le_bytes(identity[20..28].try_into().unwrap());
    let id = RealDisk::open_read_only(folder).unwrap().open(SEGMENT).unwrap().id();
    let receipt = |(start, end)| sealed(secret, &borsh::to_vec(&(start, end, id)).unwrap());
    let receipts: Vec<u8> = [&0].into_iter().chain(ends).zip(ends).flat_map(receipt).collect();
    fs::write(folder.join("receipts"), receipts).unwrap();
}

/// A log that was not sealed, and where each of its three commits ends.
fn crashed() -> (TempDir, [usize; 3]) {
    let folder = tempfile::tempdir().unwrap();
    let mut log = open(folder.path()).unwrap();
    let ends = [1, 2, 3].map(|byte| {
        log.append(b"set", vec![byte; 10_000].into());
        log.append(b"event", "".into());
        log.commit().unwrap();
        log.reader().end().offset() as usize
    });
    lower_format(folder.path(), &ends);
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
fn in_a_copy_damage_to_the_last_commit_with_a_receipt_is_named_and_not_erased() {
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
    log.append(b"first", "blob".into());
    log.commit().unwrap();
    // A reused file has its full size from the start.
    let (mut earlier, end) = (fs::read(&segment).unwrap(), log.reader().end());
    earlier.resize(64 << 10, 0);
    log.append(b"second", "blob".into());
    log.commit().unwrap();
    lower_format(folder.path(), &[end, log.reader().end()].map(|it| it.offset() as usize));
    drop(log);

    fs::write(&segment, &earlier).unwrap();
    assert!(matches!(open(folder.path()), Err(LogError::Damaged { .. })));
    fs::copy(&segment, &copy).unwrap();
    fs::rename(&copy, &segment).unwrap();
    assert_eq!(open(folder.path()).unwrap().reader().end(), end);
}

#[test]
fn the_first_commit_raises_the_format_and_brings_commit_copies_in_place_of_the_receipts() {
    let (folder, _) = crashed();
    let mut log = open(folder.path()).unwrap();
    let before = read_all(&log.reader()).unwrap();
    log.write_commit_copies(Syncs::One);
    log.append(b"first", "".into());
    log.commit().unwrap();
    assert!(!folder.path().join("receipts").exists());
    assert_eq!(fs::read(folder.path().join("identity")).unwrap()[16], 5);
    let (start, last) = (log.reader().end(), log.append(b"last", "blob".into()));
    log.commit().unwrap();
    let read = || LogReader::open(Arc::new(RealDisk::open_read_only(folder.path()).unwrap()));
    assert!(read_all(&read().unwrap()).unwrap().iter().take(before.len()).eq(&before));

    end_writer(log, folder.path());
    let mut segment = fs::read(folder.path().join(SEGMENT)).unwrap();
    segment[start.offset() as usize..].fill(0);
    fs::write(folder.path().join(SEGMENT), segment).unwrap();
    assert_eq!(read().unwrap().blob(last).unwrap(), "blob");
}
