//! Goes down the catalog's tree to the records that are wanted.

use std::collections::BTreeMap;
use std::ops::Range;

use keelway_log::LogReader;
use keelway_types::SlotSet;

use super::{Catalog, Key, SearchCache, Span, keys_before_format_4, union};
use crate::{Checkpoint, LedgerError, Logged, decode_record, split_damage};

/// The order in which a search gives segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// Oldest first.
    Log,
    /// By the lowest wanted slot that each may have.
    Slot,
}

/// What a search has found in one segment.
#[derive(Debug)]
pub struct Found {
    /// The segment.
    pub segment: u64,
    /// The wanted slots that it may have.
    pub slots: SlotSet,
    /// Their records, or the damage that hides them.
    pub records: Result<Vec<Logged>, LedgerError>,
}

/// A search of the log, which may wait for the disk. After any error, begin another.
pub struct Search<'a> {
    reader: &'a LogReader,
    cache: Option<&'a SearchCache>,
    key: Key,
    order: Order,
    first_segment: u64,
    /// The segments to look into, with the wanted slots that they may have.
    waiting: BTreeMap<(u64, u64), (Range<u64>, SlotSet)>,
    /// The checkpoints at the ends and the middle of the span that was last halved. `None` if damaged.
    checkpoints: BTreeMap<u64, Option<Checkpoint>>,
}

impl Catalog {
    /// Looks for the records that have one of the `wanted` slots as this key.
    pub fn search<'a>(
        &self,
        reader: &'a LogReader,
        key: Key,
        wanted: &SlotSet,
        order: Order,
    ) -> Search<'a> {
        let (first_segment, (waiting, checkpoints)) = (reader.segments().start, Default::default());
        let mut search =
            Search { reader, cache: None, key, order, first_segment, waiting, checkpoints };
        search.add_spans(&self.0, wanted);
        search
    }
}

impl<'a> Search<'a> {
    /// Uses and adds to what other searches of the same log have read.
    pub fn with_cache(self, cache: &'a SearchCache) -> Self {
        Self { cache: Some(cache), ..self }
    }

    /// Leaves out the segments before this one.
    pub fn from_segment(self, segment: u64) -> Self {
        Self { first_segment: self.first_segment.max(segment), ..self }
    }

    /// The next segment that may have wanted records.
    pub fn next_segment(&mut self) -> Result<Option<Found>, LedgerError> {
        self.next_up_to(u64::MAX)
    }

    /// For a search in [`Order::Slot`]: the next, unless it has only slots above `last`.
    pub fn next_up_to(&mut self, last: u64) -> Result<Option<Found>, LedgerError> {
        while let Some(next) = self.waiting.first_entry().filter(|next| next.key().0 <= last) {
            let (segments, slots) = next.remove();
            if segments.end <= self.first_segment {
                continue;
            }
            if segments.end - segments.start == 1 {
                let records = split_damage(self.read(segments.start, &slots))?;
                return Ok(Some(Found { segment: segments.start, slots, records }));
            }
            self.split(segments, &slots)?;
        }
        Ok(None)
    }

    fn read(&self, segment: u64, slots: &SlotSet) -> Result<Vec<Logged>, LedgerError> {
        let mut found = Vec::new();
        let entries = match self.cache.filter(|_| self.key == Key::Slot) {
            Some(cache) => cache.entries(self.reader, segment, slots)?,
            None => self.reader.entries_of(segment)?,
        };
        for entry in entries {
            let record = decode_record(&entry)?;
            if self.key.of(&record).is_some_and(|slot| slots.contains(slot)) {
                found.push(Logged { position: entry.position, record });
            }
        }
        Ok(found)
    }

    /// Replaces a span by its parts. If the checkpoint that follows it is damaged or older than format 4, by its halves.
    fn split(&mut self, segments: Range<u64>, wanted: &SlotSet) -> Result<(), LedgerError> {
        let Range { start, end } = segments.start.max(self.first_segment)..segments.end;
        self.checkpoints.retain(|segment, _| [start, end].contains(segment));
        let cache = self.cache;
        let mut read = || Ok(self.checkpoint(end)?.map(|after| after.catalog));
        let catalog = match cache {
            Some(cache) => cache.catalog(end, read)?,
            None => read()?,
        };
        let parts = catalog.map(|it| it.within(&(start..end)));
        let is_finer = |part: &Span| part.segments != segments;
        if let Some(parts) = parts.filter(|parts| parts.iter().any(is_finer)) {
            self.add_spans(&parts, wanted);
            return Ok(());
        }
        let middle = start.midpoint(end);
        for half in [start..middle, middle..end].into_iter().filter(|half| !half.is_empty()) {
            match self.span_of(half.clone(), end)? {
                Some(span) => self.add_spans(&[span], wanted),
                None => self.add(half, wanted.clone()),
            }
        }
        Ok(())
    }

    /// Goes by the first sound checkpoint after the segments, up to `last`.
    fn span_of(&mut self, segments: Range<u64>, last: u64) -> Result<Option<Span>, LedgerError> {
        let after = (segments.end..=last).find_map(|it| self.checkpoint(it).transpose());
        let Some(after) = after.transpose()? else { return Ok(None) };
        let keys = match &after.catalog.within(&segments)[..] {
            [] => {
                let before = self.checkpoint(segments.start)?.unwrap_or_default();
                keys_before_format_4(segments.start, &before.sequencer, &after.sequencer)
            }
            spans => union(spans),
        };
        Ok(Some(Span { segments, keys }))
    }

    fn checkpoint(&mut self, segment: u64) -> Result<Option<Checkpoint>, LedgerError> {
        if !self.checkpoints.contains_key(&segment) {
            let read = split_damage(Checkpoint::read(self.reader, segment))?;
            self.checkpoints.insert(segment, read.ok());
        }
        Ok(self.checkpoints[&segment].clone())
    }

    fn add_spans(&mut self, spans: &[Span], wanted: &SlotSet) {
        for Span { segments, keys } in spans {
            self.add(segments.clone(), keys[self.key as usize].intersection(wanted));
        }
    }

    fn add(&mut self, segments: Range<u64>, slots: SlotSet) {
        if let Some(lowest) = slots.first() {
            let rank = if self.order == Order::Slot { lowest } else { 0 };
            self.waiting.insert((rank, segments.start), (segments, slots));
        }
    }
}
