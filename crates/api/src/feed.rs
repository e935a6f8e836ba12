//! What a node tells its consumers' subscriptions, and who may open one.

use std::sync::Arc;

use keelway_log::LogReader;
use keelway_pool::Queue;
use keelway_proto::{Refusal, Start, SubscribeRequest};
use keelway_stream::{IfTooOld, Subscription};
use tokio::sync::{Semaphore, watch};

use crate::Subscriber;

/// How many subscriptions may be open at once.
pub const MOST_SUBSCRIBERS: usize = 32;

/// A node's log, as consumers see it. Clones share all state, and may be used from any thread.
#[derive(Clone)]
pub struct Feed {
    log: LogReader,
    /// Also what wakes subscribers: any send means "look at the log again".
    expired_below_slot: watch::Sender<u64>,
    /// Kept apart, so that those who only wait for this are not woken by each commit.
    serving: watch::Sender<Result<(), Refusal>>,
    seats: Arc<Semaphore>,
}

impl Feed {
    /// A feed that refuses consumers until [`set_readiness`](Self::set_readiness) says otherwise.
    pub fn new(log: LogReader) -> Self {
        Self {
            log,
            expired_below_slot: watch::Sender::default(),
            serving: watch::Sender::new(Err(Refusal::CatchingUp(
                "catching up: the node is starting".into(),
            ))),
            seats: Arc::new(Semaphore::new(MOST_SUBSCRIBERS)),
        }
    }

    /// Wakes subscribers. Call it after each commit that holds an event.
    pub fn committed(&self) {
        self.expired_below_slot.send_modify(|_| {});
    }

    /// Says that the log will take no more sets of slots below `slot`. Call it as the window moves: it ends
    /// the slots that a consumer began on another log and that this one never saw.
    pub fn expire_below(&self, slot: u64) {
        self.expired_below_slot.send_if_modified(|below| std::mem::replace(below, slot) != slot);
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
    pub async fn subscribe(
        &self,
        request: impl Into<SubscribeRequest>,
    ) -> Result<Subscriber, Refusal> {
        let request = request.into();
        let if_too_old = if request.gap_if_too_old { IfTooOld::Gap } else { IfTooOld::Refuse };
        let start = Start::from(request);
        self.check_serving()?;
        let seat = (self.seats.clone().try_acquire_owned()).map_err(|_| {
            Refusal::Busy(format!("the node already has {MOST_SUBSCRIBERS} subscribers"))
        })?;
        let log = self.log.clone();
        let opening = keelway_pool::run(Queue::Host, move || {
            Subscription::open_with(log, &start, if_too_old)
        });
        let subscription = opening.await?;
        Ok(Subscriber::new(
            subscription,
            self.expired_below_slot.subscribe(),
            self.serving.subscribe(),
            seat,
        ))
    }

    pub(crate) fn check_serving(&self) -> Result<(), Refusal> {
        self.serving.borrow().clone()
    }

    pub(crate) fn watch_serving(&self) -> watch::Receiver<Result<(), Refusal>> {
        self.serving.subscribe()
    }
}
