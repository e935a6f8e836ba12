//! The kernel's packet filter, and the shared memory from which a node reads its packets.
//!
//! Reading a socket costs more than anything else that a node does with a packet. So an eBPF socket filter
//! counts the datagrams that the [`Rules`] call junk or duplicates, and copies the others into [`Rings`],
//! which the node reads with no system call. A datagram that finds its ring full goes on to the socket.
//!
//! A process without the rights for eBPF reads only sockets, and applies the same [`Rules`] itself.
//! Either way, each packet lies in a [`Cell`] until the node releases it. See journal/ring.md.

mod bpf;
mod cells;
mod code;
mod doorbell;
mod finished;
mod memory;
mod pool;
mod program;
mod rings;
mod rules;

pub use self::cells::{CELL_BYTES, Cell, Cells, DATAGRAM_BYTES, Envelope};
pub use self::finished::{FinishedSets, Forgettings};
pub use self::rings::{Queue, Rings, Size};
pub use self::rules::{
    Filtered, LEAST_TRAFFIC_BYTES, MESSAGE_START, MOST_REFUSED_RUNS, Rules, Verdict,
};
