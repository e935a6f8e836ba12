//! No slot is judged by a window that is unknown or out of date.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keelway_ledger::Ledger;
use keelway_sequencer::WindowTracker;
use keelway_types::{Record, TipSource, Window};

use crate::missed::{after, gaps, send_child, tracker};
use crate::rig::*;

const CLOCK: TipSource = TipSource::Clock { genesis_unix: Duration::ZERO };

fn new_node(source: TipSource) -> (Rig, WindowTracker) {
    let (mut rig, mut tracker) = (Rig::new(), tracker(source));
    rig.crash_and_start_with(&mut tracker);
    (rig, tracker)
}

/// Sends one of the two sets of each slot's block.
fn send_sets(rig: &mut Rig, slots: Range<u64>, set: usize) {
    slots.for_each(|slot| rig.send(&block(slot, &[SMALL; 2])[set].fragments));
}

#[track_caller]
fn assert_all_complete(rig: &mut Rig, slots: Range<u64>) {
    send_sets(rig, slots.clone(), 1);
    slots.for_each(|slot| assert_eq!(rig.story(slot).replace('c', ""), "rrB", "slot {slot}"));
}

#[test]
fn a_restart_under_the_hosts_tip_keeps_every_open_slot_of_the_window() {
    let (mut rig, mut before) = new_node(TipSource::AwaitingHost);
    before.set_source(TipSource::Host { tip: 2_000 });
    rig.tick_with(&mut before);
    send_sets(&mut rig, 1_850..2_017, 0);
    rig.crash_and_start_with(&mut tracker(TipSource::AwaitingHost));
    assert_all_complete(&mut rig, 1_850..2_017);
}

/// A replay closes no slot.
#[test]
fn a_start_on_a_replays_log_neither_reads_nor_queues_each_of_its_blocks() {
    let mut rig = Rig::new();
    (0..2).for_each(|set| send_sets(&mut rig, 1_000..2_000, set));
    rig.now = after(0, 2_000);
    let before = rig.disk.reads();
    let settings = ledger_settings(&rig.setup, 1);
    let (disk, schedule) = (Arc::new(rig.disk.clone()), schedule_of(0..3_000));
    drop(rig.pipeline);
    let ledger = Ledger::start(disk, settings, &mut tracker(CLOCK), &schedule, rig.now).unwrap();
    assert!(!ledger.sequencer().has_backlog());
    let reads = rig.disk.reads() - before;
    assert!(reads < 500, "{reads} reads");
}

#[test]
fn no_slot_ends_while_the_hosts_first_tip_is_awaited() {
    let mut rig = Rig::with(Setup { window: Window::around(2_000), ..Setup::default() });
    send_sets(&mut rig, 1_850..2_017, 0);
    let mut tracker = tracker(TipSource::AwaitingHost);
    rig.crash_and_start_with(&mut tracker);
    rig.now = after(1_000, 0);
    rig.tick_with(&mut tracker);
    tracker.set_source(TipSource::Host { tip: 2_000 });
    rig.tick_with(&mut tracker);
    assert_all_complete(&mut rig, 1_850..2_017);
}

#[test]
fn slots_that_come_between_a_new_tip_and_its_tick_stay_open() {
    for source in
        [TipSource::AwaitingHost, TipSource::Host { tip: 0 }, TipSource::Host { tip: 900 }]
    {
        let (mut rig, mut tracker) = new_node(source);
        if source == (TipSource::Host { tip: 900 }) {
            send_sets(&mut rig, 750..900, 0);
        }
        tracker.set_source(TipSource::Host { tip: 2_000 });
        rig.pipeline.worker.window = tracker.window(rig.now);
        send_sets(&mut rig, 1_850..2_017, 0);
        rig.tick_with(&mut tracker);
        assert_all_complete(&mut rig, 1_850..2_017);
    }
}

#[test]
fn an_expired_slot_that_the_root_holds_still_collects_after_a_restart() {
    let (mut rig, mut before) = new_node(CLOCK);
    before.set_root(Some(1_000));
    rig.now = after(0, 1_002);
    rig.tick_with(&mut before);
    send_sets(&mut rig, 1_001..1_002, 0);
    send_child(&mut rig, 1_002, 1_001);
    for elapsed in [1, 300] {
        rig.now = after(elapsed, 1_002 + elapsed);
        rig.tick_with(&mut before);
    }
    send_child(&mut rig, 1_302, 1_002);
    assert_eq!(rig.story(1_001), "rA");

    let mut tracker = tracker(CLOCK);
    rig.crash_and_start_with(&mut tracker);
    rig.tick_with(&mut tracker);
    send_sets(&mut rig, 1_001..1_002, 1);
    assert_eq!(rig.story(1_001), "rAL");
}

#[test]
fn a_slot_that_makes_way_for_other_open_ones_still_collects_while_the_root_holds_it() {
    let window = Window { first: 0, expire_below: 0, ..Window::around(1_000) };
    let mut rig = Rig::with(Setup { window, ..Setup::default() });
    send_sets(&mut rig, 600..1_000, 0);
    rig.move_window(window);
    send_sets(&mut rig, 600..1_000, 1);
    let count = |story| (600..1_000).filter(|&it| rig.story(it).replace('c', "") == story).count();
    assert_eq!((count("rrB"), count("rAL")), (294, 106));
}

#[test]
fn a_root_that_comes_before_the_first_tip_is_logged() {
    let (mut rig, mut before) = new_node(TipSource::AwaitingHost);
    assert_eq!(rig.pipeline.books.sequencer().floor(), None);
    before.set_root(Some(500));
    rig.tick_with(&mut before);
    let mut tracker = tracker(TipSource::AwaitingHost);
    rig.crash_and_start_with(&mut tracker);
    assert_eq!((tracker.host().root, tracker.is_tip_known()), (Some(500), false));
    assert_eq!(rig.pipeline.books.sequencer().floor(), Some(501));
}

#[test]
fn a_log_that_began_before_slot_0_lacks_the_chains_first_blocks() {
    let launch = TipSource::Clock { genesis_unix: SLOT_DURATION * 10 };
    let (mut rig, _) = new_node(launch);
    rig.now = after(0, 410);
    let mut tracker = tracker(launch);
    rig.crash_and_start_with(&mut tracker);
    send_child(&mut rig, 400, 399);
    let lacking = rig.pipeline.books.sequencer().lacking(rig.setup.window);
    assert_eq!(lacking.ranges(0).next(), Some(0..400));
    for elapsed in [1, 152] {
        rig.now = after(elapsed, 410 + elapsed);
        rig.tick_with(&mut tracker);
    }
    assert_eq!(gaps(&rig), [(0, 400)]);
}

#[test]
fn an_empty_log_keeps_its_floor_when_the_host_sets_the_tip_after_downtime() {
    let (mut rig, mut before) = new_node(TipSource::AwaitingHost);
    before.set_source(TipSource::Host { tip: 2_000 });
    rig.tick_with(&mut before);
    rig.now.unix += 500 * SLOT_DURATION;
    let mut tracker = tracker(TipSource::AwaitingHost);
    rig.crash_and_start_with(&mut tracker);
    tracker.set_source(TipSource::Host { tip: 2_500 });
    rig.tick_with(&mut tracker);
    let floor = rig.logged.iter().rev().find_map(|it| match it.record {
        Record::Floor { slot, .. } => Some(slot),
        _ => None,
    });
    assert_eq!(floor, Some(2_000));
}
