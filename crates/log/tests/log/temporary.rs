//! Temporary files share the log's limit, and never make it trim.

use std::sync::Arc;
use std::time::Duration;

use keelway_log::{Log, Options, SimDisk, TemporaryFile};

use crate::model::{Model, TINY};

const LIMIT_BYTES: u64 = 4 << 20;
const OWN_BYTES: u64 = LIMIT_BYTES / 32;
const OPTIONS: Options = Options { limit_bytes: LIMIT_BYTES, temporary_bytes: OWN_BYTES, ..TINY };
const PART: [u8; 8192] = [1; 8192];

fn fill(log: &mut Log, model: &mut Model, mut check: impl FnMut()) {
    while model.kept_from == 0 {
        model.write(log, 1).unwrap();
        log.measure_room(Duration::ZERO);
        check();
    }
}

fn full_log(disk: &SimDisk) -> (Log, Model) {
    let (mut log, mut model) = (Log::open(Arc::new(disk.clone()), OPTIONS).unwrap(), Model::new(1));
    fill(&mut log, &mut model, || {});
    (log, model)
}

/// Also returns how many of the bytes it took.
fn file_of(bytes: u64, log: &Log) -> (TemporaryFile, u64) {
    let file = log.reader().temporary_file().unwrap();
    let parts = (0..bytes).step_by(PART.len()).filter(|&at| file.write_all_at(&PART, at).unwrap());
    let taken = (parts.count() * PART.len()) as u64;
    (file, taken)
}

#[test]
fn a_full_log_and_its_temporary_files_keep_within_the_limit_together() {
    let disk = SimDisk::new(1);
    let (mut log, mut model) = full_log(&disk);
    let (small, _) = file_of(OWN_BYTES / 2, &log);
    let (huge, taken) = file_of(2 * LIMIT_BYTES, &log);
    assert!(disk.used_bytes() + OWN_BYTES / 2 + taken <= LIMIT_BYTES, "{taken}");
    assert!(disk.used_bytes() > LIMIT_BYTES / 4 * 3, "the log does not use its room");
    let mut read_back = [0; PART.len()];
    assert!(small.read_exact_at(&mut read_back, 0).unwrap() && read_back == PART);
    assert!(!huge.read_exact_at(&mut [0], 0).unwrap());

    log.measure_room(Duration::ZERO);
    assert_eq!(log.segment_to_trim(), None);
    model.check(&log.reader());
}

#[test]
fn a_growing_log_takes_its_room_back_from_a_temporary_file() {
    let disk = SimDisk::new(1);
    let mut log = Log::open(Arc::new(disk.clone()), OPTIONS).unwrap();
    log.measure_room(Duration::ZERO);
    let (file, taken) = file_of(LIMIT_BYTES / 4, &log);
    assert!(file.is_kept());
    let fits = || assert!(!file.is_kept() || disk.used_bytes() + taken <= LIMIT_BYTES);
    fill(&mut log, &mut Model::new(1), fits);
    assert!(!file.is_kept());
}

#[test]
fn only_a_stale_temporary_file_makes_way_for_a_newer_one() {
    let disk = SimDisk::new(1);
    let (log, _) = full_log(&disk);
    let (old, _) = file_of(OWN_BYTES, &log);
    assert!(!file_of(OWN_BYTES, &log).0.is_kept() && old.is_kept());
    disk.set_time(Duration::from_secs(60));
    assert!(file_of(OWN_BYTES, &log).0.is_kept() && !old.is_kept());
}
