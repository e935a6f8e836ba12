//! Tells the API's clients apart, so that each can be held to its share of a [`Quota`].
//!
//! A client is a process. A node in a container sees no id for a process outside it, so it asks
//! the kernel for a pidfd, whose inode number is as good from Linux 6.9 on. On an older kernel it
//! falls back on the user and the program's name, which comes only with a connection's first call.
//!
//! [`Quota`]: crate::limits::quota::Quota

use std::fs::File;
use std::net::{IpAddr, Ipv4Addr};
use std::os::unix::fs::MetadataExt;

use hyper::header::{HeaderMap, USER_AGENT};
use keelway_pool::Queue;
use nix::sys::socket::{getsockopt, sockopt::PeerPidfd};
use nix::sys::statfs::{FsType, fstatfs};
use tokio::net::UnixStream;

use crate::transport::connection::Unread;

const LONGEST_NAME: usize = 32;
/// The file system in which each process has an inode of its own. Before it, all pidfds shared one.
const PIDFS: FsType = FsType(0x5049_4446);

/// What a remote caller has shown itself to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Role {
    /// It reads the API, and nothing that it does changes what the node logs, keeps or waits for.
    Reader,
    /// The validator, on another machine.
    Host,
    /// Anyone who reaches the port for entries.
    Entries,
}

/// Whom a connection or a call is charged to.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Client {
    /// The program that embeds the node.
    Host,
    Process(u32),
    /// A process outside the node's container, by the inode of its pidfd.
    OutsideProcess(u64),
    /// All outside processes of one user and name. `name` is `None` before the first call.
    Program {
        user: Option<u32>,
        name: Option<String>,
    },
    /// All callers over TCP that have one role and one address.
    Remote(Role, IpAddr),
}

impl Client {
    /// The client at the other end of `stream`, as far as the kernel tells.
    pub fn of(stream: &UnixStream) -> Self {
        let credentials = stream.peer_cred().ok();
        let pid = credentials.and_then(|it| it.pid()).filter(|&pid| pid > 0);
        (pid.map(|pid| Self::Process(pid.cast_unsigned())))
            .or_else(|| pidfd_inode(stream).map(Self::OutsideProcess))
            .unwrap_or(Self::Program { user: credentials.map(|it| it.uid()), name: None })
    }

    /// `None` for a local client.
    pub fn role(&self) -> Option<Role> {
        if let Self::Remote(role, _) = *self { Some(role) } else { None }
    }

    /// This client with the name from a call's headers, if it was waiting for one.
    pub fn named_by(&self, headers: &HeaderMap) -> Option<Self> {
        let &Self::Program { user, name: None } = self else { return None };
        Some(Self::Program { user, name: Some(name_in(headers)) })
    }
}

/// Who made a call.
#[derive(Clone, Debug)]
pub(crate) struct Caller {
    pub client: Client,
    /// What the status and the metrics call it.
    pub name: String,
    pub unread: Unread,
}

impl Caller {
    pub fn host() -> Self {
        Self { client: Client::Host, name: "host".into(), unread: Unread::default() }
    }

    /// The one follower that reads for all clients of the feed of entries.
    pub fn entries() -> Self {
        let client = Client::Remote(Role::Entries, Ipv4Addr::UNSPECIFIED.into());
        Self { client, name: "entries".into(), unread: Unread::default() }
    }

    /// Whether this consumer may have old blocks logged, by its searches or by keeping up.
    pub fn steers(&self) -> bool {
        matches!(self.client.role(), None | Some(Role::Host))
    }

    /// Where its reads of the disk wait, if those of a local caller wait in `local`.
    pub fn queue(&self, local: Queue) -> Queue {
        if self.steers() { local } else { Queue::Remote }
    }

    pub fn new(client: Client, headers: &HeaderMap, unread: Unread) -> Self {
        Self { client, name: name_in(headers), unread }
    }

    pub fn pid(&self) -> Option<u32> {
        if let Client::Process(pid) = self.client { Some(pid) } else { None }
    }
}

/// Names go into metrics' labels, so only the plain start of the user agent is kept.
fn name_in(headers: &HeaderMap) -> String {
    let agent = headers.get(USER_AGENT).and_then(|agent| agent.to_str().ok()).unwrap_or_default();
    let is_plain = |c: &char| c.is_ascii_alphanumeric() || "-_.".contains(*c);
    let name: String = agent.chars().take_while(is_plain).take(LONGEST_NAME).collect();
    if name.is_empty() { "unnamed".into() } else { name }
}

fn pidfd_inode(stream: &UnixStream) -> Option<u64> {
    let pidfd = File::from(getsockopt(stream, PeerPidfd).ok()?);
    let inode = pidfd.metadata().ok()?.ino();
    (fstatfs(&pidfd).ok()?.filesystem_type() == PIDFS).then_some(inode)
}
