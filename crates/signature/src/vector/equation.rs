//! Decides whether S B - k A compresses to R, for each check on its own.
//!
//! With a table of -A the left side is a sum of table entries. A full group of checks takes a lane
//! each; in a smaller group each check is spread over several lanes. Without a table, -k A comes
//! from doubling and adding.

use std::array;

use super::backend::prefetch;
use super::cache::KEY_RADIX;
use super::field::{Lanes, MAX_LANES, Mask};
use super::point::{Point, has_small_order};
use super::table::{self, Entry, IDENTITY, Radix, Table};
use super::words::Words;

/// How far memory is asked for ahead of its use. A miss also walks the page tables, which is slow in a VM.
const PREFETCH_STEPS: usize = 20;

const LADDER_RADIX: Radix = Radix::new(4);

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

/// One entry for each lane to add.
#[derive(Clone, Copy)]
struct Step<'a> {
    entries: [&'a Entry; MAX_LANES],
    negative: Mask,
}

const EMPTY_STEP: Step = Step { entries: [&IDENTITY; MAX_LANES], negative: 0 };

/// The compressed form of -A.
pub fn negated(key: &[u8; 32]) -> [u8; 32] {
    let mut key = *key;
    key[31] ^= 0x80;
    key
}

/// Decides equations that all have a key table.
#[inline(always)]
pub fn solve_with_tables<V: Lanes>(equations: &[Equation], base: Table, verdicts: &mut [bool]) {
    let terms = base.radix.rows() + KEY_RADIX.rows();
    let steps_of = |group: &[Equation]| (terms * group.len()).div_ceil(V::LANES);

    // All addresses are worked out first, so that prefetching runs on from one group into the next.
    let mut steps = vec![EMPTY_STEP; groups(equations, V::LANES).map(steps_of).sum()];
    let mut start = 0;
    for group in groups(equations, V::LANES) {
        for (lane, equation) in group.iter().enumerate() {
            plan::<V>(&mut steps, start * V::LANES + lane, group.len(), base, equation.s);
        }
        for (lane, equation) in group.iter().enumerate() {
            let key = Table { radix: KEY_RADIX, entries: equation.key_entries.unwrap_or_default() };
            let first_lane = start * V::LANES + base.radix.rows() * group.len() + lane;
            plan::<V>(&mut steps, first_lane, group.len(), key, equation.k);
        }
        start += steps_of(group);
    }

    let mut steps = &steps[..];
    for group in groups(equations, V::LANES) {
        prefetch_ahead::<V>(steps);
        let first = Point::<V>::from_addend(&table::load(steps[0].entries), steps[0].negative);
        let mut sum = add_steps(first, &steps[1..], steps_of(group) - 1);
        for level in group.len().ilog2()..V::LANES.ilog2() {
            sum = sum.add(&sum.permute(1 << level, 0).scaled(), 0);
        }
        conclude(&sum, group, Mask::MAX, verdicts);
        steps = &steps[steps_of(group)..];
    }
}

/// Decides one equation a lane without key tables. No key may have small order.
#[inline(always)]
pub fn solve_by_doubling<V: Lanes>(group: &[Equation], base: Table, verdicts: &mut [bool]) {
    let keys = array::from_fn(|lane| negated(group[lane % group.len()].key));
    let (key, on_curve) = Point::<V>::decompress(&keys);
    let mut multiples = [Point::identity().scaled(); 17];
    let (once, mut multiple) = (key.scaled(), Point::identity());
    for slot in &mut multiples[1..] {
        multiple = multiple.add(&once, 0);
        *slot = multiple.scaled();
    }

    let digits: Vec<_> = group.iter().map(|equation| LADDER_RADIX.digits(equation.k)).collect();
    let mut sum = Point::identity();
    for row in (0..LADDER_RADIX.rows()).rev() {
        let (mut addend, mut negative) = (multiples[0], 0);
        for (lane, digits) in digits.iter().enumerate() {
            addend = addend.blend(1 << lane, &multiples[digits.at(row).unsigned_abs()]);
            negative |= Mask::from(digits.at(row) < 0) << lane;
        }
        sum = sum.doubled(LADDER_RADIX.bits).add(&addend, negative);
    }

    let mut steps = vec![EMPTY_STEP; base.radix.rows()];
    for (lane, equation) in group.iter().enumerate() {
        plan::<V>(&mut steps, lane, V::LANES, base, equation.s);
    }
    conclude(&add_steps(sum, &steps, steps.len()), group, on_curve, verdicts);
}

/// Full groups, then the rest in groups whose sizes are powers of two.
fn groups<'a, 'b>(
    mut equations: &'a [Equation<'b>],
    lanes: usize,
) -> impl Iterator<Item = &'a [Equation<'b>]> {
    std::iter::from_fn(move || {
        equations.split_off(..1 << equations.len().min(lanes).checked_ilog2()?)
    })
}

/// Writes the terms of a multiplication into every `stride`th lane, counted on through the steps.
/// Prefetches for the first steps, which no earlier step will do it for.
#[inline(always)]
fn plan<'a, V: Lanes>(
    steps: &mut [Step<'a>],
    first_lane: usize,
    stride: usize,
    table: Table<'a>,
    scalar: Words,
) {
    let digits = table.radix.digits(scalar);
    for row in 0..table.radix.rows() {
        let (digit, place) = (digits.at(row), first_lane + row * stride);
        let step = &mut steps[place / V::LANES];
        let entry = table.entry(row, digit);
        if place / V::LANES < PREFETCH_STEPS {
            prefetch_entry(entry);
        }
        step.entries[place % V::LANES] = entry;
        step.negative |= Mask::from(digit < 0) << (place % V::LANES);
    }
}

#[inline(always)]
fn prefetch_entry(entry: &Entry) {
    prefetch(&entry.sum);
    prefetch(&entry.product);
}

/// Prefetches for the step that comes `PREFETCH_STEPS` after the first of `steps`.
#[inline(always)]
fn prefetch_ahead<V: Lanes>(steps: &[Step]) {
    if let Some(step) = steps.get(PREFETCH_STEPS) {
        step.entries[..V::LANES].iter().copied().for_each(prefetch_entry);
    }
}

/// Adds the first `count` steps. Those after them are only prefetched.
#[inline(always)]
fn add_steps<V: Lanes>(mut sum: Point<V>, steps: &[Step], count: usize) -> Point<V> {
    for (index, step) in steps[..count].iter().enumerate() {
        prefetch_ahead::<V>(&steps[index..]);
        sum = sum.add_affine(&table::load(step.entries), step.negative);
    }
    sum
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
