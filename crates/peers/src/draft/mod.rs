//! A block that is being fetched. Sets from the log and from peers pass the same [`BlockCheck`],
//! and their bytes wait on the disk, so a fetch takes the same memory whatever the block's size.

mod spool;

use std::io;
use std::path::PathBuf;

use bytes::{Bytes, BytesMut};
use keelway_fragment::{PublicKey, Root, WholeSet};
use keelway_ledger::LedgerError;
use keelway_reassembly::LatePart;
use keelway_stream::archive::Archive;
use keelway_stream::proto::SetEnd;
use parking_lot::Mutex;

pub use self::spool::Spool;
use crate::fetch::{BlockCheck, Gain, proven_sets};

/// The end of a block, as far back as it has been found.
pub struct Draft {
    slot: u64,
    archive: Archive,
    /// Locked while the disk is waited for. `None` once it is finished.
    work: Mutex<Option<Work>>,
    wanted: Mutex<Option<Root>>,
}

struct Work {
    check: BlockCheck,
    /// Whether the spool takes whole sets, or only the block's bytes.
    keeps_images: bool,
    /// An error here ends the fetch.
    spool: io::Result<Spool>,
    bytes: u32,
    /// How far each end of a batch is from the end of the block, last first.
    batch_ends: Vec<u32>,
    /// Last first.
    sets: Vec<SetEnd>,
    indices: u32,
    log_error: Option<LedgerError>,
}

/// A whole block that keeps every rule.
pub struct Found {
    /// Its parent's slot.
    pub parent_slot: u64,
    /// Its parent's id.
    pub parent_id: Root,
    /// Its size.
    pub bytes: u32,
    /// Offsets in the block at which a batch ends.
    pub batch_ends: Vec<u32>,
    /// Its sets, in order.
    pub sets: Vec<SetEnd>,
    /// Its bytes.
    pub parts: Spool,
}

/// Why a fetch gave no block.
#[derive(Debug)]
pub enum Unfound {
    /// No source had a set, or the sets break a rule.
    Missing,
    /// The log has a set that it can't read, and no peer made up for that.
    DamagedLog(LedgerError),
    /// The bytes could not be written.
    Unwritable(io::Error),
}

impl Draft {
    /// Starts with what the log has, and keeps the bytes in `folder`. It waits for the disk.
    pub fn new(archive: Archive, folder: PathBuf, chain_version: u16, slot: u64, id: Root) -> Self {
        Self::start(archive, folder, BlockCheck::new(chain_version, slot, id), slot, false)
    }

    /// The same for a block that is to be logged. It ends with [`Self::finish_late`].
    pub fn late(
        archive: Archive,
        folder: PathBuf,
        chain_version: u16,
        slot: u64,
        id: Root,
    ) -> Self {
        Self::start(archive, folder, BlockCheck::new(chain_version, slot, id), slot, true)
    }

    fn start(
        archive: Archive,
        folder: PathBuf,
        check: BlockCheck,
        slot: u64,
        keeps_images: bool,
    ) -> Self {
        let work = Work {
            check,
            keeps_images,
            spool: Ok(Spool::new(folder)),
            bytes: 0,
            batch_ends: Vec::new(),
            sets: Vec::new(),
            indices: 0,
            log_error: None,
        };
        let draft = Self { slot, archive, work: Mutex::new(Some(work)), wanted: Mutex::new(None) };
        draft.add(&[]);
        draft
    }

    /// The root of the next set. `None` once no further set is of any use.
    pub fn wanted(&self) -> Option<Root> {
        *self.wanted.lock()
    }

    /// The block, if it is whole. Nothing is added afterwards. It may wait for the disk.
    pub fn finish(&self) -> Result<Found, Unfound> {
        let work = self.work.lock().take().ok_or(Unfound::Missing)?;
        let log_error = work.wanted().and(work.log_error);
        let parts = work.spool.map_err(Unfound::Unwritable)?;
        let (parent_slot, parent_id) =
            work.check.parent().ok_or(log_error.map_or(Unfound::Missing, Unfound::DamagedLog))?;
        let batch_ends = work.batch_ends.iter().rev().map(|after| work.bytes - after).collect();
        let sets = work.sets.into_iter().rev().collect();
        Ok(Found { parent_slot, parent_id, bytes: work.bytes, batch_ends, sets, parts })
    }

    /// What the ledger must log of a draft from [`Self::late`], in order. Both this and each item
    /// may wait for the disk.
    pub fn finish_late(
        &self,
    ) -> Result<impl Iterator<Item = Result<LatePart, Unfound>> + use<>, Unfound> {
        let Found { sets, mut parts, .. } = self.finish()?;
        let mut check = self.archive.check_late(self.slot).map_err(Unfound::DamagedLog)?;
        let mut read = BytesMut::new();
        let mut read_set = move |bytes: usize| {
            while read.len() < bytes {
                read.extend_from_slice(&parts.next().ok_or(io::ErrorKind::UnexpectedEof)??);
            }
            WholeSet::from_image(read.split_to(bytes).freeze()).map_err(io::Error::other)
        };
        Ok(sets.into_iter().map(move |set| {
            let set = read_set(set.bytes as usize).map_err(Unfound::Unwritable)?;
            check.next(set).map_err(Unfound::DamagedLog)
        }))
    }

    /// Checks and adds a peer's answer to a request for `root`. It waits for the disk.
    pub fn add_images(&self, images: Vec<Bytes>, root: Root, leader: Option<PublicKey>) -> Gain {
        let sets: Vec<_> = proven_sets(images, root, leader).collect();
        let proven = sets.iter().map(|set| u32::from(set.coding().shape.k)).sum();
        Gain { proven, added: if sets.is_empty() { 0 } else { self.add(&sets) } }
    }

    /// Adds the sets that nobody gave first, and returns how many indices they cover. Then it goes
    /// on from the log, since two versions of a block often share their first sets.
    fn add(&self, sets: &[WholeSet]) -> u32 {
        let Some(work) = &mut *self.work.lock() else { return 0 };
        let before = work.indices;
        sets.iter().for_each(|set| work.add(set));
        let added = work.indices - before;
        work.log_error = work.add_from_log(&self.archive, self.slot).err();
        *self.wanted.lock() = work.wanted();
        added
    }

    pub(crate) fn slot(&self) -> u64 {
        self.slot
    }
}

impl Work {
    fn wanted(&self) -> Option<Root> {
        self.check.wanted_root().filter(|_| self.spool.is_ok())
    }

    fn add(&mut self, set: &WholeSet) {
        if let Ok(spool) = &mut self.spool
            && self.check.add(set)
        {
            let kept = if self.keeps_images { set.image() } else { set.payload() };
            if let Err(error) = spool.prepend(&kept) {
                self.spool = Err(error);
            }
            let (bytes, batch_ends) = (kept.len() as u32, set.batch_ends());
            self.bytes += bytes;
            self.batch_ends.extend(batch_ends.iter().rev().map(|end| self.bytes - end));
            let (root, batches) = (set.root().to_vec().into(), batch_ends.len() as u32);
            self.sets.push(SetEnd { end: set.end(), root, bytes, batches });
            self.indices += u32::from(set.coding().shape.k);
        }
    }

    fn add_from_log(&mut self, archive: &Archive, slot: u64) -> Result<(), LedgerError> {
        let Some(root) = self.wanted() else { return Ok(()) };
        let mut sets = archive.chain(slot, root, u32::MAX)?;
        while self.wanted().is_some()
            && let Some(set) = sets.next()
        {
            self.add(&set?);
        }
        Ok(())
    }
}
