//! Times the way from the log to a consumer: `cargo bench -p keelway-api`.
//!
//! A writer logs 32:32 sets to a real folder (under `TMPDIR`), a server thread serves them and a consumer
//! thread reads them from the socket. Latency runs from the end of a commit to the consumer.

#[path = "../../stream/tests/subscription/rig.rs"]
mod rig;

use std::{
    path::Path,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use keelway_api::{Backend, Feed, NodeStatus, Refusal, Server, Start, WaitingBlock, proto};
use keelway_client::{Client, EventBatch, Kind};
use keelway_fragment::WholeSet;
use keelway_ledger::{Checkpoint, Mark};
use keelway_log::{Log, Options, Position, RealDisk};
use keelway_reassembly::{Event, Record};

const SETS_PER_SECOND: u64 = 3250;
const SETS_PER_SLOT: u64 = 1300;
const LIVE_SECONDS: u64 = 3;
const BACKLOG_SETS: u64 = 50 * SETS_PER_SLOT;

struct NoHost;

impl Backend for NoHost {
    fn status(&self) -> NodeStatus {
        NodeStatus::default()
    }
    fn history(&self, _: u64, _: u64) -> Result<keelway_api::WaitingHistory, Refusal> {
        Err(Refusal::Stopping)
    }

    async fn fetch_block(&self, _: u64, _: [u8; 32]) -> Result<WaitingBlock, Refusal> {
        Err(Refusal::Stopping)
    }
    async fn submit_fragments(&self, _: Vec<Bytes>) -> Result<(), Refusal> {
        Err(Refusal::Stopping)
    }
    fn set_tip(&self, _: Option<u64>) -> Result<proto::Window, Refusal> {
        Err(Refusal::Stopping)
    }
    fn set_root(&self, _: Option<u64>) -> Result<proto::Window, Refusal> {
        Err(Refusal::Stopping)
    }
    fn set_identity(&self, _: [u8; 32], _: bool) -> Result<proto::MemberStatus, Refusal> {
        Err(Refusal::Stopping)
    }

    async fn reload(&self) -> Result<proto::ReloadReply, Refusal> {
        Err(Refusal::Stopping)
    }
}

/// Logs one set's bytes over and over, as the ranges of slot after slot.
struct Writer {
    log: Log,
    set: WholeSet,
    sets: u64,
    checkpoint: Checkpoint,
}

impl Writer {
    fn new(folder: &Path) -> Self {
        let mut node = rig::TestNode::new(rig::ROOMY_BYTES);
        node.send(&rig::block_of(1, &[(30, 0); 2]).sets[..1]);
        let entries = node.log().entries(Position::start_of(0), 2).unwrap().entries;
        let set = WholeSet::from_image(node.log().blob(entries[1].position).unwrap()).unwrap();
        let log = Log::open(
            Arc::new(RealDisk::open(folder).unwrap()),
            Options::new(rig::CHAIN, 16 << 30),
        )
        .unwrap();
        let checkpoint =
            Checkpoint { marks: vec![Mark { mark: 1, first_seq: 1 }], ..Checkpoint::default() };
        Self { log, set, sets: 0, checkpoint }
    }

    fn commit(&mut self, sets: u64) {
        if self.log.wants_new_segment() {
            let is_open = !self.sets.is_multiple_of(SETS_PER_SLOT);
            self.checkpoint.sequencer.open =
                is_open.then_some(self.sets / SETS_PER_SLOT).into_iter().collect();
            self.log.start_segment(borsh::to_vec(&self.checkpoint).unwrap().into());
        }
        for _ in 0..sets {
            let (slot, start) =
                (self.sets / SETS_PER_SLOT, (self.sets % SETS_PER_SLOT) as u32 * 32);
            let (root, end) = (*self.set.root(), start + 32);
            // A copy, so that the bytes are as cold as real ones. Subscriptions never read its meta.
            let set = self
                .log
                .append(&Record::Stopped.encode(), Bytes::copy_from_slice(&self.set.image()));
            let (chained_root, bytes) = (root, self.set.payload_len() as u32);
            let ready_unix_us = self.sets;
            self.log_event(Event::Range {
                slot,
                start,
                end,
                root,
                chained_root,
                parent_slot: 0,
                bytes,
                set,
                ready_unix_us,
            });
            self.sets += 1;
            if self.sets.is_multiple_of(SETS_PER_SLOT) {
                self.log_event(Event::Block {
                    slot,
                    id: root,
                    parent_slot: 0,
                    parent_id: root,
                    end,
                    bytes: 0,
                });
                self.checkpoint.sequencer.closed.insert(slot);
            }
        }
        self.log.commit().unwrap();
    }

    fn log_event(&mut self, event: Event) {
        let seq = self.checkpoint.sequencer.next_seq;
        self.log.append(&Record::Event { seq, unix_us: 0, event }.encode(), Bytes::new());
        self.checkpoint.sequencer.next_seq += 1;
    }
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().thread_name("server").build().unwrap().block_on(future)
}

fn spawn<T: Send + 'static>(
    name: &str,
    work: impl Future<Output = T> + Send + 'static,
) -> thread::JoinHandle<T> {
    thread::Builder::new().name(name.into()).spawn(|| block_on(work)).unwrap()
}

fn cpu_seconds(task: &Path) -> f64 {
    let stats = std::fs::read_to_string(task.join("schedstat")).unwrap_or_default();
    stats.split(' ').next().and_then(|ns| ns.parse().ok()).unwrap_or(0.0) / 1e9
}

fn server_cpu_seconds() -> f64 {
    let tasks = std::fs::read_dir("/proc/self/task").unwrap().map(|task| task.unwrap().path());
    let is_server = |task: &Path| {
        std::fs::read_to_string(task.join("comm"))
            .is_ok_and(|name| name == "server\n" || name.starts_with("kw-pool"))
    };
    tasks.filter(|task| is_server(task)).map(|task| cpu_seconds(&task)).sum()
}

/// Reads from `slot` through set number `last_set`. Returns when each set came, and the thread's CPU time.
async fn consume(socket: std::path::PathBuf, slot: u64, last_set: u64) -> (Vec<Instant>, f64) {
    let (mut events, mut arrivals) = (Client::new(socket).subscribe(Start::Slot(slot)), Vec::new());
    while slot * SETS_PER_SLOT + arrivals.len() as u64 <= last_set {
        let EventBatch { events, .. } = events.next_batch().await.unwrap();
        let ranges = events.iter().filter(|event| matches!(event.kind, Some(Kind::Range(_))));
        arrivals.extend(std::iter::repeat_n(Instant::now(), ranges.count()));
    }
    (arrivals, cpu_seconds(Path::new("/proc/thread-self")))
}

fn live(writer: &mut Writer, feed: &Feed, socket: &Path, label: &str) {
    let sets = (LIVE_SECONDS * SETS_PER_SECOND).next_multiple_of(SETS_PER_SLOT);
    let consumer = spawn(
        "consumer",
        consume(socket.into(), writer.sets / SETS_PER_SLOT, writer.sets + sets - 1),
    );
    thread::sleep(Duration::from_millis(100));
    let (began, cpu_before, mut committed, mut commits) =
        (Instant::now(), server_cpu_seconds(), Vec::new(), 0);
    while (committed.len() as u64) < sets {
        thread::sleep(Duration::from_micros(500));
        let due = ((began.elapsed().as_secs_f64() * SETS_PER_SECOND as f64) as u64).min(sets);
        writer.commit(due - committed.len() as u64);
        committed.resize(due as usize, Instant::now());
        feed.committed();
        commits += 1;
    }
    let ((arrivals, consumer_cpu), seconds) =
        (consumer.join().unwrap(), began.elapsed().as_secs_f64());
    let mut latencies: Vec<_> =
        arrivals.iter().zip(committed).map(|(&came, sent)| (came - sent).as_micros()).collect();
    latencies.sort();
    let quantile = |per_mille: usize| latencies[latencies.len() * per_mille / 1000];
    println!(
        "{label}: p50 {} us, p99 {} us, p99.9 {} us; server {:.3} cores, consumer {:.3}; {:.0} commits/s",
        quantile(500),
        quantile(990),
        quantile(999),
        (server_cpu_seconds() - cpu_before) / seconds,
        consumer_cpu / seconds,
        f64::from(commits) / seconds,
    );
}

fn backlog(socket: &Path, set_bytes: usize) -> String {
    let (began, cpu_before) = (Instant::now(), server_cpu_seconds());
    let (arrivals, consumer_cpu) =
        spawn("consumer", consume(socket.into(), 0, BACKLOG_SETS - 1)).join().unwrap();
    let gigabytes = (arrivals.len() * set_bytes) as f64 / 1e9;
    let (server, consumer) =
        ((server_cpu_seconds() - cpu_before) / gigabytes, consumer_cpu / gigabytes);
    let speed = gigabytes / began.elapsed().as_secs_f64();
    format!(
        "backlog: {speed:.2} GB/s; core-seconds a GB: server {server:.2}, consumer {consumer:.2}"
    )
}

/// The same backlog with no socket, as a host that embeds the node reads it.
async fn in_process(feed: &Feed, sets: u64) -> String {
    let (began, mut bytes, mut left) = (Instant::now(), 0, sets);
    let mut subscriber = feed.subscribe(Start::Oldest).await.unwrap();
    while left > 0 {
        for event in subscriber.next_batch().await.unwrap().events {
            if let Some(Kind::Range(range)) = event.kind {
                (bytes, left) = (bytes + range.data.len(), left.saturating_sub(1));
            }
        }
    }
    let gigabytes = bytes as f64 / 1e9;
    format!("in process, {gigabytes:.1} GB: {:.2} GB/s", gigabytes / began.elapsed().as_secs_f64())
}

fn main() {
    let folder = tempfile::tempdir().unwrap();
    let socket = &folder.path().join(proto::SOCKET_NAME);
    let mut writer = Writer::new(&folder.path().join("log"));
    (0..BACKLOG_SETS / 50).for_each(|_| writer.commit(50));
    let (feed, set_bytes) = (Feed::new(writer.log.reader()), writer.set.payload_len());
    feed.set_readiness(Ok(()));
    let server =
        spawn("server", Server::bind(socket).unwrap().serve(Arc::new(NoHost), feed.clone()));
    for _ in 0..3 {
        for sets in [BACKLOG_SETS / 10, BACKLOG_SETS] {
            println!("{}", block_on(in_process(&feed, sets)));
        }
        println!("{}", backlog(socket, set_bytes));
        live(&mut writer, &feed, socket, "live at 100 MB/s");
        let busy = Mutex::new(());
        thread::scope(|scope| {
            let _until_live_ends = busy.lock();
            scope.spawn(|| {
                while busy.try_lock().is_err() {
                    println!("beside live, {}", backlog(socket, set_bytes));
                }
            });
            live(&mut writer, &feed, socket, "live beside a backlog");
        });
    }
    feed.close();
    server.join().unwrap().unwrap();
}
