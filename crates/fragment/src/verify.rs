//! The steps from a well-formed fragment to an authentic one. Each takes a batch, so that vector lanes
//! fill, and appends one item for each input, in order.

use foldhash::{HashMap, HashMapExt};
use keelway_kernels::sha256::Digest;
use keelway_signature::Check;

use crate::merkle::{self, MAX_HEIGHT, Node, Path};
use crate::{Fragment, PublicKey, Root, Verifier};

/// Fragments for each call of a kernel: a multiple of every lane count.
const CHUNK: usize = 64;

/// A fragment with its leaf.
#[derive(Clone, Copy, Debug)]
pub struct Hashed<'a> {
    fragment: Fragment<'a>,
    pub(crate) leaf: Node,
}

impl<'a> Hashed<'a> {
    /// [`hash_leaves`] for one fragment.
    pub fn new(fragment: Fragment<'a>) -> Self {
        let mut leaf = [Digest::default()];
        merkle::hash_signed_bytes(&[fragment.signed_bytes()], &mut leaf);
        Self { fragment, leaf: merkle::cut(&leaf[0]) }
    }

    /// The fragment.
    pub fn fragment(&self) -> Fragment<'a> {
        self.fragment
    }

    /// [`climb`] for one fragment.
    pub fn climb(&self) -> Rooted<'a> {
        let mut rooted = [Rooted::at_leaf(self)];
        climb_chunk(&mut rooted);
        rooted[0]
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
pub struct Authentic<'a>(pub(crate) Rooted<'a>);

impl<'a> Authentic<'a> {
    /// Every step at once, for one fragment.
    pub fn check(fragment: Fragment<'a>, leader: &PublicKey) -> Option<Self> {
        let rooted = Hashed::new(fragment).climb();
        keelway_signature::verify_strict(leader, &rooted.root, fragment.signature())
            .then_some(Self(rooted))
    }

    /// The fragment.
    pub fn fragment(&self) -> Fragment<'a> {
        self.0.fragment
    }

    /// The signed root.
    pub fn root(&self) -> &Root {
        &self.0.root
    }
}

/// Hashes each fragment's signed bytes.
pub fn hash_leaves<'a>(fragments: &[Fragment<'a>], hashed: &mut Vec<Hashed<'a>>) {
    for chunk in fragments.chunks(CHUNK) {
        let (mut bodies, mut leaves) = ([&[][..]; CHUNK], [Digest::default(); CHUNK]);
        for (body, fragment) in bodies.iter_mut().zip(chunk) {
            *body = fragment.signed_bytes();
        }
        merkle::hash_signed_bytes(&bodies[..chunk.len()], &mut leaves[..chunk.len()]);
        hashed.extend(
            chunk
                .iter()
                .zip(&leaves)
                .map(|(&fragment, leaf)| Hashed { fragment, leaf: merkle::cut(leaf) }),
        );
    }
}

/// Follows each fragment's proof to its root.
pub fn climb<'a>(hashed: &[Hashed<'a>], rooted: &mut Vec<Rooted<'a>>) {
    let start = rooted.len();
    rooted.extend(hashed.iter().map(Rooted::at_leaf));
    rooted[start..].chunks_mut(CHUNK).for_each(climb_chunk);
}

fn climb_chunk(chunk: &mut [Rooted]) {
    let (mut pairs, mut parents) = ([[0; _]; CHUNK], [Digest::default(); CHUNK]);
    for level in 0..MAX_HEIGHT {
        let is_climbing = |rooted: &Rooted| level < rooted.fragment.height().into();
        let mut count = 0;
        for Rooted { fragment, path, .. } in chunk.iter().filter(|rooted| is_climbing(rooted)) {
            pairs[count] =
                merkle::pair(&path[level], &fragment.proof()[level], fragment.position(), level);
            count += 1;
        }
        merkle::hash_pairs(&pairs[..count], &mut parents[..count]);
        for (rooted, parent) in chunk.iter_mut().filter(|rooted| is_climbing(rooted)).zip(&parents)
        {
            rooted.root = *parent;
            if let Some(node) = rooted.path.get_mut(level + 1) {
                *node = merkle::cut(parent);
            }
        }
    }
}

/// Checks each fragment's signature of its root under the leader's key beside it.
/// Fragments with the same key, root and signature share one check.
pub fn authenticate<'a>(
    candidates: &[(Rooted<'a>, PublicKey)],
    verifier: &mut Verifier,
    verdicts: &mut Vec<Option<Authentic<'a>>>,
) {
    let mut checks = Vec::with_capacity(candidates.len());
    let mut seen = HashMap::with_capacity(candidates.len());
    let check_numbers: Vec<usize> = candidates
        .iter()
        .map(|(rooted, key)| {
            let (message, signature) = (&rooted.root, rooted.fragment.signature());
            *seen.entry((key, message, signature)).or_insert_with(|| {
                checks.push(Check { key, message, signature });
                checks.len() - 1
            })
        })
        .collect();
    let passed = verifier.verify(&checks);
    let numbered = candidates.iter().zip(check_numbers);
    verdicts
        .extend(numbered.map(|((rooted, _), number)| passed[number].then_some(Authentic(*rooted))));
}
