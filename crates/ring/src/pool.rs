//! The cells for packets that are read from sockets.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};

use parking_lot::Mutex;

use crate::cells::CELL_WORDS;
use crate::memory::Array;

/// A [`Cell`](crate::Cell) has 16 bits for its place.
const MOST_CELLS: usize = 60_000;
/// For the reads that are under way when the pool fills. One can bring dozens of GRO batches.
const SPARE_CELLS: usize = 16_384;

pub struct Pool {
    pub cells: Array,
    pub most_held: usize,
    /// The last that was freed is used first. It is still in the cache, and untouched cells take no memory.
    free: Mutex<Vec<u16>>,
    in_use: AtomicUsize,
    /// It wraps.
    filled: AtomicU32,
}

impl Pool {
    pub fn new(most_held: usize) -> io::Result<Self> {
        let most_held = most_held.min(MOST_CELLS / 2);
        let count = (2 * most_held + SPARE_CELLS).min(MOST_CELLS);
        let (cells, free) = (Array::private(CELL_WORDS, count)?, (0..count as u16).rev().collect());
        Ok(Self { cells, most_held, free: Mutex::new(free), in_use: 0.into(), filled: 0.into() })
    }

    /// Only a thread that stalls while it holds cells lets it come to that.
    pub fn is_full(&self) -> bool {
        self.in_use.load(Relaxed) > self.most_held + self.most_held / 2
    }

    pub fn take(&self, count: usize, give: impl FnMut(usize)) {
        let mut free = self.free.lock();
        let left = free.len().saturating_sub(count);
        self.in_use.fetch_add(free.len() - left, Relaxed);
        free.drain(left..).map(usize::from).for_each(give);
    }

    pub fn give_back(&self, places: &[u16]) {
        self.free.lock().extend(places);
        self.in_use.fetch_sub(places.len(), Relaxed);
    }

    /// Returns the number of the first.
    pub fn count_filled(&self, cells: usize) -> u32 {
        self.filled.fetch_add(cells as u32, Relaxed)
    }

    pub fn is_needed(&self, number: u32) -> bool {
        self.filled.load(Relaxed).wrapping_sub(number) as usize > self.most_held
    }
}
