//! The bytes after a fragment by which its leader names this node as the relay.

use keelway_fragment::PARITY_BYTES;
use keelway_types::TICKET_BYTES;

/// The most that is ever kept of a packet: a fragment, and a relay's permit.
pub(crate) const MOST_KEPT_BYTES: usize = PARITY_BYTES + size_of::<Permit>();

/// What could be a permit, by its length: a hash under the secret that the leader and this node share.
/// Only the relay checks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Permit(pub [u8; 8]);

impl Permit {
    /// `trailer` is all of a datagram that follows its fragment. A ticket may follow the permit, since the port
    /// cuts off only the tickets that it knows, which takes the sender's record and a right clock.
    #[inline]
    pub fn after(trailer: &[u8]) -> Option<Self> {
        let (permit, rest) = trailer.split_first_chunk()?;
        matches!(rest.len(), 0 | TICKET_BYTES).then_some(Self(*permit))
    }
}
