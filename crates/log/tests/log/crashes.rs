use std::sync::Arc;

use keelway_log::{BLOCK_BYTES, Blocks, Disk, LogError, LogReader, SimDisk};
use rand::Rng;

use crate::model::{Model, open, read_all, segment_name};

/// Enough to wrap the tiny log, so that files are reused.
const COMMITS: usize = 50;

fn run(disk: &SimDisk, model: &mut Model, commits: usize) -> Result<(), LogError> {
    model.write(&mut open(disk)?, commits)
}

/// Opens the log, and checks that what it shows survives a power cut and that it can go on.
fn check_recovery(disk: &SimDisk, model: &mut Model) {
    model.check(&open(disk).unwrap().reader());
    disk.power_loss();
    let mut log = open(disk).unwrap();
    model.check(&log.reader());
    model.write(&mut log, 8).unwrap();
    disk.power_loss();
    model.check(&open(disk).unwrap().reader());
}

/// Calls `fault` with a fresh disk for every step that an undisturbed run takes.
fn at_every_step(fault: impl Fn(&SimDisk, &mut Model, u64)) {
    for seed in 0..8 {
        let calm = SimDisk::new(seed);
        let mut model = Model::new(seed);
        run(&calm, &mut model, COMMITS).unwrap();
        assert!(model.kept_from > 2, "the run must reuse files");
        for step in 0..calm.steps() {
            let (disk, mut model) = (SimDisk::new(seed << 32 | step), Model::new(seed));
            println!("seed {seed}, step {step}");
            fault(&disk, &mut model, step);
            check_recovery(&disk, &mut model);
        }
    }
}

#[test]
fn power_loss_at_every_step() {
    at_every_step(|disk, model, step| {
        disk.crash_after(step);
        _ = run(disk, model, COMMITS);
        assert!(disk.has_crashed());
        disk.power_loss();
    });
}

#[test]
fn kill_at_every_step() {
    at_every_step(|disk, model, step| {
        disk.crash_after(step);
        _ = run(disk, model, COMMITS);
        assert!(disk.has_crashed());
        disk.kill();
    });
}

#[test]
fn a_failed_sync_is_final() {
    for syncs in 0..80 {
        let (disk, mut model) = (SimDisk::new(syncs), Model::new(syncs));
        let mut log = open(&disk).unwrap();
        disk.fail_sync_after(syncs);
        let error = model.write(&mut log, 100).unwrap_err();
        assert!(error.to_string().contains("simulated sync failure"), "{error}");
        let steps = disk.steps();
        assert!(matches!(log.commit(), Err(LogError::Io { .. })));
        assert_eq!(disk.steps(), steps, "a failed log writes no more");
        disk.kill();
        check_recovery(&disk, &mut model);
    }
}

/// Crashes come so close together that they hit recovery, and tear a commit over a torn one.
#[test]
fn crashes_in_quick_succession() {
    for seed in 0..150 {
        println!("seed {seed}");
        let (disk, mut model) = (SimDisk::new(seed), Model::new(seed));
        for _ in 0..80 {
            disk.crash_after(model.random.random_range(0..14));
            if let Ok(mut log) = open(&disk)
                && !disk.has_crashed()
            {
                model.check(&log.reader());
                model.write(&mut log, 100).unwrap_err();
            }
            assert!(disk.has_crashed());
            if model.random.random_ratio(1, 3) { disk.kill() } else { disk.power_loss() }
        }
        check_recovery(&disk, &mut model);
    }
}

#[test]
fn a_discarded_commit_never_comes_back() {
    let disk = SimDisk::new(1);
    let mut log = open(&disk).unwrap();
    log.append(b"kept", "".into());
    log.commit().unwrap();
    log.append(b"torn", vec![1; 2 * BLOCK_BYTES].into());
    log.commit().unwrap();
    let file = disk.open(&segment_name(0)).unwrap();
    let middle = 2 * BLOCK_BYTES as u64;
    file.write_durably(middle, &Blocks::zeroed(BLOCK_BYTES)).unwrap();
    let mended = read_all(&open(&disk).unwrap().reader()).unwrap();
    assert_eq!(mended.len(), 2, "the checkpoint and one record");

    // All that a later attempt gets onto the disk is the very block that the first one lacked.
    file.write_durably(middle, &Blocks::holding(&[1; BLOCK_BYTES])).unwrap();
    assert_eq!(read_all(&open(&disk).unwrap().reader()).unwrap(), mended);
}

/// A leader knows the format and can guess offsets, so it can fill a blob with another log's commits.
#[test]
fn commits_inside_a_blob_are_not_commits() {
    let other = SimDisk::new(2);
    Model::new(2).write(&mut open(&other).unwrap(), 5).unwrap();
    let forged = other.open(&segment_name(0)).unwrap().read(0, 64 << 10).unwrap();

    let disk = SimDisk::new(3);
    let mut log = open(&disk).unwrap();
    log.append(b"kept", "".into());
    log.commit().unwrap();
    let kept = read_all(&log.reader()).unwrap();
    let record_head_bytes = 21;
    let blob_start = log.append(b"", "".into()).offset() as usize + 2 * record_head_bytes;
    log.append(b"", forged.slice(blob_start..));
    log.commit().unwrap();
    let written = disk.open(&segment_name(0)).unwrap().read(0, 64 << 10).unwrap();
    assert_eq!(
        written[blob_start..],
        forged[blob_start..],
        "the forged commits sit at their own offsets"
    );

    disk.rot_at(&segment_name(0), BLOCK_BYTES as u64);
    assert_eq!(read_all(&open(&disk).unwrap().reader()).unwrap(), kept);
}

#[test]
fn reading_and_idling_write_nothing() {
    let (disk, mut model) = (SimDisk::new(4), Model::new(4));
    let mut log = open(&disk).unwrap();
    model.write(&mut log, COMMITS).unwrap();
    let steps = disk.steps();
    log.commit().unwrap();
    model.check(&LogReader::open(Arc::new(disk.clone())).unwrap());
    assert_eq!(disk.steps(), steps);
}

#[test]
fn records_of_two_attempts_do_not_make_a_commit() {
    let disk = SimDisk::new(5);
    let mut log = open(&disk).unwrap();
    log.append(b"kept", "".into());
    log.commit().unwrap();
    let (before, kept) = (disk.snapshot(), read_all(&log.reader()).unwrap());
    let second_record = 2 * BLOCK_BYTES as u64;
    let attempt = |last_meta: &[u8]| {
        disk.rollback(&before);
        let mut log = open(&disk).unwrap();
        let commit_and_record_heads = 36 + 21;
        log.append(b"", vec![1; BLOCK_BYTES - commit_and_record_heads].into());
        assert_eq!(u64::from(log.append(last_meta, "".into()).offset()), second_record);
        log.commit().unwrap();
        disk.open(&segment_name(0)).unwrap()
    };
    let left_over = attempt(b"old").read(second_record, BLOCK_BYTES).unwrap();
    attempt(b"new").write_durably(second_record, &Blocks::holding(&left_over)).unwrap();
    assert_eq!(read_all(&open(&disk).unwrap().reader()).unwrap(), kept);
}
