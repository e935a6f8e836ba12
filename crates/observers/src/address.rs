//! Where an upstream is.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::str::FromStr;

use keelway_signature::PublicKey;
use serde::{Deserialize, Serialize};

/// An upstream as the operator names it: `ADDR` or `KEY@ADDR`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Upstream {
    /// With a key, it is trusted for the chain's settings, tip and schedules.
    pub key: Option<PublicKey>,
    /// Its TCP address.
    pub address: SocketAddr,
}

impl FromStr for Upstream {
    type Err = String;

    /// No error repeats the text, which could be a secret key that was pasted by mistake.
    fn from_str(text: &str) -> Result<Self, String> {
        let (key, address) = text.split_once('@').map_or((None, text), |(key, at)| (Some(key), at));
        let key =
            key.map(str::parse).transpose().map_err(|why| format!("before the `@`, {why}"))?;
        match address.parse() {
            Ok(address) if is_of_a_node(address) => Ok(Self { key, address }),
            Ok(address) => Err(format!("{address} is no address that a node is reached at")),
            Err(_) => Err("an upstream is IP:PORT or KEY@IP:PORT, such as 192.0.2.1:8002".into()),
        }
    }
}

impl fmt::Display for Upstream {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.key.iter().try_for_each(|key| write!(out, "{key}@"))?;
        self.address.fmt(out)
    }
}

impl TryFrom<String> for Upstream {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Upstream> for String {
    fn from(upstream: Upstream) -> Self {
        upstream.to_string()
    }
}

fn is_of_a_node(address: SocketAddr) -> bool {
    let ip = address.ip().to_canonical();
    address.port() != 0 && !ip.is_unspecified() && !ip.is_multicast() && ip != Ipv4Addr::BROADCAST
}

/// How far away an address can be reached from.
#[derive(PartialEq, PartialOrd)]
enum Scope {
    Link,
    Machine,
    Site,
    World,
}

fn scope(ip: IpAddr) -> Scope {
    match ip.to_canonical() {
        ip if ip.is_loopback() => Scope::Machine,
        IpAddr::V4(ip) if ip.is_link_local() => Scope::Link,
        IpAddr::V6(ip) if ip.is_unicast_link_local() => Scope::Link,
        // The second range is that of carriers' NATs and of overlay networks (RFC 6598).
        IpAddr::V4(ip) if ip.is_private() || matches!(ip.octets(), [100, 64..128, ..]) => {
            Scope::Site
        }
        IpAddr::V6(ip) if ip.is_unique_local() => Scope::Site,
        _ => Scope::World,
    }
}

/// Whether a node calls `address` that one at `from` has named. So a stranger on the internet can't
/// have it call into its own machine or site.
pub(crate) fn may_refer(from: IpAddr, address: SocketAddr) -> bool {
    is_of_a_node(address) && scope(from) <= scope(address.ip())
}
