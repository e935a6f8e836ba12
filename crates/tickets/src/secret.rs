//! A node's X25519 secret, the secret of a pair of nodes, and the keys that HKDF-SHA-256 derives from that.

use curve25519_dalek::MontgomeryPoint;
use curve25519_dalek::traits::IsIdentity;
use keelway_signature::{PublicKey, Signer};
use ring::hkdf::{HKDF_SHA256, KeyType, Prk, Salt};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

/// With the key it is longer than a Merkle root, and it begins like nothing else that a node signs.
pub(crate) const SECRET_PREFIX: &[u8] = b"keelway secret for tickets 1";
const PAIR_SALT: &[u8] = b"keelway secret of a pair 1";

/// The X25519 public key of a [`TicketSecret`].
pub type TicketKey = [u8; 32];

/// A node's X25519 secret. It comes from a signature that never leaves the node, so it needs no
/// file, works with a remote signer, and is the same after a restart, a move or a failover.
pub struct TicketSecret {
    identity: PublicKey,
    secret: Zeroizing<[u8; 32]>,
    key: TicketKey,
}

impl TicketSecret {
    /// Asks `signer` for one signature.
    pub fn of(signer: &dyn Signer) -> Self {
        let identity = signer.identity();
        let signature = Zeroizing::new(signer.sign(&[SECRET_PREFIX, &identity.0].concat()));
        let secret = Zeroizing::new(Sha256::digest(&signature[..]).into());
        Self { identity, key: MontgomeryPoint::mul_base_clamped(*secret).0, secret }
    }

    /// The member that it belongs to.
    pub fn identity(&self) -> PublicKey {
        self.identity
    }

    /// What peers must know of it.
    pub fn key(&self) -> TicketKey {
        self.key
    }

    /// Takes about 60 µs. `None` if `key` has low order, since anyone could then work out the secret.
    pub fn pair_with(
        &self,
        peer: PublicKey,
        key: TicketKey,
        chain_version: u16,
    ) -> Option<PairSecret> {
        let shared = Zeroizing::new(MontgomeryPoint(key).mul_clamped(*self.secret));
        let salt = Salt::new(HKDF_SHA256, &[PAIR_SALT, &chain_version.to_le_bytes()].concat());
        (!shared.is_identity()).then(|| PairSecret {
            secret: salt.extract(shared.as_bytes()),
            own: [self.identity.0, self.key],
            peer: [peer.0, key],
        })
    }
}

/// What a derived key is for. No key serves two purposes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The ticket of the period with this number.
    Ticket(u64),
    /// When in each period the ticket changes.
    Phase,
    /// The key under which a leader makes a relay's permits.
    Permit,
}

/// Which of the two nodes sends. One's `Outgoing` key is the other's `Incoming` key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From this node to the peer.
    Outgoing,
    /// From the peer to this node.
    Incoming,
}

/// What only two nodes know.
pub struct PairSecret {
    secret: Prk,
    /// Each node's identity and ticket key. Every derived key depends on all four, so a member that
    /// copies another's ticket key shares nothing with it.
    own: [[u8; 32]; 2],
    peer: [[u8; 32]; 2],
}

struct Length(usize);

impl KeyType for Length {
    fn len(&self) -> usize {
        self.0
    }
}

impl PairSecret {
    /// A key that says nothing about any other. Takes under 1 µs.
    pub fn key<const BYTES: usize>(&self, purpose: Purpose, direction: Direction) -> [u8; BYTES] {
        let (kind, number) = match purpose {
            Purpose::Ticket(period) => (0, period),
            Purpose::Phase => (1, 0),
            Purpose::Permit => (2, 0),
        };
        let (from, to) = match direction {
            Direction::Outgoing => (&self.own, &self.peer),
            Direction::Incoming => (&self.peer, &self.own),
        };
        let info = [&[kind][..], &number.to_le_bytes(), from.as_flattened(), to.as_flattened()];
        let mut key = [0; BYTES];
        let filled = self.secret.expand(&info, Length(BYTES)).and_then(|it| it.fill(&mut key));
        filled.expect("a key is far shorter than HKDF's limit");
        key
    }
}
