//! The connections that all transfers and listings share. Polls and live repair have their own.
//!
//! A connection carries many calls at once, and answers them in order. One connection moves little
//! over a long link that loses packets, so a busy peer gets more of them, the farther it is.
//! Each connection has one answer in memory at a time. The others wait in TCP.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use futures_util::FutureExt;
use keelway_peers::net::{Connection, Directory, Protocol, Receiver, Sender};
use keelway_peers::{Answer, Call, Counter, Counters, Reply, Request};
use keelway_pool::Queue;
use keelway_signature::PublicKey;
use keelway_types::Rules;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout};

use crate::FIRST_PATIENCE;
use crate::shared::BUSY_PATIENCE;

/// A busy peer gets this many connections even when it or this node is short of memory.
const LEAST_PER_PEER: usize = 2;
/// Otherwise it gets so many if it is near, and one more for each 20 ms of round trip.
const NEAR_PER_PEER: usize = 4;
const HANDSHAKE_PER_LINK: Duration = Duration::from_millis(40);
/// The most connections to one peer.
pub const MOST_PER_PEER: usize = 16;
/// The peers that have a connection, and all connections beyond the first of each.
const MOST_PEERS: usize = 96;
const MOST_EXTRA: usize = 56;
/// A connection with less than this to carry is not worth a further one's handshake.
const BUSY_BYTES: usize = 256 << 10;
/// Reading this much takes far longer than waking another thread.
const LONG_ANSWER_BYTES: usize = 192 << 10;
/// An answer stands still if less than this comes of it within the patience. It is half a TLS record.
const LEAST_PROGRESS_BYTES: usize = 8 << 10;
/// How often a connection looks whether its answer moves, and whether anyone still waits for one.
const RECHECK: Duration = Duration::from_millis(250);
/// Answers that nobody waits for hold up the others no longer than this. Those move to a new connection.
const MOST_UNWANTED: Duration = Duration::from_secs(1);
/// The peer may well have closed an older one.
const LONGEST_IDLE: Duration = Duration::from_secs(5);

/// A request, and the bounds on its answer.
#[derive(Clone, Debug)]
pub struct Query {
    /// What is asked.
    pub request: Request,
    /// How long the answer may stand still. It may take any time while its bytes keep coming.
    /// A handshake for it gets half of this, up to 8 s.
    pub patience: Duration,
    /// The size of the longest honest answer.
    pub most_bytes: usize,
    /// Further bytes that it may take, if they are free.
    pub excess: Option<Arc<Semaphore>>,
}

/// The memory of an answer. Its connection reads no other until this is dropped.
#[derive(Debug)]
pub struct Room {
    _turn: OwnedSemaphorePermit,
    _excess: Option<OwnedSemaphorePermit>,
}

/// The peer was reached, but its answer stood still.
#[derive(Debug, thiserror::Error)]
#[error("its answer stood still")]
pub struct Stalled;

/// The peer's machine took the connection, but the handshake did not end in time.
#[derive(Debug, thiserror::Error)]
#[error("it was too slow with its handshake")]
pub struct SlowHandshake;

/// One node's connections for transfers.
pub struct Links {
    peers: Mutex<HashMap<PublicKey, PeerLinks>>,
    extra: Arc<Semaphore>,
    is_memory_short: AtomicBool,
    shared: Arc<Shared>,
}

struct Shared {
    directory: Arc<Directory>,
    counters: Arc<Counters>,
    rules: Rules,
    first: Semaphore,
    /// Has one idle first connection make way.
    crowded: Notify,
}

#[derive(Default)]
struct PeerLinks {
    links: Vec<Link>,
    /// How many it may have. 0 until a handshake has shown its distance.
    most: Arc<AtomicUsize>,
    /// Its first connection waits for one of the node's places.
    is_queued: Arc<AtomicBool>,
}

struct Link {
    jobs: mpsc::UnboundedSender<Job>,
    /// The `most_bytes` of its jobs. Each caller that still waits holds a reference.
    load: Arc<AtomicUsize>,
}

/// One that is dropped unanswered has failed through no fault of its own, and is tried again.
struct Job {
    query: Query,
    sought_since: Option<Instant>,
    done: oneshot::Sender<io::Result<(Answer, Room)>>,
}

impl Links {
    /// Connects to nobody until it is called.
    pub fn new(directory: Arc<Directory>, counters: Arc<Counters>, rules: Rules) -> Self {
        let (first, crowded) = (Semaphore::new(MOST_PEERS), Notify::new());
        Self {
            peers: Mutex::default(),
            extra: Arc::new(Semaphore::new(MOST_EXTRA)),
            is_memory_short: AtomicBool::new(false),
            shared: Arc::new(Shared { directory, counters, rules, first, crowded }),
        }
    }

    /// While memory is short, each peer gets the fewest connections, and its others run out.
    pub fn set_memory_short(&self, is_short: bool) {
        self.is_memory_short.store(is_short, Relaxed);
    }

    /// Whether calls to this peer wait for other peers' connections to end, and so have not gone out.
    pub fn is_queued(&self, peer: &PublicKey) -> bool {
        self.peers.lock().get(peer).is_some_and(|it| it.is_queued.load(Relaxed))
    }

    /// Makes one request that has a short answer. It does not wait long behind others.
    pub async fn call_briefly(
        &self,
        peer: PublicKey,
        request: Request,
        most_bytes: usize,
    ) -> Option<Answer> {
        let query = Query { request, patience: FIRST_PATIENCE, most_bytes, excess: None };
        let answered = timeout_awake(3 * FIRST_PATIENCE, self.call(peer, query)).await;
        answered.ok()?.ok().map(|(answer, _)| answer)
    }

    /// Makes one request.
    pub async fn call(&self, peer: PublicKey, query: Query) -> io::Result<(Answer, Room)> {
        self.call_in_search(peer, query, None).await
    }

    /// The same, and tells the peer when the search began. See [`Call::search_age`].
    pub async fn call_in_search(
        &self,
        peer: PublicKey,
        query: Query,
        sought_since: Option<Instant>,
    ) -> io::Result<(Answer, Room)> {
        for _ in 0..2 {
            let (done, outcome) = oneshot::channel();
            let _caller = self.queue(peer, Job { query: query.clone(), sought_since, done });
            if let Ok(outcome) = outcome.await {
                return outcome;
            }
        }
        Err(ErrorKind::ConnectionReset.into())
    }

    /// Gives the job to the connection that has the least to carry, or to a new one.
    fn queue(&self, peer: PublicKey, job: Job) -> Arc<AtomicUsize> {
        let mut peers = self.peers.lock();
        peers.retain(|_, it| {
            it.links.retain(|link| !link.jobs.is_closed());
            !it.links.is_empty()
        });
        let PeerLinks { links, most, is_queued } = peers.entry(peer).or_default();
        let usable =
            if self.is_memory_short.load(Relaxed) { LEAST_PER_PEER } else { MOST_PER_PEER };
        let loads = links.iter().take(usable).map(|link| link.load.load(Relaxed)).enumerate();
        let (mut at, load) = loads.min_by_key(|&(_, load)| load).unwrap_or_default();
        let wants_more = (load > 0 && links.len() < LEAST_PER_PEER)
            || (load >= BUSY_BYTES && links.len() < most.load(Relaxed).min(usable));
        let extra = wants_more.then(|| self.extra.clone().try_acquire_owned().ok()).flatten();
        if links.is_empty() || extra.is_some() {
            let ((jobs, queued), load) = (mpsc::unbounded_channel(), Arc::<AtomicUsize>::default());
            let (shared, most, is_queued) = (self.shared.clone(), most.clone(), is_queued.clone());
            let carrier = Carrier { shared, peer, load: load.clone(), most, is_queued, extra };
            tokio::spawn(carrier.run(queued, job.query.patience.min(BUSY_PATIENCE) / 2));
            at = links.len();
            links.push(Link { jobs, load });
        }
        links[at].load.fetch_add(job.query.most_bytes, Relaxed);
        let _ = links[at].jobs.send(job);
        links[at].load.clone()
    }
}

/// The task of one connection.
struct Carrier {
    shared: Arc<Shared>,
    peer: PublicKey,
    load: Arc<AtomicUsize>,
    most: Arc<AtomicUsize>,
    is_queued: Arc<AtomicBool>,
    /// `None` for a peer's first connection.
    extra: Option<OwnedSemaphorePermit>,
}

impl Carrier {
    async fn run(self, mut queued: mpsc::UnboundedReceiver<Job>, handshake_time: Duration) {
        let Shared { first, crowded, .. } = &*self.shared;
        let _first = match self.extra {
            Some(_) => None,
            None => match first.try_acquire() {
                Ok(permit) => Some(permit),
                Err(_) => {
                    crowded.notify_one();
                    self.is_queued.store(true, Relaxed);
                    let permit = first.acquire().await.ok();
                    self.is_queued.store(false, Relaxed);
                    permit
                }
            },
        };
        match self.connect(handshake_time).await {
            Ok(connection) => {
                let (version, (sender, receiver)) = (connection.version, connection.split());
                let (sent, open) = mpsc::unbounded_channel();
                tokio::select! {
                    _ = self.send(sender, &mut queued, sent) => {}
                    () = self.receive(version, receiver, open) => {}
                }
            }
            Err(_) if self.extra.is_some() && self.most.load(Relaxed) > 0 => self.use_fewer(),
            Err(error) => {
                queued.close();
                while let Ok(job) = queued.try_recv() {
                    let _ = job.done.send(Err(copy_of(&error)));
                }
            }
        }
    }

    async fn connect(&self, time: Duration) -> io::Result<Connection> {
        self.check_callers()?;
        let (began, mut is_reached) = (Instant::now(), false);
        let directory = &self.shared.directory;
        let connect = directory.connect_noting(self.peer, Protocol::Transfer, || is_reached = true);
        let connection = match timeout_awake(time, connect).await {
            Err(_) if is_reached => return Err(io::Error::new(ErrorKind::TimedOut, SlowHandshake)),
            connected => connected??,
        };
        let by_distance = began.elapsed().div_duration_f32(HANDSHAKE_PER_LINK) as usize;
        let most = MOST_PER_PEER.min(NEAR_PER_PEER + by_distance);
        let _ = self.most.compare_exchange(0, most, Relaxed, Relaxed);
        Ok(connection)
    }

    /// A peer that is short of connections or of memory hangs up on the node that has the most.
    fn use_fewer(&self) {
        self.most.update(Relaxed, Relaxed, |most| most.saturating_sub(1).max(LEAST_PER_PEER));
    }

    /// Beside the callers, only the [`Link`] and this task refer to the load.
    fn check_callers(&self) -> io::Result<()> {
        (Arc::strong_count(&self.load) > 2).then_some(()).ok_or(ErrorKind::Interrupted.into())
    }

    async fn send(
        &self,
        mut sender: Sender<Call>,
        queued: &mut mpsc::UnboundedReceiver<Job>,
        sent: mpsc::UnboundedSender<Job>,
    ) -> io::Result<Infallible> {
        loop {
            let job = queued.recv().await.ok_or(ErrorKind::Interrupted)?;
            if job.done.is_closed() {
                self.finish(job, Err(ErrorKind::Interrupted.into()));
                continue;
            }
            let age = job.sought_since.map(|it| it.elapsed());
            let call = Call::with_search_age(job.query.request.clone(), age);
            let _ = sent.send(job);
            self.shared.counters.add(Counter::SentBytes, sender.send(&call).await?);
        }
    }

    /// Ends when the connection has failed or is no longer needed.
    async fn receive(
        &self,
        version: u16,
        mut receiver: Receiver<Reply>,
        mut open: mpsc::UnboundedReceiver<Job>,
    ) {
        let (turns, mut has_answered) = (Arc::new(Semaphore::new(1)), false);
        let mut unwanted_since = None;
        loop {
            let may_make_way = self.extra.is_none() && self.load.load(Relaxed) == 0;
            let job = tokio::select! {
                biased;
                Some(job) = open.recv() => job,
                () = sleep(LONGEST_IDLE) => return,
                () = self.shared.crowded.notified(), if may_make_way => return,
            };
            if !job.done.is_closed() {
                unwanted_since = None;
            } else if unwanted_since.get_or_insert_with(Instant::now).elapsed() > MOST_UNWANTED {
                return;
            }
            let Ok(_turn) = turns.clone().acquire_owned().await else { return };
            let waiting;
            (receiver, waiting) = self.read_waiting(receiver, &job.query).await;
            let read = match waiting {
                Some(read) => read.map(|answer| (answer, None)),
                None => self.read(&mut receiver, &job.query).await,
            };
            match read {
                Ok((answer, _excess)) => {
                    self.finish(job, Ok((self.qualify(answer, version), Room { _turn, _excess })))
                }
                Err(error) if has_answered && is_hang_up(&error) => return self.use_fewer(),
                Err(error) => return self.finish(job, Err(error)),
            }
            has_answered = true;
        }
    }

    /// Reads on the pool as much as has come of a long answer with images, if that waits already. One thread
    /// decrypts only about 800 MB/s, and answers wait only while it falls behind.
    async fn read_waiting(
        &self,
        mut receiver: Receiver<Reply>,
        query: &Query,
    ) -> (Receiver<Reply>, Option<io::Result<Answer>>) {
        let is_bulk = matches!(query.request, Request::Images { .. } | Request::ManyImages { .. });
        match is_bulk.then(|| receiver.next_size().now_or_never()).flatten() {
            Some(Ok(size)) if (LONG_ANSWER_BYTES..=query.most_bytes).contains(&size) => {}
            Some(Err(error)) => return (receiver, Some(Err(error))),
            _ => return (receiver, None),
        }
        let read = move || (receiver.receive().now_or_never(), receiver);
        let (read, receiver) = keelway_pool::run(Queue::Host, read).await;
        let count = |(reply, bytes): (Reply, usize)| {
            self.shared.counters.add(Counter::ReceivedBytes, bytes);
            reply.answer
        };
        (receiver, read.map(|read| read.map(count)))
    }

    async fn read(
        &self,
        receiver: &mut Receiver<Reply>,
        query: &Query,
    ) -> io::Result<(Answer, Option<OwnedSemaphorePermit>)> {
        // It counts rounds and not the clock, so that a pause of this node is not blamed on the peer.
        let (mut excess, mut still_for, mut moved_to) = (None, Duration::ZERO, 0);
        loop {
            let read = async {
                let over = receiver.next_size().await?.saturating_sub(query.most_bytes);
                if over > 0 && excess.is_none() {
                    let take = |free: Arc<Semaphore>| free.try_acquire_many_owned(over as u32).ok();
                    excess =
                        Some(query.excess.clone().and_then(take).ok_or(ErrorKind::InvalidData)?);
                }
                receiver.receive().await
            };
            if let Ok(received) = timeout(RECHECK, read).await {
                let (reply, bytes) = received?;
                self.shared.counters.add(Counter::ReceivedBytes, bytes);
                return Ok((reply.answer, excess));
            }
            self.check_callers()?;
            still_for += RECHECK;
            if receiver.buffered_bytes() >= moved_to + LEAST_PROGRESS_BYTES {
                (still_for, moved_to) = (Duration::ZERO, receiver.buffered_bytes());
            } else if still_for >= query.patience {
                return Err(io::Error::new(ErrorKind::TimedOut, Stalled));
            }
        }
    }

    /// A peer of 0.7.0 knows no Alpenglow id, and denies a block that it holds under another name.
    fn qualify(&self, answer: Answer, version: u16) -> Answer {
        let is_in_doubt = self.shared.rules == Rules::Solana
            && version < Answer::UNKNOWN_SINCE
            && answer == Answer::Chain(Vec::new());
        answer.without(is_in_doubt.into(), false)
    }

    fn finish(&self, job: Job, outcome: io::Result<(Answer, Room)>) {
        self.load.fetch_sub(job.query.most_bytes, Relaxed);
        let _ = job.done.send(outcome);
    }
}

/// Like [`timeout`], but a pause of this process uses up only a quarter of a second.
pub async fn timeout_awake<T>(time: Duration, work: impl Future<Output = T>) -> Result<T, Elapsed> {
    let (mut work, mut left) = (pin!(work), time);
    loop {
        match timeout(left.min(RECHECK), &mut work).await {
            Err(_) if left > RECHECK => left -= RECHECK,
            ended => return ended,
        }
    }
}

fn copy_of(error: &io::Error) -> io::Error {
    match error.raw_os_error() {
        Some(code) => io::Error::from_raw_os_error(code),
        None if is_caused_by::<SlowHandshake>(error) => io::Error::new(error.kind(), SlowHandshake),
        None => io::Error::new(error.kind(), error.to_string()),
    }
}

/// Whether the error carries an `E`, such as [`Stalled`].
pub fn is_caused_by<E: std::error::Error + 'static>(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<E>())
}

/// Whether the other end has closed the connection.
pub fn is_hang_up(error: &io::Error) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe)
}
