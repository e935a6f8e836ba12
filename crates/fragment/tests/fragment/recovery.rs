//! Honest sets come back byte for byte.

use keelway_fragment::*;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::support::*;

fn packets(whole: &WholeSet) -> Vec<Vec<u8>> {
    whole.fragments().iter().map(|fragment| fragment.view().bytes().to_vec()).collect()
}

fn assert_workspace_has_the_rest(
    workspace: &mut Workspace,
    partial: &PartialSet,
    set: &EncodedSet,
) {
    for (position, packet) in (0..).zip(&set.fragments) {
        assert_eq!(workspace.fragment(position).or(partial.get(position)).unwrap().bytes(), packet);
    }
    assert_eq!(workspace.fragment(set.fragments.len() as u8), None);
}

#[test]
fn any_k_of_every_shape() {
    let (mut rng, mut workspace) = (rng(1), Workspace::default());
    for (k, m) in (1..=MAX_SHARDS).flat_map(|k| (1..=MAX_SHARDS).map(move |m| (k, m))) {
        let plan = SetPlan { resigned: rng.random(), last_flags: END_OF_BLOCK, ..plan(k, m) };
        let payload = random_bytes(rng.random_range(0..=plan.coding.shape.capacity(plan.resigned)));
        let set = encode_set(&leader(), &plan, &payload);
        let mut positions: Vec<u8> = (0..k + m).collect();
        positions.shuffle(&mut rng);
        positions.truncate(rng.random_range(k..=(k + 2).min(k + m)).into());
        let partial = gather(&set, positions).unwrap();
        let whole = match partial.data_prefix() {
            Some(count) if count == k => partial.try_coding(plan.coding, &mut workspace).unwrap(),
            _ => partial.recover(&mut workspace).unwrap(),
        };
        assert_eq!(whole.payload(), payload, "{k}:{m}");
        assert_eq!((whole.key(), whole.coding(), whole.root()), (plan.key, plan.coding, &set.root));
        assert_eq!((whole.parent_offset(), whole.chained_root()), (2, &plan.chained_root));
        assert_eq!(
            (whole.end(), whole.batch_ends()),
            (200 + u32::from(k), vec![payload.len() as u32])
        );
        assert!(whole.ends_block());
        assert_workspace_has_the_rest(&mut workspace, &partial, &set);
    }
}

#[test]
fn fragments_that_were_never_offered_complete_a_set_only_if_all_are_authentic() {
    let (mut rng, mut workspace) = (rng(3), Workspace::default());
    for _ in 0..200 {
        let (k, m) = (rng.random_range(2..=MAX_SHARDS), rng.random_range(1..=MAX_SHARDS));
        let (plan, set) = (plan(k, m), honest(&plan(k, m)));
        let mut positions: Vec<u8> = (0..k + m).collect();
        positions.shuffle(&mut rng);
        let (held, new) = positions[..k.into()].split_at(rng.random_range(1..k).into());
        let partial = gather(&set, held.iter().copied()).unwrap();
        let new: Vec<_> = new.iter().map(|&at| set.fragments[usize::from(at)].clone()).collect();
        let mut recover = |packets: &[Vec<u8>]| {
            let parsed = packets.iter().map(|packet| Fragment::parse(packet, CHAIN).ok());
            let hashed: Option<Vec<_>> = parsed.map(|fragment| fragment.map(Hashed::new)).collect();
            partial.recover_with(&hashed?, &mut workspace).map(|whole| whole.payload().to_vec())
        };
        let has_parity = positions[..k.into()].iter().any(|&at| at >= k);
        assert_eq!(recover(&new), has_parity.then(|| full_payload(&plan)), "{k}:{m}");
        assert_eq!(recover(&new[1..]), None);
        assert_eq!(
            recover(&[&new[1..], &[set.fragments[usize::from(held[0])].clone()]].concat()),
            None
        );
        // The signature, the header, the bytes and the proof.
        for at in [rng.random_range(0..64), rng.random_range(64..89), 200, new[0].len() - 1] {
            let mut forged = new.clone();
            forged[0][at] ^= 1 << rng.random_range(0..8);
            assert_eq!(recover(&forged), None, "{k}:{m}, byte {at}");
        }
    }
}

#[test]
fn a_batch_with_all_the_data_proves_only_the_right_guess_and_only_a_true_surplus() {
    let (mut rng, mut workspace) = (rng(4), Workspace::default());
    for k in 2..=MAX_SHARDS {
        let m = rng.random_range(2..=MAX_SHARDS);
        let (plan, set) = (plan(k, m), honest(&plan(k, m)));
        let (partial, right) = (gather(&set, [0]).unwrap(), plan.coding);
        let mut recover = |coding, packets: &[Vec<u8>]| {
            let parse = |packet| Hashed::new(Fragment::parse(packet, CHAIN).unwrap());
            let hashed = Vec::from_iter(packets.iter().map(Vec::as_slice).map(parse));
            partial.recover_as(coding, &hashed, &mut workspace).map(|it| it.payload().to_vec())
        };
        let shaped = |k, m| Coding { shape: keelway_fragment::Shape { k, m }, ..right };
        let shifted = Coding { first_parity: right.first_parity + 1, ..right };
        for count in [k, k + 1].map(usize::from) {
            let new = &set.fragments[1..count];
            assert_eq!(recover(right, new), Some(full_payload(&plan)), "{k}:{m}");
            for wrong in
                [shaped(k, m - 1), shaped(k - 1, m), shaped(k + 1, m), shaped(0, m), shifted]
            {
                assert_eq!(recover(wrong, new), None, "{k}:{m} as {wrong:?}");
            }
            for at in [5, 200, new[count - 2].len() - 1] {
                let mut forged = new.to_vec();
                forged[count - 2][at] ^= 1;
                assert_eq!(recover(right, &forged), None, "{k}:{m}, byte {at}");
            }
        }
        assert_eq!(recover(right, &set.fragments[1..usize::from(k) - 1]), None);
    }
}

#[test]
fn data_alone_proves_the_right_coding_and_no_other() {
    let (mut rng, mut workspace) = (rng(2), Workspace::default());
    for k in 1..=MAX_SHARDS {
        for m in [1, k, rng.random_range(1..=MAX_SHARDS), MAX_SHARDS] {
            let plan = plan(k, m);
            let set = honest(&plan);
            let partial = gather(&set, (0..k).rev()).unwrap();
            assert!(!partial.is_recoverable());
            let wrong_range = Coding { first_parity: 301, ..plan.coding };
            assert!(partial.try_coding(wrong_range, &mut workspace).is_err());
            let shapes: Vec<_> = candidate_shapes(k, plan.coding.shape.height()).collect();
            assert_eq!(shapes.iter().filter(|shape| shape.m == m).count(), 1);
            for shape in shapes {
                let result = partial.try_coding(Coding { shape, ..plan.coding }, &mut workspace);
                assert_eq!(result.is_ok(), shape.m == m, "{k}:{m} as {shape:?}");
                match result {
                    Ok(whole) => {
                        assert_eq!(whole.payload(), full_payload(&plan));
                        assert_workspace_has_the_rest(&mut workspace, &partial, &set);
                    }
                    Err(_) => assert_eq!(workspace.fragment(k), None),
                }
            }
        }
    }
}

#[test]
fn a_withheld_tail_matches_no_coding() {
    let (plan, mut workspace) = (plan(20, 20), Workspace::default());
    let set = honest(&plan);
    for count in 1..20 {
        let partial = gather(&set, 0..count).unwrap();
        assert_eq!(partial.data_prefix(), Some(count));
        for shape in candidate_shapes(count, 6) {
            assert!(partial.try_coding(Coding { shape, ..plan.coding }, &mut workspace).is_err());
        }
    }
    assert_eq!(gather(&set, [0, 2]).unwrap().data_prefix(), None);
    assert_eq!(gather(&set, [0, 20]).unwrap().data_prefix(), None);
}

#[test]
fn tries_on_different_sets_share_no_parity() {
    let (plan, mut workspace) = (plan(8, 8), Workspace::default());
    let one = gather(&honest(&plan), 0..8).unwrap();
    let other = encode_set(&leader(), &plan, b"other");
    assert!(one.try_coding(Coding { first_parity: 0, ..plan.coding }, &mut workspace).is_err());
    assert!(gather(&other, 0..8).unwrap().try_coding(plan.coding, &mut workspace).is_ok());
    assert!(one.try_coding(plan.coding, &mut workspace).is_ok());
    assert!(gather(&other, 1..9).unwrap().recover(&mut workspace).is_ok());
    assert!(one.try_coding(plan.coding, &mut workspace).is_ok());
}

/// A set with short fragments, flags and padding of the leader's choice.
fn ragged_set() -> EncodedSet {
    encode_set_with(&leader(), &plan(5, 4), &full_payload(&plan(5, 4)), |stage, position, bytes| {
        if stage == Stage::BeforeCoding {
            put(bytes, offset::SIZE, &(88 + 10 * u16::from(position)).to_le_bytes());
            bytes[offset::FLAGS] = position | (END_OF_BATCH * (position % 2));
        }
    })
}

#[test]
fn an_image_rebuilds_every_fragment() {
    for set in [ragged_set(), honest(&plan(5, 4)), encode_set(&leader(), &plan(5, 4), b"")] {
        let whole = gather(&set, 4..9).unwrap().recover(&mut Workspace::default()).unwrap();
        let read = WholeSet::from_image(whole.image()).unwrap();
        assert_eq!(read, *whole);
        assert_eq!(packets(&read), set.fragments);
        assert!(read.is_signed_by(&leader().public()));
    }
    let ragged = gather(&ragged_set(), 4..9).unwrap().recover(&mut Workspace::default()).unwrap();
    assert_eq!((ragged.payload_len(), ragged.batch_ends()), (100, vec![10, 60]));
}

#[test]
fn a_damaged_image_is_refused_or_fails_its_signature() {
    for set in [ragged_set(), encode_set(&leader(), &plan(5, 4), b"short")] {
        let image = gather(&set, 4..9).unwrap().recover(&mut Workspace::default()).unwrap().image();
        assert!((0..image.len()).all(|len| WholeSet::from_image(image.slice(..len)).is_err()));
        for (at, bit) in (0..image.len().min(300)).flat_map(|at| [(at, 1), (at, 0x80)]) {
            let mut damaged = image.to_vec();
            damaged[at] ^= bit;
            let read = WholeSet::from_image(damaged.into());
            assert!(!read.is_ok_and(|whole| whole.is_signed_by(&leader().public())), "byte {at}");
        }
    }
}

#[test]
fn sets_checked_together_pass_up_to_the_first_damaged_one() {
    let sets = [ragged_set(), honest(&plan(32, 32)), encode_set(&leader(), &plan(5, 4), b"short")];
    let images = sets.iter().cycle().take(10).map(|set| {
        let all = 0..set.fragments.len() as u8;
        gather(set, all).unwrap().recover(&mut Workspace::default()).unwrap().image().to_vec()
    });
    let images: Vec<_> = images.collect();
    let passed = |images: &[Vec<u8>]| {
        let sets = images.iter().map(|image| WholeSet::from_image(image.clone().into()).unwrap());
        SignedSet::check_all(sets.collect(), &leader().public()).len()
    };
    assert_eq!(passed(&images), 10);
    for (number, image) in images.iter().enumerate() {
        // A byte of the signature, and one that the root covers.
        for at in [0, image.len() - 1] {
            let mut damaged = images.clone();
            damaged[number][at] ^= 1;
            assert_eq!(passed(&damaged), number);
        }
    }
}

#[test]
fn a_block_is_chained_and_ends_once() {
    let shape = Shape { k: 3, m: 2 };
    for len in [0, shape.capacity(true), shape.capacity(true) + 1, shape.capacity(false), 20_000] {
        let payload = random_bytes(len);
        let block =
            BlockPlan { chain_version: CHAIN, slot: 5, parent_offset: 1, parent_id: [3; 32] };
        let (mut root, mut index, mut parity, mut bytes, mut ended) =
            (block.parent_id, 0, 0, Vec::new(), false);
        for set in BlockEncoder::new(block).finish(&leader(), shape, &payload) {
            let whole = gather(&set, 2..5).unwrap().recover(&mut Workspace::default()).unwrap();
            assert_eq!((whole.chained_root(), whole.key().index), (&root, index));
            assert_eq!((whole.coding().first_parity, ended), (parity, false));
            (root, index, parity, ended) =
                (set.root, whole.end(), whole.coding().parity_end(), whole.ends_block());
            bytes.extend(whole.payload());
        }
        assert!(ended && bytes == payload);
    }
}

#[test]
fn memory_follows_what_is_held() {
    let set = honest(&plan(67, 67));
    assert!(gather(&set, [0]).unwrap().heap_bytes() < 1600);
    for count in 2..=134 {
        let heap_bytes = gather(&set, 0..count).unwrap().heap_bytes();
        assert!((DATA_BYTES..4 * 1400).contains(&(heap_bytes / usize::from(count))), "{count}");
    }
}

/// The expected root and signature come from a leader written separately, in Python.
#[test]
fn the_encoder_agrees_with_an_independent_leader() {
    let payload: Vec<u8> = (0..2500).map(|at| (at % 251) as u8).collect();
    let set = encode_set(
        &leader(),
        &SetPlan { last_flags: END_OF_BLOCK, resigned: true, ..plan(3, 8) },
        &payload,
    );
    let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    assert_eq!(hex(&set.root), "81b40d1a01efaac12b64d65b66d00b6b96968649ac65f3487a64da3f8898df00");
    assert_eq!(hex(&set.fragments[10][..16]), "efc8a34a20ff22ffc6068564eaa4bf8f");
}
