//! `api-listen` and `entries-listen` on node processes.

mod support;

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};

use bytes::Bytes;
use keelway_client::proto::shredstream::SubscribeEntriesRequest;
use keelway_client::proto::shredstream::shredstream_proxy_client::ShredstreamProxyClient;
use keelway_client::{Client, Error, Token};
use keelway_fragment::{BlockEncoder, BlockPlan, END_OF_BATCH, EncodedSet, Schedule, Shape};
use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair, date_time_ymd};
use rustix::process::Signal;
use serde_json::Value;
use support::member::{Node, own_address};
use support::{Running, keelway, leader};
use tempfile::TempDir;

const SHAPE: Shape = Shape { k: 32, m: 1 };
const TLS: &str = "--api-cert-file node.pem --api-key-file node.key";
const TOKENS: &str = "--api-read-token-file read --api-host-token-file host";
const SECRET: &str = "5ec4e75ec4e75ec4e7";

/// Self-signed and marked as an authority, as `openssl req -x509` makes it, and saved as Windows does.
fn write_certificate(folder: &Path, name: &str, last_year: i32) {
    let names = [1, 2].map(|node| own_address(node).ip().to_string());
    let (mut params, key) = (CertificateParams::new(names).unwrap(), KeyPair::generate().unwrap());
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.not_after = date_time_ymd(last_year, 1, 1);
    for (end, pem) in
        [("pem", params.self_signed(&key).unwrap().pem()), ("key", key.serialize_pem())]
    {
        let text = format!("\u{feff}{}", pem.replace('\n', "\r\n"));
        fs::write(folder.join(name).with_extension(end), text).unwrap();
    }
}

fn folder() -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let schedule = Schedule::from_leaders((90..110).map(|slot| (slot, leader().public())));
    schedule.write_file(folder.path().join("schedule.json")).unwrap();
    write_certificate(folder.path(), "node", 3000);
    for name in ["read", "host", "wrong"] {
        fs::write(folder.path().join(name), format!("\u{feff}{SECRET}{name}\r\n")).unwrap();
    }
    folder
}

async fn start(folder: &Path, number: u8) -> Node {
    let flags = format!("--api-listen {} {TLS} {TOKENS}", own_address(number));
    Node::start(folder, &number.to_string(), own_address(number), 100, &flags).await
}

fn url(number: u8) -> String {
    format!("https://{}", own_address(number))
}

fn remote(folder: &Path, number: u8, token: &str) -> Client {
    let token = Token::read(folder.join(token)).ok();
    Client::remote(&url(number), token, Some(&folder.join("node.pem"))).unwrap()
}

fn encoder(slot: u64) -> BlockEncoder {
    BlockEncoder::new(BlockPlan { chain_version: 7, slot, parent_offset: 50, parent_id: [0; 32] })
}

fn fragments(sets: impl IntoIterator<Item = EncodedSet>) -> Vec<Bytes> {
    sets.into_iter().flat_map(|set| set.fragments).map(Bytes::from).collect()
}

fn outcome<T>(result: Result<T, Error>) -> &'static str {
    match result {
        Ok(_) => "ok",
        Err(Error::Refused(refusal)) => refusal.name(),
        Err(error) => panic!("{error}"),
    }
}

#[tokio::test]
async fn each_token_allows_only_its_own_calls_and_strangers_shut_nobody_out() {
    let folder = folder();
    let (folder, node) = (folder.path(), start(folder.path(), 1).await);
    let _silent = Vec::from_iter((0..300).map(|_| TcpStream::connect(own_address(1)).unwrap()));
    let block = Vec::from_iter((0..5u32 << 20).map(|at| (at % 251) as u8));
    let sets = Vec::from_iter(encoder(100).finish(&leader(), SHAPE, &block));
    let (id, fragments) = (sets.last().unwrap().root, fragments(sets));
    for (token, reads, hosts, controls) in [
        ("none", "bad_token", ["bad_token"; 4], "bad_token"),
        ("wrong", "bad_token", ["bad_token"; 4], "bad_token"),
        ("read", "ok", ["forbidden"; 4], "forbidden"),
        ("host", "ok", ["ok", "ok", "ok", "invalid"], "forbidden"),
    ] {
        let status = node.client.status().await.unwrap();
        let window = status.window.unwrap();
        assert_eq!((window.tip, window.root, status.recoveries), (100, None, 0), "before {token}");
        let client = remote(folder, 1, token);
        assert_eq!(outcome(client.status().await), reads);
        let outcomes = [
            outcome(client.submit_fragments(&fragments).await),
            outcome(client.set_tip(Some(101)).await),
            outcome(client.set_root(Some(90)).await),
            outcome(client.set_epoch(Default::default()).await),
        ];
        assert_eq!(outcomes, hosts);
        let outcomes =
            [outcome(client.reload().await), outcome(client.force_identity([3; 32]).await)];
        assert_eq!(outcomes, [controls; 2]);
    }
    support::member::until(async || node.client.status().await.unwrap().blocks == 1).await;
    let fetched = remote(folder, 1, "read").fetch_block(100, id).await.unwrap();
    assert!(fetched.pieces.concat() == block);
}

#[tokio::test]
async fn only_the_hosts_token_may_produce_and_a_block_may_outgrow_its_memory() {
    let folder = folder();
    let (folder, _node) = (folder.path(), start(folder.path(), 1).await);
    for (token, expected) in [("none", "bad_token"), ("read", "forbidden"), ("host", "ok")] {
        let key = std::sync::Arc::new(leader());
        let host =
            keelway_client::Leader::new(remote(folder, 1, token), key, folder.join("signed"));
        let produced = host.produce(100, None, vec![7; 20 << 20]).await.map_err(|it| match it {
            keelway_client::ProduceError::Node(error) => error,
            other => panic!("{other}"),
        });
        assert_eq!([outcome(produced), outcome(host.may_lead().await)], [expected; 2]);
    }
}

#[tokio::test]
async fn a_client_refuses_a_certificate_that_is_anothers_or_expired_or_for_another_name() {
    let (folder, other) = (folder(), folder());
    let refusal = async |trusted: &TempDir, number| {
        let error = remote(trusted.path(), number, "read").status().await.unwrap_err();
        assert!(!error.is_temporary());
        error.to_string()
    };
    let _nodes = [start(folder.path(), 1).await, start(folder.path(), 3).await];
    assert!(refusal(&other, 1).await.contains("--ca-file"));
    assert!(refusal(&folder, 3).await.contains("not valid for name"));
    write_certificate(other.path(), "node", 2001);
    let _expired = start(other.path(), 2).await;
    assert!(refusal(&other, 2).await.contains("expired"));
}

#[tokio::test]
async fn a_client_without_tls_is_told_so_and_gets_nothing_even_with_a_token() {
    let folder = folder();
    let (_node, token) = (start(folder.path(), 1).await, Token::read(folder.path().join("host")));
    let client = Client::remote(&format!("http://{}", own_address(1)), token.ok(), None).unwrap();
    let error = client.status().await.unwrap_err();
    assert!(error.to_string().contains("https") && !error.is_temporary(), "{error}");
}

#[test]
fn a_node_does_not_start_exposed_or_with_bad_files_and_never_prints_a_secret() {
    let folder = folder();
    write_certificate(folder.path(), "other", 3000);
    fs::write(folder.path().join("two"), format!("{SECRET}\n{SECRET}\n")).unwrap();
    let (exposed, own) = ("--api-listen 0.0.0.0:0", "--api-listen 127.0.0.1:0");
    for (flags, said) in [
        (exposed.into(), "needs TLS and a token"),
        (format!("{exposed} {TLS}"), "needs TLS and a token"),
        (format!("--api-listen [::]:0 {TOKENS}"), "needs TLS and a token"),
        (format!("{own} --api-cert-file node.pem"), "needs `api-key-file`"),
        (format!("{own} --api-cert-file node.pem --api-key-file other.key"), "is not the key of"),
        (format!("{own} --api-cert-file read --api-key-file node.key"), "no whole certificate"),
        (format!("{own} --api-read-token-file two"), "file two: a token is one word"),
        (format!("{own} --api-read-token-file {SECRET}"), "No such file"),
        (format!("{own} --api-read-token-file read --api-host-token-file read"), "readers' token"),
    ] {
        let words =
            "run --listen 127.0.0.1:0 --chain-version 7 --genesis-unix-ms 0 --data-dir data";
        let mut command = keelway(folder.path(), words.split(' ').chain(flags.split(' ')));
        let mut node = Running(command.stderr(Stdio::piped()).spawn().unwrap());
        assert_eq!(node.exit_code(), Some(2), "{flags}");
        let text = std::io::read_to_string(node.0.stderr.take().unwrap()).unwrap();
        assert!(text.contains(said) && !text.contains(SECRET), "{flags}: {text}");
    }
}

#[tokio::test]
async fn follow_fails_over_between_remote_nodes_and_gives_each_range_once() {
    let folder = folder();
    let folder = folder.path();
    let (first, mut second) = (start(folder, 1).await, start(folder, 2).await);
    let block = vec![1; SHAPE.capacity(false) + 1];
    let fragments = fragments(encoder(100).finish(&leader(), SHAPE, &block));
    first.client.submit_fragments(&fragments[..SHAPE.total()]).await.unwrap();
    second.client.submit_fragments(&fragments).await.unwrap();

    // `timeout` ends the output, and so the test, if the consumer stays with the node that hangs.
    let words = format!(
        "follow --json --api {} --api {} --token-file read --ca-file node.pem",
        url(1),
        url(2)
    );
    let mut command = Command::new("timeout");
    command.current_dir(folder).args(["60", env!("CARGO_BIN_EXE_keelway")]).args(words.split(' '));
    let mut follow = Running(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(follow.0.stdout.take().unwrap()).lines();
    let mut next = || {
        let event: Value = lines.next().unwrap().unwrap().parse().unwrap();
        format!("{} {}", event["event"].as_str().unwrap(), event["start"])
    };
    assert_eq!(next(), "range 0");
    first.process.signal(Signal::STOP);
    assert_eq!([next(), next()], ["range 32", "block null"]);
    second.process.signal(Signal::TERM);
    assert_eq!(second.process.exit_code(), Some(0), "a remote client holds up no stop");
    follow.signal(Signal::TERM);
    follow.0.wait().unwrap();
}

#[tokio::test]
async fn entries_come_as_whole_batches_before_their_block_ends_and_that_port_serves_nothing_else() {
    let (folder, address) = (folder(), own_address(1));
    let flags = format!("--entries-listen {address}");
    let node = Node::start(folder.path(), "data", address, 100, &flags).await;
    let port = Client::remote(&format!("http://{address}"), None, None).unwrap();
    assert_eq!(
        [outcome(port.set_tip(Some(5)).await), outcome(port.status().await)],
        ["forbidden"; 2]
    );
    support::member::until(async || node.client.status().await.unwrap().ready).await;
    let mut client = ShredstreamProxyClient::new(port.channel().await.unwrap());
    let mut entries =
        client.subscribe_entries(SubscribeEntriesRequest {}).await.unwrap().into_inner();

    let mut encoder = encoder(100);
    for bytes in [10, 3 * SHAPE.capacity(false) + 5, 700] {
        let batch = Vec::from_iter((0..bytes).map(|at| (at % 251) as u8));
        let sets = batch.chunks(SHAPE.capacity(false)).map(|part| {
            let flags = if part.len() < SHAPE.capacity(false) { END_OF_BATCH } else { 0 };
            encoder.encode(&leader(), &encoder.plan(SHAPE, flags), part)
        });
        node.client.submit_fragments(&fragments(sets)).await.unwrap();
        let entry = entries.message().await.unwrap().unwrap();
        assert!(entry.slot == 100 && entry.entries == batch);
    }
}
