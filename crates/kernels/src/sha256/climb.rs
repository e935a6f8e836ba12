//! From a leaf to the root of a Merkle tree whose nodes are cut to 20 bytes.

use arrayvec::ArrayVec;

use super::{Digest, Engine, Pair, Prefix};

/// A hash, cut short.
pub type Node = [u8; 20];

/// The most siblings on the way to a root.
pub const MAX_HEIGHT: usize = 8;

/// Climbs that are worked on together: a multiple of every lane count.
pub(super) const GROUP: usize = 16;

/// One leaf's way to its root.
pub struct Climb<'a> {
    /// The leaf's place. Each bit, from the lowest, is set if the sibling at that level is on the left.
    pub position: u8,
    /// The sibling at each level, lowest first: from 1 to [`MAX_HEIGHT`] of them.
    pub siblings: &'a [Node],
    /// Starts with the leaf, and gets one ancestor for each further sibling.
    pub path: &'a mut [Node; MAX_HEIGHT],
    /// Gets the last hash, uncut.
    pub root: &'a mut Digest,
}

/// Orders `node`, the ancestor at `level` of the leaf at `position`, and its sibling.
#[inline]
pub fn pair(node: &Node, sibling: &Node, position: u8, level: usize) -> Pair {
    let (left, right) = std::hint::select_unpredictable(
        position >> level & 1 == 0,
        (node, sibling),
        (sibling, node),
    );
    let mut pair = [0; _];
    pair[..size_of::<Node>()].copy_from_slice(left);
    pair[size_of::<Node>()..].copy_from_slice(right);
    pair
}

/// The start of a hash.
#[inline]
pub fn cut(digest: &Digest) -> Node {
    *digest.first_chunk().expect("a digest is longer than a node")
}

/// Takes at most [`GROUP`] climbs, and hashes each level of them as one batch.
pub(super) fn level_by_level(engine: Engine, prefix: &Prefix, climbs: &mut [Climb]) {
    let mut parents = [Digest::default(); GROUP];
    for level in 0..climbs.iter().map(|climb| climb.siblings.len()).max().unwrap_or(0) {
        let mut pairs = ArrayVec::<_, GROUP>::new();
        for Climb { position, siblings, path, .. } in &*climbs {
            if let Some(sibling) = siblings.get(level) {
                pairs.push(pair(&path[level], sibling, *position, level));
            }
        }
        engine.hash_pairs(prefix, &pairs, &mut parents[..pairs.len()]);
        let climbing = climbs.iter_mut().filter(|climb| level < climb.siblings.len());
        for (climb, parent) in climbing.zip(&parents) {
            if level + 1 < climb.siblings.len() {
                climb.path[level + 1] = cut(parent);
            } else {
                *climb.root = *parent;
            }
        }
    }
}
