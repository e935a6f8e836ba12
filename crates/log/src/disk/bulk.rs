//! Memory for long reads: one huge page each, used again and again.
//!
//! Fresh memory must be zeroed, and a direct read into small pages pins and lists each of them.
//! Spare buffers are kept only while some buffer is in use, so a log that no one reads holds none.

use std::io;
use std::sync::{Arc, Weak};

use memmap2::MmapMut;
use parking_lot::Mutex;

/// The length of a buffer, and so the best length for a long read.
pub const BULK_READ_BYTES: usize = 2 << 20;
const MOST_SPARES: usize = 4;

type Spares = Mutex<Vec<MmapMut>>;

#[derive(Default)]
pub struct BulkBuffers(Mutex<Weak<Spares>>);

/// [`BULK_READ_BYTES`] at an aligned address, with any contents.
pub struct BulkBuffer {
    /// Twice as long as needed. The part before and after the aligned page is never touched.
    memory: Option<MmapMut>,
    spares: Arc<Spares>,
}

impl BulkBuffers {
    pub fn take(&self) -> io::Result<BulkBuffer> {
        let mut shared = self.0.lock();
        let spares = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&spares);
        drop(shared);
        let spare = spares.lock().pop();
        Ok(BulkBuffer { memory: Some(spare.map_or_else(map_huge_page, Ok)?), spares })
    }
}

fn map_huge_page() -> io::Result<MmapMut> {
    let memory = MmapMut::map_anon(2 * BULK_READ_BYTES)?;
    // Small pages do as well, only slower.
    _ = memory.advise(memmap2::Advice::HugePage);
    Ok(memory)
}

fn aligned_part(memory: &[u8]) -> std::ops::Range<usize> {
    let start = memory.as_ptr().addr().wrapping_neg() % BULK_READ_BYTES;
    start..start + BULK_READ_BYTES
}

impl AsRef<[u8]> for BulkBuffer {
    fn as_ref(&self) -> &[u8] {
        self.memory.as_ref().map_or(&[], |memory| &memory[aligned_part(memory)])
    }
}

impl AsMut<[u8]> for BulkBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        let Some(memory) = &mut self.memory else { return &mut [] };
        let part = aligned_part(memory);
        &mut memory[part]
    }
}

impl Drop for BulkBuffer {
    fn drop(&mut self) {
        let mut spares = self.spares.lock();
        if spares.len() < MOST_SPARES {
            spares.extend(self.memory.take());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spares_last_only_while_a_buffer_is_in_use() {
        let buffers = BulkBuffers::default();
        let held = buffers.take().unwrap();
        buffers.take().unwrap().as_mut()[0] = 7;
        assert_eq!(buffers.take().unwrap().as_ref()[0], 7);
        assert_eq!(held.as_ref()[0], 0);
        assert_eq!(held.as_ref().as_ptr().addr() % BULK_READ_BYTES, 0);
        drop(held);
        assert_eq!(buffers.take().unwrap().as_ref()[0], 0);
    }
}
