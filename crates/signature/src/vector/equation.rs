//! Decides whether S B - k A compresses to R, for each check on its own.
//!
//! With a table of -A the left side is a sum of table entries, in 8 columns. A full group of checks takes a lane
//! each; in a smaller group each check is spread over several lanes. Without a table, -k A comes
//! from doubling and adding.

use std::array;

use super::backend::prefetch;
use super::field::{Lanes, MAX_LANES, Mask};
use super::point::{Point, has_small_order};
use super::scalar;
use super::table::{self, BASE_COMBS, COLUMNS, Entry, IDENTITY, KEY_COMBS};
use super::words::{self, Words};

/// How far memory is asked for ahead of its use. A miss also walks the page tables, which is slow in a VM.
const PREFETCH_STEPS: usize = 20;

/// The entries that one check adds in a column. The last column has one more, for an even k.
const TERMS: usize = KEY_COMBS.0.len() + BASE_COMBS.0.len();

/// Without a table, k is cut into this many digits of four bits.
const LADDER_DIGITS: usize = 63;

/// One check, with S known to be reduced.
pub struct Equation<'a> {
    /// Where its verdict goes.
    pub index: usize,
    pub key: &'a [u8; 32],
    pub key_entries: Option<&'a [Entry]>,
    pub r: &'a [u8; 32],
    pub s: Words,
    pub k: Words,
}

/// What the lanes add: `V::LANES` items for each step.
struct Plan<'a> {
    entries: Vec<&'a Entry>,
    /// 1 where the entry is subtracted.
    negative: Vec<u8>,
}

/// The compressed form of -A.
pub fn negated(key: &[u8; 32]) -> [u8; 32] {
    let mut key = *key;
    key[31] ^= 0x80;
    key
}

/// Decides equations that all have a key table.
#[inline(always)]
pub fn solve_with_tables<V: Lanes>(equations: &[Equation], base: &[Entry], verdicts: &mut [bool]) {
    // All addresses are worked out first, so that prefetching runs on from one group into the next.
    let mut plan = Plan::new(equations.len().div_ceil(V::LANES) * (COLUMNS * TERMS + 1) * V::LANES);
    let mut start = 0;
    for group in equations.chunks(V::LANES) {
        start = plan.write::<V>(start, group, base);
    }

    let mut step = 0;
    for group in equations.chunks(V::LANES) {
        let mut sum = plan.sum::<V>(&mut step, group.len().next_power_of_two());
        for level in group.len().next_power_of_two().ilog2()..V::LANES.ilog2() {
            sum = sum.add(&sum.permute(1 << level, 0).scaled(), 0);
        }
        conclude(&sum, group, Mask::MAX, verdicts);
    }
}

/// Decides one equation a lane without key tables. No key may have small order.
#[inline(always)]
pub fn solve_by_doubling<V: Lanes>(group: &[Equation], base: &[Entry], verdicts: &mut [bool]) {
    let keys = array::from_fn(|lane| negated(group[lane % group.len()].key));
    let (key, on_curve) = Point::<V>::decompress(&keys);
    let mut multiples = [Point::identity().scaled(); 17];
    let (once, mut multiple) = (key.scaled(), Point::identity());
    for slot in &mut multiples[1..] {
        multiple = multiple.add(&once, 0);
        *slot = multiple.scaled();
    }

    let digits: Vec<_> = group.iter().map(|equation| ladder_digits(equation.k)).collect();
    let mut sum = Point::identity();
    for row in (0..LADDER_DIGITS).rev() {
        let (mut addend, mut negative) = (multiples[0], 0);
        for (lane, digits) in digits.iter().enumerate() {
            addend = addend.blend(1 << lane, &multiples[usize::from(digits[row].unsigned_abs())]);
            negative |= Mask::from(digits[row] < 0) << lane;
        }
        sum = sum.doubled(4).add(&addend, negative);
    }

    let mut base_part = Point::identity();
    let columns: Vec<_> =
        group.iter().map(|equation| table::columns(scalar::made_odd(equation.s))).collect();
    for column in 0..COLUMNS {
        let mut steps = [([&IDENTITY; MAX_LANES], 0); BASE_COMBS.0.len()];
        for (lane, columns) in columns.iter().enumerate() {
            BASE_COMBS.look_up(base, columns[column], |comb, entry, is_negative| {
                steps[comb].0[lane] = entry;
                steps[comb].1 |= Mask::from(is_negative) << lane;
            });
        }
        base_part = base_part.doubled(1);
        for (entries, negative) in steps {
            base_part = base_part.add_affine(&table::load(entries), negative);
        }
    }
    conclude(&sum.add(&base_part.scaled(), 0), group, on_curve, verdicts);
}

/// The digits of a reduced scalar in base 16: from -8 to 7, and the last from 0 to 16.
fn ladder_digits(scalar: Words) -> [i8; LADDER_DIGITS] {
    // Adding 8 at each signed digit settles all carries between digits at once.
    const EIGHTS: u64 = 0x8888_8888_8888_8888;
    let sum = words::wrapping_add(scalar, [EIGHTS, EIGHTS, EIGHTS, EIGHTS >> 8]);
    array::from_fn(|digit| {
        let window = (sum[digit / 16] >> (4 * (digit % 16))) as i8;
        if digit == LADDER_DIGITS - 1 { window } else { (window & 15) - 8 }
    })
}

/// The steps of a column, when each term of the checks takes `width` lanes.
#[inline(always)]
fn steps_in<V: Lanes>(column: usize, width: usize) -> usize {
    ((TERMS + usize::from(column == COLUMNS - 1)) * width).div_ceil(V::LANES)
}

impl<'a> Plan<'a> {
    fn new(places: usize) -> Self {
        Self { entries: vec![&IDENTITY; places], negative: vec![0; places + MAX_LANES] }
    }

    /// Writes a group's terms from place `start` on, and returns where they end.
    /// Prefetches for the first steps, which no earlier step will do it for.
    #[inline(always)]
    fn write<V: Lanes>(
        &mut self,
        start: usize,
        group: &[Equation<'a>],
        base: &'a [Entry],
    ) -> usize {
        let width = group.len().next_power_of_two();
        let column_places = steps_in::<V>(0, width) * V::LANES;
        let (entries, negative) = (&mut self.entries[..], &mut self.negative[..]);
        for (lane, equation) in group.iter().enumerate() {
            let mut put = |column: usize, term: usize, entry, is_negative: bool| {
                let place = start + column * column_places + term * width + lane;
                if place < PREFETCH_STEPS * V::LANES {
                    prefetch_entry(entry);
                }
                (entries[place], negative[place]) = (entry, is_negative.into());
            };
            let key = equation.key_entries.unwrap_or_default();
            let (s, k) = (table::columns(scalar::made_odd(equation.s)), table::columns(equation.k));
            for column in 0..COLUMNS {
                BASE_COMBS.look_up(base, s[column], |comb, entry, is_negative| {
                    put(column, comb, entry, is_negative)
                });
                KEY_COMBS.look_up(key, k[column], |comb, entry, is_negative| {
                    put(column, BASE_COMBS.0.len() + comb, entry, is_negative)
                });
            }
            // The columns are those of k | 1. Adding the order instead would be wrong for a key of mixed order.
            let excess = [&key[KEY_COMBS.table_len() - 1], &IDENTITY][equation.k[0] as usize & 1];
            put(COLUMNS - 1, TERMS, excess, true);
        }
        start + (COLUMNS - 1) * column_places + steps_in::<V>(COLUMNS - 1, width) * V::LANES
    }

    /// Sums the group that starts at `step`, and moves `step` past it.
    #[inline(always)]
    fn sum<V: Lanes>(&self, step: &mut usize, width: usize) -> Point<V> {
        let (entries, negative) = self.take_step::<V>(step);
        let mut sum = Point::from_addend(&table::load(entries), negative);
        for column in 0..COLUMNS {
            if column > 0 {
                sum = sum.doubled(1);
            }
            for _ in usize::from(column == 0)..steps_in::<V>(column, width) {
                let (entries, negative) = self.take_step::<V>(step);
                sum = sum.add_affine(&table::load(entries), negative);
            }
        }
        sum
    }

    /// Also prefetches for a later step.
    #[inline(always)]
    fn take_step<V: Lanes>(&self, step: &mut usize) -> ([&'a Entry; MAX_LANES], Mask) {
        let (place, later) = (*step * V::LANES, (*step + PREFETCH_STEPS) * V::LANES);
        *step += 1;
        if let Some(entries) = self.entries.get(later..later + V::LANES) {
            entries.iter().copied().for_each(prefetch_entry);
        }
        let entries = &self.entries[place..place + V::LANES];
        let negative = bytemuck::pod_read_unaligned(&self.negative[place..place + MAX_LANES]);
        (array::from_fn(|lane| entries[lane % V::LANES]), table::lowest_bits(negative))
    }
}

#[inline(always)]
fn prefetch_entry(entry: &Entry) {
    prefetch(&entry.sum);
    prefetch(&entry.product);
}

#[inline(always)]
fn conclude<V: Lanes>(
    sums: &Point<V>,
    group: &[Equation],
    valid_keys: Mask,
    verdicts: &mut [bool],
) {
    let expected = array::from_fn(|lane| group.get(lane).map_or([0; 32], |equation| *equation.r));
    let equal = sums.compresses_to(&expected, valid_keys & Mask::MAX >> (MAX_LANES - group.len()));
    for (lane, equation) in group.iter().enumerate() {
        verdicts[equation.index] = equal >> lane & 1 == 1 && !has_small_order(equation.r);
    }
}
