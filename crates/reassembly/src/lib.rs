//! Set owners, the sequencer and conflict proofs, without I/O.
