//! The name of the part of the world that a member is in.

use std::fmt;
use std::str::FromStr;

use keelway_signature::PublicKey;

/// Up to 16 lower-case letters, digits and hyphens, such as `eu-central`. It may be empty.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
#[serde(try_from = "String")]
pub struct Zone(String);

const MOST_BYTES: usize = 16;
const FOUND: &str = "near-";

impl Zone {
    /// That of a member which is in no zone.
    pub const NONE: Self = Self(String::new());

    /// The zone that a node finds by itself, which is named after the largest member near it.
    pub fn around(landmark: &PublicKey) -> Self {
        Self(format!("{FOUND}{}", hex::encode(&landmark.0[..5])))
    }

    /// Whether it has a name that [`Self::around`] gives.
    pub fn is_found(&self) -> bool {
        self.0.starts_with(FOUND)
    }

    /// The name.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Zone {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        let suits = |it: u8| it.is_ascii_lowercase() || it.is_ascii_digit() || it == b'-';
        match name.len() <= MOST_BYTES && name.bytes().all(suits) {
            true => Ok(Self(name)),
            false => Err(format!("a zone is up to {MOST_BYTES} of a-z, 0-9 and -, not {name:?}")),
        }
    }
}

impl FromStr for Zone {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        name.to_owned().try_into()
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}
