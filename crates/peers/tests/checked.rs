//! What is left of a peer's answer once it is held against its request.

use bytes::Bytes;
use keelway_fragment::{
    Authentic, BlockEncoder, BlockPlan, Fragment, Keypair, PartialSet, PublicKey, Shape, Workspace,
};
use keelway_peers::checked::Leaders;
use keelway_peers::checked::{CheckedAnswer, OpenCalls};
use keelway_peers::{Answer, Call, Holding, Message, Reply, Request};

struct Unscheduled;

impl Leaders for Unscheduled {
    fn is_authentic(&self, _: u64, _: &[u8]) -> bool {
        true
    }

    fn leader(&self, _: u64) -> Option<PublicKey> {
        None
    }
}

fn check(request: &Request, answer: Answer) -> CheckedAnswer {
    Reply { id: 1, answer }.check(request, &Unscheduled).answer
}

fn held(slots: &[u64]) -> Vec<(u64, Holding)> {
    slots.iter().map(|&slot| (slot, Holding::default())).collect()
}

#[test]
fn a_page_names_each_asked_slot_once_and_leads_on() {
    let request = Request::Blocks { slots: vec![10..20, 30..40] };
    let page = |listed_below| {
        let held = held(&[35, 5, 12, 12, 20, 30, 12, 36]);
        check(&request, Answer::Blocks { held, listed_below, reaches_from: 0 })
    };
    let CheckedAnswer::Blocks(kept) = page(36) else { panic!() };
    assert_eq!(Vec::from_iter(kept.held.keys().copied()), [12, 30, 35]);
    assert!(matches!(page(10), CheckedAnswer::Wrong));
}

#[test]
fn a_poll_gets_at_most_two_slots_that_it_did_not_cover() {
    let request = Request::Holdings { first_slot: 10, salt: 0, fingerprints: vec![0; 5] };
    let answer = check(&request, Answer::Holdings(held(&[1, 11, 11, 14, 15, 16, 17])));
    let CheckedAnswer::Holdings(kept) = answer else { panic!() };
    assert_eq!(Vec::from_iter(kept.keys().copied()), [11, 14, 16, 17]);
}

#[test]
fn fragments_of_other_sets_are_left_out() {
    let first_fragments = |slot| {
        let plan = BlockPlan { chain_version: 7, slot, parent_offset: 1, parent_id: [0; 32] };
        let (shape, leader) = (Shape { k: 67, m: 1 }, Keypair::from_seed([1; 32]));
        let bytes = vec![0; 3 * shape.capacity(false)];
        let sets = BlockEncoder::new(plan).finish(&leader, shape, &bytes);
        Vec::from_iter(sets.map(|set| bytes::Bytes::from(set.fragments[0].clone())))
    };
    let request = Request::Sets { slot: 5, indices: 133..134, held: Vec::new() };
    let answer = Answer::Fragments([first_fragments(5), first_fragments(6)].concat());
    let CheckedAnswer::Fragments(kept) = check(&request, answer) else { panic!() };
    assert_eq!(Vec::from(kept), first_fragments(5)[1..2]);
}

#[test]
fn images_that_fail_the_leaders_check_are_told_from_none() {
    let plan = BlockPlan { chain_version: 7, slot: 5, parent_offset: 1, parent_id: [0; 32] };
    let leader = Keypair::from_seed([1; 32]);
    let set = BlockEncoder::new(plan).finish(&leader, Shape { k: 1, m: 1 }, &[0]).next().unwrap();
    let parity = Fragment::parse(&set.fragments[1], 7).unwrap();
    let parity = Authentic::check(parity, &leader.public()).unwrap();
    let set = PartialSet::new(parity).recover(&mut Workspace::default()).unwrap();
    let answer = |images| check(&Request::Images { slot: 5, indices: 0..1 }, Answer::Chain(images));
    assert!(matches!(answer(vec![set.image()]), CheckedAnswer::Unsigned));
    assert!(matches!(answer(Vec::new()), CheckedAnswer::Sets(none) if none.is_empty()));
}

#[test]
fn an_answer_of_another_kind_or_to_no_open_call_is_refused() {
    let request = Request::Proofs { slot: 5, kinds: 1 };
    for answer in [Answer::Taken, Answer::Holdings(Vec::new()), Answer::Proofs(Vec::new())] {
        assert!(matches!(check(&request, answer), CheckedAnswer::Wrong));
    }
    let mut open = OpenCalls::default();
    (1..4).for_each(|id| open.push(Call { id, request: request.clone() }));
    let is_taken =
        |id| open.check(Reply { id, answer: Answer::CatchingUp }, &Unscheduled).is_some();
    assert_eq!([9, 2, 1, 1, 3, 2].map(is_taken), [false, false, true, false, false, true]);
}

#[test]
fn a_poll_keeps_no_more_ranges_than_an_honest_answer_has() {
    let request = Request::Holdings { first_slot: 0, salt: 0, fingerprints: vec![0; 5] };
    let ranges = Vec::from_iter((0..32_768).map(|at| 2 * at..2 * at + 1));
    let offer = |slot| {
        let id = (slot == 0).then_some([1; 32]);
        (slot, Holding { ranges: ranges.clone(), id, proof_kinds: 0 })
    };
    let answer = check(&request, Answer::Holdings((0..5).map(offer).collect()));
    let CheckedAnswer::Holdings(offers) = answer else { panic!() };
    assert_eq!(Vec::from_iter(offers.values().map(|it| it.ranges.capacity())), [1, 8193, 1, 1, 1]);
}

#[test]
fn a_partial_answer_survives_the_wire_and_nested_ones_are_refused() {
    use keelway_peers::Message;

    let reply = Reply { id: 1, answer: Answer::Chain(Vec::new()).without(2, false) };
    let frame = reply.encode();
    assert_eq!(Reply::decode(&frame), Some(reply));
    let (id, (mark, rest)) = (&frame[..8], frame[8..].split_at(6));
    for depth in [2, 200_000] {
        assert_eq!(Reply::decode(&[id, &mark.repeat(depth), rest].concat()), None);
    }
}

#[test]
fn a_frame_with_images_means_the_same_whether_or_not_they_share_its_memory() {
    let images = [&b"one"[..], b"", b"three"].map(Bytes::from_static).to_vec();
    let longest = vec![Bytes::new(); 513];
    for answer in
        [Answer::Chain(images), Answer::Chain(longest), Answer::Chain(vec![]), Answer::Taken]
    {
        let frame = Reply { id: 7, answer }.encode();
        let cut = (0..=frame.len()).map(|len| frame[..len].to_vec());
        let flipped = (0..frame.len().min(64)).flat_map(|at| [1, 0x80].map(|bit| (at, bit)));
        let flipped =
            flipped.map(|(at, bit)| [&frame[..at], &[frame[at] ^ bit], &frame[at + 1..]].concat());
        for frame in cut.chain(flipped).chain([[&frame[..], &[0]].concat()]) {
            assert_eq!(Reply::decode(&frame), Reply::decode_shared(frame.into()));
        }
    }
}

#[test]
fn a_request_for_many_slots_keeps_to_the_limits_of_one() {
    let is_valid = |slots, indices| {
        let parts = (0..slots).map(|slot| (slot, 0..indices)).collect();
        Call { id: 1, request: Request::ManyImages { parts } }.is_valid()
    };
    assert!(is_valid(64, 8));
    assert!(!is_valid(65, 1) && !is_valid(2, 257) && !is_valid(2, 0));
}
