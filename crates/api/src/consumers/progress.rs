//! How far each consumer has got. Only what it has read from its socket counts.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use keelway_proto::{ConsumerStatus, Refusal};
use parking_lot::Mutex;

use crate::consumers::latency::{Latencies, age};
use crate::limits::client::{Caller, Role};
use crate::limits::quota::{Permit, Quota};
use crate::transport::connection::MOST_UNREAD_BYTES;

/// How many subscriptions one client may have open at once.
pub const MOST_SUBSCRIBERS: usize = 32;
/// About what the kernel counts for a write, besides its bytes.
const WRITE_OVERHEAD_BYTES: usize = 1024;

#[derive(Default)]
pub(crate) struct Consumers {
    /// One for local clients, and one for each role of remote ones.
    quotas: Mutex<HashMap<Option<Role>, Arc<Quota>>>,
    /// Each consumer that the ledger times its commits for holds one of these: early followers the second.
    audience: [Arc<()>; 2],
    open: Mutex<Vec<Weak<Consumer>>>,
    pub latency: Arc<Latencies>,
    /// The highest event that any of them has been given.
    last_given: Arc<AtomicU64>,
}

/// Counts as a subscriber until it is dropped.
pub(crate) struct Consumer {
    pub caller: Caller,
    _permit: Permit,
    _in_audience: Option<Arc<()>>,
    /// The lowest slot that it wants, if it is a follower.
    follows_from: Mutex<Option<u64>>,
    /// The lowest slot that it has been told is `missing`, until it lacks no ancestor.
    lowest_missing: Mutex<Option<u64>>,
    /// The last batches, oldest first: all that the socket may still hold, and one more.
    written: Mutex<VecDeque<Written>>,
    latency: Arc<Latencies>,
    last_given: Arc<AtomicU64>,
}

#[derive(Clone, Copy)]
struct Written {
    /// The next event after the batch, and when the one before was logged.
    progress: (u64, u64),
    /// Of this batch and all earlier ones, as the socket counts them.
    total_bytes: usize,
}

/// Goes with a batch, and is dropped once that is written.
pub(crate) struct Receipt {
    pub consumer: Arc<Consumer>,
    pub progress: (u64, u64),
    /// Its size on a socket.
    pub bytes: usize,
    /// When each live range in the batch became recoverable.
    pub ready_unix_us: Vec<u64>,
}

impl Consumers {
    pub fn admit(&self, caller: Caller, is_early: bool) -> Result<Arc<Consumer>, Refusal> {
        let (role, quota) =
            (caller.client.role(), || Quota::with_share("subscriptions", MOST_SUBSCRIBERS));
        let _permit =
            self.quotas.lock().entry(role).or_insert_with(quota).take(&caller.client, 1)?;
        // An early follower delays the others' commits, which a reader's token must not be able to do.
        let _in_audience =
            (role != Some(Role::Reader)).then(|| self.audience[usize::from(is_early)].clone());
        let mut open = self.open.lock();
        open.retain(|consumer| consumer.strong_count() > 0);
        let latency = self.latency.clone();
        let consumer = Arc::new(Consumer {
            caller,
            _permit,
            _in_audience,
            follows_from: Mutex::default(),
            lowest_missing: Mutex::default(),
            written: Mutex::default(),
            latency,
            last_given: self.last_given.clone(),
        });
        open.push(Arc::downgrade(&consumer));
        Ok(consumer)
    }

    pub fn last_given(&self) -> u64 {
        self.last_given.load(SeqCst)
    }

    /// Clients of entries need no chain, and a reader's token must not be able to fail the status.
    pub fn lowest_followed(&self) -> Option<u64> {
        self.lowest(|it| *it.follows_from.lock())
    }

    pub fn lowest_missing(&self) -> Option<u64> {
        self.lowest(|it| *it.lowest_missing.lock())
    }

    fn lowest(&self, slot_of: impl Fn(&Consumer) -> Option<u64>) -> Option<u64> {
        let open = self.open.lock();
        let counted = open.iter().filter_map(Weak::upgrade).filter(|it| it.caller.steers());
        counted.filter_map(|it| slot_of(&it)).min()
    }

    pub fn early_and_other(&self) -> (usize, usize) {
        let [other, early] = self.audience.each_ref().map(|it| Arc::strong_count(it) - 1);
        (early, other)
    }

    pub fn status(&self, next_seq: u64, counts: fn(&Caller) -> bool) -> Vec<ConsumerStatus> {
        let status = |consumer: Arc<Consumer>| {
            let (seq, unix_us) = consumer.progress().unwrap_or((next_seq, 0));
            let lag_events = next_seq.saturating_sub(seq);
            let is_behind = lag_events > 0 && unix_us > 0;
            let lag_ms = if is_behind { age(unix_us).as_millis() as u64 } else { 0 };
            let (name, pid) = (consumer.caller.name.clone(), consumer.caller.pid());
            ConsumerStatus { name, pid, lag_events, lag_ms }
        };
        self.open
            .lock()
            .iter()
            .filter_map(Weak::upgrade)
            .filter(|it| counts(&it.caller))
            .map(status)
            .collect()
    }
}

impl Consumer {
    pub fn note_following(&self, from_slot: Option<u64>) {
        *self.follows_from.lock() = from_slot;
    }

    /// Takes the slots that a follower's next batch calls `missing`.
    pub fn note_missing(&self, slots: impl Iterator<Item = u64>, lacks_ancestors: bool) {
        let mut lowest = self.lowest_missing.lock();
        *lowest = slots.chain(*lowest).min().filter(|_| lacks_ancestors);
    }

    pub fn note_given(&self, seq: u64) {
        self.last_given.fetch_max(seq, SeqCst);
    }

    /// The next event that it lacks, and since about when. `None` before its first batch.
    fn progress(&self) -> Option<(u64, u64)> {
        // Asked first, so that a batch which is written meanwhile counts as read.
        let unread_bytes = self.caller.unread.bytes();
        let written = self.written.lock();
        let read_bytes = written.back()?.total_bytes.saturating_sub(unread_bytes);
        let read =
            written.partition_point(|it| it.total_bytes <= read_bytes + WRITE_OVERHEAD_BYTES / 2);
        let (last_read, first_unread) = (written[read.saturating_sub(1)], written.get(read));
        Some((last_read.progress.0, first_unread.unwrap_or(&last_read).progress.1))
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        let mut written = self.consumer.written.lock();
        let before = written.back().map_or(0, |last| last.total_bytes);
        let total_bytes = before + self.bytes + WRITE_OVERHEAD_BYTES;
        written.push_back(Written { progress: self.progress, total_bytes });
        while written.get(1).is_some_and(|it| it.total_bytes + MOST_UNREAD_BYTES < total_bytes) {
            written.pop_front();
        }
        drop(written);
        self.ready_unix_us.iter().for_each(|&ready| self.consumer.latency.record(age(ready)));
    }
}
