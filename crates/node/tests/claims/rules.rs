//! Fetched blocks keep the same rules as live ones.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use keelway_fragment::{
    BlockEncoder, BlockPlan, END_OF_BLOCK, SetPlan, Shape, Stage, WholeSet, encode_set_with,
};
use keelway_peers::Request;
use keelway_transfer::fetch::proven_sets;

use crate::rig::{CHAIN, Rig, key};

use crate::mock::{NOW, SMALL, Served, Subject, image_of, leader, mock, schedule, serve, within};

/// Blocks that the live path refuses, from `first` on, and last two that it takes.
fn rule_breakers(first: u64) -> Vec<(&'static str, Served)> {
    let build = |place: u64, edit: fn(usize, &mut SetPlan)| {
        Served::build(&leader(), (first + place, 1, [0; 32]), (3, SMALL, b"bytes"), edit)
    };
    let prefix = build(7, |_, _| {});
    let many = (16_385, Shape { k: 1, m: 1 }, &b"x"[..]);
    let bad_set = {
        let block = BlockPlan {
            chain_version: CHAIN,
            slot: first + 13,
            parent_offset: 1,
            parent_id: [0; 32],
        };
        let plan = BlockEncoder::new(block).plan(SMALL, END_OF_BLOCK);
        let bad = encode_set_with(&leader(), &plan, b"bytes", |stage, position, bytes| {
            bytes[100] ^= u8::from((stage, position) == (Stage::BeforeHashing, 7));
        });
        let good = Served::honest(first + 13, [0; 32], 1, b"bytes").with_images(|image| {
            image[..64].copy_from_slice(&bad.fragments[0][..64]);
            image[64..96].copy_from_slice(&bad.root);
        });
        Served { id: bad.root, sets: vec![(bad.root, good.sets[0].1.clone())], ..good }
    };
    let zero_padded = build(15, |_, _| {}).with_images(|image| {
        let size = 152 + 3 * 4 + SMALL.capacity(image[150] == 1);
        image[151] = 1;
        image.resize(size, 0);
    });
    vec![
        ("overlap", build(0, |at, plan| plan.key.index -= u32::from(at == 1))),
        ("hole", build(1, |at, plan| plan.key.index += u32::from(at == 1))),
        ("parity_overlap", build(2, |at, plan| plan.coding.first_parity *= u32::from(at != 2))),
        ("chain", build(3, |at, plan| plan.chained_root[31] ^= u8::from(at == 1))),
        ("past_end", build(4, |_, plan| plan.last_flags = END_OF_BLOCK)),
        ("parent", build(5, |at, plan| plan.parent_offset += u16::from(at == 0))),
        ("no first set", build(6, |at, plan| plan.key.index += u32::from(at == 0))),
        ("prefix", Served { id: prefix.sets[1].0, ..prefix }),
        ("another slot", build(8, |at, plan| plan.key.slot += u64::from(at == 0))),
        ("another chain", build(9, |at, plan| plan.chain_version += u16::from(at == 0))),
        ("too_many_sets", Served::build(&leader(), (first + 10, 1, [0; 32]), many, |_, _| {})),
        (
            "another key",
            Served::build(&key(1), (first + 11, 1, [0; 32]), (3, SMALL, b""), |_, _| {}),
        ),
        ("no signature", Served::unsigned(first + 12)),
        ("bad_set", bad_set),
        ("good", build(14, |_, _| {})),
        ("good, with zero padding", zero_padded),
    ]
}

#[tokio::test(flavor = "current_thread")]
async fn late_history_and_fetch_keep_the_rules_between_sets() {
    let (rig, offers) = (Rig::new(2), Arc::new(AtomicBool::new(false)));
    let (old, late) = (rule_breakers(500), rule_breakers(910));
    let blocks: Vec<_> = old.iter().chain(&late).map(|(_, block)| block.clone()).collect();
    let is_offering = offers.clone();
    mock(&rig, 1, move |request| {
        let most = if matches!(request, Request::Chain { slot: 510 | 920, .. }) { 512 } else { 8 };
        (NOW, serve(if is_offering.load(Relaxed) { &blocks } else { &[] }, request, most))
    })
    .await;
    let subject = Subject::owing(&rig, schedule(0..3000));
    within(20, || subject.has_gap(997)).await.expect("a gap");
    offers.store(true, Relaxed);
    within(60, || subject.late_slots().len() >= 2).await;
    assert_eq!(subject.late_slots(), [924, 925]);
    let bytes = b"bytes".repeat(3);
    assert_eq!(subject.history(924..926).await.0, [(924, bytes.clone()), (925, bytes)]);
    for (name, block) in old {
        let fetched = subject.node.fetch_block(block.slot, block.id).await.is_ok();
        let listed = !subject.history(block.slot..block.slot + 1).await.0.is_empty();
        assert_eq!([fetched, listed], [name.starts_with("good"); 2], "{name}");
    }
    // The second good block does not name the first one's id.
    assert_eq!(subject.conflicts(), [(925, 0, "parent_root".into(), 2)]);
}

#[test]
fn no_changed_image_passes() {
    let mut tried = 0;
    for (shape, is_padded) in
        [(SMALL, false), (Shape { k: 1, m: 2 }, true), (Shape { k: 3, m: 2 }, false)]
    {
        let block =
            BlockPlan { chain_version: CHAIN, slot: 999, parent_offset: 1, parent_id: [3; 32] };
        let plan = BlockEncoder::new(block).plan(shape, END_OF_BLOCK);
        let set = encode_set_with(&leader(), &plan, b"bytes", |stage, _, bytes| {
            bytes[200] ^= u8::from(is_padded && stage == Stage::BeforeCoding);
        });
        let image = image_of(&set, &leader());
        let passes = |bytes: Vec<u8>| {
            proven_sets(vec![bytes.into()], set.root, leader().public())
                .next()
                .map(|set| WholeSet::clone(&set))
        };
        assert_eq!(passes(image.to_vec()), WholeSet::from_image(image.clone()).ok());
        for at in 0..image.len() {
            assert_eq!(passes(image[..at].to_vec()), None);
            for change in
                (1..=255).filter(|it: &u8| (128..170).contains(&at) || it.is_power_of_two())
            {
                let mut bytes = image.to_vec();
                bytes[at] ^= change;
                assert_eq!(passes(bytes), None, "byte {at}");
                tried += 1;
            }
        }
        assert_eq!(passes([&image[..], &[0]].concat()), None);
    }
    println!("{tried} changed images were refused");
}
