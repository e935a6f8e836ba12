//! Which instructions the kernels may use.

/// A family of kernels. Every path gives the same answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CpuPath {
    /// Stock libraries only.
    Portable,
    /// AVX2, and SHA-NI where there is one.
    Avx2,
    /// AVX-512 with IFMA and GFNI.
    Avx512,
}

impl CpuPath {
    /// The path that this process uses.
    pub fn active() -> Self {
        Self::Portable
    }
}
