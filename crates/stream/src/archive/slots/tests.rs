//! Logs that are too long or too hostile to sign, written as bare records.

use keelway_fragment::SetKey;
use keelway_log::{Log, Options, SimDisk};
use keelway_types::{Claim, LoggedSet, MAX_SETS_PER_SLOT, Record};

use crate::archive::row::Rows;
use crate::archive::*;

fn set(slot: u64, index: u32) -> Record {
    let claim = Claim {
        key: SetKey { slot, index },
        root: [index as u8; 32],
        chained_root: [0; 32],
        signature: (&[0; 64]).into(),
        least_k: 1,
        coding: None,
        parent_offset: Some(1),
        ends_block: false,
    };
    Record::Set(LoggedSet { claim, bytes: 1, repaired: 0, received_unix_us: 0, edges: None })
}

struct BareLog {
    disk: SimDisk,
    log: Log,
    state: Checkpoint,
}

impl BareLog {
    fn new() -> Self {
        let (disk, options) = (SimDisk::new(1), Options::new(7, 1 << 30));
        let log = Log::open(Arc::new(disk.clone()), options).unwrap();
        Self { disk, log, state: Checkpoint::default() }
    }

    /// Writes one segment, in which each of these slots begins and closes.
    fn add_segment(&mut self, slots: impl IntoIterator<Item = u64>) {
        self.log.start_segment(borsh::to_vec(&self.state).unwrap().into());
        for slot in slots {
            for record in [set(slot, slot as u32 % 100), Record::Closed { slot }] {
                self.log.append(&record.encode(), Default::default());
            }
            self.state.sequencer.closed.insert(slot);
        }
        self.log.commit().unwrap();
    }
}

/// The slots that are held, and how many calls it took to learn them.
fn held(archive: &Archive, mut slots: Range<u64>) -> (Vec<u64>, usize) {
    let (mut found, mut calls) = (Vec::new(), 0);
    while !slots.is_empty() {
        let held = archive.held_in(slots.clone()).unwrap();
        for (slot, holdings) in held.slots {
            let index = slot as u32 % 100;
            assert!(holdings.ranges.iter().eq([&(index..index + 1)]), "slot {slot}");
            found.push(slot);
        }
        (slots.start, calls) = (held.next, calls + 1);
    }
    (found, calls)
}

#[test]
fn every_held_slot_is_listed_whatever_the_order_of_logging_and_the_holes_forgotten() {
    const FAR: u64 = 50_000_000;
    let mut bare = BareLog::new();
    let late = 1000..1100;
    let early = (0..2000).filter(|slot| !late.contains(slot));
    // So many holes that checkpoints forget some.
    let logged: Vec<u64> =
        early.chain(late.clone()).chain((FAR..FAR + 10_000).step_by(2)).collect();
    logged.chunks(50).for_each(|slots| bare.add_segment(slots.iter().copied()));
    // Version 0.2.0 forgot the oldest, however wide.
    bare.state.sequencer.closed.insert_run(2000..FAR);
    bare.add_segment([]);

    let (archive, mut expected) = (Archive::new(bare.log.reader()), logged);
    expected.sort_unstable();
    let (found, calls) = held(&archive, 0..u64::MAX);
    assert!(found == expected && calls < 150, "{} slots in {calls} calls", found.len());
    assert_eq!(held(&archive, 990..1010).0, Vec::from_iter(990..1010));
    let among = archive.held_among(&[5..6, 1099..1101, 3000..3001, FAR + 9998..u64::MAX]).unwrap();
    assert!(among.slots.into_keys().eq([5, 1099, 1100, FAR + 9998]) && among.next == u64::MAX);

    bare.log.trim_through(1).unwrap();
    assert_eq!(archive.oldest_slot().unwrap(), Some(100));
    assert_eq!(held(&archive, 0..110).0, Vec::from_iter(100..110));
}

#[test]
fn a_look_up_reads_little_of_a_long_log() {
    let mut bare = BareLog::new();
    (0..2000).for_each(|segment| bare.add_segment(segment * 10..segment * 10 + 10));
    let archive = Archive::new(bare.log.reader());
    let before = bare.disk.read_bytes();
    assert_eq!(held(&archive, 7005..7015).0.len(), 10);
    let read = bare.disk.read_bytes() - before;
    // Two binary searches at most, and a checkpoint is read with the 36 KiB after it.
    assert!(read < 2 * 12 * (40 << 10), "{read} of {}", bare.disk.used_bytes());
}

#[test]
fn a_hostile_window_stays_within_the_limit_and_costs_honest_slots_nothing() {
    for hostile_one_in in [3, 1] {
        let mut slots = Slots::new(Position::default(), 0, Default::default());
        let is_hostile = |slot: u64| slot.is_multiple_of(hostile_one_in) && slot != 100;
        for slot in 0..167 {
            let sets = if is_hostile(slot) { MAX_SETS_PER_SLOT as u32 } else { 1300 };
            for number in 0..sets {
                slots.note(Position::default(), &set(slot, number * 4));
                assert!(slots.bytes() < ARCHIVE_BYTES - (4 << 20));
            }
        }
        for slot in 0..167 {
            let index = slots.get(slot).unwrap().latest().unwrap();
            let is_listed = index.sets_in(&(0..1)).is_some();
            assert!(is_listed || (is_hostile(slot) && hostile_one_in == 1), "slot {slot}");
            assert_eq!(
                index.ranges().len(),
                if is_hostile(slot) { MAX_SETS_PER_SLOT } else { 1300 }
            );
        }
    }
}

#[test]
fn sets_whose_list_was_let_go_are_found_on_the_disk() {
    let mut bare = BareLog::new();
    bare.add_segment([]);
    let archive = Archive::new(bare.log.reader());
    archive.refresh().unwrap();
    archive.with_slots(|slots| slots.unclosed = Rows::new(0));
    let positions =
        [70, 63, 64].map(|index| bare.log.append(&set(5, index).encode(), Default::default()));
    bare.log.commit().unwrap();
    let found = archive.sets_in(5, 64..100).unwrap();
    assert!(found.iter().map(|set| set.position).eq([positions[2], positions[0]]));
    assert_eq!(archive.holdings(5).unwrap().ranges, [63..65, 70..71]);
}

/// Bug 9929.
#[test]
fn the_rows_of_a_window_of_32_seats_leave_room_for_their_lists() {
    let mut rows = Rows::new(super::MOST_UNCLOSED_BYTES);
    for slot in 0..42_497 {
        rows.note(slot, Position::start_of(slot), &set(slot, 0));
    }
    assert!(rows.by_slot().values().all(|row| row.versions[0].listed_sets() == Some(1)));
}
