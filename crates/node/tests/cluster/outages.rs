//! Outages of several windows, the host's root, and readiness.

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_fragment::{BlockEncoder, BlockPlan, Shape};
use keelway_node::proto::{FollowKind, Inventory, Kind, Refusal};
use keelway_node::settings::Size;
use keelway_node::{Settings, Start};

use crate::rig::{
    Block, CHAIN, PATIENCE, Rig, TIP, delivered, events_until, key, read_until, until,
};
use crate::support::StoreRoot;
use crate::support::is_block;

/// Blocks of `sets` full sets, each on the one before. The first starts the chain.
fn chain(slots: impl IntoIterator<Item = u64>, sets: usize) -> Vec<Block> {
    let mut blocks: Vec<Block> = Vec::new();
    for slot in slots {
        let (parent, parent_id) =
            blocks.last().map_or((slot - 1, [0; 32]), |it| (it.slot, it.id()));
        let parent_offset = (slot - parent) as u16;
        let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset, parent_id };
        let bytes = vec![slot as u8; sets * Shape::STANDARD.capacity(false)];
        let sets = BlockEncoder::new(plan).finish(&key(0), Shape::STANDARD, &bytes).collect();
        blocks.push(Block { slot, bytes, sets });
    }
    blocks
}

/// Gives a stopped node each block in its own slot. Of the last, it gets only so many sets.
async fn live_through(rig: &Rig, node: usize, blocks: &[Block], last_sets: usize) {
    let alone = rig.try_start(node, Settings { peers: None, ..rig.settings.clone() }).unwrap();
    for (number, block) in (1..).zip(blocks) {
        alone.set_tip(Some(block.slot));
        let mut fragments = block.fragments();
        if number == blocks.len() {
            fragments.truncate(last_sets.saturating_mul(64));
        }
        alone.submit_fragments(fragments).await.unwrap();
    }
    alone.stop().unwrap();
}

/// Three nodes with a window of 20 slots, of which the last two hold `blocks`.
async fn peers_with(blocks: &[Block]) -> Rig {
    let mut rig = Rig::new(3);
    rig.settings.window_behind = 20;
    for node in 1..3 {
        live_through(&rig, node, blocks, usize::MAX).await;
        rig.start(node);
    }
    rig
}

/// Node 0's events, once each of `blocks` is delivered or in a gap, and the gaps among them.
async fn settled(rig: &Rig, blocks: &[Block]) -> (Vec<Kind>, Vec<(u64, u64)>) {
    rig.until_ready().await;
    let mut subscriber = rig.nodes[&0].subscribe(Start::Oldest).await.unwrap();
    let mut events = Vec::new();
    for Block { slot, .. } in blocks {
        let ends = |event: &Kind| match event {
            Kind::Block(block) => block.slot == *slot,
            Kind::Gap(gap) => (gap.first_slot..=gap.last_slot).contains(slot),
            Kind::Abandoned(it) => panic!("{it:?}"),
            _ => false,
        };
        if !events.iter().any(ends) {
            let more = read_until(&mut subscriber, ends).await;
            events.extend(more.unwrap_or_else(|| panic!("slot {slot} has no event")));
        }
    }
    let gap =
        |it: &Kind| if let Kind::Gap(it) = it { Some((it.first_slot, it.last_slot)) } else { None };
    let gaps = events.iter().filter_map(gap).collect();
    (events, gaps)
}

fn assert_delivered(events: &[Kind], blocks: &[Block]) {
    for block in blocks {
        assert!(delivered(events, block.slot) == block.bytes, "slot {} is wrong", block.slot);
    }
}

#[tokio::test]
async fn an_outage_is_filled_with_the_block_that_it_cut_short() {
    let blocks = chain((700..=TIP).filter(|slot| slot % 7 != 3), 2);
    let mut rig = peers_with(&blocks).await;
    live_through(&rig, 0, &blocks[..10], 1).await;
    rig.start(0);
    let (events, gaps) = settled(&rig, &blocks).await;
    assert_delivered(&events, &blocks);
    assert_eq!(gaps, []);
}

#[tokio::test]
async fn a_node_is_not_ready_on_the_tip_from_before_its_restart() {
    let blocks = chain(TIP - 10..=TIP, 20);
    let mut rig = Rig::new(2);
    rig.settings.window_ahead = 1;
    live_through(&rig, 1, &blocks, usize::MAX).await;
    (0..2).for_each(|node| rig.start(node));
    rig.until_ready().await;
    rig.stop(0);
    rig.disks[0] = keelway_log::SimDisk::new(9);
    live_through(&rig, 0, &blocks[..1], usize::MAX).await;
    // Long enough for the chain to have got that far.
    tokio::time::sleep(Duration::from_secs(4)).await;
    rig.nodes.insert(0, rig.try_start(0, rig.settings.clone()).unwrap());
    until("it is ready", || rig.nodes[&0].readiness().is_ok()).await;
    assert_eq!(rig.blocks(0).await, 10);
}

#[tokio::test]
async fn only_what_no_peer_holds_is_a_gap() {
    let blocks = chain(800..=TIP, 1);
    let mut rig = peers_with(&blocks[100..]).await;
    live_through(&rig, 0, &blocks[..40], usize::MAX).await;
    rig.start(0);
    let (events, gaps) = settled(&rig, &blocks).await;
    assert_eq!(gaps, [(840, 899)]);
    assert_delivered(&events, &blocks[100..]);
}

#[tokio::test]
async fn a_block_whose_slot_has_ended_comes_late_and_is_passed_on() {
    // More sets than one commit of a late block takes.
    let blocks = chain(TIP - 9..=TIP, 34);
    let (expired, missed) = (&blocks[1], &blocks[2]);
    let mut rig = Rig::new(3);
    rig.settings.window_behind = 5;
    live_through(&rig, 2, &blocks, usize::MAX).await;
    for node in 0..2 {
        live_through(&rig, node, &blocks[..2], 1).await;
        live_through(&rig, node, &blocks[3..], usize::MAX).await;
        rig.start(node);
    }
    rig.until_ready().await;
    for node in rig.nodes.values() {
        events_until(node, |it| matches!(it, Kind::Gap(it) if it.last_slot == missed.slot)).await;
        events_until(node, |it| matches!(it, Kind::Abandoned(it) if it.slot == expired.slot)).await;
    }

    // Node 0 gets them from the lone holder, and node 1 from node 0.
    rig.stop(1);
    for (holder, starting, node) in [(2, 2, 0), (0, 1, 1)] {
        rig.start(starting);
        for block in [expired, missed] {
            let is_late = |it: &Kind| matches!(it, Kind::Late(it) if it.slot == block.slot);
            rig.until_ready().await;
            events_until(&rig.nodes[&node], is_late).await;
        }
        rig.stop(holder);
        for block in [expired, missed] {
            let fetched = rig.nodes[&node].fetch_block(block.slot, block.id()).await.unwrap();
            assert!(fetched.pieces.concat() == block.bytes);
        }
    }
}

/// Bug 986. A late block closes its slot, which a longer window then covers again.
#[tokio::test]
async fn a_peers_proof_reaches_a_slot_that_is_closed_inside_the_window() {
    let (mut rig, blocks) = (Rig::new(3), chain(TIP - 9..=TIP, 1));
    let (one, other) = (&blocks[1], Block::new(blocks[1].slot, 1, 1));
    rig.settings.window_behind = 5;
    rig.preload(2, &[one]).await;
    for node in 0..2 {
        live_through(&rig, node, &blocks[..2], 0).await;
        live_through(&rig, node, &blocks[2..], usize::MAX).await;
        rig.start(node);
    }
    rig.until_ready().await;
    events_until(&rig.nodes[&0], |it| matches!(it, Kind::Gap(it) if it.last_slot == one.slot))
        .await;
    rig.settings.window_behind = 150;
    rig.start(2);
    events_until(&rig.nodes[&0], |it| matches!(it, Kind::Late(_))).await;
    rig.until_ready().await;
    rig.stop(0);

    rig.nodes[&2].submit_fragments(other.fragments()).await.unwrap();
    let is_proof =
        |it: &Kind| matches!(it, Kind::Conflict(it) if it.slot == one.slot && it.proof.len() == 2);
    events_until(&rig.nodes[&2], is_proof).await;
    // A proof is sent unasked only once, and not after a restart.
    (1..3).for_each(|node| rig.stop(node));
    [2, 0].into_iter().for_each(|node| rig.start(node));
    rig.until_ready().await;
    events_until(&rig.nodes[&0], is_proof).await;
}

#[tokio::test]
async fn a_late_blocks_commits_are_as_small_as_a_small_log_needs() {
    use keelway_log::Disk;
    let blocks = chain(TIP - 9..=TIP, 1);
    let late = Block::new(blocks[1].slot, 34, 0);
    let mut rig = Rig::new(3);
    (rig.settings.window_behind, rig.settings.log_limit) = (5, Size::mib(4));
    rig.preload(2, &[&late]).await;
    for node in 0..2 {
        live_through(&rig, node, &blocks[..2], 0).await;
        live_through(&rig, node, &blocks[2..], usize::MAX).await;
        rig.start(node);
    }
    rig.until_ready().await;
    events_until(&rig.nodes[&0], |it| matches!(it, Kind::Gap(it) if it.last_slot == late.slot))
        .await;
    rig.start(2);
    events_until(&rig.nodes[&0], |it| matches!(it, Kind::Late(_))).await;
    // A segment is a 16th of the limit, and ends with the commit that passes that.
    let sizes = (0..16).filter_map(|it| rig.disks[0].size_of(&format!("{it:010}.segment")).ok());
    assert!(sizes.max().unwrap() < 2 * (256 << 10));
}

#[tokio::test]
async fn a_late_block_that_has_no_room_beside_a_full_log_is_logged_within_the_limit() {
    let blocks = [chain(TIP - 29..=TIP - 10, 8), chain(TIP - 9..=TIP, 1)];
    let late = Block::new(blocks[1][1].slot, 34, 0);
    let mut rig = Rig::new(3);
    rig.settings.window_behind = 5;
    rig.preload(2, &[&late]).await;
    rig.settings.log_limit = Size::mib(4);
    for node in 0..2 {
        live_through(&rig, node, &blocks[0], usize::MAX).await;
        live_through(&rig, node, &blocks[1][..2], 0).await;
        live_through(&rig, node, &blocks[1][2..], usize::MAX).await;
        rig.start(node);
    }
    rig.until_ready().await;
    crate::until("the slot has ended", || rig.nodes[&0].status().chain.unwrap().gaps > 0).await;
    rig.start(2);
    let logged = || rig.nodes[&0].status().chain.unwrap().late_blocks > 0;
    crate::until("the block is logged", logged).await;
    rig.stop(1);
    rig.stop(2);
    let fetched = rig.nodes[&0].fetch_block(late.slot, late.id()).await.unwrap();
    assert!(fetched.pieces.concat() == late.bytes);
    assert!(rig.disks[0].most_used_bytes() <= 4 << 20, "{}", rig.disks[0].most_used_bytes());
}

#[tokio::test]
async fn a_conflict_in_a_slot_that_has_ended_is_still_learned_from_peers() {
    let (blocks, slot) = (chain(TIP - 9..=TIP, 2), TIP - 8);
    let mut rig = Rig::new(3);
    rig.settings.window_behind = 5;
    rig.preload(2, &[&blocks[1], &Block::new(slot, 2, 0)]).await;
    for node in 0..2 {
        live_through(&rig, node, &blocks[..2], 1).await;
        live_through(&rig, node, &blocks[2..], usize::MAX).await;
        rig.start(node);
    }
    rig.until_ready().await;
    events_until(&rig.nodes[&0], |it| matches!(it, Kind::Abandoned(it) if it.slot == slot)).await;
    rig.start(2);
    let is_proof =
        |it: &Kind| matches!(it, Kind::Conflict(it) if it.slot == slot && !it.proof.is_empty());
    events_until(&rig.nodes[&0], is_proof).await;
}

#[tokio::test]
async fn an_outage_takes_at_most_half_of_the_log_and_the_rest_is_a_gap() {
    let (blocks, log_bytes) = (chain(800..=TIP, 8), 32 << 20);
    let mut rig = peers_with(&blocks).await;
    rig.settings.log_limit = Size(log_bytes);
    live_through(&rig, 0, &blocks[..1], usize::MAX).await;
    rig.start(0);
    let (events, gaps) = settled(&rig, &blocks).await;
    let [(first, 979)] = gaps[..] else { panic!("{gaps:?}") };
    let filled = &blocks[1..(first - 800) as usize];
    assert_delivered(&events, filled);
    let bytes = filled.iter().map(|block| block.bytes.len() as u64).sum::<u64>();
    assert!((log_bytes * 2 / 5..=log_bytes / 2).contains(&bytes), "{bytes}");
}

#[tokio::test]
async fn an_empty_disk_is_filled_back_to_the_hosts_root_and_no_further() {
    let blocks = chain(450..=TIP, 1);
    let mut rig = peers_with(&blocks).await;
    rig.start(0);
    rig.until_ready().await;
    rig.nodes[&0].store_root(Some(499));
    until("all have come", || rig.nodes[&0].status().blocks >= 502).await;
    let (events, gaps) = settled(&rig, &blocks[50..]).await;
    assert_delivered(&events, &blocks[50..]);
    assert_eq!((gaps, rig.blocks(0).await), (vec![], 502));
}

#[tokio::test]
async fn a_ready_node_says_how_many_slots_it_has_yet_to_fill() {
    let blocks = chain(700..=TIP, 1);
    let mut rig = Rig::new(3);
    // The fill takes a few seconds.
    (rig.settings.window_behind, rig.settings.serve_rate) = (20, Size(3 << 19));
    live_through(&rig, 0, &blocks[..1], usize::MAX).await;
    // A peer that is still catching up counts as holding nothing, so two get ready first.
    for node in 1..3 {
        live_through(&rig, node, &blocks, usize::MAX).await;
        rig.start(node);
    }
    rig.until_ready().await;
    rig.start(0);
    until("it is ready", || rig.nodes[&0].status().ready).await;
    assert!(
        rig.counts(0).slots_to_fill > 0,
        "it is ready with {} blocks",
        rig.nodes[&0].status().blocks
    );
    until("nothing is left", || rig.counts(0).slots_to_fill == 0).await;
    assert_eq!(rig.blocks(0).await, 300);
}

#[tokio::test]
async fn forks_that_no_link_leads_to_are_fetched_from_the_side_that_has_them() {
    let side = |own| chain((800..=TIP).filter(|slot| *slot == 800 || slot / 4 % 2 == own), 1);
    let (left, right) = (side(0), side(1));
    let mut rig = peers_with(&right).await;
    live_through(&rig, 0, &left, usize::MAX).await;
    rig.start(0);
    let (events, gaps) = settled(&rig, &right).await;
    assert_delivered(&events, &right);
    assert_eq!(gaps, []);
    until("they have its blocks", || rig.nodes[&1].status().blocks as usize == left.len() - 1)
        .await;
}

#[tokio::test]
async fn a_node_that_reaches_no_peer_gives_up_on_nothing_and_is_not_ready_but_serves() {
    let blocks = chain(940..=TIP, 1);
    let mut rig = Rig::new(2);
    rig.settings.window_behind = 5;
    live_through(&rig, 0, &blocks[..1], usize::MAX).await;
    (0..2).for_each(|node| rig.start(node));
    rig.until_ready().await;
    rig.stop(1);
    rig.nodes[&0].submit_fragments(blocks[60].fragments()).await.unwrap();
    until("it is cut off", || rig.nodes[&0].status().not_ready_reason.starts_with("cut off")).await;
    assert!(rig.nodes[&0].readiness().is_err());
    events_until(&rig.nodes[&0], crate::rig::is_block(TIP)).await;

    live_through(&rig, 1, &blocks, usize::MAX).await;
    rig.start(1);
    let (events, gaps) = settled(&rig, &blocks).await;
    assert_delivered(&events, &blocks);
    assert_eq!(gaps, []);
}

#[tokio::test]
async fn a_node_whose_window_is_behind_its_peers_is_not_ready() {
    let blocks = chain(TIP - 50..=TIP, 1);
    let mut rig = peers_with(&blocks).await;
    rig.start(0);
    rig.until_ready().await;
    let ahead = Block::new(TIP + 40, 1, 0);
    for node in 1..3 {
        rig.nodes[&node].set_tip(Some(ahead.slot));
        rig.nodes[&node].submit_fragments(ahead.fragments()).await.unwrap();
    }
    let node = &rig.nodes[&0];
    until("it is behind", || {
        node.set_tip(Some(TIP));
        node.readiness().is_err_and(|why| why.starts_with("40 slots behind its peers"))
    })
    .await;
    node.set_tip(Some(ahead.slot));
    rig.until_ready().await;
}

#[tokio::test]
async fn the_hosts_tip_and_root_hold_after_a_restart_and_its_silence_costs_no_block() {
    let mut rig = Rig::new(1);
    (rig.settings.peers, rig.settings.window_ahead) = (None, 2);
    rig.start(0);
    rig.nodes[&0].store_root(Some(TIP - 400));
    rig.stop(0);
    let node = rig.try_start(0, rig.settings.clone()).unwrap();
    let window = node.status().window.unwrap();
    assert_eq!((window.first, window.tip, window.root), (TIP - 400, TIP, Some(TIP - 400)));
    for block in chain(TIP..TIP + 6, 1) {
        node.submit_fragments(block.fragments()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(400)).await;
    }
}

#[tokio::test]
async fn a_block_that_comes_by_transfer_is_forwarded() {
    let (mut rig, block) = (Rig::new(2), Block::new(TIP - 20, 1, 0));
    let socket = rig.socket();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    rig.preload(1, &[&block]).await;
    rig.start(1);
    rig.settings.forward_to = vec![socket.local_addr().unwrap()];
    rig.start(0);
    let (mut buffer, mut lacking) = ([0; 1500], block.fragments());
    while !lacking.is_empty() {
        let length = socket.recv(&mut buffer).expect("a fragment");
        let at = lacking.iter().position(|fragment| *fragment == buffer[..length]);
        lacking.swap_remove(at.expect("each comes once"));
    }
}

#[tokio::test]
async fn a_late_block_from_behind_the_window_is_forwarded_and_no_fragment_twice() {
    // The sets are small enough for all of them to fit in a socket's buffer.
    let (slot, shape) = (TIP - 1, Shape { k: 8, m: 8 });
    let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset: 1, parent_id: [0; 32] };
    let bytes = vec![1; 3 * shape.capacity(false)];
    let sets = BlockEncoder::new(plan).finish(&key(0), shape, &bytes).collect();
    let block = Block { slot, bytes, sets };
    for restarts in [false, true] {
        let mut rig = Rig::new(3);
        let (late, socket) = (block.fragments(), rig.socket());
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        rig.preload(2, &[&block]).await;
        rig.start(1);
        let alone = rig.settings.clone();
        rig.settings.window_behind = 5;
        rig.settings.forward_to = vec![socket.local_addr().unwrap()];
        rig.start(0);
        rig.until_ready().await;
        let (mut buffer, mut lacking) = ([0; 1500], late.clone());
        let mut receive_until = |left, come_again: &[_]| {
            lacking.extend_from_slice(come_again);
            while lacking.len() > left {
                let length = socket.recv(&mut buffer).expect("a fragment");
                let at = lacking.iter().position(|fragment| *fragment == buffer[..length]);
                lacking.swap_remove(at.expect("each comes once"));
            }
        };
        // One whole set, and part of the next.
        let early = late[..block.sets[0].fragments.len() + 5].to_vec();
        let left = late.len() - early.len();
        early.iter().for_each(|it| _ = socket.send_to(it, rig.address(0)).unwrap());
        receive_until(left, &[]);
        rig.nodes[&0].set_tip(Some(TIP + 10));
        events_until(&rig.nodes[&0], |kind| matches!(kind, Kind::Abandoned(_))).await;
        if restarts {
            rig.stop(0);
            rig.start(0);
            rig.nodes[&0].set_tip(Some(TIP + 10));
        }
        rig.settings = alone;
        rig.start(2);
        // A new run does not know that a part of the unfinished set has gone.
        receive_until(0, if restarts { &early[early.len() - 5..] } else { &[] });
    }
}

#[tokio::test]
async fn a_node_that_cannot_catch_up_serves_nobody_and_trims_what_a_subscriber_has_not_read() {
    let mut rig = Rig::new(2);
    rig.settings.log_limit = Size::mib(8);
    // Nearly twice what the log holds.
    let blocks = chain(TIP - 55..=TIP, 8);
    let alone = rig.try_start(0, Settings { peers: None, ..rig.settings.clone() }).unwrap();
    alone.set_tip(Some(TIP));
    let behind = alone.subscribe(Start::Oldest).await.unwrap().next_batch().await.unwrap().cursor;
    for block in &blocks[..18] {
        alone.submit_fragments(block.fragments()).await.unwrap();
    }
    alone.stop().unwrap();
    rig.start(0);
    let node = &rig.nodes[&0];
    for block in &blocks[18..] {
        node.submit_fragments(block.fragments()).await.unwrap();
        for start in [Start::Cursor(behind.clone()), Start::Oldest, Start::Live] {
            assert!(matches!(node.subscribe(start).await, Err(Refusal::CatchingUp(_))));
        }
    }
    rig.start(1);
    rig.until_ready().await;
    let refusal = rig.nodes[&0].subscribe(Start::Cursor(behind)).await.err();
    assert!(matches!(refusal, Some(Refusal::TooOld { .. })), "{refusal:?}");
}

#[tokio::test]
async fn a_followers_ancestors_are_logged_until_they_would_trim_a_newer_block() {
    let mut rig = Rig::new(2);
    // The last 56 are nearly twice what node 0's log holds.
    let blocks = chain(TIP - 79..=TIP, 8);
    let (before, missed) = blocks.split_at(24);
    rig.preload(1, &Vec::from_iter(missed)).await;
    rig.start(1);
    (rig.settings.log_limit, rig.settings.window_behind) = (Size::mib(8), 4);
    let alone = rig.try_start(0, Settings { peers: None, ..rig.settings.clone() }).unwrap();
    alone.set_tip(Some(before[0].slot));
    // A subscriber that has read nothing keeps no block out of the log.
    let subscriber = alone.subscribe(Start::Oldest).await.unwrap();
    for block in before {
        alone.set_tip(Some(block.slot));
        alone.submit_fragments(block.fragments()).await.unwrap();
        events_until(&alone, is_block(block.slot)).await;
    }
    alone.stop().unwrap();
    drop(subscriber);

    rig.start(0);
    let node = &rig.nodes[&0];
    crate::until("it is ready", || node.status().ready).await;
    let mut follower = node.follow(Inventory::from_slot(missed[0].slot)).unwrap();
    let (mut logged, mut bytes) = (Vec::new(), BTreeMap::<u64, Vec<u8>>::new());
    while logged.len() < missed.len() {
        for event in follower.next_batch().await.unwrap().events {
            match event.kind {
                Some(FollowKind::Range(it)) => bytes.entry(it.slot).or_default().extend(it.data),
                Some(FollowKind::Block(_)) => logged.push(!event.unlogged),
                _ => {}
            }
        }
    }
    assert!(missed.iter().all(|block| bytes[&block.slot] == block.bytes), "wrong bytes");
    assert!(logged.iter().filter(|it| **it).count() >= 16, "{logged:?}");
    let window = node.subscribe(Start::Slot(TIP - 4)).await;
    assert!(window.is_ok(), "{:?}", window.err());
}
