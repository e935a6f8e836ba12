//! Tables of multiples of a point P, for the signed comb method of Lim and Lee, and of Hamburg.
//!
//! An odd scalar is a sum of 256 terms, each plus or minus 2^i. They form 8 columns of 32 teeth:
//! column c holds the terms 2^(c + 8 j). The teeth are split among a few combs, and a table holds
//! every signed sum of each comb's teeth. So a multiplication takes 7 doublings, and one addition
//! for each comb and column. The terms sum to the scalar exactly, not just modulo the group order,
//! so a table is right for a point of mixed order too.

use super::field::{Element, Lanes, MAX_LANES, Mask};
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

pub const COLUMNS: usize = 8;

/// The number of teeth in each comb, lowest first. They add up to 32, and each is at least 4.
#[derive(Clone, Copy)]
pub struct Combs(pub &'static [usize]);

/// 48 KiB, so 8 MiB for the 167 leaders of a window.
pub const KEY_COMBS: Combs = Combs(&[8, 8, 8, 8]);
/// 240 KiB.
pub const BASE_COMBS: Combs = Combs(&[11, 11, 10]);

impl Combs {
    /// The sums in which a comb's last tooth is positive, comb by comb, and then P itself.
    pub const fn table_len(self) -> usize {
        let (mut len, mut comb) = (1, 0);
        while comb < self.0.len() {
            len += 1 << (self.0[comb] - 1);
            comb += 1;
        }
        len
    }

    pub const fn table_bytes(self) -> usize {
        self.table_len() * size_of::<Entry>()
    }

    /// Calls `take` with each comb's number, its entry for `column`, and whether to subtract that.
    #[inline(always)]
    pub fn look_up<'a>(
        self,
        table: &'a [Entry],
        mut column: u32,
        mut take: impl FnMut(usize, &'a Entry, bool),
    ) {
        let (table, mut start) = (&table[..self.table_len()], 0);
        for (comb, teeth) in self.0.iter().enumerate() {
            let sums = 1 << (teeth - 1);
            let flip = (column >> (teeth - 1) & 1).wrapping_sub(1);
            take(comb, &table[start + ((column ^ flip) as usize & (sums - 1))], flip != 0);
            (column, start) = (column >> teeth, start + sums);
        }
    }
}

/// The columns of `scalar | 1`, highest first. A set bit is a positive tooth.
#[inline(always)]
pub fn columns([a, b, c, d]: Words) -> [u32; COLUMNS] {
    // With n = (scalar >> 1) + 2^255, the sum of (2 n_i - 1) 2^i is 2 n - (2^256 - 1).
    let signs = [a >> 1 | b << 63, b >> 1 | c << 63, c >> 1 | d << 63, d >> 1 | 1 << 63];
    std::array::from_fn(|column| {
        let teeth = signs.map(|word| lowest_bits(word >> (COLUMNS - 1 - column)));
        u32::from_le_bytes(teeth)
    })
}

/// The lowest bit of each byte.
#[inline(always)]
pub fn lowest_bits(bytes: u64) -> u8 {
    ((bytes & 0x0101_0101_0101_0101).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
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

/// Replaces `table` with that of a compressed point. False if it is not a curve point.
#[inline(always)]
pub fn fill<V: Lanes>(point: &[u8; 32], combs: Combs, table: &mut Vec<Entry>) -> bool {
    let (point, on_curve) = Point::<V>::decompress(&[*point; MAX_LANES]);
    if on_curve == 0 {
        return false;
    }
    table.clear();
    table.reserve_exact(combs.table_len() + V::LANES);
    let (mut tooth, lane_bits) = (point, V::LANES.ilog2() as usize);
    let (mut strides, mut sums, mut scaled) = (Vec::new(), Vec::new(), Vec::new());
    for &teeth in combs.0 {
        // The lanes of the first vector differ in the lowest teeth. Only the last tooth is positive in all.
        let mut first = Point::identity();
        for number in 0..teeth {
            let negative = match number {
                _ if number < lane_bits => [0x55, 0x33, 0x0F][number],
                _ if number < teeth - 1 => Mask::MAX,
                _ => 0,
            };
            first = first.add(&tooth.scaled(), negative);
            tooth = tooth.doubled(1);
            if negative == Mask::MAX {
                strides.push(tooth.scaled());
            }
            tooth = tooth.doubled(COLUMNS - 1);
        }
        sums.push(first);
        for stride in strides.drain(..) {
            for earlier in 0..sums.len() {
                sums.push(sums[earlier].add(&stride, 0));
            }
        }
        for sum in sums.drain(..) {
            scaled.push(sum.scaled());
        }
        append_entries(&scaled, table);
        scaled.clear();
    }
    append_entries(&[point.scaled()], table);
    table.truncate(combs.table_len());
    true
}

/// Scales points to 2 z = 1 with one inversion, by Montgomery's trick.
#[inline(always)]
fn append_entries<V: Lanes>(points: &[Scaled<V>], table: &mut Vec<Entry>) {
    let start = table.len();
    table.resize(start + points.len() * V::LANES, IDENTITY);
    let mut products_before = Vec::with_capacity(points.len());
    let mut product = Element::splat(words::ONE);
    for point in points {
        products_before.push(product);
        product = (product * point.twice_z).carry();
    }
    let mut inverse = product.inverse();
    for (index, entries) in table[start..].chunks_exact_mut(V::LANES).enumerate().rev() {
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
