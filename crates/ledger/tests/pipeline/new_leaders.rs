//! A schedule that is corrected while another key's sets are on their way to the log.

use std::sync::Arc;

use bytes::Bytes;
use keelway_fragment::{Fragment, Keypair, Schedule, SignedSet, Verifier, Workspace, encode_set};

use keelway_intake::Load;
use keelway_ledger::Books;
use keelway_sequencer::{Arrival, SlotStatus};
use keelway_types::{Record, Window};
use parking_lot::Mutex;

use crate::rig::*;

const SLOT: u64 = 9;

fn stranger() -> Keypair {
    Keypair::from_seed([2; 32])
}

fn strangers_fragments() -> Vec<Vec<u8>> {
    let sets = block_on(SLOT, &[SMALL; 2], [0; 32], 5);
    sets.iter().flat_map(|set| encode_set(&stranger(), &set.plan, &set.payload).fragments).collect()
}

/// A rig that takes the stranger for the leader, and the function that gives it another schedule.
fn misled() -> (Rig, impl Fn(&mut Rig, Schedule)) {
    starting_with(strangers_schedule())
}

fn strangers_schedule() -> Schedule {
    Schedule::from_leaders([(SLOT, stranger().public())])
}

fn starting_with(first: Schedule) -> (Rig, impl Fn(&mut Rig, Schedule)) {
    let mut rig = Rig::with(Setup { relay: Some(Arc::new(|_, _| true)), ..Setup::default() });
    let schedule = Arc::new(Mutex::new(Arc::default()));
    rig.pipeline.books.follow_schedule({
        let schedule = schedule.clone();
        move || Arc::clone(&schedule.lock())
    });
    let change = move |rig: &mut Rig, next: Schedule| {
        *schedule.lock() = Arc::new(next);
        rig.pipeline.shared.set_schedule(Arc::clone(&schedule.lock()));
    };
    change(&mut rig, first);
    rig.move_window(Window::EVERYTHING);
    (rig, change)
}

fn receive(rig: &mut Rig, packets: &[Vec<u8>], load: Load) {
    let packets = Vec::from_iter(packets.iter().map(|it| from_network(it)));
    rig.pipeline.worker.step(&packets, rig.now, load);
}

#[test]
fn nothing_more_of_the_old_key_is_taken_and_the_leaders_block_comes_without_a_conflict() {
    let (wrong, right) = (strangers_fragments(), block(SLOT, &[SMALL; 2]));
    // The old key's fragments have reached only the owner, or the sequencer, or the log.
    for (before, is_applied, story) in
        [(1, false, "rrB"), (9, false, "rrB"), (1, true, "rrB"), (9, true, "rAL")]
    {
        for lapses in [false, true] {
            let (mut rig, change) = misled();
            match is_applied {
                true => rig.send(&wrong[..before]),
                false => receive(&mut rig, &wrong[..before], Load::Normal),
            }
            if lapses && is_applied {
                change(&mut rig, Schedule::default());
                rig.send(&[]);
                rig.pipeline.tick(rig.now);
                rig.move_window(Window::EVERYTHING);
            }
            change(&mut rig, schedule_of(0..20));
            rig.pipeline.take_relayed();
            receive(&mut rig, &[&wrong[before..], &everything(&right)].concat(), Load::Normal);
            rig.pipeline.books.exchange(&rig.pipeline.shared, rig.now, false, |_, _| true);
            rig.send(&[]);
            assert_eq!(rig.story(SLOT), story, "{before} fragments, {is_applied}");
            let mut relayed =
                Vec::from_iter(rig.pipeline.take_relayed().into_iter().map(|it| it.bytes));
            let mut expected = everything(&right);
            relayed.sort();
            expected.sort();
            assert!(relayed == expected);
            rig.pipeline.books.sequencer().check_invariants();
        }
    }
}

#[test]
fn a_slot_that_only_the_old_key_had_begun_leaves_nothing_in_the_log() {
    let (mut rig, change) = misled();
    rig.send(&strangers_fragments()[..1]);
    change(&mut rig, schedule_of(0..20));
    rig.move_window(Window::EVERYTHING);
    assert_eq!(rig.pipeline.books.sequencer().status(SLOT), SlotStatus::Unseen);
    rig.stop_and_start();
    assert!(rig.logged.iter().all(|it| it.record.slot() != Some(SLOT)));
}

/// Leaves a fragment of the stranger, and then `more`, waiting for their checks.
fn leave_waiting(rig: &mut Rig, more: &[Vec<u8>]) {
    let wrong = strangers_fragments();
    // Forgeries use up the checks that are made at once.
    let forged = (0..=255)
        .map(|byte| [&[byte], &wrong[0][1..63], &[!wrong[0][63]], &wrong[0][64..]].concat());
    let packets = forged.take(200).chain([wrong[8].clone()]).chain(more.iter().cloned());
    receive(rig, &Vec::from_iter(packets), Load::Saturated);
    assert!(rig.pipeline.shared.unverified() > 0 && rig.pipeline.take_relayed().is_empty());
}

/// Bug 4001.
#[test]
fn a_worker_that_slept_through_the_correction_checks_under_the_new_leader() {
    let ((mut rig, change), right) = (misled(), everything(&block(SLOT, &[SMALL; 2])));
    let mut helper = rig.pipeline.worker.clone();
    change(&mut rig, schedule_of(0..20));
    leave_waiting(&mut rig, &right[..1]);
    while helper.check_unverified(rig.now) {}
    assert!(helper.relayed.iter().map(|it| &it.bytes).eq(&right[..1]));
}

#[test]
fn packets_that_wait_for_their_check_get_it_under_the_new_leader() {
    let (mut rig, change) = misled();
    leave_waiting(&mut rig, &[]);
    change(&mut rig, schedule_of(0..20));
    rig.send(&[]);
    assert!(rig.pipeline.take_relayed().is_empty());
}

#[test]
fn a_fetched_set_that_was_checked_under_the_old_leader_is_refused() {
    let ((mut rig, change), set) = (misled(), block(SLOT, &[SMALL])[0].signed());
    change(&mut rig, schedule_of(0..20));
    rig.move_window(Window::EVERYTHING);
    change(&mut rig, strangers_schedule());
    assert!(!rig.pipeline.books.take(Arrival::Set { set, logged_at: None }, rig.now));
    rig.commit();
    assert!(!rig.logged.iter().any(|it| matches!(it.record, Record::Set(_))));
}

/// Bug 3112.
#[test]
fn the_leaders_block_comes_late_though_the_log_has_only_a_proof_against_the_old_key() {
    let (mut rig, change) = misled();
    for filling in [5, 6] {
        let set = &block_on(SLOT, &[SMALL], [0; 32], filling)[0];
        rig.send(&encode_set(&stranger(), &set.plan, &set.payload).fragments[..1]);
    }
    let abandoned = rig.story(SLOT);
    change(&mut rig, schedule_of(0..20));
    rig.send(&everything(&block(SLOT, &[SMALL; 2])));
    assert_eq!(rig.story(SLOT), abandoned + "L");
}

/// The stranger's sets as a check under the wrong schedule leaves them, each with its fragments.
fn strangers_sets() -> Vec<(SignedSet, Vec<Bytes>)> {
    let check = |fragments: &[Vec<u8>]| {
        let parsed = Vec::from_iter(fragments.iter().map(|it| Fragment::parse(it, CHAIN).unwrap()));
        let (verifier, workspace) = (&mut Verifier::new(1 << 20), &mut Workspace::default());
        let set = SignedSet::of_fragments(&parsed, &stranger().public(), verifier, workspace);
        (set.unwrap(), fragments.iter().cloned().map(Bytes::from).collect())
    };
    strangers_fragments().chunks(SMALL.total()).map(check).collect()
}

#[derive(Clone, Copy, Debug)]
enum Route {
    Packets,
    Host,
    Repair,
    WholeBlock,
}

impl Route {
    const ALL: [Self; 4] = [Self::Packets, Self::Host, Self::Repair, Self::WholeBlock];

    /// Brings the stranger's block, and returns how many fragments the host was told to pass on.
    /// No report or command moves between the owner and the ledger.
    fn bring(self, rig: &mut Rig) -> usize {
        let (shared, now, mut relayed) = (rig.pipeline.shared.clone(), rig.now, 0);
        for (set, fragments) in strangers_sets() {
            match self {
                Self::Packets => receive(
                    rig,
                    &Vec::from_iter(fragments.iter().map(|it| it.to_vec())),
                    Load::Normal,
                ),
                Self::Host => {
                    let taken = shared.owner().take_submitted(set, &fragments, now);
                    relayed += taken.map_or(0, |it| it.len());
                }
                Self::Repair => shared.owner().take_whole(vec![set], Window::EVERYTHING, now),
                Self::WholeBlock => {
                    rig.pipeline.books.take(Arrival::Set { set, logged_at: None }, now);
                }
            }
        }
        relayed
    }
}

/// Whether the log has the leader's two sets and no other, and has given them as a block.
fn has_only_the_leaders_block(rig: &Rig) -> bool {
    let roots = rig.logged.iter().filter_map(|it| match it.record {
        Record::Set(set) => Some(set.claim.root),
        _ => None,
    });
    rig.story(SLOT) == "rrB" && roots.eq(block(SLOT, &[SMALL; 2]).iter().map(|it| it.root))
}

/// Bug 12101.
#[test]
fn a_ledger_that_never_saw_the_wrong_schedule_logs_nothing_of_its_key() {
    for route in [Route::Packets, Route::Host, Route::Repair] {
        for first in [Schedule::default(), schedule_of(0..20)] {
            let (mut rig, change) = starting_with(first);
            change(&mut rig, strangers_schedule());
            route.bring(&mut rig);
            change(&mut rig, schedule_of(0..20));
            rig.send(&everything(&block(SLOT, &[SMALL; 2])));
            assert!(has_only_the_leaders_block(&rig), "{route:?}");
        }
    }
}

/// Bug 12101.
#[test]
fn a_correction_far_beyond_the_ledgers_last_window_costs_no_block() {
    let (mut rig, change) = misled();
    rig.pipeline.books.tick(Window { first: 0, tip: 1, last: 2, ..Window::EVERYTHING }, rig.now);
    Route::Packets.bring(&mut rig);
    change(&mut rig, schedule_of(0..20));
    rig.send(&everything(&block(SLOT, &[SMALL; 2])));
    assert!(has_only_the_leaders_block(&rig));
}

/// Bug 11054.
#[test]
fn what_has_waited_through_a_correction_is_refused_and_spares_the_leaders_fragments() {
    let right = everything(&block(SLOT, &[SMALL; 2]));
    for route in Route::ALL {
        for before in [0, 2] {
            let (mut rig, change) = misled();
            change(&mut rig, schedule_of(0..20));
            // The leader has begun only its second set, so the stranger's first finds no rival.
            rig.send(&right[8..][..before]);
            assert_eq!(route.bring(&mut rig), 0, "{route:?}");
            rig.send(&[&right[..8], &right[8 + before..12]].concat());
            assert!(has_only_the_leaders_block(&rig), "{route:?}");
        }
    }
}

#[test]
fn a_command_that_has_waited_through_a_correction_does_not_shut_out_the_leader() {
    let (mut rig, change) = misled();
    Route::WholeBlock.bring(&mut rig);
    change(&mut rig, schedule_of(0..20));
    rig.send(&everything(&block(SLOT, &[SMALL; 2])));
    assert_eq!(rig.story(SLOT), "rrBL");
}

#[test]
fn readers_refuse_what_was_logged_under_a_schedule_that_came_and_went() {
    let (mut rig, change) = starting_with(schedule_of(0..20));
    let signers = rig.pipeline.books.signers();
    change(&mut rig, strangers_schedule());
    Route::WholeBlock.bring(&mut rig);
    // The sets are not durable yet when the schedule lapses, and when it is corrected.
    for next in [Schedule::default(), schedule_of(0..20)] {
        change(&mut rig, next);
        signers.schedule();
    }
    rig.commit();
    let at = rig.logged.iter().find(|it| matches!(it.record, Record::Set(_))).unwrap().position;
    assert!(!signers.admits_set(at, &strangers_sets()[0].0));
    rig.move_window(Window::EVERYTHING);
    assert!(!signers.admits_set(at, &strangers_sets()[0].0));
}
