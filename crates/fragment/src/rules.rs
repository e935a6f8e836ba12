//! What makes the fragments under one root a single consistent set. Live reassembly, recovery and
//! the proof checker all ask here.

use crate::{Authentic, Coding, Fragment, Offer, PartialSet, Root, SetKey, Workspace};

/// What all fragments of a consistent set have in common.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Common {
    pub key: SetKey,
    pub chained_root: Root,
    pub chain_version: u16,
    pub height: u8,
    pub resigned: bool,
}

impl Common {
    #[inline]
    pub fn of(fragment: Fragment) -> Self {
        Self {
            key: fragment.key(),
            chained_root: *fragment.chained_root(),
            chain_version: fragment.chain_version(),
            height: fragment.height(),
            resigned: fragment.resigned(),
        }
    }
}

/// All else that these rules read of a fragment.
#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub coding: Option<Coding>,
    parent_offset: Option<u16>,
    pub position: u8,
    pub ends_block: bool,
}

impl Header {
    #[inline]
    pub fn of(fragment: Fragment) -> Self {
        Self {
            coding: fragment.coding(),
            parent_offset: fragment.parent_offset(),
            position: fragment.position(),
            ends_block: fragment.ends_block(),
        }
    }

    /// Whether no consistent set holds both fragments, though they agree on what is [`Common`].
    #[inline]
    pub fn contradicts(&self, other: &Self) -> bool {
        let (a, b) = (self, other);
        let misplaced =
            |data: &Self, k: u8| data.position >= k || (data.ends_block && data.position != k - 1);
        let past_end = |end: &Self, other: &Self| end.ends_block && other.position > end.position;
        match (a.coding, b.coding) {
            (Some(one), Some(other)) => one != other,
            (Some(coding), None) => misplaced(b, coding.shape.k),
            (None, Some(coding)) => misplaced(a, coding.shape.k),
            (None, None) => a.parent_offset != b.parent_offset || past_end(a, b) || past_end(b, a),
        }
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
