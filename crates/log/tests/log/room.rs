//! A disk that other programs use too.

use std::sync::Arc;
use std::time::Duration;

use keelway_log::{Disk, Log, LogError, LogReader, Options, RealDisk, SimDisk};

use crate::model::{Model, TINY, open, read_all};

const DISK_BYTES: u64 = 4 << 20;
const MARGIN_BYTES: u64 = DISK_BYTES / 8;
const FULL_BYTES: u64 = 3 << 20;
const OPTIONS: Options = Options {
    limit_bytes: FULL_BYTES + (1 << 20),
    temporary_bytes: 1 << 20,
    least_kept_bytes: 256 << 10,
    ..TINY
};

fn full_log() -> (SimDisk, Model, Log) {
    let (disk, mut model) = (SimDisk::new(1), Model::new(1));
    disk.set_size(DISK_BYTES);
    let mut log = Log::open(Arc::new(disk.clone()), OPTIONS).unwrap();
    while model.kept_from == 0 {
        model.write(&mut log, 1).unwrap();
        log.measure_room(Duration::ZERO);
    }
    (disk, model, log)
}

fn make_room(log: &mut Log, model: &mut Model) {
    log.measure_room(Duration::ZERO);
    model.trim(log).unwrap();
}

#[test]
fn restarts_give_a_greedy_program_no_more_of_the_log() {
    let (disk, mut model, mut log) = full_log();
    let peak = disk.used_bytes();
    for _ in 0..5 {
        for _ in 0..30 {
            disk.set_capacity(Some(disk.used_bytes()));
            make_room(&mut log, &mut model);
            _ = log.reader().temporary_file().unwrap().write_all_at(&[1; 1 << 20], 0);
        }
        assert!(log.reader().room().is_lacking());
        drop(log);
        log = Log::open(Arc::new(disk.clone()), OPTIONS).unwrap();
    }
    assert!((peak * 2 / 5..peak * 3 / 5).contains(&disk.used_bytes()), "{}", disk.used_bytes());
}

/// Bug 12110.
#[test]
fn a_disk_that_fills_before_a_grown_log_is_measured_does_not_cost_it_its_floor() {
    let (disk, mut model) = (SimDisk::new(1), Model::new(1));
    disk.set_size(4 * DISK_BYTES);
    let mut log = Log::open(Arc::new(disk.clone()), OPTIONS).unwrap();
    model.write(&mut log, 10).unwrap();
    log.measure_room(Duration::ZERO);
    while model.kept_from == 0 {
        model.write(&mut log, 1).unwrap();
    }
    let peak = disk.used_bytes();
    for _ in 0..5 {
        for _ in 0..30 {
            disk.set_capacity(Some(disk.used_bytes()));
            make_room(&mut log, &mut model);
        }
        drop(log);
        log = Log::open(Arc::new(disk.clone()), OPTIONS).unwrap();
    }
    assert!((peak * 2 / 5..peak * 3 / 5).contains(&disk.used_bytes()), "{}", disk.used_bytes());
}

#[test]
fn a_log_on_a_crowded_disk_leaves_room_for_other_files_and_takes_it_back() {
    let (disk, mut model, mut log) = full_log();
    let (reader, left) = (log.reader(), disk.used_bytes());
    disk.set_capacity(Some(left));
    for second in 0..300 {
        log.measure_room(Duration::from_secs(second));
        model.write(&mut log, 1).unwrap();
    }
    let capacity = reader.room().capacity_bytes();
    assert!(capacity.abs_diff(left - MARGIN_BYTES) < 16 << 10, "{capacity}");
    assert!(!reader.room().is_lacking());
    assert!(reader.temporary_file().unwrap().write_all_at(&[1; 400 << 10], 0).unwrap());

    disk.set_capacity(Some(DISK_BYTES));
    make_room(&mut log, &mut model);
    assert_eq!(reader.room().capacity_bytes(), FULL_BYTES);
    model.check(&reader);
}

#[test]
fn a_write_that_a_quota_refuses_has_the_log_make_room_for_a_while() {
    let (disk, mut model, mut log) = full_log();
    let (before, room) = (disk.used_bytes(), log.reader().room().clone());
    let write = || Err::<(), _>(std::io::Error::from(std::io::ErrorKind::QuotaExceeded));
    // The second refusal stands for one that came before the trim was done.
    for _ in 0..2 {
        room.write(Duration::ZERO, write).unwrap_err();
        make_room(&mut log, &mut model);
    }
    assert!((MARGIN_BYTES * 3 / 4..MARGIN_BYTES * 3 / 2).contains(&(before - disk.used_bytes())));
    log.measure_room(Duration::from_secs(100));
    assert_eq!(room.capacity_bytes(), FULL_BYTES);
}

#[test]
fn room_that_shows_late_is_given_once() {
    let (disk, mut model, mut log) = full_log();
    let before = disk.used_bytes();
    for _ in 0..10 {
        disk.set_capacity(Some(disk.used_bytes() + MARGIN_BYTES / 2));
        make_room(&mut log, &mut model);
    }
    assert!((1..MARGIN_BYTES).contains(&(before - disk.used_bytes())));
}

#[test]
fn a_new_log_on_a_full_disk_waits_for_room() {
    let disk = SimDisk::new(1);
    disk.set_capacity(Some(0));
    let mut log = open(&disk).unwrap();
    let position = log.append(b"meta", "blob".into());
    assert!(matches!(log.commit(), Err(LogError::Full { .. })));
    disk.set_capacity(None);
    log.commit().unwrap();
    disk.power_loss();
    assert_eq!(open(&disk).unwrap().reader().blob(position).unwrap(), "blob");
}

#[test]
fn a_log_that_takes_the_place_of_an_open_one_is_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let [path, other, moved] = ["log", "other", "moved"].map(|name| folder.path().join(name));
    let open = |path| Log::open(Arc::new(RealDisk::open(path).unwrap()), TINY).unwrap();
    let read = |path| LogReader::open(Arc::new(RealDisk::open_read_only(path).unwrap())).unwrap();
    Model::new(2).write(&mut open(&other), 20).unwrap();
    let others = read_all(&read(&other)).unwrap();

    let (mut log, mut model) = (open(&path), Model::new(3));
    assert!(!log.reader().is_displaced());
    std::fs::rename(&path, &moved).unwrap();
    std::fs::rename(&other, &path).unwrap();
    model.write(&mut log, 100).unwrap();
    assert!(log.reader().is_displaced());
    drop(log);
    model.check(&read(&moved));
    assert!(read_all(&read(&path)).unwrap() == others);
    assert!(RealDisk::open_read_only(&path).unwrap().free_bytes().is_some());
}

#[test]
fn a_peak_from_before_a_lower_limit_or_a_removal_stalls_no_log() {
    for is_by_hand in [false, true] {
        let (disk, mut model, mut log) = full_log();
        if is_by_hand {
            model.kept_from = log.reader().segments().end - 6;
            log.trim_through(model.kept_from - 1).unwrap();
        } else {
            drop(log);
            let lower = Options { limit_bytes: 400 << 10, ..OPTIONS };
            log = Log::open(Arc::new(disk.clone()), lower).unwrap();
            make_room(&mut log, &mut model);
            assert!(Log::saved_peak_bytes(Arc::new(disk.clone())) <= lower.limit_bytes);
        }
        drop(log);
        disk.set_capacity(Some(1 << 20));
        log = Log::open(Arc::new(disk.clone()), OPTIONS).unwrap();
        let until = log.reader().end().segment() + 40;
        while log.reader().end().segment() < until {
            model.write(&mut log, 1).unwrap();
            log.measure_room(Duration::ZERO);
        }
    }
}
