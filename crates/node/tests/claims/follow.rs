//! An embedded follower gets ancestors from a peer that offers none of them, so repair is no help.

#[path = "../../../stream/tests/follow/consumer.rs"]
mod consumer;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use keelway_client::{Client, Token};
use keelway_node::{Follower, Schedule, proto};
use keelway_peers::{Answer, Request};
use proto::{Inventory, Kind};

use self::consumer::Consumer;
use crate::mock::{NOW, SMALL, Served, Subject, leader, mock, ms, page, schedule, serve, within};
use crate::rig::{Rig, key};
use crate::support::{PATIENCE, events_until};

async fn serve_only_by_id(rig: &Rig, blocks: Vec<Served>) {
    let script = move |request: &Request| match request {
        Request::Chain { .. } => (NOW, serve(&blocks, request, 8)),
        _ => (NOW, serve(&[], request, 8)),
    };
    mock(rig, 1, script).await;
}

async fn read_until(follower: &mut Follower, consumer: &mut Consumer, verdict: &str) {
    let reading = async {
        while !consumer.verdicts.iter().any(|it| it == verdict) {
            consumer.take(follower.next_batch().await.unwrap().events);
        }
    };
    let read = tokio::time::timeout(PATIENCE, reading).await;
    assert!(read.is_ok(), "no `{verdict}` among {:?}", consumer.verdicts);
}

#[tokio::test]
async fn an_ancestor_that_the_log_can_take_is_logged_before_its_block_comes() {
    let (rig, parent) = (Rig::new(2), Served::honest(999, [0; 32], 5, b"parent"));
    let subject = Subject::start(&rig, schedule(0..2000), 150, 1000);
    assert!(
        subject.node.follow(Inventory::from_slot(0)).is_err_and(|it| it.name() == "catching_up")
    );
    serve_only_by_id(&rig, vec![parent.clone()]).await;
    subject.ready().await;
    let mut consumer = Consumer::from_slot(900);
    let mut follower = subject.node.follow(consumer.list.clone()).unwrap();
    let child = Served::honest(1000, parent.id, 1, b"child");
    subject
        .node
        .submit_fragments([&parent.fragments[..8], &child.fragments].concat())
        .await
        .unwrap();
    read_until(&mut follower, &mut consumer, "block 999").await;
    drop(follower);
    events_until(&subject.node, |it| matches!(it, Kind::Block(it) if it.slot == 999)).await;
}

#[tokio::test]
async fn a_search_that_ends_with_its_runtime_begins_again() {
    let (rig, parent) = (Rig::new(2), Served::honest(999, [0; 32], 5, b"parent"));
    serve_only_by_id(&rig, vec![parent.clone()]).await;
    let subject = Subject::start(&rig, schedule(0..2000), 150, 1000);
    subject.ready().await;
    let mut consumer = Consumer::from_slot(999);
    let mut follower = subject.node.follow(consumer.list.clone()).unwrap();
    let child = Served::honest(1000, parent.id, 1, b"child");
    let other = Served::honest(999, [0; 32], 1, b"other");
    for block in [other, child] {
        subject.node.submit_fragments(block.fragments).await.unwrap();
        subject.node.flush().await.unwrap();
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    while runtime.metrics().num_alive_tasks() == 0 {
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        let _entered = runtime.enter();
        if let Some(batch) = futures_util::FutureExt::now_or_never(follower.next_batch()) {
            consumer.take(batch.unwrap().events);
        }
    }
    runtime.shutdown_background();
    let reading = async {
        while !consumer.blocks.contains_key(&(999, parent.id)) {
            consumer.take(follower.next_batch().await.unwrap().events);
        }
    };
    tokio::time::timeout(PATIENCE, reading).await.expect("the ancestor");
}

#[tokio::test]
async fn an_ancestor_in_a_gap_is_logged_as_late() {
    let (rig, parent) = (Rig::new(2), Served::honest(950, [0; 32], 5, b"parent"));
    serve_only_by_id(&rig, vec![parent.clone()]).await;
    let subject = Subject::owing(&rig, schedule(0..3000));
    within(60, || subject.has_gap(950)).await.expect("a gap");
    // Only the consumer knows of this fork.
    let (id, parent_id) = (vec![1; 32].into(), parent.id.to_vec().into());
    let listed =
        proto::Block { slot: 951, id, parent_slot: 950, parent_id, bytes: 0, alpenglow: None };
    let mut consumer = Consumer::from_slot(900);
    consumer.list.note(&proto::FollowKind::Block(listed)).unwrap();
    consumer.blocks.insert((951, [1; 32]), ((950, parent.id), Vec::new()));
    let mut follower = subject.node.follow(consumer.list.clone()).unwrap();
    read_until(&mut follower, &mut consumer, "block 950").await;
    drop(follower);
    within(60, || subject.late_slots().contains(&950)).await.expect("it was not logged");
}

#[tokio::test]
async fn an_ancestor_is_logged_for_a_remote_host_but_not_for_a_reader() {
    let mut rig = Rig::new(2);
    let parents = [950, 960].map(|slot| Served::honest(slot, [0; 32], 5, b"parent"));
    serve_only_by_id(&rig, parents.to_vec()).await;
    let tokens = ["read", "host"].map(|role| rig.folder.path().join(role));
    tokens.iter().zip(["r", "h"]).for_each(|(to, it)| std::fs::write(to, it.repeat(16)).unwrap());
    let address = (rig.address(0).ip(), 16_901).into();
    rig.settings.api_listen = Some(address);
    [rig.settings.api_read_token_file, rig.settings.api_host_token_file] = tokens.clone().map(Some);
    let subject = Subject::owing(&rig, schedule(0..3000));
    within(60, || subject.has_gap(950) && subject.has_gap(960)).await.expect("a gap");
    for ((parent_slot, parent), token) in [950, 960].into_iter().zip(parents).zip(tokens) {
        let (id, parent_id) = (vec![1; 32].into(), parent.id.to_vec().into());
        let listed = proto::Block {
            slot: parent_slot + 1,
            id,
            parent_slot,
            parent_id,
            bytes: 0,
            alpenglow: None,
        };
        let mut list = Inventory::from_slot(parent_slot);
        list.note(&proto::FollowKind::Block(listed)).unwrap();
        let client = Client::remote(&format!("http://{address}"), Token::read(token).ok(), None);
        let mut follower = client.unwrap().follow(list);
        let is_parent = |it| matches!(it, proto::FollowKind::Block(it) if it.slot == parent_slot);
        let reading = async {
            let mut next = async || follower.next_batch().await.unwrap().events;
            while !next().await.into_iter().filter_map(|it| it.kind).any(is_parent) {}
        };
        tokio::time::timeout(PATIENCE, reading).await.expect("the ancestor");
    }
    within(60, || subject.late_slots().contains(&960)).await.expect("it was not logged");
    assert_eq!(subject.late_slots(), [960]);
}

/// Bug 11033.
#[tokio::test]
async fn a_reader_gets_a_recent_ancestor_only_from_the_log() {
    let (mut rig, parent) = (Rig::new(2), Served::honest(999, [0; 32], 5, b"parent"));
    serve_only_by_id(&rig, vec![parent.clone()]).await;
    let (token, address) = (rig.folder.path().join("read"), (rig.address(0).ip(), 16_902).into());
    std::fs::write(&token, "r".repeat(16)).unwrap();
    (rig.settings.api_listen, rig.settings.api_read_token_file) =
        (Some(address), Some(token.clone()));
    let subject = Subject::start(&rig, schedule(0..2000), 150, 1000);
    subject.ready().await;
    let (id, parent_id) = (vec![1; 32].into(), parent.id.to_vec().into());
    let child = proto::Block { slot: 1000, id, parent_slot: 999, parent_id, ..Default::default() };
    let mut list = Inventory::from_slot(999);
    list.note(&proto::FollowKind::Block(child)).unwrap();
    let client = Client::remote(&format!("http://{address}"), Token::read(token).ok(), None);
    let mut follower = client.unwrap().follow(list);
    let reading = async {
        loop {
            for event in follower.next_batch().await.unwrap().events {
                match event.kind.unwrap() {
                    proto::FollowKind::Missing(_) => {
                        subject.node.submit_fragments(parent.fragments.clone()).await.unwrap();
                    }
                    proto::FollowKind::Block(block) => return (block.slot, event.unlogged),
                    _ => {}
                }
            }
        }
    };
    assert_eq!(tokio::time::timeout(PATIENCE, reading).await, Ok((999, false)));
}

#[tokio::test]
async fn another_version_and_older_ancestors_come_beside_a_liars_false_links() {
    let (rig, mut chain) = (Rig::new(2), Served::chain(960..999));
    let [named, logged] = [b"named", b"other"].map(|it| Served::honest(999, chain[38].id, 3, it));
    let child = Served::honest(1000, named.id, 1, b"child");
    chain.push(named);
    serve_only_by_id(&rig, chain.clone()).await;
    let signer = |slot| if slot > 1000 { key(51) } else { leader() };
    let leaders = Schedule::from_leaders((900..1020).map(|slot| (slot, signer(slot).public())));
    let subject = Subject::start(&rig, leaders, 5, 1000);
    subject.ready().await;
    let mut consumer = Consumer::from_slot(970);
    let mut follower = subject.node.follow(consumer.list.clone()).unwrap();
    let lie = |slot| Served::build(&key(51), (slot, 30, [7; 32]), (1, SMALL, b"lie"), |_, _| {});
    for block in (1001..1009).map(lie).chain([logged, child]) {
        subject.node.submit_fragments(block.fragments).await.unwrap();
        read_until(&mut follower, &mut consumer, &format!("block {}", block.slot)).await;
    }
    for verdict in ["block 970", "missing 971", "missing 978"] {
        read_until(&mut follower, &mut consumer, verdict).await;
    }
    for block in &chain {
        assert_eq!(consumer.blocks.contains_key(&(block.slot, block.id)), block.slot >= 970);
    }
}

/// Has a follower read a chain from before the log's start, twice. Returns each call's requests for
/// the sets below the newest ancestor, by id and by indices.
async fn follow_old_chain(
    lie: impl Fn(&Request, Answer) -> Answer + Send + Sync + 'static,
) -> [[usize; 2]; 2] {
    let (rig, chain) = (Rig::new(2), Served::chain(600..700));
    let (asked, blocks) = (Arc::new([0, 0].map(AtomicUsize::new)), chain.clone());
    let counts = asked.clone();
    mock(&rig, 1, move |request| {
        let answer = match request {
            Request::Images { slot, .. } => {
                counts[1].fetch_add(1, Relaxed);
                Answer::Chain(vec![blocks[*slot as usize - 600].sets[0].1.clone()])
            }
            _ => serve(&blocks, request, 8),
        };
        counts[0].fetch_add(matches!(request, Request::Chain { slot: ..699, .. }).into(), Relaxed);
        // A search that takes this long earns the walk below it a second, even on a busy machine.
        let is_first = matches!(request, Request::Chain { slot: 699, .. });
        (if is_first { ms(400) } else { NOW }, lie(request, answer))
    })
    .await;
    let subject = Subject::start(&rig, schedule(0..2000), 150, 1000);
    subject.ready().await;
    let child =
        Served::build(&leader(), (1000, 301, chain[99].id), (1, SMALL, b"child"), |_, _| {});
    subject.node.submit_fragments(child.fragments).await.unwrap();
    let mut calls = [[0; 2]; 2];
    for call in &mut calls {
        let mut consumer = Consumer::from_slot(600);
        let mut follower = subject.node.follow(consumer.list.clone()).unwrap();
        read_until(&mut follower, &mut consumer, "block 600").await;
        assert!(chain.iter().all(|block| consumer.blocks.contains_key(&(block.slot, block.id))));
        assert_eq!(consumer.blocks.len(), chain.len() + 1);
        *call = [0, 1].map(|kind| asked[kind].swap(0, Relaxed));
    }
    calls
}

/// Bug 8104.
#[tokio::test]
async fn old_ancestors_are_fetched_ahead_and_kept_for_the_next_call() {
    // A stall of the machine or its disk rightly leaves blocks to the usual search. No luck spares a request.
    let mut runs = Vec::<[[usize; 2]; 2]>::new();
    while !matches!(runs.last(), Some([[0, _], [0, 0]])) {
        assert!(runs.len() < 5, "{runs:?}");
        runs.push(follow_old_chain(|_, answer| answer).await);
    }
}

#[tokio::test]
async fn a_false_list_or_false_sets_for_fetching_ahead_cost_no_ancestor() {
    let rival = |slot| Served::honest(slot, [9; 32], 1, b"rival");
    let lie = move |request: &Request, answer| match (request, answer) {
        (Request::Blocks { .. }, Answer::Blocks { held, .. }) => {
            let held = held.into_iter().filter(|it| it.0 % 7 > 0);
            page(
                held.map(|it| if it.0 % 5 == 0 { rival(it.0).offer() } else { it }).collect(),
                u64::MAX,
            )
        }
        (&Request::Images { slot, .. }, _) if slot % 5 == 0 || slot % 3 == 0 => {
            Answer::Chain(vec![rival(slot).sets[0].1.clone()])
        }
        (_, answer) => answer,
    };
    follow_old_chain(lie).await;
}
