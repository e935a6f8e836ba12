//! The most that one slot can cost a node, whatever its leader signs.

/// A slot with more sets than this is abandoned.
pub const MAX_SETS_PER_SLOT: usize = 16_384;

/// No slot makes a node log more.
pub const MAX_LOG_BYTES_PER_SLOT: u64 = 200_000_000;

/// No slot makes a node relay more: one fragment for each data index and each parity index.
pub const MAX_RELAYED_PER_SLOT: usize = 65_536 + 131_072;

/// Each drop of a set may log a fragment as evidence. Repair opens no set that could take a slot's
/// number of such drops past this, so its evidence stays within 48 MB.
pub const MOST_REMNANTS_PER_SLOT: usize = 2 * MAX_SETS_PER_SLOT + 2048;
