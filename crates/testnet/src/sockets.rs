//! The sockets that other processes have open.

use std::collections::HashMap;
use std::net::SocketAddr;

use procfs::ProcResult;
use procfs::process::{FDTarget, Process};

/// The address of each bound IPv4 UDP socket of a process. A process that has ended has none.
///
/// The kernel's table skips and repeats rows while other sockets come and go. So the process's descriptors
/// say which sockets there are, and the table is read until it has shown each of them.
pub fn udp_sockets(pid: u32) -> ProcResult<Vec<SocketAddr>> {
    /// A socket that is not bound yet has no row.
    const MOST_READS: usize = 1000;
    let mut addresses = HashMap::new();
    for _ in 0..MOST_READS {
        let inodes = udp_inodes(pid);
        if let Some(all) = inodes.iter().map(|it| addresses.get(it).copied()).collect() {
            return Ok(all);
        }
        addresses.extend(Process::myself()?.udp()?.iter().map(|it| (it.inode, it.local_address)));
    }
    Ok(udp_inodes(pid).iter().filter_map(|it| addresses.get(it).copied()).collect())
}

/// Each once, though several descriptors may lead to one socket.
fn udp_inodes(pid: u32) -> Vec<u64> {
    let is_udp = |fd: i32| {
        let (path, mut name) = (format!("/proc/{pid}/fd/{fd}"), [0; 32]);
        let len = rustix::fs::getxattr(path, "system.sockprotoname", &mut name[..]);
        len.is_ok_and(|len| name[..len] == *b"UDP\0")
    };
    let files = Process::new(pid as i32).and_then(|it| it.fd()).into_iter().flatten().flatten();
    let mut inodes = Vec::from_iter(files.filter_map(|file| match file.target {
        FDTarget::Socket(inode) if is_udp(file.fd) => Some(inode),
        _ => None,
    }));
    inodes.sort_unstable();
    inodes.dedup();
    inodes
}
