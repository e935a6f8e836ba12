//! Splits the memory limit among everything that can grow. Each part is a ceiling, not an
//! allocation: a quiet node holds almost none of it.

use keelway_reassembly::{LEAST_SPARE_SETS, MemoryLimits};

use super::{Settings, SettingsError, Size};
use crate::owner_thread::PUT_OFF_BYTES;

const MIB: u64 = 1 << 20;
/// Code, stacks, the API, the schedule, the log's write buffer and fragments from the host.
const PROGRAM_BYTES: u64 = 28 * MIB;
/// An owner's receive buffers, its inbox and its scratch space for recovery.
const OWNER_BYTES: u64 = 3 * MIB;
/// Fragments that wait to be relayed or forwarded.
const RELAY_BYTES: u64 = 20_000_000;
/// Peers' answers that are on their way to the owners.
const REPAIR_BYTES: u64 = 40_000_000;
/// Roots and claims of one slot's sets, which outlive the sets: 90 MB for 167 slots.
const SLOT_BYTES: u64 = 540_000;
/// The same for each set beyond a slot's reserve.
const SPARE_SET_BYTES: u64 = 400;
/// If this and 3% of the rest are too little for the slots at the tip, all other shares shrink.
const FIXED_SPARE_BYTES: u64 = 18_000_000;
/// A table for the leader of each slot, and for the base point its share of 240 KiB.
const SLOT_TABLE_BYTES: u64 = 56 << 10;
const LEAST_SHARED_BYTES: u64 = 32 * MIB;

/// The ceilings that keep a node under its memory limit.
///
/// What the fixed parts leave is shared out: 72% to signature tables and incomplete sets (the tables
/// take what they can use, up to 40%), 9% to the queue before the log, 6% to the log's two caches and
/// 3% to more spare sets. The last 10% covers the allocator's slack and batches for consumers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryPlan {
    /// Sets that are not recovered yet. Near this, the oldest are dropped.
    pub sets: MemoryLimits,
    /// Precomputed multiples of leaders' keys. Past this, checks are slower.
    pub signature_table_bytes: usize,
    /// Recovered sets that are not durable yet. Past this, packets are turned away.
    pub ledger_queue_bytes: usize,
    /// Each of the log's two caches. Past this, consumers read from the disk.
    pub log_cache_bytes: usize,
}

fn window_slots(settings: &Settings) -> u64 {
    u64::from(settings.window_behind) + 1 + u64::from(settings.window_ahead)
}

fn fixed_bytes(settings: &Settings, owners: usize) -> u64 {
    let bookkeeping = window_slots(settings) * SLOT_BYTES + FIXED_SPARE_BYTES;
    let cluster = match (&settings.peers, &settings.forward_to[..]) {
        (Some(_), _) => RELAY_BYTES + REPAIR_BYTES,
        (None, []) => 0,
        (None, _) => RELAY_BYTES,
    };
    PROGRAM_BYTES + PUT_OFF_BYTES as u64 + owners as u64 * OWNER_BYTES + bookkeeping + cluster
}

impl MemoryPlan {
    pub(super) fn has_room_for(settings: &Settings, owners: usize) -> bool {
        settings.memory_limit.0 >= fixed_bytes(settings, owners) + LEAST_SHARED_BYTES
    }

    /// Fails if the limit is too small for the window and the number of owners.
    pub fn new(settings: &Settings) -> Result<Self, SettingsError> {
        let (slots, owners) = (window_slots(settings), settings.owner_count());
        let fixed = fixed_bytes(settings, owners);
        let least = Size::mib((fixed + LEAST_SHARED_BYTES).div_ceil(MIB));
        if !Self::has_room_for(settings, owners) {
            let cause =
                format!("must be at least {least} for {owners} owners and {slots} slots of window");
            return Err(SettingsError::Invalid { name: "memory-limit", cause });
        }
        let rest = settings.memory_limit.0 - fixed;
        let planned_spare_bytes = FIXED_SPARE_BYTES + rest / 100 * 3;
        let spare_bytes = planned_spare_bytes.max(LEAST_SPARE_SETS as u64 * SPARE_SET_BYTES);
        let percent = |share| (rest - (spare_bytes - planned_spare_bytes)) / 100 * share;
        let tables = percent(40).min(slots * SLOT_TABLE_BYTES);
        Ok(Self {
            sets: MemoryLimits {
                incomplete_bytes: (percent(72) - tables) as usize,
                spare_sets: (spare_bytes / SPARE_SET_BYTES) as usize,
                ..MemoryLimits::default()
            },
            signature_table_bytes: tables as usize,
            ledger_queue_bytes: percent(9) as usize,
            log_cache_bytes: percent(3) as usize,
        })
    }
}
