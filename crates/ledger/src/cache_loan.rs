//! More memory for the log's cache, while many sets wait for an earlier one.
//!
//! A block whose parity comes last is delivered only once all of its data is logged. Its first sets
//! would have left the cache by then, and a disk gives small sets too slowly to catch up with it.

use std::time::Duration;

use crate::Ledger;

/// With this much more, the usual cache holds a block of full load and a third of the next.
pub const CACHE_LOAN_BYTES: usize = 32 << 20;
/// Fewer sets fit in the usual cache, whatever their shape.
const MANY_SETS: usize = 256;
const COUNT_EVERY: Duration = Duration::from_millis(5);
/// The cache keeps nothing for longer, so consumers have that long to read those sets.
const KEPT_FOR: Duration = Duration::from_secs(1);

const _: () = assert!(keelway_log::BLOB_CELL_BYTES == keelway_fragment::CELL_BYTES);

#[derive(Default)]
pub(crate) struct CacheLoan {
    is_offered: bool,
    next_count: Duration,
    needed_until: Duration,
    bytes: usize,
}

impl Ledger {
    /// Says whether the node can spare [`CACHE_LOAN_BYTES`]. The next step acts on it.
    pub fn offer_cache_loan(&mut self, is_offered: bool) {
        self.pace.cache_loan.is_offered = is_offered;
    }

    /// What the cache may hold now beyond its own size.
    pub fn cache_loan_bytes(&self) -> usize {
        self.pace.cache_loan.bytes
    }

    pub(crate) fn review_cache_loan(&mut self, now: Duration) {
        let loan = &mut self.pace.cache_loan;
        if loan.is_offered && now >= loan.next_count {
            loan.next_count = now + COUNT_EVERY;
            if self.sequencer.undelivered_sets() >= MANY_SETS {
                loan.needed_until = now + KEPT_FOR;
            }
        }
        let bytes = if loan.is_offered && now < loan.needed_until { CACHE_LOAN_BYTES } else { 0 };
        if std::mem::replace(&mut loan.bytes, bytes) != bytes {
            self.log().reader().lend_to_cache(bytes);
        }
    }
}
