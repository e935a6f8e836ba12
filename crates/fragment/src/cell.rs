//! The memory of one fragment, which an incomplete set and the sequencer's evidence share.
//!
//! It counts its owners as an `Arc` does. The count lies in the cell, since an allocation beside each
//! fragment would be made by one worker and freed by another, under the allocator's lock.
#![expect(unsafe_code, reason = "an `Arc` can't be placed in a page")]

use std::mem::ManuallyDrop;
use std::ptr::NonNull;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicUsize, fence};

use keelway_kernels::prefetch_value;

use crate::PARITY_BYTES;
use crate::merkle::Node;
use crate::pages::{Buffer, FRAGMENT_CELL_BYTES};

#[repr(C)]
struct Contents {
    bytes: [u8; PARITY_BYTES],
    leaf: Node,
    owners: AtomicUsize,
    /// The buffer that all this lies in.
    buffer: Buffer,
}

const _: () = assert!(size_of::<Contents>() == FRAGMENT_CELL_BYTES);

/// A fragment's bytes and its leaf, which never change. A clone shares them.
pub(crate) struct Cell(NonNull<Contents>);

impl Cell {
    /// Copies a fragment into a buffer that is at least a cell long.
    #[inline]
    pub fn new(mut buffer: Buffer, bytes: &[u8], leaf: Node) -> Self {
        assert!(buffer.is_empty() && buffer.capacity() >= size_of::<Contents>());
        buffer.extend_from_slice(bytes);
        let cell = buffer.start().cast::<Contents>();
        let contents = cell.as_ptr();
        // SAFETY: the buffer is large enough, starts at a multiple of 256, and nothing else points into it.
        unsafe {
            (&raw mut (*contents).leaf).write(leaf);
            (&raw mut (*contents).owners).write(AtomicUsize::new(1));
            (&raw mut (*contents).buffer).write(buffer);
        }
        Self(cell)
    }

    /// Moves to the witnesses' pages, unless it is there. Its clones stay where they are.
    pub fn set_apart(&mut self) {
        if !self.contents().buffer.is_for_witness() {
            self.move_to(Buffer::for_witness());
        }
    }

    /// Moves to an idle cell of an earlier page, so that later pages can empty.
    pub fn pack(&mut self) {
        if let Some(buffer) = self.contents().buffer.in_earlier_page() {
            self.move_to(buffer);
        }
    }

    fn move_to(&mut self, buffer: Buffer) {
        *self = Self::new(buffer, self.bytes(), *self.leaf());
    }

    /// The fragment, and after a data fragment some bytes that mean nothing.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.contents().bytes
    }

    #[inline]
    pub fn leaf(&self) -> &Node {
        &self.contents().leaf
    }

    /// Starts to load what a clone or a drop changes.
    #[inline]
    pub fn prefetch_owners(&self) {
        prefetch_value(&self.contents().owners);
    }

    /// The buffer, if no clone is left.
    pub fn into_buffer(self) -> Option<Buffer> {
        // SAFETY: the cell is not dropped or used again.
        unsafe { ManuallyDrop::new(self).leave() }
    }

    #[inline]
    fn contents(&self) -> &Contents {
        // SAFETY: pages are initialised, `new` has written the other fields, and the buffer stays
        // taken while the cell has an owner.
        unsafe { self.0.as_ref() }
    }

    /// # Safety
    /// This must be the last use of `self`.
    unsafe fn leave(&self) -> Option<Buffer> {
        (self.contents().owners.fetch_sub(1, Release) == 1).then(|| {
            // The other owners' reads come before the next write to this memory.
            fence(Acquire);
            // SAFETY: only the last owner gets here, so the buffer is moved out once.
            unsafe { (&raw const (*self.0.as_ptr()).buffer).read() }
        })
    }
}

impl Clone for Cell {
    #[inline]
    fn clone(&self) -> Self {
        self.contents().owners.fetch_add(1, Relaxed);
        Self(self.0)
    }
}

impl Drop for Cell {
    fn drop(&mut self) {
        // SAFETY: nothing uses a cell after its drop.
        drop(unsafe { self.leave() });
    }
}

// SAFETY: owners only read the contents, apart from the atomic count, and any thread may drop a buffer.
unsafe impl Send for Cell {}
// SAFETY: as above.
unsafe impl Sync for Cell {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bytes_last_until_the_last_owner_on_any_thread_gets_the_buffer() {
        let new = |fill| Cell::new(Buffer::for_fragment(), &[fill; PARITY_BYTES], [fill; _]);
        let cells = Vec::from_iter((0..=u8::MAX).map(new));
        let leave = |cells: Vec<Cell>| {
            let each = (0..=u8::MAX).zip(cells).filter_map(|(fill, cell)| {
                assert!(cell.bytes().iter().chain(cell.leaf()).all(|&byte| byte == fill));
                cell.into_buffer().map(|buffer| buffer[0])
            });
            Vec::from_iter(each)
        };
        let threads = [cells.clone(), cells.clone(), cells]
            .map(|cells| std::thread::spawn(move || leave(cells)));
        let mut freed = threads.map(|thread| thread.join().unwrap()).concat();
        freed.sort_unstable();
        assert!(freed.into_iter().eq(0..=u8::MAX));
    }
}
