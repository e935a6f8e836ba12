//! Receipts: a second durable write after each commit, which says that the first has ended.
//!
//! A crash during a commit and damage just after it leave the same bytes. Readers see a commit only
//! once its receipt is durable, so one that has none can be discarded, and one that has can't be torn.
//!
//! The file is a ring of blocks, each with one commit's start and end. A receipt is overwritten only
//! after a later commit has said that its commit is durable, and has been shown itself.
//!
//! A receipt always holds for the file that its commit went to. It holds for a copy of that file too,
//! unless the copy is older than the receipts, as in a backup of a running node.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::folder::{Folder, SegmentFile};
use crate::format::{SUM_BYTES, put};
use crate::{BLOCK_BYTES, Blocks, DiskFile, LogError, Position, WriteError};

pub const NAME: &str = "receipts";
/// The ring is sized for this many commits in flight.
pub const MOST_IN_FLIGHT: usize = 6;
const RING_BLOCKS: usize = 2 * MOST_IN_FLIGHT;
pub const FILE_BYTES: usize = RING_BLOCKS * BLOCK_BYTES;
const FRAME_BYTES: usize = SUM_BYTES + 2 * size_of::<Position>() + size_of::<u64>();

/// Where a commit starts and ends, and the [id](DiskFile::id) of the file that it went to.
type CommitAndFileId = (Range<Position>, u64);

/// The file as a start finds it.
#[derive(Default)]
pub struct Stored {
    file: Option<Arc<dyn DiskFile>>,
    /// A block that is damaged has no commit.
    blocks: Vec<io::Result<Option<CommitAndFileId>>>,
}

impl Stored {
    pub fn read(folder: &Folder) -> Result<Self, LogError> {
        let file = match folder.disk.open(NAME) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            opened => opened.map_err(|cause| failed(folder, "open", cause))?,
        };
        let decode = |block: &[u8]| {
            let body = folder.secret.unseal(Position::default(), block.get(..FRAME_BYTES)?)?;
            borsh::from_slice(body).ok().map(|(start, end, file)| (start..end, file))
        };
        let blocks = match file.read(0, FILE_BYTES) {
            Ok(ring) => ring.chunks(BLOCK_BYTES).map(|block| Ok(decode(block))).collect(),
            Err(_) => (0..RING_BLOCKS)
                .map(|place| Ok(decode(&file.read(offset_of(place), BLOCK_BYTES)?)))
                .collect(),
        };
        Ok(Self { file: Some(file), blocks })
    }

    /// The segment's commits that have a receipt. Beside a log of a format that has none, the receipts
    /// were left over when a backup was put back.
    pub fn commits_in(&self, file: &SegmentFile) -> impl Iterator<Item = &CommitAndFileId> {
        let all = self.blocks.iter().flatten().flatten().filter(|_| !file.folder.predates_receipts);
        all.filter(|(commit, _)| commit.start.segment() == file.segment)
    }

    /// Erases the receipts from `end` on, and any block that may hide one. They are of commits that
    /// were rolled back or that followed a torn one, and would make whatever is there next pass for damage.
    pub fn erase_from(&self, folder: &Folder, end: Position) -> Result<(), LogError> {
        let Some(file) = &self.file else { return Ok(()) };
        let is_stale = |place: &usize| match &self.blocks[*place] {
            Ok(commit) => commit.as_ref().is_some_and(|(commit, _)| commit.start >= end),
            Err(_) => true,
        };
        let erase = |place| file.write_durably(offset_of(place), &Blocks::zeroed(BLOCK_BYTES));
        match (0..self.blocks.len()).filter(is_stale).try_for_each(erase) {
            // A copy-on-write file system needs room even to overwrite.
            Err(cause) if cause.is_full() => file.truncate(0).and_then(|()| file.sync()),
            erased => erased,
        }
        .map_err(|cause| failed(folder, "write", cause))
    }
}

/// The file, open for writing.
pub struct Ring {
    file: Arc<dyn DiskFile>,
    next: usize,
}

impl Ring {
    /// Makes the file at its full size if need be, so that no receipt needs new room.
    pub fn open(folder: &Folder) -> Result<Self, LogError> {
        let open = || {
            let file = folder.disk.open_for_overwriting(NAME)?;
            let made = file.size()? as usize / BLOCK_BYTES;
            if made < RING_BLOCKS {
                let rest = Blocks::zeroed((RING_BLOCKS - made) * BLOCK_BYTES);
                file.write_durably(offset_of(made), &rest)?;
            }
            Ok(Self { file, next: 0 })
        };
        let ring = open().map_err(|cause| failed(folder, "write", cause))?;
        folder.sync()?;
        Ok(ring)
    }

    /// The receipt of the next commit.
    pub fn receipt_for(&mut self, commit: Range<Position>) -> Receipt {
        let offset = offset_of(self.next);
        self.next = (self.next + 1) % RING_BLOCKS;
        Receipt { file: self.file.clone(), offset, commit }
    }
}

/// A receipt that is yet to be written.
pub struct Receipt {
    file: Arc<dyn DiskFile>,
    offset: u64,
    commit: Range<Position>,
}

impl Receipt {
    /// Call it once the commit is durable in `segment`.
    pub fn write(&self, segment: &SegmentFile) -> Result<(), LogError> {
        let (folder, mut block) = (&segment.folder, Blocks::zeroed(BLOCK_BYTES));
        put(&(self.commit.start, self.commit.end, segment.id()), &mut block[SUM_BYTES..]);
        folder.secret.seal(Position::default(), &mut block[..FRAME_BYTES]);
        let written = self.file.write_durably(self.offset, &block);
        written.map_err(|cause| failed(folder, "write and sync", cause))
    }
}

fn offset_of(place: usize) -> u64 {
    (place * BLOCK_BYTES) as u64
}

fn failed(folder: &Folder, action: &'static str, cause: io::Error) -> LogError {
    LogError::io(action, folder.disk.folder().join(NAME), cause)
}
