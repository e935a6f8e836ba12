//! Lagrange's formula for a few wanted shards, such as a set's lost data. Each term gets its whole
//! divisor, so the known shards are read where they lie.
#![allow(unsafe_code)]

use arrayvec::ArrayVec;

use super::MAX_KNOWN;
use super::field::Products;
use super::vector::Vector;

/// Past this, it pays to divide each known shard first.
pub const MAX_WANTED: usize = 8;
/// Wanted shards that are summed together. Their columns stay in registers.
const ROWS: usize = 4;

/// A column is `VECTORS` wide.
///
/// # Safety
/// The caller has the instructions of `V`. Every shard is `len` bytes, which is a column or more.
#[inline(always)]
pub unsafe fn sum<V: Vector, const VECTORS: usize>(
    known: &[(u8, &[u8])],
    wanted: &mut [(u8, &mut [u8])],
    len: usize,
) {
    let points = known.iter().map(|(i, _)| *i).chain(wanted.iter().map(|(x, _)| *x));
    let products = Products::new(known, points.max().unwrap_or_default());
    let mut divisors = ArrayVec::<[u8; ROWS], { MAX_KNOWN * MAX_WANTED / ROWS }>::new();
    for group in wanted.chunks(ROWS) {
        let mut points = [0; ROWS];
        points.iter_mut().zip(group).for_each(|(point, (x, _))| *point = *x);
        for (i, _) in known {
            divisors.push(points.map(|x| products.divisor(*i, x)));
        }
    }
    let width = VECTORS * size_of::<V>();
    // The last column overlaps the one before it, and writes the same bytes again.
    for start in (0..len).step_by(width).map(|start| start.min(len - width)) {
        for (number, group) in wanted.chunks_mut(ROWS).enumerate() {
            let divisors = &divisors[number * known.len()..];
            // SAFETY: the caller has the instructions, and each shard has `width` bytes from `start`.
            unsafe {
                match group.len() {
                    1 => sum_column::<V, VECTORS, 1>(known, divisors, group, start),
                    2 => sum_column::<V, VECTORS, 2>(known, divisors, group, start),
                    3 => sum_column::<V, VECTORS, 3>(known, divisors, group, start),
                    _ => sum_column::<V, VECTORS, ROWS>(known, divisors, group, start),
                }
            }
        }
    }
}

#[inline(always)]
unsafe fn sum_column<V: Vector, const VECTORS: usize, const WANTED: usize>(
    known: &[(u8, &[u8])],
    divisors: &[[u8; ROWS]],
    wanted: &mut [(u8, &mut [u8])],
    start: usize,
) {
    // SAFETY: the caller has the instructions, and each shard has a whole column from `start`.
    unsafe {
        let mut sums = [[V::zero(); VECTORS]; WANTED];
        let paired = if V::ADDS_THREE { known.len() & !1 } else { 0 };
        let twos = known[..paired].as_chunks::<2>().0.iter().zip(divisors.as_chunks::<2>().0);
        for ([(_, first), (_, second)], divisors) in twos {
            add_column(&mut sums, first.as_ptr().add(start).cast(), &divisors[0]);
            add_column(&mut sums, second.as_ptr().add(start).cast(), &divisors[1]);
        }
        for ((_, shard), divisors) in known[paired..].iter().zip(&divisors[paired..]) {
            add_column(&mut sums, shard.as_ptr().add(start).cast(), divisors);
        }
        for row in 0..WANTED {
            wanted[row].1.as_mut_ptr().add(start).cast::<[V; VECTORS]>().write_unaligned(sums[row]);
        }
    }
}

#[inline(always)]
unsafe fn add_column<V: Vector, const VECTORS: usize, const WANTED: usize>(
    sums: &mut [[V; VECTORS]; WANTED],
    column: *const V,
    divisors: &[u8; ROWS],
) {
    for at in 0..VECTORS {
        // SAFETY: the caller has the instructions, and the column is `VECTORS` wide.
        unsafe {
            let dividend = column.add(at).read_unaligned().prepare();
            for (sums, divisor) in sums.iter_mut().zip(divisors) {
                sums[at] = sums[at].add_quotient(dividend, *divisor);
            }
        }
    }
}
