//! Subscriptions as futures.
//!
//! Nothing is queued for a consumer: each pulls its next batch from the log when it has room for one. So
//! a stalled consumer holds one batch and costs no time. Fresh events come from the log's memory, on the
//! task that asked; anything older is read on a blocking thread.

use std::sync::Arc;

use keelway_log::LogReader;
use keelway_proto::{EventBatch, Refusal, Start};
use keelway_stream::{Polled, Subscription};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    task::JoinHandle,
};

/// How many subscriptions may be open at once.
pub const MOST_SUBSCRIBERS: usize = 64;

/// A node's log, as consumers see it. Clones share all state, and may be used from any thread.
#[derive(Clone)]
pub struct Feed {
    log: LogReader,
    /// Wakes subscribers. Any change means "look at the log again".
    state: watch::Sender<State>,
    /// Apart from `state`, so that those who only wait for this are not woken by each commit.
    serving: watch::Sender<Result<(), Refusal>>,
    seats: Arc<Semaphore>,
}

#[derive(Clone, Copy, Default)]
struct State {
    expired_below_slot: u64,
}

impl Feed {
    /// A feed that refuses consumers until [`set_readiness`](Self::set_readiness) says otherwise.
    pub fn new(log: LogReader) -> Self {
        Self {
            log,
            state: watch::Sender::default(),
            serving: watch::Sender::new(Err(Refusal::CatchingUp(
                "catching up: the node is starting".into(),
            ))),
            seats: Arc::new(Semaphore::new(MOST_SUBSCRIBERS)),
        }
    }

    /// Wakes subscribers. Call it after each commit that holds an event.
    pub fn committed(&self) {
        self.state.send_modify(|_| {});
    }

    /// Says that the log will take no more sets of slots below `slot`. Call it as the window moves: it ends
    /// the slots that a consumer began on another log and that this one never saw.
    pub fn expire_below(&self, slot: u64) {
        self.state.send_if_modified(|state| {
            std::mem::replace(&mut state.expired_below_slot, slot) != slot
        });
    }

    /// Starts serving consumers, or refuses them as catching up, with the reason.
    pub fn set_readiness(&self, readiness: Result<(), String>) {
        let readiness = readiness.map_err(|why| match why.starts_with("catching up") {
            true => Refusal::CatchingUp(why),
            false => Refusal::CatchingUp(format!("catching up: {why}")),
        });
        self.serving.send_if_modified(|serving| {
            *serving != Err(Refusal::Stopping) && std::mem::replace(serving, readiness) != *serving
        });
    }

    /// Refuses new consumers, and ends each subscription once it has had all events.
    pub fn close(&self) {
        self.serving.send_modify(|serving| *serving = Err(Refusal::Stopping));
        self.committed();
    }

    /// How many subscriptions are open.
    pub fn subscribers(&self) -> usize {
        MOST_SUBSCRIBERS - self.seats.available_permits()
    }

    /// Opens a subscription. It needs a tokio runtime, as does its [`Subscriber`].
    pub async fn subscribe(&self, start: Start) -> Result<Subscriber, Refusal> {
        self.check_serving()?;
        let seat = (self.seats.clone().try_acquire_owned()).map_err(|_| {
            Refusal::Busy(format!("the node already has {MOST_SUBSCRIBERS} subscribers"))
        })?;
        let log = self.log.clone();
        let opening = tokio::task::spawn_blocking(move || Subscription::open(log, &start));
        let subscription = opening.await.map_err(|_| Refusal::Stopping)??;
        Ok(Subscriber {
            idle: Some(Box::new(subscription)),
            reading: None,
            state: self.state.subscribe(),
            serving: self.serving.subscribe(),
            _seat: seat,
        })
    }

    pub(crate) fn check_serving(&self) -> Result<(), Refusal> {
        self.serving.borrow().clone()
    }

    pub(crate) fn watch_serving(&self) -> watch::Receiver<Result<(), Refusal>> {
        self.serving.subscribe()
    }
}

type DiskRead = JoinHandle<(Box<Subscription>, Result<Option<EventBatch>, Refusal>)>;

/// One consumer's subscription.
pub struct Subscriber {
    /// Empty while a blocking thread has it.
    idle: Option<Box<Subscription>>,
    reading: Option<DiskRead>,
    state: watch::Receiver<State>,
    serving: watch::Receiver<Result<(), Refusal>>,
    _seat: OwnedSemaphorePermit,
}

impl Subscriber {
    /// Waits for the next events. The first batch comes at once. Dropping a pending call loses no event.
    pub async fn next_batch(&mut self) -> Result<EventBatch, Refusal> {
        loop {
            if let Some(reading) = &mut self.reading {
                let read = reading.await;
                self.reading = None;
                let (subscription, batch) = read.map_err(|_| Refusal::Stopping)?;
                self.idle = Some(subscription);
                if let Some(batch) = batch? {
                    return Ok(batch);
                }
            }
            let subscription = self.idle.as_mut().ok_or(Refusal::Stopping)?;
            // Both are read before the log is, so that no commit can slip in unnoticed.
            subscription.expire_below(self.state.borrow_and_update().expired_below_slot);
            let stopping = *self.serving.borrow() == Err(Refusal::Stopping);
            match subscription.poll_memory() {
                Polled::Batch(batch) => return Ok(batch),
                Polled::NeedsDisk => self.start_reading(),
                Polled::CaughtUp if stopping => return Err(Refusal::Stopping),
                Polled::CaughtUp => self.state.changed().await.map_err(|_| Refusal::Stopping)?,
            }
        }
    }

    fn start_reading(&mut self) {
        self.reading = self.idle.take().map(|mut subscription| {
            tokio::task::spawn_blocking(move || {
                let batch = subscription.poll();
                (subscription, batch)
            })
        });
    }
}
