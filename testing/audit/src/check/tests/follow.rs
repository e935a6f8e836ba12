//! Followers that get a block too soon, twice, spliced, or without its parent.

use super::*;

const CHILD: u64 = HONEST + 1;

/// The ranges and the `block` of two honest slots, and of another version of the second.
fn blocks() -> (Sent, [Vec<Got>; 3]) {
    let (mut leaders, mut sent) = (Leaders::new(CHAIN, 2, false), Sent::default());
    let events = [HONEST, CHILD, CHILD].map(|slot| {
        leaders.parent = sent.slots.get(&HONEST).map(|it| (HONEST, it.sets[1].root));
        let sets = leaders.produce(slot, Conduct::Honest).0.sets;
        let block = proto::Block {
            slot,
            id: sets[1].root.into(),
            parent_slot: sets[0].parent_slot,
            parent_id: sets[0].chained_root.into(),
            bytes: (sets[0].bytes + sets[1].bytes) as u64,
            alpenglow: None,
        };
        let events = vec![range(slot, &sets[0]), range(slot, &sets[1]), event(Kind::Block(block))];
        let conduct = if slot == CHILD { Conduct::Lie("equivocation") } else { Conduct::Honest };
        sent.slots.entry(slot).or_insert(SignedSlot { conduct, sets: vec![] }).sets.extend(sets);
        events
    });
    (sent, events)
}

/// What breaks if a follower of a node that has the first block gets these events, at `at_slot`.
/// The node's syncs are held from before that block until slot 105.
fn broken_by(early: bool, parts: &[(u64, &[Got])]) -> Vec<&'static str> {
    let (sent, [logged, ..]) = blocks();
    let entry = |got| Entry { at_us: 105 * SLOT_US, seen: Seen::Event(got) };
    let entries = logged.into_iter().map(entry).collect();
    let node = NodeRecord {
        runs: vec![Run::default()],
        held_syncs: Vec::from_iter(Some(99 * SLOT_US..105 * SLOT_US)),
        lives: vec![Life { role: Role::Prompt, start: Start::Oldest(Oldest {}), entries }],
        ..NodeRecord::default()
    };
    let given = parts.iter().flat_map(|&(at_slot, events)| {
        events.iter().map(move |got| Given { at_us: at_slot * SLOT_US, node: 0, got: got.clone() })
    });
    let followers = vec![Following { early, given: given.collect(), ..Following::default() }];
    let record = Record { sent, nodes: vec![node], followers, ..faultless() };
    let mut findings = Findings::default();
    crate::check::follow::check(&record, &Name::LostSyncs.scenario(), &mut findings);
    findings.broken()
}

#[test]
fn only_early_ranges_may_come_before_their_sync() {
    let (_, [block, ..]) = blocks();
    let previewed = [(101, &block[..2]), (105, &block[2..])];
    assert_eq!(broken_by(true, &previewed), [""; 0]);
    assert_eq!(broken_by(false, &previewed), ["after-sync"]);
    assert_eq!(broken_by(true, &[(101, &block)]), ["after-sync"]);
}

#[test]
fn a_splice_a_repeat_and_a_missing_ancestor_are_caught() {
    let (_, [parent, one, other]) = blocks();
    let reason = "diverged".into();
    let diverged =
        [event(Kind::Abandoned(proto::Abandoned { slot: CHILD, reason, ..Default::default() }))];
    for (events, broken) in [
        (&[&parent[..], &one[..1], &diverged, &other, &one][..], &[][..]),
        (&[&parent, &one[..1], &other[1..]], &["follow-order"]),
        (&[&parent, &one[..1], &one[..2]], &["follow-order"]),
        (&[&parent, &one, &one], &["follow-once"]),
        (&[&parent, &one[..1], &one[2..]], &["follow-bytes"]),
        (&[&one], &["follow-ancestors", "follow-complete"]),
    ] {
        assert_eq!(broken_by(true, &[(105, &events.concat())]), broken);
    }
}
