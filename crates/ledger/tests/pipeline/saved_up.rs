//! Leaders who prepare work slowly, and set all of it off with a few packets.

use std::time::Duration;

use keelway_fragment::Shape;
use keelway_intake::{Load, Origin, Outcome, Packet};
use keelway_types::{DropReason, Event, MemoryLimits};

use crate::rig::*;
use crate::window::at;

const TIP: u64 = 1_000;
const SAVING_UP: Duration = Duration::from_secs(1);
const LARGE: Shape = Shape { k: 67, m: 1 };

fn rig_with(change: impl FnOnce(&mut MemoryLimits)) -> Rig {
    let mut setup = Setup { window: at(TIP), ..Setup::default() };
    change(&mut setup.memory);
    Rig::with(setup)
}

fn each(sets: &[Set], part: impl Fn(&Set) -> &[Vec<u8>]) -> Vec<Vec<u8>> {
    sets.iter().flat_map(|set| part(set).to_vec()).collect()
}

/// The worker alone, as during a sync, until it has nothing more to do.
fn work(rig: &mut Rig, packets: &[Vec<u8>]) {
    let packets: Vec<_> = packets.iter().map(|bytes| from_network(bytes)).collect();
    rig.pipeline.worker.step(&packets, rig.now, Load::Normal);
    while rig.pipeline.worker.check_unverified(rig.now) {}
    rig.now.monotonic += Duration::from_millis(3);
    while rig.pipeline.next_deadline().is_some_and(|due| due <= rig.now.monotonic) {
        rig.pipeline.worker.step(&[], rig.now, Load::Normal);
    }
}

#[test]
fn sets_that_all_lack_one_fragment_take_turns_once_they_get_it() {
    // With parity they are recovered, and without it their shape is searched for.
    for end in [68, 67] {
        let mut rig = rig_with(|limits| limits.set_bytes = 100 << 20);
        let saved = [TIP + 1, TIP + 2, TIP + 3].map(|slot| block(slot, &[LARGE; 200]));
        for sets in &saved {
            rig.send(&each(sets, |set| &set.fragments[end - 66..end]));
        }
        rig.pass(SAVING_UP);
        saved.iter().for_each(|sets| work(&mut rig, &each(sets, |set| &set.fragments[..1])));
        let queued = rig.pipeline.shared.owner().report_bytes();
        assert!(queued < 30 << 20, "{queued} bytes of reports");

        let honest = block(TIP, &[EVEN; 10]);
        work(&mut rig, &everything(&honest));
        rig.pipeline.tick(rig.now);
        rig.send(&[]);
        rig.assert_delivered(&honest);
    }
}

#[test]
fn one_batch_of_packets_sets_off_a_bounded_number_of_recoveries() {
    let (mut rig, sets) = (rig_with(|_| ()), block(TIP + 1, &[LARGE; 256]));
    rig.send(&each(&sets, |set| &set.fragments[2..]));
    let last = each(&sets, |set| &set.fragments[..1]);
    let packets: Vec<_> = last.iter().map(|bytes| from_network(bytes)).collect();
    rig.pipeline.worker.step(&packets, rig.now, Load::Normal);
    let recoveries = rig.pipeline.counters().recoveries;
    assert!(recoveries <= 16, "{recoveries} recoveries before the next read");
    rig.send(&[]);
    rig.assert_delivered(&sets);
}

#[test]
fn news_of_other_sets_releases_no_waiting_set_ahead_of_its_turn() {
    let mut rig = rig_with(|_| ());
    let sets = block(TIP - 50, &[[LARGE; 200], [SMALL; 200]].concat());
    rig.send(&everything(&sets[1..200]));
    rig.send(&sets[0].fragments[2..]);
    rig.send(&each(&sets[200..], |set| &set.data()[1..2]));
    rig.pass(SAVING_UP);
    let news = each(&sets[200..], |set| &set.parity()[..1]);
    work(&mut rig, &[&news, &sets[0].fragments[..1]].concat());
    let before = rig.events().len();
    let mut step = || {
        let stepped =
            rig.pipeline.books.step(&rig.pipeline.shared, |_| rig.setup.window, || rig.now);
        rig.logged.extend(stepped.unwrap().logged);
    };
    (0..20).for_each(|_| step());
    let size = |event: &Event| if let Event::Range { bytes, .. } = event { *bytes } else { 0 };
    let released: u32 = rig.events()[before..].iter().map(size).sum();
    assert!((1_000_000..8_000_000).contains(&released), "{released} bytes at once");
}

#[test]
fn sets_that_are_opened_small_and_then_filled_push_out_no_young_set() {
    let mut rig = rig_with(|limits| limits.set_bytes = 14 << 20);
    let (honest, growing) = (block(TIP, &[EVEN; 3]), block(TIP + 5, &[LARGE; 200]));
    rig.feed(&each(&honest, |set| &set.parity()[1..]), Load::Normal);
    rig.feed(&each(&growing, |set| set.parity()), Load::Normal);
    rig.feed(&each(&growing, |set| &set.data()[2..]), Load::Normal);
    rig.pass(Duration::from_millis(100));
    rig.feed(&each(&honest, |set| &set.parity()[..1]), Load::Normal);
    assert_eq!(rig.drops(DropReason::Pressure), []);
    rig.assert_delivered(&honest);
}

#[test]
fn slots_that_keep_memory_short_leave_the_tip_room_for_sets_that_come_slowly() {
    let mut rig = rig_with(|limits| limits.set_bytes = 14 << 20);
    let flood: Vec<_> = (900..955).map(|slot| block(slot, &[SMALL; 180])).collect();
    for set in 0..180 {
        let one_of_each: Vec<_> = flood.iter().map(|sets| sets[set].parity()[0].clone()).collect();
        rig.feed(&one_of_each, Load::Normal);
    }
    let turned_away = rig.pipeline.counters()[Outcome::TurnedAway];
    assert!(turned_away > 0);
    // At full load, sets that each take 20 ms to arrive are this many at a time.
    let honest = block(TIP, &[EVEN; 65]);
    rig.feed(&each(&honest, |set| &set.parity()[..16]), Load::Normal);
    rig.feed(&each(&honest, |set| &set.parity()[16..]), Load::Normal);
    rig.send(&[]);
    rig.assert_delivered(&honest);
}

#[test]
fn a_slot_whose_young_sets_wait_for_late_halves_opens_more_while_memory_is_short() {
    let mut rig = rig_with(|limits| limits.set_bytes = 14 << 20);
    let (honest, flood) = (block(TIP, &[EVEN; 24]), block(TIP + 5, &[SMALL; 6_000]));
    rig.pass(Duration::from_millis(60));
    rig.feed(&each(&honest[..20], |set| &set.parity()[3..]), Load::Normal);
    rig.feed(&each(&flood, |set| &set.parity()[..1]), Load::Normal);
    assert!(rig.pipeline.counters()[Outcome::Accepted] < 6_000, "memory must be short");
    // Each slot's packets count half from 100 ms on.
    rig.pass(Duration::from_millis(50));
    rig.feed(&[b"noise".to_vec()], Load::Normal);
    rig.feed(&each(&honest[20..], |set| &set.parity()[3..]), Load::Normal);
    rig.send(&each(&honest, |set| &set.parity()[..3]));
    rig.assert_delivered(&honest);
}

#[test]
fn slots_that_open_sets_in_turn_push_out_no_young_set_even_by_repair() {
    let flood: Vec<_> = (900..955).flat_map(|slot| block(slot, &[SMALL; 300])).collect();
    let flood = each(&flood, |set| &set.parity()[..1]);
    for origin in [from_network(&[]).origin, Origin::Repair] {
        let mut rig = rig_with(|limits| limits.set_bytes = 14 << 20);
        let honest = block(TIP, &[EVEN; 3]);
        rig.feed(&each(&honest, |set| &set.parity()[1..]), Load::Normal);
        for batch in flood.chunks(2) {
            let batch: Vec<_> =
                batch.iter().map(|it| Packet { origin, ..from_network(it) }).collect();
            rig.pipeline.ingest(&batch, rig.now, Load::Normal);
        }
        rig.pass(Duration::from_millis(100));
        rig.feed(&each(&honest, |set| &set.parity()[..1]), Load::Normal);
        rig.assert_delivered(&honest);
    }
}

#[test]
fn a_slot_that_may_open_no_set_still_has_its_rival_version_reported() {
    let mut rig = rig_with(|limits| limits.set_bytes = 2 << 20);
    let sets = block(TIP, &[SMALL; 1_000]);
    rig.send(&sets[0].fragments);
    rig.feed(&each(&sets[1..], |set| &set.parity()[..1]), Load::Normal);
    assert!(rig.pipeline.counters()[Outcome::Accepted] < 1_000, "memory must be short");
    rig.feed(&sets[0].edited(|_| ()).fragments, Load::Normal);
    assert_eq!(rig.story(TIP), "rcA");
}
