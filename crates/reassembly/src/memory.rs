//! The memory that all owners share, and which incomplete sets go when it runs out.
//!
//! Each incomplete set draws a ticket with its first authentic fragment. Under pressure one cut-off
//! ticket rises, and every owner drops its sets below it. So the sets dropped are always the oldest
//! node-wide, though no owner sees another's.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};

/// Every slot has room to track this many sets, whatever other leaders do. A 40 MB block has 1,300.
pub const SETS_RESERVED_PER_SLOT: usize = 1536;

/// A slot with more sets than this leaves a third of the spare sets to slots with fewer.
const MANY_SETS: usize = 4096;

/// The most that one fragment adds to the reports: a claim with two witnesses, and its part of a set.
const REPORT_BYTES_PER_FRAGMENT: usize = 4608;

/// Each rise of the cut-off passes this fraction of the tickets in use.
const CUT_OFF_STEP: u64 = 16;

const NO_TICKET: u64 = u64::MAX;

/// How much the core may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryLimits {
    /// For the fragments of incomplete sets. Dropping starts at three quarters of it, which leaves
    /// the owners time to act before packets have to be turned away.
    pub incomplete_bytes: usize,
    /// Sets tracked beyond [`SETS_RESERVED_PER_SLOT`], for all slots together. When these are used
    /// up, a slot's further sets are turned away until older slots close.
    pub spare_sets: usize,
}

impl Default for MemoryLimits {
    fn default() -> Self {
        Self { incomplete_bytes: 128 << 20, spare_sets: 131_072 }
    }
}

/// The shared account. Only atomics: no owner ever waits for another.
#[derive(Debug)]
pub struct MemoryBudget {
    limits: MemoryLimits,
    held_bytes: AtomicUsize,
    spare_sets_used: AtomicUsize,
    next_ticket: AtomicU64,
    cut_off: AtomicU64,
    oldest_tickets: Box<[AtomicU64]>,
}

impl MemoryBudget {
    /// An empty account for this many owners.
    pub fn new(limits: MemoryLimits, owners: usize) -> Self {
        Self {
            limits,
            held_bytes: AtomicUsize::new(0),
            spare_sets_used: AtomicUsize::new(0),
            next_ticket: AtomicU64::new(0),
            cut_off: AtomicU64::new(0),
            oldest_tickets: (0..owners).map(|_| AtomicU64::new(NO_TICKET)).collect(),
        }
    }

    /// Bytes in incomplete sets now.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }

    pub(crate) fn is_exhausted(&self) -> bool {
        self.held_bytes() >= self.limits.incomplete_bytes
    }

    /// How many fragments each owner may accept while the log takes nothing. A finished set leaves
    /// this account for the log's queue, so without a bound a leader could open thousands of sets
    /// and fill them one by one. The reports get the quarter that dropping keeps free.
    pub(crate) fn fragments_while_saturated(&self) -> u64 {
        let bytes = self.limits.incomplete_bytes / 4 / self.oldest_tickets.len();
        (bytes / REPORT_BYTES_PER_FRAGMENT) as u64
    }

    /// Replaces a charge of `before` bytes with one of `after`.
    pub(crate) fn recharge(&self, before: usize, after: usize) {
        if before != after {
            self.held_bytes.fetch_add(after.wrapping_sub(before), Relaxed);
        }
    }

    /// One owner's part of a slot's reserved sets, with slack for an uneven hash.
    pub(crate) fn sets_reserved_per_owner(&self) -> usize {
        let owners = self.oldest_tickets.len();
        SETS_RESERVED_PER_SLOT / owners + if owners > 1 { 16 } else { 0 }
    }

    /// Whether there is one for a slot of which one owner already tracks `sets`.
    pub(crate) fn has_spare_set(&self, sets: usize) -> bool {
        let (all, is_many) =
            (self.limits.spare_sets, sets * self.oldest_tickets.len() >= MANY_SETS);
        self.spare_sets_used.load(Relaxed) < if is_many { all / 3 * 2 } else { all }
    }

    pub(crate) fn take_spare_set(&self) {
        self.spare_sets_used.fetch_add(1, Relaxed);
    }

    pub(crate) fn return_spare_sets(&self, count: usize) {
        self.spare_sets_used.fetch_sub(count, Relaxed);
    }

    pub(crate) fn draw_ticket(&self) -> u64 {
        self.next_ticket.fetch_add(1, Relaxed)
    }

    /// Sets with a lower ticket must be dropped.
    pub(crate) fn cut_off(&self) -> u64 {
        self.cut_off.load(SeqCst)
    }

    pub(crate) fn publish_oldest(&self, owner: usize, ticket: Option<u64>) {
        self.oldest_tickets[owner].store(ticket.unwrap_or(NO_TICKET), SeqCst);
    }

    /// Raises the cut-off if memory is short and every owner has acted on the last one.
    pub(crate) fn raise_cut_off(&self) -> bool {
        if self.held_bytes() <= self.limits.incomplete_bytes / 4 * 3 {
            return false;
        }
        let tickets = self.oldest_tickets.iter().map(|ticket| ticket.load(SeqCst));
        let oldest = tickets.min().unwrap_or(NO_TICKET);
        if oldest == NO_TICKET || oldest < self.cut_off() {
            return false;
        }
        let in_use = self.next_ticket.load(Relaxed).saturating_sub(oldest);
        self.cut_off.fetch_max(oldest + 1 + in_use / CUT_OFF_STEP, SeqCst);
        true
    }
}
