//! Tables of multiples of a point, which turn a scalar multiplication into one addition a digit.
//!
//! With digits of w bits, row i holds 1 to 2^(w-1) times 2^(w i) P. Digits are signed, except the
//! last, whose row is twice as long. The digits sum to the scalar exactly, not just modulo the group
//! order, so a table is right for a point of mixed order too.

use std::ops::Range;

use super::field::{Element, Lanes, MAX_LANES};
use super::point::{Addend, Point, Scaled};
use super::words::{self, Words};

/// An [`Addend`] with 2 z = 1. The alignment keeps it on two cache lines.
#[derive(Clone, Copy, PartialEq)]
#[repr(C, align(32))]
pub struct Entry {
    pub sum: Words,
    pub difference: Words,
    pub product: Words,
}

pub static IDENTITY: Entry = Entry { sum: words::HALF, difference: words::HALF, product: [0; 4] };

/// Vectors of points that share one inversion while a table is filled.
const VECTORS_PER_INVERSION: usize = 32;

/// How a scalar is cut into digits.
#[derive(Clone, Copy)]
pub struct Radix {
    pub bits: usize,
    /// Half the radix at each signed digit. Adding it settles all carries between digits at once.
    offset: Words,
}

/// A scalar below the group order, cut into digits.
pub struct Digits {
    radix: Radix,
    bytes: [u8; 40],
}

/// A filled table.
#[derive(Clone, Copy)]
pub struct Table<'a> {
    pub radix: Radix,
    pub entries: &'a [Entry],
}

impl Radix {
    pub const fn new(bits: usize) -> Self {
        assert!(252 % bits == 0 && 1 << (bits - 1) >= MAX_LANES);
        let mut offset = [0; 4];
        let mut bit = bits - 1;
        while bit < 251 {
            offset[bit / 64] |= 1 << (bit % 64);
            bit += bits;
        }
        Self { bits, offset }
    }

    pub const fn rows(self) -> usize {
        252 / self.bits
    }

    /// Where a row starts in the table, or for `rows()` where the table ends.
    pub const fn row_start(self, row: usize) -> usize {
        (row + (row == self.rows()) as usize) << (self.bits - 1)
    }

    pub const fn table_bytes(self) -> usize {
        self.row_start(self.rows()) * size_of::<Entry>()
    }

    /// Room for a whole table. Its pages cost nothing until rows are written to them.
    pub fn empty_table(self) -> Vec<Entry> {
        Vec::with_capacity(self.row_start(self.rows()))
    }

    #[inline(always)]
    pub fn digits(self, scalar: Words) -> Digits {
        let [a, b, c, d] = words::wrapping_add(scalar, self.offset);
        Digits { radix: self, bytes: bytemuck::cast([a, b, c, d, 0]) }
    }
}

impl Digits {
    #[inline(always)]
    pub fn at(&self, row: usize) -> isize {
        let bits = self.radix.bits;
        let (byte, shift) = (row * bits / 8 % 32, row * bits % 8);
        let window =
            (bytemuck::pod_read_unaligned::<u32>(&self.bytes[byte..byte + 4]) >> shift) as isize;
        if (row + 1) * bits == 252 {
            window
        } else {
            (window & ((1 << bits) - 1)) - (1 << (bits - 1))
        }
    }
}

impl<'a> Table<'a> {
    /// The entry for the magnitude of a digit.
    #[inline(always)]
    pub fn entry(&self, row: usize, digit: isize) -> &'a Entry {
        match digit.unsigned_abs() {
            0 => &IDENTITY,
            multiple => &self.entries[(row << (self.radix.bits - 1)) + multiple - 1],
        }
    }
}

/// Loads one entry for each lane.
#[inline(always)]
pub fn load<V: Lanes>(entries: [&Entry; MAX_LANES]) -> Addend<V> {
    Addend {
        sum: Element::load(entries.map(|entry| &entry.sum)),
        difference: Element::load(entries.map(|entry| &entry.difference)),
        product: Element::load(entries.map(|entry| &entry.product)),
    }
}

/// Adds rows to the table of a compressed point, which must hold the rows before them.
/// False if it is not a curve point.
#[inline(always)]
pub fn fill<V: Lanes>(
    point: &[u8; 32],
    radix: Radix,
    rows: Range<usize>,
    table: &mut Vec<Entry>,
) -> bool {
    let (point, on_curve) = Point::<V>::decompress(&[*point; MAX_LANES]);
    if on_curve == 0 {
        return false;
    }
    // Lane i holds i + 1 times the row's unit, so doubling the vector starts the next row.
    let (identity, once) = (Point::identity().scaled(), point.scaled());
    let mut row_head = point;
    for lane in 1..V::LANES {
        row_head = row_head.add(&identity.blend(u8::MAX << lane, &once), 0);
    }

    table.resize(radix.row_start(rows.end), IDENTITY);
    let mut unwritten = &mut table[radix.row_start(rows.start)..];
    let mut pending = Vec::with_capacity(VECTORS_PER_INVERSION);
    for row in 0..rows.end {
        if row >= rows.start {
            let stride = row_head.permute(0, V::LANES - 1).scaled();
            let mut multiples = row_head;
            for vector in 0..(radix.row_start(row + 1) - radix.row_start(row)) / V::LANES {
                if vector > 0 {
                    multiples = multiples.add(&stride, 0);
                }
                pending.push(multiples.scaled());
                if pending.len() == VECTORS_PER_INVERSION
                    || pending.len() * V::LANES == unwritten.len()
                {
                    let entries;
                    (entries, unwritten) = unwritten.split_at_mut(pending.len() * V::LANES);
                    write_entries(&pending, entries);
                    pending.clear();
                }
            }
        }
        row_head = row_head.doubled(radix.bits);
    }
    true
}

/// Scales points to 2 z = 1 with one inversion, by Montgomery's trick.
#[inline(always)]
fn write_entries<V: Lanes>(points: &[Scaled<V>], entries: &mut [Entry]) {
    let mut products_before = Vec::with_capacity(points.len());
    let mut product = Element::splat(words::ONE);
    for point in points {
        products_before.push(product);
        product = (product * point.twice_z).carry();
    }
    let mut inverse = product.inverse();
    for (index, entries) in entries.chunks_exact_mut(V::LANES).enumerate().rev() {
        let Scaled { addend, twice_z } = &points[index];
        let scale = (inverse * products_before[index]).carry();
        inverse = (inverse * *twice_z).carry();
        let sums = (addend.sum * scale).carry().to_words();
        let differences = (addend.difference * scale).carry().to_words();
        let products = (addend.product * scale).carry().to_words();
        for lane in 0..V::LANES {
            entries[lane] =
                Entry { sum: sums[lane], difference: differences[lane], product: products[lane] };
        }
    }
}
