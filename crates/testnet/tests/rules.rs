//! The checker accepts a right stream, and catches each way of being wrong.

use bytes::Bytes;
use keelway_client::proto::{Abandoned, Block, Conflict, DroppedSet, Gap, Late, Range};
use keelway_client::{Event, FetchedBlock, Kind};
use keelway_testnet::CHAIN_VERSION;
use keelway_testnet::check::{FollowRules, StreamRules, fetched_version};
use keelway_testnet::traffic::{Chain, Lie, Seed};

const HONEST: u64 = 11;
const LYING: u64 = 12;

fn chain(lie: Lie) -> Chain {
    Chain { lies: vec![lie], ..Chain::honest(Seed(3), CHAIN_VERSION, 10..14, 70_000) }
}

/// A range for each of these sets of the slot, and then a block.
fn deliver(chain: &Chain, slot: u64, sets: &[usize]) -> Vec<Kind> {
    let signed = chain.signer().sign(slot).unwrap();
    let range = |&set: &usize| {
        let spec = &signed.plan.sets[set];
        let mut data = vec![0; spec.bytes];
        spec.content.fill(&mut data);
        Range {
            slot,
            start: spec.index,
            end: spec.end(),
            root: signed.sets[set].root.to_vec().into(),
            chained_root: signed.chained_roots[set].to_vec().into(),
            parent_slot: slot - u64::from(spec.parent_offset),
            batch_ends: spec.ends_batch().then_some(spec.bytes as u32).into_iter().collect(),
            ready_unix_us: 0,
            data: data.into(),
            voids_earlier: false,
        }
    };
    let ranges: Vec<_> = sets.iter().map(range).collect();
    let block = Block {
        slot,
        id: ranges[ranges.len() - 1].root.clone(),
        parent_slot: ranges[0].parent_slot,
        parent_id: ranges[0].chained_root.clone(),
        bytes: ranges.iter().map(|range| range.data.len() as u64).sum(),
        alpenglow: None,
    };
    ranges.into_iter().map(Kind::Range).chain([Kind::Block(block)]).collect()
}

fn numbered(kinds: Vec<Kind>) -> Vec<Event> {
    (1..)
        .zip(kinds)
        .map(|(seq, kind)| Event { seq, kind: Some(kind), ..Event::default() })
        .collect()
}

fn check(chain: &Chain, rules: &mut StreamRules, events: &[Event]) -> Result<(), String> {
    events.iter().try_for_each(|event| {
        let plan = event.kind.as_ref().and_then(Kind::slot).and_then(|slot| chain.plan(slot));
        rules.check(chain, event, plan.as_ref()).map(drop)
    })
}

#[track_caller]
fn assert_caught(chain: &Chain, kinds: Vec<Kind>, words: &str) {
    let error = check(chain, &mut StreamRules::default(), &numbered(kinds)).unwrap_err();
    assert!(error.contains(words), "{error:?} lacks {words:?}");
}

fn flipped(bytes: &Bytes) -> Bytes {
    let mut bytes = bytes.to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    bytes.into()
}

fn conflict(slot: u64, kind: &str) -> Kind {
    Kind::Conflict(Conflict { slot, kind: kind.into(), ..Conflict::default() })
}

fn abandoned(slot: u64) -> Kind {
    Kind::Abandoned(Abandoned { slot, reason: "conflict".into(), ..Abandoned::default() })
}

#[test]
fn either_version_of_a_split_block_passes_but_no_splice() {
    let chain = chain(Lie::Split);
    for version in [[0, 1, 2], [3, 4, 5]] {
        let stream = [
            deliver(&chain, HONEST, &[0, 1, 2]),
            deliver(&chain, LYING, &version),
            vec![conflict(LYING, "equivocation")],
        ];
        assert_eq!(check(&chain, &mut StreamRules::default(), &numbered(stream.concat())), Ok(()));
    }
    assert_caught(&chain, deliver(&chain, LYING, &[0, 4, 5]), "not a valid set");
}

#[test]
fn any_wrong_field_is_caught() {
    let chain = chain(Lie::Chain);
    let range_faults: [fn(&mut Range); 7] = [
        |range| range.data = flipped(&range.data),
        |range| range.data.truncate(100),
        |range| range.end += 1,
        |range| range.root = flipped(&range.root),
        |range| range.chained_root = flipped(&range.chained_root),
        |range| range.parent_slot -= 1,
        |range| range.batch_ends.push(5),
    ];
    for fault in range_faults {
        let mut stream = deliver(&chain, HONEST, &[0, 1, 2]);
        let Kind::Range(range) = &mut stream[1] else { unreachable!() };
        fault(range);
        assert_caught(&chain, stream, "slot 11");
    }
    let block_faults: [fn(&mut Block); 4] = [
        |block| block.id = flipped(&block.id),
        |block| block.parent_id = flipped(&block.parent_id),
        |block| block.parent_slot -= 1,
        |block| block.bytes += 1,
    ];
    for fault in block_faults {
        let mut stream = deliver(&chain, HONEST, &[0, 1, 2]);
        let Kind::Block(block) = &mut stream[3] else { unreachable!() };
        fault(block);
        assert_caught(&chain, stream, "event 4");
    }
}

#[test]
fn gaps_repeats_and_partial_blocks_are_caught() {
    let chain = chain(Lie::Chain);
    let whole = deliver(&chain, HONEST, &[0, 1, 2]);
    assert_caught(&chain, deliver(&chain, HONEST, &[0, 2]), "starts at 64, not at 32");
    assert_caught(&chain, deliver(&chain, HONEST, &[0, 0]), "starts at 0, not at 32");
    assert_caught(&chain, deliver(&chain, HONEST, &[0, 1]), "before its end marker");
    assert_caught(&chain, [whole.clone(), whole.clone()].concat(), "already ended");

    let mut events = numbered(whole);
    events[3].seq += 1;
    assert_eq!(
        check(&chain, &mut StreamRules::default(), &events),
        Err("event 5 follows event 3".into())
    );
}

#[test]
fn a_new_log_may_renumber_but_not_repeat() {
    let (chain, mut rules) = (chain(Lie::Chain), StreamRules::default());
    let whole = deliver(&chain, HONEST, &[0, 1, 2]);
    check(&chain, &mut rules, &numbered(whole[..2].to_vec())).unwrap();
    rules.log_changed();
    assert!(check(&chain, &mut rules.clone(), &numbered(whole.clone())).is_err());
    assert_eq!(check(&chain, &mut rules, &numbered(whole[2..].to_vec())), Ok(()));
}

#[test]
fn a_set_that_breaks_a_rule_may_not_be_delivered() {
    for lie in [Lie::BadSet, Lie::ParityOverlap, Lie::Chain, Lie::Parent] {
        assert_caught(&chain(lie), deliver(&chain(lie), LYING, &[0, 1, 2]), "not a valid set");
    }
    let chain = chain(Lie::PastEnd);
    assert_caught(&chain, deliver(&chain, LYING, &[0, 1, 2, 3]), "not a valid set");
    let late = [vec![conflict(LYING, "past_end")], deliver(&chain, LYING, &[0])].concat();
    assert_caught(&chain, late, "after a conflict");
}

#[test]
fn false_accusations_are_caught() {
    let chain = chain(Lie::ParentRoot);
    assert_caught(&chain, vec![conflict(HONEST, "equivocation")], "accused");
    assert_caught(&chain, vec![conflict(HONEST, "parent_root")], "accused");
    assert_caught(&chain, vec![abandoned(HONEST)], "without cause");
    assert_caught(&chain, vec![conflict(LYING, "parent_root"), abandoned(LYING)], "without cause");
    assert_caught(&chain, vec![conflict(99, "bad_set")], "signed nothing");
    let bogus = DroppedSet { slot: HONEST, set: 7, ..DroppedSet::default() };
    assert_caught(&chain, vec![Kind::Drop(bogus)], "no leader signed");
}

fn gap(first_slot: u64, last_slot: u64) -> Vec<Kind> {
    vec![Kind::Gap(Gap { first_slot, last_slot, maybe_had: false })]
}

#[test]
fn false_gaps_are_caught() {
    let chain = chain(Lie::Chain);
    let whole = deliver(&chain, HONEST, &[0, 1, 2]);
    assert_caught(&chain, [whole.clone(), gap(10, 11)].concat(), "has ended otherwise");
    assert_caught(&chain, [whole[..1].to_vec(), gap(11, 12)].concat(), "is being delivered");
    assert_caught(&chain, [gap(10, 11), whole].concat(), "an earlier gap named this slot");
    assert_caught(&chain, [gap(10, 11), gap(11, 12)].concat(), "in an earlier gap");

    let mut rules = StreamRules::default();
    rules.note_tip(12);
    assert_eq!(check(&chain, &mut rules.clone(), &numbered(gap(10, 11))), Ok(()));
    assert!(check(&chain, &mut rules, &numbered(gap(10, 12))).unwrap_err().contains("to come"));
}

#[test]
fn a_missed_ancestor_on_a_fork_is_a_hole_and_a_skipped_slot_is_not() {
    // 10 <- 11 <- 13 <- 16 and 10 <- 12, with 14 skipped. 15 falsely names 14.
    let parents = [(12, Some(10)), (13, Some(11)), (14, None), (15, Some(14)), (16, Some(13))];
    let chain =
        Chain { parents: parents.into(), ..Chain::honest(Seed(3), CHAIN_VERSION, 10..17, 1) };
    let blocks = [12, 15, 16].map(|slot| deliver(&chain, slot, &[0])).concat();
    let holes = |mut rules: StreamRules, gaps: Vec<Kind>| {
        check(&chain, &mut rules, &numbered([blocks.clone(), gaps].concat())).unwrap();
        rules.holes(&chain)
    };
    assert_eq!(holes(StreamRules::from_slot(10), vec![]), [10, 11, 13]);
    assert_eq!(holes(StreamRules::from_slot(11), gap(13, 13)), [11]);
    assert_eq!(holes(StreamRules::default(), vec![]), [13]);
    assert_eq!(holes(StreamRules::joining_before(14), vec![]), [0; 0]);
}

fn late(slot: u64, maybe_had: bool) -> Vec<Kind> {
    vec![Kind::Late(Late { slot, maybe_had, ..Late::default() })]
}

#[test]
fn late_comes_once_and_only_after_a_gap_or_an_expiry() {
    let chain = chain(Lie::Chain);
    let expired = |slot| {
        vec![Kind::Abandoned(Abandoned { slot, reason: "expired".into(), ..Abandoned::default() })]
    };
    let whole = deliver(&chain, HONEST, &[0, 1, 2]);
    for ending in [gap(10, 11), [whole[..1].to_vec(), expired(HONEST)].concat()] {
        let stream = [ending, late(HONEST, false)].concat();
        let mut rules = StreamRules::default();
        assert_eq!(check(&chain, &mut rules, &numbered(stream.clone())), Ok(()));
        assert_caught(&chain, [stream, late(HONEST, false)].concat(), "twice");
        rules.log_changed();
        assert!(check(&chain, &mut rules.clone(), &numbered(late(HONEST, false))).is_err());
        assert!(check(&chain, &mut rules.clone(), &numbered(gap(11, 11))).is_err());
        assert_eq!(check(&chain, &mut rules, &numbered(late(HONEST, true))), Ok(()));
    }
    assert_caught(&chain, late(HONEST, false), "no gap or abandoned");
    assert_caught(&chain, [whole[..1].to_vec(), late(HONEST, false)].concat(), "no gap");
    assert_caught(&chain, [whole, late(HONEST, false)].concat(), "it has the block");
    assert_caught(&chain, [gap(10, 11), late(HONEST, true)].concat(), "never changed");
    let accused = [expired(LYING), vec![conflict(LYING, "chain")], late(LYING, false)];
    assert_caught(&chain, accused.concat(), "after a conflict");

    let mut rules = StreamRules::default();
    check(&chain, &mut rules, &numbered(vec![conflict(LYING, "chain"), abandoned(LYING)])).unwrap();
    rules.log_changed();
    assert!(check(&chain, &mut rules, &numbered(late(LYING, false))).is_err());
}

#[test]
fn a_fetched_block_must_be_whole_valid_and_exact() {
    let version = |lie, slot, sets: &[usize], fault: fn(&mut FetchedBlock)| {
        let (chain, mut fetched) = (chain(lie), FetchedBlock::default());
        for kind in deliver(&chain, slot, sets) {
            match kind {
                Kind::Range(range) => {
                    let offset = fetched.pieces.concat().len() as u32;
                    fetched.batch_ends.extend(range.batch_ends.iter().map(|end| offset + end));
                    fetched.pieces.push(range.data);
                }
                Kind::Block(block) => fetched.block = block,
                _ => unreachable!(),
            }
        }
        fault(&mut fetched);
        let signed = chain.signer().sign(slot).unwrap();
        let roots = signed.sets.iter().map(|set| set.root).zip(signed.chained_roots);
        fetched_version(&fetched, &signed.plan, &roots.collect::<Vec<_>>())
    };
    assert_eq!(version(Lie::Split, LYING, &[3, 4, 5], |_| {}), Some(5));
    assert_eq!(version(Lie::Split, LYING, &[3, 4], |_| {}), None);
    assert_eq!(version(Lie::Parent, LYING, &[0, 1, 2], |_| {}), None);
    let faults: [fn(&mut FetchedBlock); 4] = [
        |it| it.pieces[1] = flipped(&it.pieces[1]),
        |it| it.block.parent_id = flipped(&it.block.parent_id),
        |it| it.block.parent_slot -= 1,
        |it| it.batch_ends.push(5),
    ];
    for fault in faults {
        assert_eq!(version(Lie::Chain, HONEST, &[0, 1, 2], fault), None);
    }
}

#[test]
fn a_fill_may_give_a_block_after_its_gap_but_only_once_and_from_index_0() {
    let chain = chain(Lie::Chain);
    let filled = |fills: bool, blocks: &[&[usize]]| {
        let mut rules = StreamRules::default();
        if fills {
            rules.allow_fills();
        }
        let own = blocks.iter().flat_map(|sets| deliver(&chain, HONEST, sets));
        let own = own.map(|kind| Event { kind: Some(kind), ..Event::default() });
        check(&chain, &mut rules, &numbered(gap(10, 11)).into_iter().chain(own).collect::<Vec<_>>())
    };
    assert_eq!(filled(true, &[&[0, 1, 2]]), Ok(()));
    assert!(filled(false, &[&[0, 1, 2]]).is_err());
    assert!(filled(true, &[&[1, 2]]).is_err());
    assert!(filled(true, &[&[0, 1, 2], &[0, 1, 2]]).unwrap_err().contains("again"));
}

fn follow(chain: &Chain, parts: &[&[Kind]]) -> Result<FollowRules, String> {
    let mut rules = FollowRules::default();
    for kind in parts.concat() {
        rules.check(chain, &kind, kind.slot().and_then(|slot| chain.plan(slot)).as_ref())?;
    }
    Ok(rules)
}

#[test]
fn a_follower_may_get_both_versions_but_no_splice_and_no_repeat() {
    let chain = chain(Lie::Split);
    let [one, other] = [[0, 1, 2], [3, 4, 5]].map(|sets| deliver(&chain, LYING, &sets));
    let honest = deliver(&chain, HONEST, &[0, 1, 2]);
    let diverged = |slot| {
        [Kind::Abandoned(Abandoned { slot, reason: "diverged".into(), ..Abandoned::default() })]
    };
    let accused = [conflict(LYING, "equivocation")];
    follow(&chain, &[&one[..2], &diverged(LYING), &other, &honest, &accused, &one]).unwrap();
    for (parts, words) in [
        (&[&one[..1], &other[1..]][..], "not a valid set"),
        (&[&one[..2], &other], "starts at 0"),
        (&[&one, &other, &one], "a block comes twice"),
        (&[&honest, &honest[..1]], "a block that has come"),
        (&[&honest[..2], &honest[1..]], "starts at 32"),
        (&[&honest[..1], &diverged(HONEST)], "without cause"),
        (&[&accused, &accused], "a conflict comes twice"),
    ] {
        let error = follow(&chain, parts).unwrap_err();
        assert!(error.contains(words), "{error:?} lacks {words:?}");
    }
}

#[test]
fn a_follower_with_the_other_version_of_a_parent_still_misses_it() {
    let chain = chain(Lie::Split);
    let [parent, other] = [[0, 1, 2], [3, 4, 5]].map(|sets| deliver(&chain, LYING, &sets));
    let child = deliver(&chain, LYING + 1, &[0, 1, 2]);
    let missing = |parts| Vec::from_iter(follow(&chain, parts).unwrap().missing_parents(&chain));
    let (without, with) = ([&other[..], &child], [&other[..], &child, &parent]);
    assert_eq!([missing(&without), missing(&with)], [vec![(LYING, 2)], vec![]]);
}

#[test]
fn a_power_cut_excuses_the_events_of_a_slot_that_it_tore_and_no_more() {
    let chain = chain(Lie::Chain);
    let passes = |cut: std::ops::Range<u64>, reason: &str, next_seq: u64| {
        let mut rules = StreamRules::default();
        rules.note_power_cut(cut);
        let restart = Kind::Restart(Default::default());
        let end = Kind::Abandoned(Abandoned {
            slot: HONEST,
            reason: reason.into(),
            ..Abandoned::default()
        });
        let events = [(1, restart.clone()), (0, end), (next_seq, restart)];
        let events = events.map(|(seq, kind)| Event { seq, kind: Some(kind), ..Event::default() });
        check(&chain, &mut rules, &events).is_ok()
    };
    // The slot has three ranges and a block.
    assert!(passes(11..12, "lost", 6));
    assert!(!passes(11..12, "lost", 7));
    assert!(!passes(11..12, "expired", 2));
    assert!(!passes(12..14, "lost", 2));
}
