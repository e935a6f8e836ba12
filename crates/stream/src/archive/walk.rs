//! Reading records in order, and finding where a slot's records start.

use std::ops::ControlFlow;

use keelway_ledger::{Checkpoint, LedgerError, decode_record};
use keelway_log::{LogReader, Position};
use keelway_reassembly::{Record, SequencerSnapshot};

const RECORDS_PER_READ: usize = 1024;

/// Visits the records from `next` on, until `visit` breaks or the log ends. `next` follows along.
pub fn walk(
    reader: &LogReader,
    next: &mut Position,
    mut visit: impl FnMut(Position, &Record) -> Result<ControlFlow<()>, LedgerError>,
) -> Result<(), LedgerError> {
    loop {
        let page = reader.entries(*next, RECORDS_PER_READ)?;
        for entry in &page.entries {
            let flow = visit(entry.position, &decode_record(entry)?)?;
            *next = entry.position.after();
            if flow.is_break() {
                return Ok(());
            }
        }
        *next = page.next;
        if page.entries.is_empty() {
            return Ok(());
        }
    }
}

/// Where to start so as to meet all that is kept of the slots that `segment`'s snapshot has not closed.
pub fn replay_start(reader: &LogReader, segment: u64, snapshot: &SequencerSnapshot) -> Position {
    Position::start_of(snapshot.replay_from_segment.unwrap_or(segment).max(reader.segments().start))
}

/// The segment to start from for all that is kept of a slot.
pub struct FirstSegment {
    pub segment: u64,
    /// The slot had records before it.
    pub head_is_trimmed: bool,
}

/// `None` if the log is empty, or the slot was closed before its oldest segment.
pub fn first_segment_of(
    reader: &LogReader,
    slot: u64,
) -> Result<Option<FirstSegment>, LedgerError> {
    let mut candidates = reader.segments();
    if candidates.is_empty() {
        return Ok(None);
    }
    let oldest = Checkpoint::read(reader, candidates.start)?.sequencer;
    if oldest.has_begun(slot) {
        let first = FirstSegment { segment: candidates.start, head_is_trimmed: true };
        return Ok((!oldest.closed.contains(slot)).then_some(first));
    }
    while candidates.end - candidates.start > 1 {
        let middle = candidates.start.midpoint(candidates.end);
        if Checkpoint::read(reader, middle)?.sequencer.has_begun(slot) {
            candidates.end = middle;
        } else {
            candidates.start = middle;
        }
    }
    Ok(Some(FirstSegment { segment: candidates.start, head_is_trimmed: false }))
}
