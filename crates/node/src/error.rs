//! Why a node could not start, or had to stop.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use keelway_fragment::{PublicKey, ScheduleError};
use keelway_ledger::LedgerError;
use keelway_log::{LogError, WriteError};
use keelway_peers::{DelegationError, PeerListError};
use keelway_relay::OldKernel;
use keelway_signature::KeypairError;

use crate::SettingsError;

/// Why a node could not start, or had to stop. Each message names the file or address at fault.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum NodeError {
    /// A setting is missing or out of range.
    #[error(transparent)]
    Settings(#[from] SettingsError),
    /// A schedule file can't be used.
    #[error(transparent)]
    Schedule(#[from] ScheduleError),
    /// A node that has no log yet needs one answer from an RPC or an upstream, so a later start may work. Holds the causes.
    #[error("{0}")]
    NoChainVersion(String),
    /// The identity file can't be used.
    #[error(transparent)]
    Identity(#[from] KeypairError),
    /// The delegation can't be used.
    #[error("the delegation {} {cause}", path.display())]
    Delegation {
        /// Its file.
        path: PathBuf,
        /// What is wrong with it.
        cause: DelegationError,
    },
    /// The peer list can't be used.
    #[error(transparent)]
    Peers(#[from] PeerListError),
    /// There are peers, but no key to prove to the peers.
    #[error(
        "`peers`, `primary`, `delegation` or `observers` is set, so `identity` must name this node's keypair file"
    )]
    NoIdentity,
    /// An observer or a node that stands alone has no identity to switch.
    #[error(
        "the node must be started as a member or a spare, with `entrypoint` or `peers`, for that"
    )]
    NoPeers,
    /// A switch of identity was not forced, and the node could not do a member's work. Holds the cause.
    #[error("it has not caught up since it started: {0}; wait, or switch anyway with `--force`")]
    NotCaughtUp(String),
    /// The node has switched its identity, but the disk has not taken that. Holds the cause.
    #[error("the new identity is in force but not stored, so a restart may undo it: {0}")]
    TakeoverNotStored(String),
    /// The data folder has a takeover that the settings contradict. The start has changed neither.
    #[error(
        "{} says that this node took over the key {identity}, but {setting}; \
         to keep the takeover, {remedy}; to go by the config, delete that file",
        path.display()
    )]
    TakeoverContradicted {
        /// The takeover's file.
        path: PathBuf,
        /// The key that was taken over.
        identity: PublicKey,
        /// What the settings say against it.
        setting: String,
        /// How to make the settings agree.
        remedy: &'static str,
    },
    /// The data folder can't be used, or a write to it failed.
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    /// A port can't be bound, most often because another process has it.
    #[error("can't bind `{setting}` to {address}: {cause}")]
    Bind {
        /// The setting that names the address.
        setting: &'static str,
        /// The address.
        address: SocketAddr,
        /// What the system said.
        cause: io::Error,
    },
    /// The kernel is older than the node can work on.
    #[error(transparent)]
    OldKernel(#[from] OldKernel),
    /// The node takes all its threads at the start, and the system refused one.
    #[error("can't start a thread: {0}; check `ulimit -u`, TasksMax and kernel.pid_max")]
    Thread(io::Error),
    /// The system refused a socket or a descriptor.
    #[error(transparent)]
    System(#[from] io::Error),
    /// A stop has given up on the log's last write. Holds the cause.
    #[error("the stop is not clean: {0}")]
    StopHangs(String),
    /// One of the node's threads panicked, which is a bug.
    #[error("thread {0} panicked")]
    Panic(String),
}

impl NodeError {
    /// Whether another program has one of the node's ports, so that a later start may work.
    pub fn is_port_taken(&self) -> bool {
        matches!(self, Self::Bind { cause, .. } if cause.kind() == io::ErrorKind::AddrInUse)
    }

    /// Whether a multicast group has no route, which at boot may only be late.
    pub fn lacks_route(&self) -> bool {
        matches!(self, Self::Bind { cause, .. } if cause.kind() == io::ErrorKind::NetworkUnreachable)
    }

    /// Whether the disk had no room, so that a later start may work.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Ledger(LedgerError::Log(LogError::Full { .. })))
            || self.io_cause().is_some_and(WriteError::is_full)
    }

    /// Whether a disk has failed a call. Unlike a bad setting, a lack of permission or damage, that can pass.
    pub fn is_disk_fault(&self) -> bool {
        self.io_cause().is_some_and(is_disk_fault)
    }

    fn io_cause(&self) -> Option<&io::Error> {
        match self {
            Self::Ledger(LedgerError::Log(LogError::Io { cause, .. })) => Some(cause),
            Self::Identity(KeypairError { cause, .. }) | Self::System(cause) => Some(cause),
            _ => None,
        }
    }
}

fn is_disk_fault(error: &io::Error) -> bool {
    use libc::{EDQUOT, EIO, ENODATA, ENOLINK, ENOSPC, ENOTCONN, EREMOTEIO, ESTALE, ETIMEDOUT};
    // The log wraps a failed sync's error, so that nothing retries it.
    let inner = error.get_ref().and_then(|it| it.downcast_ref()).unwrap_or(error);
    matches!(
        inner.raw_os_error(),
        Some(EIO | ENOSPC | EDQUOT | ENODATA | ENOLINK | ENOTCONN | EREMOTEIO | ESTALE | ETIMEDOUT)
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disks_fault_is_told_from_the_operators() {
        let os = io::Error::from_raw_os_error;
        let of_log = |cause| NodeError::Ledger(LogError::io("write", "log".into(), cause).into());
        let of_key = |cause| NodeError::Identity(KeypairError { path: "key".into(), cause });
        for wrap in [of_log, of_key, NodeError::System] {
            assert!(wrap(os(libc::ENOSPC)).is_disk_full() && wrap(os(libc::EDQUOT)).is_disk_full());
            assert!(wrap(os(libc::EIO)).is_disk_fault());
            let failed_sync = wrap(io::Error::other(os(libc::ENOSPC)));
            assert!(failed_sync.is_disk_fault() && !failed_sync.is_disk_full());
            for lasting in [libc::EACCES, libc::ENOENT, libc::ENOTDIR, libc::EROFS] {
                assert!(!wrap(os(lasting)).is_disk_fault() && !wrap(os(lasting)).is_disk_full());
            }
        }
    }
}
