//! A start erases no commit that readers were shown while a sound head or commit copy speaks for it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use keelway_log::{BLOCK_BYTES, Blocks, Disk, Log, LogError, LogReader, Options, SimDisk, Syncs};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::{TINY, segment_name};

/// Its ring has twelve slots of one block, as for six commits in flight.
const OPTIONS: Options = Options { segment_bytes: 1 << 20, limit_bytes: 8 << 20, ..TINY };

fn start(disk: &SimDisk) -> Result<Log, LogError> {
    Log::open(Arc::new(disk.clone()), OPTIONS)
}

/// A log whose commits overlap, and the offsets of all after the first. Some are seals, and some too long
/// for a full commit copy.
fn overlapping(seed: u64, syncs: Syncs) -> (SimDisk, Vec<Range<u32>>) {
    let (disk, mut random) = (SimDisk::new(seed), ChaCha8Rng::seed_from_u64(seed));
    let mut log = start(&disk).unwrap();
    log.write_commit_copies(syncs);
    log.append(b"first", "".into());
    log.commit().unwrap();
    disk.open(&segment_name(0)).unwrap().allocate(OPTIONS.segment_bytes, 0).unwrap();
    let mut log = start(&disk).unwrap();
    log.write_commit_copies(syncs);
    let (mut commits, mut in_flight) = (Vec::new(), VecDeque::new());
    for _ in 0..random.random_range(15..30) {
        while !log.may_overlap() || (!in_flight.is_empty() && random.random_ratio(1, 3)) {
            let write: keelway_log::CommitWrite = in_flight.pop_front().unwrap();
            write.run();
            log.finish_commit().unwrap().unwrap();
        }
        match random.random_range(0..5) {
            0 => {}
            1 => _ = log.append(b"proof", vec![1; 6000].into()),
            _ => _ = log.append_replaceable(b"set", vec![2; random.random_range(99..9000)].into()),
        }
        let start = log.end_in_flight().offset();
        in_flight.push_back(log.begin_commit().unwrap());
        commits.push(start..log.end_in_flight().offset());
    }
    log.commit().unwrap();
    disk.power_loss();
    (disk, commits)
}

/// Returns whether the log was refused. Otherwise it must have kept all its commits.
fn is_refused(disk: &SimDisk, end: u32, damage: &str) -> bool {
    let read = LogReader::open(Arc::new(disk.clone())).map(|reader| reader.end().offset());
    let started = start(disk).map(|log| log.reader().end().offset());
    assert_eq!(format!("{read:?}"), format!("{started:?}"), "{damage}");
    match started {
        Err(LogError::Damaged { .. }) => true,
        started => {
            assert_eq!(started.unwrap(), end, "{damage}");
            false
        }
    }
}

#[test]
fn a_bad_bit_in_any_commit_or_seal_takes_none_of_those_that_overlapped_it() {
    let mut outcomes = [0; 2];
    for seed in 0..12 {
        let (disk, commits) = overlapping(seed, Syncs::One);
        let (intact, end) = (disk.snapshot(), commits.last().unwrap().end);
        for commit in &commits {
            disk.rollback(&intact);
            disk.rot_at(&segment_name(0), u64::from(commit.start) + 3);
            outcomes[usize::from(is_refused(&disk, end, &format!("seed {seed}, {commit:?}")))] += 1;
        }
    }
    assert!(!outcomes.contains(&0), "{outcomes:?}");
}

#[test]
fn no_stretch_of_zeros_passes_for_a_torn_tail() {
    let mut outcomes = [0; 2];
    for (seed, syncs) in (0..6).zip([Syncs::One, Syncs::Two].into_iter().cycle()) {
        let (disk, commits) = overlapping(seed, syncs);
        let (intact, end) = (disk.snapshot(), commits.last().unwrap().end);
        for from in (commits[0].start..end).step_by(BLOCK_BYTES) {
            for len in [BLOCK_BYTES, 5 * BLOCK_BYTES, (end - from) as usize] {
                disk.rollback(&intact);
                let file = disk.open(&segment_name(0)).unwrap();
                file.write_durably(from.into(), &Blocks::zeroed(len)).unwrap();
                let damage = format!("seed {seed}, {len} bytes from {from}");
                outcomes[usize::from(is_refused(&disk, end, &damage))] += 1;
            }
        }
    }
    assert!(!outcomes.contains(&0), "{outcomes:?}");
}

#[test]
fn a_commit_copy_that_is_misread_once_still_speaks_for_its_commit() {
    let (disk, commits) = overlapping(1, Syncs::One);
    let (last, ring_end) = (commits.last().unwrap(), commits[0].start);
    disk.rot_at(&segment_name(0), u64::from(last.start) + 3);
    let damaged = disk.snapshot();
    for slot in 1..=12 {
        disk.rollback(&damaged);
        disk.misread(&segment_name(0), u64::from(ring_end) - slot * BLOCK_BYTES as u64 + 30, 1);
        match start(&disk) {
            Ok(log) => assert_eq!(log.reader().end().offset(), last.end),
            Err(error) => assert!(matches!(error, LogError::Damaged { .. }), "{error}"),
        }
    }
}

/// A killed log whose last commit readers have seen, and whose copy takes two sectors.
struct Shown {
    disk: SimDisk,
    commit: Range<u32>,
    /// The commit's heads, metas and small blobs, and one byte of each set.
    commit_bytes: Vec<u32>,
    copy: Range<u32>,
}

fn shown(earlier_commits: usize, syncs: Syncs) -> Shown {
    let disk = SimDisk::new(1);
    let mut log = start(&disk).unwrap();
    log.write_commit_copies(syncs);
    let (mut commit, mut commit_bytes) = (0..0, Vec::new());
    for number in 0..=earlier_commits as u8 {
        let sets = [1, 2].map(|_| {
            let set = log.append_replaceable(&[number; 120], vec![2; 3000].into()).offset();
            log.append(&[number; 90], "proof".into());
            set
        });
        log.commit().unwrap();
        commit = commit.end..log.reader().end().offset();
        let heads = sets
            .into_iter()
            .flat_map(|set| [0, 9, 17, 60, 150, 2000, 3145, 3254].map(|it| set + it));
        commit_bytes =
            [0, 12, 17, 30].map(|it| commit.start + it).into_iter().chain(heads).collect();
    }
    disk.kill();
    let bytes = disk.open(&segment_name(0)).unwrap().read(0, commit.end as usize).unwrap();
    let head = &bytes[commit.start as usize..][..36];
    let is_copy = |&at: &usize| bytes[at + 40..].starts_with(head);
    let at = (0..bytes.len()).step_by(BLOCK_BYTES).find(is_copy).unwrap();
    let len = u32::from_le_bytes(*bytes[at + 16..].first_chunk().unwrap());
    Shown { disk, commit, commit_bytes, copy: at as u32..at as u32 + len }
}

impl Shown {
    fn change(&self, offsets: Range<u32>, change: impl Fn(u8) -> u8) {
        let file = self.disk.open(&segment_name(0)).unwrap();
        let mut blocks = Blocks::zeroed(self.commit.end as usize);
        blocks.copy_from_slice(&file.read(0, self.commit.end as usize).unwrap());
        offsets.for_each(|at| blocks[at as usize] = change(blocks[at as usize]));
        file.write_durably(0, &blocks).unwrap();
    }
}

/// Bug 11006.
#[test]
fn a_bad_bit_in_a_commit_and_another_in_its_copy_erase_nothing() {
    for (earlier_commits, syncs) in [(0, Syncs::One), (14, Syncs::One), (3, Syncs::Two)] {
        let it = shown(earlier_commits, syncs);
        let intact = it.disk.snapshot();
        for (in_copy, &in_commit) in it.copy.clone().zip(it.commit_bytes.iter().cycle()) {
            it.disk.rollback(&intact);
            [in_commit, in_copy]
                .iter()
                .for_each(|&at| it.change(at..at + 1, |byte| byte ^ 1 << (at % 8)));
            let damage = format!("{earlier_commits} commits, bytes {in_commit} and {in_copy}");
            is_refused(&it.disk, it.commit.end, &damage);
        }
    }
}

/// Bug 11006.
#[test]
fn a_lost_commit_with_a_bad_bit_in_its_copy_and_bad_bytes_in_both_erase_nothing() {
    let it = shown(14, Syncs::One);
    let intact = it.disk.snapshot();
    for at in it.copy.clone().step_by(7) {
        it.disk.rollback(&intact);
        it.change(it.commit.clone(), |_| 0);
        it.change(at..at + 1, |byte| byte ^ 4);
        is_refused(&it.disk, it.commit.end, &format!("all, and byte {at}"));
    }
    for at in [0, 8, 17, 20, 40, 100, 200, 400, 600, 700].map(|at| it.copy.start + at) {
        it.disk.rollback(&intact);
        it.change(it.commit.start + 2000..it.commit.start + 2100, |byte| !byte);
        it.change(at..at + 2, |byte| !byte);
        is_refused(&it.disk, it.commit.end, &format!("a set, and two bytes at {at}"));
    }
}

/// Bug 13304.
#[test]
fn two_bad_bits_in_a_copy_and_one_in_its_commit_erase_nothing() {
    let (it, mut random) = (shown(14, Syncs::One), ChaCha8Rng::seed_from_u64(1));
    let intact = it.disk.snapshot();
    // One is in the copy's own fields or just after them, and the other in a part.
    for first in (0..120).map(|at| it.copy.start + at) {
        for &in_commit in it.commit_bytes.iter().skip(4).step_by(3) {
            it.disk.rollback(&intact);
            let second = it.copy.start + random.random_range(130..280);
            // A byte that is wrong in both can't be had from either.
            if [first, second].contains(&(it.copy.start + 40 + in_commit - it.commit.start)) {
                continue;
            }
            for at in [in_commit, first, second] {
                let bit = 1 << random.random_range(0..8);
                it.change(at..at + 1, |byte| byte ^ bit);
            }
            is_refused(
                &it.disk,
                it.commit.end,
                &format!("bytes {in_commit}, {first} and {second}"),
            );
        }
    }
}

#[test]
fn a_power_cut_that_tears_a_commit_and_its_copy_is_no_damage() {
    let it = shown(14, Syncs::One);
    let intact = it.disk.snapshot();
    for (of_commit, of_copy) in (0..13).flat_map(|sector| [(sector, 0), (sector, 1)]) {
        it.disk.rollback(&intact);
        for at in [it.commit.start + 512 * of_commit, it.copy.start + 512 * of_copy] {
            it.change(at..at + 512, |_| 0);
        }
        let end = start(&it.disk).unwrap().reader().end().offset();
        assert!([it.commit.start, it.commit.end].contains(&end));
    }
}
