//! Temporary files share the log's limit.

use std::sync::Arc;
use std::time::Duration;

use keelway_log::{Log, Options, SimDisk, TemporaryFile};

use crate::model::{Model, TINY};

const LIMIT_BYTES: u64 = 4 << 20;
const OPTIONS: Options =
    Options { limit_bytes: LIMIT_BYTES, most_lent_bytes: LIMIT_BYTES / 2, ..TINY };
const PART: [u8; 8192] = [1; 8192];

fn full_log(disk: &SimDisk) -> (Log, Model) {
    let (mut log, mut model) = (Log::open(Arc::new(disk.clone()), OPTIONS).unwrap(), Model::new(1));
    while model.kept_from == 0 {
        model.write(&mut log, 1).unwrap();
        log.measure_room(Duration::ZERO);
    }
    (log, model)
}

/// Without threads, a write fails where it would wait. Also returns the most that the disk held.
fn file_of(bytes: u64, disk: &SimDisk, log: &mut Log, model: &mut Model) -> (TemporaryFile, u64) {
    let (file, mut peak) = (log.reader().temporary_file().unwrap(), 0);
    for offset in (0..bytes).step_by(PART.len()) {
        let is_written = (0..3).any(|_| {
            let is_written = file.write_all_at(&PART, offset).is_ok();
            peak = peak.max(disk.used_bytes() + offset + u64::from(is_written) * PART.len() as u64);
            if !is_written {
                log.measure_room(Duration::ZERO);
                model.trim(log).unwrap();
            }
            is_written
        });
        assert!(is_written, "at byte {offset}");
    }
    (file, peak)
}

#[test]
fn a_full_log_and_its_temporary_files_keep_within_the_limit_together() {
    let disk = SimDisk::new(1);
    let (mut log, mut model) = full_log(&disk);
    let (file, peak) = file_of(LIMIT_BYTES / 2, &disk, &mut log, &mut model);
    assert!((LIMIT_BYTES / 8 * 7..=LIMIT_BYTES).contains(&peak), "{peak}");
    model.check(&log.reader());

    drop(file);
    log.measure_room(Duration::ZERO);
    let kept_from = model.kept_from;
    while model.kept_from == kept_from {
        model.write(&mut log, 1).unwrap();
    }
    assert!(disk.used_bytes() > LIMIT_BYTES / 4 * 3, "the log did not get its room back");
}

#[test]
fn a_small_temporary_file_trims_nothing_and_a_huge_one_only_half_of_the_log() {
    let disk = SimDisk::new(1);
    let (mut log, mut model) = full_log(&disk);
    let kept_from = model.kept_from;
    let _small = file_of(LIMIT_BYTES / 64, &disk, &mut log, &mut model);
    log.measure_room(Duration::ZERO);
    assert_eq!((model.kept_from, log.segment_to_trim()), (kept_from, None));

    let _huge = file_of(2 * LIMIT_BYTES, &disk, &mut log, &mut model);
    log.measure_room(Duration::ZERO);
    model.trim(&mut log).unwrap();
    assert!(log.reserved_bytes().abs_diff(LIMIT_BYTES / 2) < 2 * TINY.segment_bytes);
}
