//! The peer list and the relay tree, through their public interface.

use keelway_peers::{FAN_OUT, FragmentId, PeerIndex, PeerList, Tree};
use keelway_signature::PublicKey;

fn fragments(count: u32) -> impl Iterator<Item = FragmentId> {
    (0..count).map(|n| FragmentId {
        slot: u64::from(n / 256),
        set_index: n / 64 % 4 * 32,
        position: (n % 64) as u8,
    })
}

/// Follows one fragment, adds to each member's count of sends, and returns who got it.
fn spread(tree: &Tree, fragment: FragmentId, sends: &mut [u64]) -> Vec<PeerIndex> {
    let mut reached = vec![tree.first_hop(fragment).unwrap()];
    let mut next = 0;
    for _hop in 0..2 {
        let level = next..reached.len();
        next = level.end;
        for at in level {
            let (node, before) = (reached[at], reached.len());
            tree.children(node, fragment, &mut reached);
            sends[usize::from(node)] += (reached.len() - before) as u64;
        }
    }
    assert!(reached[next..].iter().all(|&leaf| !tree.relays(leaf, fragment)));
    reached.sort_unstable();
    reached
}

#[test]
fn every_member_gets_each_fragment_once_within_two_relays() {
    let stakes: [fn(u16) -> u64; 4] =
        [|_| 1, |_| 0, |i| u64::MAX / (u64::from(i) + 1).pow(2), |i| u64::from(i % 3)];
    for count in [1, 2, 3, 50, 200, 201, 2500] {
        for stake in stakes {
            // Odd indices stand for listed peers outside the tree.
            let members: Vec<u16> = (0..count).map(|i| i * 2).collect();
            let tree = Tree::new(members.iter().map(|&i| (i, stake(i))).collect(), FAN_OUT);
            for fragment in fragments(200) {
                assert_eq!(spread(&tree, fragment, &mut [0; 5000]), members);
            }
        }
    }
}

#[test]
fn upload_follows_stake_and_not_cluster_size() {
    for count in [25, 250, 2500] {
        let stake = |i: u16| [0, 1, 3, 1, 0][usize::from(i % 5)];
        let tree = Tree::new((0..count).map(|i| (i, stake(i))).collect(), FAN_OUT);
        let mut sends = vec![0; usize::from(count)];
        fragments(20_000).for_each(|fragment| drop(spread(&tree, fragment, &mut sends)));
        for (node, sent) in (0..).zip(sends) {
            let (per_fragment, fair) = (sent as f64 / 20_000.0, stake(node) as f64);
            assert!((fair * 0.5..=fair * 1.5).contains(&per_fragment), "{count}: {per_fragment}");
        }
    }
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
    let print = |text: String| PeerList::parse(&text).unwrap().fingerprint(100);
    let plain = print(format!("{a} 127.0.0.1:1 5"));
    assert_eq!(plain, print(format!("{a} 127.0.0.1:2 5@50 5@200\n{b} 127.0.0.1:2 1 none@50")));
    for other in ["6", "5 6@101", "5 none@101", "5 upload=1Gbit"] {
        assert_ne!(plain, print(format!("{a} 127.0.0.1:1 {other}")), "{other}");
    }
}
