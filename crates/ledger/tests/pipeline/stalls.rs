//! The sequencer and the owner, when one is ahead of the other.

use std::time::Duration;

use keelway_fragment::Shape;
use keelway_intake::{Load, Outcome};
use keelway_ledger::Books;
use keelway_sequencer::SlotStatus;
use keelway_types::{Command, SlotSet, Window, WindowState};

use crate::missed::{child, gaps, lead, rig_at, send_child};
use crate::rig::*;

/// Gives the workers packets and time, and the ledger no turn.
fn receive(rig: &mut Rig, packets: &[Vec<u8>]) {
    for batch in packets.chunks(64) {
        let batch = Vec::from_iter(batch.iter().map(|bytes| from_network(bytes)));
        rig.pipeline.worker.step(&batch, rig.now, Load::Normal);
        while rig.pipeline.worker.check_unverified(rig.now) {}
    }
    while rig.pipeline.next_deadline().is_some_and(|due| due <= rig.now.monotonic) {
        rig.pipeline.worker.step(&[], rig.now, Load::Normal);
    }
}

/// Steps the workers and the ledger as a node does, every 10 ms.
fn run(rig: &mut Rig, window: Window, time: Duration) {
    rig.pipeline.worker.window = window;
    for _ in 0..time.as_millis() / 10 {
        let stepped = rig.pipeline.books.step(&rig.pipeline.shared, |_| window, || rig.now);
        rig.logged.extend(stepped.unwrap().logged);
        rig.now.monotonic += Duration::from_millis(10);
        receive(rig, &[]);
    }
}

/// The rest of a block comes while the ledger stalls for two windows. It is far more than a step takes.
fn stall(rest: impl Fn(&[Set]) -> Vec<Vec<u8>>) -> (Rig, Vec<Set>) {
    let mut setup = Setup { window: Window::around(1_000), ..Setup::default() };
    setup.memory.set_bytes = 64 << 20;
    let (mut rig, sets) = (Rig::with(setup), block(1_000, &[EVEN; 600]));
    receive(&mut rig, &sets[0].fragments);
    run(&mut rig, Window::around(1_000), SLOT_DURATION);
    receive(&mut rig, &rest(&sets[1..]));
    rig.now.monotonic += 300 * SLOT_DURATION;
    (rig, sets)
}

#[test]
fn a_block_that_came_during_a_stall_is_delivered_though_its_slot_has_left_the_window() {
    let data_alone = |sets: &[Set]| sets.iter().flat_map(|set| set.data().to_vec()).collect();
    for rest in [everything, data_alone] {
        let (mut rig, sets) = stall(rest);
        run(&mut rig, Window::around(1_300), Duration::from_secs(3));
        rig.assert_delivered(&sets);
    }
}

#[test]
fn a_tick_for_the_host_right_after_a_stall_loses_the_slot_neither_to_the_log_nor_to_a_consumer() {
    let (mut rig, sets) = stall(everything);
    let window = Window { abandon_below: 1_150, ..Window::around(1_300) };
    let told = rig.pipeline.books.tick_beside(&rig.pipeline.shared, window, rig.now);
    assert_eq!(
        told,
        WindowState::Known(Window { lost_below: 1_000, abandon_below: 1_000, ..window })
    );
    run(&mut rig, window, Duration::from_secs(3));
    rig.assert_delivered(&sets);
}

#[test]
fn a_slot_that_only_the_owner_has_seen_is_in_no_gap() {
    let mut rig = rig_at(1_000);
    lead(&mut rig, 1_000..1_001);
    send_child(&mut rig, 1_005, 1_004);
    let waiting = child(&rig, 1_002, 1_000);
    receive(&mut rig, &waiting.fragments);
    rig.pipeline.books.tick_beside(&rig.pipeline.shared, Window::around(1_300), rig.now);
    run(&mut rig, Window::around(1_300), 2 * SLOT_DURATION);
    assert_eq!((rig.story(1_002), gaps(&rig)), ("rB".into(), vec![(1_001, 1_002), (1_003, 1_005)]));
}

#[test]
fn a_leader_who_keeps_searches_waiting_does_not_hold_its_slot_open() {
    let (mut rig, sets) = (rig_at(1_000), block(1_000, &[Shape { k: 65, m: 63 }; 400]));
    receive(&mut rig, &sets.iter().flat_map(|set| set.data()[..64].to_vec()).collect::<Vec<_>>());
    run(&mut rig, Window::around(1_000), 2 * SLOT_DURATION);
    assert_eq!(rig.pipeline.shared.owner().slots_with_work(), [1_000]);
    run(&mut rig, Window::around(1_300), Duration::from_millis(10));
    assert_eq!(rig.story(1_000), "A");
    // Its searches take five slots more.
    run(&mut rig, Window::around(1_300), 8 * SLOT_DURATION);
    assert_eq!(rig.pipeline.books.sequencer().status(1_000), SlotStatus::Closed);
}

#[test]
fn a_block_whose_searches_outlast_the_window_comes_late() {
    let shapes = Vec::from_iter((0..400).map(|at| Shape { k: 64, m: 52 + at as u8 % 2 }));
    let (mut rig, sets) = (rig_at(1_000), block(1_000, &shapes));
    receive(&mut rig, &sets.iter().flat_map(|set| set.data().to_vec()).collect::<Vec<_>>());
    run(&mut rig, Window::around(1_000), 2 * SLOT_DURATION);
    run(&mut rig, Window::around(1_300), Duration::from_secs(5));
    assert_eq!(rig.story(1_000).trim_start_matches('r'), "AL");
    assert_eq!(rig.pipeline.books.sequencer().status(1_000), SlotStatus::Closed);
}

#[test]
fn a_slot_that_is_still_logging_its_drops_stays_closed_when_a_trim_renews_the_owners_list() {
    let (mut rig, sets) = (rig_at(1_000), block(1_000, &[Shape { k: 2, m: 2 }; 100]));
    receive(&mut rig, &sets.iter().map(|set| set.parity()[0].clone()).collect::<Vec<_>>());
    run(&mut rig, Window::around(1_000), 2 * SLOT_DURATION);
    rig.pipeline.books.tick(Window::around(1_300), rig.now);
    let logged_as_closed = rig.pipeline.books.sequencer().snapshot().closed;
    assert_eq!(logged_as_closed, SlotSet::default());
    for command in rig
        .pipeline
        .books
        .take_commands()
        .into_iter()
        .chain([Command::RestoreClosed(logged_as_closed)])
    {
        rig.pipeline.shared.owner().command(command);
    }
    receive(&mut rig, &sets[0].parity()[..1]);
    assert_eq!((rig.pipeline.counters()[Outcome::SlotClosed], rig.pipeline.held_bytes()), (1, 0));
}

#[test]
fn a_slot_whose_last_packets_were_only_put_aside_outlasts_a_stall() {
    let mut setup = Setup { window: Window::around(1_000), ..Setup::default() };
    setup.memory.set_bytes = 64 << 20;
    let (mut rig, sets) = (Rig::with(setup), block(1_000, &[SMALL; 2]));
    receive(&mut rig, &sets[0].fragments);
    run(&mut rig, Window::around(1_000), 2 * SLOT_DURATION);
    // Small blocks fill the memory until even a slot with nothing waiting has no room.
    let others = (1_001..20_000).map(|slot| everything(&block(slot, &[EVEN])));
    rig.pipeline.worker.window = Window::EVERYTHING;
    for packets in others {
        receive(&mut rig, &packets);
        if rig.pipeline.shared.owner().packets_aside() > 0 {
            break;
        }
    }
    let before = rig.pipeline.shared.owner().packets_aside();
    receive(&mut rig, &sets[1].fragments);
    assert_eq!(rig.pipeline.shared.owner().packets_aside() - before, sets[1].fragments.len());
    rig.now.monotonic += 300 * SLOT_DURATION;
    run(&mut rig, Window::around(1_300), Duration::from_secs(3));
    rig.assert_delivered(&sets);
}

#[test]
fn conflicts_that_come_one_by_one_share_commits_and_none_is_lost() {
    let window = Window::around(1_000);
    let mut rig = Rig::with(Setup { window, ..Setup::default() });
    let [sets, rivals] = [0, 1].map(|it| block_on(1_000, &[SMALL; 1_500], [0; 32], it));
    rig.send(&everything(&sets));
    let segment_bytes = keelway_log::Options::new(CHAIN, rig.setup.log_bytes).segment_bytes;
    let place = |rig: &Rig| {
        let end = rig.pipeline.books.log().reader().end();
        end.segment() * segment_bytes + u64::from(end.offset())
    };
    let before = place(&rig);
    for rival in &rivals {
        receive(&mut rig, &rival.data()[..1]);
        run(&mut rig, window, Duration::from_millis(10));
    }
    assert!(rig.pipeline.books.next_step() > Duration::ZERO, "waiting takes no CPU");
    run(&mut rig, window, 2 * SLOT_DURATION);
    assert_eq!(rig.story(1_000).matches('c').count(), rivals.len());
    assert!(place(&rig) - before < 2_000_000, "{} bytes", place(&rig) - before);
}

#[test]
fn a_clean_stop_during_a_stall_recovers_the_sets_that_wait_for_room() {
    let mut setup = Setup::default();
    setup.memory.set_bytes = 8 << 20;
    let (mut rig, sets) = (Rig::with(setup), block(1_000, &[EVEN; 300]));
    let waits = |rig: &Rig, set: &Set| rig.pipeline.shared.owner().awaits_recovery(set.plan.key);
    let sent = sets.iter().position(|set| {
        receive(&mut rig, &set.fragments);
        waits(&rig, set)
    });
    rig.stop_and_start();
    assert_eq!(rig.story(1_000), "r".repeat(sent.unwrap() + 1));
}

/// Bug 3111. The sets have more parity than data, so each one's first parity index follows from the set before.
#[test]
fn a_clean_stop_during_a_stall_finds_the_shapes_of_sets_that_came_as_data_alone() {
    let mut setup = Setup::default();
    setup.memory.set_bytes = 8 << 20;
    let (mut rig, sets) = (Rig::with(setup), block(1_000, &[Shape { k: 32, m: 41 }; 300]));
    let mut sent = 0;
    while rig.pipeline.shared.owner().has_room(1_000) {
        receive(&mut rig, &sets[sent].fragments);
        sent += 1;
    }
    // The last has not gone quiet yet.
    for positions in [32, 32, 73, 32, 32] {
        rig.now.monotonic += Duration::from_millis(100);
        receive(&mut rig, &sets[sent].fragments[..positions]);
        sent += 1;
    }
    rig.stop_and_start();
    assert_eq!(rig.story(1_000), "r".repeat(sent));
}

/// Bug 3116.
#[test]
fn a_stall_that_fills_the_memory_drops_no_set_that_has_all_its_data() {
    use keelway_types::{Event, Record};
    let mut setup = Setup::default();
    setup.memory.set_bytes = 8 << 20;
    let (mut rig, sets) = (Rig::with(setup), block(1_000, &[Shape { k: 32, m: 41 }; 300]));
    for set in &sets {
        rig.now.monotonic += Duration::from_millis(5);
        receive(&mut rig, &set.fragments[..32]);
    }
    assert!(rig.pipeline.shared.owner().incomplete_bytes() > 2 << 20);
    run(&mut rig, Window::around(1_000), Duration::from_secs(2));
    let is_whole_drop =
        |record| matches!(record, Record::Event { event: Event::Drop { held: 32, .. }, .. });
    assert!(!rig.logged.iter().any(|it| is_whole_drop(it.record)), "{}", rig.story(1_000));
    assert!(rig.story(1_000).matches('r').count() > 180, "{}", rig.story(1_000));
}

/// Sends the data of these sets while the ledger gets no turn, and returns how many are recovered.
/// Every fifth of the block has a parity fragment too.
fn recovered_in_a_stall(shapes: &[Shape], order: impl IntoIterator<Item = usize>) -> u64 {
    let (mut rig, sets) = (Rig::with(Setup::default()), block(1_000, shapes));
    for at in order {
        let count = usize::from(shapes[at].k) + usize::from(at % 5 == 4);
        receive(&mut rig, &sets[at].fragments[..count]);
        for _ in 0..10 {
            rig.now.monotonic += Duration::from_millis(20);
            receive(&mut rig, &[]);
        }
    }
    rig.pipeline.shared.counters().recoveries
}

#[test]
fn in_a_stall_data_alone_follows_on_from_a_set_that_had_parity_in_any_order() {
    let shapes = Vec::from_iter((0..20).map(|at| Shape { k: 5 + at % 4, m: 3 + at % 7 * 2 }));
    for stride in [1, 7, 19] {
        assert_eq!(recovered_in_a_stall(&shapes, (0..20).map(|at| at * stride % 20)), 20);
    }
}

#[test]
fn in_a_stall_data_alone_of_one_shape_is_recovered_past_sets_that_never_came() {
    let shapes = [Shape { k: 8, m: 11 }; 20];
    assert_eq!(recovered_in_a_stall(&shapes, [2, 3, 9, 17, 6, 12]), 6);
}
