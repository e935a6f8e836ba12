//! A commit's records, and its write, which any thread may carry out.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::folder::SegmentFile;
use crate::format::{COMMIT_HEAD_BYTES, RECORD_HEAD_BYTES, RING_HEAD_BYTES};
use crate::index::Index;
use crate::witness::RingShape;
use crate::{BLOCK_BYTES, Blocks, LogError, Position};

/// The lists of a larger commit are not kept for the next.
const MOST_KEPT_RECORDS: usize = 512;

/// The records of one commit.
#[derive(Default)]
pub struct Records {
    pub start: Position,
    /// The records' bytes, heads included.
    pub bytes: usize,
    /// The ring of witnesses that follows them, if this commit brings one.
    pub ring: Option<RingShape>,
    records: Vec<(Position, Range<usize>, Bytes)>,
    metas: Vec<u8>,
}

impl Records {
    pub fn starting_at(start: Position) -> Self {
        Self { start, ..Self::default() }
    }

    /// Forgets the records, and keeps their lists' memory.
    pub fn restart_at(&mut self, start: Position) {
        (self.start, self.bytes, self.ring) = (start, 0, None);
        self.records.clear();
        self.metas.clear();
    }

    pub fn is_worth_keeping(&self) -> bool {
        self.records.len() <= MOST_KEPT_RECORDS
    }

    pub fn push(&mut self, meta: &[u8], blob: Bytes) -> Position {
        let position = self.next_position();
        self.bytes += RECORD_HEAD_BYTES + meta.len() + blob.len();
        assert!(self.bytes < 2 << 30, "a commit holds less than 2 GiB");
        self.records.push((position, self.metas.len()..self.metas.len() + meta.len(), blob));
        self.metas.extend_from_slice(meta);
        position
    }

    pub fn next_position(&self) -> Position {
        let offset = self.start.offset() as usize + COMMIT_HEAD_BYTES + self.bytes;
        Position::new(self.start.segment(), offset as u32)
    }

    /// The commit's length, as its head states it.
    pub fn len(&self) -> usize {
        let len = COMMIT_HEAD_BYTES + self.bytes;
        self.ring.map_or(len, |ring| {
            (len + RING_HEAD_BYTES).next_multiple_of(BLOCK_BYTES) + ring.bytes()
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = (Position, &[u8], &Bytes)> {
        self.records
            .iter()
            .map(|(position, meta, blob)| (*position, &self.metas[meta.clone()], blob))
    }

    pub fn blob(&self, position: Position) -> Option<Bytes> {
        let found = self.records.binary_search_by_key(&position, |record| record.0).ok()?;
        Some(self.records[found].2.clone())
    }

    /// Where the next commit of the segment starts.
    pub fn end(&self) -> Position {
        let len = self.len().next_multiple_of(BLOCK_BYTES);
        Position::new(self.start.segment(), self.start.offset() + len as u32)
    }

    /// What they add to their segment's index, which leaves out the checkpoint.
    pub fn index_bytes(&self) -> u32 {
        let listed = self.iter().skip(usize::from(self.start.offset() == 0));
        listed.map(|(_, meta, _)| Index::entry_bytes(meta) as u32).sum()
    }
}

/// The write of a commit that has [begun](crate::Log::begin_commit).
#[derive(Clone)]
pub struct CommitWrite(Arc<Mutex<Write>>);

struct Write {
    file: SegmentFile,
    offset: u32,
    blocks: Blocks,
    /// With its offset.
    witness: Option<(u32, Blocks)>,
    /// When it ended, by the disk's clock.
    outcome: Option<Result<Duration, LogError>>,
}

impl Write {
    fn run(&mut self) -> &Result<Duration, LogError> {
        let Self { file, offset, blocks, witness, outcome } = self;
        outcome.get_or_insert_with(|| {
            file.folder.priority.commit(|| {
                file.write_durably(*offset, blocks)?;
                witness.as_ref().map_or(Ok(()), |(at, witness)| file.write_durably(*at, witness))
            })?;
            Ok(file.folder.disk.now())
        })
    }
}

impl CommitWrite {
    pub(crate) fn new(
        file: SegmentFile,
        offset: u32,
        blocks: Blocks,
        witness: Option<(u32, Blocks)>,
    ) -> Self {
        Self(Arc::new(Mutex::new(Write { file, offset, blocks, witness, outcome: None })))
    }

    /// Returns once the write has ended, and carries it out unless another thread has.
    pub fn run(&self) {
        self.0.lock().run();
    }

    /// When it ended, or why it failed. A write that found no room is tried again first.
    pub(crate) fn wait(&self) -> Result<Duration, LogError> {
        let mut write = self.0.lock();
        write.outcome.take_if(|outcome| outcome.as_ref().is_err_and(LogError::is_temporary));
        write.run().clone()
    }

    /// The memory of a write that has succeeded.
    pub(crate) fn take_blocks(&self) -> Blocks {
        std::mem::take(&mut self.0.lock().blocks)
    }

    /// Like [`Self::wait`], but `None` if it may still be running.
    pub(crate) fn outcome(&self) -> Option<Result<Duration, LogError>> {
        self.0.try_lock()?.outcome.clone()
    }
}

impl std::fmt::Debug for CommitWrite {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("CommitWrite").finish_non_exhaustive()
    }
}
