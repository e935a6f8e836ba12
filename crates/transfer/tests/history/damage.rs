//! Listing a log that can't all be read.

use std::collections::BTreeSet;
use std::sync::Arc;

use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Schedule, Shape};
use keelway_intake::{Load, Origin, Packet};
use keelway_ledger::{Ledger, LedgerSettings, Pipeline, PipelineSettings};
use keelway_log::{LogReader, Options, SimDisk};
use keelway_signature::Verifier;
use keelway_stream::archive::Archive;
use keelway_transfer::history::Listing;
use keelway_types::{MemoryLimits, Now, Window};

const SLOTS: std::ops::Range<u64> = 1..60;

/// A log with a block in each slot, over many segments.
fn filled_disk() -> SimDisk {
    let (disk, leader, mut now) = (SimDisk::new(1), Keypair::from_seed([1; 32]), Now::default());
    let (memory, window) = (MemoryLimits::default(), Window::EVERYTHING);
    let log = Options { segment_bytes: 64 << 10, ..Options::new(7, 1 << 30) };
    let settings = LedgerSettings { log, memory, mark: 1 };
    let ledger = Ledger::open(Arc::new(disk.clone()), settings, window, now).unwrap();
    let schedule = Arc::new(Schedule::from_leaders(SLOTS.map(|slot| (slot, leader.public()))));
    let verifier = Verifier::new(0);
    let owners =
        PipelineSettings { chain_version: 7, schedule, window, memory, verifier, relay: None };
    let mut pipeline = Pipeline::new(owners, ledger);
    for slot in SLOTS {
        let plan = BlockPlan { chain_version: 7, slot, parent_offset: 1, parent_id: [0; 32] };
        for set in BlockEncoder::new(plan).finish(&leader, Shape { k: 8, m: 8 }, &[1; 7000]) {
            let packet = |bytes| Packet { bytes, origin: Origin::Repair, received_unix: now.unix };
            let packets = Vec::from_iter(set.fragments.iter().map(Vec::as_slice).map(packet));
            pipeline.ingest(&packets, now, Load::Normal);
        }
        while pipeline.run_next_timer(&mut now) {}
        pipeline.books.tick(Window { first: slot, expire_below: slot, ..window }, now);
        pipeline.books.commit(now).unwrap();
    }
    disk
}

fn archive_of(disk: &SimDisk) -> Archive {
    Archive::new(LogReader::open(Arc::new(disk.clone())).unwrap())
}

#[test]
fn damage_costs_a_listing_only_the_slots_that_it_touches() {
    let disk = filled_disk();
    let hurt = archive_of(&disk).sets(12).unwrap()[0].position;
    let file = format!("{:010}.segment", hurt.segment());
    (hurt.offset()..128 << 10).step_by(16).for_each(|at| disk.rot_at(&file, at.into()));
    let (archive, mut next) = (archive_of(&disk), 0);
    let (mut listed, mut damaged) = (BTreeSet::new(), BTreeSet::new());
    while next < u64::MAX {
        let listing = Listing::of_log(&archive, next..u64::MAX).unwrap();
        listed.extend(listing.blocks.iter().map(|(slot, _)| *slot));
        damaged.extend(listing.damaged);
        next = listing.next;
    }
    let is_readable = |&slot: &u64| archive_of(&disk).sets(slot).is_ok();
    let (readable, unreadable): (BTreeSet<_>, _) = SLOTS.partition(is_readable);
    assert!(unreadable.contains(&12) && readable.contains(&1) && readable.contains(&40));
    assert_eq!((listed, damaged), (readable, unreadable));
}

#[test]
fn a_lack_of_descriptors_is_an_error_and_no_damage() {
    let disk = filled_disk();
    let archive = archive_of(&disk);
    archive.refresh().unwrap();
    disk.refuse_opens(true);
    assert!(Listing::of_log(&archive, SLOTS).is_err_and(|error| error.is_temporary()));
    disk.refuse_opens(false);
    assert_eq!(Listing::of_log(&archive, SLOTS).unwrap().blocks.len(), SLOTS.count());
}
