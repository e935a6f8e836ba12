//! From the values at the points 0 to 31 to those at 32 to 63, by the additive Fourier transform of
//! Lin, Chung and Han. It takes 129 multiplications, where Lagrange's formula takes 1,024.
//!
//! Addition is exclusive or, so the points below a power of two are a subspace, and the polynomial
//! that is zero on them is linear. A butterfly splits a polynomial by one of those, or joins its halves.
#![allow(unsafe_code)]

use super::field::divide;
use super::vector::Vector;

const LEVELS: usize = 5;
/// The points that go in, and those that come out.
pub const POINTS: usize = 1 << LEVELS;

/// `DIVISORS[level][x]` is the inverse of `w(x)`, or 0 if it has none. `w` is the polynomial of least
/// degree that is 0 below `2^level` and 1 at `2^level`.
const DIVISORS: [[u8; 2 * POINTS]; LEVELS] = {
    let (mut divisors, mut at) = ([[1; 2 * POINTS]; LEVELS], 0);
    while at < LEVELS * 2 * POINTS {
        let (level, x, mut root) = (at / (2 * POINTS), at % (2 * POINTS), 0);
        while root < 1 << level {
            let factor = divide(x as u8 ^ root, 1 << level ^ root);
            divisors[level][x] = if factor == 0 { 0 } else { divide(divisors[level][x], factor) };
            root += 1;
        }
        at += 1;
    }
    divisors
};

/// Fills those of `upper` that are given.
///
/// # Safety
/// The caller has the instructions of `V`. Every shard is `len` bytes, which is a vector or more.
#[inline(always)]
pub unsafe fn extend<V: Vector>(
    lower: &[&[u8]; POINTS],
    upper: &mut [Option<&mut [u8]>; POINTS],
    len: usize,
) {
    // The last vector overlaps the one before it, and writes the same bytes again.
    for start in (0..len).step_by(size_of::<V>()).map(|start| start.min(len - size_of::<V>())) {
        // SAFETY: each shard has a whole vector from `start`.
        unsafe {
            let mut column = Column { values: [V::zero(); POINTS], lower, upper, start };
            <Whole as Span>::interpolate(&mut column, 0);
            <Whole as Span>::evaluate(&mut column, 0);
        }
    }
}

/// One vector of each shard.
struct Column<'a, 'b, V> {
    values: [V; POINTS],
    lower: &'a [&'a [u8]; POINTS],
    upper: &'a mut [Option<&'b mut [u8]>; POINTS],
    start: usize,
}

/// A run of points whose length is a power of two. The recursion is in the types so that it unrolls,
/// and depth first so that most values stay in registers.
trait Span {
    const LEN: usize;

    /// Reads the shards from `first` on, and leaves their polynomial's coefficients.
    unsafe fn interpolate<V: Vector>(column: &mut Column<V>, first: usize);
    /// Takes coefficients, and writes the shards from `POINTS + first` on.
    unsafe fn evaluate<V: Vector>(column: &mut Column<V>, first: usize);
}

struct One;
struct Twice<Half>(Half);
type Whole = Twice<Twice<Twice<Twice<Twice<One>>>>>;

impl Span for One {
    const LEN: usize = 1;

    #[inline(always)]
    unsafe fn interpolate<V: Vector>(column: &mut Column<V>, point: usize) {
        // SAFETY: the shard has a whole vector from `start`.
        column.values[point] =
            unsafe { column.lower[point].as_ptr().add(column.start).cast::<V>().read_unaligned() };
    }

    #[inline(always)]
    unsafe fn evaluate<V: Vector>(column: &mut Column<V>, point: usize) {
        if let Some(shard) = &mut column.upper[point] {
            let value = column.values[point];
            // SAFETY: as above.
            unsafe { shard.as_mut_ptr().add(column.start).cast::<V>().write_unaligned(value) };
        }
    }
}

impl<Half: Span> Span for Twice<Half> {
    const LEN: usize = 2 * Half::LEN;

    #[inline(always)]
    unsafe fn interpolate<V: Vector>(column: &mut Column<V>, first: usize) {
        let divisor = DIVISORS[Half::LEN.ilog2() as usize][first];
        // SAFETY: the caller has the instructions.
        unsafe {
            Half::interpolate(column, first);
            Half::interpolate(column, first + Half::LEN);
            for at in first..first + Half::LEN {
                let high = column.values[at + Half::LEN].add(column.values[at]);
                column.values[at + Half::LEN] = high;
                if divisor != 0 {
                    column.values[at] = column.values[at].add_quotient(high.prepare(), divisor);
                }
            }
        }
    }

    #[inline(always)]
    unsafe fn evaluate<V: Vector>(column: &mut Column<V>, first: usize) {
        let divisor = DIVISORS[Half::LEN.ilog2() as usize][POINTS + first];
        // SAFETY: the caller has the instructions.
        unsafe {
            for at in first..first + Half::LEN {
                let high = column.values[at + Half::LEN];
                column.values[at] = column.values[at].add_quotient(high.prepare(), divisor);
                column.values[at + Half::LEN] = high.add(column.values[at]);
            }
            Half::evaluate(column, first);
            Half::evaluate(column, first + Half::LEN);
        }
    }
}
