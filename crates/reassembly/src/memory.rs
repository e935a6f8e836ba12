//! The memory that all owners share, and which incomplete sets go when it runs out.
//!
//! Each incomplete set draws a ticket with its first authentic fragment. Under pressure one cut-off
//! ticket rises, and every owner drops its sets below it. So the sets dropped are always the oldest
//! node-wide, though no owner sees another's.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use crate::{MOST_ROWS_PER_SLOT, Origin};

/// The most that one fragment adds to the reports: a claim with two witnesses, and its part of a set.
const REPORT_BYTES_PER_FRAGMENT: usize = 4608;

/// A flood fills the budget whenever one owner is slow to drop its sets. No peer could give back the
/// host's own fragments, so they may go this far past it.
const HOST_EXTRA_BYTES: usize = 4 << 20;

/// Each rise of the cut-off passes this fraction of the tickets in use.
const CUT_OFF_STEP: u64 = 16;

const NO_TICKET: u64 = u64::MAX;

/// How much the core may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryLimits {
    /// For the fragments of incomplete sets. Dropping starts at three quarters of it, which leaves
    /// the owners time to act before packets have to be turned away.
    pub incomplete_bytes: usize,
    /// For what is kept of every set, in rows of [`ROW_BYTES`](crate::ROW_BYTES). It holds if it is at
    /// least [`MOST_ROWS_PER_SLOT`] for each slot of the window.
    pub rows: usize,
}

impl Default for MemoryLimits {
    fn default() -> Self {
        Self { incomplete_bytes: 128 << 20, rows: 167 * MOST_ROWS_PER_SLOT }
    }
}

/// The shared account. Only atomics: no owner ever waits for another.
#[derive(Debug)]
pub struct MemoryBudget {
    limits: MemoryLimits,
    held_bytes: AtomicUsize,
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
            next_ticket: AtomicU64::new(0),
            cut_off: AtomicU64::new(0),
            oldest_tickets: (0..owners).map(|_| AtomicU64::new(NO_TICKET)).collect(),
        }
    }

    /// Bytes in incomplete sets now.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }

    pub(crate) fn is_exhausted_for(&self, origin: Origin) -> bool {
        let extra = if origin == Origin::Host { HOST_EXTRA_BYTES } else { 0 };
        self.held_bytes() >= self.limits.incomplete_bytes + extra
    }

    /// How many fragments each owner may accept while the log takes nothing. A finished set leaves
    /// this account for the log's queue, so without a bound a leader could open thousands of sets
    /// and fill them one by one. The reports get the quarter that dropping keeps free.
    pub(crate) fn fragments_while_saturated(&self) -> u64 {
        let bytes = self.limits.incomplete_bytes / 4 / self.owners();
        (bytes / REPORT_BYTES_PER_FRAGMENT) as u64
    }

    /// Replaces a charge of `before` bytes with one of `after`.
    pub(crate) fn recharge(&self, before: usize, after: usize) {
        if before != after {
            self.held_bytes.fetch_add(after.wrapping_sub(before), Relaxed);
        }
    }

    pub(crate) fn owners(&self) -> usize {
        self.oldest_tickets.len()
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
