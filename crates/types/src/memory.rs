//! How much the core may hold.

use keelway_fragment::MAX_DATA_INDICES;

use crate::MAX_SETS_PER_SLOT;

/// Past this many dropped sets in a slot, their roots are left to the sweeps.
pub const MOST_DROPPED_ROOTS_PER_SLOT: usize = 256;

/// A set's row in the sequencer, and its row in the owner. An undelivered set takes as much again.
pub const ROW_BYTES: usize = 48;

/// A slot itself takes the memory of this many rows.
pub const SLOT_ROWS: usize = 64;
/// Its maps of parity and relayed indices, and the unused ends of its tables' pages, take a row's
/// worth for this many indices.
pub const INDICES_PER_ROW: usize = 48;

/// What the largest slot takes.
pub const MOST_ROWS_PER_SLOT: usize = MAX_SETS_PER_SLOT
    + SLOT_ROWS
    + MOST_DROPPED_ROOTS_PER_SLOT
    + MAX_DATA_INDICES as usize / INDICES_PER_ROW;

/// The bounds on all that grows with what leaders sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryLimits {
    /// The one pool for sets, whether they are incomplete or wait for the disk. A node lends it
    /// more as a [`SetMemory`].
    pub set_bytes: usize,
    /// For what is kept of every set, in rows of [`ROW_BYTES`]. With less than
    /// [`MOST_ROWS_PER_SLOT`] for each slot of the window, the largest may expire early.
    pub rows: usize,
}

impl Default for MemoryLimits {
    fn default() -> Self {
        Self { set_bytes: 200 << 20, rows: 167 * MOST_ROWS_PER_SLOT }
    }
}

/// What a node has for its sets at the moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SetMemory {
    /// What no other part can need. Reports keep within this, since they can't be dropped.
    pub reserved_bytes: usize,
    /// How much the process may still grow, if that is known. It is negative past the limit.
    /// Incomplete sets borrow this, and the oldest are dropped when others take it back.
    pub free_bytes: Option<isize>,
    /// What the pages of fragments hold beyond those fragments. It takes from the reserved part.
    pub idle_bytes: usize,
}
