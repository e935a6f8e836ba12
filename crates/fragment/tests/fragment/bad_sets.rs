//! Each way that one signed root can fail to be one set is found, from any `k` fragments, with a proof.

use keelway_fragment::Stage::*;
use keelway_fragment::offset::*;
use keelway_fragment::*;
use sha2::{Digest, Sha256};

use crate::support::*;

const CHAINED_ROOT_IN_DATA: usize = DATA_BYTES - 3 * 20 - 32;
const CHAINED_ROOT_IN_PARITY: usize = PARITY_BYTES - 3 * 20 - 32;

/// A 3:4 set in which the leader wrote `value` at `at` in one fragment.
fn lie(stage: Stage, position: u8, at: usize, value: &[u8]) -> EncodedSet {
    encode_set_with(&leader(), &plan(3, 4), b"block", |now, here, bytes| {
        if (now, here) == (stage, position) {
            put(bytes, at, value);
        }
    })
}

fn assert_bad_from_any_k(set: &EncodedSet, name: &str) {
    let all = Vec::from_iter(set.fragments.iter().filter_map(|it| Fragment::parse(it, CHAIN).ok()));
    let (verifier, workspace) = (&mut Verifier::new(0), &mut Workspace::default());
    let whole = SignedSet::of_fragments(&all, &leader().public(), verifier, workspace);
    assert!(whole.is_none(), "{name}");
    let is_authentic = |at: &u8| {
        let fragment = Fragment::parse(&set.fragments[usize::from(*at)], CHAIN);
        fragment.is_ok_and(|fragment| Authentic::check(fragment, &leader().public()).is_some())
    };
    let (usable, mut proofs): (Vec<u8>, _) = ((0..7).filter(is_authentic).collect(), 0);
    for choice in (0..1u32 << usable.len()).filter(|choice| choice.count_ones() >= 3) {
        let positions =
            (0..).zip(&usable).filter(|(bit, _)| choice >> bit & 1 == 1).map(|(_, at)| *at);
        let mut workspace = Workspace::default();
        let proof = match gather(set, positions) {
            Err(proof) => proof,
            Ok(partial) if partial.is_recoverable() => {
                partial.recover(&mut workspace).expect_err(name)
            }
            Ok(partial) => {
                assert!(partial.try_coding(plan(3, 4).coding, &mut workspace).is_err(), "{name}");
                continue;
            }
        };
        assert!(convinces(&proof), "{name}");
        assert!(!convinces(&proof[1..]), "{name}: the proof is longer than it need be");
        assert!((0..7).all(|position| workspace.fragment(position).is_none()));
        proofs += 1;
    }
    assert!(proofs >= 40, "{name}");
}

#[test]
fn a_lie_in_one_data_fragment() {
    let lies: &[(&str, usize, &[u8])] = &[
        ("slot", SLOT, &[99]),
        ("index", INDEX, &[202]),
        ("index far outside the set", INDEX, &[0, 0, 1]),
        ("chain version", CHAIN_VERSION, &[0]),
        ("set index", SET_INDEX, &[199]),
        ("index and set index", INDEX, &[202, 0, 0, 0, 0x92, 0x10, 201]),
        ("parent offset", PARENT_OFFSET, &[3]),
        ("end marker", FLAGS, &[END_OF_BLOCK]),
        ("half an end marker", FLAGS, &[0x80]),
        ("size too large", SIZE, &[0xFF, 0x04]),
        ("size too small", SIZE, &[87, 0]),
        ("proof height", VARIANT, &[0x94]),
        ("re-signed", VARIANT, &[0xB3]),
        ("parity among the data", VARIANT, &[0x63]),
    ];
    for (name, at, value) in lies {
        for (stage, position) in [(BeforeCoding, 0), (BeforeCoding, 1), (BeforeHashing, 1)] {
            assert_bad_from_any_k(&lie(stage, position, *at, value), name);
        }
    }
    assert_bad_from_any_k(&lie(BeforeHashing, 2, 500, &[1]), "data changed after coding");
    assert_bad_from_any_k(&lie(BeforeHashing, 2, CHAINED_ROOT_IN_DATA, &[1]), "chained root");
}

#[test]
fn a_lie_in_one_parity_fragment() {
    let lies: &[(&str, usize, &[u8])] = &[
        ("slot", SLOT, &[99]),
        ("first parity index", INDEX, &[0]),
        ("chain version", CHAIN_VERSION, &[0]),
        ("set index", SET_INDEX, &[199]),
        ("k", K, &[2, 0, 4, 0, 3]),
        ("m", M, &[5]),
        ("position", J, &[0]),
        ("shard", 500, &[1]),
        ("chained root", CHAINED_ROOT_IN_PARITY, &[1]),
    ];
    for (name, at, value) in lies {
        assert_bad_from_any_k(&lie(BeforeHashing, 5, *at, value), name);
    }
}

#[test]
fn two_fragments_are_enough_where_they_contradict_each_other() {
    let end_early = lie(BeforeCoding, 1, FLAGS, &[END_OF_BLOCK]);
    let cases = [
        ("two shapes", lie(BeforeHashing, 5, M, &[5]), [5, 3]),
        ("two parity ranges", lie(BeforeHashing, 5, INDEX, &[0]), [5, 3]),
        ("data beyond k", lie(BeforeHashing, 5, K, &[2, 0, 4, 0, 3]), [5, 2]),
        ("data after the end marker", end_early.clone(), [1, 2]),
        ("end marker before k", end_early, [1, 6]),
        ("two parents", lie(BeforeCoding, 1, PARENT_OFFSET, &[3]), [1, 0]),
        ("two slots", lie(BeforeCoding, 1, SLOT, &[99]), [1, 4]),
        ("two chained roots", lie(BeforeHashing, 1, CHAINED_ROOT_IN_DATA, &[1]), [1, 4]),
    ];
    for (name, set, [a, b]) in cases {
        for order in [[a, b], [b, a]] {
            let proof = gather(&set, order).expect_err(name);
            assert!(proof.len() == 2 && convinces(&proof), "{name}");
        }
    }
}

/// Signs a tree whose left child is the first fragment's subtree and whose right child is the second's.
/// Each must be well formed at the height that its variant states, with any proof below the top.
fn graft(mut packets: [Vec<u8>; 2]) -> EncodedSet {
    let hash = |parts: &[&[u8]]| -> Root { Sha256::digest(parts.concat()).into() };
    let join = |left: &[u8], right: &[u8]| {
        hash(&[b"\x01SOLANA_MERKLE_SHREDS_NODE", &left[..20], &right[..20]])
    };
    let top_sibling =
        |packet: &[u8]| packet.len() - 64 * usize::from(parse(packet).resigned()) - 20;
    let [left, right] = packets.each_ref().map(|packet| {
        let (fragment, end) = (parse(packet), top_sibling(packet));
        let start = end - 20 * usize::from(fragment.height() - 1);
        let leaf = hash(&[b"\x00SOLANA_MERKLE_SHREDS_LEAF", &packet[64..start]]);
        (0..).zip(packet[start..end].chunks(20)).fold(leaf, |node, (level, sibling)| {
            if fragment.position() >> level & 1 == 0 {
                join(&node, sibling)
            } else {
                join(sibling, &node)
            }
        })
    });
    let root = join(&left, &right);
    for (packet, sibling) in packets.iter_mut().zip([right, left]) {
        let at = top_sibling(packet);
        put(packet, at, &sibling[..20]);
        put(packet, 0, &leader().sign(&root));
    }
    EncodedSet { root, fragments: packets.into() }
}

#[test]
fn two_layouts_under_one_root() {
    let take = |plan: SetPlan, position: usize| honest(&plan).fragments.swap_remove(position);
    let resigned = SetPlan { resigned: true, ..plan(4, 4) };
    for other in [take(plan(9, 7), 8), take(plan(2, 2), 3), take(resigned, 5)] {
        let set = graft([take(plan(4, 4), 0), other]);
        for order in [[0, 1], [1, 0]] {
            assert!(convinces(&gather(&set, order).unwrap_err()));
        }
    }
}

#[test]
fn honest_fragments_prove_nothing() {
    let set = honest(&SetPlan { last_flags: END_OF_BLOCK, ..plan(3, 4) });
    for choice in 0..1 << 7 {
        let chosen = (0..).zip(&set.fragments).filter(|(bit, _)| choice >> bit & 1 == 1);
        let proof: Vec<_> = chosen.flat_map(|(_, packet)| [packet, packet]).collect();
        assert!(!convinces(&proof));
    }
    let next = honest(&plan(2, 2));
    assert!(!convinces(&[&set.fragments[3], &next.fragments[3]]), "two roots are not one bad set");
}
