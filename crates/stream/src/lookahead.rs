//! Lists the records that a subscription comes to next, and tells the log which sets they name.
//!
//! Sets are logged as they are recovered and delivered in index order. After loss or a stall the two
//! orders differ by gigabytes, so the log can't guess.

use std::collections::VecDeque;

use keelway_ledger::decode_record;
use keelway_log::{LogError, LogReader, Position};
use keelway_types::{Event, Record};

use crate::{
    cursor::Cursor,
    fault::Fault,
    select::{Logged, may_read_set},
};

/// Many, since with other readers about each listing may cost a read of the segment's index.
const ENTRIES_PER_LISTING: usize = 512;
/// As many usual sets as the log reads ahead.
const LEAST_RECORDS_AHEAD: usize = 128;
/// More than a set's image holds besides its block bytes, unless it has padding.
pub(crate) const IMAGE_OVERHEAD_BYTES: usize = 512;

pub(crate) struct Lookahead {
    /// Only the kinds that matter to a subscription, which takes them from the front.
    pub records: VecDeque<(Position, Record)>,
    next: Position,
}

impl Lookahead {
    pub fn starting_at(next: Position) -> Self {
        Self { records: VecDeque::new(), next }
    }

    /// The segment that is listed next.
    pub fn segment(&self) -> u64 {
        self.next.segment()
    }

    /// Lists more if few are left. Returns false if none is left, here or in the log.
    pub fn refill(&mut self, log: &LogReader, cursor: &Cursor) -> Result<bool, Fault> {
        if let Some(&(first, _)) = self.records.front()
            && first.segment() < log.segments().start
        {
            *self = Self::starting_at(first);
        }
        if self.records.len() >= LEAST_RECORDS_AHEAD {
            return Ok(true);
        }
        let page = match log.entries(self.next, ENTRIES_PER_LISTING) {
            Ok(page) => page,
            // Better to list on a thread now, while reads are still in flight.
            Err(error @ LogError::NotInMemory) => return Err(error.into()),
            Err(error) => return self.fail_once_empty(error),
        };
        let mut sets = Vec::new();
        for entry in &page.entries {
            let position = entry.position;
            match decode_record(entry) {
                Ok(record @ Record::Event { seq, unix_us, event }) => {
                    if let Event::Range { set, bytes, .. } = event
                        && may_read_set(cursor, &Logged { position, seq, unix_us, event })
                    {
                        sets.push((set, bytes as usize + IMAGE_OVERHEAD_BYTES));
                    }
                    self.records.push_back((position, record));
                }
                Ok(record @ (Record::Started { .. } | Record::Floor { .. })) => {
                    self.records.push_back((position, record))
                }
                Ok(_) => {}
                Err(error) => {
                    self.next = position;
                    return self.fail_once_empty(error);
                }
            }
        }
        log.will_read(sets);
        self.next = page.next;
        Ok(!page.entries.is_empty() || !self.records.is_empty())
    }

    /// The records before a fault come first.
    fn fail_once_empty(&self, error: impl Into<Fault>) -> Result<bool, Fault> {
        if self.records.is_empty() { Err(error.into()) } else { Ok(true) }
    }
}
