//! Ed25519 keys and strict verification in batches.
