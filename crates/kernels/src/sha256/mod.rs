//! SHA-256 of many messages that share a prefix.

use sha2::{Digest as _, Sha256};

/// A SHA-256 hash.
pub type Digest = [u8; 32];

/// What every message of a batch starts with.
pub type Prefix = [u8; 26];

/// Writes the hash of `prefix` followed by each body.
pub fn hash_many(prefix: &Prefix, bodies: &[&[u8]], digests: &mut [Digest]) {
    assert_eq!(bodies.len(), digests.len());
    for (body, digest) in bodies.iter().zip(digests) {
        *digest = Sha256::new_with_prefix(prefix).chain_update(body).finalize().into();
    }
}

/// [`hash_many`] for bodies of 40 bytes.
pub fn hash_pairs(prefix: &Prefix, pairs: &[[u8; 40]], digests: &mut [Digest]) {
    assert_eq!(pairs.len(), digests.len());
    for (pair, digest) in pairs.iter().zip(digests) {
        *digest = Sha256::new_with_prefix(prefix).chain_update(pair).finalize().into();
    }
}
