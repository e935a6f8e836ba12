//! A subscription as a future.
//!
//! A consumer pulls its next batch from the log when it has room for one, so a stalled consumer costs no
//! time and holds no batch. Events come from the log's memory, on the task that asked. The log reads a
//! backlog ahead, and the task waits for that. A thread of the pool reads whatever else is needed.

use std::sync::Arc;

use futures_util::{FutureExt, future::BoxFuture};
use keelway_pool::Queue;
use keelway_proto::{Event, EventBatch, Kind, Refusal};
use keelway_stream::{Polled, Subscription};
use tokio::sync::watch;

use crate::consumers::ended_below::EndedBelow;
use crate::consumers::frames::Batches;
use crate::consumers::progress::{Consumer, Receipt};

type Read = Result<Option<EventBatch>, Refusal>;

/// One consumer's subscription.
pub struct Subscriber {
    reader: Reader,
    ended_below: watch::Receiver<EndedBelow>,
    serving: watch::Receiver<Result<(), Refusal>>,
    consumer: Arc<Consumer>,
    /// Until then its ranges are a backlog, and their age is no latency.
    has_caught_up: bool,
    /// The last heartbeat that it was given. `None` if it wants none.
    heartbeat: Option<u64>,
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
        ended_below: watch::Receiver<EndedBelow>,
        serving: watch::Receiver<Result<(), Refusal>>,
        consumer: Arc<Consumer>,
        wants_heartbeats: bool,
    ) -> Self {
        let heartbeat = wants_heartbeats.then(|| ended_below.borrow().heartbeat);
        let reader = Reader::Here(Box::new(subscription));
        Self { reader, ended_below, serving, consumer, has_caught_up: false, heartbeat }
    }

    /// Waits for the next events. The first batch comes at once. Dropping a pending call loses no event.
    pub async fn next_batch(&mut self) -> Result<EventBatch, Refusal> {
        Ok(self.next_with_receipt().await?.0)
    }

    async fn read(&mut self) -> Result<(EventBatch, (u64, u64)), Refusal> {
        loop {
            if let Reader::Thread(thread) = &mut self.reader {
                let (subscription, polled) = thread.await;
                let progress = subscription.progress();
                self.reader = Reader::Here(subscription);
                if let Some(batch) = polled? {
                    return Ok((batch, progress));
                }
            }
            let Reader::Here(subscription) = &mut self.reader else {
                return Err(Refusal::Stopping);
            };
            // Both are read before the log is, so that no commit can slip in unnoticed.
            let below = *self.ended_below.borrow_and_update();
            subscription.expire_below(below.expired);
            subscription.abandon_below(below.abandoned);
            subscription.run_parent_timer(below.parent_timer);
            if self.heartbeat.is_some_and(|last| last != below.heartbeat) {
                self.heartbeat = Some(below.heartbeat);
                subscription.ask_for_batch();
            }
            let stopping = *self.serving.borrow() == Err(Refusal::Stopping);
            match subscription.poll_memory() {
                Polled::Batch(batch) => return Ok((batch, subscription.progress())),
                Polled::NeedsDisk => match subscription.read_under_way() {
                    Some(read) => read.await,
                    None => self.start_thread(),
                },
                Polled::CaughtUp if stopping => return Err(Refusal::Stopping),
                Polled::CaughtUp => {
                    self.has_caught_up = true;
                    self.ended_below.changed().await.map_err(|_| Refusal::Stopping)?
                }
            }
        }
    }

    fn start_thread(&mut self) {
        if let Reader::Here(mut subscription) = std::mem::replace(&mut self.reader, Reader::Gone) {
            self.reader = Reader::Thread(
                keelway_pool::run(self.consumer.caller.queue(Queue::Subscribers), move || {
                    let polled = subscription.poll();
                    (subscription, polled)
                })
                .boxed(),
            );
        }
    }
}

impl Batches for Subscriber {
    type Batch = EventBatch;

    async fn next_with_receipt(&mut self) -> Result<(EventBatch, Receipt), Refusal> {
        let (batch, progress) = self.read().await?;
        for event in &batch.events {
            if let Some(Kind::Range(range)) = &event.kind {
                keelway_stamps::handed(range.slot, range.start);
            }
        }
        self.consumer.note_given(batch.events.iter().map(|it| it.seq).max().unwrap_or(0));
        let ready = |event: &Event| match &event.kind {
            Some(Kind::Range(range)) if self.has_caught_up => Some(range.ready_unix_us),
            _ => None,
        };
        let ready_unix_us = batch.events.iter().filter_map(ready).collect();
        Ok((batch, Receipt { consumer: self.consumer.clone(), progress, bytes: 0, ready_unix_us }))
    }
}
