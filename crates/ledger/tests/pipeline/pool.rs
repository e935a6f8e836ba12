//! Honest blocks lose nothing while there is memory, however they come and however slow the disk is.

use std::time::Duration;

use keelway_fragment::{Shape, offset};
use keelway_intake::{Load, Origin, Outcome, Packet};
use keelway_types::{DropReason, MemoryLimits, Report, SetMemory};

use crate::rig::*;

const MIB: usize = 1 << 20;

fn rig_with(set_bytes: usize) -> Rig {
    let memory = MemoryLimits { set_bytes, ..MemoryLimits::default() };
    Rig::with(Setup { memory, ..Setup::default() })
}

/// Tells the owner what a node would measure if its other parts left `spare` bytes for the sets.
fn measure(rig: &Rig, spare: usize) {
    let mut owner = rig.pipeline.shared.owner();
    let free = spare as isize - (owner.incomplete_bytes() + owner.report_bytes()) as isize;
    let memory = SetMemory {
        reserved_bytes: rig.setup.memory.set_bytes,
        free_bytes: Some(free),
        idle_bytes: 0,
    };
    owner.note_memory(memory, rig.now.monotonic);
}

/// The worker alone, as during a sync. Then `time` passes.
fn work(rig: &mut Rig, packets: &[Vec<u8>], time: Duration) {
    let packets: Vec<_> = packets.iter().map(|bytes| from_network(bytes)).collect();
    rig.pipeline.worker.step(&packets, rig.now, Load::Normal);
    rig.now.monotonic += time;
}

#[test]
fn a_block_whose_parity_comes_last_borrows_free_memory_and_gives_it_back() {
    let (mut rig, blocks) = (rig_with(4 * MIB), [9, 11].map(|slot| block(slot, &[EVEN; 300])));
    let send_data = |rig: &mut Rig, sets: &[Set]| {
        for set in sets {
            measure(rig, 20 * MIB);
            rig.feed(&set.data()[3..], Load::Normal);
            rig.now.monotonic += Duration::from_millis(1);
        }
    };
    send_data(&mut rig, &blocks[0]);
    blocks[0].iter().for_each(|set| rig.feed(&set.parity()[3..], Load::Normal));
    rig.assert_delivered(&blocks[0]);
    assert_eq!(rig.drops(DropReason::Pressure), []);

    // No packet comes, so only the owner's timer can notice that the rest of the node has grown.
    send_data(&mut rig, &blocks[1]);
    let due = rig.pipeline.shared.owner().measure_due().expect("sets are on loan");
    assert!(due <= rig.now.monotonic + Duration::from_millis(5));
    measure(&rig, 0);
    rig.feed(&[b"noise".to_vec()], Load::Normal);
    assert!(rig.pipeline.held_bytes() <= 4 * MIB);
    assert_eq!(rig.drops(DropReason::Pressure).first(), Some(&(11, 0)));
}

/// Bug 12403.
#[test]
fn memory_is_measured_as_sets_grow_long_before_they_take_a_quarter_of_their_part() {
    let mut rig = rig_with(400 * MIB);
    measure(&rig, 0);
    let is_due = |rig: &Rig| rig.pipeline.shared.owner().measure_due().is_some();
    assert!(!is_due(&rig));
    block(9, &[EVEN; 200]).iter().for_each(|set| work(&mut rig, &set.fragments, Duration::ZERO));
    assert!(is_due(&rig));
    measure(&rig, 0);
    assert!(!is_due(&rig));
}

#[test]
fn old_sets_that_pin_pages_go_once_the_process_needs_them_and_young_sets_stay() {
    let (mut rig, pins, honest) =
        (rig_with(16 * MIB), block(20, &[SMALL; 80]), block(9, &[EVEN; 4]));
    let measure = |rig: &mut Rig, free_bytes| {
        let memory = SetMemory { reserved_bytes: 16 * MIB, free_bytes, idle_bytes: 16 * MIB };
        rig.pipeline.shared.owner().note_memory(memory, rig.now.monotonic);
        rig.feed(&[b"noise".to_vec()], Load::Normal);
    };
    pins.iter().for_each(|set| rig.feed(&set.parity()[..1], Load::Normal));
    rig.now.monotonic += Duration::from_secs(1);
    measure(&mut rig, Some(1 << 20));
    assert_eq!(rig.drops(DropReason::Pressure), []);
    assert!(rig.pipeline.shared.owner().measure_due().is_some(), "the pages are not watched");

    honest.iter().for_each(|set| rig.feed(&set.parity()[..16], Load::Normal));
    measure(&mut rig, Some(-1 << 20));
    honest.iter().for_each(|set| rig.feed(&set.parity()[16..], Load::Normal));
    assert_eq!(rig.story(20), "d".repeat(80));
    rig.assert_delivered(&honest);
}

/// Sends blocks at an eighth of full load while the disk does nothing. Each block's first set
/// comes 200 ms after its last. Returns the most that waited for the disk.
fn ride_out_a_sync(mut rig: Rig, slots: u64, spare: usize) -> usize {
    let blocks: Vec<_> = (0..slots).map(|slot| block(10 + 2 * slot, &[EVEN; 160])).collect();
    let mut sets: Vec<_> = blocks.iter().flatten().enumerate().collect();
    sets.sort_by_key(|&(place, set)| place + if set.plan.key.index == 0 { 240 } else { 0 });
    for (_, set) in sets {
        measure(&rig, spare);
        work(&mut rig, &set.fragments[6..], Duration::from_micros(2_500));
    }
    let waiting = rig.pipeline.shared.owner().report_bytes();
    assert_eq!(rig.pipeline.counters()[Outcome::TurnedAway], 0);
    for _ in 0..1_000 {
        rig.now.monotonic += Duration::from_millis(1);
        measure(&rig, spare);
        rig.feed(&[b"noise".to_vec()], Load::Normal);
    }
    blocks.iter().for_each(|sets| rig.assert_delivered(sets));
    waiting
}

#[test]
fn a_sync_of_over_a_second_costs_no_block() {
    let eighth_of_default = MemoryLimits::default().set_bytes / 8;
    assert!(ride_out_a_sync(rig_with(eighth_of_default), 3, 0) > 14 * MIB);
}

#[test]
fn in_a_longer_one_sets_wait_in_borrowed_memory_and_reports_keep_within_the_reserved() {
    assert!(ride_out_a_sync(rig_with(50 * MIB), 10, 100 * MIB) < 44 * MIB);
}

#[test]
fn blocks_without_parity_wait_out_a_long_sync_in_borrowed_memory() {
    let (mut rig, blocks) = (rig_with(4 * MIB), [9, 11, 13].map(|slot| block(slot, &[EVEN; 160])));
    for set in blocks.iter().flatten() {
        measure(&rig, 40 * MIB);
        work(&mut rig, set.data(), Duration::from_micros(2_500));
    }
    for _ in 0..1_000 {
        rig.now.monotonic += Duration::from_millis(1);
        measure(&rig, 40 * MIB);
        rig.feed(&[b"noise".to_vec()], Load::Normal);
    }
    blocks.iter().for_each(|sets| rig.assert_delivered(sets));
}

#[test]
fn a_set_whose_data_comes_slowly_costs_two_claims() {
    let (mut rig, sets) = (Rig::new(), block(9, &[EVEN; 2]));
    let claims = |rig: &Rig| rig.pipeline.shared.owner().take_reports(usize::MAX, None).len();
    let each = sets[0].data()[..31].chunks(1).map(|fragment| {
        work(&mut rig, fragment, Duration::from_micros(300));
        claims(&rig)
    });
    assert_eq!(each.sum::<usize>(), 1);
    rig.now.monotonic += Duration::from_millis(2);
    work(&mut rig, &[], Duration::ZERO);
    assert_eq!(claims(&rig), 1);
}

#[test]
fn a_claim_wakes_the_ledger_within_2_ms_and_a_set_that_is_recovered_first_needs_none() {
    let (mut rig, sets) = (Rig::new(), block(9, &[EVEN; 2]));
    let wakes = |rig: &Rig| std::mem::take(&mut rig.pipeline.shared.owner().has_urgent_report);
    let reports = |rig: &Rig| rig.pipeline.shared.owner().take_reports(usize::MAX, None).concat();
    work(&mut rig, &sets[0].parity()[..16], Duration::from_micros(300));
    assert!(!wakes(&rig));
    work(&mut rig, &sets[0].parity()[16..], Duration::ZERO);
    assert!(wakes(&rig) && matches!(reports(&rig)[..], [Report::Recovered { .. }]));

    // Its fragments keep coming, so it never goes quiet.
    for fragment in sets[1].parity()[..3].chunks(1) {
        work(&mut rig, fragment, Duration::from_millis(1));
    }
    assert!(wakes(&rig) && matches!(reports(&rig)[..], [Report::Claim { .. }]));
}

#[test]
fn small_sets_lose_no_packet_while_other_slots_fill_the_queue_and_memory_is_free() {
    let (mut rig, small) = (rig_with(16 * MIB), block(20, &[Shape { k: 2, m: 2 }; 4_000]));
    let blocks = [10, 12].map(|slot| block(slot, &[EVEN; 140]));
    let large = blocks.iter().flatten().map(|set| &set.fragments[..]);
    for packets in large.chain(small.iter().map(Set::data)).chain(small.iter().map(Set::parity)) {
        measure(&rig, 100 * MIB);
        work(&mut rig, packets, Duration::from_micros(20));
    }
    assert!(rig.pipeline.shared.owner().report_bytes() > 8 * MIB);
    assert_eq!(rig.pipeline.counters()[Outcome::TurnedAway], 0);
    for _ in 0..1_000 {
        rig.now.monotonic += Duration::from_millis(1);
        measure(&rig, 100 * MIB);
        rig.feed(&[b"noise".to_vec()], Load::Normal);
    }
    rig.assert_delivered(&small);
}

#[test]
fn a_long_stall_turns_new_packets_away_and_drops_no_set_that_has_k_positions() {
    let (mut rig, sets) = (rig_with(8 * MIB), block(9, &[EVEN; 400]));
    sets.iter().for_each(|set| work(&mut rig, &set.fragments[16..48], Duration::from_millis(5)));
    assert!(rig.pipeline.counters()[Outcome::TurnedAway] > 0);
    rig.send(&[b"noise".to_vec()]);
    assert_eq!(rig.drops(DropReason::Pressure), []);
    assert_eq!(rig.pipeline.counters().packets(), 400 * 32 + 1);
    sets.iter().for_each(|set| rig.send(&set.fragments));
    rig.assert_delivered(&sets);
}

#[test]
fn a_liars_tiny_sets_cost_no_honest_block_in_a_slow_sync() {
    const SINGLE: Shape = Shape { k: 1, m: 1 };
    // With data alone, the honest sets wait as incomplete ones, since their shapes are not known yet.
    for honest_positions in [0..32, 4..64] {
        let (mut rig, honest) = (rig_with(32 * MIB), block(9, &[EVEN; 300]));
        let lies = (20..23).flat_map(|slot| block(slot, &[SINGLE; 3_000]));
        let lies: Vec<_> = lies.map(|set| set.parity()[0].clone()).collect();
        for (set, lies) in honest.iter().zip(lies.chunks(30)) {
            work(&mut rig, lies, Duration::ZERO);
            work(&mut rig, &set.fragments[honest_positions.clone()], Duration::from_millis(3));
        }
        rig.send(&[b"noise".to_vec()]);
        rig.assert_delivered(&honest);
        assert_eq!(rig.drops(DropReason::Pressure), []);
    }
}

#[test]
fn one_slots_lies_hold_back_no_other_slot_and_cost_no_packet_while_memory_is_free() {
    let (mut rig, honest) = (rig_with(4 * MIB), block(9, &[EVEN; 200]));
    let send_honest = |rig: &mut Rig, sets: &[Set]| {
        sets.iter().for_each(|set| work(rig, &set.fragments, Duration::from_micros(300)));
    };
    measure(&rig, 64 * MIB);
    send_honest(&mut rig, &honest[..100]);
    for version in [0, 1] {
        let sets = block_on(20, &[SMALL; 1_500], [0; 32], version);
        let lies: Vec<_> = sets.iter().map(|set| set.parity()[0].clone()).collect();
        work(&mut rig, &lies, Duration::ZERO);
    }
    let aside = rig.pipeline.shared.owner().packets_aside();
    assert!(aside > 0);
    send_honest(&mut rig, &honest[100..]);
    assert!(rig.pipeline.shared.owner().packets_aside() <= aside);
    assert_eq!(rig.pipeline.counters()[Outcome::TurnedAway], 0);
}

#[test]
fn workers_that_are_short_of_time_lose_no_packet_of_small_sets_with_jitter() {
    const PAIRS: Shape = Shape { k: 2, m: 2 };
    // Each set's two packets are further apart than the unverified queue holds packets.
    let (mut rig, sets) = (rig_with(200 * MIB), block(9, &[PAIRS; 16_000]));
    rig.feed(&sets[0].fragments, Load::Normal);
    for position in [1, 2] {
        let packets: Vec<_> = sets[1..].iter().map(|set| set.fragments[position].clone()).collect();
        let mut forged = packets[..12_000].to_vec();
        forged.iter_mut().for_each(|it| it[offset::SLOT] = 30 + position as u8);
        rig.feed(&[forged, packets].concat(), Load::Saturated);
    }
    assert!(rig.pipeline.counters()[Outcome::TurnedAway] > 0, "the queue must overflow");
    rig.send(&[]);
    rig.assert_delivered(&sets);
}

#[test]
fn a_set_whose_packets_come_far_apart_is_not_reported_for_each() {
    let (mut rig, sets) = (rig_with(4 * MIB), block(9, &[EVEN]));
    let mut reports = 0;
    for packet in sets[0].parity()[..31].chunks(1) {
        work(&mut rig, packet, Duration::from_millis(3));
        work(&mut rig, &[], Duration::ZERO);
        reports += rig.pipeline.shared.owner().take_reports(usize::MAX, None).len();
    }
    assert_eq!(reports, 1);
    // Repair learns what the set holds before it asks for the rest.
    work(&mut rig, &[], Duration::from_millis(16));
    work(&mut rig, &[], Duration::ZERO);
    let last = rig.pipeline.shared.owner().take_reports(usize::MAX, None).concat();
    assert!(matches!(last[..], [Report::Stalled { held, .. }] if held.len() == 31), "{last:?}");
}

#[test]
fn a_long_stall_drops_no_half_submitted_set_of_the_host() {
    let (mut rig, own, sets) = (rig_with(8 * MIB), block(7, &[EVEN]), block(9, &[EVEN; 400]));
    let submit = |rig: &mut Rig, fragments: &[Vec<u8>]| {
        let packets =
            fragments.iter().map(|it| Packet { origin: Origin::Host, ..from_network(it) });
        rig.pipeline.worker.step(&packets.collect::<Vec<_>>(), rig.now, Load::Normal);
    };
    submit(&mut rig, &own[0].parity()[..20]);
    sets.iter().for_each(|set| work(&mut rig, &set.fragments, Duration::from_millis(1)));
    assert!(rig.pipeline.counters()[Outcome::TurnedAway] > 0);
    submit(&mut rig, &own[0].parity()[20..]);
    rig.send(&[b"noise".to_vec()]);
    rig.assert_delivered(&own);
}

#[test]
fn a_stall_puts_no_honest_slots_tail_aside_while_its_sets_have_room() {
    let mut rig = rig_with(4 * MIB);
    for slot in 9..13 {
        for set in block(slot, &[EVEN; 160]) {
            measure(&rig, 44 * MIB);
            work(&mut rig, &set.fragments, Duration::from_micros(2_500));
            assert_eq!(rig.pipeline.shared.owner().packets_aside(), 0, "slot {slot}");
        }
    }
    assert!(rig.pipeline.held_bytes() > 19 * MIB, "the sets must wait for recovery");
}
