//! What makes the fragments under one root a single consistent set. Live reassembly, recovery and
//! the proof checker all ask here.

use crate::{Authentic, Fragment, Offer, PartialSet, Workspace};

/// Whether no consistent set holds both fragments.
pub(crate) fn contradict(a: Fragment, b: Fragment) -> bool {
    let shared = |f: Fragment| (f.key(), f.height(), f.resigned(), f.chain_version());
    if shared(a) != shared(b) || a.chained_root() != b.chained_root() {
        return true;
    }
    let misplaced = |data: Fragment, k: u8| {
        data.position() >= k || (data.ends_block() && data.position() != k - 1)
    };
    let past_end =
        |end: Fragment, other: Fragment| end.ends_block() && other.position() > end.position();
    match (a.coding(), b.coding()) {
        (Some(one), Some(other)) => one != other,
        (Some(coding), None) => misplaced(b, coding.shape.k),
        (None, Some(coding)) => misplaced(a, coding.shape.k),
        (None, None) => a.parent_offset() != b.parent_offset() || past_end(a, b) || past_end(b, a),
    }
}

/// Whether the fragments all have one root, and show that it is not the root of a consistent set.
pub fn shows_bad_set(proof: &[Authentic]) -> bool {
    let Some((first, rest)) = proof.split_first() else { return false };
    if rest.iter().any(|other| other.root() != first.root()) {
        return false;
    }
    let mut set = PartialSet::new(*first);
    rest.iter().any(|other| matches!(set.add(*other), Offer::Inconsistent(_)))
        || (set.is_recoverable() && set.recover(&mut Workspace::default()).is_err())
}
