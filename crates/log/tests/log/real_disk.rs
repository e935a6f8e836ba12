use std::sync::Arc;

use keelway_log::{
    BLOCK_BYTES, Blocks, Disk, Log, LogError, LogReader, Options, Position, RealDisk, Syncs,
};
use rustix::fs::{SeekFrom, seek};

use crate::model::{Model, TINY, read_all};

#[test]
fn direct_and_buffered_writers_share_one_format() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("data/log");
    let mut model = Model::new(1);
    for buffered in [false, true, false] {
        let disk = RealDisk::open(&path).unwrap();
        let mut log =
            Log::open(Arc::new(if buffered { disk.buffered() } else { disk }), TINY).unwrap();
        model.check(&log.reader());
        model.write(&mut log, 60).unwrap();
        model.check(&log.reader());
    }
    let used: u64 =
        path.read_dir().unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!(used <= TINY.limit_bytes);
}

#[test]
fn a_second_writer_is_refused_and_a_reader_is_not() {
    let folder = tempfile::tempdir().unwrap();
    let read_only = || LogReader::open(Arc::new(RealDisk::open_read_only(&folder).unwrap()));
    assert!(matches!(read_only(), Err(LogError::NoLog { .. })));

    let mut log = Log::open(Arc::new(RealDisk::open(&folder).unwrap()), TINY).unwrap();
    let mut model = Model::new(2);
    model.write(&mut log, 8).unwrap();
    assert!(matches!(RealDisk::open(&folder), Err(LogError::Locked { .. })));
    let reader = read_only().unwrap();
    model.check(&reader);

    let stale = read_only().unwrap();
    model.write(&mut log, 100).unwrap();
    drop(log);
    assert!(matches!(stale.checkpoint(0), Err(LogError::Trimmed { .. })));
}

#[test]
fn the_oldest_checkpoint_is_read_ahead_after_a_trim() {
    let (folder, mut model) = (tempfile::tempdir().unwrap(), Model::new(3));
    let mut log = Log::open(Arc::new(RealDisk::open(&folder).unwrap()), TINY).unwrap();
    while model.kept_from == 0 {
        model.write(&mut log, 1).unwrap();
    }
    keelway_pool::settle();
    let checkpoint = log.reader().memory_only().checkpoint(model.kept_from).unwrap();
    assert_eq!(checkpoint, model.committed[&Position::start_of(model.kept_from)].1);
}

#[test]
fn a_light_log_stays_small() {
    let folder = tempfile::tempdir().unwrap();
    let mut log =
        Log::open(Arc::new(RealDisk::open(&folder).unwrap()), Options::new(7, 16 << 30)).unwrap();
    Model::new(3).write(&mut log, 50).unwrap();
    drop(log);
    let used: u64 =
        folder.path().read_dir().unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!(used < 1 << 20);
}

#[test]
fn taking_room_keeps_what_a_file_holds_and_both_writes_of_a_commit_arrive() {
    let (folder, block) = (tempfile::tempdir().unwrap(), BLOCK_BYTES as u64);
    let file = RealDisk::open(&folder).unwrap().open_or_create("file").unwrap();
    let [old, commit, commit_copy] = [1, 2, 3].map(|it| Blocks::holding(&[it; BLOCK_BYTES]));
    file.write_durably(0, &old).unwrap();
    file.allocate(200 * block, 100 * block).unwrap();
    file.write_both_durably([(150 * block, &commit), (99 * block, &commit_copy)]).unwrap();
    let mut expected = vec![0; 200 * BLOCK_BYTES];
    for (at, byte) in [(0, 1), (150, 2), (99, 3)] {
        expected[at * BLOCK_BYTES..][..BLOCK_BYTES].fill(byte);
    }
    assert!(file.read(0, 201 * BLOCK_BYTES).unwrap() == expected);
}

#[test]
fn a_busy_logs_new_file_has_no_hole_among_its_commit_copies() {
    let folder = tempfile::tempdir().unwrap();
    let options = Options { segment_bytes: 1 << 20, ..Options::new(7, 1 << 30) };
    let mut log = Log::open(Arc::new(RealDisk::open(&folder).unwrap()), options).unwrap();
    log.write_commit_copies(Syncs::One);
    // A log is busy if this takes under 2 s, which a stalled machine may need several tries for.
    let next = folder.path().join("0000000001.segment");
    while next.metadata().map_or(0, |it| it.len()) == 0 {
        log.append(&[], vec![1; 128 << 10].into());
        log.commit().unwrap();
        keelway_pool::settle();
    }
    log.start_segment(vec![1; 100].into());
    log.commit().unwrap();
    let first_hole = seek(std::fs::File::open(next).unwrap(), SeekFrom::Hole(0)).unwrap();
    assert!(first_hole >= log.reader().end().offset().into(), "a hole at {first_hole}");
}

/// Files are reused under the readers' feet, which must never look like damage or give other bytes.
#[test]
fn readers_race_a_wrapping_writer() {
    let folder = tempfile::tempdir().unwrap();
    let mut log = Log::open(Arc::new(RealDisk::open(&folder).unwrap()), TINY).unwrap();
    let mut model = Model::new(4);
    model.write(&mut log, 1).unwrap();
    let reader = log.reader();
    let writer = std::thread::spawn(move || model.write(&mut log, 600).map(|()| model.committed));
    let mut seen = Vec::new();
    while !writer.is_finished() {
        let outside = LogReader::open(Arc::new(RealDisk::open_read_only(&folder).unwrap()));
        let ahead = outside.clone().map(|outside| outside.reading_ahead());
        for racer in [ahead, outside, Ok(reader.reading_ahead()), Ok(reader.clone())] {
            match racer.and_then(|racer| read_all(&racer)) {
                Ok(records) if seen.len() < 200 => seen.push(records),
                Ok(_) | Err(LogError::Trimmed { .. }) => {}
                Err(other) => panic!("{other}"),
            }
        }
    }
    seen.push(read_all(&reader).unwrap());
    let committed = writer.join().unwrap().unwrap();
    assert!(seen.iter().flatten().all(|(position, record)| committed[position] == *record));
    assert!(reader.end() > Position::start_of(50));
}

/// Records of all sizes straddle the reads, in a sealed segment and in the growing one.
#[test]
fn a_backlog_reads_the_same_with_any_hints() {
    let folder = tempfile::tempdir().unwrap();
    let options =
        Options { segment_bytes: 12 << 20, cache_bytes: 8 << 20, ..Options::new(7, 1 << 30) };
    let mut log = Log::open(Arc::new(RealDisk::open(&folder).unwrap()), options).unwrap();
    let mut model = Model::new(5);
    model.most_blob_bytes = 100_000;
    for _ in 0..4 {
        model.write(&mut log, 60).unwrap();
        model.check(&log.reader());
    }
    assert!(log.reader().segments().count() > 1);

    let open = || LogReader::open(Arc::new(RealDisk::open_read_only(&folder).unwrap())).unwrap();
    let records = model.committed.iter().filter(|(position, _)| position.offset() > 0);
    let hinted = |scale: fn(usize) -> usize| {
        let reader = open().reading_ahead();
        reader.will_read(
            records.clone().rev().step_by(2).map(|(at, (_, blob))| (*at, scale(blob.len()))),
        );
        reader.will_read([(Position::from(u64::MAX), 1), (Position::from(12_345), usize::MAX)]);
        reader
    };
    for reader in [open(), open().holding(0), hinted(|len| len), hinted(|len| len / 2)] {
        reader.check_segment(0).unwrap();
        assert!(records.clone().rev().all(|(at, (_, blob))| reader.blob(*at).unwrap() == blob));
    }
}

#[test]
fn many_segments_are_listed_in_order_and_a_failure_ends_the_listing() {
    let folder = tempfile::tempdir().unwrap();
    let options = Options { limit_bytes: 1 << 30, ..TINY };
    let mut log = Log::open(Arc::new(RealDisk::open(&folder).unwrap()), options).unwrap();
    let mut model = Model::new(6);
    model.write(&mut log, 300).unwrap();
    let reader = log.reader();
    assert!(reader.segments().count() > 32);
    model.check(&reader);
    let listed = reader.visit_entries(3, |entry| Err(LogError::NoRecord(entry.position)));
    assert!(matches!(listed, Err(LogError::NoRecord(position)) if position.segment() == 3));
}

#[test]
fn writes_do_not_overlap_where_direct_io_goes_through_the_page_cache() {
    use keelway_log::Disk;
    // A tmpfs accepts `O_DIRECT` since Linux 6.6.
    let Ok(folder) = tempfile::tempdir_in("/dev/shm") else { return };
    let disk = RealDisk::open(folder.path()).unwrap();
    assert!(!disk.open_or_create("file").unwrap().allows_overlap());
}

/// Waits until the log's threads have let go of the folder too.
pub fn end_writer(log: Log, folder: &std::path::Path) {
    drop(log);
    std::fs::File::open(folder).unwrap().lock_shared().unwrap();
}

/// Bug 3113. A commit's copy can reach the disk before the rest of it.
#[test]
fn a_reader_takes_a_faulty_last_commit_for_torn_only_once_its_writer_has_gone() {
    use std::os::unix::fs::FileExt;
    for lacks_head in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let read = || LogReader::open(Arc::new(RealDisk::open_read_only(&folder).unwrap()));
        let mut log = Log::open(Arc::new(RealDisk::open(&folder).unwrap()), TINY).unwrap();
        log.write_commit_copies(keelway_log::Syncs::One);
        Model::new(4).write(&mut log, 1).unwrap();
        let start = log.reader().end();
        log.append_replaceable(b"set", vec![7; 10_000].into());
        log.commit().unwrap();
        let path = folder.path().join(crate::model::segment_name(start.segment()));
        let file = std::fs::File::options().write(true).open(path).unwrap();
        let lost = u64::from(start.offset()) + if lacks_head { 0 } else { 4096 };
        file.write_all_at(&[0; 4096], lost).unwrap();

        let beside = read().unwrap();
        assert_eq!((beside.end(), beside.torn().len()), (start, 0));
        let end = log.reader().end();
        end_writer(log, folder.path());
        let after = read().unwrap();
        assert_eq!((after.end(), after.torn().len()), (end, 1));
    }
}
