//! What one slot can cost the sequencer, whatever its leader signs.

use keelway_fragment::{Buffer, Shape};
use keelway_intake::{Load, Origin, Outcome, Packet};
use keelway_ledger::{Pipeline, Unlogged};
use keelway_sequencer::SlotStatus;
use keelway_types::{
    ConflictKind, Event, MAX_SETS_PER_SLOT, MOST_ROWS_PER_SLOT, MemoryLimits, Now, ROW_BYTES,
    Record, Window,
};

use crate::rig::*;
use crate::window::at;

const TIP: u64 = 1_000;
/// One parity fragment completes such a set.
const SINGLE: Shape = Shape { k: 1, m: 1 };

fn first_parity(sets: &[Set]) -> Vec<Vec<u8>> {
    sets.iter().map(|set| set.parity()[0].clone()).collect()
}

fn setup(rows: usize) -> Setup {
    let memory = MemoryLimits { set_bytes: 8 << 20, rows };
    Setup { window: at(TIP), memory, log_bytes: 4 << 30, ..Setup::default() }
}

fn held(rows: usize) -> Setup {
    Setup { window: Window { first: 0, expire_below: 0, ..at(TIP) }, ..setup(rows) }
}

fn logged_bytes(rig: &Rig, is_counted: fn(&Record) -> bool) -> usize {
    let records = rig.logged.iter().filter(|logged| is_counted(&logged.record));
    records.map(|logged| rig.pipeline.books.log().blob(logged.position).unwrap().len()).sum()
}

/// Feeds packets, and returns the events of the one commit that follows.
fn commit_once(rig: &mut Rig, packets: &[Vec<u8>]) -> Vec<Event> {
    let packets: Vec<_> = (packets.iter())
        .map(|bytes| Packet { bytes, origin: Origin::Repair, received_unix: rig.now.unix })
        .collect();
    rig.pipeline.ingest(&packets, rig.now, Load::Normal);
    let before = rig.events().len();
    rig.logged.extend(rig.pipeline.books.commit(rig.now).unwrap());
    rig.events().split_off(before)
}

#[test]
fn a_window_of_the_largest_slots_fits_its_rows_and_every_block_completes() {
    let limit = 3 * MOST_ROWS_PER_SLOT;
    let mut rig = Rig::with(setup(limit));
    let blocks = [TIP - 100, TIP, TIP + 5].map(|slot| block(slot, &[SINGLE; MAX_SETS_PER_SLOT]));
    let check = |rig: &Rig| {
        let rows = rig.pipeline.books.sequencer().rows_in_use();
        assert!(rows <= limit + 2_048, "{rows} rows");
    };
    for sets in &blocks {
        rig.send(&first_parity(&sets[1..]).into_iter().rev().collect::<Vec<_>>());
        check(&rig);
    }
    assert_eq!(rig.pipeline.counters()[Outcome::TurnedAway], 0);
    rig.crash_and_start();
    check(&rig);
    for sets in &blocks {
        rig.send(&sets[0].fragments);
        rig.assert_delivered(sets);
    }
    let roots = rig.events().into_iter().filter_map(|event| match event {
        Event::Range { root, chained_root, .. } => Some((root, chained_root)),
        _ => None,
    });
    assert!(roots.eq(blocks.iter().flatten().map(|set| (set.root, set.plan.chained_root))));
}

#[test]
fn late_first_sets_do_not_hold_up_a_block_at_the_tip_and_a_crash_loses_no_delivery() {
    let mut rig = Rig::with(setup(usize::MAX / 2));
    let blocks = [900, 902, 904].map(|slot| block(slot, &[SINGLE; 4_000]));
    let honest = block(TIP, &[SINGLE; 1_000]);
    let all = || blocks.iter().chain([&honest]);
    blocks.iter().for_each(|sets| rig.send(&first_parity(&sets[1..])));
    rig.pass(2 * SLOT_DURATION);
    rig.send(&first_parity(&honest[1..]));
    let firsts: Vec<_> = all().map(|sets| sets[0].parity()[0].clone()).collect();
    let events = commit_once(&mut rig, &firsts);
    assert!(events.len() < 2_000, "{} events in one commit", events.len());
    rig.assert_delivered(&honest);
    rig.crash_and_start();
    blocks.iter().for_each(|sets| rig.assert_delivered(sets));
}

#[test]
fn overlapping_sets_log_little_more_than_the_largest_block() {
    let first = block(TIP, &[Shape { k: 67, m: 1 }; 2]).remove(0);
    let mut rig = Rig::with(setup(usize::MAX / 2));
    let nth = |n| first.edited(|plan| (plan.key.index, plan.coding.first_parity) = (n, n));
    (0..1_500).for_each(|n| rig.send(&nth(n).fragments));
    let bytes = logged_bytes(&rig, |record| matches!(record, Record::Set(_)));
    assert!((65_536_000..90_000_000).contains(&bytes), "{bytes} bytes");
    // A set that was not logged has no evidence, so it can't be the first of a kind.
    let rival = |n| nth(n).edited(|plan| plan.chained_root = [9; 32]);
    rig.send(&rival(1_499).fragments);
    rig.send(&rival(5).fragments);
    assert_eq!(rig.proven_conflicts(), [ConflictKind::Overlap, ConflictKind::Equivocation]);
}

#[test]
fn a_jump_of_the_clock_ends_no_held_slot_while_there_are_rows_for_all() {
    let (mut rig, sets) = (Rig::with(setup(1_000)), block(TIP, &[SMALL; 10]));
    rig.send(&everything(&sets[1..]));
    rig.move_window(Window { first: TIP - 10, expire_below: TIP - 150, ..at(TIP + 200) });
    rig.move_window(at(TIP));
    rig.send(&sets[0].fragments);
    rig.assert_delivered(&sets);
}

#[test]
fn a_peer_that_gets_only_the_logged_sets_of_a_slot_with_too_many_abandons_it_too() {
    let (mut rig, sets) =
        (Rig::with(setup(usize::MAX / 2)), block(TIP, &[SINGLE; MAX_SETS_PER_SLOT + 100]));
    rig.send(&first_parity(&sets[1..]));
    let logged = rig.logged.iter().filter_map(|logged| match logged.record {
        Record::Set(set) => Some(sets[set.claim.key.index as usize].parity()[0].clone()),
        _ => None,
    });
    let mut peer = Rig::with(setup(usize::MAX / 2));
    peer.send(&logged.collect::<Vec<_>>());
    assert_eq!([rig.story(TIP), peer.story(TIP)], ["A", "A"]);
}

#[test]
fn another_leaders_sets_never_end_a_slot_that_the_root_holds() {
    let (mut rig, sets) = (Rig::with(held(14_000)), block(2, &[SMALL; 10]));
    rig.send(&everything(&sets[1..]));
    for slot in 900..904 {
        rig.send(&first_parity(&block(slot, &[SINGLE; 3_000])[1..]));
        rig.move_window(rig.setup.window);
    }
    rig.send(&sets[0].fragments);
    rig.assert_delivered(&sets);
}

#[test]
fn of_too_many_held_slots_the_ended_ones_go_first_and_then_the_largest() {
    let mut rig = Rig::with(held(800));
    rig.send(&everything(&block(8, &[SMALL])));
    for (slot, sets) in [(2, 100), (4, 1_000), (6, 100)] {
        rig.send(&first_parity(&block(slot, &vec![SINGLE; sets])[1..]));
    }
    rig.move_window(rig.setup.window);
    assert_eq!([2, 4, 6, 8].map(|slot| rig.story(slot)), ["", "A", "", "rB"]);
    assert_eq!(rig.pipeline.books.sequencer().status(8), SlotStatus::Closed);
}

#[test]
fn a_window_that_outgrows_its_rows_loses_its_largest_slot() {
    let mut rig = Rig::with(setup(1_200));
    for (slot, sets) in [(900, 100), (902, 1_000), (TIP, 100)] {
        rig.send(&first_parity(&block(slot, &vec![SINGLE; sets])[1..]));
    }
    rig.move_window(rig.setup.window);
    assert_eq!([900, 902, TIP].map(|slot| rig.story(slot)), ["", "A", ""]);
}

#[test]
fn withheld_first_sets_release_no_faster_than_a_consumer_reads_and_leave_the_tip_its_burst() {
    let mut rig = Rig::with(setup(usize::MAX / 2));
    let [liar, honest] = [900, TIP].map(|slot| block(slot, &[EVEN; 500]));
    rig.send(&everything(&liar[1..]));
    rig.pass(2 * SLOT_DURATION);
    rig.send(&everything(&honest[1..]));
    let start = rig.now.monotonic;
    let release = |rig: &mut Rig, packets: &[Vec<u8>]| {
        let packets: Vec<_> = (packets.iter())
            .map(|bytes| Packet { bytes, origin: Origin::Repair, received_unix: rig.now.unix })
            .collect();
        rig.pipeline.worker.step(&packets, rig.now, Load::Normal);
        for _ in 0..10 {
            let stepped = rig.pipeline.books.step(&rig.pipeline.shared, |_| at(TIP), || rig.now);
            rig.logged.extend(stepped.unwrap().logged);
        }
    };
    release(&mut rig, &liar[0].fragments);
    assert!(rig.story(900).len() < 220, "{} ranges at once", rig.story(900).len());
    release(&mut rig, &honest[0].fragments);
    rig.assert_delivered(&honest);
    while !rig.story(900).ends_with('B') {
        assert!(rig.pipeline.books.next_step() > rig.now.monotonic, "it would spin");
        rig.now.monotonic = rig.pipeline.books.next_step();
        release(&mut rig, &[]);
    }
    assert!((rig.now.monotonic - start).as_millis() < 60);
}

#[test]
fn the_largest_slots_take_no_more_of_the_heap_than_their_rows_count_for() {
    let relay = Some(std::sync::Arc::new(|_, _| false) as _);
    let setup = Setup { relay, ..setup(usize::MAX / 2) };
    let mut pipeline = Pipeline::new(owner_settings(&setup), Unlogged::new(CHAIN, setup.memory));
    let sets = block(TIP, &[Shape { k: 4, m: 8 }; MAX_SETS_PER_SLOT]);
    let mut now = Now::default();
    let mut fill = |pipeline: &mut Pipeline<Unlogged>, slot, fragments| {
        let moved =
            |set: &Set| set.edited(|plan| plan.key.slot = slot).parity()[..fragments].to_vec();
        // Every other set is left out at first, so that most rows go in between others.
        let order = sets[1..].iter().step_by(2).chain(sets.iter().step_by(2).skip(1));
        let packets: Vec<_> = order.flat_map(moved).collect();
        let packets: Vec<_> = (packets.iter())
            .map(|bytes| Packet { bytes, origin: Origin::Repair, received_unix: now.unix })
            .collect();
        let before = pipeline.books.0.rows_in_use();
        let heap = allocation_counter::measure(|| {
            for batch in packets.chunks(64) {
                pipeline.ingest(batch, now, Load::Normal);
                now.monotonic += SLOT_DURATION;
                pipeline.shut_down(now);
            }
        });
        (heap.bytes_current as usize, pipeline.books.0.rows_in_use() - before)
    };
    // All tests share the table of pages, which never shrinks. Grow it now, so that their pages can't
    // make it grow during a measurement. Each of these takes a page, and touches none of it.
    drop(Vec::from_iter((0..8192).map(|_| Buffer::with_capacity(128 << 10))));
    // The first fills the pools and the verifier's tables.
    fill(&mut pipeline, TIP - 2, 4);
    for (slot, fragments) in [(TIP, 4), (TIP + 2, 1)] {
        let (bytes, rows) = fill(&mut pipeline, slot, fragments);
        assert!((MAX_SETS_PER_SLOT..=MOST_ROWS_PER_SLOT).contains(&rows), "{rows} rows");
        assert!(bytes <= rows * ROW_BYTES, "{bytes} bytes in {rows} rows");
    }
}
