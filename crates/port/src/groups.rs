//! Taking fragments from multicast groups.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};

use parking_lot::Mutex;
use socket2::{Domain, InterfaceIndexOrAddress, SockRef, Socket, Type};

use super::{Port, Queue, SOCKET_BUFFER_BYTES, filter, sys};

/// A multicast group that the port takes.
pub(super) struct Group {
    address: IpAddr,
    /// The place of the socket that has joined it.
    socket: usize,
    joined: Mutex<Joined>,
}

#[derive(Default)]
struct Joined {
    /// The indices of the links on which the socket may have joined.
    links: BTreeSet<u32>,
    /// An IPv6 socket can't join by the route twice, but it gets its group from any link that this one has joined.
    stand_in: Option<UdpSocket>,
    is_failing: bool,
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
            let socket = bind_to_group(group)?;
            filter::attach(&self.cells, Queue::Open, &socket)?;
            self.sockets.push(socket);
            self.read_up_to.push(0.into());
            self.sockets.len() - 1
        };
        join(&self.sockets[place], group.ip())?;
        let links = links_with(group.ip()).unwrap_or_default();
        let joined = Mutex::new(Joined { links, ..Joined::default() });
        self.groups.push(Group { address: group.ip(), socket: place, joined });
        Ok(())
    }

    /// Fails if `group` can't be joined now.
    pub fn check_group(group: SocketAddr) -> io::Result<()> {
        join(&Socket::new(Domain::for_address(group), Type::DGRAM, None)?.into(), group.ip())
    }

    /// Joins each group whose route now gives another link, as after its tunnel was made anew.
    pub fn rejoin_groups(&self) {
        for Group { address: group, socket, joined } in &self.groups {
            let mut joined = joined.lock();
            let outcome = joined.renew(&self.sockets[*socket], *group);
            joined.links.extend(links_with(*group).unwrap_or_default());
            match (std::mem::replace(&mut joined.is_failing, outcome.is_err()), outcome) {
                (false, Err(error)) => tracing::warn!(%group, %error, "a multicast group is lost"),
                (true, Ok(())) => tracing::info!(%group, "a multicast group is joined again"),
                _ => {}
            }
        }
    }
}

impl Joined {
    /// A socket's membership outlives its link. If a new link gets the same index, the kernel takes a join
    /// for a repeat, and ending the old membership later would end the new one. So that is ended first.
    fn renew(&mut self, socket: &UdpSocket, group: IpAddr) -> io::Result<()> {
        let present = links_with(group);
        let is_lost = |link: &u32| present.as_ref().is_ok_and(|it| !it.contains(link));
        let lost = Vec::from_iter(self.links.extract_if(.., is_lost));
        let IpAddr::V4(address) = group else {
            self.stand_in.take_if(|_| !lost.is_empty());
            let stand_in = Socket::new(Domain::IPV6, Type::DGRAM, None)?.into();
            return join(&stand_in, group).map(|()| self.stand_in = Some(stand_in));
        };
        let leave = |link| {
            _ = SockRef::from(socket)
                .leave_multicast_v4_n(&address, &InterfaceIndexOrAddress::Index(link));
        };
        lost.into_iter().for_each(leave);
        match join(socket, group) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => return Ok(()),
            Err(error) if error.raw_os_error() != Some(libc::ENOBUFS) => return Err(error),
            _ => {}
        }
        // The route gives another link. A socket may have only 20 memberships, so it keeps no others.
        std::mem::take(&mut self.links).into_iter().for_each(leave);
        match join(socket, group) {
            Err(error) if error.kind() != io::ErrorKind::AddrInUse => Err(error),
            _ => Ok(()),
        }
    }
}

/// The indices of the links that take `group`. A join does not say which link the route gave.
fn links_with(group: IpAddr) -> io::Result<BTreeSet<u32>> {
    let (table, name) = match group {
        IpAddr::V4(it) => ("igmp", format!("{:08X}", u32::from_ne_bytes(it.octets()))),
        IpAddr::V6(it) => ("igmp6", format!("{:032x}", it.to_bits())),
    };
    let table = std::fs::read(format!("/proc/thread-self/net/{table}"))?;
    let (mut link, mut links) = (None::<u32>, BTreeSet::new());
    for line in String::from_utf8_lossy(&table).lines() {
        // In `igmp`, a link's groups follow it on lines that begin with a tab.
        if !line.starts_with('\t') {
            link = line.split_whitespace().next().and_then(|it| it.parse().ok());
        }
        links.extend(link.filter(|_| line.split_whitespace().any(|word| word == name)));
    }
    Ok(links)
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
