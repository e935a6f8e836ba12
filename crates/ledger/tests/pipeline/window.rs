//! Slots that leave the window, and clocks that jump.

use std::ops::Range;
use std::time::Duration;

use keelway_intake::Outcome;
use keelway_sequencer::WindowTracker;
use keelway_types::{MemoryLimits, Now, Rules, TipSource, Window, WindowSettings};

use crate::missed::{after, lead, many_leaders, rig_at, tracker};
use crate::rig::*;

pub fn at(tip: u64) -> Window {
    Window::around(tip)
}

#[test]
fn only_slots_in_the_window_are_admitted() {
    let mut rig = Rig::with(Setup { window: at(1_000), ..Setup::default() });
    for (slot, story) in [(849, ""), (850, "rB"), (1_016, "rB"), (1_017, "")] {
        rig.send(&everything(&block(slot, &[SMALL])));
        assert_eq!(rig.story(slot), story);
    }
    let counters = rig.pipeline.counters();
    assert_eq!((counters[Outcome::TooOld], counters[Outcome::TooNew]), (8, 8));
}

#[test]
fn an_open_slot_expires_with_a_drop_for_each_incomplete_set() {
    let sets = block(1_000, &[SMALL; 3]);
    let mut rig = Rig::with(Setup { window: at(1_000), ..Setup::default() });
    rig.send(&[&sets[0].fragments[..], &sets[1].parity()[..2], &sets[2].data()[2..]].concat());
    rig.move_window(Window { expire_below: 0, ..at(1_151) });
    assert_eq!(rig.story(1_000), "r");
    rig.move_window(at(1_151));
    assert_eq!(rig.story(1_000), "rddA");
    rig.send(&everything(&sets));
    assert_eq!((rig.pipeline.held_bytes(), rig.pipeline.books.sequencer().tracked_sets()), (0, 0));
}

#[test]
fn a_jump_of_the_clock_expires_nothing_until_it_has_lasted_a_window() {
    let source = TipSource::Clock { genesis_unix: Duration::ZERO };
    let mut tracker = WindowTracker::new(WindowSettings::default(), source, Now::default());
    let mut rig = Rig::with(Setup { window: at(1_000), ..Setup::default() });
    let mut story_after = |elapsed: Range<u32>, clock: u32, slot: u64| {
        rig.send(&block(slot, &[SMALL; 2])[0].fragments);
        for slots in elapsed {
            let unix = SLOT_DURATION * (clock + slots);
            let window = tracker.window(Now { monotonic: SLOT_DURATION * slots, unix });
            assert_eq!(window.gap_below, 0, "no clock reading makes a gap");
            assert_eq!(window.lost_below, 0, "or loses a consumer a slot");
            rig.move_window(window);
        }
        rig.story(slot)
    };
    assert_eq!(story_after(0..200, 1_000, 1_000), "rA");
    assert_eq!(story_after(200..300, 9_000, 1_200), "r");
    assert_eq!(story_after(300..301, 1_000, 1_200), "r");
    assert_eq!(story_after(301..450, 9_000, 1_300), "r");
    assert_eq!(story_after(450..452, 9_000, 1_300), "rA");
}

/// Bug 12209. Twelve absent leaders' turns take 9.6 s.
#[test]
fn under_solanas_rules_the_window_keeps_up_with_skipped_turns() {
    for (rules, is_admitted) in [(Rules::Solana, true), (Rules::Keelway, false)] {
        let rig = Rig::with(Setup { window: at(1_000), rules, ..Setup::default() });
        let source = TipSource::Host { tip: 1_000 };
        let mut tracker = WindowTracker::new(WindowSettings::default(), source, Now::default());
        tracker.follow(rig.pipeline.books.sequencer(), &many_leaders(), Now::default());
        tracker.window(Now::default());
        assert_eq!(tracker.window(after(24, 24)).last >= 1_049, is_admitted);
    }
}

#[test]
fn the_hosts_root_holds_the_tail() {
    let source = TipSource::Host { tip: 1_000 };
    let mut tracker = WindowTracker::new(WindowSettings::default(), source, Now::default());
    let mut tail = |elapsed: u32, root, repair| {
        tracker.set_root(root);
        tracker.hold_for_repair(repair);
        let window = tracker.window(Now { monotonic: SLOT_DURATION * elapsed, ..Now::default() });
        (window.first, window.held_below, window.expire_below)
    };
    assert_eq!(tail(0, Some(500), None), (500, 850, 500));
    assert_eq!(tail(200, Some(500), None), (500, 850, 500));
    assert_eq!(tail(201, Some(900), Some(300)), (300, 850, 850));
    assert_eq!(tail(202, None, None), (850, 850, 850));
}

#[test]
fn a_finalized_slot_holds_the_tail_for_a_window_after_a_sound_rpc_gave_it() {
    let source = TipSource::Host { tip: 1_000 };
    let mut tracker = WindowTracker::new(WindowSettings::default(), source, Now::default());
    let mut tail = |elapsed: u32, answer_is_sound: Option<bool>| {
        let now = after(elapsed, elapsed);
        if let Some(is_sound) = answer_is_sound {
            tracker.note_finalized(500, is_sound, now);
        }
        let window = tracker.window(now);
        (window.first, window.expire_below)
    };
    assert_eq!(tail(0, Some(true)), (500, 500));
    assert_eq!(tail(149, None), (500, 500));
    assert_eq!(tail(150, Some(false)), (850, 850));
    assert_eq!(tail(151, Some(true)), (500, 500));
}

#[test]
fn a_slot_that_a_peer_only_offers_holds_no_consumers_ending_back() {
    let source = TipSource::Host { tip: 1_000 };
    let mut tracker = WindowTracker::new(WindowSettings::default(), source, Now::default());
    tracker.set_source(source);
    tracker.hold_for_repair(Some(300));
    let window = tracker.window(Now { monotonic: SLOT_DURATION * 200, ..Now::default() });
    assert_eq!((window.first, window.lost_below, window.owed_below), (300, 850, 1_000));
}

#[test]
fn slots_that_only_the_root_holds_stay_within_the_rows() {
    let held = Window { first: 0, expire_below: 0, ..at(1_000) };
    let memory = MemoryLimits { rows: 400, ..MemoryLimits::default() };
    let mut rig = Rig::with(Setup { window: held, memory, ..Setup::default() });
    rig.send(&block(2, &[SMALL; 2])[0].fragments);
    (2..20).for_each(|n| rig.send(&everything(&block(2 * n, &[SMALL; 4]))));
    rig.move_window(held);
    assert!(rig.pipeline.books.sequencer().tracked_sets() <= 20);
    assert_eq!(rig.story(2), "r", "ended slots make way before open ones");
}

#[test]
fn a_conflict_in_a_complete_block_is_still_reported_after_a_jump_of_the_clock() {
    let mut rig = Rig::with(Setup { window: at(1_000), ..Setup::default() });
    rig.send(&everything(&block(1_000, &[SMALL])));
    rig.move_window(Window { expire_below: 850, ..at(9_000) });
    rig.move_window(at(1_001));
    rig.send(&everything(&block_on(1_000, &[SMALL], [0; 32], 1)));
    assert_eq!(rig.story(1_000), "rBc");
}

#[test]
fn ended_slots_make_way_even_while_nothing_may_expire() {
    let mut rig = Rig::with(Setup { window: at(1_000), ..Setup::default() });
    for tip in 1_000..1_400 {
        rig.move_window(Window { expire_below: 0, ..at(tip) });
        assert!(rig.pipeline.books.sequencer().tracked_sets() <= 167);
        rig.send(&everything(&block(tip, &[SMALL])));
    }
}

#[test]
fn old_slots_that_are_filled_in_either_order_are_checked_against_each_other() {
    for (sooner, later) in [(500, 501), (501, 500)] {
        let mut rig =
            Rig::with(Setup { window: Window { first: 500, ..at(1_000) }, ..Setup::default() });
        rig.send(&everything(&block(sooner, &[SMALL])));
        rig.move_window(Window { first: later, ..at(1_000) });
        rig.send(&everything(&block(later, &[SMALL])));
        assert_eq!(rig.proven_conflicts(), [keelway_types::ConflictKind::ParentRoot]);
    }
}

#[test]
fn a_clock_that_no_block_has_borne_out_loses_a_consumer_nothing() {
    let source = TipSource::Clock { genesis_unix: Duration::ZERO };
    let mut tracker = WindowTracker::new(WindowSettings::default(), source, Now::default());
    let now = |slots: u32| Now {
        monotonic: SLOT_DURATION * slots,
        unix: SLOT_DURATION * (9_000 + slots),
    };
    let windows: Vec<_> = (0..400).map(|slots| tracker.window(now(slots))).collect();
    assert!(windows[399].expire_below > 9_000 && windows.iter().all(|it| it.lost_below == 0));
    tracker.set_source(TipSource::Host { tip: 9_400 });
    assert!(tracker.window(now(400)).lost_below > 9_000);
}

/// Bug 530. The log has too few slots for most leaders to bear a clock out.
#[test]
fn a_clock_that_falls_to_genesis_and_comes_back_holds_no_ending_back() {
    for fallen_to in [0, 5] {
        let (mut rig, schedule) = (rig_at(1_000), many_leaders());
        lead(&mut rig, 1_000..1_012);
        let mut tracker = tracker(TipSource::Clock { genesis_unix: Duration::ZERO });
        for now in [after(0, 1_012), after(1, fallen_to), after(200, 1_212)] {
            tracker.follow(rig.pipeline.books.sequencer(), &schedule, now);
        }
        let window = tracker.window(after(200, 1_212));
        assert!(window.gap_below > 1_200 && window.expire_below > 1_050, "{window:?}");
    }
}
