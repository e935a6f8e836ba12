//! Lagrange's formula for many wanted shards. Each known column is divided by its product once, into
//! aligned memory. The sums then need only the fixed divisors `x - i`.
#![allow(unsafe_code)]

use std::mem::MaybeUninit;

use super::MAX_KNOWN;
use super::field::{Products, divide};
use super::vector::{COLUMN_VECTORS, Vector};

type Column<V> = [<V as Vector>::Dividend; COLUMN_VECTORS];

/// `ROWS` wanted shards are summed together: as many as leave their columns in registers.
///
/// # Safety
/// The caller has the instructions of `V`. Every shard is `len` bytes, which is a column or more.
#[inline(always)]
pub unsafe fn sum<V: Vector, const ROWS: usize>(
    known: &[(u8, &[u8])],
    wanted: &mut [(u8, &mut [u8])],
    len: usize,
) {
    let points = known.iter().map(|(i, _)| *i).chain(wanted.iter().map(|(x, _)| *x));
    let products = Products::new(known, points.max().unwrap_or_default());
    let mut columns = [MaybeUninit::<Column<V>>::uninit(); MAX_KNOWN];
    let (columns, width) = (&mut columns[..known.len()], COLUMN_VECTORS * size_of::<V>());
    // The last column overlaps the one before it, and writes the same bytes again.
    for start in (0..len).step_by(width).map(|start| start.min(len - width)) {
        // SAFETY: each shard has `width` bytes from `start`, and each column is written before it is read.
        unsafe {
            for (column, (i, shard)) in columns.iter_mut().zip(known) {
                let (source, product) = (shard.as_ptr().add(start).cast::<V>(), products.at(*i));
                let column = column.as_mut_ptr().cast::<V::Dividend>();
                for at in 0..COLUMN_VECTORS {
                    column
                        .add(at)
                        .write(source.add(at).read_unaligned().divided_by(product).prepare());
                }
            }
            let (columns, (groups, rest)) =
                (columns.assume_init_ref(), wanted.as_chunks_mut::<ROWS>());
            for group in groups {
                sum_columns::<V, ROWS>(known, columns, &products, group, start);
            }
            for single in rest.as_chunks_mut::<1>().0 {
                sum_columns::<V, 1>(known, columns, &products, single, start);
            }
        }
    }
}

#[inline(always)]
unsafe fn sum_columns<V: Vector, const ROWS: usize>(
    known: &[(u8, &[u8])],
    columns: &[Column<V>],
    products: &Products,
    wanted: &mut [(u8, &mut [u8]); ROWS],
    start: usize,
) {
    let points: [u8; ROWS] = std::array::from_fn(|row| wanted[row].0);
    // SAFETY: the caller has the instructions, and each shard has a whole column from `start`.
    unsafe {
        let mut sums = [[V::zero(); COLUMN_VECTORS]; ROWS];
        let paired = if V::ADDS_THREE { known.len() & !1 } else { 0 };
        let twos = columns[..paired].as_chunks::<2>().0.iter().zip(known.as_chunks::<2>().0);
        for ([first, second], [(i, _), (j, _)]) in twos {
            add_column(&mut sums, first, points.map(|x| x ^ i));
            add_column(&mut sums, second, points.map(|x| x ^ j));
        }
        for (column, (i, _)) in columns[paired..].iter().zip(&known[paired..]) {
            add_column(&mut sums, column, points.map(|x| x ^ i));
        }
        for row in 0..ROWS {
            let target = wanted[row].1.as_mut_ptr().add(start).cast::<V>();
            let inverse = divide(1, products.at(points[row]));
            for (at, sum) in sums[row].into_iter().enumerate() {
                target.add(at).write_unaligned(sum.divided_by(inverse));
            }
        }
    }
}

#[inline(always)]
unsafe fn add_column<V: Vector, const ROWS: usize>(
    sums: &mut [[V; COLUMN_VECTORS]; ROWS],
    column: &Column<V>,
    divisors: [u8; ROWS],
) {
    for (at, dividend) in column.iter().enumerate() {
        for row in 0..ROWS {
            // SAFETY: the caller has the instructions.
            sums[row][at] = unsafe { sums[row][at].add_quotient(*dividend, divisors[row]) };
        }
    }
}
