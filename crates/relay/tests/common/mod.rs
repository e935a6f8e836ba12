//! What the tests of a leader's choices share.

use keelway_fragment::SetKey;
use keelway_peers::PeerIndex;
use keelway_relay::{Own, PermitKeys};
use keelway_signature::PublicKey;

/// A position of a 32:32 set.
#[derive(Clone, Copy, Debug)]
pub struct Fragment(pub SetKey, pub u8);

impl Own for Fragment {
    fn place(&self) -> (SetKey, u8) {
        (self.0, self.1)
    }

    fn is_data(&self) -> bool {
        self.1 < 32
    }

    fn tag(&self) -> u64 {
        0
    }
}

pub fn identity(member: PeerIndex) -> PublicKey {
    PublicKey([member as u8; 32])
}

/// Lets a leader name any member.
pub struct OneKey;

impl PermitKeys for OneKey {
    fn outgoing(&self, _: &PublicKey) -> Option<[u8; 16]> {
        Some([1; 16])
    }

    fn incoming(&self, _: &PublicKey) -> Option<[u8; 16]> {
        None
    }
}
