//! A permit names the relay of a fragment, and follows that fragment in its datagram.
//!
//! A **keyed** permit is a hash under a key that only the leader and the relay have. It can name any
//! member, for all members or for its zone. A **signed** permit is for a relay or from a leader of
//! version 0.6.0. It names one of the four substitutes of a position, for a whole run.

use std::collections::HashMap;
use std::hash::Hasher;

use keelway_signature::{PublicKey, Signature, Signer, verify_strict};

use keelway_peers::{FragmentId, Zone};
use keelway_tickets::{Direction, Keyring};
use siphasher::sip::SipHasher24;

/// With it a message is longer than a root, so that neither can pass as the other.
const PREFIX: &[u8] = b"keelway substitute relay\0";
/// The runs of a few milliseconds are all that is in use at once.
const REMEMBERED: usize = 1024;

/// The keys of keyed permits. A peer of version 0.6.0 has none.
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

/// Signs and checks permits, each only once for the fragments of its run.
#[derive(Default)]
pub(super) struct Permits {
    /// A spare may take another identity, so these are of one key at a time.
    signer: Option<PublicKey>,
    signed: HashMap<Vec<u8>, Signature>,
    checked: HashMap<Vec<u8>, bool>,
}

impl Permits {
    pub fn sign(&mut self, id: FragmentId, to: &PublicKey, leader: &dyn Signer) -> Signature {
        if self.signer.replace(leader.public()) != self.signer {
            self.signed.clear();
        }
        once(&mut self.signed, message(id, to), |message| leader.sign(message))
    }

    /// Junk says nothing about another permit for the same run. Each check costs its sender an
    /// authentic fragment that the node did not have.
    pub fn check(
        &mut self,
        id: FragmentId,
        me: &PublicKey,
        leader: &PublicKey,
        permit: &Signature,
    ) -> bool {
        let message = message(id, me);
        let signed = [&message[..], permit].concat();
        once(&mut self.checked, signed, |_| verify_strict(leader, &message, permit))
    }
}

fn message(id: FragmentId, substitute: &PublicKey) -> Vec<u8> {
    [PREFIX, &id.slot.to_le_bytes(), &id.run().to_le_bytes(), &[id.position], &substitute.0]
        .concat()
}

fn once<T: Copy>(
    known: &mut HashMap<Vec<u8>, T>,
    message: Vec<u8>,
    work: impl FnOnce(&[u8]) -> T,
) -> T {
    if known.len() >= REMEMBERED {
        known.clear();
    }
    *known.entry(message).or_insert_with_key(|message| work(message))
}

#[cfg(test)]
mod tests {
    use keelway_signature::Keypair;

    use super::*;

    #[test]
    fn a_junk_permit_does_not_void_the_real_one() {
        let (leader, me) = (Keypair::from_seed([1; 32]), Keypair::from_seed([2; 32]).public());
        let (id, mut permits) =
            (FragmentId { slot: 7, set_index: 0, position: 3 }, Permits::default());
        let real = permits.sign(id, &me, &leader);
        let verdicts =
            [[9; 64], real, [9; 64]].map(|it| permits.check(id, &me, &leader.public(), &it));
        assert_eq!(verdicts, [false, true, false]);
    }
}
