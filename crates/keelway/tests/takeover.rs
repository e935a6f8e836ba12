//! A spare's takeover, through kills of its process.

mod support;

use std::path::Path;

use keelway_fragment::{Keypair, Schedule};
use keelway_peers::{Peer, PeerList};
use support::member::{Node, own_address, until};

const PRIMARY: u8 = 2;
const SPARE: u8 = 3;

fn key(number: u8) -> Keypair {
    Keypair::from_seed([number; 32])
}

/// The words of the takeover in this file.
fn words_in(file: &Path) -> Vec<String> {
    let text = std::fs::read_to_string(file).unwrap();
    text.lines().next().unwrap().split_whitespace().map(String::from).collect()
}

async fn until_role(node: &Node, role: &str) {
    until(async || node.client.status().await.unwrap().member.unwrap().role == role).await;
}

#[tokio::test]
async fn a_spare_that_took_over_restarts_as_the_member_until_it_has_given_way() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let schedule = Schedule::from_leaders([(100, key(1).public())]);
    schedule.write_file(folder.join("schedule.json")).unwrap();
    let peers = [1, PRIMARY].map(|number| Peer::new(key(number).public(), own_address(number), 1));
    PeerList::new(peers.into()).unwrap().write_file(&folder.join("peers")).unwrap();
    (1..=SPARE).for_each(|it| key(it).write_new(folder.join(format!("{it}.json"))).unwrap());
    let start = async |number: u8| {
        let [primary, spare] = [PRIMARY, SPARE].map(|it| key(it).public());
        let flags =
            format!("--peers peers --identity {number}.json --primary {primary} --spares {spare}");
        Node::start(folder, &number.to_string(), own_address(number), 100, &flags).await
    };
    let file = folder.join("3/takeover");
    let (_other, primary, spare) = (start(1).await, start(PRIMARY).await, start(SPARE).await);
    until_role(&primary, "member").await;

    spare.client.force_identity(key(PRIMARY).seed()).await.unwrap();
    until_role(&primary, "spare").await;
    assert_eq!(words_in(&file).len(), 3);
    assert!(!std::fs::read_to_string(&file).unwrap().contains(&hex::encode(key(PRIMARY).seed())));
    drop(spare);
    let verify =
        || support::keelway(folder, ["log", "verify", "--data-dir", "3"]).output().unwrap();
    let mut bytes = std::fs::read(&file).unwrap();
    for length in [90, 0] {
        std::fs::write(&file, &bytes[..length]).unwrap();
        let cut_short = verify();
        assert!(!cut_short.status.success());
        assert!(String::from_utf8(cut_short.stdout).unwrap().contains("takeover is damaged"));
    }
    // One flipped bit in the sealed key costs nothing.
    bytes[90] ^= 1;
    std::fs::write(&file, bytes).unwrap();
    let spare = start(SPARE).await;
    assert_eq!(spare.client.status().await.unwrap().identity, key(PRIMARY).public().to_string());
    until_role(&spare, "member").await;

    primary.client.force_identity(key(PRIMARY).seed()).await.unwrap();
    until(async || words_in(&file).len() == 2).await;
    drop(spare);
    let spare = start(SPARE).await;
    assert_eq!(spare.client.status().await.unwrap().identity, key(SPARE).public().to_string());
}

/// The config gets the new key while the node is stopped, or while it runs on.
#[tokio::test]
async fn after_a_rotation_the_retired_key_and_the_folder_do_not_give_the_new_key() {
    const OLD: u8 = 4;
    const NEW: u8 = 5;
    for restarts in [true, false] {
        let folder = tempfile::tempdir().unwrap();
        let (folder, at) = (folder.path(), own_address(OLD));
        let schedule = Schedule::from_leaders([(100, key(1).public())]);
        schedule.write_file(folder.join("schedule.json")).unwrap();
        let [old, new] = [OLD, NEW].map(|it| key(it).public());
        let list = format!("{old} {at} 5 none@100\n{new} {at} 5@100\n");
        std::fs::write(folder.join("peers"), list).unwrap();
        let configure = |number| {
            key(number).write_new(folder.join("next.json")).unwrap();
            std::fs::rename(folder.join("next.json"), folder.join("key.json")).unwrap();
        };
        let flags = "--peers peers --identity key.json";
        let start = async || Node::start(folder, "node", at, 100, flags).await;
        let identity = async |node: &Node| node.client.status().await.unwrap().identity;
        let stored = || words_in(&folder.join("node/takeover"));

        configure(OLD);
        let node = start().await;
        node.client.force_identity(key(NEW).seed()).await.unwrap();
        assert_eq!(stored().len(), 3);
        drop(node);
        let mut node = start().await;
        assert_eq!(identity(&node).await, new.to_string());
        if restarts {
            drop(node);
            configure(NEW);
            node = start().await;
        } else {
            configure(NEW);
        }
        until(async || stored().len() == 2).await;
        drop(node);
        configure(OLD);
        assert_eq!(identity(&start().await).await, old.to_string());
    }
}

#[tokio::test]
async fn a_takeover_outlasts_a_config_that_gets_the_spares_own_key_back() {
    const MEMBER: u8 = 6;
    const OWN: u8 = 7;
    let folder = tempfile::tempdir().unwrap();
    let (folder, at, member) = (folder.path(), own_address(MEMBER), key(MEMBER).public());
    Schedule::from_leaders([(100, member)]).write_file(folder.join("schedule.json")).unwrap();
    std::fs::write(folder.join("peers"), format!("{member} {at} 5\n")).unwrap();
    let configure = |number| {
        key(number).write_new(folder.join("next.json")).unwrap();
        std::fs::rename(folder.join("next.json"), folder.join("key.json")).unwrap();
    };
    let flags = format!("--peers peers --identity key.json --primary {member}");
    let start = async || Node::start(folder, "node", at, 100, &flags).await;
    let is_sealed = || words_in(&folder.join("node/takeover")).len() == 3;

    // The config is put back before the takeover, and then after it.
    configure(MEMBER);
    let node = start().await;
    configure(OWN);
    node.client.force_identity(key(MEMBER).seed()).await.unwrap();
    assert!(is_sealed());
    configure(MEMBER);
    until(async || !is_sealed()).await;
    configure(OWN);
    until(async || is_sealed()).await;
    drop(node);
    assert_eq!(start().await.client.status().await.unwrap().identity, member.to_string());
}

#[tokio::test]
async fn a_restart_is_not_called_safe_while_a_start_would_refuse_the_settings() {
    const OWN: u8 = 8;
    let folder = tempfile::tempdir().unwrap();
    let (folder, at, own) = (folder.path(), own_address(OWN), key(OWN).public());
    Schedule::from_leaders([(100, own)]).write_file(folder.join("schedule.json")).unwrap();
    std::fs::write(folder.join("peers"), format!("{own} {at} 5\n")).unwrap();
    for number in [OWN, 1] {
        key(number).write_new(folder.join(format!("{number}.json"))).unwrap();
    }
    let configure = |text| std::fs::write(folder.join("config"), text).unwrap();
    let sound = "identity = '8.json'";
    configure(sound);
    let node = Node::start(folder, "node", at, 100, "--peers peers --config config").await;
    for (text, cause) in [
        ("identity = 'missing.json'", "missing.json"),
        ("identity = '1.json'", "no line"),
        ("", "identity"),
        ("identity = '8.json'\ndedicated-cores = '1023'", "dedicated-cores"),
    ] {
        for (text, is_refused) in [(text, true), (sound, false)] {
            configure(text);
            node.client.reload().await.unwrap();
            let risk = node.client.status().await.unwrap().restart_risk;
            assert_eq!(risk.contains("would fail") && risk.contains(cause), is_refused, "{risk}");
        }
    }
}

#[tokio::test]
async fn a_key_that_came_through_a_pipe_holds_up_neither_a_reload_nor_a_takeover() {
    const MEMBER: u8 = 9;
    let folder = tempfile::tempdir().unwrap();
    let (folder, at, member) = (folder.path(), own_address(MEMBER), key(MEMBER).public());
    Schedule::from_leaders([(100, member)]).write_file(folder.join("schedule.json")).unwrap();
    std::fs::write(folder.join("peers"), format!("{member} {at} 5\n")).unwrap();
    key(1).write_new(folder.join("own.json")).unwrap();
    let (pipe, own) = (folder.join("pipe"), std::fs::read(folder.join("own.json")).unwrap());
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, 0o600.into()).unwrap();
    std::thread::spawn(|| std::fs::write(pipe, own));
    let flags = format!("--peers peers --identity pipe --primary {member}");
    let node = Node::start(folder, "node", at, 100, &flags).await;
    until(async || node.client.force_identity(key(MEMBER).seed()).await.is_ok()).await;
    assert_eq!(words_in(&folder.join("node/takeover")).len(), 3);
    let reload = tokio::time::timeout(std::time::Duration::from_secs(60), node.client.reload());
    reload.await.unwrap().unwrap();
}
