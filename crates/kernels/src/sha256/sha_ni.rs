//! SHA-NI: `tape-sha256` for long messages, and a kernel for Merkle nodes, which on their own take
//! it twice as long.
//!
//! These instructions have only the old SSE encoding, and some CPUs run them many times slower
//! beside wider registers. So they stay in a function that is never inlined and copies no buffers.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use super::constants::*;
use super::{Digest, Pair, Prefix};
use crate::prefetch;

/// The words `abef` and `cdgh`, as the instructions want them.
type State = [__m128i; 2];

/// Messages that the library interleaves.
const STREAMS: usize = 4;

#[target_feature(enable = "sha,sse4.1")]
pub fn hash_many(prefix: &Prefix, bodies: &[&[u8]], digests: &mut [Digest]) {
    let mut upcoming = bodies.iter().copied();
    upcoming.by_ref().take(STREAMS).for_each(prefetch);
    for (bodies, digests) in bodies.chunks(STREAMS).zip(digests.chunks_mut(STREAMS)) {
        upcoming.by_ref().take(STREAMS).for_each(prefetch);
        // SAFETY: it needs only the features that this function has.
        let hash = |bodies: &[&[u8]], digests: &mut [Digest]| unsafe {
            tape_sha256::backends::shani_x4_slices(prefix, bodies, digests)
        };
        // The library interleaves only a full group, which takes as long as two messages alone.
        if let [first, second, third] = *bodies
            && bodies.iter().all(|body| block_count(body) == block_count(first))
        {
            let mut four = [Digest::default(); STREAMS];
            hash(&[first, second, third, third], &mut four);
            digests.copy_from_slice(&four[..3]);
        } else {
            hash(bodies, digests);
        }
    }
}

#[inline]
#[target_feature(enable = "sha,sse4.1")]
pub fn hash_pairs(prefix: &Prefix, pairs: &[Pair], digests: &mut [Digest]) {
    let ((twos, odd), (two_digests, odd_digest)) =
        (pairs.as_chunks::<2>(), digests.as_chunks_mut::<2>());
    for (pairs, digests) in twos.iter().zip(two_digests) {
        hash_nodes(prefix, pairs, digests);
    }
    if let (Some(pair), Some(digest)) = (odd.first_chunk::<1>(), odd_digest.first_chunk_mut::<1>())
    {
        hash_nodes(prefix, pair, digest);
    }
}

#[inline(never)]
#[target_feature(enable = "sha,sse4.1")]
fn hash_nodes<const N: usize>(prefix: &Prefix, pairs: &[Pair; N], digests: &mut [Digest; N]) {
    let zero = _mm_setzero_si128();
    let (mut states, mut first, mut second) =
        ([initial_state(); N], [[zero; 4]; N], [[zero; 4]; N]);
    for (lane, pair) in pairs.iter().enumerate() {
        let seam = _mm_alignr_epi8::<6>(load(pair, 0), load(prefix, 10));
        first[lane] = [
            swap_bytes(load(prefix, 0)),
            swap_bytes(seam),
            swap_bytes(load(pair, 6)),
            swap_bytes(load(pair, 22)),
        ];
        let end = _mm_cvtsi32_si128(i32::from_be_bytes([pair[38], pair[39], 0x80, 0]));
        second[lane] = [end, zero, zero, _mm_set_epi32(NODE_BITS, 0, 0, 0)];
    }
    for words in [first, second] {
        compress(&mut states, words);
    }
    for (state, digest) in states.into_iter().zip(digests) {
        store_digest(state, digest);
    }
}

#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn compress<const N: usize>(states: &mut [State; N], mut words: [[__m128i; 4]; N]) {
    let before = *states;
    macro_rules! four_rounds_each {
        ($($step:literal)*) => {$(
            // SAFETY: there are 16 steps of 4 constants.
            let constants = unsafe { _mm_loadu_si128(ROUND_CONSTANTS[4 * $step..].as_ptr().cast()) };
            for ([abef, cdgh], w) in states.iter_mut().zip(&mut words) {
                let inputs = _mm_add_epi32(w[0], constants);
                *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, inputs);
                *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0E>(inputs));
                let partial = _mm_add_epi32(_mm_sha256msg1_epu32(w[0], w[1]), _mm_alignr_epi8::<4>(w[3], w[2]));
                // The last four results are unused, and compile to nothing.
                *w = [w[1], w[2], w[3], _mm_sha256msg2_epu32(partial, w[3])];
            }
        )*};
    }
    four_rounds_each!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for (state, before) in states.iter_mut().zip(before) {
        *state = [_mm_add_epi32(state[0], before[0]), _mm_add_epi32(state[1], before[1])];
    }
}

#[inline]
#[target_feature(enable = "sse4.1")]
fn initial_state() -> State {
    let [a, b, c, d, e, f, g, h] = INITIAL_STATE.map(u32::cast_signed);
    [_mm_set_epi32(a, b, e, f), _mm_set_epi32(c, d, g, h)]
}

#[inline]
fn load(bytes: &[u8], at: usize) -> __m128i {
    // SAFETY: the slice is 16 bytes.
    unsafe { _mm_loadu_si128(bytes[at..at + 16].as_ptr().cast()) }
}

#[inline]
#[target_feature(enable = "sse4.1")]
fn swap_bytes(words: __m128i) -> __m128i {
    _mm_shuffle_epi8(words, _mm_set_epi32(0x0C0D_0E0F, 0x0809_0A0B, 0x0405_0607, 0x0001_0203))
}

#[inline]
#[target_feature(enable = "sse4.1")]
fn store_digest([abef, cdgh]: State, digest: &mut Digest) {
    let reverse = _mm_set_epi32(0x0001_0203, 0x0405_0607, 0x0809_0A0B, 0x0C0D_0E0F);
    let halves = [_mm_unpackhi_epi64(cdgh, abef), _mm_unpacklo_epi64(cdgh, abef)];
    for (bytes, half) in digest.as_chunks_mut::<16>().0.iter_mut().zip(halves) {
        // SAFETY: the chunk is 16 bytes.
        unsafe { _mm_storeu_si128(bytes.as_mut_ptr().cast(), _mm_shuffle_epi8(half, reverse)) };
    }
}
