//! Four lanes of ten limbs, of 26 and 25 bits in turn, on AVX2. Limbs of a product stay below 2^59.1.

#![allow(unsafe_code)]

use std::arch::x86_64::*;

use super::field::{Lanes, MAX_LANES, Mask, carry_up, unroll};
use super::words::Words;

#[derive(Clone, Copy)]
pub struct Avx2(__m256i);

macro_rules! vector {
    ($instructions:expr) => {
        // SAFETY: `backend` uses this type only after it has detected the instructions.
        Avx2(unsafe { $instructions })
    };
}

impl Avx2 {
    /// Multiplies the low 32 bits of each lane.
    #[inline(always)]
    fn times(self, other: Self) -> Self {
        vector!(_mm256_mul_epu32(self.0, other.0))
    }

    /// The share of `a[i] * b[j]` in limb `(i + j) % 10`, shifted left by `extra_bits`.
    #[inline(always)]
    fn term(a: &[Self; 10], i: usize, b: &[Self; 10], j: usize, extra_bits: usize) -> Self {
        // Two odd limbs each start half a bit late. 2^255 = 19.
        let right = if i + j >= 10 { b[j].times(Self::splat(19)) } else { b[j] };
        a[i].shl((i & j & 1) + extra_bits).times(right)
    }
}

impl Lanes for Avx2 {
    const LANES: usize = 4;
    const LIMBS: usize = 10;
    const BIAS_BITS: usize = 36;
    type Limbs = [Self; 10];

    #[inline(always)]
    fn zero_limbs() -> [Self; 10] {
        [Self::splat(0); 10]
    }

    #[inline(always)]
    fn splat(value: u64) -> Self {
        vector!(_mm256_set1_epi64x(value as i64))
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        vector!(_mm256_add_epi64(self.0, other.0))
    }

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        vector!(_mm256_sub_epi64(self.0, other.0))
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        vector!(_mm256_and_si256(self.0, other.0))
    }

    #[inline(always)]
    fn or(self, other: Self) -> Self {
        vector!(_mm256_or_si256(self.0, other.0))
    }

    #[inline(always)]
    fn shl(self, bits: usize) -> Self {
        vector!(_mm256_sllv_epi64(self.0, _mm256_set1_epi64x(bits as i64)))
    }

    #[inline(always)]
    fn shr(self, bits: usize) -> Self {
        vector!(_mm256_srlv_epi64(self.0, _mm256_set1_epi64x(bits as i64)))
    }

    #[inline(always)]
    fn blend(self, mask: Mask, other: Self) -> Self {
        let bits = vector!(_mm256_setr_epi64x(1, 2, 4, 8));
        let chosen = vector!(_mm256_cmpeq_epi64(Self::splat(mask.into()).and(bits).0, bits.0));
        vector!(_mm256_blendv_epi8(self.0, other.0, chosen.0))
    }

    #[inline(always)]
    fn permute(self, flip: usize, set: usize) -> Self {
        let sources: [u32; 8] =
            std::array::from_fn(|half| ((half ^ (2 * flip)) | (2 * set)) as u32);
        vector!(_mm256_permutevar8x32_epi32(self.0, bytemuck::cast(sources)))
    }

    #[inline(always)]
    fn transpose(numbers: [&Words; MAX_LANES]) -> [Self; 4] {
        let [a, b, c, d]: [__m256i; 4] =
            bytemuck::cast([*numbers[0], *numbers[1], *numbers[2], *numbers[3]]);
        let even = [vector!(_mm256_unpacklo_epi64(a, b)), vector!(_mm256_unpacklo_epi64(c, d))];
        let odd = [vector!(_mm256_unpackhi_epi64(a, b)), vector!(_mm256_unpackhi_epi64(c, d))];
        [
            vector!(_mm256_permute2x128_si256::<0x20>(even[0].0, even[1].0)),
            vector!(_mm256_permute2x128_si256::<0x20>(odd[0].0, odd[1].0)),
            vector!(_mm256_permute2x128_si256::<0x31>(even[0].0, even[1].0)),
            vector!(_mm256_permute2x128_si256::<0x31>(odd[0].0, odd[1].0)),
        ]
    }

    #[inline(always)]
    fn to_array(self) -> [u64; MAX_LANES] {
        bytemuck::cast([self.0; 2])
    }

    #[inline(always)]
    fn multiply(a: &[Self; 10], b: &[Self; 10]) -> [Self; 10] {
        let mut limbs = Self::zero_limbs();
        unroll!(i in [0 1 2 3 4 5 6 7 8 9] {
            unroll!(j in [0 1 2 3 4 5 6 7 8 9] {
                limbs[(i + j) % 10] = limbs[(i + j) % 10].add(Self::term(a, i, b, j, 0));
            });
        });
        limbs
    }

    #[inline(always)]
    fn square(a: &[Self; 10]) -> [Self; 10] {
        let mut limbs = Self::zero_limbs();
        unroll!(i in [0 1 2 3 4 5 6 7 8 9] {
            unroll!(j in [0 1 2 3 4 5 6 7 8 9] {
                if i <= j {
                    limbs[(i + j) % 10] = limbs[(i + j) % 10].add(Self::term(a, i, a, j, usize::from(i < j)));
                }
            });
        });
        limbs
    }

    #[inline(always)]
    fn carry(loose: &[Self; 10]) -> [Self; 10] {
        // Two chains side by side, for half the latency.
        let mut limbs = *loose;
        unroll!(limb in [0 4 1 5 2 6 3 7 4 8] { carry_up::<Self>(&mut limbs, limb) });
        let excess = limbs[9].shr(25);
        limbs[9] = limbs[9].and(Self::splat((1 << 25) - 1));
        limbs[0] = limbs[0].add(excess).add(excess.shl(1)).add(excess.shl(4));
        carry_up::<Self>(&mut limbs, 0);
        limbs
    }
}
