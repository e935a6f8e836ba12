//! The threads and sockets that a node takes at its start. Both cost memory outside `memory-limit`,
//! so a process with limits of its own has to allow for them.

use std::io;
use std::num::NonZero;

use crate::Settings;
use crate::udp::Port;

/// One fragment for 2,500 members takes a thread about 8 ms, and should leave within 5.
const MOST_RELAY_THREADS: usize = 8;
/// Each takes about ten consumers at full load.
const MOST_API_THREADS: usize = 3;

/// What a node with some settings would take on this machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Footprint {
    /// Its threads, without the one that starts it.
    pub threads: usize,
    /// What the kernel may hold in the receive buffers of its fragment sockets.
    pub socket_buffer_bytes: u64,
}

impl Footprint {
    /// Fails only if the process can't open a socket.
    pub fn of(settings: &Settings) -> io::Result<Self> {
        let peer_threads = usize::from(settings.has_peers() && !is_small(settings));
        let ledger_threads = 1;
        // One asks, and each RPC may need another to resolve its name.
        let rpc_threads = settings.rpc.len() + usize::from(!settings.rpc.is_empty());
        Ok(Self {
            threads: settings.owner_count()
                + pool_threads(settings)
                + relay_threads(settings)
                + peer_threads
                + api_threads(settings)
                + rpc_threads
                + ledger_threads
                + settings.remote_threads(),
            socket_buffer_bytes: Port::most_buffered_bytes(socket_groups(settings))?,
        })
    }
}

/// A node that is set to one worker takes as few threads as it can, so that many fit on a machine.
pub(crate) fn is_small(settings: &Settings) -> bool {
    settings.owners == Some(1)
}

pub(crate) fn pool_threads(settings: &Settings) -> usize {
    if is_small(settings) { 1 } else { keelway_pool::USUAL_THREADS }
}

pub(crate) fn api_threads(settings: &Settings) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    if is_small(settings) { 1 } else { (cores / 2).clamp(1, MOST_API_THREADS) }
}

/// A reload can make the peer list large, so the threads follow the machine and not the list.
pub(crate) fn relay_threads(settings: &Settings) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let has_duty = settings.has_peers() && settings.owner_count() > 1;
    if has_duty { cores.min(MOST_RELAY_THREADS) } else { 1 }
}

/// A node on one or two cores is the likeliest to stall, and needs the buffers most.
pub(crate) fn socket_groups(settings: &Settings) -> usize {
    settings.owners.unwrap_or(settings.owner_count().max(4))
}
