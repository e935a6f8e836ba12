//! Commits that wait behind the next one.
//!
//! A record gets its position when it is appended. So a caller that goes on appending through a slow
//! write must say at once where commits and segments end, or one commit would grow without bound.

use super::Log;
use crate::commit::Records;

impl Log {
    /// Ends the commit that is being appended to, unless it is empty. Later records join a further one.
    pub fn close_commit(&mut self) {
        if self.pending_bytes() > 0 {
            self.plan_ring();
            self.waiting.push_back(Records::starting_at(self.open_commit().end()));
        }
    }

    /// Whether a [closed](Self::close_commit) commit has yet to begin.
    pub fn has_closed_commit(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// How many records the commit has that is being appended to.
    pub fn pending_records(&self) -> usize {
        self.open_commit().iter().size_hint().0
    }

    /// The size of all records that readers can't see yet.
    pub fn undurable_bytes(&self) -> usize {
        self.undurable().map(|records| records.bytes).sum()
    }

    /// The number that the next segment to be [started](Self::start_segment) will have.
    pub fn next_segment(&self) -> u64 {
        let is_new_log = self.newest.is_none() && self.waiting.is_empty();
        if is_new_log { 0 } else { self.open_commit().start.segment() + 1 }
    }

    /// Takes the file for the segment that the next commit starts, if it starts one. Returns false if that
    /// file is still being made, so that [`Self::begin_commit`] would wait for the disk.
    pub fn try_take_file(&mut self) -> bool {
        if self.is_starting_segment() && self.starting_file.is_none() {
            self.starting_file = self.keeper.try_take_spare(self.pending.start.segment());
            return self.starting_file.is_some() || !self.folder.disk.allows_threads();
        }
        true
    }

    /// The last segment that must go if all closed commits are to fit within the limit.
    pub(super) fn last_segment_to_make_way(&self) -> Option<u64> {
        (self.has_closed_commit() && !self.sealed_sizes.is_empty()).then_some(())?;
        let coming = self.unwritten().map(|records| records.bytes as u64).sum::<u64>();
        let allowed = self.folder.room.shares().allowed_bytes;
        let excess = (self.reserved_bytes() + coming).checked_sub(allowed)?;
        Some(self.sealed_sizes.last_to_free(excess))
    }

    /// Whether the closed commits fill their last segment.
    pub(super) fn do_closed_commits_fill_segment(&self) -> bool {
        let end = self.open_commit().start;
        let written = self.newest.as_ref().filter(|it| it.base.file.segment == end.segment());
        let coming = self.unwritten().filter(|it| it.start.segment() == end.segment());
        let index_bytes =
            written.map_or(0, |it| it.index_bytes) + coming.map(Records::index_bytes).sum::<u32>();
        self.is_segment_full(end.offset(), index_bytes, self.options.segment_bytes)
    }

    pub(super) fn open_commit(&self) -> &Records {
        self.waiting.back().unwrap_or(&self.pending)
    }

    pub(super) fn open_commit_mut(&mut self) -> &mut Records {
        self.waiting.back_mut().unwrap_or(&mut self.pending)
    }

    pub(super) fn unwritten(&self) -> impl DoubleEndedIterator<Item = &Records> {
        std::iter::once(&self.pending).chain(&self.waiting)
    }

    pub(super) fn undurable(&self) -> impl DoubleEndedIterator<Item = &Records> {
        self.in_flight.iter().map(|commit| &*commit.records).chain(self.unwritten())
    }
}
