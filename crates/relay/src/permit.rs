//! A permit names the relay of a fragment, and follows that fragment in its datagram.
//!
//! It is a hash under a key that only the leader and the relay have. It can name any member, for all
//! members or for its zone.

use std::hash::Hasher;

use keelway_peers::{FragmentId, Zone};
use keelway_signature::PublicKey;
use keelway_tickets::{Direction, Keyring};
use siphasher::sip::SipHasher24;

/// The keys of permits. Two nodes have one once each has the other's record.
pub trait PermitKeys: Send + Sync {
    /// For the permits that this node gives `relay`.
    fn outgoing(&self, relay: &PublicKey) -> Option<[u8; 16]>;
    /// For those that it gets from `leader`.
    fn incoming(&self, leader: &PublicKey) -> Option<[u8; 16]>;
}

impl PermitKeys for Keyring {
    fn outgoing(&self, relay: &PublicKey) -> Option<[u8; 16]> {
        self.permit_key(relay, Direction::Outgoing)
    }

    fn incoming(&self, leader: &PublicKey) -> Option<[u8; 16]> {
        self.permit_key(leader, Direction::Incoming)
    }
}

/// The permit to send a fragment to `zone`, or with [`Zone::NONE`] to all members.
pub fn keyed(key: &[u8; 16], id: FragmentId, zone: &Zone) -> [u8; 8] {
    let mut hasher = SipHasher24::new_with_key(key);
    hasher.write(&id.slot.to_le_bytes());
    hasher.write(&id.set_index.to_le_bytes());
    hasher.write(&[id.position]);
    hasher.write(zone.as_str().as_bytes());
    hasher.finish().to_le_bytes()
}
