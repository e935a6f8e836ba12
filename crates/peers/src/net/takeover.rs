//! A takeover in the form in which a node stores it.

use keelway_signature::{Keypair, PublicKey, Signer};
use sha2::{Digest, Sha256};

const SEAL_PREFIX: &[u8] = b"keelway sealed identity 1";

/// A node's last takeover.
#[derive(Clone, Copy)]
pub struct Takeover {
    /// The member's key.
    pub identity: PublicKey,
    /// See [`Role::Member`](super::Role::Member).
    pub number: u64,
    sealed_seed: Option<[u8; 32]>,
}

impl Takeover {
    /// A takeover by a node whose config has the key `configured`. Only one with a `seed` outlasts a restart.
    pub fn new(
        identity: PublicKey,
        number: u64,
        seed: Option<[u8; 32]>,
        configured: &dyn Signer,
    ) -> Self {
        let seed = seed.filter(|_| identity != configured.public());
        Self { identity, number, sealed_seed: seed.map(|seed| seal(seed, identity, configured)) }
    }

    /// Reads what [`Self::line`] gave.
    pub fn parse(line: &str) -> Option<Self> {
        let mut words = line.split_whitespace();
        let (identity, number) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        let sealed_seed = words.next().and_then(|word| hex::FromHex::from_hex(word).ok());
        Some(Self { identity, number, sealed_seed })
    }

    /// The key that was taken over, if the config still has the key that sealed it.
    pub fn keypair(&self, configured: &dyn Signer) -> Option<Keypair> {
        let keypair = Keypair::from_seed(seal(self.sealed_seed?, self.identity, configured));
        (keypair.public() == self.identity).then_some(keypair)
    }

    /// Whether it holds a sealed key.
    pub fn has_key(&self) -> bool {
        self.sealed_seed.is_some()
    }

    /// The same without the sealed key.
    pub fn without_key(self) -> Self {
        Self { sealed_seed: None, ..self }
    }

    /// The identity, the number and, if the config names another key, the identity's sealed secret.
    pub fn line(self) -> String {
        let sealed = self.sealed_seed.map(hex::encode).unwrap_or_default();
        format!("{} {} {sealed}", self.identity, self.number)
    }
}

/// Seals a seed, or opens a sealed one, so that a copy of the data folder gives no key away. The pad
/// comes from a signature that only `configured` can make, and is never used for another identity.
fn seal(seed: [u8; 32], identity: PublicKey, configured: &dyn Signer) -> [u8; 32] {
    let pad = Sha256::digest(configured.sign(&[SEAL_PREFIX, &identity.0].concat()));
    std::array::from_fn(|byte| seed[byte] ^ pad[byte])
}
