//! The memory of all sets, incomplete or recovered: one kind of page that every thread takes and returns.
//!
//! An allocator keeps freed memory in the heap of the thread that took it, where no other part of
//! the node can use it. Pages come straight from the system instead, and all but a few go back as
//! soon as they are empty. So sets can borrow whatever memory is free, and really give it back.
//!
//! While a page is in use, it is cut into [`Buffer`]s of one size. Each is a whole number of
//! sectors at a sector's address, so a socket can be read into it and a disk written from it.
//!
//! One fragment keeps a whole page. So fragments share no page with anything else, and dropping
//! incomplete sets always brings their [idle cells](idle_fragment_bytes) back.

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

/// What a page is cut into.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cut {
    cells: u8,
    is_for_fragments: bool,
}

const FRAGMENTS: Cut = Cut { cells: 1, is_for_fragments: true };

/// A buffer's place: its kind, its page, and its number there.
#[derive(Clone, Copy)]
struct Place {
    cut: Cut,
    page: u32,
    number: u8,
}

struct Pages {
    in_use: Slab<Page>,
    /// The pages that have a free buffer, by its kind. The first is filled first, so others can empty.
    with_room: BTreeSet<(Cut, u32)>,
    spare: Vec<MmapRaw>,
    /// The free cells in pages of fragments.
    idle_cells: usize,
}

impl Pages {
    const fn new() -> Self {
        Self { in_use: Slab::new(), with_room: BTreeSet::new(), spare: Vec::new(), idle_cells: 0 }
    }

    /// `None` if it needs a spare page first.
    fn take(&mut self, cut: Cut) -> Option<(Place, *mut u8)> {
        let page = match self.with_room.range((cut, 0)..).next() {
            Some(&(other, page)) if other == cut => page,
            _ => {
                let page = self.in_use.insert(Page { memory: self.spare.pop()?, taken: 0 }) as u32;
                self.with_room.insert((cut, page));
                self.idle_cells += PAGE_CELLS * usize::from(cut.is_for_fragments);
                page
            }
        };
        self.idle_cells -= usize::from(cut.is_for_fragments);
        let Page { memory, taken } = &mut self.in_use[page as usize];
        let number = taken.trailing_ones() as u8;
        *taken |= 1 << number;
        if is_full(*taken, cut.cells) {
            self.with_room.remove(&(cut, page));
        }
        let offset = usize::from(number) * usize::from(cut.cells) * CELL_BYTES;
        Some((Place { cut, page, number }, memory.as_mut_ptr().wrapping_add(offset)))
    }

    /// Returns a page that should go back to the system.
    fn give_back(&mut self, Place { cut, page, number }: Place) -> Option<MmapRaw> {
        let taken = &mut self.in_use[page as usize].taken;
        if is_full(*taken, cut.cells) {
            self.with_room.insert((cut, page));
        }
        self.idle_cells += usize::from(cut.is_for_fragments);
        *taken &= !(1 << number);
        if *taken == 0 {
            self.with_room.remove(&(cut, page));
            self.idle_cells -= PAGE_CELLS * usize::from(cut.is_for_fragments);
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

/// What the pages of fragments hold beyond those fragments. Only other fragments can use it.
pub fn idle_fragment_bytes() -> usize {
    PAGES.lock().idle_cells * CELL_BYTES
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
        Self::empty(Cut { cells, is_for_fragments: false })
    }

    fn empty(cut: Cut) -> Self {
        let taken = PAGES.lock().take(cut);
        let (place, start) = taken.unwrap_or_else(|| {
            // Other threads don't wait for the system call.
            let (page, mut pages) = (map_page(&mut MmapOptions::new()), PAGES.lock());
            pages.spare.push(page.into());
            pages.take(cut).expect("there is a spare page")
        });
        Self { start: NonNull::new(start).expect("it is in a mapping"), len: 0, place }
    }

    /// A buffer that holds a copy of these parts, one after another. If they fit in a cell, they
    /// count as a fragment.
    pub fn holding(parts: &[&[u8]]) -> Self {
        let mut buffer = match parts.iter().map(|part| part.len()).sum() {
            ..=CELL_BYTES => Self::empty(FRAGMENTS),
            bytes => Self::with_capacity(bytes),
        };
        parts.iter().for_each(|part| buffer.extend_from_slice(part));
        buffer
    }

    /// Panics past the capacity.
    #[inline]
    #[expect(unsafe_code, reason = "a mapping can't be split into owned parts otherwise")]
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        let capacity = usize::from(self.place.cut.cells) * CELL_BYTES;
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
        let fragments: Vec<_> = std::iter::from_fn(|| pages.take(FRAGMENTS)).collect();
        assert_eq!(fragments.len(), 100 * PAGE_CELLS);
        fragments.into_iter().for_each(|(place, _)| drop(pages.give_back(place)));
        assert_eq!((pages.in_use.len(), pages.spare.len()), (0, MOST_SPARE_PAGES));
        let sets = Cut { cells: 21, is_for_fragments: false };
        assert_eq!(std::iter::from_fn(|| pages.take(sets)).count(), MOST_SPARE_PAGES * 6);
    }

    #[test]
    fn only_fragments_keep_a_page_of_fragments_and_its_idle_cells_are_counted() {
        let mut pages = Pages::new();
        pages.spare.extend((0..11).map(|_| map_page(&mut MmapOptions::new()).into()));
        let mut pins = Vec::new();
        for _ in 0..10 {
            pins.extend(std::iter::from_fn(|| pages.take(FRAGMENTS)).take(PAGE_CELLS));
        }
        assert_eq!(pages.idle_cells, 0);
        for (place, _) in pins.extract_if(.., |(place, _)| place.number > 0) {
            pages.give_back(place);
        }
        assert_eq!(pages.idle_cells, 10 * (PAGE_CELLS - 1));
        pages.take(Cut { cells: 1, is_for_fragments: false });
        pins.into_iter().for_each(|(place, _)| drop(pages.give_back(place)));
        assert_eq!((pages.idle_cells, pages.in_use.len(), pages.spare.len()), (0, 1, 10));
    }
}
