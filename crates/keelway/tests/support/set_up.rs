//! A node that was set up by `init`, as an operator does it.

use std::path::Path;
use std::process::{Output, Stdio};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use keelway_fragment::Schedule;
use serde_json::Value;
use tempfile::TempDir;

use super::{Running, keelway, leader};

pub const CONFIG: [&str; 2] = ["--config", "my node/keelway.toml"];
const START_SLOT: u64 = 10_000;
const NO_LEADER: &str = "its schedule lacks the leader of the current slot";
/// Only a broken program takes this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub fn run(folder: &Path, words: &[&str]) -> Output {
    keelway(folder, words).output().unwrap()
}

/// A config for chain version 0, now in `START_SLOT`, with leaders for the slots below `end_slot`.
pub fn set_up(end_slot: u64) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let genesis = format!("--genesis-unix-ms={}", now_ms - START_SLOT * 400);
    let flags = ["--chain-version=0", &genesis, "--listen=127.0.0.1:0", "--log-limit=1MiB"];
    let output = run(folder.path(), &[&["init", "my node"], &flags[..]].concat());
    assert!(output.status.success(), "{output:?}");
    let leader = leader().public();
    let schedule = Schedule::from_leaders((0..end_slot).map(|slot| (slot, leader)));
    schedule.write_file(folder.path().join("my node/schedules/0.json")).unwrap();
    folder
}

pub fn status(folder: &TempDir) -> Value {
    let output = run(folder.path(), &[&["status", "--json"], &CONFIG[..]].concat());
    let status: Value = serde_json::from_slice(&output.stdout).unwrap();
    let failed = status["findings"].as_array().unwrap().iter().any(|one| one["level"] == "fail");
    assert_eq!(output.status.code(), Some(failed.into()));
    status
}

pub fn start(folder: &TempDir, flags: &[&str]) -> Running {
    let mut command = keelway(folder.path(), [&["run"], &CONFIG[..], flags].concat());
    Running(command.stderr(Stdio::null()).spawn().unwrap())
}

/// Asks again and again, until patience runs out.
pub fn statuses_when_ready(folder: &TempDir) -> impl Iterator<Item = Value> {
    statuses_when_ready_or_leaderless(folder).filter(|status| status["ready"] == true)
}

/// The same for a node whose schedule may have run out.
pub fn statuses_when_ready_or_leaderless(folder: &TempDir) -> impl Iterator<Item = Value> {
    let started = Instant::now();
    std::iter::repeat_with(|| status(folder))
        .take_while(move |_| started.elapsed() < PATIENCE)
        .filter(|status| status["ready"] == true || status["not_ready_reason"] == NO_LEADER)
}
