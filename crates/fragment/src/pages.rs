//! The memory of all sets, incomplete or recovered: one kind of page that every thread takes and returns.
//!
//! An allocator keeps freed memory in the heap of the thread that took it, where no other part of
//! the node can use it. Pages come straight from the system instead, and all but a few go back as
//! soon as they are empty. So sets can borrow whatever memory is free, and really give it back.
//!
//! While a page is in use, it is cut into [`Buffer`]s of one size. Unless it is for a fragment, each is a
//! whole number of sectors at a sector's address, so a socket can be read into it and a disk written from it.
//!
//! One fragment keeps a whole page. So fragments share no page with anything else, and dropping
//! incomplete sets always brings their [idle cells](idle_fragment_bytes) back.

use std::alloc::{Layout, handle_alloc_error};
use std::collections::BTreeSet;
use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::ptr::NonNull;
use std::{io, slice};

use arrayvec::ArrayVec;
use bytes::Bytes;
use memmap2::{MmapMut, MmapOptions, MmapRaw};
use parking_lot::Mutex;
use slab::Slab;

/// Three sectors. Buffers are multiples of this.
pub const CELL_BYTES: usize = 1536;
/// The memory that one fragment takes, however many share it.
pub const FRAGMENT_CELL_BYTES: usize = 1280;
const PAGE_BYTES: usize = 128 * CELL_BYTES;
const FRAGMENTS_PER_PAGE: usize = PAGE_BYTES / FRAGMENT_CELL_BYTES;
/// About 4 MiB, which is more than steady full load's use goes up and down by.
const MOST_SPARE_PAGES: usize = 21;

static PAGES: Mutex<Pages> = Mutex::new(Pages::new());

struct Page {
    memory: MmapRaw,
    /// The numbers of its buffers that are not taken.
    free: ArrayVec<u8, FRAGMENTS_PER_PAGE>,
}

/// What a page is cut into: buffers of so many bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cut(u32);

const FRAGMENTS: Cut = Cut(FRAGMENT_CELL_BYTES as u32);

impl Cut {
    fn of_cells(cells: usize) -> Self {
        Self((cells * CELL_BYTES) as u32)
    }

    fn per_page(self) -> usize {
        PAGE_BYTES / self.0 as usize
    }
}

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
                let (memory, free) = (self.spare.pop()?, (0..cut.per_page() as u8).rev().collect());
                let page = self.in_use.insert(Page { memory, free }) as u32;
                self.with_room.insert((cut, page));
                self.idle_cells += FRAGMENTS_PER_PAGE * usize::from(cut == FRAGMENTS);
                page
            }
        };
        self.idle_cells -= usize::from(cut == FRAGMENTS);
        let Page { memory, free } = &mut self.in_use[page as usize];
        let number = free.pop().expect("the page has room");
        if free.is_empty() {
            self.with_room.remove(&(cut, page));
        }
        let offset = usize::from(number) * cut.0 as usize;
        Some((Place { cut, page, number }, memory.as_mut_ptr().wrapping_add(offset)))
    }

    /// Returns a page that should go back to the system.
    fn give_back(&mut self, Place { cut, page, number }: Place) -> Option<MmapRaw> {
        let free = &mut self.in_use[page as usize].free;
        if free.is_empty() {
            self.with_room.insert((cut, page));
        }
        self.idle_cells += usize::from(cut == FRAGMENTS);
        free.push(number);
        if free.len() == cut.per_page() {
            self.with_room.remove(&(cut, page));
            self.idle_cells -= FRAGMENTS_PER_PAGE * usize::from(cut == FRAGMENTS);
            self.spare.push(self.in_use.remove(page as usize).memory);
        }
        if self.spare.len() > MOST_SPARE_PAGES { self.spare.pop() } else { None }
    }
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
    PAGES.lock().idle_cells * FRAGMENT_CELL_BYTES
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
        Self::empty(Cut::of_cells(bytes.div_ceil(CELL_BYTES).max(1)))
    }

    pub(crate) fn for_fragment() -> Self {
        Self::empty(FRAGMENTS)
    }

    /// So many of those, with one turn at the pages' lock unless it needs more pages.
    pub(crate) fn for_fragments(count: usize) -> Vec<Self> {
        let mut buffers = Vec::with_capacity(count);
        while buffers.len() < count {
            let (mut pages, lacking) = (PAGES.lock(), count - buffers.len());
            buffers.extend((0..lacking).map_while(|_| pages.take(FRAGMENTS)).map(Self::at));
            drop(pages);
            if buffers.len() < count {
                reserve_pages(PAGE_BYTES);
            }
        }
        buffers
    }

    /// Drops the buffers with one turn at the pages' lock.
    pub(crate) fn drop_all(buffers: impl ExactSizeIterator<Item = Self>) {
        if buffers.len() > 0 {
            let mut pages = PAGES.lock();
            let excess = buffers.filter_map(|it| pages.give_back(ManuallyDrop::new(it).place));
            let excess = Vec::from_iter(excess);
            // Other threads don't wait for the system calls.
            drop(pages);
            drop(excess);
        }
    }

    fn empty(cut: Cut) -> Self {
        let taken = PAGES.lock().take(cut);
        Self::at(taken.unwrap_or_else(|| {
            // Other threads don't wait for the system call.
            let (page, mut pages) = (map_page(&mut MmapOptions::new()), PAGES.lock());
            pages.spare.push(page.into());
            pages.take(cut).expect("there is a spare page")
        }))
    }

    fn at((place, start): (Place, *mut u8)) -> Self {
        Self { start: NonNull::new(start).expect("it is in a mapping"), len: 0, place }
    }

    /// It may be written through, up to the capacity.
    pub(crate) fn start(&mut self) -> NonNull<u8> {
        self.start
    }

    pub(crate) fn capacity(&self) -> usize {
        self.place.cut.0 as usize
    }

    /// Panics past the capacity.
    #[inline]
    #[expect(unsafe_code, reason = "a mapping can't be split into owned parts otherwise")]
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        // SAFETY: these cells are initialised, are this buffer's alone, and stay mapped until it is dropped.
        let cells = unsafe { slice::from_raw_parts_mut(self.start.as_ptr(), self.capacity()) };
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
            let mut buffer = Buffer::with_capacity(len);
            buffer.extend_from_slice(&vec![fill; len]);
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
        assert_eq!(fragments.len(), 100 * FRAGMENTS_PER_PAGE);
        fragments.into_iter().for_each(|(place, _)| drop(pages.give_back(place)));
        assert_eq!((pages.in_use.len(), pages.spare.len()), (0, MOST_SPARE_PAGES));
        let sets = Cut::of_cells(21);
        assert_eq!(std::iter::from_fn(|| pages.take(sets)).count(), MOST_SPARE_PAGES * 6);
    }

    #[test]
    fn only_fragments_keep_a_page_of_fragments_and_its_idle_cells_are_counted() {
        let mut pages = Pages::new();
        pages.spare.extend((0..11).map(|_| map_page(&mut MmapOptions::new()).into()));
        let mut pins = Vec::new();
        for _ in 0..10 {
            pins.extend(std::iter::from_fn(|| pages.take(FRAGMENTS)).take(FRAGMENTS_PER_PAGE));
        }
        assert_eq!(pages.idle_cells, 0);
        for (place, _) in pins.extract_if(.., |(place, _)| place.number > 0) {
            pages.give_back(place);
        }
        assert_eq!(pages.idle_cells, 10 * (FRAGMENTS_PER_PAGE - 1));
        pages.take(Cut::of_cells(1));
        pins.into_iter().for_each(|(place, _)| drop(pages.give_back(place)));
        assert_eq!((pages.idle_cells, pages.in_use.len(), pages.spare.len()), (0, 1, 10));
    }
}
