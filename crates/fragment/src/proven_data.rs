//! A set of which only the data fragments are at hand, as Solana's validators give them.

use std::ops::Deref;

use crate::{
    Coding, PartialSet, PublicKey, Shape, SignedSet, WholeSet, Workspace, candidate_shapes,
};

/// A set whose every data fragment is authentic under one root.
///
/// Its leader may have signed other parity than that data gives. Agave takes such a set, so its bytes can be
/// final. They don't give the root again, so it can't be logged or passed to a peer.
#[derive(Clone, Debug)]
pub struct ProvenData {
    set: WholeSet,
    signer: PublicKey,
    gives_root: bool,
}

impl ProvenData {
    /// `None` unless `set` holds all of its data and nothing else. The set before it has parity up to `parity_end`.
    pub fn of(set: &PartialSet, parity_end: u32, workspace: &mut Workspace) -> Option<Self> {
        let (k, index, signer) = (set.data_prefix()?, set.key().index, *set.signer());
        let mut codings = candidate_shapes(k, set.height()).flat_map(|shape| {
            [index, parity_end].map(|first_parity| Coding { shape, first_parity })
        });
        if let Some(SignedSet(set, _)) = codings.find_map(|it| set.try_coding(it, workspace).ok()) {
            return Some(Self { set, signer, gives_root: true });
        }
        // Only in the one shape that Solana allows does the data alone show that none of it is left out.
        let coding = Coding { shape: Shape::STANDARD, first_parity: index };
        ((k, set.height()) == (coding.shape.k, coding.shape.height())).then_some(())?;
        let data = Vec::from_iter((0..k).filter_map(|position| set.get(position)));
        let set = WholeSet::assemble(set.root(), set.signature(), coding, &data);
        Some(Self { set, signer, gives_root: false })
    }

    /// The set, unless its parity is odd.
    pub fn signed(&self) -> Option<SignedSet> {
        self.gives_root.then(|| SignedSet(self.set.clone(), self.signer))
    }
}

impl From<SignedSet> for ProvenData {
    fn from(SignedSet(set, signer): SignedSet) -> Self {
        Self { set, signer, gives_root: true }
    }
}

impl Deref for ProvenData {
    type Target = WholeSet;

    fn deref(&self) -> &WholeSet {
        &self.set
    }
}
