//! How much the core may hold.

use crate::MOST_ROWS_PER_SLOT;

/// The bounds on all that grows with what leaders sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryLimits {
    /// For incomplete sets. Near this, the oldest are dropped.
    pub incomplete_bytes: usize,
    /// For reports that wait for the sequencer. A slot past its share has its packets turned away.
    pub report_bytes: usize,
    /// For what is kept of every set, in rows of [`ROW_BYTES`](crate::ROW_BYTES). With less than
    /// [`MOST_ROWS_PER_SLOT`] for each slot of the window, the largest may expire early.
    pub rows: usize,
}

impl Default for MemoryLimits {
    fn default() -> Self {
        Self { incomplete_bytes: 128 << 20, report_bytes: 32 << 20, rows: 167 * MOST_ROWS_PER_SLOT }
    }
}
