//! Single numbers modulo p = 2^255 - 19, as four little-endian words.

use std::array;

pub type Words = [u64; 4];

pub const ONE: Words = [1, 0, 0, 0];
pub const HALF: Words =
    [0xfffffffffffffff7, 0xffffffffffffffff, 0xffffffffffffffff, 0x3fffffffffffffff];
/// The curve's constant, -121665 / 121666.
pub const D: Words =
    [0x75eb4dca135978a3, 0x00700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73];
pub const TWICE_D: Words =
    [0xebd69b9426b2f159, 0x00e0149a8283b156, 0x198e80f2eef3d130, 0x2406d9dc56dffce7];
pub const ROOT_OF_MINUS_ONE: Words =
    [0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b];
const P: Words = [u64::MAX - 18, u64::MAX, u64::MAX, u64::MAX >> 1];

/// Division steps taken on the low words before the whole numbers are updated.
const ROUND_BITS: u32 = 62;
const ROUND_MASK: i64 = (1 << ROUND_BITS) - 1;
/// 1 / 19, and so -1 / p, modulo 2^64.
const INVERSE_OF_19: i64 = 0x86bca1af286bca1b_u64 as i64;

/// A signed number in limbs of `ROUND_BITS`. The last limb holds the sign and any excess.
type Signed = [i64; 5];

pub fn from_bytes(bytes: &[u8; 32]) -> Words {
    bytemuck::cast(*bytes)
}

/// Splits a compressed point into y, which may be p or more, and whether x is odd.
pub fn split_point(bytes: &[u8; 32]) -> (Words, bool) {
    let [a, b, c, d] = from_bytes(bytes);
    ([a, b, c, d & (u64::MAX >> 1)], d >> 63 == 1)
}

/// `a + b` modulo 2^256.
pub fn wrapping_add(a: Words, b: Words) -> Words {
    let mut carry = false;
    array::from_fn(|word| {
        let sum;
        (sum, carry) = a[word].carrying_add(b[word], carry);
        sum
    })
}

/// `a - b` modulo 2^256, and whether `a < b`.
pub fn overflowing_sub(a: Words, b: Words) -> (Words, bool) {
    let mut borrow = false;
    let difference = array::from_fn(|word| {
        let difference;
        (difference, borrow) = a[word].borrowing_sub(b[word], borrow);
        difference
    });
    (difference, borrow)
}

/// Brings a number below 2p to below p.
pub fn canonical(number: Words) -> Words {
    let (reduced, was_below) = overflowing_sub(number, P);
    if was_below { number } else { reduced }
}

/// The inverse of a number below 2p, or zero for zero.
///
/// This is Bernstein and Yang's greatest common divisor by division steps, in variable time.
pub fn inverse(number: Words) -> Words {
    // Throughout, f = d * number and g = e * number modulo p. It ends with f = 1 or f = -1.
    let (mut f, mut g) = (to_signed(P), to_signed(canonical(number)));
    let (mut d, mut e) = ([0; 5], to_signed(ONE));
    let mut balance = -1;
    while g != [0; 5] {
        let [upper, lower] = division_steps(&mut balance, f[0], g[0]);
        (f, g) = (combine(upper, &f, &g), combine(lower, &f, &g));
        (d, e) = (combine(upper, &d, &e), combine(lower, &d, &e));
    }
    from_signed(d, if f[4] < 0 { -1 } else { 1 })
}

/// The matrix that takes (f, g) through one round of steps, times 2^`ROUND_BITS`.
fn division_steps(balance: &mut i64, mut f: i64, mut g: i64) -> [[i64; 2]; 2] {
    let (mut upper, mut lower) = ([1_i64, 0], [0_i64, 1]);
    let mut steps_left = ROUND_BITS;
    loop {
        let zeros = (g | (1 << steps_left)).trailing_zeros();
        g >>= zeros;
        upper = [upper[0] << zeros, upper[1] << zeros];
        *balance -= i64::from(zeros);
        steps_left -= zeros;
        if steps_left == 0 {
            return [upper, lower];
        }
        if *balance < 0 {
            *balance = -*balance;
            (f, g) = (g, f.wrapping_neg());
            (upper, lower) = (lower, [-upper[0], -upper[1]]);
        }
        // f (f^2 - 2) = -1 / f modulo 64, so one addition clears up to six bits of g.
        let bits = (*balance + 1).min(steps_left.into()).min(6);
        let multiple =
            f.wrapping_mul(f).wrapping_sub(2).wrapping_mul(f.wrapping_mul(g)) & ((1 << bits) - 1);
        g = g.wrapping_add(f.wrapping_mul(multiple));
        lower = [lower[0] + upper[0] * multiple, lower[1] + upper[1] * multiple];
    }
}

/// `(u a + v b) / 2^ROUND_BITS`, after adding the multiple of p that makes the division exact.
/// For f and g that multiple is zero. d and e grow by at most p in a round.
#[inline(always)]
fn combine([u, v]: [i64; 2], a: &Signed, b: &Signed) -> Signed {
    let column =
        |limb: usize| i128::from(u) * i128::from(a[limb]) + i128::from(v) * i128::from(b[limb]);
    let multiple = i128::from((column(0) as i64).wrapping_mul(INVERSE_OF_19) & ROUND_MASK);
    let mut sum = (column(0) - 19 * multiple) >> ROUND_BITS;
    let mut result = [0; 5];
    for limb in 1..5 {
        sum += column(limb) + if limb == 4 { multiple << 7 } else { 0 };
        result[limb - 1] = sum as i64 & ROUND_MASK;
        sum >>= ROUND_BITS;
    }
    result[4] = sum as i64;
    result
}

fn to_signed([a, b, c, d]: Words) -> Signed {
    [a, a >> 62 | b << 2, b >> 60 | c << 4, c >> 58 | d << 6, d >> 56]
        .map(|limb| limb as i64 & ROUND_MASK)
}

/// `sign * number`, below p.
fn from_signed(number: Signed, sign: i64) -> Words {
    // Take off the multiple of p that leaves the last limb, whose bit 7 is bit 255, at 1 or more.
    let mut limbs = number.map(|limb| limb * sign);
    let multiple = (limbs[4] - 2) >> 7;
    limbs[4] -= multiple << 7;
    limbs[0] += 19 * multiple;
    for limb in 0..4 {
        limbs[limb + 1] += limbs[limb] >> ROUND_BITS;
        limbs[limb] &= ROUND_MASK;
    }
    let [a, b, c, d, e] = limbs.map(|limb| limb as u64);
    canonical([a | b << 62, b >> 2 | c << 60, c >> 4 | d << 58, d >> 6 | e << 56])
}
