//! Gaps, on a node without peers: each missed ancestor is named, and no slot that may still come.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{Keypair, Schedule};
use keelway_ledger::Logged;
use keelway_log::{Log, Options, SimDisk};
use keelway_sequencer::{Arrival, WindowTracker};
use keelway_types::{
    AbandonReason, Event, HostSlots, Now, Record, SlotSet, TipSource, Window, WindowSettings,
};

use crate::rig::*;

const ID: [u8; 32] = [1; 32];
const WINDOW: Duration = Duration::from_secs(60);

pub fn rig_at(tip: u64) -> Rig {
    Rig::with(Setup { window: Window::around(tip), ..Setup::default() })
}

/// A block of one set. Its parent's id is right if `rig` has delivered that block.
pub fn child(rig: &Rig, slot: u64, parent: u64) -> Set {
    let id = rig.events().into_iter().find_map(|event| match event {
        Event::Block { slot, id, .. } if slot == parent => Some(id),
        _ => None,
    });
    let first = &block_on(slot, &[SMALL], id.unwrap_or(ID), 0)[0];
    first.edited(|plan| plan.parent_offset = (slot - parent) as u16)
}

pub fn send_child(rig: &mut Rig, slot: u64, parent: u64) {
    rig.send(&child(rig, slot, parent).fragments);
}

/// Each slot in its own time, on the one before.
pub fn lead(rig: &mut Rig, slots: Range<u64>) {
    for slot in slots {
        rig.move_window(Window { patience: rig.setup.window.patience, ..Window::around(slot) });
        send_child(rig, slot, slot - 1);
    }
}

pub fn gaps(rig: &Rig) -> Vec<(u64, u64)> {
    let gap = |event| if let Event::Gap { start, end } = event { Some((start, end)) } else { None };
    rig.events().into_iter().filter_map(gap).collect()
}

pub fn tracker(source: TipSource) -> WindowTracker {
    WindowTracker::new(WindowSettings::default(), source, Now::default())
}

pub fn after(slots: u32, clock: u32) -> Now {
    Now { monotonic: SLOT_DURATION * slots, unix: SLOT_DURATION * clock }
}

/// Leaders take turns of four slots.
fn rotation() -> Schedule {
    let keys: Vec<_> = (0..5).map(|seed| Keypair::from_seed([seed; 32]).public()).collect();
    Schedule::from_leaders((0..20_000).map(|slot| (slot, keys[slot as usize / 4 % 5])))
}

#[test]
fn a_missed_parent_is_a_gap_and_a_skipped_slot_is_not() {
    let mut rig = rig_at(1_000);
    lead(&mut rig, 1_000..1_001);
    send_child(&mut rig, 1_005, 1_000);
    lead(&mut rig, 1_006..1_040);
    lead(&mut rig, 1_044..1_046);
    send_child(&mut rig, 1_050, 1_045);
    rig.move_window(Window::around(1_193));
    assert_eq!(gaps(&rig), [], "slot 1,043 is still in the window");
    rig.move_window(Window::around(1_300));
    assert_eq!(gaps(&rig), [(1_040, 1_044)]);
}

#[test]
fn downtime_is_a_gap_only_once_a_block_shows_it_and_is_reported_once() {
    let mut rig = rig_at(1_000);
    lead(&mut rig, 1_000..1_001);
    rig.setup.window = Window::around(2_000);
    rig.crash_and_start();
    assert_eq!(gaps(&rig), [], "the chain may have halted");
    lead(&mut rig, 2_000..2_001);
    for tip in [2_100, 2_200, 2_300] {
        rig.setup.window = Window::around(tip);
        rig.crash_and_start();
    }
    assert_eq!(gaps(&rig), [(1_001, 2_000)]);
}

#[test]
fn restarts_put_no_ending_off() {
    // A crash may lose half of a run, and the last run has 2 s for its peers.
    for (restart, most_seconds) in
        [(Rig::stop_and_start as fn(&mut Rig), 62), (Rig::crash_and_start, 122)]
    {
        for run_seconds in [3, 7, 25] {
            let window = |waited| Window {
                waited: Duration::from_secs(waited),
                patience: WINDOW,
                ..Window::around(1_300)
            };
            let mut rig = rig_at(1_000);
            lead(&mut rig, 1_000..1_001);
            rig.send(&block(1_010, &[SMALL; 2])[0].fragments);
            send_child(&mut rig, 1_005, 1_004);
            rig.move_window(window(0));
            let mut ended = [None; 2];
            for second in 1..=most_seconds {
                let waited = (second - 1) % run_seconds + 1;
                rig.move_window(window(waited));
                let has_ended = [gaps(&rig) == [(1_001, 1_005)], rig.story(1_010).contains('A')];
                (0..2)
                    .filter(|&it| has_ended[it])
                    .for_each(|it| _ = ended[it].get_or_insert(second));
                if waited == run_seconds {
                    rig.setup.window = window(0);
                    restart(&mut rig);
                }
            }
            assert!(ended.iter().all(|&it| it >= Some(60)), "{ended:?} in runs of {run_seconds} s");
        }
    }
}

#[test]
fn a_timer_that_ran_before_its_slots_time_is_not_carried_over() {
    let window = |tip, waited| Window { waited, patience: WINDOW, ..Window::around(tip) };
    let mut rig = rig_at(1_000);
    rig.send(&block(1_010, &[SMALL; 2])[0].fragments);
    // The clock is fast for most of a window, and is right at the next start.
    rig.move_window(window(1_020, Duration::ZERO));
    rig.move_window(window(1_020, WINDOW - SLOT_DURATION));
    for tip in [1_000, 1_300] {
        rig.setup.window = window(tip, Duration::ZERO);
        rig.crash_and_start();
    }
    rig.move_window(window(1_300, WINDOW - SLOT_DURATION));
    assert!(!rig.story(1_010).contains('A'));
    rig.move_window(window(1_300, WINDOW));
    assert!(rig.story(1_010).contains('A'));
}

#[test]
fn a_gap_gives_no_ranges_though_the_window_comes_back_and_its_block_comes_late_once() {
    let mut rig = rig_at(1_000);
    [1_000, 1_005].iter().for_each(|&slot| lead(&mut rig, slot..slot + 1));
    rig.move_window(Window::around(1_200));
    rig.move_window(Window::around(1_005));
    for _ in 0..2 {
        send_child(&mut rig, 1_004, 1_000);
        assert_eq!((gaps(&rig), rig.story(1_004)), (vec![(1_001, 1_005)], "L".into()));
        rig.crash_and_start();
    }
}

#[test]
fn early_slots_hide_no_gap_whatever_parent_they_name() {
    for positions in [4..5, 0..8] {
        let mut rig = rig_at(1_000);
        lead(&mut rig, 1_000..1_001);
        rig.send(&child(&rig, 1_016, 1_000).fragments[positions]);
        lead(&mut rig, 1_400..1_401);
        rig.move_window(Window::around(1_600));
        assert_eq!(gaps(&rig), [(1_001, 1_016), (1_017, 1_400)]);
    }
}

#[test]
fn a_false_parent_in_a_slot_that_nobody_builds_on_causes_no_gap() {
    let mut rig = rig_at(1_000);
    lead(&mut rig, 1_000..1_001);
    send_child(&mut rig, 1_005, 1_000);
    rig.send(&child(&rig, 1_006, 1_003).data()[..1]);
    send_child(&mut rig, 1_007, 1_005);
    rig.move_window(Window::around(1_300));
    assert_eq!((gaps(&rig), rig.story(1_006)), (vec![], "dA".into()));
}

/// The parent lies under a run of seen slots that would end a gap.
#[test]
fn links_lead_through_an_abandoned_slot() {
    for (parent, expected) in [(1_039, vec![]), (1_001, vec![(1_001, 1_002)])] {
        let mut rig = rig_at(1_000);
        lead(&mut rig, 1_000..1_001);
        send_child(&mut rig, 1_002, 1_000);
        lead(&mut rig, 1_003..1_040);
        rig.send(&child(&rig, 1_040, parent).data()[..1]);
        send_child(&mut rig, 1_041, 1_040);
        rig.move_window(Window::around(1_300));
        assert_eq!(gaps(&rig), expected);
    }
}

#[test]
fn links_outlast_the_closing_of_an_abandoned_slot() {
    for (parent, expected) in [(1_039, vec![]), (1_001, vec![(1_001, 1_002)])] {
        let mut rig = rig_at(1_000);
        lead(&mut rig, 1_000..1_001);
        send_child(&mut rig, 1_002, 1_000);
        lead(&mut rig, 1_003..1_040);
        rig.send(&child(&rig, 1_040, parent).data()[..1]);
        rig.move_window(Window::around(1_200));
        assert_eq!((gaps(&rig), rig.story(1_040)), (vec![], "dA".into()));
        send_child(&mut rig, 1_200, 1_040);
        rig.move_window(Window::around(1_201));
        assert_eq!(gaps(&rig), expected);
    }
}

/// Slot 1,001 may have had a block, and the node has the fork of slot 1,002 that steps over it.
fn rig_with_a_narrow_hole() -> Rig {
    let mut rig = rig_at(1_000);
    lead(&mut rig, 1_000..1_001);
    send_child(&mut rig, 1_002, 1_000);
    rig
}

fn child_of_version(slot: u64, parent: u64, id: [u8; 32]) -> Set {
    block_on(slot, &[SMALL], id, 0)[0].edited(|plan| plan.parent_offset = (slot - parent) as u16)
}

#[test]
fn a_version_with_a_false_parent_hides_no_narrow_hole() {
    for positions in [0..1, 0..8] {
        let mut rig = rig_with_a_narrow_hole();
        rig.send(&child(&rig, 1_003, 1_002).fragments[positions]);
        rig.send(&child_of_version(1_004, 1_003, ID).fragments);
        rig.move_window(Window::around(1_300));
        assert_eq!(gaps(&rig), [(1_001, 1_002)]);
    }
}

#[test]
fn a_version_is_held_against_its_childs_link_though_one_of_them_is_closed() {
    for is_right_version in [true, false] {
        let expected = if is_right_version { vec![] } else { vec![(1_001, 1_002)] };
        let mut rig = rig_with_a_narrow_hole();
        let version = child(&rig, 1_003, 1_002);
        rig.send(&version.fragments);
        let named = match rig.events().pop() {
            Some(Event::Block { id, .. }) if is_right_version => id,
            _ => ID,
        };
        rig.move_window(Window::around(1_200));
        rig.crash_and_start();
        rig.send(&child_of_version(1_200, 1_003, named).fragments);
        rig.move_window(Window::around(1_201));
        assert_eq!(gaps(&rig), expected, "the parent was closed");

        let mut rig = rig_with_a_narrow_hole();
        rig.send(&child_of_version(1_004, 1_003, named).fragments);
        rig.move_window(Window { patience: WINDOW, ..Window::around(1_200) });
        rig.move_window(Window::around(1_004));
        rig.send(&version.fragments);
        rig.move_window(Window::around(1_200));
        assert_eq!(gaps(&rig), expected, "the child was closed");
    }
}

#[test]
fn a_rival_of_the_version_that_was_built_on_causes_no_gap() {
    let mut rig = rig_with_a_narrow_hole();
    send_child(&mut rig, 1_003, 1_002);
    rig.send(&child_of_version(1_003, 1_001, ID).fragments);
    send_child(&mut rig, 1_004, 1_003);
    rig.move_window(Window::around(1_300));
    assert_eq!((gaps(&rig), rig.story(1_003)), (vec![], "rBc".into()));
}

#[test]
fn a_parent_that_was_seen_only_before_a_crash_is_missed() {
    let mut rig =
        Rig::with(Setup { window: Window::around(1_000), log_bytes: 1 << 20, ..Setup::default() });
    lead(&mut rig, 1_000..1_001);
    rig.send(&child(&rig, 1_001, 1_000).data()[..1]);
    lead(&mut rig, 1_002..1_003);
    // The child is closed for room, so after a few segments only a checkpoint has its link.
    rig.move_window(Window { held_below: 1_003, held_above: 1_003, ..Window::around(1_003) });
    lead(&mut rig, 1_003..1_024);
    assert!(rig.pipeline.books.log().reader().segments().end > 1);
    rig.crash_and_start();
    rig.move_window(Window::around(1_400));
    assert_eq!(gaps(&rig), [(1_001, 1_002)]);
}

#[test]
fn a_slot_that_a_gap_leaves_out_ends_after_a_crash_too() {
    let mut rig = rig_at(1_000);
    lead(&mut rig, 1_000..1_001);
    rig.send(&child(&rig, 1_001, 1_000).data()[..1]);
    lead(&mut rig, 1_100..1_101);
    rig.move_window(Window { first: 1_000, expire_below: 1_000, ..Window::around(1_300) });
    assert_eq!((gaps(&rig), rig.story(1_001)), (vec![(1_002, 1_100)], String::new()));
    rig.crash_and_start();
    rig.move_window(Window::around(1_400));
    assert_eq!(rig.story(1_001), "A");
}

#[test]
fn a_version_with_a_false_parent_hides_no_outage() {
    let mut rig = rig_at(1_000);
    lead(&mut rig, 1_000..1_001);
    rig.move_window(Window::around(1_400));
    send_child(&mut rig, 1_400, 1_000);
    rig.send(&everything(&block_on(1_401, &[SMALL], ID, 0)));
    rig.move_window(Window::around(1_600));
    assert_eq!(gaps(&rig), [(1_001, 1_400)]);
}

#[test]
fn a_link_outlasts_the_trimming_of_its_block() {
    let window = Window { patience: WINDOW, ..Window::around(1_000) };
    let mut rig = Rig::with(Setup { window, log_bytes: 4 << 20, ..Setup::default() });
    lead(&mut rig, 1_000..1_001);
    lead(&mut rig, 1_010..2_200);
    assert!(rig.pipeline.books.log().reader().segments().start > 0);
    rig.crash_and_start();
    assert_eq!(gaps(&rig), []);
    rig.move_window(Window { waited: WINDOW, ..rig.setup.window });
    assert_eq!(gaps(&rig), [(1_001, 1_010)]);
}

#[test]
fn the_hosts_root_lowers_the_floor_and_what_lies_between_is_a_gap() {
    let mut rig = rig_at(1_000);
    lead(&mut rig, 1_000..1_001);
    rig.move_window(Window::around(1_200));
    let host = Some(HostSlots { tip: None, root: Some(499) });
    rig.move_window(Window { first: 499, expire_below: 499, host, ..Window::around(1_200) });
    let floors = rig.logged.iter().filter_map(|logged| match logged.record {
        Record::Floor { slot, final_below } => Some((slot, final_below)),
        _ => None,
    });
    assert_eq!(floors.collect::<Vec<_>>(), [(1_000, 850), (1_000, 1_000), (500, 500)]);
    assert_eq!(gaps(&rig), [(500, 1_000)]);
}

#[test]
fn a_new_log_seeks_the_blocks_of_its_first_window_for_good_and_no_older_ones() {
    // The first tip is right, too low or too high.
    for first_tip in [1_000, 300, 5_000] {
        let (window, segment_bytes) = (Window::around(first_tip), Some(64 << 10));
        let mut rig = Rig::with(Setup { window, segment_bytes, ..Setup::default() });
        rig.move_window(window);
        lead(&mut rig, 1_000..1_200);
        let sought = |rig: &Rig| {
            rig.pipeline.books.sequencer().lacking(rig.setup.window).ranges(0).next().unwrap()
        };
        assert_eq!(sought(&rig), 850..1_000);
        let snapshot = rig.pipeline.books.sequencer().snapshot();
        assert!(snapshot.replay_from_segment > Some(1), "only a checkpoint tells the next run");
        rig.crash_and_start();
        assert_eq!(sought(&rig), 850..1_000);

        // Repair holds the window's tail for what a peer offers.
        rig.move_window(Window { first: 860, ..Window::around(1_200) });
        send_child(&mut rig, 860, 700);
        assert_eq!(rig.story(860), "rB");
        rig.move_window(Window::around(1_201));
        assert_eq!(sought(&rig), 850..860);
    }
}

#[test]
fn the_floor_becomes_final_though_an_offer_holds_the_windows_tail() {
    let mut rig = rig_at(1_000);
    lead(&mut rig, 1_000..1_001);
    rig.move_window(Window { first: 900, lost_below: 1_050, ..Window::around(1_200) });
    let is_final = |it: &Logged| matches!(it.record, Record::Floor { final_below: 1_000, .. });
    assert!(rig.logged.iter().any(is_final));
}

#[test]
fn a_missed_blocks_ancestors_may_lie_under_a_floor_whose_own_slot_was_seen() {
    let mut rig = rig_at(1_000);
    send_child(&mut rig, 1_000, 400);
    send_child(&mut rig, 1_003, 1_002);
    rig.move_window(Window::around(1_200));
    assert_eq!(gaps(&rig), [(1_001, 1_003)]);
    let host = Some(HostSlots { tip: None, root: Some(499) });
    rig.move_window(Window { first: 499, expire_below: 499, host, ..Window::around(1_200) });
    assert_eq!(gaps(&rig), [(1_001, 1_003), (500, 1_000)]);
}

#[test]
fn the_hosts_root_keeps_an_open_slot_unless_a_block_descends_from_it() {
    let mut rig = rig_at(1_000);
    lead(&mut rig, 1_000..1_001);
    [1_001, 1_002].into_iter().for_each(|slot| rig.send(&child(&rig, slot, 1_000).data()[..1]));
    send_child(&mut rig, 1_003, 1_002);
    rig.move_window(Window { first: 1_000, expire_below: 1_000, ..Window::around(1_300) });
    assert_eq!([1_001, 1_002].map(|slot| rig.story(slot)), ["", "A"]);
}

#[test]
fn a_fast_clock_and_one_leader_can_not_make_the_future_a_gap() {
    let mut rig = rig_at(1_000);
    lead(&mut rig, 1_000..1_008);
    let mut tracker = tracker(TipSource::Clock { genesis_unix: Duration::ZERO });
    for elapsed in (0..400).step_by(10) {
        let now = after(elapsed, 9_000 + elapsed);
        tracker.follow(rig.pipeline.books.sequencer(), &rotation(), now);
        rig.move_window(tracker.window(now));
        (9_000..9_004).for_each(|slot| send_child(&mut rig, slot, slot - 1));
    }
    assert_eq!((gaps(&rig), rig.story(9_003)), (vec![], "rB".into()));

    // A second leader shows that the clock was right.
    lead(&mut rig, 9_404..9_405);
    tracker.follow(rig.pipeline.books.sequencer(), &rotation(), after(404, 9_404));
    rig.move_window(tracker.window(after(554, 9_554)));
    assert_eq!(gaps(&rig), [(1_008, 9_000)]);
}

#[test]
fn on_a_new_log_a_gap_waits_for_a_second_leader() {
    for is_clock_fast in [true, false] {
        let mut rig = rig_at(1_000);
        let mut tracker = tracker(TipSource::Clock { genesis_unix: Duration::ZERO });
        let mut tick = |rig: &mut Rig, elapsed, clock| {
            tracker.follow(rig.pipeline.books.sequencer(), &rotation(), after(elapsed, clock));
            rig.move_window(tracker.window(after(elapsed, clock)));
        };
        tick(&mut rig, 0, 998);
        send_child(&mut rig, 990, 989);
        send_child(&mut rig, 1_010, 1_009);
        (1..400).step_by(10).for_each(|elapsed| tick(&mut rig, elapsed, 998 + elapsed));
        assert_eq!(gaps(&rig), []);

        let slot = if is_clock_fast { 1_000 } else { 1_400 };
        tick(&mut rig, 402, slot as u32);
        send_child(&mut rig, slot, if is_clock_fast { 990 } else { 1_010 });
        tick(&mut rig, 402, slot as u32);
        assert_eq!(rig.story(slot), "rB");
        assert_eq!(gaps(&rig), if is_clock_fast { vec![] } else { vec![(991, 1_010)] });
    }
}

#[test]
fn with_one_leader_a_consumers_begun_slots_end_once_the_clock_has_been_steady_for_a_window() {
    let mut rig = rig_at(1_000);
    let mut tracker = tracker(TipSource::Clock { genesis_unix: Duration::ZERO });
    let mut abandon_below = |rig: &Rig, elapsed, clock| {
        tracker.follow(rig.pipeline.books.sequencer(), &rotation(), after(elapsed, clock));
        let window = tracker.window(after(elapsed, clock));
        assert_eq!(window.lost_below, 0, "a gap still waits for a second leader");
        window.abandon_below
    };
    assert_eq!(abandon_below(&rig, 0, 800), 0);
    assert_eq!(abandon_below(&rig, 200, 1_000), 0, "no block has borne the clock out");
    send_child(&mut rig, 1_000, 999);
    assert_eq!(abandon_below(&rig, 201, 1_001), 851);
    assert_eq!(abandon_below(&rig, 202, 9_000), 0, "the clock has jumped");
    assert_eq!(abandon_below(&rig, 351, 9_149), 0);
    assert_eq!(abandon_below(&rig, 352, 9_150), 1_000);
}

#[test]
fn a_clock_that_stays_fast_neither_expires_live_slots_nor_makes_a_gap_of_coming_ones() {
    let mut rig = rig_at(1_000);
    let mut tracker = tracker(TipSource::Clock { genesis_unix: Duration::ZERO });
    for elapsed in 0..200 {
        let (slot, now) = (1_000 + u64::from(elapsed), after(elapsed, 9_000 + elapsed));
        lead(&mut rig, slot..slot + 1);
        tracker.follow(rig.pipeline.books.sequencer(), &rotation(), now);
        let window = tracker.window(now);
        assert!(
            elapsed < 8 || (window.expire_below <= slot - 150 && window.gap_below <= slot),
            "{window:?}"
        );
    }
}

#[test]
fn while_the_host_is_silent_the_window_covers_a_chain_that_halts_and_one_that_runs_on() {
    let mut rig = rig_at(1_000);
    let mut tracker = tracker(TipSource::AwaitingHost);
    tracker.set_source(TipSource::Host { tip: 1_000 });
    assert_eq!([0, 7].map(|slots| tracker.window(after(slots, 0)).last), [1_016; 2]);
    let halted = tracker.window(after(800, 0));
    assert_eq!((halted.first, halted.tip, halted.expire_below), (850, 1_000, 850));
    assert!(halted.last >= 1_816);

    lead(&mut rig, 1_790..1_800);
    tracker.follow(rig.pipeline.books.sequencer(), &rotation(), after(800, 0));
    let running = tracker.window(after(800, 0));
    assert_eq!((running.first, running.tip), (850, 1_799));
}

/// The host falls silent at slot 1,000. Two of five leaders then sign as far ahead as is admitted.
#[test]
fn two_leaders_ahead_of_a_silent_host_neither_expire_nor_shut_out_live_slots() {
    for runs_on in [false, true] {
        let (mut rig, schedule) = (rig_at(1_000), rotation());
        let mut tracker = tracker(TipSource::AwaitingHost);
        tracker.set_source(TipSource::Host { tip: 1_000 });
        let (mut chain, mut lied_in) = (1_000, Vec::new());
        for elapsed in 0..2_400 {
            let sets = block(chain, &[SMALL; 2]);
            let is_led = (runs_on && !lied_in.contains(&chain)) || [0, 2_399].contains(&elapsed);
            rig.send(if is_led { &sets[0].fragments } else { &[] });
            tracker.follow(rig.pipeline.books.sequencer(), &schedule, after(elapsed, 0));
            rig.move_window(tracker.window(after(elapsed, 0)));
            if is_led {
                rig.send(&sets[1].fragments);
                assert_eq!(rig.story(chain).replace('c', ""), "rrB", "slot {chain}");
            }
            chain += u64::from(is_led || runs_on);
            let last = rig.setup.window.last;
            if elapsed >= 2_000 && last % 20 == 4 {
                [last - 1, last].into_iter().for_each(|slot| send_child(&mut rig, slot, slot - 9));
                lied_in.extend([last - 1, last]);
            }
        }
        assert_eq!(gaps(&rig).iter().find(|(_, end)| *end > chain), None);
        assert!(rig.setup.window.expire_below + 400 > chain, "old slots still expire");
    }
}

#[test]
fn a_slot_from_the_first_moments_of_a_silence_ends_after_a_window_like_any_other() {
    let (mut rig, schedule) = (rig_at(1_000), rotation());
    let mut tracker = tracker(TipSource::AwaitingHost);
    tracker.set_source(TipSource::Host { tip: 1_000 });
    let ended_after = (0..200).find(|&elapsed| {
        let sets = block(1_000 + u64::from(elapsed), &[SMALL; 2]);
        sets.iter().take(if elapsed == 1 { 1 } else { 2 }).for_each(|set| rig.send(&set.fragments));
        tracker.follow(rig.pipeline.books.sequencer(), &schedule, after(elapsed, 0));
        rig.move_window(tracker.window(after(elapsed, 0)));
        rig.story(1_001).ends_with('A')
    });
    // Its descendant came after 2 slots, and a tick may pass before the node notices.
    assert!(matches!(ended_after, Some(152..=153)), "{ended_after:?}");
}

#[test]
fn the_hosts_tip_and_root_outlast_a_restart() {
    let (mut rig, clock) = (rig_at(1_000), TipSource::Clock { genesis_unix: Duration::ZERO });
    let mut before = tracker(clock);
    before.set_source(TipSource::Host { tip: 300 });
    before.set_root(Some(100));
    rig.now = after(0, 1_000);
    rig.move_window(before.window(rig.now));
    rig.setup.window = Window::around(1_000);
    rig.crash_and_start();

    let mut tracker = tracker(clock);
    tracker.follow(rig.pipeline.books.sequencer(), &rotation(), after(0, 1_400));
    let window = tracker.window(after(0, 1_400));
    assert_eq!((window.first, window.tip), (100, 300));
    assert!(window.last >= 716, "the chain may have run on while the node was down");

    let mut tracker = self::tracker(clock);
    tracker.follow(rig.pipeline.books.sequencer(), &rotation(), after(0, 900));
    assert!(tracker.window(after(1, 1_400)).last >= 716, "the clock was slow at the start");
}

#[test]
fn thousands_of_closed_slots_ahead_shut_out_neither_live_slots_nor_an_outage() {
    let mut closed: SlotSet = (0..1_000).chain(5_000..5_010).collect();
    (0..10_000).for_each(|n| closed.insert(100_000 + 2 * n));
    assert!(closed.fill_holes_below(u64::MAX));
    assert_eq!(Vec::from_iter(closed.holes(0..100_000)), [1_000..5_000, 5_010..100_000]);
    assert!(
        closed.runs().count() <= 4_096 && (0..10_000).all(|n| closed.contains(100_000 + 2 * n))
    );
}

/// A log as version 0.2.0 left it: these slots are closed, and it has this gap.
fn released_log(closed: impl Iterator<Item = u64>, gap: Range<u64>, tip: u64) -> Rig {
    released_segments(closed, [Event::Gap { start: gap.start, end: gap.end }], tip)
}

/// Each event is in a segment of its own.
fn released_segments(
    closed: impl Iterator<Item = u64>,
    events: impl IntoIterator<Item = Event>,
    tip: u64,
) -> Rig {
    let mut rig = rig_at(tip);
    rig.disk = SimDisk::new(2);
    let mut log = Log::open(Arc::new(rig.disk.clone()), Options::new(CHAIN, 1 << 30)).unwrap();
    let (marks, none) = (Vec::<(u64, u64)>::new(), SlotSet::default());
    let closed: SlotSet = closed.collect();
    for (seq, event) in (1u64..).zip(events) {
        let checkpoint = (&marks, seq, &none, &none, &closed, None::<u64>, 0u64);
        log.start_segment(borsh::to_vec(&checkpoint).unwrap().into());
        for record in [Record::Event { seq, unix_us: 0, event }, Record::Stopped] {
            let position = log.append(&record.encode(), Default::default());
            rig.logged.push(Logged { position, record });
        }
        log.commit().unwrap();
    }
    drop(log);
    rig.crash_and_start();
    rig
}

#[test]
fn a_released_versions_gap_over_the_future_shuts_out_no_slot_and_hides_no_gap() {
    let mut rig = released_log(960..1_000, 1_000..2_350, 1_000);
    lead(&mut rig, 1_000..1_040);
    lead(&mut rig, 1_400..1_401);
    rig.move_window(Window::around(1_600));
    assert_eq!((rig.story(1_000), rig.story(1_400)), ("rB".into(), "rB".into()));
    assert_eq!(gaps(&rig)[1..], [(1_040, 1_400)]);
}

#[test]
fn a_released_versions_long_log_is_read_after_the_start_and_through_crashes() {
    let expired = |slot| Event::Abandoned { slot, reason: AbandonReason::Expired };
    let mut rig = released_segments(500..1_000, (500..700).map(expired), 1_000);
    let wanted = |rig: &Rig| {
        let lacking = rig.pipeline.books.sequencer().lacking(Window::around(1_000));
        (0..1_000).filter(|&slot| lacking.has_ended(slot)).count()
    };
    assert!((1..100).contains(&wanted(&rig)));
    rig.crash_and_start();
    (0..50).for_each(|_| rig.move_window(Window::around(1_000)));
    assert_eq!(wanted(&rig), 200);
}

#[test]
fn a_released_versions_gap_just_below_its_last_block_is_not_logged_again() {
    let mut rig = released_log((960..995).chain(996..1_000), 995..996, 1_000);
    send_child(&mut rig, 1_000, 995);
    rig.move_window(Window::around(1_600));
    assert_eq!(gaps(&rig), [(995, 996)]);
}

#[test]
fn a_child_in_a_released_versions_log_is_held_against_a_parent_that_comes_late() {
    for (is_false, story) in [(false, ""), (true, "c")] {
        let mut source = rig_at(600);
        let parent = child(&source, 599, 598);
        let id = if is_false { [7; 32] } else { parent.root };
        source.send(&child_of_version(600, 599, id).fragments);
        let is_set = |it: &&Logged| matches!(it.record, Record::Set(_));
        let set = *source.logged.iter().find(is_set).unwrap();
        let image = source.pipeline.books.log().reader().blob(set.position).unwrap();

        let mut rig = released_log((500..599).chain(600..1_000), 599..600, 1_000);
        let released = rig.pipeline.books.log().reader();
        rig.disk = SimDisk::new(3);
        let mut log = Log::open(Arc::new(rig.disk.clone()), Options::new(CHAIN, 1 << 30)).unwrap();
        log.start_segment(released.checkpoint(0).unwrap());
        log.append(&set.record.encode(), image);
        log.commit().unwrap();
        log.start_segment(released.checkpoint(0).unwrap());
        rig.logged.truncate(2);
        for logged in &mut rig.logged {
            logged.position = log.append(&logged.record.encode(), Default::default());
        }
        log.commit().unwrap();
        drop(log);
        rig.crash_and_start();
        rig.move_window(Window { first: 0, ..Window::around(1_000) });
        rig.send(&parent.fragments);
        assert_eq!([rig.story(599), rig.story(600)], ["L", story]);
    }
}

#[test]
fn a_released_versions_true_gap_gives_no_ranges() {
    let mut rig = released_log((500..600).chain(900..1_000), 600..900, 1_000);
    rig.move_window(Window { first: 0, ..Window::around(1_000) });
    send_child(&mut rig, 700, 699);
    send_child(&mut rig, 1_000, 899);
    rig.move_window(Window::around(1_600));
    assert_eq!((rig.story(700), gaps(&rig)), ("L".into(), vec![(600, 900)]));
    assert_eq!(rig.pipeline.books.sequencer().floor(), Some(500));
}

#[test]
fn a_slot_with_two_parents_hides_neither() {
    let mut rig = rig_at(1_000);
    lead(&mut rig, 1_000..1_001);
    let sets = block_on(1_004, &[SMALL; 2], ID, 0);
    rig.send(&sets[0].edited(|plan| plan.parent_offset = 4).fragments);
    rig.send(&sets[1].fragments);
    send_child(&mut rig, 1_005, 1_004);
    rig.move_window(Window::around(1_300));
    assert_eq!(gaps(&rig), [(1_001, 1_004)]);
}

/// The host's root keeps slot 1,001 in the window. Half of its block has come, and it has expired.
fn rig_with_an_expired_slot() -> (Rig, Vec<Set>) {
    let mut rig = rig_at(1_000);
    let sets = block_on(1_001, &[SMALL; 4], ID, 0);
    rig.send(&everything(&sets[..2]));
    rig.send(&sets[2].data()[..1]);
    send_child(&mut rig, 1_002, 1_001);
    rig.move_window(Window { first: 1_000, expire_below: 1_000, ..Window::around(1_300) });
    assert_eq!(rig.story(1_001), "rrA");
    (rig, sets)
}

#[test]
fn an_expired_slot_in_the_window_goes_on_collecting_and_its_block_comes_late() {
    for crashes in [false, true] {
        let (mut rig, sets) = rig_with_an_expired_slot();
        lead_under_the_root(&mut rig);
        for set in sets.iter().rev() {
            if crashes {
                rig.crash_and_start();
            }
            rig.send(&set.fragments);
        }
        assert_eq!(rig.story(1_001).replace('c', ""), "rrAL");
    }
}

/// More slots than a window holds, so that the ended ones behind it make way.
fn lead_under_the_root(rig: &mut Rig) {
    for slot in 1_300..1_500 {
        rig.move_window(Window { first: 1_000, expire_below: 1_000, ..Window::around(slot) });
        send_child(rig, slot, if slot == 1_300 { 1_002 } else { slot - 1 });
    }
}

#[test]
fn no_late_follows_a_conflict_in_an_expired_slot() {
    let (mut rig, sets) = rig_with_an_expired_slot();
    rig.send(&block_on(1_001, &[SMALL; 4], ID, 1)[0].fragments);
    rig.send(&everything(&sets));
    assert_eq!(rig.story(1_001), "rrAc");
}

#[test]
fn a_slot_that_is_owed_through_a_halt_has_a_window_from_its_own_time() {
    let at = |tip, seconds| Window {
        gap_below: tip,
        waited: Duration::from_secs(seconds),
        patience: WINDOW,
        ..Window::around(tip)
    };
    let mut rig = Rig::with(Setup { window: at(1_000, 0), ..Setup::default() });
    lead(&mut rig, 1_000..1_001);
    send_child(&mut rig, 1_010, 1_004);
    for window in [at(1_000, 0), at(1_000, 100), at(1_004, 102), at(1_005, 103)] {
        rig.move_window(window);
    }
    assert_eq!(gaps(&rig), []);
    rig.move_window(at(1_154, 162));
    assert_eq!(gaps(&rig), [(1_001, 1_005)]);
}

#[test]
fn a_second_version_of_a_slot_that_was_finished_long_ago_hides_no_hole() {
    let mut rig = rig_with_a_narrow_hole();
    send_child(&mut rig, 1_003, 1_002);
    // Each has a hole under it, so its id takes the place of an older one.
    let mut parent = 1_003;
    for slot in (1_005..2_000).step_by(2) {
        rig.move_window(Window::around(slot));
        send_child(&mut rig, slot, std::mem::replace(&mut parent, slot));
    }
    rig.crash_and_start();
    assert_eq!(gaps(&rig), []);
    rig.send(&child_of_version(2_000, 1_003, ID).fragments);
    rig.move_window(Window::around(2_200));
    assert_eq!(gaps(&rig), [(1_001, 1_002)]);
}

/// Blocks 1,001 and 1,050 are lost, and a fork fills the slots between.
#[test]
fn a_lost_block_under_a_long_fork_is_named_once_its_child_comes_and_until_then_the_child_is() {
    let mut rig = rig_with_a_narrow_hole();
    lead(&mut rig, 1_003..1_050);
    send_child(&mut rig, 1_051, 1_050);
    rig.move_window(Window::around(1_300));
    assert_eq!(gaps(&rig), [(1_050, 1_051)]);
    rig.move_window(Window::around(1_060));
    send_child(&mut rig, 1_050, 1_001);
    rig.move_window(Window::around(1_300));
    assert_eq!((rig.story(1_050), gaps(&rig)), ("L".into(), vec![(1_050, 1_051), (1_001, 1_002)]));
}

/// Blocks 1,000 and 1,005 are closed, and the second names slot 1,004.
#[test]
fn a_checkpoint_of_version_0_4_0_still_owes_its_missing_parent() {
    let (mut rig, none, empty) = (rig_at(1_300), SlotSet::default(), Vec::<u8>::new());
    rig.disk = SimDisk::new(2);
    let mut log = Log::open(Arc::new(rig.disk.clone()), Options::new(CHAIN, 1 << 30)).unwrap();
    let closed = SlotSet::from_iter([1_000, 1_005]);
    let slots = (&empty, 1u64, &none, &none, &closed, None::<u64>, 0u64);
    let (owed, ids) = (vec![(1_004u64, vec![ID])], vec![(1_005u64, ID)]);
    let missed = (Some(1_000u64), 1_000u64, &none, owed, &empty, ids, HostSlots::default(), 0u64);
    let late = Some((&none, &empty, &empty, &none, 0u64, (&empty, &empty, &none, None::<u8>)));
    log.start_segment(borsh::to_vec(&(slots, missed, late)).unwrap().into());
    let position = log.append(&Record::Stopped.encode(), Default::default());
    rig.logged.push(Logged { position, record: Record::Stopped });
    log.commit().unwrap();
    drop(log);
    rig.crash_and_start();
    assert_eq!(gaps(&rig), [(1_001, 1_005)]);
}

#[test]
fn a_far_parent_among_thousands_of_trimmed_holes_is_a_gap() {
    let window = Window::around(1_000);
    let mut rig = Rig::with(Setup { window, log_bytes: 8 << 20, ..Setup::default() });
    let mut parent = (999, [0; 32]);
    for slot in (1_000..11_000).step_by(2) {
        rig.move_window(Window::around(slot));
        let set = block_on(slot, &[SMALL], parent.1, 0)[0]
            .edited(|plan| plan.parent_offset = (slot - parent.0) as u16);
        rig.send(&set.fragments);
        parent = (slot, set.root);
    }
    assert_eq!(gaps(&rig), []);
    send_child(&mut rig, 11_000, 1_001);
    rig.move_window(Window::around(11_200));
    assert_eq!(gaps(&rig), [(1_001, 1_002)]);
}

#[test]
fn a_gap_wants_its_blocks_after_the_log_has_trimmed_it_and_until_no_block_can_name_them() {
    let window = Window::around(1_000);
    let mut rig = Rig::with(Setup { window, log_bytes: 1 << 20, ..Setup::default() });
    let lacking = |rig: &Rig| rig.pipeline.books.sequencer().lacking(rig.setup.window);
    lead(&mut rig, 1_000..1_001);
    lead(&mut rig, 1_100..1_900);
    assert_eq!(gaps(&rig), [(1_001, 1_100)]);
    for _ in 0..2 {
        assert_eq!(lacking(&rig).ranges(0).next(), Some(1_001..1_100));
        assert!(!rig.pipeline.books.sequencer().lacks_block(1_099), "the log begins later");
        rig.crash_and_start();
    }
    let set = block_on(1_050, &[SMALL], ID, 0)[0].signed();
    assert!(rig.pipeline.books.take(Arrival::Set { set, logged_at: None }, rig.now));
    rig.commit();
    assert_eq!(rig.story(1_050), "L");

    rig.pipeline.shared.set_schedule(Arc::new(schedule_of(70_000..70_800)));
    lead(&mut rig, 70_000..70_800);
    assert!(!lacking(&rig).contains(1_099) && lacking(&rig).has_ended(69_999));
}

/// The clock jumps 8,000 slots ahead of a chain that has borne it out.
#[test]
fn after_a_jump_of_the_clock_a_gap_takes_more_than_two_leaders() {
    for is_chain_there in [false, true] {
        let mut rig = rig_at(1_000);
        lead(&mut rig, 1_000..1_008);
        let mut tracker = tracker(TipSource::Clock { genesis_unix: Duration::ZERO });
        let mut tick = |rig: &mut Rig, now| {
            tracker.follow(rig.pipeline.books.sequencer(), &rotation(), now);
            rig.move_window(tracker.window(now));
        };
        tick(&mut rig, after(0, 1_007));
        for elapsed in 1..160 {
            tick(&mut rig, after(elapsed, 9_000 + elapsed));
            let slot = 9_000 + u64::from(elapsed);
            if is_chain_there || elapsed < 8 {
                send_child(&mut rig, slot, slot - 1);
            }
        }
        assert_eq!(gaps(&rig), if is_chain_there { vec![(1_008, 9_001)] } else { vec![] });
    }
}

/// Thirty leaders take turns of four slots.
pub fn many_leaders() -> Schedule {
    let keys: Vec<_> = (0..30).map(|seed| Keypair::from_seed([seed; 32]).public()).collect();
    Schedule::from_leaders((0..20_000).map(|slot| (slot, keys[slot as usize / 4 % 30])))
}

/// The clock is 8,000 slots past the log at the start. Either the node was down, or two leaders sign early
/// while the others are heard behind the window.
#[test]
fn while_leaders_are_heard_behind_the_window_a_gap_takes_over_a_third_of_them() {
    for (signed, is_heard, is_gap) in [(8, true, false), (60, true, true), (8, false, true)] {
        let (mut rig, schedule) = (rig_at(1_000), many_leaders());
        lead(&mut rig, 1_000..1_060);
        let mut tracker = tracker(TipSource::Clock { genesis_unix: Duration::ZERO });
        for elapsed in 0..155 {
            let (slot, now) = (9_000 + u64::from(elapsed), after(elapsed, 9_000 + elapsed));
            tracker.follow(rig.pipeline.books.sequencer(), &schedule, now);
            rig.move_window(tracker.window(now));
            if is_heard && elapsed % 50 == 0 {
                tracker.note_old_fragment(slot - 7_900, &schedule, now);
            }
            if elapsed < signed {
                send_child(&mut rig, slot, slot - 1);
            }
        }
        assert_eq!(gaps(&rig), if is_gap { vec![(1_060, 9_000)] } else { vec![] });
    }
}

/// As above, but for three windows. Each case gives the old slot that is heard after so many slots.
#[test]
fn one_late_leader_or_a_repeated_packet_holds_no_gap_back() {
    let (large, many) = (Keypair::from_seed([99; 32]).public(), many_leaders());
    let leader = |slot| if slot < 900 { large } else { *many.leader(slot).unwrap() };
    let schedule = Schedule::from_leaders((0..20_000).map(|slot| (slot, leader(slot))));
    type Heard = fn(u64) -> u64;
    let cases: [(Heard, _); 4] = [
        (|elapsed| 1_200 + elapsed / 120 * 120, true),
        (|elapsed| 1_200 + elapsed % 8, true),
        (|elapsed| 1_200 + elapsed / 120 * 120 + elapsed % 120 / 60 * 4, false),
        (|elapsed| elapsed, false),
    ];
    for (case, (heard, is_gap)) in cases.into_iter().enumerate() {
        let mut rig = rig_at(1_000);
        lead(&mut rig, 1_000..1_060);
        let mut tracker = tracker(TipSource::Clock { genesis_unix: Duration::ZERO });
        for elapsed in 0..450 {
            let (slot, now) = (9_000 + u64::from(elapsed), after(elapsed, 9_000 + elapsed));
            tracker.follow(rig.pipeline.books.sequencer(), &schedule, now);
            rig.move_window(tracker.window(now));
            tracker.note_old_fragment(heard(elapsed.into()), &schedule, now);
            if elapsed < 8 {
                send_child(&mut rig, slot, slot - 1);
            }
        }
        assert_eq!(gaps(&rig), if is_gap { vec![(1_060, 9_000)] } else { vec![] }, "case {case}");
    }
}

/// The window reaches further ahead than behind, so most slots around the early one are still to come.
#[test]
fn one_early_signer_holds_no_gap_back_while_leaders_are_heard_behind_the_window() {
    let keys: Vec<_> = (0..40).map(|seed| Keypair::from_seed([seed; 32]).public()).collect();
    let leader = |slot| keys[if slot % 10 == 6 { 6 } else { slot as usize % 40 }];
    let schedule = Schedule::from_leaders((0..2_000).map(|slot| (slot, leader(slot))));
    let mut rig = rig_at(1_000);
    lead(&mut rig, 1_000..1_001);
    let source = TipSource::Clock { genesis_unix: Duration::ZERO };
    let mut tracker = WindowTracker::new(WindowSettings::slots(10, 16), source, Now::default());
    // A window's length and 2 s.
    for elapsed in 0..=15 {
        let (slot, now) = (1_100 + u64::from(elapsed), after(elapsed, 1_100 + elapsed));
        tracker.note_old_fragment(slot - 15, &schedule, now);
        tracker.follow(rig.pipeline.books.sequencer(), &schedule, now);
        rig.move_window(tracker.window(now));
        send_child(&mut rig, slot, slot - 1);
        if slot % 10 == 0 {
            send_child(&mut rig, slot + 16, slot);
        }
    }
    assert_eq!(gaps(&rig), [(1_001, 1_100)]);
}

#[test]
fn a_silent_hosts_tip_follows_the_chain_and_not_two_early_leaders() {
    let (mut rig, schedule) = (rig_at(1_000), many_leaders());
    let mut tracker = tracker(TipSource::AwaitingHost);
    tracker.set_source(TipSource::Host { tip: 1_000 });
    tracker.window(after(0, 0));
    let mut tip_after = |slots: Range<u64>| {
        rig.move_window(Window { first: 0, last: 2_000, ..Window::around(1_000) });
        slots.for_each(|slot| send_child(&mut rig, slot, slot - 1));
        tracker.follow(rig.pipeline.books.sequencer(), &schedule, after(800, 0));
        tracker.window(after(800, 0)).tip
    };
    assert_eq!(tip_after(1_700..1_708), 1_000);
    assert_eq!(tip_after(1_001..1_020), 1_019);
    // Two leaders miss their turns.
    assert_eq!(tip_after(1_028..1_200), 1_199);
    // The node misses a stretch.
    assert_eq!(tip_after(1_500..1_560), 1_559);
}
