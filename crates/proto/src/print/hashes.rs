//! The hashes that JSON shows: one for each range, and one for each block.
//!
//! They are most of what printing costs. So in a burst, ranges are hashed side by side on vector
//! lanes. A block's hash can't be split, so a second thread keeps that, and only the block's line waits for it.
//! That thread first helps with the ranges, whose lines are due sooner.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

use super::helper::Helper;
use crate::Range;

/// The most ranges that are hashed side by side.
pub const MOST_LANES: usize = 16;
/// The helper ends a pass sooner than this, and waking from a sleep can take as long.
const LONGEST_SPIN: Duration = Duration::from_micros(150);

/// The hashes of some ranges. The helper works them out, and the printer too once it needs one.
pub(super) struct RangeHashes {
    lanes: usize,
    passes: Arc<[Pass]>,
    given: usize,
}

/// Ranges that are hashed side by side.
#[derive(Default)]
struct Pass {
    bodies: Vec<Bytes>,
    is_taken: AtomicBool,
    hashes: OnceLock<Vec<[u8; 32]>>,
}

impl RangeHashes {
    pub fn of(bodies: &[&Bytes], helper: Option<&Helper>) -> Self {
        let lanes = tape_sha256::lane_width().min(MOST_LANES);
        let pass = |bodies: &[&Bytes]| Pass {
            bodies: bodies.iter().copied().cloned().collect(),
            ..Pass::default()
        };
        let passes: Arc<[Pass]> = bodies.chunks(lanes).map(pass).collect();
        if let Some(helper) = helper {
            // Weak, or an offer that is never taken would keep the ranges.
            let offered = Arc::downgrade(&passes);
            helper.offer(move || {
                offered.upgrade().iter().flat_map(|it| it.iter()).for_each(|it| it.try_hash(lanes));
            });
        }
        Self { lanes, passes, given: 0 }
    }
}

impl Iterator for RangeHashes {
    type Item = [u8; 32];

    fn next(&mut self) -> Option<[u8; 32]> {
        let nth = self.given;
        self.given += 1;
        let wanted = &self.passes.get(nth / self.lanes)?.hashes;
        let is_lacking = || wanted.get().is_none();
        let passes = self.passes[nth / self.lanes..].iter();
        passes.take_while(|_| is_lacking()).for_each(|pass| pass.try_hash(self.lanes));
        let since = is_lacking().then(Instant::now);
        while is_lacking() && since.is_some_and(|it| it.elapsed() < LONGEST_SPIN) {
            std::hint::spin_loop();
        }
        wanted.wait().get(nth % self.lanes).copied()
    }
}

impl Pass {
    /// Does nothing if the other thread has taken it.
    fn try_hash(&self, lanes: usize) {
        if self.is_taken.swap(true, Relaxed) {
            return;
        }
        let bodies = Vec::from_iter(self.bodies.iter().map(|body| &body[..]));
        let mut hashes = vec![[0; 32]; bodies.len()];
        // A pass takes as long as its longest body, however empty the other lanes are.
        let lengths = bodies.iter().map(|body| body.len());
        if 2 * lengths.clone().sum::<usize>() > lanes * lengths.max().unwrap_or(0) {
            tape_sha256::hash_many(&bodies, &mut hashes);
        } else {
            hashes.iter_mut().zip(bodies).for_each(|(hash, it)| *hash = Sha256::digest(it).into());
        }
        _ = self.hashes.set(hashes);
    }
}

/// The hashes of the blocks that are under way.
#[derive(Default)]
pub(super) struct BlockHashes {
    /// For each open slot seen from index 0: the next index, and the hash so far. Each queued job has a clone of that.
    open_slots: HashMap<u64, (u32, Arc<Mutex<Sha256>>)>,
    pub helper: Helper,
}

/// The hash of a block that has ended, which the helper may still be working on.
pub(super) struct BlockHash(Arc<OnceLock<[u8; 32]>>);

impl BlockHash {
    pub fn try_finish(&self) -> Option<[u8; 32]> {
        self.0.get().copied()
    }

    pub fn finish(&self) -> [u8; 32] {
        *self.0.wait()
    }
}

impl BlockHashes {
    pub fn add(&mut self, range: &Range, is_burst: bool) {
        let (next_index, mut hash) = self.open_slots.remove(&range.slot).unwrap_or_default();
        if next_index != range.start {
            return;
        }
        match Arc::get_mut(&mut hash).filter(|_| !is_burst) {
            Some(idle) => idle.get_mut().update(&range.data),
            None => {
                let (hash, data) = (hash.clone(), range.data.clone());
                self.helper.queue(Box::new(move || hash.lock().update(data)));
            }
        }
        self.open_slots.insert(range.slot, (range.end, hash));
    }

    /// The hash of the slot's ranges, if all of them were added.
    pub fn end(&mut self, slot: u64) -> Option<BlockHash> {
        let ((_, mut hash), result) = (self.open_slots.remove(&slot)?, Arc::new(OnceLock::new()));
        let (is_idle, place) = (Arc::get_mut(&mut hash).is_some(), result.clone());
        let finish = move || _ = place.set(hash.lock().finalize_reset().into());
        if is_idle {
            finish()
        } else {
            self.helper.queue(Box::new(finish))
        }
        Some(BlockHash(result))
    }

    pub fn forget(&mut self, slot: u64) {
        self.open_slots.remove(&slot);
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
            assert_eq!(Vec::from_iter(RangeHashes::of(&Vec::from_iter(&bodies), None)), singly);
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
        assert_eq!(hashes.end(0).map(|it| it.finish()), Some(whole.finalize().into()));
    }
}
