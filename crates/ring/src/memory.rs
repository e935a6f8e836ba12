//! Arrays of words that the kernel's program may share.
#![allow(unsafe_code)]

use std::io;
use std::ops::Deref;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::ptr::null_mut;
use std::sync::atomic::AtomicU64;

use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};

use crate::bpf;

/// Makes an array of so many words for each of so many entries: [`Array::shared`] or [`Array::private`].
pub type Allocate = fn(usize, usize) -> io::Result<Array>;

/// A mapping, which ends when this is dropped.
pub struct Mapping {
    start: *mut AtomicU64,
    words: usize,
}

// SAFETY: it owns its memory, and gives out only atomics.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Maps a part of a BPF map.
    pub fn of(map: &OwnedFd, offset: usize, words: usize, access: ProtFlags) -> io::Result<Self> {
        let flags = MapFlags::SHARED | MapFlags::POPULATE;
        // SAFETY: the kernel picks an unused address.
        let start = unsafe { mmap(null_mut(), 8 * words, access, flags, map, offset as u64)? };
        Ok(Self { start: start.cast(), words })
    }
}

impl Deref for Mapping {
    type Target = [AtomicU64];

    #[inline]
    fn deref(&self) -> &[AtomicU64] {
        // SAFETY: so many words are mapped, and any bits are valid.
        unsafe { std::slice::from_raw_parts(self.start, self.words) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing borrows the mapping any more.
        _ = unsafe { munmap(self.start.cast(), 8 * self.words) };
    }
}

/// Entries of equal size, which begin as zeros.
pub struct Array {
    mapping: Mapping,
    entry_words: usize,
    map: Option<OwnedFd>,
}

impl Array {
    const ACCESS: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);

    /// One that a program can use too. It takes all its memory at once.
    pub fn shared(entry_words: usize, entries: usize) -> io::Result<Self> {
        let map = bpf::array(8 * entry_words, entries)?;
        let mapping = Mapping::of(&map, 0, entry_words * entries, Self::ACCESS)?;
        Ok(Self { mapping, entry_words, map: Some(map) })
    }

    /// One for this process alone. Only the pages that are written take memory.
    pub fn private(entry_words: usize, entries: usize) -> io::Result<Self> {
        let (words, flags) = (entry_words * entries, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the kernel picks an unused address.
        let start = unsafe { mmap_anonymous(null_mut(), 8 * words, Self::ACCESS, flags)? };
        Ok(Self { mapping: Mapping { start: start.cast(), words }, entry_words, map: None })
    }

    #[inline]
    pub fn entry(&self, number: usize) -> &[AtomicU64] {
        &self.mapping[number * self.entry_words..][..self.entry_words]
    }

    pub fn entries(&self) -> impl ExactSizeIterator<Item = &[AtomicU64]> {
        self.mapping.chunks_exact(self.entry_words)
    }

    pub fn map(&self) -> BorrowedFd<'_> {
        self.map.as_ref().expect("a program is built only for shared arrays").as_fd()
    }
}
