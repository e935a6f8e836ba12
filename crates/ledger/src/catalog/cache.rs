//! Remembers what searches have read, so that the next ones need not read it again.
//!
//! Slots that are filled late lie scattered, and a span then names far too many. Thousands of small blocks are
//! looked up one at a time, and each would otherwise decode every record of many segments.

use std::collections::VecDeque;
use std::sync::Arc;

use keelway_log::{Entry, LogReader};
use keelway_types::SlotSet;
use parking_lot::Mutex;

use super::{Catalog, Key};
use crate::{LedgerError, decode_record};

/// 3 MiB, which is about 20 segments of the smallest usual sets.
const MOST_RECORDS: usize = 3 << 17;
const MOST_SEGMENTS: usize = 256;
/// Each takes a few kB.
const MOST_CATALOGS: usize = 16;

/// For all searches of one log. A durable record never changes, so nothing here goes out of date.
#[derive(Default)]
pub struct SearchCache {
    /// The one that was used last is first.
    segments: Mutex<VecDeque<Segment>>,
    /// Those of the checkpoints of these segments, newest first.
    catalogs: Mutex<VecDeque<(u64, Catalog)>>,
}

/// A segment's number, how many records it had at its last use, and their places.
type Segment = (u64, usize, Arc<Mutex<Places>>);

/// Where one segment has the records of each slot.
#[derive(Default)]
struct Places {
    /// The low half of a record's [`Key::Slot`], and its offset, in log order.
    records: Vec<(u32, u32)>,
    /// The offset of the last record that was read.
    last_read: Option<u32>,
    is_complete: bool,
}

impl Places {
    fn read_on(&mut self, reader: &LogReader, segment: u64) -> Result<(), LedgerError> {
        let is_sealed = segment + 1 < reader.segments().end;
        let from = self.last_read.map_or(0, |offset| offset + 1);
        for entry in reader.entries_from(segment, from)? {
            let (slot, offset) = (Key::Slot.of(&decode_record(&entry)?), entry.position.offset());
            self.records.extend(slot.map(|slot| (slot as u32, offset)));
            self.last_read = Some(offset);
        }
        if is_sealed {
            self.is_complete = true;
            self.records.shrink_to_fit();
        }
        Ok(())
    }

    /// The offsets of the records of these slots, and perhaps of some others.
    fn offsets_of(&self, slots: &SlotSet) -> Vec<u32> {
        let Some((first, last)) = slots.first().zip(slots.last()) else { return Vec::new() };
        let may_be_wanted = |low_half: u32| {
            let above_first = u64::from(low_half.wrapping_sub(first as u32));
            last - first > u32::MAX.into()
                || above_first <= last - first && slots.contains(first + above_first)
        };
        self.records.iter().filter(|it| may_be_wanted(it.0)).map(|it| it.1).collect()
    }
}

impl SearchCache {
    /// The segment's entries that have one of `slots` as [`Key::Slot`], and perhaps some others.
    pub(super) fn entries(
        &self,
        reader: &LogReader,
        segment: u64,
        slots: &SlotSet,
    ) -> Result<Vec<Entry>, LedgerError> {
        let shared = self.places_of(segment);
        let mut places = shared.lock();
        let read = if places.is_complete { Ok(()) } else { places.read_on(reader, segment) };
        let (offsets, records) = (places.offsets_of(slots), places.records.capacity());
        drop(places);
        self.note_size(segment, records);
        read?;
        Ok(reader.entries_at(segment, &offsets)?)
    }

    fn places_of(&self, segment: u64) -> Arc<Mutex<Places>> {
        let mut segments = self.segments.lock();
        let known = segments.iter().position(|it| it.0 == segment);
        let used = known.and_then(|at| segments.remove(at)).unwrap_or((segment, 0, Arc::default()));
        segments.push_front(used.clone());
        used.2
    }

    fn note_size(&self, segment: u64, records: usize) {
        let (mut segments, mut kept) = (self.segments.lock(), 0);
        segments.truncate(MOST_SEGMENTS);
        segments.retain_mut(|(number, size, _)| {
            *size = if *number == segment { records } else { *size };
            kept += *size;
            kept <= MOST_RECORDS
        });
    }

    /// The catalog in the segment's checkpoint. Unless that is remembered, `read` gives it, or `None` if it is damaged.
    pub(super) fn catalog(
        &self,
        segment: u64,
        read: impl FnOnce() -> Result<Option<Catalog>, LedgerError>,
    ) -> Result<Option<Catalog>, LedgerError> {
        if let Some((_, known)) = self.catalogs.lock().iter().find(|it| it.0 == segment) {
            return Ok(Some(known.clone()));
        }
        Ok(read()?.inspect(|catalog| {
            let mut catalogs = self.catalogs.lock();
            catalogs.truncate(MOST_CATALOGS - 1);
            catalogs.push_front((segment, catalog.clone()));
        }))
    }
}
