//! Whether a start would find the ports, routes, folder and socket that it needs.

use std::fs::{File, TryLockError};
use std::io::{BufRead, BufReader, ErrorKind};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::unix::net::UnixStream;
use std::path::Path;

use keelway_api::proto::with_short_path;
use keelway_ledger::LOG_FOLDER;

use super::{Settings, SettingsError};
use crate::cluster::listen_on;
use crate::{NodeError, observing};

/// Whether a socket that is bound to `wide` gets what is sent to `address`.
fn covers(wide: SocketAddr, address: SocketAddr) -> bool {
    let [wide_ip, ip] = [wide, address].map(|it| it.ip().to_canonical());
    let covers_ip =
        wide_ip == ip || wide_ip.is_unspecified() && (wide_ip.is_ipv6() || ip.is_ipv4());
    wide.port() == address.port() && wide.port() != 0 && covers_ip
}

/// Whether one socket can't be bound to each of these.
fn clash(one: SocketAddr, other: SocketAddr) -> bool {
    covers(one, other) || covers(other, one)
}

/// Every address on which a port of the node is bound, with repeats.
///
/// Linux gives a table a page at a time. In UDP's it goes on by counting rows, so it skips some if
/// earlier sockets have closed meanwhile. A port's rows are together, so a read that lacks the node's
/// own shows nothing. Any other is whole, unless a page ended just among them.
fn sharers(protocol: &str, port: u16) -> impl Iterator<Item = SocketAddr> {
    let read = move |_| Vec::from_iter(bound_addresses(protocol).filter(|it| it.port() == port));
    let reads = if protocol == "udp" { 16 } else { 1 };
    (0..reads * 16).map(read).filter(|rows| !rows.is_empty()).take(reads).flatten()
}

/// The addresses of the machine's UDP sockets, or of its TCP listeners. `protocol` is `udp` or `tcp`.
fn bound_addresses(protocol: &str) -> impl Iterator<Item = SocketAddr> {
    const LISTENING: &str = "0A";
    let tables = ["", "6"].into_iter();
    let tables = tables.flat_map(move |it| File::open(format!("/proc/self/net/{protocol}{it}")));
    let rows = tables.flat_map(|it| BufReader::new(it).lines().map_while(Result::ok));
    rows.filter_map(move |row| match Vec::from_iter(row.split_whitespace())[..] {
        [_, local, _, state, ..] if protocol == "udp" || state == LISTENING => parse_address(local),
        _ => None,
    })
}

/// Linux prints an IP address as 32-bit words in the machine's byte order: `0100007F:1F42` is 127.0.0.1:8002.
fn parse_address(text: &str) -> Option<SocketAddr> {
    let (ip, port) = text.split_once(':')?;
    let word = |at| u32::from_str_radix(ip.get(at..at + 8)?, 16).ok().map(u32::to_ne_bytes);
    let bytes = (0..ip.len()).step_by(8).map(word).collect::<Option<Vec<_>>>()?.concat();
    let ip = match <[u8; 4]>::try_from(bytes) {
        Ok(v4) => IpAddr::from(v4),
        Err(bytes) => IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?),
    };
    Some(SocketAddr::new(ip, u16::from_str_radix(port, 16).ok()?))
}

/// What to bind to find out whether `address` will be free once the node's `own` sockets are closed.
/// While one of those is in the way, only the IP address can be tried, and the kernel's tables must
/// show whether another program has the port too, on another of the machine's addresses.
fn address_to_try(
    setting: &'static str,
    protocol: &str,
    address: SocketAddr,
    own: &[SocketAddr],
) -> Result<SocketAddr, NodeError> {
    if !own.iter().any(|&own| clash(own, address)) {
        return Ok(address);
    }
    let is_own = |bound| own.iter().any(|&own| covers(own, bound));
    let is_in_the_way = |bound| covers(address, bound) && !is_own(bound);
    if !is_own(address) && sharers(protocol, address.port()).any(is_in_the_way) {
        return Err(NodeError::Bind { setting, address, cause: ErrorKind::AddrInUse.into() });
    }
    let mut any_port = address;
    any_port.set_port(0);
    Ok(any_port)
}

fn is_same_file(one: &Path, other: &Path) -> bool {
    one == other
        || one.canonicalize().is_ok_and(|one| other.canonicalize().is_ok_and(|it| it == one))
}

impl Settings {
    fn udp_addresses(&self) -> impl Iterator<Item = (&'static str, SocketAddr)> {
        let gossip = self.gossip_listen().map(|address| ("solana-gossip", address.into()));
        [("listen", self.listen)].into_iter().chain(gossip)
    }

    fn tcp_addresses(&self) -> impl Iterator<Item = (&'static str, SocketAddr)> {
        let for_peers = self.serves_peers().then(|| self.peer_listen.unwrap_or(self.listen));
        let all = [
            ("peer-listen", for_peers),
            ("metrics", self.metrics),
            ("api-listen", self.api_listen),
            ("entries-listen", self.entries_listen),
        ];
        all.into_iter().filter_map(|(setting, address)| Some((setting, address?)))
    }

    pub(super) fn check_own_ports(&self) -> Result<(), SettingsError> {
        for (place, (name, address)) in self.tcp_addresses().enumerate() {
            let cause = match self.tcp_addresses().take(place).find(|it| clash(it.1, address)) {
                Some(("peer-listen", taken)) => {
                    format!("can't have the TCP port on which peers are served, {taken}")
                }
                Some((other, taken)) => format!("can't have the port of `{other}`, {taken}"),
                None => continue,
            };
            return Err(SettingsError::Invalid { name, cause });
        }
        Ok(())
    }

    /// Whether a node answers on the API socket that these settings name.
    pub fn is_socket_taken(&self) -> bool {
        with_short_path(&self.api_socket_path(), |path| UnixStream::connect(path)).is_ok()
    }

    /// Fails if a start would lack a group's route, or refuse what an observer has stored.
    /// `has_key` says whether the settings or the host give the node a key.
    pub fn check_needs(&self, has_key: bool) -> Result<(), NodeError> {
        if self.is_observer(has_key) {
            observing::start::check_folder(self, has_key)?;
        }
        self.join_group.iter().try_for_each(|&address| {
            let unjoinable = |cause| NodeError::Bind { setting: "join-group", address, cause };
            keelway_port::Port::check_group(address).map_err(unjoinable)
        })
    }

    /// Fails if a start would find a port, the folder or the socket taken, once the node that runs
    /// with the settings `running`, if any, has stopped.
    pub fn check_vacancy(&self, running: Option<&Self>) -> Result<(), NodeError> {
        let own = Vec::from_iter(running.into_iter().flat_map(Self::udp_addresses).map(|it| it.1));
        for (setting, address) in self.udp_addresses() {
            UdpSocket::bind(address_to_try(setting, "udp", address, &own)?)
                .map_err(|cause| NodeError::Bind { setting, address, cause })?;
        }
        let own = Vec::from_iter(running.into_iter().flat_map(Self::tcp_addresses).map(|it| it.1));
        for (setting, address) in self.tcp_addresses() {
            listen_on(setting, address_to_try(setting, "tcp", address, &own)?)?;
        }

        let taken = |name, path: &Path| {
            let cause = format!("is in use by another node: {}", path.display());
            Err(SettingsError::Invalid { name, cause }.into())
        };
        let (log, socket) = (self.data_dir.join(LOG_FOLDER), self.api_socket_path());
        let is_locked = |log: File| matches!(log.try_lock_shared(), Err(TryLockError::WouldBlock));
        if running.is_none_or(|it| !is_same_file(&it.data_dir, &self.data_dir))
            && File::open(log).is_ok_and(is_locked)
        {
            taken("data-dir", &self.data_dir)
        } else if running.is_none_or(|it| !is_same_file(&it.api_socket_path(), &socket))
            && self.is_socket_taken()
        {
            taken("api-socket", &socket)
        } else {
            Ok(())
        }
    }
}
