//! The one timer that ends a slot, what holds it, and what the log then lacks.

use std::ops::Range;

use keelway_fragment::Shape;
use keelway_sequencer::WindowTracker;
use keelway_types::{SlotSet, TipSource, Window};

use crate::missed::{after, child, gaps, lead, rig_at, send_child, tracker};
use crate::rig::*;

/// Slot 1,001 is open, slots 1,002 to 1,004 are unseen, and slot 1,005 descends from the last.
struct Outage {
    rig: Rig,
    tracker: WindowTracker,
}

impl Outage {
    fn new(has_peers: bool) -> Self {
        let mut rig = rig_at(1_000);
        lead(&mut rig, 1_000..1_001);
        rig.send(&child(&rig, 1_001, 1_000).data()[..1]);
        send_child(&mut rig, 1_005, 1_004);
        Self { rig, tracker: tracker(TipSource::AwaitingHost).with_peers(has_peers) }
    }

    /// Ticks at these times, in slots, and returns whether the open slot and the missed ones have ended.
    fn run(&mut self, times: Range<u32>, reaches_peers: bool) -> (bool, Vec<(u64, u64)>) {
        for time in times {
            self.tracker.set_source(TipSource::Host { tip: 1_005 + u64::from(time) });
            if reaches_peers {
                self.tracker.note_contact(after(time, 0).monotonic);
            }
            self.rig.move_window(self.tracker.window(after(time, 0)));
        }
        (self.rig.story(1_001) == "dA", gaps(&self.rig))
    }
}

#[test]
fn an_owed_slot_ends_a_windows_length_after_its_descendant_and_no_sooner() {
    for has_peers in [false, true] {
        let mut outage = Outage::new(has_peers);
        assert_eq!(outage.run(0..150, has_peers), (false, vec![]));
        assert_eq!(outage.run(150..151, has_peers), (true, vec![(1_002, 1_005)]));
    }
}

#[test]
fn an_ancestor_whose_first_fragment_comes_late_ends_no_later_for_that() {
    // Slot 1,003 may be an ancestor, and is known to be one if slot 1,004 names it.
    for seen in [&[1_003][..], &[1_003, 1_004]] {
        let mut outage = Outage::new(false);
        outage.run(0..140, false);
        for &slot in seen {
            outage.rig.send(&child(&outage.rig, slot, slot - 1).data()[..1]);
        }
        outage.run(140..150, false);
        assert_eq!(outage.rig.story(1_003), "");
        outage.run(150..151, false);
        assert_eq!(outage.rig.story(1_003), "dA");
    }
}

#[test]
fn the_timers_of_a_member_stop_while_it_is_cut_off_or_paused() {
    let mut outage = Outage::new(true);
    assert_eq!(outage.run(0..1_000, false), (false, vec![]));
    outage.run(1_000..1_050, true);
    assert_eq!(outage.run(1_050..2_000, false), (false, vec![]));
    outage.run(2_000..2_050, true);
    assert_eq!(outage.run(9_000..9_052, true), (false, vec![]));
    assert_eq!(outage.run(9_052..9_053, true), (true, vec![(1_002, 1_005)]));
}

#[test]
fn a_slot_whose_first_fragment_came_early_does_not_expire_while_the_member_is_cut_off() {
    let mut outage = Outage::new(true);
    outage.rig.send(&child(&outage.rig, 1_016, 1_005).data()[..1]);
    // The cut comes 151 slots after the fragment, but only 140 after the slot's own time.
    outage.run(0..151, true);
    outage.run(151..1_000, false);
    assert_eq!(outage.rig.story(1_016), "");
    outage.run(1_000..1_015, true);
    assert_eq!(outage.rig.story(1_016), "dA");
}

#[test]
fn a_slot_that_a_partner_is_delivering_does_not_end_until_it_stops() {
    let cases = [
        (1_001, (false, vec![(1_002, 1_005)])),
        (1_003, (true, vec![(1_002, 1_003), (1_004, 1_005)])),
        (1_004, (true, vec![])),
    ];
    for (held, expected) in cases {
        let mut outage = Outage::new(true);
        outage.rig.pipeline.books.hold_open([held].into_iter().collect());
        assert_eq!(outage.run(0..400, true), expected);
        outage.rig.pipeline.books.hold_open(SlotSet::default());
        let (has_expired, gaps) = outage.run(400..401, true);
        assert!(has_expired && gaps.iter().map(|(start, end)| end - start).sum::<u64>() == 3);
    }
}

#[test]
fn slots_that_have_ended_without_a_block_are_still_lacking() {
    let mut outage = Outage::new(false);
    let lacking = |rig: &Rig| rig.pipeline.books.sequencer().lacking(Window::around(1_200));
    let expected = [850..1_000, 1_001..1_005, 1_006..1_217];
    assert!(lacking(&outage.rig).ranges(0).eq(expected.clone()));
    assert!(lacking(&outage.rig).takes_packets(1_003) && !lacking(&outage.rig).has_ended(1_003));
    outage.run(0..200, false);
    outage.rig.crash_and_start();
    let lacking = lacking(&outage.rig);
    assert!(lacking.ranges(0).eq(expected));
    assert!((1_001..1_005).all(|slot| lacking.has_ended(slot) && !lacking.takes_packets(slot)));
}

#[test]
fn no_hole_is_forgotten_while_the_log_reaches_back_to_it() {
    let mut rig = rig_at(1_000);
    for slot in (1_000..12_000).step_by(2) {
        rig.setup.window = Window { gap_below: 0, ..Window::around(slot) };
        rig.pipeline.worker.window = rig.setup.window;
        rig.pipeline.books.tick(rig.setup.window, rig.now);
        rig.send(&everything(&block(slot, &[Shape { k: 1, m: 1 }])));
    }
    rig.crash_and_start();
    let lacking = rig.pipeline.books.sequencer().lacking(rig.setup.window);
    assert!((1_001..12_000).step_by(2).all(|slot| lacking.takes_packets(slot)));
}

#[test]
fn an_expired_slot_wants_a_late_block_once_it_is_closed_though_a_crash_cuts_its_drops_short() {
    let mut rig = rig_at(1_000);
    let sets = block(1_000, &[Shape { k: 2, m: 1 }; 4_000]);
    rig.send(&sets.iter().map(|set| set.parity()[0].clone()).collect::<Vec<_>>());
    let (window, now) = (Window::around(1_200), rig.now);
    rig.pipeline.books.step(&rig.pipeline.shared, |_| window, || now).unwrap();
    let lacking = |rig: &Rig| rig.pipeline.books.sequencer().lacking(Window::around(1_000));
    assert!(!lacking(&rig).has_ended(1_000));
    rig.crash_and_start();
    assert!(lacking(&rig).takes_packets(1_000), "the window has come back");
    rig.move_window(window);
    assert!(lacking(&rig).has_ended(1_000) && !lacking(&rig).takes_packets(1_000));
}

#[test]
fn a_slot_whose_timer_ran_out_in_the_window_does_not_expire_during_a_cut() {
    let mut rig = rig_at(1_000);
    lead(&mut rig, 1_000..1_001);
    rig.send(&child(&rig, 1_001, 1_000).data()[..1]);
    let mut tracker = tracker(TipSource::AwaitingHost).with_peers(true);
    // The chain runs at half of its pace, and the cut lasts from 200 to 400.
    for time in 0..402 {
        tracker.set_source(TipSource::Host { tip: 1_001 + u64::from(time / 2) });
        if !(200..400).contains(&time) {
            tracker.note_contact(after(time, 0).monotonic);
        }
        rig.move_window(tracker.window(after(time, 0)));
        assert_eq!(rig.story(1_001) == "dA", time >= 400, "at {time}");
    }
}

#[test]
fn the_first_seconds_of_a_cut_are_given_back_when_it_ends() {
    let mut outage = Outage::new(true);
    outage.run(0..145, true);
    // The node can't tell at once that it is cut off, so its timers all but run out.
    assert_eq!(outage.run(145..400, false), (false, vec![]));
    assert_eq!(outage.run(400..406, true), (false, vec![]));
    assert_eq!(outage.run(406..407, true), (true, vec![(1_002, 1_005)]));
}
