//! What consumers and the host's plumbing can do to `keelway run`: none of it stops blocks.

mod support;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use bytes::Bytes;
use keelway_client::proto::keelway_client::KeelwayClient;
use keelway_client::proto::{
    FetchBlockRequest, StatusRequest, SubmitFragmentsRequest, SubscribeRequest,
};
use keelway_client::{Client, Events, Kind, Start};
use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Schedule, Shape};
use keelway_node::{Footprint, Settings, settings::Size};
use keelway_peers::{Peer, PeerList};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use support::member::{self, own_address, until};
use support::old_kernel::lacking_socket_option;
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

/// Whether the kernel is Linux 6.9 or later.
fn has_pidfs() -> bool {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    release.split('.').take(2).map(|part| part.parse::<u32>().unwrap()).ge([6, 9])
}

/// The node is denied what tells processes apart: first their ids, as in a container, and then
/// their pidfds too, as on a kernel before 6.9.
#[tokio::test]
async fn a_leak_shuts_out_no_other_program_even_where_the_node_sees_no_process_id() {
    let (pid, pidfd) = (libc::SO_PEERCRED, libc::SO_PEERPIDFD);
    for (number, unknown) in [(7, &[][..]), (8, &[pid]), (9, &[pid, pidfd])] {
        let folder = folder();
        let mut command = command(folder.path(), number, "", "");
        unknown
            .iter()
            .for_each(|&name| lacking_socket_option(&mut command, libc::SOL_SOCKET, name));
        let (_node, client) = start(command, folder.path(), number).await;
        client.submit_fragments(&block(TIP, 2 << 20)).await.unwrap();
        let block = next_block(&mut client.subscribe(Start::Oldest)).await;
        let data_dir = number.to_string();
        let other = |words: &str| {
            let words = words.split(' ').chain(["--json", "--data-dir", &data_dir]);
            let mut command = support::keelway(folder.path(), words);
            if !unknown.contains(&pidfd) && has_pidfs() {
                // The node needs no name to tell it from the program that leaks.
                command.arg0(std::env::current_exe().unwrap());
            }
            let mut program = Running(command.stdout(Stdio::piped()).spawn().unwrap());
            let output = BufReader::new(program.0.stdout.take().unwrap());
            let (first_line, heard) = std::sync::mpsc::channel();
            std::thread::spawn(move || first_line.send(output.lines().next()));
            heard.recv_timeout(PATIENCE).unwrap().unwrap().unwrap()
        };
        let others_are_served = || {
            assert!(other("status").contains(r#""blocks":1"#));
            assert!(other("tail").contains(r#""event":"#));
            assert!(other(&format!("fetch {TIP} {}", hex::encode(&block.id))).contains("bytes"));
        };

        let socket = folder.path().join(&data_dir).join("api.sock");
        let silent: Vec<_> = (0..200).map(|_| UnixStream::connect(&socket).unwrap()).collect();
        others_are_served();
        drop(silent);
        until(async || client.status().await.is_ok()).await;

        let connect = async || KeelwayClient::new(client.channel().await.unwrap());
        let (mut stub, mut subscriptions, mut fetches) = (connect().await, Vec::new(), Vec::new());
        while let Ok(stream) = stub.subscribe(SubscribeRequest::from(Start::Slot(TIP + 1))).await {
            subscriptions.push(stream);
        }
        let request = FetchBlockRequest { slot: TIP, id: block.id.clone() };
        // On one connection, so that they stall once its window is full.
        while let Ok(stream) = stub.fetch_block(request.clone()).await {
            fetches.push(stream);
        }
        others_are_served();
        drop((subscriptions, fetches));

        let mut connections = Vec::new();
        while let mut stub = connect().await
            && stub.status(StatusRequest {}).await.is_ok()
        {
            connections.push(stub);
        }
        others_are_served();
    }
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
    assert_eq!(streams.len(), 32);
    assert!(calls.join_all().await.contains(&true));
    let grown = node.peak_bytes().saturating_sub(before);
    assert!(grown < 40 << 20, "{grown}");
}

#[test]
fn too_low_a_limit_on_files_or_memory_refuses_the_start() {
    let folder = folder();
    for (prelude, cause) in [("ulimit -n 200;", "ulimit -n"), ("ulimit -d 100000;", "ulimit -d")] {
        assert!(refusal_of(command(folder.path(), 2, prelude, "")).contains(cause));
    }
}

#[tokio::test]
async fn a_restart_is_not_called_safe_while_the_settings_pass_a_limit_of_the_process() {
    let folder = folder();
    let folder = folder.path();
    let set = |limit| std::fs::write(folder.join("config"), format!("memory-limit = '{limit}'"));
    set("512MiB").unwrap();
    let command = command(folder, 77, "ulimit -d 4000000;", "--config config");
    let (_node, client) = start(command, folder, 77).await;
    for (limit, is_refused) in [("8GiB", true), ("512MiB", false)] {
        set(limit).unwrap();
        client.reload().await.unwrap();
        let risk = client.status().await.unwrap().restart_risk;
        assert_eq!(risk.contains("ulimit -d"), is_refused, "{risk}");
    }
}

#[tokio::test]
async fn the_need_that_a_refusal_names_is_enough() {
    let folder = folder();
    let folder = folder.path();
    let blocks = [TIP, TIP + 1].map(|slot| block(slot, 8 << 20));
    for (number, flag) in [(10, "-v"), (11, "-d")] {
        let with_mib =
            |mib: u64| command(folder, number, &format!("ulimit {flag} {};", mib << 10), "");
        // A little more than `memory-limit`.
        let refusal = refusal_of(with_mib(520));
        let need = refusal.split_once("needs ").unwrap().1.split_once(',').unwrap().0;
        let need_mib = need.parse::<Size>().unwrap().0 >> 20;
        assert!(refusal_of(with_mib(need_mib - 1)).contains(need));

        let (_node, client) = start(with_mib(need_mib), folder, number).await;
        let mut events = client.subscribe(Start::Oldest);
        for block in &blocks {
            client.submit_fragments(block).await.unwrap();
            next_block(&mut events).await;
        }
    }
}

/// What a start says as it exits with code 2.
fn refusal_of(mut command: Command) -> String {
    let mut node = Running(command.stderr(Stdio::piped()).spawn().unwrap());
    let line = BufReader::new(node.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(line.starts_with("keelway: "), "{line}");
    assert_eq!(node.0.wait().unwrap().code(), Some(2));
    line
}

#[tokio::test]
async fn the_stated_footprint_is_what_a_node_takes() {
    let folder = folder();
    let folder = folder.path();
    leader().write_new(folder.join("key.json")).unwrap();
    let list = PeerList::new(vec![Peer::new(leader().public(), own_address(12), 1)]).unwrap();
    list.write_file(&folder.join("peers.txt")).unwrap();
    for (owners, is_listed) in [(None, false), (None, true), (Some(1), true), (Some(7), true)] {
        let mut flags = owners.map(|count| format!("--owners {count}")).unwrap_or_default();
        flags += if is_listed { " --peers peers.txt --identity key.json" } else { "" };
        let (node, client) = start(command(folder, 12, "", &flags), folder, 12).await;
        let settings =
            Settings { owners, peers: is_listed.then(Default::default), ..Settings::default() };
        let sockets = keelway_testnet::sockets::udp_sockets(node.0.id()).unwrap();
        let sockets = sockets.iter().filter(|&&it| it == own_address(12)).count();
        let taken = Footprint {
            threads: threads(&node).len() - 1,
            socket_buffer_bytes: sockets as u64
                * client.status().await.unwrap().socket_buffer_bytes,
        };
        assert_eq!(Footprint::of(&settings).unwrap(), taken, "{flags}");
    }
}

/// Runs `script` before the node, in namespaces of its own. `None` where those can't be made.
fn in_namespaces(folder: &Path, number: u8, script: &str, flags: &str) -> Option<Command> {
    let unshare = || {
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--net", "--mount"]).current_dir(folder);
        unshare
    };
    if !unshare().args(["ip", "link", "set", "lo", "up"]).status().is_ok_and(|it| it.success()) {
        support::skip("this machine can't make namespaces, or lacks `ip`");
        return None;
    }
    let node = command(folder, number, &format!("ip link set lo up; {script}"), flags);
    let mut command = unshare();
    command.arg(node.get_program()).args(node.get_args()).stderr(Stdio::null());
    Some(command)
}

#[test]
fn a_container_must_leave_room_for_socket_buffers() {
    let folder = folder();
    // The files of both versions of cgroups, with a limit equal to `memory-limit`.
    let script = "mount -t tmpfs none /sys/fs/cgroup; mkdir /sys/fs/cgroup/memory; echo 536870912 | \
                  tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes;";
    let Some(command) = in_namespaces(folder.path(), 13, script, "") else { return };
    let buffers = Footprint::of(&Settings::default()).unwrap().socket_buffer_bytes;
    let need = Size::mib(512 + 64 + buffers.div_ceil(1 << 20));
    let refusal = refusal_of(command);
    assert!(refusal.contains(&format!("needs {need}, and its container")), "{refusal}");
}

#[tokio::test]
async fn an_address_that_comes_late_is_waited_for() {
    let folder = folder();
    let script =
        "ip route del table local 127.0.0.0/8; (sleep 2; ip route add local 127.0.0.0/8 dev lo) &";
    let Some(mut command) = in_namespaces(folder.path(), 14, script, "") else { return };
    command.stderr(Stdio::piped());
    let (mut node, _) = start(command, folder.path(), 14).await;
    let line = BufReader::new(node.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(line.contains("`listen`") && line.contains("waiting"), "{line}");
}

#[test]
fn a_kernel_without_udp_segment_is_refused() {
    let folder = folder();
    let mut command = command(folder.path(), 15, "", "");
    lacking_socket_option(&mut command, libc::SOL_UDP, libc::UDP_SEGMENT);
    assert!(refusal_of(command).contains("Linux 4.18"));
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

const MAKE_TUNNEL: &str = "ip link add feed type veth peer name far; ip address add 10.9.0.1/24 dev feed; \
                           ip link set far up; ip link set feed up; ip route add 239.0.0.0/8 dev feed";

#[tokio::test]
async fn a_groups_route_that_comes_late_is_waited_for() {
    let folder = folder();
    let script = format!("(until [ -e go ]; do sleep 0.1; done; {MAKE_TUNNEL}) &");
    let flags = "--join-group 239.1.1.1:9000";
    let Some(mut command) = in_namespaces(folder.path(), 40, &script, flags) else { return };
    let mut node = Running(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(node.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    let line = lines.find(|it| it.contains("no route"));
    std::fs::write(folder.path().join("go"), "").unwrap();
    assert!(line.as_ref().is_some_and(|it| it.contains("waiting")), "{line:?}");
    let client = Client::for_data_dir(folder.path().join("40"));
    until(async || client.status().await.is_ok()).await;
}

#[tokio::test]
async fn a_group_is_joined_again_though_its_socket_has_no_membership_to_spare() {
    let folder = folder();
    let script = format!(
        "echo 1 >/proc/sys/net/ipv4/igmp_max_memberships; {MAKE_TUNNEL}; \
         (until [ -e go ]; do kill -0 $$ || exit; sleep 0.1; done; ip link del feed; {MAKE_TUNNEL}; touch remade) &"
    );
    let flags = "--join-group 239.1.1.1:9000";
    let Some(command) = in_namespaces(folder.path(), 41, &script, flags) else { return };
    let (node, _) = start(command, folder.path(), 41).await;
    std::fs::write(folder.path().join("go"), "").unwrap();
    until(async || folder.path().join("remade").exists()).await;
    let groups = || std::fs::read_to_string(format!("/proc/{}/net/igmp", node.0.id())).unwrap();
    let group = format!("{:08X}", u32::from_ne_bytes([239, 1, 1, 1]));
    until(async || groups().contains(&group)).await;
}

/// Bug 8011. The IPv6 group's second loss is of a membership that the node has renewed.
#[tokio::test]
async fn groups_are_joined_again_when_their_link_returns_with_its_index() {
    let folder = folder();
    let make = MAKE_TUNNEL.replace("add feed", "add feed index 70")
        + "; ip route add multicast ff3e::/16 dev feed table local";
    let remake = |turn| {
        format!(
            "until [ -e go{turn} ]; do kill -0 $$ || exit; sleep 0.1; done; ip link del feed; {make}; touch remade{turn}"
        )
    };
    let script = format!("{make}; ({}; {}) &", remake(1), remake(2));
    let flags = "--join-group 239.1.1.1:9000 --join-group [ff3e::8011]:9000";
    let Some(command) = in_namespaces(folder.path(), 42, &script, flags) else { return };
    let (node, _) = start(command, folder.path(), 42).await;
    let has = |table, group: &str| {
        let path = format!("/proc/{}/net/{table}", node.0.id());
        std::fs::read_to_string(path).unwrap().contains(group)
    };
    let v4 = format!("{:08X}", u32::from_ne_bytes([239, 1, 1, 1]));
    for turn in [1, 2] {
        std::fs::write(folder.path().join(format!("go{turn}")), "").unwrap();
        until(async || folder.path().join(format!("remade{turn}")).exists()).await;
        until(async || has("igmp", &v4) && has("igmp6", &format!("ff3e{:028x}", 0x8011))).await;
    }
}
