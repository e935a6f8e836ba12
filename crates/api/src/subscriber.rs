//! A subscription as a future.
//!
//! A consumer pulls its next batch from the log when it has room for one, so a stalled consumer costs no
//! time and holds no batch. Events come from the log's memory, on the task that asked. The log reads a
//! backlog ahead, and a thread of the pool waits for what has not come yet.

use futures_util::{FutureExt, future::BoxFuture};
use keelway_pool::Queue;
use keelway_proto::{EventBatch, Refusal};
use keelway_stream::{Polled, Subscription};
use tokio::sync::{OwnedSemaphorePermit, watch};

type Read = Result<Option<EventBatch>, Refusal>;

/// One consumer's subscription.
pub struct Subscriber {
    reader: Reader,
    expired_below_slot: watch::Receiver<u64>,
    serving: watch::Receiver<Result<(), Refusal>>,
    _seat: OwnedSemaphorePermit,
}

/// Who has the subscription.
enum Reader {
    /// This task.
    Here(Box<Subscription>),
    /// A thread of the pool, which hands it back with what one poll gave.
    Thread(BoxFuture<'static, (Box<Subscription>, Read)>),
    /// Only while it changes hands.
    Gone,
}

impl Subscriber {
    pub(crate) fn new(
        subscription: Subscription,
        expired_below_slot: watch::Receiver<u64>,
        serving: watch::Receiver<Result<(), Refusal>>,
        seat: OwnedSemaphorePermit,
    ) -> Self {
        let reader = Reader::Here(Box::new(subscription));
        Self { reader, expired_below_slot, serving, _seat: seat }
    }

    /// Waits for the next events. The first batch comes at once. Dropping a pending call loses no event.
    pub async fn next_batch(&mut self) -> Result<EventBatch, Refusal> {
        loop {
            if let Reader::Thread(thread) = &mut self.reader {
                let (subscription, polled) = thread.await;
                self.reader = Reader::Here(subscription);
                if let Some(batch) = polled? {
                    return Ok(batch);
                }
            }
            let Reader::Here(subscription) = &mut self.reader else {
                return Err(Refusal::Stopping);
            };
            // Both are read before the log is, so that no commit can slip in unnoticed.
            subscription.expire_below(*self.expired_below_slot.borrow_and_update());
            let stopping = *self.serving.borrow() == Err(Refusal::Stopping);
            match subscription.poll_memory() {
                Polled::Batch(batch) => return Ok(batch),
                Polled::NeedsDisk => self.start_thread(),
                Polled::CaughtUp if stopping => return Err(Refusal::Stopping),
                Polled::CaughtUp => {
                    self.expired_below_slot.changed().await.map_err(|_| Refusal::Stopping)?
                }
            }
        }
    }

    fn start_thread(&mut self) {
        if let Reader::Here(mut subscription) = std::mem::replace(&mut self.reader, Reader::Gone) {
            self.reader = Reader::Thread(
                keelway_pool::run(Queue::Subscribers, move || {
                    let polled = subscription.poll();
                    (subscription, polled)
                })
                .boxed(),
            );
        }
    }
}
