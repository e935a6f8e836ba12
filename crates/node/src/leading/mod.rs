//! The host's own blocks, as bytes to sign or as signed fragments.

pub mod produce;
pub mod runs;
pub mod submit;
