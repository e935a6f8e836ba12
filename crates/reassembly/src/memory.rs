//! How much the core may hold.

use crate::MOST_ROWS_PER_SLOT;

/// The bounds on all that grows with what leaders sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryLimits {
    /// The one pool for sets, whether they are incomplete or wait for the disk. A node lends it
    /// more as a [`SetMemory`].
    pub set_bytes: usize,
    /// For what is kept of every set, in rows of [`ROW_BYTES`](crate::ROW_BYTES). With less than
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
