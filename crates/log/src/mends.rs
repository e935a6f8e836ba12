//! Blocks that a start has to rewrite before the next commit.
//!
//! Reads give the new blocks from the start on. So a reader that may not write sees what a writer sees,
//! and a writer can wait for room on a copy-on-write file system that is full.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use crate::folder::Folder;
use crate::{BLOCK_BYTES, Blocks, LogError, Position};

#[derive(Default)]
pub struct Mends {
    blocks: Mutex<BTreeMap<Position, Bytes>>,
    /// Held during any write to earlier commits, so that none lands in a file that has been reused.
    pub writing: Mutex<()>,
}

impl Mends {
    pub fn add(&self, blocks: impl IntoIterator<Item = (Position, Bytes)>) {
        self.blocks.lock().extend(blocks);
    }

    /// What was read from `start` on, with the new blocks.
    pub fn apply(&self, start: Position, read: Bytes) -> Bytes {
        let end = Position::from(u64::from(start) + read.len() as u64);
        let blocks = self.blocks.lock();
        let mut within = blocks.range(start..end).peekable();
        if within.peek().is_none() {
            return read;
        }
        let mut bytes = read.to_vec();
        for (at, block) in within {
            let rest = &mut bytes[(at.offset() - start.offset()) as usize..];
            let len = rest.len().min(BLOCK_BYTES);
            rest[..len].copy_from_slice(&block[..len]);
        }
        bytes.into()
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.lock().is_empty()
    }

    /// Makes the new blocks durable, unless their segment has been trimmed. Returns [`Self::writing`].
    pub fn write(
        &self,
        folder: &Folder,
        oldest_segment: impl Fn() -> u64,
    ) -> Result<MutexGuard<'_, ()>, LogError> {
        let writing = self.writing.lock();
        let first = || self.blocks.lock().first_key_value().map(|(at, block)| (*at, block.clone()));
        while let Some((at, block)) = first() {
            if at.segment() >= oldest_segment() {
                folder
                    .segment(at.segment())?
                    .write_durably(at.offset(), &Blocks::holding(&block))?;
            }
            self.blocks.lock().remove(&at);
        }
        Ok(writing)
    }
}
