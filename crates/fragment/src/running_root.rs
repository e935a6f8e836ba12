//! The hash that names a block's sets from the first up to a given one. A block's id is that of its last set.
//!
//! Each set holds the root of the one before it, so a set's own root usually does that. Solana's rules allow a
//! break in that chain, and two versions can then share every later root. So from a break on, the running root
//! is a hash of the one before it and the set's root.

use sha2::{Digest, Sha256};

use crate::{Root, WholeSet};

const DOMAIN: &[u8] = b"keelway running root";
/// Ends each such hash. That leaves 20 bytes, as in a Merkle proof or a cursor.
const MARK: &[u8; 12] = b"broken-chain";

/// The running root at the set with `root`. `before` is that at the previous set, and `is_chained` says
/// whether it equals this set's chained root.
pub fn after(before: &Root, is_chained: bool, root: &Root) -> Root {
    if is_chained && !is_past_break(before) {
        return *root;
    }
    let mut hash: Root = Sha256::digest([DOMAIN, before, root].concat()).into();
    hash[size_of::<Root>() - MARK.len()..].copy_from_slice(MARK);
    hash
}

/// Whether a running root or an id covers a break.
pub fn is_past_break(running_root: &[u8]) -> bool {
    running_root.ends_with(MARK)
}

/// Whether `set` is the one that a range with these two running roots holds.
pub fn is_of(set: &WholeSet, before: &Root, running_root: &Root) -> bool {
    *running_root == after(before, !is_past_break(running_root), set.root())
}

/// Works out the running root from a block's sets, in index order.
#[derive(Clone, Copy, Debug, Default)]
pub struct RunningRoot(pub Option<Root>);

impl RunningRoot {
    /// Takes the next set's roots, and returns the running root there.
    pub fn push(&mut self, chained_root: &Root, root: &Root) -> Root {
        let next = self.0.map_or(*root, |before| after(&before, before == *chained_root, root));
        *self.0.insert(next)
    }
}
