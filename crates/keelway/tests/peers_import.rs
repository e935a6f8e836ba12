//! `keelway peers import`, on files in the shapes that Solana's command line and RPC print.

mod support;

use keelway_peers::{Peer, PeerList};
use keelway_signature::PublicKey;
use serde_json::{Value, json};
use tempfile::TempDir;

fn key(number: u8) -> PublicKey {
    PublicKey([number; 32])
}

/// One vote account for each pair of a key's number and a stake.
fn validators(stakes: &[(u8, u64)]) -> Value {
    let account = |&(number, stake): &(u8, u64)| {
        json!({"identityPubkey": key(number), "voteAccountPubkey": key(99), "commission": 5,
            "activatedStake": stake, "version": "3.1.0", "delinquent": number == 2, "skipRate": null})
    };
    json!({"totalActiveStake": 1, "validators": stakes.iter().map(account).collect::<Value>(), "stakeByVersion": {}})
}

/// One node for each pair of a key's number and the last byte of its address.
fn gossip(nodes: &[(u8, u8)]) -> Value {
    let node = |&(number, host): &(u8, u8)| json!({"ipAddress": format!("192.0.2.{host}"), "identityPubkey": key(number), "gossipPort": 8001});
    nodes.iter().map(node).collect()
}

fn without_comments(list: Vec<u8>) -> String {
    let lines = str::from_utf8(&list).unwrap().split_inclusive('\n');
    lines.filter(|line| !line.starts_with('#')).collect()
}

fn import(folder: &TempDir, files: &[Value], flags: &str) -> Result<String, String> {
    let mut words = vec!["peers".to_string(), "import".into()];
    for (number, file) in files.iter().enumerate() {
        let text = file.as_str().map_or_else(|| format!("{file:#}"), Into::into);
        std::fs::write(folder.path().join(format!("{number}.json")), text).unwrap();
        words.push(format!("{number}.json"));
    }
    words.extend(flags.split_whitespace().map(String::from));
    let output = support::keelway(folder.path(), words).output().unwrap();
    match output.status.code().unwrap() {
        0 => Ok(without_comments(output.stdout)),
        2 => Err(String::from_utf8(output.stderr).unwrap()),
        code => panic!("exit code {code}"),
    }
}

const LAMPORTS: u64 = 13_000_000_000_000_001;

#[test]
fn the_command_line_and_the_rpc_give_one_list() {
    let folder = tempfile::tempdir().unwrap();
    let stakes = validators(&[(1, LAMPORTS), (2, 20), (1, 5), (3, 30), (4, 0), (5, 10)]);
    let nodes = gossip(&[(1, 1), (2, 2), (4, 4), (5, 2), (6, 6)]);
    let expected = format!(
        "{} 192.0.2.1:8002 {}\n{} 192.0.2.2:8002 20\n{} unknown 30\n{} unknown 10\n",
        key(1),
        LAMPORTS + 5,
        key(2),
        key(3),
        key(5)
    );
    let saved_on_windows = format!("\u{feff}{stakes:#}").replace('\n', "\r\n").into();
    for files in [[stakes, nodes.clone()], [nodes, saved_on_windows]] {
        assert_eq!(import(&folder, &files, ""), Ok(expected.clone()));
    }

    let account = |number, stake| json!({"nodePubkey": key(number), "votePubkey": key(99), "activatedStake": stake});
    let node = |number, host| json!({"pubkey": key(number), "gossip": format!("192.0.2.{host}:8001"), "rpc": null, "tvu": format!("192.0.2.{host}:900{number}")});
    let reply = |result| json!({"jsonrpc": "2.0", "result": result, "id": 1});
    let files = [
        reply(
            json!({"current": [account(1, LAMPORTS + 5), account(3, 30), account(5, 10)], "delinquent": [account(2, 20)]}),
        ),
        reply(json!([node(1, 1), node(2, 2), node(5, 2), {"pubkey": key(3), "gossip": null}])),
    ];
    assert_eq!(import(&folder, &files, ""), Ok(expected));
    let list = PeerList::parse(&import(&folder, &files, "--tvu").unwrap()).unwrap();
    assert_eq!(list.find(&key(5)).unwrap().address.to_string(), "192.0.2.2:9005");
    assert_eq!(list.find(&key(3)).unwrap().address, Peer::UNKNOWN);
}

#[test]
fn each_epoch_is_added_at_its_slot_and_old_ones_go() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("list");
    let first = format!("{} 192.0.2.1:7000 5 upload=25Gbit\n{} 192.0.2.2:7000 6\n", key(1), key(2));
    std::fs::write(&path, first).unwrap();
    let update = |files: &[Value], slot: u64| {
        import(&folder, files, &format!("--update list --from-slot {slot} --out list")).unwrap();
        without_comments(std::fs::read(&path).unwrap())
    };
    let next = [validators(&[(1, 7), (3, 8)]), gossip(&[(3, 3)])];
    let expected = format!(
        "{} 192.0.2.1:7000 5 7@1000 upload=25Gbit\n{} 192.0.2.2:7000 6 none@1000\n{} 192.0.2.3:8002 8@1000\n",
        key(1),
        key(2),
        key(3)
    );
    assert_eq!([update(&next, 1000), update(&next, 1000)], [expected.clone(), expected]);

    let mut text = String::new();
    for epoch in 2..30 {
        text = update(&[validators(&[(1, epoch), (3, 8)])], epoch * 432_000);
    }
    let kept = "26 27@11664000 28@12096000 29@12528000";
    let expected =
        format!("{} 192.0.2.1:7000 {kept} upload=25Gbit\n{} 192.0.2.3:8002 8\n", key(1), key(3));
    assert_eq!(text, expected);

    // Short epochs go once the list can hold no more.
    for epoch in 30..60 {
        text = update(&[validators(&[(1, epoch), (3, 8)])], 13_000_000 + epoch * 1000);
    }
    assert!(text.contains(":7000 44 45@13045000 ") && text.contains(" 59@13059000 "), "{text}");
}

#[test]
fn an_update_keeps_the_changes_that_are_still_to_come() {
    let folder = tempfile::tempdir().unwrap();
    let lines = ["5 none@500000", "5@500000", "6 7@600000 8@700000", "0@900000"];
    let lines = (1..).zip(lines).map(|(n, stakes)| format!("{} 192.0.2.{n}:1 {stakes}\n", key(n)));
    let list: String = lines.collect();
    std::fs::write(folder.path().join("list"), &list).unwrap();
    let stakes = validators(&[(2, 5), (3, 8)]);
    assert_eq!(import(&folder, &[stakes], "--update list --from-slot 864000"), Ok(list));
}

#[test]
fn an_update_replaces_an_import_whose_slot_was_too_high_and_keeps_a_planned_change() {
    let folder = tempfile::tempdir().unwrap();
    let list = format!("{} unknown 5\n{} unknown 0@900000\n", key(1), key(9));
    let update = |second, slot: u64| {
        let flags = format!("--update list --from-slot {slot} --out list");
        import(&folder, &[validators(&[(1, 6), (second, 7)])], &flags).unwrap();
        std::fs::read_to_string(folder.path().join("list")).unwrap()
    };
    let [corrected, right] = [true, false].map(|is_mistaken| {
        std::fs::write(folder.path().join("list"), &list).unwrap();
        if is_mistaken {
            update(3, 864_001);
        }
        update(4, 864_000)
    });
    assert!(corrected == right && right.contains("0@900000"), "{corrected}");
    // The next epoch's import is no mistake.
    update(3, 1_296_000);
    for slot in [864_000, 1_000_000] {
        assert!(update(4, slot).contains(&format!("{} unknown 7@1296000", key(3))), "{slot}");
    }
}

#[test]
fn a_list_goes_into_a_pipe_and_does_not_replace_it() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, 0o600.into()).unwrap();
    let _reader = std::fs::File::options().read(true).write(true).open(&path).unwrap();
    import(&folder, &[validators(&[(1, 5)]), gossip(&[(1, 1)])], "--out pipe").unwrap();
    assert!(!path.is_file());
}

#[test]
fn an_update_keeps_a_listed_port_and_gives_only_new_members_another() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("list"), format!("{} 192.0.2.1:7000 5", key(1))).unwrap();
    let next = [validators(&[(1, 5), (2, 6)]), gossip(&[(1, 9), (2, 2)])];
    for (flag, port) in [("", 8002), ("--port 7001", 7001)] {
        let list = import(&folder, &next, &format!("--update list --from-slot 9 {flag}"));
        let expected = format!("{} 192.0.2.9:7000 5\n{} 192.0.2.2:{port} 6@9\n", key(1), key(2));
        assert_eq!(list, Ok(expected));
    }
}

#[test]
fn an_update_keeps_a_line_of_stake_0() {
    let folder = tempfile::tempdir().unwrap();
    let list = format!("{} 192.0.2.1:8002 5\n{} 192.0.2.2:8002 0\n", key(1), key(2));
    std::fs::write(folder.path().join("list"), &list).unwrap();
    for stakes in [&[(1, 5)][..], &[(1, 5), (2, 0)]] {
        let updated = import(&folder, &[validators(stakes)], "--update list --from-slot 9");
        assert_eq!(updated.as_ref(), Ok(&list));
    }
}

#[test]
fn a_validator_that_changes_its_identity_keeps_its_address_under_both() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("list");
    std::fs::write(&path, format!("{} 192.0.2.1:8002 5", key(1))).unwrap();
    let expected = format!("{} 192.0.2.1:8002 5 none@9\n{} 192.0.2.1:8002 5@9\n", key(1), key(2));
    // Gossip has the old identity for a while, and then forgets it.
    for (nodes, slot) in [(&[(1, 1), (2, 1)][..], 9), (&[(2, 1)], 9), (&[(2, 1)], 19)] {
        let flags = format!("--update list --from-slot {slot} --out list");
        import(&folder, &[validators(&[(2, 5)]), gossip(nodes)], &flags).unwrap();
        assert_eq!(without_comments(std::fs::read(&path).unwrap()), expected);
    }
}

#[test]
fn a_wrong_file_is_named_with_its_cause() {
    let folder = tempfile::tempdir().unwrap();
    let (stakes, nodes) = (validators(&[(1, 1)]), gossip(&[(1, 1)]));
    let labelled = json!({"identityPubkey": "ours (4vJ9..kLKi)", "activatedStake": 1});
    for (files, cause) in [
        (vec![stakes.clone()], "solana gossip"),
        (vec![nodes.clone()], "solana validators"),
        (vec![stakes.clone(), stakes.clone()], "1.json: an earlier file"),
        (vec![nodes.clone(), "Identity   Vote Account".into()], "--output json"),
        (vec![json!({"error": {"message": "Node is behind"}})], "Node is behind"),
        (vec![json!({"validators": [{"identityPubkey": "0", "activatedStake": 1}]})], "entry 1"),
        (vec![json!({"validators": [labelled]})], "--no-address-labels"),
        (vec![nodes, validators(&[(1, 0)])], "no validator has any stake"),
    ] {
        let message = import(&folder, &files, "").unwrap_err();
        assert!(message.contains(cause), "{message}");
    }
}

/// Imports these stakes into the file `list`, and gives the stakes of keys 1 and 2 in that slot.
fn stakes_after_update(folder: &TempDir, stakes: &[(u8, u64)], slot: u64) -> [Option<u64>; 2] {
    let flags = format!("--update list --from-slot {slot} --out list");
    import(folder, &[validators(stakes), gossip(&[(stakes[0].0, 1)])], &flags).unwrap();
    let list = PeerList::from_file(&folder.path().join("list")).unwrap();
    [1, 2].map(|number| list.find(&key(number))?.stake_at(slot))
}

#[test]
fn an_update_keeps_a_planned_rotation_that_its_stakes_do_not_know_of() {
    let folder = tempfile::tempdir().unwrap();
    for (slot, host) in [(864_000, 1), (800_000, 1), (864_000, 2)] {
        let [old, new] = [key(1), key(2)];
        let list = format!("{old} 192.0.2.1:1 5 none@{slot}\n{new} 192.0.2.{host}:1 5@{slot}\n");
        std::fs::write(folder.path().join("list"), list).unwrap();
        for named in [1, 1, 2, 1] {
            assert_eq!(stakes_after_update(&folder, &[(named, 5)], 864_000), [None, Some(5)]);
        }
        // Stakes that were taken after the rotation have the last word.
        assert_eq!(stakes_after_update(&folder, &[(1, 6)], 1_296_000), [Some(6), None]);
    }
}

#[test]
fn importing_again_undoes_a_change_of_identity_that_an_import_made() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("list"), format!("{} 192.0.2.1:8002 5\n", key(1))).unwrap();
    for _ in 0..2 {
        assert_eq!(stakes_after_update(&folder, &[(2, 6)], 864_000), [None, Some(6)]);
    }
    assert_eq!(stakes_after_update(&folder, &[(1, 6)], 864_000), [Some(6), None]);
}

#[test]
fn an_import_for_an_earlier_epoch_leaves_the_stakes_of_a_later_import() {
    for next in [5, 7] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("list");
        std::fs::write(&path, format!("{} unknown 5\n{} unknown 5\n", key(1), key(3))).unwrap();
        stakes_after_update(&folder, &[(1, 5), (3, next)], 864_000);
        let stakes = [(1, 6), (2, 4), (3, 5)];
        assert_eq!(stakes_after_update(&folder, &stakes, 500_000), [Some(6), Some(4)]);
        let list = PeerList::from_file(&path).unwrap();
        let stakes = [1, 2, 3].map(|it| list.find(&key(it)).unwrap().stake_at(864_000));
        assert_eq!(stakes, [Some(5), None, Some(next)]);
    }
}

/// Key 1's stake in slot `at`, after an import at each of `slots` has given it that slot's number.
fn last_import_in_force(slots: &[u64], flags: &str, at: u64) -> u64 {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("list");
    std::fs::write(&path, format!("{} unknown 5\n", key(1))).unwrap();
    for &slot in slots {
        let flags = format!("--update list --from-slot {slot} --out list {flags}");
        import(&folder, &[validators(&[(1, slot)])], &flags).unwrap();
    }
    PeerList::from_file(&path).unwrap().find(&key(1)).unwrap().stake_at(at).unwrap()
}

#[test]
fn an_import_leaves_the_next_epochs_stakes_wherever_epochs_begin() {
    for (slots, next) in [
        // After Solana's warm-up, and during it.
        (&[956_256, 906_256][..], 956_256),
        (&[524_256, 956_256, 906_256], 956_256),
        (&[524_256, 956_256, 864_000], 956_256),
        (&[131_040, 262_112, 131_040], 262_112),
        // Short epochs, of which one begins where a usual one would.
        (&[8192, 16_384, 9000], 16_384),
        (&[863_000, 864_000, 865_000, 864_000], 865_000),
    ] {
        assert_eq!(last_import_in_force(slots, "", next), next, "{slots:?}");
    }
}

#[test]
fn a_slot_that_was_too_high_is_corrected_wherever_epochs_begin() {
    for (slots, flags, at, expected) in [
        (&[900_000, 524_256][..], "", 900_000, 524_256),
        (&[524_256, 900_000, 800_000], "", 900_000, 800_000),
        (&[9000, 16_384, 8192], "--epochs 8192@16384", 9000, 8192),
        (&[9000, 16_384, 8192], "--epochs 8192@16384", 16_384, 16_384),
    ] {
        assert_eq!(last_import_in_force(slots, flags, at), expected, "{slots:?}");
    }
}

#[test]
fn a_planned_rotation_outlasts_imports_that_change_its_stake_and_address() {
    let folder = tempfile::tempdir().unwrap();
    let (path, [old, new]) = (folder.path().join("list"), [1, 2].map(key));
    // Gossip has the old key at 192.0.2.1.
    for (listed, expected) in [("192.0.2.9:1", "192.0.2.1:1"), ("192.0.2.8:1", "192.0.2.8:1")] {
        for (slot, second_import) in [(864_000, 864_000), (1_295_000, 1_296_000)] {
            let list = format!("{old} 192.0.2.9:1 5 none@{slot}\n{new} {listed} 5@{slot}\n");
            std::fs::write(&path, list).unwrap();
            stakes_after_update(&folder, &[(1, 6)], 864_000);
            assert_eq!(stakes_after_update(&folder, &[(1, 6)], second_import), [None, Some(6)]);
            let address = PeerList::from_file(&path).unwrap().find(&new).unwrap().address;
            assert_eq!(address.to_string(), expected);
        }
    }
}

#[test]
fn an_imports_comments_are_read_or_refused_and_never_overlooked() {
    let folder = tempfile::tempdir().unwrap();
    let (path, stakes) = (folder.path().join("list"), [validators(&[(1, 6)])]);
    let list = format!("# Imported at slots: 864001\n{} unknown 5 7@864001\n", key(1));
    let corrected = Ok(format!("{} unknown 5 6@864000\n", key(1)));
    let update = || import(&folder, &stakes, "--update list --from-slot 864000");

    for saved in [list.replace(' ', "\u{a0}"), list.replace('\n', "\r")] {
        std::fs::write(&path, saved).unwrap();
        assert_eq!(update(), corrected);
    }
    std::fs::write(&path, list.replace(": 864001", ": 864,001")).unwrap();
    assert!(update().unwrap_err().contains("864,001"));

    std::fs::remove_file(&path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, 0o600.into()).unwrap();
    std::thread::spawn(move || std::fs::write(path, list));
    assert_eq!(update(), corrected);
}
