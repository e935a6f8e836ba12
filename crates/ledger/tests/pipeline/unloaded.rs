//! A start on a window with so many sets that it leaves those of complete slots in the log.

use keelway_fragment::Shape;
use keelway_intake::{Load, Outcome};
use keelway_sequencer::{Arrival, SlotStatus};
use keelway_types::{ConflictKind, MemoryLimits, Record};

use crate::rig::*;

const SHAPES: [Shape; 100] = [Shape { k: 2, m: 2 }; 100];
const SLOTS: u64 = 40;

/// Only the first ten slots are sure to lie before the newest segment.
fn restarted() -> (Rig, Vec<Vec<Set>>) {
    let memory = MemoryLimits { rows: 12_000, ..MemoryLimits::default() };
    let mut rig = Rig::with(Setup { memory, segment_bytes: Some(256 << 10), ..Setup::default() });
    let mut blocks = vec![block(0, &SHAPES)];
    for slot in 1..=SLOTS {
        let sets = block_on(slot, &SHAPES, blocks[slot as usize - 1][99].root, 0);
        rig.send(&everything(&sets));
        blocks.push(sets);
    }
    rig.crash_and_start();
    (rig, blocks)
}

fn tracked_sets(rig: &Rig) -> usize {
    rig.pipeline.books.sequencer().tracked_sets()
}

#[test]
fn a_slot_is_read_only_once_a_fragment_of_it_comes_and_its_repeats_are_duplicates() {
    let (mut rig, blocks) = restarted();
    // The next checkpoints have few sets in memory, and must still leave those slots.
    (50..53).for_each(|slot| rig.send(&everything(&block(2 * slot, &SHAPES))));
    rig.crash_and_start();
    let (at_start, records) = (tracked_sets(&rig), rig.logged.len());
    assert!(at_start < 700, "{at_start}");

    rig.send(&everything(&blocks[5][40..60]));
    assert_eq!(tracked_sets(&rig), at_start + 98);
    rig.send(&everything(&blocks[5]));
    assert_eq!((rig.logged.len(), rig.pipeline.counters()[Outcome::Duplicate]), (records, 120 * 4));
}

#[test]
fn one_fragment_shows_a_conflict_with_a_set_that_was_not_read() {
    let (mut rig, blocks) = restarted();
    rig.send(&blocks[3][50].edited(|_| {}).data()[..1]);
    rig.send(&blocks[5][50].edited(|plan| plan.key.index += 1).data()[..1]);
    let child = blocks[8][0].edited(|plan| {
        (plan.key.slot, plan.parent_offset, plan.chained_root) = (100, 93, [7; 32]);
    });
    rig.send(&child.data()[..1]);
    use ConflictKind::*;
    assert_eq!(rig.proven_conflicts(), [Equivocation, Overlap, ParentRoot]);
}

#[test]
fn a_slot_that_can_no_longer_be_read_is_closed_and_logs_no_set_again() {
    use keelway_log::Disk;
    let (mut rig, blocks) = restarted();
    let sets =
        |rig: &Rig| rig.logged.iter().filter(|it| matches!(it.record, Record::Set(_))).count();
    let first = rig.logged.iter().find(|it| it.record.slot() == Some(5)).unwrap().position;
    rig.disk.open(&format!("{:010}.segment", first.segment())).unwrap().truncate(0).unwrap();
    let before = sets(&rig);
    (0..2).for_each(|_| rig.send(&everything(&blocks[5])));
    assert_eq!(
        (rig.pipeline.books.sequencer().status(5), sets(&rig)),
        (SlotStatus::Closed, before)
    );
}

/// Takes packets, and one step of the ledger, as a node does.
fn step(rig: &mut Rig, packets: &[Vec<u8>]) {
    let packets = Vec::from_iter(packets.iter().map(|bytes| from_network(bytes)));
    rig.pipeline.worker.step(&packets, rig.now, Load::Normal);
    let stepped = rig.pipeline.books.step(&rig.pipeline.shared, |_| rig.setup.window, || rig.now);
    rig.logged.extend(stepped.unwrap().logged);
}

/// A rival for slot 3 that waits at the owner, and one for slot 5 that came behind the window.
fn with_waiting_rivals() -> Rig {
    let (mut rig, blocks) = restarted();
    let rival = |slot: usize| blocks[slot][50].edited(|_| {}).data()[0].clone();
    let old = keelway_fragment::Fragment::parse(&rival(5), CHAIN).unwrap().to_buf();
    rig.pipeline.books.take(Arrival::OldFragment(old), rig.now);
    let honest = block(100, &SHAPES[..2]);
    step(&mut rig, &[vec![rival(3)], everything(&honest)].concat());
    rig.assert_delivered(&honest);
    assert!([3, 5].iter().all(|&slot| rig.pipeline.books.sequencer().is_unloaded(slot)));
    rig
}

#[test]
fn only_its_own_fragments_wait_for_a_slot_to_be_read_and_it_stays_open_for_them() {
    let mut rig = with_waiting_rivals();
    rig.setup.window =
        keelway_types::Window { first: 90, expire_below: 90, held_below: 90, ..rig.setup.window };
    for _ in 0..100 {
        rig.now.monotonic += std::time::Duration::from_secs(1_000);
        step(&mut rig, &[]);
    }
    assert_eq!(rig.proven_conflicts(), [ConflictKind::Equivocation; 2]);
    assert_eq!(rig.pipeline.books.sequencer().status(3), SlotStatus::Closed);
}

#[test]
fn a_clean_stop_judges_the_fragments_that_wait() {
    let mut rig = with_waiting_rivals();
    rig.pipeline.books.load_awaited(&rig.pipeline.shared, rig.now);
    step(&mut rig, &[]);
    assert_eq!(rig.proven_conflicts(), [ConflictKind::Equivocation; 2]);
}
