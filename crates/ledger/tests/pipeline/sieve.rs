//! When parked packets leave the sieve, and when their room is given back.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use keelway_fragment::Shape;
use keelway_intake::{Load, Outcome, Packet, Run};
use keelway_types::Command;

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
        rig.pipeline.worker.check_oldest(64, true, rig.now).packets
    });
    assert_eq!(checked, [0, 9]);
}

#[test]
fn cells_that_are_needed_are_checked_if_the_savings_allow_and_else_turned_away() {
    for (mut rig, outcome) in
        [(Rig::new(), Outcome::BadSignature), (flooded_rig(), Outcome::TurnedAway)]
    {
        let before = rig.pipeline.counters()[outcome];
        let cells = feed_in_place(&mut rig, bogus(100, false));
        cells.is_needed.store(true, Relaxed);
        wait(&mut rig, Duration::ZERO);
        assert_eq!(
            (rig.pipeline.counters()[outcome] - before, Arc::strong_count(&cells)),
            (100, 1)
        );
    }
}

#[test]
fn a_stop_counts_the_parked_packets_and_gives_their_cells_back() {
    let mut rig = Rig::new();
    let cells = feed_in_place(&mut rig, bogus(100, false));
    rig.pipeline.shut_down(rig.now);
    assert_eq!((rig.pipeline.counters()[Outcome::TurnedAway], Arc::strong_count(&cells)), (100, 1));
}

/// The flood is long enough for the sieve to forget the positions that the set has shown.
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
fn packets_of_a_closed_slot_use_up_no_savings() {
    let (sets, mut rig) = (block(11, &[Shape { k: 2, m: 2 }]), busy_rig());
    rig.pipeline.shared.command(vec![Command::Close { slot: 9 }]);
    let closed = block(9, &[Shape { k: 2, m: 2 }; 4_000]);
    rig.feed(&Vec::from_iter(closed.iter().flat_map(|set| set.parity().to_vec())), Load::Saturated);
    assert!(rig.pipeline.counters()[Outcome::SlotClosed] >= 8_000);
    rig.feed(sets[0].parity(), Load::Saturated);
    rig.assert_delivered(&sets);
}

#[test]
fn a_hopeless_flood_gets_no_spare_time_until_it_ends() {
    let mut rig = Rig::new();
    rig.feed(&bogus(20_000, false), Load::Saturated);
    let shared = &rig.pipeline.shared;
    let worth = [0, 20].map(|ms| shared.worth_checking(Duration::from_millis(ms)));
    assert_eq!(worth, [0, shared.unverified()]);
    assert!(worth[1] > 0);
}
