//! Tells the log which sets a subscription will read next.
//!
//! Sets are logged as they are recovered and delivered in index order. After loss or a stall the two
//! orders differ by megabytes, so the log can't guess.

use keelway_ledger::decode_record;
use keelway_log::{LogReader, Position};
use keelway_reassembly::{Event, Record};

use crate::{
    cursor::Cursor,
    select::{Logged, may_read_set},
};

/// The log is told of this much at a time, and works between one and two such groups ahead.
const GROUP_BYTES: usize = 3 << 20;
const ENTRIES_PER_GROUP: usize = 512;
/// More than a set's image holds besides its block bytes, unless it has padding.
const IMAGE_OVERHEAD_BYTES: usize = 512;

/// The last group that the log was told of.
#[derive(Default)]
pub(crate) struct Lookahead {
    start: Position,
    end: Position,
}

impl Lookahead {
    /// Keeps ahead of a subscription that is at `position`. Errors are left for it to meet.
    pub fn keep_ahead(&mut self, log: &LogReader, cursor: &Cursor, position: Position) {
        while self.start <= position && log.can_prefetch() {
            let start = self.end.max(position);
            let Ok(page) = log.entries(start, ENTRIES_PER_GROUP) else { return };
            if page.entries.is_empty() {
                return;
            }
            let (mut sets, mut total_bytes, mut end) = (Vec::new(), 0, start);
            for entry in &page.entries {
                end = entry.position.after();
                if let Ok(Record::Event { seq, unix_us, event }) = decode_record(entry)
                    && let Event::Range { set, bytes, .. } = event
                    && may_read_set(
                        cursor,
                        &Logged { position: entry.position, seq, unix_us, event },
                    )
                {
                    sets.push((set, bytes as usize + IMAGE_OVERHEAD_BYTES));
                    total_bytes += bytes as usize;
                    if total_bytes >= GROUP_BYTES {
                        break;
                    }
                }
            }
            log.prefetch(sets);
            *self = Self { start, end };
        }
    }
}
