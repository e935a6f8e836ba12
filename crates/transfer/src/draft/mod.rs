//! A block that is being fetched. Sets from the log and from peers pass the same [`BlockCheck`],
//! and their bytes wait on the disk, so a fetch takes the same memory whatever the block's size.

mod spool;

use std::io;

use bytes::{Bytes, BytesMut};
use keelway_fragment::{PublicKey, Root, SignedChecksum, SignedSet, WholeSet};
use keelway_ledger::LedgerError;
use keelway_sequencer::LatePart;
use keelway_stream::archive::Archive;
use keelway_stream::proto::SetEnd;
use parking_lot::Mutex;
use tokio::sync::watch;

pub use self::spool::Spool;
use crate::Gain;
use crate::fetch::{BlockCheck, proven_sets};
use crate::history::BlockName;

/// The end of a block, as far back as it has been found.
pub struct Draft {
    slot: u64,
    /// Kept from the start, since the schedule may let go of the slot meanwhile.
    leader: PublicKey,
    archive: Archive,
    /// Locked while the disk is waited for. `None` once it is finished.
    work: Mutex<Option<Work>>,
    wanted: Mutex<Option<Root>>,
    bytes: watch::Sender<u32>,
}

struct Work {
    check: BlockCheck,
    /// If the block is to be logged, the spool takes whole sets and not only the block's bytes.
    to_log: Option<ToLog>,
    /// An error here ends the fetch.
    spool: io::Result<Spool>,
    bytes: u32,
    /// How far each end of a batch is from the end of the block, last first.
    batch_ends: Vec<u32>,
    /// Last first.
    sets: Vec<SetEnd>,
    log_error: Option<LedgerError>,
}

struct ToLog {
    leader: PublicKey,
    /// One for each set, last first.
    checksums: Vec<SignedChecksum>,
}

/// What all drafts of a node start from.
#[derive(Clone)]
pub struct Drafts {
    /// Its log.
    pub archive: Archive,
    /// Its chain.
    pub chain_version: u16,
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

/// Each of these reads what the log has of the block, and so waits for the disk.
impl Drafts {
    /// The block, if the log alone has it. Its sets were checked when they were logged.
    pub fn read_log(&self, block: BlockName) -> Result<Found, Unfound> {
        self.work(block, None).finish()
    }

    /// A draft for a caller. Peers can add only sets that the slot's scheduled `leader` signed.
    pub fn for_caller(&self, block: BlockName, leader: PublicKey) -> Draft {
        self.draft(block.0, leader, self.work(block, None))
    }

    /// The same for a block that is to be logged. It ends with [`Draft::finish_late`].
    pub fn for_log(&self, block: BlockName, leader: PublicKey) -> Draft {
        let to_log = ToLog { leader, checksums: Vec::new() };
        self.draft(block.0, leader, self.work(block, Some(to_log)))
    }

    fn draft(&self, slot: u64, leader: PublicKey, work: Work) -> Draft {
        let (archive, wanted) = (self.archive.clone(), Mutex::new(work.wanted()));
        let bytes = watch::Sender::new(work.bytes);
        Draft { slot, leader, archive, work: Mutex::new(Some(work)), wanted, bytes }
    }

    fn work(&self, (slot, id): BlockName, to_log: Option<ToLog>) -> Work {
        let mut work = Work {
            check: BlockCheck::new(self.chain_version, slot, id),
            to_log,
            spool: Ok(Spool::new(self.archive.reader().clone())),
            bytes: 0,
            batch_ends: Vec::new(),
            sets: Vec::new(),
            log_error: None,
        };
        work.log_error = work.add_from_log(&self.archive, slot).err();
        work
    }
}

impl Draft {
    /// The root of the next set. `None` once no further set is of any use.
    pub fn wanted(&self) -> Option<Root> {
        *self.wanted.lock()
    }

    /// The block, if it is whole. Nothing is added afterwards. It may wait for the disk.
    pub fn finish(&self) -> Result<Found, Unfound> {
        self.work.lock().take().ok_or(Unfound::Missing)?.finish()
    }

    /// What the ledger must log of a draft from [`Drafts::for_log`], in order. Both this and each
    /// item may wait for the disk.
    pub fn finish_late(
        &self,
    ) -> Result<impl Iterator<Item = Result<LatePart, Unfound>> + use<>, Unfound> {
        let mut work = self.work.lock().take().ok_or(Unfound::Missing)?;
        let checksums = work.to_log.take().ok_or(Unfound::Missing)?.checksums.into_iter().rev();
        let Found { sets, mut parts, .. } = work.finish()?;
        let mut check = self.archive.check_late(self.slot).map_err(Unfound::DamagedLog)?;
        let mut read = BytesMut::new();
        let mut read_set = move |bytes: usize, checksum: SignedChecksum| {
            while read.len() < bytes {
                read.extend_from_slice(&parts.next().ok_or(io::ErrorKind::UnexpectedEof)??);
            }
            let set = checksum.restore(read.split_to(bytes).freeze());
            set.ok_or_else(|| io::Error::other("a set has changed on the disk"))
        };
        Ok(sets.into_iter().zip(checksums).map(move |(set, checksum)| {
            let set = read_set(set.bytes as usize, checksum).map_err(Unfound::Unwritable)?;
            check.next(set).map_err(Unfound::DamagedLog)
        }))
    }

    /// Checks and adds a peer's answer to a request for `root`. It waits for the disk.
    pub fn add_images(&self, images: Vec<Bytes>, root: Root) -> Gain {
        let sets: Vec<_> = proven_sets(images, root, self.leader).collect();
        if sets.is_empty() { Gain::default() } else { self.add(&sets) }
    }

    /// Adds the sets that nobody gave first, and returns what they added. Then it goes
    /// on from the log, since two versions of a block often share their first sets.
    fn add(&self, sets: &[SignedSet]) -> Gain {
        let Some(work) = &mut *self.work.lock() else { return Gain::default() };
        let mut gain = Gain::default();
        for set in sets.iter().filter(|set| work.add_signed(set)) {
            gain.added += u32::from(set.coding().shape.k);
            gain.added_bytes += set.image().len() as u64;
        }
        // The leader's signature alone earns nothing, since the set may be of any of its blocks.
        let all = sets.iter().map(|set| u32::from(set.coding().shape.k)).sum();
        gain.proven = if work.check.is_broken() { gain.added } else { all };
        work.log_error = work.add_from_log(&self.archive, self.slot).err();
        *self.wanted.lock() = work.wanted();
        self.bytes.send_replace(work.bytes);
        gain
    }

    /// How many sets it has, and the bytes that it keeps of them. It may wait for the disk.
    pub fn size(&self) -> (usize, u64) {
        self.work.lock().as_ref().map_or((0, 0), |work| (work.sets.len(), work.bytes.into()))
    }

    /// Follows the bytes that it keeps, without waiting for the disk.
    pub fn watch_bytes(&self) -> watch::Receiver<u32> {
        self.bytes.subscribe()
    }

    /// The block's slot.
    pub fn slot(&self) -> u64 {
        self.slot
    }
}

impl Work {
    fn wanted(&self) -> Option<Root> {
        self.check.wanted_root().filter(|_| self.spool.is_ok())
    }

    fn finish(self) -> Result<Found, Unfound> {
        let log_error = self.wanted().and(self.log_error);
        let parts = self.spool.map_err(Unfound::Unwritable)?;
        let (parent_slot, parent_id) =
            self.check.parent().ok_or(log_error.map_or(Unfound::Missing, Unfound::DamagedLog))?;
        let batch_ends = self.batch_ends.iter().rev().map(|after| self.bytes - after).collect();
        let sets = self.sets.into_iter().rev().collect();
        Ok(Found { parent_slot, parent_id, bytes: self.bytes, batch_ends, sets, parts })
    }

    fn add_signed(&mut self, set: &SignedSet) -> bool {
        let is_added = self.add(set);
        if is_added && let Some(to_log) = &mut self.to_log {
            to_log.checksums.push(set.checksum());
        }
        is_added
    }

    /// Returns whether the set was the next one needed.
    fn add(&mut self, set: &WholeSet) -> bool {
        if let Ok(spool) = &mut self.spool
            && self.check.add(set)
        {
            let kept = if self.to_log.is_some() { set.image() } else { set.payload() };
            if let Err(error) = spool.prepend(&kept) {
                self.spool = Err(error);
            }
            let (bytes, batch_ends) = (kept.len() as u32, set.batch_ends());
            self.bytes += bytes;
            self.batch_ends.extend(batch_ends.iter().rev().map(|end| self.bytes - end));
            let (root, batches) = (set.root().to_vec().into(), batch_ends.len() as u32);
            self.sets.push(SetEnd { end: set.end(), root, bytes, batches });
            return true;
        }
        false
    }

    fn add_from_log(&mut self, archive: &Archive, slot: u64) -> Result<(), LedgerError> {
        let Some(root) = self.wanted() else { return Ok(()) };
        let mut sets = archive.chain(slot, root, u32::MAX)?;
        while self.wanted().is_some()
            && let Some(set) = sets.next()
        {
            match &self.to_log {
                None => _ = self.add(&set?),
                Some(ToLog { leader, .. }) => match SignedSet::check(set?, leader) {
                    Some(set) => _ = self.add_signed(&set),
                    None => break,
                },
            }
        }
        Ok(())
    }
}
