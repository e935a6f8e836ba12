//! Slow and lying peers cost no late block.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use keelway_node::Schedule;
use keelway_node::proto::Kind;
use keelway_peers::{Answer, Request};

use crate::rig::{Rig, key};

use crate::mock::{NOW, SMALL, Served, Subject, leader, mock, ms, schedule, serve, within};
use crate::support::StoreRoot;

/// Peer 5 holds an honest late block, which takes it 5 s to send. Peers 1 to 3 trickle a block each,
/// and peer 4 offers blocks that it never gives.
async fn time_to_late_block(are_others_offering: bool) -> Option<Duration> {
    let rig = Rig::new(6);
    let (others_offer, holder_offers) = <(Arc<AtomicBool>, Arc<AtomicBool>)>::default();
    let trickling = Arc::new(AtomicU64::new(0));
    for number in 1..=5 {
        let (blocks, most, delay) = match number {
            1..=3 => (vec![Served::honest(900 + number as u64, [3; 32], 200, b"slow")], 1, 1500),
            4 => ((910..990).map(Served::unsigned).collect(), 1, 60_000),
            _ => (vec![Served::honest(997, [3; 32], 200, b"honest")], 8, 200),
        };
        let is_offering = if number <= 3 { others_offer.clone() } else { holder_offers.clone() };
        let (trickling, is_silent) = (trickling.clone(), number == 4 && !are_others_offering);
        mock(&rig, number, move |request| {
            let is_fetch = matches!(request, Request::Chain { .. });
            trickling.fetch_or(u64::from(is_fetch) << number, Relaxed);
            let held = if is_offering.load(Relaxed) && !is_silent { &blocks[..] } else { &[] };
            (if is_fetch { ms(delay) } else { NOW }, serve(held, request, most))
        })
        .await;
    }
    let subject = Subject::owing(&rig, schedule(0..3000));
    within(20, || subject.has_gap(997)).await.expect("a gap");
    others_offer.store(true, Relaxed);
    within(40, || trickling.load(Relaxed) == 0b1110).await.expect("three fetches");
    holder_offers.store(true, Relaxed);
    let took = within(100, || subject.late_slots().contains(&997)).await;
    println!("a fourth peer offers: {are_others_offering}; the block came after {took:?}");
    took
}

#[tokio::test]
async fn four_slow_peers_do_not_cost_a_late_block() {
    assert!(time_to_late_block(true).await.is_some_and(|took| took < ms(35_000)));
}

#[tokio::test]
async fn three_slow_peers_do_not_cost_a_late_block() {
    assert!(time_to_late_block(false).await.is_some_and(|took| took < ms(35_000)));
}

/// Slot 1000 names one version of slot 997, which three peers hold. The leader of 997 has signed
/// another, and its own node offers that first.
#[tokio::test]
async fn a_leaders_second_version_does_not_shut_out_the_late_parent() {
    let version =
        |payload| Served::build(&key(4), (997, 1, [0; 32]), (1, SMALL, payload), |_, _| {});
    let (rig, named, other) = (Rig::new(5), version(b"named"), version(b"other"));
    let (liar_offers, all_offer) = <(Arc<AtomicBool>, Arc<AtomicBool>)>::default();
    for number in 1..5 {
        let (blocks, is_offering) = match number {
            4 => ([other.clone()], liar_offers.clone()),
            _ => ([named.clone()], all_offer.clone()),
        };
        mock(&rig, number, move |request| {
            (NOW, serve(if is_offering.load(Relaxed) { &blocks } else { &[] }, request, 8))
        })
        .await;
    }
    let leaders =
        [(997, key(4).public())].into_iter().chain((0..3000).map(|it| (it, leader().public())));
    let mut subject = Subject::start(&rig, Schedule::from_leaders(leaders), 10, 1000);
    subject.node.store_root(Some(900));
    subject.run_chain_from(named.id);
    within(20, || subject.has_gap(997)).await.expect("a gap");
    liar_offers.store(true, Relaxed);
    within(30, || !subject.late_slots().is_empty()).await;
    all_offer.store(true, Relaxed);
    let is_settled = |event: &Kind| match event {
        Kind::Late(late) => (late.id[..] == named.id).then_some(()),
        Kind::Conflict(conflict) => (conflict.slot == 997).then_some(()),
        _ => None,
    };
    let took = within(40, || !subject.find(is_settled).is_empty()).await;
    assert!(took.is_some(), "late {:?}, conflicts {:?}", subject.late_slots(), subject.conflicts());
}

/// Each answer with sets takes the only holder longer than repair waits. Slot 997 has ended in a
/// gap by then, and slot 1200 is in the window.
#[tokio::test]
async fn a_slow_holders_block_comes_whether_or_not_its_slot_has_ended() {
    let comes = async |slot: u64, window_behind, tip| {
        let (rig, offers) = (Rig::new(2), Arc::new(AtomicBool::new(false)));
        let (blocks, is_offering) = ([Served::honest(slot, [3; 32], 8, b"slow")], offers.clone());
        mock(&rig, 1, move |request| match request {
            _ if !is_offering.load(Relaxed) => (NOW, serve(&[], request, 8)),
            Request::Holdings { .. } => (NOW, Answer::Holdings(vec![blocks[0].offer()])),
            Request::Sets { .. } => (ms(3000), Answer::Fragments(blocks[0].fragments.clone())),
            Request::Images { .. } => {
                (ms(3000), Answer::Chain(blocks[0].sets.iter().map(|it| it.1.clone()).collect()))
            }
            Request::Chain { .. } => (ms(3000), serve(&blocks, request, 8)),
            _ => (NOW, serve(&blocks, request, 8)),
        })
        .await;
        let mut subject = Subject::start(&rig, schedule(0..3000), window_behind, tip);
        subject.node.store_root(Some(slot - 1));
        subject.run_chain();
        subject.ready().await;
        within(20, || slot == 1200 || subject.has_gap(slot)).await.expect("a gap");
        offers.store(true, Relaxed);
        let is_given = |event: &Kind| match event {
            Kind::Block(block) if block.slot == slot => Some("block"),
            Kind::Late(late) if late.slot == slot => Some("late"),
            _ => None,
        };
        within(40, || !subject.find(is_given).is_empty()).await;
        subject.find(is_given)
    };
    let given = tokio::join!(comes(997, 10, 1000), comes(1200, 150, 1203));
    assert_eq!(given, (vec!["late"], vec!["block"]));
}
