//! Several commits in flight, whose writes end in any order.

use std::collections::VecDeque;
use std::sync::Arc;

use keelway_log::{CommitWrite, Log, LogError, Options, Position, SimDisk, Syncs};
use rand::Rng;

use crate::model::{Model, Records, TINY, open, read_all, segment_name};

const MOST_IN_FLIGHT: usize = 5;

struct Writer {
    model: Model,
    /// The commits that readers can't see yet, oldest first.
    in_flight: VecDeque<Records>,
    unwritten: Vec<CommitWrite>,
    /// How many commits began while an earlier segment had some in flight.
    across_segments: usize,
    torn_blobs: usize,
}

impl Writer {
    fn new(seed: u64) -> Self {
        let (in_flight, unwritten) = Default::default();
        Self { model: Model::new(seed), in_flight, unwritten, across_segments: 0, torn_blobs: 0 }
    }

    fn begin(&mut self, log: &mut Log) -> Result<CommitWrite, LogError> {
        let write = log.begin_commit()?;
        self.in_flight.push_back(std::mem::take(&mut self.model.in_doubt));
        self.across_segments += usize::from(
            log.commits_in_flight() > 1
                && log.end_in_flight().segment() > log.reader().end().segment(),
        );
        Ok(write)
    }

    fn commit(&mut self, log: &mut Log) -> Result<(), LogError> {
        log.commit()?;
        self.model.committed.extend(self.in_flight.drain(..).flatten());
        self.model.commit(log)
    }

    /// Begins commits, runs their writes and finishes them, all in a random order.
    fn write(&mut self, log: &mut Log, steps: usize) -> Result<(), LogError> {
        for _ in 0..steps {
            if self.unwritten.len() < MOST_IN_FLIGHT && self.model.random.random_ratio(3, 5) {
                self.model.append(log);
                if log.may_overlap() {
                    let write = self.begin(log)?;
                    self.unwritten.push(write);
                } else {
                    self.commit(log)?;
                }
            } else if !self.unwritten.is_empty() {
                let chosen = self.model.random.random_range(..self.unwritten.len());
                self.unwritten.swap_remove(chosen).run();
            }
            while log.finish_commit()?.is_some() {
                self.model.committed.extend(self.in_flight.pop_front().unwrap());
            }
            for (position, (_, blob)) in self.in_flight.iter().flatten() {
                assert!(log.reader().end() <= *position, "readers see it too soon");
                assert!(position.offset() == 0 || log.blob(*position).unwrap() == blob);
            }
            self.model.trim(log)?;
        }
        Ok(())
    }

    /// Checks that a log which was just opened holds every finished commit, and of the others the
    /// first few, whole.
    fn check(&mut self, log: &Log) {
        // Only a commit that readers had not seen can have a torn blob, and the start lists them all.
        for torn in log.reader().torn() {
            let mut unseen = self.in_flight.iter().chain([&self.model.in_doubt]);
            let (meta, blob) = unseen.find_map(|commit| commit.get(&torn.position)).unwrap();
            assert!(torn.meta == meta && log.reader().restore(torn.position, blob).unwrap());
            self.torn_blobs += 1;
        }
        let found = read_all(&log.reader()).unwrap();
        let is_kept = |commit: &Records| commit.keys().any(|position| found.contains_key(position));
        let last = std::mem::take(&mut self.model.in_doubt);
        let kept = self.in_flight.drain(..).chain([last]).take_while(is_kept);
        self.model.committed.extend(kept.flatten());
        self.unwritten.clear();
        self.model.check(&log.reader());
    }
}

#[test]
fn a_crash_keeps_the_first_few_commits_in_flight_and_is_never_taken_for_damage() {
    let mut across_segments = 0;
    for seed in 0..250 {
        println!("seed {seed}");
        let (disk, mut writer) = (SimDisk::new(seed), Writer::new(seed));
        for _ in 0..60 {
            // Short runs hit the recovery itself, and tear a commit over a discarded one.
            let most_steps = if writer.model.random.random() { 14 } else { 60 };
            disk.crash_after(writer.model.random.random_range(0..most_steps));
            let opened = open(&disk);
            if !disk.has_crashed() {
                let mut log = opened.unwrap();
                if seed >= 150 {
                    log.write_commit_copies(if seed % 2 == 0 { Syncs::One } else { Syncs::Two });
                }
                writer.check(&log);
                writer.write(&mut log, 1000).unwrap_err();
            }
            assert!(disk.has_crashed());
            if writer.model.random.random_ratio(1, 3) { disk.kill() } else { disk.power_loss() }
        }
        writer.check(&open(&disk).unwrap());
        across_segments += writer.across_segments;
    }
    assert!(across_segments > 1000, "only {across_segments}");
}

#[test]
fn a_crash_tears_only_the_replaceable_blobs_of_commits_in_flight_and_is_never_taken_for_damage() {
    // These segments have a ring for three commits in flight.
    let options = Options { segment_bytes: 384 << 10, limit_bytes: 1200 << 10, ..TINY };
    let open = |disk: &SimDisk| Log::open(Arc::new(disk.clone()), options);
    let (mut across_segments, mut torn_blobs) = (0, 0);
    for seed in 0..40 {
        println!("seed {seed}");
        let (disk, mut writer) = (SimDisk::new(seed), Writer::new(seed));
        writer.model.has_replaceable_blobs = true;
        for _ in 0..60 {
            // The start itself loses power, before or after its first commit has mended the log.
            disk.crash_after(writer.model.random.random_range(0..12));
            _ = open(&disk).and_then(|mut log| log.seal());
            disk.power_loss();
            let mut log = open(&disk).unwrap();
            log.write_commit_copies(Syncs::One);
            writer.check(&log);
            disk.crash_after(writer.model.random.random_range(0..60));
            writer.write(&mut log, 1000).unwrap_err();
            assert!(disk.has_crashed());
            if writer.model.random.random_ratio(1, 3) { disk.kill() } else { disk.power_loss() }
        }
        (across_segments, torn_blobs) =
            (across_segments + writer.across_segments, torn_blobs + writer.torn_blobs);
    }
    assert!(across_segments > 50 && torn_blobs > 100, "only {across_segments} and {torn_blobs}");
}

#[test]
fn a_failed_write_is_final_though_later_ones_succeed() {
    for syncs in 0..100 {
        let (disk, mut writer) = (SimDisk::new(syncs), Writer::new(syncs));
        let mut log = open(&disk).unwrap();
        disk.fail_sync_after(syncs);
        let error = writer.write(&mut log, 1000).unwrap_err();
        assert!(error.to_string().contains("simulated sync failure"), "{error}");
        writer.unwritten.iter().for_each(CommitWrite::run);
        let end = log.reader().end();
        assert!(log.commit().is_err() && log.finish_commit().is_err() && log.reader().end() == end);
        disk.kill();
        writer.check(&open(&disk).unwrap());
    }
}

#[test]
fn a_write_in_flight_that_finds_the_disk_full_is_tried_again() {
    let (disk, mut writer) = (SimDisk::new(1), Writer::new(1));
    let mut log = open(&disk).unwrap();
    writer.write(&mut log, 100).unwrap();
    writer.commit(&mut log).unwrap();
    disk.set_capacity(Some(0));
    // It runs past the end of the file.
    let position = log.append(b"long", vec![1; 70 << 10].into());
    assert!(log.may_overlap());
    log.begin_commit().unwrap().run();
    assert!(matches!(log.finish_commit(), Err(LogError::Full { .. })) && !log.may_overlap());
    assert!(log.commit().is_err() && log.reader().stall().is_some());
    disk.set_capacity(None);
    log.commit().unwrap();
    assert!(log.reader().stall().is_none());
    disk.power_loss();
    assert_eq!(open(&disk).unwrap().reader().blob(position).unwrap().len(), 70 << 10);
}

#[test]
fn only_commits_that_were_in_flight_with_the_last_can_pass_for_a_torn_tail() {
    let (mut named, mut tails) = (0, 0);
    for seed in 0..40 {
        let (disk, mut writer) = (SimDisk::new(seed), Writer::new(seed));
        let mut log = open(&disk).unwrap();
        writer.write(&mut log, 100).unwrap();
        let in_doubt_from: Position = loop {
            writer.model.append(&mut log);
            if log.may_overlap() {
                writer.begin(&mut log).unwrap();
                break log.reader().end();
            }
            writer.commit(&mut log).unwrap();
        };
        // A head speaks only of its own segment.
        let doubt = in_doubt_from.max(Position::start_of(log.end_in_flight().segment()));
        log.commit().unwrap();
        let (records, intact) = (read_all(&log.reader()).unwrap(), disk.snapshot());
        let segment = log.reader().end().segment();
        for offset in (0..log.reader().end().offset()).step_by(509) {
            disk.rollback(&intact);
            disk.rot_at(&segment_name(segment), offset.into());
            match open(&disk).and_then(|log| read_all(&log.reader())) {
                Ok(found) if found == records => {}
                Ok(found) => {
                    assert!(offset >= doubt.offset(), "damage at {offset} was mended");
                    assert!(records.iter().take(found.len()).eq(&found));
                    assert!(found.len() >= records.range(..doubt).count());
                    tails += 1;
                }
                Err(LogError::Damaged { .. }) => named += 1,
                Err(other) => panic!("{other}"),
            }
        }
    }
    assert!(named > 0 && tails > 0);
}
