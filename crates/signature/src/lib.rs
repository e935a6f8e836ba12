//! Ed25519 keys and strict verification in batches.
//!
//! Make one [`Verifier`], clone it for each thread, and give [`Verifier::verify`] as many checks at once as there are.
//! It builds tables for the keys that it sees often, within a budget that its clones share.
//!
//! Every verdict is the one that ed25519-dalek's `verify_strict` gives. It does not depend on the CPU path, the rest
//! of the batch or the tables, so all nodes agree on each signature.

mod keypair;
mod public_key;
mod secrets;
#[cfg_attr(not(target_arch = "x86_64"), path = "no_vector.rs")]
mod vector;
mod verifier;

pub use keypair::{Keypair, KeypairError, Signer, sign_checked};
pub use public_key::{ParseKeyError, PublicKey};
pub use secrets::{path_without_secret, without_secrets};
pub use verifier::{Check, Verifier};

/// An Ed25519 signature: the point R, then the scalar S.
pub type Signature = [u8; 64];

/// Checks one signature with ed25519-dalek. A key that is not a curve point signs nothing.
pub fn verify_strict(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
    let signature = ed25519_dalek::Signature::from_bytes(signature);
    ed25519_dalek::VerifyingKey::from_bytes(&key.0)
        .is_ok_and(|key| key.verify_strict(message, &signature).is_ok())
}
