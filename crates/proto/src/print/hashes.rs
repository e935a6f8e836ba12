//! The hashes that JSON shows: one for each range, and one for each block.
//!
//! They are most of what printing costs. So in a burst, ranges are hashed side by side on vector
//! lanes. A block's hash can't be split, so a second thread keeps that, and only the block's line waits for it.
//! That thread first helps with the ranges, whose lines are due sooner.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

use super::helper::Helper;
use crate::Range;

/// The most ranges that are hashed side by side.
pub const MOST_LANES: usize = 16;

/// The hashes of some ranges. The printer works them out from the first on, as it needs them, and the
/// helper from the last.
pub(super) struct RangeHashes {
    lanes: usize,
    passes: Arc<[Pass]>,
}

/// Ranges that are hashed side by side.
#[derive(Default)]
struct Pass {
    bodies: Vec<Bytes>,
    is_begun: AtomicBool,
    hashes: OnceLock<Vec<[u8; 32]>>,
}

impl RangeHashes {
    pub fn of(bodies: &[&Bytes], helper: &Helper) -> Self {
        let lanes = tape_sha256::lane_width().min(MOST_LANES);
        let pass = |bodies: &[&Bytes]| Pass {
            bodies: bodies.iter().copied().cloned().collect(),
            ..Pass::default()
        };
        let passes: Arc<[Pass]> = bodies.chunks(lanes).map(pass).collect();
        if passes.len() > 1 {
            // Weak, or an offer that is never taken would keep the ranges.
            let passes = Arc::downgrade(&passes);
            helper.offer(move || {
                let Some(passes) = passes.upgrade() else { return };
                let free = passes.iter().rev().take_while(|pass| !pass.is_begun.load(Relaxed));
                free.for_each(|pass| _ = pass.hashes(lanes));
            });
        }
        Self { lanes, passes }
    }

    pub fn get(&self, nth: usize) -> [u8; 32] {
        self.passes[nth / self.lanes].hashes(self.lanes)[nth % self.lanes]
    }
}

impl Pass {
    fn hashes(&self, lanes: usize) -> &[[u8; 32]] {
        self.hashes.get_or_init(|| {
            self.is_begun.store(true, Relaxed);
            let bodies = Vec::from_iter(self.bodies.iter().map(|body| &body[..]));
            // A pass takes as long as its longest body, however empty the other lanes are.
            let lengths = bodies.iter().map(|body| body.len());
            if 2 * lengths.clone().sum::<usize>() <= lanes * lengths.max().unwrap_or(0) {
                return bodies.iter().map(|body| Sha256::digest(body).into()).collect();
            }
            let mut hashes = vec![[0; 32]; bodies.len()];
            tape_sha256::hash_many(&bodies, &mut hashes);
            hashes
        })
    }
}

/// The hashes of the blocks that are under way.
#[derive(Default)]
pub(super) struct BlockHashes {
    /// For each open slot seen from index 0: the next index, and the hash so far.
    open_slots: HashMap<u64, (u32, BlockHash)>,
    pub helper: Helper,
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
        let bytes = Bytes::from_iter((0..5000).map(|at| (at * 7 / 3) as u8));
        for (count, step) in [(0, 1), (1, 1), (5, 1), (16, 1), (40, 1), (40, 120)] {
            let bodies = Vec::from_iter((0..count).map(|nth| bytes.slice(nth * step..)));
            let singly =
                Vec::from_iter(bodies.iter().map(|it| <[u8; 32]>::from(Sha256::digest(it))));
            let hashes = RangeHashes::of(&Vec::from_iter(&bodies), &Helper::default());
            assert_eq!(Vec::from_iter((0..count).map(|nth| hashes.get(nth))), singly);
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
