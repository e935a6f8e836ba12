//! A log with more holes than a checkpoint lists still looks for each of them.

use std::sync::Arc;
use std::time::Duration;

use keelway_ledger::Checkpoint;
use keelway_log::{Log, Options};
use keelway_sequencer::{Arrival, Lacking};
use keelway_types::{Record, SlotSet, Window};

use crate::missed::gaps;
use crate::rig::*;

const FIRST_WINDOW: std::ops::Range<u64> = 850..1_000;
const LOG_BYTES: u64 = 128 << 20;
const TURN: Duration = Duration::from_secs(120);

/// Has these records logged by another run, and then lets a segment begin.
fn log_records(rig: &mut Rig, records: impl Iterator<Item = Record>) {
    rig.pipeline = Rig::new().pipeline;
    let mut log = Log::open(Arc::new(rig.disk.clone()), Options::new(CHAIN, LOG_BYTES)).unwrap();
    records.for_each(|record| _ = log.append(&record.encode(), Default::default()));
    log.append(&Record::Stopped.encode(), vec![0; 1 << 20].into());
    log.commit().unwrap();
    while !log.wants_new_segment() {
        log.append(&Record::Stopped.encode(), vec![0; 1 << 20].into());
        log.commit().unwrap();
    }
    drop(log);
    rig.crash_and_start();
    tick(rig, Duration::ZERO);
}

/// Each even slot from 1,000 up to `end` has had a block. Some odd ones are in a gap.
fn skip_to(rig: &mut Rig, end: u64, in_gaps: &[u64]) {
    let first = rig.pipeline.books.sequencer().snapshot().closed.last().map_or(1_000, |it| it + 2);
    let closed = (first..end).step_by(2).map(|slot| Record::Closed { slot });
    let gaps = in_gaps.iter().map(|&start| Record::GivenUp { start, end: start + 1 });
    rig.setup.window = Window::around(end);
    log_records(rig, closed.chain(gaps));
}

fn new_rig() -> Rig {
    let window = Window::around(1_000);
    let mut rig = Rig::with(Setup { window, log_bytes: LOG_BYTES, ..Setup::default() });
    rig.move_window(window);
    rig
}

fn tick(rig: &mut Rig, time: Duration) {
    rig.pass(time);
    (0..8).for_each(|_| rig.move_window(rig.setup.window));
}

fn lacking(rig: &Rig) -> Lacking {
    rig.pipeline.books.sequencer().lacking(rig.setup.window)
}

fn give(rig: &mut Rig, slot: u64, parent: u64) -> bool {
    let set = &block_on(slot, &[SMALL], [1; 32], 0)[0];
    let set = set.edited(|plan| plan.parent_offset = (slot - parent) as u16).signed();
    let is_taken = rig.pipeline.books.take(Arrival::Set { set, logged_at: None }, rig.now);
    rig.commit();
    is_taken
}

#[test]
fn a_block_in_a_hole_that_checkpoints_no_longer_list_comes_once_and_after_one_gap() {
    let mut rig = new_rig();
    skip_to(&mut rig, 240_000, &[1_001]);
    let reader = rig.pipeline.books.log().reader();
    let stored = Checkpoint::read(&reader, reader.segments().end - 1).unwrap().sequencer;
    assert!(stored.closed.runs().len() < 100_000);
    let holes = FIRST_WINDOW.chain((1_001..239_000).step_by(2));
    assert!(lacking(&rig).ranges(0).flatten().take(119_150).eq(holes));

    assert!(give(&mut rig, 1_001, 1_000) && give(&mut rig, 1_007, 1_005));
    assert!(!give(&mut rig, 1_002, 1_000));
    for end in [240_000, 260_000] {
        skip_to(&mut rig, end, &[]);
        assert!(
            lacking(&rig)
                .ranges(0)
                .flatten()
                .take(153)
                .eq(FIRST_WINDOW.chain([1_003, 1_005, 1_009]))
        );
        assert!(!give(&mut rig, 1_001, 1_000) && !give(&mut rig, 1_007, 1_005));
    }
    assert!(give(&mut rig, 1_005, 1_004));
    assert_eq!(gaps(&rig), [(1_007, 1_008), (1_005, 1_006)]);
    assert_eq!([1_001, 1_005, 1_007].map(|slot| rig.story(slot).replace('c', "")), ["L"; 3]);
}

#[test]
fn pages_of_holes_take_turns_and_a_block_that_is_being_fetched_stays_wanted() {
    let mut rig = new_rig();
    [340_000, 480_000, 620_000].into_iter().for_each(|end| skip_to(&mut rig, end, &[]));
    rig.pipeline.books.note_fetches(SlotSet::from_iter([1_001]));
    for _ in 0..2 {
        let mut looked_for = SlotSet::default();
        for _ in 0..3 {
            let holes = SlotSet::from_runs(lacking(&rig).ranges(0));
            assert!(holes.contains(1_001) && holes.runs().len() < 200_000);
            looked_for = looked_for.union(&holes);
            tick(&mut rig, TURN);
        }
        let holes = FIRST_WINDOW.chain((1_001..620_000).step_by(2));
        assert!(looked_for.within(0..620_000).flatten().eq(holes));
    }
}
