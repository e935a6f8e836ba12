//! Hints that bring memory into the cache before it is read.

const LINE_BYTES: usize = 64;

/// Starts to load every cache line of `bytes`, without waiting. It has no other effect.
#[inline]
pub fn prefetch(bytes: &[u8]) {
    prefetch_value(bytes);
}

/// The same for any value, but not for what it points to.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let into_line = std::ptr::from_ref(value).addr() % LINE_BYTES;
    for at in (0..into_line + size_of_val(value)).step_by(LINE_BYTES) {
        prefetch_line(value, at);
    }
}

/// Starts to load the line at offset `at` from the start of `value`, which may lie past its end.
#[inline]
#[allow(unsafe_code, unused_variables)]
pub(crate) fn prefetch_line<T: ?Sized>(value: &T, at: usize) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 CPU has the instruction, and it never faults.
        unsafe {
            _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).wrapping_byte_add(at).cast())
        };
    }
}
