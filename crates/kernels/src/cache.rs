//! Hints that bring memory into the cache before it is read.

const LINE_BYTES: usize = 64;

/// Starts to load every cache line of `bytes`, without waiting. It has no other effect.
#[inline]
pub fn prefetch(bytes: &[u8]) {
    let into_line = bytes.as_ptr().addr() % LINE_BYTES;
    for at in (0..into_line + bytes.len()).step_by(LINE_BYTES) {
        prefetch_line(bytes, at);
    }
}

/// Starts to load the line at offset `at` from the start of `bytes`, which may lie past their end.
#[inline]
#[allow(unsafe_code, unused_variables)]
pub(crate) fn prefetch_line(bytes: &[u8], at: usize) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 CPU has the instruction, and it never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(bytes.as_ptr().wrapping_add(at).cast()) };
    }
}
