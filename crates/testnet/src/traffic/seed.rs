//! One number from which every key, byte and random choice of a test follows.

use keelway_fragment::Keypair;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Gives the same values on every machine. Its keys are for tests only: anyone can derive them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seed(pub u64);

impl Seed {
    /// 32 bytes that are independent for each purpose and number.
    pub fn derive(self, purpose: &str, number: u64) -> [u8; 32] {
        let numbers = [self.0.to_le_bytes(), number.to_le_bytes()];
        Sha256::new().chain_update(numbers.as_flattened()).chain_update(purpose).finalize().into()
    }

    /// A generator that is independent for each purpose and number.
    pub fn rng(self, purpose: &str, number: u64) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(self.derive(purpose, number))
    }

    /// A key that only this slot has.
    pub fn leader(self, slot: u64) -> Keypair {
        Keypair::from_seed(self.derive("leader", slot))
    }

    /// The identity of a node.
    pub fn identity(self, node: usize) -> Keypair {
        Keypair::from_seed(self.identity_seed(node))
    }

    /// The secret of [`Self::identity`].
    pub fn identity_seed(self, node: usize) -> [u8; 32] {
        self.derive("identity", node as u64)
    }
}
