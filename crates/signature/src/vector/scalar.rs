//! Scalars modulo the group order L = 2^252 + c, where c has 125 bits.

use super::words::{self, Words};

const ORDER: Words =
    [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0x0000000000000000, 0x1000000000000000];

/// The scalar, if it is below L.
pub fn parse(bytes: &[u8; 32]) -> Option<Words> {
    let scalar = words::from_bytes(bytes);
    words::overflowing_sub(scalar, ORDER).1.then_some(scalar)
}

/// The scalar, plus L if that makes it odd. The base point's multiple stays the same.
#[inline(always)]
pub fn made_odd(scalar: Words) -> Words {
    words::wrapping_add(scalar, ORDER.map(|word| word & (scalar[0] & 1).wrapping_sub(1)))
}

/// A little-endian digest modulo L.
pub fn reduce(digest: &[u8; 64]) -> Words {
    // 2^252 = -c, so each fold flips the sign. They leave 385, 258 and 131 bits.
    let (first, rest) = fold::<5>(bytemuck::cast(*digest));
    let (second, rest) = fold::<3>(rest);
    let (third, rest) = fold::<1>(rest);
    subtract(subtract(first, second), subtract([rest[0], rest[1], rest[2], 0], third))
}

/// The low 252 bits, and c times the `HIGH_WORDS` words above them.
#[inline(always)]
fn fold<const HIGH_WORDS: usize>(number: [u64; 8]) -> (Words, [u64; 8]) {
    let mut product = [0; 8];
    for word in 0..HIGH_WORDS {
        let high = number[word + 3] >> 60 | number.get(word + 4).map_or(0, |next| next << 4);
        let carry;
        (product[word], carry) = high.carrying_mul(ORDER[0], product[word]);
        (product[word + 1], product[word + 2]) =
            high.carrying_mul_add(ORDER[1], product[word + 1], carry);
    }
    ([number[0], number[1], number[2], number[3] & (u64::MAX >> 4)], product)
}

fn subtract(a: Words, b: Words) -> Words {
    let (difference, negative) = words::overflowing_sub(a, b);
    // A mask, because a branch here would be mispredicted half of the time.
    words::wrapping_add(difference, ORDER.map(|word| word & u64::from(negative).wrapping_neg()))
}
