//! Loads the kernel's filter where the process may, and says why not elsewhere.

use std::io;
use std::net::UdpSocket;

use keelway_proto::FilterStatus;
use keelway_ring::{CELL_BYTES, Cells, Rings, Rules, Size};

use crate::{Port, Queue, sys};

/// Beside rings, the pool has only what overflowed them. It never has less than this.
const LEAST_POOLED: usize = 4096;
/// Without rings it is given at most this many, which is 10 ms of the peak flood.
const MOST_POOLED: usize = 16_384;

/// What the port may take for packets that the node has not settled.
#[derive(Clone, Copy, Debug)]
pub struct Filter {
    /// Whether to load the kernel's filter, if the process may.
    pub is_wanted: bool,
    /// Only this chain's duplicates are filtered.
    pub chain_version: u16,
    /// For the rings, or else the pool.
    pub bytes: usize,
}

/// Why a port reads sockets, and not rings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NoFilter {
    /// It was not wanted.
    Off,
    /// The process lacks `CAP_BPF` or `CAP_PERFMON`, or a sandbox forbids `bpf`.
    Rights,
    /// The smallest rings for this machine take more than the port was given.
    Memory,
    /// The kernel has no eBPF, or is older than Linux 5.12. This is its error.
    Kernel(String),
}

impl NoFilter {
    fn name(&self) -> &'static str {
        match self {
            Self::Off => "off",
            Self::Rights => "rights",
            Self::Memory => "memory",
            Self::Kernel(_) => "kernel",
        }
    }
}

impl From<io::Error> for NoFilter {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::PermissionDenied => Self::Rights,
            _ => Self::Kernel(error.to_string()),
        }
    }
}

impl Filter {
    /// Loads the filter and drops it again, to see whether a port with so many queues would get it.
    pub fn check(self, queues: usize) -> Result<(), NoFilter> {
        self.load(queues).map(drop)
    }

    fn load(self, queues: usize) -> Result<(Rings, Rules), NoFilter> {
        self.is_wanted.then_some(()).ok_or(NoFilter::Off)?;
        let size = Size::within(self.bytes, queues).ok_or(NoFilter::Memory)?;
        Ok(Rings::load(size, self.chain_version)?)
    }

    /// The cells and rules of a port with so many queues, and why it has no rings.
    pub(crate) fn prepare(self, queues: usize) -> io::Result<(Cells, Rules, Option<NoFilter>)> {
        Ok(match self.load(queues) {
            Ok((rings, rules)) => (Cells::new(Some(rings), LEAST_POOLED)?, rules, None),
            Err(why) => {
                let held = (self.bytes / CELL_BYTES / 2).clamp(LEAST_POOLED, MOST_POOLED);
                (Cells::new(None, held)?, Rules::new(self.chain_version, 2 * held)?, Some(why))
            }
        })
    }
}

/// Gives a socket of this queue its filter, if there is one. A socket that is refused it is read like any other.
pub(crate) fn attach(cells: &Cells, queue: Queue, socket: &UdpSocket) -> io::Result<()> {
    cells.rings.as_ref().map_or(Ok(()), |it| sys::attach_filter(socket, it.program(queue)))
}

impl Port {
    /// The memory that the port shares with the kernel. All of it is resident.
    pub fn shared_bytes(&self) -> usize {
        self.cells.rings.as_ref().map_or(0, Rings::bytes)
    }

    /// Whether the kernel's filter is loaded, and what it has done.
    pub fn filter_status(&self) -> FilterStatus {
        let rings = self.cells.rings.as_ref();
        let filtered = rings.map(Rings::filtered).unwrap_or_default();
        FilterStatus {
            is_loaded: rings.is_some(),
            lacks: self.no_filter.as_ref().map(NoFilter::name).unwrap_or_default().into(),
            error: if let Some(NoFilter::Kernel(it)) = &self.no_filter {
                it.clone()
            } else {
                String::new()
            },
            shared_bytes: self.shared_bytes() as u64,
            filtered_packets: filtered.junk + filtered.duplicates,
            overflows: rings.map_or(0, Rings::all_overflows),
        }
    }
}
