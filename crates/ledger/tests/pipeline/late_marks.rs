//! Late blocks and late proofs are passed on without any fragment that was passed on before.

use std::sync::Arc;

use keelway_fragment::{Fragment, FragmentBuf};
use keelway_sequencer::SlotStatus;
use keelway_types::Window;

use crate::rig::*;

const SLOT: u64 = 9;

struct Forwarder(Rig);

impl Forwarder {
    fn new() -> Self {
        Self(Rig::with(Setup { relay: Some(Arc::new(|_, _| true)), ..Setup::default() }))
    }

    fn close_slot(&mut self) {
        let rig = &mut self.0;
        rig.pipeline.shared.owner().keep_marks_by(Some(schedule_of(0..10).into()));
        rig.move_window(Window { first: 50, expire_below: 50, ..Window::EVERYTHING });
        rig.send(&everything(&block(50, &[SMALL])));
        assert_eq!(rig.pipeline.books.sequencer().status(SLOT), SlotStatus::Closed);
    }

    fn restart(&mut self) {
        let marks = self.0.pipeline.shared.owner().relay_marks();
        self.0.stop_and_start();
        self.0.pipeline.shared.owner().restore_relay_marks(&marks.unwrap_or_default());
    }

    /// How many of the set's fragments go out.
    fn late(&self, set: &Set) -> usize {
        let fragments = parsed(&set.fragments);
        self.0.pipeline.shared.owner().relay_late(&fragments, &leader().public()).len()
    }

    /// Whether each set's first fragment goes out, if those two are a proof.
    fn proof(&self, sets: [&Set; 2]) -> [bool; 2] {
        let proof = sets.map(|set| set.fragments[0].clone());
        let sent = self.0.pipeline.shared.owner().relay_proof(&parsed(&proof), &leader().public());
        proof.map(|bytes| sent.iter().any(|it| it.bytes == bytes))
    }
}

fn parsed(fragments: &[Vec<u8>]) -> Vec<FragmentBuf> {
    fragments.iter().map(|it| Fragment::parse(it, CHAIN).unwrap().to_buf()).collect()
}

fn two_versions() -> [Set; 2] {
    [0, 1].map(|version| block_on(SLOT, &[SMALL; 2], [0; 32], version).remove(0))
}

/// The log may have trimmed them by the time that the late block comes.
#[test]
fn the_owner_knows_that_an_expired_slots_whole_sets_were_passed_on() {
    for restarts in [false, true] {
        let (mut node, sets) = (Forwarder::new(), block(SLOT, &[SMALL; 3]));
        node.0.send(&sets[1].fragments);
        if restarts {
            node.0.crash_and_start();
        }
        node.close_slot();
        assert_eq!(Vec::from_iter(sets.iter().map(|set| node.late(set))), [8, 0, 8]);
    }
}

#[test]
fn a_late_block_that_a_stop_cuts_short_goes_on_where_it_was() {
    for was_seen in [false, true] {
        let (mut node, sets) = (Forwarder::new(), block(SLOT, &[SMALL; 3]));
        if was_seen {
            node.0.send(&sets[2].fragments[..1]);
            node.close_slot();
        }
        assert_eq!(node.late(&sets[0]), 8);
        node.restart();
        let sent = Vec::from_iter(sets.iter().map(|set| node.late(set)));
        assert_eq!(sent, [0, 8, 8 - usize::from(was_seen)]);
    }
}

#[test]
fn a_late_proof_goes_once_and_without_the_version_that_went_before() {
    let [one, other] = &two_versions();
    for variant in 0..8 {
        let [is_closed, came_late, restarts] = [1, 2, 4].map(|bit| variant & bit > 0);
        let mut node = Forwarder::new();
        node.0.send(&one.fragments[usize::from(came_late)..][..1]);
        if is_closed {
            node.close_slot();
        }
        if came_late {
            assert_eq!(node.late(one), 7);
        }
        assert_eq!(node.proof([one, other]), [false, true], "variant {variant}");
        if restarts {
            node.restart();
        }
        assert_eq!((node.proof([one, other]), node.late(other)), ([false; 2], 0));
        node.0.pipeline.take_relayed();
        node.0.send(&other.fragments[..1]);
        assert!(node.0.pipeline.take_relayed().is_empty(), "variant {variant}");
    }
}

#[test]
fn a_late_blocks_version_is_told_from_its_rival_after_a_restart() {
    let (mut node, [one, other]) = (Forwarder::new(), &two_versions());
    assert_eq!(node.late(one), 8);
    node.restart();
    assert_eq!(node.proof([one, other]), [false, true]);
}

#[test]
fn a_fragment_that_arrives_after_its_late_set_is_not_taken_for_evidence() {
    let (mut node, [one, _]) = (Forwarder::new(), &two_versions());
    assert_eq!(node.late(one), 8);
    node.0.send(&one.fragments);
    assert_eq!(node.0.pipeline.take_relayed().len(), 0);
}

#[test]
fn the_marks_that_version_0_6_0_stored_still_count() {
    let (node, [one, _]) = (Forwarder::new(), &two_versions());
    let closed = vec![(SLOT, leader().public().0, [vec![0b1_usize], vec![0b11]])];
    let stored = borsh::to_vec(&(Vec::<u8>::new(), closed)).unwrap();
    node.0.pipeline.shared.owner().restore_relay_marks(&stored);
    assert_eq!(node.late(one), 5);
}
