//! Torn blobs: those that a start found faulty when it put a commit back from its witness.
//!
//! Their records stay, and reading such a blob gives [`LogError::Torn`] until someone
//! [restores](LogReader::restore) it. The file `torn` lists them for later starts, and is written before any commit
//! vouches for theirs. If that file is lost, a read still finds each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::folder::Folder;
use crate::format::{RECORD_HEAD_BYTES, RecordHead};
use crate::witness::KEPT_BLOB_BYTES;
use crate::{BLOCK_BYTES, Blocks, Entry, LogError, LogReader, MAX_META_BYTES, Position};

pub const NAME: &str = "torn";
pub const UNFINISHED_NAME: &str = "torn.new";

#[derive(Default)]
pub struct Torn {
    /// Each record's meta.
    known: Mutex<BTreeMap<Position, Bytes>>,
    /// These stay torn, and no read lists them again.
    given_up: Mutex<BTreeMap<Position, Bytes>>,
    /// The record that took the place of each of those.
    replaced_by: Mutex<BTreeMap<Position, Position>>,
    /// A read that began before one of these was written back must not list it again.
    restored: Mutex<BTreeSet<Position>>,
    ended: AtomicU64,
    /// Whether the file is out of date.
    is_unsaved: AtomicBool,
}

impl Torn {
    /// Lists a blob that a read has found torn. Returns false if it has been restored since.
    pub fn note(&self, position: Position, meta: &[u8]) -> bool {
        let restored = self.restored.lock();
        let is_torn = !restored.contains(&position);
        if is_torn && !self.given_up.lock().contains_key(&position) {
            self.known.lock().insert(position, Bytes::copy_from_slice(meta));
        }
        is_torn
    }
}

impl LogReader {
    /// The records whose blobs are known to be torn. It never waits for the disk.
    pub fn torn(&self) -> Vec<Entry> {
        self.kept_entries(&self.folder().torn.known)
    }

    /// Those that were [given up](Self::give_up_torn).
    pub fn given_up(&self) -> Vec<Entry> {
        self.kept_entries(&self.folder().torn.given_up)
    }

    fn kept_entries(&self, metas: &Mutex<BTreeMap<Position, Bytes>>) -> Vec<Entry> {
        let metas = metas.lock().clone();
        let entries = metas.into_iter().map(|(position, meta)| Entry { position, meta });
        entries.filter(|entry| self.segments().contains(&entry.position.segment())).collect()
    }

    /// How many torn blobs have been restored or given up since the log was opened.
    pub fn torn_blobs_ended(&self) -> u64 {
        self.folder().torn.ended.load(SeqCst)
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
        folder.torn.restored.lock().insert(position);
        folder.torn.known.lock().remove(&position);
        folder.torn.ended.fetch_add(1, SeqCst);
        Ok(true)
    }

    /// Takes a torn blob off the list. A start lists it again if a crash has taken the record `replaced_by`.
    pub fn give_up_torn(&self, position: Position, replaced_by: Position) {
        let torn = &self.folder().torn;
        let Some(meta) = torn.known.lock().get(&position).cloned() else { return };
        torn.given_up.lock().insert(position, meta);
        torn.replaced_by.lock().insert(position, replaced_by);
        torn.known.lock().remove(&position);
        torn.ended.fetch_add(1, SeqCst);
        torn.is_unsaved.store(true, SeqCst);
    }

    /// Lists which of the saved blobs and the `found` ones are torn.
    pub(crate) fn find_torn(&self, found: Vec<Position>) {
        let (torn, saved) = (&self.folder().torn, saved(self.folder()).unwrap_or_default());
        // After a rollback, another record may come to lie there.
        torn.known.lock().clear();
        // The file is written before the commit that replaces a blob.
        let (mut replaced_by, unreplaced): (BTreeMap<Position, Position>, _) =
            saved.1.iter().partition(|(_, by)| **by < self.end());
        replaced_by.keys().for_each(|&position| _ = self.blob(position));
        let given_up = std::mem::take(&mut *torn.known.lock());
        replaced_by.retain(|position, _| given_up.contains_key(position));
        *torn.given_up.lock() = given_up;
        *torn.replaced_by.lock() = replaced_by;
        let wanted = saved.0.iter().chain(unreplaced.keys()).chain(&found);
        wanted.for_each(|&position| _ = self.blob(position));
        torn.is_unsaved.store(self.torn_lists() != saved, SeqCst);
    }

    fn torn_lists(&self) -> Lists {
        let replaced_by = self.folder().torn.replaced_by.lock().clone();
        (self.torn().into_iter().map(|it| it.position).collect(), replaced_by)
    }

    /// Writes the file, if it is out of date.
    pub(crate) fn save_torn(&self) -> Result<(), LogError> {
        let folder = self.folder();
        if !folder.torn.is_unsaved.load(SeqCst) {
            return Ok(());
        }
        let lists = self.torn_lists();
        if lists == Lists::default() {
            _ = folder.disk.remove(NAME);
        } else {
            let mut blocks =
                Blocks::holding(&borsh::to_vec(&(0_u64, lists)).expect("memory takes any write"));
            folder.secret.seal(Position::default(), &mut blocks);
            folder.replace(NAME, UNFINISHED_NAME, &blocks)?;
        }
        folder.torn.is_unsaved.store(false, SeqCst);
        Ok(())
    }
}

/// The torn blobs that are wanted, and those that were given up, each with the record that replaced it.
type Lists = (Vec<Position>, BTreeMap<Position, Position>);

fn saved(folder: &Folder) -> Option<Lists> {
    let file = folder.disk.open(NAME).ok()?;
    let bytes = file.read(0, (file.size().ok()? as usize).next_multiple_of(BLOCK_BYTES)).ok()?;
    Lists::deserialize(&mut folder.secret.unseal(Position::default(), &bytes)?).ok()
}
