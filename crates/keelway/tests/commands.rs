//! What commands do and say around a chain from `keelway chain new`.

mod support;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::time::Duration;

use keelway_client::Client;
use keelway_node::Settings;
use rustix::process::Signal;
use support::Running;
use support::member::{own_address, until};
use tempfile::TempDir;

const SUBMIT: &str = "submit peers.txt --identity identity.json";

/// The folder of a chain's only member.
fn lone_member(address: u8, flags: &str) -> (TempDir, PathBuf) {
    let top = tempfile::tempdir().unwrap();
    let new = format!("chain new . --member {} --owners 1 {flags}", own_address(address));
    assert!(
        support::keelway(top.path(), new.split_whitespace()).output().unwrap().status.success()
    );
    let member = top.path().join("1");
    (top, member)
}

fn spawn(member: &Path, words: &str) -> Running {
    let mut command = support::keelway(member, words.split(' ').chain(["--config=keelway.toml"]));
    Running(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
}

async fn start(member: &Path, words: &str) -> Running {
    let (node, client) = (spawn(member, words), Client::for_data_dir(member.join("data")));
    until(async || client.status().await.is_ok_and(|it| it.ready)).await;
    node
}

fn run(member: &Path, words: &str) -> Output {
    support::keelway(member, words.split(' ').chain(["--config=keelway.toml"])).output().unwrap()
}

fn said(member: &Path, words: &str) -> String {
    let output = run(member, words);
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn set_in_config(member: &Path, name: &str, value: &str) {
    let path = member.join("keelway.toml");
    let old = fs::read_to_string(&path).unwrap();
    let others = Vec::from_iter(old.lines().filter(|it| !it.starts_with(&format!("{name} ="))));
    fs::write(path, format!("{}\n{name} = {value}\n", others.join("\n"))).unwrap();
}

/// Has the same effect on a stopped node as waiting that long.
fn let_hours_pass(member: &Path, hours: u64) {
    let genesis = Settings::from_file(&member.join("keelway.toml")).unwrap().genesis_unix_ms;
    set_in_config(member, "genesis-unix-ms", &(genesis - hours * 3_600_000).to_string());
}

/// Bug 12601.
#[tokio::test]
async fn log_verify_knows_the_rotation_of_blocks_that_are_weeks_old() {
    let (_top, member) = lone_member(1, "");
    let node = start(&member, "run").await;
    said(&member, &format!("{SUBMIT} --next"));
    drop(node);
    let_hours_pass(&member, 24 * 30);
    assert!(said(&member, "log verify").contains("Signatures are good on 1 sets"));
}

/// Bug 12601.
#[tokio::test]
async fn slot_knows_the_seats_that_the_node_had_from_a_flag() {
    let (_top, member) = lone_member(2, "");
    let _node = start(&member, "run --proposers 2").await;
    let client = Client::for_data_dir(member.join("data"));
    let tip = client.status().await.unwrap().window.unwrap().tip;
    said(&member, &format!("{SUBMIT} --slot {}", tip + 2));
    said(&member, &format!("{SUBMIT} --slot {}", tip + 4));
    until(async || member.join("data/seats").exists()).await;
    let of_other_seat = said(&member, &format!("slot {}", tip + 3));
    assert!(!of_other_seat.contains("was skipped"), "{of_other_seat}");
}

/// Bug 12602.
#[tokio::test]
async fn commands_exit_with_1_on_a_frozen_node() {
    let (_top, member) = lone_member(3, "");
    let node = start(&member, "run").await;
    node.signal(Signal::STOP);
    let fetch = format!("fetch 1 {}", "0".repeat(64));
    let commands = ["wait-restart", "reload", "set-identity identity.json", &fetch];
    let commands = commands.map(|words| spawn(&member, words));
    assert_eq!(commands.map(|mut it| it.exit_code()), [Some(1); 4]);
}

/// Bug 12603.
#[tokio::test]
async fn reload_tells_a_default_that_has_grown_from_a_changed_setting() {
    let (_top, member) = lone_member(4, "--log-limit 64MiB");
    let _node = start(&member, "run").await;
    set_in_config(&member, "slot-ms", r#"[400, "200@864000"]"#);
    set_in_config(&member, "log-limit", r#""128MiB""#);
    let names = "log-limit, the default of memory-limit, the default of serve-rate";
    assert!(said(&member, "reload").contains(names));
}

/// Bug 12603.
#[test]
fn chain_new_lists_the_upload_and_gives_members_on_one_machine_their_own_ports() {
    let top = tempfile::tempdir().unwrap();
    let new = |flags: &str| {
        let words = format!("chain new . --member 127.0.0.1:1 127.0.0.1:2 192.0.2.1:1 {flags}");
        support::keelway(top.path(), words.split(' ')).output().unwrap().status.code()
    };
    assert_eq!(new("--entries-listen 127.0.0.1:9999"), Some(2));
    assert_eq!(new("--upload 1Gbit --metrics 127.0.0.1:9102"), Some(0));
    let port = |member: &str| {
        let settings = Settings::from_file(&top.path().join(member).join("keelway.toml"));
        settings.unwrap().metrics.unwrap().port()
    };
    assert_eq!(["1", "2", "3"].map(port), [9102, 9103, 9102]);
    let list = fs::read_to_string(top.path().join("2/peers.txt")).unwrap();
    assert_eq!(list.matches("upload=1Gbit").count(), 3, "{list}");
}

/// Bug 12007.
#[tokio::test]
async fn a_chain_goes_on_after_halts_of_hours_and_of_months() {
    let (_top, member) = lone_member(6, "");
    let mut chain = Vec::new();
    for hours in [0, 8, 2_000] {
        let_hours_pass(&member, hours);
        let _node = start(&member, "run").await;
        let led = said(&member, &format!("{SUBMIT} --next")).trim().to_owned();
        chain.push(led.split_once(':').unwrap().0.parse::<u64>().unwrap());
        let along = said(&member, &format!("history 0 {} --chain {led} --json", u32::MAX));
        let slot_of = |line| serde_json::from_str::<serde_json::Value>(line).unwrap();
        let blocks = along.lines().map(slot_of).filter(|it| it["event"] == "block");
        assert!(blocks.map(|it| it["slot"].as_u64().unwrap()).eq(chain.iter().rev().copied()));
        assert!(!String::from_utf8(run(&member, "status").stdout).unwrap().contains("halted"));
        for first in 0..chain.len() {
            let from_slot = first.checked_sub(1).map_or(0, |root| chain[root] + 1);
            let mut blocks = Client::for_data_dir(member.join("data")).blocks(from_slot);
            for nth in first..chain.len() {
                let next = tokio::time::timeout(Duration::from_secs(60), blocks.next()).await;
                let block = next.unwrap().unwrap();
                assert!(
                    block.slot == chain[nth] && (nth == 0 || block.parent_slot == chain[nth - 1])
                );
            }
        }
    }
}

/// Bug 12007.
#[tokio::test]
async fn under_solanas_rules_a_long_halt_begins_no_second_chain_and_an_earlier_tip_ends_it() {
    let (_top, member) = lone_member(5, "");
    set_in_config(&member, "rules", "\"solana\"");
    let node = start(&member, "run").await;
    let first = said(&member, &format!("{SUBMIT} --next"));
    drop(node);
    let genesis = Settings::from_file(&member.join("keelway.toml")).unwrap().genesis_unix_ms;
    let_hours_pass(&member, 8);
    let node = start(&member, "run").await;
    let refused = run(&member, &format!("{SUBMIT} --next"));
    assert_eq!(refused.status.code(), Some(1));
    assert!(String::from_utf8(refused.stderr).unwrap().contains("65,535 slots back"));
    assert!(String::from_utf8(run(&member, "status").stdout).unwrap().contains("FAIL  halted"));

    drop(node);
    set_in_config(&member, "genesis-unix-ms", &genesis.to_string());
    let _node = start(&member, "run").await;
    let next = said(&member, &format!("{SUBMIT} --next"));
    let block = said(&member, &format!("fetch {}", next.trim().replace(':', " ")));
    assert!(block.contains(first.trim().split_once(':').unwrap().1), "{block}");
}
