//! Answers to polls, and to requests that the log fails.

use std::collections::BTreeSet;
use std::ops::Range;

use keelway_fragment::{Root, WholeSet};
use keelway_peers::{Answer, Call, Holding, Message, PackedPoll, Proof, Reply, Request};
use keelway_repair::serve::{Store, answer, answer_unready};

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

/// Bug 12402. The peer surveys and transfers as fast as it may, for 10 s.
#[test]
fn transfers_keep_a_quarter_of_a_peers_rate_whatever_else_it_asks() {
    let mut limit = keelway_repair::serve::RateLimit::default();
    let survey = Request::Blocks { slots: Vec::new() };
    let transfer = Request::Images { slot: 0, indices: 0..256 };
    let (mut surveys, mut transfers) = (0, 0);
    for now in (0..10_000).map(std::time::Duration::from_millis) {
        if limit.opens_at(false) <= now {
            limit.charge((&survey, false), 0, Default::default(), 1 << 20, now);
            surveys += 1;
        }
        if limit.opens_at(true) <= now {
            limit.charge((&transfer, true), 10 << 10, Default::default(), 1 << 20, now);
            transfers += 1;
        }
    }
    assert!(transfers >= 230, "{transfers} of 1,024");
    assert!(2 * surveys + transfers <= 1050, "{surveys} and {transfers} pass the rate");
}

/// Holds a block in every slot that the function names an id for.
struct Blocks<F>(F);

impl<F: Fn(u64) -> Option<u8>> Store for Blocks<F> {
    fn holdings(&self, slots: Range<u64>) -> Vec<(u64, Holding)> {
        let block = |slot: u64, version| {
            let mut id = [version; 32];
            id[..8].copy_from_slice(&slot.to_le_bytes());
            Holding { ranges: std::iter::once(0..1).collect(), id: Some(id), proof_kinds: 0 }
        };
        slots.filter_map(|slot| Some((slot, block(slot, self.0(slot)?)))).collect()
    }

    fn newest_slots(&self) -> Vec<u64> {
        Vec::new()
    }

    fn blocks(&self, slots: &[Range<u64>]) -> Answer {
        Log.blocks(slots)
    }

    fn sets(&self, slot: u64, indices: Range<u32>) -> Vec<WholeSet> {
        Log.sets(slot, indices)
    }

    fn chain(&self, slot: u64, root: &Root, indices: u32) -> Option<Vec<WholeSet>> {
        Log.chain(slot, root, indices)
    }

    fn proofs(&self, slot: u64) -> Option<Vec<Proof>> {
        Log.proofs(slot)
    }
}

/// The frame of a poll of 16 seats' window, from a node with this log.
fn packed_poll(asker: &impl Store) -> bytes::Bytes {
    let mut fingerprints = vec![0; 21_249];
    for (slot, held) in asker.holdings(0..21_249) {
        fingerprints[slot as usize] = held.fingerprint(7);
    }
    let call = Call { id: 1, request: Request::Holdings { first_slot: 0, salt: 7, fingerprints } };
    PackedPoll::encode(&call, |slot| slot < 21_000).unwrap()
}

fn offered(answer: Answer) -> Vec<u64> {
    let Answer::Holdings(held) = answer else { return Vec::new() };
    held.into_iter().map(|(slot, _)| slot).collect()
}

/// Bug 12401.
#[test]
fn a_packed_poll_is_short_and_finds_every_difference() {
    assert!(packed_poll(&Blocks(|_| None)).len() < 50);
    let asker = Blocks(|slot| (!(640..643).contains(&slot)).then_some(1));
    let frame = packed_poll(&asker);
    assert!(frame.len() < 5000, "{}", frame.len());
    let poll = Call::decode(&frame).unwrap().request;
    assert!(offered(answer(&poll, &asker)).is_empty());

    let peer = Blocks(|slot| match slot {
        5 => None,
        100 | 21_100 => Some(2),
        _ => Some(1),
    });
    let expected = (0..128).filter(|&slot| slot != 5).chain(640..643).chain([21_100]);
    assert_eq!(offered(answer(&poll, &peer)), Vec::from_iter(expected));
    // A starter that hides its log must not pass for one that serves, by naming what the asker has.
    assert_eq!(answer_unready(&poll, &peer, |slot| slot < 64), Answer::CatchingUp);
    assert_eq!(offered(answer_unready(&poll, &peer, |slot| slot == 641)), [641]);
}

#[test]
fn a_packed_poll_that_covers_too_many_slots_is_refused() {
    const SLOTS_AT: Range<usize> = 25..29;
    let frame = packed_poll(&Blocks(|_| Some(1)));
    let with_slots = |slots: u32| {
        let mut frame = frame.to_vec();
        frame[SLOTS_AT].copy_from_slice(&slots.to_le_bytes());
        Call::decode(&frame).is_some()
    };
    assert_eq!([21_248, 21_249, 45_056, 45_057].map(with_slots), [false, true, true, false]);
    assert!((0..frame.len()).all(|bytes| Call::decode(&frame[..bytes]).is_none()));
}
