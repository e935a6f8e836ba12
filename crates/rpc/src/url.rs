//! An RPC's URL, which is printed without its secret.

use std::convert::Infallible;
use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::Uri;
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

/// `Display` and `Debug` give only the scheme, host and port. Serialising gives all of it.
///
/// Any text parses, because parsers of flags quote a value that they refuse. Ask [`Self::is_valid`].
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RpcUrl(String);

/// Where requests go.
#[derive(Clone)]
pub(crate) struct Target {
    /// Without the user and password, which the HTTP library would log.
    pub uri: Uri,
    /// The header that carries those.
    pub authorization: Option<String>,
    origin: String,
}

impl RpcUrl {
    /// Whether it is an `http` or `https` URL.
    pub fn is_valid(&self) -> bool {
        self.target().is_some()
    }

    /// Without the query. It may hold a secret.
    pub fn path(&self) -> String {
        self.target().map(|it| it.uri.path().into()).unwrap_or_default()
    }

    pub(crate) fn target(&self) -> Option<Target> {
        let whole: Uri = self.0.parse().ok()?;
        let scheme = whole.scheme_str().filter(|scheme| ["http", "https"].contains(scheme))?;
        let authority = whole.authority()?.as_str();
        let (login, address) = authority.rsplit_once('@').unzip();
        let host = whole.host().filter(|host| !host.is_empty())?;
        let plain = whole.port_u16().map_or(host.into(), |port| format!("{host}:{port}"));
        // With a slash in a password, or none before a query, part of the secret parses as the address.
        let is_name = host.chars().all(|it| it.is_ascii_alphanumeric() || ".-_[:]".contains(it));
        if !is_name || plain != address.unwrap_or(authority) {
            return None;
        }
        let origin = format!("{scheme}://{plain}");
        // Basic authentication needs the colon even without a password.
        let colon = |login: &str| (!login.contains(':')).then_some(b':');
        let login = login.map(|it| Vec::from_iter(percent_decode_str(it).chain(colon(it))));
        Some(Target {
            uri: format!("{origin}{}", whole.path_and_query()?).parse().ok()?,
            authorization: login.map(|login| format!("Basic {}", BASE64_STANDARD.encode(login))),
            origin,
        })
    }
}

impl FromStr for RpcUrl {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(Self(text.into()))
    }
}

impl fmt::Display for RpcUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.target().as_ref().map_or("(not a URL)", |target| &target.origin))
    }
}

impl fmt::Debug for RpcUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::RpcUrl;

    #[test]
    fn no_part_that_can_hold_a_secret_is_shown() {
        for (url, shown) in [
            ("https://rpc.example/secret/", "https://rpc.example"),
            ("https://rpc.example?api-key=secret", "https://rpc.example"),
            ("http://me:secret@[::1]:8899/#secret", "http://[::1]:8899"),
            ("https://me:secret/more@rpc.example", "(not a URL)"),
            ("https://rpc.example&api-key=secret", "(not a URL)"),
            ("wss://rpc.example/secret", "(not a URL)"),
            ("secret", "(not a URL)"),
        ] {
            assert_eq!(format!("{:?}", RpcUrl(url.into())), shown, "{url}");
        }
    }

    #[test]
    fn a_password_goes_in_a_header() {
        let target = RpcUrl("https://a:b%40c@rpc.example?key=1".into()).target().unwrap();
        assert_eq!(target.uri.to_string(), "https://rpc.example/?key=1");
        assert_eq!(target.authorization.unwrap(), "Basic YTpiQGM=");
        let target = RpcUrl("https://token@rpc.example".into()).target().unwrap();
        assert_eq!(target.authorization.unwrap(), "Basic dG9rZW46");
    }
}
