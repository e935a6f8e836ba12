//! What a start reads of the log.

use keelway_log::LogReader;
use keelway_sequencer::{LateBlocks, Sequencer};
use keelway_types::{MemoryLimits, Record};

use crate::{Catalog, Checkpoint, LedgerError, Mark, decode_record};

pub(crate) struct Restored {
    pub sequencer: Sequencer,
    pub marks: Vec<Mark>,
    pub catalog: Catalog,
    pub last_record: Option<Record>,
}

/// Reads the newest checkpoint, and the records of every slot that it does not call closed.
pub(crate) fn restore(reader: &LogReader, memory: MemoryLimits) -> Result<Restored, LedgerError> {
    let segments = reader.segments();
    let newest = segments.clone().next_back();
    let checkpoint = match newest {
        Some(newest) => Checkpoint::read_stored(reader, newest)?,
        None => Checkpoint::default(),
    };
    let mut catalog = newest.map(|it| Catalog::at(it, &checkpoint)).unwrap_or_default();
    let Checkpoint { mut marks, sequencer: mut snapshot, .. } = checkpoint;
    // This checkpoint does not list the slots that ended without a block, so the segments are read for
    // them.
    if snapshot.late.is_none() {
        snapshot.late.insert(LateBlocks::default()).unread_below = newest.unwrap_or(0);
    }
    let first = snapshot.replay_from_segment.or(newest).map(|first| first.max(segments.start));
    let mut sequencer = Sequencer::new(reader.chain_version(), memory, snapshot);
    let mut last_record = None;
    reader.visit_entries(first.unwrap_or_default(), |entry| {
        let record = decode_record(entry)?;
        if let Record::Started { mark } = record
            && Some(entry.position.segment()) == newest
        {
            marks.push(Mark { mark, first_seq: sequencer.next_seq() });
        }
        sequencer.replay(&record, entry.position);
        catalog.note(&record, entry.position);
        last_record = Some(record);
        Ok::<_, LedgerError>(())
    })?;
    Ok(Restored { sequencer, marks, catalog, last_record })
}
