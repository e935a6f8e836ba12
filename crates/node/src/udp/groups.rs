//! Taking fragments from multicast groups.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use socket2::{Domain, InterfaceIndexOrAddress, SockRef, Socket, Type};

use super::{Port, SOCKET_BUFFER_BYTES, sys};

/// A multicast group that the port takes.
pub(super) struct Group {
    address: IpAddr,
    /// The place of the socket that has joined it.
    socket: usize,
    /// The indices of the links on which it may have done so.
    links: Mutex<Vec<u32>>,
    is_failing: AtomicBool,
}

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
        join(&self.sockets[place], group.ip())?;
        let (links, is_failing) = (Mutex::new(links_with_groups()), AtomicBool::new(false));
        self.groups.push(Group { address: group.ip(), socket: place, links, is_failing });
        Ok(())
    }

    /// Fails if `group` can't be joined now.
    pub fn check_group(group: SocketAddr) -> io::Result<()> {
        join(&Socket::new(Domain::for_address(group), Type::DGRAM, None)?.into(), group.ip())
    }

    /// Joins each group whose route now gives another link, as after its tunnel was made anew.
    /// Keep the result until the next call has returned.
    pub fn rejoin_groups(&self) -> Vec<UdpSocket> {
        let rejoin = |it: &Group| {
            let (joined, group) = (it.rejoin(&self.sockets[it.socket]), it.address);
            match (it.is_failing.swap(joined.is_err(), Relaxed), &joined) {
                (false, Err(error)) => tracing::warn!(%group, %error, "a multicast group is lost"),
                (true, Ok(_)) => tracing::info!(%group, "a multicast group is joined again"),
                _ => {}
            }
            joined.ok().flatten()
        };
        self.groups.iter().filter_map(rejoin).collect()
    }
}

impl Group {
    fn rejoin(&self, socket: &UdpSocket) -> io::Result<Option<UdpSocket>> {
        let IpAddr::V4(address) = self.address else {
            // An IPv6 socket can't join by the route twice, but it gets its group from any link that has joined.
            let stand_in = Socket::new(Domain::IPV6, Type::DGRAM, None)?.into();
            return join(&stand_in, self.address).map(|()| Some(stand_in));
        };
        match join(socket, self.address) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => return Ok(None),
            Err(error) if error.raw_os_error() != Some(libc::ENOBUFS) => return Err(error),
            _ => {}
        }
        // The link is new. A socket may have only 20 memberships, and one on a link that is gone still counts.
        let mut links = self.links.lock();
        for link in links.drain(..) {
            _ = SockRef::from(socket)
                .leave_multicast_v4_n(&address, &InterfaceIndexOrAddress::Index(link));
        }
        let joined = join(socket, self.address);
        *links = links_with_groups();
        match joined {
            Err(error) if error.kind() != io::ErrorKind::AddrInUse => Err(error),
            _ => Ok(None),
        }
    }
}

/// A join does not say which link the route gave, and leaving needs its index.
fn links_with_groups() -> Vec<u32> {
    let table = std::fs::read_to_string("/proc/thread-self/net/igmp").unwrap_or_default();
    // The lines of a link's groups begin with a tab.
    table.lines().filter_map(|line| line.split('\t').next()?.parse().ok()).collect()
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
    let joined = match group {
        IpAddr::V4(group) => socket.join_multicast_v4(&group, &Ipv4Addr::UNSPECIFIED),
        IpAddr::V6(group) => socket.join_multicast_v6(&group, 0),
    };
    joined.map_err(|error| match error.raw_os_error() {
        Some(libc::ENODEV) => io::Error::new(
            io::ErrorKind::NetworkUnreachable,
            format!("no route leads to that group; add one with `ip route add {group} dev LINK`"),
        ),
        _ => error,
    })
}
