//! Taking fragments from multicast groups.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};

use socket2::{Domain, SockRef, Socket, Type};

use super::{Port, SOCKET_BUFFER_BYTES, sys};

impl Port {
    /// Joins `group` on the link that its route gives. Its packets are then read like any stranger's.
    pub fn join(&mut self, group: SocketAddr) -> io::Result<()> {
        let has_groups_port = self.address.port() == group.port()
            && self.address.ip().is_unspecified()
            && (group.is_ipv4() || self.address.is_ipv6());
        let place = if has_groups_port {
            // Otherwise each of the port's sockets would get a copy once the first has joined.
            self.sockets
                .iter()
                .map(SockRef::from)
                .filter(|it| it.reuse_port().unwrap_or(false))
                .try_for_each(|socket| match group {
                    SocketAddr::V4(_) => socket.set_multicast_all_v4(false),
                    SocketAddr::V6(_) => socket.set_multicast_all_v6(false),
                })?;
            0
        } else {
            self.sockets.push(bind_to_group(group)?);
            self.read_up_to.push(0.into());
            self.sockets.len() - 1
        };
        self.groups.push((group.ip(), place));
        join(&self.sockets[place], group.ip()).map_err(|error| match error.raw_os_error() {
            Some(libc::ENODEV) => io::Error::other(format!(
                "no route leads to that group; add one with `ip route add {} dev LINK`",
                group.ip()
            )),
            _ => error,
        })
    }

    /// Joins each group whose route now gives another link, as after its tunnel was made anew.
    /// Keep the result until the next call has returned.
    pub fn rejoin_groups(&self) -> Vec<UdpSocket> {
        let rejoin = |&(group, place): &(IpAddr, usize)| {
            if group.is_ipv4() {
                // It fails for a link on which the socket has joined already.
                _ = join(&self.sockets[place], group);
                return None;
            }
            // An IPv6 socket can't join by the route twice, but it gets its group from any link that has joined.
            let stand_in = Socket::new(Domain::IPV6, Type::DGRAM, None).ok()?.into();
            join(&stand_in, group).ok().map(|()| stand_in)
        };
        self.groups.iter().filter_map(rejoin).collect()
    }
}

/// Other programs may take the same group, and each gets every packet.
fn bind_to_group(group: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::from(Socket::new(Domain::for_address(group), Type::DGRAM, None)?);
    SockRef::from(&socket).set_reuse_address(true)?;
    sys::ask_for_buffer(&socket, SOCKET_BUFFER_BYTES)?;
    sys::enable_control_messages(&socket)?;
    SockRef::from(&socket).bind(&group.into())?;
    Ok(socket)
}

fn join(socket: &UdpSocket, group: IpAddr) -> io::Result<()> {
    match group {
        IpAddr::V4(group) => socket.join_multicast_v4(&group, &Ipv4Addr::UNSPECIFIED),
        IpAddr::V6(group) => socket.join_multicast_v6(&group, 0),
    }
}
