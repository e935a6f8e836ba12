use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keelway_log::{
    BLOCK_BYTES, Blocks, Disk, DiskFile, Log, LogError, LogReader, Options, Position, SimDisk,
    Syncs,
};

use crate::model::{Model, Records, TINY, open, read_all, segment_name};

/// A wrapped log whose newest segment has several commits, and where the last commit starts.
fn written(seed: u64) -> (SimDisk, Records, Position) {
    let (disk, mut model) = (SimDisk::new(seed), Model::new(seed));
    let mut log = open(&disk).unwrap();
    model.write(&mut log, 40).unwrap();
    while log.wants_new_segment() || log.reader().end().offset() < 20 << 10 {
        model.write(&mut log, 1).unwrap();
    }
    let last_commit = log.reader().end();
    model.write(&mut log, 1).unwrap();
    (disk, read_all(&log.reader()).unwrap(), last_commit)
}

#[test]
fn a_flipped_bit_is_harmless_or_named() {
    let (mut harmless, mut named, mut tails) = (0, 0, 0);
    for seed in 0..10 {
        let (disk, records, last_commit) = written(seed);
        let intact = disk.snapshot();
        for _ in 0..300 {
            disk.rollback(&intact);
            let (name, offset) = disk.rot().unwrap();
            match open(&disk).and_then(|log| read_all(&log.reader())) {
                Ok(found) if found == records => harmless += 1,
                Ok(found) => {
                    assert!(
                        name == segment_name(last_commit.segment())
                            && offset >= last_commit.offset().into()
                    );
                    assert!(found.iter().eq(records.range(..last_commit)));
                    tails += 1;
                }
                Err(LogError::Damaged { file, offset: reported }) => {
                    assert!(
                        file.ends_with(&name) && reported <= offset,
                        "{name} {offset}: {file:?} {reported}"
                    );
                    named += 1;
                }
                Err(other) => panic!("{other}"),
            }
        }
    }
    assert!(harmless > 0 && named > 0 && tails > 0);
}

#[test]
fn a_damaged_head_before_the_tail_is_not_mended() {
    let (disk, _, last_commit) = written(1);
    let name = segment_name(last_commit.segment());
    let intact = disk.snapshot();
    for offset in 0..57 {
        disk.rollback(&intact);
        disk.rot_at(&name, offset);
        assert!(
            matches!(open(&disk), Err(LogError::Damaged { file, offset: 0 }) if file.ends_with(&name))
        );
    }
}

#[test]
fn a_damaged_blob_spoils_no_other_record() {
    let (disk, records, last_commit) = written(2);
    let in_newest = Position::start_of(last_commit.segment())..last_commit;
    let (&spoiled, _) = records.range(in_newest).find(|(_, (_, blob))| blob.len() > 400).unwrap();
    disk.rot_at(&segment_name(spoiled.segment()), u64::from(spoiled.offset()) + 400);
    let reader = open(&disk).unwrap().reader();
    for (&position, (_, blob)) in records.iter().filter(|(position, _)| position.offset() > 0) {
        assert_eq!(reader.blob(position).ok().as_ref(), (position != spoiled).then_some(blob));
    }
}

#[test]
fn a_missing_or_short_segment_is_named() {
    let (disk, _, last_commit) = written(3);
    let name = segment_name(last_commit.segment() - 1);
    let intact = disk.snapshot();
    disk.remove(&name).unwrap();
    assert!(matches!(open(&disk), Err(LogError::Damaged { file, .. }) if file.ends_with(&name)));

    disk.rollback(&intact);
    disk.open(&name).unwrap().truncate(16 << 10).unwrap();
    let read = read_all(&open(&disk).unwrap().reader());
    assert!(matches!(read, Err(LogError::Damaged { file, .. }) if file.ends_with(&name)));

    disk.rollback(&intact);
    disk.remove("identity").unwrap();
    assert!(
        matches!(open(&disk), Err(LogError::Damaged { file, .. }) if file.ends_with("identity"))
    );
}

#[test]
fn a_newest_segment_that_is_emptied_or_gone_is_a_rollback_beside_its_spare_too() {
    // The last length keeps the first commit's head, but not its checkpoint.
    for (len, steps) in (0..12).flat_map(|steps| [None, Some(0), Some(60)].map(|it| (it, steps))) {
        let (disk, mut records, last_commit) = written(steps);
        let newest = last_commit.segment();
        let spare = disk.open_or_create(&segment_name(newest + 1)).unwrap();
        spare.write_durably(0, &Blocks::zeroed(64 << 10)).unwrap();
        match len {
            None => disk.remove(&segment_name(newest)).unwrap(),
            Some(len) => disk.open(&segment_name(newest)).and_then(|it| it.truncate(len)).unwrap(),
        }
        disk.kill();
        records.split_off(&Position::start_of(newest));
        assert!(read_all(&LogReader::open(Arc::new(disk.clone())).unwrap()).unwrap() == records);
        drop(open(&disk).unwrap());
        let mut model = Model { committed: records, kept_from: newest, ..Model::new(steps) };
        disk.crash_after(steps);
        _ = open(&disk).and_then(|mut log| model.write(&mut log, 30));
        disk.power_loss();
        let mut log = open(&disk).unwrap();
        model.check(&log.reader());
        model.write(&mut log, 30).unwrap();
        model.check(&log.reader());
    }
}

#[test]
fn a_position_that_is_no_record_gives_no_bytes() {
    let (disk, records, _) = written(4);
    let reader = open(&disk).unwrap().reader();
    for position in records.keys() {
        assert!(reader.blob(position.after()).is_err());
        assert!(reader.blob((u64::from(*position) | u64::from(u32::MAX)).into()).is_err());
    }
    assert!(matches!(reader.blob(u64::MAX.into()), Err(LogError::NoRecord(_))));
    assert!(reader.entries(u64::MAX.into(), usize::MAX).unwrap().entries.is_empty());
}

#[test]
fn another_chain_is_refused_and_left_alone() {
    let (disk, ..) = written(5);
    let steps = disk.steps();
    let opened = Log::open(Arc::new(disk.clone()), Options { chain_version: 8, ..TINY });
    assert!(matches!(opened, Err(LogError::WrongChain { found: 7, expected: 8, .. })));
    assert_eq!(disk.steps(), steps);
}

#[test]
fn after_a_seal_no_damage_passes_for_a_torn_tail() {
    let (disk, records, last_commit) = written(6);
    let mut log = open(&disk).unwrap();
    let end = log.reader().end();
    log.seal().unwrap();
    let sealed = disk.snapshot();
    let mut named = 0;
    for offset in (last_commit.offset()..end.offset() + 100).step_by(16) {
        disk.rollback(&sealed);
        disk.rot_at(&segment_name(end.segment()), offset.into());
        match open(&disk).and_then(|log| read_all(&log.reader())) {
            Err(LogError::Damaged { .. }) => named += 1,
            found => assert!(found.unwrap() == records),
        }
    }
    assert!(named > 0);
}

#[test]
fn a_reader_refuses_what_a_start_refuses_and_an_overwritten_segment_is_damage() {
    let garbage = Blocks::holding(&[0xa5; 64 << 10]);
    for seed in 0..10 {
        let (disk, _, last_commit) = written(seed);
        let (newest, intact) = (last_commit.segment(), disk.snapshot());
        for overwritten in [&[newest][..], &[newest, newest - 1], &[newest + 1], &[newest - 1]] {
            disk.rollback(&intact);
            if seed % 2 == 0 {
                // The next file is not always made in advance.
                _ = disk.remove(&segment_name(newest + 1));
            }
            for &segment in overwritten {
                let file = disk.open_or_create(&segment_name(segment)).unwrap();
                file.write_durably(0, &garbage).unwrap();
            }
            let read = LogReader::open(Arc::new(disk.clone())).err().map(|it| it.to_string());
            assert_eq!(read, open(&disk).err().map(|it| it.to_string()), "{overwritten:?}");
            assert_eq!(read.is_some(), overwritten[0] == newest, "{overwritten:?}");
        }
    }
}

#[test]
fn a_misread_at_a_start_erases_nothing() {
    let (disk, records, last_commit) = written(7);
    let name = segment_name(last_commit.segment());
    let end = open(&disk).unwrap().reader().end();
    let unsealed = disk.snapshot();
    open(&disk).unwrap().seal().unwrap();
    // Only a seal tells a last commit that is misread again and again from a torn one.
    for (intact, most_times) in [(unsealed, 1), (disk.snapshot(), 4)] {
        for offset in (0..end.offset()).step_by(BLOCK_BYTES).flat_map(|at| [at, at + 40, at + 400])
        {
            for times in 1..=most_times {
                disk.rollback(&intact);
                disk.misread(&name, offset.into(), times);
                assert!(open(&disk).is_ok() || times > 1, "one misread at {offset} stops a start");
                disk.misread(&name, 0, 0);
                let found = open(&disk).and_then(|log| read_all(&log.reader()));
                assert!(found.is_ok_and(|it| it == records), "{times} misreads at {offset}");
            }
        }
    }
}

#[test]
fn a_block_that_cannot_be_read_spoils_its_own_records_and_is_never_a_torn_tail() {
    let (mut harmless, mut blobs, mut refusals) = (0, 0, 0);
    for seed in 0..4 {
        let (disk, records, last_commit) = written(seed);
        let (newest, end) = (last_commit.segment(), open(&disk).unwrap().reader().end());
        let spare = disk.open_or_create(&segment_name(newest + 1)).unwrap();
        spare.write_durably(0, &Blocks::zeroed(64 << 10)).unwrap();
        let intact = disk.snapshot();
        for (segment, offset) in (newest - 1..=newest + 1)
            .flat_map(|segment| (0..64 << 10).step_by(BLOCK_BYTES).map(move |at| (segment, at)))
        {
            disk.rollback(&intact);
            disk.fail_reads_at(&segment_name(segment), offset);
            let start = Position::from(u64::from(Position::start_of(segment)) + offset);
            let block_end = Position::from(u64::from(start) + BLOCK_BYTES as u64);
            let near = Position::from(u64::from(start) - offset.min(300))..block_end;
            let may_be_a_head = records.range(near).next().is_some() || start == end || offset == 0;
            let reader = match open(&disk) {
                Err(LogError::Damaged { .. }) if segment >= newest && may_be_a_head => {
                    refusals += 1;
                    continue;
                }
                opened => opened.unwrap().reader(),
            };
            assert_eq!(reader.end(), end, "{start}");
            let first = records.range(..start).next_back().map_or(start, |it| *it.0);
            let mut spoiled = 0;
            for (&at, (_, blob)) in records.iter().filter(|it| it.0.offset() > 0) {
                match reader.blob(at) {
                    Err(LogError::Damaged { .. }) if (first..block_end).contains(&at) => {
                        spoiled += 1
                    }
                    read => assert_eq!(read.unwrap(), blob),
                }
            }
            assert!(reader.entries_of(newest - 1).is_ok(), "{start}");
            *if spoiled > 0 { &mut blobs } else { &mut harmless } += 1;
        }
    }
    assert!(harmless > 0 && blobs > 0 && refusals > 0);
}

#[test]
fn a_damaged_first_head_spoils_nothing_of_the_segment_before() {
    let (disk, records, last_commit) = written(8);
    disk.rot_at(&segment_name(last_commit.segment() - 1), 2);
    assert!(read_all(&open(&disk).unwrap().reader()).unwrap() == records);
}

#[test]
fn a_check_names_a_flipped_bit_in_an_index_but_not_one_that_was_never_written() {
    let (disk, _, last_commit) = written(9);
    let (segment, intact) = (last_commit.segment() - 1, disk.snapshot());
    let check = || LogReader::open(Arc::new(disk.clone())).unwrap().check_segment(segment);
    // The next segment's first head says where the index is.
    let head = disk.open(&segment_name(segment + 1)).unwrap().read(0, BLOCK_BYTES).unwrap();
    let [start, len] =
        [20, 24].map(|at| u64::from(u32::from_le_bytes(head[at..at + 4].try_into().unwrap())));
    for at in [start, start + len / 2, start + len - 1] {
        disk.rot_at(&segment_name(segment), at);
        assert!(matches!(check(), Err(LogError::Damaged { offset, .. }) if offset == start));
        disk.rollback(&intact);
    }
    let file = disk.open(&segment_name(segment)).unwrap();
    file.write_durably(start, &Blocks::zeroed(BLOCK_BYTES)).unwrap();
    check().unwrap();
}

/// Runs a step of the writer's just before a reader opens a file.
struct Overtaken<F>(SimDisk, Mutex<F>);

impl<F: FnMut(&str) + Send> Disk for Overtaken<F> {
    fn folder(&self) -> &Path {
        self.0.folder()
    }

    fn list(&self, visit: &mut dyn FnMut(&str)) -> io::Result<()> {
        self.0.list(visit)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.1.lock().unwrap()(name);
        self.0.open(name)
    }

    fn open_or_create(&self, _: &str) -> io::Result<Arc<dyn DiskFile>> {
        unreachable!("a reader changes nothing")
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        unreachable!("a reader changes nothing")
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        unreachable!("a reader changes nothing")
    }

    fn sync_folder(&self) -> io::Result<()> {
        unreachable!("a reader changes nothing")
    }

    fn random(&self) -> u64 {
        self.0.random()
    }

    fn now(&self) -> Duration {
        self.0.now()
    }

    fn allows_threads(&self) -> bool {
        false
    }
}

#[test]
fn a_writer_that_starts_a_segment_during_each_try_of_a_reader_is_not_damage() {
    let disk = SimDisk::new(1);
    let options = Options { limit_bytes: 1 << 30, ..TINY };
    let mut log = Log::open(Arc::new(disk.clone()), options).unwrap();
    let mut write_segment = move || {
        log.start_segment("checkpoint".into());
        log.append(b"meta", vec![1; 20 << 10].into());
        log.commit().unwrap();
        segment_name(log.reader().end().segment())
    };
    let mut newest = write_segment();
    // The reader has then found the spare file unused.
    let overtake = move |name: &str| {
        if name == newest {
            newest = write_segment();
        }
    };
    let reader = LogReader::open(Arc::new(Overtaken(disk, Mutex::new(overtake)))).unwrap();
    assert_eq!(read_all(&reader).unwrap().len(), 2);
}

#[test]
fn with_commit_copies_no_damage_to_a_commit_that_was_shown_passes_for_a_torn_tail() {
    for commits in 1..30 {
        let (disk, mut model) = (SimDisk::new(commits), Model::new(commits));
        let mut log = open(&disk).unwrap();
        log.write_commit_copies(Syncs::One);
        model.write(&mut log, commits as _).unwrap();
        let last = log.append(b"meta", vec![1; 5000].into());
        log.commit().unwrap();
        let (name, offset) = (segment_name(last.segment()), u64::from(last.offset()));
        disk.power_loss();
        let intact = disk.snapshot();
        for at in [offset / BLOCK_BYTES as u64 * BLOCK_BYTES as u64, offset, offset + 4500] {
            disk.rollback(&intact);
            disk.rot_at(&name, at);
            let read = open(&disk).and_then(|log| read_all(&log.reader()));
            assert!(matches!(read, Err(LogError::Damaged { .. })), "{commits} commits, byte {at}");
        }
    }
}

#[test]
fn the_copy_of_a_commit_that_was_rolled_back_makes_no_torn_tail_damage() {
    for (seed, steps) in (0..20).flat_map(|seed| (0..12).map(move |steps| (seed, steps))) {
        let disk = SimDisk::new(seed);
        let mut log = open(&disk).unwrap();
        log.write_commit_copies(Syncs::One);
        let mut ends = Vec::new();
        for _ in 0..2 {
            log.append(b"meta", vec![1; 9000].into());
            log.commit().unwrap();
            ends.push(log.reader().end());
        }
        drop(log);
        disk.open(&segment_name(0)).unwrap().truncate(ends[0].offset().into()).unwrap();
        let mut log = open(&disk).unwrap();
        log.write_commit_copies(Syncs::One);
        assert_eq!(log.reader().end(), ends[0]);
        disk.crash_after(steps);
        log.append(b"meta", vec![2; 9000].into());
        let is_shown = log.commit().is_ok();
        drop(log);
        disk.power_loss();
        let reader = open(&disk).unwrap().reader();
        assert!(read_all(&reader).is_ok() && reader.end() >= ends[usize::from(is_shown)]);
    }
}
