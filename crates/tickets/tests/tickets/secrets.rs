//! Who can work out a pair's keys.

use std::collections::HashSet;
use std::sync::Arc;

use curve25519_dalek::constants::EIGHT_TORSION;
use keelway_signature::{Keypair, PublicKey, Signature, Signer};
use keelway_tickets::Direction::{Incoming, Outgoing};
use keelway_tickets::{Circle, Keyring, PairSecret, Party, Purpose, SteadySigner, TicketSecret};
use parking_lot::Mutex;

const PURPOSES: [Purpose; 4] =
    [Purpose::Ticket(0), Purpose::Ticket(1), Purpose::Phase, Purpose::Permit];

fn secret(seed: u8) -> TicketSecret {
    TicketSecret::of(&Keypair::from_seed([seed; 32]))
}

fn pair(own: u8, peer: u8, chain_version: u16) -> PairSecret {
    secret(own).pair_with(secret(peer).identity(), secret(peer).key(), chain_version).unwrap()
}

#[test]
fn both_ends_agree_and_each_pair_chain_purpose_and_direction_differs() {
    let mut seen = HashSet::new();
    for (one, other, chain) in [(1, 2, 7), (2, 1, 7), (1, 3, 7), (1, 1, 7), (1, 2, 8)] {
        for purpose in PURPOSES {
            let key: [u8; 16] = pair(one, other, chain).key(purpose, Outgoing);
            assert_eq!(key, pair(other, one, chain).key(purpose, Incoming));
            assert!(seen.insert(key));
        }
    }
}

#[test]
fn a_member_that_copies_a_ticket_key_gets_other_keys_than_its_owner() {
    let copier = secret(1).pair_with(secret(3).identity(), secret(2).key(), 7).unwrap();
    let key = |pair: &PairSecret| pair.key::<16>(Purpose::Ticket(0), Outgoing);
    assert_ne!(key(&copier), key(&pair(1, 2, 7)));
}

#[test]
fn keys_of_low_order_are_refused_in_any_encoding() {
    // The field's prime, less one, is on the twist. The next two are 0 and 1 again.
    let near_prime = [0xec, 0xed, 0xee].map(|low| {
        let mut key = [0xff; 32];
        (key[0], key[31]) = (low, 0x7f);
        key
    });
    for mut key in EIGHT_TORSION.map(|it| it.to_montgomery().0).into_iter().chain(near_prime) {
        assert!(secret(1).pair_with(PublicKey([2; 32]), key, 7).is_none());
        key[31] |= 0x80;
        assert!(secret(1).pair_with(PublicKey([2; 32]), key, 7).is_none());
    }
}

/// Acts for the member with the seed 1.
struct Delegate(Keypair);

impl Signer for Delegate {
    fn public(&self) -> PublicKey {
        self.0.public()
    }

    fn sign(&self, message: &[u8]) -> Signature {
        self.0.sign(message)
    }

    fn identity(&self) -> PublicKey {
        secret(1).identity()
    }
}

#[test]
fn a_keyring_follows_a_members_change_of_delegate() {
    let (keyring, peer) = (Keyring::default(), secret(2));
    for delegate in [8, 9].map(|seed| Delegate(Keypair::from_seed([seed; 32]))) {
        let party = Party { identity: peer.identity(), ticket_key: peer.key(), address: None };
        keyring.set((&delegate, 7), Circle::Members, vec![party], Default::default());
        let theirs = peer.pair_with(delegate.identity(), TicketSecret::of(&delegate).key(), 7);
        let theirs = theirs.unwrap().key(Purpose::Permit, Outgoing);
        assert_eq!(keyring.permit_key(&peer.identity(), Incoming), Some(theirs));
    }
}

/// Gives these signatures in turn.
struct Fickle(Mutex<Vec<Signature>>);

impl Signer for Fickle {
    fn public(&self) -> PublicKey {
        secret(1).identity()
    }

    fn sign(&self, _: &[u8]) -> Signature {
        self.0.lock().pop().unwrap()
    }
}

#[test]
fn a_signer_that_varies_or_fails_gives_one_secret_for_each_run_which_nobody_can_guess() {
    let run = || SteadySigner::new(Arc::new(Fickle(vec![[1; 64], [0; 64]].into())));
    let (first, key) = (run(), |signer: &SteadySigner| TicketSecret::of(signer).key());
    assert_eq!(key(&first), key(&first));
    assert_ne!(key(&first), key(&run()));
    assert_eq!(key(&SteadySigner::new(Arc::new(Keypair::from_seed([1; 32])))), secret(1).key());
}
