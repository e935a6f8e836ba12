//! The memory of all sets, incomplete or recovered: one kind of page that every thread takes and returns.
//!
//! An allocator keeps freed memory in the heap of the thread that took it, where no other part of
//! the node can use it. Pages come straight from the system instead, and those past the [usual need](keep_pages)
//! go back as soon as they are empty. So sets can borrow whatever memory is free, and really give it back.
//!
//! While a page is in use, it is cut into [`Buffer`]s of one size. Unless that is smaller than a
//! [cell](CELL_BYTES), each is a whole number of sectors at a sector's address, so a socket can be read into it
//! and a disk written from it.
//!
//! One fragment keeps a whole page. So fragments share no page with anything else, and dropping
//! incomplete sets always brings their [idle cells](idle_fragment_bytes) back. The same holds for the
//! [small values](crate::Paged) that go with those sets. Witnesses outlast their sets, so they have pages of their own.
//!
//! Each thread that copies fragments has a [`Cache`] of up to one page, so it seldom needs the lock.

use std::alloc::{Layout, handle_alloc_error};
use std::cell::RefCell;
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
pub(crate) const LEAST_BUFFER_BYTES: usize = 256;
const PAGE_BYTES: usize = 128 * CELL_BYTES;
/// About 4 MiB, which is more than steady full load's use goes up and down by.
const MOST_SPARE_PAGES: usize = 21;

static PAGES: Mutex<Pages> = Mutex::new(Pages::new());

thread_local! {
    static CACHE: RefCell<Cache> = const { RefCell::new(Cache(Vec::new())) };
}

struct Page {
    memory: MmapRaw,
    /// How many of its buffers are taken.
    taken: u16,
    /// A bit for each of those.
    bits: [u64; PAGE_BYTES / LEAST_BUFFER_BYTES / 64],
}

/// What a page is cut into: buffers of so many bytes. The lowest bit only tells two kinds of one size apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cut(u32);

const FRAGMENTS: Cut = Cut(FRAGMENT_CELL_BYTES as u32);
const WITNESSES: Cut = Cut(FRAGMENTS.0 | 1);

impl Cut {
    fn bytes(self) -> usize {
        self.0 as usize & !1
    }

    fn of_cells(cells: usize) -> Self {
        Self((cells * CELL_BYTES) as u32)
    }

    fn has_room_after(self, taken: u16) -> bool {
        (usize::from(taken) + 1) * self.bytes() <= PAGE_BYTES
    }

    /// What counts as idle of a page with so many buffers taken.
    fn idle_bytes(self, taken: u16) -> usize {
        let is_counted = taken > 0 && self <= WITNESSES;
        usize::from(is_counted) * (PAGE_BYTES - usize::from(taken) * self.bytes())
    }
}

/// A buffer's place: its kind, its page, and its number there.
#[derive(Clone, Copy)]
struct Place {
    cut: Cut,
    page: u32,
    number: u16,
}

struct Pages {
    in_use: Slab<Page>,
    /// The pages that have a free buffer, by its kind. The first is filled first, so others can empty.
    with_room: BTreeSet<(Cut, u32)>,
    spare: Vec<MmapRaw>,
    /// What is free in the pages of fragments and of small values.
    idle_bytes: usize,
    /// None goes back to the system while there are only so many in all.
    kept: usize,
}

impl Pages {
    const fn new() -> Self {
        Self {
            in_use: Slab::new(),
            with_room: BTreeSet::new(),
            spare: Vec::new(),
            idle_bytes: 0,
            kept: 0,
        }
    }

    fn count(&self) -> usize {
        self.in_use.len() + self.spare.len()
    }

    /// `None` if it needs a spare page first.
    fn take(&mut self, cut: Cut) -> Option<(Place, *mut u8)> {
        let page = match self.with_room.range((cut, 0)..).next() {
            Some(&(other, page)) if other == cut => page,
            _ => {
                let page = Page { memory: self.spare.pop()?, taken: 0, bits: [0; _] };
                let page = self.in_use.insert(page) as u32;
                self.with_room.insert((cut, page));
                page
            }
        };
        self.take_from(cut, page)
    }

    /// `None` if this page, which is cut like that, is full.
    fn take_from(&mut self, cut: Cut, page: u32) -> Option<(Place, *mut u8)> {
        let Page { memory, taken, bits } = &mut self.in_use[page as usize];
        if !cut.has_room_after(*taken) {
            return None;
        }
        let (at, word) = (0..).zip(bits).find(|(_, word)| **word != u64::MAX).expect("it has room");
        let number = 64 * at + word.trailing_ones() as u16;
        *word |= 1 << (number % 64);
        self.idle_bytes = self.idle_bytes + cut.idle_bytes(*taken + 1) - cut.idle_bytes(*taken);
        *taken += 1;
        if !cut.has_room_after(*taken) {
            self.with_room.remove(&(cut, page));
        }
        let offset = usize::from(number) * cut.bytes();
        Some((Place { cut, page, number }, memory.as_mut_ptr().wrapping_add(offset)))
    }

    /// Returns a page that should go back to the system.
    fn give_back(&mut self, Place { cut, page, number }: Place) -> Option<MmapRaw> {
        let Page { taken, bits, .. } = &mut self.in_use[page as usize];
        if !cut.has_room_after(*taken) {
            self.with_room.insert((cut, page));
        }
        self.idle_bytes = self.idle_bytes + cut.idle_bytes(*taken - 1) - cut.idle_bytes(*taken);
        *taken -= 1;
        bits[usize::from(number / 64)] &= !(1 << (number % 64));
        if *taken == 0 {
            self.with_room.remove(&(cut, page));
            self.spare.push(self.in_use.remove(page as usize).memory);
        }
        let is_excess = self.spare.len() > MOST_SPARE_PAGES && self.count() > self.kept;
        if is_excess { self.spare.pop() } else { None }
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

/// What the pages of fragments and of small values hold beyond those. Only others like them can use it.
pub fn idle_fragment_bytes() -> usize {
    PAGES.lock().idle_bytes
}

/// Makes spare pages ready, so that nobody waits for the system later, while holding a lock.
pub fn reserve_pages(bytes: usize) {
    add_pages_while(|pages| pages.spare.len() < (bytes / PAGE_BYTES).min(MOST_SPARE_PAGES));
}

/// Takes so many bytes of pages now, and keeps them for as long as the process runs. A new page costs 48 faults, which
/// a burst can't wait for.
pub fn keep_pages(bytes: usize) {
    PAGES.lock().kept = bytes / PAGE_BYTES;
    add_pages_while(|pages| pages.count() < pages.kept);
}

fn add_pages_while(lacks: impl Fn(&Pages) -> bool) {
    while lacks(&PAGES.lock()) {
        let page = map_page(MmapOptions::new().populate());
        PAGES.lock().spare.push(page.into());
    }
}

/// Free fragment cells that one thread takes without the lock. All are in one page, so a thread
/// that goes idle keeps no more than that page.
struct Cache(Vec<Buffer>);

impl Cache {
    #[inline]
    fn take(&mut self) -> Buffer {
        self.0.pop().unwrap_or_else(|| self.refill())
    }

    /// Returns one cell, and keeps all other free ones of its page.
    fn refill(&mut self) -> Buffer {
        let first = Buffer::empty(FRAGMENTS);
        let mut pages = PAGES.lock();
        let rest = std::iter::from_fn(|| pages.take_from(FRAGMENTS, first.place.page));
        self.0.extend(rest.map(Buffer::at));
        drop(pages);
        // In the order of their addresses, which the CPU foresees.
        self.0.reverse();
        first
    }

    /// Hands the buffer back unless it is of the cache's page.
    #[inline]
    fn keep(&mut self, mut buffer: Buffer) -> Option<Buffer> {
        if self.0.last().is_none_or(|it| it.place.page != buffer.place.page) {
            return Some(buffer);
        }
        buffer.len = 0;
        self.0.push(buffer);
        None
    }
}

fn give_back_all(buffers: impl ExactSizeIterator<Item = Buffer>) {
    if buffers.len() > 0 {
        let mut pages = PAGES.lock();
        let excess = buffers.filter_map(|it| pages.give_back(ManuallyDrop::new(it).place));
        let excess = Vec::from_iter(excess);
        // Other threads don't wait for the system calls.
        drop(pages);
        drop(excess);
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

    /// One of exactly this size, from [`LEAST_BUFFER_BYTES`] up to a fragment's.
    pub(crate) fn small(bytes: usize) -> Self {
        Self::empty(Cut(bytes as u32))
    }

    #[inline]
    pub(crate) fn for_fragment() -> Self {
        // A thread that is ending has no cache.
        CACHE.try_with(|cache| cache.borrow_mut().take()).unwrap_or_else(|_| Self::empty(FRAGMENTS))
    }

    pub(crate) fn for_witness() -> Self {
        Self::empty(WITNESSES)
    }

    pub(crate) fn is_for_witness(&self) -> bool {
        self.place.cut == WITNESSES
    }

    /// One for this fragment in a page that is filled before its own, if such a page has room.
    pub(crate) fn in_earlier_page(&self) -> Option<Self> {
        let other = (self.place.cut == FRAGMENTS).then(Self::for_fragment);
        other.filter(|other| other.place.page < self.place.page)
    }

    /// Drops fragments' buffers with one turn at the pages' lock at most.
    pub(crate) fn drop_all<const N: usize>(mut buffers: ArrayVec<Self, N>) {
        _ = CACHE.try_with(|cache| {
            let mut cache = cache.borrow_mut();
            buffers = buffers.drain(..).filter_map(|it| cache.keep(it)).collect();
        });
        give_back_all(buffers.drain(..));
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
        self.place.cut.bytes()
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

    const FRAGMENTS_PER_PAGE: usize = PAGE_BYTES / FRAGMENT_CELL_BYTES;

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
    fn a_thread_keeps_cells_of_one_page_only_and_gives_out_none_twice() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(2);
        let mut held = Vec::new();
        for number in 0..20_000_u32 {
            let mut buffer = Buffer::for_fragment();
            buffer.extend_from_slice(&number.to_le_bytes());
            held.push((buffer, number));
            // Not a whole number of pages, or the cache would be empty.
            if held.len() == 5 * FRAGMENTS_PER_PAGE + 10 {
                let some = (0..64).map(|_| held.swap_remove(rng.random_range(0..held.len())));
                let some = some.inspect(|(it, number)| assert_eq!(**it, number.to_le_bytes()));
                Buffer::drop_all(ArrayVec::<_, 64>::from_iter(some.map(|(it, _)| it)));
                CACHE.with_borrow(|Cache(cells)| {
                    assert!(cells.iter().all(|it| it.place.page == cells[0].place.page));
                });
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
    fn kept_pages_stay_and_those_past_them_go_back() {
        let mut pages = Pages { kept: 60, ..Pages::new() };
        pages.spare.extend((0..100).map(|_| map_page(&mut MmapOptions::new()).into()));
        let fragments: Vec<_> = std::iter::from_fn(|| pages.take(FRAGMENTS)).collect();
        fragments.into_iter().for_each(|(place, _)| drop(pages.give_back(place)));
        assert_eq!((pages.in_use.len(), pages.spare.len()), (0, 60));
    }

    #[test]
    fn only_fragments_keep_a_page_of_fragments_and_its_idle_cells_are_counted() {
        let mut pages = Pages::new();
        pages.spare.extend((0..11).map(|_| map_page(&mut MmapOptions::new()).into()));
        let mut pins = Vec::new();
        for _ in 0..10 {
            pins.extend(std::iter::from_fn(|| pages.take(FRAGMENTS)).take(FRAGMENTS_PER_PAGE));
        }
        assert_eq!(pages.idle_bytes, 10 * (PAGE_BYTES % FRAGMENT_CELL_BYTES));
        for (place, _) in pins.extract_if(.., |(place, _)| place.number > 0) {
            pages.give_back(place);
        }
        assert_eq!(pages.idle_bytes, 10 * (PAGE_BYTES - FRAGMENT_CELL_BYTES));
        pages.take(Cut::of_cells(1));
        pins.into_iter().for_each(|(place, _)| drop(pages.give_back(place)));
        assert_eq!((pages.idle_bytes, pages.in_use.len(), pages.spare.len()), (0, 1, 10));
    }
}
