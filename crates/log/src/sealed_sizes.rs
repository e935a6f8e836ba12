//! The file sizes of the segments before the newest.
//!
//! An archive can have a million of them, and a start must not wait for each. So only the newest
//! are measured at once, and the rest on the shared pool. Until then those count as empty, so the
//! log never trims too much, and it goes by its saved peak to tell how many segments it may add.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keelway_pool::Task;
use parking_lot::Mutex;

use crate::folder::Folder;

/// A log of 32 GiB has no more.
const MEASURED_AT_ONCE: u64 = 1024;

pub struct SealedSizes {
    sizes: Arc<Mutex<Sizes>>,
    _measuring: Task<Unmeasured>,
}

#[derive(Default)]
pub(crate) struct Sizes {
    oldest: u64,
    /// From the oldest on. A file is shorter than 4 GiB, since its offsets are.
    each: VecDeque<u32>,
    total: u64,
    is_measured: bool,
}

impl Sizes {
    /// The bytes in the files from this segment on.
    pub fn total_from(&self, segment: u64) -> u64 {
        let older = segment.saturating_sub(self.oldest) as usize;
        self.each.iter().skip(older).copied().map(u64::from).sum()
    }
}

struct Unmeasured {
    folder: Folder,
    segments: Range<u64>,
    sizes: Arc<Mutex<Sizes>>,
}

impl SealedSizes {
    pub fn measure(folder: Folder, segments: Range<u64>) -> Self {
        let each = vec![0; (segments.end - segments.start) as usize].into();
        let sizes = folder.room.sealed_sizes();
        *sizes.lock() = Sizes { oldest: segments.start, each, total: 0, is_measured: false };
        let allows_threads = folder.disk.allows_threads();
        let mut rest = Unmeasured { folder, segments, sizes: sizes.clone() };
        while rest.step().is_some() && !allows_threads {}
        let is_done = rest.segments.is_empty();
        let measuring = Task::new(rest, Unmeasured::step);
        if !is_done {
            measuring.wake_after(Duration::ZERO);
        }
        Self { sizes, _measuring: measuring }
    }

    pub fn is_empty(&self) -> bool {
        self.sizes.lock().each.is_empty()
    }

    /// Whether [`Self::total`] counts every segment yet.
    pub fn is_measured(&self) -> bool {
        self.sizes.lock().is_measured
    }

    pub fn total(&self) -> u64 {
        self.sizes.lock().total
    }

    /// The last of the fewest oldest segments that have `bytes` between them, or else the last of all.
    pub fn last_to_free(&self, mut bytes: u64) -> u64 {
        let sizes = self.sizes.lock();
        let too_few = sizes.each.iter().take_while(|&&size| {
            bytes = bytes.saturating_sub(size.into());
            bytes > 0
        });
        sizes.oldest + too_few.count().min(sizes.each.len().saturating_sub(1)) as u64
    }

    pub fn push(&mut self, bytes: u64) {
        let mut sizes = self.sizes.lock();
        if sizes.each.len() == sizes.each.capacity() {
            // Doubling a million would take memory that is never used.
            sizes.each.reserve_exact(MEASURED_AT_ONCE as usize);
        }
        sizes.each.push_back(bytes as u32);
        sizes.total += u64::from(bytes as u32);
    }

    /// Forgets the segments before this one.
    pub fn trim_to(&mut self, oldest: u64) {
        let mut sizes = self.sizes.lock();
        let count = (oldest - std::mem::replace(&mut sizes.oldest, oldest)) as usize;
        sizes.total -= sizes.each.drain(..count).map(u64::from).sum::<u64>();
    }
}

impl Unmeasured {
    /// Measures the newest of them. Returns the pause before the next step, if any is left.
    fn step(&mut self) -> Option<Duration> {
        for segment in self.segments.by_ref().rev().take(MEASURED_AT_ONCE as usize) {
            // A file that is gone has been trimmed. Any other fault shows when it is read.
            let bytes = self.folder.segment_size(segment).unwrap_or(0) as u32;
            let mut sizes = self.sizes.lock();
            let Some(number) = segment.checked_sub(sizes.oldest) else {
                self.segments = 0..0;
                break;
            };
            sizes.each[number as usize] = bytes;
            sizes.total += u64::from(bytes);
        }
        self.sizes.lock().is_measured = self.segments.is_empty();
        (!self.segments.is_empty()).then_some(Duration::ZERO)
    }
}
