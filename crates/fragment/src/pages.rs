//! The memory of all sets, incomplete or recovered: one kind of page that every thread takes and returns.
//!
//! An allocator keeps freed memory in the heap of the thread that took it, where no other part of
//! the node can use it. Pages come straight from the system instead, and all but a few go back as
//! soon as they are empty. So sets can borrow whatever memory is free, and really give it back.
//!
//! While a page is in use, it is cut into [`Buffer`]s of one size. Each is a whole number of
//! sectors at a sector's address, so a socket can be read into it and a disk written from it.

use std::alloc::{Layout, handle_alloc_error};
use std::collections::BTreeSet;
use std::ops::Deref;
use std::ptr::NonNull;
use std::{io, slice};

use bytes::Bytes;
use memmap2::{MmapMut, MmapOptions, MmapRaw};
use parking_lot::Mutex;
use slab::Slab;

/// Three sectors, which hold one fragment and its path. Buffers are multiples of this.
pub const CELL_BYTES: usize = 1536;
const PAGE_CELLS: usize = u128::BITS as usize;
const PAGE_BYTES: usize = PAGE_CELLS * CELL_BYTES;
/// About 4 MiB, which is more than steady full load's use goes up and down by.
const MOST_SPARE_PAGES: usize = 21;

static PAGES: Mutex<Pages> = Mutex::new(Pages::new());

struct Page {
    memory: MmapRaw,
    /// A bit for each of its buffers that is taken.
    taken: u128,
}

/// A buffer's place: its size in cells, its page, and its number there.
#[derive(Clone, Copy)]
struct Place {
    cells: u8,
    page: u32,
    number: u8,
}

struct Pages {
    in_use: Slab<Page>,
    /// The pages that have a free buffer, by its size. The first is filled first, so others can empty.
    with_room: BTreeSet<(u8, u32)>,
    spare: Vec<MmapRaw>,
}

impl Pages {
    const fn new() -> Self {
        Self { in_use: Slab::new(), with_room: BTreeSet::new(), spare: Vec::new() }
    }

    /// `None` if it needs a spare page first.
    fn take(&mut self, cells: u8) -> Option<(Place, *mut u8)> {
        let page = match self.with_room.range((cells, 0)..).next() {
            Some(&(size, page)) if size == cells => page,
            _ => {
                let page = self.in_use.insert(Page { memory: self.spare.pop()?, taken: 0 }) as u32;
                self.with_room.insert((cells, page));
                page
            }
        };
        let Page { memory, taken } = &mut self.in_use[page as usize];
        let number = taken.trailing_ones() as u8;
        *taken |= 1 << number;
        if is_full(*taken, cells) {
            self.with_room.remove(&(cells, page));
        }
        let offset = usize::from(number) * usize::from(cells) * CELL_BYTES;
        Some((Place { cells, page, number }, memory.as_mut_ptr().wrapping_add(offset)))
    }

    /// Returns a page that should go back to the system.
    fn give_back(&mut self, Place { cells, page, number }: Place) -> Option<MmapRaw> {
        let taken = &mut self.in_use[page as usize].taken;
        if is_full(*taken, cells) {
            self.with_room.insert((cells, page));
        }
        *taken &= !(1 << number);
        if *taken == 0 {
            self.with_room.remove(&(cells, page));
            self.spare.push(self.in_use.remove(page as usize).memory);
        }
        if self.spare.len() > MOST_SPARE_PAGES { self.spare.pop() } else { None }
    }
}

fn is_full(taken: u128, cells: u8) -> bool {
    (taken.count_ones() as usize + 1) * usize::from(cells) > PAGE_CELLS
}

fn map_page(options: &mut MmapOptions) -> MmapMut {
    (options.len(PAGE_BYTES).map_anon())
        .unwrap_or_else(|_| handle_alloc_error(Layout::new::<[u8; PAGE_BYTES]>()))
}

/// How much can be taken without asking the system.
pub fn spare_page_bytes() -> usize {
    PAGES.lock().spare.len() * PAGE_BYTES
}

/// Makes spare pages ready, so that nobody waits for the system later, while holding a lock.
pub fn reserve_pages(bytes: usize) {
    while PAGES.lock().spare.len() < (bytes / PAGE_BYTES).min(MOST_SPARE_PAGES) {
        let page = map_page(MmapOptions::new().populate());
        PAGES.lock().spare.push(page.into());
    }
}

/// Bytes in a page, with a fixed capacity. Any thread may drop it.
pub struct Buffer {
    start: NonNull<u8>,
    len: u32,
    place: Place,
}

impl Buffer {
    /// An empty buffer. The capacity may be a page at most, which is over twice the largest set.
    pub fn with_capacity(bytes: usize) -> Self {
        assert!(bytes <= PAGE_BYTES);
        let cells = bytes.div_ceil(CELL_BYTES).max(1) as u8;
        let taken = PAGES.lock().take(cells);
        let (place, start) = taken.unwrap_or_else(|| {
            // Other threads don't wait for the system call.
            let (page, mut pages) = (map_page(&mut MmapOptions::new()), PAGES.lock());
            pages.spare.push(page.into());
            pages.take(cells).expect("there is a spare page")
        });
        Self { start: NonNull::new(start).expect("it is in a mapping"), len: 0, place }
    }

    /// A buffer that holds a copy of these parts, one after another.
    pub fn holding(parts: &[&[u8]]) -> Self {
        let mut buffer = Self::with_capacity(parts.iter().map(|part| part.len()).sum());
        parts.iter().for_each(|part| buffer.extend_from_slice(part));
        buffer
    }

    /// Panics past the capacity.
    #[inline]
    #[expect(unsafe_code, reason = "a mapping can't be split into owned parts otherwise")]
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        let capacity = usize::from(self.place.cells) * CELL_BYTES;
        // SAFETY: these cells are initialised, are this buffer's alone, and stay mapped until it is dropped.
        let cells = unsafe { slice::from_raw_parts_mut(self.start.as_ptr(), capacity) };
        cells[self.len as usize..][..bytes.len()].copy_from_slice(bytes);
        self.len += bytes.len() as u32;
    }
}

impl Deref for Buffer {
    type Target = [u8];

    #[inline]
    #[expect(unsafe_code, reason = "as above")]
    fn deref(&self) -> &[u8] {
        // SAFETY: as above, and `len` is within the capacity.
        unsafe { slice::from_raw_parts(self.start.as_ptr(), self.len as usize) }
    }
}

#[expect(unsafe_code, reason = "it holds a pointer")]
// SAFETY: it owns its bytes as a `Box` does, and gives them back under a lock.
unsafe impl Send for Buffer {}
#[expect(unsafe_code, reason = "it holds a pointer")]
// SAFETY: a shared reference only reads.
unsafe impl Sync for Buffer {}

impl Drop for Buffer {
    fn drop(&mut self) {
        let excess = PAGES.lock().give_back(self.place);
        // Other threads don't wait for the system call.
        drop(excess);
    }
}

impl Clone for Buffer {
    fn clone(&self) -> Self {
        Self::holding(&[self])
    }
}

impl PartialEq for Buffer {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for Buffer {}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

/// The buffer goes back to its page with the last clone of these bytes.
impl From<Buffer> for Bytes {
    fn from(buffer: Buffer) -> Self {
        Self::from_owner(buffer)
    }
}

impl io::Write for Buffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn buffers_of_any_size_are_aligned_and_never_meet() {
        let (mut rng, mut held) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), Vec::new());
        for fill in (0..=u8::MAX).cycle().take(10_000) {
            let len = rng.random_range(0..=PAGE_BYTES) >> rng.random_range(0..12);
            let buffer = Buffer::holding(&[&vec![fill; len]]);
            assert!(buffer.as_ptr().addr().is_multiple_of(512));
            held.push((buffer, fill, len));
            if held.len() > 500 {
                let (buffer, fill, len) = held.swap_remove(rng.random_range(0..held.len()));
                assert!(*buffer == vec![fill; len]);
            }
        }
    }

    #[test]
    fn an_empty_page_serves_any_size_and_all_but_a_few_go_back() {
        let mut pages = Pages::new();
        pages.spare.extend((0..100).map(|_| map_page(&mut MmapOptions::new()).into()));
        let fragments: Vec<_> = std::iter::from_fn(|| pages.take(1)).collect();
        assert_eq!(fragments.len(), 100 * PAGE_CELLS);
        fragments.into_iter().for_each(|(place, _)| drop(pages.give_back(place)));
        assert_eq!((pages.in_use.len(), pages.spare.len()), (0, MOST_SPARE_PAGES));
        assert_eq!(std::iter::from_fn(|| pages.take(21)).count(), MOST_SPARE_PAGES * 6);
    }
}
