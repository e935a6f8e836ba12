//! Whether another program has a port, the folder or the socket that a start needs.

use std::fs::{File, TryLockError};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::unix::net::UnixStream;
use std::path::Path;

use keelway_api::proto::with_short_path;
use keelway_ledger::LOG_FOLDER;

use super::{Settings, SettingsError};
use crate::NodeError;
use crate::cluster::listen_on;

/// Whether one socket can't be bound to each of these.
fn clash(one: SocketAddr, other: SocketAddr) -> bool {
    let covers = |wide: IpAddr, ip: IpAddr| {
        wide == ip || wide.is_unspecified() && (wide.is_ipv6() || ip.is_ipv4())
    };
    let [one_ip, other_ip] = [one, other].map(|it| it.ip().to_canonical());
    one.port() == other.port()
        && one.port() != 0
        && (covers(one_ip, other_ip) || covers(other_ip, one_ip))
}

fn is_same_file(one: &Path, other: &Path) -> bool {
    one == other
        || one.canonicalize().is_ok_and(|one| other.canonicalize().is_ok_and(|it| it == one))
}

impl Settings {
    fn tcp_addresses(&self) -> impl Iterator<Item = (&'static str, SocketAddr)> {
        let for_peers = self.peers.as_ref().map(|_| self.peer_listen.unwrap_or(self.listen));
        let all = [("peer-listen", for_peers), ("metrics", self.metrics)];
        all.into_iter().filter_map(|(setting, address)| Some((setting, address?)))
    }

    pub(super) fn check_own_ports(&self) -> Result<(), SettingsError> {
        match Vec::from_iter(self.tcp_addresses())[..] {
            [(_, for_peers), (name, metrics)] if clash(for_peers, metrics) => {
                let cause =
                    format!("can't have the TCP port on which peers are served, {for_peers}");
                Err(SettingsError::Invalid { name, cause })
            }
            _ => Ok(()),
        }
    }

    /// Whether a node answers on the API socket that these settings name.
    pub fn is_socket_taken(&self) -> bool {
        with_short_path(&self.api_socket_path(), |path| UnixStream::connect(path)).is_ok()
    }

    /// Fails if a start would find a port, the folder or the socket taken, once the node that runs
    /// with the settings `running`, if any, has stopped.
    pub fn check_vacancy(&self, running: Option<&Self>) -> Result<(), NodeError> {
        // Of a port that is to be freed, only the IP address can be tried.
        let to_try = |mut address: SocketAddr, is_freed: bool| {
            address.set_port(if is_freed { 0 } else { address.port() });
            address
        };
        let address = self.listen;
        UdpSocket::bind(to_try(address, running.is_some_and(|it| clash(it.listen, address))))
            .map_err(|cause| NodeError::Bind { setting: "listen", address, cause })?;
        for (setting, address) in self.tcp_addresses() {
            let mut held = running.into_iter().flat_map(Self::tcp_addresses);
            listen_on(setting, to_try(address, held.any(|it| clash(it.1, address))))?;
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
