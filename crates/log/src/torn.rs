//! Torn blobs: those that a start found faulty when it put a commit back from its witness.
//!
//! Their records stay, and reading such a blob gives [`LogError::Torn`] until someone
//! [restores](LogReader::restore) it. The file `torn` lists them for later starts, and is written before any commit
//! vouches for theirs. If that file is lost, a read still finds each.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::folder::Folder;
use crate::format::{RECORD_HEAD_BYTES, RecordHead, SUM_BYTES};
use crate::witness::KEPT_BLOB_BYTES;
use crate::{BLOCK_BYTES, Blocks, Entry, LogError, LogReader, MAX_META_BYTES, Position};

pub const NAME: &str = "torn";
pub const UNFINISHED_NAME: &str = "torn.new";

#[derive(Default)]
pub struct Torn {
    /// Each record's meta.
    known: Mutex<BTreeMap<Position, Bytes>>,
    restored: AtomicU64,
}

impl Torn {
    pub fn note(&self, position: Position, meta: &[u8]) {
        self.known.lock().insert(position, Bytes::copy_from_slice(meta));
    }
}

impl LogReader {
    /// The records whose blobs are known to be torn. It never waits for the disk.
    pub fn torn(&self) -> Vec<Entry> {
        let known = self.folder().torn.known.lock().clone();
        let entries = known.into_iter().map(|(position, meta)| Entry { position, meta });
        entries.filter(|entry| self.segments().contains(&entry.position.segment())).collect()
    }

    /// How many torn blobs have been restored or given up since the log was opened.
    pub fn torn_blobs_ended(&self) -> u64 {
        self.folder().torn.restored.load(SeqCst)
    }

    /// Writes a torn blob back durably, and returns false if `blob` is not the one that was appended there.
    /// Its first [`KEPT_BLOB_BYTES`] may differ, since the log has kept those.
    pub fn restore(&self, position: Position, blob: &[u8]) -> Result<bool, LogError> {
        let folder = self.folder();
        let _no_file_is_reused = folder.mends.write(folder, || self.segments().start)?;
        if !self.segments().contains(&position.segment()) {
            return Ok(false);
        }
        let (file, skip) =
            (folder.segment(position.segment())?, position.offset() as usize % BLOCK_BYTES);
        let (start, mut unreadable) = (position.offset() - skip as u32, Vec::new());
        let len = skip + RECORD_HEAD_BYTES + MAX_META_BYTES + blob.len();
        let stored = file.read_noting(start, len, &mut unreadable)?;
        // The first and the last block hold other records too, which must not get what a drive misread.
        if !unreadable.is_empty() || file.read(start, len)? != stored {
            return Err(folder.damaged(position));
        }
        let head = stored.get(skip..).and_then(|it| RecordHead::parse(folder.secret, position, it));
        let head = head.ok_or_else(|| folder.damaged(position))?;
        let place = skip + head.blob_range().start..skip + head.blob_range().end;
        let blocks = stored.get(..place.end.next_multiple_of(BLOCK_BYTES));
        let Some(mut blocks) = blocks.filter(|_| place.len() == blob.len()).map(Blocks::holding)
        else {
            return Ok(false);
        };
        let kept = KEPT_BLOB_BYTES.min(blob.len());
        blocks[place.clone()][kept..].copy_from_slice(&blob[kept..]);
        if !head.matches(folder.secret, position, &blocks[place]) {
            return Ok(false);
        }
        file.write_durably(start, &blocks)?;
        folder.torn.known.lock().remove(&position);
        folder.torn.restored.fetch_add(1, SeqCst);
        Ok(true)
    }

    /// Takes a torn blob that nobody needs any more off the list.
    pub fn give_up_torn(&self, position: Position) {
        self.folder().torn.known.lock().remove(&position);
        self.folder().torn.restored.fetch_add(1, SeqCst);
        // If this fails, the next start only lists it again.
        _ = self.save_torn();
    }

    /// Lists which of the saved blobs and the `found` ones are torn. Returns whether the saved list is out of date.
    pub(crate) fn find_torn(&self, found: Vec<Position>) -> bool {
        let saved = saved(self.folder()).unwrap_or_default();
        saved.iter().chain(&found).for_each(|&position| _ = self.blob(position));
        !self.torn().iter().map(|entry| entry.position).eq(saved)
    }

    pub(crate) fn save_torn(&self) -> Result<(), LogError> {
        let (folder, positions) = (self.folder(), self.torn().into_iter().map(|it| it.position));
        let positions = Vec::from_iter(positions);
        if positions.is_empty() {
            _ = folder.disk.remove(NAME);
            return Ok(());
        }
        let frame = borsh::to_vec(&(0_u64, positions)).expect("memory takes any write");
        let mut blocks = Blocks::holding(&frame);
        folder.secret.seal(Position::default(), &mut blocks[..frame.len()]);
        folder.replace(NAME, UNFINISHED_NAME, &blocks)
    }
}

fn saved(folder: &Folder) -> Option<Vec<Position>> {
    let file = folder.disk.open(NAME).ok()?;
    let bytes = file.read(0, (file.size().ok()? as usize).next_multiple_of(BLOCK_BYTES)).ok()?;
    let count: u32 = borsh::from_slice(bytes.get(SUM_BYTES..)?.get(..size_of::<u32>())?).ok()?;
    let frame =
        bytes.get(..SUM_BYTES + size_of::<u32>() + count as usize * size_of::<Position>())?;
    borsh::from_slice(folder.secret.unseal(Position::default(), frame)?).ok()
}
