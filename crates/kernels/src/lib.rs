//! Vector kernels for SHA-256 and GF(2^8), and the choice of CPU path.

mod cache;
mod cpu;
pub mod gf256;
pub mod sha256;

pub use cache::{prefetch, prefetch_value};
pub use cpu::{CpuPath, CpuPathError};
