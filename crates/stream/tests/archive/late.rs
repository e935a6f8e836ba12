//! Blocks that come after their slot has ended.

use std::ops::Range;

use keelway_fragment::{Root, SignedSet};
use keelway_ledger::{Ledger, decode_record};
use keelway_log::{Position, RealDisk};
use keelway_sequencer::Arrival;
use keelway_types::{Event, HostSlots, MAX_LOG_BYTES_PER_SLOT, MAX_SETS_PER_SLOT, Record};

use super::*;

fn child(slot: u64, parent: u64, parent_id: Root, version: u8) -> Vec<EncodedSet> {
    let parent_offset = (slot - parent) as u16;
    let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset, parent_id };
    BlockEncoder::new(plan).finish(&leader(), SHAPE, &payload(slot, version)).collect()
}

/// One block for each slot, each on the one before.
fn chain(slots: Range<u64>) -> Vec<Vec<EncodedSet>> {
    let mut id = [0; 32];
    let mut next = |slot: u64| {
        let sets = child(slot, slot.saturating_sub(1), id, 0);
        id = sets[4].root;
        sets
    };
    slots.map(&mut next).collect()
}

/// The sets as a peer's log has them.
fn whole(slot: u64, sets: &[EncodedSet]) -> Vec<SignedSet> {
    let mut peer = Node::new(ROOMY);
    sets.chunks(256).for_each(|sets| peer.send(&fragments(sets)));
    let archive = Archive::new(peer.reader());
    let sets = archive.read_sets(archive.sets(slot).unwrap());
    sets.map(|set| SignedSet::check(set.unwrap(), &leader().public()).unwrap()).collect()
}

fn fragments(sets: &[EncodedSet]) -> Vec<Vec<u8>> {
    sets.iter().flat_map(|set| set.fragments.clone()).collect()
}

/// Commits each set by itself, and returns whether all were taken.
fn log_late(ledger: &mut Ledger, sets: &[SignedSet]) -> bool {
    let mut check = Archive::new(ledger.log().reader()).check_late(sets[0].key().slot).unwrap();
    sets.iter().all(|set| {
        let is_taken = ledger.take(check.next(set.clone()).unwrap(), Now::default());
        ledger.commit(Now::default()).is_ok() && is_taken
    })
}

fn events(reader: &LogReader) -> Vec<Event> {
    let (mut next, mut events) = (Position::start_of(reader.segments().start), Vec::new());
    loop {
        let page = reader.entries(next, usize::MAX).unwrap();
        if page.entries.is_empty() {
            return events;
        }
        events.extend(page.entries.iter().filter_map(
            |entry| match decode_record(entry).unwrap() {
                Record::Event { event, .. } => Some(event),
                _ => None,
            },
        ));
        next = page.next;
    }
}

fn late_slots(reader: &LogReader) -> Vec<u64> {
    let late = events(reader).into_iter().filter(|event| matches!(event, Event::Late { .. }));
    late.filter_map(|event| event.slot()).collect()
}

fn lacking(ledger: &Ledger, below: u64) -> Vec<u64> {
    let lacking = ledger.sequencer().lacking(Window::around(900));
    lacking.ranges(0).flatten().take_while(|&slot| slot < below).collect()
}

impl Node {
    fn end_below(&mut self, slot: u64) {
        let window = Window { expire_below: slot, gap_below: slot, ..Window::EVERYTHING };
        self.pipeline.books.tick(window, Now::default());
        self.send(&[]);
    }

    fn log_late(&mut self, slot: u64, sets: &[EncodedSet]) -> bool {
        log_late(&mut self.pipeline.books, &whole(slot, sets))
    }

    fn restart(self, limit_bytes: u64) -> Self {
        self.disk.power_loss();
        drop(self.pipeline);
        Self::open(self.disk, limit_bytes, Window::EVERYTHING)
    }

    /// Slots 0 and 3 are complete, slot 1 has expired with one set and a part, and slot 2 is a gap.
    fn with_endings(limit_bytes: u64, blocks: &[Vec<EncodedSet>]) -> Self {
        let mut node = Self::new(limit_bytes);
        node.send_sets(blocks[0].iter().chain(&blocks[3]).chain([&blocks[1][0]]));
        node.send(&blocks[1][3].fragments[..1]);
        node.pipeline.shut_down(Now::default());
        node.send(&[]);
        let mut node = node.restart(limit_bytes);
        node.end_below(4);
        assert_eq!(lacking(&node.pipeline.books, 4), [1, 2]);
        node
    }
}

#[test]
fn a_conflict_that_is_found_after_its_slot_has_closed_is_found_like_any_other() {
    let (data_dir, mut node) = (tempfile::tempdir().unwrap(), Node::new(ROOMY));
    let warm = Archive::new(node.reader());
    node.send_blocks(1..20);
    drop(node.summary_writer(data_dir.path(), 1 << 20));
    assert!(warm.proofs(5).unwrap().is_empty());
    let rival = whole(5, &block(5, 1)).remove(0);
    let Arrival::Proof(proof) = warm.check_late(5).unwrap().next(rival).unwrap() else { panic!() };
    node.pipeline.books.take(Arrival::Proof(proof.clone()), Now::default());
    node.send_blocks(20..30);
    drop(node.summary_writer(data_dir.path(), 1 << 20));

    let check = |archive: &Archive| {
        assert_eq!(archive.held_in(5..6).unwrap().slots[&5].proof_kinds, [proof.kind()]);
        let served = archive.proofs(5).unwrap().pop().unwrap();
        verify_proof(served.kind, 5, &served.fragments, &schedule_of(&leader()), CHAIN).unwrap();
        let summary = SlotSummary::from_log(archive.reader(), 5).unwrap().unwrap();
        assert!(matches!(summary.ending, Some((Ending::Complete { .. }, _))));
        assert_eq!(summary.conflicts[0].proof, served.fragments);
        let summary = SlotSummary { leader: Some(leader().public().0), ..summary };
        assert_eq!(recall(data_dir.path(), 5).unwrap(), Some(Remembered::Summary(summary.into())));
    };
    check(&warm);
    check(&Archive::new(node.restart(ROOMY).reader()));
}

#[test]
fn a_late_block_is_announced_once_and_found_like_any_other() {
    let (blocks, data_dir) = (chain(0..4), tempfile::tempdir().unwrap());
    let mut node = Node::with_endings(ROOMY, &blocks);
    let (warm, summaries) =
        (Archive::new(node.reader()), node.summary_writer(data_dir.path(), 1 << 20));
    assert_eq!(warm.sets(1).unwrap().len(), 1);
    let before = node.reader().end();
    node.log_late(0, &blocks[0]);
    assert_eq!(node.reader().end(), before, "it has its block");
    for slot in [2, 1] {
        let (sets, parent) = (&blocks[slot as usize], &blocks[slot as usize - 1]);
        assert!(node.log_late(slot, sets) && !node.log_late(slot, sets));
        let (id, parent_id) = (sets[4].root, parent[4].root);
        let late = Event::Late { slot, id, parent_slot: slot - 1, parent_id, alpenglow: None };
        assert_eq!(events(&node.reader()).pop(), Some(late));
    }
    warm.refresh().unwrap();
    assert_eq!(warm.holdings(1).unwrap().ranges, vec![0..20]);
    node.send_blocks(10..30);
    drop(summaries);

    for slot in [1, 2] {
        let id = blocks[slot as usize][4].root;
        for archive in [&warm, &Archive::new(node.reader())] {
            let held = &archive.held_in(0..4).unwrap().slots[&slot];
            assert_eq!(held.ending, Some(Ending::Complete { id }));
            assert_eq!(held.ranges, vec![0..20]);
            assert_eq!(fetch(archive, slot, &id), Some(payload(slot, 0)));
        }
        let summary = SlotSummary::from_log(&node.reader(), slot).unwrap().unwrap();
        assert!(summary.is_late() && summary.sets == 5 && summary.missing.is_empty());
        let summary = SlotSummary { leader: Some(leader().public().0), ..summary };
        assert_eq!(
            recall(data_dir.path(), slot).unwrap(),
            Some(Remembered::Summary(summary.into()))
        );
    }
    assert_eq!(node.audit(&schedule_of(&leader())).faults, [""; 0]);
    let node = node.restart(ROOMY);
    assert_eq!(
        (lacking(&node.pipeline.books, 4), late_slots(&node.reader())),
        (vec![], vec![2, 1])
    );
}

#[test]
fn a_crash_at_any_step_of_a_late_block_costs_only_another_try() {
    let blocks = chain(0..4);
    for slot in [1, 2] {
        let (sets, id) = (whole(slot, &blocks[slot as usize]), blocks[slot as usize][4].root);
        for steps in 0.. {
            let mut node = Node::with_endings(ROOMY, &blocks);
            node.disk.crash_after(steps);
            let is_done = log_late(&mut node.pipeline.books, &sets);
            let mut node = node.restart(ROOMY);
            let archive = Archive::new(node.reader());
            let is_logged = !lacking(&node.pipeline.books, 4).contains(&slot);
            assert!(is_logged || !is_done);
            assert_eq!(fetch(&archive, slot, &id).is_some(), is_logged);
            assert_eq!(log_late(&mut node.pipeline.books, &sets), !is_logged);
            assert_eq!(late_slots(&node.reader()), [slot]);
            for archive in [archive, Archive::new(node.reader())] {
                assert_eq!(archive.sets(slot).unwrap().len(), 5);
                assert_eq!(fetch(&archive, slot, &id), Some(payload(slot, 0)));
            }
            if is_done {
                assert!(steps >= 5);
                break;
            }
        }
    }
}

#[test]
fn sets_that_skip_one_or_mix_versions_make_no_late_block() {
    let blocks = chain(0..4);
    let mut node = Node::with_endings(ROOMY, &blocks);
    let (sets, other) = (whole(2, &blocks[2]), whole(2, &child(2, 1, [7; 32], 1)));
    for parts in [[&sets[..1], &sets[2..]], [&sets[..2], &other[2..]], [&[], &sets[1..]]] {
        assert!(!log_late(&mut node.pipeline.books, &parts.concat()));
    }
    assert!(late_slots(&node.reader()).is_empty());
}

#[test]
fn a_late_block_that_contradicts_the_log_is_a_conflict_with_a_proof() {
    let blocks = chain(0..4);
    let plan =
        BlockPlan { chain_version: CHAIN, slot: 1, parent_offset: 1, parent_id: blocks[0][4].root };
    // Each rival shares the first set, and differs from the part of the fourth that was logged.
    let rival = |shape: Shape, sets: usize| -> Vec<_> {
        let mut encoder = BlockEncoder::new(plan);
        let (set, bytes) = (encoder.plan(SHAPE, 0), payload(1, 0));
        let first = encoder.encode(&leader(), &set, &bytes[..SHAPE.capacity(false)]);
        let rest = vec![9; shape.capacity(false) * (sets - 1) + 1];
        [first].into_iter().chain(encoder.finish(&leader(), shape, &rest)).collect()
    };
    let cases = [
        (rival(SHAPE, 4), ConflictKind::Equivocation),
        (rival(Shape { k: 5, m: 4 }, 3), ConflictKind::Overlap),
        (rival(SHAPE, 1), ConflictKind::PastEnd),
    ];
    for (rival, kind) in cases {
        let mut node = Node::with_endings(ROOMY, &blocks);
        let warm = Archive::new(node.reader());
        assert_eq!(warm.proofs(1).unwrap(), []);
        assert!(!node.log_late(1, &rival));
        assert_eq!(warm.proofs(1).unwrap().len(), 1);
        let mut node = node.restart(ROOMY);
        let archive = Archive::new(node.reader());
        let proof = archive.proofs(1).unwrap().remove(0);
        assert_eq!((proof.kind, archive.sets(1).unwrap().len()), (kind, 1));
        verify_proof(kind, 1, &proof.fragments, &schedule_of(&leader()), CHAIN).unwrap();
        assert!(!node.log_late(1, &blocks[1]), "no late block follows a conflict");
    }
}

#[test]
fn a_late_conflict_between_the_sets_of_a_late_block_does_not_hide_it() {
    let blocks = chain(0..4);
    let mut node = Node::with_endings(ROOMY, &blocks);
    let (warm, sets) = (Archive::new(node.reader()), whole(2, &blocks[2]));
    warm.refresh().unwrap();
    assert!(log_late(&mut node.pipeline.books, &sets[..2]));
    assert!(!node.log_late(1, &child(1, 0, blocks[0][4].root, 1)));
    assert!(log_late(&mut node.pipeline.books, &sets[2..]));
    node.send_blocks(4..40);
    for archive in [warm, Archive::new(node.restart(ROOMY).reader())] {
        let held = archive.held_in(1..3).unwrap().slots;
        assert_eq!(held[&1].proof_kinds, [ConflictKind::Equivocation]);
        assert_eq!((held[&2].ranges.first(), held[&2].end), (Some(&(0..20)), Some(20)));
    }
}

#[test]
fn a_late_set_that_contradicts_one_that_is_still_collecting_has_a_proof() {
    let (mut node, blocks) = (Node::new(ROOMY), chain(0..3));
    node.send_sets(blocks[0].iter().chain(&blocks[2]));
    node.send(&child(1, 0, blocks[0][4].root, 1)[0].fragments[..1]);
    node.pipeline.books.tick(Window { gap_below: 3, ..Window::EVERYTHING }, Now::default());
    node.send(&[]);
    node.log_late(1, &blocks[1]);
    let proof = Archive::new(node.reader()).proofs(1).unwrap().remove(0);
    verify_proof(proof.kind, 1, &proof.fragments, &schedule_of(&leader()), CHAIN).unwrap();
}

#[test]
fn a_wrong_parent_root_is_reported_once_however_the_two_blocks_come() {
    #[derive(Clone, Copy, Debug)]
    enum Step {
        Ranges(usize),
        FirstSet(usize),
        Late(usize),
        Close,
    }
    use Step::*;
    let (parent, liar) = (1, 2);
    let mut blocks = chain(0..2);
    blocks.push(child(2, 1, [7; 32], 0));
    blocks.push(child(3, 2, blocks[liar][4].root, 0));
    // The report is due at the last step but `after`.
    let orders: [(&[Step], usize); 10] = [
        (&[Ranges(parent), Close, Ranges(liar)], 0),
        (&[Ranges(liar), Close, Late(parent)], 0),
        (&[Ranges(parent), Ranges(3), Close, Late(liar)], 0),
        (&[FirstSet(parent), Close, Late(parent), Ranges(liar)], 0),
        (&[FirstSet(parent), Close, Ranges(liar), Late(parent)], 0),
        (&[FirstSet(liar), Close, Late(liar), Ranges(parent)], 0),
        (&[FirstSet(parent), Ranges(3), Close, Late(parent), Late(liar)], 0),
        (&[Ranges(3), Close, Late(liar), Late(parent)], 0),
        (&[FirstSet(liar), Close, Ranges(parent), Late(liar)], 1),
        (&[Ranges(parent), FirstSet(liar), Close, Late(liar)], 2),
    ];
    for ((steps, after), crashes) in orders.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut node = Node::new(ROOMY);
        node.send_sets(&blocks[0]);
        for (number, &step) in steps.iter().enumerate() {
            match step {
                Ranges(slot) => node.send_sets(&blocks[slot]),
                FirstSet(slot) => node.send_sets(&blocks[slot][..1]),
                Late(slot) => assert!(node.log_late(slot as u64, &blocks[slot]), "{steps:?}"),
                Close => {
                    node.end_below(4);
                    // Forks fill some segments, so that a restart has only a checkpoint to go by.
                    (10..20).for_each(|it| node.send_sets(&child(it, 0, blocks[0][4].root, 0)));
                    node.end_below(20);
                    assert!(node.reader().segments().end > 2);
                }
            }
            node = if crashes { node.restart(ROOMY) } else { node };
            let (reader, mut reports) = (node.reader(), 0);
            let visited = reader.visit_entries(0, |entry| {
                if let Record::Event { event: Event::Conflict { slot, kind, .. }, .. } =
                    decode_record(entry)?
                {
                    assert_eq!((slot, kind), (2, ConflictKind::ParentRoot));
                    let proof = keelway_types::decode_fragments(&reader.blob(entry.position)?);
                    verify_proof(kind, 2, &proof.unwrap(), &schedule_of(&leader()), CHAIN).unwrap();
                    reports += 1;
                }
                Ok::<_, keelway_ledger::LedgerError>(())
            });
            visited.unwrap();
            let is_due = number + 1 + after >= steps.len();
            assert_eq!(reports, usize::from(is_due), "step {number} of {steps:?}, {crashes}");
        }
    }
}

#[test]
fn no_late_block_follows_a_conflict() {
    let mut node = Node::new(ROOMY);
    node.send_sets([&block(1, 0)[0], &block(1, 1)[0]]);
    node.end_below(4);
    assert!(!node.log_late(1, &block(1, 0)));
}

#[test]
fn the_parent_of_a_late_block_is_owed_like_any_other() {
    let (blocks, mut node) = (chain(0..45), Node::new(ROOMY));
    // A fork fills slots 2 to 42, so the gap under slot 44 does not reach slot 1.
    node.send_sets(&blocks[0]);
    (2..43).for_each(|slot| node.send_sets(&child(slot, 0, blocks[0][4].root, 0)));
    let missed = child(43, 1, blocks[1][4].root, 0);
    node.send_sets(&child(44, 43, missed[4].root, 0));
    node.end_below(50);
    assert!(node.log_late(43, &missed));
    let mut node = node.restart(ROOMY);
    node.end_below(50);
    let gaps = events(&node.reader()).into_iter().filter(|it| matches!(it, Event::Gap { .. }));
    assert!(gaps.eq([43, 1].map(|start| Event::Gap { start, end: start + 1 })));
    let archive = Archive::new(node.reader());
    archive.refresh().unwrap();
    assert_eq!(archive.far_parents(), [0, 1].into_iter().collect());
    assert!(archive.far_links(1).unwrap().iter().map(|link| link.parent.0).eq([1]));
}

#[test]
fn a_late_block_outlasts_its_slots_first_records_and_trimming_never_gives_it_again() {
    let (blocks, limit_bytes) = (chain(0..4), 1 << 20);
    let mut node = Node::with_endings(limit_bytes, &blocks);
    let (id, mut slots) = (blocks[1][4].root, 10..);
    let mut trim_through = |node: &mut Node, segment| {
        while node.reader().segments().start <= segment {
            node.send_blocks(slots.next().map(|slot| slot..slot + 1).unwrap());
        }
    };
    let ended_in = node.reader().segments().end;
    node.send_blocks(900..910);
    assert!(node.log_late(1, &blocks[1]));
    let late_in = node.reader().segments().end;
    trim_through(&mut node, ended_in);
    let archive = Archive::new(node.reader());
    assert_eq!(archive.held_in(0..4).unwrap().slots.into_keys().collect::<Vec<_>>(), [1]);
    assert_eq!(fetch(&archive, 1, &id), Some(payload(1, 0)));

    trim_through(&mut node, late_in + 20);
    assert_eq!((fetch(&archive, 1, &id), archive.held_in(0..4).unwrap().slots.len()), (None, 0));
    let mut node = node.restart(limit_bytes);
    assert!(!node.log_late(1, &blocks[1]));
    assert_eq!(lacking(&node.pipeline.books, 4), [2]);
    for slot in 70_000..70_080 {
        node.send_sets(&block(slot, 0));
    }
    let window = Window { held_below: 70_000, ..Window::EVERYTHING };
    node.disk.power_loss();
    let node = Node::open(node.disk, limit_bytes, window);
    assert!(lacking(&node.pipeline.books, 10).is_empty(), "the log begins long after slot 2");
}

#[test]
fn a_late_block_that_is_larger_than_the_log_is_not_tried_again() {
    let mut node = Node::with_endings(1 << 19, &chain(0..4));
    let plan = BlockPlan { chain_version: CHAIN, slot: 2, parent_offset: 1, parent_id: [0; 32] };
    let sets: Vec<_> = BlockEncoder::new(plan).finish(&leader(), SHAPE, &[0; 1 << 20]).collect();
    assert!(!node.log_late(2, &sets));
    assert!(
        !lacking(&node.pipeline.books, 4).contains(&2) && late_slots(&node.reader()).is_empty()
    );
}

/// Every set but the last is logged in a commit of its own, and then the whole block comes late.
#[test]
fn the_largest_slot_and_its_late_block_stay_within_one_slots_limit() {
    let plan = BlockPlan { chain_version: CHAIN, slot: 1, parent_offset: 1, parent_id: [0; 32] };
    let bytes = vec![3; SHAPE.capacity(false) * (MAX_SETS_PER_SLOT - 1)];
    let sets: Vec<_> = BlockEncoder::new(plan).finish(&leader(), SHAPE, &bytes).collect();
    let mut node = Node::new(ROOMY);
    node.send_sets(&sets[..sets.len() - 1]);
    node.end_below(2);
    let (archive, ledger) = (Archive::new(node.reader()), &mut node.pipeline.books);
    let mut check = archive.check_late(1).unwrap();
    for set in whole(1, &sets) {
        assert!(ledger.take(check.next(set).unwrap(), Now::default()));
        ledger.commit_is_due().then(|| ledger.commit(Now::default()).unwrap());
    }
    node.send(&[]);
    assert!(node.disk.used_bytes() < MAX_LOG_BYTES_PER_SLOT, "{}", node.disk.used_bytes());
    assert!(fetch(&archive, 1, &sets[sets.len() - 1].root) == Some(bytes));
}

#[test]
fn crashes_in_a_late_block_never_take_its_slot_past_the_limit() {
    let plan = BlockPlan { chain_version: CHAIN, slot: 2, parent_offset: 1, parent_id: [0; 32] };
    let (bytes, shape) = (vec![3; 45 << 20], Shape { k: 32, m: 1 });
    let encoded: Vec<_> = BlockEncoder::new(plan).finish(&leader(), shape, &bytes).collect();
    let (sets, mut node) = (whole(2, &encoded), Node::with_endings(ROOMY, &chain(0..4)));
    for _ in 0..5 {
        assert!(log_late(&mut node.pipeline.books, &sets[..sets.len() - 1]));
        node = node.restart(ROOMY);
    }
    assert!(log_late(&mut node.pipeline.books, &sets));
    assert!(node.disk.used_bytes() < MAX_LOG_BYTES_PER_SLOT, "{}", node.disk.used_bytes());
    assert!(fetch(&Archive::new(node.reader()), 2, &encoded[sets.len() - 1].root) == Some(bytes));
}

/// Version 0.3.0 wrote the folder from `chain(0..16)`. It had only the first set of slot 1, nothing
/// of slots 2 and 3, and two versions of slot 5. All of that ended before its last segments.
#[test]
fn the_gaps_and_expired_slots_of_a_released_version_get_late_blocks() {
    let (blocks, folder) = (chain(0..16), tempfile::tempdir().unwrap());
    for file in std::fs::read_dir("tests/data/endings-by-0.3.0").unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
    }
    let open = || {
        let (log, memory) = (Options::new(CHAIN, 1 << 20), MemoryLimits::default());
        let (disk, settings) =
            (RealDisk::open(folder.path()), LedgerSettings { log, memory, mark: 1 });
        Ledger::open(Arc::new(disk.unwrap()), settings, Window::EVERYTHING, Now::default()).unwrap()
    };
    for slots in [&[1, 2, 3][..], &[2, 3], &[3]] {
        let (mut ledger, slot) = (open(), slots[0]);
        assert_eq!(lacking(&ledger, 16), slots);
        assert!(log_late(&mut ledger, &whole(slot, &blocks[slot as usize])));
    }
    let reader = open().log().reader();
    assert_eq!(late_slots(&reader), [1, 2, 3]);
    for slot in (0..16).filter(|&slot| slot != 5) {
        let found = fetch(&Archive::new(reader.clone()), slot, &blocks[slot as usize][4].root);
        assert_eq!(found, Some(payload(slot, 0)), "slot {slot}");
    }
}

#[test]
fn the_hosts_root_keeps_a_slot_wanted_from_before_the_log_begins() {
    let blocks = chain(0..4);
    for root in [None, Some(1)] {
        let mut node = Node::with_endings(1 << 20, &blocks);
        for slot in 70_010..70_080 {
            node.send_sets(&block(slot, 0));
            let (host, tail) = (Some(HostSlots { tip: None, root }), slot - 5);
            let window =
                Window { held_below: tail, expire_below: tail, host, ..Window::EVERYTHING };
            node.pipeline.books.tick(window, Now::default());
        }
        assert_eq!(node.log_late(2, &blocks[2]), root.is_some());
    }
}

#[test]
fn damage_to_a_slots_first_records_keeps_its_late_block_neither_out_nor_hidden() {
    let blocks = chain(0..4);
    let mut node = Node::with_endings(ROOMY, &blocks);
    let segment = Archive::new(node.reader()).sets(1).unwrap()[0].position.segment();
    node.send_blocks(20..50);
    cut(&node.disk, segment, 0);
    assert!(node.log_late(1, &blocks[1]));
    node.send_blocks(50..70);
    let archive = Archive::new(node.reader());
    assert_eq!(archive.held_in(1..2).unwrap().slots[&1].last_root, Some(blocks[1][4].root));
    assert_eq!(fetch(&archive, 1, &blocks[1][4].root), Some(payload(1, 0)));
}

/// Bug 13940. The blocks are logged in a scattered order, so the catalog names most segments for each slot.
#[test]
fn checking_late_blocks_reads_only_the_segments_that_have_their_slots() {
    const SLOTS: u64 = 600;
    let options = Options { segment_bytes: 256 << 10, ..Options::new(CHAIN, rig::ROOMY_BYTES) };
    let mut node = rig::TestNode::with(options);
    for first in (0..SLOTS).step_by(10) {
        let block = |number| rig::block_of(1 + number * 37 % SLOTS, &[(4, 0)]);
        let blocks = Vec::from_iter((first..first + 10).map(block));
        node.send(blocks.iter().flat_map(|it| &it.sets));
    }
    let (archive, segments) = (Archive::new(node.log()), node.log().segments().count());
    assert!(segments >= 10, "{segments}");
    let reads_for = |slots: Range<u64>| {
        let before = node.disk.reads();
        slots.for_each(|slot| drop(archive.check_late(slot).unwrap()));
        node.disk.reads() - before
    };
    reads_for(1..SLOTS + 1);
    let reads = reads_for(200..300);
    println!("{reads} reads of {segments} segments");
    // A segment's index takes one read, and the next segment's head says where it is.
    assert!(reads <= 3 * 100, "{reads} reads of {segments} segments");
}
