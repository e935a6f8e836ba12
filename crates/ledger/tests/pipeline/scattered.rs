//! Honest sets whose fragments come far apart, while the node is short of memory or of time.

use std::time::Duration;

use keelway_fragment::Shape;
use keelway_intake::{Load, Outcome};
use keelway_types::{DropReason, MemoryLimits, SetMemory};
use rand::seq::SliceRandom;

use crate::rig::*;

const MIB: usize = 1 << 20;

fn rig_with(set_bytes: usize) -> Rig {
    let memory = MemoryLimits { set_bytes, ..MemoryLimits::default() };
    Rig::with(Setup { memory, ..Setup::default() })
}

fn even(k: usize, count: usize) -> Vec<Shape> {
    vec![Shape { k: k as u8, m: k as u8 }; count]
}

/// The worker alone, as during a sync.
fn work<'a>(rig: &mut Rig, packets: impl IntoIterator<Item = &'a Vec<u8>>) {
    let packets = Vec::from_iter(packets.into_iter().map(|bytes| from_network(bytes)));
    rig.pipeline.worker.step(&packets, rig.now, Load::Normal);
}

/// A tenth of the smallest node's pool, and a tenth of the packets. Seven liars take turns of 20 ms.
#[test]
fn sets_of_any_size_wait_100_ms_for_their_last_fragment_beside_liars_at_the_least_memory() {
    // The honest sets' k and number, then the liars' k and packets in each 2 ms.
    let floods = [(4, 100, 8, 56), (4, 100, 4, 56), (3, 100, 18, 56), (2, 200, 8, 56)];
    let lone_fragments = [(32, 40, 2, 46), (4, 100, 2, 56), (2, 200, 2, 20), (2, 200, 2, 56)];
    for case @ (own_k, sets, k, rate) in floods.into_iter().chain(lone_fragments) {
        let (mut rig, honest) = (rig_with(5 * MIB), block(9, &even(own_k, sets)));
        let liars = Vec::from_iter((20..27).map(|slot| block(slot, &even(k, 40 * rate / (k - 1)))));
        let mut lies =
            Vec::from_iter(liars.iter().map(|sets| sets.iter().flat_map(|set| &set.parity()[1..])));
        let begun_at =
            |step: usize| honest.iter().take((step + 1) * sets / 200).skip(step * sets / 200);
        for step in 0..250 {
            work(&mut rig, lies[step / 10 % 7].by_ref().take(rate));
            work(&mut rig, begun_at(step).flat_map(|set| &set.parity()[1..]));
            let late = step.checked_sub(50).into_iter().flat_map(begun_at);
            work(&mut rig, late.map(|set| &set.data()[0]));
            rig.pipeline.tick(rig.now);
            rig.pass(Duration::from_millis(2));
        }
        rig.pipeline.shared.owner().check_invariants();
        assert!(!rig.drops(DropReason::Pressure).is_empty(), "{case:?}: memory must be short");
        rig.send(&[]);
        assert_eq!(rig.story(9), "r".repeat(sets) + "B", "{case:?}");
        rig.assert_delivered(&honest);
    }
}

/// Brings 29 fragments of so many sets, which leaves 5 MiB short, and then the rest. None may have to wait.
fn assert_finishes_late_sets(rig: &mut Rig, sets: usize) {
    let honest = block(10, &even(32, sets));
    honest.iter().for_each(|set| work(rig, &set.parity()[3..]));
    assert!(rig.pipeline.shared.owner().incomplete_bytes() > 5 * MIB / 8 * 7);
    for set in &honest {
        work(rig, &set.data()[..3]);
        assert_eq!(rig.pipeline.shared.owner().packets_aside(), 0);
    }
    rig.send(&[]);
    rig.assert_delivered(&honest);
}

/// Bug 10202. The finished slot's packets earned it half of the memory, for which it had no use.
#[test]
fn a_slot_that_has_just_finished_takes_no_memory_from_the_next_one() {
    let mut rig = rig_with(5 * MIB);
    block(20, &even(32, 30)).iter().for_each(|set| work(&mut rig, &set.parity()[1..]));
    rig.pass(Duration::from_millis(110));
    block(9, &even(32, 100)).iter().for_each(|set| rig.feed(set.parity(), Load::Normal));
    assert_finishes_late_sets(&mut rig, 92);
}

/// Bug 10202.
#[test]
fn an_expensive_slots_unfinished_sets_keep_no_cheap_slot_from_finishing_its_own() {
    let mut rig = rig_with(5 * MIB);
    block(20, &even(8, 150)).iter().for_each(|set| work(&mut rig, &set.parity()[1..]));
    assert_finishes_late_sets(&mut rig, 90);
}

#[test]
fn old_tiny_sets_are_dropped_no_faster_than_the_log_takes_them_and_leave_a_block_its_room() {
    let (mut rig, honest, lies) =
        (rig_with(4 * MIB), block(9, &[EVEN; 10]), block(20, &[SMALL; 5_000]));
    let measure = |rig: &Rig, free_bytes| {
        let memory = SetMemory { reserved_bytes: 4 * MIB, free_bytes, idle_bytes: 0 };
        rig.pipeline.shared.owner().note_memory(memory, rig.now.monotonic);
    };
    measure(&rig, Some(16 << 20));
    rig.feed(&Vec::from_iter(lies.iter().map(|set| set.parity()[0].clone())), Load::Normal);
    rig.now.monotonic += Duration::from_secs(1);
    // The rest of the node grows, so the sets are a little over the pool, and the log is in a slow sync.
    measure(&rig, Some(-768 << 10));
    (0..50).for_each(|_| work(&mut rig, []));
    honest.iter().for_each(|set| work(&mut rig, &set.fragments));
    assert_eq!(rig.pipeline.counters().recoveries, 10);
    rig.pipeline.shared.owner().check_invariants();

    rig.feed(&[b"noise".to_vec()], Load::Normal);
    rig.assert_delivered(&honest);
    assert!(rig.drops(DropReason::Pressure).len() > 400);
}

/// Half-size blocks at 224,000 packets a second. Each block's first packets open a set each, so its slot
/// gives way to the one before it.
#[test]
fn workers_that_stay_behind_lose_no_block_whose_packets_come_in_random_order() {
    let (mut rig, mut rng) = (rig_with(64 * MIB), rng(1));
    let blocks = [9, 11, 13, 15, 17].map(|slot| block(slot, &even(16, 1_300)));
    let note_wait = |rig: &Rig, ms| {
        rig.pipeline.shared.owner().note_sockets(0.0, Duration::from_millis(ms));
    };
    let mut most_aside = 0;
    note_wait(&rig, 3);
    for sets in &blocks {
        let mut packets = Vec::from_iter(sets.iter().flat_map(|set| &set.fragments));
        packets.shuffle(&mut rng);
        for batch in packets.chunks(224) {
            note_wait(&rig, 20);
            let batch = Vec::from_iter(batch.iter().map(|bytes| from_network(bytes)));
            rig.pipeline.ingest(&batch, rig.now, Load::Normal);
            rig.commit();
            rig.now.monotonic += Duration::from_millis(1);
            most_aside = most_aside.max(rig.pipeline.shared.owner().packets_aside());
        }
        rig.pipeline.shared.owner().check_invariants();
    }
    assert!(most_aside > 0, "the slots must give way");
    assert_eq!(rig.pipeline.counters()[Outcome::TurnedAway], 0, "{most_aside} were put aside");
    note_wait(&rig, 0);
    rig.send(&[]);
    blocks.iter().for_each(|sets| rig.assert_delivered(sets));
}

#[test]
fn a_slot_with_small_sets_does_not_give_way_to_slots_that_open_far_more() {
    let (mut rig, honest, lies) = (Rig::new(), block(9, &even(4, 200)), block(20, &even(9, 1_000)));
    for (step, (set, lies)) in (0..).zip(honest.iter().zip(lies.chunks(5))) {
        rig.pipeline.shared.owner().note_sockets(0.0, Duration::from_millis(3 + step));
        work(&mut rig, lies.iter().chain([set]).flat_map(|set| &set.parity()[1..]));
        assert_eq!(rig.pipeline.shared.owner().packets_aside(), 0);
    }
}

/// Bug 540. The drops took the part of the queue in which slots with small sets had room.
#[test]
fn a_liars_drops_that_wait_for_the_log_keep_no_small_honest_set_from_being_recovered() {
    let (mut rig, honest, lies) =
        (rig_with(4 * MIB), block(9, &even(1, 60)), block(20, &[SMALL; 3_000]));
    let lies = Vec::from_iter(lies.iter().map(|set| set.parity()[0].clone()));
    lies[..1_000].chunks(100).for_each(|lies| rig.feed(lies, Load::Normal));
    for lies in lies[1_000..].chunks(20) {
        rig.now.monotonic += Duration::from_millis(20);
        work(&mut rig, lies);
    }
    assert!(rig.pipeline.shared.owner().report_bytes() >= MIB, "drops must wait");
    honest.iter().for_each(|set| work(&mut rig, set.parity()));
    assert_eq!(rig.pipeline.counters().recoveries, 60);
}

/// Bug 540. The sets' other packets had come in time, and were still in the sockets.
#[test]
fn no_set_is_dropped_as_old_while_the_workers_are_that_far_behind() {
    let (mut rig, honest, lies) =
        (rig_with(4 * MIB), block(9, &[EVEN; 10]), block(20, &[EVEN; 90]));
    work(&mut rig, honest.iter().flat_map(|set| &set.parity()[1..]));
    lies.iter().for_each(|set| work(&mut rig, &set.parity()[1..]));
    assert!(rig.pipeline.held_bytes() > 7 * MIB / 2, "memory must be short");
    rig.now.monotonic += Duration::from_millis(200);
    rig.pipeline.shared.owner().note_sockets(0.3, Duration::from_millis(100));
    work(&mut rig, []);
    work(&mut rig, honest.iter().map(|set| &set.parity()[0]));
    rig.send(&[]);
    rig.assert_delivered(&honest);
}
