//! The bytes after a fragment by which its leader names this node as the relay.

use keelway_fragment::Signature;

/// What could be a permit, by its length. Only the relay checks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permit {
    /// A hash under the secret that the leader and this node share.
    Keyed([u8; 8]),
    /// The leader's signature, which is all that version 0.6.0 makes and takes.
    Signed(Signature),
}

impl Permit {
    /// `trailer` is all of a datagram that follows its fragment.
    #[inline]
    pub fn after(trailer: &[u8]) -> Option<Self> {
        trailer.try_into().map(Self::Keyed).or_else(|_| trailer.try_into().map(Self::Signed)).ok()
    }
}
