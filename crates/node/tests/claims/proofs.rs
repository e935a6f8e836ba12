//! A peer's proof counts only for what it shows.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use keelway_peers::{Answer, Holding, Proof, Request};
use tokio::time::sleep;

use crate::rig::Rig;

use crate::mock::{NOW, Served, Subject, mock, ms, page, schedule, serve, within};

/// One peer offers each of these proofs, for slots of a gap. Returns the consumer's conflicts.
async fn conflicts_from(proofs: Vec<(u64, Proof)>) -> Vec<(u64, u32, String, usize)> {
    let (rig, offers) = (Rig::new(1 + proofs.len()), Arc::new(AtomicBool::new(false)));
    // No proof is asked for in an unscheduled slot, and no `parent_root` in one that has ended.
    let wanted = proofs.iter().filter(|(slot, proof)| *slot >= 905 && proof.kind != 7);
    let unasked: BTreeSet<_> = wanted.map(|(slot, _)| *slot).collect();
    let unasked = Arc::new(Mutex::new(unasked));
    for (number, (slot, proof)) in (1..).zip(proofs) {
        let (is_offering, unasked) = (offers.clone(), unasked.clone());
        let offer = Holding { proof_kinds: 1 << proof.kind, ..Holding::default() };
        mock(&rig, number, move |request| match request {
            Request::Blocks { .. } if is_offering.load(Relaxed) => {
                (NOW, page(vec![(slot, offer.clone())], u64::MAX))
            }
            Request::Proofs { .. } => {
                unasked.lock().unwrap().remove(&slot);
                (NOW, Answer::Proofs(vec![proof.clone()]))
            }
            _ => (NOW, serve(&[], request, 8)),
        })
        .await;
    }
    let subject = Subject::owing(&rig, schedule(905..3000));
    within(20, || subject.has_gap(997)).await.expect("a gap");
    offers.store(true, Relaxed);
    within(60, || unasked.lock().unwrap().is_empty()).await.expect("each is asked for");
    sleep(ms(1000)).await;
    subject.conflicts()
}

#[tokio::test]
async fn a_proof_must_show_its_kind_in_its_slot() {
    let block = |slot, payload: &[u8]| Served::honest(slot, [3; 32], 3, payload).fragments;
    let pair = |slot| vec![block(slot, b"one")[0].clone(), block(slot, b"two")[0].clone()];
    let mut proofs: Vec<_> = (0..8)
        .map(|kind| (910 + u64::from(kind), kind))
        .map(|(slot, kind)| (slot, Proof { kind, fragments: block(slot, b"honest") }))
        .collect();
    let forged = Served::unsigned(921).fragments[0].clone();
    let mut relayed = block(925, b"honest");
    relayed.push(relayed[16].iter().enumerate().map(|(at, it)| it ^ u8::from(at > 1150)).collect());
    proofs.extend([
        (902, Proof { kind: 0, fragments: pair(902) }),
        (920, Proof { kind: 0, fragments: pair(990) }),
        (921, Proof { kind: 0, fragments: vec![block(921, b"honest")[0].clone(), forged] }),
        (922, Proof { kind: 1, fragments: Vec::new() }),
        (923, Proof { kind: 2, fragments: pair(923) }),
        (924, Proof { kind: 0, fragments: [pair(991), block(924, b"honest")].concat() }),
        (925, Proof { kind: 1, fragments: relayed.split_off(16) }),
        (926, Proof { kind: 1, fragments: block(926, b"honest")[..8].to_vec() }),
        (930, Proof { kind: 0, fragments: pair(930) }),
    ]);
    assert_eq!(conflicts_from(proofs).await, [(930, 0, "equivocation".into(), 2)]);
}

/// Two versions of set 0, and 132 fragments that show nothing: of later sets, and of another slot.
#[tokio::test]
async fn a_late_proof_names_the_set_that_broke_the_rule() {
    let block = |slot, payload: &[u8]| Served::honest(slot, [3; 32], 16, payload).fragments;
    let (one, other_slot) = (block(930, b"one"), block(990, b"honest"));
    let two = Served::honest(930, [3; 32], 1, b"two").fragments;
    let fragments = [&other_slot[..], &one[..1], &two[..1], &one[124..]].concat();
    let conflicts = conflicts_from(vec![(930, Proof { kind: 0, fragments })]).await;
    assert_eq!(conflicts, [(930, 0, "equivocation".into(), 2)]);
}
