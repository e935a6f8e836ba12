//! The bytes after a fragment by which its leader names this node as the relay.

use keelway_fragment::{PARITY_BYTES, Signature};
use keelway_types::TICKET_BYTES;

/// The most that is ever kept of a packet: a fragment, and a relay's permit.
pub(crate) const MOST_KEPT_BYTES: usize = PARITY_BYTES + size_of::<Signature>();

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
        only(trailer).map(Self::Keyed).or_else(|| only(trailer).map(Self::Signed))
    }

    /// How many bytes of the trailer are its own.
    pub(crate) fn wire_bytes(self) -> usize {
        match self {
            Self::Keyed(hash) => hash.len(),
            Self::Signed(signature) => signature.len(),
        }
    }
}

/// The first bytes of `trailer`, if at most a ticket follows them. The port cuts off only the tickets that
/// it knows, which takes the sender's record and a right clock.
#[inline]
fn only<const BYTES: usize>(trailer: &[u8]) -> Option<[u8; BYTES]> {
    let (permit, rest) = trailer.split_first_chunk()?;
    matches!(rest.len(), 0 | TICKET_BYTES).then_some(*permit)
}
