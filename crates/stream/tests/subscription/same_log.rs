//! Starts, cursors and trimming on one log.

use std::sync::Arc;

use keelway_fragment::{Fragment, Schedule};
use keelway_log::{LogReader, Options, SimDisk};
use keelway_sequencer::Arrival;
use keelway_stream::archive::Archive;
use keelway_stream::{Kind, Polled, Refusal, Start, Subscription};
use keelway_types::{CheckedProof, ConflictKind};

use crate::rig::*;

fn consumer_from(start: Start, node: &TestNode) -> Consumer {
    let mut consumer = Consumer { start, ..Consumer::default() };
    consumer.catch_up(node);
    consumer
}

#[test]
fn every_cursor_gives_exactly_the_later_events_across_restarts() {
    let mut node = TestNode::new(ROOMY_BYTES);
    for slot in (1..12).step_by(2) {
        let (first, second) = (block(slot), block(slot + 1));
        node.send(first.sets.iter().rev().zip(&second.sets).flat_map(|(a, b)| [a, b]).take(5));
        node.restart(|_| {});
        node.send(first.sets.iter().chain(&second.sets));
    }
    let all = node.read(&Start::Oldest).unwrap();
    assert!(node.log().segments().count() > 3);
    assert!(all.iter().map(|event| event.seq).eq(1..=12 * 5 + 6));
    for (nth, event) in all.iter().enumerate() {
        assert!(
            node.read(&Start::Cursor(event.cursor.clone())).unwrap() == all[nth + 1..],
            "after {}",
            event.seq
        );
    }
    consumer_from(Start::Oldest, &node).assert_has_blocks(1..=12);
}

#[test]
fn events_name_the_parent_and_carry_proofs() {
    let mut node = TestNode::new(ROOMY_BYTES);
    node.send_blocks([5]);
    let rival = block_of(5, &[(4, 1)]);
    node.send(&rival.sets);
    let kinds: Vec<_> =
        node.read(&Start::Oldest).unwrap().into_iter().filter_map(|event| event.kind).collect();
    let [Kind::Range(first), _, _, _, Kind::Block(whole), Kind::Conflict(conflict)] = &kinds[..]
    else {
        panic!("{} events of the wrong kinds", kinds.len())
    };
    assert_eq!((first.parent_slot, &first.chained_root[..]), (0, &[9; 32][..]));
    assert_eq!((whole.parent_slot, &whole.parent_id[..]), (0, &[9; 32][..]));
    assert!(first.ready_unix_us > 0);
    let mut roots: Vec<_> =
        conflict.proof.iter().map(|bytes| Fragment::parse(bytes, CHAIN).unwrap().root()).collect();
    let mut expected = [block(5).sets[0].root, rival.sets[0].root];
    roots.sort();
    expected.sort();
    assert_eq!((&*conflict.kind, &roots[..]), ("equivocation", &expected[..]));
}

#[test]
fn a_start_from_a_slot_gives_it_and_all_higher_ones_whole() {
    let mut node = TestNode::new(ROOMY_BYTES);
    node.send(&block(30).sets[..1]);
    node.send_blocks(1..=40);
    for slot in [1, 17, 30, 31, 40, 41] {
        consumer_from(Start::Slot(slot), &node).assert_has_blocks(slot..=40);
    }
}

#[test]
fn a_live_start_gives_open_slots_from_index_0_and_no_backlog() {
    let mut node = TestNode::new(ROOMY_BYTES);
    node.send(&block(50).sets[..2]);
    node.restart(|_| {});
    node.send_blocks(1..=20);
    node.send(&block(21).sets[..3]);
    let mut consumer = Consumer::default();
    // Resuming in the middle of the open slots must not let the backlog in either.
    consumer.take(&node.read(&Start::Live).unwrap()[0]);
    node.send_blocks([21, 22, 50]);
    consumer.catch_up(&node);
    consumer.assert_has_blocks([21, 22, 50]);
    assert_eq!(consumer.restarts, 0);
}

#[test]
fn the_first_batch_has_a_cursor_even_without_events() {
    let mut node = TestNode::new(ROOMY_BYTES);
    node.send_blocks([1]);
    let greeting = Subscription::open(node.log(), &Start::Live).unwrap().poll().unwrap().unwrap();
    assert!(greeting.events.is_empty());
    node.restart(|_| {});
    node.send_blocks([2]);
    consumer_from(Start::Cursor(greeting.cursor), &node).assert_has_blocks([2]);
}

#[test]
fn what_was_trimmed_is_refused_with_the_oldest_position_kept() {
    let mut node = TestNode::new(6 * SEGMENT_BYTES);
    node.send_blocks([1]);
    let early = consumer_from(Start::Oldest, &node).start;
    let mut overtaken = Subscription::open(node.log(), &early).unwrap();
    node.send_blocks(2..=40);
    let refusal = node.read(&early).unwrap_err();
    let Refusal::TooOld { oldest_seq, oldest_slot } = refusal else { panic!("{refusal}") };
    assert!(oldest_seq > 6 && (3..40).contains(&oldest_slot));
    assert_eq!(drain(&mut overtaken), Err(refusal.clone()));
    assert_eq!(node.read(&Start::Slot(oldest_slot - 1)), Err(refusal));
    consumer_from(Start::Slot(oldest_slot), &node).assert_has_blocks(oldest_slot..=40);
    consumer_from(Start::Oldest, &node).assert_has_blocks(oldest_slot..=40);
}

#[test]
fn a_start_at_the_oldest_survives_the_next_trim() {
    let mut node = TestNode::new(16 * SEGMENT_BYTES);
    node.send_blocks(1..=60);
    let mut subscription = Subscription::open(node.log(), &Start::Oldest).unwrap();
    let (oldest, mut slot) = (node.log().segments().start, 60);
    while node.log().segments().start == oldest {
        slot += 1;
        node.send_blocks([slot]);
    }
    let mut consumer = Consumer::default();
    drain(&mut subscription).unwrap().iter().for_each(|event| consumer.take(event));
    assert!(consumer.ended.len() > 20);
    consumer.assert_has_blocks(slot + 1 - consumer.ended.len() as u64..=slot);
}

#[test]
fn a_range_whose_bytes_were_trimmed_is_refused_not_skipped() {
    let mut node = TestNode::new(6 * SEGMENT_BYTES);
    node.send(&block(100).sets[1..]);
    node.send_blocks(1..=6);
    let before = consumer_from(Start::Oldest, &node).start;
    node.send(&block(100).sets[..1]);
    let mut slot = 6;
    while node.log().segments().start == 0 {
        slot += 1;
        node.send_blocks([slot]);
    }
    let mut subscription = Subscription::open(node.log(), &before).unwrap();
    let [first] = &subscription.poll().unwrap().unwrap().events[..] else {
        panic!("not just the range that is kept")
    };
    assert_eq!(
        subscription.poll(),
        Err(Refusal::TooOld { oldest_seq: first.seq + 2, oldest_slot: 101 })
    );
    let newcomer = consumer_from(Start::Oldest, &node);
    assert!(
        newcomer.ended.contains_key(&slot)
            && !newcomer.ended.contains_key(&100)
            && newcomer.open.is_empty()
    );
}

#[test]
fn a_consumer_that_has_every_event_is_not_hurt_by_trimming() {
    let mut node = TestNode::new(6 * SEGMENT_BYTES);
    node.send_blocks([1]);
    let mut subscription = Subscription::open(node.log(), &Start::Oldest).unwrap();
    assert_eq!(drain(&mut subscription).unwrap().len(), 5);
    // Sets that wait for an earlier one fill segments without an event.
    node.send(&block_of(2, &[(4, 0); 100]).sets[1..]);
    assert!(node.log().segments().start > 0);
    let events = drain(&mut subscription).unwrap();
    assert!(
        matches!(&events[..], [only] if only.seq == 6 && matches!(only.kind, Some(Kind::Abandoned(_))))
    );
}

#[test]
fn damaged_bytes_are_named_and_never_served() {
    let mut node = TestNode::new(ROOMY_BYTES);
    node.send_blocks(1..=20);
    let whole = node.read(&Start::Oldest).unwrap();
    let mut refusals = 0;
    for seed in 0..40 {
        let disk = SimDisk::new(seed);
        disk.rollback(&node.disk.snapshot());
        let (file, _) = disk.rot().unwrap();
        // Damage that keeps the log from opening, or looks like a torn tail, is the log's own concern.
        if let Ok(log) = LogReader::open(Arc::new(disk))
            && log.end() == node.log().end()
        {
            match Subscription::open(log, &Start::Oldest)
                .and_then(|mut subscription| drain(&mut subscription))
            {
                Ok(events) => assert!(events == whole),
                Err(Refusal::DamagedLog(why)) if why.contains(&file) => refusals += 1,
                Err(other) => panic!("{other}"),
            }
        }
    }
    assert!(refusals > 5, "{refusals}");
}

#[test]
fn a_cursor_of_another_chain_has_its_own_refusal() {
    let mut node = TestNode::new(ROOMY_BYTES);
    node.send_blocks([1]);
    let other = TestNode::with(Options::new(CHAIN + 1, ROOMY_BYTES));
    assert!(matches!(
        other.read(&consumer_from(Start::Oldest, &node).start),
        Err(Refusal::OtherChain(_))
    ));
}

#[test]
fn fresh_events_need_no_disk_and_old_ones_say_so() {
    let mut node = TestNode::new(ROOMY_BYTES);
    node.send_blocks(1..=20);
    let mut live = Subscription::open(node.log(), &Start::Live).unwrap();
    drain(&mut live).unwrap();
    for set in (21..30).flat_map(|slot| block(slot).sets) {
        node.send([&set]);
        assert!(matches!(live.poll_memory(), Polled::Batch(batch) if !batch.events.is_empty()));
        assert!(matches!(live.poll_memory(), Polled::CaughtUp));
    }
    let mut backlog = Subscription::open(node.log(), &Start::Oldest).unwrap();
    let mut consumer = Consumer::default();
    while let Polled::Batch(batch) = backlog.poll_memory() {
        batch.events.iter().for_each(|event| consumer.take(event));
    }
    assert!(matches!(backlog.poll_memory(), Polled::NeedsDisk));
    drain(&mut backlog).unwrap().iter().for_each(|event| consumer.take(event));
    consumer.assert_has_blocks(1..30);
}

/// Bug 985. The `late` of a slot with a torn version is put off until the log's end.
#[test]
fn no_late_follows_the_conflict_of_a_block_that_replaced_a_torn_one() {
    let [torn, rival] = [0, 1].map(|filling| block_of(2, &[(4, filling)]));
    let mut node = TestNode::with(Options::new(CHAIN, 512 << 20));
    node.sync_once();
    node.send(&torn.sets);
    let set = Archive::new(node.log()).sets(2).unwrap()[0].position;
    let file = format!("{:010}.segment", set.segment());
    node.restart(|disk| disk.rot_at(&file, u64::from(set.offset()) + 500));
    node.send(&rival.sets);
    node.change(|ledger, now| ledger.take(Arrival::RivalOfTorn(2), now));
    node.send_late(2, &rival);
    let last_event = |node: &TestNode| node.read(&Start::Oldest).unwrap().pop().unwrap().kind;
    assert!(matches!(last_event(&node), Some(Kind::Late(_))));

    let schedule = Schedule::from_leaders([(2, leader().public())]);
    let proof = [&torn, &rival].map(|block| &block.sets[0].fragments[0]);
    let proof = CheckedProof::check(ConflictKind::Equivocation, 2, &proof, &schedule, CHAIN);
    node.change(|ledger, now| ledger.take(Arrival::Proof(proof.unwrap()), now));
    assert!(matches!(last_event(&node), Some(Kind::Conflict(_))), "{:?}", last_event(&node));
}

/// Bug 3606.
#[test]
fn a_lost_blocks_rival_is_in_no_doubt_for_one_who_reads_while_it_is_being_committed() {
    use keelway_stream::IfTooOld;
    let [torn, rival] = [0, 1].map(|filling| block_of(2, &[(4, 0), (4, filling)]));
    let mut node = TestNode::with(Options::new(CHAIN, 512 << 20));
    node.sync_once();
    node.send(&torn.sets);
    let set = Archive::new(node.log()).sets(2).unwrap()[1].position;
    node.restart(|disk| disk.rot_at("0000000000.segment", u64::from(set.offset()) + 500));
    let doubts = |subscription: &mut Subscription| {
        let events = std::iter::from_fn(|| subscription.poll().unwrap()).flat_map(|it| it.events);
        Vec::from_iter(events.filter_map(|event| match event.kind? {
            Kind::Late(late) => Some(late.maybe_had),
            _ => None,
        }))
    };
    let mut subscriptions = [IfTooOld::Refuse, IfTooOld::Gap, IfTooOld::Fill]
        .map(|it| Subscription::open_with(node.log(), &Start::Oldest, it).unwrap());
    assert!(subscriptions.iter_mut().all(|it| doubts(it).is_empty()));
    node.send(&rival.sets);
    node.change(|ledger, now| ledger.take(Arrival::RivalOfTorn(2), now));
    node.append_late(2, &rival, |_| {});
    assert!(subscriptions.iter_mut().all(|it| doubts(it).is_empty()));
    node.commit();
    assert_eq!(subscriptions.each_mut().map(doubts), [[false]; 3]);
}

/// Bug 3110.
#[test]
fn no_late_names_a_torn_block_while_its_rival_is_being_committed() {
    let [torn, rival] = [0, 1].map(|filling| block_of(2, &[(4, 0), (4, filling)]));
    let mut node = TestNode::with(Options::new(CHAIN, 512 << 20));
    node.sync_once();
    node.send(&torn.sets);
    let set = Archive::new(node.log()).sets(2).unwrap()[1].position;
    node.restart(|disk| disk.rot_at("0000000000.segment", u64::from(set.offset()) + 500));
    let mut subscription = Subscription::open(node.log(), &Start::Oldest).unwrap();
    let mut late_ids = || {
        let events = std::iter::from_fn(|| subscription.poll().unwrap()).flat_map(|it| it.events);
        Vec::from_iter(events.filter_map(|event| match event.kind? {
            Kind::Late(late) => Some(late.id),
            _ => None,
        }))
    };
    assert!(late_ids().is_empty());
    node.send(&rival.sets);
    node.change(|ledger, now| ledger.take(Arrival::RivalOfTorn(2), now));
    node.append_late(2, &rival, |_| ());
    assert!(late_ids().is_empty());
    node.commit();
    assert_eq!(late_ids(), [&rival.sets[1].root[..]]);
}
