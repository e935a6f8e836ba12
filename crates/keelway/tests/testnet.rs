//! `keelway testnet` with real node processes.

mod support;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;

fn testnet(dir: &Path, flags: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_keelway"));
    command.args(["testnet", "--json", "--dir"]).arg(dir).args(flags.split(' '));
    command
}

fn processes_in(dir: &Path) -> Vec<String> {
    let commands = std::fs::read_dir("/proc").unwrap().map(|process| {
        std::fs::read_to_string(process.unwrap().path().join("cmdline")).unwrap_or_default()
    });
    commands.filter(|command| command.contains(dir.to_str().unwrap())).collect()
}

fn assert_nothing_is_left(dir: &Path) {
    assert_eq!(std::fs::read_dir(dir).unwrap().count(), 0);
    assert_eq!(processes_in(dir), [""; 0]);
}

/// Two nodes that are ready, in a test that would go on for long.
fn start(dir: &Path) -> (Child, impl Sized + use<>) {
    let mut child = testnet(dir, "--nodes 2 --seconds 600").stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("Ready")));
    (child, lines)
}

fn run(flags: &str, exit_code: i32) -> Value {
    let dir = tempfile::tempdir().unwrap();
    let output = testnet(dir.path(), flags).output().unwrap();
    assert_eq!(output.status.code(), Some(exit_code), "{output:?}");
    assert_nothing_is_left(dir.path());
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn a_cluster_completes_every_block_and_reports_every_lie_through_faults() {
    let summary = run(
        "--nodes 4 --seconds 8 --lie-every 2 --faults kill,pause,wipe --fault-seconds 1 --fault-gap 1",
        0,
    );
    assert_eq!(
        (&summary["blocks_complete"], &summary["conflicts_reported"]),
        (&40.into(), &40.into())
    );
    assert_eq!(summary["faults"], 3);
}

#[test]
fn a_cluster_completes_every_block_in_pulses_of_a_small_peak_flood_and_suspends_nobody() {
    let summary =
        run("--nodes 4 --seconds 4 --attack peak-flood --flood-scale 0.02 --pulse 0.3", 0);
    assert!(summary["tickets"]["packets"].as_u64() > Some(4000), "{summary}");
    assert_eq!(summary["tickets"]["suspensions"], 0);
}

#[test]
fn a_spare_takes_over_from_a_dead_member_and_gives_the_identity_back() {
    let summary = run("--nodes 4 --seconds 8 --faults failover,takeover --fault-seconds 1", 0);
    assert!(summary["takeover_ms"]["max"].is_f64(), "{summary}");
    assert_eq!(summary["blocks_complete"], 14 * 4);
}

#[test]
fn members_and_observers_join_by_records_and_outlast_withholders_and_a_change_of_slot_length() {
    let summary = run(
        "--nodes 4 --observers 2 --entrypoints 2 --seconds 4 --slot-ms 200 --slot-change 2 --lies \
         --block-bytes 60kB --faults withhold --fault-largest --fault-seconds 2 --fault-gap 1",
        0,
    );
    assert_eq!(summary["blocks_complete"], (5 + 10) * 6);
}

#[test]
fn an_epoch_takes_a_cluster_from_one_proposer_to_four_seats() {
    let summary = run(
        "--nodes 4 --seconds 4 --slot-ms 100 --proposers 4 --slot-change 2 --lies --block-bytes 60kB",
        0,
    );
    assert_eq!(summary["blocks_complete"], (10 + 20 * 4) * 4);
}

#[test]
fn the_largest_stake_moves_and_misses_nothing() {
    let summary = run("--nodes 4 --seconds 6 --faults move --fault-largest", 0);
    assert_eq!((&summary["faults"], &summary["blocks_complete"]), (&1.into(), &40.into()));
}

#[test]
fn a_members_duty_is_counted_where_its_datagrams_arrive() {
    let flags = "--member 32 --upload 100Gbit --load light --lies --seconds 2 --settle 1";
    let dir = tempfile::tempdir().unwrap();
    let output = testnet(dir.path(), flags).output().unwrap();
    if String::from_utf8_lossy(&output.stderr).contains("--member and partitions need") {
        return support::skip("there is no network namespace or no nft here");
    }
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(summary["member"]["duty_done"], 1.0, "{summary}");
    let deaf = run(&format!("{flags} --node-arg=--chain-version=1"), 1);
    assert_eq!(deaf["member"]["duty_done"], 0.0, "{deaf}");
}

#[test]
fn a_node_that_delivers_nothing_fails_the_test() {
    let summary = run("--nodes 1 --seconds 0.8 --settle 0.5 --node-arg=--chain-version=1", 1);
    assert_eq!((&summary["blocks_expected"], &summary["blocks_complete"]), (&2.into(), &0.into()));
    assert!(summary["delivery_ms"]["p50"].is_null());
}

#[test]
fn faster_slots_get_past_the_clocks_window_to_several_consumers() {
    // By the clock, the last slots would be 40 ahead of the tip.
    let flags = "--nodes 1 --lies --seconds 4 --speed 5 --block-bytes 20kB --shapes small";
    let summary = run(&format!("{flags} --consumers 3 --node-arg=--window-ahead=24"), 0);
    assert_eq!(summary["blocks_complete"], 50);
    assert!(summary["thread_cores"]["kw-ledger"].is_f64(), "{summary}");
}

#[test]
fn ctrl_c_leaves_no_process_and_no_file() {
    let dir = tempfile::tempdir().unwrap();
    let (mut child, _output) = start(dir.path());
    let interrupt = Command::new("sh").arg("-c").arg(format!("kill -INT {}", child.id())).status();
    assert!(interrupt.unwrap().success());
    assert_eq!(child.wait().unwrap().code(), Some(130));
    assert_nothing_is_left(dir.path());
}

#[test]
fn nodes_end_with_a_testnet_that_is_killed() {
    let dir = tempfile::tempdir().unwrap();
    let (mut child, _output) = start(dir.path());
    assert_eq!(processes_in(dir.path()).len(), 3);
    child.kill().unwrap();
    child.wait().unwrap();
    let since = Instant::now();
    while !processes_in(dir.path()).is_empty() {
        assert!(since.elapsed() < Duration::from_secs(60), "{:?}", processes_in(dir.path()));
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_bad_node_flag_is_bad_usage_and_names_the_flag() {
    let dir = tempfile::tempdir().unwrap();
    let output = testnet(dir.path(), "--node-arg=--owners=0").output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("owners"), "{output:?}");
    assert_nothing_is_left(dir.path());
}

#[test]
fn followers_get_every_block_once_beside_lies_and_through_faults() {
    let faults = "--faults kill,wipe --fault-seconds 1 --fault-gap 1";
    let summary =
        run(&format!("--nodes 4 --seconds 6 --lie-every 2 --attack followers {faults}"), 0);
    assert!(summary["faults"].as_u64() >= Some(2), "{summary}");
}
