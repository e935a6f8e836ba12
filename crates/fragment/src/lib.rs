//! The fragment format, Merkle tree, erasure code and leader-side encoder.
