//! SHA-256 of many messages that share a prefix. Bodies may differ in length, and a batch may have
//! any size, but full vector lanes take a quarter of the time for each message.

#[cfg(target_arch = "x86_64")]
mod avx512;
mod climb;
#[cfg(target_arch = "x86_64")]
mod constants;
#[cfg(target_arch = "x86_64")]
mod sha_ni;

use arrayvec::ArrayVec;
use sha2::{Digest as _, Sha256};

pub use self::climb::{Climb, MAX_HEIGHT, Node, cut, pair};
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

/// Follows each leaf to its root. A parent is the hash of `prefix` followed by its two children.
///
/// # Panics
/// If a climb has more than [`MAX_HEIGHT`] siblings.
pub fn climb<'a>(prefix: &Prefix, climbs: impl Iterator<Item = Climb<'a>>) {
    Engine::of(CpuPath::active()).climb(prefix, climbs);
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

    fn climb<'a>(self, prefix: &Prefix, mut climbs: impl Iterator<Item = Climb<'a>>) {
        let mut group = ArrayVec::<_, { climb::GROUP }>::new();
        loop {
            group.extend(climbs.by_ref().take(climb::GROUP));
            match self {
                // SAFETY: the engine's instructions are supported.
                #[cfg(target_arch = "x86_64")]
                Self::Avx512 if avx512::share_of(group.len()) > 0 => unsafe {
                    avx512::climb(prefix, &mut group)
                },
                _ => climb::level_by_level(self, prefix, &mut group),
            }
            if !group.is_full() {
                return;
            }
            group.clear();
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
    fn climbs_of_mixed_heights_match_sha2() {
        let mut rng = ChaCha8Rng::seed_from_u64(4);
        for (count, tallest) in
            (0..=40).flat_map(|count| (1..=MAX_HEIGHT).map(move |it| (count, it)))
        {
            let prefix: Prefix = rng.random();
            let (mut proofs, mut before, mut expected) = (Vec::new(), Vec::new(), Vec::new());
            for _ in 0..count {
                let siblings: Vec<Node> =
                    (0..rng.random_range(1..=tallest)).map(|_| rng.random()).collect();
                let (position, mut path, mut root): (u8, [Node; MAX_HEIGHT], Digest) = rng.random();
                before.push((path, root));
                let mut node = path[0];
                for (level, sibling) in siblings.iter().enumerate() {
                    path[level] = node;
                    let mut children = [node, *sibling];
                    children.rotate_left(usize::from(position >> level & 1));
                    root = Sha256::digest([&prefix, children.as_flattened()].concat()).into();
                    node.copy_from_slice(&root[..20]);
                }
                expected.push((path, root));
                proofs.push((position, siblings));
            }
            for engine in engines() {
                let mut found = before.clone();
                let climbs = proofs.iter().zip(&mut found).map(|(proof, (path, root))| Climb {
                    position: proof.0,
                    siblings: &proof.1,
                    path,
                    root,
                });
                engine.climb(&prefix, climbs);
                assert_eq!(found, expected, "{engine:?} on {count}");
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
