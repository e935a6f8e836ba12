//! Leaders who sign more sets than memory can track.

use std::collections::HashSet;
use std::sync::Arc;

use keelway_fragment::Shape;
use keelway_reassembly::{
    ConflictKind, DropReason, Event, LEAST_SPARE_SETS, MAX_SETS_PER_SLOT, MemoryLimits, Outcome,
    Record, SETS_RESERVED_PER_SLOT, SlotStatus, Window,
};

use crate::rig::*;
use crate::window::at;

const TIP: u64 = 1_000;
/// One parity fragment completes such a set.
const SINGLE: Shape = Shape { k: 1, m: 1 };
const RESTARTS: [fn(&mut Rig); 3] = [|_| {}, Rig::crash_and_start, Rig::stop_and_start];

fn first_parity(sets: &[Set]) -> Vec<Vec<u8>> {
    sets.iter().map(|set| set.parity()[0].clone()).collect()
}

fn setup(spare_sets: usize) -> Setup {
    let memory = MemoryLimits { incomplete_bytes: 8 << 20, spare_sets, ..MemoryLimits::default() };
    Setup { window: at(TIP), memory, log_bytes: 4 << 30, ..Setup::default() }
}

/// A block that begins with these shapes and outgrows its reserve. The rig gets all the rest of it.
fn begin_large(rig: &mut Rig, slot: u64, shapes: &[Shape]) -> Vec<Set> {
    let sets = block(slot, &[shapes, &[SINGLE; SETS_RESERVED_PER_SLOT + 10]].concat());
    rig.send(&first_parity(&sets[shapes.len()..]));
    sets
}

fn tracked(rig: &Rig) -> usize {
    rig.pipeline.books.sequencer().tracked_sets()
}

fn was_parked(rig: &Rig, slot: u64) -> bool {
    rig.logged.iter().any(|logged| logged.record == Record::Parked { slot })
}

/// One tick, and what the owners do before and after it.
fn tick(rig: &mut Rig) {
    let let_owners_answer = |rig: &mut Rig| {
        rig.pipeline.tick(rig.now);
        rig.send(&[]);
    };
    let_owners_answer(rig);
    rig.move_window(rig.setup.window);
    let_owners_answer(rig);
}

fn park_the_tip(rig: &mut Rig) {
    rig.setup.window = at(TIP + 10);
    tick(rig);
    assert!(was_parked(rig, TIP));
}

/// The first attempt makes the slot resume, and the second stands for repair.
fn send_twice(rig: &mut Rig, packets: &[Vec<u8>]) {
    rig.send(packets);
    tick(rig);
    rig.send(packets);
}

#[test]
fn the_largest_block_completes_however_many_other_slots_are_hostile() {
    let mut rig = Rig::with(setup(LEAST_SPARE_SETS));
    let waiting = block(TIP - 100, &[SINGLE; SETS_RESERVED_PER_SLOT]);
    rig.send(&first_parity(&waiting[1..]));

    let limit = LEAST_SPARE_SETS + 12 * SETS_RESERVED_PER_SLOT;
    let shapes = [[SINGLE; MAX_SETS_PER_SLOT], [Shape { k: 4, m: 1 }; MAX_SETS_PER_SLOT]];
    for slot in (TIP - 5..=TIP + 5).filter(|&slot| slot != TIP) {
        rig.send(&first_parity(&block(slot, &shapes[slot as usize % 2])[1..]));
        assert!(tracked(&rig) <= limit, "{} sets", tracked(&rig));
    }
    let honest = block(TIP, &shapes[0]);
    let mut packets = first_parity(&honest);
    packets.reverse();
    rig.send(&packets);
    rig.assert_delivered(&honest);
    rig.send(&waiting[0].fragments);
    rig.assert_delivered(&waiting);
    assert!(!was_parked(&rig, TIP - 100), "it is within its reserve");
    assert_eq!(rig.pipeline.counters()[Outcome::TurnedAway], 0);

    rig.crash_and_start();
    assert!(tracked(&rig) <= limit);
    assert!(!rig.events().iter().any(|event| matches!(event, Event::Abandoned { .. })));
}

#[test]
fn away_from_the_tip_idle_slots_make_way_for_a_block_that_outgrows_its_reserve() {
    let mut rig = Rig::with(setup(6_000));
    rig.send(&first_parity(&block(920, &[SINGLE; 3_000])[1..]));
    let honest = block(909, &[SINGLE; 3_000]);
    rig.send(&first_parity(&honest));
    rig.assert_delivered(&honest);
    assert!(was_parked(&rig, 920));
    assert_eq!(rig.pipeline.counters()[Outcome::TurnedAway], 0);
}

#[test]
fn a_flood_that_keeps_resuming_is_bounded_and_never_takes_another_slots_reserve() {
    let mut rig = Rig::with(setup(100));
    let flood = first_parity(&block(920, &[SINGLE; 8_000])[1..]);
    rig.send(&flood);
    assert!(tracked(&rig) <= SETS_RESERVED_PER_SLOT + 100, "{} sets", tracked(&rig));
    let honest = block(909, &[SMALL; 1_300]);
    for sets in honest.chunks(100) {
        send_twice(&mut rig, &flood);
        rig.send(&everything(sets));
    }
    rig.assert_delivered(&honest);
}

#[test]
fn a_complete_block_that_is_parked_still_shows_conflicts_and_is_not_delivered_again() {
    for restart in RESTARTS {
        let mut rig = Rig::with(setup(0));
        let sets = begin_large(&mut rig, TIP, &[]);
        park_the_tip(&mut rig);
        restart(&mut rig);
        rig.send(&everything(&block(TIP + 1, &[SMALL])));
        assert_eq!(rig.proven_conflicts(), [ConflictKind::ParentRoot]);

        let before = rig.pipeline.counters().recoveries;
        send_twice(&mut rig, &everything(&sets));
        assert_eq!(rig.pipeline.counters().recoveries, before);
        send_twice(&mut rig, &sets[5].edited(|_| {}).fragments);
        assert_eq!(rig.proven_conflicts()[1..], [ConflictKind::Equivocation]);
        rig.assert_delivered(&sets);
    }
}

#[test]
fn a_jump_of_the_clock_ends_no_held_slot_while_the_window_has_reserves_for_all() {
    let (mut rig, sets) = (Rig::with(setup(0)), block(TIP, &[SMALL; 10]));
    rig.send(&everything(&sets[1..]));
    rig.move_window(Window { first: TIP - 10, expire_below: TIP - 150, ..at(TIP + 200) });
    rig.move_window(at(TIP));
    rig.send(&sets[0].fragments);
    rig.assert_delivered(&sets);
}

#[test]
fn a_parked_block_completes_and_none_of_its_sets_is_recovered_twice() {
    for restart in RESTARTS {
        let mut rig = Rig::with(setup(0));
        let sets = begin_large(&mut rig, TIP, &[SMALL; 11]);
        rig.send(&everything(&sets[..10]));
        park_the_tip(&mut rig);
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
    for restart in RESTARTS {
        let mut rig = Rig::with(setup(0));
        let sets = begin_large(&mut rig, TIP, &[SMALL; 11]);
        rig.send(&[&everything(&sets[..10]), &sets[10].parity()[..3]].concat());
        park_the_tip(&mut rig);
        rig.send(&sets[10].parity()[3..]);
        assert_eq!(rig.story(TIP), "r".repeat(10));
        restart(&mut rig);
        tick(&mut rig);
        rig.assert_delivered(&sets);
        assert!(!rig.story(TIP).contains('d'));
    }
}

#[test]
fn a_parked_set_keeps_its_root_and_what_it_relayed() {
    let memory = MemoryLimits { incomplete_bytes: 1 << 20, ..setup(0).memory };
    let relay = Some(Arc::new(|key: keelway_fragment::SetKey, _| key.index < 30 * 32) as _);
    for is_honest in [true, false] {
        let mut rig = Rig::with(Setup { memory, relay: relay.clone(), ..setup(0) });
        let sets = begin_large(&mut rig, TIP, &[EVEN; 30]);
        sets[..30].iter().for_each(|set| rig.send(&set.parity()[..31]));
        assert!(rig.drops(DropReason::Pressure).contains(&(TIP, 32)));
        park_the_tip(&mut rig);
        if is_honest {
            sets[..30].iter().rev().for_each(|set| send_twice(&mut rig, set.parity()));
            rig.assert_delivered(&sets);
            let relayed = rig.pipeline.take_relayed();
            let positions: HashSet<_> = relayed.iter().map(|one| (one.key, one.position)).collect();
            assert_eq!((relayed.len(), positions.len()), (30 * 64, 30 * 64));
        } else {
            send_twice(&mut rig, &sets[1].edited(|_| {}).fragments);
            assert_eq!(rig.proven_conflicts(), [ConflictKind::Equivocation]);
        }
    }
}

#[test]
fn a_set_that_completes_while_its_neighbours_are_parked_is_checked_before_it_is_delivered() {
    for restart in RESTARTS {
        let mut rig = Rig::with(setup(0));
        let sets = block(TIP, &[&[SINGLE; SETS_RESERVED_PER_SLOT + 10][..], &[SMALL]].concat());
        let (last, earlier) = sets.split_last().unwrap();
        // Data does not show a set's parity indices, so the lie comes out only with the parity.
        let liar = last.edited(|plan| plan.coding.first_parity = 20);
        rig.send(&[&first_parity(earlier), &liar.data()[1..]].concat());
        park_the_tip(&mut rig);
        rig.send(liar.parity());
        restart(&mut rig);
        tick(&mut rig);
        assert_eq!(rig.story(TIP), "r".repeat(earlier.len()) + "cA");
        assert_eq!(rig.proven_conflicts(), [ConflictKind::ParityOverlap]);
    }
}

#[test]
fn parking_does_not_lift_a_slots_limit_of_sets() {
    let (mut rig, sets) = (Rig::with(setup(0)), block(TIP, &[SINGLE; MAX_SETS_PER_SLOT + 1]));
    rig.send(&first_parity(&sets[1..]));
    park_the_tip(&mut rig);
    send_twice(&mut rig, &sets[0].fragments);
    assert_eq!(rig.story(TIP), "A");
}

#[test]
fn a_peer_that_gets_only_the_logged_sets_of_a_slot_with_too_many_abandons_it_too() {
    let (mut rig, sets) = (Rig::with(setup(0)), block(TIP, &[SINGLE; MAX_SETS_PER_SLOT + 100]));
    rig.send(&first_parity(&sets[1..]));
    let logged = rig.logged.iter().filter_map(|logged| match logged.record {
        Record::Set(set) => Some(sets[set.claim.key.index as usize].parity()[0].clone()),
        _ => None,
    });
    let mut peer = Rig::with(setup(0));
    peer.send(&logged.collect::<Vec<_>>());
    assert_eq!([rig.story(TIP), peer.story(TIP)], ["A", "A"]);
}

#[test]
fn fragments_that_come_only_while_their_slots_are_parked_still_count() {
    let mut rig = Rig::with(setup(0));
    let blocks = [900, 902, 904].map(|slot| begin_large(&mut rig, slot, &[SMALL; 2]));
    tick(&mut rig);
    let packets = blocks.iter().flat_map(|sets| everything(&sets[..2])).collect::<Vec<_>>();
    let before = rig.pipeline.counters().packets();
    rig.send(&packets);
    assert!(rig.pipeline.counters()[Outcome::TurnedAway] > 0);
    (0..6).for_each(|_| tick(&mut rig));
    blocks.iter().for_each(|sets| rig.assert_delivered(sets));
    assert_eq!(rig.pipeline.counters().packets() - before, packets.len() as u64);
}

#[test]
fn replays_resume_one_large_slot_a_tick_and_starve_no_other() {
    let mut rig = Rig::with(setup(0));
    let blocks = [900, 901, 902, 903].map(|slot| block(slot, &[SINGLE; 1_500]));
    blocks.iter().for_each(|sets| rig.send(&first_parity(&sets[1..])));
    let (honest, hostile) = blocks.split_first().unwrap();
    let replays: Vec<_> = hostile.iter().map(|sets| sets[1].parity()[0].clone()).collect();
    let resumptions = |rig: &Rig| {
        rig.logged.iter().filter(|it| matches!(it.record, Record::Resumed { .. })).count()
    };
    for _ in 0..8 {
        let before = resumptions(&rig);
        tick(&mut rig);
        (0..3).for_each(|_| rig.send(&replays));
        rig.send(&first_parity(honest));
        assert!(resumptions(&rig) <= before + 1);
    }
    assert!(was_parked(&rig, 900));
    rig.assert_delivered(honest);
}

#[test]
fn another_leaders_sets_never_end_a_slot_that_the_root_holds() {
    let window = Window { first: 0, expire_below: 0, ..at(TIP) };
    let (mut rig, sets) = (Rig::with(Setup { window, ..setup(1_000) }), block(2, &[SMALL; 10]));
    rig.send(&everything(&sets[1..]));
    for slot in 900..904 {
        rig.send(&first_parity(&block(slot, &[SINGLE; 3_000])[1..]));
        tick(&mut rig);
    }
    send_twice(&mut rig, &sets[0].fragments);
    rig.assert_delivered(&sets);
}

#[test]
fn a_stop_is_clean_though_its_drops_overfill_the_room() {
    let window = Window { first: 0, expire_below: 0, ..at(TIP) };
    let (mut rig, held) = (Rig::with(Setup { window, ..setup(100) }), block(2, &[SMALL; 10]));
    rig.send(&everything(&held));
    rig.assert_delivered(&held);
    let sets = begin_large(&mut rig, TIP, &[SMALL; 200]);
    rig.send(&first_parity(&sets[..200]));
    let is_closed = |rig: &Rig| rig.pipeline.books.sequencer().status(2) == SlotStatus::Closed;
    assert!(!is_closed(&rig));
    rig.stop_and_start();
    assert!(is_closed(&rig));
    assert!(!rig.events().contains(&Event::Restart));
}

#[test]
fn of_too_many_open_slots_that_the_root_holds_the_largest_expires() {
    let window = Window { first: 0, expire_below: 0, ..at(TIP) };
    let mut rig = Rig::with(Setup { window, ..setup(400) });
    rig.move_window(Window { held_below: 0, ..window });
    for (slot, sets) in [(2, 100), (4, 1_000), (6, 100)] {
        rig.send(&first_parity(&block(slot, &vec![SINGLE; sets])[1..]));
    }
    rig.move_window(window);
    tick(&mut rig);
    assert_eq!([2, 4, 6].map(|slot| rig.story(slot)), ["", "A", ""]);
}
