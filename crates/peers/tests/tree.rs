//! The peer list and the relay tree, through their public interface.

use std::net::{Ipv4Addr, SocketAddr};

use keelway_peers::{FragmentId, Peer, PeerIndex, PeerList, Tree, Upload};
use keelway_signature::PublicKey;

/// The tree of members with these stakes and uploads in Gbit/s.
fn tree(members: impl IntoIterator<Item = (u64, u32)>) -> Tree {
    let peer = |(stake, gbit): (u64, u32)| Peer {
        upload: Upload::from_mbit(gbit * 1000),
        ..Peer::new(PublicKey([0; 32]), SocketAddr::new(Ipv4Addr::LOCALHOST.into(), 1), stake)
    };
    Tree::of(&members.into_iter().map(peer).collect::<Vec<_>>(), 0)
}

/// 2,500 members, of which the first has 32 times the mean stake.
fn uneven(gbit: impl Fn(u64) -> u32) -> Tree {
    tree((0..2500).map(|rank| (1_000_000 / (rank + 16), gbit(rank))))
}

fn relays_of(tree: &Tree, slot: u64, set_index: u32) -> Vec<PeerIndex> {
    (0..64)
        .map(|position| tree.first_hop(FragmentId { slot, set_index, position }).unwrap())
        .collect()
}

/// How many copies of the stream each member sends, over 40 full blocks.
fn copies(tree: &Tree) -> Vec<f64> {
    let mut copies = vec![0.0; tree.members().len()];
    let each = (copies.len() - 1) as f64 / (40.0 * 1300.0 * 64.0);
    for (slot, set) in (0..40).flat_map(|slot| (0..1300).map(move |set| (slot, set))) {
        relays_of(tree, slot, set * 32).into_iter().for_each(|it| copies[usize::from(it)] += each);
    }
    copies
}

#[test]
fn every_member_gets_each_fragment_once_through_one_relay() {
    let stakes: [fn(u64) -> u64; 4] = [|_| 1, |_| 0, |i| u64::MAX / (i + 1).pow(2), |i| i % 3];
    for (count, stake) in [1, 2, 3, 50, 2500].into_iter().flat_map(|n| stakes.map(|it| (n, it))) {
        let tree = tree((0..count).map(|i| (stake(i), 10)));
        assert!((tree.duties().map(|duty| duty.1).sum::<f64>() - 1.0).abs() < 1e-9);
        for position in 0..134 {
            let fragment = FragmentId { slot: count, set_index: 64, position };
            let mut reached = vec![tree.first_hop(fragment).unwrap()];
            (0..count as u16).for_each(|node| tree.children(node, fragment, &mut reached));
            reached.sort_unstable();
            assert!(reached.into_iter().eq(0..count as u16));
        }
    }
}

#[test]
fn duty_follows_stake_and_not_cluster_size() {
    for count in [25, 250, 2500] {
        let stake = |i: usize| [0, 1, 3, 1, 0][i % 5];
        for (node, sent) in copies(&tree((0..count).map(|i| (stake(i), 10)))).iter().enumerate() {
            let fair = stake(node) as f64;
            assert!((fair * 0.9..=fair * 1.1).contains(sent), "{count}: {sent} for {fair}");
        }
    }
}

#[test]
fn nobody_gets_more_than_four_fifths_of_their_upload() {
    let gbit = |rank| [10, 25, 1][rank as usize % 3];
    for (rank, sent) in (0..).zip(copies(&uneven(gbit))) {
        let used = sent * 208_000.0 * 1314.0 * 8.0 / (f64::from(gbit(rank)) * 1e9);
        assert!(used < 0.9 && (rank > 20 || used > 0.7), "{rank} uses {used}");
    }
    assert!(copies(&uneven(|_| 100))[0] > 30.0);
}

#[test]
fn a_set_outlasts_the_largest_stake_of_a_small_cluster() {
    let tree = tree([1000, 20, 10, 5, 2, 1].map(|stake| (stake, 100)));
    for slot in 0..1000 {
        let taken = relays_of(&tree, slot, 0).into_iter().filter(|&relay| relay == 0).count();
        assert!((21..=22).contains(&taken), "{taken}");
    }
}

#[test]
fn a_fast_member_takes_over_a_third_only_as_far_as_the_others_uploads_need() {
    let duties =
        |gbit: [u32; 4]| Vec::from_iter(tree(gbit.map(|it| (1, it))).duties().map(|it| it.1));
    let one_gbit = 1e9 / (3.0 * 208_000.0 * 1314.0 * 8.0);
    let is_near =
        |got: Vec<f64>, right: [f64; 4]| got.iter().zip(right).all(|it| (it.0 - it.1).abs() < 1e-6);
    let slow = 0.8 * one_gbit;
    assert!(is_near(duties([25, 1, 1, 1]), [1.0 - 3.0 * slow, slow, slow, slow]));
    assert!(is_near(duties([25, 100, 1, 1]), [0.5 - slow, 0.5 - slow, slow, slow]));
    // Together these can't carry a full load.
    assert!(is_near(duties([4, 1, 1, 1]), [4.0, 1.0, 1.0, 1.0].map(|it| it / 7.0)));
}

#[test]
fn a_band_of_stakes_gets_its_share_of_every_set() {
    let tree = uneven(|_| 10);
    let share: f64 = tree.duties().filter(|duty| duty.0 >= 900).map(|duty| duty.1).sum();
    for set in 0..1000 {
        let taken = relays_of(&tree, 7, set * 32).into_iter().filter(|&it| it >= 900).count();
        assert!((taken as f64 - share * 64.0).abs() < 1.1, "{taken} for {share}");
    }
}

#[test]
fn relays_stay_for_a_run_of_sets_except_in_a_small_block() {
    let tree = uneven(|_| 10);
    assert_ne!(relays_of(&tree, 7, 0), relays_of(&tree, 7, 32));
    assert_eq!(relays_of(&tree, 7, 2048), relays_of(&tree, 7, 2048 + 96));
    assert_ne!(relays_of(&tree, 7, 2048), relays_of(&tree, 7, 2048 + 128));
}

#[test]
fn stakes_take_effect_at_their_slot_whatever_the_file_looks_like() {
    let [a, b, c] = [1, 2, 3].map(|n| PublicKey([n; 32]));
    let text = format!(
        "\u{feff}# peers\r\n{c} [::1]:3 5@100 upload=2.5gbit/s\r\n\r\n{a} 127.0.0.1:1 9 0@100 # old\r\n{b}\t127.0.0.1:2 0 none@100"
    );
    let list = PeerList::parse(&text).unwrap();
    assert_eq!(PeerList::parse(&list.to_string()).unwrap().peers(), list.peers());
    assert_eq!(list.find(&c).unwrap().upload.bits_per_s(), 2_500_000_000);
    for (slot, relay, child) in [(99, a, b), (100, c, a)] {
        let fragment = FragmentId { slot, set_index: 0, position: 7 };
        assert_eq!(list.first_hop(fragment).unwrap().identity, relay);
        let mut children = Vec::new();
        list.children(list.index_of(&relay).unwrap(), fragment, &mut children);
        assert_eq!(children, [list.index_of(&child).unwrap()]);
    }
}

#[test]
fn a_bad_list_names_its_cause() {
    let [a, b] = [1, 2].map(|n| PublicKey([n; 32]));
    for (text, cause) in [
        (String::new(), "has 0 peers"),
        ("\nnobody 127.0.0.1:1 1".into(), "line 2: \"nobody\" is not a base58"),
        (format!("{a} host:1 1"), "not an IP address"),
        (format!("{a} 0.0.0.0:1 1"), "can't be reached"),
        (format!("{a} 127.0.0.1:1"), "has no stake"),
        (format!("{a} 127.0.0.1:1 -1"), "is not a stake"),
        (format!("{a} 224.0.0.1:1 1"), "can't be reached"),
        (format!("{a} 127.0.0.1:1 upload=1Gbit"), "has no stake"),
        (format!("{a} 127.0.0.1:1 upload=1Gbit 1"), "the upload goes last"),
        (format!("{a} 127.0.0.1:1 1 upload=25GB"), "\"25GB\" is not an upload"),
        (format!("{a} 127.0.0.1:1 1 upload=0Gbit"), "is not an upload"),
        (format!("{a} 127.0.0.1:1 1@5 2@5"), "rising order"),
        (format!("{a} 127.0.0.1:1 1\n{a} 127.0.0.1:2 1"), "is listed twice"),
        (format!("{a} 127.0.0.1:1 1\n{b} 127.0.0.1:1 1"), "127.0.0.1:1 is listed twice"),
    ] {
        let error = PeerList::parse(&text).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn the_fingerprint_covers_what_decides_coming_trees() {
    let [a, b] = [1, 2].map(|n| PublicKey([n; 32]));
    let print = |text: String| PeerList::parse(&text).unwrap().fingerprint(100..=u64::MAX);
    let plain = print(format!("{a} 127.0.0.1:1 5"));
    assert_eq!(plain, print(format!("{a} 127.0.0.1:2 5@50 5@200\n{b} 127.0.0.1:2 1 none@50")));
    for other in ["6", "5 6@101", "5 none@101", "5 upload=1Gbit"] {
        assert_ne!(plain, print(format!("{a} 127.0.0.1:1 {other}")), "{other}");
    }
}

#[test]
fn a_steady_tree_gives_each_fragment_one_relay_and_nobody_more_than_its_upload_carries() {
    let mbits = [1000, 10_000, 10_000, 25_000, 10_000, 2000, 10_000, 10_000];
    let peer = |(number, mbit)| Peer {
        upload: Upload::from_mbit(mbit),
        ..Peer::new(PublicKey([number; 32]), Peer::UNKNOWN, 1)
    };
    let tree = Tree::steady(&Vec::from_iter((0..).zip(mbits).map(peer)), 0);
    let mut relayed = [0.0; 8];
    for (slot, position) in (0..1000).flat_map(|slot| (0..64).map(move |it| (slot, it))) {
        let id = FragmentId { slot, set_index: 0, position };
        let relays = Vec::from_iter((0..8).filter(|&it| tree.is_relay(it, id)));
        assert_eq!(relays, [tree.first_hop(id).unwrap()]);
        relayed[usize::from(relays[0])] += 1.0 / 64_000.0;
    }
    for (member, mbit) in (0..).zip(mbits) {
        let (duty, copies) = (tree.duty(member), 7 * keelway_peers::duty::FULL_LOAD_BITS_PER_S);
        assert!((relayed[usize::from(member)] - duty).abs() < 0.005);
        assert!(duty * copies as f64 <= 0.801e6 * f64::from(mbit), "{member}");
    }
}
