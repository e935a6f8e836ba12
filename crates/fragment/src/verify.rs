//! The steps from a well-formed fragment to an authentic one. Each takes a batch, so that vector lanes
//! fill, and appends one item for each input, in order.

use std::iter::once;

use arrayvec::ArrayVec;
use keelway_kernels::sha256::{Climb, Digest};
use keelway_signature::Check;

use crate::merkle::{self, Node, Path};
use crate::{Fragment, MAX_POSITIONS, Positions, PublicKey, Root, Verifier};

/// Fragments for each call of a kernel: a multiple of every lane count.
const CHUNK: usize = 128;

/// A fragment with its leaf.
#[derive(Clone, Copy, Debug)]
pub struct Hashed<'a> {
    pub(crate) fragment: Fragment<'a>,
    pub(crate) leaf: Node,
}

impl<'a> Hashed<'a> {
    /// [`hash_leaves`] for one fragment.
    pub fn new(fragment: Fragment<'a>) -> Self {
        let mut hashed = Self { fragment, leaf: Node::default() };
        merkle::hash_signed_bytes(once(fragment.signed_bytes()), |_, leaf| hashed.leaf = leaf);
        hashed
    }

    /// The fragment.
    pub fn fragment(&self) -> Fragment<'a> {
        self.fragment
    }

    /// [`climb`] for one fragment.
    pub fn climb(&self) -> Rooted<'a> {
        let mut rooted = Rooted::at_leaf(self);
        merkle::climb(once(rooted.climb()));
        rooted
    }

    /// The fragment's path, if every node of its own proof is right for the root of `relative`.
    fn path_beside(&self, relative: &Rooted<'_>) -> Option<Path> {
        let (position, proof) = (self.fragment.position(), self.fragment.proof());
        let (relative, relative_path) = (relative.fragment, &relative.path);
        if self.fragment.height() != relative.height() {
            return None;
        }
        let Some(fork) = (position ^ relative.position()).checked_ilog2() else {
            return (self.leaf == relative_path[0] && proof == relative.proof())
                .then_some(*relative_path);
        };
        // At level `fork` the two paths are siblings, and above it they are one.
        let fork = fork as usize;
        if proof[fork] != relative_path[fork] || proof[fork + 1..] != relative.proof()[fork + 1..] {
            return None;
        }
        let mut path = *relative_path;
        path[0] = self.leaf;
        for level in 0..fork {
            let mut parent = [Digest::default()];
            merkle::hash_pairs(
                &[merkle::pair(&path[level], &proof[level], position, level)],
                &mut parent,
            );
            path[level + 1] = merkle::cut(&parent[0]);
        }
        (path[fork] == relative.proof()[fork]).then_some(path)
    }
}

/// A fragment with the root that its own proof leads to.
#[derive(Clone, Copy, Debug)]
pub struct Rooted<'a> {
    pub(crate) fragment: Fragment<'a>,
    pub(crate) path: Path,
    pub(crate) root: Root,
}

impl<'a> Rooted<'a> {
    fn at_leaf(hashed: &Hashed<'a>) -> Self {
        let mut path = Path::default();
        path[0] = hashed.leaf;
        Self { fragment: hashed.fragment, path, root: Root::default() }
    }

    fn climb(&mut self) -> Climb<'_> {
        let Self { fragment, path, root } = self;
        Climb { position: fragment.position(), siblings: fragment.proof(), path, root }
    }

    /// The fragment.
    pub fn fragment(&self) -> Fragment<'a> {
        self.fragment
    }

    /// The root, which no one is yet known to have signed.
    pub fn root(&self) -> &Root {
        &self.root
    }
}

/// A fragment whose own proof leads to a root that its own signature signs.
#[derive(Clone, Copy, Debug)]
pub struct Authentic<'a>(pub(crate) Rooted<'a>, PublicKey);

impl<'a> Authentic<'a> {
    /// Every step at once, for one fragment.
    pub fn check(fragment: Fragment<'a>, leader: &PublicKey) -> Option<Self> {
        let rooted = Hashed::new(fragment).climb();
        keelway_signature::verify_strict(leader, &rooted.root, fragment.signature())
            .then_some(Self(rooted, *leader))
    }

    /// The fragment.
    pub fn fragment(&self) -> Fragment<'a> {
        self.0.fragment
    }

    /// The signed root.
    pub fn root(&self) -> &Root {
        &self.0.root
    }

    /// The key that it was checked under.
    pub fn signer(&self) -> &PublicKey {
        &self.1
    }
}

/// Hashes each fragment's signed bytes.
pub fn hash_leaves<'a>(fragments: &[Fragment<'a>], hashed: &mut Vec<Hashed<'a>>) {
    for chunk in fragments.chunks(CHUNK) {
        let bodies = chunk.iter().map(|fragment| fragment.signed_bytes());
        merkle::hash_signed_bytes(bodies, |at, leaf| {
            hashed.push(Hashed { fragment: chunk[at], leaf })
        });
    }
}

/// Follows each fragment's proof to its root.
pub fn climb<'a>(hashed: &[Hashed<'a>], rooted: &mut Vec<Rooted<'a>>) {
    let start = rooted.len();
    rooted.extend(hashed.iter().map(Rooted::at_leaf));
    merkle::climb(rooted[start..].iter_mut().map(Rooted::climb));
}

/// [`climb`] for fragments that probably have one root. Each is hashed only up to where its path meets
/// an earlier one's. Once one has led elsewhere, the rest are hashed whole.
pub fn climb_related<'a>(hashed: &[Hashed<'a>], rooted: &mut Vec<Rooted<'a>>) {
    let (start, mut positions, mut number_of) =
        (rooted.len(), Positions::default(), [0_u16; MAX_POSITIONS]);
    for (number, one) in (0..=u16::MAX).zip(hashed) {
        let position = one.fragment.position();
        rooted.push(match positions.closest_relative(position) {
            None => one.climb(),
            Some(closest) => {
                let relative = &rooted[start + usize::from(number_of[usize::from(closest)])];
                let Some(path) = one.path_beside(relative) else { break };
                Rooted { fragment: one.fragment, path, root: relative.root }
            }
        });
        positions.insert(position);
        number_of[usize::from(position)] = number;
    }
    climb(&hashed[rooted.len() - start..], rooted);
}

/// Checks each fragment's signature of its root under the leader's key beside it.
/// Fragments with the same key, root and signature share one check, within each 128.
pub fn authenticate<'a>(
    candidates: &[(Rooted<'a>, PublicKey)],
    verifier: &mut Verifier,
    verdicts: &mut Vec<Option<Authentic<'a>>>,
) {
    for chunk in candidates.chunks(CHUNK) {
        let (mut checks, mut numbers) = (ArrayVec::<Check, CHUNK>::new(), [0; CHUNK]);
        // A bit for each check, chosen by a few of its bytes, spares nearly every search.
        let mut seen = [0_u64; 32];
        for ((rooted, key), number) in chunk.iter().zip(&mut numbers) {
            let (message, signature) = (&rooted.root, rooted.fragment.signature());
            let mark = |at: usize| message[at] ^ signature[at] ^ signature[32 + at];
            let (word, bit) = (&mut seen[usize::from(mark(0) % 32)], 1 << (mark(1) % 64));
            let is_same =
                |it: &Check| (it.signature, it.message, it.key) == (signature, message, key);
            let same = if *word & bit == 0 { None } else { checks.iter().position(is_same) };
            *word |= bit;
            *number = same.unwrap_or_else(|| {
                checks.push(Check { key, message, signature });
                checks.len() - 1
            });
        }
        let passed = verifier.verify(&checks);
        for ((rooted, key), number) in chunk.iter().zip(numbers) {
            if passed[number] {
                verdicts.push(Some(Authentic(*rooted, *key)));
            } else {
                verdicts.push(None);
            }
        }
    }
}
