//! Whole sets, blocks and proofs enter slots in every state, and each fragment of them is passed on exactly once.

#[allow(dead_code)]
#[path = "../../ledger/tests/pipeline/rig.rs"]
mod rig;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use keelway_entrance::{Blocks, Forwarder, Site};
use keelway_fragment::Fragment;
use keelway_intake::{Load, Origin, Packet, Relayed};
use keelway_sequencer::{Arrival, SlotStatus};
use keelway_stream::archive::Archive;
use keelway_transfer::draft::{Draft, Drafts};
use keelway_types::{CheckedProof, ConflictKind, Event, Rules, Window};

use self::rig::*;

const SLOT: u64 = 9;

/// A node with a spare.
struct Node {
    rig: Rig,
    forwarder: Arc<Forwarder>,
    noted_records: usize,
    gone: BTreeSet<Vec<u8>>,
}

impl Node {
    fn new() -> Self {
        Self::with(Setup::default())
    }

    fn with(setup: Setup) -> Self {
        let rig = Rig::with(Setup { relay: Some(Arc::new(|_, _| true)), ..setup });
        Self { forwarder: forwarder_of(&rig), rig, noted_records: 0, gone: BTreeSet::new() }
    }

    fn commit(&mut self) {
        self.rig.pipeline.tick(self.rig.now);
        self.rig.commit();
        let from = std::mem::replace(&mut self.noted_records, self.rig.logged.len());
        self.forwarder.note_commit(&self.rig.logged[from..], Some(&schedule_of(0..60)));
        self.gone.extend(self.rig.pipeline.take_relayed().into_iter().map(|it| it.bytes.to_vec()));
    }

    /// How many fragments the forwarder makes, none of which may have gone before.
    fn forward(&mut self) -> usize {
        self.commit();
        let before = self.gone.len();
        while let Some(step) = self.forwarder.step(&schedule_of(0..60), usize::MAX) {
            assert_eq!(step.lost, 0);
            assert!(
                step.fragments.into_iter().all(|it| self.gone.insert(it.bytes.to_vec())),
                "a repeat"
            );
        }
        self.gone.len() - before
    }

    fn close_slot(&mut self) {
        self.rig.move_window(Window { first: 50, expire_below: 50, ..Window::EVERYTHING });
        self.rig.send(&everything(&block(50, &[SMALL])));
        assert_eq!(self.rig.pipeline.books.sequencer().status(SLOT), SlotStatus::Closed);
        self.commit();
    }

    fn restart(&mut self) {
        self.commit();
        let stored = self.forwarder.stored().unwrap_or_default();
        self.rig.stop_and_start();
        self.forwarder = forwarder_of(&self.rig);
        self.forwarder.restore(&stored);
        self.gone.clear();
    }

    fn crash(&mut self) {
        self.rig.crash_and_start();
        self.forwarder = forwarder_of(&self.rig);
    }

    fn take_sets(&mut self, sets: &[Set]) {
        let (sets, rig) = (sets.iter().map(Set::signed).collect(), &self.rig);
        rig.pipeline.shared.owner().take_whole(sets, rig.setup.window, rig.now);
        self.commit();
    }

    /// Returns whether the ledger took these sets of a whole block.
    fn take_block(&mut self, sets: &[Set]) -> bool {
        let mut arrivals = sets.iter().map(|it| Arrival::Set { set: it.signed(), logged_at: None });
        let is_taken = arrivals.all(|it| self.rig.pipeline.books.take(it, self.rig.now));
        self.commit();
        is_taken
    }

    /// The proof has the first fragment of each set.
    fn take_proof(&mut self, sets: [&Set; 2]) {
        let (kind, fragments) = (ConflictKind::Equivocation, sets.map(|it| &it.fragments[0]));
        let proof = CheckedProof::check(kind, SLOT, &fragments, &schedule_of(0..60), CHAIN);
        self.rig.pipeline.books.take(Arrival::Proof(proof.unwrap()), self.rig.now);
        self.commit();
    }
}

fn forwarder_of(rig: &Rig) -> Arc<Forwarder> {
    Forwarder::new(rig.pipeline.shared.clone(), Archive::new(rig.pipeline.books.log().reader()))
        .into()
}

fn two_versions() -> [Vec<Set>; 2] {
    [0, 1].map(|version| block_on(SLOT, &[SMALL; 2], [0; 32], version))
}

#[test]
fn fetched_sets_are_logged_while_the_relay_is_full_and_go_later_without_what_the_workers_sent() {
    for variant in 0..4 {
        let (mut node, sets) = (Node::new(), block(SLOT, &[SMALL; 40]));
        node.rig.send(&sets[1].fragments);
        node.rig.send(&sets[30].fragments[..3]);
        node.take_sets(&sets);
        assert!(node.forwarder.step(&schedule_of(0..60), 0).unwrap().fragments.is_empty());
        node.rig.assert_delivered(&sets);
        assert_eq!(node.rig.pipeline.counters().packets(), 11, "none went through a worker");
        if variant & 1 > 0 {
            node.close_slot();
        }
        if variant & 2 > 0 {
            node.restart();
        }
        // A new run does not know that three fragments of one set have gone.
        let gone = if variant & 2 > 0 { 8 } else { 11 };
        assert_eq!(node.forward(), 40 * 8 - gone, "variant {variant}");
    }
}

#[test]
fn a_late_block_brings_the_sets_that_missed_their_turn() {
    for variant in 0..3 {
        let (mut node, sets) = (Node::new(), block(SLOT, &[SMALL; 3]));
        node.rig.send(&sets[0].fragments);
        node.take_sets(&sets[1..2]);
        assert_eq!(node.forwarder.step(&schedule_of(0..SLOT), usize::MAX).unwrap().lost, 4);
        let backlog = node.forwarder.backlog(false).unwrap_or_default();
        if variant == 1 {
            node.restart();
        } else if variant == 2 {
            node.crash();
            node.forwarder.restore(&backlog);
        }
        node.close_slot();
        assert!(node.forwarder.backlog(false).is_none(), "the syncs must end");
        assert!(node.take_block(&sets));
        assert_eq!(node.forward(), 16, "variant {variant}");
    }
}

#[test]
fn a_step_takes_the_sets_that_fit_in_its_fragments_and_at_least_one() {
    let (mut node, mut owed) = (Node::new(), 40 * 8);
    node.take_sets(&block(SLOT, &[SMALL; 40]));
    for (most, expected) in [(1, 8), (15, 8), (16, 16), (63, 56), (64, 64), (1000, 128)] {
        let step = node.forwarder.step(&schedule_of(0..60), most).unwrap();
        assert_eq!((step.fragments.len(), step.indices, step.lost), (expected, expected / 2, 0));
        owed -= expected;
    }
    assert_eq!(node.forward(), owed);
}

#[test]
fn a_block_gives_ranges_in_an_open_slot_and_ends_the_owners_work_on_it() {
    let (mut node, sets) = (Node::new(), block(SLOT, &[SMALL; 2]));
    node.rig.send(&sets[1].fragments[..1]);
    assert!(node.take_block(&sets));
    assert_eq!(node.forward(), 15);
    node.rig.send(&everything(&sets));
    assert_eq!(node.rig.pipeline.take_relayed().len(), 0, "a late fragment is no evidence");
    node.restart();
    assert_eq!(node.rig.story(SLOT), "rrB");
}

#[test]
fn a_block_whose_slot_closes_halfway_is_refused_and_then_comes_late() {
    let (mut node, sets) = (Node::new(), block(SLOT, &[SMALL; 3]));
    assert!(node.take_block(&sets[..1]));
    node.close_slot();
    assert!(!node.take_block(&sets[1..]));
    assert!(node.take_block(&sets));
    assert_eq!((node.forward(), node.rig.story(SLOT)), (24, "rAL".into()));
}

#[test]
fn a_whole_rival_set_is_a_conflict_and_its_proof_is_forwarded() {
    let (mut node, [one, other]) = (Node::new(), two_versions());
    node.rig.send(&one[0].fragments[..1]);
    node.take_sets(&other);
    assert_eq!(node.rig.proven_conflicts(), [ConflictKind::Equivocation]);
    assert_eq!(node.forward(), 1);
    assert!(other[0].fragments.iter().any(|it| node.gone.contains(it)));
}

/// The log may have trimmed them by the time that the late block comes.
#[test]
fn the_owner_knows_that_an_expired_slots_whole_sets_were_passed_on() {
    for crashes in [false, true] {
        let (mut node, sets) = (Node::new(), block(SLOT, &[SMALL; 3]));
        node.rig.send(&sets[1].fragments);
        if crashes {
            node.crash();
        }
        node.close_slot();
        assert!(node.take_block(&sets));
        assert_eq!(node.forward(), 16);
    }
}

#[test]
fn a_late_block_that_is_cut_short_goes_once_in_a_run() {
    for restarts in [false, true] {
        let (mut node, sets) = (Node::new(), block(SLOT, &[SMALL; 3]));
        node.rig.send(&sets[2].fragments[..1]);
        node.close_slot();
        assert!(node.take_block(&sets[..1]));
        let before = node.forward();
        if restarts {
            node.restart();
        }
        assert!(node.take_block(&sets));
        assert_eq!(before + node.forward(), 23 + usize::from(restarts));
    }
}

#[test]
fn a_late_proof_goes_once_and_without_the_version_that_went_before() {
    let [one, other] = &two_versions();
    for variant in 0..4 {
        let [is_closed, came_whole] = [1, 2].map(|bit| variant & bit > 0);
        let mut node = Node::new();
        node.rig.send(&one[0].fragments[usize::from(came_whole)..][..1]);
        if is_closed {
            node.close_slot();
        }
        if came_whole {
            assert!(node.take_block(one));
            assert_eq!(node.forward(), 15);
        }
        for new in [1, 0] {
            node.take_proof([&one[0], &other[0]]);
            assert_eq!(node.forward(), new, "variant {variant}");
        }
        assert!(node.gone.contains(&other[0].fragments[0]));
        node.take_block(&other[..1]);
        node.take_sets(&other[..1]);
        assert_eq!(node.forward(), 0, "variant {variant}: the rival set follows its proof");
        node.rig.send(&other[0].fragments[..1]);
        assert!(node.rig.pipeline.take_relayed().is_empty(), "variant {variant}");
        assert_eq!(node.rig.story(SLOT).matches('c').count(), 1, "variant {variant}");
    }
}

#[test]
fn a_late_proof_against_a_version_of_an_earlier_run_is_forwarded() {
    let [one, other] = &two_versions();
    for is_closed in [false, true] {
        let mut node = Node::new();
        node.rig.send(&one[0].fragments[..1]);
        node.restart();
        if is_closed {
            node.close_slot();
        }
        node.take_proof([&one[0], &other[0]]);
        node.forward();
        assert!(node.gone.contains(&other[0].fragments[0]));
    }
}

#[test]
fn the_backlog_that_0_7_0_stored_behind_its_marks_is_forwarded() {
    let mut node = Node::new();
    node.take_sets(&block(SLOT, &[SMALL; 3]));
    let marks = [vec![0b1_usize], vec![0b11]];
    let open = vec![(SLOT, marks.clone(), 1_u8)];
    let closed = vec![(SLOT - 1, leader().public().0, marks)];
    let evidence = std::collections::BTreeMap::from([(SLOT, vec![7_u64])]);
    let owed = vec![((SLOT, 4_u32), (SLOT, 12_u32))];
    let (noted, missed) = (None::<u8>, Vec::<u8>::new());
    node.crash();
    node.forwarder.restore(&borsh::to_vec(&(open, closed, evidence, owed, noted, missed)).unwrap());
    assert_eq!(node.forward(), 16);
}

#[test]
fn a_crash_loses_neither_a_stored_backlog_nor_what_was_logged_after_it() {
    let (mut node, sets) = (Node::new(), block(SLOT, &[EVEN; 300]));
    node.take_sets(&sets[..10]);
    assert!(node.forwarder.backlog(true).is_some());
    assert_eq!((node.forwarder.backlog(false), node.forward()), (None, 640));
    node.take_sets(&sets[10..280]);
    let stored = node.forwarder.backlog(false).unwrap();
    node.take_sets(&sets[280..]);
    node.crash();
    node.forwarder.restore(&stored);
    assert_eq!(node.forward(), 290 * 64);
}

#[test]
fn repaired_sets_stay_out_of_a_filling_queue_and_go_from_the_log() {
    let (mut node, sets) = (Node::new(), block(SLOT, &[SMALL; 2]));
    for (set, is_filling, later) in [(&sets[0], false, 0), (&sets[1], true, 7)] {
        node.rig.pipeline.shared.owner().defers_repaired = is_filling;
        node.rig.send(&set.fragments[..1]);
        let repaired =
            set.parity().iter().map(|it| Packet { origin: Origin::Repair, ..from_network(it) });
        node.rig.pipeline.ingest(&Vec::from_iter(repaired), node.rig.now, Load::Normal);
        assert_eq!(node.forward(), later);
    }
    assert_eq!(node.gone.len(), 16);
}

struct AtOnce<'a>(RefCell<&'a mut Rig>);

impl Site for AtOnce<'_> {
    async fn run<T>(&self, work: impl FnOnce() -> T) -> T {
        work()
    }

    async fn enter(&self, arrivals: Vec<Arrival>) -> bool {
        let rig = &mut **self.0.borrow_mut();
        arrivals.into_iter().all(|it| rig.pipeline.books.take(it, rig.now))
    }

    async fn fetch_again(&self, _: Arc<Draft>) {
        unreachable!("the disk has room")
    }

    async fn sleep(&self, _: Duration) {
        std::future::pending().await
    }
}

#[test]
fn a_late_block_repeats_no_logged_set_though_a_crash_has_cost_its_slots_marks() {
    let (mut node, sets) = (Node::new(), block(SLOT, &[SMALL; 3]));
    node.rig.send(&sets[1].fragments);
    node.close_slot();
    node.crash();
    node.commit();
    let (archive, id) = (Archive::new(node.rig.pipeline.books.log().reader()), sets[2].root);
    let draft = Drafts { archive, chain_version: CHAIN }.for_log((SLOT, id), leader().public());
    draft.add_images(
        leader().public(),
        sets.iter().rev().map(|set| set.signed().image()).collect(),
        id,
    );
    let (blocks, site) =
        (Blocks::new(node.forwarder.clone(), 2, u64::MAX), AtOnce(RefCell::new(&mut node.rig)));
    assert!(blocks.log(draft.into(), &site).now_or_never().unwrap().unwrap());
    assert_eq!(node.forward(), 16);
}

/// Bug 9411.
#[test]
fn a_broken_block_has_one_id_however_its_sets_came() {
    let [mut sets, mut other] = [0, 1].map(|it| block_on(SLOT, &[SMALL; 4], [0; 32], it));
    sets[..2].swap_with_slice(&mut other[..2]);
    let mut ids = BTreeSet::new();
    for (story, crashes) in [("rrrrB", false), ("rrrrB", true), ("rAL", false), ("rAL", true)] {
        let window = Window::around(SLOT);
        let mut node = Node::with(Setup { rules: Rules::Solana, window, ..Setup::default() });
        [0, 2].iter().for_each(|&nth| node.rig.send(&sets[nth].fragments));
        if story == "rAL" {
            // A slot that has a child expires, though the host's root keeps it in the window.
            node.rig.send(&everything(&block_on(SLOT + 1, &[SMALL], [1; 32], 0)));
            node.rig.move_window(Window { first: 0, expire_below: 0, ..Window::around(300) });
        }
        if crashes {
            node.crash();
        }
        [3, 1].iter().for_each(|&nth| node.rig.send(&sets[nth].fragments));
        assert_eq!(node.rig.story(SLOT).replace('c', ""), story);
        node.rig.pipeline.books.sequencer().check_invariants();
        ids.extend(node.rig.events().into_iter().filter_map(|event| match event {
            Event::Block { slot: SLOT, id, .. } | Event::Late { slot: SLOT, id, .. } => Some(id),
            _ => None,
        }));
    }
    assert!(ids.len() == 1 && !ids.contains(&sets[3].root), "{ids:?}");
}

/// Bug 9410.
#[test]
fn neither_a_peer_nor_the_log_splices_another_version_into_a_late_block() {
    let [a, b] = [0, 1].map(|version| block_on(SLOT, &[SMALL; 3], [0; 32], version));
    let images = |sets: &[&Set]| sets.iter().map(|set| set.signed().image()).collect();
    let cases: [(&[&Set], &[&Set]); 3] =
        [(&[], &[&a[2], &b[1], &b[0]]), (&[], &[&a[2], &b[1]]), (&[&b[0], &a[1]], &[&a[2]])];
    for (case, (logged, answer)) in cases.into_iter().enumerate() {
        let mut node = Node::with(Setup { rules: Rules::Solana, ..Setup::default() });
        if !logged.is_empty() {
            logged.iter().for_each(|set| node.rig.send(&set.fragments));
            node.close_slot();
        }
        let (archive, id) = (Archive::new(node.rig.pipeline.books.log().reader()), a[2].root);
        let draft = Drafts { archive, chain_version: CHAIN }.for_log((SLOT, id), leader().public());
        draft.add_images(leader().public(), images(answer), id);
        // An honest holder has only the one version.
        for set in a.iter().rev() {
            if draft.wanted() == Some(set.root) {
                draft.add_images(leader().public(), images(&[set]), set.root);
            }
        }
        let roots = draft.finish_late().unwrap().map(|arrival| match arrival.unwrap() {
            Arrival::Set { set, .. } => Some(*set.root()),
            _ => None,
        });
        // The true first set proves the logged one a rival, and that proof takes its place.
        let owed = [logged.is_empty().then_some(a[0].root), Some(a[1].root), Some(a[2].root)];
        assert!(roots.eq(owed), "case {case}");
    }
}

#[test]
fn a_proof_that_comes_again_after_its_slot_has_closed_repeats_no_fragment() {
    let (mut node, [one, other]) = (Node::new(), two_versions());
    node.rig.send(&everything(&one));
    node.rig.send(&other[0].fragments[..1]);
    node.forward();
    assert!(node.gone.contains(&other[0].fragments[0]));
    node.close_slot();
    // The log takes a second proof once it has trimmed the first.
    let rival = Fragment::parse(&other[0].fragments[0], CHAIN).unwrap();
    let mut owner = node.rig.pipeline.shared.owner();
    assert!(owner.relay_proof(&[rival], Default::default(), &leader().public()).is_empty());
}

#[test]
fn a_late_proof_repeats_no_fragment_of_a_set_that_the_disk_has_damaged() {
    let (mut node, [one, other]) = (Node::new(), two_versions());
    node.rig.send(&everything(&one));
    node.close_slot();
    node.restart();
    let at = Archive::new(node.rig.pipeline.books.log().reader()).sets(SLOT).unwrap()[0].position;
    node.rig.disk.rot_at("0000000000.segment", u64::from(at.offset()) + 500);
    node.take_proof([&one[0], &other[0]]);
    assert_eq!(node.forward(), 1);
    assert!(node.gone.contains(&other[0].fragments[0]));
}

/// A block is looked up, as before any request for a proof, and its first set is trimmed before that comes.
/// If it `is_split`, its second set stays. If it `is_owed`, the first never went. Returns how many of the proof's fragments go.
fn forwarded_after_a_trim(is_split: bool, is_owed: bool) -> usize {
    let setup = Setup { log_bytes: 8 << 20, ..Setup::default() };
    let (mut node, [one, other]) = (Node::with(setup), two_versions());
    let (archive, mut slots) = (Archive::new(node.rig.pipeline.books.log().reader()), 10..);
    node.forwarder = Forwarder::new(node.rig.pipeline.shared.clone(), archive.clone()).into();
    let mut next_block = || block(slots.next().unwrap(), &[EVEN; 20]);
    if is_owed {
        node.take_sets(&one[..1]);
    } else {
        node.rig.send(&one[0].fragments);
    }
    while is_split && archive.reader().segments().end < 4 {
        node.rig.send(&everything(&next_block()));
    }
    node.rig.send(&one[1].fragments);
    assert_eq!(archive.sets(SLOT).unwrap().len(), 2);
    while !archive.is_trimmed() {
        archive.refresh().unwrap();
        node.rig.send(&everything(&next_block()));
    }
    node.close_slot();
    assert_eq!(archive.sets(SLOT).unwrap().len(), usize::from(is_split));
    let step = node.forwarder.step(&schedule_of(0..60), usize::MAX);
    assert_eq!(step.is_some_and(|it| it.lost > 0), is_owed);
    node.take_proof([&one[0], &other[0]]);
    let count = node.forward();
    assert!([one, other].iter().all(|it| node.gone.contains(&it[0].fragments[0])));
    count
}

#[test]
fn a_late_proof_repeats_no_fragment_of_a_set_that_is_trimmed() {
    assert_eq!([false, true].map(|is_split| forwarded_after_a_trim(is_split, false)), [1, 1]);
}

#[test]
fn a_late_proof_goes_whole_if_its_set_was_trimmed_before_its_turn() {
    assert_eq!(forwarded_after_a_trim(false, true), 2);
}

#[test]
fn a_set_leaves_out_its_fragment_that_has_gone_as_evidence() {
    let (mut node, mut peer, [one, other]) = (Node::new(), Node::new(), two_versions());
    node.rig.send(&one[0].fragments[..1]);
    node.rig.send(&other[0].fragments[1..2]);
    node.forward();
    assert!(node.gone.contains(&other[0].fragments[1]));
    peer.rig.send(&everything(&other));
    let archive = Archive::new(peer.rig.pipeline.books.log().reader());
    let set = archive.read_sets(archive.sets(SLOT).unwrap()).next().unwrap().unwrap();
    let mut unsent = Relayed::all_of(&set, &leader().public());
    node.rig.pipeline.shared.owner().relay_set(&set, &mut unsent, &leader().public());
    assert!(unsent.iter().map(|it| &it.bytes).eq(&other[0].fragments[2..]));
}
