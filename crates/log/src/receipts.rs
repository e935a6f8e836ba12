//! Receipts: a second durable write after each commit, which says that the first has ended.
//!
//! A crash during a commit and damage just after it leave the same bytes. Readers see a commit only
//! once its receipt is durable, so one that has none can be discarded, and one that has can't be torn.
//!
//! The file is a ring of blocks, each with one commit's start and end. A receipt is overwritten only
//! after a later commit's head has said that its commit is durable.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::folder::Folder;
use crate::format::{SUM_BYTES, put};
use crate::{BLOCK_BYTES, Blocks, DiskFile, LogError, Position};

const NAME: &str = "receipts";
/// No more commits than this are in flight.
pub const RING_BLOCKS: usize = 8;
pub const FILE_BYTES: usize = RING_BLOCKS * BLOCK_BYTES;
const FRAME_BYTES: usize = SUM_BYTES + 2 * size_of::<Position>();

/// The commits that have a receipt. A receipt that can't be read counts as none.
pub fn read(folder: &Folder) -> Result<Vec<Range<Position>>, LogError> {
    let file = match folder.disk.open(NAME) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        opened => opened.map_err(|cause| failed(folder, "open", cause))?,
    };
    let read = |place| {
        let block = file.read((place * BLOCK_BYTES) as u64, BLOCK_BYTES).ok()?;
        let body = folder.secret.unseal(Position::default(), block.get(..FRAME_BYTES)?)?;
        borsh::from_slice(body).ok().map(|(start, end)| start..end)
    };
    Ok((0..RING_BLOCKS).filter_map(read).collect())
}

/// The open file.
pub struct Ring {
    file: Arc<dyn DiskFile>,
    next: usize,
}

impl Ring {
    /// Makes the file if need be. Drops the receipts from `end` on, since other commits will go there.
    pub fn open(folder: &Folder, end: Position) -> Result<Self, LogError> {
        let mut found = read(folder)?;
        let is_stale = found.iter().any(|commit| commit.start >= end);
        found.retain(|commit| commit.start < end);
        let open = || {
            let file = folder.disk.open_for_overwriting(NAME)?;
            if is_stale || file.size()? < FILE_BYTES as u64 {
                file.write_durably(0, &encode(folder, &found, FILE_BYTES))?;
            }
            Ok(Self { file, next: 0 })
        };
        let ring = open().map_err(|cause| failed(folder, "write", cause))?;
        folder.sync()?;
        Ok(ring)
    }

    /// The receipt of the next commit.
    pub fn receipt_for(&mut self, commit: Range<Position>) -> Receipt {
        let offset = (self.next * BLOCK_BYTES) as u64;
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
    /// Call it once the commit is durable.
    pub fn write(&self, folder: &Folder) -> Result<(), LogError> {
        let block = encode(folder, std::slice::from_ref(&self.commit), BLOCK_BYTES);
        let written = self.file.write_durably(self.offset, &block);
        written.map_err(|cause| failed(folder, "write and sync", cause))
    }
}

fn encode(folder: &Folder, commits: &[Range<Position>], len: usize) -> Blocks {
    let mut blocks = Blocks::zeroed(len);
    for (commit, block) in commits.iter().zip(blocks.chunks_mut(BLOCK_BYTES)) {
        put(&(commit.start, commit.end), &mut block[SUM_BYTES..]);
        folder.secret.seal(Position::default(), &mut block[..FRAME_BYTES]);
    }
    blocks
}

fn failed(folder: &Folder, action: &'static str, cause: io::Error) -> LogError {
    LogError::io(action, folder.disk.folder().join(NAME), cause)
}
