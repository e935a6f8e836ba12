//! Arithmetic modulo p = 2^255 - 19, one number in each lane of a vector.
//!
//! A product comes out [`Loose`], so that a sum of products pays for one carry. Only an
//! [`Element`] can be multiplied. Nothing here runs in constant time: all inputs are public.
//!
//! Everything generic over [`Lanes`] is `inline(always)` and keeps vectors out of closures. It gets
//! its instruction set from the entry point in `backend` that it is inlined into.

use std::ops::{Add, Mul, Sub};

use super::words::{self, Words};

/// The most lanes that any vector has. Narrower vectors use the first items of such an array.
pub const MAX_LANES: usize = 8;

/// A set of lanes, lane 0 in the lowest bit.
pub type Mask = u8;

pub const LIMBS: usize = 5;
pub const LIMB_BITS: usize = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
/// `p << BIAS_BITS` exceeds a sum of three products in every limb, and leaves room for four more.
const BIAS_BITS: usize = 10;

/// A number for each lane, lowest limb first.
pub type Limbs<V> = [V; LIMBS];

/// A vector of 64-bit lanes, with the multiplication that suits its instructions.
///
/// The methods use those instructions unchecked, so only `backend` names a type that has them.
pub trait Lanes: Copy {
    const LANES: usize;

    fn splat(value: u64) -> Self;
    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn shl(self, bits: usize) -> Self;
    fn shr(self, bits: usize) -> Self;
    /// Takes the lanes in `mask` from `other`.
    fn blend(self, mask: Mask, other: Self) -> Self;
    /// Each lane takes the value of the lane that it names in `sources`, modulo the number of lanes.
    fn permute(self, sources: Self) -> Self;
    /// Vector `i` gets word `i` of each lane's number.
    fn transpose(numbers: [&Words; MAX_LANES]) -> [Self; 4];
    fn from_array(lanes: [u64; MAX_LANES]) -> Self;
    fn to_array(self) -> [u64; MAX_LANES];
    /// The lanes whose top bit is set.
    fn signs(self) -> Mask;

    /// Adds 19 times a number below 2^32.
    fn add_19_times(self, small: Self) -> Self;
    /// Takes limbs that are within 1% of their width, and gives limbs below 2^59.1.
    fn multiply(a: &Limbs<Self>, b: &Limbs<Self>) -> Limbs<Self>;
    fn square(a: &Limbs<Self>) -> Limbs<Self>;
}

/// A number whose limbs are small enough to multiply.
#[derive(Clone, Copy)]
pub struct Element<V: Lanes>(Limbs<V>);

/// A product, or a sum of at most four terms that are products, with at most one subtraction.
#[derive(Clone, Copy)]
pub struct Loose<V: Lanes>(Limbs<V>);

/// A limb of p, shifted left.
#[inline(always)]
pub const fn limb_of_p(limb: usize, shift: usize) -> u64 {
    (LIMB_MASK - if limb == 0 { 18 } else { 0 }) << shift
}

/// Repeats a block for each listed value. The optimiser gives up on unrolling nested loops.
macro_rules! unroll {
    ($name:ident in [$($value:literal)*] $body:block) => { $({ let $name: usize = $value; $body })* };
}
pub(super) use unroll;

impl<V: Lanes> Element<V> {
    /// Loads one number for each lane. Each must be below 2^255, or come from [`Self::to_words`].
    #[inline(always)]
    pub fn load(numbers: [&Words; MAX_LANES]) -> Self {
        Self::from_word_vectors(V::transpose(numbers))
    }

    #[inline(always)]
    pub fn splat(number: Words) -> Self {
        Self::from_word_vectors([
            V::splat(number[0]),
            V::splat(number[1]),
            V::splat(number[2]),
            V::splat(number[3]),
        ])
    }

    #[inline(always)]
    fn from_word_vectors(words: [V; 4]) -> Self {
        let mut limbs = [V::splat(0); LIMBS];
        unroll!(limb in [0 1 2 3 4] {
            let (word, shift) = (limb * LIMB_BITS / 64, limb * LIMB_BITS % 64);
            limbs[limb] = words[word].shr(shift);
            if shift + LIMB_BITS > 64 {
                limbs[limb] = limbs[limb].or(words[word + 1].shl(64 - shift));
            }
            if limb + 1 < LIMBS {
                limbs[limb] = limbs[limb].and(V::splat(LIMB_MASK));
            }
        });
        Self(limbs)
    }

    /// Each lane's number, below 2p but not always below p.
    #[inline(always)]
    pub fn to_words(self) -> [Words; MAX_LANES] {
        let mut limbs = self.0;
        let mut words = [V::splat(0); 4];
        for limb in 0..LIMBS {
            if limb + 1 < LIMBS {
                limbs[limb + 1] = limbs[limb + 1].add(limbs[limb].shr(LIMB_BITS));
                limbs[limb] = limbs[limb].and(V::splat(LIMB_MASK));
            }
            let (word, shift) = (limb * LIMB_BITS / 64, limb * LIMB_BITS % 64);
            words[word] = words[word].or(limbs[limb].shl(shift));
            if shift + LIMB_BITS > 64 {
                words[word + 1] = limbs[limb].shr(64 - shift);
            }
        }
        let words =
            [words[0].to_array(), words[1].to_array(), words[2].to_array(), words[3].to_array()];
        std::array::from_fn(|lane| [words[0][lane], words[1][lane], words[2][lane], words[3][lane]])
    }

    /// The lanes whose number, once below p, passes `test`.
    #[inline(always)]
    pub fn lanes_where(self, test: impl Fn(Words) -> bool) -> Mask {
        let numbers = self.to_words();
        (0..V::LANES)
            .fold(0, |mask, lane| mask | Mask::from(test(words::canonical(numbers[lane]))) << lane)
    }

    #[inline(always)]
    pub fn loose(self) -> Loose<V> {
        Loose(self.0)
    }

    #[inline(always)]
    pub fn square(self) -> Loose<V> {
        Loose(V::square(&self.0))
    }

    #[inline(always)]
    pub fn negated(self) -> Self {
        (Loose([V::splat(0); LIMBS]) - self.loose()).carry()
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub fn blend(mut self, mask: Mask, other: Self) -> Self {
        for limb in 0..LIMBS {
            self.0[limb] = self.0[limb].blend(mask, other.0[limb]);
        }
        self
    }

    /// See [`Lanes::permute`].
    #[inline(always)]
    pub fn permute(mut self, sources: V) -> Self {
        for limb in 0..LIMBS {
            self.0[limb] = self.0[limb].permute(sources);
        }
        self
    }

    /// Inverts all lanes with one scalar inversion. No lane may be zero.
    #[inline(always)]
    pub fn inverse(self) -> Self {
        const NEIGHBOURS: [[u64; MAX_LANES]; 3] =
            [[1, 0, 3, 2, 5, 4, 7, 6], [2, 3, 0, 1, 6, 7, 4, 5], [4, 5, 6, 7, 0, 1, 2, 3]];
        let (mut product, mut others) = (self, Self::splat(words::ONE));
        for level in 0..V::LANES.ilog2() {
            let neighbours = product.permute(V::from_array(NEIGHBOURS[level as usize]));
            others = (others * neighbours).carry();
            product = (product * neighbours).carry();
        }
        (others * Self::splat(words::inverse(product.to_words()[0]))).carry()
    }

    /// Raises to the power (p - 5) / 8 = 2^252 - 3, the core of a square root.
    #[inline(always)]
    pub fn power_for_root(self) -> Self {
        // `ones` is self^(2^length - 1). The bits of 250 say when doubling the length is not enough.
        let (mut ones, mut length) = (self, 1);
        for bit in (0..7).rev() {
            ones = (ones.squared_times(length) * ones).carry();
            length *= 2;
            if 250 >> bit & 1 == 1 {
                ones = (ones.squared_times(1) * self).carry();
                length += 1;
            }
        }
        (ones.squared_times(2) * self).carry()
    }

    #[inline(always)]
    fn squared_times(mut self, times: usize) -> Self {
        for _ in 0..times {
            self = self.square().carry();
        }
        self
    }
}

impl<V: Lanes> Loose<V> {
    /// Brings each limb to within 1% of its width.
    #[inline(always)]
    pub fn carry(self) -> Element<V> {
        let (loose, mask) = (self.0, V::splat(LIMB_MASK));
        let mut limbs = loose;
        limbs[0] = loose[0].and(mask).add_19_times(loose[4].shr(LIMB_BITS));
        unroll!(i in [1 2 3 4] { limbs[i] = loose[i].and(mask).add(loose[i - 1].shr(LIMB_BITS)) });
        Element(limbs)
    }

    #[inline(always)]
    pub fn zero_lanes(self) -> Mask {
        self.carry().lanes_where(|number| number == [0; 4])
    }

    /// See [`Lanes::permute`].
    #[inline(always)]
    pub fn permute(self, sources: V) -> Self {
        Element::<V>(self.0).permute(sources).loose()
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub fn blend(self, mask: Mask, other: Self) -> Self {
        Element::<V>(self.0).blend(mask, Element(other.0)).loose()
    }
}

impl<V: Lanes> Mul for Element<V> {
    type Output = Loose<V>;

    #[inline(always)]
    fn mul(self, other: Self) -> Loose<V> {
        Loose(V::multiply(&self.0, &other.0))
    }
}

impl<V: Lanes> Add for Loose<V> {
    type Output = Self;

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        for limb in 0..LIMBS {
            self.0[limb] = self.0[limb].add(other.0[limb]);
        }
        self
    }
}

impl<V: Lanes> Sub for Loose<V> {
    type Output = Self;

    #[inline(always)]
    fn sub(mut self, other: Self) -> Self {
        for limb in 0..LIMBS {
            self.0[limb] =
                self.0[limb].add(V::splat(limb_of_p(limb, BIAS_BITS))).sub(other.0[limb]);
        }
        self
    }
}
