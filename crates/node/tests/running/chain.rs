//! What the status says of the chain.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use keelway_fragment::{BlockEncoder, BlockPlan, EncodedSet, Keypair, Shape};
use keelway_node::proto::ChainStatus;
use keelway_node::{HistoryItem, Host, Node, NodeStatus, Schedule, Settings};

use crate::rig::{CHAIN, Rig, TIP, wait_for};
use crate::support::StoreRoot;

/// A block of one set on top of the slot before it.
fn block_on(rig: &Rig, slot: u64, parent_id: [u8; 32]) -> EncodedSet {
    let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset: 1, parent_id };
    BlockEncoder::new(plan).finish(&rig.leader, Shape::STANDARD, &[1; 100]).next().unwrap()
}

/// Each names the one before it.
fn blocks_on(rig: &Rig, slots: Range<u64>, mut parent_id: [u8; 32]) -> BTreeMap<u64, EncodedSet> {
    let block = |slot| {
        let block = block_on(rig, slot, parent_id);
        parent_id = block.root;
        (slot, block)
    };
    slots.map(block).collect()
}

async fn lead(node: &Node, block: &EncodedSet) {
    let fragments = block.fragments.iter().cloned().map(Bytes::from).collect();
    node.submit_fragments(fragments).await.unwrap();
    node.flush().await.unwrap();
}

fn chain(status: &NodeStatus) -> &ChainStatus {
    status.chain.as_ref().unwrap()
}

#[tokio::test]
async fn a_missing_ancestor_is_named_across_a_restart_until_it_comes_or_is_rooted() {
    let (rig, missing) = (Rig::new(1), TIP - 20);
    let node = rig.start();
    let blocks = blocks_on(&rig, TIP - 25..TIP, [9; 32]);
    for slot in TIP - 25..missing {
        lead(&node, &blocks[&slot]).await;
    }
    assert_eq!(chain(&wait_for(&node, |it| it.blocks == 5)).missing_ancestor, None);
    for slot in missing + 1..TIP {
        lead(&node, &blocks[&slot]).await;
    }
    let status = wait_for(&node, |it| chain(it).missing_ancestor == Some(missing));
    assert_eq!(chain(&status).missing_leader, rig.leader.public().to_string());
    assert_eq!(chain(&status).owed_slots, 1);

    node.stop().unwrap();
    let node = rig.start();
    wait_for(&node, |it| chain(it).missing_ancestor == Some(missing));
    node.store_root(Some(missing));
    assert_eq!(chain(&node.status()).missing_ancestor, None);
    node.store_root(None);
    lead(&node, &blocks[&missing]).await;
    wait_for(&node, |it| chain(it).missing_ancestor.is_none() && chain(it).owed_slots == 0);
}

#[tokio::test]
async fn a_blocks_wait_runs_from_its_first_fragment_and_names_its_leader() {
    let rig = Rig::new(1);
    let (node, fragments) = (rig.start(), rig.block(TIP, 1).fragments());
    node.submit_fragments(fragments[..1].into()).await.unwrap();
    node.flush().await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    node.submit_fragments(fragments).await.unwrap();
    let status = wait_for(&node, |it| !chain(it).leaders.is_empty());
    assert!(chain(&status).block_wait.unwrap().p50_us >= 990_000);
    assert_eq!(chain(&status).leaders[0].identity, rig.leader.public().to_string());
}

#[test]
fn a_host_that_stops_setting_the_tip_shows_as_silent_until_it_sets_it_again() {
    let mut rig = Rig::new(1);
    rig.settings.window_ahead = 4;
    let node = rig.start();
    wait_for(&node, |it| it.window.unwrap().host_silent_ms.is_some());
    assert_eq!(node.set_tip(Some(TIP + 1)).host_silent_ms, None);
}

#[tokio::test]
async fn a_chain_that_starts_after_the_node_misses_no_ancestor() {
    let rig = Rig::new(1);
    let node = rig.start();
    node.flush().await.unwrap();
    for block in blocks_on(&rig, TIP + 2..TIP + 8, [0; 32]).values() {
        lead(&node, block).await;
    }
    assert_eq!(chain(&wait_for(&node, |it| it.blocks == 6)).missing_ancestor, None);
}

#[tokio::test]
async fn an_ancestor_that_was_abandoned_for_a_conflict_is_named_across_a_restart() {
    let (mut rig, missing) = (Rig::new(1), TIP - 2);
    rig.settings.window_behind = 2;
    let node = rig.start();
    for parent_id in [[1; 32], [2; 32]] {
        let plan = BlockPlan { chain_version: CHAIN, slot: missing, parent_offset: 1, parent_id };
        let mut sets = BlockEncoder::new(plan).finish(&rig.leader, Shape::STANDARD, &[1; 50_000]);
        let first = sets.next().unwrap().fragments;
        node.submit_fragments(first.into_iter().map(Bytes::from).collect()).await.unwrap();
    }
    for (slot, block) in blocks_on(&rig, missing + 1..TIP + 8, [9; 32]) {
        node.set_tip(Some(slot));
        lead(&node, &block).await;
    }
    wait_for(&node, |it| chain(it).missing_ancestor == Some(missing));
    node.stop().unwrap();
    let node = rig.start();
    wait_for(&node, |it| chain(it).missing_ancestor == Some(missing));
}

#[tokio::test]
async fn an_ancestor_of_which_the_log_has_another_version_is_named_across_a_restart() {
    let (rig, missing) = (Rig::new(1), TIP - 8);
    let node = rig.start();
    lead(&node, &block_on(&rig, missing, [1; 32])).await;
    for block in blocks_on(&rig, missing..TIP, [2; 32]).values().skip(1) {
        lead(&node, block).await;
    }
    wait_for(&node, |it| chain(it).missing_ancestor == Some(missing));
    node.stop().unwrap();
    let node = rig.start();
    wait_for(&node, |it| chain(it).missing_ancestor == Some(missing));
}

#[tokio::test]
async fn the_slot_under_a_chains_first_block_is_no_ancestor_even_if_it_was_abandoned() {
    let rig = Rig::new(1);
    let node = rig.start();
    for parent_id in [[1; 32], [2; 32]] {
        let fragment = block_on(&rig, TIP + 1, parent_id).fragments.swap_remove(0);
        node.submit_fragments(vec![fragment.into()]).await.unwrap();
    }
    for block in blocks_on(&rig, TIP + 2..TIP + 9, [0; 32]).values() {
        lead(&node, block).await;
    }
    assert_eq!(chain(&wait_for(&node, |it| it.blocks == 7)).missing_ancestor, None);
}

#[tokio::test]
async fn a_parent_that_is_named_by_zeros_in_mid_chain_is_missing_until_it_comes() {
    let (rig, missing) = (Rig::new(1), TIP - 20);
    let (node, older) = (rig.start(), blocks_on(&rig, missing - 1..missing + 1, [0; 32]));
    lead(&node, &older[&(missing - 1)]).await;
    for block in blocks_on(&rig, missing + 1..TIP, [0; 32]).values() {
        lead(&node, block).await;
    }
    wait_for(&node, |it| chain(it).missing_ancestor == Some(missing));
    lead(&node, &older[&missing]).await;
    wait_for(&node, |it| chain(it).missing_ancestor.is_none());
}

#[tokio::test]
async fn history_names_a_far_parent_that_is_named_by_zeros() {
    let (rig, missing) = (Rig::new(1), TIP - 140);
    let node = rig.start();
    let child = |slot, parent_slot, parent_id| {
        let parent_offset = (slot - parent_slot) as u16;
        let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset, parent_id };
        BlockEncoder::new(plan).finish(&rig.leader, Shape::STANDARD, &[1; 100]).next().unwrap()
    };
    let first = block_on(&rig, missing - 1, [0; 32]);
    let fork = child(missing + 1, missing - 1, first.root);
    let rest = blocks_on(&rig, missing + 2..TIP - 1, fork.root).into_values();
    for block in [first, fork].into_iter().chain(rest).chain([child(TIP - 1, missing, [0; 32])]) {
        lead(&node, &block).await;
    }
    let item = node.history(missing, missing).unwrap().next().await.unwrap();
    assert!(matches!(item, Some(HistoryItem::Gap(gap)) if gap.first_slot == missing));
}

#[tokio::test]
async fn damage_to_an_old_segment_hides_no_missing_ancestor_after_a_restart() {
    let (mut rig, missing) = (Rig::new(1), TIP - 20);
    (rig.settings.window_behind, rig.settings.log_limit) = (4, "32MiB".parse().unwrap());
    let node = Node::start(rig.settings.clone()).unwrap();
    for slot in TIP - 75..TIP - 45 {
        node.set_tip(Some(slot));
        node.submit_fragments(rig.block(slot, 12).fragments()).await.unwrap();
        node.flush().await.unwrap();
    }
    for (slot, block) in blocks_on(&rig, TIP - 45..TIP, [9; 32]) {
        node.set_tip(Some(slot));
        if slot != missing {
            lead(&node, &block).await;
        }
    }
    // The old slots have closed by the time of the gap, and no start needs them once a segment has begun.
    wait_for(&node, |it| chain(it).missing_ancestor == Some(missing) && chain(it).gaps > 0);
    node.submit_fragments(rig.block(TIP, 150).fragments()).await.unwrap();
    node.flush().await.unwrap();
    node.stop().unwrap();

    let files = std::fs::read_dir(rig.settings.data_dir.join("log")).unwrap();
    let mut files = Vec::from_iter(files.map(|file| file.unwrap().path()));
    files.sort();
    let length = files[1].metadata().unwrap().len();
    std::fs::write(&files[1], vec![0xff; length as usize]).unwrap();
    wait_for(&rig.start(), |it| chain(it).missing_ancestor == Some(missing));
}

/// Bug 11062.
#[tokio::test]
async fn history_names_a_conflict_whose_proof_is_damaged() {
    let rig = Rig::new(1);
    let node = Node::start(rig.settings.clone()).unwrap();
    node.set_tip(Some(TIP));
    node.submit_fragments(rig.block(TIP, 1).fragments()).await.unwrap();
    node.flush().await.unwrap();
    let rival = crate::rig::Block::signed_by(&rig.leader, TIP, 1, 5).sets[0].fragments[0].clone();
    rig.send(&node, &[&rival]);
    crate::rig::events_until(&node, |it| matches!(it, keelway_node::proto::Kind::Conflict(_)))
        .await;
    node.stop().unwrap();

    let path = rig.settings.data_dir.join("log/0000000000.segment");
    let mut bytes = std::fs::read(&path).unwrap();
    // The commit's copy has the proof too.
    while let Some(at) = bytes.windows(32).position(|it| *it == rival[100..132]) {
        bytes[at] ^= 0xff;
    }
    std::fs::write(path, bytes).unwrap();
    let node = Node::start(rig.settings.clone()).unwrap();
    node.set_tip(Some(TIP + 1));
    wait_for(&node, |it| it.ready);
    let item = node.history(TIP, TIP).unwrap().next().await.unwrap();
    let Some(HistoryItem::Block(found)) = item else { panic!("no block") };
    let conflict = found.conflict.map(|it| (it.kind, it.proof.len()));
    assert_eq!(conflict, Some(("equivocation".into(), 0)));
}

/// Bug 8008.
#[tokio::test]
async fn a_hole_is_needed_only_by_a_host_or_by_a_follower_that_reaches_it() {
    let (mut rig, missing) = (Rig::new(1), TIP - 20);
    rig.settings.tip = keelway_node::settings::TipSource::Clock;
    let now = std::time::UNIX_EPOCH.elapsed().unwrap();
    rig.settings.slot_ms = vec!["2000".parse().unwrap()];
    rig.settings.genesis_unix_ms = now.as_millis() as u64 - TIP * 2000;
    rig.settings.window_behind = 140;
    let node = Node::start(rig.settings.clone()).unwrap();
    let told = || node.status().chain.map(|it| (it.missing_ancestor, it.ancestor_needed)).unwrap();
    let follow = |slot| node.follow(keelway_node::proto::Inventory::from_slot(slot)).unwrap();
    let blocks = blocks_on(&rig, TIP - 25..TIP, [9; 32]);
    for slot in TIP - 25..missing {
        lead(&node, &blocks[&slot]).await;
    }
    // The log now accounts for slots before its first block, as it does beside an RPC.
    node.store_root(Some(TIP - 40));
    wait_for(&node, |it| chain(it).missing_ancestor == Some(TIP - 26));
    node.store_root(None);
    let early = follow(TIP - 26);
    wait_for(&node, |it| chain(it).missing_ancestor == Some(TIP - 26) && chain(it).ancestor_needed);
    drop(early);
    assert_eq!(told(), (None, false));

    for slot in missing + 1..TIP {
        lead(&node, &blocks[&slot]).await;
    }
    wait_for(&node, |it| chain(it).missing_ancestor == Some(missing));
    for (slot, is_needed) in [(missing, true), (missing + 1, false)] {
        let _follower = follow(slot);
        assert_eq!(told(), (Some(missing), is_needed));
    }
    node.store_root(Some(missing - 1));
    assert_eq!(told(), (Some(missing), true));
}

#[tokio::test]
async fn a_seat_whose_one_key_builds_on_its_own_unseen_block_hides_no_other_seats_hole() {
    let (mut rig, first) = (Rig::new(1), (TIP - 40) / 2 * 2);
    rig.settings.proposers = vec!["2".parse().unwrap()];
    // Two keys take turns in the even seat, and one has the odd seat.
    let keys = [1, 2, 3].map(|seed| Keypair::from_seed([seed; 32]));
    let key = |slot: u64| &keys[[0, 2, 1, 2][slot as usize % 4]];
    let schedule = Schedule::from_leaders((0..2 * TIP).map(|slot| (slot, key(slot).public())));
    let settings = Settings { schedule: Default::default(), ..rig.settings.clone() };
    let node = Node::start_with(settings, Host { schedule: Some(schedule), ..Host::default() });
    let (node, mut heads, holes) = (node.unwrap(), [[9; 32]; 2], [first + 6, first + 9]);
    node.set_tip(Some(TIP));
    node.store_root(Some(first - 1));
    for slot in first..TIP {
        let head = &mut heads[slot as usize % 2];
        let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset: 2, parent_id: *head };
        let block =
            BlockEncoder::new(plan).finish(key(slot), Shape::STANDARD, &[1]).next().unwrap();
        *head = block.root;
        if !holes.contains(&slot) {
            lead(&node, &block).await;
        }
    }
    let told =
        |status: &NodeStatus| (chain(status).missing_ancestor, chain(status).ancestor_needed);
    let status = wait_for(&node, |it| it.blocks == TIP - first - 2);
    assert_eq!(told(&status), (Some(holes[0]), true));
    node.store_root(Some(holes[0]));
    assert_eq!(told(&node.status()), (Some(holes[1]), false));
}
