//! Four lanes on AVX2, multiplied exactly with floats, after Emmart, Zheng and Weems.
//!
//! AVX2 multiplies integers of only 32 bits, which would take 100 products of limbs in place of 25.
//! A fused multiply-add works out the whole product of two 51-bit limbs before it rounds. So one
//! gives the product's high half, and a second, which subtracts that half, gives the rest exactly.

#![allow(unsafe_code)]

use std::arch::x86_64::*;

use super::field::{LIMB_BITS, LIMBS, Lanes, Limbs, MAX_LANES, Mask, limb_of_p, unroll};
use super::words::Words;

#[derive(Clone, Copy)]
pub struct Avx2(__m256i);

macro_rules! vector {
    ($instructions:expr) => {
        // SAFETY: `backend` uses this type only after it has detected the instructions.
        Avx2(unsafe { $instructions })
    };
}

/// A float from 2^52 to 2^53 has a unit of 1, so its bits are those of 2^52 plus an integer.
const UNITS: f64 = (1_u64 << 52) as f64;
/// Adding this to a product of two limbs rounds it to a multiple of 2^51.
const HIGH_BIAS: f64 = UNITS * (1_u64 << LIMB_BITS) as f64;
/// Adding this to what that rounding left, at most 2^50 either way, gives a float with a unit of 1.
const LOW_BIAS: f64 = 1.5 * UNITS;
/// A product has `p << OFFSET_BITS` added, since its low halves can sum to -39 * 2^51 in a limb.
const OFFSET_BITS: usize = 6;

/// What to add to each limb of a product: the offset, less the bits of the biases of its halves.
const CORRECTIONS: [u64; LIMBS] = {
    let (mut corrections, mut limb) = ([0; LIMBS], 0);
    while limb < LIMBS {
        // A half from a column above the limbs counts 19 times.
        let (lows, highs) = (limb + 1 + 19 * (LIMBS - 1 - limb), limb + 19 * (LIMBS - limb));
        corrections[limb] = limb_of_p(limb, OFFSET_BITS)
            .wrapping_sub(LOW_BIAS.to_bits().wrapping_mul(lows as u64))
            .wrapping_sub(HIGH_BIAS.to_bits().wrapping_mul(highs as u64));
        limb += 1;
    }
    corrections
};

impl Avx2 {
    #[inline(always)]
    fn floats(self) -> __m256d {
        bytemuck::cast(self.0)
    }

    /// `self * factor + addend` of floats, rounded once.
    #[inline(always)]
    fn multiply_add(self, factor: Self, addend: Self) -> Self {
        vector!(_mm256_castpd_si256(_mm256_fmadd_pd(
            self.floats(),
            factor.floats(),
            addend.floats()
        )))
    }

    #[inline(always)]
    fn float_sub(self, other: Self) -> Self {
        vector!(_mm256_castpd_si256(_mm256_sub_pd(self.floats(), other.floats())))
    }

    #[inline(always)]
    fn to_float(self) -> Self {
        let units = Self::splat(UNITS.to_bits());
        self.or(units).float_sub(units)
    }

    /// The low and the high half of the product of two floats, each as an integer plus the bits of its bias.
    #[inline(always)]
    fn halves(self, other: Self) -> (Self, Self) {
        let high = self.multiply_add(other, Self::splat(HIGH_BIAS.to_bits()));
        let less_high = Self::splat((HIGH_BIAS + LOW_BIAS).to_bits()).float_sub(high);
        (self.multiply_add(other, less_high), high)
    }
}

impl Lanes for Avx2 {
    const LANES: usize = 4;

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
    fn permute(self, sources: Self) -> Self {
        let halves = sources.shl(1).or(sources.shl(33)).or(Self::splat(1 << 32));
        vector!(_mm256_permutevar8x32_epi32(self.0, halves.0))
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
    fn from_array([a, b, c, d, ..]: [u64; MAX_LANES]) -> Self {
        Self(bytemuck::cast([a, b, c, d]))
    }

    #[inline(always)]
    fn to_array(self) -> [u64; MAX_LANES] {
        bytemuck::cast([self.0; 2])
    }

    #[inline(always)]
    fn signs(self) -> Mask {
        // SAFETY: as in `vector`.
        unsafe { _mm256_movemask_pd(self.floats()) as Mask }
    }

    #[inline(always)]
    fn add_19_times(self, small: Self) -> Self {
        self.add(vector!(_mm256_mul_epu32(small.0, _mm256_set1_epi64x(19))))
    }

    #[inline(always)]
    fn multiply(a: &Limbs<Self>, b: &Limbs<Self>) -> Limbs<Self> {
        let (mut limbs, mut factors, mut upper) = (*a, *b, [Self::splat(0); LIMBS]);
        unroll!(j in [0 1 2 3 4] { factors[j] = b[j].to_float() });
        // Each limb of `a` gives way to the lowest column that it adds to. `upper` holds the next five.
        // This must stay a loop: unrolled, the compiler puts off all sums and spills each half.
        for limb in std::hint::black_box(&mut limbs[..]) {
            let row = limb.to_float();
            unroll!(j in [0 1 2 3 4] {
                let (low, high) = row.halves(factors[j]);
                let column = std::mem::replace(&mut upper[j], high).add(low);
                if j == 0 { *limb = column } else { upper[j - 1] = upper[j - 1].add(column) }
            });
        }
        // 2^255 = 19.
        unroll!(i in [0 1 2 3 4] {
            let folded = upper[i].add(upper[i].shl(1)).add(upper[i].shl(4));
            limbs[i] = limbs[i].add(Self::splat(CORRECTIONS[i])).add(folded);
        });
        limbs
    }

    #[inline(always)]
    fn square(a: &Limbs<Self>) -> Limbs<Self> {
        Self::multiply(a, a)
    }
}
