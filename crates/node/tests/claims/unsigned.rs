//! No route gives a block that its leader did not sign.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use keelway_node::proto::Kind;
use keelway_peers::Request;
use tokio::time::sleep;

use crate::rig::Rig;

use crate::mock::{NOW, Served, Subject, honest_peer, mock, ms, schedule, serve, within};
use crate::support::StoreRoot;

/// Loading the next epoch lets go of leaders over 65,536 slots back. A fetch that is running then
/// must still check signatures.
async fn late_while(is_epoch_loaded: bool) -> Vec<u64> {
    let rig = Rig::new(2);
    let blocks: Vec<_> = (901..960).map(Served::unsigned).collect();
    let (offers, fetches) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicU64::new(0)));
    let (is_offering, counted, held) = (offers.clone(), fetches.clone(), blocks.clone());
    mock(&rig, 1, move |request| {
        let is_fetch = matches!(request, Request::Chain { .. });
        counted.fetch_add(is_fetch.into(), Relaxed);
        let held = if is_offering.load(Relaxed) { &held[..] } else { &[] };
        (if is_fetch { ms(1800) } else { NOW }, serve(held, request, 8))
    })
    .await;
    let subject = Subject::owing(&rig, schedule(0..80_000));
    within(20, || subject.has_gap(901)).await.expect("a gap");
    subject.next_slot.store(70_000, Relaxed);
    subject.node.store_root(Some(69_990));
    offers.store(true, Relaxed);
    within(20, || fetches.load(Relaxed) > 0).await.expect("a fetch");
    sleep(ms(4000)).await;
    assert_eq!(subject.late_slots(), [0; 0]);
    if is_epoch_loaded {
        subject.node.add_schedule(&schedule(80_000..90_000)).unwrap();
    }
    within(6, || !subject.late_slots().is_empty()).await;
    for slot in subject.late_slots() {
        let (blocks, _) = subject.history(slot..slot + 1).await;
        println!("late {slot}, and History gives {:?}", String::from_utf8_lossy(&blocks[0].1));
    }
    subject.late_slots()
}

#[tokio::test]
async fn no_unsigned_late_block_when_an_epoch_is_loaded_in_mid_fetch() {
    assert_eq!(late_while(true).await, [0; 0]);
}

#[tokio::test]
async fn no_unsigned_late_block_while_the_schedule_stays() {
    assert_eq!(late_while(false).await, [0; 0]);
}

/// The same for the parent of slot 1000, whose honest leader is then named in a conflict.
#[tokio::test]
async fn an_unsigned_late_block_causes_no_conflict() {
    let (rig, blocks) = (Rig::new(2), [Served::unsigned(997)]);
    let (offers, is_fetching) = <(Arc<AtomicBool>, Arc<AtomicBool>)>::default();
    let (is_offering, is_asked) = (offers.clone(), is_fetching.clone());
    mock(&rig, 1, move |request| {
        let is_fetch = matches!(request, Request::Chain { .. });
        is_asked.fetch_or(is_fetch, Relaxed);
        let held = if is_offering.load(Relaxed) { &blocks[..] } else { &[] };
        (if is_fetch { ms(1800) } else { NOW }, serve(held, request, 8))
    })
    .await;
    let subject = Subject::owing(&rig, schedule(0..80_000));
    within(20, || subject.has_gap(997)).await.expect("a gap");
    subject.next_slot.store(70_000, Relaxed);
    subject.node.store_root(Some(69_990));
    sleep(ms(1000)).await;
    offers.store(true, Relaxed);
    within(20, || is_fetching.load(Relaxed)).await.expect("a fetch");
    subject.node.add_schedule(&schedule(80_000..90_000)).unwrap();
    sleep(ms(4000)).await;
    assert_eq!((subject.late_slots(), subject.conflicts()), (vec![], vec![]));
}

async fn history_while(is_epoch_loaded: bool) -> Vec<String> {
    let rig = Rig::new(2);
    let blocks = [Served::unsigned(999)];
    mock(&rig, 1, move |request| {
        let is_fetch = matches!(request, Request::Chain { .. });
        (if is_fetch { ms(1800) } else { NOW }, serve(&blocks, request, 8))
    })
    .await;
    let subject = Subject::start(&rig, schedule(0..80_000), 150, 70_000);
    subject.ready().await;
    let load = async {
        sleep(ms(900)).await;
        if is_epoch_loaded {
            subject.node.add_schedule(&schedule(80_000..90_000)).unwrap();
        }
    };
    let ((blocks, _), ()) = tokio::join!(subject.history(999..1000), load);
    blocks.iter().map(|(_, bytes)| String::from_utf8_lossy(bytes).into()).collect()
}

#[tokio::test]
async fn no_unsigned_history_block_when_an_epoch_is_loaded_in_mid_fetch() {
    assert_eq!(history_while(true).await, [""; 0]);
}

#[tokio::test]
async fn no_unsigned_history_block_while_the_schedule_stays() {
    assert_eq!(history_while(false).await, [""; 0]);
}

/// The id is the parent id in the stream, which only the child's leader vouches for.
#[tokio::test]
async fn fetch_block_gives_no_unsigned_parent() {
    let (rig, parent) = (Rig::new(2), Served::unsigned(999));
    honest_peer(&rig, 1, std::slice::from_ref(&parent)).await;
    let subject = Subject::start(&rig, schedule(1000..3000), 150, 1000);
    subject.ready().await;
    let child = Served::honest(1000, parent.id, 1, b"child");
    subject.node.submit_fragments(child.fragments).await.unwrap();
    let blocks =
        || subject.find(|it| if let Kind::Block(it) = it { Some(it.clone()) } else { None });
    within(5, || !blocks().is_empty()).await.unwrap();
    let id = blocks()[0].parent_id[..].try_into().unwrap();
    assert_eq!(subject.history(999..1000).await, (vec![], vec![999..1000]));
    let fetched = subject.node.fetch_block(blocks()[0].parent_slot, id).await;
    assert!(fetched.err().is_some_and(|why| why.to_string().contains("unscheduled")));
}
