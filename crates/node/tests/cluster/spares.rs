//! Blocks that only a member's spare holds, from before the member's own log begins.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use keelway_node::{HistoryItem, Node, Refusal, Settings};
use keelway_peers::net::{Directory, Greeter, Membership, Protocol};
use keelway_peers::{Answer, Call, Holding, PeerList, Reply, Request};
use tokio::net::TcpListener;

use crate::rig::{
    Block, PATIENCE, Rig, TIP, delivered, endpoint, events_until, is_block, key, until,
};

const OLD: u64 = 600;

/// Node 3 has replaced node 2 on an empty folder. Node 2 follows it, and alone holds `blocks`.
async fn with_demoted_holder(mut rig: Rig, blocks: &[&Block]) -> Rig {
    rig.preload(2, blocks).await;
    (0..2).for_each(|node| rig.start(node));
    rig.start_as(3, 2, rig.settings.clone());
    rig.force_takeover(3, 2);
    rig.until_moved(&[0, 1], 1).await;
    rig.start(2);
    until("the old primary follows", || !rig.member(3).spares.is_empty()).await;
    rig.until_ready().await;
    rig
}

/// The slots of the blocks that History gives.
async fn history(node: &Node, first: u64, last: u64) -> Result<Vec<u64>, Refusal> {
    let (mut history, mut slots) = (node.history(first, last)?, Vec::new());
    while let Some(item) = history.next().await? {
        if let HistoryItem::Block(it) = item {
            slots.push(it.block.slot);
        }
    }
    Ok(slots)
}

#[tokio::test]
async fn history_and_fetch_give_what_only_a_spare_holds_on_its_member_and_on_peers() {
    let blocks = Vec::from_iter((OLD..OLD + 70).map(|slot| Block::new(slot, 1, 0)));
    let rig = with_demoted_holder(Rig::new(3), &Vec::from_iter(&blocks)).await;
    for node in [3, 0] {
        let slots = history(&rig.nodes[&node], OLD - 5, OLD + 75).await;
        assert_eq!(slots, Ok(Vec::from_iter(OLD..OLD + 70)), "node {node}");
        let fetched = rig.nodes[&node].fetch_block(OLD, blocks[0].id()).await.unwrap();
        assert!(fetched.pieces.concat() == blocks[0].bytes);
    }
}

#[tokio::test]
async fn a_demoted_primarys_block_spreads_past_a_member_whose_log_begins_later() {
    let (rig, block) = (Rig::new(3), Block::new(OLD, 2, 0));
    rig.preload(0, &[&Block::new(OLD - 10, 1, 0)]).await;
    let rig = with_demoted_holder(rig, &[&block]).await;
    let events = events_until(&rig.nodes[&0], is_block(OLD)).await;
    assert!(delivered(&events, OLD) == block.bytes);
}

#[tokio::test]
async fn spares_get_a_version_that_their_primary_has_not_logged() {
    let mut rig = Rig::new(2);
    let versions = [0, 1].map(|version| Block::new(OLD, 12, version));
    for (member, version) in versions.iter().enumerate() {
        rig.preload(member, &[version]).await;
    }
    (rig.settings.spares, rig.settings.primary) = (vec![key(2).public()], Some(key(1).public()));
    (0..3).for_each(|node| rig.start(node));
    rig.until_ready().await;
    rig.start_as(3, 1, rig.settings.clone());
    until("both follow", || rig.member(1).spares.len() == 2).await;
    rig.until_ready().await;
    for spare in [2, 3] {
        let fetched = rig.nodes[&spare].fetch_block(OLD, versions[0].id()).await.unwrap();
        assert!(fetched.pieces.concat() == versions[0].bytes);
    }
    let unknown = rig.nodes[&2].fetch_block(OLD, Block::new(OLD, 1, 2).id()).await;
    assert!(matches!(unknown, Err(Refusal::NotFound(_))));
}

#[tokio::test]
async fn a_miss_says_how_many_members_and_spares_were_unreachable() {
    let mut rig = Rig::new(3);
    (0..2).for_each(|node| rig.start(node));
    rig.settings.spares = vec![key(3).public()];
    rig.start(2);
    rig.start_as(3, 3, Settings { primary: Some(key(2).public()), ..rig.settings.clone() });
    rig.until_ready().await;
    for (stopped, expected) in [(None, 0), (Some(3), 1), (Some(1), 2)] {
        stopped.inspect(|&node| rig.stop(node));
        until("its lease has ended", || stopped.is_none() || rig.member(2).spares.is_empty()).await;
        for node in [0, 2].map(|it| &rig.nodes[&it]) {
            let fetched = node.fetch_block(OLD, [1; 32]).await;
            let Err(Refusal::NotFound(told)) = fetched else { panic!("{:?}", fetched.err()) };
            assert_eq!(told.unreachable_peers, expected, "{told}");
            let item = node.history(OLD, OLD).unwrap().next().await.unwrap();
            assert!(matches!(item, Some(HistoryItem::Gap(it)) if it.unreachable_peers == expected));
        }
    }
}

#[tokio::test]
async fn a_member_that_reaches_only_its_spare_calls_no_slot_empty() {
    let block = Block::new(OLD, 1, 0);
    let mut rig = with_demoted_holder(Rig::new(3), &[&block]).await;
    (0..2).for_each(|node| rig.stop(node));
    let member = &rig.nodes[&3];
    assert!(member.fetch_block(OLD, block.id()).await.is_ok());
    let unknown = member.fetch_block(OLD + 1, block.id()).await.map(drop);
    assert!(matches!(unknown, Err(Refusal::CatchingUp(_))), "{unknown:?}");
    let passed = history(member, OLD + 1, OLD + 2).await;
    assert!(matches!(passed, Err(Refusal::CatchingUp(_))), "{passed:?}");
}

/// A directory for a node that the test plays. With an unlisted key it follows node 0.
fn directory(rig: &Rig, node: usize) -> Arc<Directory> {
    let list = Arc::new(PeerList::new(rig.peers.clone()).unwrap());
    let endpoint = endpoint(node).with_source(rig.address(node).ip());
    let primary = Some(key(0).public());
    Directory::new(Membership { primary, ..Membership::new(endpoint, list) }, rig.address(node))
        .unwrap()
}

/// Plays a spare that lists three blocks, after it has told so many transfers that it is catching up.
async fn play_spare(rig: &Rig, node: usize, refusals: Arc<AtomicUsize>) {
    let (directory, listener) = (directory(rig, node), TcpListener::bind(rig.address(node)).await);
    let greeter = Arc::new(Greeter::new(directory.clone(), || TIP));
    let following = greeter.clone();
    tokio::spawn(async move { following.run().await });
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.as_ref().unwrap().accept().await {
            let (directory, greeter, refusals) =
                (directory.clone(), greeter.clone(), refusals.clone());
            tokio::spawn(async move {
                let connection = directory.answer(stream).await?;
                if connection.protocol == Protocol::Greeting {
                    return greeter.welcome(connection).await;
                }
                let is_transfer = connection.protocol == Protocol::Transfer;
                let (mut replies, mut calls) = connection.split::<Reply, Call>();
                loop {
                    let id = calls.receive().await?.0.id;
                    let ranges = Vec::from_iter(Some(0..32));
                    let block = Holding { ranges, id: Some([1; 32]), proof_kinds: 0 };
                    let held = [OLD - 1, OLD + 1, OLD + 9].map(|it| (it, block.clone())).into();
                    let refuses = !is_transfer
                        || refusals.try_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok();
                    let answer = match refuses {
                        true => Answer::CatchingUp,
                        false => Answer::Blocks { held, listed_below: u64::MAX, reaches_from: 0 },
                    };
                    replies.send(&Reply { id, answer }).await?;
                }
            });
        }
    });
}

#[tokio::test]
async fn a_member_waits_for_a_spare_that_is_catching_up_but_not_for_ever() {
    let mut rig = Rig::new(2);
    rig.settings.spares = vec![key(2).public()];
    rig.preload(0, &[&Block::new(OLD, 1, 0)]).await;
    (0..2).for_each(|node| rig.start(node));
    rig.until_ready().await;
    rig.stop(1);
    let refusals = Arc::new(AtomicUsize::new(2));
    play_spare(&rig, 2, refusals.clone()).await;
    until("the spare follows", || !rig.member(0).spares.is_empty()).await;

    let asker = directory(&rig, 1);
    let connection = asker.connect(key(0).public(), Protocol::Transfer).await.unwrap();
    let (mut calls, mut replies) = connection.split::<Call, Reply>();
    let since = Instant::now();
    let mut listed = async || {
        assert!(since.elapsed() < PATIENCE);
        tokio::time::sleep(Duration::from_millis(20)).await;
        let request = Request::Blocks { slots: Vec::from_iter(Some(OLD - 5..OLD + 5)) };
        calls.send(&Call { id: 0, request }).await.unwrap();
        let (answer, unreachable) = replies.receive().await.unwrap().0.answer.into_parts();
        let Answer::Blocks { held, .. } = answer else { panic!("no list") };
        assert_eq!(unreachable, u32::from(held.len() == 1), "a list says whom it leaves out");
        Vec::from_iter(held.into_iter().map(|(slot, _)| slot))
    };
    assert_eq!(listed().await, [OLD - 1, OLD, OLD + 1]);
    refusals.store(usize::MAX, Relaxed);
    assert_eq!(listed().await, [OLD]);
    refusals.store(0, Relaxed);
    while listed().await != [OLD - 1, OLD, OLD + 1] {}
}

#[tokio::test]
async fn a_node_that_never_gets_a_tip_stops_telling_transfers_to_wait_for_it() {
    let (rig, since) = (Rig::new(2), Instant::now());
    let _node = rig.try_start(0, rig.settings.clone()).unwrap();
    let asker = directory(&rig, 1);
    let slots = Vec::from_iter(Some(OLD..OLD + 5));
    let is_told_to_wait = async |protocol, request| {
        let connection = asker.connect(key(0).public(), protocol).await.unwrap();
        let (mut calls, mut replies) = connection.split::<Call, Reply>();
        calls.send(&Call { id: 0, request }).await.unwrap();
        let answer = replies.receive().await.unwrap().0.answer;
        assert!(matches!(answer, Answer::CatchingUp | Answer::Unknown), "{answer:?}");
        answer == Answer::CatchingUp
    };
    while is_told_to_wait(Protocol::Transfer, Request::Blocks { slots: slots.clone() }).await {
        assert!(since.elapsed() < Duration::from_secs(20) + PATIENCE);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    assert!(since.elapsed() >= Duration::from_secs(20), "it was given up too soon");
    let chain = Request::Chain { slot: OLD, root: Block::new(OLD, 1, 0).id(), indices: 32 };
    assert!(!is_told_to_wait(Protocol::Transfer, chain).await);
    assert!(is_told_to_wait(Protocol::Repair, Request::Blocks { slots }).await);
}
