//! The constants of SHA-256, worked out from their definition in FIPS 180-4, and a message's geometry.

use super::{Pair, Prefix};

pub const BLOCK_BYTES: usize = 64;
pub const PREFIX_BYTES: usize = size_of::<Prefix>();
pub const NODE_BITS: i32 = 8 * (PREFIX_BYTES + size_of::<Pair>()) as i32;

pub const INITIAL_STATE: [u32; 8] = root_fractions(2);
pub static ROUND_CONSTANTS: [u32; 64] = root_fractions(3);

/// The blocks of a message with this body, once padded with `0x80` and an 8-byte length.
pub fn block_count(body: &[u8]) -> usize {
    (PREFIX_BYTES + body.len() + 9).div_ceil(BLOCK_BYTES)
}

/// Blocks from 1 up to this lie wholly inside the body.
pub fn inner_blocks_end(body: &[u8]) -> usize {
    (PREFIX_BYTES + body.len()) / BLOCK_BYTES
}

/// The last 8 bytes of the padded message.
pub fn length_field(body: &[u8]) -> [u8; 8] {
    (8 * (PREFIX_BYTES + body.len()) as u64).to_be_bytes()
}

/// The first 32 fractional bits of the square or cube roots of the first `N` primes.
const fn root_fractions<const N: usize>(degree: u32) -> [u32; N] {
    let (mut fractions, mut found, mut number) = ([0; N], 0, 2u128);
    while found < N {
        let mut divisor = 2;
        while number % divisor != 0 {
            divisor += 1;
        }
        if divisor == number {
            let (mut root, mut bit) = (0u128, 1 << 36);
            while bit > 0 {
                if (root | bit).pow(degree) <= number << (32 * degree) {
                    root |= bit;
                }
                bit >>= 1;
            }
            fractions[found] = root as u32;
            found += 1;
        }
        number += 1;
    }
    fractions
}
