//! Torn blobs: those that a start found faulty when it put a commit back from its copy.
//!
//! Their records stay, and reading such a blob gives [`LogError::Torn`] until someone
//! [restores](LogReader::restore) it. The file `torn` lists them for later starts, and is written before any commit
//! vouches for theirs. Only a start adds to that list, and a faulty blob that is not on it is damaged.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::commit_copy::KEPT_BLOB_BYTES;
use crate::folder::{Folder, read_twice};
use crate::format::{RECORD_HEAD_BYTES, RecordHead};
use crate::{BLOCK_BYTES, Blocks, Entry, LogError, LogReader, MAX_META_BYTES, Position};

pub const NAME: &str = "torn";
pub const UNFINISHED_NAME: &str = "torn.new";

#[derive(Default)]
pub struct Torn {
    /// Each record's meta.
    known: Mutex<BTreeMap<Position, Bytes>>,
    /// These stay torn, and are not wanted any more.
    given_up: Mutex<BTreeMap<Position, Bytes>>,
    /// The record that took the place of each of those.
    replaced_by: Mutex<BTreeMap<Position, Position>>,
    ended: AtomicU64,
    /// Whether the file must stay even if it is empty, since a start without it goes by the records' marks.
    is_needed: AtomicBool,
    /// Whether the file is out of date.
    is_unsaved: AtomicBool,
}

impl Torn {
    /// Whether the blob is torn, wanted or not.
    pub fn lists(&self, position: Position) -> bool {
        self.known.lock().contains_key(&position) || self.given_up.lock().contains_key(&position)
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

    /// The start of a torn blob, which its copy has kept. No checksum covers it.
    pub fn kept_of_torn(&self, position: Position) -> Result<[u8; KEPT_BLOB_BYTES], LogError> {
        let (folder, skip) = (self.folder(), position.offset() as usize % BLOCK_BYTES);
        let len = skip + RECORD_HEAD_BYTES + MAX_META_BYTES + KEPT_BLOB_BYTES;
        let file = self.file(position.segment())?;
        let stored = file.read(position.offset() - skip as u32, len)?;
        let kept = stored.get(skip..).and_then(|record| {
            let head = RecordHead::parse(folder.secret, position, record)?;
            record.get(head.blob_range().start..)?.first_chunk().copied()
        });
        kept.ok_or_else(|| folder.damaged(position))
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
        if file.read(start, len)? != stored {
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
        // A drive mends a bad sector when it is written, but only the blob's own bytes can be supplied.
        let is_supplied = |at| place.start + kept <= at && at + BLOCK_BYTES <= place.end;
        unreadable.retain(|at| ((at - start) as usize) < place.end);
        if !unreadable.iter().all(|at| is_supplied((at - start) as usize)) {
            return Err(folder.damaged(position));
        }
        blocks[place.clone()][kept..].copy_from_slice(&blob[kept..]);
        if !head.matches(folder.secret, position, &blocks[place]) {
            return Ok(false);
        }
        file.write_durably(start, &blocks)?;
        if !unreadable.is_empty() && file.read(start, blocks.len())? != blocks[..] {
            return Err(folder.damaged(position));
        }
        folder.torn.known.lock().remove(&position);
        folder.torn.ended.fetch_add(1, SeqCst);
        folder.torn.is_unsaved.store(true, SeqCst);
        match self.save_torn() {
            // The next commit saves it.
            Err(error) if error.is_temporary() => Ok(true),
            saved => saved.map(|()| true),
        }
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

    /// Lists which of the saved blobs and the `found` ones are torn. Those that were `once_torn` stand in
    /// for a file that is damaged or gone.
    pub(crate) fn find_torn(
        &self,
        found: Vec<Position>,
        once_torn: Vec<Position>,
    ) -> Result<(), LogError> {
        let (torn, saved) = (&self.folder().torn, read_twice(|| saved(self.folder()))?);
        let is_needed = !(found.is_empty() && once_torn.is_empty());
        let (wanted, mut replaced_by) = saved.clone().unwrap_or((once_torn, BTreeMap::new()));
        // The file is written before the commit that replaces a blob.
        let unreplaced = replaced_by.extract_if(.., |_, by| *by >= self.end()).map(|it| it.0);
        let wanted = Vec::from_iter(wanted.into_iter().chain(unreplaced).chain(found));
        let (mut known, mut given_up) = (BTreeMap::new(), BTreeMap::new());
        for &position in wanted.iter().chain(replaced_by.keys()) {
            let list = if replaced_by.contains_key(&position) { &mut given_up } else { &mut known };
            // After a rollback, another record may have come to lie there.
            list.extend(self.meta_if_torn(position)?.map(|meta| (position, meta)));
        }
        replaced_by.retain(|position, _| given_up.contains_key(position));
        (*torn.known.lock(), *torn.given_up.lock()) = (known, given_up);
        *torn.replaced_by.lock() = replaced_by;
        torn.is_needed.store(is_needed, SeqCst);
        torn.is_unsaved.store(self.torn_lists() != saved, SeqCst);
        Ok(())
    }

    /// What the file must hold, if there must be one.
    fn torn_lists(&self) -> Option<Lists> {
        let torn = &self.folder().torn;
        let replaced_by = torn.replaced_by.lock().clone();
        Some((self.torn().into_iter().map(|it| it.position).collect(), replaced_by))
            .filter(|lists| *lists != Lists::default() || torn.is_needed.load(SeqCst))
    }

    /// Writes the file, if it is out of date.
    pub(crate) fn save_torn(&self) -> Result<(), LogError> {
        let folder = self.folder();
        if !folder.torn.is_unsaved.load(SeqCst) {
            return Ok(());
        }
        if let Some((wanted, replaced_by)) = self.torn_lists() {
            let (given_up, replacers): (Vec<_>, Vec<_>) = replaced_by.into_iter().unzip();
            let lists = [wanted, given_up, replacers];
            let mut blocks =
                Blocks::holding(&borsh::to_vec(&(0_u64, lists)).expect("memory takes any write"));
            folder.secret.seal(Position::default(), &mut blocks);
            folder.replace(NAME, UNFINISHED_NAME, &blocks)?;
        } else {
            _ = folder.disk.remove(NAME);
            folder.sync()?;
        }
        folder.torn.is_unsaved.store(false, SeqCst);
        Ok(())
    }
}

/// The torn blobs that are wanted, and those that were given up, each with the record that replaced it.
type Lists = (Vec<Position>, BTreeMap<Position, Position>);

/// `None` if the file is damaged or gone.
fn saved(folder: &Folder) -> Result<Option<Lists>, LogError> {
    let file = match folder.disk.open(NAME) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(None),
        opened => {
            opened.map_err(|cause| LogError::io("open", folder.disk.folder().join(NAME), cause))?
        }
    };
    let read = || {
        let bytes =
            file.read(0, (file.size().ok()? as usize).next_multiple_of(BLOCK_BYTES)).ok()?;
        let mut body = folder.secret.unseal(Position::default(), &bytes)?;
        let [wanted, given_up] = <[Vec<Position>; 2]>::deserialize(&mut body).ok()?;
        // The first writers of format 4 named no replacers.
        let replacers = Vec::<Position>::deserialize(&mut body).unwrap_or_default();
        let replacers = replacers.into_iter().chain(std::iter::repeat(Position::default()));
        Some((wanted, given_up.into_iter().zip(replacers).collect()))
    };
    Ok(read())
}
