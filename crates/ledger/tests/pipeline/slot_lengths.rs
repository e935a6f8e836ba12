//! Chains whose slots do not last 400 ms, whether or not the node is told.

use std::time::Duration;

use keelway_sequencer::WindowTracker;
use keelway_types::{Now, SlotLength, SlotTiming, TipSource, Window, WindowSettings};

use crate::missed::{gaps, many_leaders, rig_at, send_child, tracker};
use crate::rig::*;

const CLOCK: TipSource = TipSource::Clock { genesis_unix: Duration::ZERO };

fn timing(text: &str) -> SlotTiming {
    SlotTiming::new(text.split(' ').map(|change| change.parse().unwrap())).unwrap()
}

fn at(time: Duration) -> Now {
    Now { monotonic: time, unix: time }
}

fn at_ms(ms: u64) -> Now {
    at(Duration::from_millis(ms))
}

fn set_tip(tracker: &mut WindowTracker, tip: u64, now: Now) -> Window {
    tracker.set_source(TipSource::Host { tip });
    tracker.window(now)
}

#[test]
fn the_default_window_keeps_its_times_and_a_set_one_its_slots() {
    for (lengths, behind, ahead, set_seconds) in [
        ("400", 150, 16, 60),
        ("100", 600, 64, 15),
        ("200", 300, 32, 30),
        ("2000", 30, 4, 300),
        ("400 200@1008", 150, 24, 60),
        ("400 200@900", 200, 32, 40),
        ("100 2000@990", 410, 4, 34),
    ] {
        let reach = |settings| {
            let (timing, tracker) =
                (timing(lengths), WindowTracker::new(settings, CLOCK, at_ms(0)));
            let window = tracker.with_timing(timing.clone()).window(at(timing.start_of(1_000)));
            assert_eq!((window.tip, window.pace), (1_000, timing.length_at(1_000)), "{lengths}");
            (1_000 - window.first, window.last - 1_000, window.patience.as_secs())
        };
        assert_eq!(reach(WindowSettings::default()), (behind, ahead, 60), "{lengths}");
        assert_eq!(reach(WindowSettings::slots(150, 16)), (150, 16, set_seconds), "{lengths}");
    }
}

#[test]
fn on_the_clock_every_block_comes_and_an_unfinished_slot_expires_after_a_minute() {
    for lengths in ["100", "200", "2000", "400 100@1050", "100 2000@1100"] {
        let (mut rig, schedule, timing) = (rig_at(1_000), many_leaders(), timing(lengths));
        let mut tracker = tracker(CLOCK).with_timing(timing.clone());
        let expired_in = (1_000..2_000).find(|&slot| {
            tracker.follow(rig.pipeline.books.sequencer(), &schedule, at(timing.start_of(slot)));
            rig.move_window(tracker.window(at(timing.start_of(slot))));
            let sets = block(slot, &[SMALL; 2]);
            rig.send(&everything(&sets[..if slot == 1_010 { 1 } else { 2 }]));
            assert!(slot == 1_010 || rig.story(slot).contains('B'), "{lengths}: slot {slot}");
            rig.story(1_010).contains('A')
        });
        let seconds = timing.time_between(1_010, expired_in.unwrap()).as_secs();
        assert!((60..=66).contains(&seconds), "{lengths}: {seconds} s");
    }
}

/// The host speaks for 10 s and is then silent for 100 s. Two leaders sign as far ahead as is admitted.
#[test]
fn a_silent_host_costs_no_block_at_any_pace_and_early_leaders_move_nothing() {
    let change = "400 100@1100";
    for (real, told) in [("200", "400"), ("100", "2000"), ("2000", "400"), (change, change)] {
        let (mut rig, schedule, chain) = (rig_at(1_000), many_leaders(), timing(real));
        let mut tracker = tracker(TipSource::AwaitingHost).with_timing(timing(told));
        let is_liars = |slot| [0, 4].iter().any(|&it| schedule.leader(it) == schedule.leader(slot));
        for slot in 1_000..chain.slot_after(1_000, Duration::from_secs(110)) {
            let now = at(chain.time_between(1_000, slot));
            tracker.follow(rig.pipeline.books.sequencer(), &schedule, now);
            if now.monotonic.as_secs() < 10 {
                set_tip(&mut tracker, slot, now);
            }
            let window = tracker.window(now);
            rig.move_window(window);
            for early in (slot..=window.last).rev().take(32).filter(|&it| is_liars(it)) {
                rig.send(&everything(&block(early, &[SMALL])));
            }
            if !is_liars(slot) {
                send_child(&mut rig, slot, slot - 1);
                assert!(rig.story(slot).contains('B'), "{real}, told {told}: slot {slot}");
            }
            assert!(window.tip <= slot + 16 && window.expire_below < slot, "{window:?}");
            assert!(window.gap_below <= slot && window.lost_below < slot, "{window:?}");
        }
        assert_eq!(gaps(&rig), []);
    }
}

/// The pace after a host has given `tip_at` each time, every `period_ms` for 20 s.
fn pace_of(period_ms: usize, tip_at: impl Fn(u64) -> u64) -> u64 {
    let mut tracker = tracker(TipSource::AwaitingHost);
    for ms in (0..20_000).step_by(period_ms) {
        set_tip(&mut tracker, 50_000 + tip_at(ms), at_ms(ms));
    }
    tracker.window(at_ms(20_000)).pace.ms()
}

#[test]
fn the_pace_is_that_of_the_chain_however_the_host_sets_its_tip() {
    for period_ms in [10, 200, 500, 1_300, 5_000] {
        let pace = pace_of(period_ms, |ms| ms / 200);
        assert!(pace.abs_diff(200) <= 5, "{pace} ms, with a call every {period_ms}");
        assert_eq!(pace_of(period_ms, |ms| ms / 400), 400, "with a call every {period_ms}");
    }
    assert_eq!(pace_of(100, |ms| ms / 2_000), 2_000);
    assert_eq!(pace_of(200, |ms| ms / 800 * 4), 200, "a turn at a time");
    assert_eq!(pace_of(200, |_| 0), 400, "no move");
}

#[test]
fn a_jump_or_a_halt_of_the_hosts_tip_leaves_the_pace_alone() {
    let from = |ms, first_ms| u64::from(ms >= first_ms);
    assert_eq!(pace_of(200, |ms| ms / 200 + 1_000_000 * from(ms, 18_000)), 200);
    assert_eq!(pace_of(200, |ms| ms / 200 + 90 - 90 * from(ms, 18_000)), 200);
    assert_eq!(pace_of(400, |ms| ms / 400 + 12 * from(ms, 18_000)), 400);
    assert_eq!(pace_of(200, |ms| (ms.min(15_000) + ms.saturating_sub(18_000)) / 200), 200);
}

#[test]
fn the_pace_from_before_a_change_does_not_outlast_it() {
    let (chain, told) = (timing("350 200@1100"), timing("400 200@1100"));
    let mut tracker = tracker(TipSource::AwaitingHost).with_timing(told);
    for slot in 1_000..1_120 {
        let window = set_tip(&mut tracker, slot, at(chain.start_of(slot)));
        if slot > 1_010 {
            assert_eq!(window.pace, chain.length_at(slot));
            let until_own_slot = |timing: &SlotTiming| timing.time_between(slot, 1_200);
            assert_eq!(until_own_slot(&tracker.paced_timing()), until_own_slot(&chain));
        }
    }
}

#[test]
fn the_ledger_ticks_once_a_slot_and_often_enough_for_heartbeats() {
    for (slot_ms, period_ms) in [(100, 100), (400, 400), (2_000, 400)] {
        let mut rig = rig_at(1_000);
        let window =
            Window { slot_length: SlotLength::from_ms(slot_ms).unwrap(), ..rig.setup.window };
        let ticks = (0..4_000).step_by(10).filter(|&ms| {
            let stepped = rig.pipeline.books.step(&rig.pipeline.shared, |_| window, || at_ms(ms));
            stepped.unwrap().ticked.is_some()
        });
        assert!(ticks.eq((0..4_000).step_by(period_ms)), "{slot_ms} ms");
    }
}
