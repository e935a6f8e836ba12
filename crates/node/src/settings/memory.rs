//! Splits the memory limit among everything that can grow. Each part is a ceiling, not an
//! allocation: a quiet node holds almost none of it.

use super::{Settings, SettingsError, Size};

const MIB: u64 = 1 << 20;
/// Code, stacks, the API, the schedule and the log's cache of its newest records.
const PROGRAM_BYTES: u64 = 32 * MIB;
/// An owner's receive buffers, its inbox and its scratch space for recovery.
const OWNER_BYTES: u64 = 2 * MIB;
/// Roots and claims of one slot's sets, which outlive the sets: 90 MB for 167 slots.
const SLOT_BYTES: u64 = 540_000;
const MIN_SHARED_BYTES: u64 = 16 * MIB;

/// The ceilings that keep a node under its memory limit.
///
/// After the fixed parts, the rest goes 35% to incomplete sets, 25% to signature tables and 15% to
/// the queue before the log. The last 25% covers the allocator's slack and reads for consumers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryPlan {
    /// Fragments of sets that are not recovered yet. Past this, the oldest sets are dropped.
    pub incomplete_set_bytes: usize,
    /// Precomputed multiples of leaders' keys. Past this, checks are slower.
    pub signature_table_bytes: usize,
    /// Recovered sets that are not durable yet. Past this, packets are turned away.
    pub ledger_queue_bytes: usize,
}

impl MemoryPlan {
    /// Fails if the limit is too small for the window and the number of owners.
    pub fn new(settings: &Settings) -> Result<Self, SettingsError> {
        let slots = u64::from(settings.window_behind) + 1 + u64::from(settings.window_ahead);
        let owners = settings.owner_count() as u64;
        let fixed = PROGRAM_BYTES + owners * OWNER_BYTES + slots * SLOT_BYTES;
        let least = Size::mib((fixed + MIN_SHARED_BYTES).div_ceil(MIB));
        if settings.memory_limit < least {
            let cause =
                format!("must be at least {least} for {owners} owners and {slots} slots of window");
            return Err(SettingsError::Invalid { name: "memory-limit", cause });
        }
        let percent = |share| ((settings.memory_limit.0 - fixed) / 100 * share) as usize;
        Ok(Self {
            incomplete_set_bytes: percent(35),
            signature_table_bytes: percent(25),
            ledger_queue_bytes: percent(15),
        })
    }
}
