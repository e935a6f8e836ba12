//! What consumers and the host's plumbing can do to `keelway run`: none of it stops blocks.

mod support;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use bytes::Bytes;
use keelway_client::proto::keelway_client::KeelwayClient;
use keelway_client::proto::{StatusRequest, SubmitFragmentsRequest, SubscribeRequest};
use keelway_client::{Client, Events, Kind, Start};
use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Schedule, Shape};
use keelway_peers::{Peer, PeerList};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use support::member::{self, own_address, until};
use support::{Running, leader};
use tempfile::TempDir;

const TIP: u64 = 100;
const PATIENCE: Duration = Duration::from_secs(60);

fn folder() -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let schedule = Schedule::from_leaders((0..200).map(|slot| (slot, leader().public())));
    schedule.write_file(folder.path().join("schedule.json")).unwrap();
    folder
}

/// A node whose folder, port and metrics port go by its number, after a line of shell.
fn command(folder: &Path, number: u8, prelude: &str, flags: &str) -> Command {
    let address = own_address(number);
    let script = format!(
        "{prelude} exec \"$0\" run --listen {address} --metrics {}:16901 --schedule schedule.json \
         --chain-version 7 --tip host --genesis-unix-ms 0 --data-dir {number} --log-limit 16MiB {flags}",
        address.ip()
    );
    let mut command = Command::new("sh");
    command.current_dir(folder).args(["-c", &script, env!("CARGO_BIN_EXE_keelway")]);
    command.stderr(Stdio::null());
    command
}

async fn start(mut command: Command, folder: &Path, number: u8) -> (Running, Client) {
    let node = Running(command.spawn().unwrap());
    let client = Client::for_data_dir(folder.join(number.to_string()));
    until(async || client.set_tip(Some(TIP)).await.is_ok()).await;
    (node, client)
}

fn block(slot: u64, bytes: usize) -> Vec<Bytes> {
    let plan = BlockPlan { chain_version: 7, slot, parent_offset: 1, parent_id: [0; 32] };
    let (leader, bytes) = (leader(), vec![slot as u8; bytes]);
    let sets = BlockEncoder::new(plan).finish(&leader, Shape { k: 32, m: 32 }, &bytes);
    sets.flat_map(|set| set.fragments).map(Into::into).collect()
}

async fn next_block(events: &mut Events) -> keelway_client::proto::Block {
    loop {
        let event = tokio::time::timeout(PATIENCE, events.next()).await.unwrap().unwrap();
        if let Some(Kind::Block(block)) = event.kind {
            return block;
        }
    }
}

fn page(number: u8, path: &str) -> String {
    let mut link = TcpStream::connect((own_address(number).ip(), 16901)).unwrap();
    link.set_read_timeout(Some(Duration::from_secs(4))).unwrap();
    write!(link, "GET {path} HTTP/1.1\r\n\r\n").unwrap();
    let mut page = String::new();
    link.read_to_string(&mut page).unwrap();
    page
}

#[tokio::test]
async fn leaked_connections_stop_no_block_health_check_or_other_program() {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let folder = folder();
    let folder = folder.path();
    let (_node, client) = start(command(folder, 1, "ulimit -n 400;", ""), folder, 1).await;
    let mut events = client.subscribe(Start::Oldest);
    events.next_batch().await.unwrap();
    let api = |_| UnixStream::connect(folder.join("1/api.sock")).unwrap();
    let metrics = |_| TcpStream::connect((own_address(1).ip(), 16901)).unwrap();
    let _leaked: (Vec<_>, Vec<_>) = ((0..600).map(api).collect(), (0..300).map(metrics).collect());

    // Each takes the log through a segment.
    let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
    for slot in TIP..TIP + 4 {
        for burst in block(slot, 1 << 20).chunks(64) {
            burst.iter().for_each(|packet| _ = sender.send_to(packet, own_address(1)).unwrap());
            assert!(page(1, "/health").contains("200 OK"));
            tokio::time::timeout(PATIENCE, events.next_batch()).await.unwrap().unwrap();
        }
    }
    let status = support::keelway(folder, ["status", "--json", "--data-dir", "1"]).output();
    let status: serde_json::Value = serde_json::from_slice(&status.unwrap().stdout).unwrap();
    assert_eq!(status["blocks"], 4, "{status}");
}

#[tokio::test]
async fn clients_that_hold_all_they_may_stay_within_the_apis_share_of_memory() {
    let folder = folder();
    let node = member::Node::start(folder.path(), "data", own_address(6), TIP, "").await;
    for slot in TIP..TIP + 4 {
        node.client.submit_fragments(&block(slot, 4 << 20)).await.unwrap();
    }
    let before = node.peak_bytes();
    let (mut stubs, mut streams) = (Vec::new(), Vec::new());
    let connect = async || KeelwayClient::new(node.client.channel().await.unwrap());
    while let Ok(stream) = connect().await.subscribe(SubscribeRequest::default()).await {
        streams.push(stream);
    }
    while let mut stub = connect().await
        && stub.status(StatusRequest {}).await.is_ok()
    {
        stubs.push(stub);
    }
    let request = SubmitFragmentsRequest { fragments: block(TIP + 4, 1 << 20) };
    let mut calls = tokio::task::JoinSet::new();
    for mut stub in stubs.clone() {
        let request = request.clone();
        calls.spawn(async move { stub.submit_fragments(request).await.is_ok() });
    }
    assert!(calls.join_all().await.contains(&true) && streams.len() == 32);
    let grown = node.peak_bytes() - before;
    assert!(grown < 40 << 20, "{grown}");
}

#[test]
fn too_low_a_limit_on_files_or_memory_refuses_the_start() {
    let folder = folder();
    for (prelude, cause) in [("ulimit -n 200;", "ulimit -n"), ("ulimit -d 100000;", "ulimit -d")] {
        let output =
            command(folder.path(), 2, prelude, "").stderr(Stdio::piped()).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains(cause), "{output:?}");
    }
}

#[tokio::test]
async fn an_unread_standard_error_costs_only_lines_and_they_are_counted() {
    let folder = folder();
    let mut command = command(folder.path(), 3, "", "");
    command.stderr(Stdio::piped());
    let (mut node, client) = start(command, folder.path(), 3).await;
    // Each reload writes a line.
    let fill_the_pipe = async || {
        let lost = async || client.status().await.unwrap().lost_log_lines;
        let before = lost().await;
        while lost().await == before {
            tokio::time::timeout(PATIENCE, client.reload()).await.unwrap().unwrap();
        }
    };
    fill_the_pipe().await;
    client.submit_fragments(&block(TIP, 100)).await.unwrap();
    assert_eq!(next_block(&mut client.subscribe(Start::Oldest)).await.slot, TIP);
    assert!(!page(3, "/metrics").contains("keelway_lost_log_lines_total 0"));

    let mut lines = BufReader::new(node.0.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("lines were lost")));
    fill_the_pipe().await;
    node.signal(Signal::TERM);
    assert_eq!(node.0.wait().unwrap().code(), Some(0));
}

fn threads(node: &Running) -> Vec<String> {
    let tasks = std::fs::read_dir(format!("/proc/{}/task", node.0.id())).unwrap();
    tasks.map(|task| task.unwrap().file_name().into_string().unwrap()).collect()
}

/// The kernel counts threads that have ended into their process's faults, and into no thread's.
fn faults_of_ended_threads(node: &Running) -> u64 {
    let faults = |path: String| {
        let stat = std::fs::read_to_string(format!("/proc/{}/{path}stat", node.0.id())).unwrap();
        stat.rsplit_once(") ").unwrap().1.split(' ').nth(7).unwrap().parse::<u64>().unwrap()
    };
    let all = faults(String::new());
    all.saturating_sub(threads(node).iter().map(|task| faults(format!("task/{task}/"))).sum())
}

#[tokio::test]
async fn a_small_member_takes_six_threads_at_its_start_and_no_other_later() {
    let folder = folder();
    let folder = folder.path();
    let members = [4, 5].map(|number| {
        let key = Keypair::from_seed([number; 32]);
        key.write_new(folder.join(format!("{number}.json"))).unwrap();
        Peer::new(key.public(), own_address(number), 1)
    });
    PeerList::new(members.into()).unwrap().write_file(&folder.join("peers.txt")).unwrap();
    let member = async |number| {
        let flags = format!("--owners 1 --peers peers.txt --identity {number}.json");
        let (node, client) = start(command(folder, number, "", &flags), folder, number).await;
        (threads(&node), node, client)
    };
    let (early, late) = (member(4).await, member(5).await);
    let mut events = early.2.subscribe(Start::Oldest);
    events.next_batch().await.unwrap();
    drop(late);

    // Segments fill, a peer catches up, and consumers read the disk.
    for slot in TIP..TIP + 4 {
        early.2.submit_fragments(&block(slot, 1 << 20)).await.unwrap();
    }
    let late = member(5).await;
    for (at_the_start, node, client) in [&late, &early] {
        let mut events = client.subscribe(Start::Oldest);
        for _ in 0..4 {
            let block = next_block(&mut events).await;
            client.fetch_block(block.slot, block.id[..].try_into().unwrap()).await.unwrap();
        }
        client.reload().await.unwrap();
        assert_eq!((&threads(node), faults_of_ended_threads(node)), (at_the_start, 0));
        assert!(at_the_start.len() <= 6, "{at_the_start:?}");
    }
}
