//! Logs that are too long or too hostile to sign, written as bare records.

use std::sync::Arc;

use keelway_log::{Disk, Log, Options, SimDisk};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

struct BareLog {
    disk: SimDisk,
    log: Log,
    catalog: Catalog,
    records: Vec<(u64, Position)>,
}

impl BareLog {
    fn new() -> Self {
        let disk = SimDisk::new(1);
        let log = Log::open(Arc::new(disk.clone()), Options::new(7, 1 << 30)).unwrap();
        Self { disk, log, catalog: Catalog::default(), records: Vec::new() }
    }

    fn add_segment(&mut self, slots: impl IntoIterator<Item = u64>) {
        self.catalog.forget_before(self.log.reader().segments().start);
        let catalog = self.catalog.before(self.log.next_segment());
        let stored = borsh::to_vec(&Checkpoint { catalog, ..Checkpoint::default() }).unwrap();
        assert!(stored.len() < 6_000, "a checkpoint of {} bytes", stored.len());
        self.log.start_segment(stored.into());
        for slot in slots {
            let record = Record::Parked { slot };
            let position = self.log.append(&record.encode(), Default::default());
            self.catalog.note(&record, position);
            self.records.push((slot, position));
        }
        self.log.commit().unwrap();
    }

    fn open(&self) -> LogReader {
        LogReader::open(Arc::new(self.disk.clone())).unwrap()
    }
}

/// Where the wanted records are, and the segments that can't be read.
fn find(reader: &LogReader, catalog: &Catalog, slots: Range<u64>) -> (Vec<Position>, Vec<u64>) {
    positions_in(catalog.search(reader, Key::Slot, &SlotSet::from_runs([slots]), Order::Log))
}

fn positions_in(mut search: Search<'_>) -> (Vec<Position>, Vec<u64>) {
    let (mut positions, mut damaged) = (Vec::new(), Vec::new());
    while let Some(found) = search.next_segment().unwrap() {
        match found.records {
            Ok(records) => positions.extend(records.iter().map(|it| it.position)),
            Err(_) => damaged.push(found.segment),
        }
    }
    (positions, damaged)
}

#[test]
fn every_record_is_found_or_said_to_be_hidden_through_trims_damage_and_scattered_slots() {
    for seed in 0..8 {
        let (mut rng, mut bare) = (ChaCha8Rng::seed_from_u64(seed), BareLog::new());
        for segment in 0..rng.random_range(70..200) {
            let count = [0, 0, 1, 30][rng.random_range(0..4)];
            let scattered = Vec::from_iter((0..count).map(|_| rng.random_range(0..2_000)));
            let current = segment * 10..segment * 10 + rng.random_range(0..12);
            bare.add_segment(current.chain(scattered));
            if segment == 50 && seed % 2 == 1 {
                bare.log.trim_through(rng.random_range(0..40)).unwrap();
            }
        }
        // Without the segment before it, a checkpoint can't be made again.
        let cut = [None, Some(63), Some(55), Some(60)][seed as usize / 2];
        if let Some(cut) = cut {
            bare.disk.open(&format!("{cut:010}.segment")).unwrap().truncate(0).unwrap();
            bare.disk.rot_at(&format!("{:010}.segment", cut + 1), 60);
        }
        let reader = bare.open();
        let (catalog, cache) = (Catalog::read(&reader).unwrap(), SearchCache::default());
        for first in (0..2_000).step_by(7) {
            let slots = first..first + rng.random_range(1..8);
            let (found, damaged) = find(&reader, &catalog, slots.clone());
            let search = catalog.search(
                &reader,
                Key::Slot,
                &SlotSet::from_runs([slots.clone()]),
                Order::Log,
            );
            assert_eq!(positions_in(search.with_cache(&cache)), (found.clone(), damaged.clone()));
            assert!(damaged.iter().all(|&segment| Some(segment) == cut), "{damaged:?}");
            let logged = bare.records.iter().filter(|(slot, _)| slots.contains(slot));
            let readable = logged.map(|&(_, at)| at).filter(|at| {
                reader.segments().contains(&at.segment()) && !damaged.contains(&at.segment())
            });
            assert_eq!(found, Vec::from_iter(readable), "seed {seed}, slots {slots:?}");
        }
    }
}

#[test]
fn a_search_reads_one_checkpoint_for_each_level_and_nothing_for_a_slot_that_is_not_there() {
    let mut bare = BareLog::new();
    (0..2_000).for_each(|segment| bare.add_segment(segment * 10..segment * 10 + 10));
    let reader = bare.open();
    for (slot, records, most_reads) in [(7_005, 1, 3 + 2), (30_000, 0, 0)] {
        let before = bare.disk.reads();
        assert_eq!(find(&reader, &bare.catalog, slot..slot + 1).0.len(), records);
        assert!(bare.disk.reads() - before <= most_reads, "{}", bare.disk.reads() - before);
    }
}

#[test]
fn a_cached_search_finds_the_records_that_came_since_and_tells_far_slots_apart() {
    const FAR: u64 = 5 + (1 << 32);
    let (mut bare, cache) = (BareLog::new(), SearchCache::default());
    for _ in 0..3 {
        bare.add_segment([4, 5, FAR, 6]);
        for _ in 0..2 {
            let record = Record::Parked { slot: 5 };
            let position = bare.log.append(&record.encode(), Default::default());
            bare.log.commit().unwrap();
            bare.records.push((5, position));
            let reader = bare.log.reader();
            for slots in [5..6, FAR..FAR + 1, 6..u64::MAX] {
                let logged = bare.records.iter().filter(|(slot, _)| slots.contains(slot));
                let wanted = SlotSet::from_runs([slots.clone()]);
                let search = bare.catalog.search(&reader, Key::Slot, &wanted, Order::Log);
                assert_eq!(
                    positions_in(search.with_cache(&cache)).0,
                    Vec::from_iter(logged.map(|it| it.1))
                );
            }
        }
    }
}
