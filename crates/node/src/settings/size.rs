//! A number of bytes as people write it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A number of bytes, written as `1048576`, `256MiB`, `16 GiB` or `1.5GB`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Size(pub u64);

impl Size {
    /// That many mebibytes.
    pub const fn mib(count: u64) -> Self {
        Self(count << 20)
    }
}

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let size = text.parse::<bytesize::ByteSize>();
        size.map(|size| Self(size.0)).map_err(|_| format!("{text:?} is not a size like \"256MiB\""))
    }
}

/// Exact, unlike `bytesize`'s display, so that a written config reads back the same.
impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        use bytesize::{GB, GIB, KIB, MB, MIB, TB, TIB};
        let units = [
            (TIB, "TiB"),
            (TB, "TB"),
            (GIB, "GiB"),
            (GB, "GB"),
            (MIB, "MiB"),
            (MB, "MB"),
            (KIB, "KiB"),
        ];
        let divides = |(bytes, _): &(u64, _)| self.0 != 0 && self.0.is_multiple_of(*bytes);
        let (bytes, unit) = units.into_iter().find(divides).unwrap_or((1, "B"));
        write!(f, "{}{unit}", self.0 / bytes)
    }
}

impl Serialize for Size {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Size {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        parse_value(deserializer)
    }
}

/// Parses a string, or a bare number as if it were in quotes.
pub(super) fn parse_value<'de, D: Deserializer<'de>, T: FromStr<Err = String>>(
    deserializer: D,
) -> Result<T, D::Error> {
    let text = match toml::Value::deserialize(deserializer)? {
        toml::Value::String(text) => text,
        other => other.to_string(),
    };
    text.parse().map_err(serde::de::Error::custom)
}
