//! A member's upload, as the peer list or its record states it.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

/// A rate in whole Mbit/s, written like `25Gbit`, `2.5Gbit` or `500Mbit`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct Upload(u32);

impl Upload {
    const MOST_MBIT: u32 = 10_000_000;

    /// The nearest rate from 1 Mbit/s to 10,000 Gbit/s.
    pub fn from_mbit(mbit: u32) -> Self {
        Self(mbit.clamp(1, Self::MOST_MBIT))
    }

    /// The rate in Mbit/s.
    pub fn mbit(self) -> u32 {
        self.0
    }

    /// The rate in bits a second.
    pub fn bits_per_s(self) -> u64 {
        u64::from(self.0) * 1_000_000
    }

    /// How long it takes to carry so many bytes.
    pub fn time_for(self, bytes: u64) -> Duration {
        Duration::from_nanos(bytes * 8000 / u64::from(self.0))
    }
}

impl Default for Upload {
    fn default() -> Self {
        Self(10_000)
    }
}

impl FromStr for Upload {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let lower = text.to_ascii_lowercase();
        let rate = lower.strip_suffix("/s").unwrap_or(&lower);
        let in_unit = |unit, mbit: f64| Some(rate.strip_suffix(unit)?.parse::<f64>().ok()? * mbit);
        (in_unit("gbit", 1000.0).or_else(|| in_unit("mbit", 1.0)))
            .filter(|mbit| (1.0..=f64::from(Self::MOST_MBIT)).contains(mbit))
            .map(|mbit| Self(mbit.round() as u32))
            .ok_or_else(|| format!("{text:?} is not an upload from 1Mbit to 10000Gbit"))
    }
}

impl TryFrom<String> for Upload {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Upload> for String {
    fn from(upload: Upload) -> Self {
        upload.to_string()
    }
}

impl fmt::Display for Upload {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 % 1000 {
            0 => write!(out, "{}Gbit", self.0 / 1000),
            _ => write!(out, "{}Mbit", self.0),
        }
    }
}
