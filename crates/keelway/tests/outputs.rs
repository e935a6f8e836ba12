//! What commands do when their node, their output or their disk lets them down.

mod support;

use std::fs;
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};

use keelway_client::Client;
use keelway_fragment::{BlockEncoder, BlockPlan, Shape};
use rustix::process::Signal;
use support::set_up::{CONFIG, run, set_up, start, statuses_when_ready};
use support::{Running, keelway, leader};
use tempfile::TempDir;

/// A node, and the words that fetch its one block, of 100 kB.
fn node_with_block(folder: &TempDir) -> (Running, Vec<String>) {
    let node = start(folder, &[]);
    let slot = statuses_when_ready(folder).next().unwrap()["window"]["tip"].as_u64().unwrap();
    let plan = BlockPlan { chain_version: 0, slot, parent_offset: 1, parent_id: [0; 32] };
    let sets: Vec<_> =
        BlockEncoder::new(plan).finish(&leader(), Shape::STANDARD, &[7; 100_000]).collect();
    let fragments: Vec<_> =
        sets.iter().flat_map(|set| set.fragments.clone()).map(Into::into).collect();
    let client = Client::for_data_dir(folder.path().join("my node/data"));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(client.submit_fragments(&fragments)).unwrap();
    statuses_when_ready(folder).find(|status| status["blocks"] == 1).unwrap();
    let id = hex::encode(sets.last().unwrap().root);
    (node, ["fetch", &slot.to_string(), &id, CONFIG[0], CONFIG[1]].map(Into::into).into())
}

/// The command, allowed files of up to 32 KiB.
fn with_small_files(folder: &TempDir, words: &[String]) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"ulimit -f 64; exec "$0" "$@""#, env!("CARGO_BIN_EXE_keelway")]);
    shell.args(words).current_dir(folder.path()).stderr(Stdio::null());
    shell
}

#[test]
fn a_closed_output_aborts_no_command() {
    let folder = set_up(50_000);
    let (_node, fetch) = node_with_block(&folder);
    // A real pipe stays open while another test's child holds a copy between fork and exec.
    let closed = || {
        let (socket, _) = UnixStream::pair().unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        OwnedFd::from(socket)
    };
    let with_config =
        |words: &[&str]| words.iter().chain(&CONFIG).map(|it| it.to_string()).collect();
    let refused = with_config(&["set-identity", "my node/identity.json"]);
    for (words, code) in [(fetch, 141), (with_config(&["reload"]), 141), (refused, 1)] {
        let status = keelway(folder.path(), &words).stdout(closed()).stderr(closed()).status();
        assert_eq!(status.unwrap().code(), Some(code), "{words:?}");
    }
}

#[test]
fn a_block_file_is_written_whole_or_not_at_all() {
    let folder = set_up(50_000);
    let (_node, mut fetch) = node_with_block(&folder);
    fetch.push("--out=block".into());
    fs::write(folder.path().join("block"), "an earlier copy").unwrap();
    let code = with_small_files(&folder, &fetch).status().unwrap().code();
    assert!(fs::read(folder.path().join("block")).unwrap() == b"an earlier copy");
    assert_eq!(code, Some(2));
    assert!(keelway(folder.path(), &fetch).output().unwrap().status.success());
    assert!(fs::read(folder.path().join("block")).unwrap() == [7; 100_000]);
    assert_eq!(folder.path().read_dir().unwrap().count(), 2);
}

#[test]
fn a_node_that_may_write_only_small_files_does_not_start() {
    let (folder, words) = (set_up(50_000), ["run", CONFIG[0], CONFIG[1]].map(Into::into));
    assert_eq!(Running(with_small_files(&folder, &words).spawn().unwrap()).exit_code(), Some(2));
}

#[test]
fn a_node_that_is_away_is_no_bad_usage() {
    let (folder, id) = (set_up(50_000), "0".repeat(64));
    for words in [&["history", "1", "2"][..], &["fetch", "1", &id]] {
        assert_eq!(run(folder.path(), &[words, &CONFIG[..]].concat()).status.code(), Some(1));
    }
}

#[test]
fn a_start_that_hangs_on_a_file_can_be_stopped() {
    let folder = set_up(50_000);
    let pipe = folder.path().join("my node/schedules/pipe.json");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, 0o600.into()).unwrap();
    let mut node = start(&folder, &[]);
    // This returns once the node has opened the pipe, which then gives it nothing.
    let _silent = fs::File::options().write(true).open(&pipe).unwrap();
    node.signal(Signal::TERM);
    assert_eq!(node.exit_code(), Some(1));
}
