//! `replay`, `proof verify` and `bench core`, run as a user runs them.

mod support;

use std::fs;
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Command, Output};
use std::time::Duration;

use keelway_capture::Writer;
use keelway_fragment::{BlockEncoder, BlockPlan, Schedule, Shape};
use serde_json::Value;
use sha2::{Digest, Sha256};
use support::{keelway, leader};

const CHAIN: [&str; 4] = ["--schedule", "schedule.json", "--chain-version", "7"];
const REPLAY: [&str; 7] = ["replay", "in.pcap", "--data-dir", "data", "--out", "out", "--json"];
const FRAGMENTS_PER_SET: usize = 8;

struct Folder(tempfile::TempDir);

fn payload(seed: u8, bytes: usize) -> Vec<u8> {
    (0..bytes).map(|at| (at % 251) as u8 ^ seed).collect()
}

/// In sets of 4:4, about 4 KB each.
fn fragments(slot: u64, payload: &[u8]) -> Vec<Vec<u8>> {
    let plan = BlockPlan { chain_version: 7, slot, parent_offset: 500, parent_id: [0; 32] };
    let leader = leader();
    let sets = BlockEncoder::new(plan).finish(&leader, Shape { k: 4, m: 4 }, payload);
    sets.flat_map(|set| set.fragments).collect()
}

impl Folder {
    fn new() -> Self {
        let folder = Self(tempfile::tempdir().unwrap());
        let schedule = Schedule::from_leaders((1000..1400).map(|slot| (slot, leader().public())));
        schedule.write_file(folder.path("schedule.json")).unwrap();
        folder
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn capture(&self, packets: &[Vec<u8>]) {
        let mut writer = Writer::create(self.path("in.pcap")).unwrap();
        for (packet, micros) in packets.iter().zip(0..) {
            let source = "192.0.2.1:1".parse().unwrap();
            writer.write(Duration::from_micros(micros), source, packet).unwrap();
        }
        writer.finish().unwrap();
    }

    fn command(&self, words: &[&str]) -> Command {
        let mut command = keelway(self.0.path(), words);
        command.args(CHAIN);
        command
    }

    fn run(&self, words: &[&str]) -> Output {
        self.command(words).output().unwrap()
    }

    fn lines(&self, words: &[&str]) -> Vec<Value> {
        let output = self.run(words);
        assert!(output.status.success(), "{output:?}");
        serde_json::Deserializer::from_slice(&output.stdout)
            .into_iter()
            .map(Result::unwrap)
            .collect()
    }

    fn out(&self) -> Vec<String> {
        let entries = fs::read_dir(self.path("out")).unwrap();
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
    }

    #[track_caller]
    fn assert_refused(&self, words: &[&str], wanted: &[&str]) {
        let output = self.run(words);
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(2), "{message}");
        assert!(wanted.iter().all(|part| message.contains(part)), "{message}");
    }
}

fn kinds(lines: &[Value]) -> Vec<&str> {
    lines.iter().map(|line| line["event"].as_str().unwrap()).collect()
}

#[test]
fn a_block_split_over_two_runs_is_printed_once_and_written_whole() {
    let (folder, block) = (Folder::new(), payload(1, 10_000));
    let packets = fragments(1000, &block);
    folder.capture(&packets[..FRAGMENTS_PER_SET + 1]);
    assert_eq!(kinds(&folder.lines(&REPLAY)), ["range", "drop", "summary"]);
    assert!(folder.out().is_empty());

    folder.capture(&packets);
    let lines = folder.lines(&REPLAY);
    assert_eq!(kinds(&lines), ["range", "range", "block", "summary"]);
    assert_eq!((&lines[0]["seq"], &lines[3]["blocks"]), (&3.into(), &1.into()));
    assert_eq!(lines[2]["sha256"], hex::encode(Sha256::digest(&block)));
    assert_eq!(folder.out(), ["1000.block"]);
    assert_eq!(fs::read(folder.path("out/1000.block")).unwrap(), block);
}

#[test]
fn a_logged_block_that_could_not_be_written_is_written_by_the_next_run() {
    let (folder, block) = (Folder::new(), payload(1, 10_000));
    folder.capture(&fragments(1000, &block));
    fs::create_dir_all(folder.path("out/1000.block")).unwrap();
    folder.assert_refused(&REPLAY, &["out/1000.block", "directory"]);

    fs::remove_dir(folder.path("out/1000.block")).unwrap();
    assert_eq!(kinds(&folder.lines(&REPLAY)), ["restart", "summary"]);
    assert_eq!(fs::read(folder.path("out/1000.block")).unwrap(), block);
}

#[test]
fn a_log_smaller_than_the_capture_loses_no_block() {
    let folder = Folder::new();
    let blocks: Vec<_> = (0..40).map(|seed| payload(seed, 100_000)).collect();
    let packets = (1000..).zip(&blocks).flat_map(|(slot, block)| fragments(slot, block));
    folder.capture(&packets.collect::<Vec<_>>());
    folder.lines(&[&REPLAY[..], &["--log-limit", "2MiB"]].concat());
    for (slot, block) in (1000..).zip(&blocks) {
        assert!(fs::read(folder.path(&format!("out/{slot}.block"))).unwrap() == *block);
    }
}

#[test]
fn a_cut_off_capture_gives_its_blocks_and_says_so() {
    let folder = Folder::new();
    folder.capture(&fragments(1000, b"block"));
    let whole = fs::read(folder.path("in.pcap")).unwrap();
    fs::write(folder.path("in.pcap"), &whole[..whole.len() - 9]).unwrap();
    let output = folder.run(&REPLAY);
    assert!(output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("in.pcap: cut off after frame 7"));
    assert_eq!(fs::read(folder.path("out/1000.block")).unwrap(), b"block");
}

#[test]
fn bad_inputs_are_named_and_leave_no_log() {
    let folder = Folder::new();
    folder.assert_refused(&REPLAY, &["in.pcap", "No such file"]);
    fs::write(folder.path("in.pcap"), "some text").unwrap();
    folder.assert_refused(&REPLAY, &["in.pcap", "not a pcap"]);
    folder.capture(&[]);
    let schedule = fs::read(folder.path("schedule.json")).unwrap();
    fs::write(folder.path("schedule.json"), &schedule[..40]).unwrap();
    folder.assert_refused(&REPLAY, &["schedule.json"]);
    assert!(!folder.path("data").exists());

    fs::write(folder.path("schedule.json"), schedule).unwrap();
    fs::write(folder.path("data"), "").unwrap();
    folder.assert_refused(&REPLAY, &["data", "Not a directory"]);
}

#[test]
fn a_closed_pipe_ends_the_run_quietly() {
    let folder = Folder::new();
    folder.capture(&fragments(1000, b"block"));
    for words in [&REPLAY[..], &["bench", "core", "in.pcap"]] {
        // A real pipe stays open while another test's child holds a copy between fork and exec.
        let (closed, _) = UnixStream::pair().unwrap();
        closed.shutdown(Shutdown::Write).unwrap();
        let output = folder.command(words).stdout(OwnedFd::from(closed)).output().unwrap();
        assert_eq!((output.status.code(), &output.stderr[..]), (Some(141), &[][..]));
    }
}

#[test]
fn a_printed_proof_convinces_only_of_what_it_shows() {
    let folder = Folder::new();
    folder.capture(&[fragments(1000, b"one").remove(0), fragments(1000, b"two").remove(0)]);
    let line = folder.lines(&REPLAY).remove(0).to_string();
    let verify = ["proof", "verify", "proof.json"];
    let code = |text: &str| {
        fs::write(folder.path("proof.json"), text).unwrap();
        folder.run(&verify).status.code().unwrap()
    };
    assert_eq!(code(&line), 0);
    assert_eq!(code(&format!("\u{feff}{line}\r\n")), 0);
    assert_eq!(code(&line.replace("equivocation", "chain")), 1);
    assert_eq!(code(&line.replace(r#""slot":1000"#, r#""slot":1001"#)), 1);
    assert_eq!(code(&line.replace("equivocation", "lying")), 2);
    assert_eq!(code(&format!("{line}\n{line}")), 2);
    folder.assert_refused(&verify, &["proof.json", "exactly one"]);
}

#[test]
fn bench_does_the_same_work_as_replay_in_every_run() {
    let folder = Folder::new();
    folder.capture(&[fragments(1000, &payload(1, 10_000)), vec![b"noise".into()]].concat());
    let summary = folder.lines(&REPLAY).pop().unwrap();
    let mut runs = folder.lines(&["bench", "core", "in.pcap", "--runs", "2", "--json"]);
    runs.extend(folder.lines(&["bench", "core", "in.pcap", "--batch", "1", "--json"]));
    assert_eq!(runs.len(), 3);
    // Packet by packet, a set is recovered from its data before its first parity comes.
    let singly = serde_json::json!({ "accepted": 14, "duplicate": 10, "malformed": 1 });
    for (run, outcomes) in runs.iter().zip([&summary["outcomes"], &summary["outcomes"], &singly]) {
        assert_eq!((&run["packets"], &run["sets"]), (&25.into(), &3.into()));
        assert_eq!(run["outcomes"], *outcomes);
        assert!(run["ns_per_packet"].as_f64().unwrap() > 0.0);
    }
}

#[test]
fn a_later_run_gives_the_blocks_of_holes_however_many_there_are() {
    let folder = Folder::new();
    let block = |slot: u64| fragments(slot, &slot.to_le_bytes());
    for step in [2, 1] {
        folder.capture(&(1000..1400).step_by(step).flat_map(block).collect::<Vec<_>>());
        let lines = folder.lines(&REPLAY);
        assert_eq!(kinds(&lines).iter().filter(|kind| **kind == "block").count(), 200);
    }
    for slot in 1000..1400_u64 {
        let file = fs::read(folder.path(&format!("out/{slot}.block"))).unwrap();
        assert_eq!(file, slot.to_le_bytes());
    }
}

#[test]
fn a_set_that_is_released_by_the_commit_that_trims_it_is_still_written() {
    let folder = Folder::new();
    let mut early = Vec::from_iter((1000..1100).map(|slot| fragments(slot, &payload(1, 4_500))));
    let mut packets = Vec::new();
    early.iter_mut().for_each(|block| packets.extend(block.split_off(FRAGMENTS_PER_SET)));
    // The early blocks get their first sets one by one, while the log fills and wraps.
    let block = payload(2, 40_000);
    for (slot, first_set) in (1100..).zip(early) {
        packets.extend(fragments(slot, &block).into_iter().chain(first_set));
    }
    folder.capture(&packets);
    folder.lines(&[&REPLAY[..], &["--log-limit", "4MiB"]].concat());
    for slot in 1100..1200 {
        assert!(fs::read(folder.path(&format!("out/{slot}.block"))).unwrap() == block);
    }
}

#[test]
fn the_events_of_a_runs_own_start_are_printed() {
    let folder = Folder::new();
    let begun = |slot| fragments(slot, &payload(1, 100_000)).split_off(FRAGMENTS_PER_SET);
    folder.capture(&(1000..1030).flat_map(begun).collect::<Vec<_>>());
    let mut lines = folder.lines(&[&REPLAY[..], &["--log-limit", "16MiB"]].concat());
    folder.capture(&fragments(1030, b"block"));
    lines.extend(folder.lines(&[&REPLAY[..], &["--log-limit", "1MiB"]].concat()));
    let seqs: Vec<_> = lines.iter().filter_map(|line| line["seq"].as_u64()).collect();
    assert!(kinds(&lines).contains(&"abandoned"));
    assert_eq!(seqs, Vec::from_iter(1..=seqs.len() as u64));
}

#[test]
fn a_log_over_the_default_limit_is_refused_and_not_cut_down() {
    let folder = Folder::new();
    let blocks = (1000..1030).flat_map(|slot| fragments(slot, &payload(1, 100_000)));
    folder.capture(&blocks.collect::<Vec<_>>());
    folder.lines(&[&REPLAY[..], &["--log-limit", "16MiB"]].concat());
    let files = fs::read_dir(folder.path("data/log")).unwrap().map(|it| it.unwrap().path());
    let oldest = files.min().unwrap();
    // A hole takes no disk.
    fs::File::options().write(true).open(&oldest).unwrap().set_len(17 << 30).unwrap();

    let output = folder.run(&REPLAY);
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("give --log-limit"), "{output:?}");
    assert!(oldest.exists());
}

#[test]
fn a_wrong_length_near_the_end_is_damage_and_no_cut() {
    let folder = Folder::new();
    folder.capture(&fragments(1000, b"block"));
    let mut capture = fs::read(folder.path("in.pcap")).unwrap();
    // The first record's captured length grows by 64 KiB.
    let byte = if capture[0] == 0xa1 { 9 } else { 10 };
    capture[24 + byte] ^= 1;
    fs::write(folder.path("in.pcap"), capture).unwrap();
    folder.assert_refused(&REPLAY, &["in.pcap", "damaged"]);
}

impl Folder {
    /// Leaves a log as a node does that dies after one commit of these packets, and returns where their sets are.
    fn log_as_node(&self, schedule: Schedule, packets: &[Vec<u8>]) -> Vec<u32> {
        use keelway_intake::{Load, Origin, Packet};
        use keelway_ledger::{Ledger, LedgerSettings, Pipeline, PipelineSettings};
        use keelway_types::{MemoryLimits, Now, Record, Window};
        let (memory, window, now) = (MemoryLimits::default(), Window::EVERYTHING, Now::default());
        let settings =
            LedgerSettings { log: keelway_log::Options::new(7, 1 << 30), memory, mark: 1 };
        let disk = keelway_log::RealDisk::open(self.path("data/log")).unwrap();
        let ledger = Ledger::start_at(std::sync::Arc::new(disk), settings, window, &schedule, now);
        let (schedule, verifier) = (schedule.into(), keelway_fragment::Verifier::new(1 << 20));
        let settings =
            PipelineSettings { chain_version: 7, schedule, window, memory, verifier, relay: None };
        let mut pipeline = Pipeline::new(settings, ledger.unwrap());
        let packets = packets.iter().map(|bytes| Packet {
            bytes,
            origin: Origin::Host,
            received_unix: now.unix,
        });
        pipeline.ingest(&Vec::from_iter(packets), now, Load::Normal);
        let logged = pipeline.books.commit(now).unwrap().into_iter();
        logged
            .filter(|it| matches!(it.record, Record::Set(_)))
            .map(|it| it.position.offset())
            .collect()
    }
}

#[test]
fn another_keys_block_in_the_log_gets_no_file_and_does_not_accuse_the_leader() {
    let (folder, block) = (Folder::new(), payload(1, 10_000));
    let stranger = keelway_fragment::Keypair::from_seed([99; 32]);
    let plan = BlockPlan { chain_version: 7, slot: 1000, parent_offset: 500, parent_id: [0; 32] };
    let other = payload(2, 10_000);
    let sets = BlockEncoder::new(plan).finish(&stranger, Shape { k: 4, m: 4 }, &other);
    let wrong = Vec::from_iter(sets.flat_map(|set| set.fragments));
    folder.log_as_node(Schedule::from_leaders([(1000, stranger.public())]), &wrong);
    folder.capture(&[]);
    assert_eq!(kinds(&folder.lines(&REPLAY)), ["restart", "summary"]);
    assert!(folder.out().is_empty());

    folder.capture(&fragments(1000, &block));
    assert_eq!(kinds(&folder.lines(&REPLAY)), ["late", "summary"]);
    assert_eq!(fs::read(folder.path("out/1000.block")).unwrap(), block);
}

#[test]
fn a_block_with_a_torn_set_is_lost_until_a_replay_brings_that_set() {
    use std::os::unix::fs::FileExt;
    let (folder, block) = (Folder::new(), payload(1, 10_000));
    let (packets, schedule) = (fragments(1000, &block), [(1000, leader().public())]);
    let sets = folder.log_as_node(Schedule::from_leaders(schedule), &packets);
    let file = fs::File::options().write(true).open(folder.path("data/log/0000000000.segment"));
    file.unwrap().write_all_at(&[0xa5; 16], u64::from(sets[1]) + 500).unwrap();
    let fate = || {
        let words = ["slot", "1000", "--data-dir", "data", "--json"];
        let line = keelway(folder.0.path(), words).output().unwrap().stdout;
        let line: Value = serde_json::from_slice(&line).unwrap();
        serde_json::json!([line["verdict"], line["reason"], line["torn"]]).to_string()
    };
    assert_eq!(fate(), r#"["abandoned","lost",[{"end":8,"start":4}]]"#);
    folder.capture(&[]);
    assert_eq!(kinds(&folder.lines(&REPLAY)), ["restart", "summary"]);
    assert!(folder.out().is_empty());

    folder.capture(&packets);
    folder.lines(&REPLAY);
    assert_eq!(fs::read(folder.path("out/1000.block")).unwrap(), block);
    assert_eq!(fate(), r#"["block",null,[]]"#);
}

/// Bug 3115.
#[test]
fn a_replay_that_goes_on_from_a_torn_set_prints_what_it_logs_or_that_the_slot_is_lost() {
    use std::os::unix::fs::FileExt;
    let block = payload(1, 20_000);
    let (packets, schedule) = (fragments(1000, &block), [(1000, leader().public())]);
    let index = |it: &Vec<u8>| keelway_fragment::Fragment::parse(it, 7).unwrap().key().index;
    let (early, rest): (Vec<_>, Vec<_>) = packets.iter().cloned().partition(|it| index(it) < 12);
    let replay = |is_torn, packets: &[Vec<u8>]| {
        let folder = Folder::new();
        let sets = folder.log_as_node(Schedule::from_leaders(schedule), &early);
        let file = fs::File::options().write(true).open(folder.path("data/log/0000000000.segment"));
        if is_torn {
            file.unwrap().write_all_at(&[0xa5; 16], u64::from(sets[1]) + 500).unwrap();
        }
        folder.capture(packets);
        let lines = folder.lines(&REPLAY);
        let told = |it: &Value| ["event", "seq", "sha256", "reason"].map(|name| it[name].clone());
        (Vec::from_iter(lines.iter().map(told)), fs::read(folder.path("out/1000.block")).ok())
    };
    assert_eq!(replay(true, &packets), (replay(false, &packets).0, Some(block)));
    let (told, file) = replay(true, &rest);
    assert!(told.len() == 3 && told[1][3] == "lost" && file.is_none(), "{told:?}");
}
