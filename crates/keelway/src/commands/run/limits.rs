//! Refuses a start if the process's limits would stop the node later.

use std::fs;

use anyhow::ensure;
use keelway_node::settings::Size;
use keelway_node::{Footprint, Settings};
use keelway_peers::PeerList;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The log's files and its readers', sockets for fragments, the metrics port and the event loops.
const OWN_FILES: u64 = 160;
/// Connections both ways, handshakes and greetings.
const FILES_PER_MEMBER: u64 = 6;
const MOST_FILES_FOR_PEERS: u64 = 1300;
/// A thread's stack of 2 MiB, and the 64 MiB that glibc's allocator reserves for its heap.
const ADDRESS_SPACE_PER_THREAD: u64 = 66 << 20;
/// Its stack, and the part of its buffers and heap that is writable but not resident.
const DATA_PER_THREAD: u64 = 6 << 20;
/// A fetched block, which is larger than a segment of the log.
const LARGEST_FILE_BYTES: u64 = 256 << 20;

/// How many files the process has open.
pub fn open_files() -> usize {
    fs::read_dir("/proc/self/fd").map_or(0, Iterator::count)
}

/// `inherited` is [`open_files`] before the node has started.
pub fn check(settings: &Settings, inherited: usize) -> anyhow::Result<()> {
    let (needed, allowed) = (files_needed(settings, inherited), raise_file_limit());
    ensure!(
        allowed >= needed,
        "this node may need {needed} open files, and its process is allowed {allowed}; \
         raise the limit with `ulimit -n` or LimitNOFILE"
    );
    let (needed, allowed) =
        (settings.log_limit.0.min(LARGEST_FILE_BYTES), getrlimit(Resource::Fsize));
    ensure!(
        allowed.current.is_none_or(|allowed| allowed >= needed),
        "this node may write files of {}, and `ulimit -f` or LimitFSIZE allows less",
        Size(needed)
    );
    let Footprint { threads, socket_buffer_bytes } = Footprint::of(settings)?;
    let (threads, for_threads) = (threads as u64 + 1, "threads' stacks and heaps");
    let limits = [
        (
            "`ulimit -v`",
            getrlimit(Resource::As).current,
            threads * ADDRESS_SPACE_PER_THREAD,
            for_threads,
        ),
        ("`ulimit -d`", getrlimit(Resource::Data).current, threads * DATA_PER_THREAD, for_threads),
        (
            "its container or service",
            keelway_node::cgroup_memory_bytes(),
            socket_buffer_bytes + Footprint::KERNEL_BYTES,
            "socket buffers and the kernel",
        ),
    ];
    for (source, allowed, extra, purpose) in limits {
        let (allowed, limit) = (Size(allowed.unwrap_or(u64::MAX)), settings.memory_limit);
        let needed = Size::mib(limit.0.saturating_add(extra).div_ceil(1 << 20));
        ensure!(
            allowed.0 >= needed.0,
            "this node needs {needed}, and {source} allows it {allowed}; the need is \
             `memory-limit`, {limit}, and {} for {purpose}, which fewer `owners` would lower",
            Size::mib(extra.div_ceil(1 << 20))
        );
    }
    Ok(())
}

fn files_needed(settings: &Settings, inherited: usize) -> u64 {
    // The start names what is wrong with a bad list. A pipe can be read only once.
    let list = settings
        .peers
        .as_deref()
        .filter(|path| path.is_file())
        .and_then(|path| PeerList::from_file(path).ok());
    let members = list.map_or(0, |list| list.peers().len() as u64);
    // Any number may join a cluster that has no list.
    let members = if settings.entrypoint.is_empty() { members } else { MOST_FILES_FOR_PEERS };
    let for_peers = (members * FILES_PER_MEMBER).min(MOST_FILES_FOR_PEERS);
    let for_observers = (settings.observers + settings.upstream.len()) as u64 * FILES_PER_MEMBER;
    OWN_FILES
        + (inherited + keelway_node::MOST_API_FILES + settings.remote_files()) as u64
        + for_peers
        + for_observers
}

fn raise_file_limit() -> u64 {
    let limit = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
