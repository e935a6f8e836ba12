//! The state machine, fed by sources that know nothing of each other.

use std::time::Duration;

use bytes::Bytes;
use keelway_fragment::Keypair;
use keelway_proto::{
    BegunVersion, Block, BlockName, FollowKind, FollowRequest, Inventory, LARGEST_MESSAGE_BYTES,
    MOST_ENTRIES, Range,
};
use keelway_stream::follow::{Fit, Gate, MISSING_AFTER, MOST_SEARCHES, SCAN_PERIOD};
use prost::Message;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::consumer::Consumer;

const START: Duration = Duration::ZERO;

/// Each leader has a hundred slots in a row.
fn gate_for(has: &Inventory) -> Gate {
    let leaders: [_; 10] = std::array::from_fn(|nth| Keypair::from_seed([nth as u8; 32]).public());
    let has = Inventory::try_from(FollowRequest::from(has)).unwrap();
    Gate::new(has, move |slot| leaders.get(slot as usize / 100).copied(), START)
}

pub fn block((slot, id): BlockName, (parent_slot, parent_id): BlockName) -> Block {
    let (id, parent_id) = (id.to_vec().into(), parent_id.to_vec().into());
    Block { slot, id, parent_slot, parent_id, bytes: 0, alpenglow: None }
}

/// It has a block in each first slot, whose parent in the second it lacks.
fn orphans(links: impl IntoIterator<Item = (u64, u64)>) -> Inventory {
    let blocks = links.into_iter().map(|(slot, parent)| block((slot, [1; 32]), (parent, [2; 32])));
    let (from_slot, blocks) = (Some(0), blocks.collect());
    FollowRequest { from_slot, blocks, ..FollowRequest::default() }.try_into().unwrap()
}

/// Three versions of each of a few slots. Some share their first sets, and some name a false parent.
fn forks(rng: &mut impl Rng) -> Vec<(Vec<Range>, Block)> {
    let mut versions: Vec<(Vec<Range>, Block)> = Vec::new();
    for slot in (1..6).flat_map(|slot| [slot; 3]) {
        let other = versions.choose(rng).cloned();
        let (mut ranges, parent_slot, parent_id) = match other {
            Some((mut ranges, twin)) if twin.slot == slot => {
                ranges.truncate(rng.random_range(0..ranges.len()));
                (ranges, twin.parent_slot, twin.parent_id)
            }
            Some((_, parent)) if rng.random_ratio(4, 5) => (Vec::new(), parent.slot, parent.id),
            _ => (Vec::new(), slot - 1, Bytes::from(rng.random::<[u8; 32]>().to_vec())),
        };
        for _ in 0..rng.random_range(1..4) {
            let (start, chained_root) =
                ranges.last().map_or((0, parent_id.clone()), |last| (last.end, last.root.clone()));
            let (end, root) =
                (start + rng.random_range(1..3), rng.random::<[u8; 32]>().to_vec().into());
            ranges.push(Range {
                slot,
                start,
                end,
                root,
                chained_root,
                parent_slot,
                ..Range::default()
            });
        }
        let id = ranges[ranges.len() - 1].root.clone();
        versions
            .push((ranges, Block { slot, id, parent_slot, parent_id, bytes: 0, alpenglow: None }));
    }
    versions
}

#[test]
fn no_order_of_offers_and_calls_gives_a_repeat_or_a_splice_or_forgets_an_ancestor() {
    let mut blocks = 0;
    for seed in 0..300 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (versions, mut consumer) = (forks(rng), Consumer::from_slot(2));
        let mut gate = gate_for(&consumer.list);
        for _ in 0..400 {
            let (ranges, block) = versions.choose(rng).unwrap();
            let (range, id) = (ranges.choose(rng).unwrap(), block.id[..].try_into().unwrap());
            match rng.random_range(0..40) {
                0 => gate = gate_for(&consumer.list),
                1..10 => consumer.take(gate.take_events()),
                10..20 => _ = gate.offer_block(block.clone(), START),
                20 if gate.fit(range) != Fit::Next => gate.abandon(range.slot, "diverged"),
                _ => gate.offer_range(range.clone(), rng.random::<bool>().then_some(id)),
            }
        }
        consumer.take(gate.take_events());
        assert_eq!(*gate.has(), consumer.list, "seed {seed}");

        let (mut lacked, mut now) = (consumer.lacked_parents(), START);
        for _ in 0..lacked.len() {
            now += Duration::from_secs(10);
            let block = gate.searches.begin(|_| false, now).expect("an ancestor was forgotten");
            assert!(consumer.lacked_parents().contains(&block), "seed {seed}");
            gate.searches.note_failed(block, now);
            lacked.retain(|other| *other != block);
        }
        assert!(lacked.is_empty(), "seed {seed}: an ancestor was never looked for");
        blocks += consumer.blocks.len();
    }
    assert!(blocks > 900, "only {blocks} blocks came");
}

#[test]
fn liars_with_many_false_links_hold_an_honest_search_up_for_one_turn() {
    let liars = (100..700).map(|slot| (slot, slot - 1));
    let mut gate = gate_for(&orphans(liars.chain([(901, 900)])));
    let begin_all = |gate: &mut Gate, now| {
        Vec::from_iter(std::iter::from_fn(|| gate.searches.begin(|_| false, now)))
    };
    let first = begin_all(&mut gate, START);
    assert_eq!(Vec::from_iter(first.iter().map(|it| it.0)), [99, 199, 299, 399][..MOST_SEARCHES]);
    first.into_iter().for_each(|block| gate.searches.note_failed(block, SCAN_PERIOD));
    assert!(begin_all(&mut gate, SCAN_PERIOD).contains(&(900, [2; 32])));
}

#[test]
fn a_liar_that_names_a_block_first_does_not_delay_it() {
    let mut gate = gate_for(&orphans((100..200).map(|slot| (slot, slot - 100)).chain([(200, 99)])));
    let begun = [(); 3].map(|()| gate.searches.begin(|_| false, START).map(|block| block.0));
    assert_eq!(begun, [Some(0), Some(99), None]);
}

#[test]
fn a_chain_of_ancestors_stays_on_the_account_of_the_leader_that_began_it() {
    let mut gate = gate_for(&orphans([(900, 300), (901, 400)]));
    let found = gate.searches.begin(|_| false, START).unwrap();
    let block = block(found, (200, [3; 32]));
    gate.offer_range(Range { slot: 300, end: 1, root: block.id.clone(), ..Range::default() }, None);
    assert!(gate.offer_block(block, START));
    let begun = [(); 2].map(|()| gate.searches.begin(|_| false, START).map(|block| block.0));
    assert_eq!(begun, [Some(200), None]);
}

#[test]
fn one_leaders_vain_searches_have_a_bounded_rate() {
    let (mut gate, mut searches) = (gate_for(&orphans((100..200).map(|it| (it, it - 1)))), 0);
    for now in (0..10_000).map(Duration::from_millis) {
        while let Some(block) = gate.searches.begin(|_| false, now) {
            gate.searches.note_failed(block, now);
            searches += 1;
        }
    }
    assert!((100..=106).contains(&searches), "{searches}");
}

#[test]
fn a_turn_looks_at_one_block_of_each_leader_however_many_are_wanted() {
    let mut gate = gate_for(&orphans((100..700).map(|slot| (slot, slot - 1))));
    let looks = std::cell::Cell::new(0);
    let may_be_here = |_| {
        looks.set(looks.get() + 1);
        false
    };
    assert_eq!(gate.searches.begin(may_be_here, START), Some((99, [2; 32])));
    assert_eq!(looks.get(), 6);
}

#[test]
fn a_missing_ancestor_is_named_once_after_two_seconds_and_says_if_it_is_unscheduled() {
    let mut gate = gate_for(&orphans([(5, 4), (5000, 4000)]));
    let told = [MISSING_AFTER - SCAN_PERIOD, MISSING_AFTER, 9 * MISSING_AFTER].map(|now| {
        gate.tell_missing(|_| false, now);
        Vec::from_iter(gate.take_events().into_iter().map(|event| match event.kind {
            Some(FollowKind::Missing(missing)) => (missing.slot, missing.unscheduled),
            other => panic!("{other:?}"),
        }))
    });
    assert_eq!(told, [vec![], vec![(4, false), (4000, true)], vec![]]);
}

/// Bug 12007.
#[test]
fn a_parent_before_a_halt_is_told_by_its_true_slot_whenever_it_comes() {
    let (last, named) = ((10, [1; 32]), (24_465, [1; 32]));
    let blocks = [block(last, (0, [0; 32])), block((90_000, [2; 32]), named)];
    let give = |gate: &mut Gate, block: &Block| {
        let range = Range { slot: block.slot, end: 1, root: block.id.clone(), ..Range::default() };
        gate.offer_range(range, None);
        assert!(gate.offer_block(block.clone(), START));
    };
    let told = |gate: &mut Gate| {
        Vec::from_iter(gate.take_events().into_iter().filter_map(|event| match event.kind? {
            FollowKind::FarParent(it) => Some((it.slot, it.true_slot)),
            _ => None,
        }))
    };
    for order in [[0, 1], [1, 0]] {
        let mut gate = gate_for(&Inventory::from_slot(1));
        order.iter().for_each(|&nth| give(&mut gate, &blocks[nth]));
        for mut gate in [gate_for(gate.has()), gate] {
            assert_eq!((told(&mut gate), gate.searches.wanted()), (vec![(24_465, 10)], 0));
        }
    }
    for (lowest_slot, next_search) in [(10, Some(last)), (11, None)] {
        let mut gate = gate_for(&Inventory::from_slot(lowest_slot));
        give(&mut gate, &blocks[1]);
        assert!(gate.searches.begin(|_| false, START) == Some(named) && gate.may_be_earlier(named));
        gate.place_far_parent(last, START);
        assert_eq!(told(&mut gate), [(24_465, 10)]);
        assert_eq!(gate.searches.begin(|_| false, START), next_search);
    }
}

#[test]
fn a_parent_that_is_named_by_zeros_is_missing_only_in_an_empty_slot_in_mid_chain() {
    let by_zeros = |slot| block((slot, [1; 32]), (slot - 1, [0; 32]));
    let give = |gate: &mut Gate, slot| {
        let block = by_zeros(slot);
        gate.offer_range(Range { slot, end: 1, root: block.id.clone(), ..Range::default() }, None);
        assert!(gate.offer_block(block, START));
    };
    let missing = |gate: &mut Gate, now| {
        gate.tell_missing(|_| false, now);
        assert_eq!(gate.searches.begin(|_| false, now), None, "zeros can't be fetched");
        Vec::from_iter(gate.take_events().into_iter().filter_map(|event| match event.kind? {
            FollowKind::Missing(missing) => Some(missing.slot),
            _ => None,
        }))
    };
    let mut gate = gate_for(&Inventory::from_slot(0));
    [31, 30, 20].into_iter().for_each(|slot| give(&mut gate, slot));
    assert_eq!(missing(&mut gate, MISSING_AFTER), [29]);
    give(&mut gate, 10);
    assert_eq!(missing(&mut gate, 2 * MISSING_AFTER), [19]);
    assert_eq!(missing(&mut gate_for(gate.has()), MISSING_AFTER), [19, 29]);
}

/// Bug 11058.
#[test]
fn a_seat_that_begins_after_another_lacks_no_parent() {
    let mut gate = gate_for(&Inventory::from_slot(0));
    gate.seats = keelway_types::Seats::ONE.then(0, 2);
    for slot in [10, 13, 20] {
        let block = block((slot, [1; 32]), (slot - 2, [0; 32]));
        gate.offer_range(Range { slot, end: 1, root: block.id.clone(), ..Range::default() }, None);
        assert!(gate.offer_block(block, START));
    }
    gate.take_events();
    gate.tell_missing(|_| false, MISSING_AFTER);
    let missing = gate.take_events().into_iter().filter_map(|event| event.kind?.slot());
    assert_eq!(Vec::from_iter(missing), [18]);
}

#[test]
fn the_longest_list_fits_one_message_and_a_bad_one_is_refused() {
    let slots = u64::MAX - MOST_ENTRIES as u64..u64::MAX;
    let longest = FollowRequest::from(&orphans(slots.map(|slot| (slot, slot - 1))));
    assert!(longest.encoded_len() <= LARGEST_MESSAGE_BYTES);
    let begun =
        |next_index, bytes| BegunVersion { slot: 7, next_index, last_root: vec![1; bytes].into() };
    let with = |begun| FollowRequest { begun, ..FollowRequest::default() };
    for (request, why) in [
        (FollowRequest { begun: vec![begun(1, 32)], ..longest }, "at most 32768"),
        (with(vec![begun(1, 31)]), "32 bytes, not 31"),
        (with(vec![begun(0, 32)]), "next index is 0"),
        (with(vec![begun(1, 32), begun(2, 32)]), "two begun versions"),
    ] {
        let refusal = Inventory::try_from(request).unwrap_err();
        assert!(refusal.name() == "invalid" && refusal.to_string().contains(why), "{refusal}");
    }
}

#[test]
fn searches_in_vain_make_way_for_a_leader_that_has_had_no_failure_and_the_oldest_goes_on() {
    let liars = (1..6).map(|leader| (100 * leader, 100 * leader - 1));
    let mut searches = gate_for(&orphans(liars.chain([(901, 900)]))).searches;
    let vain = Vec::from_iter(std::iter::from_fn(|| searches.begin(|_| false, START)));
    assert_eq!(searches.begin_instead(|_| false, SCAN_PERIOD), None, "each gets a turn");
    let begun = [1, 2, 3].map(|second| {
        searches.begin_instead(|_| false, Duration::from_secs(second)).map(|block| block.0)
    });
    assert_eq!(begun, [Some(499), Some(900), None]);
    assert!(vain[..MOST_SEARCHES - 1].iter().all(|it| searches.is_running(*it)));
}

#[test]
fn with_room_for_one_search_a_slow_one_makes_way_but_not_for_ever() {
    let quick = (200..210).map(|slot| (slot, slot - 50));
    let mut gate = gate_for(&orphans(quick.chain([(100, 99)])));
    let made_way = (0..100).map(|turn| Duration::from_secs(10 * turn)).take_while(|&now| {
        assert_eq!(gate.searches.begin(|slot| slot > 99, now), Some((99, [2; 32])));
        let now = now + Duration::from_secs(1);
        let Some(found) = gate.searches.begin_instead(|_| false, now) else { return false };
        let whole = block(found, (0, [0; 32]));
        gate.offer_range(
            Range { slot: found.0, end: 1, root: whole.id.clone(), ..Range::default() },
            None,
        );
        gate.offer_block(whole, now)
    });
    assert_eq!(made_way.count(), 4);
}

/// Bug 3042.
#[test]
fn one_leader_that_has_had_no_failure_searches_beside_a_spared_search() {
    let wanted = [100, 201, 302, 403].map(|slot| (slot, slot - 1));
    let (mut searches, at) = (gate_for(&orphans(wanted)).searches, Duration::from_secs);
    let slow = searches.begin(|slot| slot > 99, at(0)).unwrap();
    assert_eq!(searches.begin_beside_spared(|_| false, at(1)), None, "it can still make way");
    let vain = searches.begin_instead(|_| false, at(1)).unwrap();
    searches.note_failed(vain, at(2));
    assert_eq!(searches.begin(|slot| slot > 99, at(40)), Some(slow));
    assert_eq!(searches.begin_instead(|_| false, at(41)), None);
    let begun = [41, 42].map(|second| searches.begin_beside_spared(|_| false, at(second)));
    assert_eq!(begun.map(|it| it.map(|block| block.0)), [Some(301), None]);
    assert!(searches.is_running(slow));
}
