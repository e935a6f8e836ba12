//! What each segment opens with, so that the segments before it can go.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_log::{Entry, LogError, LogReader, Position};
use keelway_sequencer::{Sequencer, SequencerSnapshot};
use keelway_types::Record;

use crate::{Catalog, LedgerError};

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
    /// Where the earlier records are. It is empty before format 4.
    #[borsh(deserialize_with = "keelway_types::read_if_present")]
    pub catalog: Catalog,
    /// See [`Sequencer::slots_to_leave`]. It is empty before format 4.
    #[borsh(deserialize_with = "keelway_types::read_if_present")]
    pub slots_to_leave: Vec<(u64, u64)>,
    /// See [`Record::FirstWindow`]. It is `None` before format 5.
    #[borsh(deserialize_with = "keelway_types::read_if_present")]
    pub first_tail: Option<u64>,
}

impl Checkpoint {
    /// The checkpoint that `segment` opens with. A damaged one is made again from the segments before it,
    /// so this fails only if those are gone or can't be listed.
    pub fn read(reader: &LogReader, segment: u64) -> Result<Self, LedgerError> {
        let damage = match Self::read_stored(reader, segment) {
            Err(error) if error.is_damage() => error,
            outcome => return outcome,
        };
        let mut first = segment;
        let mut checkpoint = loop {
            let Some(before) = first.checked_sub(1) else { break Self::default() };
            first = before;
            match Self::read_stored(reader, first) {
                Err(LedgerError::Log(LogError::Trimmed { .. })) => return Err(damage),
                Err(error) if error.is_damage() => {}
                outcome => break outcome?,
            }
        };
        for passed in first..segment {
            checkpoint = checkpoint.after(reader, passed)?;
        }
        Ok(checkpoint)
    }

    /// As [`Self::read`], for a search that may as well start from knowing nothing.
    pub fn read_or_blank(reader: &LogReader, segment: u64) -> Result<Self, LedgerError> {
        match Self::read(reader, segment) {
            Err(error) if error.is_damage() => Ok(Self::default()),
            outcome => outcome,
        }
    }

    /// The state after the segment that this one opens.
    fn after(self, reader: &LogReader, segment: u64) -> Result<Self, LedgerError> {
        let (mut catalog, mut marks) = (Catalog::at(segment, &self), self.marks);
        let mut sequencer = Sequencer::following(reader.chain_version(), self.sequencer);
        for entry in reader.entries_of(segment)? {
            let record = decode_record(&entry)?;
            if let Record::Started { mark } = record {
                marks.push(Mark { mark, first_seq: sequencer.next_seq() });
            }
            sequencer.replay(&record, entry.position);
            catalog.note(&record, entry.position);
        }
        Ok(Self::new(&mut marks, sequencer.snapshot(), catalog.before(segment + 1)))
    }

    /// The checkpoint as it is on the disk.
    pub fn read_stored(reader: &LogReader, segment: u64) -> Result<Self, LedgerError> {
        let mut stored: Self = borsh::from_slice(&reader.checkpoint(segment)?)
            .map_err(|_| LedgerError::Undecodable(Position::start_of(segment)))?;
        stored.sequencer.missed.first_tail = stored.first_tail;
        Ok(stored)
    }

    pub(crate) fn new(
        marks: &mut Vec<Mark>,
        sequencer: SequencerSnapshot,
        catalog: Catalog,
    ) -> Self {
        marks.drain(..marks.len().saturating_sub(MARKS_KEPT));
        let (slots_to_leave, first_tail) = (Vec::new(), sequencer.missed.first_tail);
        Self { marks: marks.clone(), sequencer, catalog, slots_to_leave, first_tail }
    }
}

/// The record that a log entry holds.
pub fn decode_record(entry: &Entry) -> Result<Record, LedgerError> {
    Record::decode(&entry.meta).map_err(|_| LedgerError::Undecodable(entry.position))
}

/// The inner error spoils only the part of the log that was read. After the outer one, the same read may succeed.
pub fn split_damage<T>(
    read: Result<T, LedgerError>,
) -> Result<Result<T, LedgerError>, LedgerError> {
    match read {
        Err(error) if error.is_temporary() => Err(error),
        Err(error @ LedgerError::Log(LogError::Trimmed { .. } | LogError::NotInMemory)) => {
            Err(error)
        }
        read => Ok(read),
    }
}
