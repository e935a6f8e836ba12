//! `keelway tail` and `keelway fetch` as processes, across a kill and across an upgrade.

mod support;

use std::io::{BufRead, BufReader, Lines};
use std::path::Path;
use std::process::{ChildStdout, Command, Stdio};

use bytes::Bytes;
use keelway_client::{Client, Start};
use keelway_fragment::{BlockEncoder, BlockPlan, EncodedSet, Schedule, Shape};
use serde_json::Value;
use sha2::{Digest, Sha256};
use support::{Running, leader};

const SLOT: u64 = 5;

fn keelway(folder: &Path, args: &str) -> Command {
    let mut command = support::keelway(folder, args.split(' '));
    command.args(["--data-dir", "data"]);
    command
}

/// Starts a node, and hands it these sets.
fn node_with(folder: &Path, sets: &[EncodedSet]) -> Running {
    let run = "run --listen 127.0.0.1:0 --schedule schedule.json --chain-version 7 \
               --genesis-unix-ms 0 --tip host --log-level error";
    let node = Running(keelway(folder, run).spawn().unwrap());
    let fragments: Vec<Bytes> =
        sets.iter().flat_map(|set| set.fragments.clone()).map(Bytes::from).collect();
    let client = Client::for_data_dir(folder.join("data"));
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let mut events = client.subscribe(Start::Live);
        tokio::time::timeout(std::time::Duration::from_secs(60), events.next_batch())
            .await
            .unwrap()
            .unwrap();
        client.submit_fragments(&fragments).await.unwrap();
    });
    node
}

struct Tail {
    lines: Lines<BufReader<ChildStdout>>,
    _process: Running,
}

impl Tail {
    fn start(folder: &Path, args: &str) -> Self {
        let mut process =
            keelway(folder, args).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        Self {
            lines: BufReader::new(process.stdout.take().unwrap()).lines(),
            _process: Running(process),
        }
    }

    fn expect<const N: usize>(&mut self, events: [&str; N]) -> [Value; N] {
        events.map(|event| {
            let line: Value = self.lines.next().unwrap().unwrap().parse().unwrap();
            assert_eq!(line["event"], event, "{line}");
            line
        })
    }
}

#[test]
fn tail_waits_and_resumes_and_fetch_gives_the_same_block() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, leader) = (folder.path(), leader());
    Schedule::from_leaders([(SLOT, leader.public())])
        .write_file(folder.join("schedule.json"))
        .unwrap();
    let bytes: Vec<u8> = (0..80_000u32).map(|at| (at % 251) as u8).collect();
    let sha256 = hex::encode(Sha256::digest(&bytes));
    let plan = BlockPlan { chain_version: 7, slot: SLOT, parent_offset: 2, parent_id: [9; 32] };
    let sets: Vec<_> = BlockEncoder::new(plan).finish(&leader, Shape::STANDARD, &bytes).collect();

    let mut from_the_start = Tail::start(folder, "tail --json");
    let node = node_with(folder, &sets[..2]);
    let [first, _] = from_the_start.expect(["range", "range"]);
    drop(node);
    let _node = node_with(folder, &sets);
    let [_, _, block] = from_the_start.expect(["restart", "range", "block"]);
    assert_eq!((&block["seq"], &block["sha256"]), (&5.into(), &sha256.clone().into()));

    let resume = format!("tail --json --cursor {}", first["cursor"].as_str().unwrap());
    let [.., resumed] = Tail::start(folder, &resume).expect(["range", "restart", "range", "block"]);
    assert_eq!((&resumed["id"], resumed.get("sha256")), (&block["id"], None));

    let fetch = format!("fetch {SLOT} {} --out fetched --json", block["id"].as_str().unwrap());
    let fetched: Value =
        serde_json::from_slice(&keelway(folder, &fetch).output().unwrap().stdout).unwrap();
    assert_eq!((&fetched["sha256"], &fetched["parent_slot"]), (&sha256.into(), &3.into()));
    assert_eq!(fetched["parent_id"], "09".repeat(32));
    assert!(std::fs::read(folder.join("fetched")).unwrap() == bytes);

    let unknown = format!("fetch {SLOT} {} --out unknown", "00".repeat(32));
    for (args, code, cause) in [
        (&*unknown, 1, "no block"),
        ("fetch 5 abc", 2, "64 hex digits"),
        ("tail --cursor k1.x", 2, "bad cursor"),
    ] {
        let output = keelway(folder, args).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{args}");
        assert!(String::from_utf8_lossy(&output.stderr).contains(cause), "{args}");
    }
    assert!(!folder.join("unknown").exists());
}

/// Version 0.1.0 wrote `released/data`, and its `tail --json` printed `released/events.jsonl`. Both
/// must never be made anew. Slot 14 lacks its last set, and slots 1 to 3 have left the window.
#[test]
fn a_released_folder_and_its_cursors_go_on_exactly() {
    let released = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released");
    let folder = tempfile::tempdir().unwrap();
    let (folder, leader) = (folder.path(), leader());
    let copy = Command::new("cp").arg("-r").arg(released.join("data")).arg(folder).status();
    assert!(copy.unwrap().success());
    let schedule = Schedule::from_leaders((0..16).map(|slot| (slot, leader.public())));
    schedule.write_file(folder.join("schedule.json")).unwrap();
    let printed = |args| keelway(folder, args).output().unwrap().stdout;
    let verdict = String::from_utf8(printed("log verify --schedule schedule.json")).unwrap();
    assert!(verdict.contains("7 sets and 1 proofs.\nNo damage"), "{verdict}");

    let summary: Value = serde_json::from_slice(&printed("slot 2 --json")).unwrap();
    assert_eq!((&summary["reason"], &summary["drop_count"]), (&"expired".into(), &1.into()));

    let plan = BlockPlan { chain_version: 7, slot: 14, parent_offset: 14, parent_id: [0; 32] };
    let sets: Vec<_> =
        BlockEncoder::new(plan).finish(&leader, Shape { k: 2, m: 2 }, &[14; 3000]).collect();
    let _node = node_with(folder, &sets[1..]);
    let events = std::fs::read_to_string(released.join("events.jsonl")).unwrap();
    let events: Vec<Value> = events.lines().map(|line| line.parse().unwrap()).collect();
    let resumed =
        |event: &Value| format!("tail --json --cursor {}", event["cursor"].as_str().unwrap());
    let starts = std::iter::once("tail --json".into()).chain(events.iter().map(resumed));
    for (seen, start) in starts.enumerate() {
        let mut tail = Tail::start(folder, &start);
        for mut event in events[seen..].iter().cloned() {
            let [mut line] = tail.expect([event["event"].as_str().unwrap()]);
            // Cursors are opaque and have grown since, and times were not printed then.
            assert!(line["unix_us"].as_u64() > Some(0));
            line.as_object_mut().unwrap().retain(|name, _| !name.ends_with("unix_us"));
            line["cursor"] = event["cursor"].clone();
            // `tail` hashes only the blocks that it has seen from their start.
            if seen > 0 && event["event"] == "block" && line.get("sha256").is_none() {
                event.as_object_mut().unwrap().remove("sha256");
            }
            assert_eq!(line, event, "from {start}");
        }
        let [_, _, block] = tail.expect(["restart", "range", "block"]);
        assert_eq!((&block["slot"], &block["bytes"]), (&14.into(), &3000.into()));
    }
}

/// Version 0.4.0 wrote this folder in log format 1, and printed these events. Never make them anew.
#[test]
fn a_folder_of_the_last_format_goes_on_exactly_and_is_raised() {
    let released = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released-0.4.0");
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let copy = Command::new("cp").arg("-r").arg(released.join("data")).arg(folder).status();
    assert!(copy.unwrap().success());
    let schedule = Schedule::from_leaders([(0, leader().public())]);
    schedule.write_file(folder.join("schedule.json")).unwrap();
    let format = || std::fs::read(folder.join("data/log/identity")).unwrap()[16];
    assert!(keelway(folder, "log verify").output().unwrap().status.success());
    assert_eq!(format(), 1);

    let run = "run --listen 127.0.0.1:0 --schedule schedule.json --chain-version 4242 \
               --genesis-unix-ms 0 --tip host --log-level error";
    let _node = Running(keelway(folder, run).spawn().unwrap());
    let mut tail = Tail::start(folder, "tail --json");
    for event in std::fs::read_to_string(released.join("events.jsonl")).unwrap().lines() {
        let event: Value = event.parse().unwrap();
        let [line] = tail.expect([event["event"].as_str().unwrap()]);
        for (name, value) in event.as_object().unwrap().iter().filter(|it| it.0 != "cursor") {
            assert_eq!(line[name], *value, "{name} of {event}");
        }
    }
    assert_eq!(format(), 5);
    assert!(keelway(folder, "log verify").output().unwrap().status.success());
}
