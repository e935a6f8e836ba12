//! Times the way from the log to a consumer: `cargo bench -p keelway-api [-- CASE...]`.
//!
//! A writer logs 100 MB/s of sets to a real folder (under `TMPDIR`), a server serves them, and each consumer
//! reads them from the socket on a thread of its own. Latency runs from the end of a commit to the consumer.

#[path = "../../stream/tests/subscription/rig.rs"]
mod rig;

use std::{
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use keelway_api::{
    Backend, Feed, NodeStatus, Refusal, Server, Start, Threads, WaitingBlock, proto,
};
use keelway_client::{Client, EventBatch, Kind};
use keelway_fragment::WholeSet;
use keelway_ledger::{Checkpoint, Mark};
use keelway_log::{Log, Options, Position, RealDisk};
use keelway_types::{Event, Record};

const FRAGMENTS_PER_SECOND: u64 = 104_000;
const SETS_PER_SLOT: u64 = 1300;
const LIVE_SECONDS: u64 = 2;
const BACKLOG_SETS: u64 = 50 * SETS_PER_SLOT;
/// Slots that stay open are numbered from here.
const FIRST_IDLE_SLOT: u64 = 400_000_000;

#[derive(Clone, Copy)]
struct Case {
    consumers: usize,
    /// Data fragments in each set.
    k: u8,
    /// Slots that are begun and never end. Each cursor names them.
    idle_slots: u64,
    /// The fewest sets in a commit.
    burst: u64,
}

const USUAL: Case = Case { consumers: 1, k: 32, idle_slots: 0, burst: 1 };
const LIVE_CASES: [(&str, Case); 7] = [
    ("live", USUAL),
    ("20-consumers", Case { consumers: 20, ..USUAL }),
    ("small-sets", Case { k: 4, ..USUAL }),
    ("open-slots", Case { k: 4, idle_slots: 295, ..USUAL }),
    ("bursts", Case { burst: 200, ..USUAL }),
    // The p99 of these is about the time for 1,000 events.
    ("events", Case { k: 1, burst: 1000, ..USUAL }),
    ("long-events", Case { k: 4, burst: 1000, idle_slots: 295, ..USUAL }),
];

struct NoHost;

impl Backend for NoHost {
    fn status(&self) -> NodeStatus {
        NodeStatus::default()
    }
    fn is_ready(&self) -> bool {
        true
    }
    fn history(
        &self,
        _: proto::HistoryRequest,
        _: keelway_api::Turn,
    ) -> Result<keelway_api::WaitingHistory, Refusal> {
        Err(Refusal::Stopping)
    }

    async fn fetch_block(
        &self,
        _: u64,
        _: [u8; 32],
        _: keelway_api::Turn,
    ) -> Result<WaitingBlock, Refusal> {
        Err(Refusal::Stopping)
    }
    async fn may_lead(&self, _: proto::MayLeadRequest) -> Result<proto::MayLeadReply, Refusal> {
        Err(Refusal::Stopping)
    }

    async fn produce(
        &self,
        _: futures_util::stream::BoxStream<'static, Result<proto::ProduceRequest, Refusal>>,
        _: impl Fn(proto::ProduceReply) + Send + Sync,
        _: impl FnMut(usize) -> Result<(), Refusal> + Send,
    ) -> Result<(), Refusal> {
        Err(Refusal::Stopping)
    }

    async fn submit_fragments(&self, _: Vec<Bytes>) -> Result<(), Refusal> {
        Err(Refusal::Stopping)
    }
    fn set_tip(&self, _: Option<u64>) -> Result<proto::Window, Refusal> {
        Err(Refusal::Stopping)
    }
    async fn set_root(&self, _: Option<u64>) -> Result<proto::Window, Refusal> {
        Err(Refusal::Stopping)
    }
    async fn set_identity(&self, _: [u8; 32], _: bool) -> Result<proto::MemberStatus, Refusal> {
        Err(Refusal::Stopping)
    }

    async fn set_epoch(&self, _: proto::SetEpochRequest) -> Result<proto::ScheduleStatus, Refusal> {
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
    fn new(folder: &Path, k: u8) -> Self {
        let mut node = rig::TestNode::new(rig::ROOMY_BYTES);
        node.send(&rig::block_of(1, &[(k, 0); 2]).sets[..1]);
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
        self.start_segment_if_due();
        for _ in 0..sets {
            let slot = self.sets / SETS_PER_SLOT;
            let end = self.log_range(slot, (self.sets % SETS_PER_SLOT) as u32 * 32);
            self.sets += 1;
            if self.sets.is_multiple_of(SETS_PER_SLOT) {
                let (id, parent_id) = (*self.set.root(), *self.set.root());
                self.log_event(Event::Block {
                    slot,
                    id,
                    parent_slot: slot.saturating_sub(1),
                    parent_id,
                    end,
                    bytes: 0,
                    alpenglow: None,
                });
                self.checkpoint.sequencer.closed.insert(slot);
            }
        }
        self.log.commit().unwrap();
    }

    fn start_segment_if_due(&mut self) {
        if self.log.wants_new_segment() {
            let is_open = !self.sets.is_multiple_of(SETS_PER_SLOT);
            self.checkpoint.sequencer.open =
                is_open.then_some(self.sets / SETS_PER_SLOT).into_iter().collect();
            self.log.start_segment(borsh::to_vec(&self.checkpoint).unwrap().into());
        }
    }

    /// Returns the range's end.
    fn log_range(&mut self, slot: u64, start: u32) -> u32 {
        let (root, end, bytes) = (*self.set.root(), start + 32, self.set.payload_len() as u32);
        // A copy, so that the bytes are as cold as real ones. Subscriptions never read its meta.
        let set =
            self.log.append(&Record::Stopped.encode(), Bytes::copy_from_slice(&self.set.image()));
        let (chained_root, parent_slot, ready_unix_us) = (root, 0, self.sets);
        self.log_event(Event::Range {
            slot,
            start,
            end,
            root,
            chained_root,
            parent_slot,
            bytes,
            set,
            ready_unix_us,
            voids_earlier: false,
        });
        end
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

/// Returns when each of the first `sets` came, and the thread's CPU time.
async fn consume(socket: std::path::PathBuf, sets: u64) -> (Vec<Instant>, f64) {
    let (mut events, mut arrivals) = (Client::new(socket).subscribe(Start::Oldest), Vec::new());
    while (arrivals.len() as u64) < sets {
        let EventBatch { events, .. } = events.next_batch().await.unwrap();
        let is_timed =
            |kind: &Kind| matches!(kind, Kind::Range(range) if range.slot < FIRST_IDLE_SLOT);
        let ranges = events.iter().filter(|event| event.kind.as_ref().is_some_and(is_timed));
        arrivals.extend(std::iter::repeat_n(Instant::now(), ranges.count()));
    }
    (arrivals, cpu_seconds(Path::new("/proc/thread-self")))
}

fn live(case: Case, writer: &mut Writer, feed: &Feed, socket: &Path) -> String {
    let sets_per_second = FRAGMENTS_PER_SECOND / case.k as u64;
    let sets = (LIVE_SECONDS * sets_per_second).next_multiple_of(case.burst);
    let consumers: Vec<_> =
        (0..case.consumers).map(|_| spawn("consumer", consume(socket.into(), sets))).collect();
    thread::sleep(Duration::from_millis(100));
    (0..case.idle_slots).for_each(|nth| _ = writer.log_range(FIRST_IDLE_SLOT + nth, 0));
    writer.commit(0);
    feed.committed();
    thread::sleep(Duration::from_millis(100));
    let (began, cpu_before) = (Instant::now(), server_cpu_seconds());
    let (mut committed, mut commits, mut writers_time) = (Vec::new(), 0, Duration::ZERO);
    while writer.sets < sets {
        let next = (writer.sets + case.burst) as f64 / sets_per_second as f64;
        thread::sleep(Duration::from_secs_f64(next).saturating_sub(began.elapsed()));
        let due = ((began.elapsed().as_secs_f64() * sets_per_second as f64) as u64).min(sets);
        writer.commit(due - writer.sets);
        let durable = Instant::now();
        feed.committed();
        (writers_time, commits) = (writers_time + durable.elapsed(), commits + 1);
        committed.resize(due as usize, durable);
    }
    let (mut latencies, mut consumer_cpu) = (Vec::new(), 0.0);
    for consumer in consumers {
        let (arrivals, cpu) = consumer.join().unwrap();
        latencies.extend(
            arrivals.iter().zip(&committed).map(|(&came, &sent)| (came - sent).as_micros()),
        );
        consumer_cpu += cpu / case.consumers as f64;
    }
    let seconds = began.elapsed().as_secs_f64();
    latencies.sort();
    let [p50, p99, p999] = [500, 990, 999].map(|at| latencies[latencies.len() * at / 1000]);
    format!(
        "p50 {p50} us, p99 {p99} us, p99.9 {p999} us; cores: server {:.3}, writer {:.3}, consumer {:.3}; {:.0} commits/s",
        (server_cpu_seconds() - cpu_before) / seconds,
        writers_time.as_secs_f64() / seconds,
        consumer_cpu / seconds,
        f64::from(commits) / seconds,
    )
}

fn backlog(writer: &mut Writer, feed: &Feed, socket: &Path) -> String {
    (0..BACKLOG_SETS / 50).for_each(|_| writer.commit(50));
    let gigabytes = (BACKLOG_SETS * writer.set.payload_len() as u64) as f64 / 1e9;
    let (began, cpu_before) = (Instant::now(), server_cpu_seconds());
    let (_, consumer_cpu) = spawn("consumer", consume(socket.into(), BACKLOG_SETS)).join().unwrap();
    let (server, consumer) =
        ((server_cpu_seconds() - cpu_before) / gigabytes, consumer_cpu / gigabytes);
    let speed = gigabytes / began.elapsed().as_secs_f64();
    let in_process = gigabytes / block_on(read_in_process(feed)).as_secs_f64();
    format!(
        "{speed:.2} GB/s; core-seconds a GB: server {server:.2}, consumer {consumer:.2}; in process {in_process:.2} GB/s"
    )
}

/// The backlog with no socket, as a host that embeds the node reads it.
async fn read_in_process(feed: &Feed) -> Duration {
    let (began, mut ranges) = (Instant::now(), 0);
    let mut subscriber = feed.subscribe(Start::Oldest).await.unwrap();
    while ranges < BACKLOG_SETS {
        let events = subscriber.next_batch().await.unwrap().events;
        ranges += events.iter().filter(|it| matches!(it.kind, Some(Kind::Range(_)))).count() as u64;
    }
    began.elapsed()
}

/// Runs a case on a new log and server, unless the command line names only others.
fn run(name: &str, k: u8, case: impl FnOnce(&mut Writer, &Feed, &Path) -> String) {
    let named: Vec<_> = std::env::args().skip(1).filter(|arg| !arg.starts_with('-')).collect();
    if !named.is_empty() && !named.iter().any(|it| it == name) {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let socket = &folder.path().join(proto::SOCKET_NAME);
    let mut writer = Writer::new(&folder.path().join("log"), k);
    writer.commit(0);
    let feed = Feed::new(writer.log.reader());
    feed.set_readiness(Ok(()));
    let mut threads = Threads::default();
    for _ in 0..2 {
        thread::Builder::new().name("server".into()).spawn(threads.add().unwrap()).unwrap();
    }
    let server = Server::bind(socket).unwrap().with_threads(threads);
    let server = spawn("server", server.serve(Arc::new(NoHost), feed.clone()));
    println!("{name}: {}", case(&mut writer, &feed, socket));
    feed.close();
    server.join().unwrap().unwrap();
}

fn main() {
    for (name, case) in LIVE_CASES {
        run(name, case.k, |writer, feed, socket| live(case, writer, feed, socket));
    }
    run("backlog", USUAL.k, backlog);
}
