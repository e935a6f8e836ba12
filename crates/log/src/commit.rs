//! A commit's records, and its write, which any thread may carry out.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::commit_copy::{CommitCopy, RingShape};
use crate::folder::SegmentFile;
use crate::format::{COMMIT_HEAD_BYTES, Extent, RECORD_HEAD_BYTES, RING_HEAD_BYTES, encode_commit};
use crate::index::Index;
use crate::{BLOCK_BYTES, Blocks, LogError, Position};

/// The lists of a larger commit are not kept for the next.
const MOST_KEPT_RECORDS: usize = 512;

/// The records of one commit.
#[derive(Default)]
pub struct Records {
    pub start: Position,
    /// The records' bytes, heads included.
    pub bytes: usize,
    /// The ring of commit copies that follows them, if this commit brings one.
    pub ring: Option<RingShape>,
    records: Vec<(Position, Range<usize>, Bytes)>,
    metas: Vec<u8>,
    /// Where the replaceable blobs lie, from the commit's start.
    replaceable: Vec<Range<usize>>,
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
        self.replaceable.clear();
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

    /// Has the commit copy leave out the last record's blob.
    pub fn call_last_replaceable(&mut self) {
        let end = COMMIT_HEAD_BYTES + self.bytes;
        self.replaceable.extend(self.records.last().map(|(_, _, blob)| end - blob.len()..end));
    }

    pub fn replaceable(&self) -> impl Iterator<Item = Range<usize>> {
        self.replaceable.iter().cloned()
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

/// What a commit writes, and where.
pub struct Layout {
    pub file: SegmentFile,
    /// The length of that file before the segment began.
    pub file_bytes: u64,
    pub records: Arc<Records>,
    /// See [`CommitHead::previous`](crate::format::CommitHead::previous).
    pub previous: Extent,
    /// The offsets of the commit copy's slot.
    pub slot: Option<Range<u32>>,
    pub has_one_sync: bool,
}

impl Layout {
    fn write(&self, blocks: &mut Blocks) -> Result<(), LogError> {
        let Self { file, records, .. } = self;
        let (secret, start) = (file.folder.secret, records.start.offset());
        encode_commit(secret, records, self.previous, blocks);
        keelway_stamps::submitted(records.start.into());
        let Some(slot) = &self.slot else { return file.write_durably(start, blocks) };
        let commit_copy =
            CommitCopy::of(records, blocks, if self.has_one_sync { slot.len() } else { 0 });
        let stored = commit_copy.encode(secret, file.at(slot.start));
        // Later commits may be in flight with one that brings a ring, and its zeros must not land on their
        // commit copies. None is while the file grows, and there the zeros give the ring its room on the disk.
        if let Some(ring) =
            records.ring.filter(|_| u64::from(commit_copy.commit.end) <= self.file_bytes)
        {
            blocks.reuse_for(blocks.len() - ring.bytes());
        }
        let own_slot = (slot.start.checked_sub(start))
            .and_then(|at| blocks.get_mut(at as usize..)?.get_mut(..stored.len()));
        match own_slot {
            _ if !commit_copy.is_full => {
                file.write_durably(start, blocks)?;
                file.write_durably(slot.start, &stored)
            }
            Some(own_slot) => {
                own_slot.copy_from_slice(&stored);
                file.write_durably(start, blocks)
            }
            None => file.write_both_durably([(start, blocks), (slot.start, &stored)]),
        }
    }
}

struct Write {
    /// `None` once the commit has been shown.
    layout: Option<Layout>,
    blocks: Blocks,
    /// When it ended, by the disk's clock.
    outcome: Option<Result<Duration, LogError>>,
}

impl Write {
    fn run(&mut self) -> &Result<Duration, LogError> {
        let Self { layout, blocks, outcome } = self;
        outcome.get_or_insert_with(|| {
            let layout = layout.as_ref().expect("a commit that was shown has an outcome");
            let folder = &layout.file.folder;
            folder.priority.commit(|| layout.write(blocks))?;
            Ok(folder.disk.now())
        })
    }
}

impl CommitWrite {
    /// `blocks` is only memory. The thread that runs the write copies the records and sums them.
    pub(crate) fn new(layout: Layout, blocks: Blocks) -> Self {
        Self(Arc::new(Mutex::new(Write { layout: Some(layout), blocks, outcome: None })))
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

    /// The memory of a write that has succeeded. It lets go of the records too.
    pub(crate) fn take_blocks(&self) -> Blocks {
        let mut write = self.0.lock();
        write.layout = None;
        std::mem::take(&mut write.blocks)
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
