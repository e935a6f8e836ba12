//! Memory for direct I/O.
//!
//! The kernel pins each page of a transfer and hands the device each as a piece of its own. One huge
//! page in their place doubles the speed of a virtual disk, and shortens each commit.

use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;

use memmap2::{Advice, MmapMut, MmapRaw};

use super::BLOCK_BYTES;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The heap of each thread that has written a commit would keep a larger buffer after it is freed.
const MAPPED_FROM_BYTES: usize = 1 << 20;

/// Whole blocks at a block-aligned address, as direct I/O needs them.
#[derive(Default)]
pub struct Blocks {
    memory: Memory,
    /// The part of `memory` that is this value's alone.
    own: Range<usize>,
    len: usize,
}

enum Memory {
    Heap(Vec<u8>),
    Mapped(Arc<MmapRaw>),
}

impl Default for Memory {
    fn default() -> Self {
        Self::Heap(Vec::new())
    }
}

impl Blocks {
    /// Enough zeroed blocks for `len` bytes.
    pub fn zeroed(len: usize) -> Self {
        let len = len.next_multiple_of(BLOCK_BYTES);
        let memory = vec![0; len + BLOCK_BYTES];
        let start = memory.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        Self { memory: Memory::Heap(memory), own: start..start + len, len }
    }

    /// `bytes`, padded with zeros.
    pub fn holding(bytes: &[u8]) -> Self {
        let mut blocks = Self::zeroed(bytes.len());
        blocks[..bytes.len()].copy_from_slice(bytes);
        blocks
    }

    /// One or more zeroed parts of `len` bytes, which fill the fewest huge pages, if the system gives such.
    /// Those are freed with the last part.
    pub(crate) fn of_huge_page(len: usize) -> Vec<Self> {
        assert!(len.is_multiple_of(BLOCK_BYTES));
        let total = len.next_multiple_of(HUGE_PAGE_BYTES);
        // One page more, so that aligned ones lie within. The rest is never touched.
        let Ok(map) = MmapMut::map_anon(total + HUGE_PAGE_BYTES) else {
            return vec![Self::zeroed(len)];
        };
        let page = map.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
        _ = map.advise_range(Advice::HugePage, page, total);
        let map = Arc::new(MmapRaw::from(map));
        let part =
            |start| Self { memory: Memory::Mapped(map.clone()), own: start..start + len, len };
        (0..total / len).map(|number| part(page + number * len)).collect()
    }

    /// Becomes enough blocks for `len` bytes, with any contents, in the same memory if it is enough.
    pub(crate) fn reuse_for(&mut self, len: usize) {
        let len = len.next_multiple_of(BLOCK_BYTES);
        if len > self.capacity().max(2 * HUGE_PAGE_BYTES) {
            // Small pages would take a thousand faults or more, while the commit waits.
            *self = Self::of_huge_page(len).swap_remove(0);
        } else if len > self.capacity() {
            let capacity = len.next_power_of_two();
            *self = match (capacity >= MAPPED_FROM_BYTES).then(|| MmapMut::map_anon(capacity)) {
                Some(Ok(map)) => {
                    Self { memory: Memory::Mapped(Arc::new(map.into())), own: 0..capacity, len }
                }
                _ => Self::zeroed(capacity),
            };
        }
        self.len = len;
    }

    pub(crate) fn capacity(&self) -> usize {
        self.own.len()
    }
}

#[expect(unsafe_code, reason = "a mapping can't be split into owned parts otherwise")]
impl Deref for Blocks {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.memory {
            Memory::Heap(memory) => &memory[self.own.start..][..self.len],
            // SAFETY: `len` is within `own`, which is within the mapping and meets no other part.
            Memory::Mapped(map) => unsafe {
                std::slice::from_raw_parts(map.as_ptr().add(self.own.start), self.len)
            },
        }
    }
}

#[expect(unsafe_code, reason = "as above")]
impl DerefMut for Blocks {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.memory {
            Memory::Heap(memory) => &mut memory[self.own.start..][..self.len],
            // SAFETY: as above, and `self` is borrowed mutably.
            Memory::Mapped(map) => unsafe {
                std::slice::from_raw_parts_mut(map.as_mut_ptr().add(self.own.start), self.len)
            },
        }
    }
}

impl AsRef<[u8]> for Blocks {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_of_a_huge_page_are_aligned_and_do_not_meet() {
        let mut parts = Blocks::of_huge_page(HUGE_PAGE_BYTES / 8);
        assert!(parts.len() == 8 && parts[0].as_ptr().addr().is_multiple_of(HUGE_PAGE_BYTES));
        parts.iter_mut().zip(1..).for_each(|(part, number)| part.fill(number));
        assert!(
            parts.into_iter().zip(1..).all(|(part, number)| part.iter().all(|&it| it == number))
        );
    }
}
