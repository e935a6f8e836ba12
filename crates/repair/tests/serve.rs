//! Answers to polls, and to requests that the log fails.

use std::collections::BTreeSet;
use std::ops::Range;

use keelway_fragment::{Root, WholeSet};
use keelway_peers::{Answer, Holding, Message, Proof, Reply, Request};
use keelway_repair::serve::{Store, answer};

const HOSTILE_SLOTS: u64 = 50;
const HOLES: u32 = 4096;

/// The lowest slots are full of holes. The others are whole blocks. No set or proof can be read.
struct Log;

impl Store for Log {
    fn holdings(&self, slots: Range<u64>) -> Vec<(u64, Holding)> {
        let holding = |slot| {
            let (count, id) = if slot < HOSTILE_SLOTS { (HOLES, None) } else { (1, Some([1; 32])) };
            let ranges = (0..count).map(|n| 2 * n..2 * n + 1).collect();
            (slot, Holding { ranges, id, proof_kinds: 0 })
        };
        slots.map(holding).collect()
    }

    fn newest_slots(&self) -> Vec<u64> {
        Vec::new()
    }

    fn blocks(&self, _: &[Range<u64>]) -> Answer {
        Answer::CatchingUp
    }

    fn sets(&self, _: u64, _: Range<u32>) -> Vec<WholeSet> {
        Vec::new()
    }

    fn chain(&self, _: u64, _: &Root, _: u32) -> Option<Vec<WholeSet>> {
        None
    }

    fn proofs(&self, _: u64) -> Option<Vec<Proof>> {
        None
    }
}

#[test]
fn a_log_that_cannot_be_read_does_not_know() {
    let sets = Request::Chain { slot: 1, root: [1; 32], indices: 32 };
    for request in [sets, Request::Proofs { slot: 1, kinds: 1 }] {
        assert_eq!(answer(&request, &Log), Answer::Unknown);
    }
}

#[test]
fn slots_full_of_holes_hide_no_block_and_are_all_offered_in_time() {
    let mut offered = BTreeSet::new();
    for salt in 0..32 {
        let poll = Request::Holdings { first_slot: 0, salt, fingerprints: vec![0; 167] };
        let reply = Reply { id: 1, answer: answer(&poll, &Log) };
        assert!(reply.is_valid() && reply.encode().len() < 80 << 10);
        let Answer::Holdings(slots) = reply.answer else { panic!("a wrong answer") };
        assert_eq!(slots[HOSTILE_SLOTS as usize..], Log.holdings(HOSTILE_SLOTS..167));
        offered.extend(slots[0].1.ranges.iter().map(|range| range.start));
    }
    assert_eq!(offered.len(), HOLES as usize);
}

#[test]
fn a_transfer_that_overdraws_a_peers_rate_holds_up_no_poll() {
    let (mut limit, now) = (keelway_repair::serve::RateLimit::default(), std::time::Duration::ZERO);
    let request = Request::Images { slot: 0, indices: 0..256 };
    limit.charge((&request, true), 320 << 10, now, 32 << 10, now);
    assert_eq!((limit.opens_at(false), limit.opens_at(true).as_secs()), (now, 9));
}

/// Bug 9923.
#[test]
fn a_poll_of_a_window_of_many_seats_holds_up_no_transfer() {
    let (mut limit, now) = (keelway_repair::serve::RateLimit::default(), std::time::Duration::ZERO);
    let poll = Request::Holdings { first_slot: 0, salt: 0, fingerprints: vec![0; 21_249] };
    limit.set_seats(16);
    limit.charge((&poll, false), 0, now, 1 << 30, now);
    assert_eq!(limit.opens_at(true), now);
}

/// Bug 10300. Four of sixteen seats equivocate, and each slot has two kinds of proof.
#[test]
fn the_proofs_of_hostile_seats_hold_up_no_transfer() {
    let mut limit = keelway_repair::serve::RateLimit::default();
    let proof = keelway_peers::Proof { kind: 0, fragments: vec!["one".into(), "other".into()] };
    let request = Request::TakeProof(proof);
    limit.set_seats(16);
    for now in (0..200).map(|round| std::time::Duration::from_millis(50 * round)) {
        (0..8).for_each(|_| limit.charge((&request, false), 0, Default::default(), 1 << 30, now));
        assert!(limit.opens_at(true) <= now, "{now:?}");
    }
}
