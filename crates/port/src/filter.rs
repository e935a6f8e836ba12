//! Loads the kernel's filter where the process may, and says why not elsewhere.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use keelway_proto::FilterStatus;
use keelway_ring::{CELL_BYTES, Cells, Rings, Rules, Size};
use nix::net::if_::if_nametoindex;
use rustix::thread::{CapabilitySet, capabilities};

use crate::{Port, Queue, sys};

/// Beside rings, the pool has only what overflowed them. Any node has room for so many, as unverified packets.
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
    /// The kernel has no eBPF, or is older than Linux 5.12, or 5.18 on ARM. This is its error.
    Kernel(String),
}

impl NoFilter {
    /// That of a port without the filter.
    pub fn status(&self) -> FilterStatus {
        let (lacks, error) = match self {
            Self::Off => ("off", ""),
            Self::Rights => ("rights", ""),
            Self::Memory => ("memory", ""),
            Self::Kernel(error) => ("kernel", &error[..]),
        };
        FilterStatus { lacks: lacks.into(), error: error.into(), ..FilterStatus::default() }
    }
}

impl From<io::Error> for NoFilter {
    fn from(error: io::Error) -> Self {
        // The verifier says EACCES of a program that it would take with CAP_PERFMON, and of one that it never would.
        let enough = CapabilitySet::PERFMON | CapabilitySet::SYS_ADMIN;
        let has_perfmon = capabilities(None).is_ok_and(|it| it.effective.intersects(enough));
        match error.raw_os_error() {
            Some(libc::EPERM) => Self::Rights,
            Some(libc::EACCES) if !has_perfmon => Self::Rights,
            _ => Self::Kernel(error.to_string()),
        }
    }
}

impl Filter {
    /// Why a port with so many queues would not get the filter. It finds out by loading it.
    pub fn lack(self, queues: usize) -> Option<NoFilter> {
        self.load(queues).err()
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
    /// Runs the filter at this link's ingress too, ahead of the firewall. Tickets that come there get no priority.
    pub fn filter_link(&mut self, name: &str) -> io::Result<()> {
        let lack =
            || io::Error::other("the kernel's filter is not loaded; `keelway doctor` says why");
        let (rings, link) = (self.cells.rings.as_ref().ok_or_else(lack)?, if_nametoindex(name)?);
        let address = SocketAddr::new(self.address.ip().to_canonical(), self.address.port());
        self.link = Some(rings.attach_to_link(&self.rules, address, link)?);
        Ok(())
    }

    /// The part of [`Filter::bytes`] that the port may take: the rings, or else what its pool has beyond the least.
    pub fn reserved_bytes(&self) -> usize {
        let pooled = || (self.cells.most_held() - LEAST_POOLED) * CELL_BYTES * 3 / 2;
        self.cells.rings.as_ref().map_or_else(pooled, Rings::bytes)
    }

    /// Whether the kernel's filter is loaded, and what it has done.
    pub fn filter_status(&self) -> FilterStatus {
        let Some(rings) = &self.cells.rings else {
            return self.no_filter.as_ref().map(NoFilter::status).unwrap_or_default();
        };
        let filtered = rings.filtered();
        FilterStatus {
            is_loaded: true,
            shared_bytes: rings.bytes() as u64,
            filtered_packets: filtered.junk + filtered.duplicates,
            overflows: rings.all_overflows(),
            ..FilterStatus::default()
        }
    }
}
