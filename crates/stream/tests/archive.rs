//! Look-ups by slot, summaries and audits, over a log that the real pipeline wrote.

#[path = "archive/late.rs"]
mod late;
#[path = "subscription/rig.rs"]
mod rig;

use std::sync::Arc;

use keelway_fragment::{BlockEncoder, BlockPlan, EncodedSet, Keypair, Schedule, Shape};
use keelway_intake::{Load, Origin, Packet};
use keelway_ledger::{Checkpoint, LedgerSettings, Pipeline};
use keelway_log::{LogReader, Options, SimDisk};
use keelway_proto::Start;
use keelway_stream::Subscription;
use keelway_stream::archive::{
    Archive, Audit, DropSummary, Ending, Holdings, Remembered, SlotSummary, SummaryWriter,
    audit_segment, recall,
};
use keelway_types::{
    AbandonReason, ConflictKind, DropReason, MemoryLimits, Now, Window, verify_proof,
};
use rig::{CHAIN, leader, open_pipeline};

const SHAPE: Shape = Shape { k: 4, m: 4 };
const ROOMY: u64 = 1 << 30;

fn schedule_of(leader: &Keypair) -> Schedule {
    Schedule::from_leaders((0..1000).chain(70_000..70_100).map(|slot| (slot, leader.public())))
}

fn payload(slot: u64, version: u8) -> Vec<u8> {
    (0..SHAPE.capacity(false) * 4 + 100).map(|at| (at as u64 ^ slot) as u8 ^ version).collect()
}

/// Five sets, at 0, 4, 8, 12 and 16. Its parent is slot 0, which is never sent.
fn block(slot: u64, version: u8) -> Vec<EncodedSet> {
    let plan =
        BlockPlan { chain_version: CHAIN, slot, parent_offset: slot as u16, parent_id: [0; 32] };
    BlockEncoder::new(plan).finish(&leader(), SHAPE, &payload(slot, version)).collect()
}

struct Node {
    disk: SimDisk,
    pipeline: Pipeline,
}

impl Node {
    fn open(disk: SimDisk, limit_bytes: u64, window: Window) -> Self {
        let log = Options { segment_bytes: 64 << 10, ..Options::new(CHAIN, limit_bytes) };
        let memory = MemoryLimits::default();
        let settings = LedgerSettings { log, memory, mark: disk.steps() };
        let pipeline =
            open_pipeline(&disk, settings, schedule_of(&leader()), window, Now::default());
        let mut node = Self { disk, pipeline };
        node.send(&[]);
        node
    }

    fn new(limit_bytes: u64) -> Self {
        Self::open(SimDisk::new(1), limit_bytes, Window::EVERYTHING)
    }

    fn reader(&self) -> LogReader {
        self.pipeline.books.log().reader()
    }

    fn send(&mut self, fragments: &[Vec<u8>]) {
        let mut now = Now::default();
        let packet = |bytes| Packet { bytes, origin: Origin::Repair, received_unix: now.unix };
        let packets: Vec<_> = fragments.iter().map(Vec::as_slice).map(packet).collect();
        self.pipeline.ingest(&packets, now, Load::Normal);
        while self.pipeline.run_next_timer(&mut now) {}
        self.pipeline.books.commit(now).unwrap();
    }

    fn send_sets<'a>(&mut self, sets: impl IntoIterator<Item = &'a EncodedSet>) {
        sets.into_iter().for_each(|set| self.send(&set.fragments));
    }

    fn close_below(&mut self, first: u64) {
        let window = Window { first, expire_below: first, ..Window::EVERYTHING };
        self.pipeline.books.tick(window, Now::default());
        self.send(&[]);
    }

    /// Sends whole blocks, and closes each ten slots later.
    fn send_blocks(&mut self, slots: std::ops::Range<u64>) {
        for slot in slots {
            self.send_sets(&block(slot, 0));
            self.close_below(slot.saturating_sub(10));
        }
    }

    fn summary_writer(&self, data_dir: &std::path::Path, limit_bytes: u64) -> SummaryWriter {
        let folder = Arc::new(keelway_log::RealDisk::open_unlocked(data_dir).unwrap());
        SummaryWriter::start(folder, limit_bytes, self.reader(), |_| Some(leader().public()))
    }

    fn audit(&self, schedule: &Schedule) -> Audit {
        let (reader, mut total) =
            (LogReader::open(Arc::new(self.disk.clone())).unwrap(), Audit::default());
        reader.segments().for_each(|segment| total += audit_segment(&reader, segment, schedule));
        total
    }
}

fn fetch(archive: &Archive, slot: u64, id: &[u8; 32]) -> Option<Vec<u8>> {
    let sets: Vec<_> = archive.chain(slot, *id, u32::MAX).unwrap().map(Result::unwrap).collect();
    let is_whole = sets.first()?.ends_block() && sets.last()?.key().index == 0;
    is_whole.then(|| sets.iter().rev().flat_map(|set| set.payload()).collect())
}

#[test]
fn holdings_follow_a_slot_from_holes_to_its_block() {
    let (mut node, sets) = (Node::new(ROOMY), block(5, 0));
    let archive = Archive::new(node.reader());
    node.send_sets([&sets[4], &sets[1], &sets[0]]);
    archive.refresh().unwrap();
    let with_hole = Holdings {
        ranges: vec![0..8, 16..20],
        end: Some(20),
        last_root: Some(sets[4].root),
        parent_slot: Some(0),
        parent_id: Some([0; 32]),
        bytes: 2 * SHAPE.capacity(false) as u64 + 100,
        ..Holdings::default()
    };
    assert_eq!(archive.holdings(5), Some(with_hole));
    assert_eq!(archive.holdings(6), None);
    assert_eq!(fetch(&archive, 5, &sets[4].root), None);
    let met = archive.sets_in(5, 4..17).unwrap();
    assert_eq!(met.iter().map(|set| set.start()).collect::<Vec<_>>(), [4, 16]);
    assert_eq!(*archive.read_sets(met).next().unwrap().unwrap().root(), sets[1].root);

    node.send_sets(&sets[2..4]);
    assert_eq!(
        archive.held_in(5..6).unwrap().slots[&5].ending,
        Some(Ending::Complete { id: sets[4].root })
    );
    assert_eq!(fetch(&archive, 5, &sets[4].root), Some(payload(5, 0)));
    assert_eq!(fetch(&archive, 5, &sets[3].root), None, "only a last set's root is an id");
    let starts = |indices| -> Vec<_> {
        archive
            .chain(5, sets[3].root, indices)
            .unwrap()
            .map(|set| set.unwrap().key().index)
            .collect()
    };
    assert_eq!([starts(0), starts(4), starts(5)], [vec![12], vec![12], vec![12, 8]]);
}

#[test]
fn two_versions_are_never_spliced_into_a_block() {
    let (mut node, first, second) = (Node::new(ROOMY), block(5, 0), block(5, 1));
    node.send_sets(first[..2].iter().chain(&second[2..]));
    let archive = Archive::new(node.reader());
    assert_eq!(archive.sets(5).unwrap().len(), 5);
    assert_eq!(
        archive.held_in(5..6).unwrap().slots[&5].ending,
        Some(Ending::Abandoned(AbandonReason::Conflict))
    );
    assert_eq!(fetch(&archive, 5, &second[4].root), None);
    assert_eq!(archive.holdings(5).unwrap().proof_kinds, [ConflictKind::Chain]);
}

#[test]
fn old_slots_are_found_live_and_after_a_restart() {
    let mut node = Node::new(ROOMY);
    let live = Archive::new(node.reader());
    live.refresh().unwrap();
    node.send_blocks(1..20);
    node.send_sets(&block(12, 1)[..1]);
    // More slots than stay in memory.
    node.send_blocks(21..300);
    let check = |archive: Archive| {
        for slot in (1..20).chain([150, 288, 299]) {
            assert_eq!(
                fetch(&archive, slot, &block(slot, 0)[4].root),
                Some(payload(slot, 0)),
                "{slot}"
            );
            assert_eq!(archive.proofs(slot).unwrap().len(), usize::from(slot == 12));
        }
        let proof = &archive.proofs(12).unwrap()[0];
        verify_proof(proof.kind, 12, &proof.fragments, &schedule_of(&leader()), CHAIN).unwrap();
        assert!(archive.sets(20).unwrap().is_empty() && archive.sets(u64::MAX).unwrap().is_empty());
    };
    check(live);
    node.disk.power_loss();
    check(Archive::new(Node::open(node.disk, ROOMY, Window::EVERYTHING).reader()));
}

#[test]
fn trimmed_slots_are_absent_and_no_error() {
    let mut node = Node::new(1 << 20);
    let (following, idle) = (Archive::new(node.reader()), Archive::new(node.reader()));
    idle.refresh().unwrap();
    for slot in 1..80 {
        node.send_blocks(slot..slot + 1);
        following.refresh().unwrap();
    }
    assert!(following.holdings(1).unwrap().ranges.is_empty());
    for archive in [following, idle] {
        let found = (1..80).map(|slot| fetch(&archive, slot, &block(slot, 0)[4].root).is_some());
        let found: Vec<_> = found.collect();
        assert!(found.is_sorted() && !found[0] && found[65]);
    }
}

#[test]
fn a_summary_tells_why_and_outlives_the_log() {
    let (data_dir, mut node, sets) =
        (tempfile::tempdir().unwrap(), Node::new(1 << 20), block(5, 0));
    node.send_sets([&sets[0], &sets[2]]);
    node.disk.power_loss();
    let mut node = Node::open(node.disk, 1 << 20, Window::EVERYTHING);
    let writer = node.summary_writer(data_dir.path(), 1 << 20);
    node.send(&sets[1].fragments[5..]);
    node.send_sets([&block(6, 0)[0], &block(6, 1)[0]]);
    node.pipeline.books.note_overload(3, 4, Now::default());
    node.close_below(7);
    let from_log = SlotSummary::from_log(&node.reader(), 5).unwrap().unwrap();
    drop(writer);
    node.send_blocks(10..80);
    assert_eq!(SlotSummary::from_log(&node.reader(), 5).unwrap(), None);

    let Some(Remembered::Summary(summary)) = recall(data_dir.path(), 5).unwrap() else { panic!() };
    assert_eq!(*summary, SlotSummary { leader: Some(leader().public().0), ..from_log });
    assert_eq!(summary.ending.unwrap().0, Ending::Abandoned(AbandonReason::Expired));
    assert_eq!(
        (summary.delivered_end, summary.missing.first(), summary.logged_end),
        (4, Some(&(4..8)), 12)
    );
    assert_eq!(
        summary.drops,
        [DropSummary { set: 4, reason: DropReason::Expired, held: 3, k: Some(4) }]
    );
    assert_eq!(
        (summary.sets, summary.repaired_sets, summary.restarts, summary.overload_packets),
        (2, 2, 1, 7)
    );
    assert!(!summary.has_end_marker && !summary.is_partial);

    let Some(Remembered::Summary(summary)) = recall(data_dir.path(), 6).unwrap() else { panic!() };
    let conflict = &summary.conflicts[0];
    verify_proof(conflict.kind, 6, &conflict.proof, &schedule_of(&leader()), CHAIN).unwrap();
    assert_eq!(recall(data_dir.path(), 7).unwrap(), None);
}

#[test]
fn summaries_go_on_across_restarts_within_their_limit() {
    let (data_dir, mut node) = (tempfile::tempdir().unwrap(), Node::new(ROOMY));
    for round in 0..25 {
        node.send_blocks(round * 7 + 1..round * 7 + 8);
        drop(node.summary_writer(data_dir.path(), 64 << 10));
    }
    let sets = |slot| match recall(data_dir.path(), slot).unwrap() {
        Some(Remembered::Summary(summary)) => summary.sets,
        _ => 0,
    };
    assert_eq!(sets(1), 0);
    assert!((135..165).all(|slot| sets(slot) == 5));
    let files = data_dir.path().join("slots").read_dir().unwrap();
    assert!(files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>() <= 64 << 10);

    let mut node = Node::open(node.disk, ROOMY, Window::around(500));
    let plan = BlockPlan { chain_version: CHAIN, slot: 500, parent_offset: 1, parent_id: [1; 32] };
    node.send_sets(&BlockEncoder::new(plan).finish(&leader(), SHAPE, &[1]).collect::<Vec<_>>());
    node.pipeline.books.tick(Window::around(700), Now::default());
    node.send(&[]);
    drop(node.summary_writer(data_dir.path(), 64 << 10));
    assert_eq!(recall(data_dir.path(), 300).unwrap(), Some(Remembered::Gap(176..500, Vec::new())));
}

#[test]
fn a_damaged_last_summary_is_rebuilt_while_the_log_has_its_slot_and_named_after_that() {
    let (data_dir, mut node) = (tempfile::tempdir().unwrap(), Node::new(1 << 20));
    let damage_and_restart = |node: &Node| {
        let path = data_dir.path().join("slots/0000000000.segment");
        let mut bytes = std::fs::read(&path).unwrap();
        let in_summary = bytes.windows(32).rposition(|it| it == leader().public().0).unwrap();
        bytes[in_summary] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        drop(node.summary_writer(data_dir.path(), 1 << 24));
        recall(data_dir.path(), 1).map_err(|error| error.to_string())
    };
    node.send_blocks(1..2);
    node.close_below(2);
    drop(node.summary_writer(data_dir.path(), 1 << 24));
    let summary = recall(data_dir.path(), 1).unwrap().unwrap();
    assert_eq!(damage_and_restart(&node), Ok(Some(summary)));

    let writer = node.summary_writer(data_dir.path(), 1 << 24);
    // These slots stay open, so no later summary is saved.
    for slot in 2.. {
        node.send_sets(&block(slot, 0));
        if node.reader().segments().start > 0 {
            break;
        }
    }
    drop(writer);
    assert!(damage_and_restart(&node).unwrap_err().contains("0000000000.segment"));
}

#[test]
fn an_audit_goes_down_to_the_signatures() {
    let mut node = Node::new(ROOMY);
    node.send_blocks(1..9);
    node.send_sets(&block(8, 1)[..1]);
    let sound = node.audit(&schedule_of(&leader()));
    assert_eq!((sound.sets, sound.proofs, sound.unscheduled, sound.faults.len()), (40, 1, 0, 0));
    assert_eq!(node.audit(&Schedule::from_leaders([])).unscheduled, 41);
    let corrected = node.audit(&schedule_of(&Keypair::from_seed([2; 32])));
    assert_eq!((corrected.sets, corrected.by_other_keys, corrected.faults.len()), (0, 41, 0));

    let spoiled = Archive::new(node.reader()).sets(2).unwrap()[1].position;
    let file = format!("{:010}.segment", spoiled.segment());
    node.disk.rot_at(&file, u64::from(spoiled.offset()) + 1000);
    let damaged = node.audit(&schedule_of(&leader()));
    assert_eq!((damaged.sets, damaged.faults.len()), (39, 1));
    assert!(
        damaged.faults[0].contains(&file)
            && damaged.faults[0].ends_with(&spoiled.offset().to_string())
    );
}

#[test]
fn a_proof_that_came_after_its_block_is_listed_for_as_long_as_the_log_has_the_slot() {
    let mut node = Node::new(ROOMY);
    node.send_sets(&block(5, 0));
    node.send(&block(5, 1)[0].fragments[..1]);
    node.send_blocks(6..30);
    let archive = Archive::new(node.reader());
    assert!(!archive.sets(5).unwrap().is_empty());
    assert_eq!(archive.held_in(5..6).unwrap().slots[&5].proof_kinds, [ConflictKind::Equivocation]);
}

#[test]
fn a_damaged_checkpoint_costs_no_block_and_no_cursor() {
    for limit_bytes in [ROOMY, 1 << 20] {
        let mut node = Node::new(limit_bytes);
        node.send_blocks(1..60);
        let (disk, kept) = (node.disk.clone(), node.reader().segments());
        let open = || LogReader::open(Arc::new(disk.clone())).unwrap();
        let read = |start| rig::drain(&mut Subscription::open(open(), &start).unwrap()).unwrap();
        let blocks = || {
            let archive = Archive::new(open());
            Vec::from_iter((1..60).map(|slot| fetch(&archive, slot, &block(slot, 0)[4].root)))
        };
        let (events, whole, intact) = (read(Start::Oldest), blocks(), disk.snapshot());
        let (had, owed) = events.split_at(events.len() / 2);
        let from_slot = read(Start::Slot(55));
        for segment in kept.start..kept.end - 1 {
            disk.rollback(&intact);
            let stored = Checkpoint::read(&open(), segment).unwrap();
            disk.rot_at(&format!("{segment:010}.segment"), 60);
            assert!(open().checkpoint(segment).is_err());
            assert!(blocks() == whole, "segment {segment}");
            assert!(read(Start::Cursor(had.last().unwrap().cursor.clone())) == owed);
            assert!(read(Start::Slot(55)) == from_slot);
            assert_eq!(read(Start::Oldest).last().unwrap().seq, events.last().unwrap().seq);
            if segment > kept.start || segment == 0 {
                let facts = |Checkpoint { marks, sequencer: it, .. }| {
                    (marks, it.next_seq, it.open, it.ended, it.closed, it.gaps_reported_below)
                };
                assert_eq!(facts(Checkpoint::read(&open(), segment).unwrap()), facts(stored));
            }
        }
    }
}

fn cut(disk: &SimDisk, segment: u64, len: u64) {
    use keelway_log::Disk;
    disk.open(&format!("{segment:010}.segment")).unwrap().truncate(len).unwrap();
}

#[test]
fn two_damaged_neighbours_cost_no_later_block_and_no_later_cursor() {
    let mut node = Node::new(ROOMY);
    node.send_blocks(1..80);
    let (disk, kept) = (node.disk.clone(), node.reader().segments());
    let open = || LogReader::open(Arc::new(disk.clone())).unwrap();
    let read = |start| rig::drain(&mut Subscription::open(open(), &start).unwrap()).unwrap();
    let (events, intact) = (read(Start::Slot(55)), disk.snapshot());
    let (had, owed) = events.split_at(events.len() / 2);
    let first_needed = Archive::new(open()).sets(55).unwrap()[0].position.segment();
    for segment in kept.start..first_needed - 1 {
        disk.rollback(&intact);
        cut(&disk, segment, 4 << 10);
        disk.rot_at(&format!("{:010}.segment", segment + 1), 60);
        assert!(Checkpoint::read(&open(), segment + 1).is_err());
        let archive = Archive::new(open());
        assert_eq!(fetch(&archive, 55, &block(55, 0)[4].root), Some(payload(55, 0)));
        assert!(SlotSummary::from_log(&open(), 55).unwrap().is_some());
        assert!(read(Start::Cursor(had.last().unwrap().cursor.clone())) == owed);
        assert_eq!(read(Start::Slot(55)).len(), events.len());
    }
}

#[test]
fn an_archive_that_has_fallen_behind_goes_on_after_damage() {
    let mut node = Node::new(ROOMY);
    let idle = Archive::new(node.reader());
    idle.refresh().unwrap();
    node.send_blocks(1..60);
    cut(&node.disk, 2, 4 << 10);
    assert_eq!(fetch(&idle, 40, &block(40, 0)[4].root), Some(payload(40, 0)));
}
