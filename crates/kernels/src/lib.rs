//! Vector kernels for [SHA-256](sha256) and [GF(2^8)](gf256), on which the Merkle tree and the erasure code run.
//!
//! They take many inputs in one call, since their speed comes from working on those side by side. They need no
//! set-up. The [`CpuPath`] is chosen once for the process, and `KEELWAY_CPU` can force one. Every path gives the
//! same bytes, and none is used on a CPU that lacks its instructions.

mod cache;
mod cpu;
pub mod gf256;
pub mod sha256;

pub use cache::{prefetch, prefetch_value};
pub use cpu::{CpuPath, CpuPathError};
