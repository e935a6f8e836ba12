//! Finds an address in the settings that this machine does not have. At boot, or while a floating
//! address moves here, it may only be late.

use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};

use keelway_node::Settings;

/// The first such setting, and its address. The start itself reports any other trouble with a port.
pub fn first_missing(settings: &Settings) -> Option<(&'static str, SocketAddr)> {
    let addresses = [
        ("listen", Some(settings.listen)),
        ("peer-listen", settings.peer_listen.filter(|_| settings.serves_peers())),
        ("api-listen", settings.api_listen),
        ("entries-listen", settings.entries_listen),
        ("metrics", settings.metrics),
    ];
    let mut given = addresses.into_iter().filter_map(|(name, address)| Some((name, address?)));
    given.find(|&(_, mut address)| {
        address.set_port(0);
        UdpSocket::bind(address).is_err_and(|error| error.kind() == ErrorKind::AddrNotAvailable)
    })
}
