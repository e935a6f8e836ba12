//! What sets showed before they were dropped still proves a conflict, and takes a bounded part of the log.

use bytes::Bytes;
use keelway_fragment::Shape;
use keelway_intake::{Load, Origin, Packet};
use keelway_ledger::Logged;
use keelway_sequencer::Arrival;
use keelway_types::{ConflictKind, DropReason, Event, Record, Window, decode_fragments};

use crate::rig::*;

const SLOT: u64 = 9;

/// Sends these positions of each set, and has all sets dropped.
fn show_and_drop(rig: &mut Rig, sets: &[Set], positions: &[usize]) {
    let fragments =
        sets.iter().flat_map(|set| positions.iter().map(|&at| set.fragments[at].clone()));
    rig.send(&Vec::from_iter(fragments));
    rig.pipeline.shut_down(rig.now);
    rig.commit();
}

/// The same for fragments from a peer.
fn repair_and_drop(rig: &mut Rig, sets: &[Set], position: usize) {
    for sets in sets.chunks(64) {
        let (origin, received_unix) = (Origin::Repair, rig.now.unix);
        let packets = sets.iter().map(|set| Packet {
            bytes: &set.fragments[position],
            origin,
            received_unix,
        });
        rig.pipeline.ingest(&Vec::from_iter(packets), rig.now, Load::Normal);
    }
    show_and_drop(rig, &[], &[]);
}

fn remnants(rig: &Rig) -> impl Iterator<Item = (Record, Bytes)> {
    let remnants = rig.logged.iter().filter(|it| matches!(it.record, Record::Remnant { .. }));
    remnants.map(|it| (it.record, rig.pipeline.books.log().blob(it.position).unwrap()))
}

fn fragments_in_remnants(rig: &Rig) -> usize {
    remnants(rig).map(|(_, blob)| decode_fragments(&blob).unwrap().len()).sum()
}

/// As they are stored, with each record's head.
fn bytes_of_remnants(rig: &Rig) -> u64 {
    let next_in_commit =
        |pair: &[Logged]| u64::from(pair[1].position) - u64::from(pair[0].position);
    let remnants =
        rig.logged.windows(2).filter(|it| matches!(it[0].record, Record::Remnant { .. }));
    remnants
        .filter(|it| it[0].position.segment() == it[1].position.segment())
        .map(next_in_commit)
        .sum()
}

#[test]
fn what_many_sets_show_between_their_drops_proves_a_later_conflict() {
    use ConflictKind::*;
    let sets = block(SLOT, &[Shape { k: 8, m: 8 }; 300]);
    let moved = |index, parity| {
        sets[5].edited(|it| (it.key.index, it.coding.first_parity) = (index, parity))
    };
    let start = sets[280].plan.key.index;
    let lies: [(_, &[&[usize]], _); 5] = [
        (Overlap, &[&[1], &[3], &[5]], moved(start + 5, 9_000).data()[0].clone()),
        (ParityOverlap, &[&[1], &[8]], moved(start + 8, start).parity()[0].clone()),
        (Chain, &[&[1], &[2, 8]], moved(start + 8, 9_000).data()[0].clone()),
        (PastEnd, &[&[1], &[8], &[7]], moved(9_000, 9_000).data()[0].clone()),
        (Parent, &[&[8], &[1]], sets[281].edited(|it| it.parent_offset = 2).data()[0].clone()),
    ];
    for (kind, rounds, lie) in lies {
        for restarts in [false, true] {
            let mut rig = Rig::new();
            for positions in rounds {
                show_and_drop(&mut rig, &sets[1..281], positions);
                show_and_drop(&mut rig, &sets[283..], positions);
            }
            if restarts {
                rig.crash_and_start();
            }
            assert_eq!(rig.proven_conflicts(), []);
            rig.send(std::slice::from_ref(&lie));
            assert_eq!(rig.proven_conflicts(), [kind], "restarts: {restarts}");
        }
    }
}

#[test]
fn a_drop_logs_a_fragment_only_if_that_shows_more_of_its_set() {
    let (mut rig, sets) = (Rig::new(), block(SLOT, &[EVEN; 3]));
    for position in (0..20).chain(0..20).chain(32..40).chain(20..31) {
        show_and_drop(&mut rig, &sets[..1], &[position]);
    }
    assert_eq!(rig.drops(DropReason::Shutdown).len(), 59);
    assert_eq!(fragments_in_remnants(&rig), 21);
    rig.send(&sets[2].edited(|plan| plan.coding.first_parity = 1).parity()[..1]);
    assert_eq!(rig.proven_conflicts(), [ConflictKind::ParityOverlap]);
}

#[test]
fn a_set_that_is_dropped_again_and_again_reports_each_drop_and_logs_one_fragment_for_each() {
    let (mut rig, sets) = (Rig::new(), block(SLOT, &[EVEN; 3]));
    (0..20).chain([32]).for_each(|position| show_and_drop(&mut rig, &sets[..1], &[position]));
    assert_eq!(rig.drops(DropReason::Shutdown), [(SLOT, 0); 21]);
    assert!(remnants(&rig).map(|(_, blob)| blob.len()).sum::<usize>() < 21 * 1_240);
    rig.send(&sets[2].edited(|plan| plan.coding.first_parity = 1).parity()[..1]);
    assert_eq!(rig.proven_conflicts(), [ConflictKind::ParityOverlap]);
}

#[test]
fn evidence_is_kept_for_as_long_as_the_network_can_open_sets() {
    let (mut rig, sets) = (Rig::new(), block(SLOT, &[SMALL; 8_192]));
    for positions in [&[0][..], &[1], &[2], &[3, 4]] {
        sets.chunks(1_024).for_each(|sets| show_and_drop(&mut rig, sets, positions));
    }
    assert!((32_768..32_800).contains(&fragments_in_remnants(&rig)));
    // Only repair or a replay can open a further set.
    rig.pipeline.shared.owner().admit_every_set();
    let beyond = sets[8_190].edited(|plan| plan.key.index = 40_000);
    rig.send(&beyond.parity()[..1]);
    assert_eq!(rig.proven_conflicts(), [ConflictKind::ParityOverlap]);
}

/// A lying peer gives each set in five pieces, and each piece is dropped.
fn worn_slot() -> (Rig, Vec<Set>) {
    let (mut rig, sets) = (Rig::new(), block(SLOT, &[SMALL; 10_000]));
    for sets in sets.chunks(200) {
        (0..5).for_each(|position| repair_and_drop(&mut rig, sets, position));
    }
    (rig, sets)
}

#[test]
fn a_slots_remnants_stay_within_their_part_of_the_log() {
    let (mut rig, sets) = worn_slot();
    for _ in 0..3 {
        repair_and_drop(&mut rig, &sets[9_000..], 0);
        assert!((45_000_000..48_100_000).contains(&bytes_of_remnants(&rig)));
        assert!(rig.pipeline.books.sequencer().lacking(Window::EVERYTHING).has_ended(SLOT));
        rig.crash_and_start();
    }
    for set in &sets {
        assert!(rig.pipeline.books.take(whole(set), rig.now));
        rig.commit();
    }
    assert!(rig.events().iter().any(|it| matches!(it, Event::Late { slot: SLOT, .. })));
}

#[test]
fn the_last_fragment_that_a_worn_slot_took_still_proves_a_conflict() {
    for restarts in [false, true] {
        let (mut rig, sets) = worn_slot();
        if restarts {
            rig.crash_and_start();
        }
        // Only the fifth piece of this set shows its parity, and it came after 33,900 others.
        let first_parity = sets[6_799].plan.coding.first_parity;
        let rival = sets[9_000].edited(|plan| plan.coding.first_parity = first_parity);
        rig.pipeline.books.take(whole(&rival), rig.now);
        rig.commit();
        assert_eq!(rig.proven_conflicts(), [ConflictKind::ParityOverlap], "restarts: {restarts}");
    }
}

fn whole(set: &Set) -> Arrival {
    Arrival::Set { set: set.signed(), logged_at: None }
}
