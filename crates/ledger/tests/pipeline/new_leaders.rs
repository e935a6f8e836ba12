//! A schedule that is corrected while another key's sets are on their way to the log.

use std::sync::Arc;

use keelway_fragment::{Keypair, Schedule, encode_set};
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
    change(&mut rig, Schedule::from_leaders([(SLOT, stranger().public())]));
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
    change(&mut rig, Schedule::from_leaders([(SLOT, stranger().public())]));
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
