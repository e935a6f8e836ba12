//! Vector kernels for SHA-256 and GF(2^8), and the choice of CPU path.

mod cpu;

pub use cpu::CpuPath;
