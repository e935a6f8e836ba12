//! Fetch by id: one verdict from the log, from peers and from both, whatever peers do.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use keelway_fragment::{BlockEncoder, BlockPlan, END_OF_BLOCK, Root, SetPlan, Shape};
use keelway_node::proto::{FollowKind, Inventory};
use keelway_node::settings::Size;
use keelway_node::{Host, Node, Refusal, Schedule, Settings, Start};
use keelway_peers::{Answer, Call, Reply, Request};
use tokio::net::{TcpListener, TcpStream};

use crate::rig::{Block, CHAIN, Rig, TIP, endpoint, key};

const SLOT: u64 = 600;
const SHAPE: Shape = Shape { k: 4, m: 8 };

/// Two sets, of which the last is changed by `lie` before it is signed.
fn two_sets(lie: impl FnOnce(&mut SetPlan)) -> Block {
    let plan = BlockPlan { chain_version: CHAIN, slot: SLOT, parent_offset: 1, parent_id: [9; 32] };
    let mut encoder = BlockEncoder::new(plan);
    let first = encoder.encode(&key(0), &encoder.plan(SHAPE, 0), b"first");
    let mut plan = encoder.plan(SHAPE, END_OF_BLOCK);
    lie(&mut plan);
    let last = encoder.encode(&key(0), &plan, b"last");
    Block { slot: SLOT, bytes: b"firstlast".into(), sets: vec![first, last] }
}

/// Each set's root and image, from index 0, as the last listed peer is told them.
async fn images_at_node_0(rig: &Rig, block: &Block) -> Vec<(Root, Bytes)> {
    let (holder, asker) = (&rig.peers[0], endpoint(rig.peers.len() - 1));
    let (mut calls, mut replies) = asker.connect(holder.identity, holder.address).await.unwrap();
    let mut images = Vec::new();
    for set in &block.sets {
        let request = Request::Chain { slot: SLOT, root: set.root, indices: 1 };
        calls.send(&Call { id: 0, request }).await.unwrap();
        let Answer::Chain(found) = replies.receive().await.unwrap().0.answer else { panic!() };
        images.extend(found.into_iter().map(|image| (set.root, image)));
    }
    images
}

/// What nodes 0, 1 and 2 fetch. Node 0 has logged both sets, node 1 the last, and node 2 neither.
async fn fetched_from_log_both_and_peers(block: &Block) -> Vec<Result<Vec<u8>, Refusal>> {
    let mut rig = Rig::new(4);
    for (node, sets) in [(0, &block.sets[..]), (1, &block.sets[1..])] {
        let alone = rig.try_start(node, Settings { peers: None, ..rig.settings.clone() }).unwrap();
        alone.set_tip(Some(SLOT));
        // Data alone hides the first set's parity range until both sets are recovered.
        for set in sets.iter().rev() {
            let count = if *set == block.sets[0] { SHAPE.k.into() } else { SHAPE.total() };
            let fragments = set.fragments[..count].iter().cloned().map(Into::into);
            alone.submit_fragments(fragments.collect()).await.unwrap();
        }
        let logged = || alone.status().recoveries == sets.len() as u64;
        crate::until("the sets are recovered", logged).await;
        alone.stop().unwrap();
    }
    (0..3).for_each(|node| rig.start(node));
    rig.until_ready().await;

    assert_eq!(images_at_node_0(&rig, block).await.len(), 2);

    let mut results = Vec::new();
    for node in rig.nodes.values() {
        results.push(node.fetch_block(SLOT, block.id()).await.map(|found| found.pieces.concat()));
    }
    results
}

#[tokio::test]
async fn a_gap_between_parity_ranges_is_fetched_from_every_source() {
    let block = two_sets(|plan| plan.coding.first_parity += 5);
    assert_eq!(fetched_from_log_both_and_peers(&block).await, vec![Ok(block.bytes); 3]);
}

#[tokio::test]
async fn parity_ranges_that_meet_are_fetched_from_no_source() {
    let block = two_sets(|plan| plan.coding.first_parity -= 1);
    for result in fetched_from_log_both_and_peers(&block).await {
        assert!(matches!(result, Err(Refusal::NotFound(_))), "{result:?}");
    }
}

/// Node 1 runs and is ready, and the peers from 2 on are for a test to play.
struct Stage {
    rig: Rig,
    block: Block,
    images: Arc<Vec<(Root, Bytes)>>,
}

impl Stage {
    async fn new(players: usize, sets: usize) -> Self {
        let (mut rig, block) = (Rig::new(2 + players), Block::new(SLOT, sets, 0));
        rig.preload(0, &[&block]).await;
        rig.start_cold(2).await;
        let images = Arc::new(images_at_node_0(&rig, &block).await);
        rig.stop(0);
        Self { rig, block, images }
    }

    /// `peer` answers after `delay` with the one set asked for, if `gives` agrees to its number.
    async fn play(
        &self,
        peer: usize,
        delay: Duration,
        gives: impl Fn(usize) -> bool + Send + Sync + 'static,
    ) {
        let listener = TcpListener::bind(self.rig.peers[peer].address).await.unwrap();
        let (images, gives) = (self.images.clone(), Arc::new(gives));
        let serve = move |stream: TcpStream| {
            let (images, gives) = (images.clone(), gives.clone());
            async move {
                let (_, mut replies, mut calls) = endpoint(peer).accept(stream).await.ok()?;
                while let Request::Chain { root, .. } = calls.receive().await.ok()?.0.request {
                    let number = images.iter().position(|(of, _)| *of == root)?;
                    let sets = gives(number).then(|| images[number].1.clone());
                    tokio::time::sleep(delay).await;
                    let answer = Answer::Chain(sets.into_iter().collect());
                    replies.send(&Reply { id: 0, answer }).await.ok()?;
                }
                Some(())
            }
        };
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve(stream));
            }
        });
    }

    async fn fetch(&self) {
        let fetched = self.rig.nodes[&1].fetch_block(SLOT, self.block.id()).await.unwrap();
        assert!(fetched.pieces.concat() == self.block.bytes);
    }
}

#[tokio::test]
async fn an_answer_that_a_fetch_has_no_room_for_is_not_taken_in() {
    let stage = Stage::new(1, 40).await;
    let listener = TcpListener::bind(stage.rig.peers[2].address).await.unwrap();
    let images: Vec<_> = stage.images.iter().rev().map(|(_, image)| image.clone()).collect();
    let answered = Arc::new(AtomicBool::new(false));
    let answering = answered.clone();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            if let Ok((_, mut replies, mut calls)) = endpoint(2).accept(stream).await
                && let Ok((Call { id, request: Request::Chain { .. } }, _)) = calls.receive().await
            {
                answering.store(true, Relaxed);
                let _ = replies.send(&Reply { id, answer: Answer::Chain(images.clone()) }).await;
            }
        }
    });
    let fetched = stage.rig.nodes[&1].fetch_block(SLOT, stage.block.id()).await;
    // No other peer is up, so nobody has said that it lacks the block.
    assert!(answered.load(Relaxed) && matches!(fetched, Err(Refusal::CatchingUp(_))));
}

#[tokio::test]
async fn a_node_that_reaches_no_peer_does_not_say_that_a_block_is_not_found() {
    let stage = Stage::new(1, 1).await;
    let fetch = || stage.rig.nodes[&1].fetch_block(SLOT, stage.block.id());
    assert!(matches!(fetch().await, Err(Refusal::CatchingUp(_))));
    stage.play(2, Duration::ZERO, |_| false).await;
    assert!(matches!(fetch().await, Err(Refusal::NotFound(_))));
}

#[tokio::test]
async fn a_block_that_is_logged_while_peers_are_asked_is_found() {
    let stage = Stage::new(1, 2).await;
    let listener = TcpListener::bind(stage.rig.peers[2].address).await.unwrap();
    let slow_peer_without_it = async {
        while let Ok((stream, _)) = listener.accept().await {
            if let Ok((_, mut replies, mut calls)) = endpoint(2).accept(stream).await
                && let Ok((Call { id, request: Request::Chain { .. } }, _)) = calls.receive().await
            {
                let node = &stage.rig.nodes[&1];
                node.set_tip(Some(SLOT));
                node.submit_fragments(stage.block.fragments()).await.unwrap();
                node.flush().await.unwrap();
                let _ = replies.send(&Reply { id, answer: Answer::Chain(Vec::new()) }).await;
            }
        }
    };
    tokio::select! {
        () = stage.fetch() => {}
        () = slow_peer_without_it => unreachable!(),
    }
}

#[tokio::test]
async fn a_peer_that_lacked_one_set_is_asked_for_the_ones_before_it() {
    let stage = Stage::new(2, 4).await;
    stage.play(2, Duration::ZERO, |number| number < 3).await;
    stage.play(3, Duration::from_millis(200), |number| number == 3).await;
    stage.fetch().await;
}

#[tokio::test]
async fn peers_that_trickle_do_not_keep_every_place_from_one_that_would_give() {
    const TRICKLERS: usize = 8;
    const SETS: usize = 60;
    let stage = Stage::new(TRICKLERS + 1, SETS).await;
    let seated = Arc::new([const { AtomicBool::new(false) }; TRICKLERS]);
    for trickler in 0..TRICKLERS {
        let seated = seated.clone();
        let gives = move |_| {
            seated[trickler].store(true, Relaxed);
            true
        };
        stage.play(3 + trickler, Duration::from_millis(300), gives).await;
    }
    // Wherever the honest peer comes in the order, the others have the places first.
    let given = Arc::new(AtomicUsize::new(0));
    let counted = given.clone();
    let gives = move |_| {
        let are_seated = seated.iter().all(|is_seated| is_seated.load(Relaxed));
        counted.fetch_add(are_seated.into(), Relaxed);
        are_seated
    };
    stage.play(2, Duration::ZERO, gives).await;
    stage.fetch().await;
    assert!(given.load(Relaxed) > SETS / 2, "the honest peer gave {given:?} sets");
}

#[tokio::test]
async fn a_block_that_can_not_be_kept_on_the_disk_is_refused_for_now() {
    let (rig, block) = (Rig::new(1), Block::new(SLOT, 10, 0));
    rig.preload(0, &[&block]).await;
    let (folder, disk) = (tempfile::tempdir().unwrap(), Arc::new(rig.disks[0].clone()));
    let settings = Settings {
        listen: rig.peers[0].address,
        data_dir: folder.path().into(),
        peers: None,
        ..rig.settings.clone()
    };
    let schedule = Some(Schedule::from_leaders([(SLOT, key(0).public())]));
    let node =
        Node::start_with(settings, Host { schedule, disk: Some(disk), ..Host::default() }).unwrap();
    crate::until("it is ready", || node.readiness().is_ok()).await;

    rig.disks[0].set_capacity(Some(0));
    let refused = node.fetch_block(SLOT, block.id()).await;
    rig.disks[0].set_capacity(None);
    assert!(matches!(refused, Err(Refusal::Busy(_))), "{:?}", refused.err());
    assert!(node.fetch_block(SLOT, block.id()).await.unwrap().pieces.concat() == block.bytes);
}

#[tokio::test]
async fn the_only_holder_is_called_again_after_it_gave_sets_and_then_failed() {
    let stage = Stage::new(1, 4).await;
    let listener = TcpListener::bind(stage.rig.peers[2].address).await.unwrap();
    let images = stage.images.clone();
    let answer_once = async move |stream| {
        let (_, mut replies, mut calls) = endpoint(2).accept(stream).await.ok()?;
        let Request::Chain { root, .. } = calls.receive().await.ok()?.0.request else {
            return None;
        };
        let (_, image) = images.iter().find(|(of, _)| *of == root)?;
        replies.send(&Reply { id: 0, answer: Answer::Chain(vec![image.clone()]) }).await.ok()?;
        calls.receive().await.ok()
    };
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            answer_once(stream).await;
        }
    });
    stage.fetch().await;
}

#[tokio::test]
async fn the_only_holder_is_called_again_after_it_hung_up_or_was_silent() {
    let stage = Stage::new(1, 1).await;
    let listener = TcpListener::bind(stage.rig.peers[2].address).await.unwrap();
    let (image, asked) = (stage.images[0].1.clone(), Arc::new(AtomicUsize::new(0)));
    let answer_the_third = |stream, image, asked: Arc<AtomicUsize>| async move {
        let (_, mut replies, mut calls) = endpoint(2).accept(stream).await.ok()?;
        let Request::Chain { .. } = calls.receive().await.ok()?.0.request else { return None };
        match asked.fetch_add(1, Relaxed) {
            0 => return None,
            1 => {}
            _ => _ = replies.send(&Reply { id: 0, answer: Answer::Chain(vec![image]) }).await,
        }
        calls.receive().await.ok()
    };
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(answer_the_third(stream, image.clone(), asked.clone()));
        }
    });
    stage.fetch().await;
}

/// Node 0 holds `block`, which is larger than all of node 1's log. That is full of newer blocks.
async fn beside_a_small_full_log(block: &Block) -> Rig {
    let mut rig = Rig::new(2);
    rig.preload(0, &[block]).await;
    rig.start(0);
    rig.settings.log_limit = Size::mib(4);
    let newer = Vec::from_iter((TIP - 19..=TIP).map(|slot| Block::new(slot, 8, 0)));
    rig.preload(1, &Vec::from_iter(&newer)).await;
    rig.start(1);
    rig.until_ready().await;
    rig
}

#[tokio::test]
async fn a_block_larger_than_a_full_log_is_fetched_within_its_limit_and_trims_nothing() {
    let block = Block::new(SLOT, 200, 0);
    let rig = beside_a_small_full_log(&block).await;
    let node = &rig.nodes[&1];
    let mut oldest = node.subscribe(Start::Oldest).await.unwrap();
    assert!(node.fetch_block(SLOT, block.id()).await.unwrap().pieces.concat() == block.bytes);
    assert!(rig.disks[1].most_used_bytes() <= 4 << 20, "{}", rig.disks[1].most_used_bytes());
    assert!(oldest.next_batch().await.is_ok());
}

#[tokio::test]
async fn a_follower_gets_an_ancestor_that_has_no_room_beside_the_log() {
    let block = Block::new(SLOT, 200, 0);
    let rig = beside_a_small_full_log(&block).await;
    let child = keelway_node::proto::Block {
        slot: SLOT + 1,
        id: vec![5; 32].into(),
        parent_slot: SLOT,
        parent_id: block.id().to_vec().into(),
        bytes: 0,
        alpenglow: None,
    };
    let mut has = Inventory::from_slot(SLOT);
    has.note(&FollowKind::Block(child)).unwrap();
    let (mut follower, mut bytes) = (rig.nodes[&1].follow(has).unwrap(), Vec::new());
    loop {
        for event in follower.next_batch().await.unwrap().events {
            match event.kind {
                Some(FollowKind::Range(range)) if range.slot == SLOT => bytes.extend(range.data),
                Some(FollowKind::Block(it)) if it.slot == SLOT => {
                    return assert!(bytes == block.bytes);
                }
                _ => {}
            }
        }
    }
}
