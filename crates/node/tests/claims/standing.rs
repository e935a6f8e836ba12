//! What peers say can't make a node unready or behind, hold a gap back, or move its address.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use keelway_peers::net::{Greeting, Postscript, Protocol, Role};
use keelway_peers::{Answer, Holding, Request};
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::rig::{Rig, endpoint, key};

use crate::mock::{NOW, Subject, honest_peer, mock, ms, page, schedule, serve, whole, within};
use crate::support::StoreRoot;

/// Answers each poll after half a second, and names the slot after the last one polled.
async fn peer_just_ahead(rig: &Rig, number: usize, names_a_slot: bool) {
    mock(rig, number, move |request| match request {
        Request::Holdings { first_slot, fingerprints, .. } => {
            let beyond = (first_slot + fingerprints.len() as u64, Holding::default());
            (ms(500), Answer::Holdings(names_a_slot.then_some(beyond).into_iter().collect()))
        }
        _ => (NOW, serve(&[], request, 8)),
    })
    .await;
}

async fn readiness_of_four(names_a_slot: bool) -> Result<(), String> {
    let rig = Rig::new(4);
    honest_peer(&rig, 1, &[]).await;
    honest_peer(&rig, 2, &[]).await;
    peer_just_ahead(&rig, 3, names_a_slot).await;
    let mut subject = Subject::start(&rig, schedule(0..3000), 150, 1000);
    subject.run_chain();
    println!("ready after {:?}", within(90, || subject.node.readiness().is_ok()).await);
    subject.node.readiness()
}

#[tokio::test]
async fn one_peer_of_three_cannot_keep_a_node_unready() {
    assert_eq!(readiness_of_four(true).await, Ok(()));
}

#[tokio::test]
async fn a_slow_peer_that_names_nothing_does_not_keep_a_node_unready() {
    assert_eq!(readiness_of_four(false).await, Ok(()));
}

#[tokio::test]
async fn two_peers_of_eight_cannot_keep_a_node_unready() {
    let rig = Rig::new(9);
    for number in 1..7 {
        honest_peer(&rig, number, &[]).await;
    }
    peer_just_ahead(&rig, 7, true).await;
    peer_just_ahead(&rig, 8, true).await;
    for start in 1..=25 {
        let mut subject = Subject::start(&rig, schedule(0..3000), 150, 1000);
        subject.run_chain();
        within(90, || subject.node.readiness().is_ok()).await;
        assert_eq!(subject.node.readiness(), Ok(()), "90 s after start number {start}");
        subject.stop().await;
    }
}

/// Of 20 peers, some name a block far ahead, and answer each survey one slot at a time, which keeps
/// them partners. Returns in how many of 60 seconds, after a first round of the sweep, the node was unready.
async fn unready_beside_boasters(boasters: usize) -> usize {
    let rig = Rig::new(21);
    for number in 1..21 {
        mock(&rig, number, move |request| match request {
            Request::Holdings { .. } if number <= boasters => {
                (NOW, Answer::Holdings(vec![(u64::MAX, whole([1; 32]))]))
            }
            Request::Blocks { slots } if number <= boasters => {
                (ms(1000), page(Vec::new(), slots[0].start + 1))
            }
            _ => (NOW, serve(&[], request, 8)),
        })
        .await;
    }
    let subject = Subject::owing(&rig, schedule(0..3000));
    sleep(ms(22_000)).await;
    let mut unready = 0;
    for _ in 0..60 {
        unready += usize::from(subject.node.readiness().is_err());
        sleep(ms(1000)).await;
    }
    println!("{boasters} boasters: {:?}", subject.node.readiness());
    unready
}

#[tokio::test]
async fn two_partners_word_does_not_make_a_node_behind() {
    assert_eq!(unready_beside_boasters(2).await, 0);
}

#[tokio::test]
async fn one_partners_word_does_not_make_a_node_behind() {
    assert_eq!(unready_beside_boasters(1).await, 0);
}

/// The peer never sends an authentic byte. It answers requests for live slots with junk, lists one
/// old slot on each page of a survey, and takes half a second for a page.
async fn time_to_gap(offers_live_slots: bool) -> Option<Duration> {
    let (rig, tip) = (Rig::new(2), Arc::new(Mutex::new(Arc::new(AtomicU64::new(0)))));
    let (next_slot, listed) = (tip.clone(), AtomicU64::new(101));
    mock(&rig, 1, move |request| match request {
        Request::Holdings { .. } if offers_live_slots => {
            let slot = next_slot.lock().unwrap().load(Relaxed) + 2;
            (
                NOW,
                Answer::Holdings(vec![(
                    slot,
                    Holding { ranges: vec![0..1], ..Holding::default() },
                )]),
            )
        }
        Request::Sets { slot: 1000.., .. } => (NOW, Answer::Fragments(vec![Bytes::new()])),
        Request::Sets { .. } => (ms(100), Answer::Fragments(Vec::new())),
        Request::Images { .. } => (ms(100), Answer::Chain(Vec::new())),
        Request::Blocks { .. } => {
            let first = listed.fetch_add(3, Relaxed);
            let offer = Holding { ranges: vec![0..1], ..Holding::default() };
            (
                ms(100),
                page((first..first + 3).map(|slot| (slot, offer.clone())).collect(), first + 3),
            )
        }
        _ => (NOW, serve(&[], request, 8)),
    })
    .await;
    let mut subject = Subject::start(&rig, schedule(0..3000), 10, 1000);
    subject.node.store_root(Some(100));
    subject.run_chain();
    *tip.lock().unwrap() = subject.next_slot.clone();
    let took = within(90, || subject.has_gap(997)).await;
    let replaced = subject.node.status().peers.map(|it| it.fruitless_partners + it.silent_partners);
    println!("offers live slots: {offers_live_slots}; gap after {took:?}; replaced {replaced:?}");
    took
}

/// The window is 4 s long, so the slot must end within 6 s.
#[tokio::test]
async fn a_peer_that_delivers_nothing_holds_no_gap_back() {
    assert!(time_to_gap(true).await.is_some_and(|took| took < ms(7000)));
}

#[tokio::test]
async fn old_offers_alone_hold_no_gap_back() {
    assert!(time_to_gap(false).await.is_some_and(|took| took < ms(7000)));
}

#[tokio::test]
async fn a_peers_report_does_not_move_the_node_itself() {
    let rig = Rig::new(2);
    let (listener, elsewhere) = (TcpListener::bind(rig.peers[1].address).await, rig.address(9));
    let (listener, port) = (listener.unwrap(), elsewhere.port());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let Ok(connection) = endpoint(1).answer(stream).await else { continue };
            if connection.protocol == Protocol::Greeting {
                let (mut sender, mut receiver) = connection.split::<Greeting, Greeting>();
                let Ok((call, _)) = receiver.receive().await else { continue };
                let answer = Greeting {
                    instance: 1,
                    role: Role::Member { takeover: 0 },
                    member: key(1).public().0,
                    port,
                    sees_you_at: elsewhere.ip(),
                    knows_you_at: Some(elsewhere),
                    moves: Vec::new(),
                    postscript: Some(Postscript { ip: None, is_probe: false, spares: Vec::new() }),
                    credentials: None,
                    ..call
                };
                _ = sender.send(&answer).await;
            }
        }
    });
    let subject = Subject::start(&rig, schedule(0..3000), 150, 1000);
    sleep(ms(3000)).await;
    let member = subject.node.status().member.unwrap();
    assert_eq!(member.member_address, member.listed_address, "{member:?}");
}
