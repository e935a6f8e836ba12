//! Calls on real logs.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use keelway_log::{Options, SimDisk};
use keelway_proto::{
    Abandoned, Block, BlockName, FollowKind, FollowRequest, Inventory, MOST_ENTRIES, SetEnd,
};
use keelway_stream::archive::{Archive, Ending};
use keelway_stream::follow::{Ancestor, Following};
use keelway_stream::{Polled, Previews};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::consumer::Consumer;
use crate::rig::{
    CHAIN, ROOMY_BYTES, SEGMENT_BYTES, TestBlock, TestNode, block, block_of, child_of,
};

const NOW: Duration = Duration::ZERO;

fn call(node: &TestNode, consumer: &Consumer) -> Following {
    call_on(&Archive::new(node.log()), consumer)
}

fn call_on(archive: &Archive, consumer: &Consumer) -> Following {
    Following::new(archive.clone(), Previews::default(), consumer.list.clone(), None, NOW).unwrap()
}

fn drain(call: &mut Following, consumer: &mut Consumer) {
    while let Some(batch) = call.poll(NOW).unwrap() {
        consumer.take(batch.events);
    }
}

fn id_of(block: &TestBlock) -> [u8; 32] {
    block.sets[block.sets.len() - 1].root
}

#[test]
fn old_blocks_come_oldest_first_and_a_new_range_waits_for_none_of_them() {
    let (mut node, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::from_slot(2));
    let large = |slot| block_of(slot, &[(32, 0); 8]);
    [4, 1, 3, 2, 5].into_iter().for_each(|slot| node.send(&large(slot).sets));
    let mut call = call(&node, &consumer);
    for set in &block(9).sets {
        consumer.take(call.poll(NOW).unwrap().unwrap().events);
        node.send([set]);
        let Polled::Batch(batch) = call.poll_memory(NOW) else { panic!("a new range waits") };
        assert_eq!(batch.events[0].kind.as_ref().unwrap().slot(), Some(9));
        consumer.take(batch.events);
    }
    drain(&mut call, &mut consumer);
    assert_ne!(consumer.verdicts.last().unwrap(), "block 9");
    consumer.verdicts.retain(|verdict| verdict != "block 9");
    assert_eq!(consumer.verdicts, ["block 2", "block 3", "block 4", "block 5"]);
}

#[test]
fn new_ranges_come_while_old_slots_are_being_read() {
    let (mut node, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::from_slot(1));
    (1..4).for_each(|slot| node.send(&block_of(slot, &[(32, 0); 8]).sets));
    let (mut call, mut slot) = (call(&node, &consumer), 10);
    while !consumer.verdicts.contains(&"block 3".into()) {
        let Some(read) = call.begin_old_read(NOW) else {
            assert_eq!(call.poll(NOW).unwrap().unwrap().events, [], "a poll read an old set");
            continue;
        };
        slot += 2;
        for set in &block(slot).sets {
            node.send([set]);
            let Polled::Batch(batch) = call.poll_memory(NOW) else { panic!("a new range waits") };
            consumer.take(batch.events);
        }
        assert_eq!(consumer.verdicts.last(), Some(&format!("block {slot}")));
        assert!(matches!(call.poll_memory(NOW), Polled::CaughtUp), "it would spin");
        call.end_old_read(read.run(), NOW).unwrap();
        while let Polled::Batch(batch) = call.poll_memory(NOW) {
            consumer.take(batch.events);
        }
    }
    assert!(consumer.blocks.keys().map(|it| it.0).take(3).eq(1..4));
}

#[test]
fn a_consumer_that_stalls_during_its_call_gets_the_newest_range_first() {
    let (mut node, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::from_slot(1));
    let mut call = call(&node, &consumer);
    drain(&mut call, &mut consumer);
    (1..5).for_each(|slot| node.send(&block_of(slot, &[(32, 0); 8]).sets));
    node.send(&block(9).sets[..1]);
    consumer.take(call.poll(NOW).unwrap().unwrap().events);
    assert!(consumer.begun.keys().eq(&[9]));
    drain(&mut call, &mut consumer);
    assert_eq!(consumer.blocks.len(), 4);
}

#[test]
fn another_version_after_a_wipe_starts_over_and_the_same_one_goes_on() {
    let rival = block_of(1, &[(4, 0), (4, 1), (4, 1), (4, 1)]);
    for is_live in [false, true] {
        let (mut node, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::from_slot(1));
        node.send(block(1).sets[..2].iter().chain(&block(2).sets[..2]));
        drain(&mut call(&node, &consumer), &mut consumer);
        node.restart(SimDisk::wipe);
        let mut call = call(&node, &consumer);
        for set in rival.sets.iter().chain(&block(2).sets) {
            if is_live {
                drain(&mut call, &mut consumer);
            }
            node.send([set]);
        }
        drain(&mut call, &mut consumer);
        consumer.verdicts.sort();
        assert_eq!(consumer.verdicts, ["abandoned as diverged 1", "block 1", "block 2"]);
        assert!(consumer.blocks[&(1, id_of(&rival))].1 == rival.bytes);
    }
}

#[test]
fn a_slot_that_expires_stays_begun_and_its_late_block_goes_on_from_there() {
    let (mut node, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::from_slot(1));
    let mut call = call(&node, &consumer);
    node.send(&block(1).sets[..2]);
    drain(&mut call, &mut consumer);
    node.expire_below(5);
    drain(&mut call, &mut consumer);
    node.send_late(1, &block(1));
    drain(&mut call, &mut consumer);
    assert_eq!(consumer.verdicts, ["block 1"]);
}

#[test]
fn a_conflict_abandons_the_begun_version_and_comes_once() {
    let (mut node, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::from_slot(1));
    node.send(&block(1).sets[..2]);
    drain(&mut call(&node, &consumer), &mut consumer);
    node.send(&block_of(1, &[(4, 1); 2]).sets);
    (0..2).for_each(|_| drain(&mut call(&node, &consumer), &mut consumer));
    assert_eq!(consumer.verdicts, ["equivocation 1", "abandoned as conflict 1"]);
}

#[test]
fn the_present_is_the_tip_and_a_node_without_one_refuses() {
    let mut node = TestNode::new(ROOMY_BYTES);
    node.send_blocks(1..4);
    let call = |tip| {
        Following::new(
            Archive::new(node.log()),
            Previews::default(),
            Inventory::default(),
            tip,
            NOW,
        )
    };
    assert!(call(None).is_err_and(|refusal| refusal.is_temporary()));
    let (mut call, mut consumer) = (call(Some(3)).unwrap(), Consumer::default());
    let first = call.poll(NOW).unwrap().unwrap();
    consumer.take(first.events);
    drain(&mut call, &mut consumer);
    assert_eq!((first.from_slot, consumer.verdicts), (3, vec!["block 3".into()]));
}

#[test]
fn a_call_that_outgrows_the_longest_list_ends() {
    let (mut node, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::from_slot(1));
    for slot in 1001..1000 + MOST_ENTRIES as u64 {
        let block = crate::gate::block((slot, [1; 32]), (0, [0; 32]));
        consumer.list.note(&FollowKind::Block(block)).unwrap();
    }
    let mut call = call(&node, &consumer);
    node.send_blocks([1]);
    drain(&mut call, &mut consumer);
    node.send_blocks([2]);
    assert!(call.poll(NOW).is_ok());
    assert_eq!(call.poll(NOW), Err(Inventory::too_long()));
}

/// Each block with its parent. Some slots have two versions, which share their first sets.
type Chain = BTreeMap<BlockName, (BlockName, TestBlock)>;

/// All its sets have this many data fragments, and so the same size.
const K: u8 = 8;

fn forking_chain(rng: &mut impl Rng) -> Chain {
    let mut chain = Chain::new();
    for slot in 1..20 {
        let parent = chain.keys().rev().take(3).copied().choose(rng);
        let parent = parent.filter(|_| rng.random_ratio(9, 10)).unwrap_or((slot - 1, [9; 32]));
        for version in 0..*[1, 1, 2].choose(rng).unwrap() {
            let mut sets = vec![(K, 9); rng.random_range(0..3)];
            sets.extend(vec![(K, version); *[1, 2, 3, 16].choose(rng).unwrap()]);
            let block = child_of(parent, slot, &sets);
            chain.insert((slot, id_of(&block)), (parent, block));
        }
    }
    chain
}

fn fetch(chain: &Chain, name: BlockName) -> Option<Ancestor> {
    let (parent, TestBlock { sets, bytes }) = chain.get(&name)?;
    let set_bytes = (bytes.len() / sets.len()) as u32;
    let sets = (1..).zip(sets).map(|(count, set)| {
        let (end, root) = (count * u32::from(K), set.root.to_vec().into());
        SetEnd { end, root, bytes: set_bytes, batches: 0 }
    });
    let block = Block { bytes: bytes.len() as u64, ..crate::gate::block(name, *parent) };
    let pieces = Vec::from_iter(bytes.chunks(5000).map(|piece| Ok(Bytes::copy_from_slice(piece))));
    let (sets, pieces) = (sets.collect(), Box::new(pieces.into_iter()));
    Some(Ancestor { block, batch_ends: Vec::new(), sets, pieces })
}

/// Two nodes with small logs get the chain in pieces, while they fail and the consumer moves between them.
fn follow_through_faults(seed: u64) -> Vec<String> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let (chain, mut consumer) = (forking_chain(rng), Consumer::from_slot(2));
    let mut nodes = [12 * SEGMENT_BYTES, ROOMY_BYTES].map(TestNode::new);
    let (mut here, mut following, mut now) = (0, None, NOW);
    let mut searches = Vec::new();
    let mut unsent =
        Vec::from_iter(chain.values().flat_map(|it| [0, 1].map(|to| (to, &it.1.sets[..]))));
    unsent.retain(|_| rng.random_ratio(3, 4));
    while !unsent.is_empty() {
        let next = rng.random_range(0..unsent.len().min(4));
        let (to, sets) = &mut unsent[next];
        nodes[*to].send(sets.split_off_first());
        unsent.retain(|(_, sets)| !sets.is_empty());
        now += Duration::from_millis(100);
        let fault = rng.random_range(0..150);
        if fault < 8 {
            (following, searches) = (None, Vec::new());
        }
        match fault {
            0 => nodes[here].restart(SimDisk::wipe),
            1 | 2 => nodes[here].restart(SimDisk::power_loss),
            3..6 => here = 1 - here,
            6..100 => {}
            _ => {
                let call = following.get_or_insert_with(|| call(&nodes[here], &consumer));
                if let Some(block) = searches.pop_if(|_| rng.random()) {
                    call.end_search(block, fetch(&chain, block).filter(|_| rng.random()), now);
                }
                searches.extend(call.begin_search(now));
                consumer.take(call.poll(now).unwrap().into_iter().flat_map(|batch| batch.events));
            }
        }
    }

    let mut call = following.unwrap_or_else(|| call(&nodes[here], &consumer));
    for _ in 0..200 {
        now += Duration::from_secs(5);
        searches.extend(call.begin_search(now));
        searches.drain(..).for_each(|block| call.end_search(block, fetch(&chain, block), now));
        consumer.take(call.poll(now).unwrap().into_iter().flat_map(|batch| batch.events));
    }
    for (name, (parent, bytes)) in &consumer.blocks {
        assert!((parent, bytes) == (&chain[name].0, &chain[name].1.bytes), "seed {seed}");
    }
    for (slot, held) in Archive::new(nodes[here].log()).held_in(2..20).unwrap().slots {
        if let (Some(Ending::Complete { id }), Some(_)) = (held.ending, held.whole_id()) {
            assert!(consumer.blocks.contains_key(&(slot, id)), "seed {seed}: {slot} is lacking");
        }
    }
    for parent in consumer.lacked_parents() {
        assert!(!chain.contains_key(&parent), "seed {seed}: ancestor {} is lacking", parent.0);
    }
    consumer.verdicts
}

#[test]
fn every_block_and_ancestor_comes_once_through_crashes_wipes_trims_and_failovers() {
    let verdicts = Vec::from_iter((0..60).flat_map(follow_through_faults));
    for reached in ["abandoned as conflict", "abandoned as diverged", "equivocation", "unscheduled"]
    {
        assert!(verdicts.iter().any(|it| it.starts_with(reached)), "no run got to: {reached}");
    }
}

#[test]
fn a_conflicted_slot_gives_no_range_once_its_ending_is_trimmed() {
    let (mut node, mut slots) = (TestNode::new(8 * SEGMENT_BYTES), 2..);
    let (first, rival) = (block_of(1, &[(4, 0); 6]), block_of(1, &[(4, 1); 6]));
    node.send([&first.sets[3], &rival.sets[4]]);
    let conflict_ends = node.log().segments().end;
    while node.log().segments().end < conflict_ends + 3 {
        node.send_blocks(slots.next());
    }
    node.send(&first.sets[..2]);
    while !Archive::new(node.log()).proofs(1).unwrap().is_empty() {
        node.send_blocks(slots.next());
    }
    assert_eq!(Archive::new(node.log()).sets(1).unwrap().len(), 2);
    let mut consumer = Consumer::from_slot(1);
    drain(&mut call(&node, &consumer), &mut consumer);
    assert!(!consumer.blocks.is_empty() && consumer.begun.is_empty());
}

#[test]
fn a_torn_set_that_a_liar_added_after_its_block_does_not_hide_that_block() {
    // One set lies past the block's end, and the other overlaps its sets.
    for stray in [&block_of(2, &[(4, 0); 5]).sets[4], &block_of(2, &[(2, 0); 3]).sets[1]] {
        let mut node = TestNode::with(Options::new(CHAIN, 512 << 20));
        let mut consumer = Consumer::from_slot(1);
        node.sync_once();
        let mut evidence = stray.clone();
        evidence.fragments.truncate(1);
        node.send(block(2).sets.iter().chain([&evidence, stray]));
        let logged = Archive::new(node.log()).sets(2).unwrap();
        let last = logged.iter().map(|set| set.position).max().unwrap();
        assert_eq!(logged.len(), 5);
        let file = format!("{:010}.segment", last.segment());
        node.restart(|disk| disk.rot_at(&file, u64::from(last.offset()) + 500));
        assert_eq!(node.log().torn().len(), 1);
        drain(&mut call(&node, &consumer), &mut consumer);
        assert!(consumer.verdicts.contains(&"block 2".into()), "{:?}", consumer.verdicts);
    }
}

#[test]
fn a_block_whose_first_set_is_damaged_is_named_and_sought_though_it_has_no_child() {
    let mut node = TestNode::with(Options { cache_bytes: 0, ..Options::new(CHAIN, 512 << 20) });
    node.send(&block(2).sets);
    let first = Archive::new(node.log()).sets(2).unwrap()[0].position;
    node.send(&block(9).sets[1..]);
    node.restart(|disk| disk.rot_at("0000000000.segment", u64::from(first.offset()) + 500));
    let (mut call, mut events) = (call(&node, &Consumer::from_slot(1)), Vec::new());
    for now in [NOW, Duration::from_secs(60)] {
        while let Some(batch) = call.poll(now).unwrap() {
            events.extend(batch.events.into_iter().filter_map(|it| it.kind));
        }
    }
    let lost = Abandoned { slot: 2, reason: "lost".into(), ..Abandoned::default() };
    assert_eq!(events, [FollowKind::Abandoned(lost)]);
    assert_eq!(call.begin_search(Duration::from_secs(60)), Some((2, id_of(&block(2)))));
}

#[test]
fn damage_to_a_set_that_was_once_torn_loses_its_slot_and_is_not_listed_as_torn() {
    let mut node = TestNode::with(Options { cache_bytes: 0, ..Options::new(CHAIN, 512 << 20) });
    node.sync_once();
    node.send(&block(2).sets);
    let last = Archive::new(node.log()).sets(2).unwrap().pop().unwrap().position;
    let tear = |disk: &SimDisk| disk.rot_at("0000000000.segment", u64::from(last.offset()) + 500);
    node.restart(tear);
    assert_eq!(node.log().torn().len(), 1);
    node.send(&block(2).sets);
    node.restart(tear);
    let mut consumer = Consumer::from_slot(1);
    drain(&mut call(&node, &consumer), &mut consumer);
    assert_eq!(consumer.verdicts, ["abandoned as lost 2"]);
    assert!(node.log().torn().is_empty());
}

fn overload(node: &mut TestNode, lost: u64) {
    node.change(|ledger, now| ledger.note_overload(lost, 0, now));
}

/// Drains the call, and returns the count in each `overload`.
fn overloads(call: &mut Following, consumer: &mut Consumer) -> Vec<u64> {
    let mut counts = Vec::new();
    while let Some(batch) = call.poll(NOW).unwrap() {
        counts.extend(batch.events.iter().filter_map(|event| match &event.kind {
            Some(FollowKind::Overload(overload)) => Some(overload.lost_at_socket),
            _ => None,
        }));
        let request = FollowRequest { read_to: batch.read_to, ..(&consumer.list).into() };
        consumer.list = request.try_into().unwrap();
        consumer.take(batch.events);
    }
    counts
}

#[test]
fn a_new_call_gets_the_overloads_that_the_last_left_unread_but_none_of_another_log() {
    let (mut node, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::from_slot(1));
    overload(&mut node, 1);
    let archive = Archive::new(node.log());
    let mut first = call_on(&archive, &consumer);
    overload(&mut node, 2);
    assert_eq!(overloads(&mut first, &mut consumer), [2]);
    node.send_blocks(1..4);
    overload(&mut node, 3);
    assert_eq!(overloads(&mut call_on(&archive, &consumer), &mut consumer), [3]);
    assert_eq!(consumer.verdicts, ["block 1", "block 2", "block 3"]);

    let mut other = TestNode::beside(&node, ROOMY_BYTES);
    other.send_blocks(1..9);
    overload(&mut other, 4);
    assert!(overloads(&mut call(&other, &consumer), &mut consumer).is_empty());
}

#[test]
fn an_overload_behind_a_torn_range_comes() {
    let mut node = TestNode::with(Options::new(CHAIN, 512 << 20));
    node.sync_once();
    node.send(&block(2).sets[1..2]);
    let torn = Archive::new(node.log()).sets(2).unwrap()[0].position;
    node.restart(|disk| disk.rot_at("0000000000.segment", u64::from(torn.offset()) + 500));
    assert_eq!(node.log().torn().len(), 1);
    let mut consumer = Consumer::from_slot(1);
    let mut call = call(&node, &consumer);
    drain(&mut call, &mut consumer);
    node.send(&block(2).sets[..1]);
    overload(&mut node, 1);
    assert_eq!(overloads(&mut call, &mut consumer), [1]);
}

#[test]
fn a_follower_that_the_trimming_overtakes_gets_the_overloads_that_are_left() {
    let (mut node, mut consumer) = (TestNode::new(6 * SEGMENT_BYTES), Consumer::from_slot(1));
    let mut call = call(&node, &consumer);
    node.send_blocks(1..=40);
    overload(&mut node, 1);
    assert!(node.log().segments().start > 0);
    assert_eq!(overloads(&mut call, &mut consumer), [1]);
}
