//! Data folders that releases wrote still open whole, and their cursors go on exactly.
//!
//! `testing/known-issues/scripts/tools/freeze_folder.py` made the archives in `frozen/` with each
//! release's own program, and says what they hold. Never make them anew.

mod support;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use keelway_ledger::{Catalog, Key, Order, decode_record};
use keelway_log::{LogReader, RealDisk};
use serde_json::{Value, json};
use support::member::{Node, own_address, until};
use support::set_up::PATIENCE;
use support::{Running, keelway};
use tempfile::TempDir;

struct Frozen {
    node: Node,
    folder: TempDir,
    /// The slot whose block lacked its last set when the release stopped. The test has sent that.
    last_slot: u64,
}

fn lines_of(folder: &TempDir, file: &str) -> Vec<Value> {
    let text = std::fs::read_to_string(folder.path().join(file)).unwrap();
    text.lines().map(|line| line.parse().unwrap()).collect()
}

fn command(folder: &TempDir, words: &str) -> Command {
    keelway(folder.path(), words.split_whitespace().chain(["--data-dir", "data"]))
}

fn assert_undamaged(folder: &TempDir) {
    let verified = command(folder, "log verify").output().unwrap();
    assert!(verified.status.success(), "{verified:?}");
}

/// A later release may print further fields.
fn assert_says(got: &Value, expected: &Value, but_for: &[&str]) {
    for (name, value) in expected.as_object().unwrap() {
        assert!(got[name] == *value || but_for.contains(&&**name), "{name}: {got} for {expected}");
    }
}

fn by_slot(events: &[Value]) -> BTreeMap<Option<u64>, Vec<&Value>> {
    let mut slots = BTreeMap::<_, Vec<_>>::new();
    for event in events {
        slots
            .entry(event["slot"].as_u64().or(event["first_slot"].as_u64()))
            .or_default()
            .push(event);
    }
    slots
}

fn after(event: &Value) -> String {
    format!("--cursor {}", event["cursor"].as_str().unwrap())
}

fn unpack(name: &str) -> TempDir {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/frozen").join(name);
    let folder = tempfile::tempdir().unwrap();
    let unpacked = Command::new("tar").arg("-xf").arg(archive).current_dir(&folder).status();
    assert!(unpacked.unwrap().success(), "this needs tar and xz");
    folder
}

impl Frozen {
    async fn open(name: &str, address: u8) -> Self {
        Self::open_with(name, address, "").await
    }

    async fn open_with(name: &str, address: u8, more: &str) -> Self {
        let folder = unpack(name);
        assert_undamaged(&folder);

        let (about, listen) = (&lines_of(&folder, "about.json")[0], own_address(address));
        let mut flags = format!("--chain-version 4242 --window-behind 10 --log-limit 1GiB {more}");
        let taken_over = about["member"].as_str();
        if let Some(member) = taken_over {
            std::fs::write(folder.path().join("peers.txt"), format!("{member} {listen} 1\n"))
                .unwrap();
            flags += &format!(" --peers peers.txt --identity identity.json --primary {member}");
        }
        let last_slot = about["tip"].as_u64().unwrap();
        let node = Node::start(folder.path(), "data", listen, last_slot, &flags).await;
        let it = Self { node, folder, last_slot };
        if let Some(member) = taken_over {
            assert_eq!(it.printed("status")["identity"], member);
        }
        let decode = |it: &Value| Bytes::from(hex::decode(it.as_str().unwrap()).unwrap());
        let lacking = Vec::from_iter(about["lacking"].as_array().unwrap().iter().map(decode));
        it.node.client.submit_fragments(&lacking).await.unwrap();
        it
    }

    fn printed(&self, words: &str) -> Value {
        let output = command(&self.folder, words).arg("--json").output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{words}: {output:?}"))
    }

    fn events(&self, start: &str) -> impl Iterator<Item = Value> {
        let mut tail = command(&self.folder, &format!("tail --json {start}"));
        let mut tail = Running(tail.stdout(Stdio::piped()).spawn().unwrap());
        let (printed, (tell, lines)) = (tail.0.stdout.take().unwrap(), mpsc::channel());
        std::thread::spawn(move || {
            BufReader::new(printed).lines().try_for_each(|it| tell.send(it))
        });
        std::iter::repeat_with(move || {
            let _until_dropped = &tail;
            lines.recv_timeout(PATIENCE).expect(start).unwrap().parse().unwrap()
        })
    }

    /// The release's events from `start`, which must be `count`. The last block's end shows that
    /// there are no more.
    fn tail(&self, start: &str, count: usize) -> Vec<Value> {
        let is_new = |it: &Value| {
            it["slot"] == self.last_slot
                && (it["event"] == "block" || it["start"].as_u64() > Some(0))
        };
        let (new, old): (Vec<Value>, _) = self.events(start).take(count + 2).partition(is_new);
        assert_eq!(
            Vec::from_iter(new.iter().map(|it| &it["event"])),
            ["range", "block"],
            "{start}"
        );
        old
    }

    fn assert_gives(&self, start: &str, expected: &[Value]) {
        for (got, expected) in self.tail(start, expected.len()).iter().zip(expected) {
            // `tail` hashes a whole block only if it has seen all of its ranges.
            let is_block = expected["event"] == "block";
            assert_says(got, expected, if is_block { &["cursor", "sha256"] } else { &["cursor"] });
        }
    }

    fn assert_plain_cursors_resume(&self, file: &str) {
        let events = lines_of(&self.folder, file);
        for (at, event) in events.iter().enumerate() {
            self.assert_gives(&after(event), &events[at + 1..]);
        }
    }

    /// A fill fetches while it reads on, so only the order within each slot is fixed.
    fn assert_fill_cursors_resume(&self) {
        let events = lines_of(&self.folder, "fill.jsonl");
        for (at, event) in events.iter().enumerate() {
            let expected = &events[at + 1..];
            let got = self.tail(&format!("--fill {}", after(event)), expected.len());
            let [got, expected] = [&got, expected].map(|it| by_slot(it).into_values().flatten());
            for (got, expected) in got.zip(expected) {
                assert_says(got, expected, &["cursor", "sha256", "unix_us", "logged_unix_us"]);
            }
        }
    }

    fn assert_whole(&self) {
        let all = lines_of(&self.folder, "oldest.jsonl");
        self.assert_gives(&format!("--from-slot {}", all[0]["slot"]), &all);
        self.assert_plain_cursors_resume("oldest.jsonl");
        self.assert_plain_cursors_resume("plain.jsonl");
        self.assert_fill_cursors_resume();
        let events = lines_of(&self.folder, "fill.jsonl");
        for block in events[1..].iter().filter(|it| it["event"] == "block") {
            let fetch = format!("fetch {} {}", block["slot"], block["id"].as_str().unwrap());
            assert_eq!(self.printed(&fetch)["sha256"], block["sha256"].as_str().unwrap());
        }
        // 0.5.0 called a slot open if its summary had been trimmed.
        let summaries = lines_of(&self.folder, "slots.jsonl").into_iter();
        for summary in summaries.filter(|it| it["verdict"] != "open") {
            assert_says(&self.printed(&format!("slot {}", summary["slot"])), &summary, &[]);
        }
        let trimmed = format!("tail {}", after(&lines_of(&self.folder, "trimmed.jsonl")[0]));
        let refusal = command(&self.folder, &trimmed).output().unwrap();
        assert!(
            String::from_utf8_lossy(&refusal.stderr).contains("no longer reaches back"),
            "{refusal:?}"
        );
        assert_undamaged(&self.folder);
    }
}

#[tokio::test]
async fn a_folder_of_0_7_0_opens_whole_and_each_cursor_resumes_exactly() {
    Frozen::open("0.7.0-final.tar.xz", 11).await.assert_whole();
}

#[tokio::test]
async fn a_folder_of_an_early_0_7_0_opens_whole_and_each_cursor_resumes_exactly() {
    Frozen::open("0.7.0.tar.xz", 5).await.assert_whole();
}

#[tokio::test]
async fn a_joined_member_of_0_7_0_keeps_its_epoch_and_its_peer_and_mends_its_torn_set() {
    assert_joined_member_opens("0.7.0-final-joined.tar.xz", [12, 13]).await;
}

#[tokio::test]
async fn a_joined_member_of_an_early_0_7_0_does_so_too() {
    assert_joined_member_opens("0.7.0-joined.tar.xz", [6, 9]).await;
}

async fn assert_joined_member_opens(name: &str, addresses: [u8; 2]) {
    let has_torn_set = |folder: &TempDir| {
        let verified = command(folder, "log verify").output().unwrap();
        String::from_utf8_lossy(&verified.stdout).contains("Torn sets: 1")
    };
    assert!(has_torn_set(&unpack(name)));
    let flags = "--identity identity.json --entrypoint 127.77.60.2:8002";
    let member = Frozen::open_with(name, addresses[0], flags).await;
    let status = member.node.client.status().await.unwrap();
    assert_eq!((status.epochs.len(), status.epoch_faults.len()), (1, 0));
    assert_eq!(
        status.peers.unwrap().listed,
        1,
        "its entrypoint is down, so only `records` can tell"
    );

    // A member that reaches no peer serves nobody, so the log is read on a lone node.
    let frozen = Frozen::open(name, addresses[1]).await;
    until(async || !has_torn_set(&frozen.folder)).await;
    let read = lines_of(&frozen.folder, "plain.jsonl");
    let unread = [json!({"event": "restart"}), json!({"event": "drop", "reason": "shutdown"})];
    for (at, event) in read.iter().enumerate() {
        frozen.assert_gives(&after(event), &[&read[at + 1..], &unread].concat());
    }
    assert_undamaged(&frozen.folder);
}

#[tokio::test]
async fn a_folder_of_6c29d806_opens_whole_and_each_cursor_resumes_exactly() {
    Frozen::open("6c29d806.tar.xz", 14).await.assert_whole();
}

/// Bug 3040. The folder is what `replaced_torn_sets_after_upgrade.py` has before its upgrade.
#[tokio::test]
async fn torn_sets_that_6c29d806_replaced_do_not_pass_for_damage() {
    let folder = unpack("6c29d806-replaced.tar.xz");
    assert_undamaged(&folder);
    drop(Node::start(folder.path(), "data", own_address(10), 1015, "--chain-version 4242").await);
    assert_undamaged(&folder);
}

#[tokio::test]
async fn folders_of_0_2_0_and_0_3_0_open_and_each_cursor_resumes_exactly() {
    for (name, address) in [("0.2.0.tar.xz", 7), ("0.3.0.tar.xz", 8)] {
        let frozen = Frozen::open(name, address).await;
        frozen.assert_gives("", &lines_of(&frozen.folder, "plain.jsonl"));
        frozen.assert_plain_cursors_resume("plain.jsonl");
        assert_undamaged(&frozen.folder);
    }
}

#[tokio::test]
async fn a_folder_of_0_6_0_opens_whole_and_each_cursor_resumes_exactly() {
    Frozen::open("0.6.0.tar.xz", 1).await.assert_whole();
}

#[tokio::test]
async fn a_folder_of_0_5_0_opens_whole_and_each_cursor_resumes_exactly() {
    Frozen::open("0.5.0.tar.xz", 2).await.assert_whole();
}

#[tokio::test]
async fn a_checkpoint_of_0_6_0_with_overflow_lists_and_a_page_of_holes_opens() {
    let frozen = Frozen::open("0.6.0-crowded.tar.xz", 3).await;
    frozen.assert_plain_cursors_resume("plain.jsonl");
    assert_undamaged(&frozen.folder);
}

#[tokio::test]
async fn each_cursor_of_0_4_0_resumes_exactly() {
    Frozen::open("0.4.0-forged.tar.xz", 15).await.assert_plain_cursors_resume("plain.jsonl");
}

#[tokio::test]
async fn a_forged_block_that_0_4_0_logged_reaches_no_fetch_history_or_fill() {
    let frozen = Frozen::open("0.4.0-forged.tar.xz", 4).await;
    let events = lines_of(&frozen.folder, "plain.jsonl");
    let forged = &lines_of(&frozen.folder, "forged.jsonl")[0];
    let (slot, id) = (&forged["slot"], forged["id"].as_str().unwrap());
    for words in [format!("fetch {slot} {id}"), format!("history {slot} {slot}")] {
        let output = command(&frozen.folder, &words).arg("--json").output().unwrap();
        assert!(!String::from_utf8_lossy(&output.stdout).contains("sha256"), "{output:?}");
    }

    // A fill fetches late blocks in order, so the true ones after the forgery show that it is past.
    let true_ids = events.iter().filter_map(|it| it["id"].as_str()).filter(|it| *it != id);
    let mut awaited = BTreeSet::from_iter(true_ids);
    let mut fill = frozen.events("--fill");
    while !awaited.is_empty() {
        let event = fill.next().unwrap();
        assert!(event["slot"] != *slot || event["bytes"].is_null(), "{event}");
        awaited.retain(|it| event["event"] != "block" || event["id"] != **it);
    }
}

#[test]
fn the_catalog_finds_the_records_of_releases_that_stored_none() {
    for name in ["0.5.0.tar.xz", "0.6.0.tar.xz", "0.6.0-crowded.tar.xz"] {
        let folder = unpack(name);
        let disk = RealDisk::open_read_only(folder.path().join("data/log")).unwrap();
        let reader = LogReader::open(Arc::new(disk)).unwrap();
        let catalog = Catalog::read(&reader).unwrap();
        let entries = reader.segments().flat_map(|segment| reader.entries_of(segment).unwrap());
        let records = Vec::from_iter(entries.map(|it| (decode_record(&it).unwrap(), it.position)));
        for key in [Key::Slot, Key::Closing, Key::Parent, Key::FarParent, Key::Conflict] {
            let (slots, logged): (BTreeSet<_>, Vec<_>) =
                records.iter().filter_map(|(record, at)| Some((key.of(record)?, *at))).unzip();
            let mut search = catalog.search(&reader, key, &slots.into_iter().collect(), Order::Log);
            let segments = std::iter::from_fn(|| search.next_segment().unwrap());
            let found =
                Vec::from_iter(segments.flat_map(|it| it.records.unwrap()).map(|it| it.position));
            let missed = logged.iter().find(|at| found.binary_search(at).is_err());
            assert_eq!(records.iter().find(|it| Some(&it.1) == missed), None, "{name}, {key:?}");
        }
    }
}
