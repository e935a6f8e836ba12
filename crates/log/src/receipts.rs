//! The file `receipts` of format 3, which had the job of [commit copies](crate::commit_copy). It is only read,
//! and is removed once a commit of this format is durable.
//!
//! It is a ring of blocks, each with the start and end of a commit that was durable. A receipt always holds
//! for the file that its commit went to. It holds for a copy of that file too, unless the copy is older than
//! the receipts, as in a backup of a running node.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::folder::{Folder, SegmentFile};
use crate::format::SUM_BYTES;
use crate::{BLOCK_BYTES, Blocks, DiskFile, LogError, Position, WriteError};

pub const NAME: &str = "receipts";
const RING_BLOCKS: usize = 12;
const FILE_BYTES: usize = RING_BLOCKS * BLOCK_BYTES;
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

    pub fn has_file(&self) -> bool {
        self.file.is_some()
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

/// Removes the file, if there is one. If it stays, it only names commits that are durable.
pub fn remove(folder: &Folder) {
    _ = folder.disk.remove(NAME);
}

fn offset_of(place: usize) -> u64 {
    (place * BLOCK_BYTES) as u64
}

fn failed(folder: &Folder, action: &'static str, cause: io::Error) -> LogError {
    LogError::io(action, folder.disk.folder().join(NAME), cause)
}
