//! A log that has more far links and late conflicts than a checkpoint lists still serves them all.

use std::collections::BTreeSet;
use std::sync::Arc;

use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Schedule, Shape};
use keelway_intake::{Load, Origin, Packet};
use keelway_ledger::{Checkpoint, Ledger, LedgerSettings, Pipeline, PipelineSettings};
use keelway_log::{Options, SimDisk};
use keelway_peers::Answer;
use keelway_repair::View;
use keelway_repair::local::LocalLog;
use keelway_repair::serve::Store;
use keelway_sequencer::Arrival;
use keelway_sequencer::{FarLink, SlotStatus};
use keelway_signature::Verifier;
use keelway_stream::archive::{Archive, SlotSummary};
use keelway_types::{CheckedProof, ConflictKind, MemoryLimits, Now, Window};

const CHAIN: u16 = 7;
const SLOTS: std::ops::Range<u64> = 100..5_100;
const PARENT_OFFSET: u16 = 50;

struct Rig {
    leader: Keypair,
    schedule: Arc<Schedule>,
    pipeline: Pipeline,
}

impl Rig {
    fn new() -> Self {
        let (leader, memory) = (Keypair::from_seed([1; 32]), MemoryLimits::default());
        let schedule = Arc::new(Schedule::from_leaders(SLOTS.map(|it| (it, leader.public()))));
        let log = Options { segment_bytes: 256 << 10, ..Options::new(CHAIN, 1 << 30) };
        let (settings, window) = (LedgerSettings { log, memory, mark: 1 }, Window::EVERYTHING);
        let ledger = Ledger::open(Arc::new(SimDisk::new(1)), settings, window, Now::default());
        let owner = PipelineSettings {
            chain_version: CHAIN,
            schedule: schedule.clone(),
            window,
            memory,
            verifier: Verifier::new(0),
            relay: None,
        };
        Self { leader, schedule, pipeline: Pipeline::new(owner, ledger.unwrap()) }
    }

    /// A whole block, which names a parent far below it.
    fn fragment(&self, slot: u64, version: u8) -> Vec<u8> {
        let (parent_offset, parent_id) = (PARENT_OFFSET, [7; 32]);
        let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset, parent_id };
        let set =
            BlockEncoder::new(plan).finish(&self.leader, Shape { k: 1, m: 1 }, &[version]).next();
        set.unwrap().fragments.remove(0)
    }

    fn commit(&mut self, follower: &LocalLog) {
        let mut now = Now::default();
        while self.pipeline.run_next_timer(&mut now) {}
        while self.pipeline.books.has_pending() {
            self.pipeline.books.commit(now).unwrap();
        }
        follower.refresh();
    }

    /// Logs a block in each slot and closes it.
    fn fill(&mut self, follower: &LocalLog) {
        for first in SLOTS.step_by(50) {
            let fragments = Vec::from_iter((first..first + 50).map(|it| self.fragment(it, 0)));
            let (now, origin) = (Now::default(), Origin::Repair);
            let packet = |bytes| Packet { bytes, origin, received_unix: now.unix };
            let packets = Vec::from_iter(fragments.iter().map(Vec::as_slice).map(packet));
            self.pipeline.ingest(&packets, now, Load::Normal);
            self.commit(follower);
            let window = Window { first, expire_below: first + 50, ..Window::EVERYTHING };
            self.pipeline.books.tick(window, now);
            self.commit(follower);
        }
    }

    fn archive(&self) -> Archive {
        Archive::new(self.pipeline.books.log().reader())
    }

    fn newest_checkpoint_bytes(&self) -> usize {
        let reader = self.pipeline.books.log().reader();
        reader.checkpoint(reader.segments().end - 1).unwrap().len()
    }
}

#[test]
fn every_far_link_of_the_log_is_listed_a_page_at_a_time() {
    let mut rig = Rig::new();
    let warm = LocalLog::new(rig.archive());
    rig.fill(&warm);
    assert!(rig.newest_checkpoint_bytes() < 200_000);
    for log in [warm, LocalLog::new(rig.archive())] {
        for first_slot in (50..5_100).step_by(333) {
            let Answer::FarLinks(links) = log.far_links(first_slot) else { panic!() };
            let parents = (first_slot..SLOTS.end - 50).take(FarLink::MOST);
            assert!(links.iter().map(|link| link.parent.0).eq(parents), "from {first_slot}");
        }
    }
}

#[test]
fn every_late_proof_of_the_log_is_served_and_offered() {
    let mut rig = Rig::new();
    let warm = LocalLog::new(rig.archive());
    rig.fill(&warm);
    let kind = ConflictKind::Equivocation;
    for slot in SLOTS {
        let fragments = [0, 1].map(|version| rig.fragment(slot, version));
        let proof = CheckedProof::check(kind, slot, &fragments, &rig.schedule, CHAIN).unwrap();
        rig.pipeline.books.take(Arrival::Proof(proof), Now::default());
        if slot % 50 == 49 {
            rig.commit(&warm);
        }
    }
    let reader = rig.pipeline.books.log().reader();
    let newest = Checkpoint::read(&reader, reader.segments().end - 1).unwrap().sequencer;
    assert!(!newest.late.unwrap().has_conflict(SLOTS.start));
    assert_eq!(SlotSummary::from_log(&reader, SLOTS.start).unwrap().unwrap().conflicts.len(), 1);

    for log in [warm, LocalLog::new(rig.archive())] {
        for slot in SLOTS.step_by(499) {
            let listed = log.blocks(std::slice::from_ref(&(slot..slot + 1)));
            assert!(matches!(listed, Answer::Blocks { held, .. } if held[0].1.is_conflicted()));
            assert!(log.proofs(slot).unwrap().iter().any(|proof| proof.kind == kind as u8));
        }
        log.refresh();
        let offered = BTreeSet::from_iter((0..10_000).filter_map(|draw| log.late_proof(draw)));
        assert!(offered.contains(&(SLOTS.start, kind)));
    }
}

/// Peers may have stopped polling the slot before the proof was durable, or even before it was found.
#[test]
fn a_proof_from_before_its_slot_closed_is_still_offered() {
    let mut rig = Rig::new();
    let (log, slot) = (LocalLog::new(rig.archive()), SLOTS.start);
    let (now, origin) = (Now::default(), Origin::Repair);
    for version in [0, 1] {
        let bytes = &rig.fragment(slot, version);
        rig.pipeline.ingest(
            &[Packet { bytes, origin, received_unix: now.unix }],
            now,
            Load::Normal,
        );
        rig.commit(&log);
    }
    let first = slot + 50;
    let window = Window { first, expire_below: first, held_below: first, ..Window::EVERYTHING };
    rig.pipeline.books.tick(window, now);
    rig.commit(&log);
    let sequencer = rig.pipeline.books.sequencer();
    assert_eq!(sequencer.status(slot), SlotStatus::Closed);
    log.complete(&mut View::of(sequencer, window, &rig.schedule, 1 << 30));
    assert_eq!(log.late_proof(0), Some((slot, ConflictKind::Equivocation)));
}
