//! A subscription as a future.
//!
//! A consumer pulls its next batch from the log when it has room for one, so a stalled consumer costs no
//! time. Fresh events come from the log's memory, on the task that asked. A backlog is read on a blocking
//! thread, a few batches ahead, so that the disk works while the socket does.

use keelway_proto::{EventBatch, Refusal};
use keelway_stream::{Polled, Subscription};
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc, watch},
    task::JoinHandle,
};

/// Keeps the socket busy while the reading thread waits for the disk.
const BATCHES_READ_AHEAD: usize = 4;

type Read = Result<EventBatch, Refusal>;

/// One consumer's subscription.
pub struct Subscriber {
    reader: Reader,
    read_ahead: (mpsc::Sender<Read>, mpsc::Receiver<Read>),
    expired_below_slot: watch::Receiver<u64>,
    serving: watch::Receiver<Result<(), Refusal>>,
    _seat: OwnedSemaphorePermit,
}

/// Who has the subscription.
enum Reader {
    /// This task. Nothing was read ahead, or the end of the log was reached.
    Here(Box<Subscription>),
    /// A blocking thread, which hands it back with whether more is left to read.
    Thread(JoinHandle<(Box<Subscription>, bool)>),
    /// The runtime is shutting down.
    Gone,
}

impl Subscriber {
    pub(crate) fn new(
        subscription: Subscription,
        expired_below_slot: watch::Receiver<u64>,
        serving: watch::Receiver<Result<(), Refusal>>,
        seat: OwnedSemaphorePermit,
    ) -> Self {
        let (reader, read_ahead) =
            (Reader::Here(Box::new(subscription)), mpsc::channel(BATCHES_READ_AHEAD));
        Self { reader, read_ahead, expired_below_slot, serving, _seat: seat }
    }

    /// Waits for the next events. The first batch comes at once. Dropping a pending call loses no event.
    pub async fn next_batch(&mut self) -> Result<EventBatch, Refusal> {
        loop {
            if let Reader::Thread(thread) = &mut self.reader {
                let handed_back = tokio::select! {
                    biased;
                    handed_back = thread => handed_back,
                    Some(read) = self.read_ahead.1.recv() => return read,
                };
                let Ok((subscription, more_is_left)) = handed_back else {
                    self.reader = Reader::Gone;
                    continue;
                };
                self.reader = Reader::Here(subscription);
                if more_is_left {
                    let read = self.read_ahead.1.try_recv();
                    self.start_thread();
                    let Ok(read) = read else { continue };
                    return read;
                }
            }
            if let Ok(read) = self.read_ahead.1.try_recv() {
                return read;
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
            let queue = self.read_ahead.0.clone();
            self.reader = Reader::Thread(tokio::task::spawn_blocking(move || {
                let more_is_left = read_while_there_is_room(&mut subscription, &queue);
                (subscription, more_is_left)
            }));
        }
    }
}

/// Never waits for the consumer, so a stalled one holds no thread. Returns whether more is left to read.
fn read_while_there_is_room(subscription: &mut Subscription, queue: &mpsc::Sender<Read>) -> bool {
    while let Ok(room) = queue.try_reserve() {
        let Some(read) = subscription.poll().transpose() else { return false };
        let failed = read.is_err();
        room.send(read);
        if failed {
            return false;
        }
    }
    true
}
