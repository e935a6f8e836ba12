//! Sets whose leader is known to have signed them. Only these can be logged.

use std::ops::Deref;
use std::sync::LazyLock;

use bytes::Bytes;
use keelway_signature::Check;
use twox_hash::XxHash3_64;

use crate::{
    Fragment, Hashed, PartialSet, PublicKey, Verifier, WholeSet, Workspace, authenticate,
    hash_leaves,
};

/// Checks the signatures of whole sets, which come a leader at a time. It has room for a few leaders' tables.
static VERIFIER: LazyLock<Verifier> = LazyLock::new(|| Verifier::new(512 << 10));

/// How many of `sets`, from the first on, have bytes that give a root that `leader` signed.
pub(crate) fn count_signed(sets: &[WholeSet], leader: &PublicKey) -> usize {
    let checks: Vec<_> = (sets.iter())
        .map(|set| Check { key: leader, message: set.root(), signature: set.signature() })
        .collect();
    let (mut verifier, mut workspace) = (VERIFIER.clone(), Workspace::default());
    let verdicts = sets.iter().zip(verifier.verify(&checks));
    verdicts.take_while(|(set, passed)| **passed && workspace.root_of(set) == *set.root()).count()
}

/// A set whose bytes give a root that its leader signed. It is made only by recovery from
/// [`Authentic`](crate::Authentic) fragments, or by [`Self::check`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedSet(pub(crate) WholeSet, pub(crate) PublicKey);

impl SignedSet {
    /// The set, if `leader` signed these bytes. It costs as much as encoding the set.
    pub fn check(set: WholeSet, leader: &PublicKey) -> Option<Self> {
        set.is_signed_by(leader).then_some(Self(set, *leader))
    }

    /// The sets before the first that `leader` did not sign. It is cheaper than checking each.
    pub fn check_all(mut sets: Vec<WholeSet>, leader: &PublicKey) -> Vec<Self> {
        sets.truncate(count_signed(&sets, leader));
        sets.into_iter().map(|set| Self(set, *leader)).collect()
    }

    /// The set, if these are all of its fragments in order, each is authentic, and it breaks no rule.
    /// It costs one recovery, which is less than a check of each fragment.
    pub fn of_fragments(
        fragments: &[Fragment<'_>],
        leader: &PublicKey,
        verifier: &mut Verifier,
        workspace: &mut Workspace,
    ) -> Option<Self> {
        let shape = fragments.last()?.coding()?.shape;
        let k = usize::from(shape.k);
        fragments.iter().map(|it| usize::from(it.position())).eq(0..shape.total()).then_some(())?;
        // Any k will do, if one is parity. The others must then equal what is rebuilt from those.
        let (mut hashed, mut verdicts) = (Vec::<Hashed>::with_capacity(k), Vec::new());
        hash_leaves(&fragments[1..=k], &mut hashed);
        authenticate(&[(hashed.pop()?.climb(), *leader)], verifier, &mut verdicts);
        let set = PartialSet::new(verdicts.pop()??).recover_with(&hashed, workspace)?;
        let is_as_rebuilt = |given: &Fragment<'_>| {
            workspace.fragment(given.position()).is_some_and(|it| {
                (it.signature(), it.signed_bytes(), it.proof())
                    == (given.signature(), given.signed_bytes(), given.proof())
            })
        };
        fragments[..1].iter().chain(&fragments[k + 1..]).all(is_as_rebuilt).then_some(set)
    }

    /// The key that it was checked under. A corrected schedule may name another leader for its slot.
    pub fn signer(&self) -> &PublicKey {
        &self.1
    }

    /// Lets the image wait on a disk, and come back as a signed set without a second check.
    pub fn checksum(&self) -> SignedChecksum {
        SignedChecksum(XxHash3_64::oneshot(&self.0.image()), self.1)
    }
}

impl Deref for SignedSet {
    type Target = WholeSet;

    fn deref(&self) -> &WholeSet {
        &self.0
    }
}

/// The checksum of a [`SignedSet`]'s image, and its signer. It finds damage, and is no defence against a peer.
#[derive(Debug)]
pub struct SignedChecksum(u64, PublicKey);

impl SignedChecksum {
    /// The set again, if `image` is the one that the node itself put away.
    pub fn restore(self, image: Bytes) -> Option<SignedSet> {
        (XxHash3_64::oneshot(&image) == self.0).then_some(())?;
        WholeSet::from_image(image).ok().map(|set| SignedSet(set, self.1))
    }
}
