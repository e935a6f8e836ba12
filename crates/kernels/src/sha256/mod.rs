//! SHA-256 of many messages that share a prefix. Bodies may differ in length, and a batch may have
//! any size, but full vector lanes take a quarter of the time for each message.

#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "x86_64")]
mod constants;
#[cfg(target_arch = "x86_64")]
mod sha_ni;

use sha2::{Digest as _, Sha256};

use crate::CpuPath;

/// A SHA-256 hash.
pub type Digest = [u8; 32];

/// What every message of a batch starts with.
pub type Prefix = [u8; 26];

/// The body of a Merkle node: two children of 20 bytes.
pub type Pair = [u8; 40];

/// Writes the hash of `prefix` followed by each body.
///
/// # Panics
/// Unless there is one digest for each body.
pub fn hash_many(prefix: &Prefix, bodies: &[&[u8]], digests: &mut [Digest]) {
    Engine::of(CpuPath::active()).hash_many(prefix, bodies, digests);
}

/// [`hash_many`] for Merkle nodes, whose fixed size makes them cheaper.
pub fn hash_pairs(prefix: &Prefix, pairs: &[Pair], digests: &mut [Digest]) {
    Engine::of(CpuPath::active()).hash_pairs(prefix, pairs, digests);
}

/// Made only by [`Self::of`], so the CPU has what the engine needs.
#[derive(Clone, Copy, Debug)]
enum Engine {
    /// The `sha2` crate, a message at a time.
    Serial,
    /// The `tape-sha256` crate, for vector units with no SHA-NI beside them.
    Lanes,
    #[cfg(target_arch = "x86_64")]
    ShaNi,
    /// AVX-512, and SHA-NI for what would leave most lanes empty.
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

#[allow(unsafe_code)]
impl Engine {
    /// `path` must be supported.
    #[inline]
    fn of(path: CpuPath) -> Self {
        match path {
            CpuPath::Portable => Self::Serial,
            #[cfg(target_arch = "x86_64")]
            CpuPath::Avx2 if is_x86_feature_detected!("sha") => Self::ShaNi,
            #[cfg(target_arch = "x86_64")]
            CpuPath::Avx512 if is_x86_feature_detected!("sha") => Self::Avx512,
            _ => Self::Lanes,
        }
    }

    fn hash_many(self, prefix: &Prefix, bodies: &[&[u8]], digests: &mut [Digest]) {
        assert_eq!(bodies.len(), digests.len());
        match self {
            Self::Serial => hash_serially(prefix, bodies, digests),
            Self::Lanes => tape_sha256::hash_many_prefixed(prefix, bodies, digests),
            // SAFETY: the engine's instructions are supported.
            #[cfg(target_arch = "x86_64")]
            Self::ShaNi => unsafe { sha_ni::hash_many(prefix, bodies, digests) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            Self::Avx512 => unsafe {
                let wide = avx512::share_of(bodies.len());
                if wide > 0 {
                    avx512::hash_many(prefix, &bodies[..wide], &mut digests[..wide]);
                }
                sha_ni::hash_many(prefix, &bodies[wide..], &mut digests[wide..]);
            },
        }
    }

    #[inline]
    fn hash_pairs(self, prefix: &Prefix, pairs: &[Pair], digests: &mut [Digest]) {
        assert_eq!(pairs.len(), digests.len());
        match self {
            Self::Serial => hash_serially(prefix, pairs, digests),
            Self::Lanes => {
                let bodies: Vec<&[u8]> = pairs.iter().map(Pair::as_slice).collect();
                self.hash_many(prefix, &bodies, digests);
            }
            // SAFETY: the engine's instructions are supported.
            #[cfg(target_arch = "x86_64")]
            Self::ShaNi => unsafe { sha_ni::hash_pairs(prefix, pairs, digests) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            Self::Avx512 => unsafe {
                let wide = avx512::share_of(pairs.len());
                if wide > 0 {
                    avx512::hash_pairs(prefix, &pairs[..wide], &mut digests[..wide]);
                }
                sha_ni::hash_pairs(prefix, &pairs[wide..], &mut digests[wide..]);
            },
        }
    }
}

fn hash_serially(prefix: &Prefix, bodies: &[impl AsRef<[u8]>], digests: &mut [Digest]) {
    for (body, digest) in bodies.iter().zip(digests) {
        *digest = Sha256::new_with_prefix(prefix).chain_update(body).finalize().into();
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn engines() -> impl Iterator<Item = Engine> {
        CpuPath::supported().map(Engine::of).chain([Engine::Lanes])
    }

    fn assert_bodies_match_sha2(lengths: &[usize], rng: &mut ChaCha8Rng) {
        let prefix: Prefix = rng.random();
        let bodies: Vec<Vec<u8>> =
            lengths.iter().map(|len| rng.random_iter().take(*len).collect()).collect();
        let bodies: Vec<&[u8]> = bodies.iter().map(Vec::as_slice).collect();
        let expected: Vec<Digest> =
            bodies.iter().map(|body| Sha256::digest([&prefix, *body].concat()).into()).collect();
        for engine in engines() {
            let mut digests = vec![Digest::default(); bodies.len()];
            engine.hash_many(&prefix, &bodies, &mut digests);
            assert_eq!(digests, expected, "{engine:?} on {lengths:?}");
        }
    }

    #[test]
    fn every_length_matches_sha2() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for len in 0..1300 {
            assert_bodies_match_sha2(&[len; 19], &mut rng);
        }
    }

    #[test]
    fn ragged_batches_of_every_size_match_sha2() {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        for count in 0..=70 {
            for range in [0..40, 0..200, 0..1300, 915..1145, 1019..1045] {
                let lengths: Vec<_> = (0..count).map(|_| rng.random_range(range.clone())).collect();
                assert_bodies_match_sha2(&lengths, &mut rng);
            }
        }
    }

    #[test]
    fn pairs_match_sha2() {
        let mut rng = ChaCha8Rng::seed_from_u64(3);
        for count in 0..=70 {
            let (prefix, pairs): (Prefix, Vec<Pair>) =
                (rng.random(), (0..count).map(|_| rng.random()).collect());
            let expected: Vec<Digest> = pairs
                .iter()
                .map(|pair| Sha256::digest([&prefix[..], pair].concat()).into())
                .collect();
            for engine in engines() {
                let mut digests = vec![Digest::default(); count];
                engine.hash_pairs(&prefix, &pairs, &mut digests);
                assert_eq!(digests, expected, "{engine:?} on {count}");
            }
        }
    }
}
