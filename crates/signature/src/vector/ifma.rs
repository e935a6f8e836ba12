//! Eight lanes on AVX-512 IFMA, which multiplies integers of 52 bits.

#![allow(unsafe_code)]

use std::arch::x86_64::*;

use super::field::{LIMBS, Lanes, Limbs, MAX_LANES, Mask, unroll};
use super::words::Words;

#[derive(Clone, Copy)]
pub struct Ifma(__m512i);

macro_rules! vector {
    ($instructions:expr) => {
        // SAFETY: `backend` uses this type only after it has detected the instructions.
        Ifma(unsafe { $instructions })
    };
}

impl Ifma {
    /// Adds the low 52 bits of `a * b`.
    #[inline(always)]
    fn add_low(self, a: Self, b: Self) -> Self {
        vector!(_mm512_madd52lo_epu64(self.0, a.0, b.0))
    }

    /// Adds the high 52 bits of `a * b`.
    #[inline(always)]
    fn add_high(self, a: Self, b: Self) -> Self {
        vector!(_mm512_madd52hi_epu64(self.0, a.0, b.0))
    }

    #[inline(always)]
    fn pair(low: &Words, high: &Words) -> Self {
        vector!(_mm512_inserti64x4::<1>(
            _mm512_castsi256_si512(bytemuck::cast(*low)),
            bytemuck::cast(*high)
        ))
    }

    /// Folds ten columns into five, as 2^255 = 19.
    #[inline(always)]
    fn fold(columns: [Self; 10]) -> Limbs<Self> {
        let mut limbs = [Self::splat(0); LIMBS];
        unroll!(i in [0 1 2 3 4] {
            limbs[i] = columns[i].add(vector!(_mm512_mullo_epi64(columns[i + 5].0, _mm512_set1_epi64(19))));
        });
        limbs
    }
}

impl Lanes for Ifma {
    const LANES: usize = 8;

    #[inline(always)]
    fn splat(value: u64) -> Self {
        vector!(_mm512_set1_epi64(value as i64))
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        vector!(_mm512_add_epi64(self.0, other.0))
    }

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        vector!(_mm512_sub_epi64(self.0, other.0))
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        vector!(_mm512_and_si512(self.0, other.0))
    }

    #[inline(always)]
    fn or(self, other: Self) -> Self {
        vector!(_mm512_or_si512(self.0, other.0))
    }

    #[inline(always)]
    fn shl(self, bits: usize) -> Self {
        vector!(_mm512_sllv_epi64(self.0, _mm512_set1_epi64(bits as i64)))
    }

    #[inline(always)]
    fn shr(self, bits: usize) -> Self {
        vector!(_mm512_srlv_epi64(self.0, _mm512_set1_epi64(bits as i64)))
    }

    #[inline(always)]
    fn blend(self, mask: Mask, other: Self) -> Self {
        vector!(_mm512_mask_blend_epi64(mask, self.0, other.0))
    }

    #[inline(always)]
    fn permute(self, sources: Self) -> Self {
        vector!(_mm512_permutexvar_epi64(sources.0, self.0))
    }

    #[inline(always)]
    fn transpose(numbers: [&Words; MAX_LANES]) -> [Self; 4] {
        let (a, b) = (Self::pair(numbers[0], numbers[2]), Self::pair(numbers[1], numbers[3]));
        let (c, d) = (Self::pair(numbers[4], numbers[6]), Self::pair(numbers[5], numbers[7]));
        let even =
            [vector!(_mm512_unpacklo_epi64(a.0, b.0)), vector!(_mm512_unpacklo_epi64(c.0, d.0))];
        let odd =
            [vector!(_mm512_unpackhi_epi64(a.0, b.0)), vector!(_mm512_unpackhi_epi64(c.0, d.0))];
        [
            vector!(_mm512_shuffle_i64x2::<0b10_00_10_00>(even[0].0, even[1].0)),
            vector!(_mm512_shuffle_i64x2::<0b10_00_10_00>(odd[0].0, odd[1].0)),
            vector!(_mm512_shuffle_i64x2::<0b11_01_11_01>(even[0].0, even[1].0)),
            vector!(_mm512_shuffle_i64x2::<0b11_01_11_01>(odd[0].0, odd[1].0)),
        ]
    }

    #[inline(always)]
    fn from_array(lanes: [u64; MAX_LANES]) -> Self {
        Self(bytemuck::cast(lanes))
    }

    #[inline(always)]
    fn to_array(self) -> [u64; MAX_LANES] {
        bytemuck::cast(self.0)
    }

    #[inline(always)]
    fn signs(self) -> Mask {
        // SAFETY: as in `vector`.
        unsafe { _mm512_movepi64_mask(self.0) }
    }

    #[inline(always)]
    fn add_19_times(self, small: Self) -> Self {
        self.add_low(small, Self::splat(19))
    }

    #[inline(always)]
    fn multiply(a: &Limbs<Self>, b: &Limbs<Self>) -> Limbs<Self> {
        // The instructions split at bit 52 and the limbs at bit 51, so high halves count double.
        let mut columns = [Self::splat(0); 10];
        unroll!(i in [0 1 2 3 4] {
            unroll!(j in [0 1 2 3 4] { columns[i + j + 1] = columns[i + j + 1].add_high(a[i], b[j]) });
        });
        unroll!(i in [1 2 3 4 5 6 7 8 9] { columns[i] = columns[i].shl(1) });
        unroll!(i in [0 1 2 3 4] {
            unroll!(j in [0 1 2 3 4] { columns[i + j] = columns[i + j].add_low(a[i], b[j]) });
        });
        Self::fold(columns)
    }

    #[inline(always)]
    fn square(a: &Limbs<Self>) -> Limbs<Self> {
        // Terms that count four times, then twice, then once.
        let mut columns = [Self::splat(0); 10];
        unroll!(i in [0 1 2 3] {
            unroll!(j in [1 2 3 4] { if i < j { columns[i + j + 1] = columns[i + j + 1].add_high(a[i], a[j]) } });
        });
        unroll!(i in [2 3 4 5 6 7 8] { columns[i] = columns[i].shl(1) });
        unroll!(i in [0 1 2 3 4] {
            columns[2 * i + 1] = columns[2 * i + 1].add_high(a[i], a[i]);
            unroll!(j in [1 2 3 4] { if i < j { columns[i + j] = columns[i + j].add_low(a[i], a[j]) } });
        });
        unroll!(i in [1 2 3 4 5 6 7 8 9] { columns[i] = columns[i].shl(1) });
        unroll!(i in [0 1 2 3 4] { columns[2 * i] = columns[2 * i].add_low(a[i], a[i]) });
        Self::fold(columns)
    }
}
