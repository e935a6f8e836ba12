//! More memory for the log's cache, for the sets that wait for an earlier one, and for readers that are behind.
//!
//! A late set frees all the sets behind it at once. By then they may have left the cache of the newest
//! blobs, and reading them back takes several times as long as sending them.

use std::time::Duration;

use keelway_types::{Event, Record};

use crate::{Ledger, Logged};

/// The most that is borrowed. It holds the largest block.
pub const CACHE_LOAN_BYTES: usize = 64 << 20;
/// For each set that waits: twice the usual size, since those that were just freed need room too.
const LOAN_PER_SET_BYTES: usize = 64 << 10;
/// Readers that are up to this far apart share their reads from the disk.
const LOAN_FOR_READS_BYTES: usize = 32 << 20;
const COUNT_EVERY: Duration = Duration::from_millis(5);
/// Consumers read the freed sets meanwhile. And freeing all of a loan's pages at once would hold up the ledger.
const GIVEN_BACK_OVER: Duration = Duration::from_secs(1);
/// A consumer that keeps up has read a set this soon after its range.
const READ_WITHIN: Duration = Duration::from_millis(250);

const _: () = assert!(keelway_log::BLOB_CELL_BYTES == keelway_fragment::CELL_BYTES);

#[derive(Default)]
pub(crate) struct CacheLoan {
    offered_bytes: usize,
    next_count: Duration,
    /// The last need that the loan rose to, and when.
    peak: (usize, Duration),
    bytes: usize,
}

impl Ledger {
    /// Says how much the node can spare, up to [`CACHE_LOAN_BYTES`]. The next step acts on it.
    pub fn offer_cache_loan(&mut self, bytes: usize) {
        self.pace.cache_loan.offered_bytes = bytes;
    }

    /// What the cache may hold now beyond its own size.
    pub fn cache_loan_bytes(&self) -> usize {
        self.pace.cache_loan.bytes
    }

    pub(crate) fn review_cache_loan(&mut self, now: Duration) {
        let loan = &mut self.pace.cache_loan;
        let mut bytes = loan.bytes;
        if loan.offered_bytes > 0 && now >= loan.next_count {
            loan.next_count = now + COUNT_EVERY;
            let (peak_bytes, since) = loan.peak;
            let left = (since + GIVEN_BACK_OVER).saturating_sub(now);
            bytes = (peak_bytes as f32 * left.div_duration_f32(GIVEN_BACK_OVER)) as usize;
            let are_reads_repeated = self.journal.log.reader().are_reads_repeated();
            let needed = self.sequencer.undelivered_sets() * LOAN_PER_SET_BYTES
                + LOAN_FOR_READS_BYTES * usize::from(are_reads_repeated);
            if needed >= bytes {
                bytes = needed.min(CACHE_LOAN_BYTES);
                loan.peak = (bytes, now);
            }
        }
        let bytes = bytes.min(loan.offered_bytes);
        if std::mem::replace(&mut loan.bytes, bytes) != bytes {
            self.log().reader().lend_to_cache(bytes);
        }
    }

    /// Tells the cache which sets of these new records wait, and which have been freed.
    pub(crate) fn expect_reads(&self, durable: &[Logged]) {
        let first = durable.first().map(|it| it.position);
        let expected = durable.iter().filter_map(|logged| match logged.record {
            Record::Set(_) => Some((logged.position, Duration::MAX)),
            // A set that did not wait is read while it is among the newest.
            Record::Event { event: Event::Range { set, .. }, .. } => {
                Some((set, READ_WITHIN * u32::from(Some(set) < first)))
            }
            _ => None,
        });
        if first.is_some() {
            self.log().reader().expect_reads(expected);
        }
    }
}
