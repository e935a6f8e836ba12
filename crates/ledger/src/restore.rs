//! What a start reads of the log.

use keelway_log::{Entry, LogReader};
use keelway_sequencer::{LateBlocks, Sequencer};
use keelway_types::{MemoryLimits, Now, Record, Seats, SlotSet};

use crate::unloaded::Loading;
use crate::{Catalog, Checkpoint, Key, Ledger, LedgerError, Mark, Order, decode_record, torn_sets};

pub(crate) struct Restored {
    pub sequencer: Sequencer,
    pub marks: Vec<Mark>,
    pub catalog: Catalog,
    pub last_record: Option<Record>,
    pub loading: Loading,
}

/// Reads the newest checkpoint, and the records of every slot that it does not call closed.
pub(crate) fn restore(
    reader: &LogReader,
    memory: MemoryLimits,
    seats: Seats,
) -> Result<Restored, LedgerError> {
    let segments = reader.segments();
    let newest = segments.clone().next_back();
    let checkpoint = match newest {
        Some(newest) => Checkpoint::read_stored(reader, newest)?,
        None => Checkpoint::default(),
    };
    let mut catalog = newest.map(|it| Catalog::at(it, &checkpoint)).unwrap_or_default();
    let Checkpoint { mut marks, sequencer: mut snapshot, slots_to_leave, .. } = checkpoint;
    // This checkpoint does not list the slots that ended without a block, so the segments are read for
    // them.
    if snapshot.late.is_none() {
        snapshot.late.insert(LateBlocks::default()).unread_below = newest.unwrap_or(0);
    }
    let first = snapshot.replay_from_segment.or(newest).map(|first| first.max(segments.start));
    let mut sequencer = Sequencer::new(reader.chain_version(), memory, snapshot)
        .under(reader.rules())
        .with_seats(seats);
    slots_to_leave.iter().for_each(|&(slot, segment)| sequencer.leave_unloaded(slot, segment));
    let mut last_record = None;
    let needed = |entries: Vec<Entry>| {
        let mut records = Vec::new();
        for entry in &entries {
            let record = decode_record(entry)?;
            let is_left = Sequencer::slot_if_needless(&record)
                .is_some_and(|it| slots_to_leave.binary_search_by_key(&it, |left| left.0).is_ok());
            if !is_left || Some(entry.position.segment()) == newest {
                records.push((record, entry.position));
            }
        }
        Ok::<_, LedgerError>(records)
    };
    reader.visit_segments(first.unwrap_or_default(), needed, |records| {
        for (record, position) in &records? {
            if let Record::Started { mark } = *record
                && Some(position.segment()) == newest
            {
                marks.push(Mark { mark, first_seq: sequencer.next_seq() });
            }
            sequencer.replay(record, *position);
            catalog.note(record, *position);
            last_record = Some(*record);
        }
        Ok::<_, LedgerError>(())
    })?;
    let loading = Loading::of(first.unwrap_or_default()..segments.end);
    Ok(Restored { sequencer, marks, catalog, last_record, loading })
}

impl Ledger {
    /// Reads a slot's sets at once, if they are still [unloaded](crate::unloaded). It can take as long as
    /// a start, so no packet may cause it on a live node.
    pub(crate) fn load(&mut self, slot: u64, now: Now) {
        if self.sequencer.is_unloaded(slot) {
            // A slot that lacks sets afterwards is closed.
            _ = self.read_sets_of(slot);
            self.collect_torn_sets();
            self.sequencer.end_loading(slot, now, &mut self.journal);
        }
    }

    /// Has the owner told that the torn sets are not finished, when it is told of their slots.
    pub(crate) fn collect_torn_sets(&mut self) {
        self.sequencer.collect_again(torn_sets(&self.log().reader()).map(|(_, claim)| claim.key));
    }

    fn read_sets_of(&mut self, slot: u64) -> Result<(), LedgerError> {
        let (reader, wanted) = (self.log().reader(), SlotSet::from_iter([slot]));
        // The journal's catalog may need a checkpoint that is not durable yet.
        let mut search = self.catalog_at_start.search(&reader, Key::Slot, &wanted, Order::Log);
        while let Some(found) = search.next_segment()? {
            found.records?.iter().for_each(|it| self.sequencer.load(&it.record, it.position));
        }
        Ok(())
    }
}
