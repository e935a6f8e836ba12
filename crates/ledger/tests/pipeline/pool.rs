//! Honest blocks lose nothing while there is memory, however they come and however slow the disk is.

use std::time::Duration;

use keelway_fragment::Shape;
use keelway_reassembly::{DropReason, Load, MemoryLimits, Outcome, Report, SetMemory};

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
    let memory = SetMemory { reserved_bytes: rig.setup.memory.set_bytes, free_bytes: Some(free) };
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
