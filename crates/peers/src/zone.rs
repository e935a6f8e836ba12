//! The name of the part of the world that a member is in.

use std::fmt;
use std::str::FromStr;

/// Up to 16 lower-case letters, digits and hyphens, such as `eu-central`. It may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct Zone(String);

const MOST_BYTES: usize = 16;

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
