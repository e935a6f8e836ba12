//! How far each consumer has got. Only bytes that have left the node count.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use keelway_proto::{ConsumerStatus, Refusal};
use parking_lot::Mutex;

use crate::latency::{Latencies, age};
use crate::quota::Permit;

/// How many subscriptions may be open at once.
pub const MOST_SUBSCRIBERS: usize = 32;
const LONGEST_NAME: usize = 32;

/// Who a consumer says that it is.
#[derive(Clone, Debug)]
pub(crate) struct Caller {
    pub name: String,
    pub pid: Option<u32>,
}

impl Caller {
    /// Names go into metrics' labels, so only the plain start of one is kept.
    pub fn new(user_agent: &str, pid: Option<u32>) -> Self {
        let is_plain = |c: &char| c.is_ascii_alphanumeric() || "-_.".contains(*c);
        let name: String = user_agent.chars().take_while(is_plain).take(LONGEST_NAME).collect();
        Self { name: if name.is_empty() { "unnamed".into() } else { name }, pid }
    }
}

#[derive(Default)]
pub(crate) struct Consumers {
    open: Mutex<Vec<Weak<Consumer>>>,
    pub latency: Arc<Latencies>,
}

/// Counts as a subscriber until it is dropped.
pub(crate) struct Consumer {
    caller: Caller,
    /// The next event that it lacks, and when the one before was logged. `None` before its first batch.
    written: Mutex<Option<(u64, u64)>>,
    latency: Arc<Latencies>,
}

/// Goes with a batch, and is dropped once that is written.
pub(crate) struct Receipt {
    pub consumer: Arc<Consumer>,
    pub progress: (u64, u64),
    /// When each live range in the batch became recoverable.
    pub ready_unix_us: Vec<u64>,
}

/// The receipts of batches that are on their way to the encoder.
#[derive(Clone, Default)]
pub(crate) struct Outbox(pub Arc<Mutex<Vec<Receipt>>>);

/// Encoded batches. The connection drops them as it writes their last byte.
struct Unwritten {
    bytes: Bytes,
    _receipts: Vec<Receipt>,
    /// An answer takes memory until it is written, though its call may have ended.
    _permits: Arc<[Permit]>,
}

impl Outbox {
    /// Ties the receipts so far to the bytes that the encoder has made of their batches.
    pub fn attach(&self, bytes: Bytes, _permits: Arc<[Permit]>) -> Bytes {
        Bytes::from_owner(Unwritten {
            bytes,
            _permits,
            _receipts: std::mem::take(&mut self.0.lock()),
        })
    }
}

impl AsRef<[u8]> for Unwritten {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Consumers {
    pub fn admit(&self, caller: Caller) -> Result<Arc<Consumer>, Refusal> {
        let mut open = self.open.lock();
        open.retain(|consumer| consumer.strong_count() > 0);
        if open.len() >= MOST_SUBSCRIBERS {
            return Err(Refusal::Busy(format!(
                "the node already has {MOST_SUBSCRIBERS} subscribers"
            )));
        }
        let latency = self.latency.clone();
        let consumer = Arc::new(Consumer { caller, written: Mutex::default(), latency });
        open.push(Arc::downgrade(&consumer));
        Ok(consumer)
    }

    pub fn status(&self, next_seq: u64) -> Vec<ConsumerStatus> {
        let status = |consumer: Arc<Consumer>| {
            let (seq, unix_us) = consumer.written.lock().unwrap_or((next_seq, 0));
            let lag_events = next_seq.saturating_sub(seq);
            let is_behind = lag_events > 0 && unix_us > 0;
            let lag_ms = if is_behind { age(unix_us).as_millis() as u64 } else { 0 };
            let Caller { name, pid } = consumer.caller.clone();
            ConsumerStatus { name, pid, lag_events, lag_ms }
        };
        self.open.lock().iter().filter_map(Weak::upgrade).map(status).collect()
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        let mut written = self.consumer.written.lock();
        *written = written.max(Some(self.progress));
        self.ready_unix_us.iter().for_each(|&ready| self.consumer.latency.record(age(ready)));
    }
}
