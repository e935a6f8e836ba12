//! Others send fragments to the address from which a node calls them, so it must listen in that family.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use keelway_peers::PeerList;
use socket2::{Domain, Socket, Type};

use super::{Settings, SettingsError};

fn is_ipv6(ip: IpAddr) -> bool {
    ip.to_canonical().is_ipv6()
}

impl Settings {
    pub(crate) fn advertised_ip(&self) -> Option<IpAddr> {
        self.advertise.map(|at| at.ip()).filter(|ip| !ip.is_unspecified())
    }

    fn calls_only_over_ipv6(&self) -> bool {
        let upstreams = self.upstream.iter().map(|it| it.address);
        let mut called = upstreams.chain(self.entrypoint.iter().copied()).peekable();
        called.peek().is_some() && called.all(|at| is_ipv6(at.ip()))
    }

    fn has_ipv6_source(&self) -> bool {
        // A pipe can be read only once. The start reports what is wrong with a list.
        let file = self.peers.as_deref().filter(|path| path.is_file());
        let list = file.and_then(|path| PeerList::from_file(path).ok());
        let listed = list.iter().flat_map(PeerList::peers).map(|it| it.address);
        listed.chain(self.upstream.iter().map(|it| it.address)).any(|at| is_ipv6(at.ip()))
    }

    /// Makes the default `listen` take IPv6 too, if fragments will come that way.
    pub(super) fn widen_listen(&mut self) {
        let has_ipv6 = || Socket::new(Domain::IPV6, Type::DGRAM, None).is_ok();
        let by_calls = self.calls_only_over_ipv6() || self.has_ipv6_source() && has_ipv6();
        if self.advertised_ip().map_or(by_calls, is_ipv6) {
            self.listen.set_ip(Ipv6Addr::UNSPECIFIED.into());
        }
    }

    pub(super) fn validate_family(&self) -> Result<(), SettingsError> {
        let goes_by_calls =
            self.listen.ip() == Ipv4Addr::UNSPECIFIED && self.advertised_ip().is_none();
        if goes_by_calls && self.calls_only_over_ipv6() {
            let port = self.listen.port();
            let cause = format!(
                "takes only IPv4, but every entrypoint and upstream has an IPv6 address; set it to [::]:{port}"
            );
            return Err(SettingsError::Invalid { name: "listen", cause });
        }
        Ok(())
    }
}
