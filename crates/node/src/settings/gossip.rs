//! The addresses that follow from `solana-gossip`.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use keelway_gossip::is_node_address;
use keelway_gossip::wire::Contact;

use super::{Settings, SettingsError};

impl Settings {
    /// What to bind for gossip: its port, on the IP address of `listen`. Behind a NAT, the two addresses differ.
    pub fn gossip_listen(&self) -> Option<SocketAddrV4> {
        let ip = match self.listen.ip().to_canonical() {
            IpAddr::V4(ip) => ip,
            IpAddr::V6(ip) => ip.is_unspecified().then_some(Ipv4Addr::UNSPECIFIED)?,
        };
        Some(SocketAddrV4::new(ip, self.solana_gossip?.port()))
    }

    /// That address, and what to tell the cluster of a node that has bound `listen` to this `port`.
    pub(crate) fn gossip_contact(
        &self,
        port: u16,
        outset: Duration,
    ) -> Option<(SocketAddrV4, Contact)> {
        let gossip = self.solana_gossip?;
        let tvu = match self.advertise {
            Some(SocketAddr::V4(address)) if is_node_address(address) => address,
            other => SocketAddrV4::new(*gossip.ip(), other.map_or(port, |it| it.port())),
        };
        let contact = Contact { gossip, tvu, shred_version: self.chain_version, outset };
        Some((self.gossip_listen()?, contact))
    }

    pub(super) fn validate_gossip(&self) -> Result<(), SettingsError> {
        let cause = match self.solana_gossip {
            None => return Ok(()),
            Some(address) if !is_node_address(address) => {
                "must be the IP address and port at which validators reach this machine"
            }
            Some(_) if self.rpc.is_empty() => "needs `rpc`, which lists the validators",
            Some(address) if address.port() == self.listen.port() => {
                "needs another port than `listen`"
            }
            Some(_) if self.gossip_listen().is_none() => {
                "needs `listen` to take IPv4, since Solana has no IPv6"
            }
            Some(_) => return Ok(()),
        };
        Err(SettingsError::Invalid { name: "solana-gossip", cause: cause.into() })
    }
}
