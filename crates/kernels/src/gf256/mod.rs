//! Polynomial interpolation over GF(2^8) modulo `0x11d`, which both encodes and decodes.

use reed_solomon_erasure::galois_8::{div, mul, mul_slice_xor};

/// Fills each `wanted` shard with the values, at its point, of the polynomials through the `known` ones.
pub fn interpolate(known: &[(u8, &[u8])], wanted: &mut [(u8, &mut [u8])]) {
    let distances = |x: u8| {
        known.iter().filter(|(j, _)| *j != x).fold(1, |product, (j, _)| mul(product, x ^ j))
    };
    let weights: Vec<u8> = known.iter().map(|(i, _)| distances(*i)).collect();
    for (x, output) in wanted {
        let scale = distances(*x);
        output.fill(0);
        for ((i, shard), weight) in known.iter().zip(&weights) {
            mul_slice_xor(div(scale, mul(*x ^ i, *weight)), shard, output);
        }
    }
}
