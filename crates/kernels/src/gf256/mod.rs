//! Polynomial interpolation over GF(2^8) modulo `0x11d`, which both encodes and decodes.
//!
//! With `p(x)` the product of `x - j` over the known points `j` other than `x`, Lagrange's formula is
//!
//! ```text
//! shard(x) = p(x) * sum over known i of (shard(i) / p(i)) / (x - i)
//! ```
//!
//! So no matrix is inverted and nothing is cached: no loss pattern is new. Where a fast Fourier transform
//! is cheaper, as for the parity of a 32:32 set, the formula gives only the shards that it starts from.

#[cfg(target_arch = "x86_64")]
mod few;
mod field;
#[cfg(target_arch = "x86_64")]
mod many;
#[cfg(target_arch = "x86_64")]
mod transform;
#[cfg(target_arch = "x86_64")]
mod vector;

use self::field::{Products, divide};
use crate::CpuPath;

/// The most known shards.
pub const MAX_KNOWN: usize = 67;

/// Fills each `wanted` shard with the values, at its point, of the polynomials through the `known`
/// shards, byte by byte. No point may come twice, among the known and the wanted together.
/// `wanted` may be left in another order.
///
/// # Panics
/// If the shards differ in length, or there are more than [`MAX_KNOWN`] known ones.
pub fn interpolate(known: &[(u8, &[u8])], wanted: &mut [(u8, &mut [u8])]) {
    interpolate_on(CpuPath::active(), known, wanted);
}

/// `path` must be supported.
#[allow(unsafe_code)]
fn interpolate_on(path: CpuPath, known: &[(u8, &[u8])], wanted: &mut [(u8, &mut [u8])]) {
    let Some(len) = wanted.first().map(|(_, shard)| shard.len()) else { return };
    assert!(known.len() <= MAX_KNOWN);
    assert!(
        known.iter().all(|(_, shard)| shard.len() == len)
            && wanted.iter().all(|(_, shard)| shard.len() == len)
    );
    match path {
        // SAFETY: the path is supported, and the sizes were checked.
        #[cfg(target_arch = "x86_64")]
        CpuPath::Avx512 if len >= vector::MIN_SHARD_BYTES => unsafe {
            vector::with_gfni(known, wanted, len)
        },
        // SAFETY: as above.
        #[cfg(target_arch = "x86_64")]
        CpuPath::Avx2 if len >= vector::MIN_SHARD_BYTES => unsafe {
            vector::with_avx2(known, wanted, len)
        },
        _ => with_tables(known, wanted),
    }
}

/// For each divisor, the quotient of every byte.
static QUOTIENTS: [[u8; 256]; 256] = {
    let (mut quotients, mut at) = ([[0; 256]; 256], 0);
    while at < 256 * 256 {
        quotients[at / 256][at % 256] = divide(at as u8, (at / 256) as u8);
        at += 1;
    }
    quotients
};

fn with_tables(known: &[(u8, &[u8])], wanted: &mut [(u8, &mut [u8])]) {
    let products = Products::new(known, u8::MAX);
    for (x, output) in wanted {
        output.fill(0);
        for (i, shard) in known {
            let divisor = products.divisor(*i, *x);
            let quotients = &QUOTIENTS[usize::from(divisor)];
            output
                .iter_mut()
                .zip(*shard)
                .for_each(|(sum, byte)| *sum ^= quotients[usize::from(*byte)]);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use reed_solomon_erasure::galois_8::ReedSolomon;

    use super::*;

    /// Encodes with the library's matrix, then rebuilds `m` random shards from the others on every path.
    fn assert_matches_the_library(k: usize, m: usize, len: usize, rng: &mut ChaCha8Rng) {
        let mut shards: Vec<Vec<u8>> =
            (0..k + m).map(|_| rng.random_iter().take(len).collect()).collect();
        ReedSolomon::new(k, m).unwrap().encode(&mut shards).unwrap();
        let mut points: Vec<(u8, &[u8])> =
            (0..=255).zip(shards.iter().map(Vec::as_slice)).collect();
        points.shuffle(rng);
        let (known, lost) = points.split_at(k);
        for path in CpuPath::supported() {
            let mut rebuilt = vec![vec![0xEE; len]; m];
            let mut wanted: Vec<_> =
                lost.iter().zip(&mut rebuilt).map(|(lost, out)| (lost.0, &mut out[..])).collect();
            interpolate_on(path, known, &mut wanted);
            assert!(lost.iter().map(|lost| lost.1).eq(&rebuilt), "{path}: {k}:{m}, {len} bytes");
        }
    }

    #[test]
    fn every_count_of_known_and_wanted_shards() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for count in 1..=MAX_KNOWN {
            for (k, m) in [
                (count, 1),
                (count, 2 + count % 9),
                (count, count),
                (1, count),
                (count, 256 - count),
            ] {
                assert_matches_the_library(k, m, rng.random_range(883..=1087), &mut rng);
            }
        }
    }

    #[test]
    fn shapes_on_both_sides_of_the_transforms_reach() {
        let mut rng = ChaCha8Rng::seed_from_u64(3);
        for k in 1..=34 {
            for total in [40, 48, 56, 63, 64, 65, 100] {
                assert_matches_the_library(k, total - k, rng.random_range(256..400), &mut rng);
            }
        }
    }

    /// The transform starts from all of the lowest points, so it must not run when one is neither known nor wanted.
    #[test]
    fn parity_alone_can_be_wanted_while_data_is_missing() {
        let mut rng = ChaCha8Rng::seed_from_u64(4);
        let mut shards: Vec<Vec<u8>> =
            (0..64).map(|_| (&mut rng).random_iter().take(300).collect()).collect();
        ReedSolomon::new(32, 32).unwrap().encode(&mut shards).unwrap();
        let points: Vec<(u8, &[u8])> = (0..).zip(shards.iter().map(Vec::as_slice)).collect();
        for path in CpuPath::supported() {
            let mut rebuilt = vec![vec![0xEE; 300]; 31];
            let mut wanted: Vec<_> =
                (33..).zip(rebuilt.iter_mut().map(Vec::as_mut_slice)).collect();
            interpolate_on(path, &points[1..33], &mut wanted);
            assert_eq!(rebuilt, shards[33..], "{path}");
        }
    }

    #[test]
    fn every_shard_length() {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        for len in 1..=1100 {
            assert_matches_the_library(3, 7, len, &mut rng);
            assert_matches_the_library(3, 9, len, &mut rng);
        }
    }
}
