//! The state that a node's threads share. No lock here is held across I/O that can block.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Instant, SystemTime};

use bytes::Bytes;
use keelway_api::Feed;
use keelway_fragment::{PublicKey, Schedule, peek_key};
use keelway_ledger::Ledger;
use keelway_log::LogReader;
use keelway_reassembly::{
    Command, Counters, MemoryBudget, Now, Origin, Outcome, Router, Window, WindowTracker,
};
use keelway_stream::archive::Archive;
use parking_lot::{Condvar, Mutex};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};

use crate::inbox::{Inbox, Parcel};
use crate::ledger_queue::LedgerQueue;
use crate::monitor::History;
use crate::owner_thread::Traffic;
use crate::udp::{BATCH, Port};
use crate::{NodeError, Settings};

/// Batches from the host and from repair that may wait for the owners: 5 MB at most.
pub const MOST_PARCELS: usize = 32;

pub struct Core {
    pub settings: Settings,
    pub identity: Option<PublicKey>,
    pub clock: Clock,
    pub tip: Mutex<WindowTracker>,
    pub schedule: Mutex<Arc<Schedule>>,
    /// Held while the next schedule is worked out, so that two changes can't undo each other.
    pub schedule_change: Mutex<()>,

    pub port: Port,
    pub router: Router,
    pub inboxes: Vec<Inbox>,
    pub parcel_room: Arc<Semaphore>,
    pub memory: Arc<MemoryBudget>,
    pub traffic: Vec<Mutex<Traffic>>,

    pub reports: LedgerQueue,
    pub reader: LogReader,
    pub archive: Archive,
    pub history: Mutex<History>,
    /// Changes after each commit.
    pub commits: watch::Sender<()>,
    pub feed: Feed,

    pub readiness: Mutex<Readiness>,
    pub ending: Ending,
}

#[derive(Clone, Copy)]
pub struct Clock(Instant);

impl Clock {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub fn now(self) -> Now {
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { monotonic: self.0.elapsed(), unix }
    }
}

/// What has to hold before consumers are served.
pub struct Readiness {
    /// Cursors name this run's mark, so it must be durable first.
    pub mark_is_logged: bool,
    /// What the cluster has to say against it.
    pub peers: Result<(), String>,
    /// Why the node is not up to date. Consumers are served all the same.
    pub lag: Option<String>,
}

impl Readiness {
    pub fn verdict(&self) -> Result<(), String> {
        self.may_serve().and_then(|()| self.lag.clone().map_or(Ok(()), Err))
    }

    fn may_serve(&self) -> Result<(), String> {
        match self.mark_is_logged {
            true => self.peers.clone(),
            false => Err("the disk is too full to log this start".into()),
        }
    }
}

/// Whether the node is to stop, and the first failure if that is why.
#[derive(Default)]
pub struct Ending {
    requested: AtomicBool,
    failure: Mutex<Option<NodeError>>,
    changed: Condvar,
}

impl Ending {
    pub fn wait(&self) {
        self.changed.wait_while(&mut self.failure.lock(), |_| !self.requested.load(SeqCst));
    }

    pub fn take_result(&self) -> Result<(), NodeError> {
        self.failure.lock().take().map_or(Ok(()), Err)
    }
}

impl Core {
    pub fn now(&self) -> Now {
        self.clock.now()
    }

    pub fn window(&self) -> Window {
        // Read under the lock, so that the tracker never sees time go back.
        let mut tip = self.tip.lock();
        tip.window(self.now())
    }

    /// The window for a tick, with what the log now shows of the chain.
    pub fn window_after(&self, ledger: &Ledger) -> Window {
        let schedule = self.schedule();
        self.tip.lock().follow(ledger.sequencer(), &schedule, self.now());
        self.window()
    }

    /// Changes the host's tip or root, and has that logged at once.
    pub fn set_by_host(self: &Arc<Self>, change: impl FnOnce(&mut WindowTracker)) {
        let mut tip = self.tip.lock();
        let before = tip.host();
        change(&mut tip);
        if tip.host() != before {
            drop(tip);
            self.on_ledger(|core, ledger| ledger.tick(core.window_after(ledger), core.now()));
        }
    }

    /// Queues a job for the ledger thread, and does not wait for it.
    pub fn on_ledger(self: &Arc<Self>, job: impl FnOnce(&Self, &mut Ledger) + Send + 'static) {
        let core = self.clone();
        self.reports.push_job(Box::new(move |ledger| job(&core, ledger)));
    }

    pub fn schedule(&self) -> Arc<Schedule> {
        self.schedule.lock().clone()
    }

    /// Every packet so far, under exactly one outcome.
    pub fn counters(&self) -> Counters {
        let mut total = Counters::default();
        self.traffic.iter().for_each(|traffic| total += traffic.lock().counters);
        total[Outcome::SocketDrop] = self.port.drops();
        total
    }

    /// Gives fragments to their owners, waiting for room. Resolves once the owners have worked on
    /// all of them, or have stopped.
    pub async fn feed(&self, fragments: Vec<Bytes>, origin: Origin) {
        let received_unix = self.now().unix;
        let (done, mut all_done) = mpsc::channel(1);
        let mut shares = vec![Vec::new(); self.inboxes.len()];
        let post = async |owner: usize, fragments| {
            if let Ok(room) = self.parcel_room.clone().acquire_owned().await {
                let parcel =
                    Parcel { fragments, origin, received_unix, _room: room, _done: done.clone() };
                self.inboxes[owner].post_parcel(parcel);
            }
        };
        for fragment in fragments {
            let owner = peek_key(&fragment).map_or(0, |key| self.router.owner_of(key));
            shares[owner].push(fragment);
            if shares[owner].len() == BATCH {
                post(owner, std::mem::take(&mut shares[owner])).await;
            }
        }
        for (owner, share) in shares.into_iter().enumerate() {
            if !share.is_empty() {
                post(owner, share).await;
            }
        }
        drop(done);
        all_done.recv().await;
    }

    /// Runs `job` on the ledger thread, once all that owners have reported so far is durable.
    /// `None` if the node stops first.
    pub async fn with_ledger<R: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Ledger) -> R + Send + 'static,
    ) -> Option<R> {
        let (answer, answered) = oneshot::channel();
        self.reports.push_job(Box::new(move |ledger| drop(answer.send(job(ledger)))));
        answered.await.ok()
    }

    pub fn send_command(&self, command: Command) {
        match command.key() {
            Some(key) => self.inboxes[self.router.owner_of(key)].post_command(command),
            None => self.inboxes.iter().for_each(|inbox| inbox.post_command(command.clone())),
        }
    }

    pub fn wake_owners(&self) {
        self.inboxes.iter().for_each(Inbox::ring);
    }

    pub fn change_readiness(&self, change: impl FnOnce(&mut Readiness)) {
        let mut readiness = self.readiness.lock();
        change(&mut readiness);
        self.feed.set_readiness(readiness.may_serve());
    }

    /// Has the owners stop, which the other threads then follow. Only the first failure is kept.
    pub fn request_stop(&self, failure: Option<NodeError>) {
        let mut first_failure = self.ending.failure.lock();
        *first_failure = first_failure.take().or(failure);
        self.ending.requested.store(true, SeqCst);
        self.ending.changed.notify_all();
        self.wake_owners();
    }

    pub fn is_stopping(&self) -> bool {
        self.ending.requested.load(SeqCst)
    }
}
