//! Sixteen messages at once, one in each 32-bit lane. Bodies are read where they lie, with masked
//! loads at their edges, so a partial or ragged batch costs no more than a full one.
#![allow(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::*;
use std::mem::transmute;

use super::constants::*;
use super::{Climb, Digest, Node, Pair, Prefix};
use crate::cache::prefetch_line;

const LANES: usize = 16;
/// Fewer messages than this are quicker with SHA-NI.
const MIN_LANES: usize = 7;
/// Sixteen short streams are too many for the CPU to foresee, so each is fetched this many blocks ahead.
const BLOCKS_AHEAD: usize = 6;

const NODE_WORDS: usize = size_of::<Node>() / 4;
/// The nodes that fit in a block.
const SQUARE_NODES: usize = LANES / NODE_WORDS;

type State = [__m512i; 8];
/// Either a block for each lane, or each word of the block across the lanes.
type Square = [__m512i; LANES];

/// How many of `count` messages are worth hashing here.
#[inline]
pub fn share_of(count: usize) -> usize {
    if count % LANES < MIN_LANES { count - count % LANES } else { count }
}

#[target_feature(enable = "avx512f,avx512bw")]
pub fn hash_many(prefix: &Prefix, bodies: &[&[u8]], digests: &mut [Digest]) {
    let prefix = load_start(prefix);
    let mut groups = bodies.chunks(LANES).peekable();
    let prefetch = |group: &[&[u8]], block: usize| {
        group.iter().for_each(|&body| prefetch_line(body, block * BLOCK_BYTES))
    };
    (0..BLOCKS_AHEAD).for_each(|block| prefetch(groups.peek().unwrap_or(&&[][..]), block));
    for digests in digests.chunks_mut(LANES) {
        let (Some(group), next_group) = (groups.next(), groups.peek().copied().unwrap_or_default())
        else {
            break;
        };
        let mut lanes = [group[0]; LANES];
        lanes[..group.len()].copy_from_slice(group);
        let (mut inner_end, mut blocks) = (usize::MAX, 0);
        for body in lanes {
            (inner_end, blocks) =
                (inner_end.min(inner_blocks_end(body)), blocks.max(block_count(body)));
        }
        let (mut state, mut words) = (initial_state(), [_mm512_setzero_si512(); LANES]);
        for block in 0..blocks {
            match (block + BLOCKS_AHEAD).checked_sub(blocks) {
                None => prefetch(&lanes, block + BLOCKS_AHEAD),
                Some(early_block) => prefetch(next_group, early_block),
            }
            let mut unfinished = u16::MAX;
            if (1..inner_end).contains(&block) {
                let mut rows = [_mm512_setzero_si512(); LANES];
                for (row, body) in rows.iter_mut().zip(&lanes) {
                    // SAFETY: an inner block lies wholly inside the body.
                    *row = unsafe {
                        _mm512_loadu_si512(
                            body.as_ptr().add(block * BLOCK_BYTES - PREFIX_BYTES).cast(),
                        )
                    };
                }
                words = words_of(rows);
            } else {
                unfinished = edge_words(prefix, &lanes, block, &mut words);
            }
            compress(&mut state, &words, unfinished);
        }
        store_digests(&state, digests.iter_mut());
    }
}

#[target_feature(enable = "avx512f,avx512bw")]
pub fn hash_pairs(prefix: &Prefix, pairs: &[Pair], digests: &mut [Digest]) {
    for (group, digests) in pairs.chunks(LANES).zip(digests.chunks_mut(LANES)) {
        let mut rows = [_mm512_setzero_si512(); LANES];
        for (lane, row) in rows.iter_mut().enumerate() {
            *row = load_start(&group[lane.min(group.len() - 1)]);
        }
        let words = words_of(rows);
        let pair = words.first_chunk().expect("a pair is shorter than a block");
        store_digests(&hash_pair(prefix, pair), digests.iter_mut());
    }
}

/// Takes at most 16 climbs. Each stays in its lane from the leaf to the root.
#[target_feature(enable = "avx512f,avx512bw")]
pub fn climb(prefix: &Prefix, climbs: &mut [Climb]) {
    let zero = _mm512_setzero_si512();
    let (mut rows, mut positions, mut heights) = ([zero; LANES], [0; LANES], [0; LANES]);
    for (lane, climb) in climbs.iter().enumerate() {
        rows[lane] = load_start(&climb.path[0]);
        (positions[lane], heights[lane]) = (climb.position.into(), climb.siblings.len() as i32);
    }
    let tallest = heights.into_iter().max().unwrap_or_default() as usize;
    // SAFETY: each array is one vector long.
    let [positions, heights] =
        unsafe { transmute::<[[i32; LANES]; 2], [__m512i; 2]>([positions, heights]) };
    let (mut node, mut roots) = ([zero; NODE_WORDS], [zero; 8]);
    node.copy_from_slice(&words_of(rows)[..NODE_WORDS]);

    for first in (0..tallest).step_by(SQUARE_NODES) {
        for (row, climb) in rows.iter_mut().zip(&*climbs) {
            *row = load_start(climb.siblings.get(first..).unwrap_or_default().as_flattened());
        }
        // Each sibling gives way to the node that was paired with it.
        let mut square = words_of(rows);
        for (level, sibling) in (first..tallest).zip(square.as_chunks_mut::<NODE_WORDS>().0) {
            let is_right = _mm512_test_epi32_mask(positions, _mm512_set1_epi32(1 << level));
            let mut pair = [zero; 2 * NODE_WORDS];
            for at in 0..NODE_WORDS {
                pair[at] = _mm512_mask_blend_epi32(is_right, node[at], sibling[at]);
                pair[NODE_WORDS + at] = _mm512_mask_blend_epi32(is_right, sibling[at], node[at]);
            }
            let parent = hash_pair(prefix, &pair);
            *sibling = node;
            node.copy_from_slice(&parent[..NODE_WORDS]);
            let is_root = _mm512_cmpeq_epi32_mask(heights, _mm512_set1_epi32(level as i32 + 1));
            for (root, word) in roots.iter_mut().zip(parent) {
                *root = _mm512_mask_mov_epi32(*root, is_root, word);
            }
        }
        for (climb, row) in climbs.iter_mut().zip(&words_of(square)) {
            let end = climb.siblings.len().min(first + SQUARE_NODES);
            let nodes = climb.path[first.min(end)..end].as_flattened_mut();
            // SAFETY: a masked store writes only the bytes that the mask selects.
            unsafe {
                _mm512_mask_storeu_epi8(nodes.as_mut_ptr().cast(), first_bytes(nodes.len()), *row)
            };
        }
    }
    store_digests(&roots, climbs.iter_mut().map(|climb| &mut *climb.root));
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn hash_pair(prefix: &Prefix, pair: &[__m512i; 2 * NODE_WORDS]) -> State {
    let zero = _mm512_setzero_si512();
    // The prefix is six and a half words, so each later word straddles two words of the pair.
    let straddle =
        |high, low| _mm512_or_si512(_mm512_slli_epi32::<16>(high), _mm512_srli_epi32::<16>(low));
    let mut words = [zero; LANES];
    for (word, bytes) in words.iter_mut().zip(prefix.as_chunks().0) {
        *word = _mm512_set1_epi32(i32::from_be_bytes(*bytes));
    }
    let prefix_end = u16::from_be_bytes([prefix[24], prefix[25]]);
    words[6] = straddle(_mm512_set1_epi32(prefix_end.into()), pair[0]);
    for at in 0..9 {
        words[7 + at] = straddle(pair[at], pair[at + 1]);
    }
    let mut state = initial_state();
    compress(&mut state, &words, u16::MAX);
    words = [zero; LANES];
    words[0] = straddle(pair[9], _mm512_set1_epi32(i32::MIN));
    words[15] = _mm512_set1_epi32(NODE_BITS);
    compress(&mut state, &words, u16::MAX);
    state
}

#[inline]
#[target_feature(enable = "avx512f")]
fn initial_state() -> State {
    let mut state = [_mm512_setzero_si512(); 8];
    for (lanes, word) in state.iter_mut().zip(INITIAL_STATE) {
        *lanes = _mm512_set1_epi32(word as i32);
    }
    state
}

/// A mask of the first `count` bytes of a block.
#[inline]
fn first_bytes(count: usize) -> u64 {
    if count < BLOCK_BYTES { (1 << count) - 1 } else { u64::MAX }
}

/// The start of `bytes`, padded with zeros.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn load_start(bytes: &[u8]) -> __m512i {
    // SAFETY: a masked load reads only the bytes that the mask selects.
    unsafe { _mm512_maskz_loadu_epi8(first_bytes(bytes.len()), bytes.as_ptr().cast()) }
}

/// Writes any block of each message to `words`, and returns the lanes that have such a block.
///
/// Inlined, it would make the rows of inner blocks go through memory too.
#[inline(never)]
#[target_feature(enable = "avx512f,avx512bw")]
fn edge_words(prefix: __m512i, lanes: &[&[u8]; LANES], block: usize, words: &mut Square) -> u16 {
    let (mut rows, mut unfinished) = ([_mm512_setzero_si512(); LANES], u16::MAX);
    if block == 0 && lanes.iter().all(|body| inner_blocks_end(body) > 0) {
        for (row, body) in rows.iter_mut().zip(lanes) {
            let source = body.as_ptr().wrapping_sub(PREFIX_BYTES).cast();
            // SAFETY: the mask leaves out the prefix, and the body fills the rest of the block.
            *row = unsafe { _mm512_mask_loadu_epi8(prefix, u64::MAX << PREFIX_BYTES, source) };
        }
    } else {
        for (lane, (row, body)) in rows.iter_mut().zip(lanes).enumerate() {
            *row = edge_block(prefix, body, block);
            unfinished ^= u16::from(block >= block_count(body)) << lane;
        }
    }
    *words = words_of(rows);
    unfinished
}

/// Any block of the padded message. Blocks past its end are zero.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn edge_block(prefix: __m512i, body: &[u8], block: usize) -> __m512i {
    let start = block * BLOCK_BYTES;
    let Some(left) = (PREFIX_BYTES + body.len()).checked_sub(start) else {
        return with_length(_mm512_setzero_si512(), body, block);
    };
    let (base, in_prefix) =
        if block == 0 { (prefix, PREFIX_BYTES) } else { (_mm512_setzero_si512(), 0) };
    let (in_message, source) =
        (first_bytes(left), body.as_ptr().wrapping_add(start).wrapping_sub(PREFIX_BYTES));
    // SAFETY: the mask selects only bytes after the prefix and before the message's end, which are the body's.
    let row = unsafe {
        _mm512_mask_loadu_epi8(base, in_message & !first_bytes(in_prefix), source.cast())
    };
    with_length(_mm512_mask_set1_epi8(row, in_message.wrapping_add(1), i8::MIN), body, block)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn with_length(row: __m512i, body: &[u8], block: usize) -> __m512i {
    let is_last = block + 1 == block_count(body);
    _mm512_mask_set1_epi64(row, u8::from(is_last) << 7, i64::from_le_bytes(length_field(body)))
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn swap_bytes(words: __m512i) -> __m512i {
    _mm512_shuffle_epi8(
        words,
        _mm512_set4_epi32(0x0C0D_0E0F, 0x0809_0A0B, 0x0405_0607, 0x0001_0203),
    )
}

/// Transposes big-endian blocks into words across the lanes, or back.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn words_of(rows: Square) -> Square {
    let mut quads = rows;
    for at in [0, 4, 8, 12] {
        let (a, b, c, d) = (rows[at], rows[at + 1], rows[at + 2], rows[at + 3]);
        let (ab_low, ab_high) = (_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
        let (cd_low, cd_high) = (_mm512_unpacklo_epi32(c, d), _mm512_unpackhi_epi32(c, d));
        quads[at] = _mm512_unpacklo_epi64(ab_low, cd_low);
        quads[at + 1] = _mm512_unpackhi_epi64(ab_low, cd_low);
        quads[at + 2] = _mm512_unpacklo_epi64(ab_high, cd_high);
        quads[at + 3] = _mm512_unpackhi_epi64(ab_high, cd_high);
    }
    let (even, odd) = (_mm512_shuffle_i32x4::<0x88>, _mm512_shuffle_i32x4::<0xDD>);
    let mut words = quads;
    for at in 0..4 {
        let (a, b, c, d) = (quads[at], quads[at + 4], quads[at + 8], quads[at + 12]);
        let (ab_even, ab_odd, cd_even, cd_odd) = (even(a, b), odd(a, b), even(c, d), odd(c, d));
        words[at] = swap_bytes(even(ab_even, cd_even));
        words[at + 4] = swap_bytes(even(ab_odd, cd_odd));
        words[at + 8] = swap_bytes(odd(ab_even, cd_even));
        words[at + 12] = swap_bytes(odd(ab_odd, cd_odd));
    }
    words
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn store_digests<'a>(state: &State, digests: impl Iterator<Item = &'a mut Digest>) {
    let mut square = [_mm512_setzero_si512(); LANES];
    square[..8].copy_from_slice(state);
    for (digest, row) in digests.zip(&words_of(square)) {
        // SAFETY: a digest is 32 bytes.
        unsafe { _mm256_storeu_si256(digest.as_mut_ptr().cast(), _mm512_castsi512_si256(*row)) };
    }
}

/// A sum that the compiler can't regroup. Its own grouping lengthens the chain from round to round.
#[inline]
#[target_feature(enable = "avx512f")]
fn add(a: __m512i, b: __m512i) -> __m512i {
    let mut sum = _mm512_add_epi32(a, b);
    // SAFETY: there is no instruction.
    unsafe {
        asm!("/* {0} */", inout(zmm_reg) sum, options(pure, nomem, nostack, preserves_flags))
    };
    sum
}

/// Adds one block to the state of the lanes in `unfinished`.
#[inline(never)]
#[allow(unused_assignments, reason = "the last rounds extend no words")]
#[target_feature(enable = "avx512f")]
fn compress(state: &mut State, words: &Square, unfinished: u16) {
    use {_mm512_ror_epi32 as ror, _mm512_srli_epi32 as shr, _mm512_ternarylogic_epi32 as logic};
    const XOR: i32 = 0x96;
    const CHOOSE: i32 = 0xCA;
    const MAJORITY: i32 = 0xE8;

    let ([mut a, mut b, mut c, mut d, mut e, mut f, mut g, mut h], mut w) = (*state, *words);
    // The new `e` and the new `a` are each three operations from the old, at the price of one subtraction.
    macro_rules! rounds {
        ($constants:expr, $extend:expr, $($at:literal)*) => {$(
            let early = add(add(add(w[$at], _mm512_set1_epi32($constants[$at] as i32)), h), d);
            let sigma1 = logic::<XOR>(ror::<6>(e), ror::<11>(e), ror::<25>(e));
            let new_e = add(add(early, logic::<CHOOSE>(e, f, g)), sigma1);
            let sigma0 = logic::<XOR>(ror::<2>(a), ror::<13>(a), ror::<22>(a));
            let new_a = add(add(_mm512_sub_epi32(new_e, d), logic::<MAJORITY>(a, b, c)), sigma0);
            (a, b, c, d, e, f, g, h) = (new_a, a, b, c, new_e, e, f, g);
            if $extend {
                let (x, y) = (w[($at + 1) % 16], w[($at + 14) % 16]);
                let sigma0 = logic::<XOR>(ror::<7>(x), ror::<18>(x), shr::<3>(x));
                let sigma1 = logic::<XOR>(ror::<17>(y), ror::<19>(y), shr::<10>(y));
                w[$at] = add(add(add(w[$at], sigma0), w[($at + 9) % 16]), sigma1);
            }
        )*};
    }
    let constants = ROUND_CONSTANTS.as_chunks::<16>().0;
    for constants in &constants[..3] {
        rounds!(constants, true, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    rounds!(constants[3], false, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for (total, word) in state.iter_mut().zip([a, b, c, d, e, f, g, h]) {
        *total = _mm512_mask_add_epi32(*total, unfinished, *total, word);
    }
}
