//! Each lie gets its kind and a proof, whatever order the evidence comes in and wherever it is kept.

use keelway_fragment::{Keypair, Shape, Stage, encode_set_with, offset};
use keelway_intake::Outcome;
use keelway_types::{ConflictKind, Window};
use rand::seq::SliceRandom;

use crate::rig::*;

/// Two sets of slot 9, of which the first is honest, that break the rule.
fn lie(kind: ConflictKind) -> [Set; 2] {
    let [first, second, last] = block(9, &[SMALL; 3]).try_into().ok().unwrap();
    match kind {
        ConflictKind::Equivocation => [second.edited(|_| {}), second],
        ConflictKind::Overlap => [first, second.edited(|plan| plan.key.index = 2)],
        ConflictKind::ParityOverlap => [first, last.edited(|plan| plan.coding.first_parity = 3)],
        ConflictKind::Chain => [first, second.edited(|plan| plan.chained_root = [5; 32])],
        ConflictKind::Parent => [first, last.edited(|plan| plan.parent_offset = 2)],
        ConflictKind::PastEnd => {
            let beyond = first.edited(|plan| (plan.key.index, plan.coding.first_parity) = (50, 50));
            [last, beyond]
        }
        ConflictKind::BadSet | ConflictKind::ParentRoot | ConflictKind::ChainBreak => {
            unreachable!()
        }
    }
}

/// Too little to recover, and enough to show everything about a set.
fn glimpse(set: &Set) -> Vec<Vec<u8>> {
    vec![set.data().last().unwrap().clone(), set.parity()[0].clone()]
}

#[test]
fn a_conflict_between_sets_is_proven_from_memory_or_from_the_log() {
    use ConflictKind::*;
    for kind in [Equivocation, Overlap, ParityOverlap, Chain, PastEnd, Parent] {
        for variant in 0..16 {
            let [swap, first_whole, second_whole, restart] =
                [1, 2, 4, 8].map(|bit| variant & bit > 0);
            let mut sets = lie(kind);
            if swap {
                sets.reverse();
            }
            let part = |set: &Set, whole| if whole { set.parity().to_vec() } else { glimpse(set) };
            let mut rig = Rig::new();
            rig.send(&part(&sets[0], first_whole));
            assert_eq!(rig.proven_conflicts(), []);
            if restart {
                rig.stop_and_start();
            }
            rig.send(&part(&sets[1], second_whole));
            assert_eq!(rig.proven_conflicts(), [kind], "variant {variant}");
            rig.send(&everything(&block(9, &[SMALL; 3])));
            let story = rig.story(9).replace(['c', 'd'], "");
            assert!(story == "A" || story == "rA", "{kind} {variant}: {story}");
        }
    }
}

#[test]
fn a_second_end_marker_ends_the_slot_instead_of_leaving_it_waiting() {
    let (short, long) = (block(9, &[SMALL; 2]), block(9, &[SMALL; 4]));
    let mut rig = Rig::new();
    rig.send(&long[3].data()[3..]);
    rig.send(&short[1].data()[3..]);
    assert_eq!(rig.proven_conflicts(), [ConflictKind::PastEnd]);
    assert_eq!(rig.story(9), "cA");
}

#[test]
fn a_failed_set_is_never_tried_again_not_even_after_a_restart() {
    let honest = &block(9, &[EVEN])[0];
    let spoiled = encode_set_with(&leader(), &honest.plan, &honest.payload, |stage, at, bytes| {
        bytes[500] ^= u8::from(stage == Stage::BeforeHashing && at == 63);
    });
    let mut rig = Rig::new();
    rig.send(&spoiled.fragments[1..33]);
    rig.send(&spoiled.fragments);
    assert_eq!(rig.pipeline.counters().recoveries, 1);
    rig.crash_and_start();
    rig.send(&spoiled.fragments);
    assert_eq!(rig.pipeline.counters().recoveries, 0);
    assert_eq!(rig.proven_conflicts(), [ConflictKind::BadSet]);
    assert_eq!(rig.story(9), "cA");
}

#[test]
fn a_wrong_parent_root_is_reported_in_either_order_and_abandons_nothing() {
    let blocks = [block(8, &[SMALL; 2]), block(9, &[SMALL; 2])];
    for order in [[0, 1], [1, 0]] {
        let mut rig = Rig::new();
        order.iter().for_each(|&place| rig.send(&everything(&blocks[place])));
        assert_eq!(rig.proven_conflicts(), [ConflictKind::ParentRoot]);
        blocks.iter().for_each(|sets| rig.assert_delivered(sets));
    }
}

#[test]
fn one_root_under_two_names_is_reported_however_many_sets_were_dropped_before() {
    for (other_slot, conflicts) in [(9u64, 1), (12, 2)] {
        let mut rig = Rig::new();
        let sets = block(9, &[SMALL; 400]);
        let rename = |stage, position, bytes: &mut [u8]| {
            if (stage, position) == (Stage::BeforeHashing, 1) {
                bytes[offset::SLOT..][..8].copy_from_slice(&other_slot.to_le_bytes());
                bytes[offset::INDEX..][..4].copy_from_slice(&5_001u32.to_le_bytes());
                bytes[offset::SET_INDEX..][..4].copy_from_slice(&5_000u32.to_le_bytes());
            }
        };
        let twins = encode_set_with(&leader(), &sets[398].plan, &[], rename).fragments;
        let flood = sets[..398].iter().map(|set| &set.data()[0]);
        rig.send(&Vec::from_iter(flood.chain(&twins[..1]).cloned()));
        rig.stop_and_start();
        rig.send(&twins[1..2]);
        rig.move_window(rig.setup.window);
        assert_eq!(rig.proven_conflicts(), vec![ConflictKind::BadSet; conflicts]);
    }
}

#[test]
fn a_disputed_parent_is_no_evidence_against_its_child() {
    let (parent, rival) = (block(8, &[SMALL]), block_on(8, &[SMALL], [0; 32], 1));
    let mut rig = Rig::new();
    rig.send(&everything(&parent));
    rig.send(&everything(&rival));
    rig.send(&everything(&block_on(9, &[SMALL], rival[0].root, 0)));
    assert_eq!((rig.story(8), rig.story(9)), ("rBc".into(), "rB".into()));
    assert_eq!(rig.pipeline.counters()[Outcome::Conflicting], 8);
}

#[test]
fn no_leader_is_accused_on_a_signature_that_is_not_its_own() {
    let honest = block(9, &[SMALL; 2]);
    let mut forged = Vec::new();
    for set in block_on(9, &[SMALL; 3], [0; 32], 1) {
        let outsider = Keypair::from_seed([2; 32]);
        for mut fragment in encode_set_with(&outsider, &set.plan, &[], |_, _, _| {}).fragments {
            forged.push(fragment.clone());
            fragment[..offset::VARIANT].copy_from_slice(&honest[0].fragments[0][..offset::VARIANT]);
            forged.push(fragment);
        }
    }
    let mut rig = Rig::new();
    for burst in [&forged, &glimpse(&honest[0]), &forged, &everything(&honest), &forged] {
        rig.send(burst);
    }
    assert_eq!(rig.story(9), "rrB");
}

#[test]
fn a_slot_of_too_many_sets_is_abandoned_and_freed() {
    let sets = block(9, &[Shape { k: 1, m: 1 }; 16_386]);
    let packets: Vec<_> = sets[1..].iter().map(|set| set.parity()[0].clone()).collect();
    let mut rig = Rig::new();
    rig.send(&packets[..16_384]);
    assert_eq!(rig.story(9), "");
    rig.send(&packets[16_384..]);
    rig.send(&sets[0].fragments);
    assert_eq!(rig.story(9), "A");
    assert_eq!(rig.pipeline.books.sequencer().tracked_sets(), 0);
}

#[test]
fn nothing_of_a_batch_is_delivered_ahead_of_evidence_in_it() {
    let sets = block(9, &[SMALL; 2]);
    let beyond = sets[0].edited(|plan| (plan.key.index, plan.coding.first_parity) = (50, 50));
    for seed in 0..20 {
        let mut packets = [everything(&sets), beyond.fragments.clone()].concat();
        packets.shuffle(&mut rng(seed));
        let mut rig = Rig::new();
        rig.send(&packets);
        assert_eq!(rig.proven_conflicts(), [ConflictKind::PastEnd]);
        assert_eq!(rig.story(9), "cA", "seed {seed}");
    }
}

#[test]
fn the_first_kind_that_a_batch_shows_comes_first() {
    let (one, two) = (block(9, &[SMALL; 2]), block_on(9, &[SMALL; 2], [0; 32], 1));
    let mut rig = Rig::new();
    rig.send(&[glimpse(&one[0]), glimpse(&two[0]), glimpse(&two[1])].concat());
    assert_eq!(rig.proven_conflicts()[0], ConflictKind::Equivocation);
}

/// The fragments of a set of slot 9 whose leader changed some bytes of position 5.
fn with_odd_parity(at: usize, value: u8) -> Vec<Vec<u8>> {
    let honest = &block(9, &[SMALL])[0];
    let lie = |stage, position, bytes: &mut [u8]| {
        if stage == Stage::BeforeHashing && position == 5 {
            bytes[at] = value;
        }
    };
    encode_set_with(&leader(), &honest.plan, &honest.payload, lie).fragments
}

#[test]
fn two_fragments_show_a_bad_set_across_owners_slots_and_restarts() {
    let lies =
        [(offset::SET_INDEX, 2), (offset::SET_INDEX, 90), (offset::SLOT, 20), (offset::M, 3)];
    for ((at, value), restart) in lies.into_iter().flat_map(|lie| [(lie, false), (lie, true)]) {
        let fragments = with_odd_parity(at, value);
        let mut rig = Rig::new();
        rig.send(&fragments[4..5]);
        if restart {
            rig.stop_and_start();
        }
        rig.send(&fragments[5..6]);
        let slots = if at == offset::SLOT { 2 } else { 1 };
        assert_eq!(rig.proven_conflicts(), vec![ConflictKind::BadSet; slots], "{at} {restart}");
        assert_eq!(rig.story(9).replace('d', ""), "cA");
    }
}

#[test]
fn evidence_that_came_in_pieces_outlasts_any_order_of_drops() {
    use ConflictKind::*;
    for kind in [Overlap, ParityOverlap, Chain, PastEnd, Parent] {
        let [first, second] = lie(kind);
        for seed in 0..24 {
            // An overlap shows in data alone, and then only in the data that reaches furthest.
            let mut pieces = first.fragments[..if kind == Overlap { 4 } else { 5 }].to_vec();
            pieces.shuffle(&mut rng(seed));
            let mut rig = Rig::new();
            for piece in pieces.chunks(1 + seed as usize % 2) {
                rig.send(piece);
                rig.stop_and_start();
            }
            rig.send(&glimpse(&second));
            assert_eq!(rig.proven_conflicts(), [kind], "seed {seed}");
        }
    }
}

#[test]
fn a_set_past_the_end_of_the_largest_block_is_a_conflict_and_hides_no_other() {
    let sets = block(9, &[Shape { k: 1, m: 1 }; 16_384]);
    let last = &sets[16_383];
    let extra = last.edited(|plan| {
        (plan.key.index, plan.coding.first_parity, plan.chained_root) = (16_384, 16_384, last.root);
    });
    let mut rig = Rig::new();
    rig.send(&sets.iter().map(|set| set.parity()[0].clone()).collect::<Vec<_>>());
    assert!(rig.story(9).ends_with('B'));
    rig.send(&extra.fragments);
    rig.send(&sets[0].edited(|_| {}).fragments);
    assert_eq!(rig.proven_conflicts(), [ConflictKind::PastEnd, ConflictKind::Equivocation]);
}

#[test]
fn a_node_that_gets_only_what_is_forwarded_proves_the_same_conflict() {
    let (sets, rival) = (block(9, &[SMALL; 2]), block_on(9, &[SMALL], [0; 32], 1));
    let inside = sets[1].edited(|plan| plan.key.index -= 1);
    let shares_parity = sets[1].edited(|plan| plan.coding.first_parity -= 1);
    for (second, kind) in [
        (&rival[0].data()[0], ConflictKind::Equivocation),
        (&inside.data()[0], ConflictKind::Overlap),
        (&shares_parity.parity()[0], ConflictKind::ParityOverlap),
    ] {
        let relay = Some(std::sync::Arc::new(|_, _| true) as _);
        let (mut upstream, mut downstream) =
            (Rig::with(Setup { relay, ..Setup::default() }), Rig::new());
        upstream.send(&sets[0].fragments);
        (0..2).for_each(|_| upstream.send(std::slice::from_ref(second)));
        let forwarded = Vec::from_iter(
            upstream.pipeline.take_relayed().into_iter().map(|it| it.bytes.to_vec()),
        );
        assert_eq!(forwarded.len(), sets[0].fragments.len() + 1, "each goes once");
        downstream.send(&forwarded);
        assert_eq!(downstream.proven_conflicts(), [kind]);
    }
}

#[test]
fn an_incomplete_sets_conflict_is_not_logged_again_after_a_restart() {
    let versions = [0, 1].map(|it| block_on(9, &[SMALL], [0; 32], it)[0].data()[0].clone());
    let mut rig = Rig::new();
    rig.send(&versions);
    rig.crash_and_start();
    rig.send(&versions);
    assert_eq!(rig.story(9), "cA");
}

#[test]
fn a_batch_keeps_the_packets_that_show_most_of_an_old_set() {
    let window = Window { first: 50, ..Window::EVERYTHING };
    let (mut rig, sets) = (Rig::with(Setup { window, ..Setup::default() }), block(9, &[SMALL; 2]));
    rig.send(&everything(&sets));
    let telling = sets.iter().flat_map(|set| [set.data().last().unwrap(), &set.parity()[0]]);
    assert!(rig.pipeline.worker.refused.iter().eq(telling));
}

#[test]
fn a_worker_that_is_told_to_keep_few_old_packets_copies_no_more() {
    let window = Window { first: 50, ..Window::EVERYTHING };
    let mut rig = Rig::with(Setup { window, ..Setup::default() });
    rig.pipeline.worker.most_refused = 4;
    rig.send(&everything(&block(9, &[SMALL; 10])));
    assert_eq!(rig.pipeline.worker.refused.len(), 4);
}

/// Bug 11037.
#[test]
fn a_closed_slots_packet_is_kept_for_a_check_against_the_log() {
    let (mut rig, sets) = (Rig::new(), block(9, &[SMALL]));
    rig.pipeline.shared.owner().command(keelway_types::Command::Close { slot: 9 });
    rig.send(&sets[0].data()[..1]);
    assert_eq!(rig.pipeline.counters()[Outcome::SlotClosed], 1);
    assert_eq!(rig.pipeline.worker.refused, sets[0].data()[..1]);
}
