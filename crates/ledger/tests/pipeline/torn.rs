//! Sets that a power cut has torn, and the ways in which they come back.

use std::time::Duration;

use keelway_fragment::Shape;
use keelway_intake::Load;
use keelway_sequencer::Arrival;
use keelway_types::{ConflictKind, MemoryLimits, Record, Window};

use crate::rig::*;

/// A rig whose commits can be torn.
fn rig_with(setup: Setup) -> Rig {
    let mut rig = Rig::with(setup);
    rig.pipeline.books.write_commit_copies(keelway_log::Syncs::One);
    rig.send(&everything(&block(1, &[SMALL])));
    rig
}

#[test]
fn a_write_back_that_fails_is_tried_again() {
    let (mut rig, sets) = (rig_with(Setup::default()), block(9, &[SMALL]));
    let at = rig.tear(&sets[0]);
    rig.disk.fail_reads_at("0000000000.segment", at.offset().into());
    rig.send(&sets[0].fragments);
    rig.move_window(Window::EVERYTHING);
    assert_eq!(rig.torn_sets(), 1);
    rig.disk.fail_reads_at("no file", 0);
    rig.pass(Duration::from_secs(1));
    rig.move_window(Window::EVERYTHING);
    rig.assert_delivered(&sets);
}

#[test]
fn a_block_that_the_disk_will_not_take_back_is_sought_no_more() {
    let (mut rig, sets) = (rig_with(Setup::default()), block(9, &[SMALL]));
    let at = rig.tear(&sets[0]);
    rig.disk.fail_reads_at("0000000000.segment", at.offset().into());
    for has_come in [false, true] {
        for _ in 0..5 {
            rig.pass(Duration::from_secs(1));
            rig.move_window(Window::EVERYTHING);
        }
        let sequencer = rig.pipeline.books.sequencer();
        assert!(sequencer.lacks_block(9));
        assert_eq!(sequencer.takes_block(9, Window::EVERYTHING), !has_come);
        rig.send(&sets[0].fragments);
    }
}

#[test]
fn a_sync_that_fails_in_a_write_back_ends_the_ledger() {
    let (mut rig, sets) = (rig_with(Setup::default()), block(9, &[SMALL]));
    rig.tear(&sets[0]);
    rig.disk.fail_sync_after(0);
    let packets = Vec::from_iter(sets[0].fragments.iter().map(|it| from_network(it)));
    rig.pipeline.ingest(&packets, rig.now, Load::Normal);
    assert!(rig.pipeline.books.finish(rig.now).is_err_and(|error| !error.is_temporary()));
}

#[test]
fn a_torn_set_comes_back_from_its_data_alone() {
    let (mut rig, sets) = (rig_with(Setup::default()), block(9, &[Shape { k: 16, m: 20 }; 3]));
    rig.send(&everything(&sets[..2]));
    rig.tear(&sets[2]);
    rig.send(sets[2].data());
    assert_eq!(rig.torn_sets(), 0);
    rig.assert_delivered(&sets);
}

#[test]
fn a_torn_set_comes_back_in_a_slot_that_a_start_has_left_unloaded() {
    let (memory, shapes) = (MemoryLimits { rows: 4_000, ..MemoryLimits::default() }, [SMALL; 100]);
    let mut rig = rig_with(Setup { memory, segment_bytes: Some(4 << 20), ..Setup::default() });
    let sets = block(9, &shapes);
    rig.send(&[everything(&sets[..98]), everything(&sets[99..])].concat());
    rig.tear(&sets[98]);
    (10..40).for_each(|slot| rig.send(&everything(&block(2 * slot, &shapes))));
    rig.crash_and_start();
    assert!(rig.pipeline.books.sequencer().is_unloaded(20));
    rig.send(&sets[98].fragments);
    assert_eq!(rig.torn_sets(), 0);
}

#[test]
fn a_parent_root_conflict_that_a_torn_set_hid_is_reported_once_the_set_is_back() {
    let [parent, child] = [block(9, &[SMALL]), block_on(10, &[SMALL], [7; 32], 0)];
    for (torn, other) in [(&parent, &child), (&child, &parent)] {
        for crashes_before_report in [false, true] {
            let mut rig = rig_with(Setup::default());
            rig.tear(&torn[0]);
            rig.send(&other[0].fragments);
            assert_eq!(rig.proven_conflicts(), []);
            if crashes_before_report {
                let packets = Vec::from_iter(torn[0].fragments.iter().map(|it| from_network(it)));
                rig.pipeline.ingest(&packets, rig.now, Load::Normal);
                rig.crash_and_start();
            } else {
                rig.send(&torn[0].fragments);
            }
            assert_eq!(rig.proven_conflicts(), [ConflictKind::ParentRoot]);
            rig.crash_and_start();
            assert_eq!(rig.story(10).matches('c').count(), 1);
        }
    }
}

#[test]
fn a_block_with_a_torn_set_counts_as_lacking_and_is_taken_behind_the_window() {
    let (mut rig, sets) = (rig_with(Setup::default()), block(9, &[SMALL]));
    rig.tear(&sets[0]);
    let answers = |rig: &Rig| {
        let sequencer = rig.pipeline.books.sequencer();
        [sequencer.lacks_block(9), sequencer.takes_block(9, Window::around(1_000))]
    };
    assert_eq!(answers(&rig), [true; 2]);
    rig.send(&sets[0].fragments);
    assert_eq!(answers(&rig), [false; 2]);
}

#[test]
fn a_parked_slot_is_judged_in_the_step_that_mends_it() {
    for write_back_fails in [false, true] {
        let (mut rig, sets) = (rig_with(Setup::default()), block(9, &[SMALL; 3]));
        let at = rig.tear(&sets[0]);
        rig.send(&sets[1].edited(|plan| plan.chained_root = [7; 32]).fragments);
        assert!(rig.logged.iter().any(|it| matches!(it.record, Record::Parked { slot: 9 })));
        if write_back_fails {
            rig.disk.fail_reads_at("0000000000.segment", at.offset().into());
        }
        let seq = rig.pipeline.books.sequencer().next_seq();
        rig.pipeline.books.take(Arrival::Set { set: sets[0].signed(), logged_at: None }, rig.now);
        if write_back_fails {
            rig.disk.fail_reads_at("no file", 0);
            rig.now.monotonic += Duration::from_secs(100);
            rig.pipeline.books.tick(Window::EVERYTHING, rig.now);
        }
        assert_eq!(rig.pipeline.books.sequencer().next_seq(), seq + 2);
        rig.commit();
        assert_eq!(rig.story(9), "rcA");
    }
}
