//! Checked blocks that the log can't take, kept for the next call that wants them.
//!
//! They wait in one file without a name. The log may take its room back at any time, and a block is
//! then just fetched again.

use std::collections::BTreeMap;

use bytes::Bytes;
use keelway_fragment::PublicKey;
use keelway_log::{LogReader, TemporaryFile};
use parking_lot::Mutex;
use twox_hash::XxHash3_64;

use super::Found;
use crate::history::BlockName;

/// That is 500 MB of usual sets, and their list takes under 8 MB of memory.
const MOST_SETS: usize = 16_384;
const MOST_BATCHES: usize = 16 * MOST_SETS;

#[derive(Clone, Copy)]
struct Place {
    /// The key that the block was checked against.
    leader: PublicKey,
    offset: u64,
    checksum: u64,
}

#[derive(Default)]
struct List {
    blocks: BTreeMap<BlockName, Found<Place>>,
    end: u64,
    sets: usize,
    batches: usize,
}

/// Every method but [`Self::has`] may wait for the disk.
pub struct Kept {
    file: TemporaryFile,
    list: Mutex<List>,
}

impl Kept {
    /// An empty file beside this log, if the disk gives one.
    pub fn new(log: &LogReader) -> Option<Self> {
        Some(Self { file: log.temporary_file().ok()?, list: Mutex::default() })
    }

    /// Whether [`Self::get`] is worth a try.
    pub fn has(&self, block: BlockName) -> bool {
        self.list.lock().blocks.contains_key(&block) && self.file.is_kept()
    }

    /// Does nothing once it is full.
    pub fn put(&self, block: BlockName, leader: PublicKey, found: Found<Bytes>) {
        let offset = {
            let mut list = self.list.lock();
            let (sets, batches) =
                (list.sets + found.sets.len(), list.batches + found.batch_ends.len());
            if sets > MOST_SETS || batches > MOST_BATCHES || list.blocks.contains_key(&block) {
                return;
            }
            let offset = list.end;
            (list.end, list.sets, list.batches) = (offset + u64::from(found.bytes), sets, batches);
            offset
        };
        if self.file.write_all_at(&found.parts, offset).unwrap_or(false) {
            let place = Place { leader, offset, checksum: XxHash3_64::oneshot(&found.parts) };
            self.list.lock().blocks.insert(block, found.replace_parts(place).0);
        }
    }

    /// The block, if it was checked against this `leader` and the disk gives it back unchanged.
    pub fn get(&self, block: BlockName, leader: PublicKey) -> Option<Found<Bytes>> {
        let found = self.list.lock().blocks.get(&block)?.clone();
        let (Place { offset, checksum, .. }, mut bytes) =
            (found.parts, vec![0; found.bytes as usize]);
        let is_intact = found.parts.leader == leader
            && self.file.read_exact_at(&mut bytes, offset).ok()?
            && XxHash3_64::oneshot(&bytes) == checksum;
        is_intact.then(|| found.replace_parts(bytes.into()).0)
    }
}
