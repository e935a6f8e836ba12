//! Logged sets that the slot's leader did not sign.

use std::sync::Arc;

use bytes::Bytes;
use keelway_fragment::{BlockEncoder, BlockPlan, EncodedSet, Shape};
use keelway_log::{Log, LogReader, Options, RealDisk, SimDisk};
use keelway_node::proto::{Kind, SubscribeRequest};
use keelway_node::settings::Size;
use keelway_node::{Keypair, Node, Schedule, Start};
use keelway_types::{Event, Record};

use crate::rig::*;

fn stranger() -> Keypair {
    Keypair::from_seed([2; 32])
}

/// The rig's leader has the slots from `first` on, but for those that `stranger` has.
fn write_schedule(rig: &Rig, first: u64, of_stranger: Option<u64>) {
    let (leader, stranger) = (rig.leader.public(), stranger().public());
    let leaders = (first..=TIP + 1000)
        .map(|slot| (slot, if Some(slot) == of_stranger { stranger } else { leader }));
    Schedule::from_leaders(leaders).write_file(rig.settings.schedule[0].join("0.json")).unwrap();
}

fn start(rig: &Rig) -> Node {
    let node = rig.start();
    wait_for(&node, |status| status.ready);
    node
}

/// The kinds of the slot's events, with the reasons of those that abandon it.
fn story(events: &[Kind], slot: u64) -> Vec<&str> {
    let told = events.iter().filter_map(|event| match event {
        Kind::Range(it) if it.slot == slot => Some("range"),
        Kind::Block(it) if it.slot == slot => Some("block"),
        Kind::Late(it) if it.slot == slot => Some(if it.maybe_had { "maybe_had" } else { "late" }),
        Kind::Abandoned(it) if it.slot == slot => Some(&it.reason[..]),
        Kind::Conflict(_) => Some("conflict"),
        _ => None,
    });
    told.collect()
}

async fn fetched(node: &Node, block: &Block) -> Result<Vec<u8>, String> {
    let found = node.fetch_block(block.slot, block.id()).await;
    found.map(|it| it.pieces.concat()).map_err(|refusal| refusal.to_string())
}

#[tokio::test]
async fn a_corrected_leader_is_not_accused_and_its_block_replaces_the_strangers() {
    for (sets, had) in [(1, vec![]), (3, vec!["range", "range", "block"])] {
        let rig = Rig::new(1);
        let (wrong, right) = (Block::signed_by(&stranger(), TIP, 3, 5), rig.block(TIP, 3));
        write_schedule(&rig, 0, Some(TIP));
        let node = start(&rig);
        let mut subscriber = node.subscribe(Start::Oldest).await.unwrap();
        node.submit_fragments(wrong.fragments()[..64 * sets].to_vec()).await.unwrap();
        let (mut events, mut cursor) = (Vec::new(), String::new());
        while story(&events, TIP).len() <= had.len() {
            let batch = subscriber.next_batch().await.unwrap();
            events.extend(batch.events.into_iter().filter_map(|event| event.kind));
            cursor = batch.cursor;
        }
        drop((subscriber, node));

        write_schedule(&rig, 0, None);
        // The second start reads the same back from the log.
        for is_first in [true, false] {
            let node = start(&rig);
            if is_first {
                rig.send(&node, &right.fragments());
            }
            // A slot has one ending, so after a `block` the true one is only announced.
            let resumed = if had.is_empty() { &["diverged", "late"][..] } else { &["maybe_had"] };
            for (from, expected) in
                [(Start::Cursor(cursor.clone()), resumed), (Start::Oldest, &["diverged", "late"])]
            {
                let is_last = |it: &Kind| matches!(it, Kind::Late(_) | Kind::Conflict(_));
                let mut subscriber = node.subscribe(from).await.unwrap();
                let events = read_until(&mut subscriber, is_last).await.unwrap();
                assert_eq!(story(&events, TIP), expected);
                assert!(
                    events.iter().any(|it| matches!(it, Kind::Late(it) if it.id[..] == right.id()))
                );
            }
            assert!(fetched(&node, &wrong).await.is_err());
            assert!(fetched(&node, &right).await.unwrap() == right.bytes);
        }
    }
}

#[tokio::test]
async fn a_start_with_a_wrong_schedule_voids_no_block() {
    let rig = Rig::new(1);
    let (block, next) = (rig.block(TIP, 3), rig.block(TIP + 1, 1));
    write_schedule(&rig, 0, None);
    let node = start(&rig);
    node.submit_fragments(block.fragments()).await.unwrap();
    events_until(&node, is_block(TIP)).await;
    drop(node);

    write_schedule(&rig, 0, Some(TIP));
    assert!(fetched(&start(&rig), &block).await.is_err());

    write_schedule(&rig, 0, None);
    let node = start(&rig);
    assert!(fetched(&node, &block).await.unwrap() == block.bytes);
    node.submit_fragments(next.fragments()).await.unwrap();
    let events = events_until(&node, is_block(next.slot)).await;
    assert_eq!(story(&events, TIP), ["range", "range", "range", "block"]);
}

#[tokio::test]
async fn a_closed_slot_of_another_leader_is_neither_served_nor_held_against_its_child() {
    let mut rig = Rig::new(1);
    rig.settings.window_behind = 2;
    let wrong = Block::signed_by(&stranger(), TIP, 1, 5);
    write_schedule(&rig, 0, Some(TIP));
    let node = start(&rig);
    node.submit_fragments(wrong.fragments()).await.unwrap();
    events_until(&node, is_block(TIP)).await;
    node.set_tip(Some(TIP + 500));
    wait_for(&node, |_| has_closed(&rig, TIP));
    assert!(fetched(&node, &wrong).await.is_ok());
    drop(node);

    write_schedule(&rig, 0, None);
    let node = start(&rig);
    node.set_tip(Some(TIP + 500));
    // Its parent is slot `TIP`, under another id.
    let child = rig.block(TIP + 500, 1);
    node.submit_fragments(child.fragments()).await.unwrap();
    let events = events_until(&node, is_block(child.slot)).await;
    assert_eq!(story(&events, TIP), ["diverged"]);
    assert!(fetched(&node, &wrong).await.is_err());
}

/// The events up to the last that is wanted, and the cursor after them.
async fn read_on(
    node: &Node,
    from: impl Into<SubscribeRequest>,
    is_last: impl Fn(&Kind) -> bool,
) -> (Vec<Kind>, Start) {
    let (mut subscriber, mut events) = (node.subscribe(from).await.unwrap(), Vec::new());
    loop {
        let batch = tokio::time::timeout(PATIENCE, subscriber.next_batch()).await.unwrap().unwrap();
        events.extend(batch.events.into_iter().filter_map(|event| event.kind));
        if events.iter().any(&is_last) {
            return (events, Start::Cursor(batch.cursor));
        }
    }
}

fn is_late(block: &Block) -> impl Fn(&Kind) -> bool {
    move |event| matches!(event, Kind::Late(it) if it.id[..] == block.id())
}

#[tokio::test]
async fn a_fill_that_may_have_had_the_strangers_block_from_history_is_told_so_with_the_true_one() {
    let rig = Rig::new(1);
    let (wrong, right) = (Block::signed_by(&stranger(), TIP, 1, 5), rig.block(TIP, 1));
    let filling = |from: Start| SubscribeRequest { gap_if_too_old: true, ..from.into() };
    write_schedule(&rig, 0, Some(TIP));
    let node = start(&rig);
    node.submit_fragments(wrong.fragments()).await.unwrap();
    events_until(&node, is_block(TIP)).await;
    let first_batch =
        node.subscribe(filling(Start::Live)).await.unwrap().next_batch().await.unwrap();
    // An older block puts the slot in a gap of the consumer's own.
    node.submit_fragments(rig.block(TIP - 1, 1).fragments()).await.unwrap();
    let (_, cursor) =
        read_on(&node, filling(Start::Cursor(first_batch.cursor)), is_block(TIP - 1)).await;
    drop(node);

    write_schedule(&rig, 0, None);
    let node = start(&rig);
    node.submit_fragments(right.fragments()).await.unwrap();
    let (events, _) = read_on(&node, filling(cursor), is_late(&right)).await;
    assert_eq!(story(&events, TIP), ["maybe_had"]);
}

#[tokio::test]
async fn a_consumer_that_leaves_a_misled_node_is_told_of_the_true_block_by_any_other() {
    for has_conflict in [false, true] {
        let (misled, sound) = (Rig::new(1), Rig::new(1));
        write_schedule(&misled, 0, Some(TIP));
        write_schedule(&sound, 0, None);
        let [wrong, rival] = [5, 6].map(|seed| Block::signed_by(&stranger(), TIP, 2, seed));
        let right = sound.block(TIP, 1);
        let (misled, node) = (start(&misled), start(&sound));
        node.submit_fragments(right.fragments()).await.unwrap();
        let sent = match has_conflict {
            true => vec![wrong.fragments()[0].clone(), rival.fragments()[0].clone()],
            false => wrong.fragments(),
        };
        misled.submit_fragments(sent).await.unwrap();
        let has_ended = |it: &Kind| matches!(it, Kind::Block(_) | Kind::Abandoned(_));
        let (_, mut cursor) = read_on(&misled, Start::Oldest, has_ended).await;

        // It comes back twice, and only a stay on the misled node makes the block news again.
        for (next, visits, told) in [(1, false, 1), (2, false, 0), (3, true, 1)] {
            let block = sound.block(TIP + next, 1);
            if visits {
                let mut subscriber = misled.subscribe(cursor).await.unwrap();
                cursor = Start::Cursor(subscriber.next_batch().await.unwrap().cursor);
            }
            node.submit_fragments(block.fragments()).await.unwrap();
            let events;
            (events, cursor) = read_on(&node, cursor, is_block(block.slot)).await;
            assert_eq!(story(&events, TIP), vec!["maybe_had"; told], "{has_conflict} {next}");
            assert_eq!(events.iter().filter(|it| is_late(&right)(it)).count(), told);
        }
    }
}

#[tokio::test]
async fn a_strangers_two_versions_accuse_nobody_once_the_schedule_is_corrected() {
    for is_whole in [false, true] {
        let rig = Rig::new(1);
        let [wrong, rival] = [5, 6].map(|seed| Block::signed_by(&stranger(), TIP, 3, seed));
        let (right, next) = (rig.block(TIP, 1), rig.block(TIP + 1, 1));
        write_schedule(&rig, 0, Some(TIP));
        let node = start(&rig);
        let count = if is_whole { wrong.fragments().len() } else { 1 };
        node.submit_fragments(wrong.fragments()[..count].to_vec()).await.unwrap();
        if is_whole {
            events_until(&node, is_block(TIP)).await;
        }
        node.submit_fragments(rival.fragments()[..count].to_vec()).await.unwrap();
        events_until(&node, |it| match it {
            Kind::Conflict(it) => it.proof.is_empty(),
            other => matches!(other, Kind::Abandoned(_)),
        })
        .await;
        drop(node);

        write_schedule(&rig, 0, None);
        let node = start(&rig);
        node.submit_fragments(right.fragments()).await.unwrap();
        events_until(&node, is_late(&right)).await;
        node.submit_fragments(next.fragments()).await.unwrap();
        let events = events_until(&node, is_block(next.slot)).await;
        assert_eq!(story(&events, TIP), ["diverged", "late"], "{is_whole}");
    }
}

#[tokio::test]
async fn the_true_block_is_the_last_word_on_a_log_that_has_the_versions_in_another_order() {
    let (first, second) = (Rig::new(1), Rig::new(1));
    let (wrong, right) = (Block::signed_by(&stranger(), TIP, 1, 5), first.block(TIP, 1));
    for (rig, blocks) in [(&first, [&right, &wrong]), (&second, [&wrong, &right])] {
        for block in blocks {
            write_schedule(rig, 0, (block.id() == wrong.id()).then_some(TIP));
            let node = start(rig);
            node.submit_fragments(block.fragments()).await.unwrap();
            let is_logged = |it: &Kind| is_block(TIP)(it) || is_late(block)(it);
            events_until(&node, is_logged).await;
        }
    }
    let node = start(&second);
    node.submit_fragments(second.block(TIP - 1, 1).fragments()).await.unwrap();
    let (_, cursor) = read_on(&node, Start::Oldest, is_block(TIP - 1)).await;
    drop(node);
    let (_, misled) = read_on(&start(&first), cursor, is_late(&wrong)).await;
    // Without all of the leaders in a cursor's span, the second node can't tell that they differ.
    write_schedule(&second, TIP, None);
    let node = start(&second);
    let (events, _) = read_on(&node, misled, is_late(&right)).await;
    assert_eq!(story(&events, TIP), ["maybe_had"]);
}

#[tokio::test]
async fn the_key_that_a_wrong_schedule_names_voids_no_block() {
    let mut rig = Rig::new(1);
    let (honest, liars) = (rig.block(TIP, 3), Block::signed_by(&stranger(), TIP, 2, 5));
    write_schedule(&rig, 0, None);
    let node = start(&rig);
    node.submit_fragments(honest.fragments()).await.unwrap();
    let (_, had_block) = read_on(&node, Start::Oldest, is_block(TIP)).await;
    drop(node);

    write_schedule(&rig, 0, Some(TIP));
    let node = start(&rig);
    node.submit_fragments(liars.fragments()).await.unwrap();
    let (events, misled) = read_on(&node, Start::Oldest, is_late(&liars)).await;
    assert_eq!(story(&events, TIP), ["diverged", "late"]);
    let (events, had_both) = read_on(&node, had_block, is_late(&liars)).await;
    assert_eq!(story(&events, TIP), ["maybe_had"]);
    drop(node);

    write_schedule(&rig, 0, None);
    rig.settings.window_behind = 2;
    // The slot is in the window, and then closed.
    for tip in [TIP + 1, TIP + 500] {
        let node = start(&rig);
        node.set_tip(Some(tip));
        wait_for(&node, |_| tip == TIP + 1 || has_closed(&rig, TIP));
        assert!(fetched(&node, &honest).await.unwrap() == honest.bytes);
        assert!(fetched(&node, &liars).await.is_err());
        // The last word to each consumer is the true block.
        for cursor in [&misled, &had_both] {
            let (events, _) = read_on(&node, cursor.clone(), is_late(&honest)).await;
            assert_eq!(story(&events, TIP), ["maybe_had"]);
        }

        node.submit_fragments(rig.block(tip, 1).fragments()).await.unwrap();
        let events = events_until(&node, is_block(tip)).await;
        assert_eq!(story(&events, TIP), ["range", "range", "range", "block"]);
    }
}

#[tokio::test]
async fn what_a_consumer_is_refused_under_a_wrong_schedule_comes_once_that_is_corrected() {
    let rig = Rig::new(1);
    let (block, rival) = (rig.block(TIP, 3), Block::signed_by(&rig.leader, TIP, 1, 9));
    write_schedule(&rig, 0, None);
    let node = start(&rig);
    node.submit_fragments(block.fragments()).await.unwrap();
    events_until(&node, is_block(TIP)).await;
    node.submit_fragments(rival.fragments()[..1].to_vec()).await.unwrap();
    node.submit_fragments(rig.block(TIP + 1, 1).fragments()).await.unwrap();
    drop(node);

    write_schedule(&rig, 0, Some(TIP));
    let (events, cursor) = read_on(&start(&rig), Start::Oldest, is_block(TIP + 1)).await;
    assert_eq!(story(&events, TIP), ["diverged"]);

    write_schedule(&rig, 0, None);
    let node = start(&rig);
    let (events, cursor) = read_on(&node, cursor, |it| matches!(it, Kind::Conflict(_))).await;
    assert_eq!(story(&events, TIP), ["late", "conflict"]);
    node.submit_fragments(rig.block(TIP + 2, 1).fragments()).await.unwrap();
    let (events, _) = read_on(&node, cursor, is_block(TIP + 2)).await;
    assert_eq!(story(&events, TIP), [""; 0]);
}

#[tokio::test]
async fn a_second_version_that_comes_after_the_window_is_reported() {
    let mut rig = Rig::new(1);
    rig.settings.window_behind = 2;
    write_schedule(&rig, 0, None);
    let (node, block) = (start(&rig), rig.block(TIP, 2));
    node.submit_fragments(block.fragments()).await.unwrap();
    node.set_tip(Some(TIP + 500));
    wait_for(&node, |_| has_closed(&rig, TIP));
    // Neither the block's own fragment nor a forgery is evidence.
    let [forged, rival] = [&stranger(), &rig.leader].map(|key| Block::signed_by(key, TIP, 2, 5));
    let packets = [&block, &forged, &rival].map(|it| it.sets[1].fragments[0].clone());
    rig.send(&node, &packets);
    let events = events_until(&node, |it| matches!(it, Kind::Conflict(_))).await;
    assert_eq!(story(&events, TIP), ["range", "range", "block", "conflict"]);
    let Some(Kind::Conflict(conflict)) = events.iter().find(|it| matches!(it, Kind::Conflict(_)))
    else {
        unreachable!()
    };
    assert!(conflict.kind == "equivocation" && conflict.proof.contains(&packets[2].clone().into()));
}

#[tokio::test]
async fn a_second_version_that_first_comes_before_its_old_slot_has_closed_is_reported_later() {
    let mut rig = Rig::new(1);
    rig.settings.window_behind = 5;
    write_schedule(&rig, 0, None);
    let (node, block) = (start(&rig), rig.block(TIP, 2));
    rig.send(&node, &block.sets[0].fragments);
    node.set_tip(Some(TIP + 500));
    let rival = Block::signed_by(&rig.leader, TIP, 2, 5);
    let packet = [rival.sets[0].fragments[0].clone()];
    let resend = async {
        loop {
            rig.send(&node, &packet);
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        _ = events_until(&node, |it| matches!(it, Kind::Conflict(_))) => {}
        _ = resend => {}
    }
}

#[tokio::test]
async fn a_second_version_that_comes_once_after_the_window_is_held_against_an_unfinished_slot() {
    for fragments in [1, 64] {
        let mut rig = Rig::new(1);
        write_schedule(&rig, 0, None);
        // A slot stays open for a window's length of time.
        rig.settings.window_behind = 400;
        let (node, block) = (start(&rig), rig.block(TIP, 2));
        rig.send(&node, &block.sets[0].fragments[..fragments]);
        node.submit_fragments(rig.block(TIP + 1, 1).fragments()).await.unwrap();
        events_until(&node, is_block(TIP + 1)).await;
        node.set_tip(Some(TIP + 500));
        let rival = Block::signed_by(&rig.leader, TIP, 2, 5);
        rig.send(&node, &rival.sets[0].fragments[..1]);
        let events = events_until(&node, |it| matches!(it, Kind::Abandoned(_))).await;
        assert_eq!(wait_for(&node, |_| true).outcomes["too_old"], 1);
        let conflict = events.iter().find_map(|it| match it {
            Kind::Conflict(it) => Some((it.slot, &it.kind[..], it.proof.len())),
            _ => None,
        });
        assert_eq!(conflict, Some((TIP, "equivocation", 2)));
    }
}

/// The slot lacks its first set. The first packets of the rival fit into that hole.
#[tokio::test]
async fn a_later_packet_of_an_old_rival_set_is_judged_and_forwarded() {
    let plan = BlockPlan { chain_version: CHAIN, slot: TIP, parent_offset: 1, parent_id: [9; 32] };
    for burst in [1, 12] {
        let (mut rig, sink) = (Rig::new(1), std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        sink.set_read_timeout(Some(PATIENCE)).unwrap();
        write_schedule(&rig, 0, None);
        rig.settings.window_behind = 400;
        rig.settings.forward_to = vec![sink.local_addr().unwrap()];
        let encode = |shape: Shape, bytes| {
            Vec::from_iter(BlockEncoder::new(plan).finish(&rig.leader, shape, &vec![1; bytes]))
        };
        let small = Shape { k: 4, m: 4 };
        let (own, rival) =
            (encode(small, 3 * small.capacity(false)), encode(Shape { k: 12, m: 12 }, 20_000));
        let node = start(&rig);
        rig.send(&node, &own[1].fragments);
        own[1].fragments.iter().for_each(|_| _ = sink.recv(&mut [0; 1500]).unwrap());
        node.flush().await.unwrap();
        node.set_tip(Some(TIP + 500));
        for packets in rival[0].fragments[..12].chunks(burst) {
            rig.send(&node, packets);
        }
        let events = events_until(&node, |it| matches!(it, Kind::Conflict(_))).await;
        assert!(events.iter().any(|it| matches!(it, Kind::Conflict(it) if it.kind == "overlap")));
        let mut buffer = [0; 1500];
        let length = sink.recv(&mut buffer).expect("the evidence");
        assert!(rival[0].fragments[4..12].iter().any(|it| *it == buffer[..length]));
    }
}

/// The slot has expired with only its sets 0, 2 and 4. The rival's fragment fits in the first hole.
#[tokio::test]
async fn an_old_packet_is_held_against_the_sets_beyond_a_closed_slots_hole() {
    let plan = BlockPlan { chain_version: CHAIN, slot: TIP, parent_offset: 1, parent_id: [9; 32] };
    let small = Shape { k: 4, m: 4 };
    for (rival_shape, kind) in
        [(Shape { k: 6, m: 1 }, "overlap"), (Shape { k: 2, m: 1 }, "past_end")]
    {
        let mut rig = Rig::new(1);
        (rig.settings.window_behind, rig.settings.window_ahead) = (2, 400);
        write_schedule(&rig, 0, None);
        let bytes = vec![1; 5 * small.capacity(false)];
        let own = Vec::from_iter(BlockEncoder::new(plan).finish(&rig.leader, small, &bytes));
        let mut encoder = BlockEncoder::new(plan);
        let first = encoder.plan(small, 0);
        encoder.encode(&rig.leader, &first, &bytes[..small.capacity(false)]);
        let rival = encoder.finish(&rig.leader, rival_shape, &[2]).next().unwrap();
        let node = start(&rig);
        for set in [0, 2, 4] {
            let fragments = own[set].fragments.iter().cloned().map(Into::into);
            node.submit_fragments(fragments.collect()).await.unwrap();
        }
        node.flush().await.unwrap();
        node.set_tip(Some(TIP + 500));
        wait_for(&node, |_| has_closed(&rig, TIP));
        let shown = if kind == "overlap" { 6 } else { 1 };
        rig.send(&node, &rival.fragments[shown..=shown]);
        let events = events_until(&node, |it| matches!(it, Kind::Conflict(_))).await;
        assert!(events.iter().any(|it| matches!(it, Kind::Conflict(it) if it.kind == kind)));
    }
}

#[tokio::test]
async fn a_child_is_held_against_a_parent_that_only_the_log_still_knows() {
    let mut rig = Rig::new(1);
    (rig.settings.window_behind, rig.settings.window_ahead) = (2, 400);
    write_schedule(&rig, 0, None);
    let node = start(&rig);
    let child = |slot, parent_offset, parent_id| {
        let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset, parent_id };
        BlockEncoder::new(plan).finish(&rig.leader, Shape { k: 1, m: 1 }, &[1]).next().unwrap()
    };
    let submit = async |sets: &[EncodedSet]| {
        let fragments = sets.iter().flat_map(|set| set.fragments.clone()).map(Into::into);
        node.submit_fragments(fragments.collect()).await.unwrap();
    };
    let mut chain = vec![child(TIP, 1, [0; 32])];
    (1..300).for_each(|n| chain.push(child(TIP + n, 1, chain[n as usize - 1].root)));
    submit(&chain).await;
    events_until(&node, is_block(TIP + 299)).await;
    node.set_tip(Some(TIP + 500));
    wait_for(&node, |_| has_closed(&rig, TIP + 299));

    submit(&[child(TIP + 500, 500, chain[0].root), child(TIP + 501, 501, [7; 32])]).await;
    let events = events_until(&node, |it| matches!(it, Kind::Conflict(_))).await;
    let conflicts = events.iter().filter_map(|event| match event {
        Kind::Conflict(it) => Some((it.slot, &it.kind[..])),
        _ => None,
    });
    assert_eq!(Vec::from_iter(conflicts), [(TIP + 501, "parent_root")]);
}

#[tokio::test]
async fn a_parent_is_held_against_children_that_have_long_waited_for_it() {
    let mut rig = Rig::new(1);
    (rig.settings.window_behind, rig.settings.window_ahead) = (2, 2_000);
    (rig.settings.log_limit, rig.settings.memory_limit) = (Size::mib(64), Size::mib(2_048));
    let leaders = (0..TIP + 5_000).map(|slot| (slot, rig.leader.public()));
    Schedule::from_leaders(leaders).write_file(rig.settings.schedule[0].join("0.json")).unwrap();
    let node = start(&rig);
    let block = |slot, parent: u64, parent_id| {
        let parent_offset = (slot - parent) as u16;
        let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset, parent_id };
        BlockEncoder::new(plan).finish(&rig.leader, Shape { k: 1, m: 1 }, &[1]).next().unwrap()
    };
    let submit = async |sets: &[EncodedSet]| {
        for sets in sets.chunks(50) {
            let fragments = sets.iter().flat_map(|set| set.fragments.clone()).map(Into::into);
            node.submit_fragments(fragments.collect()).await.unwrap();
        }
    };
    let checkpoint = || {
        let disk = RealDisk::open_read_only(rig.settings.data_dir.join("log")).unwrap();
        let reader = LogReader::open(Arc::new(disk)).ok()?;
        keelway_ledger::Checkpoint::read(&reader, reader.segments().next_back()?).ok()
    };
    // Only the first two name the parent, and the second names it rightly.
    let parent = block(TIP, TIP - 1, [0; 32]);
    let mut children = vec![block(TIP + 1, TIP, [7; 32]), block(TIP + 2, TIP, parent.root)];
    children.extend((3..1_100).map(|n| block(TIP + n, TIP - 1, [7; 32])));
    submit(&children).await;
    events_until(&node, is_block(TIP + 1_099)).await;
    node.set_tip(Some(TIP + 1_200));
    // Large blocks begin new segments, until one begins without the first children.
    for slot in TIP + 1_200.. {
        let is_cut = |it: keelway_ledger::Checkpoint| {
            it.sequencer.closed.contains(TIP + 1_099)
                && it.sequencer.late.is_some_and(|late| late.waiting_firsts().count() <= 1_024)
        };
        if checkpoint().is_some_and(is_cut) {
            break;
        }
        let parent_offset = (slot - (TIP - 1)) as u16;
        let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset, parent_id: [7; 32] };
        let (shape, bytes) = (Shape { k: 32, m: 32 }, vec![0; 600_000]);
        submit(&Vec::from_iter(BlockEncoder::new(plan).finish(&rig.leader, shape, &bytes))).await;
        events_until(&node, is_block(slot)).await;
    }

    node.set_root(Some(TIP - 1)).unwrap();
    submit(&[parent]).await;
    let events = events_until(&node, |it| matches!(it, Kind::Conflict(_))).await;
    let conflicts = events.iter().filter_map(|event| match event {
        Kind::Conflict(it) => Some((it.slot, &it.kind[..])),
        _ => None,
    });
    assert_eq!(Vec::from_iter(conflicts), [(TIP + 1, "parent_root")]);
}

#[tokio::test]
async fn after_a_restart_the_true_leaders_fragments_are_forwarded_and_evidence_once_in_each_run() {
    let (mut rig, downstream) = (Rig::new(1), std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    downstream.set_read_timeout(Some(PATIENCE)).unwrap();
    rig.settings.forward_to = vec![downstream.local_addr().unwrap()];
    let next = || {
        let mut packet = vec![0; 2048];
        let length = downstream.recv(&mut packet).unwrap();
        Bytes::copy_from_slice(&packet[..length])
    };
    let wrong = Block::signed_by(&stranger(), TIP, 2, 1).fragments();
    let [own, rival] =
        [1, 2].map(|seed| Block::signed_by(&rig.leader, TIP + 1, 2, seed).fragments()[0].clone());

    write_schedule(&rig, 0, Some(TIP));
    let node = start(&rig);
    for packet in [wrong[0].clone(), wrong[1].clone(), own.clone(), rival.clone()] {
        rig.send(&node, &[&packet]);
        assert_eq!(next(), packet);
    }
    node.stop().unwrap();

    write_schedule(&rig, 0, None);
    let node = start(&rig);
    (0..2).for_each(|_| rig.send(&node, &[&rival]));
    let mut may_repeat = vec![own, rival];
    for packet in rig.block(TIP, 2).fragments().into_iter().take(3) {
        rig.send(&node, &[&packet]);
        let mut forwarded = next();
        // A new run may pass on each fragment of the proof once more.
        while may_repeat.extract_if(.., |it| *it == forwarded).next().is_some() {
            forwarded = next();
        }
        assert_eq!(forwarded, packet);
    }
}

fn has_closed(rig: &Rig, slot: u64) -> bool {
    let disk = RealDisk::open_read_only(rig.settings.data_dir.join("log")).unwrap();
    let entries = LogReader::open(Arc::new(disk)).unwrap().entries_of(0).unwrap();
    entries.iter().any(|it| Record::decode(&it.meta).unwrap() == Record::Closed { slot })
}

/// The log of a node that has delivered `block`.
async fn log_of(block: &Block, signer: &Keypair) -> LogReader {
    let mut rig = Rig::new(1);
    rig.disk = Some(SimDisk::new(1));
    write_schedule(&rig, 0, (signer.public() != rig.leader.public()).then_some(block.slot));
    let node = start(&rig);
    node.submit_fragments(block.fragments()).await.unwrap();
    events_until(&node, is_block(block.slot)).await;
    drop(node);
    LogReader::open(Arc::new(rig.disk.unwrap())).unwrap()
}

/// A log that has the one set of `source` as a late block, in a segment that opens with `checkpoint`.
fn as_late_block(source: &LogReader, checkpoint: Bytes) -> SimDisk {
    let entries = source.entries_of(0).unwrap();
    let logged = entries.iter().find_map(|it| match Record::decode(&it.meta).unwrap() {
        Record::Set(set) => Some((set, source.blob(it.position).unwrap())),
        _ => None,
    });
    let (set, image) = logged.unwrap();
    let (slot, id, parent_id) = (set.claim.key.slot, set.claim.root, set.claim.chained_root);
    let event = Event::Late {
        slot,
        id,
        parent_slot: set.claim.parent_slot().unwrap(),
        parent_id,
        alpenglow: None,
    };

    let disk = SimDisk::new(1);
    let mut log = Log::open(Arc::new(disk.clone()), Options::new(CHAIN, 1 << 30)).unwrap();
    log.start_segment(checkpoint);
    log.append(&Record::LateSet { set, logged_at: None }.encode(), image);
    for record in [
        Record::Closed { slot },
        Record::LateEnd { slot, first_segment: Some(0) },
        Record::Event { seq: 1, unix_us: 0, event },
    ] {
        log.append(&record.encode(), Bytes::new());
    }
    log.commit().unwrap();
    disk
}

#[tokio::test]
async fn a_late_block_that_0_4_0_logged_is_served_only_under_its_leader() {
    let released = concat!(env!("CARGO_MANIFEST_DIR"), "/../keelway/tests/released-0.4.0/data/log");
    let released = LogReader::open(Arc::new(RealDisk::open_read_only(released).unwrap())).unwrap();
    let (mut rig, slot) = (Rig::new(1), TIP);
    for (is_by_0_4_0, is_forged, is_scheduled, refusal) in [
        (true, true, true, Some("no block")),
        (true, true, false, Some("schedule")),
        (true, false, true, None),
        (false, false, false, None),
    ] {
        let signer = if is_forged { &stranger() } else { &rig.leader };
        let block = Block::signed_by(signer, slot, 1, 5);
        let source = log_of(&block, signer).await;
        let checkpoint = if is_by_0_4_0 { &released } else { &source }.checkpoint(0).unwrap();
        rig.disk = Some(as_late_block(&source, checkpoint));
        write_schedule(&rig, if is_scheduled { 0 } else { slot + 1 }, None);
        let node = rig.start();
        node.set_tip(Some(slot + 1));
        wait_for(&node, |status| status.ready);
        match (fetched(&node, &block).await, refusal) {
            (Ok(bytes), None) => assert_eq!(bytes, block.bytes),
            (Err(why), Some(expected)) => assert!(why.contains(expected), "{why}"),
            (got, _) => panic!("forged: {is_forged}, scheduled: {is_scheduled}, got {got:?}"),
        }
    }
}
