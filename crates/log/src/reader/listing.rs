//! Lists many segments at once, as a restart does.
//!
//! Each sealed segment costs two small reads, one after the other. Several threads wait for those,
//! a little ahead of the caller, so that a slow disk delays the listing far less.

use std::sync::mpsc;

use super::{Entry, LogReader};
use crate::{LogError, Position};

const MOST_THREADS: u64 = 8;
/// Fewer are not worth a thread.
const LEAST_SEGMENTS_PER_THREAD: u64 = 4;

impl LogReader {
    /// Visits every entry from the start of segment `first` on, in order, until one fails.
    /// Segments that start meanwhile are left out.
    pub fn visit_entries<E: From<LogError>>(
        &self,
        first: u64,
        mut visit: impl FnMut(&Entry) -> Result<(), E>,
    ) -> Result<(), E> {
        self.visit_segments(first, |entries| entries, |it| it.iter().try_for_each(&mut visit))
    }

    /// The same, a segment at a time. The threads also `digest` each one's entries.
    pub fn visit_segments<T: Send, E: From<LogError>>(
        &self,
        first: u64,
        digest: impl Fn(Vec<Entry>) -> T + Sync,
        mut visit: impl FnMut(T) -> Result<(), E>,
    ) -> Result<(), E> {
        let read = &|segment| self.entries_of(segment).map(&digest);
        let end = self.segments().end;
        let threads = match self.shared.folder.disk.allows_threads() {
            true => (end.saturating_sub(first) / LEAST_SEGMENTS_PER_THREAD).min(MOST_THREADS),
            false => 0,
        };
        std::thread::scope(|scope| {
            let start_thread = |number| {
                let (sender, listings) = mpsc::sync_channel(0);
                let mut own = (first + number..end).step_by(threads as usize);
                let list = move || own.try_for_each(|it| sender.send(read(it)));
                // Without the thread, the caller lists its segments.
                _ = std::thread::Builder::new()
                    .name("log-listing".into())
                    .spawn_scoped(scope, list);
                listings
            };
            let listings: Vec<_> = (0..threads).map(start_thread).collect();
            let mut turns = listings.iter().cycle();
            (first..end).try_for_each(|segment| {
                let listed = turns.next().and_then(|listings| listings.recv().ok());
                visit(listed.unwrap_or_else(|| read(segment))?)
            })
        })
    }

    /// Every entry of one segment.
    pub fn entries_of(&self, segment: u64) -> Result<Vec<Entry>, LogError> {
        self.entries_from(segment, 0)
    }

    /// Those of one segment from this offset on.
    pub fn entries_from(&self, segment: u64, offset: u32) -> Result<Vec<Entry>, LogError> {
        self.list_parts(segment, &[offset], usize::MAX)
    }

    /// The entries at these offsets of one segment. With no offset, it reads nothing.
    pub fn entries_at(&self, segment: u64, offsets: &[u32]) -> Result<Vec<Entry>, LogError> {
        self.list_parts(segment, offsets, 1)
    }

    /// Up to `most` entries from each of these offsets on.
    fn list_parts(
        &self,
        segment: u64,
        offsets: &[u32],
        most: usize,
    ) -> Result<Vec<Entry>, LogError> {
        let (mut entries, mut sealed) = (Vec::new(), None);
        for from in offsets.iter().map(|&offset| Position::new(segment, offset)) {
            let max = entries.len().saturating_add(most);
            if sealed.is_none() && !self.list_newest(from, max, &mut entries)? {
                let index = self.sealed_index(segment);
                sealed = Some(index.map_err(|error| self.unless_trimmed(from, error))?);
            }
            sealed.as_ref().inspect(|index| _ = index.list(from, max, &mut entries));
        }
        Ok(entries)
    }
}
