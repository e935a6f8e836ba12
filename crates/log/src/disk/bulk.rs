//! Memory for long reads, used again and again: fresh memory must be faulted in and zeroed.
//!
//! Spare buffers are kept only while some buffer is in use, unless they are just one huge page. A peer's
//! requests come one by one, and zeroing a page for each took a third of the time to read for them.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::Blocks;

/// The length of a buffer, and of the longest read ahead.
pub const BULK_READ_BYTES: usize = 256 << 10;
/// All that readers may hold ahead, since a huge page goes only with its last buffer.
const MOST_SPARES: usize = 64;

/// What a read of `len` bytes holds: a whole buffer, if it would fill more than half of one.
pub fn memory_for_read(len: usize) -> usize {
    if len > BULK_READ_BYTES / 2 { len.max(BULK_READ_BYTES) } else { len }
}

type Spares = Mutex<Vec<Blocks>>;

#[derive(Default)]
pub struct BulkBuffers {
    shared: Mutex<Weak<Spares>>,
    /// The same, while they are one huge page.
    kept: Mutex<Option<Arc<Spares>>>,
}

pub struct BulkBuffer {
    /// [`BULK_READ_BYTES`] long, with any contents.
    pub blocks: Blocks,
    spares: Arc<Spares>,
}

impl BulkBuffers {
    pub fn take(&self) -> BulkBuffer {
        let mut shared = self.shared.lock();
        let earlier = shared.upgrade();
        let (is_first, spares) = (earlier.is_none(), earlier.unwrap_or_default());
        *shared = Arc::downgrade(&spares);
        let mut free = spares.lock();
        if free.is_empty() {
            *free = Blocks::of_huge_page(BULK_READ_BYTES);
            *self.kept.lock() = is_first.then(|| spares.clone());
        }
        let blocks = free.pop().expect("just refilled");
        drop((free, shared));
        BulkBuffer { blocks, spares }
    }
}

impl AsRef<[u8]> for BulkBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.blocks
    }
}

impl Drop for BulkBuffer {
    fn drop(&mut self) {
        let mut spares = self.spares.lock();
        if spares.len() < MOST_SPARES {
            spares.push(std::mem::take(&mut self.blocks));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spares_beyond_one_huge_page_last_only_while_a_buffer_is_in_use() {
        let buffers = BulkBuffers::default();
        let held = buffers.take();
        buffers.take().blocks[0] = 7;
        assert_eq!((buffers.take().blocks[0], held.blocks[0]), (7, 0));
        drop(held);
        let mut many: Vec<_> = (0..MOST_SPARES).map(|_| buffers.take()).collect();
        assert!(many.iter().any(|it| it.blocks[0] == 7));
        many.iter_mut().for_each(|it| it.blocks[0] = 7);
        drop(many);
        assert_eq!(buffers.take().blocks[0], 0);
    }
}
