//! What each segment opens with, so that the segments before it can go.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_log::{Entry, LogReader, Position};
use keelway_reassembly::{Record, SequencerSnapshot};

use crate::LedgerError;

/// A cursor from an older run than this is resumed by its positions, as if its log were lost.
const MARKS_KEPT: usize = 256;

/// One run of a node on this log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// The run's random name.
    pub mark: u64,
    /// The run wrote the events from this number up to the next run's.
    pub first_seq: u64,
}

/// The state of the log just before a segment's first record.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// The latest runs, oldest first.
    pub marks: Vec<Mark>,
    /// The next event's number, and how each slot stood.
    pub sequencer: SequencerSnapshot,
}

impl Checkpoint {
    /// Reads the checkpoint that `segment` opens with.
    pub fn read(reader: &LogReader, segment: u64) -> Result<Self, LedgerError> {
        borsh::from_slice(&reader.checkpoint(segment)?)
            .map_err(|_| LedgerError::Undecodable(Position::start_of(segment)))
    }

    pub(crate) fn new(marks: &mut Vec<Mark>, sequencer: SequencerSnapshot) -> Self {
        marks.drain(..marks.len().saturating_sub(MARKS_KEPT));
        Self { marks: marks.clone(), sequencer }
    }
}

/// The record that a log entry holds.
pub fn decode_record(entry: &Entry) -> Result<Record, LedgerError> {
    Record::decode(&entry.meta).map_err(|_| LedgerError::Undecodable(entry.position))
}
