//! Commits that a start puts back from their copies, and the blobs that they then lack.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use keelway_log::{
    BLOCK_BYTES, Blocks, Disk, KEPT_BLOB_BYTES, Log, LogError, LogReader, Position, SimDisk, Syncs,
};

use crate::model::{Model, Records, open, read_all, segment_name};

const SET: &[u8] = &[7; 10_000];

struct Crashed {
    disk: SimDisk,
    records: Records,
    /// The last commit, which readers have seen, and its set.
    commit: Range<Position>,
    set: Position,
}

fn start(disk: &SimDisk) -> Log {
    let mut log = open(disk).unwrap();
    log.write_commit_copies(Syncs::One);
    log
}

fn crashed(seed: u64) -> Crashed {
    let (disk, mut model) = (SimDisk::new(seed), Model::new(seed));
    let mut log = start(&disk);
    model.write(&mut log, 1 + seed as usize).unwrap();
    let (start, set) = (log.reader().end(), log.append_replaceable(b"set", SET.into()));
    log.append(b"event", "proof".into());
    log.commit().unwrap();
    let (records, commit) = (read_all(&log.reader()).unwrap(), start..log.reader().end());
    disk.power_loss();
    Crashed { disk, records, commit, set }
}

impl Crashed {
    fn lose(&self, offsets: Range<u32>) {
        let file = self.disk.open(&segment_name(self.set.segment())).unwrap();
        file.write_durably(offsets.start.into(), &Blocks::zeroed(offsets.len())).unwrap();
    }

    fn lose_commit(&self) {
        self.lose(self.commit.start.offset()..self.commit.end.offset());
    }

    fn assert_lacks_only_the_set(&self, reader: &LogReader) {
        let torn = Vec::from_iter(reader.torn().into_iter().map(|it| (it.position, it.meta)));
        assert_eq!(torn, [(self.set, Bytes::from("set"))]);
        assert!(matches!(reader.blob(self.set), Err(LogError::Torn { .. })));
        let event = &reader.entries(self.set.after(), 1).unwrap().entries[0];
        assert!(event.meta == "event" && reader.blob(event.position).unwrap() == "proof");
    }
}

#[test]
fn a_commit_takes_one_sync() {
    let disk = SimDisk::new(1);
    let mut log = start(&disk);
    for is_first in [true, false] {
        log.append_replaceable(b"set", SET.into());
        (!is_first).then(|| disk.fail_sync_after(1));
        log.commit().unwrap();
    }
}

#[test]
fn a_commit_that_was_shown_keeps_its_records_whichever_of_its_blocks_are_lost() {
    for seed in 0..30 {
        let it = crashed(seed);
        let (intact, block) = (it.disk.snapshot(), BLOCK_BYTES as u32);
        let (start, end) = (it.commit.start.offset(), it.commit.end.offset());
        for lost in [start..end, start..start + block, start + block..end - block, end - block..end]
        {
            it.disk.rollback(&intact);
            it.lose(lost);
            let steps = it.disk.steps();
            it.assert_lacks_only_the_set(&LogReader::open(Arc::new(it.disk.clone())).unwrap());
            assert_eq!(it.disk.steps(), steps, "a reader writes nothing");

            let reader = open(&it.disk).unwrap().reader();
            it.assert_lacks_only_the_set(&reader);
            assert!(reader.restore(it.set, SET).unwrap() && reader.torn().is_empty());
            it.disk.power_loss();
            assert!(read_all(&open(&it.disk).unwrap().reader()).unwrap() == it.records);
        }
    }
}

#[test]
fn a_read_from_before_a_blob_was_restored_does_not_list_it_as_torn_again() {
    let it = crashed(0);
    it.lose_commit();
    let log = start(&it.disk);
    let (reader, slow_reader) = (log.reader(), log.reader().holding(it.set.segment()));
    assert!(reader.restore(it.set, SET).unwrap());
    assert!(slow_reader.blob(it.set).unwrap() == SET && reader.torn().is_empty());
}

#[test]
fn a_torn_blob_stays_listed_through_later_segments_and_starts() {
    let it = crashed(0);
    it.lose_commit();
    let mut log = start(&it.disk);
    for _ in 0..2 {
        log.start_segment("checkpoint".into());
        log.commit().unwrap();
    }
    it.disk.power_loss();
    let reader = open(&it.disk).unwrap().reader();
    it.assert_lacks_only_the_set(&reader);
    reader.check_segment(0).unwrap();
    assert!(reader.restore(it.set, SET).unwrap());
    it.disk.power_loss();
    let mut log = start(&it.disk);
    log.seal().unwrap();
    assert!(log.reader().torn().is_empty() && it.disk.open("torn").is_err());
}

#[test]
fn a_torn_blob_stays_listed_whatever_befalls_the_start_that_found_it() {
    for steps in 0..16 {
        let it = crashed(0);
        it.lose_commit();
        let mut log = start(&it.disk);
        it.disk.set_capacity(Some(it.disk.used_bytes()).filter(|_| steps == 15));
        it.disk.crash_after(steps);
        log.start_segment("checkpoint".into());
        _ = log.commit();
        it.disk.power_loss();
        it.assert_lacks_only_the_set(&open(&it.disk).unwrap().reader());
    }
}

#[test]
fn a_torn_blob_that_was_given_up_is_listed_by_no_later_read_or_start() {
    let it = crashed(0);
    it.lose_commit();
    let mut log = start(&it.disk);
    log.reader().give_up_torn(it.set, log.append(b"rival", Bytes::new()));
    log.commit().unwrap();
    let first_run = log.reader();
    assert!(first_run.blob(it.set).is_err() && first_run.torn().is_empty());
    it.disk.power_loss();
    let reader = open(&it.disk).unwrap().reader();
    assert!(matches!(reader.blob(it.set), Err(LogError::Torn { .. })) && reader.torn().is_empty());
}

#[test]
fn a_torn_blob_is_wanted_again_if_a_crash_takes_the_record_that_replaced_it() {
    let mut outcomes = [0; 2];
    for steps in 0..24 {
        let it = crashed(0);
        it.lose_commit();
        let mut log = start(&it.disk);
        log.seal().unwrap();
        let rival = log.append(b"rival", Bytes::new());
        log.reader().give_up_torn(it.set, rival);
        it.disk.crash_after(steps);
        _ = log.commit();
        it.disk.power_loss();
        let reader = open(&it.disk).unwrap().reader();
        let later = reader.entries(it.set.after(), 9).unwrap().entries;
        let is_replaced = later.iter().any(|entry| entry.position == rival);
        assert_eq!(reader.torn().is_empty(), is_replaced, "{steps} steps");
        outcomes[usize::from(is_replaced)] += 1;
    }
    assert!(!outcomes.contains(&0), "{outcomes:?}");
}

#[test]
fn only_the_bytes_that_were_appended_are_restored() {
    let it = crashed(1);
    it.lose_commit();
    let reader = open(&it.disk).unwrap().reader();
    let changed = |at: usize| [&SET[..at], &[8], &SET[at + 1..]].concat();
    for other in
        [changed(KEPT_BLOB_BYTES), changed(SET.len() - 1), SET[1..].into(), vec![7; 50_000]]
    {
        assert!(!reader.restore(it.set, &other).unwrap());
        it.assert_lacks_only_the_set(&reader);
    }
    assert!(reader.restore(it.set, &changed(KEPT_BLOB_BYTES - 1)).unwrap());
    assert_eq!(reader.blob(it.set).unwrap(), SET);
}

#[test]
fn a_blob_whose_segment_was_trimmed_is_not_written_into_the_reused_file() {
    let it = crashed(0);
    it.lose_commit();
    let (mut log, mut model) = (start(&it.disk), Model::new(5));
    model.write(&mut log, 80).unwrap();
    let (reader, steps) = (log.reader(), it.disk.steps());
    assert!(reader.torn().is_empty() && !reader.restore(it.set, SET).unwrap());
    assert_eq!(it.disk.steps(), steps);
}

#[test]
fn a_fault_in_a_commit_that_a_later_one_calls_durable_is_damage() {
    let it = crashed(2);
    start(&it.disk).seal().unwrap();
    let (sealed, first) = (it.disk.snapshot(), it.commit.start.offset());
    it.lose(first + BLOCK_BYTES as u32..first + 2 * BLOCK_BYTES as u32);
    assert!(matches!(open(&it.disk).unwrap().reader().blob(it.set), Err(LogError::Damaged { .. })));
    it.disk.rollback(&sealed);
    it.lose_commit();
    assert!(matches!(open(&it.disk), Err(LogError::Damaged { .. })));
}

#[test]
fn a_commit_copy_outlasts_the_crash_of_the_next_runs_first_commit() {
    for (seed, steps) in (0..12).flat_map(|seed| (0..4).map(move |steps| (seed, steps))) {
        let it = crashed(seed);
        let mut log = start(&it.disk);
        it.disk.crash_after(steps);
        log.append(b"started", "".into());
        _ = log.commit();
        it.disk.power_loss();
        // The new commit is lost whole, so only the old one's copy tells of it.
        it.lose(it.commit.start.offset()..it.commit.end.offset() + BLOCK_BYTES as u32);
        match open(&it.disk) {
            Ok(log) => it.assert_lacks_only_the_set(&log.reader()),
            Err(error) => assert!(matches!(error, LogError::Damaged { .. }), "{error}"),
        }
    }
}

#[test]
fn a_ring_that_is_unreadable_or_overwritten_costs_nothing() {
    let it = crashed(0);
    let (intact, ring_end) = (it.disk.snapshot(), it.commit.start.offset());
    for offset in [1, 2].map(|blocks| ring_end - blocks * BLOCK_BYTES as u32) {
        it.disk.rollback(&intact);
        it.disk.fail_reads_at(&segment_name(0), offset.into());
        assert_eq!(open(&it.disk).unwrap().reader().blob(it.set).unwrap(), SET);
        it.disk.fail_reads_at("no file", 0);
        it.lose(offset..ring_end);
        assert!(read_all(&open(&it.disk).unwrap().reader()).unwrap() == it.records);
    }
}

#[test]
fn a_blob_is_restored_over_a_bad_sector_only_if_that_is_its_own_and_then_reads() {
    for (into_blob, is_mended) in [(5000, true), (5000, false), (SET.len() as u32, true)] {
        let it = crashed(0);
        it.lose_commit();
        let mut log = start(&it.disk);
        log.seal().unwrap();
        it.disk.fail_reads_at(&segment_name(0), (it.set.offset() + into_blob).into());
        it.disk.mend_by_writing(is_mended);
        if (into_blob, is_mended) == (5000, true) {
            assert!(log.restore(it.set, SET).unwrap());
        } else {
            assert!(log.restore(it.set, SET).is_err() && log.reader().torn().len() == 1);
            it.disk.fail_reads_at("no file", 0);
            assert!(log.restore(it.set, SET).unwrap());
        }
        it.disk.power_loss();
        assert!(read_all(&start(&it.disk).reader()).unwrap() == it.records);
    }
}

#[test]
fn a_fault_in_a_blob_that_was_restored_is_damage() {
    for later_segments in 0..3 {
        let it = crashed(0);
        it.lose_commit();
        let mut log = start(&it.disk);
        log.seal().unwrap();
        for _ in 0..later_segments {
            log.start_segment("checkpoint".into());
            log.commit().unwrap();
        }
        assert!(log.restore(it.set, SET).unwrap());
        it.disk.rot_at(&segment_name(0), u64::from(it.set.offset()) + 5000);
        let is_damaged = |reader: LogReader| {
            matches!(reader.blob(it.set), Err(LogError::Damaged { .. })) && reader.torn().is_empty()
        };
        assert!(is_damaged(log.reader()));
        it.disk.power_loss();
        assert!(is_damaged(LogReader::open(Arc::new(it.disk.clone())).unwrap()));
        for _ in 0..2 {
            let mut log = start(&it.disk);
            log.seal().unwrap();
            assert!(is_damaged(log.reader()));
        }
    }
}

#[test]
fn a_start_without_a_sound_list_finds_the_newest_segments_torn_blobs() {
    for is_gone in [false, true] {
        let it = crashed(0);
        it.lose_commit();
        start(&it.disk).seal().unwrap();
        if is_gone {
            it.disk.remove("torn").unwrap()
        } else {
            it.disk.rot_at("torn", 9)
        }
        it.assert_lacks_only_the_set(&start(&it.disk).reader());
    }
}

#[test]
fn a_sync_that_fails_as_a_blob_is_restored_is_final() {
    let it = crashed(0);
    it.lose_commit();
    let mut log = start(&it.disk);
    log.seal().unwrap();
    it.disk.fail_sync_after(0);
    assert!(matches!(log.restore(it.set, SET), Err(LogError::Io { .. })));
    assert!(matches!(log.finish_commit(), Err(LogError::Io { .. })));
}

#[test]
fn one_misread_of_any_file_changes_nothing() {
    let it = crashed(0);
    it.lose_commit();
    start(&it.disk).seal().unwrap();
    let (segment, set) = (segment_name(0), u64::from(it.set.offset()));
    for (name, offset) in [("identity", 20), ("torn", 14), (&segment, set + 3)] {
        it.disk.misread(name, offset, 1);
        it.assert_lacks_only_the_set(&LogReader::open(Arc::new(it.disk.clone())).unwrap());
    }
    let (reader, checkpoint) = (start(&it.disk).reader(), &it.records[&Position::start_of(0)].1);
    it.disk.misread(&segment, 40, 1);
    assert_eq!(reader.checkpoint(0).unwrap(), checkpoint);
}
