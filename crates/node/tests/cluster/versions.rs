//! Two versions of a block that never met while it was in the window.

use keelway_fragment::{BlockEncoder, BlockPlan, Shape};
use keelway_node::proto::Kind;
use keelway_node::settings::Upstream;
use keelway_node::{History, HistoryItem, Node, Settings};

use crate::rig::{Block, CHAIN, PATIENCE, Rig, TIP, events_until, key, until};

/// With a short window, the slot is closed by the time that the other side is back. That side has
/// another version, or the same one and a proof.
#[tokio::test]
async fn versions_from_two_sides_of_a_long_cut_are_reported_and_the_block_stays() {
    for (window_behind, has_both) in [(1, false), (150, false), (1, true)] {
        let (mut rig, [one, other]) = (Rig::new(3), [0, 1].map(|it| Block::new(TIP, 2, it)));
        rig.settings.window_behind = window_behind;
        rig.preload(2, &[&one, &other][usize::from(!has_both)..]).await;
        (0..2).for_each(|node| rig.start(node));
        rig.until_ready().await;
        rig.nodes[&0].submit_fragments(one.fragments()).await.unwrap();
        rig.all_deliver(&one).await;

        let later = TIP + 500;
        rig.nodes.values().for_each(|node| _ = node.set_tip(Some(later)));
        let polls = rig.total(|counts| counts.polls);
        until("both have moved on", || rig.total(|counts| counts.polls) > polls + 20).await;
        rig.nodes.insert(2, rig.try_start(2, rig.settings.clone()).unwrap());
        rig.nodes[&2].set_tip(Some(later));

        for node in [0, 1].map(|it| &rig.nodes[&it]) {
            let is_proof = |event: &Kind| matches!(event, Kind::Conflict(it) if it.slot == TIP && it.proof.len() == 2);
            events_until(node, is_proof).await;
            let kept = node.fetch_block(TIP, one.id()).await.unwrap();
            assert!(kept.pieces.concat() == one.bytes);
        }
    }
}

#[tokio::test]
async fn a_whole_version_that_is_shorter_than_the_sets_held_is_reported_by_all() {
    let (mut rig, long, short) = (Rig::new(2), Block::new(TIP, 4, 0), Block::new(TIP, 2, 1));
    let alone = rig.try_start(0, Settings { peers: None, ..rig.settings.clone() }).unwrap();
    alone.set_tip(Some(TIP));
    alone.submit_fragments(long.fragments()[..2 * 64].to_vec()).await.unwrap();
    alone.stop().unwrap();
    rig.preload(1, &[&short]).await;
    (0..2).for_each(|node| rig.start(node));
    rig.until_ready().await;
    for node in rig.nodes.values() {
        events_until(node, |it| matches!(it, Kind::Conflict(it) if !it.proof.is_empty())).await;
    }
}

#[tokio::test]
async fn a_proof_that_one_node_finds_behind_the_window_reaches_the_others() {
    let (mut rig, [one, other]) = (Rig::new(3), [0, 1].map(|it| Block::new(TIP, 2, it)));
    let (later, is_proof) = (TIP + 500, |it: &Kind| matches!(it, Kind::Conflict(_)));
    rig.settings.window_behind = 1;
    for (node, block) in [&one, &one, &other].into_iter().enumerate() {
        rig.preload(node, &[block]).await;
    }
    // Node 1 never meets the other version: its list names node 0 alone.
    let own_list = rig.folder.path().join("short list");
    let third = rig.peers.pop().unwrap();
    rig.write_list();
    std::fs::copy(rig.settings.peers.as_ref().unwrap(), &own_list).unwrap();
    rig.peers.push(third);
    rig.write_list();
    let start = |rig: &mut Rig, node, settings| {
        rig.nodes.insert(node, rig.try_start(node, settings).unwrap());
        rig.nodes[&node].set_tip(Some(later));
    };
    let settings = rig.settings.clone();
    start(&mut rig, 0, settings.clone());
    start(&mut rig, 1, Settings { peers: Some(own_list), ..settings.clone() });
    rig.until_ready().await;
    let polls = rig.counts(1).polls;
    until("the comparisons of the start are over", || rig.counts(1).polls > polls + 10).await;

    start(&mut rig, 2, settings);
    events_until(&rig.nodes[&0], is_proof).await;
    events_until(&rig.nodes[&1], is_proof).await;
}

/// Node 0 compares its old block with node 1's, or has no block and gets node 1's proof.
#[tokio::test]
async fn a_proof_from_behind_the_window_is_forwarded_without_the_logged_version() {
    for has_block in [true, false] {
        let (mut rig, [one, other]) = (Rig::new(2), [0, 1].map(|it| Block::new(TIP, 2, it)));
        let (sink, mut buffer) = (rig.socket(), [0; 1500]);
        sink.set_read_timeout(Some(PATIENCE)).unwrap();
        rig.settings.window_behind = 1;
        let earlier = Block::new(TIP - 1, 1, 0);
        rig.preload(0, &[if has_block { &one } else { &earlier }]).await;
        rig.preload(1, &[&one, &other][usize::from(has_block)..]).await;
        let forward_to = vec![sink.local_addr().unwrap()];
        let forwards = Settings { forward_to, ..rig.settings.clone() };
        for (node, settings) in [(1, rig.settings.clone()), (0, forwards)] {
            rig.nodes.insert(node, rig.try_start(node, settings).unwrap());
            rig.nodes[&node].set_tip(Some(TIP + 500));
        }
        let mut versions = Vec::from_iter((0..2 - usize::from(has_block)).map(|_| {
            let length = sink.recv(&mut buffer).expect("the evidence");
            let has_it =
                |block: &&Block| block.fragments().iter().any(|it| *it == buffer[..length]);
            [&one, &other].iter().position(has_it).unwrap()
        }));
        versions.sort_unstable();
        assert_eq!(versions, [0, 1][usize::from(has_block)..]);
    }
}

#[tokio::test]
async fn a_history_gives_the_proof_that_a_peer_has_with_the_block() {
    let (mut rig, [one, other]) = (Rig::new(2), [0, 1].map(|it| Block::new(TIP - 500, 2, it)));
    rig.preload(1, &[&one, &other]).await;
    (0..2).for_each(|node| rig.start(node));
    rig.until_ready().await;
    for node in rig.nodes.values() {
        let mut history = node.history(one.slot, one.slot).unwrap();
        let Ok(Some(HistoryItem::Block(fetched))) = history.next().await else { panic!() };
        let conflict = fetched.conflict.expect("a conflict");
        assert_eq!((&conflict.kind[..], conflict.proof.len()), ("equivocation", 2));
    }
}

/// A block of one set on top of the slot before it.
fn block_on(slot: u64, parent_id: [u8; 32], version: u8) -> Block {
    let (plan, bytes) =
        (BlockPlan { chain_version: CHAIN, slot, parent_offset: 1, parent_id }, vec![version; 100]);
    let sets = BlockEncoder::new(plan).finish(&key(0), Shape::STANDARD, &bytes).collect();
    Block { slot, bytes, sets }
}

/// Each block's slot, and the kind of its conflict.
async fn conflicts_in(mut history: History) -> Vec<(u64, Option<String>)> {
    let mut blocks = Vec::new();
    while let Some(item) = history.next().await.unwrap() {
        if let HistoryItem::Block(it) = item {
            blocks.push((it.block.slot, it.conflict.map(|it| it.kind)));
        }
    }
    blocks
}

/// Bug 2507.
#[tokio::test]
async fn a_history_gives_a_parent_root_conflict_from_the_log_or_a_peer() {
    let (mut rig, slot) = (Rig::new(2), TIP - 500);
    let blocks = [slot - 1, slot].map(|it| block_on(it, [9; 32], 0));
    rig.preload(1, &blocks.each_ref()).await;
    (0..2).for_each(|node| rig.start(node));
    rig.until_ready().await;
    for node in rig.nodes.values() {
        let given = conflicts_in(node.history(slot, slot).unwrap()).await;
        assert_eq!(given, [(slot, Some("parent_root".into()))]);
    }
}

/// Bug 2506. The last block waits for its parent, which then has to wait for its own.
#[tokio::test]
async fn a_block_keeps_its_conflict_while_a_history_looks_for_two_of_its_ancestors() {
    let (mut rig, first) = (Rig::new(2), TIP - 500);
    let fork = |version| {
        let grandparent = block_on(first, [0; 32], version);
        let parent = block_on(first + 1, grandparent.id(), version);
        let child = block_on(first + 2, parent.id(), version);
        [grandparent, parent, child]
    };
    let (ours, theirs) = (fork(0), fork(1));
    rig.preload(0, &[&ours[0], &ours[1], &theirs[2], &ours[2]]).await;
    rig.preload(1, &theirs.each_ref()).await;
    rig.settings.observers = 1;
    (0..2).for_each(|node| rig.start(node));
    rig.until_ready().await;
    // Only its upstream lists blocks to an observer, so it finds the others by their children.
    let observer = Node::start(Settings {
        listen: rig.address(2),
        data_dir: rig.folder.path().join("2"),
        owners: Some(1),
        upstream: vec![Upstream { key: Some(key(0).public()), address: rig.address(0) }],
        ..Settings::default()
    });
    rig.nodes.insert(2, observer.unwrap());
    rig.until_ready().await;
    let given = conflicts_in(rig.nodes[&2].history(first, first + 2).unwrap()).await;
    assert!(given.contains(&(first + 2, Some("equivocation".into()))), "{given:?}");
}
