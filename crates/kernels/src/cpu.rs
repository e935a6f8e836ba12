//! Which instructions the kernels may use. The choice is made once for the process.

use std::fmt;
use std::str::FromStr;
use std::sync::OnceLock;

/// A family of kernels. Every path gives the same answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CpuPath {
    /// Stock libraries only.
    Portable,
    /// AVX2, and SHA-NI where there is one.
    Avx2,
    /// AVX-512 (F, BW, DQ, VL) with IFMA and GFNI, and all that `Avx2` needs.
    Avx512,
}

/// A path that can't be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CpuPathError {
    /// No path has this name.
    #[error("KEELWAY_CPU is {0:?}, but must be portable, avx2 or avx512")]
    Unknown(String),
    /// This CPU lacks the instructions.
    #[error("KEELWAY_CPU is {0}, but the best that this CPU supports is {best}", best = CpuPath::best())]
    Unsupported(CpuPath),
}

impl CpuPath {
    /// Every path, slowest first.
    pub const ALL: [Self; 3] = [Self::Portable, Self::Avx2, Self::Avx512];

    /// The path that this process uses: [`Self::from_env`], or `Portable` if that fails. Always supported.
    #[inline]
    pub fn active() -> Self {
        static ACTIVE: OnceLock<CpuPath> = OnceLock::new();
        *ACTIVE.get_or_init(|| Self::from_env().unwrap_or(Self::Portable))
    }

    /// The path that the variable `KEELWAY_CPU` names, or [`Self::best`] if it is unset or empty.
    /// A program calls this at its start, to refuse a bad value.
    pub fn from_env() -> Result<Self, CpuPathError> {
        match std::env::var_os("KEELWAY_CPU").filter(|name| !name.is_empty()) {
            None => Ok(Self::best()),
            Some(name) => {
                let path: Self = name.to_string_lossy().parse()?;
                if path.is_supported() { Ok(path) } else { Err(CpuPathError::Unsupported(path)) }
            }
        }
    }

    /// The fastest path that this CPU supports.
    pub fn best() -> Self {
        Self::supported().last().unwrap_or(Self::Portable)
    }

    /// The paths that this CPU supports, slowest first.
    pub fn supported() -> impl Iterator<Item = Self> {
        Self::ALL.into_iter().filter(|path| path.is_supported())
    }

    /// Whether this CPU has every instruction that the path uses.
    #[inline]
    pub fn is_supported(self) -> bool {
        #[cfg(target_arch = "x86_64")]
        {
            use std::arch::is_x86_feature_detected as has;
            let avx512 =
                || has!("avx512f") && has!("avx512bw") && has!("avx512dq") && has!("avx512vl");
            match self {
                Self::Portable => true,
                Self::Avx2 => has!("avx2"),
                Self::Avx512 => has!("avx2") && avx512() && has!("avx512ifma") && has!("gfni"),
            }
        }
        #[cfg(not(target_arch = "x86_64"))]
        {
            self == Self::Portable
        }
    }

    /// The value of `KEELWAY_CPU` that selects the path.
    pub fn name(self) -> &'static str {
        match self {
            Self::Portable => "portable",
            Self::Avx2 => "avx2",
            Self::Avx512 => "avx512",
        }
    }
}

impl fmt::Display for CpuPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.name())
    }
}

impl FromStr for CpuPath {
    type Err = CpuPathError;

    fn from_str(name: &str) -> Result<Self, CpuPathError> {
        Self::ALL
            .into_iter()
            .find(|path| path.name() == name)
            .ok_or_else(|| CpuPathError::Unknown(name.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_parse_back_and_others_are_refused() {
        for path in CpuPath::ALL {
            assert_eq!(path.to_string().parse(), Ok(path));
        }
        let error = "sse".parse::<CpuPath>().unwrap_err();
        assert_eq!(
            error.to_string(),
            "KEELWAY_CPU is \"sse\", but must be portable, avx2 or avx512"
        );
    }
}
