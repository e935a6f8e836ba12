//! A permit is the leader's signature that names a substitute for one position of one run. It
//! travels as the 64 bytes after each fragment that the leader sends to the substitute.

use std::collections::HashMap;

use keelway_signature::{PublicKey, Signature, Signer, verify_strict};

use keelway_peers::FragmentId;

/// With it a message is longer than a root, so that neither can pass as the other.
const PREFIX: &[u8] = b"keelway substitute relay\0";
/// The runs of a few milliseconds are all that is in use at once.
const REMEMBERED: usize = 1024;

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
