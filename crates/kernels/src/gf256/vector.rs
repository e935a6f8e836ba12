//! Interpolation in vector registers: the choice of method, and division on each instruction set.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use super::field::divide;
use super::transform::{self, POINTS};
use super::{few, many};

/// The transform costs about as much as this many terms of the sums.
const TRANSFORM_TERMS: usize = 320;
/// Shards are worked on a column at a time, which is at most this wide.
pub const COLUMN_VECTORS: usize = 4;
/// The widest column.
pub const MIN_SHARD_BYTES: usize = COLUMN_VECTORS * size_of::<__m512i>();

/// # Safety
/// Every shard is `len` bytes, and `len` is at least [`MIN_SHARD_BYTES`].
#[target_feature(enable = "avx512f,avx512bw,gfni")]
pub unsafe fn with_gfni(known: &[(u8, &[u8])], wanted: &mut [(u8, &mut [u8])], len: usize) {
    // SAFETY: the features are enabled, and the caller vouches for the lengths.
    unsafe { interpolate::<__m512i, 4>(known, wanted, len) }
}

/// # Safety
/// As for [`with_gfni`].
#[target_feature(enable = "avx2")]
pub unsafe fn with_avx2(known: &[(u8, &[u8])], wanted: &mut [(u8, &mut [u8])], len: usize) {
    // SAFETY: the features are enabled, and the caller vouches for the lengths.
    unsafe { interpolate::<__m256i, 2>(known, wanted, len) }
}

/// A vector of field elements. Its methods need the instructions of the entry point that picks it.
pub trait Vector: Copy {
    /// The vector in the form that is quickest to divide.
    type Dividend: Copy;
    /// Whether one instruction adds three vectors, so that it pays to take two columns at a time.
    const ADDS_THREE: bool;

    unsafe fn zero() -> Self;
    unsafe fn add(self, other: Self) -> Self;
    unsafe fn prepare(self) -> Self::Dividend;
    /// `self + dividend / divisor`.
    unsafe fn add_quotient(self, dividend: Self::Dividend, divisor: u8) -> Self;

    #[inline(always)]
    unsafe fn divided_by(self, divisor: u8) -> Self {
        // SAFETY: the caller has the instructions.
        unsafe { Self::zero().add_quotient(self.prepare(), divisor) }
    }
}

/// `FIT` is how many runs of four vectors the registers have room to sum.
#[inline(always)]
unsafe fn interpolate<V: Vector, const FIT: usize>(
    known: &[(u8, &[u8])],
    wanted: &mut [(u8, &mut [u8])],
    len: usize,
) {
    let is_upper = |x: u8| (POINTS..2 * POINTS).contains(&x.into());
    let upper_count = wanted.iter().filter(|(x, _)| is_upper(*x)).count();
    let points = known.iter().map(|(i, _)| *i).chain(wanted.iter().map(|(x, _)| *x));
    let transforms = known.len() <= POINTS
        && known.len() * upper_count > TRANSFORM_TERMS
        && points.fold(0, |all, x| all | 1_u32.unbounded_shl(x.into())) == u32::MAX;
    if transforms {
        wanted.sort_unstable_by_key(|(x, _)| is_upper(*x));
    }
    let (summed, transformed) =
        wanted.split_at_mut(wanted.len() - if transforms { upper_count } else { 0 });
    // SAFETY: the caller has the instructions, and vouches for the lengths.
    unsafe {
        match summed.len() {
            0 => {}
            1..=few::MAX_WANTED => few::sum::<V, FIT>(known, summed, len),
            _ => many::sum::<V, FIT>(known, summed, len),
        }
    }
    if transforms {
        let (mut lower, mut upper) = ([known[0].1; POINTS], [const { None }; POINTS]);
        for (x, shard) in known.iter().copied().chain(summed.iter().map(|(x, it)| (*x, &**it))) {
            if let Some(place) = lower.get_mut(usize::from(x)) {
                *place = shard;
            }
        }
        for (x, shard) in transformed {
            upper[usize::from(*x) - POINTS] = Some(&mut **shard);
        }
        // SAFETY: as above.
        unsafe { transform::extend::<V>(&lower, &mut upper, len) };
    }
}

/// Division by each element as a matrix of bits. GFNI's own multiplication is for another modulus.
static BIT_MATRICES: [u64; 256] = {
    let (mut matrices, mut at) = ([0; 256], 0);
    while at < 256 * 64 {
        let (divisor, from, to) = (at / 64, at / 8 % 8, at % 8);
        let bit = divide(1 << from, divisor as u8) >> to & 1;
        matrices[divisor] |= (bit as u64) << (8 * (7 - to) + from);
        at += 1;
    }
    matrices
};

impl Vector for __m512i {
    type Dividend = Self;
    const ADDS_THREE: bool = true;

    #[inline(always)]
    unsafe fn zero() -> Self {
        // SAFETY: the caller has the instructions.
        unsafe { _mm512_setzero_si512() }
    }

    #[inline(always)]
    unsafe fn add(self, other: Self) -> Self {
        // SAFETY: the caller has the instructions.
        unsafe { _mm512_xor_si512(self, other) }
    }

    #[inline(always)]
    unsafe fn prepare(self) -> Self {
        self
    }

    #[inline(always)]
    unsafe fn add_quotient(self, dividend: Self, divisor: u8) -> Self {
        let matrix = BIT_MATRICES[usize::from(divisor)].cast_signed();
        // SAFETY: the caller has the instructions.
        unsafe {
            _mm512_xor_si512(
                self,
                _mm512_gf2p8affine_epi64_epi8::<0>(dividend, _mm512_set1_epi64(matrix)),
            )
        }
    }
}

/// For each divisor, the quotient of every low half of a byte, then of every high half.
static NIBBLE_QUOTIENTS: [[[u8; 16]; 2]; 256] = {
    let (mut quotients, mut at) = ([[[0; 16]; 2]; 256], 0);
    while at < 256 * 32 {
        let (divisor, half, nibble) = (at / 32, at / 16 % 2, at % 16);
        quotients[divisor][half][nibble] = divide((nibble << (4 * half)) as u8, divisor as u8);
        at += 1;
    }
    quotients
};

impl Vector for __m256i {
    /// The low and the high half of each byte.
    type Dividend = [Self; 2];
    const ADDS_THREE: bool = false;

    #[inline(always)]
    unsafe fn zero() -> Self {
        // SAFETY: the caller has the instructions.
        unsafe { _mm256_setzero_si256() }
    }

    #[inline(always)]
    unsafe fn add(self, other: Self) -> Self {
        // SAFETY: the caller has the instructions.
        unsafe { _mm256_xor_si256(self, other) }
    }

    #[inline(always)]
    unsafe fn prepare(self) -> [Self; 2] {
        // SAFETY: the caller has the instructions.
        unsafe {
            let nibble = _mm256_set1_epi8(0x0F);
            [_mm256_and_si256(self, nibble), _mm256_and_si256(_mm256_srli_epi16::<4>(self), nibble)]
        }
    }

    #[inline(always)]
    unsafe fn add_quotient(mut self, dividend: [Self; 2], divisor: u8) -> Self {
        for (nibbles, quotients) in
            dividend.into_iter().zip(&NIBBLE_QUOTIENTS[usize::from(divisor)])
        {
            // SAFETY: the caller has the instructions, and the table is 16 bytes.
            self = unsafe {
                let table = _mm256_broadcastsi128_si256(_mm_loadu_si128(quotients.as_ptr().cast()));
                _mm256_xor_si256(self, _mm256_shuffle_epi8(table, nibbles))
            };
        }
        self
    }
}
