//! Steps that keep several commits in flight, on a log that wraps.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keelway_intake::Load;
use keelway_ledger::{Logged, decode_record};
use keelway_log::{CommitWrite, LogError, LogReader, Position};
use keelway_types::Record;
use rand::Rng;

use crate::rig::{EVEN, Rig, Set, Setup, block, from_network, rng};

const LOG_BYTES: u64 = 4 << 20;
const MOST_IN_FLIGHT: usize = 4;

/// The tests make each reading of the disk's clock 2 ms later than the last, so the disk seems slow.
fn step(rig: &mut Rig, writes: &mut Vec<CommitWrite>) {
    let (books, shared) = (&mut rig.pipeline.books, &rig.pipeline.shared);
    books.allow_commits_in_flight(MOST_IN_FLIGHT as u32);
    let mut logged = books.finish(rig.now).unwrap().logged;
    let begun = books.begin(shared, |_| rig.setup.window, rig.now).unwrap();
    match begun.overlaps {
        true => writes.extend(begun.write),
        false => _ = begun.write.inspect(CommitWrite::run),
    }
    logged.extend(books.finish(rig.now).unwrap().logged);
    let end = books.log().reader().end();
    assert!(logged.iter().all(|logged| logged.position < end), "not durable yet");
    assert!(books.log().commits_in_flight() <= MOST_IN_FLIGHT);
    rig.now.monotonic += Duration::from_millis(4);
    rig.logged.extend(logged);
}

fn send(rig: &mut Rig, set: &Set) {
    let packets: Vec<_> = set.fragments.iter().map(|bytes| from_network(bytes)).collect();
    rig.pipeline.worker.step(&packets, rig.now, Load::Normal);
    while rig.pipeline.worker.check_unverified(rig.now) {}
}

/// A crash may keep commits that no step had returned.
fn crash(rig: &mut Rig) {
    let (seen, from) = (rig.logged.len(), rig.logged.last().unwrap().position.after());
    rig.crash_and_start();
    rig.logged.truncate(seen);
    let page = rig.pipeline.books.log().reader().entries(from, usize::MAX).unwrap();
    let read = |it| Logged { record: decode_record(it).unwrap(), position: it.position };
    rig.logged.extend(page.entries.iter().map(read));
}

fn assert_trimmed_slots_are_closed(rig: &Rig) {
    let oldest = rig.pipeline.books.log().reader().segments().start;
    let mut unclosed = BTreeSet::new();
    for Logged { position, record } in &rig.logged {
        match record {
            Record::Set(set) if position.segment() < oldest => unclosed.insert(set.claim.key.slot),
            Record::Closed { slot } => unclosed.remove(slot),
            _ => false,
        };
    }
    assert_eq!(unclosed, BTreeSet::new());
}

#[test]
fn writes_that_end_in_any_order_and_crashes_lose_repeat_and_strand_nothing() {
    // Every fifth leader leaves its slot open, so trimming must abandon it.
    let blocks: BTreeMap<u64, _> =
        (0..120).map(|n| (10 + 2 * n, block(10 + 2 * n, &[EVEN; 3]))).collect();
    let is_open = |slot: u64| slot.is_multiple_of(10);
    let (mut overlapped, mut trimmed_in_flight) = (0, 0);
    for seed in 0..6 {
        let (mut random, mut writes) = (rng(seed), Vec::new());
        let mut rig = Rig::with(Setup { log_bytes: LOG_BYTES, ..Setup::default() });
        let mut readings = (0..).map(|reading| Duration::from_millis(2 * reading));
        rig.disk.set_clock(move || readings.next().unwrap());
        rig.commit();
        for (&slot, sets) in &blocks {
            let (sets, story) =
                if is_open(slot) { (&sets[..2], "rr") } else { (&sets[..], "rrrB") };
            for set in sets.iter().cycle() {
                if rig.story(slot) == story {
                    break;
                }
                let oldest = |rig: &Rig| rig.pipeline.books.log().reader().segments().start;
                let before = oldest(&rig);
                send(&mut rig, set);
                step(&mut rig, &mut writes);
                overlapped += usize::from(writes.len() > 1);
                trimmed_in_flight += usize::from(oldest(&rig) > before && !writes.is_empty());
                if !writes.is_empty() && random.random_ratio(1, 2) {
                    writes.swap_remove(random.random_range(..writes.len())).run();
                }
                if oldest(&rig) > before {
                    assert_trimmed_slots_are_closed(&rig);
                }
                assert!(rig.disk.used_bytes() < LOG_BYTES + LOG_BYTES / 16);
                if random.random_ratio(1, 150) {
                    writes.clear();
                    crash(&mut rig);
                }
                assert!(story.starts_with(&rig.story(slot)), "seed {seed}, slot {slot}");
            }
        }
        let oldest = Position::start_of(rig.pipeline.books.log().reader().segments().start);
        assert!(rig.logged[rig.logged.len() / 2].position < oldest);
        for &slot in blocks.keys().take(30) {
            assert_eq!(rig.story(slot), if is_open(slot) { "rrA" } else { "rrrB" }, "seed {seed}");
        }
    }
    assert!(overlapped > 50 && trimmed_in_flight > 10, "{overlapped} and {trimmed_in_flight}");
}

#[test]
fn a_second_after_commits_that_overlapped_no_damage_to_them_passes_for_a_torn_tail() {
    let (mut rig, mut writes) =
        (Rig::with(Setup { log_bytes: LOG_BYTES, ..Setup::default() }), Vec::new());
    let mut readings = (0..).map(|reading| Duration::from_millis(2 * reading));
    rig.disk.set_clock(move || readings.next().unwrap());
    // Commits overlap once the log has wrapped.
    for set in (0..200).flat_map(|n| block(10 + 2 * n, &[EVEN; 3])) {
        send(&mut rig, &set);
        step(&mut rig, &mut writes);
        if writes.len() > 1 {
            break;
        }
        if rig.pipeline.books.log().reader().segments().start == 0 {
            writes.drain(..).for_each(|write| write.run());
        }
    }
    assert!(writes.len() > 1);
    let (seen, until) = (rig.logged.len(), rig.now.monotonic + Duration::from_secs(1));
    while rig.now.monotonic < until {
        writes.drain(..).for_each(|write| write.run());
        step(&mut rig, &mut writes);
        rig.now.monotonic = rig
            .now
            .monotonic
            .max(rig.pipeline.books.next_step().min(until) * u32::from(writes.is_empty()));
    }
    let sets = rig.logged[seen..].iter().filter(|it| matches!(it.record, Record::Set(_)));
    let (sets, intact): (Vec<_>, _) = (sets.collect(), rig.disk.snapshot());
    assert!(sets.len() > 1);
    for Logged { position, .. } in sets {
        rig.disk.rollback(&intact);
        let name = format!("{:010}.segment", position.segment());
        rig.disk.rot_at(&name, u64::from(position.offset()) + 1000);
        let read = LogReader::open(Arc::new(rig.disk.clone())).unwrap().blob(*position);
        assert!(matches!(read, Err(LogError::Damaged { .. })), "{read:?}");
    }
}

#[test]
fn a_commit_that_found_room_is_announced_though_the_next_finds_none() {
    let mut rig = Rig::new();
    rig.commit();
    rig.disk.set_capacity(Some(rig.disk.used_bytes()));
    let (books, shared) = (&mut rig.pipeline.books, &rig.pipeline.shared);
    books.note_overload(1, 0, rig.now);
    books.begin(shared, |_| rig.setup.window, rig.now).unwrap().write.unwrap().run();
    assert!(books.finish(rig.now).unwrap_err().is_temporary());

    books.note_overload(2, 0, rig.now);
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + keelway_log::BLOCK_BYTES as u64));
    let logged = books.finish(rig.now).unwrap().logged;
    assert!(matches!(logged.last().unwrap().record, Record::Event { seq: 1, .. }));
    assert!(books.finish(rig.now).unwrap_err().is_temporary());
}

fn lower_limit(rig: &mut Rig) {
    rig.setup.log_bytes = LOG_BYTES / 4;
    let settings = crate::rig::ledger_settings(&rig.setup, 2);
    let disk = Arc::new(rig.disk.clone());
    rig.pipeline.books =
        keelway_ledger::Ledger::open(disk, settings, rig.setup.window, rig.now).unwrap();
    assert!(rig.pipeline.books.log().is_far_over_limit());
}

#[test]
fn a_lower_limit_holds_new_records_up_for_one_commit() {
    let mut rig = Rig::with(Setup { log_bytes: LOG_BYTES, ..Setup::default() });
    for set in (0..35).flat_map(|n| block(10 + 2 * n, &[EVEN; 3])) {
        rig.send(&set.fragments);
    }
    lower_limit(&mut rig);
    step(&mut rig, &mut Vec::new());
    assert!(!rig.pipeline.books.log().is_far_over_limit());
}

#[test]
fn a_log_that_is_far_over_its_limit_takes_no_set_and_overlaps_no_commit_until_it_has_trimmed() {
    let segment_bytes = Some(LOG_BYTES / 16);
    let mut rig = Rig::with(Setup { log_bytes: LOG_BYTES, segment_bytes, ..Setup::default() });
    for set in (0..120).flat_map(|n| block(10 + 2 * n, &[EVEN; 3])) {
        rig.send(&set.fragments);
    }
    lower_limit(&mut rig);
    assert!(!rig.pipeline.books.log().may_overlap());
    send(&mut rig, &block(300, &[EVEN])[0]);
    rig.now.monotonic += Duration::from_millis(100);
    let mut writes = Vec::new();
    step(&mut rig, &mut writes);
    let is_new = |it: &Logged| matches!(it.record, Record::Set(set) if set.claim.key.slot == 300);
    assert!(writes.is_empty() && !rig.logged.iter().any(is_new));
    for _ in 0..3 {
        step(&mut rig, &mut writes);
        writes.drain(..).for_each(|write| write.run());
    }
    assert_eq!(rig.story(300), "rB");
}
