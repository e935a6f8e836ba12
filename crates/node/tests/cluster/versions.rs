//! Two versions of a block that never met while it was in the window.

use keelway_node::proto::Kind;
use keelway_node::{HistoryItem, Settings};

use crate::rig::{Block, PATIENCE, Rig, TIP, events_until, until};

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
