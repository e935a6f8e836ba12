//! SHA-NI, up to four messages at a time: one alone leaves the unit idle half of the time.
//!
//! These instructions have only the old SSE encoding, and some CPUs run them many times slower
//! beside wider registers. So they stay in functions that are never inlined and copy no buffers.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use super::constants::*;
use super::{Digest, Pair, Prefix};
use crate::prefetch;

/// The words `abef` and `cdgh`, as the instructions want them.
type State = [__m128i; 2];
type Block = [u8; BLOCK_BYTES];

/// A padded message as three runs of blocks: a copied head, the inside of the body, and a copied tail.
struct Message<'a> {
    head: Option<Block>,
    inside: &'a [Block],
    tail: [Block; 2],
    tail_blocks: usize,
}

impl<'a> Message<'a> {
    #[inline]
    fn new(prefix: &Prefix, body: &'a [u8]) -> Self {
        let tail_blocks = block_count(body) - inner_blocks_end(body);
        let mut message =
            Self { head: None, inside: &[], tail: [[0; BLOCK_BYTES]; 2], tail_blocks };
        let tail = message.tail.as_flattened_mut();
        let (at, rest) = match body.split_first_chunk::<{ BLOCK_BYTES - PREFIX_BYTES }>() {
            Some((start, rest)) => {
                let head = message.head.insert([0; BLOCK_BYTES]);
                head[..PREFIX_BYTES].copy_from_slice(prefix);
                head[PREFIX_BYTES..].copy_from_slice(start);
                let (inside, rest) = rest.as_chunks();
                message.inside = inside;
                (0, rest)
            }
            None => {
                tail[..PREFIX_BYTES].copy_from_slice(prefix);
                (PREFIX_BYTES, body)
            }
        };
        tail[at..at + rest.len()].copy_from_slice(rest);
        tail[at + rest.len()] = 0x80;
        tail[tail_blocks * BLOCK_BYTES - 8..][..8].copy_from_slice(&length_field(body));
        message
    }

    fn runs(&self) -> [&[Block]; 3] {
        [self.head.as_slice(), self.inside, &self.tail[..self.tail_blocks]]
    }
}

#[target_feature(enable = "sha,sse4.1")]
pub fn hash_many(prefix: &Prefix, bodies: &[&[u8]], digests: &mut [Digest]) {
    let (mut bodies, mut digests) = (bodies, digests);
    bodies.iter().take(4).copied().for_each(prefetch);
    hash_groups::<4>(prefix, &mut bodies, &mut digests);
    hash_groups::<2>(prefix, &mut bodies, &mut digests);
    hash_groups::<1>(prefix, &mut bodies, &mut digests);
}

/// Takes whole groups of `N` off the front of both slices.
#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn hash_groups<const N: usize>(
    prefix: &Prefix,
    bodies: &mut &[&[u8]],
    digests: &mut &mut [Digest],
) {
    while let (Some((group, rest)), Some(outputs)) =
        (bodies.split_first_chunk::<N>(), digests.split_off_mut(..N))
    {
        *bodies = rest;
        rest.iter().take(N).copied().for_each(prefetch);
        let (messages, mut states) =
            (group.map(|body| Message::new(prefix, body)), [initial_state(); N]);
        for part in 0..3 {
            let runs = messages.each_ref().map(|message| message.runs()[part]);
            let shared = runs.iter().map(|run| run.len()).min().unwrap_or_default();
            absorb(states.each_mut(), runs.map(|run| &run[..shared]));
            for (state, run) in states.iter_mut().zip(runs).filter(|(_, run)| run.len() > shared) {
                absorb([state], [&run[shared..]]);
            }
        }
        for (state, digest) in states.into_iter().zip(outputs) {
            store_digest(state, digest);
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

/// Adds runs of equal length to their states.
#[inline(never)]
#[target_feature(enable = "sha,sse4.1")]
fn absorb<const N: usize>(totals: [&mut State; N], runs: [&[Block]; N]) {
    let mut states: [State; N] = std::array::from_fn(|lane| *totals[lane]);
    for block in 0..runs[0].len() {
        let mut words = [[_mm_setzero_si128(); 4]; N];
        for (words, run) in words.iter_mut().zip(runs) {
            for (quarter, word) in words.iter_mut().enumerate() {
                *word = swap_bytes(load(&run[block], 16 * quarter));
            }
        }
        compress(&mut states, words);
    }
    for (total, state) in totals.into_iter().zip(states) {
        *total = state;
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
