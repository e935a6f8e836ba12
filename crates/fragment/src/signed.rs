//! Sets whose leader is known to have signed them. Only these can be logged.

use std::ops::Deref;

use bytes::Bytes;
use twox_hash::XxHash3_64;

use crate::{PublicKey, WholeSet};

/// A set whose bytes give a root that its leader signed. It is made only by recovery from
/// [`Authentic`](crate::Authentic) fragments, or by [`Self::check`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedSet(pub(crate) WholeSet);

impl SignedSet {
    /// The set, if `leader` signed these bytes. It costs as much as encoding the set.
    pub fn check(set: WholeSet, leader: &PublicKey) -> Option<Self> {
        set.is_signed_by(leader).then_some(Self(set))
    }

    /// Lets the image wait on a disk, and come back as a signed set without a second check.
    pub fn checksum(&self) -> SignedChecksum {
        SignedChecksum(XxHash3_64::oneshot(&self.0.image()))
    }
}

impl Deref for SignedSet {
    type Target = WholeSet;

    fn deref(&self) -> &WholeSet {
        &self.0
    }
}

/// The checksum of a [`SignedSet`]'s image. It finds damage, and is no defence against a peer.
#[derive(Debug)]
pub struct SignedChecksum(u64);

impl SignedChecksum {
    /// The set again, if `image` is the one that the node itself put away.
    pub fn restore(self, image: Bytes) -> Option<SignedSet> {
        (XxHash3_64::oneshot(&image) == self.0).then_some(())?;
        WholeSet::from_image(image).ok().map(SignedSet)
    }
}
