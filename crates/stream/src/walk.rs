//! Reading records in order, and searching the checkpoints.

use std::ops::{ControlFlow, Range};

use keelway_ledger::{Checkpoint, LedgerError, decode_record, split_damage};
use keelway_log::{LogReader, Position};
use keelway_sequencer::SequencerSnapshot;
use keelway_types::Record;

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

/// Reads on from the start of `segment`. Returns the position of the record that `visit` broke at, or the end.
pub(crate) fn scan(
    log: &LogReader,
    segment: u64,
    mut visit: impl FnMut(Record) -> ControlFlow<()>,
) -> Result<Position, LedgerError> {
    let (mut next, mut broke_at) = (Position::start_of(segment), None);
    walk(log, &mut next, |position, record| {
        let flow = visit(*record);
        broke_at = flow.is_break().then_some(position);
        Ok(flow)
    })?;
    Ok(broke_at.unwrap_or(next))
}

/// Where to start so as to meet all that is kept of the slots that `segment`'s snapshot has not closed.
pub fn replay_start(reader: &LogReader, segment: u64, snapshot: &SequencerSnapshot) -> Position {
    Position::start_of(snapshot.replay_from_segment.unwrap_or(segment).max(reader.segments().start))
}

/// The last of `segments` whose checkpoint can be read and passes a test that, once failed, stays failed.
/// Else the first. So only a caller that goes on to read a damaged segment fails on it.
pub fn last_segment_where(
    reader: &LogReader,
    mut segments: Range<u64>,
    passes: impl Fn(&SequencerSnapshot) -> bool,
) -> Result<u64, LedgerError> {
    while segments.end - segments.start > 1 {
        let middle = segments.start.midpoint(segments.end);
        match first_checkpoint(reader, middle..segments.end)? {
            Some((segment, before)) if passes(&before) => segments.start = segment,
            _ => segments.end = middle,
        }
    }
    Ok(segments.start)
}

/// The first of `segments` whose checkpoint can be read, and the state before it.
fn first_checkpoint(
    reader: &LogReader,
    segments: Range<u64>,
) -> Result<Option<(u64, SequencerSnapshot)>, LedgerError> {
    for segment in segments.clone() {
        // If the first can't be made again from the segments before it, no later one can.
        let read =
            if segment == segments.start { Checkpoint::read } else { Checkpoint::read_stored };
        if let Ok(checkpoint) = split_damage(read(reader, segment))? {
            return Ok(Some((segment, checkpoint.sequencer)));
        }
    }
    Ok(None)
}
