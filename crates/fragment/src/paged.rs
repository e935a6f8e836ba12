//! A box that lies in a [page](crate::pages), for what the node keeps of each incomplete set.
//!
//! A leader can open hundreds of thousands of sets. In the heap, their memory would stay with the threads
//! that took it, and count against the limit long after the sets had gone.
#![expect(unsafe_code, reason = "a `Box` can't be placed in a page")]

use std::mem::ManuallyDrop;
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;

use crate::pages::{Buffer, FRAGMENT_CELL_BYTES, LEAST_BUFFER_BYTES};

/// Owns a value, which must be smaller than a fragment. The buffer that it lies in follows it.
pub struct Paged<T>(NonNull<(T, Buffer)>);

impl<T> Paged<T> {
    /// The memory that one takes.
    pub const BYTES: usize = match size_of::<(T, Buffer)>() {
        ..LEAST_BUFFER_BYTES => LEAST_BUFFER_BYTES,
        bytes => bytes,
    };

    /// Moves the value into a page.
    pub fn new(value: T) -> Self {
        const { assert!(Self::BYTES < FRAGMENT_CELL_BYTES) };
        let mut buffer = Buffer::small(Self::BYTES);
        let place = buffer.start().cast();
        // SAFETY: nothing else points into the buffer. It has room for the pair, and lies in a mapping at a
        // multiple of its own size, which the pair's alignment divides.
        unsafe { place.write((value, buffer)) };
        Self(place)
    }

    /// Moves the value out.
    pub fn into_inner(self) -> T {
        // SAFETY: `new` has written the pair, and it is not dropped in place as well.
        unsafe { ManuallyDrop::new(self).0.read().0 }
    }
}

impl<T> Deref for Paged<T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: `new` has written the pair, whose buffer stays taken until this is dropped.
        unsafe { &self.0.as_ref().0 }
    }
}

impl<T> DerefMut for Paged<T> {
    fn deref_mut(&mut self) -> &mut T {
        // SAFETY: as above, and this is its only owner.
        unsafe { &mut self.0.as_mut().0 }
    }
}

impl<T> Drop for Paged<T> {
    fn drop(&mut self) {
        // SAFETY: the pair is moved out once, before its buffer goes back.
        drop(unsafe { self.0.read() });
    }
}

// SAFETY: it owns its value as a `Box` does, and any thread may drop a buffer.
unsafe impl<T: Send> Send for Paged<T> {}
// SAFETY: a shared reference gives only a shared reference to the value.
unsafe impl<T: Sync> Sync for Paged<T> {}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;

    #[test]
    fn values_are_aligned_never_meet_and_are_dropped_once() {
        #[repr(align(64))]
        struct Value(usize, #[expect(dead_code, reason = "it counts drops")] Rc<()>);
        let alive = Rc::new(());
        let mut values = Vec::from_iter((0..10_000).map(|at| Paged::new(Value(at, alive.clone()))));
        values.iter_mut().for_each(|value| value.deref_mut().0 *= 3);
        assert!(values.iter().all(|value| std::ptr::from_ref::<Value>(value).is_aligned()));
        values.truncate(5_000);
        assert_eq!(Rc::strong_count(&alive), 5_001);
        assert!(values.into_iter().map(|it| it.into_inner().0).eq((0..15_000).step_by(3)));
        assert_eq!(Rc::strong_count(&alive), 1);
    }
}
