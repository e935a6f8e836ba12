//! How much memory the sets may take: what is reserved for them, and whatever the process leaves free.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicUsize};

use keelway_ledger::CACHE_LOAN_BYTES;
use keelway_types::{ROW_BYTES, SetMemory};
use parking_lot::Mutex;

use crate::settings::MemoryPlan;

/// The sets leave this part of the limit free, for what the rest takes between two measurements.
const MARGIN_ONE_IN: u64 = 8;
/// Clients of the API can take nearly this much at once, even at the smallest limit.
const LEAST_MARGIN_BYTES: u64 = 16 << 20;
/// A larger part would have sets dropped while a quarter of the limit is free.
const MOST_MARGIN_ONE_IN: u64 = 6;
/// Rows that full load can add from one tick to the next. A set that waits for an earlier one takes two.
const NEW_ROWS_PER_TICK: usize = 256 << 10;
/// Beyond their part of the plan: 56 connections with an answer each (20 MB), 32 small late blocks
/// (9 MB), and 24 blocks that History has begun (3 MB).
const TRANSFER_LOAN_BYTES: usize = 32 << 20;

/// The plan has room for the log's write buffer, and the sets of the commit in it.
const ONE_COMMIT_BYTES: usize = 2 << 20;
const SET_BYTES_PER_COMMIT: usize = 8 << 20;
const TRIM_STEP_BYTES: isize = 2 << 20;

fn margin_bytes(limit: u64) -> u64 {
    LEAST_MARGIN_BYTES.clamp(limit / MARGIN_ONE_IN, limit / MOST_MARGIN_ONE_IN)
}

pub struct Room {
    plan: MemoryPlan,
    limit_bytes: u64,
    /// Freed rows stay in the heap, so only those that were never used are lent.
    most_rows_used: AtomicUsize,
    /// What the log's cache has borrowed of those.
    cache_loan_bytes: AtomicUsize,
    /// The records that wait for the disk. Their sets have left the owner's count.
    undurable_bytes: AtomicUsize,
    last_resident_bytes: AtomicIsize,
    /// The least that was resident since the heap was last trimmed.
    trimmed_to_bytes: AtomicIsize,
    trimming: Mutex<()>,
    /// See [`crate::Host::owns_heap`].
    owns_heap: bool,
    /// Without `/proc`, the sets keep to what is reserved.
    statm: Option<File>,
}

impl Room {
    pub fn new(plan: MemoryPlan, limit_bytes: u64) -> Self {
        let statm = File::open("/proc/self/statm").ok();
        let (
            most_rows_used,
            cache_loan_bytes,
            undurable_bytes,
            last_resident_bytes,
            trimmed_to_bytes,
        ) = Default::default();
        Self {
            plan,
            limit_bytes,
            most_rows_used,
            cache_loan_bytes,
            undurable_bytes,
            last_resident_bytes,
            trimmed_to_bytes,
            trimming: Mutex::new(()),
            owns_heap: true,
            statm,
        }
    }

    /// For a node that shares the heap with its host, which may be past the limit already.
    pub fn share_heap(&mut self) {
        self.owns_heap = false;
        self.trimmed_to_bytes = self.resident_bytes().unwrap_or_default().into();
    }

    /// Call it at each tick.
    pub fn note_rows(&self, in_use: usize) {
        self.most_rows_used.fetch_max(in_use, Relaxed);
    }

    /// Gives the heap's free pages back if half of the margin is gone. They belong to the thread that
    /// took them, so the others take more. It can hold up those threads for milliseconds.
    ///
    /// Call it after each measurement. Workers measure too, so a write that hangs does not keep it from running.
    pub fn trim_heap_if_short(&self) {
        let resident = self.last_resident_bytes.load(Relaxed);
        if self.is_trim_due(resident)
            && let Some(_alone) = self.trimming.try_lock()
        {
            // SAFETY: it takes no pointer, and any thread may call it.
            #[cfg(target_env = "gnu")]
            #[expect(unsafe_code, reason = "no safe wrapper has it")]
            unsafe {
                libc::malloc_trim(0)
            };
            self.trimmed_to_bytes.store(self.resident_bytes().unwrap_or(resident), Relaxed);
        }
    }

    fn is_trim_due(&self, resident: isize) -> bool {
        let short_from = (self.limit_bytes - margin_bytes(self.limit_bytes) / 2) as isize;
        // A process that stays short is trimmed again only if it grows.
        let trimmed_to = self.trimmed_to_bytes.fetch_min(resident, Relaxed);
        // What a trim leaves above the limit is the host's. The next would walk all of that in vain.
        let is_hosts = !self.owns_heap && trimmed_to > self.limit_bytes as isize;
        !is_hosts && resident > short_from.max(trimmed_to + TRIM_STEP_BYTES)
    }

    /// A host that embeds the node is usually past the limit by itself. Its sets keep to what is reserved.
    pub fn measure(&self) -> SetMemory {
        let usable = self.limit_bytes - margin_bytes(self.limit_bytes);
        SetMemory {
            reserved_bytes: self.reserved_bytes(),
            free_bytes: self.resident_bytes().map(|resident| usable as isize - resident),
            idle_bytes: keelway_fragment::idle_fragment_bytes(),
        }
    }

    /// Whether the loan is free, in the process or in the part of which sets take `used_bytes`.
    pub fn can_lend_to_transfers(&self, used_bytes: usize) -> bool {
        self.reserved_bytes() >= used_bytes + TRANSFER_LOAN_BYTES
            || self.measure().free_bytes >= Some(TRANSFER_LOAN_BYTES as isize)
    }

    /// How much the log's cache may borrow: unused rows cover the loan, and it leaves the sets as much free.
    /// What they hold in `stale_bytes` counts as free, or a leader who finishes no set would end the loan.
    pub fn spare_for_cache(&self, stale_bytes: usize) -> usize {
        let lent = self.cache_loan_bytes.load(Relaxed);
        let free = self
            .measure()
            .free_bytes
            .map_or(0, |free| (lent + stale_bytes).saturating_add_signed(free));
        CACHE_LOAN_BYTES.min(self.unused_row_bytes()).min(free / 2)
    }

    pub fn note_cache_loan(&self, bytes: usize) {
        self.cache_loan_bytes.store(bytes, Relaxed);
    }

    /// How far the ledger may run ahead of the disk. The rest is for the sets that wait for the ledger then.
    pub fn most_undurable_bytes(&self) -> usize {
        self.bytes_of_sets() / 4 * 3
    }

    /// For one commit's records. Several may be in flight, each with a copy, and the heap keeps what they took.
    pub fn most_commit_bytes(&self) -> usize {
        self.bytes_of_sets() / 8
    }

    /// How many commits the memory allows in flight.
    pub fn most_commits(&self) -> usize {
        (self.plan.sets.set_bytes / SET_BYTES_PER_COMMIT).max(2)
    }

    pub fn note_undurable(&self, bytes: usize) {
        self.undurable_bytes.store(bytes.saturating_sub(ONE_COMMIT_BYTES), Relaxed);
    }

    fn reserved_bytes(&self) -> usize {
        let lent = self.undurable_bytes.load(Relaxed);
        self.bytes_of_sets() - lent.min(self.most_undurable_bytes())
    }

    fn bytes_of_sets(&self) -> usize {
        let lent = self.cache_loan_bytes.load(Relaxed);
        self.plan.sets.set_bytes + self.unused_row_bytes().saturating_sub(lent)
    }

    fn unused_row_bytes(&self) -> usize {
        let rows = self.most_rows_used.load(Relaxed) + NEW_ROWS_PER_TICK;
        self.plan.sets.rows.saturating_sub(rows) * ROW_BYTES
    }

    fn resident_bytes(&self) -> Option<isize> {
        let mut line = [0; 128];
        let len = self.statm.as_ref()?.read_at(&mut line, 0).ok()?;
        let pages: isize = str::from_utf8(&line[..len]).ok()?.split(' ').nth(1)?.parse().ok()?;
        let bytes = pages * rustix::param::page_size() as isize;
        self.last_resident_bytes.store(bytes, Relaxed);
        Some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Settings;

    #[test]
    fn sets_get_the_rows_that_were_never_used_and_what_the_process_leaves_free() {
        let plan = MemoryPlan::new(&Settings::default()).unwrap();
        let free = |limit| Room::new(plan, limit).measure().free_bytes.unwrap();
        assert!(free(1 << 20) < 0 && (13 << 30..14 << 30).contains(&free(16 << 30)));

        let lends = |limit, used| Room::new(plan, limit).can_lend_to_transfers(used);
        assert!(lends(1 << 20, 0) && lends(16 << 30, 1 << 30) && !lends(1 << 20, 1 << 30));

        let room = Room::new(plan, 512 << 20);
        assert!(room.measure().reserved_bytes > plan.sets.set_bytes + (120 << 20));
        [plan.sets.rows, 0].into_iter().for_each(|rows| room.note_rows(rows));
        assert_eq!(room.measure().reserved_bytes, plan.sets.set_bytes);
    }

    #[test]
    fn the_cache_borrows_only_free_memory_and_unused_rows_which_the_sets_then_lack() {
        let plan = MemoryPlan::new(&Settings::default()).unwrap();
        assert_eq!(Room::new(plan, 1 << 20).spare_for_cache(0), 0);
        assert_eq!(Room::new(plan, 1 << 20).spare_for_cache(16 << 30), CACHE_LOAN_BYTES);
        let room = Room::new(plan, 16 << 30);
        let before = room.measure().reserved_bytes;
        room.note_cache_loan(CACHE_LOAN_BYTES);
        assert_eq!(room.measure().reserved_bytes, before - CACHE_LOAN_BYTES);
        assert_eq!(room.spare_for_cache(0), CACHE_LOAN_BYTES);
        room.note_rows(plan.sets.rows);
        assert_eq!(room.spare_for_cache(0), 0);
    }

    #[test]
    fn a_hosts_heap_is_trimmed_only_while_that_can_keep_the_process_within_the_limit() {
        let plan = MemoryPlan::new(&Settings::default()).unwrap();
        // No trim brings this process under such a limit.
        let [own, mut shared] = [(); 2].map(|()| Room::new(plan, 1 << 20));
        shared.share_heap();
        assert!(!shared.is_trim_due(4 << 30));

        // The host shrinks, and grows again.
        assert!(!shared.is_trim_due(0) && shared.is_trim_due(4 << 20));
        for room in [&own, &shared] {
            room.last_resident_bytes.store(4 << 20, Relaxed);
            room.trim_heap_if_short();
        }
        assert!(own.is_trim_due(4 << 30) && !shared.is_trim_due(4 << 30));
    }

    #[test]
    fn at_the_smallest_limit_the_sets_leave_free_all_that_the_api_may_take() {
        let (memory_limit, owners) = (crate::settings::Size::mib(98), Some(1));
        let settings = Settings {
            memory_limit,
            owners,
            window_behind: 6,
            window_ahead: 1,
            ..Settings::default()
        };
        let with_a_request = MemoryPlan::new(&settings).unwrap().api_bytes as u64 + (4 << 20);
        assert!(margin_bytes(memory_limit.0) >= with_a_request);
        assert_eq!(margin_bytes(512 << 20), 64 << 20);
    }
}
