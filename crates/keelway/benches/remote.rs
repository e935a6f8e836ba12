//! Times the API over TLS beside the Unix socket, and what remote clients cost a local one.
//!
//! A node takes 80 MB/s of blocks. Each case prints the time from a range's being recoverable until the
//! timed consumer has it. `TMPDIR` picks the disk.

use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use keelway_client::proto::shredstream::SubscribeEntriesRequest;
use keelway_client::proto::shredstream::shredstream_proxy_client::ShredstreamProxyClient;
use keelway_client::{Client, Kind, Start};
use keelway_fragment::{BlockEncoder, BlockPlan, Shape};
use keelway_node::{Host, Keypair, Node, Schedule, Settings};
use tokio::runtime::Builder;

const SLOTS: u64 = 8;
const BLOCK_BYTES: usize = 32_000_000;
const SET_PERIOD: Duration = Duration::from_micros(385);
const TOKEN: &str = "the-readers-token";
const PORTS: [&str; 2] = ["127.0.83.1:18010", "127.0.83.1:18011"];

/// Who else reads.
#[derive(Clone, Copy, Debug)]
enum Beside {
    Nobody,
    Stalled(usize),
    Reading(usize),
    Entries,
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}

fn start(folder: &Path, leader: &Keypair) -> Node {
    let made = rcgen::generate_simple_self_signed(["127.0.83.1".into()]).unwrap();
    std::fs::write(folder.join("pem"), made.cert.pem() + &made.signing_key.serialize_pem())
        .unwrap();
    std::fs::write(folder.join("token"), TOKEN).unwrap();
    let settings = Settings {
        listen: "127.0.0.1:0".parse().unwrap(),
        data_dir: folder.into(),
        api_listen: PORTS[0].parse().ok(),
        entries_listen: PORTS[1].parse().ok(),
        api_cert_file: Some(folder.join("pem")),
        api_key_file: Some(folder.join("pem")),
        api_read_token_file: Some(folder.join("token")),
        ..Settings::default()
    };
    let schedule = Some(Schedule::from_leaders((1..=SLOTS).map(|slot| (slot, leader.public()))));
    let node = Node::start_with(settings, Host { schedule, ..Host::default() }).unwrap();
    node.set_tip(Some(1));
    while node.readiness().is_err() {
        std::thread::yield_now();
    }
    node
}

/// Each range's delay in microseconds, sorted.
async fn read_all(client: Client) -> Vec<u64> {
    let (mut events, mut delays) = (client.subscribe(Start::Oldest), Vec::new());
    loop {
        match events.next().await.unwrap().kind {
            Some(Kind::Range(range)) => {
                let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
                delays.push(now.saturating_sub(range.ready_unix_us));
            }
            Some(Kind::Block(block)) if block.slot == SLOTS => break,
            _ => {}
        }
    }
    delays.sort_unstable();
    delays
}

async fn accompany(beside: Beside, remote: Client) {
    let mut stalled = Vec::new();
    match beside {
        Beside::Nobody => {}
        Beside::Stalled(count) => {
            stalled.resize_with(count, || remote.subscribe(Start::Oldest));
            for events in &mut stalled {
                events.next_batch().await.unwrap();
            }
        }
        Beside::Reading(count) => {
            (0..count).for_each(|_| _ = tokio::spawn(read_all(remote.clone())))
        }
        Beside::Entries => {
            let port = Client::remote(&format!("http://{}", PORTS[1]), None, None).unwrap();
            let mut client = ShredstreamProxyClient::new(port.channel().await.unwrap());
            let mut entries = client.subscribe_entries(SubscribeEntriesRequest {}).await.unwrap();
            while let Ok(Some(_)) = entries.get_mut().message().await {}
        }
    }
    std::future::pending().await
}

fn main() {
    let (leader, shape, mut sets) = (Keypair::from_seed([1; 32]), Shape::STANDARD, Vec::new());
    let (payload, mut parent_id) = (vec![7; shape.capacity(true)], [0; 32]);
    for slot in 1..=SLOTS {
        let mut encoder =
            BlockEncoder::new(BlockPlan { chain_version: 0, slot, parent_offset: 1, parent_id });
        for left in (0..BLOCK_BYTES / payload.len()).rev() {
            let flags = if left == 0 {
                keelway_fragment::END_OF_BLOCK
            } else {
                keelway_fragment::END_OF_BATCH
            };
            let set = encoder.encode(&leader, &encoder.plan(shape, flags), &payload);
            parent_id = set.root;
            sets.push(Vec::from_iter(set.fragments.into_iter().skip(16).take(32).map(Bytes::from)));
        }
    }
    use Beside::*;
    let local_cases =
        [Nobody, Stalled(20), Reading(1), Reading(8), Entries].map(|it| ("local", it));
    for (timed, beside) in
        [&local_cases[..], &[("tls", Nobody), ("tls", Reading(7))]].concat().repeat(3)
    {
        let folder = tempfile::tempdir().unwrap();
        let node = start(folder.path(), &leader);
        let (url, pem) = (format!("https://{}", PORTS[0]), folder.path().join("pem"));
        let remote = Client::remote(&url, TOKEN.parse().ok(), Some(&pem)).unwrap();
        let client = if timed == "tls" { remote.clone() } else { Client::for_data_dir(&folder) };
        let others = Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap();
        others.spawn(accompany(beside, remote));
        let reading = read_all(client.clone());
        let consumer = std::thread::spawn(|| block_on(reading));
        std::thread::sleep(Duration::from_millis(300));
        let (socket, began) = (std::net::UdpSocket::bind("127.0.0.1:0").unwrap(), Instant::now());
        for (nth, set) in (0..).zip(&sets) {
            std::thread::sleep((SET_PERIOD * nth).saturating_sub(began.elapsed()));
            set.iter().for_each(|it| _ = socket.send_to(it, node.local_addr()).unwrap());
        }
        let delays = consumer.join().unwrap();
        drop(others);
        let [p50, p99] = [50, 99].map(|percent| delays[delays.len() * percent / 100]);
        let began = Instant::now();
        block_on(read_all(client));
        let backlog = SLOTS as u128 * BLOCK_BYTES as u128 / began.elapsed().as_micros();
        println!("{timed} beside {beside:?}: p50 {p50} us, p99 {p99} us; backlog {backlog} MB/s");
    }
}
