//! Catching up on logged sets: they keep every rule.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use keelway_node::proto::Kind;
use keelway_peers::{Answer, Holding, Request};

use crate::mock::{NOW, SMALL, Served, Subject, leader, mock, schedule, serve, within};
use crate::rig::{Rig, key};

/// What a peer says that holds `blocks` in its window, and gives them only as images.
fn serve_images(blocks: &[Served], request: &Request) -> Answer {
    let offer = |block: &Served| {
        let ranges = vec![0..block.sets.len() as u32 * u32::from(SMALL.k)];
        (block.slot, Holding { ranges, ..block.offer().1 })
    };
    match request {
        Request::Holdings { .. } => Answer::Holdings(blocks.iter().map(offer).collect()),
        Request::Images { slot, indices } => {
            let sets = blocks.iter().filter(|it| it.slot == *slot).flat_map(|it| &it.sets);
            let asked = sets.skip(indices.start as usize / usize::from(SMALL.k));
            Answer::Chain(asked.map(|(_, image)| image.clone()).collect())
        }
        _ => serve(&[], request, 8),
    }
}

fn range_slots(subject: &Subject) -> Vec<u64> {
    subject.find(|event| if let Kind::Range(range) = event { Some(range.slot) } else { None })
}

#[tokio::test]
async fn images_come_as_ranges_only_if_the_leader_signed_them_for_this_slot_and_chain() {
    let body = (1, SMALL, &b"bytes"[..]);
    let good = |slot| Served::honest(slot, [0; 32], 1, b"bytes");
    let bad = [
        Served::build(&key(1), (901, 1, [0; 32]), body, |_, _| {}),
        Served::build(&leader(), (902, 1, [0; 32]), body, |_, plan| plan.chain_version += 1),
        good(903).with_images(|image| *image.last_mut().unwrap() ^= 1),
        Served { slot: 904, ..good(905) },
    ];
    for bad in bad {
        let (rig, asked) = (Rig::new(2), Arc::new(AtomicUsize::new(0)));
        let (slot, blocks, count) = (bad.slot, [bad, good(950)], asked.clone());
        mock(&rig, 1, move |request| {
            let is_bad = matches!(request, Request::Images { slot: of, .. } if *of == slot);
            // After two tries it no longer offers the bad one.
            let from = usize::from(count.fetch_add(is_bad.into(), Relaxed) >= 2);
            (NOW, serve_images(&blocks[from..], request))
        })
        .await;
        let subject = Subject::start(&rig, schedule(0..3000), 150, 1000);
        within(30, || range_slots(&subject).contains(&950)).await.expect("the good block");
        assert_eq!((range_slots(&subject), subject.conflicts()), (vec![950], vec![]), "{slot}");
        assert!(asked.load(Relaxed) >= 2);
        subject.stop().await;
    }
}

#[tokio::test]
async fn images_that_break_a_rule_or_rival_a_known_set_give_a_conflict() {
    let broken = Served::build(&leader(), (901, 1, [0; 32]), (3, SMALL, b"bytes"), |at, plan| {
        plan.chained_root[31] ^= u8::from(at == 1);
    });
    let [known, rival] = [b"one", b"two"].map(|bytes| Served::honest(902, [0; 32], 1, bytes));
    let (rig, offers) = (Rig::new(2), Arc::new(AtomicBool::new(false)));
    let (blocks, is_offering) = ([broken, rival], offers.clone());
    mock(&rig, 1, move |request| {
        (NOW, serve_images(if is_offering.load(Relaxed) { &blocks } else { &[] }, request))
    })
    .await;
    let subject = Subject::start(&rig, schedule(0..3000), 150, 1000);
    subject.ready().await;
    subject.node.submit_fragments(known.fragments[..1].to_vec()).await.unwrap();
    offers.store(true, Relaxed);
    within(30, || subject.conflicts().len() >= 2).await.expect("two conflicts");
    let mut kinds = Vec::from_iter(subject.conflicts().into_iter().map(|it| (it.0, it.2)));
    kinds.sort();
    assert_eq!(kinds, [(901, "chain".into()), (902, "equivocation".into())]);
}
