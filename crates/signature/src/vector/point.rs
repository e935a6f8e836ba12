//! Curve points, one in each lane, in the extended coordinates of Hisil, Wong, Carter and Dawson.
//!
//! The formulas are complete: they hold for equal points, the identity and points of small order.

use std::sync::LazyLock;

use curve25519_dalek::constants::EIGHT_TORSION;

use super::field::{Element, Lanes, Loose, MAX_LANES, Mask};
use super::words::{self, Words};

/// The point (x / z, y / z), with t = x y / z.
#[derive(Clone, Copy)]
pub struct Point<V: Lanes> {
    pub x: Loose<V>,
    pub y: Loose<V>,
    pub z: Loose<V>,
    pub t: Loose<V>,
}

/// The point (e / g, h / f), as a sum comes out. Doubling it takes one product less than making a [`Point`] first.
#[derive(Clone, Copy)]
pub struct Ratios<V: Lanes> {
    e: Element<V>,
    g: Element<V>,
    h: Element<V>,
    f: Element<V>,
}

/// A point made ready to be added: y + x, y - x and 2 d t, in a scale where 2 z is known.
#[derive(Clone, Copy)]
pub struct Addend<V: Lanes> {
    pub sum: Element<V>,
    pub difference: Element<V>,
    pub product: Element<V>,
}

/// An addend with its 2 z. Where 2 z = 1, as in tables, the addend alone will do.
#[derive(Clone, Copy)]
pub struct Scaled<V: Lanes> {
    pub addend: Addend<V>,
    pub twice_z: Element<V>,
}

/// Whether the y of a compressed point, canonical or not, is that of a point of small order.
pub fn has_small_order(point: &[u8; 32]) -> bool {
    static SMALL: LazyLock<[Words; 8]> = LazyLock::new(|| {
        EIGHT_TORSION.map(|point| words::split_point(point.compress().as_bytes()).0)
    });
    SMALL.contains(&words::canonical(words::split_point(point).0))
}

impl<V: Lanes> Point<V> {
    #[inline(always)]
    pub fn identity() -> Self {
        Self::from_affine(Element::splat([0; 4]), Element::splat(words::ONE))
    }

    #[inline(always)]
    fn from_affine(x: Element<V>, y: Element<V>) -> Self {
        Self { x: x.loose(), y: y.loose(), z: Element::splat(words::ONE).loose(), t: x * y }
    }

    /// Decompresses as dalek does, taking y modulo p. Also gives the lanes that hold a curve point.
    #[inline(always)]
    pub fn decompress(points: &[[u8; 32]; MAX_LANES]) -> (Self, Mask) {
        let parts = points.each_ref().map(words::split_point);
        let y = Element::<V>::load(parts.each_ref().map(|(y, _)| y));
        let one = Element::splat(words::ONE).loose();
        let y_squared = y.square().carry();
        let u = (y_squared.loose() - one).carry();
        let v = (y_squared * Element::splat(words::D) + one).carry();

        // x^2 = u / v. This x is a root of it or of its negative, if either has one.
        let x = ((u * v).carry().power_for_root() * u).carry();
        let found = x.square().carry() * v;
        let (exact, turned) = ((found - u.loose()).zero_lanes(), (found + u.loose()).zero_lanes());
        let x = x.blend(turned, (x * Element::splat(words::ROOT_OF_MINUS_ONE)).carry());

        let should_be_odd =
            parts.iter().rev().fold(0, |mask, (_, odd)| mask << 1 | Mask::from(*odd));
        let wrong_sign = x.lanes_where(|x| x[0] & 1 == 1) ^ should_be_odd;
        (Self::from_affine(x.blend(wrong_sign, x.negated()), y), exact | turned)
    }

    /// The lanes, among `lanes`, in which this point compresses to exactly the given bytes.
    #[inline(always)]
    pub fn compresses_to(&self, points: &[[u8; 32]; MAX_LANES], lanes: Mask) -> Mask {
        let parts = points.each_ref().map(words::split_point);
        let z = self.z.carry();
        // No forgery gets past this, so only true signatures pay for an inversion.
        let mut equal =
            lanes & (self.y - z * Element::load(parts.each_ref().map(|(y, _)| y))).zero_lanes();
        if equal != 0 {
            let inverse = Element::splat(words::ONE).blend(equal, z).inverse();
            let odd = (self.x.carry() * inverse).carry().lanes_where(|x| x[0] & 1 == 1);
            for (lane, (y, should_be_odd)) in parts.into_iter().enumerate() {
                if words::canonical(y) != y || should_be_odd != (odd >> lane & 1 == 1) {
                    equal &= !(1 << lane);
                }
            }
        }
        equal
    }

    #[inline(always)]
    pub fn scaled(&self) -> Scaled<V> {
        let product = (self.t.carry() * Element::splat(words::TWICE_D)).carry();
        let addend = Addend {
            sum: (self.y + self.x).carry(),
            difference: (self.y - self.x).carry(),
            product,
        };
        Scaled { addend, twice_z: (self.z + self.z).carry() }
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub fn blend(&self, mask: Mask, other: &Self) -> Self {
        Self {
            x: self.x.blend(mask, other.x),
            y: self.y.blend(mask, other.y),
            z: self.z.blend(mask, other.z),
            t: self.t.blend(mask, other.t),
        }
    }

    /// Adds an addend with 2 z = 1, or subtracts it in the lanes of `negative`.
    #[inline(always)]
    pub fn add_affine(&self, addend: &Addend<V>, negative: Mask) -> Ratios<V> {
        self.add_with(addend, self.z, negative)
    }

    /// Adds a point, or subtracts it in the lanes of `negative`.
    #[inline(always)]
    pub fn add(&self, other: &Scaled<V>, negative: Mask) -> Self {
        self.add_with(&other.addend, self.z.carry() * other.twice_z, negative).point()
    }

    #[inline(always)]
    fn add_with(&self, addend: &Addend<V>, d: Loose<V>, negative: Mask) -> Ratios<V> {
        let (sum, difference) = addend.signed(negative);
        let c = self.t.carry() * addend.product;
        let a = (self.y - self.x).carry() * difference;
        let b = (self.y + self.x).carry() * sum;
        let (f, g) = ((d - c).carry(), (d + c).carry());
        Ratios {
            e: (b - a).carry(),
            g: g.blend(negative, f),
            h: (b + a).carry(),
            f: f.blend(negative, g),
        }
    }

    /// Doubles `times` times, at least once.
    #[inline(always)]
    pub fn doubled(&self, times: usize) -> Self {
        let (mut x, mut y, mut z) = (self.x, self.y, self.z);
        let mut times_left = times;
        loop {
            let Ratios { e, g, h, f } = Ratios::twice(x, y, z);
            (x, y, z) = (e * f, g * h, f * g);
            times_left -= 1;
            if times_left == 0 {
                return Self { x, y, z, t: e * h };
            }
        }
    }
}

impl<V: Lanes> Ratios<V> {
    /// The point of an addend with 2 z = 1, negated in the lanes of `negative`.
    #[inline(always)]
    pub fn of_addend(addend: &Addend<V>, negative: Mask) -> Self {
        let (sum, difference) = addend.signed(negative);
        let (sum, difference, one) = (sum.loose(), difference.loose(), Element::splat(words::ONE));
        Self { e: (sum - difference).carry(), g: one, h: (sum + difference).carry(), f: one }
    }

    /// Twice the point (x / z, y / z).
    #[inline(always)]
    fn twice(x: Loose<V>, y: Loose<V>, z: Loose<V>) -> Self {
        let (x, y, z) = (x.carry(), y.carry(), z.carry());
        let (xx, yy, zz, xy) = (x.square(), y.square(), z.square(), x * y);
        Self {
            e: (xy + xy).carry(),
            g: (yy - xx).carry(),
            h: (yy + xx).carry(),
            f: (zz + zz + xx - yy).carry(),
        }
    }

    #[inline(always)]
    pub fn doubled(&self) -> Self {
        Self::twice(self.e * self.f, self.g * self.h, self.f * self.g)
    }

    #[inline(always)]
    pub fn point(&self) -> Point<V> {
        let Self { e, g, h, f } = *self;
        Point { t: e * h, x: e * f, y: g * h, z: f * g }
    }
}

impl<V: Lanes> Addend<V> {
    /// The sum and the difference, which trade places when a point is negated.
    #[inline(always)]
    fn signed(&self, negative: Mask) -> (Element<V>, Element<V>) {
        (self.sum.blend(negative, self.difference), self.difference.blend(negative, self.sum))
    }
}

impl<V: Lanes> Scaled<V> {
    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub fn blend(&self, mask: Mask, other: &Self) -> Self {
        let addend = Addend {
            sum: self.addend.sum.blend(mask, other.addend.sum),
            difference: self.addend.difference.blend(mask, other.addend.difference),
            product: self.addend.product.blend(mask, other.addend.product),
        };
        Self { addend, twice_z: self.twice_z.blend(mask, other.twice_z) }
    }
}
