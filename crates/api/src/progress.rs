//! How far each consumer has got. Only bytes that have left the node count.

use std::sync::{Arc, Weak};

use keelway_proto::{ConsumerStatus, Refusal};
use parking_lot::Mutex;

use crate::client::Caller;
use crate::latency::{Latencies, age};
use crate::quota::{Permit, Quota};

/// How many subscriptions one client may have open at once.
pub const MOST_SUBSCRIBERS: usize = 32;

pub(crate) struct Consumers {
    quota: Arc<Quota>,
    open: Mutex<Vec<Weak<Consumer>>>,
    pub latency: Arc<Latencies>,
}

impl Default for Consumers {
    fn default() -> Self {
        let quota = Quota::with_share("subscriptions", MOST_SUBSCRIBERS);
        Self { quota, open: Mutex::default(), latency: Arc::default() }
    }
}

/// Counts as a subscriber until it is dropped.
pub(crate) struct Consumer {
    caller: Caller,
    _permit: Permit,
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

impl Consumers {
    pub fn admit(&self, caller: Caller) -> Result<Arc<Consumer>, Refusal> {
        let _permit = self.quota.take(&caller.client, 1)?;
        let mut open = self.open.lock();
        open.retain(|consumer| consumer.strong_count() > 0);
        let latency = self.latency.clone();
        let consumer = Arc::new(Consumer { caller, _permit, written: Mutex::default(), latency });
        open.push(Arc::downgrade(&consumer));
        Ok(consumer)
    }

    pub fn status(&self, next_seq: u64) -> Vec<ConsumerStatus> {
        let status = |consumer: Arc<Consumer>| {
            let (seq, unix_us) = consumer.written.lock().unwrap_or((next_seq, 0));
            let lag_events = next_seq.saturating_sub(seq);
            let is_behind = lag_events > 0 && unix_us > 0;
            let lag_ms = if is_behind { age(unix_us).as_millis() as u64 } else { 0 };
            let (name, pid) = (consumer.caller.name.clone(), consumer.caller.pid());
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
