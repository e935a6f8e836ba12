use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keelway_log::{
    BLOB_CELL_BYTES, Disk, DiskFile, Log, LogError, Options, Position, SimDisk, Syncs,
};
use rand::Rng;

use crate::model::{Model, TINY, open, segment_name};

#[test]
fn the_limit_covers_every_file() {
    for seed in 0..20 {
        let (disk, mut model) = (SimDisk::new(seed), Model::new(seed));
        let mut log = open(&disk).unwrap();
        for _ in 0..300 {
            model.write(&mut log, 1).unwrap();
            assert!(disk.used_bytes() <= TINY.limit_bytes, "seed {seed}: {}", disk.used_bytes());
        }
        assert!(log.reader().segments().count() >= 3, "no more is trimmed than need be");
        model.check(&log.reader());
    }
}

#[test]
fn a_lower_limit_applies_to_an_old_log() {
    let (disk, mut model) = (SimDisk::new(1), Model::new(1));
    model.write(&mut open(&disk).unwrap(), 60).unwrap();
    let lower = Options { limit_bytes: 160 << 10, segment_bytes: 32 << 10, ..TINY };
    let mut log = Log::open(Arc::new(disk.clone()), lower).unwrap();
    model.write(&mut log, 10).unwrap();
    assert!(disk.used_bytes() <= lower.limit_bytes);
    model.check(&log.reader());

    let too_low = Log::open(Arc::new(disk), Options::new(7, 100_000));
    assert!(matches!(too_low, Err(LogError::LimitTooSmall { .. })));
}

#[test]
fn a_trimmed_position_names_the_oldest_kept() {
    let (disk, mut model) = (SimDisk::new(2), Model::new(2));
    let mut log = open(&disk).unwrap();
    let reader = log.reader();
    let first = log.append(b"first", "blob".into());
    model.write(&mut log, 60).unwrap();
    let kept = Position::start_of(reader.segments().start);
    assert!(matches!(reader.blob(first), Err(LogError::Trimmed { oldest }) if oldest == kept));
    assert!(
        matches!(reader.entries(first, 1), Err(LogError::Trimmed { oldest }) if oldest == kept)
    );

    log.trim_through(u64::MAX).unwrap();
    assert_eq!(reader.segments().count(), 1);
}

#[test]
fn a_full_disk_stalls_commits_until_there_is_room() {
    let mut stalls = 0;
    for seed in 0..200 {
        let (disk, mut model) = (SimDisk::new(seed), Model::new(seed));
        let mut log = open(&disk).unwrap();
        for _ in 0..60 {
            disk.set_capacity(Some(disk.used_bytes() + model.random.random_range(0..20_000)));
            let end = log.reader().end();
            if let Err(error) = model.write(&mut log, 1) {
                assert!(matches!(error, LogError::Full { .. }), "{error}");
                assert_eq!(log.reader().end(), end);
                stalls += 1;
                model.append(&mut log);
                disk.set_capacity(None);
                model.commit(&mut log).unwrap();
            }
        }
        disk.power_loss();
        model.check(&open(&disk).unwrap().reader());
    }
    assert!(stalls > 200);
}

#[test]
fn trimming_makes_room_on_a_disk_smaller_than_the_limit() {
    let (disk, mut model) = (SimDisk::new(3), Model::new(3));
    let mut log =
        Log::open(Arc::new(disk.clone()), Options { limit_bytes: 1 << 30, ..TINY }).unwrap();
    disk.set_size(400 << 10);
    for _ in 0..200 {
        if model.write(&mut log, 1).is_err() {
            model.trim(&mut log).unwrap();
            model.commit(&mut log).unwrap();
        }
    }
    assert!(model.kept_from > 10 && log.reader().segments().count() >= 3);
    model.check(&log.reader());
}

#[test]
fn a_program_that_takes_all_free_room_gets_half_the_log_at_most() {
    for (size, least_kept_bytes) in [(2 << 20, 800 << 10), (1 << 40, 1800 << 10)] {
        let (disk, mut model) = (SimDisk::new(3), Model::new(3));
        let options = Options { limit_bytes: 1 << 30, ..TINY };
        let mut log = Log::open(Arc::new(disk.clone()), options).unwrap();
        disk.set_size(size);
        while disk.used_bytes() < 1800 << 10 {
            model.write(&mut log, 1).unwrap();
        }
        model.append(&mut log);
        disk.set_capacity(Some(0));
        for _ in 0..100 {
            _ = model.commit(&mut log);
            model.trim(&mut log).unwrap();
            model.append(&mut log);
        }
        assert!(disk.used_bytes() >= least_kept_bytes, "{}", disk.used_bytes());
        assert!(log.reader().stall().unwrap().to_string().contains("is full"));
        disk.set_capacity(None);
        model.commit(&mut log).unwrap();
        assert!(log.reader().stall().is_none());
        model.check(&log.reader());
    }
}

#[test]
fn a_log_that_reuses_its_files_on_a_full_disk_finds_room_for_its_first_commit_copies() {
    let disk = SimDisk::new(1);
    let open = || Log::open(Arc::new(disk.clone()), Options::new(7, (8 << 20) + 100_000)).unwrap();
    let (mut log, mut model) = (open(), Model::new(1));
    model.most_blob_bytes = 2000;
    model.write(&mut log, 3000).unwrap();
    drop(log);
    disk.set_size(1 << 30);
    disk.set_capacity(Some(disk.used_bytes()));
    model.write(&mut open(), 100).unwrap();

    let mut log = open();
    log.write_commit_copies(Syncs::One);
    model.write(&mut log, 4000).unwrap();
    disk.power_loss();
    model.check(&open().reader());
}

#[test]
fn a_lack_of_descriptors_stalls_commits_until_there_are_some() {
    let (disk, mut model) = (SimDisk::new(3), Model::new(3));
    let mut log = open(&disk).unwrap();
    for _ in 0..20 {
        disk.refuse_opens(true);
        while model.write(&mut log, 1).is_ok() {}
        assert!(log.reader().stall().unwrap().to_string().contains("no file descriptor"));
        disk.refuse_opens(false);
        model.commit(&mut log).unwrap();
    }
    disk.power_loss();
    model.check(&open(&disk).unwrap().reader());
}

#[test]
fn memory_serves_the_newest_blobs_and_no_more_than_its_share() {
    let mut log = open(&SimDisk::new(4)).unwrap();
    let blob = bytes::Bytes::from(vec![5; TINY.cache_bytes / 2]);
    let positions = [(); 3].map(|()| log.append(b"", blob.clone()));
    let reader = log.reader().memory_only();
    assert!(matches!(reader.blob(positions[2]), Err(LogError::NoRecord(_))), "not durable yet");
    log.commit().unwrap();
    assert_eq!(reader.blob(positions[2]).unwrap().as_ptr(), blob.as_ptr());
    assert!(matches!(reader.blob(positions[0]), Err(LogError::NotInMemory)));
    assert_eq!(log.reader().blob(positions[0]).unwrap(), blob);
    let page = reader.entries(Position::default(), 10).unwrap();
    assert_eq!(page.entries.len(), 3);
    assert!(reader.entries(page.next, 10).unwrap().entries.is_empty());
}

#[test]
fn blobs_that_leave_memory_after_a_reader_behind_has_listed_them_are_still_read_together() {
    let (disk, blob) = (SimDisk::new(4), bytes::Bytes::from(vec![5; 10_000]));
    let options =
        keelway_log::Options { cache_bytes: 2 << 20, ..keelway_log::Options::new(7, 1 << 30) };
    let mut log = keelway_log::Log::open(std::sync::Arc::new(disk.clone()), options).unwrap();
    let mut append_more_than_the_cache_holds = || {
        let positions = [(); 250].map(|()| log.append(b"", blob.clone()));
        log.commit().unwrap();
        (positions, log.reader().reading_ahead())
    };
    let (positions, reader) = append_more_than_the_cache_holds();
    reader.will_read(positions.map(|position| (position, blob.len())));
    append_more_than_the_cache_holds();
    let reads = disk.reads();
    assert!(positions.iter().all(|&position| reader.blob(position).unwrap() == blob));
    assert!(disk.reads() - reads < 25, "{} reads", disk.reads() - reads);
}

#[test]
fn a_small_blob_counts_for_the_whole_buffer_that_it_keeps() {
    let mut log = open(&SimDisk::new(4)).unwrap();
    let buffers = [(); 60].map(|()| bytes::Bytes::from(vec![5; BLOB_CELL_BYTES]));
    buffers.iter().for_each(|buffer| _ = log.append(b"", buffer.slice(..160)));
    log.commit().unwrap();
    let kept_bytes = buffers.iter().filter(|it| !it.is_unique()).count() * BLOB_CELL_BYTES;
    assert!((TINY.cache_bytes / 2..=TINY.cache_bytes).contains(&kept_bytes), "{kept_bytes}");
}

#[test]
fn an_empty_blob_costs_no_read() {
    let mut log = open(&SimDisk::new(4)).unwrap();
    let positions: Vec<_> = (0..1000).map(|_| log.append(b"meta", "".into())).collect();
    log.commit().unwrap();
    let reader = log.reader().memory_only();
    assert!(positions.iter().all(|&at| reader.blob(at).unwrap().is_empty()));
    log.start_segment("".into());
    log.commit().unwrap();
    assert!(positions.iter().all(|&at| reader.blob(at).unwrap().is_empty()));
}

#[test]
fn tiny_records_do_not_spend_the_limit_on_empty_room() {
    let disk = SimDisk::new(5);
    let options = Options::new(7, 16 << 20);
    let mut log = Log::open(Arc::new(disk.clone()), options).unwrap();
    let mut model = Model::new(5);
    model.most_blob_bytes = 100_000;
    model.write(&mut log, 300).unwrap();
    assert!(model.kept_from > 0, "from here on, files are reused at their full size");
    let per_commit = 1000;
    for _ in 0..200 {
        if log.wants_new_segment() {
            log.start_segment("".into());
        }
        (0..per_commit).for_each(|_| _ = log.append(&[1; 30], "".into()));
        model.commit(&mut log).unwrap();
        assert!(disk.used_bytes() <= options.limit_bytes);
    }
    let reader = log.reader();
    let kept = reader.entries(Position::start_of(reader.segments().start), usize::MAX).unwrap();
    let stored_bytes_each = 21 + 30 + 8 + 30;
    assert!(kept.entries.len() * stored_bytes_each > options.limit_bytes as usize / 2);
}

#[test]
fn a_removal_that_finds_the_disk_full_leaves_no_gap() {
    let (disk, mut model) = (SimDisk::new(1), Model::new(1));
    let mut log = open(&disk).unwrap();
    model.write(&mut log, 60).unwrap();
    let stuck = log.reader().segments().start;
    disk.refuse_name_changes(true);
    while log.reader().segments().start == stuck {
        model.write(&mut log, 1).unwrap();
    }
    disk.refuse_name_changes(false);
    model.write(&mut log, 60).unwrap();
    drop(log);
    model.check(&open(&disk).unwrap().reader());
    assert!(disk.used_bytes() <= TINY.limit_bytes);
}

#[test]
fn a_log_of_more_segments_than_a_start_measures_still_comes_to_its_size() {
    let disk = SimDisk::new(3).with_threads(Default::default);
    let options = Options { limit_bytes: 1 << 30, segment_bytes: 8 << 10, ..TINY };
    let mut log = Log::open(Arc::new(disk.clone()), options).unwrap();
    for _ in 0..3000 {
        log.start_segment("checkpoint".into());
        log.commit().unwrap();
    }
    let size = log.reserved_bytes();
    drop(log);
    let log = Log::open(Arc::new(disk), Options { limit_bytes: size - 1, ..options }).unwrap();
    let since = std::time::Instant::now();
    while log.segment_to_trim().is_none() {
        assert!(since.elapsed().as_secs() < 60, "{} of {size}", log.reserved_bytes());
        std::thread::yield_now();
    }
    assert_eq!((log.segment_to_trim(), log.reserved_bytes()), (Some(0), size));
}

#[test]
fn a_long_log_keeps_to_its_limit_while_a_start_measures_it() {
    // The disk is ample, and the log is past the size from which it saves its peak.
    let options =
        Options { limit_bytes: 12 << 20, segment_bytes: 8 << 10, least_kept_bytes: 0, ..TINY };
    let write = |log: &mut Log, segments| {
        for _ in 0..segments {
            log.start_segment("checkpoint".into());
            log.commit().unwrap();
            while let Some(segment) = log.last_segment_to_trim() {
                log.trim_through(segment).unwrap();
            }
        }
    };
    for segments in [1200, 1600] {
        let disk = SimDisk::new(3);
        let mut log = Log::open(Arc::new(disk.clone()), options).unwrap();
        write(&mut log, segments);
        log.measure_room(Default::default());
        let kept = log.reader().segments();
        drop(log);

        let disk = disk.with_threads(Default::default);
        let gate = Arc::new(Mutex::new(()));
        let slow = SlowToMeasure(disk.clone(), segment_name(kept.end - 1100), gate.clone());
        let (mut log, _closed);
        _closed = gate.lock().unwrap();
        log = Log::open(Arc::new(slow), options).unwrap();
        write(&mut log, 100);
        assert_eq!(log.reader().segments().start, kept.start + 100 * u64::from(kept.start > 0));
        write(&mut log, 400);
        let count = log.reader().segments().count() as u64;
        assert!((1500..=options.limit_bytes / options.segment_bytes).contains(&count), "{count}");
    }
}

/// Gives the size of one file only while the lock is free.
struct SlowToMeasure(SimDisk, String, Arc<Mutex<()>>);

impl Disk for SlowToMeasure {
    fn size_of(&self, name: &str) -> io::Result<u64> {
        let _turn = (name == self.1).then(|| self.2.lock());
        self.0.size_of(name)
    }

    fn folder(&self) -> &Path {
        self.0.folder()
    }

    fn list(&self, visit: &mut dyn FnMut(&str)) -> io::Result<()> {
        self.0.list(visit)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.open(name)
    }

    fn open_or_create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.open_or_create(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.0.sync_folder()
    }

    fn random(&self) -> u64 {
        self.0.random()
    }

    fn now(&self) -> Duration {
        self.0.now()
    }

    fn allows_threads(&self) -> bool {
        true
    }
}

#[test]
fn a_checkpoint_that_fills_its_segment_leaves_room_for_records() {
    let mut log = crate::model::open(&SimDisk::new(1)).unwrap();
    log.start_segment(vec![1; 70 << 10].into());
    let mut commits = 0;
    while !log.wants_new_segment() {
        log.append(b"meta", vec![2; 3000].into());
        log.commit().unwrap();
        commits += 1;
    }
    assert!((8..=10).contains(&commits), "{commits} commits of a block each, for half a segment");
}

#[test]
fn a_spare_that_the_next_trim_will_give_is_not_counted_as_taken() {
    let mut log = open(&SimDisk::new(1)).unwrap();
    let mut trims = 0;
    for _ in 0..200 {
        if log.wants_new_segment() {
            log.start_segment("checkpoint".into());
        }
        log.append(b"meta", vec![1; 3000].into());
        log.commit().unwrap();
        assert!(log.taken_bytes() <= TINY.limit_bytes, "{}", log.taken_bytes());
        if let Some(segment) = log.segment_to_trim() {
            assert!(log.reserved_bytes() > TINY.limit_bytes);
            log.trim_through(segment).unwrap();
            trims += 1;
        }
    }
    assert!(trims > 3);
}

#[test]
fn an_old_segment_of_another_user_is_removed_and_not_reused() {
    let (disk, mut model) = (SimDisk::new(1), Model::new(1));
    let mut log = open(&disk).unwrap();
    while log.reader().segments().start == 0 {
        model.write(&mut log, 1).unwrap();
    }
    let oldest = log.reader().segments().start;
    disk.forbid(&segment_name(oldest));
    while log.reader().segments().start < oldest + 3 {
        model.write(&mut log, 1).unwrap();
    }
    model.check(&log.reader());
}
