//! One point in four lanes, after Hisil, Wong, Carter and Dawson's formulas for four processors.
//!
//! A doubling or an addition is then two products, not eight. That pays where each step needs the
//! one before, and there are too few points to fill the lanes.

use super::field::{Element, Lanes, Loose, MAX_LANES, Mask};
use super::point::{Point, Scaled};

/// Each four lanes hold x, y, t and z of one point.
#[derive(Clone, Copy)]
pub struct Quad<V: Lanes>(Loose<V>);

/// In [`Quad::pick`], a lane that gets zero.
const ZERO: u64 = 4;

impl<V: Lanes> Quad<V> {
    /// The points in one vector.
    pub const POINTS: usize = V::LANES / 4;

    /// The points in the lanes from `first` on.
    #[inline(always)]
    pub fn of(point: &Point<V>, first: usize) -> Self {
        Self(gather([point.x, point.y, point.t, point.z], first))
    }

    /// Has the first point in lane `first`, and then each in turn.
    #[inline(always)]
    pub fn point(self, first: usize) -> Point<V> {
        let turn = V::from_array([0, 1, 2, 3, 4, 5, 6, 7]).sub(V::splat(first as u64));
        let x = turn.and(V::splat(Self::POINTS as u64 - 1)).shl(2);
        Point {
            x: self.0.permute(x),
            y: self.0.permute(x.add(V::splat(1))),
            t: self.0.permute(x.add(V::splat(2))),
            z: self.0.permute(x.add(V::splat(3))),
        }
    }

    /// Adds the points in the lanes of `other` from `first` on.
    #[inline(always)]
    pub fn add(self, other: &Scaled<V>, first: usize) -> Self {
        let Scaled { addend, twice_z } = other;
        let factors = [addend.difference, addend.sum, addend.product, *twice_z];
        let factors =
            [factors[0].loose(), factors[1].loose(), factors[2].loose(), factors[3].loose()];
        let own = self.differences_and_sums().blend(0xCC, self.0);
        Self::of_ratios(Self(own.carry() * gather(factors, first).carry()).differences_and_sums())
    }

    #[inline(always)]
    pub fn doubled(mut self, times: usize) -> Self {
        for _ in 0..times {
            let point = self.0.carry();
            // x x, y y, x y and z z.
            let products =
                Self(point.permute(sources([0, 1, 0, 3])) * point.permute(sources([0, 1, 1, 3])));
            let sum = products.pick([2, 1, 3, 1]) + products.pick([2, 0, 3, ZERO]);
            let sum = sum + products.pick([ZERO, ZERO, 0, ZERO]);
            self = Self::of_ratios(sum - products.pick([ZERO, ZERO, 1, 0]));
        }
        self
    }

    /// The point (e / g, h / f), from lanes that hold e, h, f and g.
    #[inline(always)]
    fn of_ratios(ratios: Loose<V>) -> Self {
        let ratios = ratios.carry();
        Self(ratios.permute(sources([0, 3, 0, 2])) * ratios.permute(sources([2, 1, 1, 3])))
    }

    /// Each two lanes a and b become b - a and b + a.
    #[inline(always)]
    fn differences_and_sums(self) -> Loose<V> {
        let swapped = self.pick([1, 0, 3, 2]);
        (swapped - self.0).blend(0xAA, swapped + self.0)
    }

    #[inline(always)]
    fn pick(self, lanes: [u64; 4]) -> Loose<V> {
        let is_zero = |lane: usize| Mask::from(lanes[lane] == ZERO) << lane;
        let zeros = 0x11 * (is_zero(0) | is_zero(1) | is_zero(2) | is_zero(3));
        self.0.permute(sources(lanes)).blend(zeros, Element::splat([0; 4]).loose())
    }
}

/// The same choice of lanes within each point.
#[inline(always)]
fn sources<V: Lanes>([a, b, c, d]: [u64; 4]) -> V {
    V::from_array([a, b, c, d, a + 4, b + 4, c + 4, d + 4])
}

/// Puts lane `first` of the four numbers side by side, and then the lane after it.
#[inline(always)]
fn gather<V: Lanes>(numbers: [Loose<V>; 4], first: usize) -> Loose<V> {
    const POINT_OF_LANE: [u64; MAX_LANES] = [0, 0, 0, 0, 1, 1, 1, 1];
    let sources = V::from_array(POINT_OF_LANE).add(V::splat(first as u64));
    let mut gathered = numbers[0].permute(sources);
    for (lane, number) in numbers.iter().enumerate().skip(1) {
        gathered = gathered.blend(0x11 << lane, number.permute(sources));
    }
    gathered
}
