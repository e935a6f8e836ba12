//! The hashes that JSON shows: one for each range, and one for each block.
//!
//! They are most of what printing costs. So in a burst, ranges are hashed side by side on vector
//! lanes. A block's hash can't be split, so a second thread keeps that, and only the block's line waits for it.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use sha2::{Digest, Sha256};

use super::helper::Helper;
use crate::Range;

/// The most ranges that are hashed side by side.
pub const MOST_LANES: usize = 16;

/// The hash of each of these.
pub(super) fn of_each(bodies: &[&[u8]]) -> Vec<[u8; 32]> {
    let lanes = tape_sha256::lane_width().min(MOST_LANES);
    let mut hashes = vec![[0; 32]; bodies.len()];
    for (bodies, hashes) in bodies.chunks(lanes).zip(hashes.chunks_mut(lanes)) {
        // A pass takes as long as its longest body, however empty the other lanes are.
        let lengths = bodies.iter().map(|body| body.len());
        if 2 * lengths.clone().sum::<usize>() > lanes * lengths.max().unwrap_or(0) {
            tape_sha256::hash_many(bodies, hashes);
        } else {
            hashes.iter_mut().zip(bodies).for_each(|(hash, it)| *hash = Sha256::digest(it).into());
        }
    }
    hashes
}

/// The hashes of the blocks that are under way.
#[derive(Default)]
pub(super) struct BlockHashes {
    /// For each open slot seen from index 0: the next index, and the hash so far.
    open_slots: HashMap<u64, (u32, BlockHash)>,
    helper: Helper,
}

/// Each queued job has a clone of it.
#[derive(Default)]
pub(super) struct BlockHash(Arc<Mutex<Sha256>>);

impl BlockHash {
    pub fn is_up_to_date(&mut self) -> bool {
        Arc::get_mut(&mut self.0).is_some()
    }
}

impl BlockHashes {
    pub fn add(&mut self, range: &Range, is_burst: bool) {
        let (next_index, mut hash) = self.open_slots.remove(&range.slot).unwrap_or_default();
        if next_index != range.start {
            return;
        }
        match Arc::get_mut(&mut hash.0).filter(|_| !is_burst) {
            Some(idle) => idle.get_mut().update(&range.data),
            None => {
                let (hash, data) = (hash.0.clone(), range.data.clone());
                self.helper.queue(Box::new(move || hash.lock().update(data)));
            }
        }
        self.open_slots.insert(range.slot, (range.end, hash));
    }

    /// Ends the slot, and returns its hash if all of its ranges were added.
    pub fn end(&mut self, slot: u64) -> Option<BlockHash> {
        Some(self.open_slots.remove(&slot)?.1)
    }

    /// Waits until the hash has had all its ranges.
    pub fn finish(&mut self, mut hash: BlockHash) -> [u8; 32] {
        if !hash.is_up_to_date() {
            self.helper.wait();
        }
        hash.0.lock().finalize_reset().into()
    }

    pub fn forget_below(&mut self, slot: u64) {
        self.open_slots.retain(|&open, _| open >= slot);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_body_has_its_own_hash_whether_or_not_the_lanes_are_full() {
        let bytes = Vec::from_iter((0..5000).map(|at| (at * 7 / 3) as u8));
        for (count, step) in [(0, 1), (1, 1), (5, 1), (16, 1), (40, 1), (40, 120)] {
            let bodies = Vec::from_iter((0..count).map(|nth| &bytes[nth * step..]));
            let singly =
                Vec::from_iter(bodies.iter().map(|it| <[u8; 32]>::from(Sha256::digest(it))));
            assert_eq!(of_each(&bodies), singly);
        }
    }

    #[test]
    fn a_block_is_hashed_in_order_as_bursts_begin_and_end() {
        let (mut hashes, mut whole) = (BlockHashes::default(), Sha256::new());
        for start in 0..2000 {
            let data = vec![start as u8; 1000];
            whole.update(&data);
            hashes.add(
                &Range { start, end: start + 1, data: data.into(), ..Range::default() },
                start % 100 < 30,
            );
        }
        let hash = hashes.end(0).unwrap();
        assert_eq!(hashes.finish(hash), <[u8; 32]>::from(whole.finalize()));
    }
}
