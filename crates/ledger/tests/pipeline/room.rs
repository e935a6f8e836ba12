//! Leaders who sign more sets than memory can track.

use std::collections::HashSet;
use std::sync::Arc;

use keelway_fragment::Shape;
use keelway_reassembly::{
    ConflictKind, DropReason, Event, MAX_SETS_PER_SLOT, MemoryLimits, Outcome, Record, Window,
    least_tracked_sets,
};

use crate::rig::*;
use crate::window::at;

const TIP: u64 = 1_000;
/// One parity fragment completes such a set.
const SINGLE: Shape = Shape { k: 1, m: 1 };
const FEW: usize = 100;

fn first_parity(sets: &[Set]) -> Vec<Vec<u8>> {
    sets.iter().map(|set| set.parity()[0].clone()).collect()
}

fn rig_for(tracked_sets: usize, incomplete_bytes: usize, window: Window) -> Rig {
    let memory = MemoryLimits { incomplete_bytes, tracked_sets };
    Rig::with(Setup { window, memory, log_bytes: 4 << 30, ..Setup::default() })
}

fn small_rig() -> Rig {
    rig_for(FEW, 8 << 20, at(TIP))
}

fn tracked(rig: &Rig) -> usize {
    rig.pipeline.books.sequencer().tracked_sets()
}

fn was_parked(rig: &Rig, slot: u64) -> bool {
    rig.logged.iter().any(|logged| logged.record == Record::Parked { slot })
}

/// One tick, and all that the owners do about it.
fn tick(rig: &mut Rig) {
    for _ in 0..2 {
        rig.pipeline.tick(rig.now);
    }
    rig.move_window(rig.setup.window);
    rig.pipeline.tick(rig.now);
    rig.send(&[]);
}

/// Fills the room from the tip, so that every other open slot is parked, and then empties it.
fn crowd_out(rig: &mut Rig, slot: u64) {
    let tip = rig.setup.window.tip;
    rig.send(&first_parity(&block(tip, &[SINGLE; 2 * FEW])));
    tick(rig);
    assert!(was_parked(rig, slot));
    rig.setup.window = at(tip + 3);
    tick(rig);
}

/// The first attempt makes the slot resume, and the second stands for repair.
fn send_twice(rig: &mut Rig, packets: &[Vec<u8>]) {
    rig.send(packets);
    tick(rig);
    rig.send(packets);
}

#[test]
fn the_largest_block_completes_though_every_other_slot_is_hostile() {
    let window = Window { first: TIP - 6, held_below: TIP - 6, last: TIP + 6, ..at(TIP) };
    let limit = least_tracked_sets(13);
    let mut rig = rig_for(limit, 8 << 20, window);
    let shapes = [[SINGLE; MAX_SETS_PER_SLOT], [Shape { k: 4, m: 1 }; MAX_SETS_PER_SLOT]];
    for slot in (window.first..=window.last).filter(|&slot| slot != TIP) {
        rig.send(&first_parity(&block(slot, &shapes[slot as usize % 2])[1..]));
        assert!(tracked(&rig) <= limit + 2_000, "{} sets, incomplete ones included", tracked(&rig));
    }
    let honest = block(TIP, &shapes[0]);
    let mut packets = first_parity(&honest);
    packets.reverse();
    rig.send(&packets);
    rig.assert_delivered(&honest);

    rig.crash_and_start();
    assert!(tracked(&rig) <= limit);
    assert!(!rig.events().iter().any(|event| matches!(event, Event::Abandoned { .. })));
}

#[test]
fn a_block_within_its_share_is_never_parked_however_long_it_waits() {
    let window = Window { first: TIP - 4, held_below: TIP - 4, last: TIP + 2, ..at(TIP) };
    let mut rig = rig_for(least_tracked_sets(7), 8 << 20, window);
    let honest = block(TIP - 4, &[SINGLE; 1_300]);
    rig.send(&first_parity(&honest[1..]));
    for slot in TIP - 3..=TIP + 2 {
        rig.send(&first_parity(&block(slot, &[SINGLE; MAX_SETS_PER_SLOT])[1..]));
    }
    assert!(was_parked(&rig, TIP - 3));
    rig.send(&honest[0].fragments);
    rig.assert_delivered(&honest);
    assert!(!was_parked(&rig, TIP - 4));
}

#[test]
fn a_parked_block_completes_and_none_of_its_sets_is_recovered_twice() {
    for restart in [|_: &mut Rig| {}, Rig::crash_and_start, Rig::stop_and_start] {
        let (mut rig, sets) = (small_rig(), block(900, &[SMALL; 40]));
        rig.send(&[everything(&sets[..10]), everything(&sets[11..])].concat());
        crowd_out(&mut rig, 900);
        restart(&mut rig);
        assert_eq!(tracked(&rig), 1, "only its first set is in memory");
        let before = rig.pipeline.counters().recoveries;
        send_twice(&mut rig, &everything(&sets));
        assert_eq!(rig.pipeline.counters().recoveries - before, 1);
        restart(&mut rig);
        rig.send(&everything(&sets));
        rig.assert_delivered(&sets);
    }
}

#[test]
fn parking_drops_no_incomplete_set_and_one_that_completes_resumes_its_slot() {
    for restart in [|_: &mut Rig| {}, Rig::crash_and_start] {
        let (mut rig, sets) = (small_rig(), block(900, &[SMALL; 40]));
        rig.send(&[everything(&sets[..10]), everything(&sets[11..])].concat());
        rig.send(&sets[10].parity()[..3]);
        crowd_out(&mut rig, 900);
        rig.send(&sets[10].parity()[3..]);
        assert_eq!(rig.story(900), "r".repeat(10));
        restart(&mut rig);
        tick(&mut rig);
        rig.assert_delivered(&sets);
        assert!(!rig.story(900).contains('d'));
    }
}

#[test]
fn a_parked_set_keeps_its_root_and_what_it_relayed() {
    let memory = MemoryLimits { incomplete_bytes: 512 << 10, tracked_sets: FEW };
    let setup = Setup { window: at(TIP), memory, ..Setup::default() };
    let mut rig = Rig::with(Setup { relay: Some(Arc::new(|key, _| key.slot == 900)), ..setup });
    let (sets, others) = (block(900, &[EVEN; 20]), block(910, &[EVEN; 20]));
    sets.iter().chain(&others).for_each(|set| rig.send(&set.parity()[..31]));
    let dropped = rig.drops(DropReason::Pressure);
    assert!(dropped.contains(&(900, 32)) && dropped.contains(&(910, 32)));
    crowd_out(&mut rig, 900);
    assert!(was_parked(&rig, 910));

    sets.iter().for_each(|set| send_twice(&mut rig, set.parity()));
    rig.assert_delivered(&sets);
    let relayed = rig.pipeline.take_relayed();
    let positions: HashSet<_> = relayed.iter().map(|one| (one.key, one.position)).collect();
    assert_eq!((relayed.len(), positions.len()), (20 * 64, 20 * 64));

    send_twice(&mut rig, &others[1].edited(|_| {}).fragments);
    assert_eq!(rig.proven_conflicts(), [ConflictKind::Equivocation]);
}

#[test]
fn a_set_that_completes_while_its_neighbours_are_parked_is_checked_before_it_is_delivered() {
    for restart in [|_: &mut Rig| {}, Rig::crash_and_start] {
        let (mut rig, sets) = (small_rig(), block(900, &[SMALL; 12]));
        // Data does not show a set's parity indices, so the lie comes out only with the parity.
        let liar = sets[11].edited(|plan| plan.coding.first_parity = 20);
        rig.send(&[&everything(&sets[..11]), &liar.data()[1..]].concat());
        crowd_out(&mut rig, 900);
        rig.send(liar.parity());
        restart(&mut rig);
        tick(&mut rig);
        assert_eq!(rig.story(900), "r".repeat(11) + "cA");
        assert_eq!(rig.proven_conflicts(), [ConflictKind::ParityOverlap]);
    }
}

#[test]
fn parked_sets_count_towards_a_slots_limit() {
    let (mut rig, sets) = (small_rig(), block(TIP, &[SINGLE; MAX_SETS_PER_SLOT + 1]));
    rig.send(&first_parity(&sets[1..]));
    rig.setup.window = at(TIP + 3);
    tick(&mut rig);
    assert!(was_parked(&rig, TIP));
    send_twice(&mut rig, &sets[0].fragments);
    rig.setup.window = at(TIP);
    tick(&mut rig);
    send_twice(&mut rig, &sets[0].fragments);
    assert_eq!(rig.story(TIP), "A");
}

#[test]
fn replays_resume_one_large_slot_a_tick_and_starve_no_other() {
    let mut rig = rig_for(12_000, 8 << 20, at(TIP));
    let blocks = [900, 901, 902, 903].map(|slot| block(slot, &[SINGLE; 9_000]));
    blocks.iter().for_each(|sets| rig.send(&first_parity(&sets[1..])));
    let (honest, hostile) = blocks.split_first().unwrap();
    let replays: Vec<_> = hostile.iter().map(|sets| sets[1].parity()[0].clone()).collect();
    for ticks in 1..=6 {
        tick(&mut rig);
        (0..3).for_each(|_| rig.send(&replays));
        rig.send(&honest[0].fragments);
        let resumed = rig.logged.iter().filter(|it| matches!(it.record, Record::Resumed { .. }));
        assert!(resumed.count() <= ticks);
    }
    assert!(rig.pipeline.counters()[Outcome::TurnedAway] > 0);
    rig.assert_delivered(honest);
}

#[test]
fn another_leaders_sets_never_end_a_slot_that_the_root_holds() {
    let window = Window { first: 0, expire_below: 0, ..at(TIP) };
    let (mut rig, sets) = (rig_for(10 * FEW, 8 << 20, window), block(2, &[SMALL; 10]));
    rig.send(&everything(&sets[1..]));
    for slot in 900..910 {
        rig.send(&first_parity(&block(slot, &[SINGLE; 4 * FEW])[1..]));
        tick(&mut rig);
    }
    send_twice(&mut rig, &sets[0].fragments);
    rig.assert_delivered(&sets);
}

#[test]
fn a_slot_that_resumes_stays_though_the_tip_fills_the_room() {
    let (mut rig, sets) = (small_rig(), block(900, &[SMALL; 40]));
    rig.send(&everything(&sets[..39]));
    rig.send(&first_parity(&block(TIP, &[SINGLE; 2 * FEW])));
    tick(&mut rig);
    assert!(was_parked(&rig, 900));
    send_twice(&mut rig, &sets[39].fragments);
    rig.assert_delivered(&sets);
}

#[test]
fn a_stop_is_clean_though_its_drops_overfill_the_room() {
    let mut rig = small_rig();
    rig.send(&everything(&block(900, &[SMALL; 2])));
    rig.send(&first_parity(&block(TIP, &[SMALL; 2 * FEW])));
    rig.stop_and_start();
    assert!(!rig.events().contains(&Event::Restart));
}
