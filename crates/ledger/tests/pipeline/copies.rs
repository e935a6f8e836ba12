//! The same signed set, coming again in another form or by another way.

use std::collections::HashSet;
use std::sync::Arc;

use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use keelway_fragment::{Shape, offset};
use rand::seq::SliceRandom;

use crate::rig::*;

/// The set's fragments under another valid signature: the leader's key with another nonce.
pub fn signed_again(set: &Set) -> Vec<Vec<u8>> {
    let mut secret = ExpandedSecretKey::from(&[1; 32]);
    secret.hash_prefix[0] ^= 1;
    let signature = raw_sign::<sha2::Sha512>(&secret, &set.root, &(&secret).into()).to_bytes();
    assert_ne!(signature, set.fragments[0][..offset::VARIANT]);
    let resign = |fragment: &Vec<u8>| [&signature, &fragment[offset::VARIANT..]].concat();
    set.fragments.iter().map(resign).collect()
}

#[test]
fn two_signatures_of_one_root_are_one_set_and_accuse_nobody() {
    let sets = block(9, &[SMALL; 3]);
    let again: Vec<_> = sets.iter().map(signed_again).collect();
    for seed in 0..32 {
        // Neither signature has enough positions by itself.
        let halves = sets.iter().zip(&again).map(|(set, again)| [&set.data()[..2], &again[5..7]]);
        let mut packets = halves.flatten().flatten().cloned().collect::<Vec<_>>();
        packets.shuffle(&mut rng(seed));
        let mut rig = Rig::new();
        packets.chunks(1 + seed as usize % 12).for_each(|batch| rig.send(batch));
        assert_eq!(rig.pipeline.counters().recoveries, 3);
        for _ in 0..2 {
            rig.send(&[again.concat(), everything(&sets)].concat());
            rig.crash_and_start();
        }
        assert_eq!(rig.story(9), "rrrB", "seed {seed}");
        rig.assert_delivered(&sets);
    }
}

#[test]
fn a_forwarding_loop_dies_out_even_for_a_block_that_is_too_large() {
    for (count, story_ends) in [(16_000, 'B'), (17_000, 'A')] {
        let signed = everything(&block(9, &vec![Shape { k: 1, m: 1 }; count]));
        let mut rig = Rig::with(Setup { relay: Some(Arc::new(|_, _| true)), ..Setup::default() });
        let mut relayed = HashSet::new();
        // The sender repeats the block, and all that the node relays comes back to it.
        for _ in 0..2 {
            let mut arriving = signed.clone();
            while !arriving.is_empty() {
                rig.send(&arriving);
                arriving =
                    rig.pipeline.take_relayed().into_iter().map(|one| one.bytes.to_vec()).collect();
                assert!(arriving.iter().all(|bytes| relayed.insert(bytes.clone())), "a repeat");
            }
        }
        assert!(relayed.len() >= 32_000, "only {} were relayed", relayed.len());
        assert!(rig.story(9).replace('d', "").ends_with(story_ends));
    }
}
