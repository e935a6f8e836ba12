//! Nothing that the leader did not sign gets in, by any way of checking.

use keelway_fragment::*;
use rand::seq::SliceRandom;

use crate::support::*;

fn verdicts(packets: &[Vec<u8>], key: PublicKey) -> Vec<Option<Root>> {
    let fragments: Vec<_> = packets.iter().map(|packet| parse(packet)).collect();
    let (mut hashed, mut rooted, mut verdicts) = (Vec::new(), Vec::new(), Vec::new());
    hash_leaves(&fragments, &mut hashed);
    climb(&hashed, &mut rooted);
    let candidates: Vec<_> = rooted.into_iter().map(|rooted| (rooted, key)).collect();
    authenticate(&candidates, &mut Verifier::new(0), &mut verdicts);
    verdicts.into_iter().map(|verdict| verdict.map(|authentic| *authentic.root())).collect()
}

fn copied(packet: &[u8]) -> Copied {
    Copied::new(&Hashed::new(parse(packet)).climb())
}

/// The packet with one bit flipped, for each of its first `len` bytes, where that leaves it well formed.
fn flips(packet: &[u8], len: usize) -> Vec<Vec<u8>> {
    let flip = |at: usize| {
        let mut forged = packet.to_vec();
        forged[at] ^= 1 << (at % 8);
        forged
    };
    (0..len).map(flip).filter(|forged| Fragment::parse(forged, CHAIN).is_ok()).collect()
}

#[test]
fn every_flipped_byte_is_refused_whatever_is_held() {
    for resigned in [false, true] {
        let set = honest(&SetPlan { resigned, ..plan(5, 6) });
        for position in [2, 10] {
            let packet = &set.fragments[position];
            let forgeries = flips(packet, packet.len() - 64 * usize::from(resigned));
            assert!(forgeries.len() > 1100);
            assert!(verdicts(&forgeries, leader().public()).iter().all(Option::is_none));
            for held in 0..11 {
                let mut partial = gather(&set, [held]).unwrap();
                let relative = Hashed::new(parse(&set.fragments[usize::from(held)]));
                for forged in &forgeries {
                    let (hashed, mut rooted) = (Hashed::new(parse(forged)), Vec::new());
                    climb_related(&[relative, hashed, relative], &mut rooted);
                    let roots = [&set.root, hashed.climb().root(), &set.root].map(|it| *it);
                    assert!(rooted.iter().map(Rooted::root).eq(&roots));
                    assert_eq!(partial.offer(Copied::new(&rooted[1])), Offer::NotProven);
                    assert_eq!(partial.offer(copied(forged)), Offer::NotProven);
                    assert!(!partial.holds(parse(forged)) || forged[64..] == packet[64..]);
                }
                assert_eq!(partial.held().len(), 1);
            }
        }
    }
}

#[test]
fn the_relay_signature_changes_no_verdict() {
    let set = honest(&SetPlan { resigned: true, ..plan(2, 2) });
    let mut relayed = set.fragments[1].clone();
    put(&mut relayed, DATA_BYTES - 64, &[0xAB; 64]);
    let mut partial = gather(&set, [3]).unwrap();
    assert_eq!(partial.offer(copied(&relayed)), Offer::Added);
    assert_eq!(partial.offer(copied(&set.fragments[1])), Offer::Duplicate);
    assert!(partial.holds(parse(&set.fragments[1])));
    assert_eq!(partial.recover(&mut Workspace::default()).unwrap().root(), &set.root);
}

#[test]
fn a_mixed_batch_gives_each_fragment_its_own_verdict() {
    let mut batch = Vec::new();
    for (k, m) in [(1, 1), (2, 1), (5, 20), (32, 32), (67, 67)] {
        let set = honest(&plan(k, m));
        let false_set = encode_set(&Keypair::from_seed([8; 32]), &plan(k, m), b"false");
        let stolen = false_set
            .fragments
            .iter()
            .map(|packet| [&set.fragments[0][..64], &packet[64..]].concat());
        batch.extend(stolen.chain(false_set.fragments.clone()).map(|packet| (packet, None)));
        batch.extend(set.fragments.into_iter().map(|packet| (packet, Some(set.root))));
    }
    batch.shuffle(&mut rng(3));
    let (packets, expected): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    assert_eq!(verdicts(&packets, leader().public()), expected);
}

#[test]
fn a_check_is_not_shared_with_a_fragment_that_differs_in_one_byte() {
    let set = honest(&plan(1, 1));
    let places: Vec<_> = (0..64).chain(offset::PAYLOAD..1000).collect();
    for places in places.chunks(127) {
        let mut batch = vec![set.fragments[0].clone(); 1 + places.len()];
        batch[1..].iter_mut().zip(places).for_each(|(packet, at)| packet[*at] ^= 1);
        let mut expected = vec![None; batch.len()];
        expected[0] = Some(set.root);
        assert_eq!(verdicts(&batch, leader().public()), expected);
    }
}

#[test]
fn a_shared_check_is_not_shared_between_leaders() {
    let set = honest(&plan(1, 1));
    let rooted = Hashed::new(parse(&set.fragments[0])).climb();
    let candidates = [(rooted, leader().public()), (rooted, Keypair::from_seed([8; 32]).public())];
    let mut verdicts = Vec::new();
    authenticate(&candidates, &mut Verifier::new(0), &mut verdicts);
    assert!(matches!(verdicts[..], [Some(_), None]));
}

#[test]
fn another_root_is_not_added() {
    let other = encode_set(&leader(), &plan(2, 2), b"other");
    let mut partial = gather(&honest(&plan(2, 2)), [0]).unwrap();
    assert_eq!(partial.add(authentic(&other.fragments[1])), Offer::NotProven);
}

#[test]
fn a_whole_set_is_taken_at_once_only_if_every_fragment_is_authentic() {
    let (mut verifier, mut workspace) = (Verifier::new(0), Workspace::default());
    let mut whole = |packets: &[Vec<u8>], key: PublicKey| {
        let fragments = Vec::from_iter(packets.iter().map(|packet| parse(packet)));
        SignedSet::of_fragments(&fragments, &key, &mut verifier, &mut workspace)
    };
    for (k, m) in [(1, 1), (3, 2)] {
        let (set, key) = (honest(&plan(k, m)), leader().public());
        assert_eq!(whole(&set.fragments, key).unwrap().root(), &set.root);
        assert!(whole(&set.fragments, Keypair::from_seed([8; 32]).public()).is_none());
        assert!(whole(&set.fragments[1..], key).is_none());
        for (position, packet) in set.fragments.iter().enumerate() {
            for forged in flips(packet, packet.len()).into_iter().step_by(7) {
                let mut packets = set.fragments.clone();
                packets[position] = forged;
                assert!(whole(&packets, key).is_none(), "{k}:{m} at {position}");
            }
        }
    }
}
