//! When parked packets leave the unverified queue, and when their room is given back.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keelway_fragment::{Shape, offset};
use keelway_intake::{Load, Outcome, Packet, Run, Worker};
use keelway_types::{Command, Now};

use crate::forgers::{bogus, bogus_groups, flooded_rig};
use crate::rig::*;

const RIPE: Duration = Duration::from_millis(1);

struct Cells {
    packets: Vec<Vec<u8>>,
    is_needed: AtomicBool,
}

impl Run for Cells {
    fn count(&self) -> usize {
        self.packets.len()
    }

    fn packet(&self, at: usize) -> Packet<'_> {
        from_network(&self.packets[at])
    }

    fn is_needed(&self) -> bool {
        self.is_needed.load(Relaxed)
    }
}

/// The caller takes out the empty packets, as a node does with probes.
fn feed_in_place(rig: &mut Rig, packets: Vec<Vec<u8>>) -> Arc<Cells> {
    let cells = Arc::new(Cells { packets, is_needed: false.into() });
    let packets = (0..cells.count()).map(|at| cells.packet(at)).filter(|it| !it.bytes.is_empty());
    let (packets, run) = (Vec::from_iter(packets), cells.clone() as Arc<dyn Run>);
    rig.pipeline.worker.step_in_place(&packets, Some(&run), rig.now, Load::Busy, || {});
    cells
}

/// One in which a forgery waits, so that the next packets don't find it quiet.
fn busy_rig() -> Rig {
    let mut rig = Rig::new();
    rig.feed(&bogus(9, false), Load::Busy);
    rig
}

fn wait(rig: &mut Rig, time: Duration) {
    rig.now.monotonic += time;
    rig.pipeline.ingest(&[], rig.now, Load::Busy);
    rig.commit();
}

#[test]
fn a_sets_packets_stay_in_their_cells_unchecked_until_it_can_be_recovered() {
    let (sets, mut rig) = (block(11, &[EVEN]), busy_rig());
    let among_probes = sets[0].parity()[1..].iter().flat_map(|it| [Vec::new(), it.clone()]);
    let cells = feed_in_place(&mut rig, among_probes.collect());
    assert_eq!((rig.pipeline.counters().packets(), Arc::strong_count(&cells)), (0, 2));
    rig.feed(&sets[0].parity()[..1], Load::Busy);
    rig.assert_delivered(&sets);
    assert_eq!((rig.pipeline.counters()[Outcome::Accepted], Arc::strong_count(&cells)), (32, 1));
}

#[test]
fn a_set_that_stays_short_is_opened_once_it_has_ripened() {
    let (sets, mut rig) = (block(11, &[EVEN]), busy_rig());
    rig.feed(&sets[0].parity()[..2], Load::Busy);
    let accepted = [RIPE / 2; 2].map(|time| {
        wait(&mut rig, time);
        rig.pipeline.counters()[Outcome::Accepted]
    });
    assert_eq!(accepted, [0, 2]);
}

#[test]
fn spare_time_under_load_leaves_the_packets_that_are_not_ripe() {
    let mut rig = busy_rig();
    let checked = [Duration::ZERO, RIPE].map(|time| {
        wait(&mut rig, time);
        rig.pipeline.worker.check_parked(64, true, rig.now)
    });
    assert_eq!(checked, [0, 9]);
}

#[test]
fn cells_that_are_needed_are_checked_unless_the_node_is_under_pressure() {
    for (load, outcome) in
        [(Load::Busy, Outcome::BadSignature), (Load::Saturated, Outcome::TurnedAway)]
    {
        let mut rig = Rig::new();
        let cells = feed_in_place(&mut rig, bogus(100, false));
        cells.is_needed.store(true, Relaxed);
        rig.pipeline.ingest(&[], rig.now, load);
        assert_eq!((rig.pipeline.counters()[outcome], Arc::strong_count(&cells)), (100, 1));
    }
}

#[test]
fn a_sparse_batch_is_copied_and_hides_no_needed_cells_behind_it() {
    let (mut rig, mut forged) = (Rig::new(), bogus(140, false));
    let sparse = [forged.split_off(100), vec![vec![0; 9]; 200]].concat();
    let [copied, held] = [sparse, forged].map(|packets| feed_in_place(&mut rig, packets));
    assert_eq!([&copied, &held].map(Arc::strong_count), [1, 2]);
    held.is_needed.store(true, Relaxed);
    wait(&mut rig, Duration::ZERO);
    assert_eq!(Arc::strong_count(&held), 1);
}

#[test]
fn a_stop_counts_the_parked_packets_and_gives_their_cells_back() {
    let mut rig = Rig::new();
    let cells = feed_in_place(&mut rig, bogus(100, false));
    rig.pipeline.shut_down(rig.now);
    assert_eq!((rig.pipeline.counters()[Outcome::TurnedAway], Arc::strong_count(&cells)), (100, 1));
}

/// The flood is long enough for the unverified queue to forget the positions that the set has shown.
#[test]
fn the_last_fragment_of_an_open_set_waits_for_no_flood() {
    let (sets, mut rig) = (block(11, &[EVEN]), flooded_rig());
    rig.send(&sets[0].parity()[1..]);
    rig.feed(&bogus_groups(60_000, 2, 1), Load::Saturated);
    rig.feed(&sets[0].parity()[..1], Load::Saturated);
    rig.assert_delivered(&sets);
}

#[test]
fn altered_copies_that_came_first_are_settled_when_their_set_opens() {
    let (sets, mut rig) = (block(11, &[EVEN]), busy_rig());
    let mut copies = sets[0].fragments.clone();
    copies.iter_mut().for_each(|copy| copy[200] ^= 1);
    rig.feed(&copies, Load::Busy);
    rig.feed(&sets[0].parity()[..2], Load::Busy);
    let counters = rig.pipeline.counters();
    let counts =
        [Outcome::BadSignature, Outcome::BadProof, Outcome::Accepted].map(|it| counters[it]);
    assert_eq!(counts, [1, 63, 2]);
}

#[test]
fn packets_of_a_closed_slot_use_up_no_checks() {
    let (sets, mut rig) = (block(11, &[Shape { k: 2, m: 2 }]), busy_rig());
    rig.pipeline.shared.command(vec![Command::Close { slot: 9 }]);
    let closed = block(9, &[Shape { k: 2, m: 2 }; 4_000]);
    rig.feed(&Vec::from_iter(closed.iter().flat_map(|set| set.parity().to_vec())), Load::Saturated);
    assert!(rig.pipeline.counters()[Outcome::SlotClosed] >= 8_000);
    rig.feed(sets[0].parity(), Load::Saturated);
    rig.assert_delivered(&sets);
}

/// So many copies of each of a set's fragments, and no two with one root.
fn altered(set: &Set, copies: u8) -> Vec<Vec<u8>> {
    let alter = |mask, real: &Vec<u8>| [&real[..200], &[real[200] ^ mask], &real[201..]].concat();
    (1..=copies).flat_map(|mask| set.fragments.iter().map(move |it| alter(mask, it))).collect()
}

#[test]
fn in_a_flood_of_early_copies_only_a_sample_is_hashed() {
    let (sets, mut rig) = (block(11, &[EVEN]), flooded_rig());
    rig.feed(&altered(&sets[0], 4), Load::Saturated);
    let before = rig.pipeline.counters();
    rig.feed(&sets[0].fragments, Load::Saturated);
    rig.assert_delivered(&sets);
    wait(&mut rig, 2 * RIPE);
    let [hashed, duplicates] =
        [Outcome::BadProof, Outcome::Duplicate].map(|it| rig.pipeline.counters()[it] - before[it]);
    // A quarter of the copies were hashed, and the first had the check.
    assert!((63..=64).contains(&hashed), "{hashed} of 256");
    assert_eq!(hashed + duplicates, 255 + 32);
}

#[test]
fn a_sampled_set_with_no_packet_to_spare_gets_those_that_were_skipped() {
    let (sets, mut rig) = (block(11, &[EVEN; 8]), flooded_rig());
    for set in &sets {
        let copies = altered(set, 8);
        for (copies, real) in copies.chunks(16).zip(set.parity()) {
            rig.feed(&[copies, std::slice::from_ref(real)].concat(), Load::Saturated);
        }
        wait(&mut rig, 2 * RIPE);
        assert_eq!(rig.pipeline.counters().recoveries, u64::from(set.plan.key.index / 32 + 1));
    }
    rig.assert_delivered(&sets);
}

/// The worker stalls when it reads the packet of the set's trial, and another reads a flood meanwhile.
#[test]
fn a_set_outlasts_a_flood_while_the_worker_that_checks_it_has_no_core() {
    struct Stalling(Vec<Vec<u8>>, Mutex<Option<Worker>>);
    impl Run for Stalling {
        fn count(&self) -> usize {
            self.0.len()
        }

        fn packet(&self, at: usize) -> Packet<'_> {
            let other = self.1.lock().unwrap().take();
            if let Some(mut other) = other {
                let flood = bogus(20_000, false);
                let packets = Vec::from_iter(flood.iter().map(|it| from_network(it)));
                other.step(&packets, Now::default(), Load::Saturated);
            }
            from_network(&self.0[at])
        }

        fn is_needed(&self) -> bool {
            false
        }
    }
    let (sets, mut rig) = (block(11, &[EVEN]), busy_rig());
    let run = Arc::new(Stalling(sets[0].parity().to_vec(), Mutex::new(None)));
    let (first, last) = (run.packets(), [from_network(&run.0[31])]);
    let in_place = run.clone() as Arc<dyn Run>;
    rig.pipeline.worker.step_in_place(&first[..31], Some(&in_place), rig.now, Load::Busy, || {});
    *run.1.lock().unwrap() = Some(rig.pipeline.worker.clone());
    rig.pipeline.ingest(&last, rig.now, Load::Busy);
    assert!(rig.pipeline.counters()[Outcome::TurnedAway] > 0);
    rig.send(&[]);
    rig.assert_delivered(&sets);
}

/// Bug 11012.
#[test]
fn a_set_that_shows_every_second_position_is_found_in_the_sample() {
    let (sets, mut rig) = (block(11, &[EVEN; 20]), flooded_rig());
    for set in &sets {
        rig.feed(&altered(set, 200), Load::Saturated);
        rig.feed(&Vec::from_iter(set.fragments.iter().step_by(2).cloned()), Load::Saturated);
    }
    // The sample has under two of those positions in one set of 4,000.
    assert!(rig.pipeline.counters().recoveries >= 18);
}

#[test]
fn a_flood_at_a_live_slot_fills_no_memory_while_the_node_has_no_time_for_what_is_aside() {
    let mut rig = flooded_rig();
    rig.feed(&block(9, &[EVEN; 2])[0].fragments, Load::Normal);
    let (mut most_aside, flood) = (0, bogus(40_000, false));
    for batch in flood.chunks(256) {
        rig.pipeline.shared.owner().note_sockets(0.9, Duration::from_millis(50));
        rig.feed(batch, Load::Saturated);
        most_aside = most_aside.max(rig.pipeline.shared.owner().packets_aside());
    }
    assert_eq!(most_aside, 0);
}

/// Feeds a packet in each such `gap`, and lets a helper check whatever is ripe. Returns how many were accepted so far.
fn trickle(rig: &mut Rig, packets: &[Vec<u8>], gap: Duration) -> u64 {
    for packet in packets {
        rig.now.monotonic += gap;
        rig.feed(std::slice::from_ref(packet), Load::Busy);
        rig.pipeline.worker.check_parked(64, true, rig.now);
    }
    rig.pipeline.counters()[Outcome::Accepted]
}

#[test]
fn a_set_that_comes_slowly_is_opened_only_once_it_can_be_recovered() {
    let sets = block(11, &[EVEN]);
    for packets in [sets[0].data(), sets[0].parity()] {
        let (mut rig, gap) = (busy_rig(), RIPE / 2);
        assert_eq!(trickle(&mut rig, &packets[..31], gap), 0);
        assert_eq!(rig.pipeline.shared.unclaimed(), 2);
        assert_eq!(trickle(&mut rig, &packets[31..], gap), 32);
        wait(&mut rig, RIPE);
        rig.assert_delivered(&sets);
    }
}

#[test]
fn a_slow_set_that_stays_short_is_opened_after_20_ms_or_a_backlogs_worth_of_packets() {
    let sets = block(11, &[EVEN]);
    for (forgeries, ms) in [(0, 10), (1024, 0)] {
        let mut rig = busy_rig();
        assert_eq!(trickle(&mut rig, &sets[0].parity()[..10], RIPE / 2), 0);
        wait(&mut rig, 10 * RIPE);
        assert_eq!(rig.pipeline.counters()[Outcome::Accepted], 0);
        let forged = bogus(9, false);
        rig.feed(&Vec::from_iter(forged.into_iter().cycle().take(forgeries)), Load::Busy);
        wait(&mut rig, ms * RIPE);
        assert_eq!(rig.pipeline.counters()[Outcome::Accepted], 10);
    }
}

#[test]
fn slow_data_alone_is_opened_after_five_of_its_own_gaps() {
    let sets = block(11, &[Shape { k: 10, m: 32 }]);
    for gap in [RIPE / 4, RIPE / 2] {
        let mut rig = busy_rig();
        assert_eq!(trickle(&mut rig, sets[0].data(), gap), 0);
        let accepted = [4, 1].map(|gaps| {
            wait(&mut rig, gaps * gap);
            rig.pipeline.counters()[Outcome::Accepted]
        });
        assert_eq!(accepted, [0, 10]);
        wait(&mut rig, RIPE);
        rig.assert_delivered(&sets);
    }
}

/// The node was paused for 0.6 s at 50,000 forgeries a second, and reads the newest batch first.
#[test]
fn a_backlog_of_full_load_is_checked_whole_in_any_order() {
    let (forged, mut rig) = (bogus(30_000, false), Rig::new());
    let gap = Duration::from_micros(20);
    (rig.now.monotonic, rig.now.unix) = (30_000 * gap, 30_000 * gap);
    let stamped = |(at, bytes)| Packet { received_unix: gap * at, ..from_network(bytes) };
    let mut packets = Vec::from_iter((0..).zip(forged.iter().map(Vec::as_slice)).map(stamped));
    packets.rotate_right(256);
    rig.pipeline.ingest(&packets, rig.now, Load::Busy);
    rig.send(&[]);
    assert_eq!(rig.pipeline.counters()[Outcome::BadSignature], 30_000);
}

#[test]
fn a_flood_that_is_spread_over_many_live_slots_gets_no_check_for_each() {
    let (mut rig, slots) = (flooded_rig(), (11..211).step_by(2));
    slots.clone().for_each(|slot| rig.feed(&block(slot, &[EVEN; 2])[0].fragments, Load::Normal));
    let mut flood = bogus(30_000, false);
    for (packet, slot) in flood.iter_mut().zip(slots.cycle()) {
        packet[offset::SLOT..][..8].copy_from_slice(&slot.to_le_bytes());
    }
    let before = rig.pipeline.counters()[Outcome::BadSignature];
    rig.feed(&flood, Load::Saturated);
    let checked = rig.pipeline.counters()[Outcome::BadSignature] - before;
    assert!(checked < 30_000 / 8, "{checked} checks");
}

/// Other workers take and release the port's cells at any moment.
#[test]
fn cells_that_are_needed_only_now_and_then_are_not_turned_away_without_pressure() {
    struct Wavering(Cells);
    impl Run for Wavering {
        fn count(&self) -> usize {
            self.0.count()
        }

        fn packet(&self, at: usize) -> Packet<'_> {
            self.0.packet(at)
        }

        fn is_needed(&self) -> bool {
            self.0.is_needed.fetch_not(Relaxed)
        }
    }
    let mut rig = Rig::new();
    let cells = Cells { packets: bogus(100, false), is_needed: true.into() };
    let run: Arc<dyn Run> = Arc::new(Wavering(cells));
    let packets = Vec::from_iter((0..100).map(|at| run.packet(at)));
    rig.pipeline.worker.step_in_place(&packets, Some(&run), rig.now, Load::Busy, || {});
    rig.send(&[]);
    assert_eq!(rig.pipeline.counters()[Outcome::BadSignature], 100);
}
